//! What a replica has erased from its disk is gone from its memory (P4).

use super::{loot::whole_log, *};
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{SigningKey, VerifyingKey};
use septet_ledger::Period;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    os::unix::fs::FileExt,
};

const PAGE_BYTES: usize = 4096;
const SITE: Site = 4;
/// attacks.md gives the engine and the batches of the last key period this long to end.
const ERASURE_DEADLINE: Duration = Duration::from_secs(10);

/// A replica forbids all but root to read its memory.
pub fn is_readable() -> bool {
    needs("root, to read a replica's memory", nix::unistd::geteuid().is_root())
}

/// The writable memory of a process, without its pages of zeros.
pub fn steal(pid: u32) -> Vec<u8> {
    let file = fs::File::open(format!("/proc/{pid}/mem")).unwrap();
    let (mut memory, mut buffer) = (Vec::new(), vec![0; 256 * PAGE_BYTES]);
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    for (range, _) in maps.lines().filter_map(|line| line.split_once(" rw")) {
        let (start, end) = range.split_once('-').unwrap();
        let [start, end] = [start, end].map(|at| u64::from_str_radix(at, 16).unwrap());
        for at in (start..end).step_by(buffer.len()) {
            let length = buffer.len().min((end - at) as usize);
            let read = file.read_at(&mut buffer[..length], at).unwrap_or(0);
            let pages = buffer[..read].chunks(PAGE_BYTES).filter(|page| **page != [0; PAGE_BYTES]);
            pages.for_each(|page| memory.extend_from_slice(page));
        }
    }
    memory
}

/// The aligned runs of 32 bytes in `memory` that are varied enough to be a secret.
pub fn random_words(memory: &[u8]) -> BTreeSet<&[u8; 32]> {
    let looks_random = |word: &&[u8; 32]| {
        let mut seen = [false; 256];
        word.iter().filter(|byte| !std::mem::replace(&mut seen[usize::from(**byte)], true)).count()
            > 24
    };
    memory.windows(32).step_by(8).filter_map(<[u8]>::first_chunk).filter(looks_random).collect()
}

