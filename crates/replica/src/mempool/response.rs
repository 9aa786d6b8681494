//! What the sender of an update is told, and when that is final.

use domain::base::iana::Rcode;
use septet_ledger::{
    MAX_CLOCK_SKEW_MS, MAX_UPDATE_LIFETIME_S, Outcome, Version,
    update::{Refusal, Request, Verified},
};
use septet_server::{BUSY, Verdict};

/// Why a replica cannot say what became of an update.
#[derive(Clone, Copy)]
pub enum Unknown {
    NotReady,
    Busy,
    TooLongLived,
    DateInDoubt,
    KeyMayCome,
    NoQuorum,
}

pub type Answer = Result<Outcome, Unknown>;

/// The answer to a genuine update, unless it must wait for the log.
pub fn judge(exposed: &Version, request: &Request) -> Option<Answer> {
    let now_s = exposed.state().progress.time_ms / 1000;
    match (exposed.state().outcome(request), u64::from(request.validity().expiration)) {
        (Some(outcome), _) => Some(Ok(outcome)),
        // The date can go back, so only the floor makes expiry final. The log refuses the rest.
        (None, _) if exposed.state().is_below_replay_floor(request) => {
            Some(Ok(Err(Refusal::Expired)))
        }
        (None, expiration) if expiration > now_s + MAX_UPDATE_LIFETIME_S => {
            Some(Err(Unknown::TooLongLived))
        }
        (None, _) if exposed.state().progress.doubts_validity_of(request) => {
            Some(Err(Unknown::DateInDoubt))
        }
        (None, _) => None,
    }
}

/// The answer to an update that no registrar's present key has signed. Operators may yet admit
/// the key that did, but only for updates that become valid after that.
pub fn judge_unsigned(exposed: &Version, request: &Request, refusal: Refusal) -> Answer {
    // The expected date only rises, and no new key starts before it.
    let latest_s = (exposed.state().progress.clock.expected_ms + MAX_CLOCK_SKEW_MS) / 1000;
    match u64::from(request.validity().inception) <= latest_s {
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

pub fn has_lost_key(exposed: &Version, update: &Verified) -> bool {
    exposed.state().account(update.request().signer()).is_none_or(|account| {
        account.registrar.public_key != *update.public_key() || account.postdates(update.request())
    })
}

pub fn verdict(answer: Answer) -> Verdict {
    // Extended DNS Errors: 0 is Other, 14 is Not Ready (RFC 8914).
    let unknown = |code, why: &str| (Rcode::SERVFAIL, Some((code, why.to_owned())));
    let (rcode, reason) = match answer {
        Ok(Ok(())) => (Rcode::NOERROR, None),
        Ok(Err(refusal)) => {
            (refusal.rcode(), Some((refusal.extended_error(), refusal.to_string())))
        }
        Err(Unknown::NotReady) => unknown(14, "this replica is not ready: ask another"),
        Err(Unknown::Busy) => unknown(0, BUSY),
        Err(Unknown::TooLongLived) => unknown(0, "its signature must expire within a day"),
        Err(Unknown::DateInDoubt) => unknown(0, "not valid now, unless the sites' date is wrong"),
        Err(Unknown::KeyMayCome) => unknown(0, septet_server::KEY_MAY_COME),
        Err(Unknown::NoQuorum) => unknown(0, "not decided in time: send the same bytes again"),
    };
    Verdict { rcode, reason, option: None }
}
