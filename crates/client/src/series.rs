//! The open updates of a [`Pipeline`](crate::Pipeline), and the [`Precedence`] that each signs.
//!
//! An update *follows* the open ones that it overlaps, and reserves what all earlier ones can take of a
//! limit. So it need not wait for their outcomes, and no hostile site can make it pass them.

use septet_ledger::update::{Precedence, Predecessor, Reserve};
use septet_server::{Amount, Claim, Place, Sequencer};
use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};
use tokio::sync::{SetOnce, watch};

/// So many updates may be under way behind each other. If the first is late, all are refused.
const MAX_CHAIN: usize = 256;
/// After so many refusals an update waits for those that it overlaps. So a hostile site gains little.
const MAX_TRIES_TO_FOLLOW: usize = 2;

/// Bytes, deletions and redirections, summed from the first update.
type Sums = [u64; 3];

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
    /// As this update, and as the last of a chain of so many.
    Sent(Predecessor, usize),
    /// With whether it and all that it overlaps have their outcomes.
    Ended(bool),
}

/// One update's place in a series. Dropping it says that its outcome is unknown.
pub(crate) struct Turn {
    series: Series,
    member: Arc<Member>,
    /// None once it has ended.
    place: Option<Place>,
    overlapped: Vec<Arc<Member>>,
    /// What it last signed, and the length of that chain.
    followed: (Vec<Predecessor>, usize),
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
        let (Amount { bytes, deletions }, names) = place.claim();
        let claim = [bytes.unsigned_abs(), deletions.unsigned_abs(), names as u64];
        table.claimed = std::array::from_fn(|k| table.claimed[k] + claim[k]);
        table.count += 1;
        table.members.push_back(member.clone());
        table.by_number.extend(place.number().map(|number| (number, member.clone())));
        table.advance();
        let overlapped = place.overlapped().map(|it| table.by_number[&it].clone()).collect();
        let (series, place) = (self.clone(), Some(place));
        Turn { series, member, place, overlapped, followed: Default::default(), refusals: 0 }
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Table {
    /// What was claimed from the oldest open update on, up to these sums.
    fn reserve_for(&self, sums: Sums) -> Reserve {
        let start = self.members.front().map_or(sums, |it| it.claimed_before);
        let [bytes, deletions, redirections] =
            std::array::from_fn(|k| u32::try_from(sums[k] - start[k]).unwrap_or(u32::MAX));
        Reserve { bytes, deletions, redirections }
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
        let (refused, _) = std::mem::take(&mut self.followed);
        let unnamed = self.overlapped.len().saturating_sub(Precedence::MAX_PREDECESSORS);
        for (at, earlier) in self.overlapped.iter().enumerate() {
            let is_far_enough = |stage: &Stage| match stage {
                Stage::Unsent => false,
                Stage::Sent(update, chain) => {
                    follows && at >= unnamed && *chain < MAX_CHAIN && !refused.contains(update)
                }
                Stage::Ended(_) => true,
            };
            let stage = *earlier.stage.subscribe().wait_for(is_far_enough).await.ok()?;
            match stage {
                Stage::Sent(update, chain) => {
                    self.followed.0.push(update);
                    self.followed.1 = self.followed.1.max(chain);
                }
                Stage::Ended(true) => {}
                Stage::Ended(false) | Stage::Unsent => return None,
            }
        }
        let reserve = self.series.table().reserve_for(self.member.claimed_before);
        Some(Precedence { reserve, follows: self.followed.0.clone() })
    }

    /// It has been sent as `update`.
    pub fn note_sent(&self, update: Predecessor) {
        self.member.stage.send_replace(Stage::Sent(update, self.followed.1 + 1));
    }

    /// It was out of turn. If that was for its reserve, this waits until half of the earlier updates have ended.
    pub async fn step_back(&mut self) {
        self.member.stage.send_replace(Stage::Unsent);
        self.refusals += 1;
        if self.followed.0.is_empty() {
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
    pub async fn finish(mut self, left: Option<Amount>) {
        let is_in_order = self.overlapped_end().await;
        self.end(is_in_order, left);
    }

    fn end(&mut self, has_outcome: bool, left: Option<Amount>) {
        let Some(place) = self.place.take() else { return };
        let table = &mut *self.series.table();
        self.member.stage.send_replace(Stage::Ended(has_outcome));
        table.advance();
        place.number().and_then(|number| table.by_number.remove(&number));
        place.leave_with(has_outcome, left);
    }

    fn place(&self) -> &Place {
        self.place.as_ref().expect("it ends only as it is dropped")
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.end(false, None);
    }
}
