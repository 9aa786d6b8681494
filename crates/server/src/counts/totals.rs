//! Totals that outlast a replica or a mirror, because its warden keeps them.
//!
//! Each second, for each scrape and when it retires, a process sends what it has counted since. The
//! warden adds that, and replies with the totals. So they never fall, whichever process shows them.
//!
//! Rule: a hostile process can make them false, so they are only ever displayed. Every message is a
//! fixed number of integers, and any bytes are a valid one.

use std::io::{self, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::{Arc, LazyLock, Mutex, OnceLock};
use std::thread::{self, Thread};
use std::time::{Duration, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::oneshot;

use super::sources::{self, REGISTERS};
use super::{COUNTERS, Counts, lock, sums};
use crate::shared_file::{inherit_named, named_channel_to};

/// Names the descriptor of the child's end.
const VARIABLE: &str = "SEPTET_TOTALS";
/// Room for [`Totals::others`].
const OTHERS: usize = 256;
/// A process that is killed loses what it has counted in this time, unless a scrape has shown it.
const INTERVAL: Duration = Duration::from_secs(1);
/// The warden rests so long after each message.
const WARDENS_REST: Duration = Duration::from_millis(10);
/// A scrape does without a warden that takes longer.
const PATIENCE: Duration = Duration::from_millis(500);
/// A count wraps here, so that no false one can leave a float too coarse to show later queries.
const EXACT_IN_A_FLOAT: u64 = 1 << 53;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Tally {
    counters: [u64; COUNTERS + OTHERS],
    /// The day, by UTC, that the sources are of.
    day: u64,
    sources: [u8; REGISTERS],
}

impl Tally {
    const ZERO: Tally = Tally { counters: [0; _], day: 0, sources: [0; _] };

    fn add(&mut self, other: &Tally) {
        self.counters.iter_mut().zip(other.counters).for_each(|(a, b)| *a = a.wrapping_add(b));
        if std::mem::replace(&mut self.day, today()) != self.day {
            self.sources.fill(0);
        }
        if other.day == self.day {
            self.sources.iter_mut().zip(other.sources).for_each(|(a, b)| *a = b.max(*a));
        }
    }

    fn write_to(&self, mut channel: &UnixStream) -> io::Result<()> {
        channel.write_all(&borsh::to_vec(self)?)
    }
}

fn today() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / 86_400
}

/// For a warden: makes the channel for the counts of the child of `command`.
pub fn channel_to(command: &mut Command) -> io::Result<UnixStream> {
    named_channel_to(command, VARIABLE)
}

/// Adds what that child counts, once it has started, to what the warden's other children have.
pub fn keep(channel: UnixStream) -> io::Result<()> {
    static KEPT: Mutex<Tally> = Mutex::new(Tally::ZERO);
    // An honest child has one reply to read at most, so this ends only the thread of a hostile one.
    channel.set_write_timeout(Some(INTERVAL))?;
    let keep = move || -> io::Result<()> {
        let mut input = BufReader::new(&channel);
        loop {
            let news = Tally::deserialize_reader(&mut input)?;
            lock(&KEPT).add(&news);
            let totals = lock(&KEPT).clone();
            match totals.write_to(&channel) {
                // It has retired, and its last message may still be unread.
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {}
                written => written?,
            }
            thread::sleep(WARDENS_REST);
        }
    };
    thread::Builder::new().name("totals".into()).spawn(keep).map(drop)
}

/// What this process and all before it have counted.
pub struct Totals {
    /// The server's counters.
    pub counts: Counts,
    /// About how many IPv4 addresses, and IPv6 /64s, have asked since midnight UTC.
    pub sources: [u64; 2],
    /// Those of [`count_also`], followed by zeroes.
    pub others: Vec<u64>,
}

/// This process's end.
struct Own {
    /// What it had counted at its last message.
    sent: Tally,
    /// The totals as of that message.
    totals: Tally,
    /// Scrapes that wait for the reply to its next message.
    waiting: Vec<oneshot::Sender<()>>,
}

type Others = Box<dyn Fn() -> Vec<u64> + Send + Sync>;

static OWN: LazyLock<Mutex<Own>> = LazyLock::new(|| {
    let sent = Tally { day: today(), ..Tally::ZERO };
    Own { sent, totals: Tally::ZERO, waiting: Vec::new() }.into()
});
static READ_OTHERS: OnceLock<Others> = OnceLock::new();
static WARDEN: OnceLock<(Arc<UnixStream>, Thread)> = OnceLock::new();

impl Own {
    /// What it has counted since its last message.
    fn news(&mut self) -> Tally {
        if std::mem::replace(&mut self.sent.day, today()) != self.sent.day {
            sources::clear();
        }
        let mut news = Tally { day: self.sent.day, sources: sources::read(), ..Tally::ZERO };
        let counters = sums().into_iter().chain(READ_OTHERS.get().into_iter().flat_map(|it| it()));
        for (at, count) in counters.enumerate() {
            news.counters[at] = count.wrapping_sub(self.sent.counters[at]);
        }
        news
    }

    fn next_message(&mut self) -> Tally {
        let news = self.news();
        self.totals.add(&news);
        self.sent.counters.iter_mut().zip(news.counters).for_each(|(a, b)| *a = a.wrapping_add(b));
        news
    }
}

/// Begins to tell the warden, if this process has one.
pub fn start() -> io::Result<()> {
    let Some(channel) = inherit_named(VARIABLE).map(Arc::new) else { return Ok(()) };
    let own = channel.clone();
    let exchange = move || -> io::Result<()> {
        let mut input = BufReader::new(&*own);
        loop {
            let scrapes = std::mem::take(&mut lock(&OWN).waiting);
            let news = lock(&OWN).next_message();
            news.write_to(&own)?;
            lock(&OWN).totals = Tally::deserialize_reader(&mut input)?;
            drop(scrapes);
            thread::park_timeout(INTERVAL);
        }
    };
    let thread = thread::Builder::new().name("totals".into()).spawn(exchange)?;
    WARDEN.get_or_init(|| (channel, thread.thread().clone()));
    Ok(())
}

/// Has the warden also keep by how much some other counters rise from now on, 256 at most.
pub fn count_also(read: impl Fn() -> Vec<u64> + Send + Sync + 'static) {
    let before = read();
    let since =
        move || read().iter().zip(&before).map(|(now, was)| now.wrapping_sub(*was)).collect();
    READ_OTHERS.get_or_init(|| Box::new(since));
}

/// Sends the last counts, and waits for no reply.
pub fn finish() {
    if let Some((channel, _)) = WARDEN.get() {
        let news = lock(&OWN).next_message();
        let _warden_is_gone = news.write_to(channel);
    }
}

/// The totals, with all that has been counted up to now.
pub async fn read() -> Totals {
    if let Some((_, thread)) = WARDEN.get() {
        let (sender, replied) = oneshot::channel();
        lock(&OWN).waiting.retain(|scrape| !scrape.is_closed());
        lock(&OWN).waiting.push(sender);
        thread.unpark();
        let _in_time = tokio::time::timeout(PATIENCE, replied).await;
    }
    let mut own = lock(&OWN);
    let mut tally = own.news();
    tally.add(&own.totals);
    let (counts, others) = tally.counters.split_at(COUNTERS);
    Totals {
        counts: Counts::new(&Vec::from_iter(counts.iter().map(|it| it % EXACT_IN_A_FLOAT))),
        sources: sources::estimate(&tally.sources),
        others: others.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_bytes_are_a_tally_and_only_todays_sources_count() {
        let hostile = Tally::deserialize_reader(&mut io::repeat(0xff)).unwrap();
        let mut totals = Tally { day: today() - 1, ..hostile.clone() };
        totals.add(&hostile);
        assert_eq!(
            (totals.counters[0], sources::estimate(&totals.sources)),
            (u64::MAX - 1, [0, 0])
        );
        assert_eq!(sources::estimate(&hostile.sources), [u64::MAX; 2]);
    }
}
