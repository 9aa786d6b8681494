//! What the sender of an update is told.

use std::time::Duration;

use bytes::Bytes;
use domain::base::iana::Rcode;

/// The end of an update, as far as this server knows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// NOERROR is this replica's acknowledgment, and SERVFAIL says that the outcome is unknown.
    pub rcode: Rcode,
    /// An Extended DNS Error's code and text, sent only if the update had EDNS.
    pub reason: Option<(u16, String)>,
    /// The code and data of one more EDNS option: the verdict's signature.
    pub option: Option<(u16, Bytes)>,
    /// How long its reply [must wait](crate::Repeats), unless the update came
    /// [`REPEAT_WAIT`](crate::REPEAT_WAIT) ago by then.
    pub wait: Duration,
}

/// The Extended DNS Error that comes with SERVFAIL if there is no room for an update. Clients send
/// the update again later. It is from the range for private use (RFC 8914 section 5.2).
pub const BUSY_ERROR: u16 = 49_152;
/// The same, if there is no room for more updates of its registrar.
pub const OVER_SHARE_ERROR: u16 = 49_153;
/// The text of [`BUSY_ERROR`].
pub const BUSY: &str = "too many updates are waiting: send the same bytes again later";

/// The reason given with SERVFAIL to an update that was [held back](crate::Sequencer) and never passed on.
pub const BEHIND_UNKNOWN: &str =
    "an earlier update that it must follow has no outcome: send both again, in their order";

/// The reason given with SERVFAIL to a forgery that is outside its time: its key may yet be admitted.
pub const KEY_MAY_COME: &str = "no known key signed it, and its dates do not rule out a new one";

impl Verdict {
    /// This code alone, to be told at once.
    pub fn of(rcode: Rcode) -> Self {
        Self { rcode, reason: None, option: None, wait: Duration::ZERO }
    }

    /// SERVFAIL, with this Extended DNS Error.
    pub(crate) fn unknown(code: u16, why: &str) -> Self {
        Self { reason: Some((code, why.into())), ..Self::of(Rcode::SERVFAIL) }
    }

    /// For an update whose server stops before it has a verdict.
    pub(crate) fn stopping() -> Self {
        Self::unknown(0, "the replica is stopping: send the same bytes again")
    }

    pub(crate) fn lacks_room(&self) -> bool {
        matches!(self.reason, Some((BUSY_ERROR | OVER_SHARE_ERROR, _)))
    }

    /// Whether no registrar signed the update.
    pub fn is_of_forgery(&self) -> bool {
        self.rcode == Rcode::NOTAUTH
            || self.reason.as_ref().is_some_and(|(_, why)| why == KEY_MAY_COME)
    }
}
