//! What the sender of an update is told, and when that is final.

use domain::base::iana::Rcode;
use septet_ledger::{
    Account, Barred, Outcome, State,
    update::{Refusal, Request, Verified},
};
use septet_server::{BUSY, BUSY_ERROR, OVER_SHARE_ERROR, Verdict};

/// An Extended DNS Error from the range for private use (RFC 8914 section 5.2).
const TOO_MANY_OUTCOMES_ERROR: u16 = 49_154;
/// Another of them.
const POOL_USED_UP_ERROR: u16 = 49_156;

/// Why a replica cannot say what became of an update.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unknown {
    NotReady,
    OutOfMemory,
    Busy,
    /// Its registrar has its share of the waiting updates.
    OverShare,
    Barred(Barred),
    /// Old data bars the raise of the level, and it changes other names than those.
    OldLevel,
    /// The log has found no room for it in the pool behind the default quotas.
    PoolUsedUp,
    TooLongLived,
    DateInDoubt,
    /// It expires at or before its registrar's replay floor, which is ahead of the date.
    BelowFloor,
    /// The log had a date of its validity by mistake, before its key came into force.
    DateUsedUp,
    KeyMayCome,
    /// It has an outcome, which [may not be this sender's](septet_server::Overtaken).
    Overtaken,
    NoQuorum,
}

pub type Answer = Result<Outcome, Unknown>;

/// The answer to a genuine update, unless it must wait for the log.
pub fn judge(state: &State, request: &Request) -> Option<Answer> {
    state.outcome(request).map(Ok).or_else(|| judge_undecided(state, request))
}

/// As [`judge`], for an update that has no outcome.
fn judge_undecided(state: &State, request: &Request) -> Option<Answer> {
    let account = state.account_of(request);
    judge_dates(state, account.as_ref(), request)
        .or_else(|| state.barred(&account?).map(|why| Err(Unknown::Barred(why))))
        .or_else(|| state.bars_update(request).then_some(Err(Unknown::OldLevel)))
}

/// The part of that which goes by the times in the signature.
pub fn judge_dates(state: &State, account: Option<&Account>, request: &Request) -> Option<Answer> {
    if account.is_some_and(|account| state.is_below_floor_of(account.owner, request)) {
        Some(judge_forgotten(state, request))
    } else if request.is_too_long_lived(state.progress.time_ms) {
        Some(Err(Unknown::TooLongLived))
    } else {
        state.progress.doubts_validity_of(request).then_some(Err(Unknown::DateInDoubt))
    }
}

/// As [`judge`], with the rule of [`judge_outcome`].
pub fn judge_verified(state: &State, update: &Verified) -> Option<Answer> {
    judge_outcome(state, update).or_else(|| judge_undecided(state, update.request()))
}

/// Rule: an outcome is told only to bytes that the key which it is for has signed.
pub fn judge_outcome(state: &State, update: &Verified) -> Option<Answer> {
    let (outcome, key) = state.outcome_and_key(update.request())?;
    Some(if key == *update.public_key() { Ok(outcome) } else { Err(Unknown::NoQuorum) })
}

/// The answer to an update that may have had an outcome, and will never get another.
fn judge_forgotten(state: &State, request: &Request) -> Answer {
    if state.progress.doubts_validity_of(request) {
        Err(Unknown::DateInDoubt)
    } else {
        Err(Unknown::BelowFloor)
    }
}

/// What became of an update that an earlier key of `account` has signed, unless it never had an
/// outcome. Outcomes are kept under an id that leaves the signature out, and a forgery shares that.
pub fn judge_under_earlier_key(
    exposed: &State,
    account: &Account,
    request: &Request,
) -> Option<Answer> {
    let has_signed = |key| request.clone().verify(key).is_ok();
    match exposed.outcome_and_key(request) {
        Some((outcome, key)) if has_signed(&key) => Some(Ok(outcome)),
        _ => (exposed.may_be_forgotten(request) && account.earlier_keys.iter().any(has_signed))
            .then(|| judge_forgotten(exposed, request)),
    }
}

