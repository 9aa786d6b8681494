//! What a crash or a bad disk leaves of journals and images, on a simulated disk.

mod inheritance;
mod segments;
mod serials;
mod small_disk;

use super::{records::Writer, *};
use commonware_runtime::{
    Blob, BlobVersion, Metrics, ReadOptions, Runner as _, Storage, Supervisor, WriteOptions,
    deterministic::{Context, Runner},
};
use septet_ledger::{Step, testing::Log};
use septet_protocol::encode;

const HEADER_BYTES: usize = 16;

async fn blob(ctx: &Context, folder: &str, number: u64) -> (impl Blob, usize) {
    let format = BlobVersion::new(1);
    let opened = ctx.open_versioned(folder, &number.to_be_bytes(), format..=format).await.unwrap();
    (opened.0, opened.1 as usize)
}

async fn contents(ctx: &Context, folder: &str, number: u64) -> Vec<u8> {
    let (blob, size) = blob(ctx, folder, number).await;
    blob.read_at(0, size, ReadOptions::default()).await.unwrap().coalesce().as_ref().to_vec()
}

async fn overwrite(ctx: &Context, folder: &str, number: u64, bytes: &[u8]) {
    let (blob, _) = blob(ctx, folder, number).await;
    blob.resize(0).await.unwrap();
    blob.write_at(0, bytes.to_vec(), WriteOptions::default()).await.unwrap();
    blob.sync().await.unwrap();
}

/// Ten bytes, each its height.
fn record(height: u8) -> (u64, Bytes) {
    (height.into(), vec![height; 10].into())
}

/// Opens the journal, and gives the heights of the records in it.
async fn open(ctx: &Context, segment_bytes: u64) -> (Journal<Context>, Vec<u8>) {
    let mut heights = Vec::new();
    let read = |bytes: Bytes| {
        assert_eq!(bytes, record(bytes[0]).1, "a damaged record was believed");
        heights.push(bytes[0]);
        Some(bytes[0].into())
    };
    let journal = Journal::open(ctx.child("journal"), "j", segment_bytes, read).await.unwrap();
    (journal, heights)
}

async fn three_records(ctx: &Context) -> Vec<u8> {
    open(ctx, 1000).await.0.append(&[1, 2, 3].map(record)).await.unwrap();
    contents(ctx, "j", 0).await
}

#[test]
fn a_record_is_pinned() {
    Runner::default().start(|ctx| async move {
        let checksum = blake3::hash(&[1; 10]);
        let first = [&[0, 0, 0, 10], &checksum.as_bytes()[..12], &[1; 10]].concat();
        assert!(three_records(&ctx).await.starts_with(&first));
    });
}

#[test]
fn a_tear_at_any_byte_loses_only_what_follows_and_nothing_written_later() {
    for length in 0..3 * (HEADER_BYTES + 10) {
        for padding in [0, 100] {
            Runner::default().start(|ctx| async move {
                let mut bytes = three_records(&ctx).await;
                bytes.truncate(length);
                // A file may have grown before its data reached the disk.
                bytes.resize(length + padding, 0);
                overwrite(&ctx, "j", 0, &bytes).await;
                open(&ctx, 1000).await.0.append(&[record(4)]).await.unwrap();
                let whole = &[1, 2, 3][..length / (HEADER_BYTES + 10)];
                assert_eq!(open(&ctx, 1000).await.1, [whole, &[4]].concat());
            });
        }
    }
}

#[test]
fn a_damaged_record_is_skipped() {
    for (at, bit) in (0..HEADER_BYTES + 10).flat_map(|at| [(at, 1), (at, 0x80)]) {
        Runner::default().start(|ctx| async move {
            let mut bytes = three_records(&ctx).await;
            bytes[HEADER_BYTES + 10 + at] ^= bit;
            overwrite(&ctx, "j", 0, &bytes).await;
            // A damaged length hides the rest of its segment too.
            let expected = if at < 4 { &[1][..] } else { &[1, 3] };
            assert_eq!(open(&ctx, 1000).await.1, expected);
        });
    }
}

