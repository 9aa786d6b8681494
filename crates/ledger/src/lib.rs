//! A block and a state make a version.
//!
//! [`Ledger::execute`] turns a [`Finalized`] block into an [`Executed`] version, which lists what
//! must be signed. [`State::assemble`] puts the signatures in, and [`Unsealed::seal`] makes it a
//! [`Version`]. Nothing here does I/O or reads a clock.

mod affairs;
mod block;
mod books;
mod capacity;
mod census;
pub mod chain;
mod charter;
mod clock;
mod clock_status;
mod cluster;
pub mod contained;
mod delays;
mod encoded;
mod execute;
mod genesis;
mod glue_queue;
pub mod handover;
pub mod history;
mod import;
mod index;
pub mod keys;
mod legacy;
mod level;
mod look_alikes;
mod mirrors;
pub mod names_proof;
mod notice;
mod open_resharing;
pub mod operators;
mod ordered_delays;
mod outcomes;
mod pauses;
mod period_keys;
mod problem;
mod protocol;
mod purpose;
mod quota;
mod reach;
mod recent_soas;
mod reckoning;
mod registry;
mod renewal;
mod replacement;
pub mod rescue;
mod roster;
mod roster_proof;
mod salt;
mod schedule;
mod seats;
mod size_claim;
mod spans;
mod standing;
mod status;
mod terms;
#[cfg(feature = "testing")]
pub mod testing;
mod ticker;
mod tickets;
pub mod undelegated;
pub mod update;
mod version;
mod watermark;

pub use affairs::{Affairs, Period};
pub use block::{Block, BlockLimits, ClockEvidence, Finalized, Flaw, Sighting};
pub use books::{Account, Outcome, Progress, account_key};
pub use capacity::Capacity;
pub use charter::Charter;
pub use clock::{
    CONFIRMATION_SLACK_MS, Clock, DateRange, MAX_CLOCK_SKEW_MS, MAX_DATE_STEP_MS, UptimeReport,
};
pub use clock_status::{ClockStatus, ClockWay};
pub use cluster::Cluster;
pub use delays::Delays;
pub use execute::{Decided, Executed, Fork, Ledger, Messages, Rehearsal};
pub use genesis::{Genesis, InvalidGenesis, Registrar, Settings, SiteCard};
pub use level::{Level, UnknownLevel};
pub use mirrors::{Attestation, MirrorCard, MirrorStatus, SecondaryStatus, Warrant};
pub use notice::{Candidacy, Notice, Statement};
pub use open_resharing::OpenResharing;
pub use ordered_delays::{DelaysProof, OrderedDelays};
pub use outcomes::{MAX_UPDATE_LIFETIME_S, is_early};
pub use pauses::{ForkProof, Pauses, PausesProof, SealedPauses};
pub use period_keys::{KeyQueue, PeriodKeys, UNUSED_PERIOD_KEYS};
pub use problem::{CannotVote, Problem, ProblemKind};
pub use protocol::{Greeting, OtherRelease, Protocol, Unwelcome};
pub use quota::{Barred, Quota, Rooms, Usage};
pub use recent_soas::RecentSoas;
pub use reckoning::Reckoning;
pub use registry::{DeletionLimit, KeyRights, Limits, RedirectionLimit, Rights, RightsProof, Role};
pub use renewal::Renewal;
pub use replacement::{Pending, Tenure};
pub use roster::{Member, Roster, Site};
pub use roster_proof::RosterProof;
pub use salt::salt_in;
pub use schedule::Schedule;
pub use size_claim::SizeClaim;
pub use spans::Spans;
pub use standing::Standing;
pub use status::{Phase, Status, Traffic};
pub use terms::Terms;
pub use ticker::{InvalidPeriod, SerialPeriod, TickRequest};
pub use tickets::MAX_INCARNATION_STEP;
pub use version::{Signed, State, Step, Summary, Unsealed, Unsound, Version};
pub use watermark::{DiskState, JournalPlace, Watermark};

/// Hashes the encoding of `value`, apart from every other `purpose`.
fn digest(purpose: &str, value: &impl borsh::BorshSerialize) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key(purpose);
    value.serialize(&mut hasher).expect("a hasher takes any input");
    hasher.finalize().into()
}

/// Rule: all replicas agree on borderline signatures. So this is always the strict check, and never
/// a batch verification, whose verdict on such a signature is a matter of luck.
fn verifies(key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
    septet_simd::Signed { key, message, signature }.verify()
}
