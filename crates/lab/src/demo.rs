//! `septet-lab demo`: what two hostile replicas can do to a stock resolver, and what a guard stops.
//!
//! DNSSEC does not sign a delegation's NS and glue, and an old signature is valid until it expires.
//! So a resolver that happens to ask a hostile replica can be misled although it validates. All of
//! this stays on loopback.

use crate::{
    Rtype,
    cluster::{Cluster, Guard, PATIENCE, poll},
    dns,
    hostile::FORGED_ADDRESS,
    outside::{Security, Unbound},
};
use anyhow::{Context, Result, ensure};
use domain::base::Header;
use septet_ledger::Site;
use std::{
    collections::BTreeSet,
    fmt,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    thread,
    time::Duration,
};

const LIARS: [&str; 2] = ["6=replay,forge-referral", "7=replay"];
const REAL_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 53);
const OLD_KEY_TAG: u16 = 11_111;
const NEW_KEY_TAG: u16 = 22_222;
/// How often the resolver is asked each question behind a guard.
const QUESTIONS: usize = 20;
/// A guard in `nearest` mode promises nothing about updates younger than this.
const MAX_AGE: Duration = Duration::from_secs(5);
/// The liars are next door to the guard, and so are the first whom it asks.
const TO_HONEST_SITES: Duration = Duration::from_millis(10);

/// What Unbound made of `bank.quill.`
#[derive(PartialEq)]
struct Outcome {
    /// Of the DS records that it called secure.
    key_tags: BTreeSet<u16>,
    /// Where it sent its queries for names of the bank.
    servers: BTreeSet<Ipv4Addr>,
}

impl Outcome {
    fn of(key_tag: u16, server: Ipv4Addr) -> Self {
        Self { key_tags: [key_tag].into(), servers: [server].into() }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for tag in &self.key_tags {
            let which = if *tag == NEW_KEY_TAG { "the new one" } else { "THE WITHDRAWN ONE" };
            writeln!(f, "  it validates the DS of key {tag}: {which}")?;
        }
        for server in &self.servers {
            let whose = if *server == REAL_ADDRESS { "the bank's" } else { "THE ATTACKER'S" };
            writeln!(f, "  it asks {server} for www.bank.quill.: {whose} server")?;
        }
        Ok(())
    }
}

/// Tells the story on standard output. It fails unless the attack works, and the guard stops it.
pub fn run() -> Result<()> {
    println!("Starting seven sites, two of them hostile: {}", LIARS.join(" and "));
    let cluster = start_cluster()?;
    println!("The bank withdraws its key {OLD_KEY_TAG}, and its registrar's update is saved.\n");
    cluster.save("r1", &format!("update delete bank.quill. DS\nupdate add {}", ds(NEW_KEY_TAG)));

    println!("A stock Unbound that asks site 6 directly:");
    let direct = resolve(&cluster, cluster.dns_address(6), 1)?;
    println!("{direct}");
    ensure!(direct == Outcome::of(OLD_KEY_TAG, FORGED_ADDRESS), "the attack did not work");

    let mut guards = Vec::new();
    for (mode, wait) in [("fresh", Duration::ZERO), ("nearest", MAX_AGE)] {
        thread::sleep(wait);
        let distance = |site| if site < 6 { TO_HONEST_SITES } else { Duration::ZERO };
        let args = ["--mode", mode, "--max-age", &format!("{}s", MAX_AGE.as_secs())];
        let guard = Guard::start_among(&cluster, distance, &args)?;
        println!("The same Unbound behind `septet guard --mode {mode}`, nearest to the liars:");
        let guarded = resolve(&cluster, guard.address(), QUESTIONS)?;
        println!("{guarded}");
        ensure!(guarded == Outcome::of(NEW_KEY_TAG, REAL_ADDRESS), "the guard let a lie through");
        guards.push(guard);
    }

    println!("A forgery is named at once, and a replay when it is half a minute old:");
    for guard in &guards {
        let named = poll(PATIENCE, || Some(liars(&cluster, guard)).filter(|sites| sites.len() > 1));
        ensure!(named == Some(vec![6, 7]), "the guard names {:?}", liars(&cluster, guard));
    }
    for site in [6, 7] {
        let log = guards[0].log();
        let line = log
            .lines()
            .find(|line| line.contains(&format!("site={site}")) && line.contains("WARN"));
        println!(
            "  {}",
            line.with_context(|| format!("the guard's log lacks site {site}:\n{log}"))?
        );
    }
    Ok(())
}

fn ds(key_tag: u16) -> String {
    format!("bank.quill. 3600 DS {key_tag} 15 2 {}", format!("{key_tag:04x}").repeat(16))
}

fn start_cluster() -> Result<Cluster> {
    let zone = format!(
        "quill. 3600 SOA ns.quill. hostmaster.quill. 1 1800 900 604800 3600\n\
         quill. 3600 NS ns.quill.\nns.quill. 3600 A 127.0.0.1\n\
         bank.quill. 3600 NS ns.bank.quill.\nns.bank.quill. 3600 A {REAL_ADDRESS}\n{}\n",
        ds(OLD_KEY_TAG)
    );
    let hostile = LIARS.map(|role| format!("--hostile={role}"));
    let builder = Cluster::builder().lab().zone_text("quill.", &zone).args(hostile);
    let cluster = builder.args(["--refresh", "off"]).try_start()?;
    let has_begun = |site| cluster.log(site).contains("attacks are now: [replay");
    poll(PATIENCE, || (has_begun(6) && has_begun(7)).then_some(())).context("no attack began")?;
    Ok(cluster)
}

/// Nothing listens at either of the bank's addresses, so Unbound's log tells where it went.
fn resolve(cluster: &Cluster, through: SocketAddr, times: usize) -> Result<Outcome> {
    const SENT: &str = "sending to target: <bank.quill.> ";
    let unbound = Unbound::start(&cluster.description().dnskey, &[through], "  verbosity: 3");
    let (mut key_tags, socket) = (BTreeSet::new(), UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?);
    for number in 0..times {
        let (security, reply) = unbound.resolve("bank.quill.", Rtype::DS);
        ensure!(security == Security::Secure, "Unbound calls the DS {security:?}");
        let tag = |ds: &dns::Record| u16::from_be_bytes([ds.rdata[0], ds.rdata[1]]);
        key_tags.extend(reply.records(Rtype::DS).map(tag));

        let mut query = Vec::new();
        dns::push_query(&mut query, 0, &format!("{number}.www.bank.quill."), Rtype::A, false);
        Header::for_message_slice_mut(&mut query).set_rd(true);
        socket.send_to(&query, unbound.address())?;
        // Its cache lasts a second.
        thread::sleep(Duration::from_millis(150));
    }
    let servers = poll(PATIENCE, || {
        let log = unbound.log();
        let targets = log.lines().filter_map(|line| line.split_once(SENT)?.1.split_once('#'));
        let servers: BTreeSet<_> = targets.filter_map(|target| target.0.parse().ok()).collect();
        (!servers.is_empty()).then_some(servers)
    });
    Ok(Outcome { key_tags, servers: servers.context("Unbound followed no referral")? })
}

fn liars(cluster: &Cluster, guard: &Guard) -> Vec<Site> {
    let lies = |site| guard.count(&format!("septet_guard_lies_total{{site=\"{site}\""));
    cluster.sites().filter(|site| lies(*site).is_ok_and(|lies| lies > 0)).collect()
}
