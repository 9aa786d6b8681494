//! A replica's side of its site's witness (journal/witness.md).
//!
//! It keeps telling its warden how far its disk has come, and at its start it compares the disk with
//! the last [`Watermark`] of an earlier run. That needs no peer, so it also works if many sites were
//! restored together, or if all that know better are down.
//!
//! Rule: a disk is confirmed only by something that no restore brings back. That is a witness, the
//! site's administrator, a lease, or the fact that the incarnation has never had a ticket.
//!
//! Rule: no vote leaves the site before its witness has it, however long that takes. Otherwise the
//! witness would confirm a snapshot that lacks the vote (journal/bug-402-witness-that-lags.md).
//!
//! Rule: a disk with votes of which the witness has no record casts no more, since a snapshot beside a
//! new volume looks just so. Nor is any watermark reported, which would be a record at the next start.
//! Only the administrator's word or a rejoin ends that (journal/no-going-on-from-old-disks.md).
//!
//! Rule: a machine that may be restored with its memory counts for an outage only by a read of its
//! witness that began after it was asked, or on its administrator's word
//! (journal/bug-784-pledges-of-a-restored-memory.md).

use super::reads::Reads;
use crate::{
    vote_gate::{VoteGate, flush_times::Volume},
    votes::StoredVotes,
};
use commonware_utils::sync::Mutex;
use septet_follower::runtime::{Runtime, Watched};
use septet_ledger::{
    CannotVote, DiskState, JournalPlace, Problem, ProblemKind, SealedPauses, Watermark,
    handover::Report,
};
use septet_protocol::{
    encode,
    wire::{Mark, Round},
};
use std::time::Duration;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// An unchanged watermark is reported again after so many intervals, since a paused warden misses some.
const REPEAT_INTERVALS: u64 = 10;
/// A site whose vote has waited for this long counts as a fault.
const LATE_AFTER: Duration = Duration::from_secs(1);
/// Between two reads for pledges, so that no peer's questions can use up the warden's allowance of votes.
const REREAD_PAUSE: Duration = Duration::from_millis(5);

/// What a warden tells a replica of the witness at its start.
#[derive(Default)]
pub struct Recalled {
    /// The last one under this incarnation's number.
    pub watermark: Option<Watermark>,
    /// The site names a witness on disk, which has shown no record of this incarnation.
    pub is_unknown: bool,
    /// The same, although one was written when the site joined.
    pub is_lost: bool,
    /// Only the warden's memory has a record of it so far, if anything has.
    pub is_unwritten: bool,
    /// An earlier run was told to [confirm its disk](VoteGate::confirm_disk), and has had no lease since.
    pub is_waived: bool,
}

/// Whether the witness has a record of this incarnation.
#[derive(Clone, Copy, Default, PartialEq)]
enum Known {
    #[default]
    Yes,
    /// It has none, and gets one before the first vote.
    NotYet,
    /// Only its warden remembers one, which is written before the first vote.
    InMemory,
    /// It has none, though it had one or the disk has votes.
    Never,
}

/// What the site's witness remembers of this incarnation, and what follows for its disk.
#[derive(Default)]
pub struct Witnessed {
    watermark: Mutex<Option<Watermark>>,
    disk: Watched<DiskState>,
    /// Rule: this outlasts a lease, which brings no vote back.
    lost: Mutex<Mark>,
    /// How far earlier runs have voted, by the mark in its secrets. A new witness must learn that too.
    kept_round: Mutex<Round>,
    shows_lost_votes: Mutex<bool>,
    known: Watched<Known>,
    /// What the warden finds wrong with the witness.
    problem: Mutex<Option<ProblemKind>>,
    /// The warden is to get a [`Report::Leased`].
    owes_lease_report: Mutex<bool>,
    votes: Watched<Votes>,
    /// It was late at the last report.
    is_late: Watched<bool>,
    /// How many pledges have begun to wait for a read, and how many of those have had it.
    rereads: Watched<(u64, u64)>,
    /// None until the replica's grants [depend on them](Witnessed::vouches_until).
    reads: Mutex<Option<Reads>>,
}

