//! Whom to ask about one query, and when enough has been heard. No I/O, and no clock.
//!
//! Any f+1 sites include an honest one, and what that says unmarked is linearizable. So a proof
//! of version *h* goes out unmarked when both of these hold:
//!
//! - **It is not too old.** f+1 sites have read, for this query, the same leaves or a version no
//!   later than *h*. If the answer shows a serial or is a signature alone, only versions count.
//! - **It is not too new.** f+1 sites have read the same leaves, or have exposed *h*. Here too only
//!   versions count for a serial. Else a liar with a seal that no honest site has
//!   exposed yet could raise the guard's floor above all of them.
//!
//! Between two ticks of a ticking serial, a denial's digest covers its serial, and so counts like the same leaves.
//!
//! Nothing needs two sites to be at the same version, so a name that changes in every version is
//! answered too. In `nearest` mode the same holds with one site in place of f+1.
//!
//! A marked answer must be borne out by f+1 sites too, in either mode. For that, the word of a site
//! that knows of an outage counts as well. Any other marked reply is only a source of proofs.
//! If the words do not bear out the serial in a denial, [`super::denials`] chooses its SOA.
//! So it does if the denial is from below the floor, which two liars with an early seal can have raised.
//!
//! Only a site's first word waits until it is fresh. Each later question is a [follow-up](Ask::follow_up) for at
//! least that height, and takes one round trip. Rule: the reply to a follow-up never counts as a first word.
//!
//! Rule: no answer is marked while f+1 sites may yet vouch for one, until the query's time is up.
//! So being quick gains a liar nothing.

use super::{
    Lie,
    hearing::VerifiedReply,
    line::{Question, Stint},
    sites::Sites,
};
use crate::trust::Vouched;
use septet_ledger::Site;
use septet_zone::{
    answer::Shows,
    proof::{Ask, Attestation, Proven, VotingKey, Wants},
};

/// Questions to one site for one query.
const MAX_ASKS: u8 = 4;

/// One connection to a site.
#[derive(Default)]
struct Source {
    site: Site,
    stint: Option<Stint>,
    voting_key: VotingKey,
    asks: u8,
    owes: Option<Wants>,
    /// What it owes is the reply to a follow-up.
    is_followed_up: bool,
    was_asked_for_proof: bool,
    /// It was marked, or worse: it is no help towards an unmarked answer.
    is_out: bool,
    /// Those that were unmarked.
    fresh: Words,
    /// Those, and the ones that told of an outage.
    any: Words,
    /// Those of `any` that cover the serial.
    sure: Words,
    tells_of_outage: bool,
}

/// A site's first word, and its last.
#[derive(Clone, Copy, Default)]
struct Words(Option<[Attestation; 2]>);

impl Source {
    fn is_free(&self) -> bool {
        self.owes.is_none() && self.asks < MAX_ASKS
    }

    fn is_on(&self, stint: Stint) -> bool {
        self.stint.is_some_and(|own| own.connected_at == stint.connected_at)
    }

    fn forget_words(&mut self) {
        (self.fresh, self.any, self.sure, self.tells_of_outage) = Default::default();
    }

    fn ask(&mut self, wants: Wants, min_height: u64) -> Option<(Site, Question)> {
        let fresh_height = self.fresh.0.filter(|_| !self.is_out).map(|[first, _]| first.height);
        self.asks += 1;
        (self.owes, self.is_followed_up) = (Some(wants), fresh_height.is_some());
        self.was_asked_for_proof |= wants != Wants::Digest;
        let ask = Ask { wants, min_height: min_height.max(fresh_height.unwrap_or(0)) };
        Some((self.site, Question { ask, is_follow_up: self.is_followed_up }))
    }
}

impl Words {
    fn add(&mut self, word: Attestation) {
        self.0 = Some([self.0.map_or(word, |[first, _]| first), word]);
    }

    fn has_same_leaves(&self, proof: &Proven) -> bool {
        proof.is_all_in_digest()
            && self.0.iter().flatten().any(|word| word.digest == proof.digest())
    }

    fn finds_new_enough(&self, proof: &Proven) -> bool {
        self.0.is_some_and(|[first, _]| first.height <= height(proof))
            || self.has_same_leaves(proof)
    }

    fn finds_exposed(&self, proof: &Proven) -> bool {
        self.0.is_some_and(|[_, last]| last.height >= height(proof)) || self.has_same_leaves(proof)
    }
}

