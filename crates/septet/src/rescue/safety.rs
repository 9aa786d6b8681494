//! What the steps of a rescue that cannot be undone check first.

use crate::{
    roster,
    text::{date, list},
};
use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use septet_ledger::{Cluster, Roster, Site, SiteCard, rescue::Heritage};
use septet_protocol::{
    Identity, encode,
    wire::{Reply, Request},
};
use septet_zone::{Seal, ZoneKey};
use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read, Write},
    net::TcpStream,
    time::Duration,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Its candidate listens on the peer ports like any replica, and no survivor can tell them apart.
const IF_UNFIT: &str = "A site that `septet status` calls unfit counts as running until its warden \
                        is stopped: see docs/runbooks/unfit-sites.md";

/// What a survivor's administrator has given up.
#[derive(Debug, clap::Args)]
pub struct Losses {
    /// The sites whose disks are gone for good. Name none that is only down, or out of reach
    #[arg(long, value_name = "ID,ID,ID", value_delimiter = ',')]
    pub lost: Vec<Site>,
    /// Sites that still run, but that an attacker holds for good
    #[arg(long, value_name = "ID,ID", value_delimiter = ',')]
    pub hostile: Vec<Site>,
    /// This site's folder is an old copy, and its own is gone. It adds its share to the others' data
    #[arg(long)]
    pub old_disk: bool,
}

/// The sites at which a replica listens. This asks the peer ports, which are open to every site.
pub fn running(cluster: &Cluster, cards: &[SiteCard]) -> Vec<Site> {
    let listens = |card: &&SiteCard| {
        let ports = [0, 1].map(|incarnation| card.transfer_address(incarnation));
        let calls =
            ports.par_iter().flat_map(|port| TcpStream::connect_timeout(port, CONNECT_TIMEOUT));
        calls.any(|stream| !has_no_keys(cluster, stream).unwrap_or(false))
    };
    cards.par_iter().filter(listens).map(|card| card.id).collect()
}

/// The sites that give their status, and whether they have withdrawn. A site gives it also while it
/// starts or changes its process, when nothing may listen on its peer ports.
fn reporting(cluster: &Cluster, cards: &[SiteCard]) -> BTreeMap<Site, bool> {
    let reports = septet_client::status(&roster::sites_at(cluster, cards));
    cards.iter().zip(reports).filter_map(|(card, it)| Some((card.id, it?.has_withdrawn))).collect()
}

/// A site that has withdrawn or only stands in listens too, and says that it has no identity.
fn has_no_keys(cluster: &Cluster, mut stream: TcpStream) -> io::Result<bool> {
    let frame = |body: &[u8]| [&(body.len() as u32).to_be_bytes(), body].concat();
    let expected = frame(&encode(&Reply::Identity(Identity::default())));
    let mut reply = vec![0; expected.len()];
    stream.set_read_timeout(Some(CONNECT_TIMEOUT))?;
    stream.write_all(&frame(&encode(&(cluster.greeting(), Request::Identify))))?;
    stream.read_exact(&mut reply).map(|()| reply == expected)
}

