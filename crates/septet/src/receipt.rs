//! `septet receipt verify`: checks what `septet update --receipts` kept, with no network.

use crate::{
    process::{note, say},
    text::{list, printable},
};
use anyhow::{Context, Result};
use domain::{
    base::{
        Message, ParsedName, ParsedRecord, ToName, UnknownRecordData,
        iana::{Class, Rcode},
    },
    rdata::AllRecordData,
};
use septet_client::{Cluster, Receipt};
use septet_zone::{CLUSTER_KEY_PREFIX, ZoneKey};
use std::path::PathBuf;

const ADVICE: &str = "with algorithm 13, or after a rollover, the zone's DNSKEY is not the key of \
                      receipts: give the TXT record at _seal instead, which says `cluster-key=`";

/// What to do with receipts.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Check receipts against the cluster key, and print what they prove
    Verify {
        /// The cluster's cluster.json, of which only the key is used
        #[arg(long, value_name = "FILE", required_unless_present = "dnskey")]
        cluster: Option<PathBuf>,
        /// Instead of a cluster file: the TXT record at _seal if it says `cluster-key=`, or else the zone's DNSKEY record
        #[arg(long, value_name = "RECORD", conflicts_with = "cluster")]
        dnskey: Option<String>,
        /// The receipts. The first that fails ends the command
        #[arg(value_name = "RECEIPT", required = true)]
        files: Vec<PathBuf>,
    },
}

/// Runs the command.
pub fn run(Command::Verify { cluster, dnskey, files }: Command) -> Result<()> {
    let is_dnskey = dnskey.as_ref().is_some_and(|it| !it.contains(CLUSTER_KEY_PREFIX));
    let key = match cluster {
        Some(path) => Cluster::load(path)?.zone_key().context("cannot read the zone's key")?,
        None => cluster_key(&dnskey.unwrap_or_default())?,
    };
    for file in files {
        let (receipt, file) =
            (Receipt::load(&file)?, file.display().to_string().replace('\n', "\\n"));
        let verdict = receipt.verify(&key);
        if verdict.is_err() && is_dnskey {
            note(format_args!("note: {ADVICE}"));
        }
        verdict.with_context(|| format!("{file} proves nothing"))?;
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
        changes(&receipt.update).into_iter().for_each(say);
    }
    Ok(())
}

/// The key in either record that can publish it.
fn cluster_key(record: &str) -> Result<ZoneKey> {
    let Some((_, rest)) = record.split_once(CLUSTER_KEY_PREFIX) else {
        let key = ZoneKey::from_dnskey_text(record);
        return key.with_context(|| format!("cannot read the zone's key ({ADVICE})"));
    };
    let digits = rest.split(['"', ' ', '\n']).next().unwrap_or_default();
    hex::FromHex::from_hex(digits).map(ZoneKey).context("cannot read the cluster key")
}

/// The update's changes, as lines of a script. Only a refused one can be malformed.
fn changes(update: &[u8]) -> Vec<String> {
    let malformed = || "  (the rest of the message is malformed)".to_owned();
    let message = Message::from_octets(update).ok();
    let Some(records) = message.as_ref().and_then(|message| message.update().ok()) else {
        return vec![malformed()];
    };
    let lines = records.map(|record| record.ok().and_then(change).unwrap_or_else(malformed));
    lines.map(|line| printable(&line)).collect()
}

fn change(record: ParsedRecord<&[u8]>) -> Option<String> {
    let (owner, rtype) = (record.owner().fmt_with_dot().to_string(), record.rtype());
    // Deleting what cannot exist is no error, so a saved update can have any bytes as data.
    let data = match record.to_any_record::<AllRecordData<_, ParsedName<_>>>() {
        Ok(whole) => whole.data().to_string(),
        Err(_) => record.to_record::<UnknownRecordData<_>>().ok()??.data().to_string(),
    };
    Some(match record.class() {
        Class::ANY => format!("  delete {owner} {rtype}"),
        Class::NONE => format!("  delete {owner} {rtype} {data}"),
        _ => format!("  add {owner} {} {rtype} {data}", record.ttl().as_secs()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_records_data_cannot_add_a_line() {
        let update = b"\0\0\x28\0\0\x01\0\0\0\x01\0\0\x05quill\0\0\x06\0\x01\
            \x01a\xc0\x0c\0\x40\0\x01\0\0\0\x3c\0\x0f\0\x01\0\0\x01\0\x08\x07\x1b\nvalid";
        assert_eq!(changes(update), ["  add a.quill. 60 SVCB 1 . alpn=??valid"]);
    }

    #[test]
    fn data_that_cannot_be_parsed_hides_no_change() {
        let update = b"\0\0\x28\0\0\x01\0\0\0\x03\0\0\x05quill\0\0\x06\0\x01\
            \x01a\xc0\x0c\0\x2b\0\xfe\0\0\0\0\0\x01\x07\
            \x01b\xc0\x0c\0\x02\0\xff\0\0\0\0\0\0\
            \x01c\xc0\x0c\0\x02\0\x01\0\0\0\x3c\0\x02\xc0\x0c";
        let lines = [
            r"  delete a.quill. DS \# 1 07",
            "  delete b.quill. NS",
            "  add c.quill. 60 NS quill.",
        ];
        assert_eq!(changes(update), lines);
        let cut_short = changes(&update[..update.len() - 1]);
        assert_eq!(cut_short, [lines[0], lines[1], "  (the rest of the message is malformed)"]);
    }
}
