//! What the server asks of whoever decides updates, and what it gets back.

use bytes::Bytes;
use domain::base::iana::Rcode;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::sequencer::Stakes;

/// Decides updates.
pub trait Updates: Send + Sync + 'static {
    /// Takes a whole message with opcode UPDATE, of which nothing else has been checked.
    ///
    /// The call may cost a signature check. The future must resolve in bounded time, and is
    /// dropped if its client goes away. Only a bounded number may be unresolved.
    fn submit(&self, message: Bytes) -> BoxFuture<'static, Verdict>;

    /// As [`Self::submit`], but the signature may be checked later, together with others, which
    /// costs less. The future also says whether this was the first sender of a genuine, undecided
    /// update. Gives nothing, and takes nothing, if it has no such way.
    fn submit_for_batch(&self, _message: Bytes) -> Option<BoxFuture<'static, (Verdict, bool)>> {
        None
    }

    /// Whether another sender already waits here for this update. Whoever has seen an update can
    /// send it again, so only its first sender is taken for a registrar.
    fn is_copy(&self, _message: &Bytes) -> bool {
        false
    }

    /// Asked of each update that comes by a connection, before it is submitted.
    fn prospect(&self, _message: &Bytes) -> Prospect {
        Prospect::HARMLESS
    }
}

/// What decides whether an update must [wait for others](crate::Sequencer) of its connection.
#[derive(Clone, Debug, PartialEq)]
pub enum Prospect {
    /// It says that its sender hands it to every site. Holding it back here would keep no order.
    SentToAll,
    /// It has its outcome, or can never take effect. So it can pass nothing.
    Decided,
    /// It may yet take effect.
    Open(Stakes),
}

impl Prospect {
    /// For one that takes of no quota, and whose dates say nothing.
    pub const HARMLESS: Self = Self::Open(Stakes::NONE);
}

/// For a server that only answers queries. It gives this reason.
pub struct NoUpdates(pub &'static str);

impl Updates for NoUpdates {
    fn submit(&self, _: Bytes) -> BoxFuture<'static, Verdict> {
        // Extended DNS Error 14 is Not Ready (RFC 8914).
        std::future::ready(Verdict::unknown(14, self.0)).boxed()
    }
}

/// What the sender of an update is told.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// NOERROR is this replica's acknowledgment, and SERVFAIL says that the outcome is unknown.
    pub rcode: Rcode,
    /// An Extended DNS Error's code and text, sent only if the update had EDNS.
    pub reason: Option<(u16, String)>,
    /// The code and data of one more EDNS option: the verdict's signature.
    pub option: Option<(u16, Vec<u8>)>,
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
    /// SERVFAIL, with this Extended DNS Error.
    pub(crate) fn unknown(code: u16, why: &str) -> Self {
        Self { rcode: Rcode::SERVFAIL, reason: Some((code, why.into())), option: None }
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
