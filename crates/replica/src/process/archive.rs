//! The site's archive of the chain of changes, which its warden keeps.
//!
//! Nothing waits for it. A volume is handed over from the version that closes it, and stays in the books for
//! a while. So a replica that starts, or that takes over, makes up for what the one before it had not yet stored.

use crate::Replica;
use bytes::Bytes;
use commonware_utils::sync::Mutex;
use septet_ledger::{
    chain::{Chain, NO_ARCHIVE, Part, Volume},
    handover::ArchiveRequest,
};
use septet_server::shared_file;
use std::{
    fs::File,
    io::{self, ErrorKind, Write},
    os::unix::{fs::FileExt, net::UnixStream},
    sync::Arc,
    time::Duration,
};
use tokio::sync::mpsc::{Receiver, channel};

/// Each holds some megabytes of links that the books may have dropped.
const MAX_WAITING_CLOSINGS: usize = 32;
/// How often it looks for volumes that came in another way than by a version that it has stored in force.
const GLANCE: Duration = Duration::from_millis(200);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(30);

/// The channel to the warden, if there is one.
#[derive(Default)]
pub struct Archive(Option<Mutex<UnixStream>>);

impl Archive {
    pub fn new(channel: Option<UnixStream>) -> Self {
        Self(channel.map(Mutex::new))
    }

    fn ask(&self, request: ArchiveRequest, contents: &[Bytes]) -> io::Result<Option<File>> {
        let mut warden = self.0.as_ref().ok_or(ErrorKind::Unsupported)?.lock();
        warden.write_all(&borsh::to_vec(&request)?)?;
        contents.iter().try_for_each(|part| warden.write_all(part))?;
        let mut code = [0; 4];
        let file = shared_file::receive(&warden, &mut code)?;
        match i32::from_le_bytes(code) {
            0 => Ok(file),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    }

    fn open(&self, volume: &Volume) -> Option<File> {
        self.ask(ArchiveRequest::Open((volume.number, volume.id())), &[]).ok()?
    }

    /// What the archive has in the place of that `part`, which is not verified. Blocks.
    pub fn read(&self, volume: &Volume, part: Part) -> Option<Bytes> {
        let place = volume.place_of(part);
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.open(volume)?.read_exact_at(&mut bytes, place.start).ok().map(|()| bytes.into())
    }

    /// Adds the closed volumes that it lacks and that `chain` has in its tail, the oldest first.
    fn add_from(&self, chain: &Chain) -> io::Result<()> {
        let in_tail = chain.volumes().skip(1).take_while(|volume| chain.has_in_tail(volume));
        for volume in Vec::from_iter(in_tail).iter().rev().filter(|it| self.open(it).is_none()) {
            let parts = [Part::Digest, Part::Links].map(|it| chain.part(volume, it, NO_ARCHIVE));
            let parts = Vec::from_iter(parts.into_iter().flatten());
            let bytes = parts.iter().map(|part| part.len() as u64).sum();
            self.ask(ArchiveRequest::Add((volume.number, volume.id()), bytes), &parts)?;
        }
        Ok(())
    }

    /// Adds each volume once `replica` has stored the version that closes it.
    pub async fn keep_up(self: Arc<Self>, replica: Arc<Replica>, mut closings: Receiver<Chain>) {
        let mut added = 0;
        while self.0.is_some() {
            let closing = tokio::time::timeout(GLANCE, closings.recv()).await.ok().flatten();
            let chain = closing.or_else(|| Some(Chain::of(&replica.stored()?.state().books)));
            let is_due =
                |it: &Chain| it.open_volume().number != added && replica.chain.is_in_force();
            let Some(chain) = chain.filter(is_due) else { continue };
            let (archive, closed) = (self.clone(), chain.open_volume().number);
            match tokio::task::spawn_blocking(move || archive.add_from(&chain)).await {
                Ok(Err(error)) => {
                    tracing::warn!("cannot add to the archive of changes: {error}");
                    let discard = async { while closings.recv().await.is_some() {} };
                    let _rested = tokio::time::timeout(REST_AFTER_FAILURE, discard).await;
                }
                _ => added = closed,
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
