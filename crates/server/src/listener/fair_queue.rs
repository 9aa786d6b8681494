//! Whose task runs next: start-time fair queuing (Goyal, Vin and Cheng, 1996) of CPU time.
//!
//! Every second turn is for the *priority* class: listed addresses, and sources that have credit
//! from bringing registrars' updates. Neither class can starve the other.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

/// A source that has been quiet may use this much ahead of the busy: about what a guard takes to
/// connect. A thousand strangers who all use theirs hold up a busy source for 2 s of one thread.
const BURST: Duration = Duration::from_millis(2);
/// Several times what an update costs, from reading it to signing its acknowledgment.
const CREDIT_PER_UPDATE: Duration = Duration::from_millis(1);
const MAX_CREDIT: Duration = Duration::from_millis(100);
/// Accounts outlast connections, or dialling again would clear a debt. At this number, those with
/// no waiting task are forgotten.
const MAX_ACCOUNTS: usize = 32_768;

/// It reads no clock. `T` is a task.
pub struct FairQueue<T> {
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
    pub fn new() -> Self {
        Self { accounts: HashMap::new(), classes: Default::default(), last_class: 0, arrivals: 0 }
    }

    pub fn push(&mut self, source: IpAddr, is_listed: bool, task: T) {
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
    pub fn pop(&mut self) -> Option<(T, usize)> {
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

    /// The task that is likely to be next.
    pub fn peek(&self) -> Option<&T> {
        let first = |class: usize| self.classes[class].waiting.values().next();
        self.accounts.get(first(self.last_class ^ 1).or(first(self.last_class))?)?.tasks.front()
    }

    pub fn charge(&mut self, source: IpAddr, class: usize, time: Duration) {
        let start = self.change(source, |account| {
            account.credit = account.credit.saturating_sub(time);
            account.start[class] += time;
            account.start[class]
        });
        let class = &mut self.classes[class];
        class.ceiling = class.ceiling.max(start.unwrap_or_default());
    }

    pub fn credit(&mut self, source: IpAddr) {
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

#[cfg(test)]
mod tests {
    use super::*;

    const TURN: Duration = Duration::from_micros(200);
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
        assert_eq!(client_turns(&mut queue, false, 8), 8);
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
    fn a_peek_shows_the_task_that_comes_next() {
        let mut queue = FairQueue::new();
        (0..9).for_each(|it| queue.push(source(it % 4), it % 4 == 3, it));
        for _ in 0..10 {
            assert_eq!(queue.peek().copied(), queue.pop().map(|(task, _)| task));
        }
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
        assert_eq!(client_turns(&mut queue, false, 98), 49);
        // The last of its credit, and at most one ordinary turn.
        assert!(client_turns(&mut queue, false, 100) <= 2);
    }
}
