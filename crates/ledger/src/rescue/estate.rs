//! The state that a dead cluster leaves behind.
//!
//! A saved update may be in no survivor's stored version. But 2f + 1 sites stored its block before
//! it was finalized, and wrote down a certificate for it or for a descendant, so one of any f + 1
//! did. Every block notarized in a later view descends from it. So the chain of the highest
//! certificate holds all saved updates, and perhaps a few whose senders were told "unknown".

use crate::{
    Affairs, Block, Cluster, Finalized, Ledger, Level, OrderedDelays, Period, Progress, Roster,
    State, Version, books, ticker::Ticker,
};
use septet_zone::{
    Draft, Name, PublicKey, Revision, Validity, ZoneKey,
    trie::{Changes, Hash, Trie},
};
use std::{collections::BTreeMap, sync::Arc};

/// Stands for the signatures of what was executed and never signed. No estate is served as it is.
const BLANK: [u8; 64] = [0; 64];
/// Rule: a successor's serials are above those of any testimony that its estate has left out. That
/// survivor learns of the successor only by a higher serial. Each step adds the lead again, so that
/// a founding also begins above one that was given up.
pub const SUCCESSORS_LEAD: u32 = 1 << 24;
const _: () = assert!(4 * crate::ticker::MAX_SKIPPED_SERIALS <= SUCCESSORS_LEAD);
/// By RFC 1982 a serial must rise by less than half of its range, also over several rescues.
const MAX_LEADS: u32 = 16;

/// A block for which a verified certificate was found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tip {
    /// The view in which it was proposed.
    pub view: u64,
    /// The certificate is a finalization, not a mere notarization.
    pub is_final: bool,
    /// The block's digest.
    pub digest: Hash,
}

/// The last state of a cluster. Its signatures are not to be relied on.
#[derive(Clone)]
pub struct Estate {
    pub(super) cluster: Arc<Cluster>,
    pub(super) state: State,
}

impl Estate {
    /// So many renewals and foundings may be attempted. RFC 1982 allows far more.
    pub const MAX_STEP: u32 = 1 << 20;

    /// Goes on from `base`, the newest version that a survivor holds, with their `blocks`. `tips`
    /// gives the certificates of one epoch that its roster has signed. The flag says that a block
    /// known to be final is missing, which takes a damaged disk or a survivor that hides it.
    pub fn settle(
        cluster: Arc<Cluster>,
        base: &Version,
        blocks: &BTreeMap<Hash, Arc<Block>>,
        tips: impl Fn(&Progress, &Roster) -> Vec<Tip>,
    ) -> Result<(Self, bool), crate::UnknownLevel> {
        let mut state = base.state().clone();
        let mut ledger = Ledger::new(cluster.clone(), &state);
        loop {
            let start = *ledger.progress();
            let (chain, is_short) =
                best_chain(&start, blocks, tips(&start, &ledger.affairs().roster));
            for finalized in chain {
                cluster.knows_raise_in(finalized.block())?;
                if let Some(executed) = ledger.execute(&finalized, |_| None) {
                    let blanks = vec![BLANK; executed.zone.messages().len()];
                    state = state.assemble(&executed, &blanks).state;
                }
                if ledger.progress().epoch != start.epoch {
                    // The rest of this chain is void.
                    break;
                }
            }
            if ledger.progress().epoch == start.epoch {
                return Ok((Self { cluster, state }, is_short));
            }
        }
    }

    /// This estate with the machines and the key period of `base`, from which it was settled.
    ///
    /// Blocks that were never sealed may have moved a site to a machine that is lost. Every survivor
    /// still has its share of `base`, since a share is erased only for a later version that is stored.
    pub fn with_shares_of(self, base: &Version) -> Self {
        self.with_sites_of(&base.state().affairs)
    }

    pub(super) fn with_sites_of(self, sealed: &Affairs) -> Self {
        let key = self.key();
        let State { mut zone, books, progress, affairs: last, index, recent_soas } = self.state;
        let operators = last.roster.operators.clone();
        let roster = Arc::new(Roster { operators, ..Roster::clone(&sealed.roster) });
        let mut affairs = Affairs { roster, keys: last.keys.clone(), ..sealed.clone() };
        if let Some(later) = last.delays.as_deref().filter(|_| last.delays != sealed.delays) {
            let table = later.table.moved(&last.roster.sites, &sealed.roster.sites);
            affairs.delays = Some(Arc::new(OrderedDelays { table, ..*later }));
        }
        if let Some((period, earlier)) = sealed.period.as_ref().zip(sealed.zone_keys())
            && let Some(later) = last.zone_keys()
            && let held = later.clone().with_only(&period.later, &earlier)
            && held != later
        {
            zone = edited(&self.cluster.origin, &key, &zone, |draft| held.publish(draft, &key));
            affairs.keys = Some(Arc::new(held));
        }
        let books = books.apply(&affairs.changes(Some(&last)));
        Self { state: State { zone, books, progress, affairs, index, recent_soas }, ..self }
    }

