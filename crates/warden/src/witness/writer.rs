//! Keeps a witness's file up with the warden's record, and lets each vote go once the file has it.
//!
//! Rule: an error says nothing about a restore. Only votes in the file that this warden has neither
//! read there nor begun to write show that its machine was restored with its memory.

use super::{Record, State, Witness, WitnessFile, helper::Helper, place::Request};
use anyhow::Result;
use std::{collections::BTreeMap, time::Instant};
use tracing::warn;

pub(super) struct Writer {
    helper: Helper,
    /// What the file held when this warden last read or wrote it.
    known: Option<Record>,
    /// That is on the volume for certain, and so is only read: each pledge of an outage comes as a vote does.
    is_flushed: bool,
    /// Asks whether the volume is fit, unless the site is a trial.
    fitness: Option<Request>,
    /// It has been answered for the volume that is there now.
    is_judged: bool,
}

impl Writer {
    /// Reads `file`, and gives the state from which the warden starts.
    pub fn open(file: &WitnessFile) -> (Self, State) {
        let mut helper = file.helper();
        let read = helper.ask(&Request::READ).inspect_err(|error| warn!("{error:#}"));
        let mut record = read.ok().flatten().unwrap_or_default();
        // If it has read nothing, its first update only reads.
        let known = Some(record.clone());
        let mut rewrite = || {
            helper.ask(&Request::Update { expects: None, new: None })?;
            helper.change(|it| it.clone_from(&record))
        };
        let (is_empty, fitness) = (record == Record::default(), file.fitness_request());
        let is_stale = !is_empty && rewrite().is_err();
        // That was no record of this warden's, and a newer volume may yet be mounted.
        helper.last_write = None;
        let flaw = fitness.as_ref().filter(|_| !is_empty).and_then(|it| helper.ask(it).err());
        if is_stale || flaw.is_some() {
            record = record.without_confirmations();
        }
        let flaw = flaw.map(|error| format!("{error:#}"));
        let writer = Self { helper, known, is_flushed: false, fitness, is_judged: false };
        (writer, State { flushed: record.clone(), record, flaw, ..State::default() })
    }

    /// Reads the file once, and writes it if it lacks anything.
    pub fn attempt(&mut self, witness: &Witness) {
        witness.state().tried_at = Some(Instant::now());
        witness.note_outcome(self.update(witness));
        // Another volume fails the next update, or holds another record.
        self.is_judged &= self.is_flushed;
        if let Some(request) = self.fitness.as_ref().filter(|_| self.is_flushed && !self.is_judged)
        {
            let outcome = self.helper.ask_patiently(request).map(drop);
            self.is_judged = self.helper.has_replied();
            if self.is_judged {
                witness.note_fitness(outcome);
            }
        }
    }

    fn update(&mut self, witness: &Witness) -> Result<()> {
        let state = witness.state();
        let record = state.record.clone();
        let votes = state.voters.values().filter_map(|it| Some((it.run, it.waiting?)));
        let votes = BTreeMap::from_iter(votes);
        drop(state);

        // What it has only read may stem from a write whose flush has failed.
        let was_flushed = std::mem::take(&mut self.is_flushed);
        let owes_flush = !was_flushed && (!votes.is_empty() || self.helper.last_write.is_some());
        let writes = self.known.as_ref() != Some(&record) || owes_flush;
        let update =
            Request::Update { expects: self.known.clone(), new: writes.then(|| record.clone()) };
        let (found, outcome) = match self.helper.ask_patiently(&update) {
            Ok(found) => (found, Ok(())),
            Err(error) => match self.helper.ask_patiently(&Request::READ) {
                Ok(found) => (found, Err(error)),
                Err(_) => return Err(error),
            },
        };
        if outcome.is_ok() {
            self.helper.note_seat();
        }
        let mut state = witness.state();
        if found != self.known {
            self.take_in(found, &mut state);
        } else if outcome.is_ok() {
            if writes {
                state.flushed.clone_from(&record);
            }
            (self.known, self.is_flushed) = (Some(record), writes || was_flushed);
            for voter in state.voters.values_mut() {
                votes.get(&voter.run).inspect(|vote| voter.let_send(**vote));
            }
        }
        outcome
    }

    /// The file holds something else than before: a write that was not confirmed has landed or was torn,
    /// its volume has come late or is another, or this machine was restored with its memory.
    fn take_in(&mut self, found: Option<Record>, state: &mut State) {
        let before = std::mem::replace(&mut self.known, found.clone()).unwrap_or_default();
        let (found, written) = (found.unwrap_or_default(), self.helper.last_write.as_ref());
        if written == Some(&found) {
            return;
        }
        let has_forgotten =
            written.is_some_and(|it| state.record.disown_votes(it, &before, &found));
        if state.record.catch_up_with(found) || has_forgotten {
            state.has_news = true;
            state.voters.clear();
        }
    }
}
