//! Keeps a large zone packed on a mirror's heap. It arrives so, but each change is unpacked, and within
//! one lifetime of the signatures that is all of it.

use commonware_runtime::Clock;
use septet_zone::trie::{MIN_PACKED_BYTES, Prefix, Segment, Trie};
use std::time::Duration;

const PART_LEAVES: usize = 1 << 14;
/// A part is packed anew when its changes take so many bytes for each of its leaves, a sixteenth of their own.
const LOOSE_BYTES_PER_LEAF: usize = 7;
/// In unpacked bytes. That takes about a quarter of a core.
const BYTES_PER_S: f64 = 32e6;
/// By then the newest version has moved into the parts of the last pass, even if the zone is idle.
const PAUSE: Duration = Duration::from_secs(10);
/// A pass ends after so many parts, so that few are held beside those that they replace.
const PARTS_PER_PASS: usize = 128;

/// Never ends. The versions after the `newest` move into what it has packed.
pub async fn keep_packed(clock: &impl Clock, newest: impl Fn() -> Option<Trie>) {
    let mut from = Prefix::ALL;
    loop {
        clock.sleep(PAUSE).await;
        let is_large = |zone: &Trie| zone.salt().is_some() && zone.size_bytes() >= MIN_PACKED_BYTES;
        let Some(zone) = newest().filter(is_large).filter(|it| it.moved().is_none()) else {
            continue;
        };
        zone.retain_segments(|_| false);
        let mut parts = loose_parts(&{ zone }, from);
        parts.truncate(PARTS_PER_PASS);
        for part in parts {
            let bytes = newest().map_or(0, |zone| repack(&zone, part));
            from = part;
            clock.sleep(Duration::from_secs_f64(bytes as f64 / BYTES_PER_S)).await;
        }
    }
}

/// Those after `from` come first.
fn loose_parts(zone: &Trie, from: Prefix) -> Vec<Prefix> {
    let mut parts = zone.parts(PART_LEAVES);
    let (most, before) =
        (LOOSE_BYTES_PER_LEAF * zone.len() / parts.len(), parts.partition_point(|it| *it <= from));
    parts.rotate_left(before);
    parts.retain(|part| zone.loose_bytes(*part) > most);
    parts
}

/// Returns the size of its entries.
fn repack(zone: &Trie, part: Prefix) -> usize {
    let segment = Segment::decode(0, part, zone.pack(part).into(), zone.salt());
    segment.into_iter().for_each(|it| zone.add_segment(it.into()));
    zone.chunk_bytes(part)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_version_lies_in_what_has_been_packed() {
        let log = septet_ledger::testing::Log::serving(1, 300);
        let zone = &log.state().zone;
        let [part] = loose_parts(zone, Prefix::ALL)[..] else { panic!("it is all on the heap") };
        repack(zone, part);
        let next = zone.apply(&Default::default());
        next.retain_segments(|_| false);
        assert!(next.root() == zone.root() && loose_parts(&next, part).is_empty());
        assert!(next.scan(part).eq(zone.scan(part)));
    }
}
