//! docs/follow.md, with Knot as the primary.

use super::{actions::order, *};
use septet_lab::outside::{Knot, Secondary, run};
use std::{
    io::{self, Write},
    net::TcpStream,
};

const MANUAL: &str = include_str!("../../../../../docs/follow.md");

struct Scene {
    cluster: Cluster,
    shell: Shell,
    knot: Knot,
    ports: Ports,
}

fn zone() -> String {
    let names = String::from_iter((0..100).map(|it| format!("n{it}.quill. 60 NS old.\n")));
    let apex = "quill. 60 SOA a. b. 1 60 60 60 60\nquill. 60 NS a.\n";
    format!("{apex}{names}; septet: end of 102 lines\n")
}

fn listen(ports: &Ports) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], ports.first()))
}

fn primary(ports: &Ports) -> Knot {
    Knot::primary("quill.", &zone(), listen(ports), [Secondary::KEY, Secondary::SECRET])
}

impl Scene {
    /// The names `n0` to `n99` are r1's, and r2 is the back end.
    fn new() -> Self {
        let builder = Cluster::builder().sites(4).zone_text("quill.", &zone()).registrars(2);
        let (cluster, ports) =
            (builder.args(["--refresh", "off"]).start(), Ports::reserve().unwrap());
        Self::of(cluster, primary(&ports), ports)
    }

    fn of(cluster: Cluster, knot: Knot, ports: Ports) -> Self {
        let (key, secret) = (Secondary::KEY, Secondary::SECRET);
        let shell = Shell::of(&cluster).with("BACKEND", cluster.key_file("r2").display());
        let shell = shell.with("PRIMARY", knot.address()).with("LISTEN", listen(&ports));

        let tsig = format!("key {key} {{ algorithm hmac-sha256; secret \"{secret}\"; }};");
        fs::write(shell.folder.join("transfer.key"), tsig).unwrap();
        order(&shell, "set-role r2 backend");
        Self { cluster, shell, knot, ports }
    }

    /// Dropping the result kills it.
    fn follow(&self, options: &str) -> Running {
        let (command, port) = (step(MANUAL, "follow"), self.ports.first() + 1);
        let command = format!("{command} --metrics 127.0.0.1:{port} {options} > follow.log 2>&1");
        let _ = fs::remove_file(self.shell.folder.join("follow.log"));
        Running(self.shell.command(&command).spawn().unwrap())
    }

    fn at_primary(&self, lines: &str) {
        let script =
            format!("server 127.0.0.1 {}\nzone quill.\n{lines}send\n", self.knot.address().port());
        let finished = run(&mut Command::new("nsupdate"), &script);
        assert_eq!(finished.code, Some(0), "{}", finished.text);
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.shell.folder.join(file)).unwrap_or_default()
    }

    fn wait_for(&self, file: &str, text: &str) {
        wait_until(&format!("{file} has `{text}`"), || self.read(file).contains(text));
    }

    /// The first label of each name's server, or `-`.
    fn servers(&self, names: &str) -> String {
        let server = |name| {
            let reply = self.cluster.query(1, &format!("{name}.quill."), Rtype::NS);
            let rdata = reply.records(Rtype::NS).next().map(|it| it.rdata.clone());
            rdata.map_or("-".into(), |it| {
                String::from_utf8_lossy(&it[1..=it[0].into()]).into_owned()
            })
        };
        Vec::from_iter(names.split(' ').map(server)).join(" ")
    }

    fn wait_for_servers(&self, names: &str, expected: &str) {
        wait_until(&format!("{names} have {expected}"), || self.servers(names) == expected);
    }
}

fn set(names: &str, server: &str) -> String {
    let lines = |it| format!("update delete {it}.quill.\nupdate add {it}.quill. 60 NS {server}.\n");
    String::from_iter(names.split(' ').map(lines))
}

