//! Makes the next file of the vote journal before it is needed.
//!
//! Simplex keeps a file for each view, and a new file costs three flushes. Left to itself it pays
//! them between hearing of a block and voting for it. It removes an old file when a view has been
//! finalized and nobody waits for it, so that is when the next one is made.

use commonware_runtime::{BlobVersion, Error, Storage};
use commonware_utils::sync::Mutex;
use std::ops::RangeInclusive;

type Versions = RangeInclusive<BlobVersion>;
type Opened<S> = (<S as Storage>::Blob, u64, BlobVersion);

/// For one engine, which has one folder and does one thing at a time to it.
pub struct Spare<S: Storage> {
    /// The latest view whose file Simplex has opened, and the formats that it asked for.
    latest: Mutex<Option<(u64, Versions)>>,
    /// Open and empty, for this view.
    file: Mutex<Option<(u64, Opened<S>)>>,
}

impl<S: Storage> Spare<S> {
    pub fn new() -> Self {
        Self { latest: Mutex::new(None), file: Mutex::new(None) }
    }

    pub async fn open(
        &self,
        storage: &S,
        folder: &str,
        name: &[u8],
        versions: Versions,
    ) -> Result<Opened<S>, Error> {
        let view = view_of(name);
        if view > self.latest.lock().as_ref().map(|latest| latest.0) {
            *self.latest.lock() = view.map(|view| (view, versions.clone()));
        }
        let spare = self.file.lock().take_if(|spare| Some(spare.0) == view);
        match spare {
            Some((_, opened)) => Ok(opened),
            None => storage.open_versioned(folder, name, versions).await,
        }
    }

    /// The file `name` has been removed.
    pub async fn renew(&self, storage: &S, folder: &str, name: &[u8]) -> Result<(), Error> {
        // Its view was skipped, so Simplex does not know of it.
        let skipped = self.file.lock().take_if(|spare| Some(spare.0) < view_of(name));
        if let Some(view) = skipped.map(|spare| spare.0) {
            storage.remove(folder, Some(&view.to_be_bytes())).await?;
        }
        let latest = self.latest.lock().clone().filter(|_| self.file.lock().is_none());
        if let Some((latest, versions)) = latest {
            let view = latest.saturating_add(1);
            let opened = storage.open_versioned(folder, &view.to_be_bytes(), versions).await?;
            *self.file.lock() = Some((view, opened));
        }
        Ok(())
    }
}

fn view_of(name: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(name.try_into().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Blob, Runner, WriteOptions, deterministic};

    #[test]
    fn the_next_file_is_there_early_and_a_skipped_one_does_not_stay() {
        deterministic::Runner::default().start(|disk| async move {
            let (spare, format) = (Spare::new(), BlobVersion::new(0));
            let open = async |view: u64| {
                spare.open(&disk, "votes", &view.to_be_bytes(), format..=format).await.unwrap()
            };
            let remove = async |view: u64| {
                disk.remove("votes", Some(&view.to_be_bytes())).await.unwrap();
                spare.renew(&disk, "votes", &view.to_be_bytes()).await.unwrap();
                let names = disk.scan("votes").await.unwrap();
                let mut views: Vec<_> = names.iter().filter_map(|name| view_of(name)).collect();
                views.sort_unstable();
                views
            };
            drop((open(1).await, open(2).await));
            assert_eq!(remove(1).await, [2, 3]);
            let (file, ..) = open(3).await;
            file.write_at(0, b"vote".to_vec(), WriteOptions::default()).await.unwrap();
            file.sync().await.unwrap();
            drop(file);
            assert_eq!(open(3).await.1, 4);
            assert_eq!(remove(2).await, [3, 4]);
            drop((open(5).await, open(6).await));
            assert_eq!(remove(3).await, [4, 5, 6]);
            assert_eq!(remove(5).await, [6, 7]);
        });
    }
}
