//! Owner names that DNS allows and this zone does not, because stock software mishandles them.
//!
//! The import, the operators' orders and registrars' updates all go through [`check`].

use crate::{Leaf, Name, trie::Key};

/// The longest owner name in wire form. NSD 4.6.1 crashes when it puts `*.` before a longer one.
pub const MAX_OWNER_BYTES: usize = 253;

/// Why no record may have this owner name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsafeName {
    /// See [`MAX_OWNER_BYTES`].
    #[error(
        "a name has at most {MAX_OWNER_BYTES} octets in wire form: longer ones crash secondaries"
    )]
    TooLong,
}

/// Reads a name, with or without its final dot. The library's own parser takes one octet too many.
pub fn parse(text: &str) -> Result<Name, String> {
    let name = text.parse::<Name>().map_err(|why| why.to_string())?;
    Name::from_octets(name.into_octets()).map_err(|why| why.to_string())
}

/// A `name` in wire form, and each name above it up to the root.
#[inline]
pub fn suffixes(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::successors(Some(name), |name| {
        (name[0] > 0).then(|| &name[1 + usize::from(name[0])..])
    })
}

/// The names from `name` up to just below `top`, which it is within.
pub fn below<'a>(name: &'a [u8], top: &[u8]) -> impl Iterator<Item = &'a [u8]> {
    suffixes(name).take_while(|suffix| suffix.len() > top.len())
}

/// As [`below`], from the top down.
pub fn path<'a>(name: &'a [u8], top: &[u8]) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    let (mut lengths, mut count) = ([0_u8; 127], 0);
    for (length, suffix) in lengths.iter_mut().zip(below(name, top)) {
        (*length, count) = (suffix.len() as u8, count + 1);
    }
    (0..count).rev().map(move |at| &name[name.len() - usize::from(lengths[at])..])
}

/// The labels of a name in wire form, each with its length byte.
pub(crate) fn labels(mut wire: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || wire.split_off(..1 + usize::from(*wire.first()?)))
}

/// Checks an owner name. `labels` are its labels below the origin, in wire form and lower case.
pub fn check(labels: &[u8], origin_bytes: usize) -> Result<(), UnsafeName> {
    (labels.len() + origin_bytes <= MAX_OWNER_BYTES).then_some(()).ok_or(UnsafeName::TooLong)
}

/// If the label just below `origin` of the lower-case `name` has the form of an NSEC3 hash: that hash.
///
/// Whoever holds such a *look-alike* can serve an NSEC3 record at it. Resolvers cache that in place of
/// the zone's own, and if some name has that hash, it then fails validation.
pub fn imitated_hash(name: &[u8], origin: &[u8]) -> Option<Key> {
    let top = suffixes(name).find(|it| it.len() == 33 + origin.len())?;
    let [32, digits @ ..] = top.strip_suffix(origin)? else { return None };
    let mut hash = Key::default();
    for (bytes, digits) in hash.chunks_exact_mut(5).zip(digits.chunks_exact(8)) {
        let add = |bits, digit: &u8| Some(bits << 5 | u64::from(char::from(*digit).to_digit(32)?));
        bytes.copy_from_slice(&digits.iter().try_fold(0_u64, add)?.to_be_bytes()[3..]);
    }
    Some(hash)
}

/// The look-alike of `hash`, which is the owner name of its NSEC3 record.
pub fn look_alike(hash: &Key, origin: &[u8]) -> Vec<u8> {
    [&crate::nsec3::label(hash), origin].concat()
}

/// The hash that `leaf` imitates, if it is a delegation just below `origin`.
pub fn hash_taken_by(leaf: Leaf, origin: &[u8]) -> Option<Key> {
    let is_top = leaf.name().len() == 33 + origin.len() && leaf.is_delegation();
    is_top.then(|| imitated_hash(leaf.name(), origin))?
}
