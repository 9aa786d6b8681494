//! Learns from the sites where they are now, and whose approvals count.
//!
//! The genesis file says that only for the founding. Any one site can show a later roster under
//! the zone key's seal, and the newest that is shown wins.

use septet_client::ReplicaEntry;
use septet_ledger::{Cluster, Roster, RosterProof, SiteCard};

/// How clients reach the site with this card.
pub(crate) fn entry(card: &SiteCard) -> ReplicaEntry {
    ReplicaEntry::remote(card.id, card.host, card.dns_port, card.http_port)
}

/// The sites with these cards, as a client that does not know the zone key sees them.
pub(crate) fn sites_at(cluster: &Cluster, cards: &[SiteCard]) -> septet_client::Cluster {
    septet_client::Cluster {
        origin: cluster.origin.clone(),
        dnskey: String::new(),
        replicas: cards.iter().map(entry).collect(),
        mirrors: Vec::new(),
        query_wait_ms: None,
        registrars: Vec::new(),
    }
}

/// The newest roster that any of `sites` shows under a seal of `cluster`, with its proof.
pub(crate) fn fetch(
    cluster: &Cluster,
    sites: &septet_client::Cluster,
) -> Option<(Roster, RosterProof)> {
    let proofs = septet_client::operators::rosters(sites, cluster).into_iter().flatten();
    let newest = proofs.max_by_key(RosterProof::height)?;
    Some((newest.verify(cluster)?.clone(), newest))
}
