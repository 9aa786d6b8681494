//! What an update costs a replica, as far as its bytes tell. Registrars share the cluster by this
//! one number, and voters limit blocks by it, so a change to it is a change of protocol.
//!
//! The unit is a microsecond of one core with AVX2, from the measurements in
//! `journal/block-size.md`. An update of one delegation costs about 170. What only the state can tell
//! is limited at execution, by [a token bucket](super::limits::REWRITE_BURST_BYTES).

use super::{
    Refusal,
    limits::{MAX_LABELS, MAX_NAMES},
    wire::{self, Fields, Reader},
};
use domain::base::{HeaderCounts, Rtype};
use septet_zone::Name;

/// The check of the SIG(0), the remembered outcome, and the acknowledgment.
const UPDATE_US: usize = 35;
/// An update is hashed, sent and stored several times.
const BYTES_PER_US: usize = 16;
/// Every update crosses the links. So none costs less than a microsecond for so many bytes, and a
/// registrar's rate also bounds its share of each link.
const MAX_BYTES_PER_US: usize = 2;
/// An update of one delegation is shorter than this. A longer one costs at least
/// [`MIN_US_PER_LONG_BYTE`] for each byte, so padding gets only a quarter of that share.
const LONG_BYTES: usize = 1024;
const MIN_US_PER_LONG_BYTE: usize = 2;
const RECORD_US: usize = 3;
/// Labels are counted with compression undone.
const LABELS_PER_US: usize = 4;
const SIGNATURE_US: usize = 28;
/// A name that may change: its leaf, its history, and the signatures of two NSEC3 records.
const NAME_US: usize = 30 + 2 * SIGNATURE_US;
const MAX_NAME_BYTES: usize = 255;

/// The cost of a message of `message_bytes`, whose framing has been checked. `body` is the part
/// before its SIG(0), and its prerequisites start at `records_start`. Also gives the labels and pointers
/// in its names.
pub(super) fn cost_us(
    body: &[u8],
    records_start: usize,
    counts: HeaderCounts,
    message_bytes: usize,
    origin: &Name,
) -> Result<(u32, usize), Refusal> {
    let prerequisites = usize::from(counts.prcount());
    let records = prerequisites + usize::from(counts.upcount());
    let (mut reader, mut names) = (Reader::from_ref(body), Names { body, steps: 0 });
    reader.seek(records_start)?;
    let mut previous: Vec<&[u8]> = origin.iter().map(|label| label.as_slice()).collect();
    previous.pop();
    let (mut owner, mut target, mut changed_names) = (Vec::new(), Vec::new(), 0);
    let (mut ds_sets, mut has_ds) = (0, false);
    for index in 0..records {
        names.read(reader.pos(), &mut owner)?;
        let Fields { rtype, rdata, .. } = Fields::after_name(&mut reader)?;
        if let Some((bytes_before, count, _)) = wire::layout(rtype)
            && rdata.remaining() > 0
        {
            (0..count).try_fold(rdata.pos() + bytes_before, |at, _| names.read(at, &mut target))?;
        }
        if index >= prerequisites {
            // Each label that the record before lacks may be one more name in the zone.
            let pairs = owner.iter().rev().zip(previous.iter().rev());
            changed_names += owner.len() - pairs.take_while(|(a, b)| a == b).count();
            has_ds &= owner == previous;
            // A release has the DS records signed anew.
            let signs_ds = matches!(rtype, Rtype::DS | Rtype::TXT);
            ds_sets += usize::from(signs_ds && !std::mem::replace(&mut has_ds, true));
            std::mem::swap(&mut previous, &mut owner);
        }
    }
    let cost_us = UPDATE_US
        + message_bytes / BYTES_PER_US
        + records * RECORD_US
        + names.steps / LABELS_PER_US
        + changed_names.min(MAX_NAMES) * NAME_US
        + ds_sets.min(MAX_NAMES) * SIGNATURE_US;
    let for_links_us = match message_bytes {
        LONG_BYTES.. => message_bytes * MIN_US_PER_LONG_BYTE,
        _ => message_bytes.div_ceil(MAX_BYTES_PER_US),
    };
    Ok((cost_us.max(for_links_us) as u32, names.steps))
}

/// Follows the names of one message, for at most [`MAX_LABELS`] labels and pointers in all.
struct Names<'a> {
    body: &'a [u8],
    steps: usize,
}

impl<'a> Names<'a> {
    /// Reads the name at offset `at` into `labels`, and gives the offset at which it ends. A
    /// malformed name is cut short: execution refuses it at the same point.
    fn read(&mut self, mut at: usize, labels: &mut Vec<&'a [u8]>) -> Result<usize, Refusal> {
        labels.clear();
        let (mut end, mut name_bytes) = (None, 0);
        loop {
            self.steps += 1;
            Refusal::TooLarge.unless(self.steps <= MAX_LABELS)?;
            match *self.body.get(at..).unwrap_or_default() {
                [high @ 0xc0..=0xff, low, ..] => {
                    end.get_or_insert(at + 2);
                    let target = usize::from(u16::from_be_bytes([high & 0x3f, low]));
                    if target >= at {
                        break;
                    }
                    at = target;
                }
                [length @ 1..=63, ref rest @ ..] if name_bytes < MAX_NAME_BYTES => {
                    let Some(label) = rest.get(..length.into()) else { break };
                    labels.push(label);
                    at += 1 + label.len();
                    name_bytes += 1 + label.len();
                }
                _ => break,
            }
        }
        Ok(end.unwrap_or(at + 1))
    }
}
