//! Whom to ask about one query, and when enough has been heard. No I/O, and no clock.
//!
//! Any f+1 sites include an honest one, and what that says unmarked is linearizable. So a proof
//! of version *h* goes out unmarked when both of these hold:
//!
//! - **It is not too old.** f+1 sites have read, for this query, the same leaves or a version no
//!   later than *h*. If the answer is the serial, only versions count.
//! - **It is not too new.** f+1 sites have read the same leaves, or have exposed *h*. If the answer
//!   shows a serial at all, only versions count. Else a liar with a seal that no honest site has
//!   exposed yet could raise the guard's floor above all of them.
//!
//! Nothing needs two sites to be at the same version, so a name that changes in every version is
//! answered too. In `nearest` mode the same holds with one site in place of f+1.

use super::{Lie, hearing::Testimony, sites::Sites};
use crate::trust::Vouched;
use septet_ledger::Site;
use septet_zone::{
    answer::Shows,
    proof::{Ask, Proven, VotingKey, Wants, Witness},
};

/// Questions to one site for one query.
const MAX_ASKS: u8 = 4;

/// A site that was connected when the query came.
#[derive(Default)]
struct Source {
    site: Site,
    voting_key: VotingKey,
    asks: u8,
    owes: Option<Wants>,
    was_asked_for_proof: bool,
    /// It was marked, or worse: it is no help towards an unmarked answer.
    is_out: bool,
    /// Its first unmarked word, and its last.
    words: Option<[Witness; 2]>,
}

impl Source {
    fn is_free(&self) -> bool {
        self.owes.is_none() && self.asks < MAX_ASKS
    }

    fn ask(&mut self, wants: Wants, min_height: u64) -> Option<(Site, Ask)> {
        self.asks += 1;
        self.owes = Some(wants);
        self.was_asked_for_proof |= wants != Wants::Digest;
        Some((self.site, Ask { wants, min_height }))
    }

    fn has_same_leaves(&self, proof: &Proven) -> bool {
        self.words.iter().flatten().any(|word| word.digest == proof.digest())
    }

    fn finds_new_enough(&self, proof: &Proven) -> bool {
        self.words.is_some_and(|[first, _]| first.height <= height(proof))
            || (proof.shows() != Shows::Version && self.has_same_leaves(proof))
    }

    fn finds_exposed(&self, proof: &Proven) -> bool {
        self.words.is_some_and(|[_, last]| last.height >= height(proof))
            || (proof.shows() == Shows::Leaves && self.has_same_leaves(proof))
    }
}

/// What to pass on.
pub(super) struct Finding {
    pub proof: Proven,
    pub marked: bool,
    /// The version that the answer counts as.
    pub height: u64,
}

pub(super) struct Inquiry<'a> {
    sites: &'a Sites,
    /// The best first.
    sources: Vec<Source>,
    /// With whether it came unmarked.
    proofs: Vec<(Proven, bool)>,
    floor: u64,
    needed: usize,
    /// How many sources should be in play. Hedging raises it.
    width: usize,
    /// How many more sources to ask for a proof, though one is in hand or on its way.
    extra_proofs: usize,
}

impl<'a> Inquiry<'a> {
    /// Sites seldom agree on the serial under load, so for that all are asked for their proofs.
    pub fn new(
        sites: &'a Sites,
        in_reach: impl Iterator<Item = Site>,
        needed: usize,
        floor: u64,
        asks_for_serial: bool,
    ) -> Self {
        let sources = in_reach.map(|site| Source { site, ..Source::default() }).collect();
        let extra_proofs = if asks_for_serial { needed } else { 0 };
        Self { sites, sources, proofs: Vec::new(), floor, needed, width: needed, extra_proofs }
    }

    /// The next question to send now, if any.
    pub fn next_ask(&mut self) -> Option<(Site, Ask)> {
        let owes_proof = |source: &Source| source.owes == Some(Wants::ProofAndPauses);
        let has_proof = self.proofs.iter().any(|(_, unmarked)| *unmarked);
        let lacks_proof = !has_proof && !self.sources.iter().any(owes_proof);
        if lacks_proof || self.extra_proofs > 0 {
            self.extra_proofs = self.extra_proofs.saturating_sub(1);
            // One that is out may still have the only proof to be had.
            let may_prove = |s: &&mut Source| s.is_free() && !s.was_asked_for_proof;
            let provers = self.sources.iter_mut().filter(may_prove);
            let provers = provers.filter(|source| !source.is_out || self.proofs.is_empty());
            if let Some(source) = provers.min_by_key(|source| (source.is_out, source.asks)) {
                return source.ask(Wants::ProofAndPauses, self.floor);
            }
        }
        let in_play = self.sources.iter().filter(|s| s.asks > 0 && !s.is_out).count();
        if in_play < self.width
            && let Some(source) = self.sources.iter_mut().find(|source| source.asks == 0)
        {
            return source.ask(Wants::Digest, 0);
        }
        self.follow_up()
    }

