//! The secret under which a zone's leaves are hashed, so that proofs can hide parts of them.
//!
//! It lies in the books. So every site has the same one, and so does whoever may fetch the whole zone.
//! Nothing that a stranger is shown gives it away. See `journal/private-proofs.md`.

use crate::{Block, Period, books};
use septet_zone::{
    Salt,
    trie::{Overlay, Trie},
};

/// Chooses it, unless a predecessor has. No stranger is shown a `block`, or a `period`'s dealings.
///
/// A re-founded cluster's first dealings are in its genesis file, so a raise's block has a random number.
pub(crate) fn choose(books: &mut Overlay, period: &Period, block: &Block) {
    if books.get(&books::SALT).is_some() {
        return;
    }
    let salt = crate::digest("septet 1 salt", &(period, block));
    books.put(books::SALT, Some(books::encode(&Salt(salt))));
    for key in books::BLINDS {
        books.put(key, Some(books::encode(&crate::digest("septet 1 blind", &(salt, key)))));
    }
}

/// That of the zone which goes with these `books`. They need not be genuine.
pub fn salt_in(books: &Trie) -> Option<Salt> {
    borsh::from_slice(books.get(&books::SALT)?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Level, testing::Log};
    use septet_zone::trie::Prefix;

    #[test]
    fn a_cluster_has_a_salt_of_its_own_from_its_first_version_or_from_its_raise() {
        let mut old = Log::serving_at(Level(8), 1, 3);
        let (before, origin) = (old.state().clone(), old.cluster.origin.clone());
        assert_eq!(before.zone.salt(), None);
        old.raise();
        let (raised, step) = old.versions.last().unwrap();
        assert_eq!(
            before.follow(&old.cluster, step).unwrap().state().zone.root(),
            raised.state().zone.root()
        );
        assert!(raised.state().revision(&origin).is_after(before.revision(&origin)));

        let new = [1, 2].map(|seed| Log::serving(seed, 3));
        let states = [raised.state(), new[0].versions[0].0.state(), new[1].versions[0].0.state()];
        let salts = states.map(|it| it.zone.salt().unwrap());
        assert_eq!(states.map(|it| salt_in(&it.books).unwrap()), salts);
        assert!(salts[0] != salts[1] && salts[1] != salts[2]);
        assert_eq!(new[0].state().zone.salt(), Some(salts[1]));
    }

    #[test]
    fn each_hash_beside_a_public_entry_that_covers_names_or_owners_covers_a_secret_too() {
        let public =
            [books::PROGRESS, books::ROSTER, books::ZONE_KEYS, books::DELAYS, books::PAUSES];
        let private = (books::REGISTRARS[0]..books::PAUSES[0]).map(|first| [first; 20]);
        for (shown, hidden) in private.flat_map(|it| public.map(|shown| (shown, it))) {
            let sibling = Prefix::new(&hidden, 1 + (shown[0] ^ hidden[0]).leading_zeros() as usize);
            assert!(books::BLINDS.iter().any(|it| sibling.contains(it)), "{sibling}");
        }
        let log = Log::serving(1, 0);
        assert!(books::BLINDS.iter().all(|key| log.state().books.get(key).is_some()));
    }
}