/// The votes of this run, on their way to the witness.
#[derive(Clone, Copy, Default)]
struct Votes {
    /// False only in tests that play no warden.
    must_wait: bool,
    last: JournalPlace,
    /// The latest round in the vote journal when the votes were [ended](VoteGate::end_votes).
    ended_in: Option<Round>,
    /// How many have begun to wait, and how many of those the witness has.
    begun: u64,
    witnessed: u64,
    /// The last of them that something waits for. Later ones only keep the [`Reads`] recent.
    awaited: u64,
    /// The uptime since which one has waited without any answer.
    waiting_since: Duration,
    /// The number of the last recheck, which is counted among them, and the uptime at which it is given up.
    recheck: (u64, Duration),
    /// The administrator's word stands in for the witness, until the next lease.
    is_waived: bool,
}

impl Votes {
    fn is_waiting(&self) -> bool {
        self.witnessed < self.awaited
    }
}

impl Witnessed {
    pub fn new(is_new_incarnation: bool) -> Self {
        let disk = if is_new_incarnation { DiskState::Confirmed } else { DiskState::Unconfirmed };
        Self { disk: Watched::new(disk), ..Self::default() }
    }

    pub fn disk(&self) -> DiskState {
        self.disk.get()
    }

    /// What the disk had reached, if it has been found to lack some of that.
    pub fn lost(&self) -> Mark {
        *self.lost.lock()
    }

    /// Where the last vote is that this run has cast, or has found in its journal.
    pub fn last_vote(&self) -> JournalPlace {
        self.votes.get().last
    }

    /// The uptime since which a vote has waited without any answer, if one does.
    pub fn waiting_since(&self) -> Option<Duration> {
        self.votes.with(|votes| votes.is_waiting().then_some(votes.waiting_since))
    }

    /// Whether the witness had a vote at the start that the vote journal lacked.
    pub fn shows_lost_votes(&self) -> bool {
        *self.shows_lost_votes.lock()
    }

    /// The uptime until which a machine that may be paused can grant leases. It has `lost` so much time
    /// since the last call. From the first call on, the witness is also read while no vote waits.
    pub fn vouches_until(&self, lost: Duration) -> Duration {
        if !self.votes.with(|votes| votes.must_wait) {
            return Duration::MAX;
        }
        let mut reads = self.reads.lock();
        let reads = reads.get_or_insert_default();
        reads.charge(lost);
        reads.vouched_until()
    }

    fn begin_read(&self, votes: &mut Votes, now: Duration) -> u64 {
        votes.begun += u64::from(votes.must_wait);
        self.reads.lock().iter_mut().for_each(|reads| reads.note_ask(votes.begun, now));
        votes.begun
    }

    /// A lease takes every version that a quorum has fenced, and so every saved update.
    pub fn note_lease(&self) {
        if self.votes.with(|votes| std::mem::take(&mut votes.is_waived)) || self.is_empty() {
            *self.owes_lease_report.lock() = true;
        }
        if self.disk() != DiskState::Confirmed {
            self.disk.set(DiskState::Confirmed);
        }
    }

    /// Takes the warden's list of all that is wrong at the site.
    pub fn note_problems(&self, problems: &[Problem]) {
        let kinds = [ProblemKind::WitnessUnavailable, ProblemKind::WitnessUnfit];
        *self.problem.lock() = problems.iter().map(|it| it.kind).find(|it| kinds.contains(it));
    }

    /// Whether the disk has votes of which the witness has no record.
    pub fn is_empty(&self) -> bool {
        self.known.get() == Known::Never
    }

    /// The witness may be told of the disk's votes after all.
    pub(super) fn excuse(&self) {
        self.known.set(Known::Yes);
    }