#[test]
fn a_large_record_is_compressed_but_no_file_can_claim_much_more_than_its_size() {
    let noise = |at: u32| *blake3::hash(&(at / 2).to_le_bytes()).as_bytes();
    let [halvable, zeros] =
        [Vec::from_iter((0..1000).flat_map(noise)), vec![0; 32_000]].map(Bytes::from);
    Runner::default().start(|ctx| async move {
        let read_all = async || {
            let mut all = Vec::new();
            let read = |record| Some(1).inspect(|_| all.push(record));
            (Journal::open(ctx.child("journal"), "j", u64::MAX, read).await.unwrap(), all)
        };
        let mut journal = read_all().await.0;
        journal.compresses = true;
        journal.append(&[(1, halvable.clone()), (1, zeros.clone())]).await.unwrap();
        assert!((48_000..52_000).contains(&journal.size_bytes()));
        drop(journal);

        let bomb = lz4_flex::compress_prepend_size(&zeros);
        let checksum = blake3::hash(&bomb).as_bytes().map(|byte| !byte);
        let bomb = [&(bomb.len() as u32).to_be_bytes(), &checksum[..12], &bomb].concat();
        overwrite(&ctx, "j", 0, &[bomb, contents(&ctx, "j", 0).await].concat()).await;
        assert_eq!(read_all().await.1, [halvable, zeros]);
    });
}

#[test]
fn only_segments_with_nothing_newer_are_forgotten() {
    Runner::default().start(|ctx| async move {
        let (mut journal, _) = open(&ctx, 50).await;
        for height in [1, 2, 9, 3, 4, 5, 6] {
            journal.append(&[record(height)]).await.unwrap();
        }
        journal.tend(5).unwrap();
        commonware_runtime::Clock::sleep(&ctx, std::time::Duration::from_secs(1)).await;
        drop(journal);
        assert_eq!(open(&ctx, 50).await.1, [9, 3, 6]);
    });
}

#[test]
fn a_journal_that_is_tended_has_its_next_segment_before_an_append_needs_it() {
    Runner::default().start(|ctx| async move {
        let (mut journal, _) = open(&ctx, 1_000).await;
        let segments = async || super::records::list(&ctx, "j").await.unwrap().len();
        journal.append(&[record(1)]).await.unwrap();
        for height in 2..=200 {
            let before = segments().await;
            journal.append(&[record(height)]).await.unwrap();
            assert_eq!(segments().await, before, "the append has made a file");
            journal.tend(0).unwrap();
            commonware_runtime::Clock::sleep(&ctx, std::time::Duration::from_millis(5)).await;
        }
        assert!(segments().await > 3);
        drop(journal);
        assert!(open(&ctx, 1_000).await.1.into_iter().eq(1..=200));
    });
}

/// Two versions after the first whole one, each of which changes the books and the zone.
fn log() -> Log {
    let mut log = Log::serving(1, 50);
    log.idle(100_000);
    log.idle(100_000);
    log
}

fn loader(log: &Log) -> Loader<'_> {
    Loader::new(&log.cluster)
}

async fn open_store<E: Runtime>(
    ctx: &E,
    log: &Log,
    stored_before: u64,
    problems: &Problems,
) -> (Store<E>, Found) {
    let limits = StoreLimits::default();
    Store::open(ctx.child("store"), limits, Room::unknown(), loader(log), stored_before, problems)
        .await
        .unwrap()
}

async fn reopen<E: Runtime>(ctx: &E, log: &Log) -> (Store<E>, Option<u64>) {
    let (store, found) = open_store(ctx, log, 0, &Problems::default()).await;
    (store, (!matches!(found, Found::Remains(_))).then(|| found.height()))
}

/// Appends a file with one record to a partition.
async fn plant(ctx: &Context, partition: &str, number: u64, record: &Bytes) {
    Writer::create(ctx, partition, number).await.unwrap().append([record]).await.unwrap();
}