#[test]
fn it_follows_across_kills_and_leaves_what_is_locked_held_or_changed_by_others() {
    let scene = Scene::new();
    order(&scene.shell, "lock n1");
    scene.cluster.save("r1", &(set("n2", "other") + "hold n3.quill."));
    let odd = "update add quill. 60 TXT version\nupdate add ns.gone.quill. 60 A 192.0.2.1\n\
        update add n4.quill. 60 DS 1 13 99 00\nupdate delete n5.quill.\n";
    scene.at_primary(&(set("n0 n1 n2 n3 n6 fresh", "new") + odd));
    let follower = scene.follow("--max-change 100");
    scene.wait_for("follow.log", "ready");
    assert_eq!(scene.servers("n0 n1 n2 n3 n4 n5 fresh"), "new old other - old - new");
    let skipped = scene.read("follow/skipped");
    for start in [
        "quill.: its TXT records differ",
        "ns.gone.quill.: it is orphan glue",
        "n1.quill.: it is locked",
        "n2.quill.: it was last changed by r1",
        "n3.quill.: it is on hold",
        "n4.quill.: the sites refuse",
    ] {
        assert!(skipped.lines().any(|it| it.starts_with(start)), "{start}\n{skipped}");
    }

    // No prerequisite on records could notice a change of the TTL alone.
    scene.cluster.save("r1", "update add n7.quill. 61 NS old.");
    scene.at_primary(&set("n7 n0", "newer"));
    scene.wait_for("follow/skipped", "n7.quill.: it was last changed by r1");
    scene.wait_for_servers("n0 n7", "newer old");
    drop(follower);
    // This counts as a change, and has no entry in the chain.
    scene.cluster.save("r1", "update delete free.quill.");
    scene.cluster.save("r1", &(set("n6", "other") + "release n3.quill."));
    scene.at_primary(&(set("n6 n8", "newer") + &set("n2", "other") + &set("n4", "mended")));
    order(&scene.shell, "unlock n1");
    let follower = scene.follow("--max-change 100");
    scene.wait_for("follow.log", "ready");
    let log = scene.read("follow.log");
    assert!(log.matches("whole zone").count() == 1 && !log.contains("fetching"), "{log}");
    assert_eq!(scene.servers("n1 n2 n3 n4 n6 n7 n8"), "new other new mended other old newer");
    // Once the two have agreed, the name follows again.
    scene.at_primary(&set("n2", "last"));
    scene.wait_for_servers("n2", "last");

    drop(follower);
    let _follower = scene.follow("--max-change 100 --primary-wins");
    scene.wait_for("follow.log", "ready");
    assert_eq!(scene.servers("n6 n7"), "newer newer");
    assert_eq!(scene.read("follow/skipped").lines().count(), 2);
}

#[test]
fn a_failed_check_or_too_many_changes_in_an_hour_stop_it_until_the_primary_is_mended() {
    let scene = Scene::new();
    scene.shell.fail(
        &step(MANUAL, "follow")
            .replace("--tsig-key transfer.key", "")
            .replace("$LISTEN", "0.0.0.0:1"),
        "--tsig-key is needed",
    );
    let follower = scene.follow("--check '! grep bad'");
    scene.wait_for("follow.log", "ready");
    scene.at_primary(&(set("n0", "bad") + &set("n1 n2", "new")));
    scene.wait_for("follow.log", "stopped: the --check command");
    assert_eq!(scene.servers("n0 n1"), "old old");
    scene.at_primary(&set("n0", "new"));
    scene.wait_for_servers("n0 n1 n2", "new new new");

    // A restart forgets none of those three.
    drop(follower);
    scene.at_primary(&set("n2 n3 n4 n5", "newer"));
    let _follower = scene.follow("");
    scene.wait_for("follow.log", "stopped: 6 names would change");
    let page = || {
        let mut stream = TcpStream::connect(("127.0.0.1", scene.ports.first() + 1)).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        io::read_to_string(stream).unwrap()
    };
    wait_until("the metrics show it", || page().contains("septet_follow_stopped 1"));
    assert_eq!(scene.servers("n2 n3"), "new old");
    // It cannot know for how long before its start those changes have been due.
    let lag = || {
        let page = page();
        let value = page.lines().find_map(|it| it.strip_prefix("septet_follow_lag_seconds "));
        value.unwrap().parse::<f64>().unwrap()
    };
    assert_eq!(lag(), f64::INFINITY);
    scene.at_primary(&set("n5", "old"));
    scene.wait_for_servers("n2 n3 n4", "newer newer newer");
    wait_until("the lag is known", || lag().is_finite());
}

