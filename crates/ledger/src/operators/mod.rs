//! What the registry's operators may order, and how two of the three approve it. An order that
//! changes who holds the zone key, or whose approvals count, also needs the administrators of f + 1
//! sites, so that one who is honest has approved it even if two operators' keys are stolen.
//!
//! A [`Mandate`] is a file that people read, approve on their own machines and pass on. Most go
//! through the log, which applies each once. Those of a rescue are for sites that have no log any
//! more, and each site checks them for itself.

mod apply;
mod counts;
mod membership;
mod names;
pub(crate) mod notes;
mod preview;
mod records;
mod verb;

pub(crate) use apply::{Office, is_key};
pub(crate) use counts::{freezes, keep_thaw_in_the_past};
pub use preview::{Preview, Prior};
pub(crate) use records::{Rrset, is_address};
pub use verb::{NameObjection, Verb};

use crate::{
    Clock, Cluster, Delays, DeletionLimit, Level, Quota, Registrar, Role, Roster, SerialPeriod,
    Site, SiteCard, books,
    keys::{Algorithm, KeyObjection},
    ticker::MAX_SKIPPED_SERIALS,
};
use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signer, SigningKey};
use septet_zone::{
    Name, Seal, ZoneKey, seal,
    trie::{Hash, Path},
};
use serde::{Deserialize, Serialize};

/// A cluster has so many operators.
pub const OPERATORS: usize = 3;
/// So many of them must approve.
pub const APPROVALS: usize = 2;

/// One who may approve.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Operator {
    /// What approvals call them.
    pub name: String,
    /// Their Ed25519 key.
    #[serde(with = "hex")]
    pub public_key: [u8; 32],
}

/// What is to be done. Names and records are text, so that what is signed is what was read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Action {
    /// Admits a registrar.
    AddRegistrar(Registrar),
    /// Gives a registrar another key. The old one is void at once.
    ChangeKey(Registrar),
    /// Executes no update of a registrar. Its delegations stay.
    Suspend { registrar: String },
    /// Ends a suspension.
    Reinstate { registrar: String },
    /// Gives a delegation to a registrar, or with none to the registry itself.
    Move { delegation: String, to: Option<String> },
    /// Replaces one of the registry's own RRsets. With no data, deletes it.
    SetRecords { name: String, rtype: String, ttl: u32, data: Vec<String> },
    /// Refuses all registrars' updates.
    Freeze,
    /// Ends a freeze.
    Thaw,
    /// Gives a site another machine, once that has caught up. The card's `member` is not used.
    ReplaceSite(SiteCard),
    /// Takes back a replacement that is still pending.
    CancelReplacement { site: Site },
    /// Gives the operator of this name another key. The old one is void at once.
    ChangeOperator(Operator),
    /// Gives a site's administrator another key. The old one is void at once.
    ChangeAdministrator {
        site: Site,
        #[serde(with = "hex")]
        public_key: [u8; 32],
    },
    /// Has `signers` sign all of an estate anew, as of `signed_at_s`.
    Renew {
        #[serde(with = "hex")]
        estate: Hash,
        step: u32,
        signed_at_s: u64,
        signers: Vec<Site>,
    },
    /// Has the survivors deal the zone key to new sites, which go on from an estate.
    Refound {
        #[serde(with = "hex")]
        estate: Hash,
        step: u32,
        sites: Vec<SiteCard>,
        operators: Vec<Operator>,
    },
    /// Sets the log's date to that of the sites, however far back that is, and renews every
    /// signature. The operators vouch that it was the Unix time `not_before_s` when the log's
    /// [odometer](Clock::odometer_s) read `odometer_s`, and no earlier date is set than follows from that.
    TakeDateBack { not_before_s: u32, odometer_s: u64 },
    /// Sets the quota of a registrar, or with none that of all which have no quota of their own.
    SetQuota { registrar: Option<String>, quota: Quota },
    /// Changes nothing, and succeeds if the cluster has reached `level`. Older releases raised the level
    /// by it, even if that stopped the sites in `without`.
    RaiseLevel { level: Level, without: Vec<Site> },
    /// As `Refound`, after an earlier founding has served. The first serial is above `serial`.
    RefoundAbove {
        #[serde(with = "hex")]
        estate: Hash,
        step: u32,
        sites: Vec<SiteCard>,
        operators: Vec<Operator>,
        serial: u32,
    },
    /// Takes a name that has no records from its owner, so that any registrar can register it.
    Disown { name: String },
    /// Carries out `order` only if what that replaces is still `prior`, which its approvers were shown.
    IfUnchanged {
        prior: Prior,
        #[borsh(deserialize_with = "preview::read_plain_action")]
        order: Box<Action>,
    },
    /// Replaces the table of delays, from which the sites derive their timeouts and leases.
    SetDelays(Box<Delays>),
    /// Has the serial rise at most once in this period, or with 0 at each change of the zone.
    SetSerialPeriod { period_ms: SerialPeriod },
    /// Begins a rollover to a new zone key, by default of the present key's algorithm.
    RollKey { algorithm: Option<Algorithm> },
    /// The operators vouch that the parent no longer has the DS of the key with this tag, and that
    /// no cache keeps it for longer than `ds_ttl_s`.
    RetireKey { tag: u16, ds_ttl_s: u32 },
    /// Publishes another signer's keys, in place of any earlier ones. Each is the data of a DNSKEY.
    SetForeignKeys { keys: Vec<String>, other_algorithm: bool },
    /// Does the same to each of up to [`Verb::MAX_NAMES`] names, or else to none.
    ForNames { verb: Verb, names: Vec<String> },
    /// Sets which delegations a registrar's key may change.
    SetRole { registrar: String, role: Role },
    /// Sets the brake of a registrar, or with none that of all which have none of their own. With a
    /// `quota` it is also a `SetQuota`.
    SetBrake { registrar: Option<String>, deletions: DeletionLimit, quota: Option<Quota> },
    /// Takes the serial above this one, which another signer has shown, unless it is there already.
    RaiseSerial { above: u32 },
    /// Sets a registrar's limit on redirections, or with none that of all which have none of their own.
    LimitRedirections { registrar: Option<String>, limit: crate::RedirectionLimit },
}