async fn rename(ctx: &Context, partition: &str, from: u64, to: u64) {
    overwrite(ctx, partition, to, &contents(ctx, partition, from).await).await;
    prune::unlink(ctx, partition, from).await.unwrap();
}

/// The height that is loaded, and the problems that are reported.
async fn report(ctx: &Context, log: &Log, stored_before: u64) -> (u64, Vec<String>) {
    let problems = Problems::default();
    let height = open_store(ctx, log, stored_before, &problems).await.1.height();
    (height, problems.list().into_iter().map(|problem| problem.text).collect())
}

fn to_store((version, step): &(Version, Step)) -> ToStore {
    ToStore { version: version.clone().into(), step: Some(encode(step)) }
}

#[test]
fn a_hole_in_the_last_write_is_damage_only_if_it_has_cost_a_version_that_was_flushed() {
    let log = &log();
    let [first, second] = [0, 1].map(|at| log.versions[at].0.height());
    for (stored_before, problems) in [(first, 0), (second, 1)] {
        Runner::default().start(|ctx| async move {
            store_imported(&ctx, &log.genesis.zone).await.unwrap();
            let mut store = reopen(&ctx, log).await.0;
            store.replace(&log.versions[0].0).await.unwrap();
            store.store(log.versions[1..].iter().map(to_store).collect()).await.unwrap();
            drop(store);
            let last = *records::list(&ctx, STEPS).await.unwrap().iter().max().unwrap();
            let mut bytes = contents(&ctx, STEPS, last).await;
            bytes[HEADER_BYTES..HEADER_BYTES + 64].fill(0);
            overwrite(&ctx, STEPS, last, &bytes).await;
            let (height, reported) = report(&ctx, log, stored_before).await;
            assert_eq!((height, reported.len()), (first, problems), "{reported:?}");
        });
    }
}

#[test]
fn a_version_of_an_unknown_level_stops_the_start_and_is_kept() {
    use septet_ledger::UnknownLevel;
    let mut log = log();
    let level = log.reach_unknown_level();
    Runner::default().start(|ctx| async move {
        store_imported(&ctx, &log.genesis.zone).await.unwrap();
        let versions = log.versions.iter().map(to_store).collect();
        reopen(&ctx, &log).await.0.store(versions).await.unwrap();
        let (before, problems) = (contents(&ctx, STEPS, 0).await, Problems::default());
        let (limits, room) = (StoreLimits::default(), Room::unknown());
        let opened =
            Store::open(ctx.child("store"), limits, room, loader(&log), 0, &problems).await;
        assert_eq!(opened.err().and_then(|it| it.downcast().ok()), Some(UnknownLevel(level)));
        assert!(contents(&ctx, STEPS, 0).await == before && problems.list().is_empty());
    });
}

#[test]
fn every_stored_version_survives_a_power_loss() {
    enum Way {
        Step,
        Image,
        Fetched,
    }
    use Way::*;
    let log = &log();
    for ways in [[Step, Image, Step], [Fetched, Fetched, Step], [Step, Image, Fetched]] {
        let (_, mut disk) = Runner::default().start_and_recover(|ctx| async move {
            store_imported(&ctx, &log.genesis.zone).await.unwrap();
        });
        let mut height = 0;
        for (next, way) in log.versions.iter().zip(ways) {
            (_, disk) = Runner::from(disk).start_and_recover(|ctx| async move {
                let (mut store, found) = reopen(&ctx, log).await;
                assert_eq!(found, Some(height));
                let stored = match way {
                    Step => store.store(vec![to_store(next)]).await,
                    Image => store.replace(&next.0).await,
                    Fetched => store.store(vec![ToStore { step: None, ..to_store(next) }]).await,
                };
                stored.unwrap();
            });
            height = next.0.height();
        }
        Runner::from(disk).start(|ctx| async move {
            assert_eq!(reopen(&ctx, log).await.1, Some(log.state().height()));
        });
    }
}

