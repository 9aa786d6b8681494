//! The open updates of a [`Pipeline`](crate::Pipeline), and the [`Precedence`] that each signs.
//!
//! An update *follows* the open ones that it overlaps, and reserves what all earlier ones can take of the
//! brake and of a limit on redirections. So it need not wait for their outcomes, and no hostile site can
//! make it pass them.

use septet_ledger::update::{Precedence, Predecessor, Reserve};
use septet_server::{Amount, Claim, Place, Sequencer};
use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};
use tokio::sync::{SetOnce, watch};

/// At most so many updates are under way behind each other. If the first is late, all are refused.
const MAX_CHAIN: usize = 256;
/// After so many refusals an update waits for those that it overlaps. So a hostile site gains little.
const MAX_TRIES_TO_FOLLOW: usize = 2;

/// Deletions and redirections, summed from the first update.
///
/// Bytes are not reserved. A claim on them is dozens of times what an update takes, so loads that fit a
/// quota would crawl. See `journal/bug-2262-reserved-bytes-slow-a-load.md`.
type Sums = [u64; 2];

/// Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Series(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    sequencer: Sequencer,
    /// All from the oldest open one on.
    members: VecDeque<Arc<Member>>,
    /// Those that are in the sequencer, by their numbers there.
    by_number: HashMap<u64, Arc<Member>>,
    count: usize,
    claimed: Sums,
}

struct Member {
    index: usize,
    claimed_before: Sums,
    stage: watch::Sender<Stage>,
    /// All before it have ended.
    is_oldest: SetOnce<()>,
}

#[derive(Clone, Copy)]
enum Stage {
    Unsent,
    /// As this update, and as the last of this chain.
    Sent(Predecessor, Chain),
    /// With the chain that begins after it, if it and all that it overlaps have their outcomes.
    Ended(Option<Chain>),
}

/// Updates that are under way behind each other.
///
/// Their timeouts run together, and only the sites know how long each takes: those of a large delegation
/// wait for a token bucket. So a name's first chain has one update, and later ones grow as in TCP's slow start.
#[derive(Clone, Copy)]
struct Chain {
    length: usize,
    limit: usize,
}

impl Chain {
    const FIRST: Self = Self { length: 0, limit: 1 };

    fn join(self, other: Self) -> Self {
        Self { length: self.length.max(other.length), limit: self.limit.min(other.limit) }
    }

    /// The one that begins when the last of this one has its outcome.
    fn next(self, was_prompt: bool) -> Self {
        let limit = if was_prompt { self.limit.max(2 * self.length) } else { self.length / 2 };
        Self { length: 0, limit: limit.clamp(1, MAX_CHAIN) }
    }
}

/// One update's place in a series. Dropping it says that its outcome is unknown.
pub(crate) struct Turn {
    series: Series,
    member: Arc<Member>,
    /// None once it has ended.
    place: Option<Place>,
    overlapped: Vec<Arc<Member>>,
    /// What it last signed.
    followed: Vec<Predecessor>,
    /// The chain that it ended then.
    chain: Chain,
    refusals: usize,
}

impl Series {
    /// What an update that entered now would reserve.
    pub fn reserve(&self) -> Reserve {
        let table = self.table();
        table.reserve_for(table.claimed)
    }

