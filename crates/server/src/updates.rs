//! What the server asks of whoever decides updates.

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::mailbox::ReplyTo;
use crate::sequencer::Stakes;
use crate::verdict::Verdict;

/// Decides updates.
pub trait Updates: Send + Sync + 'static {
    /// Takes a whole message with opcode UPDATE, of which nothing else has been checked.
    ///
    /// The call may cost a signature check. The future must resolve in bounded time, and is
    /// dropped if its client goes away. Only a bounded number may be unresolved.
    fn submit(&self, message: Bytes) -> BoxFuture<'static, Verdict>;

    /// Its cheaper way for the updates of a sender that has brought genuine ones, if it has such a way.
    fn batches(&self) -> Option<&dyn Batches> {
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

/// Takes updates whose signatures may be checked later, together with others.
pub trait Batches {
    /// As [`Updates::submit`]. The call may cost the checks of a whole batch.
    fn submit(&self, message: Bytes, reply: ReplyTo);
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
