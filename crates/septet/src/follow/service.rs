//! The main loop. It alone has the store, and takes turns at transfers, planning and sending.

use super::{
    backlog::Backlog,
    chain::{self, Reading},
    gate::{Gate, Stop},
    metrics::Metrics,
    plan::{Planner, Unit, Verdict},
    store::Store,
    transfer::{self, Setback},
};
use crate::{process::say, sync::send::fits};
use anyhow::Result;
use septet_client::{Client, Cluster, DEFAULT_LIFETIME, Outcome, RegistrarKey, primary::Primary};
use septet_zone::{Name, Owner};
use std::{
    collections::HashMap,
    fs,
    mem::discriminant,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
        mpsc::{Receiver, Sender},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

/// Primaries hold a NOTIFY back for up to seconds, so the serial is asked for in any case.
const POLL: Duration = Duration::from_millis(400);
/// The changes of so long a time share a transfer and a flush.
const POLL_AFTER_NOTIFY: Duration = Duration::from_millis(20);
/// For so long after a change, more are expected, and the serial is asked for so often.
const BUSY: Duration = Duration::from_secs(2);
const POLL_IF_BUSY: Duration = Duration::from_millis(50);
const POLL_AFTER_SETBACK: Duration = Duration::from_secs(2);
/// How soon another key's change is noticed. Each reading fetches up to 4 MiB.
const READ: Duration = Duration::from_secs(5);
const READ_IF_AWAITED: Duration = Duration::from_millis(150);
/// After a stop the gate is tried again so soon, if the changes are others, or else so late.
const GATE_AGAIN: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];
const REVIEW: Duration = Duration::from_millis(250);
const UPDATE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) enum Event {
    /// [`Service::is_notified`] has been set.
    Notify,
    /// With the sites in the order in which they are to be asked next.
    Read(Box<(Cluster, Reading)>),
    Outcome {
        update: (Name, u64),
        outcome: Outcome,
        is_whole: bool,
    },
}

/// All that it works with.
pub(super) struct Service {
    pub cluster: Cluster,
    pub client: Client,
    pub key: Arc<RegistrarKey>,
    /// The key's registrar.
    pub own: Owner,
    pub primary: Primary,
    pub store: Store,
    pub planner: Planner,
    pub gate: Gate,
    /// The file that lists the skipped names.
    pub report: PathBuf,
    pub metrics: Arc<Mutex<Metrics>>,
    pub events: Sender<Event>,
    pub is_notified: Arc<AtomicBool>,
    pub is_ending: Arc<AtomicBool>,
}

/// How far the loop has come.
#[derive(Default)]
struct State {
    backlog: Backlog,
    polled_at: Option<Instant>,
    /// The start of the last poll that has succeeded.
    copied_at: Option<Instant>,
    first_copied_at: Option<Instant>,
    /// A poll has succeeded since the cluster's copy last changed.
    has_polled_since_change: bool,
    /// When one has last brought a change.
    changed_at: Option<Instant>,
    setback: Option<String>,
    /// See [`transfer::refresh`].
    whole_at: Option<Instant>,
    /// The authors have been looked up for the names that differ from the primary's zone as it is now.
    has_found_authors: bool,
    read_at: Option<Instant>,
    is_reading: bool,
    /// The cluster's copy has reached the last proof.
    has_read_all: bool,
    chain_fails: bool,
    /// With its time, and the version of the changes that it was for.
    stop: Option<(Stop, Instant, u64)>,
    reviewed_at: Option<Instant>,
    reported_version: Option<u64>,
    is_ready: bool,
}

fn is_due(last: Option<Instant>, interval: Duration) -> bool {
    last.is_none_or(|it| it.elapsed() >= interval)
}

impl Service {
    /// Runs until `is_ending`, or until the store fails. Call it inside a tokio runtime.
    pub fn run(mut self, events: Receiver<Event>) -> Result<()> {
        let state = &mut State::default();
        let ((), names) = self.store.edit(|it| it.touch_differing().and(it.touch_authored()))?;
        state.backlog.enqueue(names, Instant::now());
        while !self.is_ending.load(Ordering::Relaxed) {
            self.poll_primary(state)?;
            self.ask_for_chain(state);
            if state.has_read_all && self.store.progress.serial.is_some() {
                if !self.store.progress.knows_authors && !state.has_found_authors {
                    let names = chain::find_authors(&self.cluster, self.own, &mut self.store)?;
                    state.backlog.enqueue(names, Instant::now());
                    state.has_found_authors = true;
                }
                self.plan(&mut state.backlog)?;
                // Rule: only a zone that was seen after the cluster's last change can be sent, or agree
                // with the cluster. An older copy may lack what this very key has saved since.
                if state.has_polled_since_change {
                    self.pass_gate(state)?;
                }
                self.send(&mut state.backlog);
            }
            self.review(state);
            let is_awaited = self.is_notified.load(Ordering::Relaxed)
                || state.backlog.awaits_chain()
                || !is_due(state.changed_at, BUSY);
            let first = events.recv_timeout(if is_awaited { POLL_AFTER_NOTIFY } else { POLL / 4 });
            for event in first.into_iter().chain(events.try_iter()) {
                self.take(event, state)?;
            }
        }
        Ok(())
    }