    /// The disk has lost no vote, and has every version again. So it is what the witness took it for.
    pub(super) fn note_regained(&self) {
        let remembered = self.watermark.lock().as_ref().map(|it| it.disk);
        if self.disk() == DiskState::Old {
            self.disk.set(remembered.filter(|it| *it != DiskState::Old).unwrap_or_default());
        }
    }

    fn confirm(&self) {
        self.disk.update(|disk| {
            if *disk == DiskState::Unconfirmed {
                *disk = DiskState::Confirmed;
            }
        });
    }
}

impl VoteGate {
    /// Tells it, before it runs, what its warden has `recalled`, and that that answers each [`Report::Vote`].
    pub fn expect_witness(&self, recalled: Recalled) {
        let Recalled { watermark, is_unknown, is_lost, is_unwritten, is_waived } = recalled;
        watermark.into_iter().for_each(|it| self.note_watermark(it));
        self.witnessed.known.set(match (is_unknown, is_unwritten) {
            (true, _) if is_lost && !is_waived => Known::Never,
            (true, _) => Known::NotYet,
            (false, true) => Known::InMemory,
            (false, false) => Known::Yes,
        });
        self.witnessed.votes.update(|votes| (votes.must_wait, votes.is_waived) = (true, is_waived));
    }

    pub(super) fn note_watermark(&self, watermark: Watermark) {
        let is_own = watermark.identity == self.node.identity;
        let witnessed = &self.witnessed;
        if is_own && witnessed.disk() == DiskState::Unconfirmed {
            *witnessed.watermark.lock() = Some(watermark);
        }
    }

    /// Returns when the witness has a record of this incarnation, or may be given one. Rule: it has
    /// one before the first vote is flushed, so that no crash leaves votes beside an empty witness.
    pub(in crate::vote_gate) async fn known_to_witness(&self) {
        self.witnessed.known.until(|known| *known != Known::Never).await;
        if self.witnessed.known.get() != Known::Yes {
            self.wait_for_witness(JournalPlace::default()).await;
        }
    }

    /// Returns when the replica waits for nothing but its witness, and that is late.
    pub async fn closed_by_late_witness(&self) {
        self.checked().await;
        self.witnessed.known.until(|known| *known != Known::Never).await;
        self.witnessed.is_late.until(|is_late| *is_late).await;
    }

    /// Why the witness keeps this replica from voting, if it does. One that is away may yet show a record.
    pub(in crate::vote_gate) fn witness_objection(&self) -> Option<CannotVote> {
        let is_away = *self.witnessed.problem.lock() == Some(ProblemKind::WitnessUnavailable);
        match self.witnessed.is_empty() {
            true if !is_away => Some(CannotVote::WitnessEmpty),
            is_empty => (is_empty || self.is_witness_late()).then_some(CannotVote::WitnessLate),
        }
    }

    /// Returns when the vote that has been flushed at `place` may be sent.
    pub async fn wait_for_witness(&self, place: JournalPlace) {
        let number = self.ask_witness(place);
        self.witnessed.votes.until(|it| it.witnessed >= number && it.ended_in.is_none()).await;
    }

    /// Gives the round and the place of this run's last vote. An aborted stage may still flush another.
    /// Rule: that is neither sent nor told to the witness, or a rescue would find it missing.
    pub(crate) fn end_votes(&self) -> (Round, JournalPlace) {
        let end = |it: &mut Votes| (*it.ended_in.get_or_insert(self.journaled_view.get()), it.last);
        self.witnessed.votes.update(end)
    }

    /// Gives the number under which the warden will answer.
    fn ask_witness(&self, place: JournalPlace) -> u64 {
        self.witnessed.votes.update(|votes| {
            let now = (self.node.uptime)();
            if !votes.is_waiting() {
                votes.waiting_since = now;
            }
            if votes.ended_in.is_none() {
                votes.last = votes.last.max(place);
            }
            votes.awaited = self.witnessed.begin_read(votes, now);
            votes.awaited
        })
    }

