//! Times answers without sockets, and watches memory under churn.
//!
//! `septet-lab zone N | query-speed write IMAGE` makes a zone, whose signatures are only of the
//! right size. `query-speed answer|churn IMAGE` reads it, as a replica does, and measures.

use septet_zone::{
    Name, Owner, Snapshot, Trie, Validity,
    answer::{Query, Reply, Transport},
    import,
    leaf::{Leaf, Node, Signature},
    testing::LocalSigner,
    trie::{Changes, Key},
};
use std::{
    fs::{self, File},
    hint::black_box,
    io::{self, BufReader, BufWriter},
    time::Instant,
};

#[cfg(feature = "mimalloc")]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VALIDITY: Validity = Validity { inception: 1, expiration: 2 };
const QUERIES_PER_ROUND: usize = 400_000;
const PROOFS_PER_ROUND: usize = 200_000;
const ROUNDS: usize = 5;
/// What a thread reads at once at 60,000 queries a second.
const BATCH: usize = 16;
/// As many leaves as about twenty minutes of 300 updates a second change.
const CHURNED_LEAVES: usize = 600_000;

fn main() -> io::Result<()> {
    let origin: Name = "quill.".parse().unwrap();
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [verb, image] if verb == "write" => {
            let zone = import(&origin, "zone", io::stdin().lock(), |_| Owner(1)).unwrap().trie;
            let zone = Trie::from_sorted(zone.iter().map(|(key, leaf)| (*key, signed(leaf))));
            zone.write_to(BufWriter::new(File::create(image)?))
        }
        [verb, image] if verb == "answer" || verb == "churn" => {
            let began = Instant::now();
            let zone = Trie::read_from(BufReader::new(File::open(image)?))?;
            print!("read in {:.1?}, {} MB; ", began.elapsed(), resident_mb());
            if verb == "answer" {
                time_proofs(&zone);
                time_answers(&origin, &zone)
            } else {
                churn(zone)
            }
            println!();
            Ok(())
        }
        _ => Err(io::Error::other("give write, answer or churn, and then IMAGE")),
    }
}

fn signed(leaf: &[u8]) -> Vec<u8> {
    let (before, signature) =
        (Node::decode(leaf), Signature { validity: VALIDITY, bytes: [7; 64] });
    let mut node = Node { nsec3_signature: Some(signature), ..before.clone() };
    for rrset in node.rrsets.iter_mut().filter(|rrset| before.signs(rrset.rtype)) {
        rrset.signature = Some(signature);
    }
    node.encode().into()
}

/// The key of an entry, which the number decides.
fn some_key(zone: &Trie, number: u64) -> &Key {
    let mut near = Key::default();
    fastrand::Rng::with_seed(number).fill(&mut near);
    zone.at_or_before(&near).or(zone.last()).unwrap().0
}

/// 70% for a name by Zipf's law, and 30% for a fresh name that does not exist. All have DO.
fn query(zone: &Trie) -> Vec<u8> {
    let name = if fastrand::f64() < 0.3 {
        format!("\x0aq{:09}\x05quill\0", fastrand::u32(..1_000_000_000)).into_bytes()
    } else {
        let key = some_key(zone, (zone.len() as f64).powf(fastrand::f64()) as u64);
        Leaf::new(zone.get(key).unwrap()).name().to_vec()
    };
    let header = [0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 1];
    [&header, &name[..], &[0, 1, 0, 1], &[0, 0, 41, 4, 208, 0, 0, 128, 0, 0, 0]].concat()
}

fn time_proofs(zone: &Trie) {
    let round = |_| {
        let keys: Vec<_> =
            (0..PROOFS_PER_ROUND).map(|_| *some_key(zone, fastrand::u64(..))).collect();
        let began = Instant::now();
        keys.iter().for_each(|key| drop(black_box(zone.prove(key))));
        began.elapsed().as_nanos() / PROOFS_PER_ROUND as u128
    };
    let mut times: Vec<_> = (0..ROUNDS).map(round).collect();
    times.sort();
    print!("a proof {} ns ({}-{}); ", times[ROUNDS / 2], times[0], times[ROUNDS - 1]);
}

/// The two ways take turns, each time on new queries.
fn time_answers(origin: &Name, zone: &Trie) {
    let signer = LocalSigner::new(VALIDITY);
    let seal = signer.seal(origin, zone, 1);
    let snapshot = Snapshot::new(origin.clone(), signer.key(), zone.clone(), seal);
    let rounds: Vec<Vec<_>> =
        (0..2 * ROUNDS).map(|_| (0..QUERIES_PER_ROUND).map(|_| query(zone)).collect()).collect();
    let (mut times_ns, mut out) = ([vec![], vec![]], [0; 1232]);
    for (round, queries) in rounds.iter().enumerate() {
        let (prefetches, began) = (round % 2, Instant::now());
        for batch in queries.chunks(BATCH) {
            if prefetches == 1 {
                snapshot.prefetch(batch.iter().map(Vec::as_slice));
            }
            for message in batch {
                let query = Query::parse(message).unwrap();
                let mut reply = Reply::new(&query, Transport::Udp, &mut out);
                snapshot.answer(&mut reply);
                black_box(reply.finish());
            }
        }
        times_ns[prefetches].push(began.elapsed().as_nanos() / QUERIES_PER_ROUND as u128);
    }
    for (way, mut times) in ["plain", "prefetched"].into_iter().zip(times_ns) {
        times.sort();
        print!("{way} {} ns ({}-{}); ", times[ROUNDS / 2], times[0], times[ROUNDS - 1]);
    }
}

/// Versions of ten leaves each, made on one thread and not on those that read the image.
fn churn(mut zone: Trie) {
    print!("MB under churn:");
    for version in 0..CHURNED_LEAVES / 10 {
        let change = |_| {
            let key = some_key(&zone, fastrand::u64(..));
            (*key, zone.get(some_key(&zone, fastrand::u64(..))).map(|v| v.to_vec().into()))
        };
        zone = zone.apply(&(0..10).map(change).collect::<Changes>());
        if version % (CHURNED_LEAVES / 40) == 0 {
            print!(" {}", resident_mb());
        }
    }
    print!(" {}", resident_mb());
}

fn resident_mb() -> u64 {
    let pages = fs::read_to_string("/proc/self/statm").unwrap();
    pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096 / 1_000_000
}
