//! Registers a name if it is free, and keeps the receipt in the current folder.
//!
//! `cargo run --example register -- cluster.json Kr1.+015+31294.private ink.quill. ns.example.net.`

use septet_client::{Client, Cluster, DEFAULT_LIFETIME, Outcome, RegistrarKey, Update, script};
use std::time::{Instant, SystemTime};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, cluster, key, name, server] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: register CLUSTER_FILE KEY_FILE NAME NAME_SERVER".into());
    };
    let (cluster, key) = (Cluster::load(cluster)?, RegistrarKey::load(key)?);
    let signed = Update::new(&cluster.origin)
        .require_no_name(&name.parse()?)
        .add(&script::record(&format!("{name} 3600 NS {server}"))?)
        .sign(&key, SystemTime::now(), DEFAULT_LIFETIME);

    // The client resends these same bytes for as long as that can help.
    let deadline = Instant::now() + DEFAULT_LIFETIME;
    let (outcome, receipt) = Client::new(&cluster).submit_for_receipt(&signed, deadline).await;
    match outcome {
        Outcome::Saved { sites } => println!("saved, say sites {sites:?}"),
        Outcome::Refused { rcode, reason, .. } => println!("refused: {rcode}, {reason:?}"),
        Outcome::Unknown { until, .. } => println!("unknown: look the name up after {until:?}"),
    }
    if let Some(receipt) = receipt {
        println!("receipt: {}", receipt.save(".")?.display());
    }
    Ok(())
}
