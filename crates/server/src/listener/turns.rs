//! Runs the tasks of connections in the order that a [`FairQueue`] gives.
//!
//! The runtime runs its tasks first come, first served, so thousands of busy connections would make
//! every other wait for all of them. Here a task that is woken waits in its source's queue, from which
//! a *runner* takes it. A *turn* lasts until a task has nothing to do or gives way, and its source is
//! charged the CPU time that it took. So handshakes, proofs and signature checks need no rules of
//! their own.
//!
//! Waking a thread costs more than most turns do. So there is one runner, a task of the runtime, and
//! other threads join it only while it cannot keep up.

use std::cell::Cell;
use std::future::poll_fn;
use std::net::IpAddr;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::{coop, yield_now};

use super::fair_queue::FairQueue;
use super::footprint::Footprint;
use super::stopwatch::Stopwatch;

/// A task that has more to do ends its turn after about this long.
const TURN: Duration = Duration::from_micros(200);
/// A turn that seems longer has most likely had interrupts or the hypervisor counted in. During a
/// flood it would take its source seconds to work that off.
const MAX_CHARGE: Duration = Duration::from_micros(500);
/// While others wait, a [rush](crate::rush) gets one of so many turns.
const TURNS_PER_RUSH: u8 = 3;
/// Another thread joins when the queues have not been empty for this long.
const HELP_AFTER: Duration = Duration::from_millis(2);

