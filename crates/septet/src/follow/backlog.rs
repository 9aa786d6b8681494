//! The changes that are due, and the names that cannot be changed. It does no I/O but to log.
//!
//! Rule: a name has one update under way, and is planned again only when the chain shows that something
//! has touched it. That update has then taken effect or never will, since it requires the name untouched.

use super::plan::{Problem, Verdict};
use crate::sync::{change::Change, send::CHANGED};
use septet_client::Outcome;
use septet_zone::Name;
use std::{
    collections::{BTreeMap, HashMap, HashSet, VecDeque},
    time::{Duration, Instant},
};

/// So many updates may await their outcome. The client paces them further.
const MAX_OPEN: usize = 4096;
const FIRST_RETRY: Duration = Duration::from_secs(1);
/// Also for a saved update that the chain does not show.
const LONGEST_RETRY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// It has yet to pass the gate.
    Planned,
    Passed,
    /// As the update with this number.
    Sent(u64),
    /// Each of these is sent again at that time.
    Saved(Instant),
    Failed(Instant),
}

struct Task {
    change: Change,
    stage: Stage,
    /// When the primary was seen to have what the cluster lacks. None once that is saved.
    due_since: Option<Instant>,
    /// When the primary changed the name again, after this change was sent.
    overtaken_at: Option<Instant>,
    failures: u32,
    /// See [`Verdict::makes_room`].
    makes_room: bool,
}

#[derive(Default)]
pub(super) struct Backlog {
    /// The names that are to be planned, each with its [`Task::due_since`].
    queue: HashMap<Name, Instant>,
    tasks: HashMap<Name, Task>,
    /// The tasks in that stage.
    planned: HashSet<Name>,
    /// The same in their order, among names whose tasks have gone.
    passed: VecDeque<Name>,
    /// The tasks that can go on only after a reading of the chain.
    awaiting_chain: HashSet<Name>,
    /// Each [`Verdict::agreement`] that stands. It counts only once the primary's zone has passed the gate.
    pub agreements: HashMap<Name, bool>,
    sent: u64,
    open: usize,
    pub problems: BTreeMap<Name, Problem>,
    /// Rises whenever `problems` changes.
    pub problems_version: u64,
    /// The same for the changes that have yet to pass the gate.
    pub planned_version: u64,
    pub saved: u64,
}

impl Backlog {
    pub fn enqueue(&mut self, names: impl IntoIterator<Item = Name>, since: Instant) {
        for name in names {
            self.queue.entry(name).and_modify(|it| *it = since.min(*it)).or_insert(since);
        }
    }

    pub fn take_queue(&mut self) -> HashMap<Name, Instant> {
        std::mem::take(&mut self.queue)
    }

    /// The chain shows that something has touched `name`.
    pub fn note_touched(&mut self, name: &Name, now: Instant) {
        for name in name.iter_suffixes() {
            if self
                .tasks
                .get(&name)
                .is_some_and(|it| !matches!(it.stage, Stage::Planned | Stage::Passed))
            {
                self.plan_again(name, now);
            }
        }
    }

    /// The cluster's copy is new, so no task or problem that came from the old one stands.
    pub fn start_over(&mut self, now: Instant) {
        for name in Vec::from_iter(self.tasks.keys().chain(self.problems.keys()).cloned()) {
            self.plan_again(name, now);
        }
        self.agreements.clear();
    }

    fn plan_again(&mut self, name: Name, now: Instant) {
        let task = self.remove(&name);
        let since = task.and_then(|it| it.due_since.or(it.overtaken_at));
        self.enqueue([name], since.unwrap_or(now));
    }

    fn remove(&mut self, name: &Name) -> Option<Task> {
        self.planned_version += u64::from(self.planned.remove(name));
        self.awaiting_chain.remove(name);
        self.tasks.remove(name)
    }

    /// Takes what is now due at `name`.
    pub fn settle(
        &mut self,
        name: &Name,
        Verdict { change, problem, makes_room, agreement }: Verdict,
        since: Instant,
    ) {
        match agreement {
            Some(below) => self.agreements.insert(name.clone(), below),
            None => self.agreements.remove(name),
        };
        // A refusal stands until an update is saved.
        if problem.is_some() || change.is_none() || !self.is_refused(name) {
            self.set_problem(name, problem);
        }
        let mut due_since = since;
        if let Some(task) = self.tasks.get_mut(name) {
            if change
                .as_ref()
                .is_some_and(|it| (&it.old, &it.new) == (&task.change.old, &task.change.new))
            {
                return;
            } else if let Stage::Sent(_) | Stage::Saved(_) = task.stage {
                task.overtaken_at.get_or_insert(since);
                self.awaiting_chain
                    .extend(matches!(task.stage, Stage::Saved(_)).then(|| name.clone()));
                return;
            }
            due_since = task.due_since.unwrap_or(since);
        }
        self.remove(name);
        if let Some(change) = change {
            let (stage, due_since) = (Stage::Planned, Some(due_since));
            self.tasks.insert(
                name.clone(),
                Task { change, stage, due_since, overtaken_at: None, failures: 0, makes_room },
            );
            self.planned.insert(name.clone());
            self.planned_version += 1;
        }
    }

