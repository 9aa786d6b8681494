//! Learns from the sites where they are now, and whose approvals count.
//!
//! The genesis file says that only for the founding. Any one site can show a later roster under
//! the zone key's seal, and the newest of the present history wins.

use septet_client::ReplicaEntry;
pub(crate) use septet_client::operators::roster as fetch;
use septet_ledger::{Cluster, SiteCard};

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
