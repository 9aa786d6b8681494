//! The short form of `experiments/recorder/all-at-once`.
//!
//! Four sites open a zone in segments that an earlier release stored in the middle of a rollover. They
//! then take updates from a registrar and from `septet follow`, while the chair is hostile, paused, cut off
//! and killed, and while other sites are recovered.
//!
//! Every answer and every saved update is checked. The only time that is checked is that each step ends
//! within [`PATIENCE`], so a busy machine may delay or refuse any single answer.

use super::*;
use crate::faults::load::{Load, Weight};
use septet_lab::{
    cluster::{Guard, PATIENCE, poll},
    dns,
    outside::{Knot, Secondary, is_in_own_network, run},
};
use septet_ledger::Level;
use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    thread,
    time::Duration,
};

/// The fixtures' genesis files have fixed it.
const PORT: u16 = 5700;
const OPTIONS: &str = "--refresh off --confirm-date --clock timekeeper --delay-ms 10 --partitions \
    --attack-from cue --hostile 1=replay --hostile 2=replay --hostile 3=replay --hostile 4=replay";
const ATTACK: &str = "equivocate,false-lease,replay,false-ack,bad-chunks";
const WRITTEN: &str = "writer-0.quill.";
const FOLLOWED: &str = "followed.quill.";

/// Begins or ends a fault at one site.
type Step = fn(&Cluster, Site);

/// The cluster at the live level, and the names that the release of `commit` had acknowledged.
fn upgraded(commit: &str) -> (Cluster, String) {
    let dir = tempfile::tempdir().unwrap();
    let mut tar = Command::new("tar");
    let fixture = format!("../../fixtures/{commit}/segmented.tar.xz");
    tar.arg("-xf").arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(fixture)).current_dir(&dir);
    tar.args(["--no-same-owner", "--xform", r"s,^segmented/,./,", "segmented", "segmented.saved"]);
    assert!(tar.status().unwrap().success());
    let saved = fs::read_to_string(dir.path().join("segmented.saved")).unwrap();
    let builder = Cluster::builder().lab().port(PORT).mirrors(1).no_restart();
    let cluster = builder.args(OPTIONS.split(' ')).start_in(dir).unwrap();
    wait_until("all sites have raised the level", || {
        cluster.status().iter().all(|it| it.as_ref().is_some_and(|it| it.level == Level::NEWEST))
    });
    (cluster, saved)
}

/// The zone as the cluster has it, without what signing adds.
fn unsigned_zone(cluster: &Cluster) -> Vec<String> {
    let export = || {
        let output = cluster.septet().args(["export", "--cluster"]).arg(cluster.file()).output();
        output.ok().filter(|it| {
            it.status.success() && !String::from_utf8_lossy(&it.stderr).contains("warning")
        })
    };
    let text = String::from_utf8(poll(PATIENCE, export).expect("an export").stdout).unwrap();
    let is_data = |words: &Vec<&str>| {
        matches!(words[..], [_, _, "IN", "SOA" | "NS" | "DS" | "A" | "AAAA", ..])
    };
    let lines = text.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    lines.filter(is_data).map(|words| words.join(" ")).collect()
}

/// The number in the name server of `name`, which is 0 if it is denied, and whether the answer is marked.
fn count_at(server: SocketAddr, name: &str) -> Option<(u64, bool)> {
    let reply = dns::ask(server, name, Rtype::NS, Duration::from_millis(300)).ok()?;
    let number =
        |it: &dns::Record| str::from_utf8(&it.rdata[2..=it.rdata[0].into()]).ok()?.parse().ok();
    match (reply.rcode, &Vec::from_iter(reply.records(Rtype::NS).map(number))[..]) {
        (Rcode::SERVFAIL, _) => None,
        (Rcode::NXDOMAIN, []) => Some((0, reply.marked)),
        (Rcode::NOERROR, [Some(count)]) => Some((*count, reply.marked)),
        _ => panic!("{server} answers for {name}: {reply:?}"),
    }
}

struct Scene {
    cluster: Cluster,
    load: Load,
    primary: Knot,
    /// The sites that are never hostile, and their mirrors.
    honest: Vec<SocketAddr>,
    guard: Guard,
    /// The primary's last change, and the last that the cluster has been seen to serve.
    changes: [AtomicU64; 2],
    has_ended: AtomicBool,
}

impl Scene {
    /// Asks `server` until the scene ends.
    fn watch(&self, server: SocketAddr) {
        let [at_primary, followed] = &self.changes;
        while !self.has_ended.load(SeqCst) {
            let saved = self.load.counts()[0];
            if let Some((count, _)) = count_at(server, WRITTEN) {
                let sent = self.load.counts()[0] + 1;
                assert!((saved..=sent).contains(&count), "{server} has {count} after {saved}");
            }
            // A guard has every saved update, but may lack one that a site has shown sooner.
            let shown = if server == self.guard.address() { 0 } else { followed.load(SeqCst) };
            if let Some((count, false)) = count_at(server, FOLLOWED) {
                let sent = at_primary.load(SeqCst);
                assert!((shown..=sent).contains(&count), "{server} follows {count} after {shown}");
            }
            thread::sleep(Duration::from_millis(10));
        }
    }

    /// Waits until updates of both kinds have got through.
    fn make_progress(&self) {
        let count = self.changes[0].fetch_add(1, SeqCst) + 1;
        let script = format!(
            "server 127.0.0.1 {}\nzone quill.\nupdate delete {FOLLOWED}\n\
             update add {FOLLOWED} 60 NS n{count}.example.\nsend\n",
            self.primary.address().port()
        );
        let finished = run(Command::new("nsupdate").arg("-v"), &script);
        assert_eq!(finished.code, Some(0), "{}", finished.text);
        self.load.wait_for_rounds(3);
        let shows_it = |server: &SocketAddr| count_at(*server, FOLLOWED) == Some((count, false));
        wait_until("the change is followed", || self.honest.iter().any(shows_it));
        self.changes[1].store(count, SeqCst);
    }

