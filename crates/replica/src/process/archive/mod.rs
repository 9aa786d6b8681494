//! The site's archive of the chain of changes, which its warden keeps.
//!
//! Nothing waits for it. A volume is handed over from the version that closes it, and stays in the books for
//! a while. So a replica that starts, or that takes over, makes up for what the one before it had not yet stored.
//! What it misses even so, it [fetches](gaps).

mod file;
mod gaps;

pub use gaps::keep_filling;

use crate::Replica;
use bytes::Bytes;
use commonware_utils::sync::Mutex;
use septet_follower::sync::Shelf;
use septet_ledger::{
    chain::{Chain, NO_ARCHIVE, Part, Volume},
    handover::{ARCHIVE, ArchiveRequest, VolumeName},
};
use septet_server::shared_file;
use std::{
    fs::File,
    io::{self, ErrorKind, Read, Write},
    os::unix::net::UnixStream,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::mpsc::{Receiver, channel};

/// Each holds some megabytes of links that the books may have dropped.
const MAX_WAITING_CLOSINGS: usize = 32;
/// How often it looks for volumes that came in another way than by a version that it has stored in force.
const GLANCE: Duration = Duration::from_millis(200);
/// How often it puts back what someone has deleted, while that is still in the tail.
const RECHECK: Duration = Duration::from_secs(10);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(30);

/// The way to the warden.
#[derive(Default)]
pub struct Archive {
    channel: Option<Mutex<UnixStream>>,
    /// Why the last volume could not be added.
    failure: Mutex<Option<String>>,
}

impl Archive {
    pub fn new(channel: Option<UnixStream>) -> Self {
        Self { channel: channel.map(Mutex::new), failure: Mutex::default() }
    }

    /// Lets the other sites fetch from it. It lies in `data_dir`.
    pub fn share(self: &Arc<Self>, replica: &Replica, data_dir: &Path) {
        let archive = self.clone();
        let open = Box::new(move |name| archive.open(name));
        if self.channel.is_some() {
            let shelf = Shelf { dir: data_dir.join(ARCHIVE), open };
            replica.follower.transfers.shelf.get_or_init(|| shelf);
        }
    }

    fn ask(&self, request: ArchiveRequest, contents: &[u8]) -> io::Result<Option<File>> {
        let mut warden = self.channel.as_ref().ok_or(ErrorKind::Unsupported)?.lock();
        warden.write_all(&borsh::to_vec(&request)?)?;
        warden.write_all(contents)?;
        let mut code = [0; 4];
        let file = shared_file::receive(&warden, &mut code)?;
        match i32::from_le_bytes(code) {
            0 => Ok(file),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    }

    fn open(&self, name: VolumeName) -> Option<File> {
        self.ask(ArchiveRequest::Open(name), &[]).ok()?
    }

    /// What the archive has for that `part`, which is not verified. Blocks.
    pub fn read(&self, volume: &Volume, part: Part) -> Option<Bytes> {
        let mut start = Vec::new();
        self.open(volume.name())?.take(volume.place_of(part).end).read_to_end(&mut start).ok()?;
        file::read(volume, part, &start)
    }

    /// Whether it has a file for `volume` that does not give the true parts. Blocks.
    fn is_damaged(&self, volume: &Volume) -> bool {
        self.open(volume.name()).is_some_and(|opened| file::is_damaged(volume, opened))
    }

    /// Adds the closed volumes that it lacks and that `chain` has in its tail, the oldest first.
    /// Unless one `is_new`, they push out no newer one, or a small archive would be rewritten for ever.
    fn add_from(&self, chain: &Chain, is_new: bool) -> io::Result<()> {
        let in_tail = chain.volumes().skip(1).take_while(|volume| chain.has_in_tail(volume));
        let lacking = Vec::from_iter(in_tail.filter(|it| self.open(it.name()).is_none()));
        for volume in lacking.iter().rev() {
            let parts = file::PARTS.map(|it| chain.part(volume, it, NO_ARCHIVE));
            let file = file::write(&parts.map(Option::unwrap_or_default));
            let (name, bytes) = (volume.name(), file.len() as u64);
            match is_new {
                true => _ = self.ask(ArchiveRequest::Add(name, bytes), &file)?,
                false => _ = self.ask(ArchiveRequest::Fill(name, bytes, volume.latest_s), &file),
            }
        }
        Ok(())
    }

    /// Adds each volume once `replica` has stored the version that closes it.
    pub async fn keep_up(self: Arc<Self>, replica: Arc<Replica>, mut closings: Receiver<Chain>) {
        let (mut added, mut added_at) = (0, Instant::now());
        while self.channel.is_some() {
            let closing = tokio::time::timeout(GLANCE, closings.recv()).await.ok().flatten();
            let chain = closing.or_else(|| Some(Chain::of(&replica.stored()?.state().books)));
            let is_due = |it: &Chain| {
                let is_new = it.open_volume().number != added;
                (is_new || added_at.elapsed() >= RECHECK) && replica.chain.is_in_force()
            };
            let Some(chain) = chain.filter(is_due) else { continue };
            let (archive, closed) = (self.clone(), chain.open_volume().number);
            match tokio::task::spawn_blocking(move || archive.add_from(&chain, closed != added))
                .await
            {
                Ok(Err(error)) => {
                    let cause = gaps::cause_of(&error);
                    *self.failure.lock() = Some(format!("its archive takes no changes: {cause}"));
                    let discard = async { while closings.recv().await.is_some() {} };
                    let _rested = tokio::time::timeout(REST_AFTER_FAILURE, discard).await;
                }
                _ => (added, added_at, *self.failure.lock()) = (closed, Instant::now(), None),
            }
        }
    }
}

/// Has the store of `replica`, which has not been loaded yet, tell of each volume that closes.
pub fn closings_of(replica: &Replica) -> Receiver<Chain> {
    let (sender, closings) = channel(MAX_WAITING_CLOSINGS);
    replica.folders.closings.get_or_init(|| sender);
    closings
}