    /// Has the warden read the witness, as for a vote. It ends this process if the machine was restored
    /// with its memory.
    pub(crate) fn recheck_witness(&self) {
        let number = self.ask_witness(JournalPlace::default());
        let until = (self.node.uptime)() + LATE_AFTER;
        self.witnessed.votes.with(|votes| votes.recheck = (number, until));
    }

    /// Not while a [recheck](Self::recheck_witness) is under way. A witness that fails has only a
    /// second, or its site would darken two other survivors.
    pub(crate) fn is_disk_confirmed(&self) -> bool {
        let Votes { recheck: (number, until), witnessed, .. } = self.witnessed.votes.get();
        self.witnessed.disk() == DiskState::Confirmed
            && (witnessed >= number || (self.node.uptime)() >= until)
    }

    /// Returns after a read of the witness that begins later, and shows nothing that this run lacks.
    pub(crate) async fn reread_witness(&self) {
        let number = self.witnessed.rereads.update(|(begun, _)| {
            *begun += 1;
            *begun
        });
        self.witnessed.rereads.until(|(_, done)| *done >= number).await;
    }

    /// All pledges that wait share one read. Never ends.
    pub(crate) async fn serve_rereads(&self, ctx: &impl Runtime) {
        let Witnessed { votes, rereads, .. } = &*self.witnessed;
        loop {
            let begun = rereads.wait(|(begun, done)| (begun > done).then_some(*begun)).await;
            let number = self.ask_witness(JournalPlace::default());
            votes.until(|votes| votes.witnessed >= number || votes.is_waived).await;
            rereads.update(|(_, done)| *done = begun);
            ctx.sleep(REREAD_PAUSE).await;
        }
    }

    /// Whether a [reread](Self::reread_witness) would wait in vain, or show nothing.
    pub(crate) fn has_witness_stopped(&self) -> bool {
        let is_unfit = *self.witnessed.problem.lock() == Some(ProblemKind::WitnessUnfit);
        !self.witnessed.votes.get().is_waived && (is_unfit || self.is_witness_late())
    }

    /// See [`septet_ledger::handover::Order::SendVote`].
    pub fn send_vote(&self, number: u64) {
        let now = (self.node.uptime)();
        self.witnessed.reads.lock().iter_mut().for_each(|reads| reads.note_answer(number));
        let since = self.witnessed.votes.update(|votes| {
            let is_new = number > votes.witnessed && votes.is_waiting();
            votes.witnessed = votes.witnessed.max(number);
            is_new.then(|| std::mem::replace(&mut votes.waiting_since, now))
        });
        since.inspect(|since| self.note_flush(Volume::Witness, now.saturating_sub(*since)));
    }

    fn is_witness_late(&self) -> bool {
        let votes = self.witnessed.votes.get();
        votes.is_waiting() && (self.node.uptime)() > votes.waiting_since + LATE_AFTER
    }

    /// Passes on an administrator's word that the disk was not restored. A witness outweighs that.
    pub fn confirm_disk(&self) {
        self.witnessed.confirm();
        self.witnessed.excuse();
        self.witnessed.votes.update(|votes| votes.is_waived = true);
    }

