//! Runs the updates of one block.

use super::{
    Decided,
    planning::{Forecast, Ground, Job, Planned},
};
use crate::{
    Account, Outcome, Progress, Role, books,
    chain::{Author, Recorder},
    index::Index,
    legacy,
    outcomes::{Floors, Outcomes},
    quota::{Budget, Pool},
    update::{
        Directory, Plan, Refusal, Request, Reserve, Verified, limits::NEIGHBOUR_BYTES_PER_BYTE,
    },
};
use bytes::Bytes;
use foldhash::fast::RandomState;
use septet_zone::{
    Draft, Name, Owner,
    trie::{Key, Overlay, PREFETCH_KEYS},
};
use std::{
    collections::{BTreeSet, HashMap},
    sync::atomic::AtomicU64,
};

/// What the books say of one registrar. It is read once for a block, in which only that registrar's
/// own updates change any of it.
struct Sender {
    account: Account,
    floors: Floors,
    role: Role,
    /// See [`Job::taken_bytes`].
    taken_bytes: AtomicU64,
}

impl Sender {
    fn job<'a>(&'a self, update: &'a Verified) -> Job<'a> {
        Job { update, owner: self.account.owner, role: self.role, taken_bytes: &self.taken_bytes }
    }
}

struct Run<'a> {
    zone: &'a mut Draft,
    books: &'a mut Overlay,
    outcomes: Outcomes<'a>,
    recorder: &'a mut Recorder,
    progress: &'a Progress,
    /// That of the last version.
    last: &'a Progress,
    is_frozen: bool,
    pool: Pool,
    /// Those of the senders, and of the owners whose names a back end has changed.
    budgets: Budgets,
    directory: Directory,
    /// The large leaves that are paid for as neighbours. A version copies each only once.
    neighbours: BTreeSet<Key>,
    results: Results,
}

/// See the fields of [`Executed`](super::Executed) that have these names.
#[derive(Default)]
pub(super) struct Results {
    pub decided: Vec<Decided>,
    pub deferred: Vec<Decided>,
    pub crowded_out: Vec<Decided>,
    /// An update has expired since the last version, so that an honest leader may have proposed it.
    pub has_overdue: bool,
}

/// An update, and its check if it has had one.
type Parsed = (Request, Option<Verified>);
/// By the keys of their accounts. Each writes only its own entry in the books, so their order does not
/// matter.
type Senders = HashMap<Key, Option<Sender>, RandomState>;
/// The same holds for these.
type Budgets = HashMap<Owner, Budget, RandomState>;

pub(super) fn run(
    origin: &Name,
    zone: &mut Draft,
    (books, index, recorder): (&mut Overlay, &Index, &mut Recorder),
    [progress, last]: [&Progress; 2],
    updates: &[Bytes],
    checked: impl Fn(usize) -> Option<Verified>,
) -> Results {
    let parse = |(index, bytes): (usize, &Bytes)| match checked(index)
        .filter(|checked| checked.request().bytes() == bytes)
    {
        Some(checked) => Some((checked.request().clone(), Some(checked))),
        None => Some((Request::parse(bytes.clone(), origin).ok()?, None)),
    };
    let mut parsed: Vec<Parsed> = updates.iter().enumerate().filter_map(parse).collect();
    if let Some(bar) = legacy::bar::Bar::read(progress.level, |key| books.get(key)) {
        parsed.retain(|(request, _)| !bar.bars_update(request));
    }
    let is_frozen = books.get(&books::FROZEN).is_some();
    let pool = Pool::of(|key| books.get(key));
    let (directory, neighbours, results) = Default::default();
    let budgets = Budgets::with_capacity_and_hasher(parsed.len() / 2, RandomState::default());
    let outcomes = Outcomes::after(index, parsed.len());
    let mut run = Run {
        zone,
        books,
        outcomes,
        recorder,
        progress,
        last,
        is_frozen,
        pool,
        budgets,
        directory,
        neighbours,
        results,
    };
    let mut senders = Senders::with_capacity_and_hasher(parsed.len() / 2, RandomState::default());
    for (request, _) in &parsed {
        senders.entry(*request.account_key()).or_insert_with(|| run.read_sender(request));
    }
    run.check_together(&mut parsed, &senders);
    let mut forecasts = run.plan_ahead(&parsed, &senders).into_iter();
    for group in parsed.chunks(PREFETCH_KEYS) {
        let mut forecasts = forecasts.next().unwrap_or_default().into_iter();
        if forecasts.len() == 0 {
            run.ground().prefetch(group.iter().map(|it| &it.0));
        }
        for update in group {
            let sender = senders.get_mut(update.0.account_key()).and_then(Option::as_mut);
            let forecast = forecasts.next().flatten();
            sender.and_then(|sender| run.update(update, sender, forecast));
        }
    }
    run.budgets.into_values().for_each(|budget| budget.write(run.books));
    run.pool.write(run.books);
    run.outcomes.write(run.books, progress.height);
    run.results
}

