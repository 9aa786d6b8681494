//! `septet cluster-file`: what clients need to know. The key in it is the one that the charter proves,
//! so neither a site nor the network is trusted for it.
//!
//! Rule: the DS record is printed only once enough approvers have shown that they hold their keys.
//! Until the parent has it, a cluster that can take no order can simply be founded again.

use crate::{
    genesis, import, operator,
    process::{note, say},
    progress::Progress,
    roster::{self, entry},
};
use anyhow::{Context, Result, ensure};
use septet_client::Cluster;
use septet_ledger::{Genesis, Roster};
use septet_protocol::Timing;
use septet_warden::files;
use std::{
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Which cluster to ask.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The file that `septet genesis` wrote
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Where to write it. If an earlier one is there, the sites are looked for where that says
    #[arg(long, value_name = "FILE", default_value = "cluster.json")]
    out: PathBuf,
    /// Print the DS record too. FILE has the lines of `septet operator endorse`, or is any proposal
    /// that operators and administrators have approved
    #[arg(long, value_name = "FILE")]
    ds: Option<PathBuf>,
    /// How long to wait for the sites to make the key
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = crate::values::duration)]
    timeout: Duration,
}

/// Runs the command.
pub fn run(options: Options) -> Result<()> {
    let founded = genesis::load_cluster(&options.genesis)?;
    let mut cluster = without_key(&founded.genesis)?;
    if options.out.exists() {
        let earlier = Cluster::load(&options.out).context("it is not overwritten")?;
        // A cluster that was founded again has the old key, and other addresses.
        if roster::fetch(&founded, &earlier).is_some() {
            cluster.replicas = earlier.replicas;
        }
    }
    let roster = wait_for_key(&founded, &mut cluster, options.timeout)?;
    cluster.query_wait_ms = query_wait_ms(&cluster, founded.faults()).or(cluster.query_wait_ms);
    files::write_json(&options.out, &cluster)?;
    note(format_args!("wrote {}", options.out.display()));
    let Some(approved) = &options.ds else {
        note("if the parent zone has no DS record yet, see --ds");
        return Ok(());
    };
    let mandate = operator::read_approvals(&founded, approved)?;
    mandate.check_operators_and_administrators(&founded, &roster).with_context(|| {
        format!(
            "the DS record is withheld, since {} does not show that this cluster can take orders. \
             If the genesis names keys that nobody holds, found the cluster again",
            approved.display()
        )
    })?;
    let keys = septet_client::operators::zone_keys(&cluster, &founded);
    let key = keys.and_then(|keys| keys.active().copied());
    let key =
        key.context("no site shows which key signs the zone: do they all run this release?")?;
    note("the parent zone needs this record:");
    say(key.public.ds_text(&cluster.origin));
    Ok(())
}

fn wait_for_key(
    founded: &septet_ledger::Cluster,
    cluster: &mut Cluster,
    timeout: Duration,
) -> Result<Roster> {
    let (started, mut progress) = (Instant::now(), Progress::new());
    loop {
        if let Some(roster) = learn_key(founded, cluster) {
            cluster.replicas = roster.sites.iter().map(entry).collect();
            return Ok(roster);
        }
        let reports = septet_client::status(cluster);
        let answer =
            format!("{} of {} sites answer", reports.iter().flatten().count(), reports.len());
        ensure!(
            started.elapsed() < timeout,
            "no site shows a key that the founders have witnessed ({answer}): see the sites' logs, \
             and check that they can reach each other"
        );
        progress.show(&format!("waiting for the zone key: {answer}"), None);
        thread::sleep(POLL_INTERVAL);
    }
}

/// By the table of delays in force: the longest that f + 1 sites report.
fn query_wait_ms(cluster: &Cluster, faults: usize) -> Option<u64> {
    let settings =
        septet_client::signed_status(cluster).into_iter().flatten().filter_map(|it| it.settings);
    let mut waits = Vec::from_iter(settings.map(|it| Timing::new(&it).query_wait));
    waits.sort_unstable();
    (waits.len() > 2 * faults).then(|| waits[waits.len() - 1 - faults].as_millis() as u64)
}

/// What the genesis alone tells clients.
pub(crate) fn without_key(genesis: &Genesis) -> Result<Cluster> {
    Ok(Cluster {
        origin: import::parse_name(&genesis.origin)?,
        dnskey: String::new(),
        replicas: genesis.sites.iter().map(entry).collect(),
        mirrors: Vec::new(),
        query_wait_ms: Some(Timing::new(&genesis.settings).query_wait.as_millis() as u64),
        registrars: Vec::new(),
    })
}

/// Fills in the key, if any site shows a seal under a genuine charter. Gives the newest roster then.
pub(crate) fn learn_key(founded: &septet_ledger::Cluster, cluster: &mut Cluster) -> Option<Roster> {
    let (roster, proof) = roster::fetch(founded, cluster)?;
    cluster.dnskey = proof.summary.charter.key.dnskey_text(&cluster.origin);
    Some(roster)
}
