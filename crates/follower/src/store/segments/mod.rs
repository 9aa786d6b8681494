//! Keeps a large zone in segments: files that no replica can change, and that a replica and its
//! successor both map. An image then holds only their names, what differs from them, and the books.
//!
//! These are not the segments of a journal. `journal/segments.md` has the design and its figures.

mod adoption;
mod arrivals;
mod files;
mod folder;
mod layout;
mod memory;
mod rewrite;
mod sealed;

pub use arrivals::Arrivals;
pub use files::SegmentFiles;
pub use folder::SegmentFolder;
pub use layout::Layout;
pub use rewrite::{BYTES_PER_WRITER, Occasion, Round};
pub use sealed::{Listing, Segments};