    /// To be called once it has loaded its version, and before it pledges or votes. It writes nothing.
    pub(crate) async fn compare_with_witness(
        &self,
        ctx: &impl Runtime,
        kept: Mark,
    ) -> anyhow::Result<()> {
        let witnessed = &self.witnessed;
        *witnessed.kept_round.lock() = (kept.epoch, kept.view);
        if witnessed.known.get() == Known::NotYet && self.has_votes(ctx, kept).await {
            tracing::warn!("its disk has votes of which its witness shows no record");
            // The administrator's word may have come meanwhile.
            witnessed.known.update(|known| {
                if *known == Known::NotYet {
                    *known = Known::Never;
                }
            });
        }
        // After a rollback, operators may put back the folders of the other history.
        witnessed.watermark.lock().take_if(|it| !self.chain.agrees_with(&it.stored));
        let Some(watermark) = witnessed.watermark.lock().clone() else { return Ok(()) };
        let (epoch, stored_epoch) = (watermark.round.0, self.chain.stored_epoch());
        let ends_of = async |epoch| match epoch < stored_epoch {
            true => Ok(Default::default()),
            false => StoredVotes::read(ctx, epoch)
                .await
                .map(|it| (it.last_view(), it.end_for(&watermark.last_vote))),
        };
        let (last_view, mut end) = ends_of(epoch).await?;
        if watermark.last_vote.epoch != epoch {
            (_, end) = ends_of(watermark.last_vote.epoch).await?;
        }
        let has_lost_votes =
            watermark.has_votes_beyond(stored_epoch, (epoch, last_view.unwrap_or(0)), end);
        *witnessed.shows_lost_votes.lock() = has_lost_votes;
        let stored = self.chain.stored.get().map(|it| SealedPauses::of(&it));
        let own = stored.as_ref().map(|it| it.seal.claim).unwrap_or_default();
        let theirs = watermark.stored.seal.claim;
        if has_lost_votes || theirs.height > own.height {
            tracing::warn!(theirs.height, own.height, "its witness remembers more than its disk");
            *witnessed.lost.lock() = Mark { epoch, view: watermark.round.1, height: theirs.height };
            witnessed.disk.set(DiskState::Old);
            self.rejoining.lock().is_contradicted = true;
        } else if stored.is_some_and(|it| watermark.confirms(&self.node.identity, &it)) {
            witnessed.confirm();
        }
        Ok(())
    }

    /// The `kept` mark may trail the vote journals, and outlasts them. One that cannot be read may have votes.
    async fn has_votes(&self, ctx: &impl Runtime, kept: Mark) -> bool {
        let (epoch, mut has_votes) = (self.chain.stored_epoch(), (kept.epoch, kept.view) != (0, 0));
        for epoch in [epoch, epoch + 1] {
            has_votes = has_votes
                || !StoredVotes::read(ctx, epoch).await.is_ok_and(|it| it.last_view().is_none());
        }
        has_votes
    }

    /// Reports nothing until the disk `is_compared` with the witness. Never ends.
    pub(crate) async fn report_watermarks(
        &self,
        ctx: &impl Runtime,
        is_compared: impl Fn() -> bool,
        report: &impl Fn(Report),
    ) {
        let (Witnessed { disk, votes, .. }, mut told) = (&*self.witnessed, None);
        let mut seen = Votes::default();
        for interval in 0.. {
            let before = disk.get();
            commonware_macros::select! {
                _ = votes.until(|now| now.begun != seen.begun) => {},
                _ = ctx.sleep(REPORT_INTERVAL) => {},
                _ = disk.until(|now| *now != before) => {},
            }
            let now = (self.node.uptime)();
            if self.witnessed.reads.lock().as_ref().is_some_and(|reads| reads.is_due(now)) {
                votes.with(|votes| self.witnessed.begin_read(votes, now));
            }
            // The count comes first, so that the watermark has all those votes.
            seen = votes.get();
            if self.is_witness_late() != self.witnessed.is_late.get() {
                self.witnessed.is_late.update(|is_late| *is_late = !*is_late);
            }
            let is_repeat = interval % REPEAT_INTERVALS == 0;
            if is_repeat && std::mem::take(&mut *self.witnessed.owes_lease_report.lock()) {
                report(Report::Leased);
            }
            if !is_compared() || self.witnessed.is_empty() {
                continue;
            }
            let Some(watermark) = self.watermark() else {
                // It has stored no version yet, but so it would seem after a restore to that time.
                if seen.is_waiting() {
                    report(Report::Vote(seen.begun, Vec::new()));
                }
                continue;
            };
            if seen.witnessed < seen.begun || is_repeat || told.as_ref() != Some(&watermark) {
                report(Report::Vote(seen.begun, encode(&watermark).into()));
                told = Some(watermark);
            }
        }
    }

