//! The error after which a site needs a new incarnation.

use std::io;

/// In the chain of an error after which only a new incarnation can stand for the site.
#[derive(Debug, thiserror::Error)]
#[error("this incarnation cannot go on")]
pub struct Unfit;

/// Classes the failure to read something that an incarnation cannot do without.
pub trait OrUnfit<T> {
    /// Adds [`Unfit`] if the file is missing or its contents are bad. Any other I/O error, such as
    /// EIO or EACCES, proves no loss, and the next run may succeed.
    fn or_unfit(self) -> anyhow::Result<T>;
}

impl<T> OrUnfit<T> for anyhow::Result<T> {
    fn or_unfit(self) -> Self {
        self.map_err(|error| {
            let cause = error.chain().find_map(|cause| cause.downcast_ref::<io::Error>());
            let is_loss = cause.is_none_or(|cause| cause.kind() == io::ErrorKind::NotFound);
            if is_loss { error.context(Unfit) } else { error }
        })
    }
}
