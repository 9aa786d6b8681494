//! `septet cluster-file`: what clients need to know. The key in it is one that f+1 sites report.

use crate::{
    genesis, import,
    process::{note, say},
    progress::Progress,
    roster::{self, entry},
};
use anyhow::{Context, Result, ensure};
use septet_client::Cluster;
use septet_ledger::{Genesis, Status};
use septet_warden::files;
use septet_zone::ZoneKey;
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
    /// How long to wait for the sites to make the key
    #[arg(long, value_name = "TIME", default_value = "10m")]
    timeout: humantime::Duration,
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
    wait_for_key(&founded, &mut cluster, *options.timeout)?;
    files::write_json(&options.out, &cluster)?;
    note(format_args!("wrote {}. The parent zone needs this record:", options.out.display()));
    say(cluster.zone_key()?.ds_text(&cluster.origin));
    Ok(())
}

fn wait_for_key(
    founded: &septet_ledger::Cluster,
    cluster: &mut Cluster,
    timeout: Duration,
) -> Result<()> {
    let (started, mut progress) = (Instant::now(), Progress::new());
    loop {
        if let Some((roster, _)) = roster::fetch(founded, cluster) {
            cluster.replicas = roster.sites.iter().map(entry).collect();
        }
        let reports = septet_client::status(cluster);
        if learn_key(cluster, &reports) {
            return Ok(());
        }
        let answer =
            format!("{} of {} sites answer", reports.iter().flatten().count(), reports.len());
        ensure!(
            started.elapsed() < timeout,
            "no {} sites report the same key ({answer}): see their logs, and check that they can \
             reach each other",
            cluster.threshold()
        );
        progress.show(&format!("waiting for the zone key: {answer}"), None);
        thread::sleep(POLL_INTERVAL);
    }
}

/// What the genesis alone tells clients.
pub(crate) fn without_key(genesis: &Genesis) -> Result<Cluster> {
    Ok(Cluster {
        origin: import::parse_name(&genesis.origin)?,
        dnskey: String::new(),
        replicas: genesis.sites.iter().map(entry).collect(),
        registrars: Vec::new(),
    })
}

/// Fills in the key, and returns true, if so many sites report it that one of them is honest.
pub(crate) fn learn_key(cluster: &mut Cluster, reports: &[Option<Status>]) -> bool {
    let texts = reports.iter().flatten().filter_map(|report| report.dnskey.as_deref());
    let keys: Vec<_> = texts.filter_map(|text| ZoneKey::from_dnskey_text(text).ok()).collect();
    let votes = |key: &ZoneKey| keys.iter().filter(|other| *other == key).count();
    let Some(key) = keys.iter().find(|key| votes(key) >= cluster.threshold()) else { return false };
    cluster.dnskey = key.dnskey_text(&cluster.origin);
    true
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_client::{RegistrarKey, ReplicaEntry};
    use septet_zone::Name;

    #[test]
    fn two_liars_of_seven_cannot_name_the_key() {
        let origin: Name = "quill.".parse().unwrap();
        let new_key = || ZoneKey(RegistrarKey::generate(origin.clone()).public_key());
        let [real, forged] = [new_key(), new_key()].map(|key| key.dnskey_text(&origin));
        let report = |key: &str| Some(Status { dnskey: Some(key.into()), ..Status::default() });
        let replicas = (1..=7).map(|id| ReplicaEntry::remote(id, [127, 0, 0, 1].into(), 1, 2));
        let replicas = replicas.collect();
        let mut cluster = Cluster { origin, dnskey: String::new(), replicas, registrars: vec![] };

        let mut reports = vec![report(&forged), report(&forged), report(&real), report(&real)];
        assert!(!learn_key(&mut cluster, &reports));
        reports.push(report(&real));
        assert!(learn_key(&mut cluster, &reports));
        assert_eq!(cluster.dnskey, real);
    }
}