    /// Asks again those who have spoken, and do not yet bear out the newest proof.
    fn follow_up(&mut self) -> Option<(Site, Ask)> {
        let unmarked = self.proofs.iter().filter(|(_, unmarked)| *unmarked);
        let proof = unmarked.map(|(proof, _)| proof).max_by_key(|proof| height(proof))?;
        self.sources.iter_mut().filter(|s| s.is_free() && !s.is_out).find_map(|source| {
            let [first, _] = source.words?;
            if !source.finds_new_enough(proof) {
                source.ask(Wants::ProofAndPauses, first.height.max(self.floor))
            } else if !source.finds_exposed(proof) && self.sites.height(source.site) < height(proof)
            {
                source.ask(Wants::Digest, height(proof))
            } else {
                None
            }
        })
    }

    /// It is taking too long: brings in more sites, as many as may be faulty.
    pub fn hedge(&mut self) {
        self.extra_proofs = self.needed.max(2) - 1;
        self.width += self.extra_proofs;
    }

    /// Takes the reply to a question, or None if nothing came of it.
    pub fn hear(&mut self, site: Site, voting_key: VotingKey, testimony: Option<Testimony>) {
        let Some(source) = self.sources.iter_mut().find(|s| s.site == site) else { return };
        source.owes = None;
        source.was_asked_for_proof |= testimony.is_none();
        let Testimony { word, proof } = testimony.unwrap_or_default();
        self.proofs.extend(proof.map(|proof| (proof, word.is_some())));
        match word {
            None => source.is_out = true,
            Some(word) => {
                let earlier = source.words.filter(|_| source.voting_key == voting_key);
                source.words = Some([earlier.map_or(word, |[first, _]| first), word]);
                source.voting_key = voting_key;
            }
        }
        self.catch_false_digests();
    }

    fn catch_false_digests(&mut self) {
        let is_refuted = |word: &Witness| {
            self.proofs.iter().any(|(p, _)| height(p) == word.height && p.digest() != word.digest)
        };
        for source in &mut self.sources {
            if source.words.iter().flatten().any(is_refuted) {
                (source.words, source.is_out, source.was_asked_for_proof) = (None, true, true);
                self.sites.blame(source.site, Lie::FalseDigest);
            }
        }
    }

    /// The unmarked answer, once there is one. Only words under keys of `roster` count.
    pub fn fresh(&mut self, roster: &Vouched) -> Option<Finding> {
        let speakers = || self.sources.iter().filter(|s| roster.names(s.site, &s.voting_key));
        let is_borne_out = |proof: &Proven| {
            let has_exposed = |&site: &Site| {
                self.sites.height(site) >= height(proof)
                    || speakers().any(|source| source.site == site && source.finds_exposed(proof))
            };
            speakers().filter(|source| source.finds_new_enough(proof)).count() >= self.needed
                && self.sites.numbers().filter(has_exposed).count() >= self.needed
        };
        let index = self.proofs.iter().position(|(p, unmarked)| *unmarked && is_borne_out(p))?;
        let (proof, _) = self.proofs.swap_remove(index);
        // An answer with no serial is just as much that of the witnesses' earlier version.
        let height = match proof.shows() {
            Shows::Leaves if self.needed > 1 => self.exposed_by_enough(height(&proof)),
            _ => height(&proof),
        };
        Some(Finding { proof, marked: false, height })
    }

    /// The highest version up to `limit` that enough sites claim to have exposed.
    fn exposed_by_enough(&self, limit: u64) -> u64 {
        let heights = || self.sites.numbers().map(|site| self.sites.height(site).min(limit));
        let is_reached = |height: &u64| heights().filter(|h| h >= height).count() >= self.needed;
        heights().filter(is_reached).max().unwrap_or(0)
    }

    /// The sites whose replies are outstanding.
    pub fn awaited(&self) -> impl Iterator<Item = Site> {
        self.sources.iter().filter(|source| source.owes.is_some()).map(|source| source.site)
    }

    pub fn has_unasked(&self) -> bool {
        self.sources.iter().any(|source| source.asks == 0)
    }

    /// Whether there is sealed data to fall back on, and too few sites are left to do better.
    pub fn is_hopeless(&self, is_in_reach: impl Fn(Site) -> bool) -> bool {
        let left = self.sources.iter().filter(|source| !source.is_out && is_in_reach(source.site));
        !self.proofs.is_empty() && left.count() < self.needed
    }

    /// The newest sealed data in hand.
    pub fn fall_back(self) -> Option<Finding> {
        let proof = self.proofs.into_iter().map(|(proof, _)| proof).max_by_key(height)?;
        Some(Finding { height: height(&proof), proof, marked: true })
    }
}

fn height(proof: &Proven) -> u64 {
    proof.seal().claim.height
}
