//! Runs the updates of one block.

use super::Decided;
use crate::{
    Account, Outcome, Progress, Role, books,
    chain::{Author, Recorder},
    index::Index,
    legacy,
    outcomes::{Floors, Outcomes},
    quota::{Budget, Pool},
    update::{Authority, Directory, Plan, Refusal, Request, Verified, limits::REWRITE_BURST_BYTES},
};
use bytes::Bytes;
use septet_zone::{
    Draft, Name, Owner,
    trie::{Key, Overlay, PREFETCH_KEYS},
};
use std::collections::{BTreeMap, HashMap};

/// What the books say of one registrar. It is read once for a block, in which only that registrar's
/// own updates change any of it.
struct Sender {
    account: Account,
    floors: Floors,
    role: Role,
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
    budgets: BTreeMap<Owner, Budget>,
    directory: Directory,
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
type Senders = HashMap<Key, Option<Sender>>;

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
    let (budgets, directory, results) = Default::default();
    let outcomes = Outcomes::after(index);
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
        results,
    };
    let mut senders = Senders::new();
    for (request, _) in &parsed {
        senders.entry(*request.account_key()).or_insert_with(|| run.read_sender(request));
    }
    run.check_together(&mut parsed, &senders);
    for group in parsed.chunks(PREFETCH_KEYS) {
        run.prefetch(group, origin);
        for update in group {
            let sender = senders.get_mut(update.0.account_key()).and_then(Option::as_mut);
            sender.and_then(|sender| run.update(update, sender));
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
        Some(Sender { account, floors, role })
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
                .filter(|it| self.may_decide(request, it))?;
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

    /// Whether `request` may get an outcome, if it is genuine.
    fn may_decide(&self, request: &Request, Sender { account, floors, .. }: &Sender) -> bool {
        !(request.is_too_long_lived(self.progress.time_ms)
            || self.progress.doubts_validity_of(request)
            || account.postdates(request)
            || self.outcomes.is_replay(self.books, floors, request)
            || self.budgets[&account.owner].barred(&self.pool, account).is_some())
    }

    /// Each update reads a leaf that is in no cache. Fetching those of several together overlaps the
    /// waits for memory.
    fn prefetch(&self, group: &[Parsed], origin: &Name) {
        self.zone.prefetch(&Vec::from_iter(group.iter().filter_map(|it| it.0.first_leaf(origin))));
    }

    /// Rule: whether an update gets an outcome depends on no other registrar's updates, and on no
    /// forgery. It gets none only if no registrar signed it, if it has or had one, if the date is
    /// in doubt, or if its own registrar is [barred](crate::Barred) or must wait. Others' updates
    /// bear on that only through the pool behind the default quotas.
    fn update(&mut self, (request, checked): &Parsed, sender: &mut Sender) -> Option<()> {
        let is_untimely = self.progress.doubts_validity_of(request);
        self.results.has_overdue |= is_untimely && !self.last.doubts_validity_of(request);
        self.may_decide(request, sender).then_some(())?;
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
        let outcome = match self.plan(&update, sender) {
            Ok(plan) => self.carry_out(plan, &sender.account),
            Err(refusal) => Some(Err(refusal)),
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

    fn plan(&mut self, update: &Verified, sender: &Sender) -> Result<Plan, Refusal> {
        let has_later_edns = update.request().edns_version() != 0;
        Refusal::EdnsVersion.unless(
            !has_later_edns || legacy::updates::ignores_edns_version(self.progress.level),
        )?;
        Refusal::Frozen.unless(!self.is_frozen)?;
        let (owner, role, level) = (sender.account.owner, sender.role, self.progress.level);
        let authority =
            Authority { owner, role, level, directory: &self.directory, recorder: self.recorder };
        let mut left_bytes = REWRITE_BURST_BYTES as i64;
        let plan = update.plan(authority, (self.zone, self.books), &mut left_bytes);
        let taken_bytes = REWRITE_BURST_BYTES.saturating_add_signed(-left_bytes);
        budget(&mut self.budgets, owner)
            .pay_for_rewriting(self.progress.clock.steady_ms, taken_bytes);
        plan
    }

    /// Applies the quotas, which are those of the names' owners, and then the brake, which is that of
    /// the sender's `account`. Gives no outcome if the pool has no room.
    fn carry_out(&mut self, plan: Plan, account: &Account) -> Option<Outcome> {
        let sender = account.owner;
        for &(owner, bytes) in &plan.growth_bytes {
            self.read_budget(owner);
            let budget = &self.budgets[&owner];
            if !budget.has_room_for(&self.pool, bytes) {
                return (!budget.is_held_by(&self.pool)).then_some(Err(Refusal::OverQuota));
            }
        }
        let Self { zone, books, recorder, progress, pool, budgets, .. } = self;
        if plan.net_deletions != 0 && !legacy::updates::has_no_brake(progress.level) {
            let tally = budget(budgets, sender).deletions();
            if !tally.admit(books, sender, progress.clock.steady_ms, plan.net_deletions) {
                return Some(Err(Refusal::Braked));
            }
        }
        for &(owner, bytes) in &plan.growth_bytes {
            budget(budgets, owner).change(pool, |usage| usage.growth_bytes += bytes);
        }
        recorder.note_idle_deletions(books, sender, &plan.idle_deletions);
        let author = (Author::Registrar(sender), account.earlier_keys.len() as u32);
        plan.carry_out(zone, books, |books, note| recorder.note(books, author, note));
        Some(Ok(()))
    }
}

fn budget(budgets: &mut BTreeMap<Owner, Budget>, owner: Owner) -> &mut Budget {
    budgets.get_mut(&owner).expect("it has been read")
}
