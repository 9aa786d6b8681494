//! Which SOA a denial gets in an outage that leaves the serial in doubt.
//!
//! BIND and PowerDNS Recursor validate no denial without an SOA, and any that the site has may be
//! older than one that a client has seen. But a careful client takes only a serial on which f + 1 sites
//! agree. So each site shows an SOA that no other honest site does.
//!
//! Rule: its serial equals the site's number, modulo the number of sites.
//!
//! Rule: it is shown only while more than f sites are absent. The f hostile sites that can repeat it
//! to a client can also cause an outage, with mere delay and no further fault.

use crate::Timing;
use septet_ledger::{Cluster, Site, Version};
use septet_server::Denials;
use septet_zone::SignedSerial;
use std::{sync::Arc, time::Duration};

/// One site's use of those rules.
pub struct DenialRule {
    cluster: Arc<Cluster>,
    site: Site,
    /// Its SOA for the version at this height.
    own_soa: Option<(u64, Option<SignedSerial>)>,
    /// When it has last decided.
    decided_at: Option<Duration>,
    /// In this outage more than f sites have been absent.
    were_many_absent: bool,
    /// Since when f or fewer have been.
    few_absent_since: Option<Duration>,
}

impl DenialRule {
    /// For `site`, before any outage.
    pub fn new(cluster: Arc<Cluster>, site: Site) -> Self {
        let (own_soa, decided_at, were_many_absent, few_absent_since) = Default::default();
        Self { cluster, site, own_soa, decided_at, were_many_absent, few_absent_since }
    }

    /// To be called again and again, for as long as the site serves `version` in an outage.
    ///
    /// With a quorum present, as after a restart of all sites, leases usually return within a second or
    /// two. So denials first wait for those. A site that has been giving denials refuses none meanwhile.
    pub fn decide(&mut self, version: &Version, absent: usize, now: Duration) -> Denials {
        let Timing { absence, silence, .. } = Timing::at(&self.cluster, version);
        if self.decided_at.replace(now).is_some_and(|last| now > last + silence) {
            (self.were_many_absent, self.few_absent_since) = Default::default();
        }
        if absent > self.cluster.faults() {
            (self.were_many_absent, self.few_absent_since) = (true, None);
            return self.own_soa(version).map_or(Denials::WithoutSoa, Denials::WithOlderSoa);
        }
        match now < *self.few_absent_since.get_or_insert(now) + absence + silence {
            true => Denials::Wait { then_refuse: !self.were_many_absent },
            false => Denials::WithoutSoa,
        }
    }

    fn own_soa(&mut self, version: &Version) -> Option<SignedSerial> {
        self.own_soa.take_if(|(height, _)| *height != version.height());
        let find = || (version.height(), version.soa_of_site(&self.cluster, self.site));
        self.own_soa.get_or_insert_with(find).1
    }
}
