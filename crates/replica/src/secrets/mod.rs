//! An incarnation's secrets, and the Rules for when each is stored and erased (DESIGN.md, section 4).
//!
//! Rule: what is erased from the disk is gone from memory. So secrets come straight from the
//! kernel's generator, since one in user space keeps its seed and its last output. Each secret has
//! one place on the heap, and the stack is cleaned after work with one.

mod grant_keys;
mod series;
mod vault;

pub use vault::{Folder, Vault};

use crate::unfit::{OrUnfit, Unfit};
use anyhow::Context as _;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_utils::{sync::Mutex, sys_rng};
use ed25519_dalek::SigningKey;
use grant_keys::GrantKeys;
use rand_core::CryptoRng;
use septet_ledger::{
    Affairs, Member, PausesProof, Period, PeriodKeys, Roster, Site, Tenure, keys::Shares,
};
use septet_protocol::{
    Tag,
    leases::{Grant, Message},
    outage::Lineup,
    wire::{Mark, SignedMark},
};
use septet_threshold::{OneTimeKey, OneTimeSecret, Share, with_clean_stack};
use series::{Series, VotingSecret};
use std::{collections::BTreeMap, path::Path, sync::Arc};
use zeroize::Zeroizing;

pub(crate) const IDENTITY: &str = "identity";
/// Followed by the key period.
const SUMMANDS: &str = "summands-";
/// Its own and its peers', and a seal. They are no secret, but must not go back with the data.
pub(crate) const MARK: &str = "mark";
/// The latest that it may have released. It is no secret either.
const LINEUP: &str = "lineup";
/// The finalization of the last handover that it has executed.
const HANDOVER: &str = "handover";
/// No secret either: the end of the log, if the data folder was deleted while the replica ran.
/// Each further one has a number too.
pub(crate) const LOG_END: &str = "log-end";

/// Makes a new incarnation's keys under `secrets_dir`, and gives their public halves.
pub fn create(secrets_dir: &Path, incarnation: u64) -> anyhow::Result<Member> {
    create_in(&Folder::open(secrets_dir, incarnation)?, incarnation, &mut sys_rng())
}

/// Rule: private keys reach the disk before their public halves are sent.
pub fn create_in(
    vault: &dyn Vault,
    incarnation: u64,
    rng: &mut impl CryptoRng,
) -> anyhow::Result<Member> {
    let one_time_key = Series::<OneTimeSecret>::default().make(vault, 0, rng)?;
    let voting_key = Series::<VotingSecret>::default().make(vault, 0, rng)?;
    let mut seed = Zeroizing::new([0; 32]);
    rng.fill_bytes(&mut *seed);
    vault.write(IDENTITY, &*seed)?;
    let identity = SigningKey::from_bytes(&seed).verifying_key().to_bytes();
    Ok(Member { incarnation, identity, one_time_key, voting_key })
}

/// Whether [`create_in`] got to its end.
pub fn exist_in(vault: &dyn Vault) -> anyhow::Result<bool> {
    Ok(vault.list()?.iter().any(|name| name == IDENTITY))
}

pub(crate) fn voting_keys_in(vault: &dyn Vault) -> anyhow::Result<Vec<Arc<SigningKey>>> {
    let secrets = Series::<VotingSecret>::read(vault)?.secrets();
    Ok(secrets.iter().map(|secret| secret.for_statements.clone()).collect())
}

fn identity_in(vault: &dyn Vault) -> anyhow::Result<SigningKey> {
    Ok(SigningKey::from_bytes(&*key_in(vault, IDENTITY)?))
}

fn key_in(vault: &dyn Vault, name: &str) -> anyhow::Result<Zeroizing<[u8; 32]>> {
    let bytes = <[u8; 32]>::try_from(&vault.read(name)?[..]).map(Zeroizing::new);
    bytes.with_context(|| format!("the secret {name} is no key"))
}

/// The highest mark of each peer. They are stored with this replica's own.
#[derive(Default)]
pub struct PeersMarks(pub(crate) Mutex<BTreeMap<Site, SignedMark>>);

/// All that an incarnation must keep to itself.
pub struct Keyring {
    identity: SigningKey,
    /// For the grants that it holds.
    grant_keys: GrantKeys,
    vault: Arc<dyn Vault>,
    one_time: Series<OneTimeSecret>,
    voting: Series<VotingSecret>,
    /// The periods whose summands are in the vault, with the shares once they have been loaded.
    periods: Mutex<BTreeMap<u64, Option<Shares>>>,
    /// As read at the start. They are written with each mark of its own.
    pub(crate) peers_marks: Arc<PeersMarks>,
    /// So is the seal of its stored version, which it shows while it loads that version.
    pub(crate) stored_seal: Mutex<Option<PausesProof>>,
    lineup: Mutex<Lineup>,
}