#[test]
fn an_unfinished_image_is_passed_over_and_removed() {
    let log = log();
    Runner::default().start(|ctx| async move {
        let (first, last) = (log.versions[0].0.clone(), log.state().height());
        let (mut store, _) = reopen(&ctx, &log).await;
        store.replace(&first).await.unwrap();
        store.store(log.versions[1..].iter().map(to_store).collect()).await.unwrap();
        drop(store);
        let image = contents(&ctx, image::PARTITION, first.height()).await;
        overwrite(&ctx, image::PARTITION, last, &image[..image.len() - 1]).await;

        assert_eq!(reopen(&ctx, &log).await.1, Some(last));
        assert_eq!(records::list(&ctx, image::PARTITION).await.unwrap(), [first.height()]);
    });
}

fn shrinkings(ctx: &Context) -> u64 {
    let metrics = ctx.encode();
    let line = metrics.lines().find(|line| line.starts_with("runtime_storage_resizes_total"));
    line.unwrap().split(' ').next_back().unwrap().parse().unwrap()
}

#[test]
fn old_images_and_segments_are_freed_in_steps() {
    let log = log();
    Runner::default().start(|ctx| async move {
        let large = Bytes::from(vec![1; 3 * prune::FREE_BYTES as usize]);
        plant(&ctx, image::PARTITION, 0, &large).await;
        let (mut store, _) = reopen(&ctx, &log).await;
        store.journal.append(&[(1, large)]).await.unwrap();
        let (version, before) = (Arc::new(log.versions[0].0.clone()), shrinkings(&ctx));

        store.image_if_due(&version, &Problems::default());
        store.imaging.take().unwrap().0.await.unwrap().unwrap();
        assert_eq!(shrinkings(&ctx) - before, 2 * 3);
        assert_eq!(records::list(&ctx, image::PARTITION).await.unwrap(), [version.height()]);
        assert!(records::list(&ctx, STEPS).await.unwrap().is_empty());
    });
}

#[test]
fn what_a_crash_leaves_half_freed_does_no_harm() {
    let log = log();
    Runner::default().start(|ctx| async move {
        let [first, second, third] = &log.versions[..] else { panic!("three versions") };
        let (mut store, _) = reopen(&ctx, &log).await;
        store.replace(&first.0).await.unwrap();
        store.store(vec![to_store(second)]).await.unwrap();
        store.journal.close_segment();
        store.store(vec![to_store(third)]).await.unwrap();
        let tries = [&second.0.state().zone, &second.0.state().books];
        image::write(
            &ctx,
            tries,
            &Layout::whole(tries[0]),
            Some(image::Sealed::of(&second.0, false)),
            &Pace::hurried(),
            &Room::unknown(),
        )
        .await
        .unwrap();
        drop(store);
        for (folder, number) in [(image::PARTITION, first.0.height()), (STEPS, 0)] {
            let bytes = contents(&ctx, folder, number).await;
            overwrite(&ctx, folder, number, &bytes[..bytes.len() / 2]).await;
        }
        assert_eq!(reopen(&ctx, &log).await.1, Some(third.0.height()));
        assert_eq!(records::list(&ctx, image::PARTITION).await.unwrap(), [second.0.height()]);
    });
}

#[test]
fn a_forged_step_with_a_good_checksum_is_not_believed() {
    let log = log();
    Runner::default().start(|ctx| async move {
        reopen(&ctx, &log).await.0.replace(&log.versions[0].0).await.unwrap();
        let mut step = log.versions[1].1.clone();
        step.zone.pop_first().unwrap();
        plant(&ctx, STEPS, 9, &encode(&step)).await;
        assert_eq!(reopen(&ctx, &log).await.1, Some(log.versions[0].0.height()));
    });
}

/// Stores the first version as an image, and each of the others in a segment of its own.
async fn image_and_two_segments(ctx: &Context, log: &Log) -> [u64; 3] {
    let (mut store, _) = reopen(ctx, log).await;
    store.replace(&log.versions[0].0).await.unwrap();
    for next in &log.versions[1..] {
        store.store(vec![to_store(next)]).await.unwrap();
        store.journal.close_segment();
    }
    [0, 1, 2].map(|index| log.versions[index].0.height())
}

