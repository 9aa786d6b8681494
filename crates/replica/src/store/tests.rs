//! What a crash or a bad disk leaves of journals and images, on a simulated disk.

use super::{records::Records, *};
use crate::encode;
use commonware_runtime::{
    Blob, BlobVersion, Metrics, ReadOptions, Runner as _, Storage, Supervisor, WriteOptions,
    deterministic::{Context, Runner},
};
use septet_ledger::testing::Log;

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
fn only_segments_with_nothing_newer_are_forgotten() {
    Runner::default().start(|ctx| async move {
        let (mut journal, _) = open(&ctx, 50).await;
        for height in [1, 2, 9, 3, 4, 5, 6] {
            journal.append(&[record(height)]).await.unwrap();
        }
        journal.forget(5).await.unwrap();
        drop(journal);
        assert_eq!(open(&ctx, 50).await.1, [9, 3, 6]);
    });
}

/// Two versions after the first whole one, each of which changes the books and the zone.
fn log() -> Log {
    let mut log = Log::serving(1, 50);
    log.idle(100_000);
    log.idle(100_000);
    log
}

async fn reopen(ctx: &Context, log: &Log) -> (Store<Context>, Option<u64>) {
    let opened = Store::open(
        ctx.child("store"),
        &log.cluster,
        &History::default(),
        (&Default::default(), 0),
        Default::default(),
    )
    .await
    .unwrap();
    match opened {
        (store, Found::Sealed(version)) => (store, Some(version.height())),
        (store, Found::Genesis(_)) => (store, Some(0)),
        (store, Found::Remains(_)) => (store, None),
    }
}

fn to_store((version, step): &(Version, Step)) -> ToStore {
    ToStore { version: version.clone().into(), step: Some(encode(step)) }
}

#[test]
fn every_stored_version_survives_a_power_loss() {
    let log = &log();
    let (_, mut disk) = Runner::default().start_and_recover(|ctx| async move {
        image::write(&ctx, [&log.genesis.zone, &Trie::default()], None).await.unwrap();
    });
    let mut height = 0;
    for (next, as_image) in log.versions.iter().zip([false, true, false]) {
        (_, disk) = Runner::from(disk).start_and_recover(|ctx| async move {
            let (mut store, found) = reopen(&ctx, log).await;
            assert_eq!(found, Some(height));
            let ToStore { version, step } = to_store(next);
            store.store(vec![ToStore { version, step: step.filter(|_| !as_image) }]).await.unwrap();
        });
        height = next.0.height();
    }
    Runner::from(disk).start(|ctx| async move {
        assert_eq!(reopen(&ctx, log).await.1, Some(log.state().height()));
    });
}

#[test]
fn an_unfinished_image_is_passed_over_and_removed() {
    let log = log();
    Runner::default().start(|ctx| async move {
        let (first, last) = (log.versions[0].0.clone(), log.state().height());
        let (mut store, _) = reopen(&ctx, &log).await;
        store.replace(&first.clone().into()).await.unwrap();
        store.store(log.versions[1..].iter().map(to_store).collect()).await.unwrap();
        drop(store);
        let image = contents(&ctx, image::FOLDER, first.height()).await;
        overwrite(&ctx, image::FOLDER, last, &image[..image.len() - 1]).await;

        assert_eq!(reopen(&ctx, &log).await.1, Some(last));
        assert_eq!(records::list(&ctx, image::FOLDER).await.unwrap(), [first.height()]);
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
        let large = Bytes::from(vec![1; 3 * records::FREE_BYTES as usize]);
        let (mut store, _) = reopen(&ctx, &log).await;
        Records::open(&ctx, image::FOLDER, 0).await.unwrap().append([&large]).await.unwrap();
        store.journal.append(&[(1, large)]).await.unwrap();
        let (version, before) = (Arc::new(log.versions[0].0.clone()), shrinkings(&ctx));

        store.image_if_due(version.clone()).await.unwrap();
        store.imaging.take().unwrap().0.await.unwrap().unwrap();
        assert_eq!(shrinkings(&ctx) - before, 2 * 3);
        assert_eq!(records::list(&ctx, image::FOLDER).await.unwrap(), [version.height()]);
        assert_eq!(records::list(&ctx, STEPS).await.unwrap(), [1]);
    });
}

#[test]
fn what_a_crash_leaves_half_freed_does_no_harm() {
    let log = log();
    Runner::default().start(|ctx| async move {
        let [first, second, third] = &log.versions[..] else { panic!("three versions") };
        let (mut store, _) = reopen(&ctx, &log).await;
        store.replace(&first.0.clone().into()).await.unwrap();
        store.store(vec![to_store(second)]).await.unwrap();
        store.journal.begin_segment().await.unwrap();
        store.store(vec![to_store(third)]).await.unwrap();
        let tries = [&second.0.state().zone, &second.0.state().books];
        image::write_beside(&ctx, tries, Some(second.0.seal()), &Pace::hurried()).await.unwrap();
        drop(store);
        for (folder, number) in [(image::FOLDER, first.0.height()), (STEPS, 1)] {
            let bytes = contents(&ctx, folder, number).await;
            overwrite(&ctx, folder, number, &bytes[..bytes.len() / 2]).await;
        }
        assert_eq!(reopen(&ctx, &log).await.1, Some(third.0.height()));
        assert_eq!(records::list(&ctx, image::FOLDER).await.unwrap(), [second.0.height()]);
    });
}

#[test]
fn a_forged_step_with_a_good_checksum_is_not_believed() {
    let log = log();
    Runner::default().start(|ctx| async move {
        reopen(&ctx, &log).await.0.replace(&log.versions[0].0.clone().into()).await.unwrap();
        let mut step = log.versions[1].1.clone();
        step.zone.pop_first().unwrap();
        Records::open(&ctx, "steps", 9).await.unwrap().append([&encode(&step)]).await.unwrap();
        assert_eq!(reopen(&ctx, &log).await.1, None);
    });
}
