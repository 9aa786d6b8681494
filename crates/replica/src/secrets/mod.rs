//! An incarnation's secrets, and the Rules for when each is stored and erased (DESIGN.md, section 4).

mod vault;

pub use vault::{Folder, Vault};

use crate::fitness::{Mark, OrUnfit, Unfit};
use anyhow::Context as _;
use commonware_utils::sync::Mutex;
use ed25519_dalek::SigningKey;
use rand_core::CryptoRng;
use septet_ledger::{Affairs, Member, Period, Site};
use septet_threshold::{OneTimeKey, OneTimeSecret, Share, Summands};
use std::{
    collections::{BTreeMap, btree_map::Entry},
    path::Path,
    sync::Arc,
};
use zeroize::Zeroizing;

const IDENTITY: &str = "identity";
/// Followed by a count of the keys made so far.
const ONE_TIME: &str = "one-time-key-";
/// Followed by the key period.
const SUMMANDS: &str = "summands-";
/// No secret, but kept here because it must not go back with the data.
const MARK: &str = "mark";

/// Makes a new incarnation's keys under `secrets_dir`, and gives their public halves.
pub fn create(secrets_dir: &Path, incarnation: u64) -> anyhow::Result<Member> {
    create_in(&Folder::open(secrets_dir, incarnation)?, incarnation, &mut rand::rng())
}

/// Rule: private keys reach the disk before their public halves are sent.
pub fn create_in(
    vault: &dyn Vault,
    incarnation: u64,
    rng: &mut impl CryptoRng,
) -> anyhow::Result<Member> {
    let mut seed = Zeroizing::new([0; 32]);
    rng.fill_bytes(&mut *seed);
    let one_time = OneTimeSecret::generate(rng);
    vault.write(&format!("{ONE_TIME}0"), &*one_time.to_bytes())?;
    vault.write(IDENTITY, &*seed)?;
    let identity = SigningKey::from_bytes(&seed).verifying_key().to_bytes();
    Ok(Member { incarnation, identity, one_time_key: one_time.public().0 })
}

/// Whether [`create_in`] got to its end.
pub fn exist_in(vault: &dyn Vault) -> anyhow::Result<bool> {
    Ok(vault.list()?.iter().any(|name| name == IDENTITY))
}

pub(crate) fn identity_in(vault: &dyn Vault) -> anyhow::Result<SigningKey> {
    Ok(SigningKey::from_bytes(&*key_in(vault, IDENTITY)?))
}

fn key_in(vault: &dyn Vault, name: &str) -> anyhow::Result<Zeroizing<[u8; 32]>> {
    let bytes = <[u8; 32]>::try_from(&vault.read(name)?[..]).map(Zeroizing::new);
    bytes.with_context(|| format!("the secret {name} is no key"))
}

/// All that an incarnation must keep to itself.
pub struct Keyring {
    identity: SigningKey,
    vault: Arc<dyn Vault>,
    held: Mutex<Held>,
}

struct Held {
    /// In the order in which they were made.
    one_time: BTreeMap<u64, Arc<OneTimeSecret>>,
    /// The periods whose summands are in the vault, with the share once it has been loaded.
    periods: BTreeMap<u64, Option<Arc<Share>>>,
}

impl Keyring {
    /// Reads what [`create_in`] and earlier runs left in `vault`.
    pub fn open(vault: Arc<dyn Vault>) -> anyhow::Result<Self> {
        let identity = identity_in(&*vault)?;
        let (mut one_time, mut periods) = (BTreeMap::new(), BTreeMap::new());
        for name in vault.list()? {
            let number = |kind| name.strip_prefix(kind)?.parse::<u64>().ok();
            if let Some(count) = number(ONE_TIME) {
                one_time
                    .insert(count, Arc::new(OneTimeSecret::from_bytes(&*key_in(&*vault, &name)?)));
            } else if let Some(period) = number(SUMMANDS) {
                periods.insert(period, None);
            }
        }
        Ok(Self { identity, vault, held: Mutex::new(Held { one_time, periods }) })
    }

    /// The key of its votes, links and notices.
    pub fn identity(&self) -> &SigningKey {
        &self.identity
    }

    /// What [`create_in`] gave, until its one-time key has been used and erased.
    pub fn first_keys(&self, incarnation: u64) -> Option<Member> {
        let one_time_key = self.held.lock().one_time.get(&0)?.public().0;
        Some(Member {
            incarnation,
            identity: self.identity.verifying_key().to_bytes(),
            one_time_key,
        })
    }

    /// Whether a mark was ever set.
    pub(crate) fn has_run(&self) -> anyhow::Result<bool> {
        Ok(self.vault.list()?.iter().any(|name| name == MARK))
    }