    fn poll_primary(&mut self, state: &mut State) -> Result<()> {
        let interval = match () {
            () if state.setback.is_some() => POLL_AFTER_SETBACK,
            () if !state.has_polled_since_change => Duration::ZERO,
            () if self.is_notified.load(Ordering::Relaxed) => POLL_AFTER_NOTIFY,
            () if !is_due(state.changed_at, BUSY) => POLL_IF_BUSY,
            () => POLL,
        };
        if !is_due(state.polled_at, interval) {
            return Ok(());
        }
        self.is_notified.store(false, Ordering::Relaxed);
        let (began, address) = (Instant::now(), self.primary.address);
        state.polled_at = Some(began);
        match transfer::refresh(
            &self.primary,
            &mut self.store,
            &mut state.whole_at,
            &self.is_ending,
        )? {
            Ok(names) => {
                state.has_polled_since_change = true;
                if !names.is_empty() {
                    (state.changed_at, state.has_found_authors) = (Some(Instant::now()), false);
                }
                state.backlog.enqueue(names, state.copied_at.replace(began).unwrap_or(began));
                if state.setback.take().is_some() {
                    tracing::info!("following the primary at {address} again");
                }
            }
            Err(Setback::Ending) => {}
            Err(setback) => {
                let text = setback.to_string();
                if state.setback.as_ref() != Some(&text) {
                    tracing::error!("nothing is taken from the primary at {address}: {text}");
                }
                (state.setback, state.polled_at) = (Some(text), Some(Instant::now()));
            }
        }
        Ok(())
    }

    fn ask_for_chain(&self, state: &mut State) {
        let is_awaited =
            (state.backlog.awaits_chain() || !state.has_read_all) && !state.chain_fails;
        if !state.is_reading
            && is_due(state.read_at, if is_awaited { READ_IF_AWAITED } else { READ })
        {
            let (mut cluster, events) = (self.cluster.clone(), self.events.clone());
            let from = self.store.progress.position.expect("the zone is fetched first");
            (state.is_reading, state.read_at) = (true, Some(Instant::now()));
            thread::spawn(move || {
                let reading = chain::read(&mut cluster, from);
                let _has_ended = events.send(Event::Read(Box::new((cluster, reading))));
            });
        }
    }

    fn take(&mut self, event: Event, state: &mut State) -> Result<()> {
        match event {
            Event::Notify => {}
            Event::Outcome { update, outcome, is_whole } => {
                state.backlog.note_outcome(update, outcome, is_whole, Instant::now());
            }
            Event::Read(read) => {
                let reading;
                ((self.cluster, reading), state.is_reading) = (*read, false);
                self.take_reading(reading, state)?;
            }
        }
        Ok(())
    }

    fn take_reading(&mut self, reading: Reading, state: &mut State) -> Result<()> {
        let now = Instant::now();
        let has_failed =
            std::mem::replace(&mut state.chain_fails, matches!(reading, Reading::Unavailable));
        match reading {
            Reading::Unavailable if has_failed => {}
            Reading::Unavailable => tracing::error!("{}", crate::stamp::no_proof(&self.cluster)),
            Reading::Broken => {
                tracing::warn!("the cluster's changes do not lead on from those that were read");
                state.backlog.enqueue(chain::fetch(&self.cluster, &mut self.store)?, now);
                state.backlog.start_over(now);
                (state.has_read_all, state.has_found_authors) = (false, false);
                state.has_polled_since_change = false;
            }
            Reading::Changes(changes) => {
                let ((), names) =
                    self.store.edit(|copies| chain::apply(&changes, self.own, copies))?;
                state.has_polled_since_change &= changes.entries.is_empty();
                changes.entries.iter().for_each(|it| state.backlog.note_touched(&it.name, now));
                state.backlog.enqueue(names, now);
                (state.has_read_all, self.planner.registrars) =
                    (changes.is_all, changes.registrars);
            }
        }
        Ok(())
    }

    fn plan(&mut self, backlog: &mut Backlog) -> Result<()> {
        let queue = backlog.take_queue();
        if queue.is_empty() {
            return Ok(());
        }
        self.store.edit(|copies| {
            let mut units = HashMap::new();
            for (name, since) in queue {
                let unit = Unit::of(&name, copies)?;
                if unit.name != name {
                    backlog.settle(&name, Verdict::default(), since);
                }
                let earliest = &mut units.entry(unit.name.clone()).or_insert((unit, since)).1;
                *earliest = since.min(*earliest);
            }
            for (unit, since) in units.into_values() {
                backlog.settle(&unit.name, self.planner.plan(&unit, copies)?, since);
            }
            Ok(())
        })?;
        Ok(())
    }