    fn wait_until_whole(&self) {
        wait_until("all sites serve", || {
            self.cluster
                .status()
                .iter()
                .all(|it| it.as_ref().is_some_and(|it| it.state == Phase::Serving))
        });
        for server in self.servers() {
            wait_until("it answers", || count_at(server, WRITTEN).is_some_and(|it| !it.1));
        }
    }

    fn servers(&self) -> impl Iterator<Item = SocketAddr> {
        self.honest.iter().copied().chain([self.guard.address()])
    }

    fn strike(&self, hostile: Site) {
        let (cluster, other) = (&self.cluster, hostile % 4 + 1);
        self.make_progress();
        cluster.attack(&format!("{hostile}={ATTACK}"));
        self.make_progress();
        let cold = cluster.site_command("recover", other).arg("--cold").output().unwrap();
        assert!(cold.status.success(), "{cold:?}");
        self.make_progress();
        cluster.attack("");
        cluster.recover(hostile);

        let faults: [[Step; 2]; 3] = [
            [Cluster::pause, Cluster::resume],
            [|cluster, site| cluster.isolate(&[site]), |cluster, _| cluster.heal()],
            [Cluster::kill, Cluster::start],
        ];
        for [begin, end] in faults {
            self.wait_until_whole();
            let chair = chair(cluster);
            begin(cluster, chair);
            self.make_progress();
            end(cluster, chair);
        }
        self.wait_until_whole();
    }
}

fn chair(cluster: &Cluster) -> Site {
    poll(PATIENCE, || cluster.status().into_iter().find_map(|it| it?.chair)).expect("a chair")
}

/// Ends the watchers, also if the scene panics.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn an_upgraded_zone_in_segments_loses_nothing_while_its_chair_lies_and_fails() {
    upgrade_and_strike("304cc859", 8_999 * 40);
}

#[test]
fn nor_does_one_in_the_packed_segments_of_82180db4() {
    upgrade_and_strike("82180db4", 8_999 * 40 - 1_500);
}

/// The fixture's large delegations have `bulk_records` in all.
fn upgrade_and_strike(commit: &str, bulk_records: usize) {
    if !is_in_own_network() {
        return;
    }
    let (cluster, saved) = upgraded(commit);
    let (before, listen) = (unsigned_zone(&cluster), SocketAddr::from(([127, 0, 0, 1], 5354)));
    let (key, secret) = (Secondary::KEY, Secondary::SECRET);
    let primary = Knot::primary("quill.", &(before.join("\n") + "\n"), listen, [key, secret]);
    let tsig = format!("key {key} {{ algorithm hmac-sha256; secret \"{secret}\"; }};");
    fs::write(cluster.dir().join("transfer.key"), tsig).unwrap();
    let shell = Shell::of(&cluster).with("BACKEND", cluster.key_file("r3").display());
    let shell = shell.with("PRIMARY", primary.address()).with("LISTEN", listen);
    let follow = step(include_str!("../../../../../docs/follow.md"), "follow");
    let _follow = Running(shell.command(&follow).spawn().unwrap());

    let (hostile, guard) = (chair(&cluster), Guard::start(&cluster, &[""; 0]).unwrap());
    let sites = Vec::from_iter(cluster.sites().filter(|it| *it != hostile));
    let mirrors = cluster.description().mirrors.iter().filter(|it| it.site != hostile);
    let honest = sites.iter().map(|it| cluster.dns_address(*it));
    let honest = honest.chain(mirrors.map(|it| it.dns_address())).collect();
    let load = Load::start(&cluster, Weight::Light);
    let (changes, has_ended) = Default::default();
    let scene = Scene { cluster, load, primary, honest, guard, changes, has_ended };
    thread::scope(|threads| {
        let (scene, _ending) = (&scene, Ending(&scene.has_ended));
        scene.servers().for_each(|it| drop(threads.spawn(move || scene.watch(it))));
        scene.strike(hostile);
    });

    let Scene { cluster, load, honest, changes: [last, _], .. } = scene;
    load.audit_counts(&cluster, &sites);
    let is_old = |line: &&String| {
        !line.contains(" SOA ") && !line.starts_with("writer-") && !line.starts_with(FOLLOWED)
    };
    assert!(unsigned_zone(&cluster).iter().filter(is_old).eq(before.iter().filter(is_old)));
    assert_eq!(before.iter().filter(|it| it.starts_with("big")).count(), bulk_records);
    for name in saved.lines() {
        assert!(before.contains(&format!("{name} 60 IN NS ns.example.net.")), "{name} is lost");
    }
    // The rollover is still under way, so both keys sign.
    let denial = poll(PATIENCE, || {
        cluster.ask(sites[0], FOLLOWED, Rtype::DS).ok().filter(|it| it.rcode == Rcode::NOERROR)
    });
    let algorithms = Vec::from_iter(denial.unwrap().records(Rtype::RRSIG).map(|it| it.rdata[2]));
    assert!(algorithms.contains(&13) && algorithms.contains(&15), "{algorithms:?}");
    let secondary = Secondary::knot_without_key("quill.", honest[sites.len()]);
    wait_until("a secondary has the last change from a mirror", || {
        count_at(secondary.address(), FOLLOWED) == Some((last.load(SeqCst), false))
    });
}
