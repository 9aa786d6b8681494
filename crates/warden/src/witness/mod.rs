//! A site's *witness*: a [`Record`] of how far it has voted, which no restore of the site takes back.
//!
//! An old copy of a disk looks as sound as the real one. So each replica keeps telling its warden its
//! [`Watermark`], and the warden shows the last one to that incarnation's next process. The warden's
//! memory is a witness for as long as it runs. A [`WitnessFile`] on another volume outlasts a reboot.
//!
//! A thread of its own copies the record to the file, and tells the replicas how far that has come.
//! Their votes wait only if the file is over a second behind, as after a standstill.
//!
//! Rule: a file that may be out of date confirms no disk, but can still show that one is old.

mod file;
mod record;
mod rescue;
#[cfg(test)]
mod tests;

pub use file::WitnessFile;
pub use record::Record;

use anyhow::Result;
use septet_ledger::{Problem, ProblemKind, Watermark, handover::Order};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};
use tracing::warn;

/// With the replica's 100 ms between reports, this leaves half of the promised second for the writes.
pub const WRITE_INTERVAL: Duration = Duration::from_millis(400);
/// A volume that has finished no write for this long is reported.
const HUNG_AFTER: Duration = Duration::from_secs(10);

type Orderer = Box<dyn Fn(&Order) + Send>;

/// A running warden's witness. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Witness(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    record: Record,
    /// The file has shown more than the replicas were checked against.
    has_news: bool,
    /// How often it has.
    catch_ups: u64,
    /// The writer last found nothing to write.
    is_quiet: bool,
    failure: Option<String>,
    /// When the last attempt to bring the file up to date began.
    tried_at: Option<Instant>,
    writer: Option<thread::Thread>,
    /// What the file holds, unless it takes no writes.
    written: Option<Record>,
    /// Gives an order to the latest process of each incarnation.
    replicas: BTreeMap<u64, Orderer>,
}

impl State {
    fn written_round(&self, number: u64) -> Option<(u64, u64)> {
        Some(self.written.as_ref()?.watermark(number)?.round)
    }

    fn note_written(&mut self, written: Option<Record>) {
        self.replicas.retain(|number, _| !self.record.has_replaced(*number));
        let before = Vec::from_iter(self.replicas.keys().map(|it| self.written_round(*it)));
        self.written = written;
        for ((number, order), before) in self.replicas.iter().zip(before) {
            if self.written_round(*number) != before {
                order(&Order::Witnessed(self.written_round(*number)));
            }
        }
    }
}

impl Witness {
    /// Begins with what `file` holds, and keeps that up to date.
    pub fn start(file: Option<WitnessFile>) -> Self {
        file.map_or_else(Self::default, |file| Self::with_file(file, WRITE_INTERVAL))
    }

    fn with_file(file: WitnessFile, write_interval: Duration) -> Self {
        let mut record = file.recall();
        let mut known = Some(record.clone());
        let (copy, mut written) = (record.clone(), known.clone());
        let rewrite = move |file: &WitnessFile| file.check_place().and_then(|()| file.write(&copy));
        if record != Record::default() && file.in_time(rewrite).is_err() {
            (record, written) = (record.without_confirmations(), None);
        }
        let witness = Self(Arc::new(Mutex::new(State { record, written, ..State::default() })));
        let shared = Arc::downgrade(&witness.0);
        let writer = thread::spawn(move || {
            while let Some(witness) = shared.upgrade().map(Self) {
                let began = *witness.state().tried_at.insert(Instant::now());
                let outcome = witness.update(&file, &mut known);
                witness.state().note_written(known.clone().filter(|_| outcome.is_ok()));
                witness.note_outcome(outcome);
                drop(witness);
                thread::park_timeout(write_interval.saturating_sub(began.elapsed()));
            }
        });
        witness.state().writer = Some(writer.thread().clone());
        witness
    }

    /// `known` is what the file held when this warden last read or wrote it. If it holds something
    /// else, its volume has come late, or this machine was restored with its memory.
    fn update(&self, file: &WitnessFile, known: &mut Option<Record>) -> Result<()> {
        let (place, found) = (file.check_place(), file.read()?);
        let mut state = self.state();
        if std::mem::replace(known, found.clone()) != found {
            let has_news = state.record.catch_up_with(found.unwrap_or_default());
            state.has_news |= has_news;
            state.catch_ups += u64::from(has_news);
            // It may be changing still, so it is read once more before it is overwritten.
            return place;
        }
        let record = state.record.clone();
        state.is_quiet = known.as_ref() == Some(&record);
        drop(state);
        if known.as_ref() == Some(&record) {
            return place;
        }
        place.and(file.write(&record).map(|()| *known = Some(record)))
    }

    fn note_outcome(&self, outcome: Result<()>) {
        let failure = outcome.err().map(|error| format!("{error:#}"));
        let before = std::mem::replace(&mut self.state().failure, failure.clone());
        if let Some(failure) = failure.filter(|it| before.as_ref() != Some(it)) {
            warn!("the site has no witness on disk for now, since {failure}");
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Reads or changes the record. This never waits for a disk.
    pub fn with<T>(&self, action: impl FnOnce(&mut Record) -> T) -> T {
        action(&mut self.state().record)
    }

    /// Takes the reports of a process of incarnation `number`, which is about to be shown the record.
    ///
    /// Rule: it is no longer heard once the file has shown more, or it would overwrite that.
    ///
    /// Rule: a confirmation is written at once, since the power may fail again soon. So is the first
    /// report after a quiet time, since the file vouches for a snapshot from any moment of that time.
    pub fn listener(&self, number: u64) -> impl Fn(&[u8]) + use<> {
        let (witness, catch_ups) = (self.clone(), self.state().catch_ups);
        move |report| {
            let state = &mut *witness.state();
            let is_heard = state.catch_ups == catch_ups;
            let Some(new) = Watermark::decode(report).filter(|_| is_heard) else { return };
            let is_urgent = std::mem::take(&mut state.is_quiet)
                || state.record.watermark(number).is_none_or(|old| old.disk != new.disk);
            state.record.note(number, new);
            state.writer.iter().filter(|_| is_urgent).for_each(thread::Thread::unpark);
        }
    }

    /// Keeps telling a new process of incarnation `number` how far the file has its votes.
    pub fn keep_telling(&self, number: u64, order: impl Fn(&Order) + Send + 'static) {
        let mut state = self.state();
        if let Some(round) = state.written_round(number) {
            order(&Order::Witnessed(Some(round)));
        }
        if state.writer.is_some() {
            state.replicas.insert(number, Box::new(order));
        }
    }

    /// A vote waits for the file.
    pub fn write_now(&self) {
        self.state().writer.iter().for_each(thread::Thread::unpark);
    }

    /// Whether the replicas must be checked again, since the last call.
    pub fn take_news(&self) -> bool {
        std::mem::take(&mut self.state().has_news)
    }

    pub fn problem(&self) -> Option<Problem> {
        let state = self.state();
        let hangs = state.tried_at.is_some_and(|at| at.elapsed() > HUNG_AFTER);
        let text = hangs.then(|| "the witness's volume does not respond".into());
        Some(Problem {
            kind: ProblemKind::WitnessUnavailable,
            text: text.or(state.failure.clone())?,
        })
    }
}
