//! Two sites that collude do their worst. Each test shows that the attack took place, and then
//! that it failed. `attacks.md` lists them.

mod answers;
mod floods;
mod keys;
mod leaders;
mod registrar;
mod sockets;
mod work;

use crate::faults::{
    load::{Load, Weight},
    status,
};
use septet_lab::{
    Rtype,
    cluster::{Builder, Cluster, poll, wait_until},
    outside::{Security, delv},
    zone::Zone,
};
use septet_ledger::{Site, Status};
use std::{collections::BTreeSet, time::Duration};

/// The first chair and its deputy, where all sites are equally far apart.
const NEIGHBOURS: [Site; 2] = [6, 7];
/// The first two chairs.
const CHAIRS: [Site; 2] = [5, 7];
/// Neither leads while the first chair does its duty.
const APART: [Site; 2] = [3, 6];

/// A cluster under load and under attack.
struct Siege {
    // Dropped first, so that it ends before its cluster.
    load: Load,
    cluster: Cluster,
    gang: [Site; 2],
}

impl Siege {
    fn by(gang: [Site; 2], attacks: &str) -> Self {
        Self::of(Cluster::builder().zone(&Zone::new(200)), gang, attacks)
    }

    fn of(builder: Builder, gang: [Site; 2], attacks: &str) -> Self {
        let hostile = gang.map(|site| format!("--hostile={site}={attacks}"));
        let cluster = builder.lab().no_restart().args(hostile).args(["--refresh", "off"]).start();
        Self { load: Load::start(&cluster, Weight::Light), cluster, gang }
    }

    fn honest(&self) -> Vec<Site> {
        self.cluster.sites().filter(|site| !self.gang.contains(site)).collect()
    }

    fn statuses(&self, sites: &[Site]) -> Vec<Status> {
        self.cluster.status().into_iter().flatten().filter(|s| sites.contains(&s.id)).collect()
    }

    /// Whether `site` has done it so many `times`, which is a power of two.
    fn did(&self, site: Site, deed: &str, times: u32) -> bool {
        self.cluster.log(site).contains(&format!("attack: {deed} times={times}\n"))
    }

    /// Waits until both have.
    #[track_caller]
    fn has_done(&self, deed: &str, times: u32) -> &Self {
        wait_until(&format!("both hostile sites have {deed} {times} times"), || {
            self.gang.iter().all(|site| self.did(*site, deed, times))
        });
        self
    }

    /// The same for what only a leader can do.
    #[track_caller]
    fn has_led(&self, deed: &str, times: u32) -> &Self {
        let what = format!("both hostile sites have {deed} {times} times");
        self.lead_until(&what, |site| self.did(site, deed, times), || {})
    }

    /// Gives each of the two the chair, again and again, until it `is_done`. A site that has lost the chair
    /// gets it back only when all others have had it, so those are unseated. A hostile chair is `provoked`.
    #[track_caller]
    fn lead_until(&self, what: &str, is_done: impl Fn(Site) -> bool, provoke: impl Fn()) -> &Self {
        wait_until(what, || {
            let chair = self.chair();
            let waiting = Vec::from_iter(self.gang.into_iter().filter(|site| !is_done(*site)));
            match chair {
                _ if waiting.is_empty() => return true,
                Some(chair) if waiting.contains(&chair) => provoke(),
                Some(chair) => self.unseat(chair),
                None => {}
            }
            false
        });
        self
    }

    /// By the log, as far as an honest site has executed it.
    fn chair(&self) -> Option<Site> {
        status(&self.cluster, self.honest()[0]).chair
    }

    /// Pauses `chair` until the others have quit it. If they lack a quorum for that, it quits when it wakes.
    fn unseat(&self, chair: Site) {
        let witness = self.honest().into_iter().find(|site| *site != chair).unwrap();
        let terms = || self.cluster.log(witness).matches("another site leads").count();
        let before = terms();
        self.cluster.pause(chair);
        poll(Duration::from_secs(2), || (terms() > before).then_some(()));
        self.cluster.resume(chair);
        // The log shows the next chair only with its first block, or with its deputy's.
        poll(Duration::from_secs(2), || (self.chair() != Some(chair)).then_some(()));
    }

    /// Whom the running honest replicas have caught.
    fn named(&self) -> BTreeSet<Site> {
        self.statuses(&self.honest()).into_iter().flat_map(|s| s.lies.into_keys()).collect()
    }

    #[track_caller]
    fn both_are_named(&self) -> &Self {
        wait_until("both are named", || self.named().is_superset(&self.gang.into()));
        self
    }

    /// What comes from a transfer port may be anybody's, so it makes no site a liar.
    #[track_caller]
    fn both_are_only_suspected(&self) -> &Self {
        wait_until("both are suspected", || {
            let statuses = self.statuses(&self.honest()).into_iter();
            BTreeSet::from_iter(statuses.flat_map(|s| s.suspicions.into_keys())) == self.gang.into()
        });
        assert_eq!(self.named(), BTreeSet::new());
        self
    }

    fn not_leading(&self) -> Vec<Site> {
        status(&self.cluster, self.honest()[0]).not_leading
    }

    /// They are given the chair if they lack it, and must lose it by their own deeds.
    #[track_caller]
    fn both_are_benched(&self) -> &Self {
        self.lead_until("both are benched", |_| self.not_leading() == self.gang, || {})
    }

    #[track_caller]
    fn recover(&self, site: Site, args: &[&str]) {
        let mut command = self.cluster.site_command("recover", site);
        let output = command.args(args).output().unwrap();
        assert!(output.status.success(), "site {site} was not recovered: {output:?}");
    }

    /// Checks the promises at every honest site, while the attack goes on.
    #[track_caller]
    fn assert_withstood(self) {
        let (cluster, honest) = (&self.cluster, self.honest());
        // P5: updates are saved.
        self.load.wait_for_rounds(5);
        // P2: a saved update is in every unmarked answer, at once.
        let ds = format!("update add probe.quill. 60 DS 1 15 2 {}", "ab".repeat(32));
        cluster.save("r1", &format!("update add probe.quill. 60 NS ns.example.\n{ds}"));
        honest.iter().for_each(|site| assert_not_stale(cluster, *site, "probe.quill."));
        // P2 again: none was lost or applied twice.
        self.load.audit_among(cluster, &honest);
        // P1: there is one history, and what was signed under attack validates.
        wait_until("the honest sites show one seal", || {
            let seal = |site: &Site| cluster.query(*site, "_seal.quill.", Rtype::TXT).answer;
            let seals: BTreeSet<_> = honest.iter().map(seal).collect();
            seals.len() == 1 && seals.iter().all(|seal| !seal.is_empty())
        });
        let dnskey = &cluster.description().dnskey;
        let (security, text) = delv(cluster.dns_address(honest[0]), dnskey, "probe.quill. DS");
        assert_eq!(security, Security::Secure, "{text}");
    }
}

/// The delegation `name` is saved. The site may be unsure, but must not deny it.
#[track_caller]
fn assert_not_stale(cluster: &Cluster, site: Site, name: &str) {
    let reply = cluster.first_reply(site, name, Rtype::NS);
    let is_unsure = reply.rcode == septet_lab::Rcode::SERVFAIL;
    assert!(is_unsure || reply.records(Rtype::NS).count() > 0, "site {site}: {reply:?}");
}