thread_local! {
    /// The task that has just run wants its next turn as one of the rush.
    static JOINS_RUSH: Cell<bool> = const { Cell::new(false) };
    /// It has asked for its turn to end.
    static GIVES_WAY: Cell<bool> = const { Cell::new(false) };
    static TURN_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Lets the other tasks run. Tokio's `yield_now` would wait for dozens of their turns.
pub async fn end_turn() {
    GIVES_WAY.set(true);
    yield_within_turn().await
}

/// Lets the other parts of this task run.
pub async fn yield_within_turn() {
    let mut has_ended = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_ended, true) {
            return Poll::Ready(());
        }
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

/// The queues of one listener, and their runners.
pub struct Turns {
    queues: Mutex<Queues>,
    /// That of the first task.
    runtime: OnceLock<Handle>,
}

struct Queues {
    /// The usual one, and then that of the rush. Each has its own accounts of the sources.
    fair: [FairQueue<Arc<Task>>; 2],
    count: u8,
    /// The tasks in both.
    waiting: usize,
    /// The first runner is at work, or has been spawned.
    is_running: bool,
    /// How many more threads may join it.
    spare_threads: usize,
}

/// Of which queue and which of its classes a turn is.
type Kind = (usize, usize);

impl Queues {
    fn push(&mut self, task: &Arc<Task>, is_in_rush: bool) {
        self.waiting += 1;
        self.fair[usize::from(is_in_rush)].push(task.source, task.is_listed, task.clone());
    }

    fn pop(&mut self) -> Option<(Arc<Task>, Kind)> {
        let first = usize::from(self.count == 0);
        let pop = |queue: usize| self.fair[queue].pop().map(|(task, class)| (task, (queue, class)));
        let next = [first, first ^ 1].into_iter().find_map(pop)?;
        self.count = (self.count + 1) % TURNS_PER_RUSH;
        self.waiting -= 1;
        Some(next)
    }
}

/// A future that is polled only in the turns of its source. It is its own waker.
struct Task {
    turns: Arc<Turns>,
    source: IpAddr,
    is_listed: bool,
    /// Locked after the queues, if both are.
    state: Mutex<State>,
    footprint: Mutex<Footprint>,
    /// None once it has ended. Locked throughout a turn.
    work: Mutex<Option<BoxFuture<'static, ()>>>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Asleep,
    Queued,
    Running { was_woken: bool },
}

/// Dropping it ends the task at once, so that its connection is closed without waiting for a turn.
struct Owned(Arc<Task>);

impl Drop for Owned {
    fn drop(&mut self) {
        let _dropped_outside_the_lock = lock(&self.0.work).take();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Turns {
    /// Tasks run on at most so many `threads` at a time.
    pub fn new(threads: usize) -> Arc<Self> {
        let (fair, spare_threads) = ([FairQueue::new(), FairQueue::new()], threads - 1);
        let queues = Queues { fair, count: 0, waiting: 0, is_running: false, spare_threads };
        Arc::new(Self { queues: queues.into(), runtime: OnceLock::new() })
    }

    /// Runs `work` in the turns of `source`.
    pub fn run<F>(
        self: &Arc<Self>,
        source: IpAddr,
        is_listed: bool,
        work: F,
    ) -> impl Future<Output = F::Output> + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (turns, (sender, output)) = (self.clone(), oneshot::channel());
        let work = AssertUnwindSafe(work).catch_unwind().map(|output| drop(sender.send(output)));
        let work = work.boxed();
        let (state, footprint) = (State::Asleep.into(), Footprint::of(&*work).into());
        let work = Some(work).into();
        async move {
            turns.runtime.get_or_init(Handle::current);
            let task = Owned(Arc::new(Task { turns, source, is_listed, state, footprint, work }));
            task.0.wake_by_ref();
            output.await.expect("only its owner ends a task").unwrap_or_else(|it| resume_unwind(it))
        }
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
            self.run(source, is_listed, work).await;
        }
    }

    /// `source` has brought a registrar's update.
    pub fn credit(&self, source: IpAddr) {
        lock(&self.queues).fair[0].credit(source);
    }

    fn runtime(&self) -> &Handle {
        self.runtime.get().expect("a task has been started")
    }

    /// Gives tasks their turns until none waits. Now and then it lets the runtime look at the sockets.
    async fn take_turns(self: Arc<Self>, is_first: bool) {
        let began = Instant::now();
        let mut yielded = began;
        while let Some((task, kind)) = self.next_or_leave(is_first) {
            task.take_turn(kind);
            let now = Instant::now();
            if now - yielded >= TURN || !coop::has_budget_remaining() {
                if is_first && now - began >= HELP_AFTER {
                    self.add_thread();
                }
                yield_now().await;
                yielded = Instant::now();
            }
        }
    }

    fn next_or_leave(&self, is_first: bool) -> Option<(Arc<Task>, Kind)> {
        let mut queues = lock(&self.queues);
        let next = queues.pop();
        match next {
            None if is_first => queues.is_running = false,
            None => queues.spare_threads += 1,
            Some(_) => {}
        }
        let after_it = queues.fair[0].peek().cloned();
        drop(queues);
        after_it.into_iter().for_each(|task| lock(&task.footprint).prefetch());
        next
    }

    fn add_thread(self: &Arc<Self>) {
        let mut queues = lock(&self.queues);
        // The caller takes one of them.
        if queues.spare_threads > 0 && queues.waiting > 1 {
            queues.spare_threads -= 1;
            drop(queues);
            let turns = self.clone();
            let help = move || turns.runtime().block_on(turns.clone().take_turns(false));
            self.runtime().spawn_blocking(help);
        }
    }
}

impl Task {
    fn take_turn(self: Arc<Self>, (queue, class): Kind) {
        let (watch, waker) = (Stopwatch::start(), Waker::from(self.clone()));
        JOINS_RUSH.set(false);
        GIVES_WAY.set(false);
        TURN_BEGAN.set(Some(watch.began));
        self.take_wake();
        let mut work = lock(&self.work);
        // The parts of a task wake each other, and that needs no new turn.
        while let Some(future) = work.as_mut() {
            if future.poll_unpin(&mut Context::from_waker(&waker)).is_ready() {
                *work = None;
            } else if GIVES_WAY.get() || watch.began.elapsed() >= TURN || !self.take_wake() {
                break;
            }
        }
        drop(work);
        lock(&self.footprint).add_named();
        TURN_BEGAN.set(None);
        let time = watch.stop().min(MAX_CHARGE);

        let mut queues = lock(&self.turns.queues);
        queues.fair[queue].charge(self.source, class, time);
        let mut state = lock(&self.state);
        let has_more = *state == State::Running { was_woken: true };
        *state = if has_more { State::Queued } else { State::Asleep };
        if has_more {
            queues.push(&self, JOINS_RUSH.get());
        }
    }

    /// Whether it has been woken since it was last polled. The caller must then poll it again.
    fn take_wake(&self) -> bool {
        let before =
            std::mem::replace(&mut *lock(&self.state), State::Running { was_woken: false });
        before == State::Running { was_woken: true }
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut state = lock(&self.state);
        match *state {
            State::Asleep => *state = State::Queued,
            State::Running { .. } => return *state = State::Running { was_woken: true },
            State::Queued => return,
        }
        drop(state);
        let mut queues = lock(&self.turns.queues);
        queues.push(self, false);
        if !std::mem::replace(&mut queues.is_running, true) {
            drop(queues);
            self.turns.runtime().spawn(self.turns.clone().take_turns(true));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Names the task that calls it.
    async fn this_task() -> usize {
        poll_fn(|context| Poll::Ready(context.waker().data().addr())).await
    }

    /// The threads on which so many tasks run, each of which takes `time` at once.
    async fn threads_used(tasks: usize, time: Duration) -> usize {
        let turns = Turns::new(3);
        let work = move |_| async move {
            std::thread::sleep(time);
            std::thread::current().id()
        };
        let tasks = (0..tasks).map(work).map(|it| turns.run([0; 4].into(), false, it));
        std::collections::HashSet::<_>::from_iter(futures::future::join_all(tasks).await).len()
    }

    #[tokio::test]
    async fn more_threads_join_only_for_a_backlog_and_up_to_their_limit() {
        assert_eq!(threads_used(2, HELP_AFTER).await, 1);
        assert!((2..=3).contains(&threads_used(500, HELP_AFTER).await));
    }

    #[tokio::test]
    async fn a_task_that_panics_stops_no_other() {
        let (turns, source) = (Turns::new(1), IpAddr::from([0; 4]));
        let failed = tokio::spawn(turns.run(source, false, async { panic!("on purpose") }));
        assert!(failed.await.is_err_and(|error| error.is_panic()));
        assert_eq!(turns.run(source, false, async { 7 }).await, 7);
    }

    #[tokio::test]
    async fn the_parts_of_a_task_share_a_turn_until_one_joins_a_rush() {
        let (turns, source) = (Turns::new(1), IpAddr::from([0; 4]));
        let (sender, receiver) = oneshot::channel();
        let (report, seen) = oneshot::channel();
        let part = async move {
            let (task, turn) = receiver.await.unwrap();
            let shared_the_turn = turn == TURN_BEGAN.get();
            end_turn_in_rush().await;
            report.send([shared_the_turn, task == this_task().await]).unwrap();
        };
        let rest = async move { sender.send((this_task().await, TURN_BEGAN.get())).unwrap() };
        let inner = turns.clone();
        let both = async move { futures::join!(inner.run_part(source, false, part), rest) };
        tokio::spawn(turns.run(source, false, both)).await.unwrap();
        assert_eq!(seen.await, Ok([true, false]));
    }
}