    /// How far its vote journal is known to reach.
    pub(crate) fn mark(&self) -> anyhow::Result<Mark> {
        match self.has_run()? {
            true => borsh::from_slice(&self.vault.read(MARK)?).context("the mark is malformed"),
            false => Ok(Mark::default()),
        }
    }

    /// Takes no lock that signing needs, since it waits for the disk.
    pub(crate) fn set_mark(&self, mark: Mark) -> anyhow::Result<()> {
        self.vault.write(MARK, &crate::encode(&mark))
    }

    /// The private half of one of its one-time keys.
    pub fn one_time_secret(&self, key: &OneTimeKey) -> anyhow::Result<Arc<OneTimeSecret>> {
        self.held.lock().one_time(key).map(|(_, secret)| secret)
    }

    /// The one-time key to follow `used`, made and stored if there is none yet.
    pub fn one_time_key_after(
        &self,
        used: &OneTimeKey,
        rng: &mut impl CryptoRng,
    ) -> anyhow::Result<OneTimeKey> {
        let mut held = self.held.lock();
        let next = held.one_time(used)?.0 + 1;
        if let Entry::Vacant(place) = held.one_time.entry(next) {
            let secret = OneTimeSecret::generate(rng);
            self.vault.write(&format!("{ONE_TIME}{next}"), &*secret.to_bytes())?;
            place.insert(Arc::new(secret));
        }
        Ok(held.one_time[&next].public())
    }

    /// The share of `site` in `period`. Rule: the summands that it received are stored, and are
    /// checked against the logged points at every load.
    pub fn share(&self, site: Site, period: &Period) -> anyhow::Result<Arc<Share>> {
        let mut held = self.held.lock();
        let name = format!("{SUMMANDS}{}", period.number);
        let summands = match held.periods.get(&period.number) {
            Some(Some(share)) => return Ok(share.clone()),
            Some(None) => Summands::from_bytes(&self.vault.read(&name).or_unfit()?)
                .with_context(|| format!("the secret {name} is malformed"))
                .context(Unfit)?,
            None => {
                let (_, secret) =
                    held.one_time(&period.resharing.recipients[usize::from(site) - 1])?;
                let summands = period.resharing.receive(&period.dealings, site, &secret)?;
                self.vault.write(&name, &summands.to_bytes())?;
                summands
            }
        };
        let share = Share::load(&period.sharing, site, &summands)
            .with_context(|| format!("the secret {name} is not this cluster's"))
            .context(Unfit)?;
        let share = Arc::new(share);
        held.periods.insert(period.number, Some(share.clone()));
        Ok(share)
    }

    /// Erases all that a stored version with these affairs has made needless.
    pub fn erase_old(&self, site: Site, stored: &Affairs) -> anyhow::Result<()> {
        let (mut held, index) = (self.held.lock(), usize::from(site) - 1);
        let Some(period) = &stored.period else { return Ok(()) };
        // Rule: a period's summands go once a sealed version of a later period is stored.
        while let Some((&old, _)) =
            held.periods.first_key_value().filter(|old| *old.0 < period.number)
        {
            self.vault.erase(&format!("{SUMMANDS}{old}"))?;
            held.periods.remove(&old);
        }
        // Rule: a one-time key goes once its successor is on the log, no open resharing names
        // it, and what it decrypted is stored.
        let logged = OneTimeKey(stored.roster.sites[index].member.one_time_key);
        let Ok((logged_count, _)) = held.one_time(&logged) else { return Ok(()) };
        let undecrypted =
            Some(&period.resharing).filter(|_| !held.periods.contains_key(&period.number));
        let named = undecrypted.into_iter().chain(stored.open.iter().map(|open| &open.resharing));
        let needed: Vec<OneTimeKey> = named.map(|resharing| resharing.recipients[index]).collect();
        let superseded = held.one_time.range(..logged_count);
        let needless = superseded.filter(|(_, secret)| !needed.contains(&secret.public()));
        for count in needless.map(|(count, _)| *count).collect::<Vec<_>>() {
            self.vault.erase(&format!("{ONE_TIME}{count}"))?;
            held.one_time.remove(&count);
        }
        Ok(())
    }
}

impl Held {
    fn one_time(&self, key: &OneTimeKey) -> anyhow::Result<(u64, Arc<OneTimeSecret>)> {
        let found = self.one_time.iter().find(|(_, secret)| secret.public() == *key);
        let (count, secret) = found
            .context("the one-time key that the log names is not among the secrets")
            .context(Unfit)?;
        Ok((*count, secret.clone()))
    }
}