    fn pass_gate(&mut self, state: &mut State) -> Result<()> {
        let State { backlog, stop, .. } = state;
        let waits = stop.as_ref().is_some_and(|(_, at, version)| {
            at.elapsed() < GATE_AGAIN[usize::from(*version == backlog.planned_version)]
        });
        let judged = match () {
            () if !backlog.has_planned() => Ok(()),
            () if waits => return Ok(()),
            () => self.gate.pass(&backlog.planned(), &mut self.store)?,
        };
        match (judged, stop.take()) {
            (Ok(()), earlier) => {
                self.accept_zone(backlog)?;
                backlog.pass_planned();
                earlier.inspect(|_| tracing::info!("no longer stopped"));
            }
            (Err(why), earlier) => {
                if earlier.is_none_or(|it| discriminant(&it.0) != discriminant(&why)) {
                    tracing::error!("stopped: {why}");
                }
                *stop = Some((why, Instant::now(), backlog.planned_version));
            }
        }
        Ok(())
    }

    /// Rule: only a zone that has passed the gate can agree with the cluster. Where a rejected one equals
    /// it, that is chance.
    fn accept_zone(&mut self, backlog: &mut Backlog) -> Result<()> {
        let agreements = std::mem::take(&mut backlog.agreements);
        if !agreements.is_empty() || !self.store.progress.knows_authors {
            self.store.edit(|copies| {
                copies.progress.knows_authors = true;
                agreements.iter().try_for_each(|(name, below)| copies.forget_authors(name, *below))
            })?;
        }
        Ok(())
    }

    fn send(&self, backlog: &mut Backlog) {
        let origin = &self.cluster.origin;
        let count = self.store.progress.position.expect("the zone is fetched first").count;
        let fits = |it: &_| fits(it, origin, self.key.name());
        while let Some((number, change)) = backlog.next_to_send() {
            change.untouched_since = Some((count, Owner::REGISTRY));
            let whole = change.in_one_update(origin, &fits);
            let (update, is_whole) = ((change.name.clone(), number), whole.is_some());
            let message = whole.unwrap_or_else(|| change.first_update(origin, &fits));
            let (client, key, events) =
                (self.client.clone(), self.key.clone(), self.events.clone());
            tokio::spawn(async move {
                let signed = message.sign(&key, SystemTime::now(), DEFAULT_LIFETIME);
                let outcome = client.submit(&signed, Instant::now() + UPDATE_TIMEOUT).await;
                let _has_ended = events.send(Event::Outcome { update, outcome, is_whole });
            });
        }
    }

    /// Retries what is due, and tells how things stand.
    fn review(&self, state: &mut State) {
        if !is_due(state.reviewed_at, REVIEW) {
            return;
        }
        let (backlog, serial) = (&mut state.backlog, self.store.progress.serial.unwrap_or(0));
        let (pending, oldest) = backlog.review(Instant::now());
        if state.reported_version.replace(backlog.problems_version)
            != Some(backlog.problems_version)
        {
            let lines =
                backlog.problems.iter().map(|it| format!("{}: {}\n", it.0.fmt_with_dot(), it.1));
            let new = self.report.with_extension("new");
            let written = fs::write(&new, String::from_iter(lines));
            if let Err(error) = written.and_then(|()| fs::rename(new, &self.report)) {
                tracing::warn!("cannot write {}: {error}", self.report.display());
            }
        }

        // A busy primary always has changes under way, so those since the first poll do not count.
        state.first_copied_at = state.first_copied_at.or(state.copied_at);
        let has_matched =
            state.first_copied_at.is_some_and(|first| oldest.is_none_or(|it| it > first));
        if !state.is_ready && has_matched && state.has_read_all && state.stop.is_none() {
            let (origin, skipped) = (self.cluster.origin.fmt_with_dot(), backlog.problems.len());
            let address = self.primary.address;
            say(format_args!(
                "ready: {origin} follows {address} from serial {serial}, with {skipped} names skipped"
            ));
            state.is_ready = true;
        }
        // Until then nobody knows since when the changes that it found at its start have been due.
        let copied_at = state.copied_at.filter(|_| state.is_ready);
        *self.metrics.lock().expect("a panic ends the process") = Metrics {
            matched_at: copied_at.map(|copied| copied.min(oldest.unwrap_or(copied))),
            serial,
            pending,
            skipped: backlog.problems.len(),
            saved: backlog.saved,
            is_stopped: state.stop.is_some(),
            primary_fails: state.setback.is_some(),
            chain_fails: state.chain_fails,
        };
        state.reviewed_at = Some(Instant::now());
    }
}
