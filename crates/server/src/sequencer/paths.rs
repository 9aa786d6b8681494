//! The names by which an update may overlap others.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};

use domain::base::iana::{Class, Rtype};

/// Deeper names count as their ancestor at this depth below the zone, which only costs time.
const DEPTH: usize = 4;
/// The records, and the labels and pointers in their names, of any update that can be saved.
const MAX_RECORDS: usize = 1024;
const MAX_STEPS: usize = 32 * 1024;
const HEADER_BYTES: usize = 12;
/// The five numbers that end an SOA. The serial is the first.
const SOA_NUMBERS_BYTES: usize = 20;

/// Hashes of a name's labels from the zone down, and then zeros. So those below it follow it.
pub type Path = [u32; DEPTH];

/// That of the apex, which lies above all others.
pub const APEX: Path = [0; DEPTH];

/// Those of the prerequisites and changes, any serial that is required, and the most delegations that it
/// can take out of the DNS. A stranger may have made `message`.
///
/// Rule: a record counts only if some update can change what it is about. None changes anything outside
/// its zone, or anything at the apex but the SOA's serial.
pub fn paths(hasher: &RandomState, message: &[u8]) -> Option<(Vec<Path>, Option<u32>, i64)> {
    read(hasher, message, true)
}

/// Those of the changes alone.
pub fn changed_paths(hasher: &RandomState, message: &[u8]) -> Vec<Path> {
    read(hasher, message, false).unwrap_or_default().0
}

fn read(
    hasher: &RandomState,
    message: &[u8],
    with_prerequisites: bool,
) -> Option<(Vec<Path>, Option<u32>, i64)> {
    let u16_at = |at: usize| Some(u16::from_be_bytes(*message.get(at..)?.first_chunk()?));
    let records = usize::from(u16_at(6)?) + usize::from(u16_at(8)?);
    let is_update = message[2] & 0xf8 == 0x28 && u16_at(4)? == 1;
    (is_update && records <= MAX_RECORDS).then_some(())?;
    let (mut labels, mut steps_left) = (Vec::new(), MAX_STEPS);
    let mut at = read_name(message, HEADER_BYTES, &mut labels, &mut steps_left)? + 4;
    let zone = Vec::from_iter(labels.iter().map(|it| it.to_ascii_lowercase()));
    let zone_hash = hasher.hash_one(&zone);
    let (mut paths, mut cuts, mut glue) = (Vec::new(), BTreeSet::new(), Vec::new());
    let (mut serial, mut emptied, mut other_deletions) = (None, BTreeSet::new(), 0);
    let mut added_servers = BTreeMap::<Path, BTreeSet<_>>::new();
    for index in 0..records {
        at = read_name(message, at, &mut labels, &mut steps_left)?;
        let (rtype, class) = (Rtype::from_int(u16_at(at)?), Class::from_int(u16_at(at + 2)?));
        let data_at = at + 10;
        at = data_at + usize::from(u16_at(at + 8)?);
        let is_change = index >= u16_at(6)?.into();
        let Some(depth) = labels.len().checked_sub(zone.len()) else { continue };
        let (below_zone, suffix) = labels.split_at(depth);
        let is_in_zone = suffix.iter().zip(&zone).all(|(a, b)| a.eq_ignore_ascii_case(b));
        let tests_serial = !is_change && (rtype, class) == (Rtype::SOA, Class::IN);
        if !is_in_zone || (depth == 0 && !tests_serial) || !(is_change || with_prerequisites) {
            continue;
        }
        if depth == 0 {
            let numbers = message.get(..at).and_then(<[u8]>::last_chunk::<SOA_NUMBERS_BYTES>);
            serial = numbers.map(|&[a, b, c, d, ..]| u32::from_be_bytes([a, b, c, d]));
        }
        let mut hashes =
            below_zone.iter().rev().map(|it| hasher.hash_one((zone_hash, it.to_ascii_lowercase())));
        let path = std::array::from_fn(|_| hashes.next().map_or(0, |it| (it as u32).max(1)));
        match (is_change && class == Class::IN).then_some(rtype) {
            Some(Rtype::NS) => drop(cuts.insert(path)),
            Some(Rtype::A | Rtype::AAAA) => glue.push(path),
            _ => {}
        }
        let mut server = || {
            read_name(message, data_at, &mut labels, &mut steps_left)?;
            Some(hasher.hash_one(Vec::from_iter(labels.iter().map(|it| it.to_ascii_lowercase()))))
        };
        let is_transfer =
            || message.get(data_at + 1..at).is_some_and(|it| it.starts_with(b"owner="));
        match (rtype, class) {
            _ if !is_change => {}
            // Any other may be a hold.
            (Rtype::TXT, Class::IN) => other_deletions += i64::from(!is_transfer()),
            (Rtype::NS, Class::IN) if depth <= DEPTH => {
                added_servers.entry(path).or_default().insert(server());
            }
            (_, Class::IN) => {}
            (Rtype::NS | Rtype::ANY, _) if depth > DEPTH => other_deletions += 1,
            (Rtype::NS | Rtype::ANY, _) => {
                let only = (class == Class::NONE).then(server).flatten();
                added_servers.entry(path).or_default().retain(|it| only.is_some() && *it != only);
                emptied.insert(path);
            }
            _ => {}
        }
        paths.push(path);
    }
    emptied.retain(|path| added_servers[path].is_empty());
    // Unless the update shows where the delegation begins, that may be just below the zone.
    glue.retain(|path| !(1..=DEPTH).any(|depth| cuts.contains(&cut(*path, depth, 0))));
    paths.extend(glue.into_iter().map(|path| cut(path, 1, 0)));
    Some((paths, serial, emptied.len() as i64 + other_deletions))
}

/// The paths above `path`, from the apex down.
pub fn ancestors(path: Path) -> impl Iterator<Item = Path> + Clone {
    (0..path.iter().take_while(|label| **label != 0).count()).map(move |depth| cut(path, depth, 0))
}

/// The first labels of `path`, and then `fill`.
pub fn cut(path: Path, depth: usize, fill: u32) -> Path {
    std::array::from_fn(|k| if k < depth { path[k] } else { fill })
}

/// Reads the name at `at` into `labels`, and gives the offset at which it ends.
fn read_name<'a>(
    message: &'a [u8],
    mut at: usize,
    labels: &mut Vec<&'a [u8]>,
    steps_left: &mut usize,
) -> Option<usize> {
    labels.clear();
    let mut end = None;
    loop {
        *steps_left = steps_left.checked_sub(1)?;
        match *message.get(at..)? {
            [0, ..] => return Some(end.unwrap_or(at + 1)),
            [high @ 0xc0..=0xff, low, ..] => {
                end.get_or_insert(at + 2);
                at = u16::from_be_bytes([high & 0x3f, low]).into();
            }
            [length @ 1..=63, ref rest @ ..] => {
                labels.push(rest.get(..length.into())?);
                at += 1 + usize::from(length);
            }
            _ => return None,
        }
    }
}