    /// Rule: it is never below that of an earlier run, or an old disk would erase the evidence.
    fn watermark(&self) -> Option<Watermark> {
        // Read first, so that it is no later than the round in which the votes end meanwhile.
        let journaled = self.journaled_view.get();
        let journaled = self.witnessed.votes.get().ended_in.unwrap_or(journaled);
        let mut round = journaled.max(*self.witnessed.kept_round.lock());
        let mut stored = SealedPauses::of(&*self.chain.stored.get()?);
        let mut last_vote = self.witnessed.last_vote();
        if let Some(earlier) = self.witnessed.watermark.lock().clone() {
            (round, last_vote) = (round.max(earlier.round), last_vote.max(earlier.last_vote));
            stored = std::cmp::max_by_key(earlier.stored, stored, SealedPauses::height);
        }
        let (identity, disk) = (self.node.identity, self.witnessed.disk());
        Some(Watermark { identity, round, stored, disk, last_vote })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Clock, Runner, deterministic};
    use futures::FutureExt;
    use septet_ledger::testing::Log;

    /// Plays `scene` beside a replica that reports, and shows it the last report.
    fn with_reports(
        kept: Mark,
        scene: impl AsyncFnOnce(&deterministic::Context, &VoteGate, &dyn Fn() -> (u64, Watermark)),
    ) {
        let crate::Replica { gate, follower, .. } = crate::Replica::for_test(0);
        follower.stored.set(Some(Log::serving(1, 0).versions.pop().unwrap().0.into()));
        gate.expect_witness(Recalled::default());
        deterministic::Runner::default().start(|ctx| async move {
            gate.compare_with_witness(&ctx, kept).await.unwrap();
            let last = Mutex::new(None);
            let hear = |report| {
                let Report::Vote(number, bytes) = report else { unreachable!() };
                *last.lock() = Some((number, Watermark::decode(&bytes).unwrap()));
            };
            let take = || last.lock().take().unwrap();
            commonware_macros::select! {
                _ = gate.report_watermarks(&ctx, || true, &hear) => {},
                _ = scene(&ctx, &gate, &take) => {},
            }
        })
    }

    #[test]
    fn each_vote_is_reported_at_once_and_again_until_the_witness_has_it() {
        with_reports(Mark::default(), async |ctx, gate, last_report| {
            for number in 1..=3 {
                let place = JournalPlace { records: number as u32, ..Default::default() };
                gate.note_journaled((0, 9));
                let mut vote = Box::pin(gate.wait_for_witness(place));
                for pause_ms in [5, 100, 60_000] {
                    gate.send_vote(number - 1);
                    assert!((&mut vote).now_or_never().is_none());
                    ctx.sleep(Duration::from_millis(pause_ms)).await;
                    let (reported, watermark) = last_report();
                    assert_eq!((reported, watermark.last_vote), (number, place));
                }
                assert!((&mut vote).now_or_never().is_none());
                gate.send_vote(number);
                assert!(vote.now_or_never().is_some());
            }
        });
    }

    /// Bug 2037.
    #[test]
    fn a_witness_that_grants_depend_on_is_read_without_a_vote_and_vouches_only_while_it_answers() {
        with_reports(Mark::default(), async |ctx, gate, last_report| {
            let vouches = || gate.witnessed.vouches_until(Duration::ZERO) > (gate.node.uptime)();
            assert!(!vouches());
            ctx.sleep(2 * REPORT_INTERVAL).await;
            gate.send_vote(last_report().0);
            assert!(vouches());
            gate.witnessed.vouches_until(2 * LATE_AFTER);
            ctx.sleep(2 * REPORT_INTERVAL).await;
            assert!(!vouches() && gate.witnessed.waiting_since().is_none());
            gate.send_vote(last_report().0);
            assert!(vouches());
        });
    }

