//! The proof of all that the state has for some names: records, owner, holds, lock and reservation.
//!
//! The site and the reader run the same [`look_up`]. The site writes an excerpt for each key that this
//! reads, and the reader takes each value from the next excerpt. So nothing can be left out.

use crate::{
    State, Version, books,
    history::Registrars,
    undelegated::{self, Entry, upwards},
};
use borsh::BorshDeserialize;
use septet_zone::{
    Claim, Delegation, Leaf, Name, Owner, Record, Salt, Seal, ZoneKey,
    marks::Marks,
    nsec3, seal,
    trie::{Excerpt, Hash, Key, Prefix},
};
use std::io::{self, Read, Write};

/// So many may be asked for at once.
pub const MAX_NAMES: usize = 64;

const ZONE: usize = 0;
const BOOKS: usize = 1;

/// What there is for one name.
#[derive(Clone, Debug, PartialEq)]
pub struct Found {
    /// The registered name at or above the one that was asked for. If there is none, that one itself.
    pub name: Name,
    /// None unless it is registered.
    pub owner: Option<Owner>,
    /// Its holds, lock and reservation.
    pub marks: Marks,
    /// Sorted, with its glue, and whether it is held or not.
    pub records: Vec<Record>,
}

/// What a proof shows.
pub struct Proven {
    /// That of its seal.
    pub claim: Claim,
    /// Their names at that seal.
    pub registrars: Registrars,
    /// One for each name that was asked for.
    pub names: Vec<Found>,
}

fn accounts() -> Prefix {
    Prefix::new(&books::REGISTRARS, 8)
}

/// The body of a request for these lower-case `names`.
pub fn request(names: &[Name]) -> Vec<u8> {
    names
        .iter()
        .flat_map(|it| [it.len() as u8].into_iter().chain(it.as_slice().iter().copied()))
        .collect()
}

/// None unless it is a [`request`] for up to [`MAX_NAMES`].
pub fn parse_request(mut bytes: &[u8]) -> Option<Vec<Name>> {
    let mut names = Vec::new();
    while let Some(length) = bytes.split_off_first() {
        let wire = bytes.split_off(..usize::from(*length)).filter(|_| names.len() < MAX_NAMES)?;
        names.push(Name::from_octets(wire.to_vec().into()).ok()?);
    }
    Some(names)
}

/// Writes the proof for these lower-case `names`. It has the zone's salt, so it is only for those who may export.
pub fn write(
    version: &Version,
    origin: &Name,
    names: &[Name],
    mut out: impl Write,
) -> io::Result<()> {
    let State { zone, books, .. } = version.state();
    let head =
        (version.seal(), [zone.root(), books.root()], zone.salt(), Excerpt::of(books, accounts()));
    borsh::to_writer(&mut out, &head)?;
    for name in names {
        look_up(name, origin, |part, key| {
            let trie = [zone, books][part];
            borsh::to_writer(&mut out, &Excerpt::of_entry(trie, key))?;
            Ok::<_, io::Error>(trie.read(key).map(Vec::from))
        })?;
    }
    out.flush()
}

/// None if it is false, or is not for these `names`.
pub fn read(mut proof: impl Read, origin: &Name, key: &ZoneKey, names: &[Name]) -> Option<Proven> {
    let head = <(Seal, [Hash; 2], Option<Salt>, Excerpt)>::deserialize_reader(&mut proof);
    let (seal, roots, salt, excerpt) = head.ok()?;
    let is_sealed =
        seal.verify(origin, key) && seal::root(&roots[ZONE], &roots[BOOKS]) == seal.claim.root;
    let registrars =
        Registrars::of(&excerpt.verify(&roots[BOOKS], accounts()).filter(|_| is_sealed)?);
    let mut value = |part: usize, key: &Key| {
        let excerpt = Excerpt::deserialize_reader(&mut proof).or(Err(()))?;
        excerpt.verify_entry(&roots[part], key, salt.filter(|_| part == ZONE)).ok_or(())
    };
    let names = names.iter().map(|name| look_up(name, origin, &mut value).ok());
    Some(Proven { claim: seal.claim, registrars, names: names.collect::<Option<_>>()? })
}

/// `value` reads a key of the [`ZONE`] or the [`BOOKS`].
fn look_up<E>(
    name: &Name,
    origin: &Name,
    mut value: impl FnMut(usize, &Key) -> Result<Option<Vec<u8>>, E>,
) -> Result<Found, E> {
    let records_of =
        |leaf: Option<Vec<u8>>| leaf.map(|it| Delegation::decode(&it).records).unwrap_or_default();
    let mut unregistered = None;
    for name in [name.clone()].into_iter().chain(upwards(name, origin).skip(1)) {
        let wire = name.as_slice();
        let entry = value(BOOKS, &undelegated::key(wire))?;
        let Entry { owner, hosts, marks, .. } =
            entry.map(|it| books::decode(&it)).unwrap_or_default();
        let leaf = value(ZONE, &nsec3::hash(wire))?;
        let cut = leaf.as_deref().map(Leaf::new).filter(Leaf::is_delegation);
        let (owner, mut records) = match (cut.map(|it| it.owner()), owner) {
            (None, Some(_)) if marks.holds.any() => {
                (owner, records_of(value(BOOKS, &books::name_key(books::HELD, wire))?))
            }
            (None, Some(_)) => {
                let leaves =
                    hosts.iter().map(|host| value(ZONE, &nsec3::hash(host)).map(records_of));
                (owner, leaves.collect::<Result<Vec<_>, E>>()?.concat())
            }
            (owner, _) => (owner, records_of(leaf)),
        };
        records.sort();
        let found = Found { name, owner, marks, records };
        if owner.is_some() {
            return Ok(found);
        }
        unregistered.get_or_insert(found);
    }
    Ok(unregistered.expect("the name itself was looked up"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Level, testing::Log};

    #[test]
    fn no_changed_byte_changes_what_a_proof_shows() {
        let log = Log::serving_at(Level::NEWEST, 1, 20);
        let (version, origin) = (&log.versions.last().unwrap().0, &log.cluster.origin);
        let mut leaves = version.state().zone.iter().map(|it| Leaf::new(it.1));
        let cut = undelegated::to_name(leaves.find(Leaf::is_delegation).unwrap().name());
        let names = [format!("ns.{cut}."), format!("free.{origin}.")].map(|it| it.parse().unwrap());
        assert_eq!(parse_request(&request(&names)).unwrap(), names);
        assert_eq!(parse_request(&request(&names).repeat(MAX_NAMES)), None);
        let mut proof = Vec::new();
        write(version, origin, &names, &mut proof).unwrap();
        let shown =
            |proof: &[u8], names: &[Name]| Some(read(proof, origin, &version.key(), names)?.names);
        let truth = shown(&proof, &names).unwrap();
        assert_eq!((&truth[0].name, truth[0].owner.is_some(), truth[1].owner), (&cut, true, None));

        // The proof that one name is free does not show that another is.
        let mut of_free = Vec::new();
        write(version, origin, &names[1..], &mut of_free).unwrap();
        assert_eq!(shown(&of_free, &[cut]), None);
        for at in 0..proof.len() {
            proof[at] ^= 1;
            assert!(shown(&proof, &names).is_none_or(|it| it == truth), "{at}");
            proof[at] ^= 1;
        }
    }
}
