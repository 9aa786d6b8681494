//! The outcomes of one version that expire in one second, which are one entry of the books.
//!
//! A page has a row of fixed length for each, in the order of their ids. The [index](crate::index) says
//! which page to read.

use super::Entry;
use crate::{
    books::{self, OUTCOME_PAGES},
    update::Request,
};
use borsh::BorshSerialize;
use bytes::Bytes;
use septet_zone::trie::Key;

/// The start of an update's id.
pub type Id = [u8; 15];
/// The id, the number of a refusal or else zero, and the other fields of an [`Entry`].
type Row = [u8; 28];

pub fn id_of(request: &Request) -> Id {
    *request.id().0.first_chunk().expect("an id is longer")
}

/// What the index has of `id`.
pub fn start_of(id: &[u8]) -> u64 {
    u64::from_be_bytes(*id.first_chunk().expect("an id is longer"))
}

/// Pages sort by expiry, so those to forget are among the first.
pub fn key(expiry: u32, height: u64) -> Key {
    let mut key = books::expiring_from(OUTCOME_PAGES, expiry);
    key[5..13].copy_from_slice(&height.to_le_bytes());
    key
}

pub fn expiry(key: &Key) -> u32 {
    u32::from_be_bytes(*key[1..].first_chunk().expect("a key is longer"))
}

pub fn height(key: &Key) -> u64 {
    u64::from_le_bytes(*key[5..].first_chunk().expect("a key is longer"))
}

fn rows(page: &[u8]) -> &[Row] {
    page.as_chunks().0
}

pub fn len(page: &[u8]) -> usize {
    rows(page).len()
}

/// The [start](start_of) of each id.
pub fn ids(page: &[u8]) -> impl Iterator<Item = u64> {
    rows(page).iter().map(|row| start_of(row))
}

/// None if there is no row.
pub fn encode(rows: impl Iterator<Item = (Id, Entry)>) -> Option<Bytes> {
    let mut page = Vec::with_capacity(rows.size_hint().0 * size_of::<Row>());
    for (id, Entry { outcome, owner, key_number, keep_until_s }) in rows {
        let refusal = outcome.map_or_else(|refusal| refusal as u8, |()| 0);
        let row = (id, refusal, owner, key_number, keep_until_s);
        row.serialize(&mut page).expect("a vector takes any input");
    }
    (!page.is_empty()).then(|| page.into())
}

fn decode_row(row: &Row) -> (Id, Entry) {
    let (id, refusal, owner, key_number, keep_until_s): (_, u8, _, _, _) = books::decode(row);
    let outcome = if refusal == 0 { Ok(()) } else { Err(books::decode(&[refusal])) };
    (id, Entry { outcome, owner, key_number, keep_until_s })
}

pub fn decode(page: &[u8]) -> impl Iterator<Item = (Id, Entry)> {
    rows(page).iter().map(decode_row)
}

pub fn find(page: &[u8], id: &Id) -> Option<Entry> {
    let at = rows(page).binary_search_by(|row| row[..id.len()].cmp(id)).ok()?;
    Some(decode_row(&rows(page)[at]).1)
}
