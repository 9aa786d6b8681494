//! When each secret is stored and erased (DESIGN.md, section 4), against a real log.

use anyhow::{Context, Result, ensure};
use septet_ledger::{
    Member, Notice, Period, PeriodKeys, SiteCard, Statement,
    operators::Action,
    testing::{self, Keys, Log},
};
use septet_protocol::leases::Grant;
use septet_replica::secrets::{Keyring, Vault, create_in};
use septet_threshold::{OneTimeKey, Share, frost};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};
use zeroize::Zeroizing;

#[derive(Default)]
struct Memory {
    secrets: Mutex<BTreeMap<String, Vec<u8>>>,
    /// The disk is full after so many more writes.
    room: Mutex<Option<usize>>,
}

impl Memory {
    fn fill_up_after(&self, writes: Option<usize>) {
        *self.room.lock().unwrap() = writes;
    }
}

impl Vault for Memory {
    fn list(&self) -> Result<Vec<String>> {
        Ok(self.secrets.lock().unwrap().keys().cloned().collect())
    }

    fn read(&self, name: &str) -> Result<Zeroizing<Vec<u8>>> {
        self.secrets.lock().unwrap().get(name).cloned().map(Zeroizing::new).context("missing")
    }

    fn write(&self, name: &str, secret: &[u8]) -> Result<()> {
        if let Some(room) = &mut *self.room.lock().unwrap() {
            *room = room.checked_sub(1).context("the disk is full")?;
        }
        self.secrets.lock().unwrap().insert(name.into(), secret.into());
        Ok(())
    }

    fn erase(&self, name: &str) -> Result<()> {
        ensure!(self.secrets.lock().unwrap().remove(name).is_some(), "missing");
        Ok(())
    }
}

/// Site 1 keeps its secrets in a vault. The log plays all sites' public parts.
struct Site1 {
    log: Log,
    vault: Arc<Memory>,
    keyring: Keyring,
}

impl Site1 {
    /// Just after key generation. It has not yet decrypted its summands.
    fn new() -> Self {
        let (vault, mut keys) = (Arc::new(Memory::default()), Keys::new(1));
        let mut founders = [(); 7].map(|()| keys.member(1));
        founders[0] = create_in(&*vault, 1, &mut rand::rng()).unwrap();
        let keyring = Keyring::open(vault.clone()).unwrap();
        keys.identities.insert(founders[0].identity, keyring.identity().clone());
        let mut site = Self { log: Log::founded_by(founders, keys, 1), vault, keyring };
        let voting_key = site.keyring.statement_key(1, &site.log.affairs().roster).unwrap();
        site.log.keys.identities.insert(founders[0].voting_key, (*voting_key).clone());
        site.log.make_key();
        site.log.idle(0);
        site
    }

    fn restart(&mut self) {
        self.keyring = Keyring::open(self.vault.clone()).unwrap();
    }

    fn decrypt(&self) {
        self.keyring.share(1, &self.log.period()).unwrap();
    }

    fn next_key(&self) -> Result<PeriodKeys> {
        let roster = &self.log.affairs().roster;
        self.keyring.period_keys(roster.key_queue(&roster.sites[0].member).logged, &mut rand::rng())
    }

    fn log_next_key(&mut self) {
        let keys = self.next_key().unwrap();
        self.log.post([self.log.next_keys(1, keys)]);
    }

    /// What is left in the vault, besides the identity and the voting keys, once the last version is stored.
    #[track_caller]
    fn assert_keeps(&mut self, names: &[&str]) {
        for _ in 0..2 {
            self.keyring.erase_old(1, &self.log.state().affairs).unwrap();
            let mut kept = self.vault.list().unwrap();
            kept.retain(|name| !name.starts_with("voting-key-"));
            assert_eq!(kept, [&["identity"], names].concat());
            self.restart();
        }
    }

    /// The indexes of the voting keys that are left once the last version is stored.
    fn voting_keys(&self) -> Vec<u64> {
        self.keyring.erase_old(1, &self.log.state().affairs).unwrap();
        let names = self.vault.list().unwrap();
        names.iter().filter_map(|name| name.strip_prefix("voting-key-")?.parse().ok()).collect()
    }
}

