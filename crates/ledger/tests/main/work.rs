//! Work is counted: ten times the input costs about ten times as much, and a block no more than its
//! updates are charged for.
//!
//! Each scene is drawn from a seed. Its blocks are executed on a packed zone, and none of them is signed
//! meanwhile, as behind a backlog.

use crate::{
    look_alikes::{hash_of, look_alike},
    registry::{Registry, for_names},
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Rng};
use septet_alloc::Counting;
use septet_ledger::{Block, Finalized, Ledger, Level, State, operators::Verb, update::Refusal};
use septet_zone::{
    Owner, Trie,
    trie::{Overlay, Prefix, Segment},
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

/// Forty providers of 300 kB, and for each a free name that follows it in the NSEC3 chain.
fn names_behind_providers() -> (Registry, Vec<String>) {
    let providers = Vec::from_iter((0..40).map(|k| format!("p{k}")));
    let pad = ["x".repeat(60).as_str(); 3].join(".");
    let text = providers.iter().map(|cut| {
        let hosts = (0..1_500).map(|k| format!("h{k}.{pad}.{cut} A 192.0.2.1\n"));
        format!("{cut} NS a.\n{}", String::from_iter(hosts))
    });
    let it = Registry::of(Level::NEWEST, &String::from_iter(text));
    let zone = it.log.state().zone.clone();
    let before = |label: &str| zone.key_before(Some(&hash_of(label))).or(zone.key_before(None));
    let behind = |cut: &String| {
        (0..).map(|k| format!("n{k}")).find(|label| before(label) == Some(hash_of(cut))).unwrap()
    };
    let names = providers.iter().map(behind).collect();
    (it, names)
}

/// Bug 2210.
#[test]
fn a_registrar_pays_for_the_providers_that_it_has_copied_and_one_update_copies_few() {
    let (mut it, names) = names_behind_providers();
    let adding = |names: &[String]| {
        String::from_iter(names.iter().map(|label| format!("add {label}~ 60 NS a.\n")))
    };
    assert_eq!(it.send(2, &adding(&names)), Err(Refusal::TooMuchRewriting));

    let updates = block(&it, 2, "add #~ 60 NS a.", &names).updates;
    let executed = it.log.append(|block| block.updates = updates).unwrap();
    assert_eq!((executed.decided.len(), executed.deferred.len()), (7, 33));
    it.log.idle(1_000);
    assert_eq!(it.send(2, &adding(&names[30..])), Ok(()));
}

/// Bug 2211. The forty providers have 12 MB.
#[test]
fn a_batch_of_a_renewal_has_few_large_leaves() {
    let (mut it, _) = names_behind_providers();
    it.log.time_ms += u64::from(it.log.cluster.genesis.settings.signature_lifetime_s) * 900;
    let mut batch =
        || it.log.append(|block| block.sign_more = true).map_or(0, |it| it.zone.leaf_count());
    let leaves = Vec::from_iter((0..30).map(|_| batch()));
    assert!(leaves.iter().sum::<usize>() >= 40 && leaves.iter().all(|it| *it <= 12), "{leaves:?}");
}

/// So many hosts below `cut`, each of 30 to 50 labels.
fn deep_hosts(rng: &mut Rng, cut: &str, count: usize) -> Vec<String> {
    let above = "a.".repeat(rng.random_range(30..50));
    (0..count).map(|k| format!("{above}h{k}.{cut}")).collect()
}

/// The delegation `cut`, and for each of its `hosts` another that uses it.
fn with_users(cut: &str, hosts: &[String]) -> String {
    let lines = |(k, host)| format!("{host} A 192.0.2.1\nu{k}-{cut} NS {host}\n");
    format!("{cut} NS a.\n{}", String::from_iter(hosts.iter().enumerate().map(lines)))
}

#[test]
fn names_whose_look_alikes_have_deep_hosts_that_others_use() {
    check(|rng, size| {
        let new = Vec::from_iter(labels(rng).take(2 * size));
        let cuts = new.iter().map(|label| look_alike(label));
        let text = String::from_iter(
            cuts.map(|cut| with_users(&cut, &deep_hosts(&mut rng.clone(), &cut, 52))),
        );
        let it = Registry::of(Level::NEWEST, &text);
        let batch = Block { sign_more: true, ..Block::default() };
        let blocks = vec![block(&it, 2, "add #~ 60 NS a.", &new), batch];
        (it, blocks)
    });
}

#[test]
fn names_whose_look_alikes_are_the_last_users_of_deep_held_glue() {
    check(|rng, size| {
        let (new, hosts) =
            (Vec::from_iter(labels(rng).take(size)), deep_hosts(rng, "p", 10 * size));
        let lines = |(host, label): (_, &String)| {
            format!("{host} A 192.0.2.1\n{} NS {host}\n", look_alike(label))
        };
        let text = String::from_iter(hosts.iter().zip(new.iter().cycle()).map(lines));
        let mut it = Registry::of(Level::NEWEST, &format!("p NS a.\n{text}"));
        it.order(Verb::Hold, &["p"]).unwrap();
        let blocks = vec![block(&it, 2, "add #~ 60 NS a.", &new)];
        (it, blocks)
    });
}

#[test]
fn moving_a_held_name_reads_its_hosts_and_not_the_names_above_them() {
    let hosts = deep_hosts(&mut Rng::seed_from_u64(1), "p", 52);
    let mut it = Registry::of(Level::NEWEST, &with_users("p", &hosts));
    it.order(Verb::Hold, &["p"]).unwrap();
    let order = it.log.mandate(for_names(Verb::Move { to: Some("r2".into()) }, &["p"]));
    let work = work_of((it, vec![Block { mandates: vec![order], ..Block::default() }]))[0];
    assert!((hosts.len()..20 * hosts.len()).contains(&(work.reads as usize)), "{work:?}");
}

/// Level 9 shows what the test would catch.
#[test]
fn a_quota_counts_what_the_state_gains_and_gives_it_back() {
    for (seed, level) in
        [(0, Level::V9), (0, Level::NEWEST), (1, Level::NEWEST), (2, Level::NEWEST)]
    {
        let (rng, mut it) = (&mut Rng::seed_from_u64(seed), Registry::of(level, ""));
        let sizes = |it: &Registry| {
            let state = it.log.state();
            let bytes = state.zone.size_bytes() + state.books.size_bytes();
            [bytes as i64, state.usage(Owner(1)).growth_bytes + state.usage(Owner(2)).growth_bytes]
        };
        let (before, count) = (sizes(&it), rng.random_range(10..30));
        let hosts = deep_hosts(rng, "p", count);
        let for_hosts =
            |line: &str| String::from_iter(hosts.iter().map(|it| line.replace('#', it)));
        it.send(1, &(for_hosts("add #~ 60 A 192.0.2.1\n") + "add p~ 60 NS a.\nhold p~")).unwrap();
        let for_users = |it: &mut Registry, line: &str| {
            for (k, host) in hosts.iter().enumerate() {
                it.log.idle(100);
                it.send(2, &line.replace('#', &k.to_string()).replace('*', host)).unwrap();
            }
        };
        for_users(&mut it, "add u#~ 60 NS *~");
        let [gained, counted] = [0, 1].map(|at| sizes(&it)[at] - before[at]);
        let is_counted = (counted / 2..=counted).contains(&gained);
        assert_eq!(is_counted, level > Level::V9, "seed {seed}: {gained} for {counted}");

        for_users(&mut it, "delete u#~");
        it.send(1, &(for_hosts("delete #~\n") + "delete p~")).unwrap();
        assert_eq!(sizes(&it)[1], before[1]);
    }
}

#[test]
fn deleting_glue_from_before_level_10_gives_back_what_it_took() {
    let mut it = Registry::of(Level::V9, "");
    it.send(1, "add p~ 60 NS a.\nadd a.a.a.p~ 60 A 192.0.2.1").unwrap();
    crate::raise::raise(&mut it.log);
    it.send(1, "delete p~\ndelete a.a.a.p~").unwrap();
    let bytes = it.log.state().usage(Owner(1)).growth_bytes;
    assert!(bytes == 0, "it has gained {} bytes", -bytes);
}