impl Keyring {
    /// Reads what [`create_in`] and earlier runs left in `vault`.
    pub fn open(vault: Arc<dyn Vault>) -> anyhow::Result<Self> {
        let identity = identity_in(&*vault)?;
        let (one_time, voting) = (Series::read(&*vault)?, Series::read(&*vault)?);
        let periods = numbered(&*vault, SUMMANDS)?.into_iter().map(|period| (period, None));
        let (periods, grant_keys) = (Mutex::new(periods.collect()), GrantKeys::default());
        // An error is reported when its own mark is read.
        let kept = vault.read(MARK).ok().and_then(|it| borsh::from_slice(&it).ok());
        let (_, marks, seal): (Mark, _, _) = kept.unwrap_or_default();
        let (peers_marks, stored_seal) =
            (Arc::new(PeersMarks(Mutex::new(marks))), Mutex::new(seal));
        let lineup = match vault.list()?.iter().any(|name| name == LINEUP) {
            true => {
                borsh::from_slice(&vault.read(LINEUP)?).ok().context("the lineup is malformed")?
            }
            false => Lineup::default(),
        };
        Ok(Self {
            identity,
            grant_keys,
            vault,
            one_time,
            voting,
            periods,
            peers_marks,
            stored_seal,
            lineup: Mutex::new(lineup),
        })
    }

    /// The key of its links and notices.
    pub fn identity(&self) -> &SigningKey {
        &self.identity
    }

    /// What [`create_in`] gave, until it has come into force.
    pub fn first_keys(&self, incarnation: u64) -> Option<Member> {
        let identity = self.identity.verifying_key().to_bytes();
        let (one_time_key, voting_key) = (self.one_time.public(0)?, self.voting.public(0)?);
        Some(Member { incarnation, identity, one_time_key, voting_key })
    }

    /// Whether a mark was ever set.
    pub(crate) fn has_run(&self) -> anyhow::Result<bool> {
        Ok(self.vault.list()?.iter().any(|name| name == MARK))
    }

    /// How far its vote journal is known to reach.
    pub(crate) fn mark(&self) -> anyhow::Result<Mark> {
        match self.has_run()? {
            true => borsh::BorshDeserialize::deserialize(&mut &self.vault.read(MARK)?[..])
                .context("the mark is malformed"),
            false => Ok(Mark::default()),
        }
    }

    /// Takes no lock that signing needs, since it waits for the disk.
    pub(crate) fn set_mark(&self, mark: Mark) -> anyhow::Result<()> {
        let marks = septet_protocol::encode(&(
            mark,
            &*self.peers_marks.0.lock(),
            &*self.stored_seal.lock(),
        ));
        self.vault.write(MARK, &marks)
    }

    /// Fails while its disk takes no writes. A mark that cannot be read does not show that: a bad
    /// sector does not pass, and only a replica that ends is replaced.
    pub(crate) fn probe(&self) -> anyhow::Result<()> {
        self.mark().map_or_else(|_| self.vault.probe(), |mark| self.set_mark(mark))
    }

    /// The latest that any of its runs has noted.
    pub(crate) fn lineup(&self) -> Lineup {
        self.lineup.lock().clone()
    }

    /// Stores it, unless an earlier run had got further.
    ///
    /// Rule: the `proof` of its handover is stored first. A later run pledges under no earlier roster,
    /// and a successor pledges only once it has that proof.
    pub(crate) fn note_lineup(&self, new: Lineup, proof: Option<&[u8]>) -> anyhow::Result<()> {
        if self.lineup().since < new.since {
            if let Some(proof) = proof.filter(|_| self.lineup().since.0 < new.since.0) {
                self.vault.write(HANDOVER, proof)?;
            }
            self.vault.write(LINEUP, &septet_protocol::encode(&new))?;
            *self.lineup.lock() = new;
        }
        Ok(())
    }

    /// The last proof that was stored with a lineup.
    pub(crate) fn handover_proof(&self) -> Option<bytes::Bytes> {
        self.vault.read(HANDOVER).ok().map(|it| bytes::Bytes::copy_from_slice(&it))
    }

    /// The private half of one of its one-time keys.
    pub fn one_time_secret(&self, key: &OneTimeKey) -> anyhow::Result<Arc<OneTimeSecret>> {
        self.one_time.secret(&key.0)
    }

