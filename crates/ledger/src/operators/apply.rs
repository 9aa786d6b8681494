//! Carries out the mandates of a finalized block.

use super::{Action, Decision, Mandate, Objection, membership};
use crate::{
    Account, Affairs, Cluster, DeletionLimit, Level, Progress, Quota, Registrar, books,
    chain::{Author, Recorder},
    keys::{Caches, KeyObjection, ZoneKeys},
    legacy, outcomes,
    quota::Pool,
    registry::{brake, redirections},
    ticker::Ticker,
};
use bytes::Bytes;
use ed25519_dalek::VerifyingKey;
use septet_zone::{Draft, Owner, trie::Overlay};

/// All that a mandate may change.
pub(crate) struct Office<'a> {
    pub cluster: &'a Cluster,
    pub zone: &'a mut Draft,
    pub books: &'a mut Overlay,
    pub affairs: &'a mut Affairs,
    pub time_ms: u64,
    pub progress: &'a mut Progress,
    pub recorder: &'a mut Recorder,
    /// The level of the next block, which only an order of an old level changes.
    pub next_level: &'a mut Level,
}

impl Office<'_> {
    /// True if `mandate` was decided now. One that is void or known changes nothing.
    pub fn take(&mut self, mandate: &Mandate) -> bool {
        let key = books::decision_key(&mandate.proposal);
        let is_in_time = match mandate.proposal.action {
            // Such an order says that the reckoned date is wrong.
            Action::TakeDateBack { .. } => self.date_taken_back(mandate).is_some(),
            _ => mandate.check_time(self.progress.latest_date_s()).is_ok(),
        };
        let is_due = is_in_time
            && !legacy::orders::ignores(self.progress.level, &mandate.proposal.action)
            && self.books.get(&key).is_none()
            && mandate.check_approvals(self.cluster, &self.affairs.roster).is_ok();
        if is_due {
            let decision = legacy::orders::decide(self, mandate).unwrap_or_else(|| {
                mandate.proposal.action.check_is_bound()?;
                self.check_age(&mandate.proposal)?;
                self.act(mandate)
            });
            self.books.put(key, Some(books::encode(&decision)));
        }
        is_due
    }

    /// A preview tries an order that has no condition yet.
    pub(super) fn act(&mut self, mandate: &Mandate) -> Decision {
        let action = &mandate.proposal.action;
        action.check_form(self.zone.origin())?;
        if let Action::IfUnchanged { prior, order } = action {
            Objection::Changed.unless(self.prior(order).as_ref() == Some(prior))?;
        }
        self.carry_out(mandate)?;
        self.count_order(action.plain());
        Ok(())
    }

    /// Does what `mandate` says, whatever its condition.
    pub fn carry_out(&mut self, mandate: &Mandate) -> Decision {
        if let Some(decision) = legacy::orders::carry_out(self, mandate) {
            return decision;
        }
        match mandate.proposal.action.plain() {
            Action::IfUnchanged { .. } => Err(Objection::Invalid)?,
            Action::AddRegistrar(registrar) => self.add(registrar)?,
            Action::ChangeKey(registrar) => self.change_key(registrar)?,
            Action::Suspend { registrar } => {
                self.write(Account { suspended: true, ..self.account(registrar)? });
            }
            Action::Reinstate { registrar } => {
                self.write(Account { suspended: false, ..self.account(registrar)? });
            }
            Action::Move { delegation, to } => {
                let owner = self.owner_named(to.as_deref())?;
                let cut = books::parse_name(delegation).ok_or(Objection::Invalid)?;
                self.noting(mandate, &cut, |office| office.move_name(&cut, owner).map(Some))?;
            }
            Action::SetRecords { name, rtype, ttl, data } => {
                self.set_records(mandate, name, rtype, *ttl, data)?;
                Caches::note_ttl(self.books, *ttl);
            }
            Action::Disown { name } => {
                let name = books::parse_name(name).ok_or(Objection::Invalid)?;
                self.noting(mandate, &name, |office| office.disown(&name).map(Some))?;
            }
            Action::ForNames { verb, names } => self.for_names(mandate, verb, names)?,
            Action::SetRole { registrar, role } => {
                let owner = self.account(registrar)?.owner;
                role.write(self.books, owner);
            }
            Action::SetBrake { registrar, deletions, quota } => {
                self.set_brake(registrar.as_deref(), deletions, quota)?;
                let now_ms = self.progress.clock.steady_ms;
                for account in Vec::from_iter(self.accounts()) {
                    brake::forget_refusal_unless_on(self.books, account.owner, now_ms);
                }
            }
            Action::LimitRedirections { registrar, limit } => {
                limit.write(self.books, self.owner_named(registrar.as_deref())?);
                let now_ms = self.progress.clock.steady_ms;
                for account in Vec::from_iter(self.accounts()) {
                    redirections::forget_ended_alarm(self.books, account.owner, now_ms);
                }
            }
            Action::SetQuota { registrar, quota } => {
                let account = registrar.as_ref().map(|name| self.account(name)).transpose()?;
                quota.write(self.books, account.map(|account| account.owner));
                Pool::count_members(self.books, self.progress.level);
            }
            Action::SetDelays(table) => {
                Objection::Invalid.unless(table.check(self.cluster.genesis.sites.len()).is_ok())?;
                self.affairs.set_delays(self.cluster, **table, self.progress.height);
            }
            Action::SetSerialPeriod { period_ms: period } => {
                period.check(&self.cluster.genesis.settings).or(Err(Objection::Invalid))?;
                let mut ticker = Ticker::read(self.books);
                ticker.set_period(*period);
                ticker.write(self.books);
            }
            Action::RaiseSerial { above } => {
                Objection::SerialTooFar.unless(Ticker::skip_to(self.books, self.zone, *above))?;
            }
            Action::RollKey { algorithm } => self.change_keys(|keys| keys.roll(*algorithm))?,
            Action::RetireKey { tag, ds_ttl_s } => {
                let now_ms = self.progress.clock.steady_ms;
                self.change_keys(|keys| keys.retire(*tag, *ds_ttl_s, now_ms))?;
            }
            Action::SetForeignKeys { keys: foreign, other_algorithm } => {
                self.change_keys(|keys| keys.set_foreign(foreign, *other_algorithm))?;
            }
            Action::Freeze => self.books.put(books::FROZEN, Some(Bytes::from_static(&[1]))),
            Action::Thaw => self.books.put(books::FROZEN, None),
            Action::TakeDateBack { not_before_s, .. } => {
                self.take_date_back(mandate, *not_before_s)?
            }
            Action::ReplaceSite(card) => self.replace_site(card)?,
            Action::CancelReplacement { site } => {
                membership::cancel_replacement(self.affairs, *site)?
            }
            Action::ChangeOperator(operator) => {
                membership::change_operator(self.affairs, operator)?
            }
            Action::ChangeAdministrator { site, public_key } => {
                membership::change_administrator(self.affairs, *site, public_key)?;
            }
            Action::RaiseLevel { level, .. } => {
                Objection::LevelNotReached.unless(*level <= self.progress.level)?;
            }
            Action::Renew { .. } | Action::Refound { .. } | Action::RefoundAbove { .. } => {
                Err(Objection::NotForTheLog)?
            }
        }
        Ok(())
    }

    pub fn set_brake(
        &mut self,
        registrar: Option<&str>,
        deletions: &DeletionLimit,
        quota: &Option<Quota>,
    ) -> Decision {
        let owner = registrar.map(|name| self.account(name)).transpose()?.map(|it| it.owner);
        self.books.put(DeletionLimit::key(owner), Some(books::encode(deletions)));
        quota.iter().for_each(|quota| quota.write(self.books, owner));
        Pool::count_members(self.books, self.progress.level);
        Ok(())
    }

    pub fn change_keys(
        &mut self,
        change: impl FnOnce(&mut ZoneKeys) -> Result<(), KeyObjection>,
    ) -> Decision {
        let mut keys = self.affairs.zone_keys().ok_or(Objection::Invalid)?;
        change(&mut keys).map_err(Objection::Keys)?;
        self.affairs.keys = Some(keys.into());
        Ok(())
    }

    /// Rule: a site key is in force only once. A machine that came back with it would count its
    /// incarnations from 1 again, and its warden, which erases all below a number that a sealed roster
    /// names, could be shown a roster from before it left.
    fn replace_site(&mut self, new: &crate::SiteCard) -> Decision {
        let has_served = self.books.get(&books::outgoing_machine_key(&new.site_key)).is_some();
        Objection::KeyInUse.unless(!has_served)?;
        membership::replace_site(self.affairs, new, self.progress.height)?;
        let old = self.affairs.roster.card(new.id).expect("the order was accepted").site_key;
        self.books.put(books::outgoing_machine_key(&old), Some(Bytes::from_static(&[1])));
        Ok(())
    }

    fn date_taken_back(&self, mandate: &Mandate) -> Option<u64> {
        mandate.date_taken_back(&self.progress.clock, self.time_ms)
    }

    fn take_date_back(&mut self, mandate: &Mandate, not_before_s: u32) -> Decision {
        let date_ms = self.date_taken_back(mandate).expect("it is in time");
        self.progress.clock.take_date_back(date_ms, not_before_s);
        self.progress.renewal.start_over(&self.cluster.genesis.settings, date_ms);
        Ok(())
    }

    pub(super) fn accounts(&self) -> impl Iterator<Item = Account> {
        books::accounts(self.books.iter_from(&books::REGISTRARS))
    }

    pub(super) fn account(&self, name: &str) -> Result<Account, Objection> {
        self.accounts().find(|a| a.registrar.name == name).ok_or(Objection::NoSuchRegistrar)
    }

    fn write(&mut self, account: Account) {
        let signer = books::parse_name(&account.registrar.sig0_name).expect("checked on admission");
        self.books.put(books::account_key(&signer), Some(books::encode(&account)));
    }

    fn add(&mut self, new: &Registrar) -> Decision {
        let signer = books::parse_name(&new.sig0_name).ok_or(Objection::Invalid)?;
        Objection::Invalid.unless(is_key(&new.public_key))?;
        let is_new = self.books.get(&books::account_key(&signer)).is_none();
        Objection::RegistrarExists.unless(is_new && self.account(&new.name).is_err())?;
        // No account is ever removed, so no number is used twice.
        let owner = Owner(self.accounts().count() as u32 + 1);
        let dates_before_key = self.progress.clock.dates_had();
        let (registrar, earlier_keys) = (new.clone(), Vec::new());
        self.write(Account { owner, registrar, dates_before_key, earlier_keys, suspended: false });
        Pool::count_members(self.books, self.progress.level);
        Ok(())
    }

    fn change_key(&mut self, new: &Registrar) -> Decision {
        let old = self.account(&new.name)?;
        let keeps_name = old.registrar.sig0_name == new.sig0_name;
        Objection::Invalid.unless(keeps_name && is_key(&new.public_key))?;
        Objection::KeyInUse.unless(old.registrar.public_key != new.public_key)?;
        let dates_before_key = self.progress.clock.dates_had();
        let is_new = !old.earlier_keys.contains(&new.public_key);
        outcomes::change_key(self.books, self.progress, old.owner, is_new);
        let earlier_keys = [&old.earlier_keys[..], &[old.registrar.public_key]].concat();
        self.write(Account { registrar: new.clone(), dates_before_key, earlier_keys, ..old });
        Ok(())
    }

    /// With no name, the registry.
    pub(super) fn owner_named(&self, registrar: Option<&str>) -> Result<Owner, Objection> {
        registrar.map_or(Ok(Owner::REGISTRY), |name| Ok(self.account(name)?.owner))
    }

    /// Takes back what `change` has done to the zone and the books, if it objects.
    pub(super) fn all_or_nothing(
        &mut self,
        change: impl FnOnce(&mut Self) -> Decision,
    ) -> Decision {
        let (before, noted) = ((self.zone.clone(), self.books.clone()), self.recorder.len());
        change(self).inspect_err(|_| {
            (*self.zone, *self.books) = before;
            self.recorder.truncate(noted);
        })
    }

    pub(crate) fn author(mandate: &Mandate) -> Author {
        Author::Operators(*mandate.proposal.id().first_chunk().expect("32 bytes"))
    }
}

pub(crate) fn is_key(key: &[u8; 32]) -> bool {
    VerifyingKey::from_bytes(key).is_ok_and(|key| !key.is_weak())
}
