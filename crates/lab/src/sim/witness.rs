//! A site's witness: the warden's real [`Record`], with a file that lags behind it as the real one does.

use septet_warden::witness::{Record, WRITE_INTERVAL};
use std::time::Duration;

pub struct Witness {
    /// In the running warden's memory.
    pub record: Record,
    /// On a volume that no fault restores, if the site has one.
    pub file: Option<Record>,
    writes_at: Duration,
}

impl Witness {
    pub fn new() -> Self {
        Self { record: Record::default(), file: Some(Record::default()), writes_at: Duration::ZERO }
    }

    pub fn tick(&mut self, now: Duration) {
        if let Some(file) = self.file.as_mut().filter(|_| now >= self.writes_at) {
            (*file, self.writes_at) = (self.record.clone(), now + WRITE_INTERVAL);
        }
    }

    /// The warden has ended, and the next one knows only the file.
    pub fn forget(&mut self) {
        self.record = self.file.clone().unwrap_or_default();
    }
}