    /// The private half of one of its voting keys.
    pub fn voting_key(&self, key: &[u8; 32]) -> anyhow::Result<Arc<PrivateKey>> {
        Ok(self.voting.secret(key)?.for_votes.clone())
    }

    /// The voting key that `roster` has for `site`, if it is among these secrets. It signs all that
    /// f + 1 or 2f + 1 sites vouch for together. Use it under [`with_clean_stack`].
    pub fn statement_key(&self, site: Site, roster: &Roster) -> Option<Arc<SigningKey>> {
        let secret = self.voting.secret(&roster.card(site)?.member.voting_key).ok()?;
        Some(secret.for_statements.clone())
    }

    /// The same for a `key` that a later roster may have for `site`.
    pub fn upcoming_statement_key(
        &self,
        site: Site,
        affairs: &septet_ledger::Affairs,
        key: &[u8; 32],
    ) -> Option<Arc<SigningKey>> {
        let upcoming = affairs.upcoming_keys(&affairs.roster.card(site)?.member);
        upcoming.iter().find(|it| it.voting_key == *key)?;
        Some(self.voting.secret(key).ok()?.for_statements.clone())
    }

    /// Whether `key` is its identity or one of its voting keys.
    pub(crate) fn has(&self, key: &[u8; 32]) -> bool {
        key == self.identity.verifying_key().as_bytes() || self.voting.secret(key).is_ok()
    }

    /// Signs with the private half of `key`, if it has that.
    pub(crate) fn sign_as<T>(
        &self,
        key: &[u8; 32],
        sign: impl FnOnce(&SigningKey) -> T,
    ) -> Option<T> {
        if key == self.identity.verifying_key().as_bytes() {
            return Some(sign(&self.identity));
        }
        let secret = self.voting.secret(key).ok()?;
        Some(with_clean_stack(|| sign(&secret.for_statements)))
    }

    /// Tags a grant under each of its voting keys. The later ones keep the grant good for a holder
    /// that has fenced the next handover by the time that it arrives.
    pub fn tag_grant(&self, holder: &[u8; 32], grant: &Grant) -> Vec<Tag> {
        let secrets = self.voting.secrets();
        let tag = |it: &Arc<VotingSecret>| it.grant_keys.tag(&it.for_statements, holder, grant);
        let tags = secrets.iter().take(Message::MAX_TAGS).filter_map(tag);
        with_clean_stack(|| tags.map(Tag::from).collect())
    }

    /// Whether one of `tags` shows that the grantor had the private half of `voting_key`.
    pub fn is_tagged_by(&self, voting_key: &[u8; 32], grant: &Grant, tags: &[Tag]) -> bool {
        let expected = self.grant_keys.tag(&self.identity, voting_key, grant);
        // Hashes are compared in constant time.
        expected.is_some_and(|expected| tags.iter().any(|tag| expected == *tag))
    }

    /// Its pair of keys with this index, made and stored if there is none yet.
    pub fn period_keys(&self, index: u64, rng: &mut impl CryptoRng) -> anyhow::Result<PeriodKeys> {
        let one_time_key = self.one_time.make(&*self.vault, index, rng)?;
        Ok(PeriodKeys { one_time_key, voting_key: self.voting.make(&*self.vault, index, rng)? })
    }

    /// Fails if it lacks a key that the log has from `member` and may yet use. Secrets from an
    /// old backup would otherwise go unnoticed until a resharing needed that key.
    pub fn check_upcoming(&self, member: &Member, affairs: &Affairs) -> anyhow::Result<()> {
        affairs.upcoming_keys(member).iter().try_for_each(|keys| {
            self.one_time.secret(&keys.one_time_key)?;
            self.voting.secret(&keys.voting_key).map(drop)
        })
    }

    /// The share of the cluster key, among its [`Self::shares`].
    pub fn share(&self, site: Site, period: &Period) -> anyhow::Result<Arc<Share>> {
        Ok(self.shares(site, period)?.cluster)
    }

    /// The shares of `site` in `period`. Rule: the summands that it received are stored, and are
    /// checked against the logged points at every load.
    pub fn shares(&self, site: Site, period: &Period) -> anyhow::Result<Shares> {
        let mut periods = self.periods.lock();
        let is_stored = match periods.get(&period.number) {
            Some(Some(shares)) => return Ok(shares.clone()),
            unloaded => unloaded.is_some(),
        };
        let shares = with_clean_stack(|| self.load_shares(site, period, is_stored))?;
        periods.insert(period.number, Some(shares.clone()));
        Ok(shares)
    }

