//! Carries out the mandates of a finalized block.

use super::{Action, Decision, Mandate, Objection, membership, records};
use crate::{
    Account, Affairs, Cluster, Level, Progress, Registrar, Usage, books,
    history::{self, Author, Change},
    keys::{KeyObjection, ZoneKeys},
    outcomes,
    ticker::Ticker,
    undelegated::{self, Entry},
    update::{held_bytes, records_bytes},
};
use bytes::Bytes;
use ed25519_dalek::VerifyingKey;
use septet_zone::{Delegation, Draft, Name, Owner, Place, trie::Overlay};

/// All that a mandate may change.
pub(crate) struct Office<'a> {
    pub cluster: &'a Cluster,
    pub zone: &'a mut Draft,
    pub books: &'a mut Overlay,
    pub affairs: &'a mut Affairs,
    pub time_ms: u64,
    pub progress: &'a mut Progress,
    /// The level of the next block.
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
            && mandate.proposal.action.min_level() <= self.progress.level
            && self.books.get(&key).is_none()
            && mandate.check_approvals(self.cluster, &self.affairs.roster).is_ok();
        if is_due {
            let decision = self.act(mandate);
            self.books.put(key, Some(books::encode(&decision)));
        }
        is_due
    }

    pub(super) fn act(&mut self, mandate: &Mandate) -> Decision {
        if let Action::IfUnchanged { prior, order } = &mandate.proposal.action {
            Objection::Changed.unless(self.prior(order).as_ref() == Some(prior))?;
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
                let owner =
                    to.as_ref().map_or(Ok(Owner::REGISTRY), |to| Ok(self.account(to)?.owner))?;
                let cut = books::parse_name(delegation).ok_or(Objection::Invalid)?;
                self.move_name(&cut, owner)?;
                self.note(mandate, &cut, Change::MovedTo(owner));
            }
            Action::SetRecords { name, rtype, ttl, data } => {
                let (name, change) = self.set_records(name, rtype, *ttl, data)?;
                self.note(mandate, &name, change);
            }
            Action::Disown { name } => {
                let name = books::parse_name(name).ok_or(Objection::Invalid)?;
                let entry = Entry::read(self.books, name.as_slice());
                let records = entry.records(self.zone);
                // Nobody can register a name such as `co`. This opens it for new names below it.
                let is_above_others = records.iter().all(|record| record.name != name)
                    && !(entry.lists_all(self.zone) && records.iter().all(records::is_address));
                Objection::NotUndelegated
                    .unless(entry.owner.is_some() && (records.is_empty() || is_above_others))?;
                undelegated::set_owner(self.books, &name, self.zone.origin(), None);
                self.note(mandate, &name, Change::Deleted);
            }
            Action::SetQuota { registrar, quota } => {
                let account = registrar.as_ref().map(|name| self.account(name)).transpose()?;
                quota.write(self.books, account.map(|account| account.owner));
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
                Objection::LevelReached.unless(level > self.next_level)?;
                *self.next_level = *level;
            }
            Action::Renew { .. } | Action::Refound { .. } | Action::RefoundAbove { .. } => {
                Err(Objection::NotForTheLog)?
            }
        }
        Ok(())
    }

    fn change_keys(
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

    fn move_name(&mut self, name: &Name, owner: Owner) -> Decision {
        let entry = Entry::read(self.books, name.as_slice());
        let (from, records) = match (self.zone.find(name), entry.owner) {
            (Place::Delegation { cut, delegation }, _) if cut == *name => {
                self.zone.set_delegation(name, Some(Delegation { owner, ..delegation.clone() }));
                (delegation.owner, delegation.records)
            }
            (_, Some(from)) => {
                let records = entry.records(self.zone);
                let is_delegable = entry.below == 0
                    && entry.lists_all(self.zone)
                    && records.iter().all(records::is_address);
                Objection::NotDelegable.unless(is_delegable || owner == Owner::REGISTRY)?;
                undelegated::set_owner(self.books, name, self.zone.origin(), Some(owner));
                (from, records)
            }
            _ => return Err(Objection::NoSuchDelegation),
        };
        let bytes =
            held_bytes(name.as_slice(), self.zone.origin().as_slice(), records_bytes(&records));
        Usage::change(self.books, from, |usage| usage.growth_bytes -= bytes);
        Usage::change(self.books, owner, |usage| usage.growth_bytes += bytes);
        Ok(())
    }

    fn note(&mut self, mandate: &Mandate, name: &Name, change: Change) {
        let author = Author::Operators(*mandate.proposal.id().first_chunk().expect("32 bytes"));
        history::note(self.books, self.time_ms, author, name, change);
    }
}

pub(crate) fn is_key(key: &[u8; 32]) -> bool {
    VerifyingKey::from_bytes(key).is_ok_and(|key| !key.is_weak())
}