/// All that an approval covers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    /// What is to be done.
    pub action: Action,
    /// The digest of the cluster's genesis file, which also fixes this file's format.
    #[serde(with = "hex")]
    pub cluster: Hash,
    /// It is void once the log's reckoned date is past this Unix time.
    pub expires_s: u32,
    /// Tells it from an earlier proposal of the same action.
    #[serde(with = "hex")]
    pub nonce: [u8; 16],
}

/// The signature of one operator or administrator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    /// The signer's key.
    #[serde(with = "hex")]
    pub public_key: [u8; 32],
    /// Over the proposal's id.
    #[serde(with = "hex")]
    pub signature: [u8; 64],
}

impl Approval {
    /// Whether its key has signed `proposal`.
    pub fn is_for(&self, proposal: &Proposal) -> bool {
        crate::verifies(&self.public_key, &proposal.id(), &self.signature)
    }
}

/// A proposal, with its approvals so far.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Mandate {
    /// What is approved.
    pub proposal: Proposal,
    /// By whom.
    pub approvals: Vec<Approval>,
}

/// Why a mandate has no force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message says what it means")]
pub enum Void {
    #[error("it is for another cluster")]
    OtherCluster,
    #[error("it is larger than {} bytes", Mandate::MAX_BYTES)]
    TooLarge,
    #[error("it needs the approval of {APPROVALS} different operators")]
    TooFewApprovals,
    #[error("it also needs the approval of the administrators of {0} different sites")]
    TooFewAdministrators(usize),
    #[error("it also needs the approval of each new key, which shows that somebody holds it")]
    UnprovenKey,
    #[error("an approval does not verify: the file was changed after it")]
    BadApproval,
    #[error("its time is over by this machine's clock")]
    Expired,
    #[error("it must expire within a week, by this machine's clock")]
    TooLongLived,
    #[error("{}", Objection::Barred)]
    Barred,
}

/// What the log made of a mandate, or why it refused. Rule: it is remembered for good, so that no
/// date, right or wrong, lets a mandate take effect twice.
pub type Decision = Result<(), Objection>;

