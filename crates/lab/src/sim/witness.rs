//! A site's witness: the warden's real [`Record`], with a file for which each vote waits.

use super::machine::USUAL_FLUSH;
use commonware_utils::sync::Mutex;
use septet_warden::witness::Record;
use std::{
    ops::{DerefMut, Range},
    sync::Arc,
    time::Duration,
};

/// Clones share it, as the threads of a real warden do.
#[derive(Clone)]
pub struct Witness(Arc<Mutex<State>>);

pub struct State {
    /// In the running warden's memory.
    pub record: Record,
    /// On a volume that no fault restores, if the site has one.
    pub file: Option<Record>,
    /// How long a flush of that volume takes.
    pub flush: Range<Duration>,
    /// That volume takes no write before then.
    pub hangs_until: Duration,
    /// From `site confirm-disk` until the next lease, or the warden's end.
    pub is_waived: bool,
}

impl Witness {
    pub fn new() -> Self {
        let (record, hangs_until, is_waived) = Default::default();
        let file = Some(Record::default());
        Self(Arc::new(Mutex::new(State {
            record,
            file,
            flush: USUAL_FLUSH,
            hangs_until,
            is_waived,
        })))
    }

    /// Whether the site has a file, and no record of incarnation `number`.
    pub fn lacks(&self, number: u64) -> bool {
        let State { record, file, .. } = &*self.lock();
        file.is_some() && !record.knows(number)
    }

    /// Whether the site has a file, and that has no record of incarnation `number`.
    pub fn has_yet_to_write(&self, number: u64) -> bool {
        self.lock().file.as_ref().is_some_and(|file| !file.knows(number))
    }

    pub fn lock(&self) -> impl DerefMut<Target = State> {
        self.0.lock()
    }

    /// Copies the record to the file. False if that hangs.
    pub fn write(&self, now: Duration) -> bool {
        let State { record, file, hangs_until, .. } = &mut *self.lock();
        file.iter_mut().filter(|_| now >= *hangs_until).for_each(|file| file.clone_from(record));
        now >= *hangs_until
    }

    /// The warden has ended, and the next one knows only the file.
    pub fn forget(&self) {
        let State { record, file, is_waived, .. } = &mut *self.lock();
        (*record, *is_waived) = (file.clone().unwrap_or_default(), false);
    }
}