    /// Its machine is restored with its memory and its uptime here, and it has no outside clock.
    #[test]
    #[should_panic(expected = "it grants before its witness is read")]
    fn known_bug_2037_a_restore_that_no_clock_shows_ends_the_grants_at_once() {
        with_reports(Mark::default(), async |ctx, gate, last_report| {
            let vouches = || gate.witnessed.vouches_until(Duration::ZERO) > (gate.node.uptime)();
            assert!(!vouches());
            ctx.sleep(2 * REPORT_INTERVAL).await;
            gate.send_vote(last_report().0);
            assert!(!vouches(), "it grants before its witness is read");
        });
    }

    /// Bug 1120.
    #[test]
    fn a_vote_before_the_first_version_waits_until_the_witness_has_been_read() {
        let crate::Replica { gate, .. } = crate::Replica::for_test(0);
        gate.expect_witness(Recalled::default());
        deterministic::Runner::default().start(|ctx| async move {
            let mut vote = Box::pin(gate.wait_for_witness(JournalPlace::default()));
            assert!((&mut vote).now_or_never().is_none(), "it is sent at once");
            let answer = |report| {
                assert_eq!(report, Report::Vote(1, Vec::new()));
                gate.send_vote(1);
            };
            commonware_macros::select! {
                _ = gate.report_watermarks(&ctx, || true, &answer) => unreachable!("it never ends"),
                _ = ctx.sleep(Duration::from_secs(1)) => panic!("it is never sent"),
                _ = vote => {},
            }
        });
    }

    /// A power cut would otherwise leave its votes beside a witness that does not know it.
    #[test]
    fn nothing_is_voted_while_only_the_wardens_memory_knows_the_incarnation() {
        let crate::Replica { gate, .. } = crate::Replica::for_test(0);
        gate.expect_witness(Recalled { is_unwritten: true, ..Recalled::default() });
        let mut known = Box::pin(gate.known_to_witness());
        assert!((&mut known).now_or_never().is_none());
        gate.send_vote(1);
        assert!(known.now_or_never().is_some());
    }

    /// K1. An image from before the first start has no votes, and may be of any age.
    #[test]
    fn a_founder_whose_witness_has_lost_its_first_record_votes_only_on_its_administrators_word() {
        let crate::Replica { gate, .. } = crate::Replica::for_test(0);
        gate.expect_witness(Recalled { is_unknown: true, is_lost: true, ..Recalled::default() });
        let mut known = Box::pin(gate.known_to_witness());
        gate.send_vote(1);
        assert!((&mut known).now_or_never().is_none());
        assert_eq!(gate.witness_objection(), Some(CannotVote::WitnessEmpty));
        gate.confirm_disk();
        assert!(known.now_or_never().is_some());
    }

    #[test]
    fn a_new_witness_hears_of_the_votes_of_earlier_runs() {
        with_reports(Mark { epoch: 0, view: 9, height: 0 }, async |ctx, _, last_report| {
            ctx.sleep(Duration::from_millis(500)).await;
            assert_eq!(last_report().1.round, (0, 9));
        });
    }

    #[test]
    fn a_vote_that_is_flushed_after_the_end_of_the_log_is_neither_sent_nor_witnessed() {
        with_reports(Mark::default(), async |ctx, gate, last| {
            let place = |records| JournalPlace { file: 1, records, ..Default::default() };
            gate.note_journaled((0, 19));
            assert!(gate.wait_for_witness(place(5)).now_or_never().is_none());
            assert_eq!(gate.end_votes(), ((0, 19), place(5)));

            gate.note_journaled((0, 20));
            let mut late = std::pin::pin!(gate.wait_for_witness(place(7)));
            assert!(late.as_mut().now_or_never().is_none());
            ctx.sleep(2 * REPORT_INTERVAL).await;
            let (number, told) = last();
            assert_eq!((told.round, told.last_vote), ((0, 19), place(5)));
            gate.send_vote(number);
            assert!(late.now_or_never().is_none());
        });
    }
}
