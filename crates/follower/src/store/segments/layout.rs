//! Cuts a zone into parts, and finds for each the segment from which it differs little, if any.

use bytes::Bytes;
use septet_zone::trie::{Changes, Key, Prefix, Segment, Trie};
use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

/// Segments are merged when together they have only one part in so many of the largest size.
const MERGE_RATIO: usize = 4;
/// What a change takes in an image beside its value.
const CHANGE_BYTES: usize = size_of::<Key>() + 5;

/// The entries under one prefix.
pub struct Part {
    pub prefix: Prefix,
    pub segment: Option<Arc<Segment>>,
    pub size_bytes: usize,
    /// Of the entries that differ from the segment, or of all if there is none. An entry counts with
    /// the larger of its two values, since a deleted one still takes the segment's memory.
    pub changed_bytes: usize,
}

impl Part {
    fn without_segment(zone: &Trie, prefix: Prefix) -> Self {
        let size_bytes = zone.chunk_bytes(prefix);
        Self { prefix, segment: None, size_bytes, changed_bytes: size_bytes }
    }

    /// What leads from its segment to its entries in `zone`.
    pub fn changes(&self, zone: &Trie) -> Option<Changes> {
        let now = zone.only(self.prefix);
        let differences = self.segment.as_ref()?.entries().diff(&now);
        Some(
            differences
                .map(|(key, [_, new])| (key, new.as_deref().map(Bytes::copy_from_slice)))
                .collect(),
        )
    }
}

/// Parts that tile a prefix, in order.
pub struct Layout(pub Vec<Part>);

impl Layout {
    /// One part, without a segment.
    pub fn whole(zone: &Trie) -> Self {
        Self(vec![Part::without_segment(zone, Prefix::ALL)])
    }

    /// Follows the prefixes of `segments`, and elsewhere cuts parts of at most `max_bytes`.
    pub fn of(zone: &Trie, within: Prefix, segments: Vec<Arc<Segment>>, max_bytes: usize) -> Self {
        let mut segments = BTreeMap::from_iter(segments.into_iter().map(|it| (it.prefix(), it)));
        let (mut parts, mut pending) = (Vec::new(), vec![within]);
        while let Some(prefix) = pending.pop() {
            let mut part = Part::without_segment(zone, prefix);
            if let Some(segment) = segments.remove(&prefix) {
                let changed_bytes = changed_bytes(segment.entries(), &zone.only(prefix));
                if changed_bytes < part.size_bytes.min(max_bytes) {
                    (part.segment, part.changed_bytes) = (Some(segment), changed_bytes);
                }
                parts.push(part);
                continue;
            }
            let next = segments.range(prefix..).next();
            let has_segments = next.is_some_and(|(inner, _)| prefix.contains(&inner.first()));
            let limit = if has_segments { max_bytes / MERGE_RATIO } else { max_bytes };
            match prefix.halves().filter(|_| part.size_bytes > limit && zone.has_several(prefix)) {
                Some(halves) => pending.extend(halves.into_iter().rev()),
                None => parts.push(part),
            }
        }
        Self(parts)
    }

    /// About what an image holds of the zone.
    pub fn changed_bytes(&self) -> u64 {
        self.0.iter().map(|part| part.changed_bytes as u64).sum()
    }

    /// The prefixes and names of its segments.
    pub fn names(&self) -> Vec<(Prefix, u64)> {
        self.0
            .iter()
            .filter_map(|part| Some((part.prefix, part.segment.as_ref()?.name())))
            .collect()
    }
}

pub fn changed_bytes(old: &Trie, new: &Trie) -> usize {
    let length = |value: Option<Cow<[u8]>>| value.map_or(0, |it| it.len());
    old.diff(new).map(|(_, [old, new])| CHANGE_BYTES + length(old).max(length(new))).sum()
}
