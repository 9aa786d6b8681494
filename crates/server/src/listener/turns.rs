//! Whose task runs next: start-time fair queuing (Goyal, Vin and Cheng, 1996) of the threads' time.
//!
//! The runtime runs its tasks first come, first served, so thousands of busy connections would make
//! every other wait for all of them. Here a task that is woken waits in its source's queue, and the
//! runtime is given only a few at a time. A *turn* is one poll of a task, and its source is charged
//! the CPU time that it took. So handshakes, proofs and signature checks need no rules of their own.
//!
//! Every second turn is for the *priority* class: listed addresses, and sources that have credit
//! from bringing registrars' updates. Neither class can starve the other.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_gettime};

/// A task that has more to do ends its turn after about this long.
const TURN: Duration = Duration::from_micros(200);
/// A source that has been quiet may use this much ahead of the busy: enough for a guard to connect.
const BURST: Duration = Duration::from_millis(5);
/// Several times what an update costs, from reading it to signing its acknowledgment.
const CREDIT_PER_UPDATE: Duration = Duration::from_millis(1);
const MAX_CREDIT: Duration = Duration::from_millis(100);
/// Accounts outlast connections, or dialling again would clear a debt. At this number, those with
/// no waiting task are forgotten.
const MAX_ACCOUNTS: usize = 32_768;