#[test]
fn no_public_key_is_given_out_before_its_private_half_is_stored() {
    for writes in [0, 1, 2] {
        let vault = Memory::default();
        vault.fill_up_after(Some(writes));
        assert!(create_in(&vault, 1, &mut rand::rng()).is_err());
    }
    let vault = Arc::new(Memory::default());
    let Member { identity, one_time_key, .. } = create_in(&*vault, 1, &mut rand::rng()).unwrap();
    let keyring = Keyring::open(vault).unwrap();
    assert_eq!(keyring.identity().verifying_key().to_bytes(), identity);
    assert!(keyring.one_time_secret(&OneTimeKey(one_time_key)).is_ok());

    let mut site = Site1::new();
    site.vault.fill_up_after(Some(0));
    assert!(site.next_key().is_err());
    assert!(site.next_key().is_err(), "the key that could not be stored was kept in memory");
    site.vault.fill_up_after(None);
    let key = site.next_key().unwrap();
    site.restart();
    // The first may be on its way to the log, so there must be no second.
    assert_eq!(site.next_key().unwrap(), key);
}

#[test]
fn a_share_is_not_used_before_its_summands_are_stored() {
    let mut site = Site1::new();
    site.vault.fill_up_after(Some(0));
    for _ in 0..2 {
        assert!(site.keyring.share(1, &site.log.period()).is_err());
    }
    site.vault.fill_up_after(None);
    site.log_next_key();
    site.assert_keeps(&["one-time-key-0", "one-time-key-1"]);
}

#[test]
fn only_received_summands_are_stored_and_never_dealt_ones() {
    let mut site = Site1::new();
    let period = site.log.period();
    let share = site.keyring.share(1, &period).unwrap();
    let secret = site.keyring.one_time_secret(&period.resharing.recipients[0]).unwrap();
    let received = period.resharing.receive(&period.dealings, 1, &secret).unwrap();
    assert_eq!(site.vault.read("summands-1").unwrap(), received.to_bytes());
    // From each of three dealers, the 15 of 21 that are for pairs without site 1.
    assert_eq!(received.to_bytes().len(), 1 + 3 * 15 * 32);

    site.log.open_refresh(3);
    site.vault.fill_up_after(Some(0));
    let resharing = &site.log.affairs().open.as_ref().unwrap().resharing;
    let deal = || resharing.deal(1, Some(&share), &mut rand::rng()).unwrap();
    // Nor do they follow from anything that is stored.
    assert_ne!(deal().pieces[0].point, deal().pieces[0].point);
    site.assert_keeps(&["one-time-key-0", "summands-1"]);
}

#[test]
fn damaged_summands_are_refused_at_every_load() {
    let mut site = Site1::new();
    site.decrypt();
    let (period, sound) = (site.log.period(), site.vault.read("summands-1").unwrap().to_vec());
    let flipped = (0..sound.len()).step_by(31).map(|at| {
        let mut damaged = sound.clone();
        damaged[at] ^= 1;
        damaged
    });
    let mut swapped = sound.clone();
    // The share stays the same with two dealers' summands swapped, but a seed does not.
    swapped[1..65].rotate_left(32);
    let others = [swapped, sound[..sound.len() - 32].to_vec(), Vec::new()];
    for damaged in flipped.chain(others) {
        site.vault.write("summands-1", &damaged).unwrap();
        site.restart();
        assert!(site.keyring.share(1, &period).is_err());
    }
    site.vault.write("summands-1", &sound).unwrap();
    assert!(site.keyring.share(2, &period).is_err());
    site.decrypt();
}

#[test]
fn summands_go_when_a_version_of_a_later_period_is_stored_and_no_sooner() {
    let mut site = Site1::new();
    let old: Arc<Period> = site.log.period();
    site.decrypt();
    site.log_next_key();
    site.log.open_refresh(3);
    let stored = site.log.state().affairs.clone();
    site.log.finish_resharing();

    // Executed but not yet stored: a restart would have to sign in the old period again.
    site.decrypt();
    site.keyring.erase_old(1, &stored).unwrap();
    site.restart();
    assert!(site.keyring.share(1, &old).is_ok());

    site.keyring.erase_old(1, &site.log.state().affairs).unwrap();
    assert!(site.keyring.share(1, &old).is_err(), "the old share is still to be had");
    site.assert_keeps(&["one-time-key-1", "summands-2"]);
    site.decrypt();
}

