//! Work is counted: ten times the input costs about ten times as much, and a block no more than its
//! updates are charged for.
//!
//! Each scene is drawn from a seed. Its blocks are executed on a packed zone, and none of them is signed
//! meanwhile, as behind a backlog.

use crate::{execution::name, registry::Registry};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Rng};
use septet_alloc::Counting;
use septet_ledger::{Block, Finalized, Ledger, Level, State};
use septet_zone::{
    Trie, nsec3,
    trie::{Key, Overlay, Prefix, Segment},
};

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// A registry, and blocks whose updates and orders are all carried out.
type Scene = (Registry, Vec<Block>);

#[derive(Clone, Copy, Debug, Default)]
struct Work {
    reads: u64,
    written_leaves: u64,
    allocated_bytes: u64,
    charged_us: u64,
}

fn packed(zone: &Trie) -> Trie {
    let mut bytes = Vec::new();
    zone.write_segment(Prefix::ALL, &mut bytes);
    let segment = Segment::decode(0, Prefix::ALL, bytes.into(), zone.salt()).unwrap();
    Trie::from_segments(vec![segment.into()])
}

/// That of each block. They come a second apart.
fn work_of((it, blocks): Scene) -> Vec<Work> {
    let state = State { zone: packed(&it.log.state().zone), ..it.log.state().clone() };
    let mut ledger = Ledger::new(it.log.cluster.clone(), &state);
    let run = |block| {
        let last = *ledger.progress();
        let (height, time_ms) = (last.height + 1, last.time_ms + 1_000);
        let (epoch, parent, uptime_ms) = (last.epoch, last.digest, time_ms);
        let block =
            Block { epoch, view: height, height, parent, time_ms, uptime_ms, leader: 1, ..block };
        let (updates, digest) = (block.updates.len(), block.digest());
        let block = Finalized::by_consensus(block.into(), digest);
        let (reads, bytes) = (Overlay::reads_so_far(), Counting::bytes_so_far());
        let executed = ledger.execute(&block, |_| None).unwrap();
        assert_eq!(executed.decided.iter().filter(|it| it.is_saved).count(), updates);
        Work {
            reads: Overlay::reads_so_far() - reads,
            allocated_bytes: Counting::bytes_so_far() - bytes,
            written_leaves: executed.zone.leaf_count() as u64,
            charged_us: executed.decided.iter().map(|it| u64::from(it.cost_us)).sum(),
        }
    };
    blocks.into_iter().map(run).collect()
}

/// Checks each block of a scene at two sizes, for some seeds.
fn check(scene: fn(&mut Rng, usize) -> Scene) {
    for seed in 0..3 {
        let [small, large] =
            [1, 10].map(|size| work_of(scene(&mut Rng::seed_from_u64(seed), size)));
        for (small, large) in small.iter().zip(&large) {
            let counts = |it: &Work| [it.reads, it.written_leaves, it.allocated_bytes];
            let is_linear =
                counts(small).iter().zip(counts(large)).all(|(small, large)| large <= 15 * small);
            assert!(is_linear, "seed {seed}: {small:?}, and for ten times as much {large:?}");
            // A leaf costs a signature of 28 µs. Each block also has a few allowances, and its renewals.
            assert!(
                large.written_leaves <= large.charged_us / 28 + 2_000,
                "seed {seed}: {large:?}"
            );
        }
    }
}

fn hash_of(label: &str) -> Key {
    nsec3::hash(name(&format!("{label}.quill.")).as_slice())
}

fn labels(rng: &mut Rng) -> impl Iterator<Item = String> + use<> {
    let stem: u32 = rng.random();
    (0..).map(move |number| format!("n{stem}-{number}"))
}

/// One update of `registrar` for each of `labels`, which stands for `#` in `lines`.
fn block(it: &Registry, registrar: usize, lines: &str, labels: &[String]) -> Block {
    let sign = |label: &String| it.sign(registrar, &lines.replace('#', label));
    Block { updates: labels.iter().map(sign).collect(), ..Block::default() }
}

#[test]
fn neighbours_that_go_and_names_that_come_into_their_gap() {
    check(|rng, size| {
        let count = size * rng.random_range(60..100);
        let mut old = Vec::from_iter(labels(rng).take(3 * count));
        old.sort_by_cached_key(|label| hash_of(label));
        let gap = hash_of(&old[count])..hash_of(&old[2 * count]);
        let new = Vec::from_iter(labels(rng).filter(|it| gap.contains(&hash_of(it))).take(count));
        let it = Registry::of(
            Level::NEWEST,
            &String::from_iter(old.iter().map(|it| format!("{it} NS a.\n"))),
        );
        let mut blocks =
            Vec::from_iter(old.chunks(count).take(2).map(|run| block(&it, 1, "delete #~", run)));
        blocks.push(block(&it, 2, "add #~ 60 NS a.", &new));
        (it, blocks)
    });
}

#[test]
fn names_that_come_and_go_behind_a_large_provider() {
    check(|rng, size| {
        let hosts = (0..size * rng.random_range(400..800)).map(|k| format!("h{k}.p A 192.0.2.1\n"));
        let it = Registry::of(Level::NEWEST, &format!("p NS a.\n{}", String::from_iter(hosts)));
        let zone = it.log.state().zone.clone();
        let follows = |label: &String| {
            zone.key_before(Some(&hash_of(label))).or(zone.key_before(None)) == Some(hash_of("p"))
        };
        let new = Vec::from_iter(labels(rng).filter(follows).take(size * 30));
        let blocks = ["add #~ 60 NS a.", "delete #~"].map(|lines| block(&it, 2, lines, &new));
        (it, blocks.into())
    });
}
