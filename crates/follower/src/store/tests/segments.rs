//! Images that build on segments, which lie in memory here.

use super::{inheritance::on_disk, *};
use crate::{
    runtime::runner,
    store::segments::{Arrivals, Listing, Round},
    sync::Spool,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::RangeInclusive,
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

const LIMITS: StoreLimits = StoreLimits {
    segment_bytes: 1 << 20,
    min_journal_bytes: 1 << 20,
    peak_journal_bytes: 0,
    chunk_bytes: 1 << 20,
    min_segmented_bytes: 0,
    zone_segment_bytes: 1 << 10,
};

#[derive(Default)]
struct Disk {
    files: BTreeMap<u64, Vec<u8>>,
    written: u64,
    opened: usize,
    is_failing: bool,
    /// Those that only incarnation 1 has. The others are of incarnation 2.
    earlier: BTreeSet<u64>,
}

#[derive(Clone, Default)]
struct Files(Arc<Mutex<Disk>>);

impl SegmentFiles for Files {
    fn open(&self, name: u64) -> io::Result<Bytes> {
        let mut disk = self.0.lock();
        disk.opened += 1;
        disk.earlier.remove(&name);
        match disk.files.get(&name) {
            Some(_) if disk.is_failing => Err(io::ErrorKind::Other.into()),
            file => Ok(file.ok_or(io::ErrorKind::NotFound)?.clone().into()),
        }
    }

    fn names_of(&self, incarnations: RangeInclusive<u64>) -> BTreeSet<u64> {
        let Disk { files, earlier, .. } = &*self.0.lock();
        let is_theirs =
            |name: &u64| incarnations.contains(&(2 - u64::from(earlier.contains(name))));
        files.keys().copied().filter(is_theirs).collect()
    }

    fn can_write(&self) -> bool {
        true
    }

    fn write(&self, bytes: &[u8]) -> io::Result<u64> {
        let disk = &mut *self.0.lock();
        disk.written += 1;
        disk.files.insert(disk.written, bytes.into());
        Ok(disk.written)
    }

    fn list(&self) -> io::Result<Vec<u64>> {
        Ok(self.0.lock().files.keys().copied().collect())
    }

    fn remove(&self, name: u64) -> io::Result<()> {
        self.0.lock().files.remove(&name);
        Ok(())
    }
}

fn round(segments: &Arc<Segments>, log: &Log, version: &Version) -> Round {
    Round {
        segments: segments.clone(),
        cluster: log.cluster.clone(),
        stored: runtime::Writer::new(Some(version.clone().into())).reader(),
        max_bytes: LIMITS.zone_segment_bytes,
        bytes_per_writer: 1 << 10,
        room: Room::unknown(),
        pace: Pace::hurried(),
    }
}

/// Stores the first whole version in segments, and the last as an image that builds on them.
fn predecessor(folder: &Path, log: &Log) -> Files {
    let files = Files::default();
    let segments = Segments::new(files.clone());
    runner(folder).start(|ctx| async move {
        let mut versions = log.versions.iter().map(|it| &it.0).filter(|it| it.seal().claim.whole);
        let mut store = reopen(&ctx, log).await.0;
        (store.segments, store.limits) = (Some(segments.clone()), LIMITS);
        let round = round(&segments, log, versions.next().unwrap());
        assert!(round.run(&ctx, Occasion::Loaded).await.unwrap());
        store.replace(versions.next_back().unwrap()).await.unwrap();
    });
    files
}

/// What the incarnation in `own` starts from, and the problems that it reports.
fn start(
    own: &Path,
    sources: &[&Path],
    log: &Log,
    files: &Files,
) -> anyhow::Result<(Found, usize)> {
    let (segments, problems) = (Segments::new(files.clone()), Problems::default());
    let loader = Loader { segments: Some(&segments), ..loader(log) };
    runner(own).start(|ctx| async move {
        let (mut store, own) =
            Store::open(ctx, LIMITS, Room::unknown(), loader, 0, &problems).await?;
        Ok((store.inherit(own, &on_disk(sources), loader).await?, problems.list().len()))
    })
}

fn large_log() -> Log {
    let mut log = Log::serving(1, 300);
    // A few signatures are renewed.
    let first = log.state().zone.root();
    while log.state().zone.root() == first {
        log.idle(1_000);
    }
    log
}

#[test]
fn the_first_signing_replaces_unsigned_segments_and_each_of_its_images_opens() {
    let (log, files) = (Log::serving(1, 4_500), Files::default());
    let (segments, folder) = (Segments::new(files.clone()), tempfile::tempdir().unwrap());
    let mut sizes = Vec::new();
    for (version, _) in &log.versions {
        let (log, segments) = (&log, &segments);
        runner(folder.path()).start(|ctx| async move {
            let loader = Loader { segments: Some(segments), ..loader(log) };
            let problems = Problems::default();
            let open =
                Store::open(ctx.child("store"), LIMITS, Room::unknown(), loader, 0, &problems);
            let mut store = open.await.unwrap().0;
            store.limits.zone_segment_bytes = 32 << 10;
            let round = Round { max_bytes: 32 << 10, ..round(segments, log, version) };
            assert!(round.run(&ctx, Occasion::Grown).await.unwrap());
            store.replace(version).await.unwrap();
            let image_bytes: u64 = store.files.lock().iter().map(|it| it.size).sum();
            let State { zone, books, .. } = version.state();
            assert!(image_bytes < books.size_bytes() + zone.size_bytes() / 16, "{image_bytes}");
        });
        let (found, problems) = start(folder.path(), &[], log, &files).unwrap();
        assert_eq!((found.height(), problems), (version.height(), 0));
        sizes.push(files.0.lock().files.values().map(Vec::len).sum::<usize>());
    }
    assert!(sizes.len() == 3 && sizes.is_sorted() && sizes[2] < 100 * 4_500, "{sizes:?}");
}

#[test]
fn a_successor_writes_no_segment_and_keeps_only_those_that_it_lists() {
    let (log, dir) = (large_log(), tempfile::tempdir().unwrap());
    let [old, new] = ["1", "2"].map(|name| dir.path().join(name));
    let files = predecessor(&old, &log);
    let listed = files.list().unwrap();
    files.write(b"a stray").unwrap();
    assert_eq!(start(&new, &[&old], &log, &files).unwrap().0.height(), log.state().height());
    let image = FolderOnDisk(new.clone()).open_files(image::PARTITION).remove(0).1.size();
    assert!(image < log.state().books.size_bytes() + log.state().zone.size_bytes() / 4);
    assert_eq!(files.list().unwrap(), listed);
    assert_eq!(start(&new, &[], &log, &files).unwrap().0.height(), log.state().height());
}

#[test]
fn a_damaged_truncated_or_missing_segment_costs_only_its_own_entries() {
    let (log, dir) = (large_log(), tempfile::tempdir().unwrap());
    let files = predecessor(dir.path(), &log);
    let sound = files.0.lock().files.clone();
    let [.., other, name] = files.list().unwrap()[..] else { panic!("there are too few") };
    let harms: [&dyn Fn(&mut Disk); 4] = [
        &|disk| *disk.files.get_mut(&name).unwrap().last_mut().unwrap() ^= 1,
        &|disk| _ = disk.files.get_mut(&name).unwrap().pop(),
        &|disk| _ = disk.files.insert(name, disk.files[&other].clone()),
        &|disk| _ = disk.files.remove(&name),
    ];
    for harm in harms {
        files.0.lock().files = sound.clone();
        harm(&mut files.0.lock());
        let before = files.list().unwrap();
        let Ok((Found::Remains([zone, _]), 1)) = start(dir.path(), &[], &log, &files) else {
            panic!("the damage is believed, or not reported")
        };
        let lost = log.state().zone.size_bytes() - zone.size_bytes();
        assert!(lost <= LIMITS.zone_segment_bytes as u64 && files.list().unwrap() == before);
    }
    files.0.lock().is_failing = true;
    assert!(start(dir.path(), &[], &log, &files).is_err(), "a read error is taken for a loss");
}

#[test]
fn no_byte_of_a_segment_is_free_and_false_listings_cost_little() {
    let (log, dir) = (large_log(), tempfile::tempdir().unwrap());
    let (files, version) = (predecessor(dir.path(), &log), &log.versions.last().unwrap().0);
    let segments = version.state().zone.segments();
    let mut names = Vec::from_iter(segments.iter().map(|it| (it.prefix(), it.name())));
    names.sort();
    let load = |names: &[_]| {
        files.0.lock().opened = 0;
        let listing = Listing { charter: version.summary().charter, names: names.into() };
        let (zone, _) = Segments::new(files.clone()).load(&log.cluster, &listing).unwrap();
        (zone.segments().len(), files.0.lock().opened)
    };
    assert!(load(&names) == (names.len(), names.len()) && names.len() > 40);
    assert_eq!(load(&[names[0]; 2]), (0, 0));

    let flip = |name, at: usize| files.0.lock().files.get_mut(&name).unwrap()[at] ^= 1 << (at % 8);
    let length = files.0.lock().files[&names[0].1].len();
    for at in 0..length {
        flip(names[0].1, at);
        assert_eq!(load(&names[..1]).0, 0, "byte {at}");
        flip(names[0].1, at);
    }
    names.iter().for_each(|(_, name)| flip(*name, 100));
    assert_eq!(load(&names), (0, 32));
}

#[test]
fn segments_from_before_the_raise_last_until_an_image_builds_on_new_ones() {
    let mut log = Log::serving_at(septet_ledger::Level(8), 1, 300);
    while log.idle(1_000).is_none() {}
    let dir = tempfile::tempdir().unwrap();
    let (files, before) = (predecessor(dir.path(), &log), log.versions.len());
    let old = files.list().unwrap();
    log.raise();
    let reopen = |rewrites: bool| {
        let (segments, problems) = (Segments::new(files.clone()), Problems::default());
        let (loader, log) = (Loader { segments: Some(&segments), ..loader(&log) }, &log);
        let segments = segments.clone();
        runner(dir.path()).start(|ctx| async move {
            let opened =
                Store::open(ctx.child("store"), LIMITS, Room::unknown(), loader, 0, &problems);
            let (mut store, Found::Sealed(found)) = opened.await.unwrap() else { panic!() };
            assert!(problems.list().is_empty());
            let missing = log.versions[before..].iter().filter(|it| it.0.height() > found.height());
            let steps = Vec::from_iter(missing.map(|(it, step)| (it.height(), encode(step))));
            store.journal.append(&steps).await.unwrap();
            if rewrites {
                assert!(round(&segments, log, &found).run(&ctx, Occasion::Grown).await.unwrap());
                store.replace(&found).await.unwrap();
            }
            found.state().zone.clone()
        })
    };
    assert_eq!(reopen(false).salt(), None);
    for rewrites in [false, false, true] {
        assert_eq!(files.list().unwrap(), old);
        assert_eq!(reopen(rewrites).root(), log.state().zone.root());
    }
    let zone = reopen(false);
    assert!(zone.salt().is_some() && zone.root() == log.state().zone.root());
    assert_eq!(Trie::from_segments(zone.usable_segments()).root(), zone.root());
    assert!(files.list().unwrap().iter().all(|name| !old.contains(name)));
}

#[test]
fn a_cold_candidate_takes_old_segments_only_if_their_owner_keeps_them_and_the_disk_is_small() {
    let (log, dir) = (large_log(), tempfile::tempdir().unwrap());
    let (files, version) = (predecessor(dir.path(), &log), &log.versions.last().unwrap().0);
    let (old, summary, zone) = (files.list().unwrap(), version.summary(), &version.state().zone);
    files.0.lock().earlier.extend(&old);
    let candidate = |free_bytes: u64| {
        let (room, sizes) = (Room(Arc::new(move || free_bytes)), (0, LIMITS.zone_segment_bytes));
        Arrivals::new(Segments::new(files.clone()), (log.cluster.clone(), 2), room, sizes, false)
    };
    let may_begin = |it: &Arrivals, seconds| {
        it.may_begin(UNIX_EPOCH + Duration::from_secs(seconds), Duration::ZERO)
    };
    let (roomy, prefix) = (candidate(1 << 30), zone.segments()[0].prefix());
    assert!(roomy.recall(&summary, Trie::default()).is_empty() && may_begin(&roomy, 0));
    roomy.write(&summary, zone, prefix, zone.prove_part(prefix));

    // It has been killed, and finds what it had written.
    let tight = candidate(0);
    let kept = tight.recall(&summary, Trie::default());
    assert_eq!(kept.root(), zone.only(prefix).root());
    assert!(!may_begin(&tight, 0) && !may_begin(&tight, 19) && !tight.has_failed());
    assert!(!may_begin(&tight, 20) && tight.has_failed() && !tight.check().unwrap());
    assert_eq!(tight.recall(&summary, kept).segments().len(), old.len());
    assert_eq!(files.list().unwrap().len(), old.len() + 1);
}
