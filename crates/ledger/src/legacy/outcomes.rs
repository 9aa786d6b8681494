//! Below level 9 each outcome is an entry of the books.
//!
//! The raise leaves those where they are, since there may be millions. They are found and forgotten here
//! until the last has expired.

use crate::{
    Level, Progress,
    books::{self, FORGETTING, OUTCOMES},
    outcomes::{Entry, Forgetting, page},
    update::Request,
};
use septet_zone::trie::{Key, Overlay};

fn key(request: &Request) -> Key {
    let mut key = books::expiring_from(OUTCOMES, request.validity().expiration);
    key[5..].copy_from_slice(&page::id_of(request));
    key
}

/// Writes `entry`, and says so, below level 9.
pub(crate) fn remembers(
    books: &mut Overlay,
    level: Level,
    request: &Request,
    entry: &Entry,
) -> bool {
    (level < Level::V9).then(|| books.put(key(request), Some(books::encode(entry)))).is_some()
}

pub(crate) fn find<'a>(
    books: impl Fn(&Key) -> Option<&'a [u8]>,
    request: &Request,
) -> Option<Entry> {
    books(&key(request)).map(books::decode)
}

/// Looks at so `many` expired ones.
pub(crate) fn forget_expired(books: &mut Overlay, progress: &Progress, many: usize) {
    let start: Option<Key> = books.get(&FORGETTING).map(books::decode);
    let end = books::expiring_from(OUTCOMES, (progress.time_ms / 1000) as u32);
    let mut forgetting = Forgetting::new(progress);
    let mut by_date = books.iter_from(&start.unwrap_or(OUTCOMES)).take_while(|it| *it.0 < end);
    let expired: Vec<Key> = (by_date.by_ref().take(many))
        .filter(|(key, entry)| forgetting.takes(books, page::expiry(key), &books::decode(entry)))
        .map(|(key, _)| *key)
        .collect();
    let next = by_date.next().map(|(key, _)| *key);
    drop(by_date);
    if next != start {
        books.put(FORGETTING, next.as_ref().map(books::encode));
    }
    expired.into_iter().for_each(|key| books.put(key, None));
    forgetting.finish(books);
}
