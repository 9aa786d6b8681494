//! Keeps what a replica has witnessed of the log's dates for its next run in the same boot.
//!
//! Rule: the file is in the incarnation's own data folder, and no other incarnation reads it. So a
//! thief can leave nothing to its successor. It is never flushed, since a reboot voids it anyway.

use crate::dates::Dates;
use septet_ledger::ClockEvidence;
use std::{fs::File, os::unix::fs::FileExt, path::Path, sync::Arc, time::Duration};

const PERIOD: Duration = Duration::from_millis(250);

/// The boot's id, the witness, and the uptime up to which that is carried on.
type Record = (u32, ClockEvidence, u64);

pub struct EvidenceFile {
    file: File,
    /// The dates that had been seen when it was last written.
    seen_ms: [u64; 2],
}

impl EvidenceFile {
    /// Gives `dates` what an earlier run has left in `folder`, if that is whole and of this boot.
    pub fn open(folder: &Path, dates: &Dates) -> std::io::Result<Self> {
        let path = folder.join("witness");
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut bytes = encode(&Record::default());
        if file.read_exact_at(&mut bytes, 0).is_ok()
            && let Ok((record, _)) = borsh::from_slice::<(Record, [u8; 32])>(&bytes)
            && encode(&record) == bytes
            && let (boot_id @ 1.., witness, at_ms) = record
            && boot_id == dates.boot_id()
        {
            dates.recall(witness, at_ms);
        }
        Ok(Self { file, seen_ms: [0; 2] })
    }

    /// A write that fails is tried again the next time.
    pub fn update(&mut self, dates: &Dates) {
        let Some((witness, at_ms)) = dates.witness_to_keep() else { return };
        let seen_ms = [witness.seen_ms, witness.latest.seen_ms];
        if seen_ms != self.seen_ms
            && self.file.write_all_at(&encode(&(dates.boot_id(), witness, at_ms)), 0).is_ok()
        {
            self.seen_ms = seen_ms;
        }
    }
}

fn encode(record: &Record) -> Vec<u8> {
    let bytes = borsh::to_vec(record).expect("writing to memory does not fail");
    [&bytes[..], blake3::hash(&bytes).as_bytes()].concat()
}

/// Goes on with that on a thread of its own, which a slow disk may hold up.
pub fn keep(folder: &Path, dates: &Arc<Dates>) -> std::io::Result<()> {
    let (mut file, dates) = (EvidenceFile::open(folder, dates)?, Arc::downgrade(dates));
    let work = move || {
        while dates.upgrade().map(|dates| file.update(&dates)).is_some() {
            std::thread::sleep(PERIOD);
        }
    };
    std::thread::Builder::new().name("witness".into()).spawn(work).map(drop)
}
