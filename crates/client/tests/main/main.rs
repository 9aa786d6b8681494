//! The client, against BIND's tools and against scripted replicas.

mod bind;
mod black_hole;
mod files;
mod guard;
mod http;
mod pipeline;
mod receipts;
mod signing;
mod submit;

use septet_client::{Cluster, ReplicaEntry};
use septet_zone::Name;
use std::net::Ipv4Addr;

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn origin() -> Name {
    name("quill.")
}

/// A cluster on loopback, whose replicas each have one port for DNS and HTTP.
fn cluster(ports: impl IntoIterator<Item = u16>) -> Cluster {
    let replica = |(port, id)| ReplicaEntry::remote(id, Ipv4Addr::LOCALHOST.into(), port, port);
    let replicas = ports.into_iter().zip(1..).map(replica).collect();
    let dnskey = signing::zone_key().dnskey_text(&origin());
    Cluster {
        origin: origin(),
        dnskey,
        replicas,
        mirrors: Vec::new(),
        query_wait_ms: None,
        registrars: Vec::new(),
    }
}