thread_local! {
    static TURN_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Lets the other tasks run. Tokio's `yield_now` would wait for dozens of their turns.
pub async fn end_turn() {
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

/// For a loop that may always find more to do.
pub async fn end_turn_if_long() {
    if TURN_BEGAN.get().is_some_and(|began| began.elapsed() >= TURN) {
        end_turn().await;
    }
}

/// The decisions, with no clock and no runtime. `T` is a task.
struct FairQueue<T> {
    accounts: HashMap<IpAddr, Account<T>>,
    /// The ordinary class, and then the one with priority.
    classes: [Class; 2],
    last_class: usize,
    arrivals: u64,
}

#[derive(Default)]
struct Class {
    /// The sources with waiting tasks, by virtual start time and then in order of arrival.
    waiting: BTreeMap<(Duration, u64), IpAddr>,
    /// No turn starts before this. It trails the turns that are being served by [`BURST`].
    floor: Duration,
    /// The latest start time of any account.
    ceiling: Duration,
}

struct Account<T> {
    tasks: VecDeque<T>,
    is_listed: bool,
    credit: Duration,
    /// In each class, the virtual time at which its next turn starts.
    start: [Duration; 2],
    /// Its class and key, while it has waiting tasks.
    place: Option<(usize, (Duration, u64))>,
}

impl<T> FairQueue<T> {
    fn new() -> Self {
        Self { accounts: HashMap::new(), classes: Default::default(), last_class: 0, arrivals: 0 }
    }

    fn push(&mut self, source: IpAddr, is_listed: bool, task: T) {
        if self.accounts.len() >= MAX_ACCOUNTS {
            self.accounts.retain(|_, account| account.place.is_some());
        }
        self.accounts.entry(source).or_insert_with(|| {
            let (tasks, credit, start, place) = Default::default();
            Account { tasks, is_listed, credit, start, place }
        });
        self.change(source, |account| {
            account.is_listed = is_listed;
            account.tasks.push_back(task);
        });
    }

    /// The next task, and the class whose turn it takes.
    fn pop(&mut self) -> Option<(T, usize)> {
        let mut classes = [self.last_class ^ 1, self.last_class].into_iter();
        self.last_class = classes.find(|class| !self.classes[*class].waiting.is_empty())?;
        let class = &mut self.classes[self.last_class];
        let ((start, _), source) = class.waiting.pop_first()?;
        class.floor = class.floor.max(start.saturating_sub(BURST));
        let task = self.change(source, |account| {
            account.place = None;
            account.tasks.pop_front()
        });
        Some((task.flatten()?, self.last_class))
    }

    fn charge(&mut self, source: IpAddr, class: usize, time: Duration) {
        let start = self.change(source, |account| {
            account.credit = account.credit.saturating_sub(time);
            account.start[class] += time;
            account.start[class]
        });
        let class = &mut self.classes[class];
        class.ceiling = class.ceiling.max(start.unwrap_or_default());
    }

    fn credit(&mut self, source: IpAddr) {
        self.change(source, |it| it.credit = MAX_CREDIT.min(it.credit + CREDIT_PER_UPDATE));
    }

    /// Changes an account, and puts it where it then belongs.
    fn change<R>(
        &mut self,
        source: IpAddr,
        change: impl FnOnce(&mut Account<T>) -> R,
    ) -> Option<R> {
        let account = self.accounts.get_mut(&source)?;
        let result = change(account);
        let arrival = match account.place.take() {
            Some((class, key)) => self.classes[class].waiting.remove(&key).map(|_| key.1),
            None => None,
        };
        if !account.tasks.is_empty() {
            let number = usize::from(account.is_listed || !account.credit.is_zero());
            let (class, start) = (&mut self.classes[number], &mut account.start[number]);
            // When nobody waits, all debts lapse. A guard that was the busiest source before a
            // flood would otherwise have to wait until every stranger had used its burst.
            if class.waiting.is_empty() {
                class.floor = class.floor.max(class.ceiling);
            }
            *start = class.floor.max(*start);
            self.arrivals += 1;
            let key = (*start, arrival.unwrap_or(self.arrivals));
            class.waiting.insert(key, source);
            account.place = Some((number, key));
        }
        Some(result)
    }
}

/// The queue of one listener, and how many more tasks the runtime may be given.
pub struct Turns(Mutex<(FairQueue<Arc<Task>>, usize)>);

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
    /// The runtime has been told to poll it, for a turn of this class.
    Called(usize),
    Running {
        was_woken: bool,
    },
    Ended,
}

/// Of this thread. By the wall clock a source would also pay for whatever preempts its task.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map_or(Duration::ZERO, Duration::from)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Turns {
    pub fn new(running_tasks: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new((FairQueue::new(), running_tasks))))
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

    /// `source` has brought a registrar's update.
    pub fn credit(&self, source: IpAddr) {
        lock(&self.0).0.credit(source);
    }

    /// Makes a change that frees one turn or queues one task, and so calls one task at most.
    fn change(&self, change: impl FnOnce(&mut FairQueue<Arc<Task>>, &mut usize)) {
        let mut guard = lock(&self.0);
        let (queue, free) = &mut *guard;
        change(queue, free);
        while *free > 0
            && let Some((task, class)) = queue.pop()
        {
            let mut state = lock(&task.state);
            if let (State::Queued, Some(waker)) = state.clone() {
                (state.0, *free) = (State::Called(class), *free - 1);
                drop((state, guard));
                return waker.wake();
            }
        }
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
        self.turns.change(|queue, _| queue.push(self.source, self.is_listed, self.clone()));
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
        let State::Called(class) = state.0 else {
            state.1 = Some(context.waker().clone());
            drop(state);
            waker.wake_by_ref();
            return Poll::Pending;
        };
        state.0 = State::Running { was_woken: false };
        drop(state);

        let began = cpu_time();
        TURN_BEGAN.set(Some(Instant::now()));
        let outcome = work.as_mut().poll(&mut Context::from_waker(waker));
        let time = cpu_time().saturating_sub(began);
        task.turns.change(|queue, free| {
            queue.charge(task.source, class, time);
            *free += 1;
            let state = &mut lock(&task.state).0;
            let has_more = outcome.is_pending() && *state == State::Running { was_woken: true };
            *state = if has_more { State::Queued } else { State::Asleep };
            if has_more {
                queue.push(task.source, task.is_listed, task.clone());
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
    use super::*;

    const STRANGERS: u32 = 1_000;
    const CLIENT: u32 = 0;

    fn source(number: u32) -> IpAddr {
        std::net::Ipv4Addr::from_bits(number).into()
    }

    /// Each stranger has eight tasks that always have more to do.
    fn flooded() -> FairQueue<u32> {
        let mut queue = FairQueue::new();
        (1..=STRANGERS).for_each(|it| (0..8).for_each(|_| queue.push(source(it), false, it)));
        client_turns(&mut queue, false, 60 * STRANGERS);
        queue
    }

    /// How many of so many turns go to the client, whose tasks always have more to do too.
    fn client_turns(queue: &mut FairQueue<u32>, is_listed: bool, turns: u32) -> usize {
        let mut turn = || {
            let (task, class) = queue.pop().unwrap();
            queue.charge(source(task), class, TURN);
            queue.push(source(task), is_listed && task == CLIENT, task);
            task
        };
        (0..turns).filter(|_| turn() == CLIENT).count()
    }

    #[test]
    fn a_newcomer_goes_first_for_its_burst_and_then_gets_an_equal_share() {
        let mut queue = flooded();
        queue.push(source(CLIENT), false, CLIENT);
        assert_eq!(client_turns(&mut queue, false, 20), 20);
        client_turns(&mut queue, false, STRANGERS);
        assert!((9..=11).contains(&client_turns(&mut queue, false, 10 * STRANGERS)));
    }

    #[test]
    fn what_a_client_used_before_a_flood_is_not_held_against_it() {
        let mut queue = FairQueue::new();
        queue.push(source(CLIENT), false, CLIENT);
        client_turns(&mut queue, false, 1_000);
        (1..=STRANGERS).for_each(|it| queue.push(source(it), false, it));
        assert!(client_turns(&mut queue, false, 3 * STRANGERS) >= 2);
    }

    #[test]
    fn a_listed_client_gets_every_second_turn() {
        let mut queue = flooded();
        queue.push(source(CLIENT), true, CLIENT);
        assert_eq!(client_turns(&mut queue, true, 1_000), 500);
    }

    #[test]
    fn updates_buy_priority_until_their_credit_is_spent() {
        let mut queue = flooded();
        queue.push(source(CLIENT), false, CLIENT);
        client_turns(&mut queue, false, 2 * STRANGERS);
        (0..10).for_each(|_| queue.credit(source(CLIENT)));
        assert_eq!(client_turns(&mut queue, false, 100), 50);
        assert!(client_turns(&mut queue, false, 100) <= 1);
    }
}