fn delete(names: &str) -> String {
    String::from_iter(names.split(' ').map(|it| format!("update delete {it}.quill.\n")))
}

#[test]
fn a_zone_that_was_stopped_does_not_make_it_forget_another_keys_deletion() {
    let scene = Scene::new();
    scene.cluster.save("r1", &delete("n0"));
    let names = "n0 n1 n2 n3 n4 n5 n6 n7 n8 n9";
    // The first bad zone meets an empty state folder, and the second one that knows of the deletion.
    for (server, marker) in [("new", "n10"), ("newer", "n11")] {
        scene.at_primary(&delete(names));
        let _follower = scene.follow("");
        scene.wait_for("follow.log", "stopped: ");
        scene.at_primary(&(set(names, "old") + &set(marker, server)));
        scene.wait_for("follow.log", "ready");
        scene.wait_for_servers(marker, server);
        scene.wait_for("follow/skipped", "n0.quill.: it was last changed by r1");
        assert_eq!(scene.servers("n0 n1"), "- old");
    }
}

#[test]
fn a_cluster_that_was_founded_on_a_backup_keeps_what_other_keys_had_changed() {
    let lost = Scene::new();
    lost.cluster.save("r1", &(set("n0 fresh", "other") + &delete("n1")));
    lost.shell.succeed("export --cluster cluster.json --backup backup");
    let builder = Cluster::builder().sites(4).zone_text("quill.", &lost.read("backup/zone"));
    let builder = builder.owners_text(&lost.read("backup/owners")).registrars(2);
    drop(lost.cluster);
    let scene = Scene::of(builder.args(["--refresh", "off"]).start(), lost.knot, lost.ports);
    let follower = scene.follow("");
    scene.wait_for("follow.log", "with 3 names skipped");
    assert_eq!(scene.servers("n0 n1 fresh"), "other - other");
    let glue = |last| format!("update add ns.n2.quill. 60 A 192.0.2.{last}\n");
    scene.at_primary(&(set("n2", "new") + &glue(1)));
    scene.wait_for_servers("n2", "new");

    // The history now proves who has changed that name and its glue last.
    drop(follower);
    fs::remove_dir_all(scene.shell.folder.join("follow")).unwrap();
    scene.at_primary(&(set("n2", "newer") + &glue(2)));
    let _follower = scene.follow("");
    scene.wait_for("follow.log", "with 3 names skipped");
    scene.wait_for_servers("n0 n1 n2 fresh", "other - newer other");
}

#[test]
fn a_released_name_stays_until_the_primary_has_had_it_again() {
    let scene = Scene::new();
    scene.cluster.save("r1", "hold n0.quill.\nhold n1.quill.");
    scene.cluster.save("r1", "release n1.quill.");
    scene.at_primary(&delete("n0 n1"));
    let _follower = scene.follow("");
    scene.wait_for("follow.log", "ready");
    scene.cluster.save("r1", "release n0.quill.");
    scene.wait_for("follow/skipped", "n0.quill.: it was released by r1");
    scene.wait_for("follow/skipped", "n1.quill.: it was released by r1");
    assert_eq!(scene.servers("n0 n1"), "old old");

    scene.at_primary(&(set("n0", "old") + &set("n1", "new")));
    scene.wait_for_servers("n1", "new");
    scene.at_primary(&delete("n0 n1"));
    scene.wait_for_servers("n0 n1", "- -");
}

#[test]
fn a_copy_of_the_primary_from_before_a_release_or_a_deletion_does_not_agree_with_it() {
    let mut scene = Scene::new();
    let follower = scene.follow("");
    scene.wait_for("follow.log", "ready");
    drop(follower);
    scene.cluster.save("r1", &(set("evil", "new") + "hold n0.quill."));
    scene.at_primary(&(set("evil", "new") + &delete("n0")));
    scene.cluster.save("r1", &(delete("evil") + "release n0.quill."));
    scene.cluster.save("r1", &set("n1", "other"));

    // Nothing listens there. Once `n1` is skipped, the earlier changes have been read too.
    let nowhere = format!("127.0.0.1:{}", scene.ports.first() + 2);
    scene.shell = scene.shell.with("PRIMARY", nowhere);
    let follower = scene.follow("");
    scene.wait_for("follow/skipped", "n1.quill.: it was last changed by r1");
    drop(follower);

    scene.shell = scene.shell.with("PRIMARY", scene.knot.address());
    let _follower = scene.follow("");
    scene.wait_for("follow.log", "ready");
    assert_eq!(scene.servers("n0 evil"), "old -");
    scene.wait_for("follow/skipped", "n0.quill.: it was released by r1");
    scene.wait_for("follow/skipped", "evil.quill.: it was last changed by r1");
}