#[test]
fn odd_numbers_neither_crash_the_store_nor_hide_a_version() {
    let mut log = log();
    Runner::default().start(|ctx| async move {
        let [first, _, third] = image_and_two_segments(&ctx, &log).await;
        rename(&ctx, image::PARTITION, first, u64::MAX).await;
        rename(&ctx, STEPS, 0, u64::MAX - 1).await;
        overwrite(&ctx, STEPS, u64::MAX, b"").await;
        let (mut store, height) = reopen(&ctx, &log).await;
        assert_eq!(height, Some(third));
        for _ in 0..3 {
            log.idle(100_000);
            store.store(vec![to_store(log.versions.last().unwrap())]).await.unwrap();
            store.journal.close_segment();
        }
        assert_eq!(report(&ctx, &log, 0).await, (log.state().height(), vec![]));
    });
}

#[test]
fn a_sound_image_is_not_deleted_for_a_newer_one_that_does_not_verify() {
    let log = log();
    Runner::default().start(|ctx| async move {
        let [first, _, third] = image_and_two_segments(&ctx, &log).await;
        let newest = &log.versions[2].0;
        let tries = tries_of(newest.state());
        image::write(
            &ctx,
            tries.each_ref(),
            &Layout::whole(&tries[0]),
            Some(image::Sealed::of(newest, false)),
            &Pace::hurried(),
            &Room::unknown(),
        )
        .await
        .unwrap();
        let mut bytes = contents(&ctx, image::PARTITION, third).await;
        bytes[100] ^= 1;
        overwrite(&ctx, image::PARTITION, third, &bytes).await;
        for _ in 0..2 {
            let damage = format!("images/{third:016x} is damaged");
            assert_eq!(report(&ctx, &log, third).await, (third, vec![damage]));
        }
        assert!(records::list(&ctx, image::PARTITION).await.unwrap().contains(&first));
    });
}

#[test]
fn steps_beyond_a_gap_are_kept_and_count_again_once_it_is_filled() {
    let log = log();
    Runner::default().start(|ctx| async move {
        let [first, second, third] = image_and_two_segments(&ctx, &log).await;
        // The third version changes all that the second did, so it is made to change less.
        let mut step = log.versions[2].1.clone();
        let whole = contents(&ctx, STEPS, 1).await;
        step.books.clear();
        prune::unlink(&ctx, STEPS, 1).await.unwrap();
        plant(&ctx, STEPS, 1, &encode(&step)).await;
        overwrite(&ctx, STEPS, 0, &contents(&ctx, STEPS, 0).await[..50]).await;
        let damage = "steps/0000000000000000 is damaged".to_owned();
        assert_eq!(report(&ctx, &log, third).await, (first, vec![damage]));

        // An image of an older version must not take the newer steps with it.
        let (mut store, _) = reopen(&ctx, &log).await;
        store.replace(&log.versions[1].0).await.unwrap();
        assert_eq!(records::list(&ctx, STEPS).await.unwrap(), [1]);
        assert_eq!(records::list(&ctx, image::PARTITION).await.unwrap(), [second]);
        overwrite(&ctx, STEPS, 1, &whole).await;
        assert_eq!(report(&ctx, &log, third).await, (third, vec![]));
    });
}

#[test]
fn a_checkpoint_of_a_transfer_replaces_only_other_checkpoints() {
    let log = log();
    Runner::default().start(|ctx| async move {
        let [first, _, third] = image_and_two_segments(&ctx, &log).await;
        let (store, _) = reopen(&ctx, &log).await;
        for _ in 0..2 {
            store.keep_remains([log.state().zone.clone(), Trie::default()]).await;
        }
        assert_eq!(records::list(&ctx, image::PARTITION).await.unwrap(), [1, first]);
        assert_eq!(reopen(&ctx, &log).await.1, Some(third));
    });
}

