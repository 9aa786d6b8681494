//! Makes the runtime run the tasks of connections in the order that a [`FairQueue`] gives.
//!
//! The runtime runs its tasks first come, first served, so thousands of busy connections would make
//! every other wait for all of them. Here a task that is woken waits in its source's queue, and the
//! runtime is given only a few at a time. A *turn* lasts until a task has nothing to do or gives way,
//! and its source is charged the CPU time that it took. So handshakes, proofs and signature checks
//! need no rules of their own.

use std::cell::Cell;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use tokio::task::JoinSet;

use super::fair_queue::FairQueue;
use super::stopwatch::Stopwatch;

/// A task that has more to do ends its turn after about this long.
const TURN: Duration = Duration::from_micros(200);
/// A turn that seems longer has most likely had interrupts or the hypervisor counted in. During a
/// flood it would take its source seconds to work that off.
const MAX_CHARGE: Duration = Duration::from_micros(500);
/// While others wait, a [rush](crate::rush) gets one of so many turns.
const TURNS_PER_RUSH: u8 = 3;

thread_local! {
    /// The task that has just run wants its next turn as one of the rush.
    static JOINS_RUSH: Cell<bool> = const { Cell::new(false) };
    /// It has asked for its turn to end.
    static GIVES_WAY: Cell<bool> = const { Cell::new(false) };
    static TURN_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Lets the other tasks run. Tokio's `yield_now` would wait for dozens of their turns.
pub async fn end_turn() {
    let mut has_ended = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_ended, true) {
            return Poll::Ready(());
        }
        GIVES_WAY.set(true);
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

/// As [`end_turn`], but the task then waits in the queue of the rush.
pub async fn end_turn_in_rush() {
    JOINS_RUSH.set(true);
    end_turn().await
}

/// For a loop that may always find more to do.
pub async fn end_turn_if_long() {
    if TURN_BEGAN.get().is_some_and(|began| began.elapsed() >= TURN) {
        end_turn().await;
    }
}

/// The queues of one listener, and how many more tasks the runtime may be given.
pub struct Turns(Mutex<(Queues, usize)>);

struct Queues {
    /// The usual one, and then that of the rush. Each has its own accounts of the sources.
    fair: [FairQueue<Arc<Task>>; 2],
    count: u8,
}

/// Of which queue and which of its classes a turn is.
type Kind = (usize, usize);

impl Queues {
    fn push(&mut self, task: &Arc<Task>, is_in_rush: bool) {
        self.fair[usize::from(is_in_rush)].push(task.source, task.is_listed, task.clone());
    }

    fn pop(&mut self) -> Option<(Arc<Task>, Kind)> {
        let first = usize::from(self.count == 0);
        let pop = |queue: usize| self.fair[queue].pop().map(|(task, class)| (task, (queue, class)));
        let next = [first, first ^ 1].into_iter().find_map(pop)?;
        self.count = (self.count + 1) % TURNS_PER_RUSH;
        Some(next)
    }
}

/// It stands in for the runtime's waker, so that a task that is woken waits for its turn.
struct Task {
    turns: Arc<Turns>,
    source: IpAddr,
    is_listed: bool,
    /// With the runtime's waker. Locked after [`Turns`], if both are.
    state: Mutex<(State, Option<Waker>)>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Asleep,
    Queued,
    /// The runtime has been told to poll it, for a turn of this kind.
    Called(Kind),
    Running {
        was_woken: bool,
    },
    Ended,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Turns {
    pub fn new(running_tasks: usize) -> Arc<Self> {
        let queues = Queues { fair: [FairQueue::new(), FairQueue::new()], count: 0 };
        Arc::new(Self(Mutex::new((queues, running_tasks))))
    }

    /// Must be the whole of a task of the runtime.
    pub fn run<F: Future>(
        self: &Arc<Self>,
        source: IpAddr,
        is_listed: bool,
        work: F,
    ) -> InTurns<F> {
        let state = Mutex::new((State::Asleep, None));
        let task = Arc::new(Task { turns: self.clone(), source, is_listed, state });
        InTurns { waker: task.clone().into(), task, work: Box::pin(work) }
    }

    /// Runs `work` in the turns of the task that awaits it. If it joins a rush it gets a task of its
    /// own, so that the rest of the first one does not wait in that queue too.
    pub async fn run_part<F>(self: &Arc<Self>, source: IpAddr, is_listed: bool, work: F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let mut work = Box::pin(work);
        let joins_rush = poll_fn(|context| match work.as_mut().poll(context) {
            Poll::Pending if JOINS_RUSH.take() => Poll::Ready(true),
            poll => poll.map(|()| false),
        });
        if joins_rush.await {
            JoinSet::from_iter([self.run(source, is_listed, work)]).join_next().await;
        }
    }

    /// `source` has brought a registrar's update.
    pub fn credit(&self, source: IpAddr) {
        lock(&self.0).0.fair[0].credit(source);
    }

    /// Makes a change that frees one turn or queues one task, and so calls one task at most.
    fn change(&self, change: impl FnOnce(&mut Queues, &mut usize)) {
        let mut guard = lock(&self.0);
        let (queues, free) = &mut *guard;
        change(queues, free);
        while *free > 0
            && let Some((task, kind)) = queues.pop()
        {
            let mut state = lock(&task.state);
            if let (State::Queued, Some(waker)) = state.clone() {
                (state.0, *free) = (State::Called(kind), *free - 1);
                drop((state, guard));
                return waker.wake();
            }
        }
    }
}

impl Task {
    /// Whether it has been woken since it was last polled. The caller must then poll it again.
    fn take_wake(&self) -> bool {
        let before =
            std::mem::replace(&mut lock(&self.state).0, State::Running { was_woken: false });
        before == State::Running { was_woken: true }
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        let mut state = lock(&self.state);
        match state.0 {
            State::Asleep => state.0 = State::Queued,
            State::Running { .. } => return state.0 = State::Running { was_woken: true },
            State::Queued | State::Called(_) | State::Ended => return,
        }
        drop(state);
        self.turns.change(|queues, _| queues.push(&self, false));
    }
}

/// A future that is polled only in the turns of its source.
pub struct InTurns<F> {
    task: Arc<Task>,
    waker: Waker,
    work: Pin<Box<F>>,
}

impl<F: Future> Future for InTurns<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        let Self { task, waker, work } = &mut *self;
        let mut state = lock(&task.state);
        let State::Called((queue, class)) = state.0 else {
            state.1 = Some(context.waker().clone());
            drop(state);
            waker.wake_by_ref();
            return Poll::Pending;
        };
        state.0 = State::Running { was_woken: false };
        drop(state);

        let watch = Stopwatch::start();
        JOINS_RUSH.set(false);
        GIVES_WAY.set(false);
        TURN_BEGAN.set(Some(watch.began));
        // The parts of a task wake each other, and that needs no new turn.
        let outcome = loop {
            let outcome = work.as_mut().poll(&mut Context::from_waker(waker));
            let is_over = outcome.is_ready() || GIVES_WAY.get() || watch.began.elapsed() >= TURN;
            if is_over || !task.take_wake() {
                break outcome;
            }
        };
        let time = watch.stop().min(MAX_CHARGE);
        task.turns.change(|queues, free| {
            queues.fair[queue].charge(task.source, class, time);
            *free += 1;
            let state = &mut lock(&task.state).0;
            let has_more = outcome.is_pending() && *state == State::Running { was_woken: true };
            *state = if has_more { State::Queued } else { State::Asleep };
            if has_more {
                queues.push(task, JOINS_RUSH.get());
            }
        });
        outcome
    }
}

impl<F> Drop for InTurns<F> {
    /// A task that is aborted, or panics, gives back the turn that it has.
    fn drop(&mut self) {
        let (state, _) = std::mem::replace(&mut *lock(&self.task.state), (State::Ended, None));
        if matches!(state, State::Called(_) | State::Running { .. }) {
            self.task.turns.change(|_, free| *free += 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn the_parts_of_a_task_share_a_turn_until_one_joins_a_rush() {
        let (turns, source) = (Turns::new(1), IpAddr::from([0; 4]));
        let (sender, receiver) = oneshot::channel();
        let (report, seen) = oneshot::channel();
        let part = async move {
            let (task, turn) = receiver.await.unwrap();
            let shared_the_turn = turn == TURN_BEGAN.get();
            end_turn_in_rush().await;
            report.send([shared_the_turn, task == tokio::task::id()]).unwrap();
        };
        let rest = async move { sender.send((tokio::task::id(), TURN_BEGAN.get())).unwrap() };
        let inner = turns.clone();
        let both = async move { futures::join!(inner.run_part(source, false, part), rest) };
        tokio::spawn(turns.run(source, false, both)).await.unwrap();
        assert_eq!(seen.await, Ok([true, false]));
    }
}
