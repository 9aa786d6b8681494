//! The end of the chain, and what the books keep of the rest.

use super::{
    link::{Link, NameKey},
    volume::{Moment, VOLUME_BYTES, VOLUME_LINKS, Volume},
};
use crate::{
    Progress,
    books::{self, CHAIN_DIGESTS, CHAIN_HEAD, CHAIN_LINKS, CHAIN_VOLUMES},
    legacy,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::trie::{Key, Overlay};

/// The books name so many volumes. Each has at least 16,384 changes or 4 MiB.
pub const MAX_VOLUMES: u64 = 20_000;
/// The books keep the digests that hold the last so many names, but no more than [`MAX_DIGESTS`].
pub const WINDOW_NAMES: u64 = 500_000;
const MAX_DIGESTS: u64 = 4096;
/// The tail has the open volume and about two before it, for a replica that starts or takes over. It is
/// in nobody's quota, so no burst of changes may leave it longer.
const TAIL_BYTES: u64 = 4 * VOLUME_BYTES;
const TAIL_LINKS: u64 = 3 * VOLUME_LINKS;
/// One large link takes the room of many small ones, and no version may be slow for that.
const DROPPED_LINKS_PER_VERSION: u64 = 1024;
/// A version with more changes makes several links, since an entry of the books is fetched whole.
const LINK_BYTES: usize = 256 << 10;

/// The links that are in the books.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Tail {
    /// The number of the oldest.
    first: u64,
    bytes: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    /// All changes ever, which is the number of the next.
    pub changes: u64,
    /// The volume that takes the next link. Its second hash is that of the whole chain.
    pub open: Volume,
    tail: Tail,
    /// The number of the first volume whose digest is in the books, and the names in all that are.
    pub window: (u64, u64),
    /// Those digests and the open volume have every change from this number on.
    pub window_start: u64,
    /// The end and the latest time of the last volume that the books no longer name.
    pub forgotten: Option<Moment>,
}

/// Numbers wrap around, because each bit that all keys share costs every version one more hash.
pub(crate) fn key(kind: Key, number: u64) -> Key {
    let mut key = kind;
    key[1..3].copy_from_slice(&(number as u16).to_be_bytes());
    key
}

impl Head {
    pub fn of<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>) -> Self {
        books(&CHAIN_HEAD).map(books::decode).unwrap_or_else(|| {
            let changes = legacy::history::count(books);
            let open = Volume { changes: changes..changes, ..Volume::default() };
            Self { changes, open, window_start: changes, ..Self::default() }
        })
    }

    /// The volume whose digest `books` have under `key`.
    pub fn volume_of_digest(books: &Overlay, key: &Key) -> Volume {
        let mut key = *key;
        key[0] = CHAIN_VOLUMES[0];
        books::decode(books.get(&key).expect("a volume outlasts its digest"))
    }

    /// Adds the `entries` of the version at `progress`.
    pub fn append(
        &mut self,
        books: &mut Overlay,
        progress: &Progress,
        mut entries: &[(NameKey, Vec<u8>)],
    ) {
        while !entries.is_empty() {
            let mut bytes = 0;
            let has_room = |it: &&(_, Vec<u8>)| (bytes < LINK_BYTES, bytes += it.1.len()).0;
            let these;
            (these, entries) = entries.split_at(entries.iter().take_while(has_room).count());
            let (height, time_ms) = (progress.height, progress.time_ms);
            let names = these.iter().map(|it| it.0).collect();
            let link = Link { first: self.changes, height, time_ms, names };
            let (bytes, number) = (link.encode(these), self.open.links.end);
            self.open.add(&link, &bytes);
            self.changes = self.open.changes.end;
            self.tail.bytes += bytes.len() as u64;
            books.put(key(CHAIN_LINKS, number), Some(bytes));
            if self.open.is_full() {
                self.close_volume(books);
            }
        }
    }

    /// Shortens the tail, and says whether it has. Each version does this before it adds any link, so a
    /// volume is whole in the version that closes it.
    pub fn drop_links(&mut self, books: &mut Overlay) -> bool {
        let (Tail { first, bytes }, open) = (&mut self.tail, &self.open.links);
        let (start, end) = (*first, open.start.min(*first + DROPPED_LINKS_PER_VERSION));
        while *first < end && (*bytes > TAIL_BYTES || open.end - *first > TAIL_LINKS) {
            let key = key(CHAIN_LINKS, *first);
            *bytes -= books.get(&key).expect("the tail is whole").len() as u64;
            books.put(key, None);
            *first += 1;
        }
        *first > start
    }

    fn close_volume(&mut self, books: &mut Overlay) {
        let link = |number| books.get(&key(CHAIN_LINKS, number)).expect("the tail is whole");
        let digest = self.open.digest(self.open.links.clone().map(link));
        self.open.close(&digest);
        self.window.1 += self.open.names;
        books.put(key(CHAIN_DIGESTS, self.open.number), Some(digest));
        books.put(key(CHAIN_VOLUMES, self.open.number), Some(books::encode(&self.open)));
        self.open = self.open.next();

        let (first, names) = &mut self.window;
        loop {
            let oldest = volume(books, *first);
            if *names - oldest.names < WINDOW_NAMES && self.open.number - *first <= MAX_DIGESTS {
                break;
            }
            books.put(key(CHAIN_DIGESTS, *first), None);
            (*first, *names) = (*first + 1, *names - oldest.names);
            self.window_start = oldest.changes.end;
        }
        if let Some(number) = self.open.number.checked_sub(MAX_VOLUMES + 1) {
            let oldest = volume(books, number);
            self.forgotten = Some((oldest.changes.end, oldest.latest_s));
            books.put(key(CHAIN_VOLUMES, number), None);
        }
    }
}

fn volume(books: &Overlay, number: u64) -> Volume {
    books::decode(books.get(&key(CHAIN_VOLUMES, number)).expect("no volume is left out"))
}