/// Why the log refused a mandate. The order is part of the replicated state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant's message says what it means")]
pub enum Objection {
    #[error("a name, key, address or record in it is not valid here")]
    Invalid,
    #[error("there is a registrar of that name already")]
    RegistrarExists,
    #[error("there is no registrar of that name")]
    NoSuchRegistrar,
    #[error("there is no delegation at that very name")]
    NoSuchDelegation,
    #[error(
        "the name lies in a registrar's delegation: move that to the registry first, or lock it"
    )]
    NotTheRegistrys,
    #[error(
        "the apex needs its SOA and NS; a delegation needs NS, and has only DS and glue besides"
    )]
    BadShape,
    #[error("the TTL of negative answers cannot change: every NSEC3 signature covers it")]
    NegativeTtl,
    #[error("the name would have too many records")]
    TooManyRecords,
    #[error("that key is in use already, or has been")]
    KeyInUse,
    #[error("it is for `septet rescue`, and not for the log")]
    NotForTheLog,
    #[error("a replacement is pending: wait until it is done, or order cancel-replacement")]
    ReplacementPending,
    #[error("no replacement of that site is pending")]
    NoReplacementPending,
    #[error("there is no operator of that name")]
    NoSuchOperator,
    #[error("another site has that address and peer port: is the card's number right?")]
    AddressInUse,
    #[error("the cluster is at that level, or a higher one, already")]
    LevelReached,
    #[error("the name still has records or glue, or has no owner")]
    NotUndelegated,
    #[error("the name has other records than addresses, or names below it have an owner")]
    NotDelegable,
    #[error(
        "a name server of the zone would be inside the zone and have no address, so other name \
         servers would not load the zone: give it an address first"
    )]
    ServerWithoutAddress,
    #[error(
        "what it replaces has changed since it was proposed, or another order has set it: propose it again"
    )]
    Changed,
    #[error(transparent)]
    Keys(KeyObjection),
    #[error("name {} of the order: {why}", u32::from(*index) + 1)]
    OfName { index: u16, why: NameObjection },
    #[error("a name server of the zone would lie in a name that is on hold")]
    ServerOnHold,
    #[error(
        "a cluster can skip only {MAX_SKIPPED_SERIALS} serials in its life: have the secondaries \
         transfer the whole zone anew instead"
    )]
    SerialTooFar,
    #[error(
        "it is not bound to the orders before it, since an older release has proposed it: propose \
         it again with this release"
    )]
    Unbound,
    #[error("the cluster has not reached that level, and no order raises it")]
    LevelNotReached,
    #[error("only the names that keep the cluster at an old level can change: see `septet status`")]
    Barred,
    #[error(
        "it was proposed without the sites, and may be older than the last thaw: propose it again"
    )]
    MayUndoThaw,
}

impl Action {
    /// It without the condition of [`Self::IfUnchanged`].
    pub fn plain(&self) -> &Self {
        if let Self::IfUnchanged { order, .. } = self { order } else { self }
    }

    /// Whether its kind is carried out only under a condition. All are, but for these:
    ///
    /// - A freeze may be proposed while the sites are down. Its date then binds it.
    /// - An order to take the date back is proposed while the log stands still. The log's odometer binds it.
    /// - An order to raise the level changes nothing.
    /// - Those of a rescue are not for the log. Their estate and step bind them.
    pub fn needs_condition(&self) -> bool {
        !matches!(
            self.plain(),
            Self::Freeze
                | Self::TakeDateBack { .. }
                | Self::RaiseLevel { .. }
                | Self::Renew { .. }
                | Self::Refound { .. }
                | Self::RefoundAbove { .. }
        )
    }

    /// Refuses an order that needs a condition, and has none or one without counts.
    pub fn check_is_bound(&self) -> Decision {
        let is_bound = matches!(self, Self::IfUnchanged { prior: Prior::Counted { .. }, .. });
        Objection::Unbound.unless(is_bound || !self.needs_condition())
    }

    /// Rule: whatever changes who holds the zone key, or whose approvals count, also needs f + 1
    /// sites' administrators. A limit on the rate would not do: f hostile sites need one share.
    pub fn needs_administrators(&self) -> bool {
        if let Self::SetForeignKeys { keys, .. } = self.plain() {
            return !keys.is_empty();
        }
        matches!(
            self.plain(),
            Self::ReplaceSite(_)
                | Self::ChangeOperator(_)
                | Self::ChangeAdministrator { .. }
                | Self::Refound { .. }
                | Self::RefoundAbove { .. }
        )
    }

