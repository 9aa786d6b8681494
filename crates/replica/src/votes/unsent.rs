//! Tells the [journal](super::journal) whether what Simplex has just written may hold a vote.
//!
//! Simplex signs a vote, writes it, asks for a flush and sends it, all in one task and in that order.
//! So a write may hold a vote from a signature until the next vote is sent. A signature that is never
//! sent only costs needless flushes.

use commonware_p2p::{LimitedSender, Recipients};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::SystemTime,
};

/// Whether an engine has signed a vote since it last sent one. Clones share that.
#[derive(Clone, Debug, Default)]
pub struct UnsentVote(Arc<AtomicBool>);

impl UnsentVote {
    pub fn note_signature(&self) {
        self.0.store(true, SeqCst);
    }

    pub fn note_sending(&self) {
        self.0.store(false, SeqCst);
    }

    pub fn exists(&self) -> bool {
        self.0.load(SeqCst)
    }
}

/// An engine's channel for votes.
#[derive(Clone)]
pub struct VoteSender<S>(pub S, pub UnsentVote);

impl<S: LimitedSender> LimitedSender for VoteSender<S> {
    type PublicKey = S::PublicKey;
    type Checked<'a> = S::Checked<'a>;

    fn check(&mut self, to: Recipients<S::PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        self.1.note_sending();
        self.0.check(to)
    }
}
