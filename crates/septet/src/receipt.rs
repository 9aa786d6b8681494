//! `septet receipt verify`: checks what `septet update --receipts` kept, with no network.

use crate::{process::say, text::list};
use anyhow::{Context, Result};
use domain::{
    base::{
        Message, ParsedName,
        iana::{Class, Rcode},
    },
    rdata::AllRecordData,
};
use septet_client::{Cluster, Receipt};
use septet_zone::ZoneKey;
use std::path::PathBuf;

/// What to do with receipts.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Check receipts against the zone's public key, and print what they prove
    Verify {
        /// The cluster's cluster.json, of which only the key is used
        #[arg(long, value_name = "FILE", required_unless_present = "dnskey")]
        cluster: Option<PathBuf>,
        /// The zone's DNSKEY record, instead of a cluster file
        #[arg(long, value_name = "RECORD", conflicts_with = "cluster")]
        dnskey: Option<String>,
        /// The receipts. The first that fails ends the command
        #[arg(value_name = "RECEIPT", required = true)]
        files: Vec<PathBuf>,
    },
}

/// Runs the command.
pub fn run(Command::Verify { cluster, dnskey, files }: Command) -> Result<()> {
    let key = match cluster {
        Some(path) => Cluster::load(path)?.zone_key(),
        None => ZoneKey::from_dnskey_text(&dnskey.unwrap_or_default()),
    };
    let key = key.context("cannot read the zone's key")?;
    for file in files {
        let (receipt, file) = (Receipt::load(&file)?, file.display());
        receipt.verify(&key).with_context(|| format!("{file} proves nothing"))?;
        let outcome = match receipt.rcode {
            Rcode::NOERROR => "saved".into(),
            rcode => format!("refused with {rcode}"),
        };
        say(format_args!(
            "{file}: valid: {outcome}, say sites {} of the roster sealed at {}",
            list(&Vec::from_iter(receipt.signatures.keys().copied())),
            humantime::format_rfc3339_seconds(receipt.sealed_at()),
        ));
        if receipt.rcode != Rcode::NOERROR {
            // Anyone can spoil a copy of a saved update, and get a receipt for its refusal.
            say("  (of these very bytes: another message with the same changes may be saved)");
        }
        changes(&receipt.update).into_iter().flatten().for_each(say);
    }
    Ok(())
}

/// The update's changes, as lines of a script. None if it is malformed.
fn changes(update: &[u8]) -> Option<Vec<String>> {
    let message = Message::from_octets(update).ok()?;
    let lines = message.update().ok()?.map(|record| {
        let record = record.ok()?;
        let (owner, rtype) = (record.owner(), record.rtype());
        if record.class() == Class::ANY {
            return Some(format!("  delete {owner}. {rtype}"));
        }
        let whole = record.to_any_record::<AllRecordData<_, ParsedName<_>>>().ok()?;
        Some(match record.class() {
            Class::NONE => format!("  delete {owner}. {rtype} {}", whole.data()),
            _ => format!("  add {owner}. {} {rtype} {}", record.ttl().as_secs(), whole.data()),
        })
    });
    lines.collect()
}
