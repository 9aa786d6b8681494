//! Holds a vote back while the site's witness on disk would vouch for an old snapshot (journal/witness.md).
//!
//! The witness accepts every copy of the disk from the moment at which the round in its file was first
//! flushed. In a busy cluster that is at most half a second ago, and after a standstill or a restart it is
//! long ago.
//!
//! Rule: a vote is sent only if the file has its round, or one that was first flushed under a second ago.
//! A witness that fails, or keeps a vote waiting for too long, counts as none until it has caught up.

use commonware_macros::select;
use commonware_runtime::Clock;
use septet_follower::runtime::Watched;
use septet_protocol::wire::Round;
use std::{collections::VecDeque, time::Duration};

const MAX_LAG: Duration = Duration::from_secs(1);
/// Updates must still be saved in 2 s if the witnesses of all sites begin to hang together.
const PATIENCE: Duration = Duration::from_millis(500);
/// A witness that is always slow holds up one vote in this time.
const REST: Duration = Duration::from_secs(10);

/// How far the witness's file trails the vote journal. All times are uptimes.
#[derive(Default)]
pub struct WitnessLag(Watched<State>);

#[derive(Default)]
struct State {
    /// The round in the file. None if the site has no witness on disk that works.
    written: Option<Round>,
    /// When it kept a vote waiting for too long, unless it has had its rest and caught up since.
    given_up_at: Option<Duration>,
    /// The rounds of the last second, each with the time until which it is recent. The latest is always kept.
    flushes: VecDeque<(Round, Duration)>,
    /// A vote has begun to wait, and the warden has not been told.
    is_urgent: bool,
}

impl State {
    fn lags(&self, now: Duration) -> bool {
        let is_written = |it: &&(Round, Duration)| self.written.is_none_or(|round| it.0 <= round);
        self.flushes.back().is_some_and(|latest| !is_written(&latest))
            && self.flushes.iter().rfind(is_written).is_none_or(|it| now >= it.1)
    }
}

impl WitnessLag {
    /// The vote journal has been flushed with something of `round`.
    pub fn note_flush(&self, round: Round, now: Duration) {
        self.0.with(|State { flushes, .. }| {
            if flushes.back().is_none_or(|latest| latest.0 < round) {
                while flushes.pop_front_if(|it| now >= it.1).is_some() {}
                flushes.push_back((round, now + MAX_LAG));
            }
        });
    }

    /// The journal of `epoch` has been opened, which flushes what an earlier run has left in it. That is
    /// not recent, since each snapshot of the stopped site has it too.
    pub fn note_opened(&self, epoch: u64) {
        self.0.with(|State { flushes, .. }| {
            flushes.iter_mut().filter(|it| it.0.0 == epoch).for_each(|it| it.1 = Duration::ZERO);
        });
    }

    /// See [`septet_ledger::handover::Order::Witnessed`].
    pub fn note_written(&self, round: Option<Round>, now: Duration) {
        self.0.update(|state| {
            state.written = round;
            state.given_up_at = state.given_up_at.filter(|at| now < *at + REST || state.lags(now));
        });
    }

    /// Returns when a vote that was flushed at `now` may be sent.
    pub async fn admit_vote(&self, clock: &impl Clock, now: Duration) {
        if self.0.with(|state| state.given_up_at.is_some() || !state.lags(now)) {
            return;
        }
        self.0.update(|state| state.is_urgent = true);
        select! {
            _ = self.0.until(|state| !state.lags(now)) => {},
            _ = clock.sleep(PATIENCE) => {
                tracing::warn!("it votes without its witness, which does not respond");
                self.0.with(|state| state.given_up_at = Some(now));
            },
        }
    }

    /// Returns once for each vote that has to wait.
    pub async fn vote_waits(&self) {
        self.0.wait(|state| std::mem::take(&mut state.is_urgent).then_some(())).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, deterministic};
    use futures::FutureExt;

    const fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// Its file has view 9, which was flushed at the start.
    fn at_view_nine() -> WitnessLag {
        let lag = WitnessLag::default();
        lag.note_flush((0, 9), ms(0));
        lag.note_written(Some((0, 9)), ms(400));
        lag
    }

    fn is_sent_at_once(lag: &WitnessLag, ctx: &impl Clock, view: u64, at_ms: u64) -> bool {
        lag.note_flush((0, view), ms(at_ms));
        lag.admit_vote(ctx, ms(at_ms)).now_or_never().is_some()
    }

    #[test]
    fn a_vote_waits_only_while_the_file_is_over_a_second_behind() {
        deterministic::Runner::default().start(|ctx| async move {
            let lag = at_view_nine();
            assert!(is_sent_at_once(&lag, &ctx, 10, 900));
            assert!(!is_sent_at_once(&lag, &ctx, 11, 60_000));
            let mut vote = Box::pin(lag.admit_vote(&ctx, ms(60_000)));
            for (view, is_sent) in [(9, false), (10, false), (11, true)] {
                lag.note_written(Some((0, view)), ms(60_010));
                assert_eq!((&mut vote).now_or_never().is_some(), is_sent);
            }
            assert!(is_sent_at_once(&lag, &ctx, 12, 60_100));
            lag.note_written(None, ms(60_200));
            assert!(is_sent_at_once(&lag, &ctx, 13, 90_000));
        });
    }

    #[test]
    fn the_first_vote_after_a_restart_waits_and_that_of_a_new_epoch_does_not() {
        deterministic::Runner::default().start(|ctx| async move {
            let lag = at_view_nine();
            lag.note_opened(0);
            assert!(!is_sent_at_once(&lag, &ctx, 10, 500), "the file vouches for an old disk");
            lag.note_written(Some((0, 10)), ms(510));
            lag.note_opened(1);
            lag.note_flush((1, 1), ms(600));
            assert!(lag.admit_vote(&ctx, ms(600)).now_or_never().is_some());
        });
    }

    #[test]
    fn a_witness_that_hangs_holds_up_one_vote_until_it_has_caught_up() {
        deterministic::Runner::default().start(|ctx| async move {
            let lag = at_view_nine();
            assert!(!is_sent_at_once(&lag, &ctx, 10, 2_000));
            lag.admit_vote(&ctx, ms(2_000)).await;
            assert!(is_sent_at_once(&lag, &ctx, 11, 4_000));
            lag.note_written(Some((0, 10)), ms(4_100));
            assert!(is_sent_at_once(&lag, &ctx, 12, 4_200));
            lag.note_written(Some((0, 11)), ms(4_300));
            assert!(is_sent_at_once(&lag, &ctx, 13, 9_000));
            lag.note_written(Some((0, 13)), ms(12_000));
            assert!(!is_sent_at_once(&lag, &ctx, 14, 12_100));
        });
    }

    #[test]
    #[should_panic(expected = "the file still vouches")]
    fn known_bug_402_a_late_second_vote_in_one_view_waits_too() {
        deterministic::Runner::default().start(|ctx| async move {
            assert!(!is_sent_at_once(&at_view_nine(), &ctx, 9, 60_000), "the file still vouches");
        });
    }
}