    /// The keys that it would put in the place of approvers' keys in `roster`.
    pub fn new_keys(&self, roster: &Roster) -> Vec<[u8; 32]> {
        let named = match self.plain() {
            Self::ChangeOperator(Operator { public_key, .. })
            | Self::ChangeAdministrator { public_key, .. } => return vec![*public_key],
            Self::ReplaceSite(card) => vec![card.administrator],
            Self::Refound { sites, operators, .. }
            | Self::RefoundAbove { sites, operators, .. } => approvers(operators, sites).collect(),
            _ => Vec::new(),
        };
        let is_new = |key: &_| approvers(&roster.operators, &roster.sites).all(|old| old != *key);
        named.into_iter().filter(is_new).collect()
    }
}

fn approvers(operators: &[Operator], sites: &[SiteCard]) -> impl Iterator<Item = [u8; 32]> {
    let administrators = sites.iter().map(|card| card.administrator);
    operators.iter().map(|operator| operator.public_key).chain(administrators)
}

impl Proposal {
    /// What operators sign, and compare.
    pub fn id(&self) -> Hash {
        crate::digest("septet 1 proposal", self)
    }

    /// A nonce begins so if the Unix time of proposing follows. Older releases read it as any other.
    const DATED: &[u8] = b"SINCE.";

    /// States that it is proposed at the Unix time `now_s`.
    pub fn set_date(&mut self, now_s: u32) {
        let stated = [Self::DATED, &now_s.to_be_bytes()].concat();
        self.nonce[..stated.len()].copy_from_slice(&stated);
    }

    /// The earliest Unix time at which it can have been approved, by its expiry and by any date that it states.
    pub fn earliest_s(&self) -> u64 {
        let stated = self.nonce.strip_prefix(Self::DATED).and_then(<[u8]>::first_chunk);
        let stated_s = stated.map_or(0, |it| u32::from_be_bytes(*it));
        u64::from(self.expires_s).saturating_sub(Mandate::MAX_LIFETIME_S).max(stated_s.into())
    }

    /// Whether no block after `progress` can take it, whatever any wall clock says. Only an order to
    /// take the date back can change that.
    pub fn is_void_after(&self, progress: &crate::Progress) -> bool {
        let date_s = match self.action {
            // Such an order says that the reckoned date is wrong. It sets no earlier date than this.
            Action::TakeDateBack { not_before_s, odometer_s } => {
                u64::from(not_before_s) + progress.clock.odometer_s().saturating_sub(odometer_s)
            }
            _ => progress.clock.reckoning.date_ms / 1000,
        };
        date_s > u64::from(self.expires_s)
    }
}

impl Mandate {
    /// The longest encoding.
    pub const MAX_BYTES: usize = 16 << 10;
    /// How long an approval may wait to be used.
    pub const MAX_LIFETIME_S: u64 = 7 * 86_400;

    /// Adds the approval of `key`, in place of any earlier one.
    pub fn approve(&mut self, key: &SigningKey) {
        let public_key = key.verifying_key().to_bytes();
        let signature = key.sign(&self.proposal.id()).to_bytes();
        self.approvals.retain(|approval| approval.public_key != public_key);
        self.approvals.push(Approval { public_key, signature });
    }

    /// Whether it is in force at the Unix time `now_s`, when `roster` says who may approve.
    pub fn check(&self, cluster: &Cluster, roster: &Roster, now_s: u64) -> Result<(), Void> {
        self.check_time(now_s)?;
        self.check_approvals(cluster, roster)
    }

    /// The part of [`Self::check`] that costs nothing.
    pub fn check_time(&self, now_s: u64) -> Result<(), Void> {
        match u64::from(self.proposal.expires_s).checked_sub(now_s) {
            None => Err(Void::Expired),
            Some(left_s) if left_s > Self::MAX_LIFETIME_S => Err(Void::TooLongLived),
            Some(_) => Ok(()),
        }
    }

    /// The date that it sets in a block of `date_ms`, if it is an order to take the date back and is
    /// in force then.
    ///
    /// Rule: such an order ages by the odometer of `clock` too, so no step back revives it. It does
    /// nothing in a block whose date is earlier than its age allows, since the age may be wrong.
    pub fn date_taken_back(&self, clock: &Clock, date_ms: u64) -> Option<u64> {
        let Action::TakeDateBack { not_before_s, odometer_s } = self.proposal.action else {
            return None;
        };
        let (not_before_s, age_s) =
            (u64::from(not_before_s), clock.odometer_s().saturating_sub(odometer_s));
        let new_ms = date_ms.max(1000 * (not_before_s + age_s));
        let is_near = new_ms - date_ms <= crate::reckoning::MAX_JITTER_MS;
        (is_near && self.check_time(new_ms / 1000).is_ok()).then_some(new_ms)
    }