/// What to pass on.
pub(super) struct Finding {
    pub proof: Proven,
    pub marked: bool,
    /// It is a denial whose serial is in doubt.
    pub withholds_serial: bool,
    /// It withholds that, and f+1 sites have exposed the proof's version, so an honest one has.
    pub is_withheld_serial_exposed: bool,
    /// The version that the answer counts as.
    pub height: u64,
    /// The highest up to that which f+1 sites say they have exposed.
    pub exposed_height: u64,
    /// The version that the answer would count as if it were marked and showed its serial.
    pub serial_height: u64,
}

pub(super) struct QuorumRead<'a> {
    sites: &'a Sites,
    /// The best first.
    sources: Vec<Source>,
    /// With whether it came unmarked, under a recent seal.
    proofs: Vec<(Proven, bool)>,
    /// Those that are too low to show their serial.
    low_proofs: Vec<Proven>,
    floor: u64,
    /// The words that an unmarked answer takes.
    needed: usize,
    /// f+1.
    threshold: usize,
    /// How many sources should be in play. Hedging raises it.
    width: usize,
    /// How many more sources to ask for a proof, though one is in hand or on its way.
    extra_proofs: usize,
    /// Sites seldom agree on the serial under load, so for that all are asked for their proofs.
    asks_for_serial: bool,
}

impl<'a> QuorumRead<'a> {
    pub fn new(
        sites: &'a Sites,
        (needed, threshold): (usize, usize),
        floor: u64,
        asks_for_serial: bool,
    ) -> Self {
        let (sources, proofs) = (Vec::with_capacity(needed), Vec::with_capacity(1));
        let low_proofs = Vec::new();
        Self {
            sites,
            sources,
            proofs,
            low_proofs,
            floor,
            needed,
            threshold,
            width: needed,
            extra_proofs: 0,
            asks_for_serial,
        }
    }

    pub fn needed(&self) -> usize {
        self.needed
    }

    /// Takes a site that is in reach. It starts afresh if it has a new connection, or if it has given
    /// no word and has since given one on a probe.
    pub fn admit(&mut self, site: Site, stint: Stint) {
        let new = Source { site, stint: Some(stint), ..Source::default() };
        let Some(old) = self.sources.iter_mut().find(|source| source.site == site) else {
            return self.sources.push(new);
        };
        let may_know_better = old.is_out && old.any.0.is_none() && old.stint != new.stint;
        if old.owes.is_none() && (may_know_better || !old.is_on(stint)) {
            *old = new;
        }
    }

    /// Whether `site` has vouched for something, or has yet to refuse. With no `stint` it is out of
    /// reach just now.
    pub fn may_vouch(&self, site: Site, stint: Option<Stint>, may_return: bool) -> bool {
        let source = self.sources.iter().find(|source| source.site == site);
        let has_refused = |stint| source.is_some_and(|it| it.is_out && it.is_on(stint));
        source.is_some_and(|source| source.fresh.0.is_some())
            || stint.map_or(may_return, |stint| !has_refused(stint))
    }

    /// The next question to send now, if any.
    pub fn next_ask(&mut self) -> Option<(Site, Question)> {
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
        if self.in_play() < self.width
            && let Some(source) = self.sources.iter_mut().find(|source| source.asks == 0)
        {
            return match self.asks_for_serial {
                true => source.ask(Wants::ProofAndPauses, self.floor),
                false => source.ask(Wants::Digest, 0),
            };
        }
        self.follow_up().or_else(|| self.ask_for_own_version())
    }

    fn in_play(&self) -> usize {
        self.sources.iter().filter(|source| source.asks > 0 && !source.is_out).count()
    }

    /// Whether it needs a site besides those that it has asked.
    pub fn lacks_sites(&self) -> bool {
        self.in_play() < self.needed
    }

    /// In an outage the sites may stay at different versions, so each one's proof may be needed.
    fn ask_for_own_version(&mut self) -> Option<(Site, Question)> {
        let is_in_hand =
            |word: Attestation| self.proofs.iter().any(|(p, _)| height(p) == word.height);
        let source = self.sources.iter_mut().find(|source| {
            let is_unproven = source.any.0.is_some_and(|[_, last]| !is_in_hand(last));
            source.tells_of_outage && is_unproven && source.is_free() && !source.was_asked_for_proof
        });
        source?.ask(Wants::ProofAndPauses, self.floor)
    }

