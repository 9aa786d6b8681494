//! What a name costs in each form of a zone: `septet-lab zone 2000000 --ds-percent 5 | leaf-costs`.
//!
//! It imports the zone `quill.` and gives it blank signatures. Each time is the first decile of many
//! batches on one core, so that it also holds on a busy machine. See `journal/private-proofs.md`.

use bytes::Bytes;
use domain::base::Rtype;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use septet_zone::{
    Draft, Leaf, Name, Owner, Snapshot, Trie, Validity,
    answer::{Query, Reply, Transport},
    import,
    proof::{Body, Reading, Verifier},
    testing::{LocalSigner, SALT},
    trie::{Changes, Prefix, Segment, remember_hashes},
};
use std::{hint::black_box, sync::Arc, time::Instant};

#[global_allocator]
static ALLOCATOR: septet_alloc::Allocator = septet_alloc::Allocator;

const VALIDITY: Validity = Validity { inception: 0, expiration: 1 << 30 };
const BATCHES: usize = 200;
const BATCH: usize = 32;
/// As in a site's store.
const SEGMENT_BYTES: u64 = 16 << 20;

/// The microseconds for one of a batch. `work` gets the batch's number.
fn time_us(mut work: impl FnMut(usize)) -> f64 {
    let mut times = Vec::from_iter((0..BATCHES).map(|batch| {
        let began = Instant::now();
        work(batch);
        began.elapsed()
    }));
    times.select_nth_unstable(BATCHES / 10).1.as_secs_f64() * 1e6 / BATCH as f64
}

fn question(name: &[u8]) -> Vec<u8> {
    let qtype = Rtype::A.to_int().to_be_bytes();
    let dnssec_ok = [0, 0, 41, 4, 208, 0, 0, 0x80, 0, 0, 0];
    [&[0, 7, 0, 0, 0, 1, 0, 0, 0, 0, 0, 1], name, &qtype, &[0, 1], &dnssec_ok].concat()
}

fn time_queries(kind: &str, zone: &Snapshot, mut draw: impl FnMut() -> Vec<u8>) {
    let mut questions = || Vec::from_iter((0..BATCHES * BATCH).map(|_| question(&draw())));
    let mut buffer = [0; 1232];
    let asked = questions();
    let answer = time_us(|batch| {
        let asked = &asked[batch * BATCH..][..BATCH];
        zone.prefetch(asked.iter().filter_map(|it| zone.first_key(it)));
        for query in asked.iter().filter_map(|it| Query::parse(it)) {
            let leaves = zone.leaves();
            let mut reply = Reply::new(&query, Transport::Udp, &mut buffer);
            zone.answerer().answer(&leaves, &mut reply);
            black_box(reply.finish());
        }
    });
    let read = |question: &[u8], take: &mut dyn FnMut(Reading)| {
        take(Reading::of(&zone.leaves(), &Query::parse(question).unwrap()).unwrap());
    };
    let asked = questions();
    let digest = time_us(|batch| {
        for question in &asked[batch * BATCH..][..BATCH] {
            read(question, &mut |it| _ = black_box(it.digest()));
        }
    });
    let (asked, mut proofs) = (questions(), Vec::new());
    let prove = time_us(|batch| {
        for question in &asked[batch * BATCH..][..BATCH] {
            read(question, &mut |it| {
                proofs.push(Body::Proof(it.prove(zone, [0; 32], &[]).unwrap().into()).encode());
            });
        }
    });
    let verifier = Verifier::new(zone.origin().clone(), *zone.key());
    let check = time_us(|batch| {
        for (question, proof) in asked.iter().zip(&proofs).skip(batch * BATCH).take(BATCH) {
            let Ok(Body::Proof(proof)) = borsh::from_slice(proof) else { unreachable!() };
            let query = Query::parse(question).unwrap();
            let proven = proof.verify(&verifier, &query).unwrap();
            let mut reply = Reply::new(&query, Transport::Udp, &mut buffer);
            proven.answer(&mut reply);
            black_box(reply.finish());
        }
    });
    let bytes = proofs.iter().map(Vec::len).sum::<usize>() / proofs.len();
    println!(
        "    {kind}: answer {answer:.2} us, digest {digest:.1}, proof {prove:.1} of {bytes} bytes, guard {check:.1}"
    );
}