    /// Puts `message` behind all so far.
    pub fn enter(&self, message: &[u8], claim: Option<Claim>) -> Turn {
        let table = &mut *self.table();
        let place = table.sequencer.enter(message, claim);
        let member = Arc::new(Member {
            index: table.count,
            claimed_before: table.claimed,
            stage: watch::Sender::new(Stage::Unsent),
            is_oldest: SetOnce::new(),
        });
        let (Amount { deletions, .. }, names) = place.claim();
        let claim = [deletions.unsigned_abs(), names as u64];
        table.claimed = std::array::from_fn(|k| table.claimed[k] + claim[k]);
        table.count += 1;
        table.members.push_back(member.clone());
        table.by_number.extend(place.number().map(|number| (number, member.clone())));
        table.advance();
        let overlapped = place.overlapped().map(|it| table.by_number[&it].clone()).collect();
        let (series, place) = (self.clone(), Some(place));
        let (followed, chain) = (Vec::new(), Chain::FIRST);
        Turn { series, member, place, overlapped, followed, chain, refusals: 0 }
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Table {
    /// What was claimed from the oldest open update on, up to these sums.
    fn reserve_for(&self, sums: Sums) -> Reserve {
        let start = self.members.front().map_or(sums, |it| it.claimed_before);
        let [deletions, redirections] =
            std::array::from_fn(|k| u32::try_from(sums[k] - start[k]).unwrap_or(u32::MAX));
        Reserve { bytes: 0, deletions, redirections }
    }

    fn advance(&mut self) {
        while let Some(oldest) = self.members.front() {
            let _already = oldest.is_oldest.set(());
            if !matches!(*oldest.stage.borrow(), Stage::Ended(_)) {
                return;
            }
            self.members.pop_front();
        }
    }
}

impl Turn {
    /// Whether it could go sooner by following another.
    pub fn may_follow(&self) -> bool {
        let is_open = |it: &Arc<Member>| !matches!(*it.stage.borrow(), Stage::Ended(_));
        self.refusals < MAX_TRIES_TO_FOLLOW && self.overlapped.iter().any(is_open)
    }

    /// Waits until it overlaps no open update. False if one has no outcome.
    pub async fn overlapped_end(&self) -> bool {
        self.place().turn().await
    }

    /// Waits until the update may be sent, and gives what it must sign. None if an earlier one has no outcome.
    pub async fn precedence(&mut self, follows: bool) -> Option<Precedence> {
        self.place().turn_in_quota().await.then_some(())?;
        let (refused, mut joined) = (std::mem::take(&mut self.followed), None);
        let unnamed = self.overlapped.len().saturating_sub(Precedence::MAX_PREDECESSORS);
        for (at, earlier) in self.overlapped.iter().enumerate() {
            let is_far_enough = |stage: &Stage| match stage {
                Stage::Unsent => false,
                Stage::Sent(update, chain) => {
                    let has_room = chain.length < chain.limit;
                    follows && at >= unnamed && has_room && !refused.contains(update)
                }
                Stage::Ended(_) => true,
            };
            let stage = *earlier.stage.subscribe().wait_for(is_far_enough).await.ok()?;
            let chain = match stage {
                Stage::Sent(update, chain) => {
                    self.followed.push(update);
                    chain
                }
                Stage::Ended(next) => next?,
                Stage::Unsent => return None,
            };
            joined = Some(joined.map_or(chain, |it| chain.join(it)));
        }
        self.chain = joined.unwrap_or(Chain::FIRST);
        self.chain.length += 1;
        let reserve = self.series.table().reserve_for(self.member.claimed_before);
        Some(Precedence { reserve, follows: self.followed.clone() })
    }

    /// It has been sent as `update`.
    pub fn note_sent(&self, update: Predecessor) {
        self.member.stage.send_replace(Stage::Sent(update, self.chain));
    }

    /// It was out of turn. If that was for its reserve, this waits until half of the earlier updates have ended.
    pub async fn step_back(&mut self) {
        self.member.stage.send_replace(Stage::Unsent);
        self.refusals += 1;
        if self.followed.is_empty() {
            let middle = {
                let members = &self.series.table().members;
                members[(self.member.index - members[0].index).div_ceil(2)].clone()
            };
            middle.is_oldest.wait().await;
        }
    }

    /// Waits until it has nothing to say of earlier updates.
    pub async fn be_oldest(&self) {
        self.member.is_oldest.wait().await;
    }

    /// It has its outcome, with which the sites may have told the room in its quota.
    ///
    /// Rule: it ends only after those that it overlaps, since a bad signature is refused whatever it follows.
    pub async fn finish(mut self, was_prompt: bool, left: Option<Amount>) {
        let is_in_order = self.overlapped_end().await;
        self.end(is_in_order.then(|| self.chain.next(was_prompt)), left);
    }

    fn end(&mut self, next: Option<Chain>, left: Option<Amount>) {
        let Some(place) = self.place.take() else { return };
        let table = &mut *self.series.table();
        self.member.stage.send_replace(Stage::Ended(next));
        table.advance();
        place.number().and_then(|number| table.by_number.remove(&number));
        place.leave_with(next.is_some(), left);
    }

    fn place(&self) -> &Place {
        self.place.as_ref().expect("it ends only as it is dropped")
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.end(None, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DEFAULT_LIFETIME, RegistrarKey, SignedUpdate, script};
    use futures::FutureExt as _;
    use std::time::SystemTime;

    fn signed(line: &str) -> SignedUpdate {
        let key = RegistrarKey::generate("r1.".parse().unwrap());
        let updates = script::parse(&format!("{line}\nsend"), &"quill.".parse().unwrap()).unwrap();
        updates[0].sign(&key, SystemTime::now(), DEFAULT_LIFETIME)
    }

    /// Bug 2262.
    #[test]
    fn an_open_update_keeps_no_bytes_of_a_quota_from_later_ones() {
        let (series, update) = (Series::default(), signed("add ink.quill. 60 NS ns.example."));
        let _open = series.enter(update.bytes(), update.claim(&"quill.".parse().unwrap()));
        assert_eq!((series.reserve().bytes, series.reserve().redirections), (0, 1));
    }

    /// How many updates of `label` go together in each round, if the outcomes of so many at most are prompt.
    fn chains(series: &Series, label: &str, count: usize, most_prompt: usize) -> Vec<usize> {
        let enter = |_| series.enter(signed(&format!("delete {label}.quill.")).bytes(), None);
        let (mut open, mut lengths) = (Vec::from_iter((0..count).map(enter)), Vec::new());
        while !open.is_empty() {
            let send = |turn: &mut Turn| {
                turn.precedence(true).now_or_never()??;
                turn.note_sent(Predecessor::default());
                Some(())
            };
            let length = open.iter_mut().map_while(send).count();
            assert_ne!(length, 0);
            for (at, turn) in open.drain(..length).enumerate() {
                turn.finish(at < most_prompt, None).now_or_never().unwrap();
            }
            lengths.push(length);
        }
        lengths
    }

    /// Bug 2260.
    #[test]
    fn the_chains_of_each_name_grow_only_while_their_outcomes_are_prompt() {
        let series = Series::default();
        assert_eq!(chains(&series, "ink", 767, 999), [1, 2, 4, 8, 16, 32, 64, 128, 256, 256]);
        assert_eq!(chains(&series, "provider", 27, 5), [1, 2, 4, 8, 4, 8]);
        assert_eq!(chains(&series, "pen", 3, 0), [1, 1, 1]);
    }
}
