//! What was stolen from a site is worthless once that site has been replaced (P4).

use super::{loot::*, *};
use septet_lab::{cluster::executable, delay, dns};
use septet_ledger::{Candidacy, Notice, ProblemKind, Statement, handover};
use septet_protocol::wire::{Reply, Request as Question};
use septet_replica::secrets::{self, Keyring};
use septet_server::Sockets;
use septet_zone::Seal;
use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    sync::Arc,
};

#[test]
fn an_attacker_who_moves_from_site_to_site_never_gets_the_key() {
    let cluster = small_cluster().start();
    let (mut loot, mut steps) = (Loot::default(), all_steps(&cluster, 7));
    for (pair, period) in [([1, 2], 3), ([3, 4], 5), ([5, 6], 7)] {
        loot.rob(&cluster, &pair);
        for site in pair {
            cluster.recover(site);
            record_steps(&cluster, 7, &mut steps);
        }
        for site in cluster.sites() {
            let secrets =
                cluster.site_dir(site).join(format!("secrets/{}", incarnation(&cluster, site)));
            wait_until("the site is in the new period", || {
                status(&cluster, site).key_period == period
                    && !secrets.join(format!("summands-{}", period - 1)).exists()
            });
        }
    }
    loot.rob(&cluster, &[1, 7]);
    record_steps(&cluster, 7, &mut steps);
    let log = sharings(&steps);
    let stolen = shares(&loot, &log);
    // A stolen one-time key opens the period that begins before its own site is replaced.
    assert_eq!(stolen.iter().map(BTreeMap::len).collect::<Vec<_>>(), [2, 1, 2, 1, 2, 1, 2]);
    assert_eq!(forge(&stolen), None);
    // It has six founders' identities by now, and three of every roster.
    let charter = forge_charter(&loot, cluster.genesis());
    let receipt = forge_receipt(&loot, &cluster, &steps);
    assert_eq!((charter.is_some(), receipt.is_some()), (false, false));

    loot.rob(&cluster, &[2]);
    let signature = forge(&shares(&loot, &log)).expect("three sites of one period hold the key");
    assert!(cluster.description().zone_key().unwrap().verify(FORGERY, &signature));
    assert!(forge_receipt(&loot, &cluster, &steps).is_some());
}

/// Signs a ticket for site 1 with its stolen site key, for a candidate that never runs.
fn stolen_ticket(cluster: &Cluster, number: u64, seal: &Seal) -> Notice {
    let (id, loot) = (cluster.genesis().digest(), cluster.dir().join("loot"));
    let site_key = fs::read(cluster.site_dir(1).join("warden/site.key")).unwrap();
    let site_key = ed25519_dalek::SigningKey::from_bytes(site_key.first_chunk().unwrap());
    let member = secrets::create(&loot, number).unwrap();
    let keyring = Keyring::open(Arc::new(secrets::Folder::open(&loot, number).unwrap())).unwrap();
    let candidacy = Candidacy::sign(&id, 1, member, keyring.identity(), seal);
    Notice::sign(&id, 1, Statement::Ticket(candidacy), &site_key)
}

/// True if site 3 takes it.
fn present(cluster: &Cluster, ticket: &Notice) -> bool {
    matches!(ask(cluster, 3, Question::Ticket(ticket.clone().into())), Some(Reply::Noted))
}

fn present_stolen_ticket(cluster: &Cluster, number: u64, seal: &Seal) -> bool {
    present(cluster, &stolen_ticket(cluster, number, seal))
}

/// With site 4 down and a candidate that is silent, a resharing gets its dealings and too few
/// acknowledgments. The log gives it up after 30 s.
#[test]
fn the_dealings_of_an_abandoned_resharing_open_to_no_later_theft() {
    let cluster = small_cluster().sites(4).start();
    let has_key = |name| cluster.site_dir(2).join("secrets/1").join(name).exists();
    wait_until("site 2 has logged keys in advance", || has_key("one-time-key-3"));
    cluster.stop(4);
    assert!(present_stolen_ticket(&cluster, 2, &all_steps(&cluster, 3).pop().unwrap().seal));
    wait_until("the sites have dealt", || whole_log(&cluster, 3).len() == 2);
    let [mut early, mut late] = [(); 2].map(|()| Loot::of_folder(&cluster.dir().join("loot")));
    early.rob(&cluster, &[2]);

    // A key loses its name before it is overwritten. The one-time key is done with first.
    wait_until("site 2 has erased the pair that it was dealt to", || !has_key("voting-key-1"));
    late.rob(&cluster, &[2]);
    let abandoned = &whole_log(&cluster, 3)[1..2];
    assert_eq!(abandoned[0].number, 0);
    assert_eq!(Vec::from_iter(shares(&late, abandoned)[0].keys()), [&1]);
    let signature = forge(&shares(&early, abandoned)).expect("two of four open those dealings");
    assert!(cluster.description().zone_key().unwrap().verify(FORGERY, &signature));
}

#[test]
fn a_stolen_site_key_gives_one_incarnation_and_raises_an_alarm() {
    let cluster = small_cluster().sites(4).start();
    let seal = all_steps(&cluster, 3).pop().unwrap().seal;
    let present = |number| present_stolen_ticket(&cluster, number, &seal);
    let has_alarm = |site| {
        status(&cluster, site).problems.iter().any(|it| it.kind == ProblemKind::ForeignTicket)
    };
    cluster.recover(2);
    assert!(!has_alarm(1) && !has_alarm(2));

    assert_eq!([u64::MAX, 1_000].map(present), [false, true]);
    wait_until("the warden has its site back", || status(&cluster, 3).roster[0] > 1_000);
    wait_until_replaced(&cluster, 1, 1_000);
    wait_until("the alarm is raised", || has_alarm(1));
    assert!(!present(2_000), "what the thief signed in advance still counts");
}

