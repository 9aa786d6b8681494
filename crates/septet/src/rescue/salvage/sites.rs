//! Asks the sites that still run. Any of them may lie, and sites of several clusters share a number.

use super::{Rivals, Search, served};
use crate::{process::note, roster};
use anyhow::{Result, bail, ensure};
use septet_client::ReplicaEntry;
use septet_ledger::{Status, Summary, rescue::Unsealed};
use septet_zone::Claim;
use std::{cmp::Reverse, collections::BTreeSet, net::SocketAddr};

impl Search<'_> {
    /// Fetches the newest version in reach, and the blocks after it. Fails if a site claims a later
    /// version than is to be had, or keeps its blocks.
    pub(super) fn ask_sites(&mut self, without: &[SocketAddr]) -> Result<()> {
        let (cluster, key) = (self.estate.cluster(), self.estate.key());
        let dnskey = key.dnskey_text(&cluster.origin);
        let known = septet_client::Cluster { dnskey, ..roster::sites_at(cluster, &self.cards) };
        // Sites may have moved since their founding. Each version that is fetched can tell of more.
        if let Some(roster) = septet_client::operators::newest_roster(&known) {
            self.add_cards(roster.cards());
        }
        let (mut done, mut failures) = (BTreeSet::from_iter(without.iter().copied()), Vec::new());
        let mut withheld = Vec::new();
        loop {
            let mut sites = roster::sites_at(cluster, &self.cards);
            sites.replicas.retain(|site| done.insert(site.http_address()));
            if sites.replicas.is_empty() {
                break;
            }
            let reports = septet_client::status(&sites).into_iter().zip(sites.replicas);
            let mut reports = Vec::from_iter(reports.filter_map(|(it, site)| Some((it?, site))));
            reports.retain(|(report, _)| report.height > self.own.height);
            reports.sort_by_key(|(report, _)| Reverse(report.height));
            for (report, site) in reports {
                // The blocks come first, since the site drops them when it stores a later version.
                if let Err(error) = self.fetch_tail(&site)
                    && self.is_beyond(&report, None)
                {
                    withheld.push((site.clone(), error));
                }
                match self.fetch(&site) {
                    Ok(()) => {}
                    Err(error) if error.is::<Rivals>() => {
                        return Err(error.context(format!(
                            "site {} at {}",
                            site.id,
                            site.http_address()
                        )));
                    }
                    Err(error) => failures.push((report, site, error)),
                }
            }
        }
        if let Some((_, site, error)) = failures.iter().find(|it| self.lacks(&it.0)) {
            bail!(
                "site {} at {address} says that it holds a later version, and does not hand it over \
                 ({error}). Add this machine to its export_to, or stop it and give its folder with \
                 --from. If it lies, add --without {address}",
                site.id,
                address = site.http_address()
            );
        }
        if let Some((site, error)) = withheld.first() {
            bail!(
                "site {} at {address} may hold saved updates that were never sealed, and does not \
                 hand them over ({error}). Add this machine to its export_to, or stop it and give its \
                 folder with --from. To give them up, add --without {address}",
                site.id,
                address = site.http_address()
            );
        }
        Ok(())
    }

    /// Fails if an earlier founding still saves updates, or has a site that answers only queries.
    ///
    /// Rule: a closed port shows nothing. DNS is the one port that a site's firewall leaves open to all.
    pub(super) fn check_dns_ports(&self, without: &[SocketAddr]) -> Result<()> {
        let (cluster, key) = (self.estate.cluster(), self.estate.key());
        let sites = roster::sites_at(cluster, &self.cards).replicas;
        let ports = Vec::from_iter(sites.iter().map(ReplicaEntry::dns_address));
        let served = served::ask(&cluster.origin, &ports)?.into_iter().zip(sites);
        let mut served = Vec::from_iter(served.filter_map(|(it, site)| Some((it?, site))));
        served.retain(|(it, _)| {
            it.seal.claim.height > self.own.height && it.seal.verify(&cluster.origin, &key)
        });
        let vouching = served.iter().filter(|it| it.0.is_vouched).map(|it| it.1.dns_address());
        let vouching = Vec::from_iter(BTreeSet::from_iter(vouching));
        ensure!(
            vouching.len() <= cluster.faults(),
            "the cluster that was dealt to before is running, and a second one would lack what that \
             goes on to save. One of its sites answers queries at {}",
            vouching[0]
        );
        for (it, site) in served.iter().filter(|it| !without.contains(&it.1.http_address())) {
            let (height, revision) = (it.seal.claim.height, it.seal.claim.revision());
            let (serial, pending_versions) = (Some(revision.serial), revision.pending);
            let report = Status { height, serial, pending_versions, ..Status::default() };
            let keeps_tail =
                self.is_beyond(&report, None) && !self.tails_from.contains(&site.http_address());
            ensure!(
                !self.lacks(&report) && !keeps_tail,
                "site {} serves serial {revision} at {}, and does not hand its updates over. Open its \
                 HTTP port to this machine, or stop it and give its folder with --from. To give those \
                 updates up, add --without {}",
                site.id,
                site.dns_address(),
                site.http_address()
            );
        }
        Ok(())
    }

    fn fetch_tail(&mut self, site: &ReplicaEntry) -> Result<()> {
        // A liar can take an hour over each request, and the operator must know whom to leave out.
        note(format_args!("asking site {} at {} for its data", site.id, site.http_address()));
        let Unsealed { genesis, blocks, certificates } = septet_client::salvage::unsealed(site)?;
        self.tail.genesis_files.insert(genesis);
        self.add_log(blocks, certificates);
        self.tails_from.insert(site.http_address());
        Ok(())
    }

    fn fetch(&mut self, site: &ReplicaEntry) -> Result<()> {
        // Only the books tell the histories of two clusters apart.
        let may_be_newer = |theirs: &Summary| {
            let is_news = |(known, _): &(Summary, _)| {
                let (claim, newest) = (theirs.seal.claim, known.seal.claim);
                theirs.charter != known.charter
                    || claim.height > newest.height
                    || claim.time_ms > newest.time_ms
            };
            self.newest.as_ref().is_none_or(is_news)
                && self.estate.is_succeeded_by(theirs, self.own.height)
        };
        let (summary, tries) = septet_client::salvage::fetch(site, may_be_newer)?;
        self.add_version(summary, tries)
    }

    fn lacks(&self, report: &Status) -> bool {
        self.is_beyond(report, self.newest.as_ref().map(|it| it.0.seal.claim))
    }

    /// Whether a site has more than the estate, and than any version with this `claim`.
    ///
    /// The height of an idle cluster rises too, so only another revision shows a loss. A founding
    /// can leap so far that its serial seems earlier.
    fn is_beyond(&self, report: &Status, claim: Option<Claim>) -> bool {
        let settled = (self.estate.state().height(), self.estate.revision());
        let (height, own) = claim.map_or(settled, |it| (it.height, it.revision()));
        let is_higher = report.height > height;
        let is_news = |serial| {
            let theirs = septet_zone::Revision { serial, pending: report.pending_versions };
            theirs.is_after(own) || (is_higher && theirs != own)
        };
        report.height > settled.0 && report.serial.map_or(is_higher, is_news)
    }
}
