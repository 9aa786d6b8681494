//! Measures one layout of the trie. Arguments: the number of entries, and optionally `btree` to
//! measure the standard library's map instead, `books` to measure skewed keys, or `array` for the
//! cost of reading a value whose place is known.

#![allow(unused, reason = "the copy of the trie has more than is measured")]

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use trie::{Changes, Key, Trie};

include!(concat!(env!("OUT_DIR"), "/include.rs"));

const VALUE: [u8; 250] = [0; 250];
const LOOKUPS: usize = 500_000;

fn main() {
    let mut arguments = std::env::args().skip(1);
    let count = arguments.next().and_then(|n| n.parse().ok()).expect("a number of entries");
    fastrand::seed(1);
    match arguments.next().as_deref() {
        Some("btree") => measure_btree(count),
        Some("books") => measure_books(count),
        Some("array") => measure_array(count),
        _ => measure_trie(count),
    }
}

fn measure_trie(count: usize) {
    let keys = sorted_keys(count);
    let (resident, start) = (resident_bytes(), Instant::now());
    let mut trie = Trie::from_sorted(keys.iter().map(|key| (*key, VALUE)));
    print!("build {:.2} s, ", start.elapsed().as_secs_f64());
    print!("{} B/entry, ", (resident_bytes() - resident) / count);
    print!("get {:.0} ns, ", lookup_ns(&sample(&keys), |key| trie.get(key)));
    let absent: Vec<Key> = (0..LOOKUPS).map(|_| random_key()).collect();
    print!("before {:.0} ns, ", lookup_ns(&absent, |key| Some(trie.before(key)?.1)));
    let prove_ns = lookup_ns(&sample(&keys), |key| black_box(trie.prove(key)).and(None));
    print!("prove {:.1} µs, ", prove_ns / 1e3);
    for (size, rounds) in [(1, 20_000), (20, 2000), (300, 200), (5000, 20)] {
        let change = |_| (keys[fastrand::usize(..count)], Some(Bytes::from_static(&[0; 251])));
        let versions: Vec<Changes> = (0..rounds).map(|_| (0..size).map(change).collect()).collect();
        print!("apply {size}: {:.0} µs, ", apply_us(&mut trie, &versions));
    }
    let mut image = Vec::with_capacity(2 * trie.size_bytes() as usize);
    let start = Instant::now();
    trie.write_to(&mut image).unwrap();
    print!("write {:.2} s, ", start.elapsed().as_secs_f64());
    let start = Instant::now();
    let copy = Trie::read_from(image.as_slice()).unwrap();
    println!(
        "read {:.2} s, root {}",
        start.elapsed().as_secs_f64(),
        hex::encode(&copy.root()[..4])
    );
}

fn measure_btree(count: usize) {
    let keys = sorted_keys(count);
    let resident = resident_bytes();
    let map: BTreeMap<Key, Box<[u8]>> = keys.iter().map(|key| (*key, VALUE.into())).collect();
    print!("{} B/entry, ", (resident_bytes() - resident) / count);
    print!("get {:.0} ns, ", lookup_ns(&sample(&keys), |key| Some(map.get(key)?)));
    let absent: Vec<Key> = (0..LOOKUPS).map(|_| random_key()).collect();
    let before_ns = lookup_ns(&absent, |key| Some(map.range(..*key).next_back()?.1));
    println!("before {before_ns:.0} ns");
}

fn measure_array(count: usize) {
    let values: Vec<[u8; 250]> = (0..count).map(|_| black_box(VALUE)).collect();
    let keys: Vec<Key> = (0..LOOKUPS).map(|_| random_key()).collect();
    let place = |key: &Key| u32::from_le_bytes(*key.first_chunk().unwrap()) as usize % count;
    println!("get {:.0} ns", lookup_ns(&keys, |key| Some(&values[place(key)])));
}

/// A queue of `count` outcomes, 5,000 to a second of expiry, of which each version moves 50.
fn measure_books(count: usize) {
    let key_of = |index: usize| {
        let mut key = random_key();
        key[0] = 7;
        key[1..9].copy_from_slice(&(1_800_000_000 + index as u64 / 5000).to_be_bytes());
        key
    };
    let mut keys: Vec<Key> = (0..count + 100_000).map(key_of).collect();
    keys[..count].sort();
    let resident = resident_bytes();
    let mut trie = Trie::from_sorted(keys[..count].iter().map(|key| (*key, [0])));
    print!("{} B/entry, ", (resident_bytes() - resident) / count);
    print!("get {:.0} ns, ", lookup_ns(&sample(&keys[..count]), |key| trie.get(key)));
    let version = |(old, new): (&[Key], &[Key])| {
        let added = new.iter().map(|key| (*key, Some(Bytes::from_static(&[0]))));
        old.iter().map(|key| (*key, None)).chain(added).collect()
    };
    let versions: Vec<Changes> =
        keys.chunks(50).zip(keys[count..].chunks(50)).map(version).collect();
    println!("apply 50 in, 50 out: {:.0} µs", apply_us(&mut trie, &versions));
}

/// Includes freeing the version before.
fn apply_us(trie: &mut Trie, versions: &[Changes]) -> f64 {
    let start = Instant::now();
    versions.iter().for_each(|changes| *trie = trie.apply(changes));
    start.elapsed().as_secs_f64() * 1e6 / versions.len() as f64
}

/// The best of three passes. Each lookup reads its whole value, and the next waits for that, as a
/// server's would: otherwise the processor overlaps the cache misses of several.
fn lookup_ns<'a>(keys: &[Key], lookup: impl Fn(&Key) -> Option<&'a [u8]>) -> f64 {
    let pass = |_| {
        let (start, mut index) = (Instant::now(), 0);
        while let Some(key) = keys.get(index) {
            let zero: u8 = lookup(key).unwrap_or_default().iter().step_by(62).sum();
            index += 1 + usize::from(zero);
        }
        start.elapsed().as_secs_f64() * 1e9 / keys.len() as f64
    };
    (0..3).map(pass).fold(f64::MAX, f64::min)
}

fn random_key() -> Key {
    std::array::from_fn(|_| fastrand::u8(..))
}

fn sorted_keys(count: usize) -> Vec<Key> {
    let mut keys: Vec<Key> = (0..count).map(|_| random_key()).collect();
    keys.sort_unstable();
    keys
}

fn sample(keys: &[Key]) -> Vec<Key> {
    (0..LOOKUPS).map(|_| keys[fastrand::usize(..keys.len())]).collect()
}

fn resident_bytes() -> usize {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
    4096 * pages.split(' ').nth(1).unwrap().parse::<usize>().unwrap()
}
