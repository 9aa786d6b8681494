//! Slows a rush: hundreds of connections whose updates are all refused, as when registrars race for
//! names that are about to be dropped.
//!
//! Connections take turns at the threads that check signatures. When those fall behind, a turn
//! comes seldom, and a registrar with real work starves among the rest. An error would only make
//! them send again. So their updates are left unread for a while, which costs nothing.
//!
//! Rule: no thread is idle for that. Those that rest queue for a few seats, and a seat ends the rest.
//! So a rush takes the time that the others leave, and they wait behind only a few of it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use domain::base::iana::Rcode;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::listener::end_turn;

/// A connection is in the rush after so many refusals in a row.
const REFUSALS: u8 = 2;
/// Fewer connections cannot keep another from its turn for long.
const MIN_CONNECTIONS: usize = 256;
/// Threads that keep up give a connection its next turn within this time.
const USUAL_WAIT: Duration = Duration::from_millis(1);
/// So the others wait for about this small a part of what the rush does.
const REST_PER_WAIT: u32 = 64;
/// A client takes a longer silence for a dead connection.
const MAX_REST: Duration = Duration::from_secs(1);
/// So many at a time wait for a turn before their rest is over: enough to keep the threads busy.
const SEATS: usize = 16;

#[derive(Clone)]
pub struct Rush {
    /// Each connection in the rush holds a clone.
    members: Arc<()>,
    seats: Arc<Semaphore>,
}

impl Default for Rush {
    fn default() -> Self {
        Self { members: Arc::default(), seats: Arc::new(Semaphore::new(SEATS)) }
    }
}

/// One connection's part in it.
pub struct Standing {
    rush: Weak<()>,
    seats: Arc<Semaphore>,
    refusals: u8,
    place: Option<Arc<()>>,
}

impl Rush {
    pub fn standing(&self) -> Standing {
        let (rush, seats) = (Arc::downgrade(&self.members), self.seats.clone());
        Standing { rush, seats, refusals: 0, place: None }
    }
}

impl Standing {
    pub fn note(&mut self, verdict: Rcode) {
        match verdict {
            Rcode::SERVFAIL => {}
            Rcode::NOERROR => (self.refusals, self.place) = (0, None),
            _ if self.refusals + 1 < REFUSALS => self.refusals += 1,
            _ => self.place = self.rush.upgrade(),
        }
    }

    pub fn is_in_rush(&self) -> bool {
        self.place.as_ref().is_some_and(|place| Arc::strong_count(place) > MIN_CONNECTIONS)
    }

    /// Resolves when its next update may be taken, after it has `waited` for a turn. None if at once.
    pub fn pause(&self, waited: Duration) -> Option<BoxFuture<'static, ()>> {
        let rest = Some(self.rest(waited)).filter(|rest| !rest.is_zero())?;
        let seats = self.seats.clone();
        let seated = async move {
            let _seat = seats.acquire().await;
            end_turn().await
        };
        Some(timeout(rest, seated).map(drop).boxed())
    }

    /// The longest such pause.
    fn rest(&self, waited: Duration) -> Duration {
        match self.is_in_rush() {
            true => MAX_REST.min(waited.saturating_sub(USUAL_WAIT) * REST_PER_WAIT),
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Instant;

    use bytes::Bytes;

    use super::*;
    use crate::intake::{Intake, Updates, Verdict};

    /// Takes the time of a signature check, and refuses.
    struct Refuser;

    impl Updates for Refuser {
        fn submit(&self, _: Bytes) -> BoxFuture<'static, Verdict> {
            let began = Instant::now();
            while began.elapsed() < Duration::from_micros(50) {}
            let refused = Verdict { rcode: Rcode::YXDOMAIN, reason: None, option: None };
            end_turn().map(|()| refused).boxed()
        }
    }

    /// On one thread, 400 connections have so many `attempts` each, which all come at once.
    fn race(rush: &Rush, attempts: usize) {
        let update = b"\0\0\x28\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01";
        let [open, sleeps] = [400 * attempts, 0].map(|it| Arc::new(AtomicUsize::new(it)));
        let (is_open, slept) = (open.clone(), sleeps.clone());
        let on_park = move || _ = slept.fetch_add(is_open.load(Relaxed).min(1), Relaxed);
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().on_thread_park(on_park).build().unwrap();
        let racer = |_| {
            let (intake, clerk) = Intake::new(Arc::new(Refuser), Default::default());
            (0..attempts).for_each(|_| assert!(intake.offer(update, [0; 4].into(), ())));
            let open = open.clone();
            runtime.spawn(clerk.in_rush(rush).run(move |(), _| _ = open.fetch_sub(1, Relaxed)))
        };
        // Tasks that are spawned from outside the runtime would start only a few at a time.
        let (began, racers) = (Instant::now(), (0..400).map(racer));
        runtime
            .block_on(async { futures::future::try_join_all(Vec::from_iter(racers)).await })
            .unwrap();
        let (sleeps, time) = (sleeps.load(Relaxed), began.elapsed());
        assert!(sleeps == 0, "the thread slept while attempts waited, and they took {time:?}");
    }

    #[test]
    fn no_attempt_in_a_race_of_400_waits_while_the_thread_has_nothing_to_do() {
        race(&Rush::default(), 10);
    }

    /// A source that keeps many connections busy has a long wait for each one's turn.
    #[test]
    #[should_panic(expected = "the thread slept while attempts waited")]
    fn known_bug_56_racers_rest_in_vain_while_connections_whose_turns_come_seldom_have_all_seats() {
        let rush = Rush::default();
        let _hostile = rush.seats.try_acquire_many(SEATS as u32).unwrap();
        race(&rush, 4);
    }

    #[tokio::test]
    async fn a_connection_outside_the_rush_waits_behind_few_of_it() {
        let rush = Rush::default();
        let turns = Arc::new(AtomicUsize::new(0));
        for _ in 0..2_000 {
            let (mut standing, turns) = (rush.standing(), turns.clone());
            (0..REFUSALS).for_each(|_| standing.note(Rcode::YXDOMAIN));
            tokio::spawn(async move {
                while let Some(pause) = standing.pause(MAX_REST) {
                    pause.await;
                    turns.fetch_add(1, Relaxed);
                }
            });
        }
        let other = async move {
            let mut waits = Vec::new();
            for _ in 0..100 {
                end_turn().await;
                waits.push(turns.swap(0, Relaxed));
            }
            waits.sort();
            waits
        };
        // Some may be long, since a rest also ends with time.
        let waits = tokio::spawn(other).await.unwrap();
        assert!(waits[90] <= SEATS, "{waits:?}");
    }

    #[test]
    fn only_the_refused_rest_and_only_when_they_are_many_and_the_threads_behind() {
        let (rush, long) = (Rush::default(), Duration::from_millis(5));
        let refused = |times| {
            let mut standing = rush.standing();
            (0..times).for_each(|_| standing.note(Rcode::YXDOMAIN));
            standing
        };
        let mut many: Vec<_> = (1..MIN_CONNECTIONS).map(|_| refused(REFUSALS)).collect();
        assert!(many[0].rest(long).is_zero());
        many.push(refused(REFUSALS));
        assert!(many[0].rest(long) > long && many[0].rest(USUAL_WAIT).is_zero());
        assert_eq!(many[0].rest(Duration::from_secs(60)), MAX_REST);
        assert!(refused(REFUSALS - 1).rest(long).is_zero());

        many[0].note(Rcode::NOERROR);
        assert!(many.iter().all(|standing| standing.rest(long).is_zero()));
    }
}