/// The thief has held sites 2 and 3. It breaks into site 1 once it has lost site 3.
#[test]
#[should_panic(expected = "the thief signs with the zone key")]
fn limit_761_a_site_that_is_cut_off_during_a_resharing_gives_a_thief_its_old_share() {
    let mut site = Site1::new();
    let old = site.log.period();
    site.decrypt();
    site.log_next_key();
    site.log.open_refresh(3);
    let last_heard = site.log.state().affairs.clone();
    site.log.finish_resharing();
    assert!(site.log.period().number > old.number);
    site.keyring.erase_old(1, &last_heard).unwrap();
    let stolen = Keyring::open(site.vault.clone()).unwrap();
    let mut loot = Vec::from([2, 3].map(|held| Arc::new(site.log.share(held, &old))));
    loot.extend(stolen.share(1, &old));
    assert!(forge(&loot).is_err(), "the thief signs with the zone key");
}

/// A signature that the public key verifies.
fn forge(shares: &[Arc<Share>]) -> Result<[u8; 64]> {
    let (mut nonces, mut commitments, mut responses) = (Vec::new(), Vec::new(), Vec::new());
    for share in shares {
        let (nonce, commitment) = frost::commit(share, &mut rand::rng())?;
        nonces.push(nonce);
        commitments.push((share.site(), commitment));
    }
    for (share, nonce) in shares.iter().zip(nonces) {
        responses.push((share.site(), frost::sign(share, nonce, b"forgery", &commitments)?));
    }
    Ok(frost::aggregate(shares[0].sharing(), b"forgery", &commitments, &responses)?)
}

#[test]
fn a_one_time_key_stays_until_its_successor_is_on_the_log() {
    let mut site = Site1::new();
    site.decrypt();
    site.next_key().unwrap();
    site.assert_keeps(&["one-time-key-0", "one-time-key-1", "summands-1"]);
    site.log_next_key();
    site.assert_keeps(&["one-time-key-1", "summands-1"]);
    site.decrypt();
}

#[test]
fn a_one_time_key_stays_while_a_resharing_names_it_and_until_its_summands_are_stored() {
    let mut site = Site1::new();
    site.decrypt();
    site.log.open_refresh(3);
    site.log_next_key();
    site.assert_keeps(&["one-time-key-0", "one-time-key-1", "summands-1"]);
    site.log.finish_resharing();
    site.assert_keeps(&["one-time-key-0", "one-time-key-1"]);
    site.decrypt();
    site.assert_keeps(&["one-time-key-1", "summands-2"]);
}

#[test]
fn a_site_that_slept_through_two_refreshes_gets_its_share() {
    let mut site = Site1::new();
    site.decrypt();
    for replaced in [3, 5] {
        site.log.open_refresh(replaced);
        site.log.finish_resharing();
    }
    site.assert_keeps(&["one-time-key-0"]);
    site.decrypt();
    site.assert_keeps(&["one-time-key-0", "summands-3"]);
}

#[test]
fn a_new_incarnation_keeps_its_key_until_it_is_in_force() {
    let mut site = Site1::new();
    site.vault = Arc::default();
    let member = create_in(&*site.vault, 2, &mut rand::rng()).unwrap();
    site.restart();
    site.log.keys.identities.insert(member.identity, site.keyring.identity().clone());
    site.assert_keeps(&["one-time-key-0"]);
    site.log.post([site.log.ticket(1, member)]);
    site.log.idle(5_000);
    site.assert_keeps(&["one-time-key-0"]);
    site.log.finish_resharing();
    site.assert_keeps(&["one-time-key-0"]);
    site.decrypt();
}