    /// Whether enough of the operators and administrators in `roster` have approved it.
    pub fn check_approvals(&self, cluster: &Cluster, roster: &Roster) -> Result<(), Void> {
        if !self.proposal.action.needs_administrators() {
            return self.check_operators(cluster, roster);
        }
        self.check_operators_and_administrators(cluster, roster)?;
        // Rule: a new key approves its own order. With too many keys that nobody holds, nothing
        // could ever be ordered again.
        let new = self.proposal.action.new_keys(roster);
        Void::UnprovenKey.unless(self.count_approvals(new.iter())? == new.len())
    }

    fn check_operators(&self, cluster: &Cluster, roster: &Roster) -> Result<(), Void> {
        Void::OtherCluster.unless(self.proposal.cluster == cluster.id)?;
        Void::TooLarge.unless(self.is_within_limits())?;
        let operators = roster.operators.iter().map(|operator| &operator.public_key);
        Void::TooFewApprovals.unless(self.count_approvals(operators)? >= APPROVALS)
    }

    /// Whether those who have approved it could give any order, whatever this one needs.
    pub fn check_operators_and_administrators(
        &self,
        cluster: &Cluster,
        roster: &Roster,
    ) -> Result<(), Void> {
        self.check_operators(cluster, roster)?;
        // The pending card's administrator has no say yet.
        let administrators = roster.sites.iter().map(|card| &card.administrator);
        let needed = cluster.faults() + 1;
        Void::TooFewAdministrators(needed).unless(self.count_approvals(administrators)? >= needed)
    }

    /// How many of `keys` have approved. At most one signature is checked for each.
    fn count_approvals<'a>(&self, keys: impl Iterator<Item = &'a [u8; 32]>) -> Result<usize, Void> {
        let id = self.proposal.id();
        let mut given = keys.filter_map(|key| self.approvals.iter().find(|a| a.public_key == *key));
        given.try_fold(0, |count, Approval { public_key, signature }| {
            Void::BadApproval.unless(crate::verifies(public_key, &id, signature))?;
            Ok(count + 1)
        })
    }

    pub(crate) fn is_within_limits(&self) -> bool {
        borsh::object_length(self).is_ok_and(|bytes| bytes <= Self::MAX_BYTES)
    }
}

/// A decision, with what shows that the zone key has sealed it. No site need be trusted for it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SealedDecision {
    decision: Decision,
    path: Path,
    zone_root: Hash,
    seal: Seal,
}

impl SealedDecision {
    /// What `version` says of `proposal`, if anything.
    pub fn of(version: &crate::Version, proposal: &Proposal) -> Option<Self> {
        let (state, key) = (version.state(), books::decision_key(proposal));
        Some(Self {
            decision: books::decode(state.books.get(&key)?),
            path: state.books.prove(&key)?,
            zone_root: state.zone.root(),
            seal: version.seal().clone(),
        })
    }

    /// The decision, if it is the one on `proposal` that `key` has sealed.
    pub fn verify(&self, proposal: &Proposal, origin: &Name, key: &ZoneKey) -> Option<Decision> {
        let books = self.path.root(&books::decision_key(proposal), &books::encode(&self.decision));
        let is_covered = self.seal.claim.root == seal::root(&self.zone_root, &books);
        (is_covered && self.seal.verify(origin, key)).then_some(self.decision)
    }
}

impl Void {
    fn unless(self, holds: bool) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(self) }
    }
}

/// For the orders that have one name.
impl From<NameObjection> for Objection {
    fn from(why: NameObjection) -> Self {
        match why {
            NameObjection::NoSuchDelegation => Self::NoSuchDelegation,
            NameObjection::NotDelegable => Self::NotDelegable,
            NameObjection::NotUndelegated => Self::NotUndelegated,
            _ => Self::OfName { index: 0, why },
        }
    }
}

impl Objection {
    pub(crate) fn unless(self, holds: bool) -> Decision {
        if holds { Ok(()) } else { Err(self) }
    }
}
