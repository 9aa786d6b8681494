//! The chain of changes: who changed which name, when, from what and to what.
//!
//! Each version that changes a name adds a [`Link`], and the chain's hash is in the books, so the seal
//! covers it. The chain is cut into [`Volume`]s. Of each, the books keep ever less as it ages:
//!
//! | In the books | Of | For |
//! |---|---|---|
//! | Its links, which make the *tail* | The last 16 MiB, and those of the version itself | The sites, to store each volume in their archives |
//! | Its digest, which make the *window* | The last [`WINDOW_NAMES`] | Execution, to tell that a name is untouched |
//! | Its hashes | The last [`MAX_VOLUMES`] | Readers, to verify it wherever it comes from |
//!
//! So what execution reads is stored, fetched and verified with the rest of the state, and no site needs
//! its archive. See `journal/chain-of-changes.md`.

mod entry;
mod head;
pub(crate) mod idle_deletions;
mod link;
mod reader;
mod recorder;
#[cfg(test)]
mod tests;
mod volume;

pub use entry::{Author, Change, Entry, Parts, Side, What};
pub(crate) use entry::{Note, Status};
pub(crate) use head::Head;
pub use head::{MAX_VOLUMES, WINDOW_NAMES};
pub(crate) use link::{Link, NameKey, name_key};
pub use reader::{Archive, Chain, Dated, NO_ARCHIVE};
pub(crate) use recorder::{Recorder, last_change_of_holds};
pub(crate) use volume::Moment;
pub use volume::{Part, Volume};
