//! How many of one registrar's updates a [`Client`](crate::Client) may have at the sites together.
//!
//! There is no limit until the sites have no room for one. Turning updates away takes time from saving
//! them, and full sites each take different ones. So the rest then wait here, where they cost nothing.
//! Each update that is turned away gives up its *permit* for good, which leaves as many as the sites
//! have taken. Outcomes slowly bring new ones. See `journal/bug-392-overload.md`.

use crate::link::Backoff;
use septet_zone::Name;
use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep, timeout_at},
};

/// Full sites take one update of each registrar, and no second if thousands have one waiting.
const MIN_PERMITS: usize = 1;
const MAX_PERMITS: usize = 1 << 24;
/// So about one of so many updates is turned away in a lasting overload.
const OUTCOMES_PER_PERMIT: usize = 32;
/// When none has been for this long, each outcome brings a permit.
const CALM_AFTER: Duration = Duration::from_secs(3);
/// An update that is sent just before it is given up takes room in vain. So for this long before, or
/// for a third of its time, it gets only a permit that no other waits for. The same holds for twice as long
/// as the last update took, up to two thirds of its time.
const LAST_PHASE: Duration = Duration::from_secs(3);
/// It then looks for one so many times.
const LAST_LOOKS: u32 = 4;
/// With so many signers, those without an open update are forgotten. A stranger can invent them.
const MAX_IDLE_SIGNERS: usize = 256;

/// One for each signer, since sites turn away only the registrars that have much waiting.
#[derive(Default)]
pub(crate) struct BySigner {
    all: Mutex<HashMap<Name, Arc<Congestion>>>,
    is_unlimited: bool,
}

impl BySigner {
    /// Gives each update a window of its own, so that none waits for another.
    pub fn unlimited() -> Self {
        Self { is_unlimited: true, ..Self::default() }
    }

    pub fn get(&self, signer: &Name) -> Arc<Congestion> {
        if self.is_unlimited {
            return Congestion::new().into();
        }
        let mut all = self.all.lock().unwrap_or_else(PoisonError::into_inner);
        if all.len() >= MAX_IDLE_SIGNERS.max(all.capacity()) {
            all.retain(|_, it| Arc::strong_count(it) > 1);
            all.reserve(MAX_IDLE_SIGNERS);
        }
        all.entry(signer.clone()).or_insert_with(|| Congestion::new().into()).clone()
    }
}

pub(crate) struct Congestion {
    free: Semaphore,
    state: Mutex<State>,
}

struct State {
    /// Free or not.
    permits: usize,
    outcomes: usize,
    calm_at: Instant,
    /// From when the last update was sent until it got its outcome or was given up.
    took: Duration,
    /// It grows while even the last permit's updates are turned away.
    backoff: Backoff,
}

pub(crate) type Permit<'a> = SemaphorePermit<'a>;

impl Congestion {
    fn new() -> Self {
        let state = State {
            permits: MAX_PERMITS,
            outcomes: 0,
            calm_at: Instant::now(),
            took: Duration::ZERO,
            backoff: Backoff::default(),
        };
        Self { free: Semaphore::new(MAX_PERMITS), state: state.into() }
    }

    /// Waits until an update may be sent, which will be given up at `deadline`. That may be never.
    pub async fn permit(&self, deadline: Instant) -> Permit<'_> {
        if let Ok(permit) = self.free.try_acquire() {
            return permit;
        }
        let time = deadline - Instant::now();
        let last_phase = LAST_PHASE.min(time / 3);
        if let Ok(Ok(permit)) = timeout_at(deadline - last_phase, self.free.acquire()).await
            && Instant::now() + (2 * self.state().took).min(2 * time / 3) <= deadline
        {
            return permit;
        }
        loop {
            if let Ok(permit) = self.free.try_acquire() {
                return permit;
            }
            sleep(last_phase / LAST_LOOKS).await;
        }
    }

    /// The same for an update that was turned away. Holding on to a `kept` permit lets the sites rest too.
    pub async fn next_permit(&self, kept: Option<Permit<'_>>, deadline: Instant) -> Permit<'_> {
        let pause = match kept {
            Some(_) => self.state().backoff.next_pause(),
            None => Backoff::default().next_pause(),
        };
        sleep(pause).await;
        drop(kept);
        self.permit(deadline).await
    }

    /// The sites have had no room for an update. Gives its permit back if that is the last.
    pub fn note_turned_away<'a>(&self, permit: Permit<'a>) -> Option<Permit<'a>> {
        let mut state = self.state();
        state.calm_at = Instant::now() + CALM_AFTER;
        state.permits -= self.free.forget_permits(state.permits - MIN_PERMITS);
        if state.permits == MIN_PERMITS {
            return Some(permit);
        }
        state.permits -= 1;
        permit.forget();
        None
    }

    /// An update that was sent has ended after this time, in whichever way.
    pub fn note_end(&self, took: Duration) {
        self.state().took = took;
    }

    pub fn note_outcome(&self) {
        let mut state = self.state();
        (state.outcomes, state.backoff) = (state.outcomes + 1, Backoff::default());
        if state.permits < MAX_PERMITS
            && (state.outcomes.is_multiple_of(OUTCOMES_PER_PERMIT)
                || state.calm_at <= Instant::now())
        {
            state.permits += 1;
            self.free.add_permits(1);
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[tokio::test]
    async fn a_permit_goes_to_the_oldest_update_that_has_time_for_its_outcome() {
        for (took_ms, is_for_older) in [(0, true), (2_000, false)] {
            let congestion = Congestion::new();
            let in_time = |ms| Instant::now() + Duration::from_millis(ms);
            congestion.note_turned_away(congestion.permit(in_time(0)).await);
            congestion.note_end(Duration::from_millis(took_ms));
            let taken = congestion.permit(in_time(0)).await;
            let [mut older, mut newer] =
                [3_000, 60_000].map(|ms| Box::pin(congestion.permit(in_time(ms))));
            assert!(
                older.as_mut().now_or_never().is_none() && newer.as_mut().now_or_never().is_none()
            );
            sleep(Duration::from_millis(1_050)).await;
            drop(taken);
            let got = [older, newer].map(FutureExt::now_or_never);
            assert_eq!(got.each_ref().map(Option::is_some), [is_for_older, !is_for_older]);
        }
    }
}