#[test]
fn a_machine_whose_order_is_cancelled_keeps_no_key_to_what_was_dealt_to_it() {
    let (Site1 { mut log, .. }, vault) = (Site1::new(), Arc::new(Memory::default()));
    while !log.state().progress.renewal.whole {
        log.append(|block| block.sign_more = true);
    }
    let member = create_in(&*vault, 1, &mut rand::rng()).unwrap();
    let (keyring, site_key) = (Keyring::open(vault).unwrap(), testing::site_key(9));
    log.keys.identities.insert(member.identity, keyring.identity().clone());
    let public = site_key.verifying_key().to_bytes();
    let order = |log: &mut Log, action| {
        let mandate = log.mandate(action);
        log.append(|block| block.mandates.push(mandate));
    };
    let card = SiteCard { site_key: public, ..log.affairs().roster.sites[0].clone() };
    order(&mut log, Action::ReplaceSite(card));
    let ticket = Statement::Ticket(log.candidacy(1, member));
    log.post([Notice::sign(&log.cluster.id, 1, ticket, &site_key)]);
    log.idle(5_000);
    let dealings = [2, 3, 4].map(|site| log.dealing(site));
    log.post(dealings);
    let open = log.affairs().open.clone().unwrap();
    let dealt = Vec::from_iter(open.dealings.iter().map(|(site, it)| (*site, (*it.0).clone())));
    let opens_them = |log: &Log| {
        keyring.erase_old(1, log.affairs()).unwrap();
        keyring.erase_if_cancelled(&public, &log.affairs().roster).unwrap();
        let secret = keyring.one_time_secret(&OneTimeKey(member.one_time_key));
        secret.is_ok_and(|secret| open.resharing.receive(&dealt, 1, &secret).is_ok())
    };
    assert!(opens_them(&log));
    order(&mut log, Action::CancelReplacement { site: 1 });
    keyring.erase_old(1, log.affairs()).unwrap();
    assert!(keyring.first_keys(1).is_some(), "no other rule erases them");
    assert!(log.affairs().open.is_none() && !opens_them(&log));
}

#[test]
fn a_voting_key_goes_with_its_share_and_an_abandoned_resharing_takes_its_keys_along() {
    let mut site = Site1::new();
    site.decrypt();
    (0..3).for_each(|_| site.log_next_key());
    site.log.open_refresh(3);
    assert_eq!(site.voting_keys(), [0, 1, 2, 3]);
    site.log.idle(30_000);
    assert_eq!(site.voting_keys(), [0, 2, 3]);
    site.assert_keeps(&["one-time-key-2", "one-time-key-3", "summands-1"]);
    site.log.finish_resharing();
    site.decrypt();
    assert_eq!(site.voting_keys(), [2, 3]);
    site.assert_keeps(&["one-time-key-3", "summands-2"]);
    assert!(site.keyring.voting_key(&site.log.affairs().roster.voting_keys()[0]).is_ok());

    site.log.open_refresh(1);
    site.log.finish_resharing();
    assert_eq!(site.voting_keys(), [0; 0]);
    site.assert_keeps(&[]);
}

#[test]
fn secrets_from_a_backup_are_found_out_before_a_resharing_needs_them() {
    let mut site = Site1::new();
    let backup = site.vault.secrets.lock().unwrap().clone();
    site.log_next_key();
    let check = |site: &Site1| {
        let affairs = site.log.affairs();
        site.keyring.check_upcoming(&affairs.roster.sites[0].member, affairs)
    };
    check(&site).unwrap();
    *site.vault.secrets.lock().unwrap() = backup;
    site.restart();
    assert!(check(&site).unwrap_err().is::<septet_replica::Unfit>());
}

#[test]
fn a_grant_is_tagged_for_its_holder_alone_and_under_no_voting_key_that_is_erased() {
    let (mut site, [holder, other]) = (Site1::new(), [(); 2].map(|()| Site1::new().keyring));
    let voting_key = |site: &Site1| site.log.affairs().roster.sites[0].member.voting_key;
    let (identity, grant) = (holder.identity().verifying_key().to_bytes(), Grant::default());
    site.decrypt();
    site.log_next_key();
    let (old_key, before) = (voting_key(&site), site.keyring.tag_grant(&identity, &grant));
    assert!(holder.is_tagged_by(&old_key, &grant, &before));
    assert!(!other.is_tagged_by(&old_key, &grant, &before));
    assert!(!holder.is_tagged_by(&old_key, &Grant { held_us: 1, ..grant }, &before));

    site.log.open_refresh(2);
    site.log.finish_resharing();
    site.voting_keys();
    let (new_key, after) = (voting_key(&site), site.keyring.tag_grant(&identity, &grant));
    assert!([&before, &after].iter().all(|tags| holder.is_tagged_by(&new_key, &grant, tags)));
    assert!(!holder.is_tagged_by(&old_key, &grant, &after));
}