/// Fails unless the cluster can never again have a quorum, as far as site `me` can find out. A
/// silent site may be lost or merely down, and only its administrator can say which.
pub fn check_withdrawal(
    cluster: &Cluster,
    roster: &Roster,
    me: Site,
    losses: &Losses,
) -> Result<()> {
    let others: Vec<_> = roster.sites.iter().filter(|card| card.id != me).cloned().collect();
    let faults = cluster.faults();
    let (running, reporting) =
        rayon::join(|| running(cluster, &others), || reporting(cluster, &others));
    let Losses { lost, hostile, .. } = losses;
    let given_up: BTreeSet<Site> = lost.iter().chain(hostile).copied().collect();
    let is_other = |site: &Site| others.iter().any(|card| card.id == *site);
    ensure!(given_up.iter().all(is_other), "--lost and --hostile can name only the other sites");
    ensure!(hostile.len() <= faults, "with more than {faults} hostile sites the key is theirs");

    let alive: Vec<_> = running.iter().copied().filter(|site| !hostile.contains(site)).collect();
    ensure!(
        alive.len() + 1 < cluster.quorum(),
        "the cluster is alive: sites {} run, and with this one they are a quorum. {IF_UNFIT}",
        list(&alive)
    );
    let runs = |site: &Site| running.contains(site) || reporting.get(site) == Some(&false);
    if let Some(site) = lost.iter().copied().find(runs) {
        anyhow::bail!("site {site} is not lost: its replica is running. {IF_UNFIT}");
    }
    let withdrawn = reporting.keys().filter(|site| !runs(site));
    let gone = BTreeSet::from_iter(withdrawn.chain(&given_up));
    let is_silent = |site: &Site| !running.contains(site) && !gone.contains(site);
    let silent: Vec<_> = others.iter().map(|card| card.id).filter(is_silent).collect();
    ensure!(
        gone.len() > faults,
        "the cluster goes on by itself when enough of sites {} are back, so wait for them. Only if \
         {} sites are gone for good, disks included, name those with --lost",
        list(&silent),
        faults + 1
    );
    ensure!(
        roster.sites.len() - given_up.len() > faults,
        "a rescue takes {} survivors, and withdrawing with fewer would gain nothing",
        faults + 1
    );
    Ok(())
}

/// Fails if a quorum of a successor's `sites` run.
pub fn check_is_down(cluster: &Cluster, sites: &[SiteCard]) -> Result<()> {
    ensure!(
        running(cluster, sites).len() < cluster.quorum(),
        "the cluster that was dealt to before is running, and a second one would lack what that \
         goes on to save"
    );
    Ok(())
}

/// Fails if the signatures that are served expire within an eighth of their lifetime. A survivor
/// renews none after it has dealt, and a founding can fail. Expired ones have nothing left to lose.
pub fn check_time_to_found(expiry_s: u64, lifetime_s: u32, now_s: u64) -> Result<()> {
    ensure!(
        !(now_s..now_s + u64::from(lifetime_s) / 8).contains(&expiry_s),
        "signatures expire on {}, and cannot be renewed after a dealing: run `rescue renew` first, or \
         if another survivor has dealt already, give its dealing with --after",
        date(expiry_s)
    );
    Ok(())
}

/// Fails unless a quorum of the sites of `successor`, which was founded on what `old` left, show
/// the whole zone sealed. They then hold the zone key, and every saved update. Gives one of their seals.
pub fn check_successor(
    old: &Cluster,
    old_key: Option<ZoneKey>,
    successor: &Cluster,
) -> Result<Seal> {
    let follows = |new: &&Heritage| {
        // A second founding also follows the first, and so does the rescue of a successor.
        let own = old.genesis.heritage.as_ref();
        let has_its_key = own.map(Heritage::key).or(old_key) == Some(new.key());
        new.predecessor == old.id || (has_its_key && own.is_none_or(|it| it.height < new.height))
    };
    let heritage = successor.genesis.heritage.as_ref().filter(follows);
    heritage.context("that is not the genesis file of a cluster founded on this one's estate")?;
    let mut sites = roster::sites_at(successor, &successor.genesis.sites);
    if let Some((roster, _)) = roster::fetch(successor, &sites) {
        sites = roster::sites_at(successor, &roster.sites);
    }
    let proofs = septet_client::operators::rosters(&sites, successor).into_iter().flatten();
    let mut seals = Vec::from_iter(proofs.map(|it| it.summary.seal).filter(|it| it.claim.whole));
    let count = seals.len();
    ensure!(
        count >= successor.quorum(),
        "only {count} of the new cluster's sites show a sealed zone, and it takes {}: until then \
         this share may be needed, so nothing was erased. If they serve, open their HTTP ports to \
         this machine",
        successor.quorum()
    );
    Ok(seals.swap_remove(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_dealt_just_before_the_signatures_expire() {
        let may_deal = |expiry_s| check_time_to_found(expiry_s, 800, 1_000).is_ok();
        assert_eq!([999, 1_000, 1_099, 1_100].map(may_deal), [true, false, false, true]);
    }
}