#[test]
fn a_read_error_names_the_file_and_deletes_nothing() {
    let log = log();
    Runner::default().start(|ctx| async move {
        let [first, _, third] = image_and_two_segments(&ctx, &log).await;
        let faults = ctx.storage_fault_config();
        faults.write().read_rate = Some(commonware_utils::probability!(1.0));
        let (limits, problems) = Default::default();
        let opened =
            Store::open(ctx.child("store"), limits, Room::unknown(), loader(&log), 0, &problems)
                .await;
        assert_eq!(opened.err().unwrap().to_string(), format!("cannot read images/{first:016x}"));
        faults.write().read_rate = None;
        assert_eq!(reopen(&ctx, &log).await.1, Some(third));
    });
}

/// Gives 20 names three other name servers, whose names are long.
fn large_update(number: usize, now_s: u32) -> Bytes {
    let mut message = b"\0\0\x28\0\0\x01\0\0\0\x50\0\0\x05quill\0\0\x06\0\x01".to_vec();
    for name in b'a'..b'u' {
        let owner = [1, name, 0xc0, 12];
        message.extend([&owner[..], b"\0\x02\0\xff\0\0\0\0\0\0"].concat());
        for host in 0..3 {
            let label = format!("\x3c{:060}", 3 * number + host).repeat(4);
            message.extend(
                [&owner[..], b"\0\x02\0\x01\0\0\0\x3c\0\xf5", label.as_bytes(), &[0]].concat(),
            );
        }
    }
    let validity = septet_zone::Validity { inception: now_s, expiration: now_s + 60 };
    let key = septet_ledger::testing::registrar_key();
    septet_ledger::update::sign(message, &"r1.".parse().unwrap(), &key, validity).into()
}

#[test]
fn the_archive_gets_a_volume_that_comes_and_goes_within_one_flush() {
    let mut log = Log::serving(1, 0);
    let (first, now_s) = (log.versions.len(), (log.time_ms / 1000) as u32);
    log.append(|block| block.updates = (0..700).map(|it| large_update(it, now_s)).collect());
    assert_eq!(Chain::of(&log.state().books).open_volume().changes.end, 700 * 20);
    log.idle(100_000).unwrap();
    let has_first = |chain: &Chain| chain.has_in_tail(&chain.volume(0).unwrap());
    assert!(!has_first(&Chain::of(&log.state().books)));

    let ((sender, queue), (to_archive, mut closings)) = (mpsc::channel(2), mpsc::channel(2));
    for (version, step) in &log.versions[first..] {
        let next = ToStore { version: version.clone().into(), step: Some(encode(step)) };
        assert!(sender.try_send(next).is_ok());
    }
    drop(sender);
    Runner::default().start(|ctx| async move {
        let follower = crate::Follower::for_test_in(log.cluster.clone());
        let mut store = reopen(&ctx, &log).await.0;
        store.replace(&log.versions[first - 1].0).await.unwrap();
        (store.newest, store.closings) =
            (Some(log.versions[first - 1].0.clone().into()), Some(to_archive));
        store.run(&follower.node, &Default::default(), &follower.stored, queue).await.unwrap_err();
    });
    assert!(has_first(&closings.try_recv().unwrap()) && closings.try_recv().is_err());
}

/// Bug 2175.
#[test]
fn versions_wait_for_a_shared_flush_only_until_a_proof_wants_one_of_them() {
    let log = Log::serving(1, 0);
    Runner::default().start(|ctx| async move {
        let (store, before) = (reopen(&ctx, &log).await.0, &log.versions.last().unwrap().0);
        let ((_sender, mut queue), exposed) = (mpsc::channel(1), Exposed::default());
        for (wanted, waits) in [(before.height(), true), (before.height() + 1, false)] {
            let until = ctx.current() + std::time::Duration::from_secs(1);
            exposed.want_seal(wanted);
            store.gather(before, (until, &exposed), &mut queue, &mut Vec::new()).await;
            assert_eq!(ctx.current() >= until, waits);
        }
    });
}
