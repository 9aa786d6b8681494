//! The replies of one connection that its socket has not taken yet.
//!
//! A block brings a large registrar megabytes of verdicts at once, and a long path takes them only over
//! a round trip or more. Its next updates must be read meanwhile, or this site could neither propose
//! them nor vote on their outline. So a registrar's connection may borrow memory for its verdicts.

use std::io;

use bytes::{Buf, BufMut, BytesMut};
use futures::FutureExt;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::intake::{Borrower, Loan, Loans};

/// With this much unsent, nothing more is read or answered until the client takes some.
const PAUSE_BYTES: usize = 32 << 10;
const PAUSE_BYTES_WITH_LOAN: usize = 4 << 20;
/// Verdicts go on arriving during such a pause. A client that leaves this much unread is dropped.
const MAX_BYTES: usize = 1 << 20;
/// The signed verdicts on all ordinary updates that one connection may have open.
const MAX_BYTES_WITH_LOAN: usize = 8 << 20;

#[derive(Default)]
pub struct Output {
    bytes: BytesMut,
    /// TLS may be holding some back.
    unflushed: bool,
    /// It ends when all is sent.
    loan: Option<Loan>,
}

impl Output {
    pub fn is_pending(&self) -> bool {
        self.unflushed
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= if self.loan.is_some() { PAUSE_BYTES_WITH_LOAN } else { PAUSE_BYTES }
    }

    pub fn has_overflowed(&self) -> bool {
        self.bytes.len() > if self.loan.is_some() { MAX_BYTES_WITH_LOAN } else { MAX_BYTES }
    }

    pub fn put(&mut self, message: &[u8]) {
        self.bytes.reserve(2 + message.len());
        self.bytes.put_u16(message.len() as u16);
        self.bytes.put_slice(message);
        self.unflushed = true;
    }

    /// Call it after verdicts have been put.
    pub fn borrow_if_full(&mut self, lender: &Loans, borrower: impl FnOnce() -> Borrower) {
        if self.loan.is_none() && self.is_full() {
            self.loan = lender.borrow(borrower());
        }
    }

    /// Makes some progress, and loses nothing if it is cancelled.
    pub async fn write_to(&mut self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        if self.bytes.is_empty() {
            writer.flush().await?;
        } else {
            let written = writer.write(&self.bytes).await?;
            self.bytes.advance(written);
            match self.bytes.is_empty().then(|| writer.flush().now_or_never()).flatten() {
                Some(flushed) => flushed?,
                None => return Ok(()),
            }
        }
        *self = Output::default();
        Ok(())
    }
}

/// `message` behind its length.
pub fn framed(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u16).to_be_bytes(), message].concat()
}