fn time_all(form: &str, names: &[Vec<u8>], trie: &Trie) {
    let (signer, origin) = (LocalSigner::new(VALIDITY), "quill.".parse().unwrap());
    let (seal, dice) = (signer.seal(&origin, trie, 1), &mut StdRng::seed_from_u64(1));
    let zone = Snapshot::new(origin, signer.key(), trie.clone(), seal);
    println!("{form}");
    time_queries("referral", &zone, || names.choose(dice).unwrap().clone());
    time_queries("denial", &zone, || {
        format!("\x09q{:08x}\x05quill\0", dice.random::<u32>()).into()
    });
    let mut change = |_| {
        let key = septet_zone::nsec3::hash(names.choose(dice).unwrap());
        let mut value = trie.read(&key).unwrap().into_owned();
        value[4] ^= 1;
        (key, Some(Bytes::from(value)))
    };
    let batches =
        Vec::from_iter((0..BATCHES).map(|_| Changes::from_iter((0..BATCH).map(&mut change))));
    println!("    a changed leaf: {:.1} us", time_us(|batch| drop(trie.apply(&batches[batch]))));
}

fn in_segments(trie: &Trie) -> Trie {
    let bits = trie.size_bytes().div_ceil(SEGMENT_BYTES).next_power_of_two().ilog2();
    let (mut bytes, mut seconds) = (0, [0.0; 2]);
    let segments = Vec::from_iter((0..1_u32 << bits).map(|number| {
        let mut key = [0; 20];
        key[..4].copy_from_slice(&number.unbounded_shl(32 - bits).to_be_bytes());
        let (prefix, mut file, began) =
            (Prefix::new(&key, bits as usize), Vec::new(), Instant::now());
        trie.write_segment(prefix, &mut file);
        let written = Instant::now();
        bytes += file.len();
        let segment = Segment::decode(number.into(), prefix, file.into(), trie.salt()).unwrap();
        seconds = [
            seconds[0] + (written - began).as_secs_f64(),
            seconds[1] + written.elapsed().as_secs_f64(),
        ];
        Arc::new(segment)
    }));
    let [bytes, write, check] =
        [bytes as f64, seconds[0] * 1e6, seconds[1] * 1e6].map(|it| it / trie.len() as f64);
    println!(
        "{} segments: {bytes:.1} bytes a name, written in {write:.2} us, checked in {check:.2}",
        segments.len()
    );
    Trie::from_segments(segments)
}

fn main() {
    // 2,000 registrars, by Zipf's law.
    let owner = |name: &Name| {
        let share = f64::from(septet_zone::nsec3::hash(name.as_slice())[19]) / 256.0;
        Owner(2_000_f64.powf(share) as u32)
    };
    let (origin, file): (Name, _) =
        ("quill.".parse().unwrap(), std::io::BufReader::new(std::io::stdin()));
    let (mut plain, mut from) = (import(&origin, "", file, owner).unwrap().trie, Some([0; 20]));
    let names = Vec::from_iter(plain.iter().map(|(_, leaf)| Leaf::new(leaf).name().to_vec()));
    while let Some(first) = from {
        let mut draft = Draft::new(origin.clone(), plain.clone());
        from = draft.renew(&first, None, 1 << 16);
        let batch = draft.finish(1, &LocalSigner::new(VALIDITY).key(), VALIDITY, false);
        plain = plain.apply(&batch.signed(&plain, &vec![[7; 64]; batch.messages().len()]));
    }
    remember_hashes();
    time_all("whole leaves, on the heap", &names, &plain);
    let mapped = in_segments(&plain);
    time_all("whole leaves, in segments", &names, &mapped);
    let began = Instant::now();
    let raised = mapped.with_salt(Some(SALT));
    println!("salting them on {} cores: {:.2?}", rayon::current_num_threads(), began.elapsed());
    time_all("salted, on the heap", &names, &plain.with_salt(Some(SALT)));
    time_all("salted, in segments", &names, &in_segments(&raised));
}