/// Each ticket has a later seal and a higher number than the last, so each could follow the last.
#[test]
fn tickets_that_a_thief_has_signed_in_advance_do_not_keep_the_site() {
    let cluster = small_cluster().sites(4).start();
    let mut steps = Vec::new();
    let stock = [1_000, 2_000, 3_000].map(|number| {
        let known = steps.len();
        cluster.save("r1", &format!("update add n{number}.quill. 3600 NS ns.example."));
        wait_until("there is a later seal", || {
            record_steps(&cluster, 3, &mut steps);
            steps.len() > known
        });
        stolen_ticket(&cluster, number, &steps.last().unwrap().seal)
    });
    // A warden that signs would void them all with its later seal.
    cluster.stop(1);
    assert!(present(&cluster, &stock[0]));
    wait_until("the thief has the site", || status(&cluster, 3).roster[0] == 1_000);
    let any_counts = || stock.iter().any(|ticket| present(&cluster, ticket));
    assert!(!any_counts(), "the thief can name its own successor");

    cluster.start(1);
    wait_until_replaced(&cluster, 1, 1_000);
    assert!(!any_counts() && status(&cluster, 3).roster[0] < 2_000);
}

/// An impostor's ways to the peers. Without their transfer ports it never learns that it is
/// superseded, and so only they can keep it out.
const ALL_PORTS: Site = 1;
const LINKS_ONLY: Site = 2;

/// A replica run from a stolen folder. The thief plays its warden, and lets each vote go at once.
struct Impostor {
    process: Child,
    address: std::net::SocketAddr,
}

impl Impostor {
    fn start(folder: &Path, way: Site) -> Self {
        let sockets = Sockets::bind(&["127.0.0.1:0".parse().unwrap()], 1).unwrap();
        let mut command = Command::new(executable("septet-lab").unwrap());
        command
            .args(["replica", "--incarnation", "1", "--detour", &format!("--site={way}"), "--dir"])
            .arg(folder);
        let http = TcpListener::bind("127.0.0.1:0").unwrap();
        let _udp_only = sockets.pass_to(&http, &mut command).unwrap();
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut process = command.spawn().unwrap();
        let handout = septet_warden::Handout::load(&septet_warden::Folder::new(folder)).unwrap();
        let orders = handout.line() + "\"serve\"\n\"alone\"\n";
        let (mut input, output) = (process.stdin.take().unwrap(), process.stdout.take().unwrap());
        input.write_all(orders.as_bytes()).unwrap();
        std::thread::spawn(move || {
            for line in BufReader::new(output).lines().map_while(Result::ok) {
                if let Ok(handover::Report::Vote(number, _)) = serde_json::from_str(&line) {
                    let order = serde_json::to_string(&handover::Order::SendVote(number)).unwrap();
                    let _ = writeln!(input, "{order}");
                }
            }
        });
        Self { process, address: sockets.udp[0].local_addr().unwrap() }
    }

    /// An unmarked answer takes grants from a quorum. Without those it gives SERVFAIL, or a mark.
    fn is_unsure(&self) -> Option<bool> {
        let reply = dns::ask(self.address, "quill.", Rtype::DNSKEY, Duration::from_secs(3)).ok()?;
        Some(reply.marked || !reply.authoritative)
    }
}

impl Drop for Impostor {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
fn a_stolen_identity_counts_with_the_peers_until_it_is_replaced_and_no_longer() {
    let cluster = small_cluster().sites(4).start();
    for card in &cluster.genesis().sites {
        let ports = [card.link_address(1), card.transfer_address(1), card.link_address(1)];
        for (way, to) in [ALL_PORTS, ALL_PORTS, LINKS_ONLY].into_iter().zip(ports) {
            let path = delay::Path {
                link: (way, card.id),
                delay: Duration::ZERO,
                cuts: Default::default(),
            };
            delay::carry(path, to).unwrap();
        }
    }
    let loot = cluster.dir().join("loot");
    cluster.stop(4);
    cluster.stop(1);
    copy(&cluster.site_dir(1), &loot);
    let impostor = Impostor::start(&loot, ALL_PORTS);
    // Two sites are left, and a quorum is three.
    cluster.save("r1", "update add before.quill. 3600 NS ns.example.");
    wait_until("the impostor has a lease", || impostor.is_unsure() == Some(false));
    drop(impostor);

    cluster.start(4);
    cluster.recover(1);
    let impostor = Impostor::start(&loot, LINKS_ONLY);
    wait_until("the impostor has asked for grants in vain", || impostor.is_unsure() == Some(true));
    cluster.stop(4);
    cluster.stop(1);
    let outcome = cluster.update("r1", "update add after.quill. 3600 NS ns.example.");
    assert_eq!((outcome.status.code(), impostor.is_unsure()), (Some(2), Some(true)));
    // It is also too far behind to be of use, so only this shows that the peers keep it out.
    for site in [2, 3] {
        wait_until("a peer hears nobody for site 1", || status(&cluster, site).silent.contains(&1));
    }
}