    fn is_refused(&self, name: &Name) -> bool {
        matches!(self.problems.get(name), Some(Problem::Refused(_)))
    }

    fn set_problem(&mut self, name: &Name, problem: Option<Problem>) {
        if self.problems.get(name) == problem.as_ref() {
            return;
        }
        self.problems_version += 1;
        match problem {
            Some(problem) => {
                tracing::warn!("skipped {}: {problem}", name.fmt_with_dot());
                self.problems.insert(name.clone(), problem);
            }
            None => {
                tracing::info!("{} is no longer skipped", name.fmt_with_dot());
                self.problems.remove(name);
            }
        }
    }

    /// The changes that have yet to pass the gate. Those that take names out of the DNS come last, so
    /// that the brake counts the least.
    pub fn planned(&self) -> Vec<&Change> {
        let mut changes = Vec::from_iter(self.planned.iter().map(|it| &self.tasks[it].change));
        changes.sort_by_key(|it| (it.net_deletions() > 0, &it.name));
        changes
    }

    pub fn has_planned(&self) -> bool {
        !self.planned.is_empty()
    }

    pub fn pass_planned(&mut self) {
        for name in Vec::from_iter(self.planned().into_iter().map(|it| it.name.clone())) {
            self.tasks.get_mut(&name).expect("it is planned").stage = Stage::Passed;
            self.passed.push_back(name);
        }
        self.planned = HashSet::new();
    }

    /// The next change to send, and the number under which its outcome is to be told.
    pub fn next_to_send(&mut self) -> Option<(u64, &mut Change)> {
        while self.open < MAX_OPEN {
            let name = self.passed.pop_front()?;
            if self.tasks.get(&name).is_some_and(|it| it.stage == Stage::Passed) {
                (self.sent, self.open) = (self.sent + 1, self.open + 1);
                let task = self.tasks.get_mut(&name)?;
                task.stage = Stage::Sent(self.sent);
                return Some((self.sent, &mut task.change));
            }
        }
        None
    }

    /// `is_whole` is false if the update made only a part of its change.
    pub fn note_outcome(
        &mut self,
        (name, number): (Name, u64),
        outcome: Outcome,
        is_whole: bool,
        now: Instant,
    ) {
        self.open -= 1;
        self.saved += u64::from(matches!(outcome, Outcome::Saved { .. }));
        let Some(task) = self.tasks.get_mut(&name).filter(|it| it.stage == Stage::Sent(number))
        else {
            return;
        };
        let is_overtaken = task.overtaken_at.is_some();
        if let Outcome::Saved { .. } = outcome {
            task.stage = Stage::Saved(now + LONGEST_RETRY);
            let is_whole = is_whole && !task.makes_room;
            task.due_since.take_if(|_| is_whole);
            self.awaiting_chain.extend((is_overtaken || !is_whole).then(|| name.clone()));
            if self.is_refused(&name) {
                self.set_problem(&name, None);
            }
            return;
        }
        task.stage =
            Stage::Failed(now + LONGEST_RETRY.min(FIRST_RETRY * (1 << task.failures.min(8))));
        task.failures += 1;
        match outcome {
            // Another key was quicker, which the chain will show.
            Outcome::Refused { rcode, .. } if CHANGED.contains(&rcode) && task.failures <= 2 => {
                self.awaiting_chain.insert(name.clone());
            }
            Outcome::Refused { rcode, reason, .. } => {
                self.awaiting_chain.remove(&name);
                self.set_problem(
                    &name,
                    Some(Problem::Refused(reason.unwrap_or_else(|| rcode.to_string()))),
                );
            }
            _ => {}
        }
        if is_overtaken {
            self.plan_again(name, now);
        }
    }

    pub fn awaits_chain(&self) -> bool {
        !self.awaiting_chain.is_empty()
    }

    /// Sends again what is due for that. Gives how many changes are not saved, without the refused ones,
    /// and since when the oldest is due. Reads all tasks.
    pub fn review(&mut self, now: Instant) -> (usize, Option<Instant>) {
        let (mut count, mut oldest, mut overtaken) = (0, None, Vec::new());
        for (name, task) in &mut self.tasks {
            match task.stage {
                Stage::Saved(at) | Stage::Failed(at)
                    if at <= now && task.overtaken_at.is_some() =>
                {
                    overtaken.push(name.clone());
                }
                Stage::Saved(at) | Stage::Failed(at) if at <= now => {
                    task.stage = Stage::Passed;
                    self.passed.push_back(name.clone());
                }
                _ => {}
            }
            let is_refused = matches!(self.problems.get(name), Some(Problem::Refused(_)));
            if let Some(since) = task.due_since.or(task.overtaken_at).filter(|_| !is_refused) {
                (count, oldest) = (count + 1, Some(since.min(oldest.unwrap_or(since))));
            }
        }
        overtaken.into_iter().for_each(|name| self.plan_again(name, now));
        let queued = self.queue.values().min().copied();
        (count + self.queue.len(), oldest.into_iter().chain(queued).min())
    }
}