    /// Asks again those who have spoken, and do not yet bear out the newest proof.
    fn follow_up(&mut self) -> Option<(Site, Question)> {
        let unmarked = self.proofs.iter().filter(|(_, unmarked)| *unmarked);
        let proof = unmarked.map(|(proof, _)| proof).max_by_key(|proof| height(proof))?;
        self.sources.iter_mut().filter(|s| s.is_free() && !s.is_out).find_map(|source| {
            source.fresh.0?;
            if !source.fresh.finds_new_enough(proof) {
                source.ask(Wants::ProofAndPauses, self.floor)
            } else if !source.fresh.finds_exposed(proof)
                && self.sites.height(source.site, &source.voting_key) < height(proof)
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
    pub fn hear(&mut self, site: Site, voting_key: VotingKey, testimony: Option<VerifiedReply>) {
        let Some(source) = self.sources.iter_mut().find(|s| s.site == site) else { return };
        source.owes = None;
        let has_first_word = source.fresh.0.is_some() && source.voting_key == voting_key;
        let testimony = testimony.filter(|_| has_first_word || !source.is_followed_up);
        source.was_asked_for_proof |= testimony.is_none();
        let testimony = testimony.unwrap_or_default();
        let (is_fresh, VerifiedReply { word, proof, low_proof, is_marked, doubts_serial, .. }) =
            (testimony.is_fresh(), testimony);
        self.proofs.extend(proof.map(|proof| (proof, is_fresh)));
        self.low_proofs.extend(low_proof.filter(|proof| proof.shows() != Shows::Version));
        source.is_out |= word.is_none() || is_marked;
        if let Some(word) = word {
            if source.voting_key != voting_key {
                source.forget_words();
                source.voting_key = voting_key;
            }
            source.any.add(word);
            if !doubts_serial {
                source.sure.add(word);
            }
            match is_marked {
                true => source.tells_of_outage = true,
                false => source.fresh.add(word),
            }
        }
        self.catch_false_digests();
    }

    fn catch_false_digests(&mut self) {
        let is_refuted = |word: &Attestation| {
            self.proofs.iter().any(|(p, _)| height(p) == word.height && p.digest() != word.digest)
        };
        for source in &mut self.sources {
            if source.fresh.0.iter().flatten().any(is_refuted) {
                source.forget_words();
                (source.is_out, source.was_asked_for_proof) = (true, true);
                self.sites.blame(source.site, Lie::FalseDigest);
            }
        }
    }

    /// The unmarked answer, once there is one.
    pub fn fresh(&mut self, roster: &Vouched) -> Option<Finding> {
        let is_borne_out = |proof: &Proven| {
            self.count_new_enough(proof, roster, |source| source.fresh) >= self.needed
                && self.count_exposed(proof, roster, |source| source.fresh) >= self.needed
        };
        let index = self.proofs.iter().position(|(p, is_fresh)| *is_fresh && is_borne_out(p))?;
        Some(self.finding(index, false, roster))
    }

    /// The marked answer, once f+1 sites tell of an outage and a proof is borne out.
    pub fn in_outage(&mut self, roster: &Vouched) -> Option<Finding> {
        if self.speakers(roster).filter(|source| source.tells_of_outage).count() < self.threshold {
            return None;
        }
        let index = self.proofs.iter().position(|(proof, _)| {
            self.count_new_enough(proof, roster, |source| source.any) >= self.threshold
                && self.count_exposed(proof, roster, |source| source.any) >= self.threshold
        })?;
        Some(self.finding(index, true, roster))
    }

    /// The marked answer when no more is to be heard: the lowest version that f+1 sites find new
    /// enough. A higher one may be known only to liars. With `serve_stale`, else the newest in hand.
    pub fn fall_back(&mut self, roster: &Vouched, serve_stale: bool) -> Option<Finding> {
        let (all, height_at) = (0..self.proofs.len(), |&at: &usize| height(&self.proofs[at].0));
        let is_new_enough = |&at: &usize| {
            self.count_new_enough(&self.proofs[at].0, roster, |source| source.any) >= self.threshold
        };
        let lowest = all.clone().filter(is_new_enough).min_by_key(height_at);
        match lowest.or(all.max_by_key(height_at).filter(|_| serve_stale)) {
            Some(index) => Some(self.finding(index, true, roster)),
            None => self.without_serial(roster),
        }
    }

    /// An answer from below the floor. It has every saved update, by the word of f+1.
    fn without_serial(&mut self, roster: &Vouched) -> Option<Finding> {
        let index = self.low_proofs.iter().position(|proof| {
            self.count_new_enough(proof, roster, |source| source.any) >= self.threshold
        })?;
        let proof = self.low_proofs.swap_remove(index);
        let serial_height = height(&proof);
        let (withholds_serial, height) =
            (proof.shows() == Shows::Denial, self.sites.exposed_by_enough(height(&proof), roster));
        Some(Finding {
            proof,
            marked: true,
            withholds_serial,
            is_withheld_serial_exposed: false,
            height,
            exposed_height: height,
            serial_height,
        })
    }

    /// Only words under keys of `roster` count.
    fn speakers(&self, roster: &Vouched) -> impl Iterator<Item = &Source> {
        self.sources.iter().filter(|source| roster.names(source.site, &source.voting_key))
    }

    fn count_new_enough(
        &self,
        proof: &Proven,
        roster: &Vouched,
        of: fn(&Source) -> Words,
    ) -> usize {
        self.speakers(roster).filter(|source| of(source).finds_new_enough(proof)).count()
    }

    fn count_exposed(&self, proof: &Proven, roster: &Vouched, of: fn(&Source) -> Words) -> usize {
        let has_exposed = |&site: &Site| {
            self.sites.claimed_height(site, roster) >= height(proof)
                || self.speakers(roster).any(|it| it.site == site && of(it).finds_exposed(proof))
        };
        self.sites.numbers().filter(has_exposed).count()
    }

    fn finding(&mut self, index: usize, marked: bool, roster: &Vouched) -> Finding {
        let (proof, _) = self.proofs.swap_remove(index);
        let is_borne_out = |of| self.count_new_enough(&proof, roster, of) >= self.threshold;
        let withholds_serial = marked
            && proof.shows() == Shows::Denial
            && is_borne_out(|source| source.any)
            && !is_borne_out(|source| source.sure);
        // An answer with no serial is just as much that of the witnesses' earlier version.
        let exposed = self.sites.exposed_by_enough(height(&proof), roster);
        let serial_height = self.first_with_zone_of(&proof);
        let has_witnesses = marked || self.needed > 1;
        let tick = proof.seal().claim.pending.map(|pending| pending.since_height);
        let height = match proof.shows() {
            Shows::Leaves if has_witnesses => exposed,
            _ if withholds_serial => exposed,
            // Only liars may have the proof's version, but an honest site has its serial.
            Shows::Denial if has_witnesses && tick.is_some() => exposed.max(tick.unwrap_or(0)),
            _ if marked => serial_height,
            _ => height(&proof),
        };
        let is_withheld_serial_exposed = withholds_serial
            && self.count_exposed(&proof, roster, |source| source.any) >= self.threshold;
        Finding {
            proof,
            marked,
            withholds_serial,
            is_withheld_serial_exposed,
            height,
            exposed_height: exposed.min(height),
            serial_height,
        }
    }

    /// The lowest version in hand that has this revision. Only liars may have a later one.
    fn first_with_zone_of(&self, proof: &Proven) -> u64 {
        let claims = self.proofs.iter().map(|(other, _)| &other.seal().claim);
        let alike = claims.filter(|claim| claim.revision() == proof.seal().claim.revision());
        alike.map(|claim| claim.height).fold(height(proof), u64::min)
    }

    /// The sites whose replies are outstanding.
    pub fn awaited(&self) -> impl Iterator<Item = Site> {
        self.sources.iter().filter(|source| source.owes.is_some()).map(|source| source.site)
    }

    pub fn has_unasked(&self) -> bool {
        self.sources.iter().any(|source| source.asks == 0)
    }

    pub fn has_been_refused(&self) -> bool {
        self.sources.iter().any(|source| source.is_out)
    }
}

fn height(proof: &Proven) -> u64 {
    proof.seal().claim.height
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reply_to_a_follow_up_counts_only_beside_a_first_word_under_the_same_key() {
        let word = |height| {
            let word = Some(Attestation { height, digest: [0; 32] });
            Some(VerifiedReply { word, ..VerifiedReply::default() })
        };
        let heights = [[1; 32], [2; 32]].map(|later_key| {
            let sites = Sites::default();
            let mut inquiry = QuorumRead::new(&sites, (2, 2), 0, false);
            let stint = Stint { connected_at: tokio::time::Instant::now(), served_probes: 0 };
            (1..=2).for_each(|site| inquiry.admit(site, stint));
            assert!(std::iter::from_fn(|| inquiry.next_ask()).all(|it| !it.1.is_follow_up));
            inquiry.hear(2, [1; 32], word(7));
            inquiry.hedge();
            let (site, Question { ask, is_follow_up }) = inquiry.next_ask().unwrap();
            assert_eq!((site, ask.min_height, is_follow_up), (2, 7, true));
            inquiry.hear(2, later_key, word(8));
            let source = &inquiry.sources[1];
            (source.voting_key[0], source.fresh.0.map(|words| words.map(|it| it.height)))
        });
        assert_eq!(heights, [(1, Some([7, 8])), (1, Some([7, 7]))]);
    }
}