/// Bug 2090.
#[test]
fn an_old_state_folder_is_not_sent_while_the_primary_does_not_answer() {
    let mut scene = Scene::new();
    let follower = scene.follow("");
    scene.wait_for("follow.log", "ready");
    drop(follower);
    super::estates::run_script(&scene.shell, "cp -a follow snapshot");
    let follower = scene.follow("");
    scene.at_primary(&(set("new n0", "later") + &delete("n2")));
    scene.wait_for_servers("new n0 n2", "later later -");
    drop(follower);
    scene.cluster.save("r1", &set("n1", "other"));

    // Nothing listens there. Once `n1` is skipped, the other names have been planned too.
    super::estates::run_script(&scene.shell, "rm -r follow; mv snapshot follow");
    scene.shell = scene.shell.with("PRIMARY", format!("127.0.0.1:{}", scene.ports.first() + 2));
    let _follower = scene.follow("");
    scene.wait_for("follow/skipped", "n1.quill.: it was last changed by r1");
    for round in 0..3 {
        scene.cluster.save("r1", &set("n1", &format!("other{round}")));
    }
    assert_eq!(scene.servers("new n0 n2"), "later later -");
}

#[test]
fn a_held_or_empty_name_is_listed_while_the_primary_has_delegations_below_it() {
    let scene = Scene::new();
    scene.cluster.save("r1", "hold n0.quill.");
    order(&scene.shell, "move n1.quill. --to-registry");
    order(&scene.shell, "set-records n1.quill. NS");
    scene.at_primary(&(delete("n0 n1") + &set("tax.n0 tax.n1", "new")));
    let _follower = scene.follow("");
    scene.wait_for("follow.log", "ready");
    let line = |it| {
        format!(
            "{it}.quill.: it is registered in the cluster, which leaves no room for the NS record of \
             tax.{it}.quill.\n"
        )
    };
    assert_eq!(scene.read("follow/skipped"), line("n0") + &line("n1"));
    scene.at_primary(&delete("tax.n0 tax.n1"));
    wait_until("nothing is skipped", || scene.read("follow/skipped").is_empty());
}

#[test]
fn a_primary_that_was_restored_and_has_passed_its_old_serial_is_followed() {
    let mut scene = Scene::new();
    scene.at_primary(&set("lost", "new"));
    let follower = scene.follow("");
    scene.wait_for_servers("lost", "new");
    drop(follower);
    scene.knot = primary(&scene.ports);
    scene.shell = scene.shell.with("PRIMARY", scene.knot.address());
    for name in ["first", "second"] {
        scene.at_primary(&set(name, "new"));
    }
    let _follower = scene.follow("");
    scene.wait_for("follow.log", "ready");
    scene.wait_for_servers("lost first second", "- new new");
}

#[test]
fn glue_that_the_primary_still_has_is_not_deleted_to_make_room_for_a_delegation() {
    let scene = Scene::new();
    let _follower = scene.follow("--max-change 100");
    let glue = "update add ns.x.net.quill. 60 A 192.0.2.1\n";
    scene.at_primary(&(set("net user", "ns.x.net.quill") + glue));
    scene.wait_for_servers("net user", "ns ns");
    scene.at_primary(&delete("net"));
    scene.wait_for_servers("net", "-");
    scene.at_primary(&set("b.net", "new"));
    scene.wait_for("follow/skipped", "net.quill.: ");
    let skipped = scene.read("follow/skipped");
    assert!(skipped.contains("leaves no room for the NS record of b.net.quill."), "{skipped}");
    assert!(scene.cluster.query(1, "ns.x.net.quill.", Rtype::A).records(Rtype::A).next().is_some());

    // This delegation takes the glue with it.
    scene.at_primary(&set("x.net", "ns.x.net.quill"));
    scene.wait_for_servers("b.net x.net", "new ns");
}
