//! A site's *witness*: a [`Record`] of how far it has voted, which no restore of the site takes back.
//!
//! An old copy of a disk looks as sound as the real one. So each replica keeps telling its warden its
//! [`Watermark`], and the warden shows the last one to that incarnation's next process. The warden's
//! memory is a witness for as long as it runs. A [`WitnessFile`] on another volume outlasts a reboot.
//!
//! Rule: a replica may send a vote only once the file has been read, has shown nothing that this warden
//! did not know, and has been flushed with that vote. A file that fails or hangs stops the site's
//! votes until it works again, and nothing else, since a thread of its own waits for it.
//!
//! Rule: a file that may be out of date confirms no disk, but can still show that one is old. So it
//! is with one on a [`volume`] that is unfit.

#[cfg(test)]
mod aimed_search;
mod file;
mod helper;
mod old_files;
mod place;
mod record;
mod rescue;
mod seat;
mod slots;
#[cfg(test)]
mod tests;
mod volume;
mod writer;

pub use file::WitnessFile;
pub use helper::run_helper;
pub(crate) use record::FOUNDER;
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
use writer::Writer;

/// While no vote waits, the file is read this often, and written if the record has changed.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A volume that has finished no write for this long is reported.
const HUNG_AFTER: Duration = Duration::from_secs(10);

type Orderer = Box<dyn Fn(&Order) + Send>;

/// A running warden's witness. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Witness(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    record: Record,
    /// The record that the file had at the start, or was last flushed with.
    flushed: Record,
    /// The file has shown more than the replicas were checked against.
    has_news: bool,
    failure: Option<String>,
    /// Why its volume is unfit, if it is.
    flaw: Option<String>,
    /// When the last attempt to bring the file up to date began.
    tried_at: Option<Instant>,
    writer: Option<thread::JoinHandle<()>>,
    is_ending: bool,
    /// The latest process of each incarnation, if it has been shown all that the file held.
    voters: BTreeMap<u64, Voter>,
    /// How many processes have been shown the record.
    runs: u64,
}

struct Voter {
    run: u64,
    /// The number of the last vote that it has reported, if it has not had the answer.
    waiting: Option<u64>,
    /// The number of the last vote that it has reported.
    last_vote: u64,
    order: Option<Orderer>,
}

impl Voter {
    fn let_send(&mut self, vote: u64) {
        self.waiting.take_if(|waiting| *waiting == vote);
        self.order.iter().for_each(|order| order(&Order::SendVote(vote)));
    }
}

impl Witness {
    /// Begins with what `file` holds, and keeps that up to date.
    pub fn start(file: Option<WitnessFile>) -> Self {
        file.map_or_else(Self::default, |file| Self::with_file(file, POLL_INTERVAL))
    }

    fn with_file(file: WitnessFile, poll_interval: Duration) -> Self {
        let (mut writer, state) = Writer::open(&file);
        let witness = Self(Arc::new(Mutex::new(state)));
        let shared = Arc::downgrade(&witness.0);
        let thread = thread::spawn(move || {
            septet_server::set_thread_urgent(true);
            while let Some(witness) = shared.upgrade().map(Self).filter(|it| !it.state().is_ending)
            {
                writer.attempt(&witness);
                drop(witness);
                thread::park_timeout(poll_interval);
            }
        });
        witness.state().writer = Some(thread);
        witness
    }

    fn note_outcome(&self, outcome: Result<()>) {
        let failure = outcome.err().map(|error| format!("{error:#}"));
        let before = std::mem::replace(&mut self.state().failure, failure.clone());
        if let Some(failure) = failure.filter(|it| before.as_ref() != Some(it)) {
            warn!("the site cannot vote for now, since {failure}");
        }
    }

    fn note_fitness(&self, outcome: Result<()>) {
        self.state().flaw =
            outcome.inspect_err(|it| warn!("{it:#}")).err().map(|it| format!("{it:#}"));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns when the writer and its helper have ended, unless the volume hangs.
    pub fn end(&self) {
        let deadline = Instant::now() + Duration::from_secs(1);
        self.state().is_ending = true;
        self.state().writer.iter().for_each(|writer| writer.thread().unpark());
        while self.state().writer.as_ref().is_some_and(|it| !it.is_finished())
            && Instant::now() < deadline
        {
            thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn is_on_disk(&self) -> bool {
        self.state().writer.is_some()
    }

    /// Whether a reboot now would leave a witness that does not know incarnation `number`.
    pub fn has_yet_to_write(&self, number: u64) -> bool {
        self.is_on_disk() && !self.state().flushed.knows(number)
    }

    /// Reads or changes the record. This never waits for a disk.
    pub fn with<T>(&self, action: impl FnOnce(&mut Record) -> T) -> T {
        action(&mut self.state().record)
    }

    /// The record that a new process of incarnation `number` is to be shown, and what takes its
    /// [reports](septet_ledger::handover::Report::Vote).
    ///
    /// Rule: it is no longer heard once the file has shown more, or it would overwrite that.
    ///
    /// Rule: a confirmation is written at once, since the power may fail again soon.
    pub fn listener(&self, number: u64) -> (impl Fn(u64, Option<Watermark>) + use<>, Record) {
        let (witness, state) = (self.clone(), &mut *self.state());
        state.runs += 1;
        let run = state.runs;
        state.voters.retain(|kept, _| !state.record.has_replaced(*kept));
        state.voters.insert(number, Voter { run, waiting: None, last_vote: 0, order: None });
        let hear = move |vote, watermark: Option<Watermark>| {
            let State { record, voters, writer, .. } = &mut *witness.state();
            let voter = voters.get_mut(&number).filter(|voter| voter.run == run);
            let Some(voter) = voter else { return };
            let mut is_urgent = std::mem::replace(&mut voter.last_vote, vote) != vote;
            if let Some(new) = &watermark {
                is_urgent |= record.watermark(number).is_none_or(|old| old.disk != new.disk);
            }
            record.hear(number, watermark);
            voter.waiting = Some(vote).filter(|vote| *vote > 0);
            match writer {
                Some(writer) if is_urgent => writer.thread().unpark(),
                Some(_) => {}
                None => voter.waiting.into_iter().for_each(|vote| voter.let_send(vote)),
            }
        };
        (hear, state.record.clone())
    }

    /// Keeps telling that process which votes it may send.
    pub fn keep_telling(&self, number: u64, order: impl Fn(&Order) + Send + 'static) {
        if let Some(voter) = self.state().voters.get_mut(&number) {
            voter.order = Some(Box::new(order));
        }
    }

    /// Whether the replicas must be checked again, since the last call.
    pub fn take_news(&self) -> bool {
        std::mem::take(&mut self.state().has_news)
    }

    pub fn problem(&self) -> Option<Problem> {
        let state = self.state();
        let hangs = state.tried_at.is_some_and(|at| at.elapsed() > HUNG_AFTER);
        let text = hangs.then(|| "the witness's volume does not respond".into());
        match text.or(state.failure.clone()) {
            Some(text) => Some(Problem { kind: ProblemKind::WitnessUnavailable, text }),
            None => Some(Problem { kind: ProblemKind::WitnessUnfit, text: state.flaw.clone()? }),
        }
    }
}