    /// Stores a [`LOG_END`]. Rule: it replaces none, since this process has not read the earlier ones.
    pub(crate) fn keep_log_end(&self, encoded: &[u8]) -> anyhow::Result<()> {
        let taken = self.vault.list()?;
        let mut names =
            [LOG_END.into()].into_iter().chain((2..).map(|it| format!("{LOG_END}-{it}")));
        self.vault.write(&names.find(|it| !taken.contains(it)).expect("few are taken"), encoded)
    }

    fn load_shares(&self, site: Site, period: &Period, is_stored: bool) -> anyhow::Result<Shares> {
        let name = format!("{SUMMANDS}{}", period.number);
        let summands = if is_stored {
            self.vault.read(&name).or_unfit()?
        } else {
            let secret =
                self.one_time_secret(&period.resharing.recipients[usize::from(site) - 1])?;
            let summands = Shares::summands(period, site, &secret)?;
            self.vault.write(&name, &summands)?;
            summands
        };
        Shares::load(period, site, &summands)
            .with_context(|| format!("the secret {name} is malformed, or is not this cluster's"))
            .context(Unfit)
    }

    /// Erases all that a stored version with these affairs has made needless. Signing does not
    /// wait for the disk meanwhile.
    pub fn erase_old(&self, site: Site, stored: &Affairs) -> anyhow::Result<()> {
        let Some(period) = &stored.period else { return Ok(()) };
        let held: Vec<u64> = self.periods.lock().keys().copied().collect();
        let ended = || held.iter().filter(|held| **held < period.number);
        let member = &stored.roster.sites[usize::from(site) - 1].member;
        if member.identity == self.identity.verifying_key().to_bytes() {
            // Rule: a key stays while the log may yet use it, and a one-time key also until what
            // it decrypts is stored. A pair that is not logged yet may be on its way there.
            let (logged, upcoming) =
                (stored.roster.key_queue(member).logged, stored.upcoming_keys(member));
            let undecrypted = Some(member.one_time_key).filter(|_| !held.contains(&period.number));
            let one_time = upcoming.iter().map(|keys| keys.one_time_key).chain(undecrypted);
            self.one_time.erase_below(&*self.vault, logged, one_time.collect())?;
            let voting = upcoming.iter().map(|keys| keys.voting_key).chain([member.voting_key]);
            self.voting.erase_below(&*self.vault, logged, voting.collect())?;
        } else if ended().next().is_some() {
            // It has been replaced. A candidate has had no share, and keeps all its keys.
            self.erase_period_keys()?;
        }
        // Rule: a period's summands go once a sealed version of a later period is stored.
        for old in ended() {
            self.vault.erase(&format!("{SUMMANDS}{old}"))?;
            self.periods.lock().remove(old);
        }
        Ok(())
    }

    /// Rule: a candidate erases its keys once its machine's order is cancelled. They open the
    /// dealings of the resharing that was given up, and no successor would ever erase them.
    pub fn erase_if_cancelled(&self, site_key: &[u8; 32], stored: &Roster) -> anyhow::Result<()> {
        let is_cancelled =
            stored.tenure(site_key) == Tenure::Absent && self.periods.lock().is_empty();
        if is_cancelled { self.erase_period_keys() } else { Ok(()) }
    }

    /// Fails if it has yet to come into force, and lacks the keys for a ticket. A version from before
    /// its machine's order, as a lagging peer may supply, looks like a cancellation and costs them.
    pub fn check_first_keys(
        &self,
        (site_key, incarnation): (&[u8; 32], u64),
        stored: &Roster,
    ) -> anyhow::Result<()> {
        let is_candidate = stored.tenure(site_key) != Tenure::Absent
            && incarnation > stored.active_number(site_key)
            && self.periods.lock().is_empty();
        match is_candidate && self.first_keys(incarnation).is_none() {
            true => Err(anyhow::anyhow!("it no longer has the keys for a ticket").context(Unfit)),
            false => Ok(()),
        }
    }

    fn erase_period_keys(&self) -> anyhow::Result<()> {
        self.one_time.erase_below(&*self.vault, u64::MAX, Vec::new())?;
        self.voting.erase_below(&*self.vault, u64::MAX, Vec::new())
    }
}

/// The numbers that follow `prefix` in the names of the secrets.
fn numbered(vault: &dyn Vault, prefix: &str) -> anyhow::Result<Vec<u64>> {
    Ok(vault.list()?.iter().filter_map(|name| name.strip_prefix(prefix)?.parse().ok()).collect())
}