impl Run<'_> {
    fn read_sender(&mut self, request: &Request) -> Option<Sender> {
        let account: Account = books::decode(self.books.get(request.account_key())?);
        self.read_budget(account.owner);
        let floors = Floors::of(|key| self.books.get(key), account.owner);
        let role = Role::of(|key| self.books.get(key), account.owner);
        Some(Sender { account, floors, role, taken_bytes: 0.into() })
    }

    fn read_budget(&mut self, owner: Owner) {
        self.budgets.entry(owner).or_insert_with(|| Budget::of(|key| self.books.get(key), owner));
    }

    /// Checks the signatures that [`Self::update`] would check one by one, and drops the forgeries.
    fn check_together(&self, parsed: &mut Vec<Parsed>, senders: &Senders) {
        let to_check = |(at, (request, checked)): (usize, &Parsed)| {
            checked.is_none().then_some(())?;
            let sender = senders[request.account_key()]
                .as_ref()
                .filter(|it| self.may_decide(request, it) && self.is_new(request))?;
            Some((at, (request.clone(), sender.account.registrar.public_key)))
        };
        let (places, requests): (Vec<_>, Vec<_>) =
            parsed.iter().enumerate().filter_map(to_check).unzip();
        let mut verdicts = places.into_iter().zip(Request::verify_each(&requests)).peekable();
        let mut places = 0..;
        parsed.retain_mut(|(_, checked)| {
            let place = places.next();
            let verdict = verdicts.next_if(|(at, _)| Some(*at) == place);
            verdict.is_none_or(|(_, verdict)| verdict.map(|update| *checked = Some(update)).is_ok())
        });
    }

    /// Whether `request` may get an outcome, if it is genuine and [new](Self::is_new).
    fn may_decide(&self, request: &Request, Sender { account, floors, .. }: &Sender) -> bool {
        !(request.is_too_long_lived(self.progress.time_ms)
            || self.progress.doubts_validity_of(request)
            || account.postdates(request)
            || self.outcomes.bars(floors, request)
            || self.budgets[&account.owner].barred(&self.pool, account).is_some())
    }

    fn is_new(&self, request: &Request) -> bool {
        !self.outcomes.is_remembered(self.books, request)
    }

    fn ground(&self) -> Ground<'_> {
        let Self { zone, books, outcomes, recorder, progress, .. } = self;
        Ground { zone, books, outcomes, recorder, level: progress.level }
    }

    /// Gives nothing unless the caller has lent a pool of threads.
    fn plan_ahead(&self, parsed: &[Parsed], senders: &Senders) -> Vec<Vec<Option<Forecast>>> {
        if !septet_zone::is_in_pool() || self.is_frozen {
            return Vec::new();
        }
        let steady_ms = self.progress.clock.steady_ms;
        let jobs = parsed.iter().map(|(request, checked)| {
            let sender = senders[request.account_key()].as_ref()?;
            let update = checked
                .as_ref()
                .filter(|it| *it.public_key() == sender.account.registrar.public_key)?;
            (!self.budgets[&sender.account.owner].must_wait(steady_ms)).then(|| sender.job(update))
        });
        self.ground().plan_ahead(&Vec::from_iter(jobs))
    }

    /// Rule: whether an update gets an outcome depends on no other registrar's updates, and on no
    /// forgery. It gets none only if no registrar signed it, if it has or had one, if the date is
    /// in doubt, or if its own registrar is [barred](crate::Barred) or must wait. Others' updates
    /// bear on that only through the pool behind the default quotas.
    fn update(
        &mut self,
        (request, checked): &Parsed,
        sender: &mut Sender,
        forecast: Option<Forecast>,
    ) -> Option<()> {
        let is_untimely = self.progress.doubts_validity_of(request);
        self.results.has_overdue |= is_untimely && !self.last.doubts_validity_of(request);
        let planned = forecast.and_then(|it| self.ground().confirm(it));
        (self.may_decide(request, sender) && (planned.is_some() || self.is_new(request)))
            .then_some(())?;
        let (key, owner) = (&sender.account.registrar.public_key, sender.account.owner);
        let update = match checked.clone().filter(|checked| checked.public_key() == key) {
            Some(checked) => checked,
            None => request.clone().verify(key).ok()?,
        };
        let decided =
            Decided { id: request.id(), owner, cost_us: request.cost_us(), is_saved: false };
        // Only now, so that a forgery is not charged to the registrar that it names.
        if self.budgets[&owner].must_wait(self.progress.clock.steady_ms) {
            self.results.deferred.push(decided);
            return None;
        }
        // It pays for its plan even if it is out of turn, since that may have been made ahead.
        let plan = self.plan(&sender.job(&update), planned);
        let outcome = match (self.check_turn(request), plan) {
            (Ok(reserve), Ok(plan)) => self.carry_out(plan, &sender.account, reserve),
            (Err(refusal), _) | (_, Err(refusal)) => Some(Err(refusal)),
        };
        let Some(outcome) = outcome else {
            self.results.crowded_out.push(decided);
            return None;
        };
        self.outcomes.remember(self.books, self.progress, (&sender.account, request), outcome);
        if outcome.is_ok() && !legacy::updates::leaves_floor(self.progress.level) {
            sender.floors.pass(self.books, owner, request, self.progress.latest_date_s());
        }
        budget(&mut self.budgets, owner).change(&mut self.pool, |usage| usage.outcomes += 1);
        self.results.decided.push(Decided { is_saved: outcome.is_ok(), ..decided });
        Some(())
    }

    /// Gives what `request` reserves for earlier updates, if anything.
    fn check_turn(&self, request: &Request) -> Result<Option<Reserve>, Refusal> {
        if legacy::updates::ignores_precedence(self.progress.level) {
            return Ok(None);
        }
        let precedence = request.precedence()?;
        let has_had_turn = |earlier| self.outcomes.has_had_turn(self.books, earlier);
        Refusal::OutOfTurn.unless(precedence.follows.iter().all(has_had_turn))?;
        Ok(Some(precedence.reserve).filter(|it| *it != Reserve::default()))
    }

    fn plan(&mut self, job: &Job, planned: Option<Planned>) -> Result<Plan, Refusal> {
        let has_later_edns = job.update.request().edns_version() != 0;
        Refusal::EdnsVersion.unless(
            !has_later_edns || legacy::updates::ignores_edns_version(self.progress.level),
        )?;
        Refusal::Frozen.unless(!self.is_frozen)?;
        let Planned { plan, taken_bytes, .. } =
            planned.unwrap_or_else(|| self.ground().plan(job, &self.directory));
        budget(&mut self.budgets, job.owner)
            .pay_for_rewriting(self.progress.clock.steady_ms, taken_bytes);
        plan
    }

    /// Applies the quotas, which are those of the names' owners, and then the brake, which is that of
    /// the sender's `account`. Gives no outcome if the pool has no room.
    fn carry_out(
        &mut self,
        plan: Plan,
        account: &Account,
        reserve: Option<Reserve>,
    ) -> Option<Outcome> {
        let sender = account.owner;
        for &(owner, growth) in &plan.growth {
            self.read_budget(owner);
            let budget = &self.budgets[&owner];
            let bytes = budget.charge_for(growth);
            let fits = |bytes| budget.has_room_for(&self.pool, bytes);
            if reserve.is_some_and(|it| Reserve::is_needed(bytes, it.bytes, fits)) {
                return Some(Err(Refusal::OutOfTurn));
            }
            if !fits(bytes) {
                return (!budget.is_held_by(&self.pool)).then_some(Err(Refusal::OverQuota));
            }
        }
        let Self { zone, books, recorder, progress, pool, budgets, neighbours, .. } = self;
        if !legacy::updates::has_no_brake(progress.level) {
            let (budget, steady_ms) = (budget(budgets, sender), progress.clock.steady_ms);
            let Plan { net_deletions, redirections, .. } = plan;
            if let Err(why) = budget.admit(books, steady_ms, net_deletions, redirections, reserve) {
                return Some(Err(why));
            }
        }
        for &(owner, growth) in &plan.growth {
            budget(budgets, owner).change(pool, |usage| usage.grow(growth));
        }
        let copied = plan.neighbours.iter().filter(|(key, _)| neighbours.insert(**key));
        if let bytes @ 1.. = copied.map(|(_, bytes)| bytes / NEIGHBOUR_BYTES_PER_BYTE).sum() {
            budget(budgets, sender).pay_for_rewriting(progress.clock.steady_ms, bytes);
        }
        recorder.note_idle_deletions(books, sender, &plan.idle_deletions);
        let author = (Author::Registrar(sender), account.earlier_keys.len() as u32);
        plan.carry_out(zone, books, |books, note| recorder.note(books, author, note));
        Some(Ok(()))
    }
}

fn budget(budgets: &mut Budgets, owner: Owner) -> &mut Budget {
    budgets.get_mut(&owner).expect("it has been read")
}
