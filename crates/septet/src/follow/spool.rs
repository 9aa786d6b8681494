//! Holds a transfer between the socket and the store.
//!
//! The store can pause for seconds, and Knot closes a connection that is not read for 500 ms.

use anyhow::{Context, Result};
use domain::base::iana::Rtype;
use septet_client::primary::Step;
use septet_zone::{Name, Record};
use std::{
    io::{BufReader, Seek, Write},
    path::Path,
};
use tempfile::SpooledTempFile;

/// A longer transfer goes to a file without a name.
const MEMORY_BYTES: usize = 4 << 20;

/// Whether a record is added, and its name, type, TTL and data.
type Stored<Bytes> = (bool, Bytes, u16, u32, Bytes);

pub(super) struct Spool {
    file: SpooledTempFile,
    messages: usize,
}

impl Spool {
    pub fn new(dir: &Path) -> Self {
        Self { file: tempfile::spooled_tempfile_in(MEMORY_BYTES, dir), messages: 0 }
    }

    /// Appends the `steps` of one message.
    pub fn push<'a>(&mut self, steps: impl Iterator<Item = &'a Step>) -> Result<()> {
        let stored = steps.map(|Step { is_added, record: it }| -> Stored<&[u8]> {
            (*is_added, it.name.as_slice(), it.rtype.to_int(), it.ttl, &it.rdata)
        });
        self.messages += 1;
        let bytes = borsh::to_vec(&Vec::from_iter(stored))?;
        self.file.write_all(&bytes).context("cannot write a transfer to the state folder")
    }

    /// The steps of each message, in their order.
    pub fn into_messages(mut self) -> Result<impl Iterator<Item = Result<Vec<Step>>>> {
        self.file.rewind()?;
        let mut file = BufReader::new(self.file);
        Ok((0..self.messages).map(move |_| {
            let stored: Vec<_> = borsh::BorshDeserialize::deserialize_reader(&mut file)?;
            stored.into_iter().map(to_step).collect()
        }))
    }
}

fn to_step((is_added, name, rtype, ttl, rdata): Stored<Vec<u8>>) -> Result<Step> {
    let (name, rtype) = (Name::from_octets(name.into())?, Rtype::from_int(rtype));
    Ok(Step { is_added, record: Record { name, rtype, ttl, rdata: rdata.into() } })
}