/// The answer to an update that is valid at a date which the log had before the key of `account`.
/// Nothing is refused for a date that has turned out to be wrong, or that may be.
pub fn judge_before_key(exposed: &State, account: &Account, request: &Request) -> Answer {
    let (clock, validity) = (&exposed.progress.clock, request.validity());
    let to_come_s = clock.last_date_had_s().saturating_add(1);
    if exposed.progress.doubts_validity_of(request) {
        Err(Unknown::DateInDoubt)
    } else if clock.has_taken_back(validity)
        || account.dates_before_key.touch(to_come_s, validity.expiration)
    {
        Err(Unknown::DateUsedUp)
    } else {
        Ok(Err(Refusal::BeforeKey))
    }
}

/// The answer to an update that no registrar's present key has signed. Operators may yet admit
/// the key that did, but only for updates that are valid at no date which the log has had by then.
pub fn judge_unsigned(exposed: &State, request: &Request, refusal: Refusal) -> Answer {
    match request.is_valid_within(&exposed.progress.clock.dates_had()) {
        true => Ok(Err(refusal)),
        false => Err(Unknown::KeyMayCome),
    }
}

/// Whether one can get this answer without any registrar's key.
pub fn is_for_stranger(answer: Answer) -> bool {
    match answer {
        Ok(outcome) => outcome.is_err_and(Refusal::needs_no_key),
        Err(unknown) => matches!(unknown, Unknown::KeyMayCome),
    }
}

/// The registrar whose present key may have signed `request`.
pub fn may_be_signed_by(exposed: &State, request: &Request) -> Option<Account> {
    exposed.account_of(request).filter(|account| !account.postdates(request))
}

pub fn has_lost_key(exposed: &State, update: &Verified) -> bool {
    may_be_signed_by(exposed, update.request())
        .is_none_or(|account| account.registrar.public_key != *update.public_key())
}

pub fn verdict(answer: Answer) -> Verdict {
    // Extended DNS Errors: 0 is Other, 14 is Not Ready, 18 is Prohibited (RFC 8914).
    let unknown = |code, why: &str| (Rcode::SERVFAIL, Some((code, why.to_owned())));
    let (rcode, reason) = match answer {
        Ok(Ok(())) => (Rcode::NOERROR, None),
        Ok(Err(refusal)) => {
            (refusal.rcode(), Some((refusal.extended_error(), refusal.to_string())))
        }
        Err(Unknown::NotReady) => unknown(14, "this replica is not ready: ask another"),
        Err(Unknown::OutOfMemory) => unknown(14, "the zone has outgrown this site's memory"),
        Err(Unknown::OldLevel) => unknown(
            14,
            "the registry must mend some names to finish an upgrade, and only those can change",
        ),
        Err(Unknown::Busy) => unknown(BUSY_ERROR, BUSY),
        Err(Unknown::OverShare) => unknown(
            OVER_SHARE_ERROR,
            "this registrar has its share of the waiting updates: send the same bytes again later",
        ),
        Err(Unknown::Barred(why @ Barred::Suspended)) => unknown(18, &why.to_string()),
        Err(Unknown::Barred(why @ Barred::TooManyOutcomes)) => {
            unknown(TOO_MANY_OUTCOMES_ERROR, &why.to_string())
        }
        Err(Unknown::PoolUsedUp | Unknown::Barred(Barred::PoolUsedUp)) => {
            unknown(POOL_USED_UP_ERROR, &Barred::PoolUsedUp.to_string())
        }
        Err(Unknown::TooLongLived) => unknown(
            0,
            "it expires over a day after the log's date: sign for less, or check that date",
        ),
        Err(Unknown::DateInDoubt) => unknown(
            0,
            "expired or not valid yet by the log's date, which stands still in an outage: else check \
             the clocks",
        ),
        Err(Unknown::BelowFloor) => unknown(
            0,
            "it expires before a forgotten update that had a later date: sign for a longer time, \
             or have the key changed",
        ),
        Err(Unknown::DateUsedUp) => unknown(
            0,
            "the log once had this date by mistake, before it had this key: sign it again later",
        ),
        Err(Unknown::KeyMayCome) => unknown(0, septet_server::KEY_MAY_COME),
        Err(Unknown::Overtaken) => unknown(0, septet_server::OVERTAKEN),
        Err(Unknown::NoQuorum) => unknown(0, "not decided in time: send the same bytes again"),
    };
    Verdict { reason, ..Verdict::of(rcode) }
}