/// The keys and summands in `folder`, by the names of their files.
pub fn secrets_in(folder: &Path) -> BTreeMap<String, Vec<[u8; 32]>> {
    let read = |entry: fs::DirEntry| {
        let (name, file) = (entry.file_name().into_string().ok()?, fs::read(entry.path()).ok()?);
        // Formats come before a secret, and a checksum after it.
        let parts = file[..file.len().checked_sub(32)?].as_rchunks().1;
        let is_secret = name.contains('-') && parts.iter().all(|part| *part != [0; 32]);
        is_secret.then(|| (name, parts.to_vec()))
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(read).collect()
}

/// The identities of the other sites' incarnations, from the stamps in their data folders.
fn other_identities(cluster: &Cluster) -> Vec<[u8; 32]> {
    let identity = |(folder, _): (PathBuf, u64)| {
        let stamp = fs::read_to_string(folder.join("stamp")).ok()?;
        hex::decode(stamp.split_whitespace().last()?).ok()?.try_into().ok()
    };
    (1..SITE)
        .flat_map(|site| files(&cluster.site_dir(site).join("data")))
        .filter_map(identity)
        .collect()
}

/// The nonce seeds that follow from a site's summands: one for each other site of four.
fn seeds(period: &Period, summands: &[[u8; 32]]) -> Vec<[u8; 32]> {
    let seed = |(other, dealt): (Site, &[[u8; 32]])| {
        let input =
            [&period.resharing.digest()[..], &(1_u16 << other).to_le_bytes(), dealt.as_flattened()];
        blake3::derive_key("septet threshold 1 seed", &input.concat())
    };
    (1..SITE).zip(summands.chunks(2)).map(seed).collect()
}

/// The key with which the owner of this voting key tags its grants to the `holder`.
fn grant_key(voting_key: &[u8; 32], holder: &[u8; 32]) -> [u8; 32] {
    let (own, point) = (SigningKey::from_bytes(voting_key), VerifyingKey::from_bytes(holder));
    let shared = point.unwrap().to_montgomery().mul_clamped(own.to_scalar_bytes());
    let mut ends = [own.verifying_key().to_bytes(), *holder];
    ends.sort_unstable();
    blake3::derive_key("septet 1 grant key", [shared.to_bytes(), ends[0], ends[1]].as_flattened())
}

/// The names of the `secrets` and of the shares of `log` that `memory` holds.
pub fn find(
    memory: &[u8],
    secrets: &BTreeMap<String, Vec<[u8; 32]>>,
    log: &[Period],
) -> BTreeSet<String> {
    // Libraries clamp the first and the last byte of a key.
    let parts =
        secrets.iter().flat_map(|(name, parts)| parts.iter().map(move |it| (&it[8..24], name)));
    let parts: HashMap<&[u8], &String> = parts.collect();
    let starts: BTreeSet<u8> = parts.keys().map(|part| part[0]).collect();
    let may_start: Vec<bool> = (0..=u8::MAX).map(|byte| starts.contains(&byte)).collect();
    let windows = memory.windows(16).filter(|window| may_start[usize::from(window[0])]);
    let mut found: BTreeSet<String> =
        windows.filter_map(|it| parts.get(it).copied().cloned()).collect();

    let scalar = |word: &[u8; 32]| Scalar::from_canonical_bytes(*word).into_option();
    for scalar in random_words(memory).into_iter().filter_map(scalar) {
        let point = Some(EdwardsPoint::mul_base(&scalar).compress().0);
        let opened = log.iter().filter(|period| period.sharing.share_point(SITE) == point);
        found.extend(opened.map(|period| format!("share-{}", period.number)));
        // Also those that it has dealt, and was not dealt itself.
        let is_dealt_in = |period: &&Period| {
            let mut pieces = period.dealings.iter().flat_map(|(_, dealing)| &dealing.pieces);
            pieces.any(|piece| Some(piece.point) == point)
        };
        found.extend(log.iter().filter(is_dealt_in).map(|it| format!("summands-{}", it.number)));
    }
    found
}

#[test]
fn what_a_replica_has_erased_is_gone_from_its_memory() {
    if !is_readable() {
        return;
    }
    let cluster = small_cluster().sites(4).start();
    // A candidate makes its first keys in its own process, which a founder does not.
    let (folder, mut secrets) = (cluster.site_dir(SITE).join("secrets/2"), BTreeMap::new());
    let mut holders = BTreeSet::new();
    thread::scope(|scope| {
        let recoveries = scope.spawn(|| [SITE, 1, 2, 1].map(|site| cluster.recover(site)));
        while !recoveries.is_finished() {
            secrets.extend(secrets_in(&folder));
            holders.extend(other_identities(&cluster));
            thread::sleep(Duration::from_millis(5));
        }
    });
    wait_until("the old secrets are erased", || {
        let kept = secrets_in(&folder);
        secrets.extend(kept.clone());
        kept.contains_key("summands-5") && !kept.contains_key("summands-4")
    });
    let erased_at = std::time::Instant::now();
    let log = whole_log(&cluster, 3);
    for period in &log {
        let summands = secrets.get(&format!("summands-{}", period.number));
        secrets.extend(summands.map(|it| (format!("seeds-{}", period.number), seeds(period, it))));
    }
    for name in ["one-time-key-0", "voting-key-0", "summands-2"] {
        assert!(secrets.contains_key(name), "the test has missed {name}");
    }

    thread::sleep(ERASURE_DEADLINE.saturating_sub(erased_at.elapsed()));
    let pid = cluster.replica(SITE).unwrap().pid();
    let mut in_use = secrets_in(&folder);
    secrets.extend(in_use.clone());
    in_use.retain(|name, _| name.contains("-key-"));
    let grants_of = |(name, key): (&String, &Vec<[u8; 32]>)| {
        let name = format!("grants-{}", name.strip_prefix("voting-key-")?);
        Some((name, holders.iter().map(|holder| grant_key(&key[0], holder)).collect()))
    };
    secrets.extend(Vec::from_iter(secrets.iter().filter_map(grants_of)));
    in_use.extend(Vec::from_iter(in_use.iter().filter_map(grants_of)));
    let in_use: BTreeSet<_> =
        in_use.into_keys().chain(["share-5".into(), "seeds-5".into()]).collect();
    for (_, key) in secrets.iter_mut().filter(|(name, _)| name.starts_with("voting-key-")) {
        // Either half of the expanded key is enough to sign.
        let expanded = <sha2::Sha512 as sha2::Digest>::digest(key[0]);
        key.push(SigningKey::from_bytes(&key[0]).to_scalar().to_bytes());
        key.extend(expanded.as_chunks::<32>().0);
    }
    let mut found = find(&steal(pid), &secrets, &log);
    found.remove("summands-5");
    assert_eq!(found, in_use);
}