    /// The estate with these tries, if their id is `id` and this release knows their level.
    pub fn with_id(cluster: Arc<Cluster>, [zone, books]: [Trie; 2], id: &Hash) -> Option<Self> {
        let is_named = Self::id_of(&cluster.id, [&zone, &books]) == *id;
        (is_named && crate::version::check_level(&cluster, &books).is_ok()).then(|| {
            let affairs = Affairs::read(&books, None);
            Self { cluster, state: State::read(zone, books, affairs) }
        })
    }

    /// What the survivors compare, and the operators approve.
    pub fn id(&self) -> Hash {
        Self::id_of(&self.cluster.id, [&self.state.zone, &self.state.books])
    }

    pub(super) fn id_of(cluster: &Hash, tries: [&Trie; 2]) -> Hash {
        crate::digest("septet 1 estate", &(cluster, tries.map(Trie::root)))
    }

    /// The dead cluster.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Its state.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// The key period whose shares the survivors hold, or can decrypt.
    pub fn period(&self) -> &Period {
        self.state.affairs.period.as_ref().expect("an estate goes on from a sealed version")
    }

    /// The zone key.
    pub fn key(&self) -> ZoneKey {
        ZoneKey(self.period().sharing.public_key())
    }

    /// Whether f + 1 sites can sign with all its keys. P-256 takes 2f + 1.
    pub fn can_be_renewed(&self) -> bool {
        let mut keys = self.state.affairs.keys.iter().flat_map(|keys| &keys.signing);
        keys.all(|key| matches!(key.public, PublicKey::Ed25519(_)))
    }

    /// The zone's serial.
    pub fn serial(&self) -> u32 {
        self.revision().serial
    }

    /// The zone's revision.
    pub fn revision(&self) -> Revision {
        self.state.revision(&self.cluster.origin)
    }
}

/// `zone` with [`SUCCESSORS_LEAD`] and `step` added to its serial. A founding has a higher step than
/// any renewal, so that no client sees the serial or the height fall.
pub(super) fn advanced(origin: &Name, key: &ZoneKey, zone: &Trie, step: u32, level: Level) -> Trie {
    edited(origin, key, zone, |draft| {
        let all_but_one = lead(step) - 1;
        let last = Ticker::step(draft.serial().wrapping_add(all_but_one), level);
        draft.advance_serial(all_but_one + last);
    })
}

pub(super) fn lead(step: u32) -> u32 {
    (SUCCESSORS_LEAD * step.clamp(1, MAX_LEADS)).wrapping_add(step)
}

/// `zone` with its serial higher `by` so much.
pub(super) fn raised(origin: &Name, key: &ZoneKey, zone: &Trie, by: u32) -> Trie {
    edited(origin, key, zone, |draft| draft.advance_serial(by))
}

fn edited(origin: &Name, key: &ZoneKey, zone: &Trie, edit: impl FnOnce(&mut Draft)) -> Trie {
    let mut draft = Draft::new(origin.clone(), zone.clone());
    edit(&mut draft);
    let unsigned = draft.finish(1, key, Validity { inception: 0, expiration: 0 }, false);
    zone.apply(&unsigned.signed(zone, &vec![BLANK; unsigned.messages().len()]))
}

/// What of `books` concerns the zone and not the sites: registrars, outcomes, history.
pub(crate) fn carried(books: &Trie) -> Trie {
    let keys = books.iter().map(|(key, _)| *key).take_while(|key| *key < books::REGISTRARS);
    books.apply(&keys.map(|key| (key, None)).collect::<Changes>())
}

/// The chain to the highest tip whose blocks are all there, and whether a final one is beyond it.
/// A block that was only notarized may well be on no survivor's disk.
fn best_chain(
    start: &Progress,
    blocks: &BTreeMap<Hash, Arc<Block>>,
    mut tips: Vec<Tip>,
) -> (Vec<Finalized>, bool) {
    tips.sort_unstable();
    let mut skipped = Vec::new();
    for tip in tips.into_iter().rev() {
        match chain(start, blocks, tip.digest) {
            Some(chain) => return (chain, !skipped.is_empty()),
            None => skipped.extend(tip.is_final.then_some(tip.digest)),
        }
    }
    let is_later = |digest| blocks.get(digest).is_some_and(|block| block.height > start.height);
    (Vec::new(), skipped.iter().any(is_later))
}

fn chain(
    start: &Progress,
    blocks: &BTreeMap<Hash, Arc<Block>>,
    mut digest: Hash,
) -> Option<Vec<Finalized>> {
    let mut chain = Vec::new();
    while digest != start.digest {
        let block = blocks.get(&digest).filter(|block| block.epoch == start.epoch)?;
        chain.push(Finalized { block: block.clone(), digest });
        digest = block.parent;
    }
    chain.reverse();
    Some(chain)
}
