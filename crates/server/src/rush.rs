//! Slows a rush: hundreds of connections whose updates are all refused, as when registrars race for
//! names that are about to be dropped.
//!
//! Connections take turns at the threads that check signatures. When those fall behind, a turn
//! comes seldom, and a registrar with real work starves among the rest. An error would only make
//! them send again. So their updates are left unread for a while, which costs nothing.
//!
//! Rule: the rush has [a fair queue of its own](crate::listener::end_turn_in_rush), which gets
//! every third turn, and all that the others leave.

use std::sync::{Arc, Weak};

use domain::base::iana::Rcode;

/// A connection is in the rush after so many refusals in a row.
const REFUSALS: u8 = 2;
/// Fewer connections cannot keep another from its turn for long.
const MIN_CONNECTIONS: usize = 256;

/// Each connection in the rush holds a clone.
#[derive(Clone, Default)]
pub struct Rush(Arc<()>);

/// One connection's part in it.
pub struct ThrottleState {
    rush: Weak<()>,
    refusals: u8,
    place: Option<Arc<()>>,
}

impl Rush {
    pub fn standing(&self) -> ThrottleState {
        ThrottleState { rush: Arc::downgrade(&self.0), refusals: 0, place: None }
    }
}

impl ThrottleState {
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
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::{Duration, Instant};

    use bytes::Bytes;
    use futures::FutureExt;
    use futures::future::BoxFuture;

    use super::*;
    use crate::intake::Intake;
    use crate::listener::{Turns, end_turn};
    use crate::{Updates, Verdict};

    /// Takes the time of a signature check, and refuses.
    struct Refuser;

    impl Updates for Refuser {
        fn submit(&self, _: Bytes) -> BoxFuture<'static, Verdict> {
            let began = Instant::now();
            while began.elapsed() < Duration::from_micros(50) {}
            let refused = Verdict::of(Rcode::YXDOMAIN);
            end_turn().map(|()| refused).boxed()
        }
    }

    /// A connection with so many `attempts`, which all come at once.
    fn racer<Done: Fn() + Send + 'static>(
        rush: &Rush,
        turns: &Arc<Turns>,
        source: u32,
        attempts: usize,
        done: Done,
    ) -> impl Future<Output = ()> + use<Done> {
        let update = b"\0\0\x28\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01";
        let (intake, clerk) = Intake::new(Arc::new(Refuser), Default::default());
        (0..attempts).for_each(|_| assert!(intake.offer(update, [0; 4].into(), ())));
        turns.run(source.to_be_bytes().into(), false, clerk.in_rush(rush).run(move |(), _| done()))
    }

    /// On one thread, 400 sources have so many `attempts` each. One more source has `hostile`
    /// connections in the rush, and as many that keep busy outside it. Gives the turns of those.
    fn race(attempts: usize, hostile: usize) -> usize {
        let (rush, turns) = (Rush::default(), Turns::new(1));
        let [open, sleeps, taken] = [400 * attempts, 0, 0].map(|it| Arc::new(AtomicUsize::new(it)));
        let (is_open, slept) = (open.clone(), sleeps.clone());
        let on_park = move || _ = slept.fetch_add(is_open.load(Relaxed).min(1), Relaxed);
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().on_thread_park(on_park).build().unwrap();
        let racers = async {
            for _ in 0..hostile {
                let taken = taken.clone();
                let take = move || _ = taken.fetch_add(1, Relaxed);
                tokio::spawn(racer(&rush, &turns, 0, 40, take.clone()));
                tokio::spawn(turns.run([0; 4].into(), false, async move {
                    loop {
                        take();
                        Refuser.submit(Bytes::new()).await;
                    }
                }));
            }
            while taken.load(Relaxed) < 12 * hostile {
                tokio::task::yield_now().await;
            }
            taken.store(0, Relaxed);
            let start = |source| {
                let open = open.clone();
                let done = move || _ = open.fetch_sub(1, Relaxed);
                tokio::spawn(racer(&rush, &turns, source, attempts, done))
            };
            futures::future::try_join_all(Vec::from_iter((1..=400).map(start))).await
        };
        let began = Instant::now();
        runtime.block_on(racers).unwrap();
        let (sleeps, time) = (sleeps.load(Relaxed), began.elapsed());
        assert!(sleeps == 0, "the thread slept while attempts waited, and they took {time:?}");
        taken.load(Relaxed)
    }

    #[test]
    fn no_attempt_in_a_race_of_400_waits_while_the_thread_has_nothing_to_do() {
        race(10, 0);
    }

    /// A source that keeps many connections busy has a long wait for each one's turn.
    #[test]
    fn racers_get_their_turns_beside_connections_whose_turns_come_seldom() {
        let turns = race(10, 300);
        assert!(turns < 3 * 400 * 10, "one source has had {turns} turns during the race");
    }

    #[tokio::test]
    async fn a_connection_outside_the_rush_waits_behind_few_of_it() {
        expect_short_waits(0).await;
    }

    /// In one fair queue with the racers, it would wait for all of them after each turn.
    #[tokio::test]
    async fn a_connection_with_real_work_waits_behind_few_of_the_rush() {
        expect_short_waits(4).await;
    }

    /// For a connection that checks so many `signatures` in each turn, beside 2,000 racers.
    async fn expect_short_waits(signatures: usize) {
        let (rush, turns, attempts) =
            (Rush::default(), Turns::new(1), Arc::new(AtomicUsize::new(0)));
        for source in 1..=2_000 {
            let attempts = attempts.clone();
            let count = move || _ = attempts.fetch_add(1, Relaxed);
            tokio::spawn(racer(&rush, &turns, source, 8, count));
        }
        while attempts.load(Relaxed) < 2_000 * (usize::from(REFUSALS) + 2) {
            tokio::task::yield_now().await;
        }
        let other = async move {
            let mut waits = Vec::new();
            for _ in 0..100 {
                (0..signatures).for_each(|_| drop(Refuser.submit(Bytes::new())));
                end_turn().await;
                waits.push(attempts.swap(0, Relaxed));
            }
            waits
        };
        let waits = tokio::spawn(turns.run([0; 4].into(), false, other)).await.unwrap();
        assert!(waits[1..].iter().all(|wait| *wait <= 16), "{waits:?}");
    }

    #[test]
    fn only_the_refused_are_in_a_rush_and_only_when_they_are_many() {
        let rush = Rush::default();
        let refused = |times| {
            let mut standing = rush.standing();
            (0..times).for_each(|_| standing.note(Rcode::YXDOMAIN));
            standing
        };
        let mut many: Vec<_> = (1..MIN_CONNECTIONS).map(|_| refused(REFUSALS)).collect();
        assert!(!many[0].is_in_rush());
        many.push(refused(REFUSALS));
        assert!(many[0].is_in_rush() && !refused(REFUSALS - 1).is_in_rush());

        many[0].note(Rcode::NOERROR);
        assert!(many.iter().all(|standing| !standing.is_in_rush()));
    }
}
