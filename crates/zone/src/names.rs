//! Owner names that DNS allows and this zone does not, because stock software mishandles them.
//!
//! The import, the operators' orders and registrars' updates all go through [`check`].

use crate::Name;

/// The longest owner name in wire form. NSD 4.6.1 crashes when it puts `*.` before a longer one.
pub const MAX_OWNER_BYTES: usize = 253;

/// Why no record may have this owner name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsafeName {
    /// Whoever held such a name could serve an NSEC3 record there. Resolvers cache that in place
    /// of the zone's own, and the name whose hash it is then fails validation.
    #[error(
        "the label below the zone's name has the form of an NSEC3 hash (32 characters, all from \
         0-9 and a-v), and such labels are reserved"
    )]
    LikeHash,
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

/// Checks an owner name. `labels` are its labels below the origin, in wire form and lower case.
pub fn check(labels: &[u8], origin_bytes: usize) -> Result<(), UnsafeName> {
    match crate::import::labels(labels).last() {
        Some([32, top @ ..]) if top.iter().all(|c| matches!(c, b'0'..=b'9' | b'a'..=b'v')) => {
            Err(UnsafeName::LikeHash)
        }
        _ if labels.len() + origin_bytes > MAX_OWNER_BYTES => Err(UnsafeName::TooLong),
        _ => Ok(()),
    }
}
