//! A disk that has no room for another image.

use super::{inheritance::*, *};
use crate::{runtime::runner, sync::History};

fn no_room() -> Room {
    Room(Arc::new(|| 0))
}

#[test]
fn a_restarted_candidate_inherits_without_a_third_copy() {
    let (log, dir) = (&log(), tempfile::tempdir().unwrap());
    let [old, new] = ["1", "2"].map(|name| dir.path().join(name));
    predecessor(&old, log, 2);
    predecessor(&new, log, 0);
    let (images, first) = (names(&new.join("images")), log.versions[0].0.height());
    // A damaged journal takes no difference, so the first start goes on from its own version.
    for (is_damaged, height) in [(true, first), (false, log.state().height())] {
        let sources = on_disk(&[&old]);
        runner(&new).start(|ctx| async move {
            let (mut store, own) = open_store(&ctx, log, 0, &Problems::default()).await;
            (store.room, store.is_damaged) = (no_room(), is_damaged);
            assert_eq!(store.inherit(own, &sources, loader(log)).await.unwrap().height(), height);
        });
        assert_eq!(
            runner(&new).start(|ctx| async move { reopen(&ctx, log).await.1 }),
            Some(height)
        );
    }
    assert_eq!(names(&new.join("images")), images);
}

#[test]
fn a_fetched_version_is_stored_as_a_difference_that_no_peer_is_given() {
    let log = log();
    Runner::default().start(|ctx| async move {
        let [first, _, third] = [0, 1, 2].map(|index| Arc::new(log.versions[index].0.clone()));
        let (mut store, _) = reopen(&ctx, &log).await;
        store.advance_to(&first).await.unwrap();
        store.room = no_room();
        store.store(vec![ToStore { version: third.clone(), step: None }]).await.unwrap();
        drop(store);
        let history = History::default();
        let loaded = Loader { history: Some(&history), ..loader(&log) }.own(&ctx).await.unwrap();
        assert_eq!(loaded.found.height(), third.height());
        assert!(history.steps_after(first.height()).is_none());
    });
}

#[test]
fn an_image_that_falls_due_waits_for_room() {
    let log = log();
    Runner::default().start(|ctx| async move {
        let (mut store, _) = reopen(&ctx, &log).await;
        store.journal.append(&[(1, vec![1; 9 << 20].into())]).await.unwrap();
        let (version, problems) = (&log.versions[0].0, Problems::default());
        store.room = no_room();
        store.image_if_due(version, &problems);
        assert!(store.imaging.is_none() && problems.list()[0].text.contains("too small"));
        store.room = Room::unknown();
        store.image_if_due(version, &problems);
        assert!(store.imaging.is_some());
    });
}

#[test]
fn in_a_peak_an_image_waits_for_a_minute_or_a_long_journal_but_not_on_a_tight_disk() {
    let log = log();
    let (log, version) = (&log, &log.versions[0].0);
    let zone = version.state().zone.size_bytes();
    // The sizes are in zones, and those of the disk are beyond its margin.
    for (seconds, journal, peak, free, is_due) in [
        (50, 5, 6, 99, false),
        (61, 5, 6, 99, true),
        (1, 7, 6, 99, true),
        (1, 9, 99, 99, true),
        (1, 5, 6, 20, true),
    ] {
        Runner::default().start(|ctx| async move {
            let (mut store, _) = reopen(&ctx, log).await;
            store.replace(version).await.unwrap();
            (store.limits.min_journal_bytes, store.limits.peak_journal_bytes) = (0, peak * zone);
            store.room = Room(Arc::new(move || (4 << 20) + free * zone));
            let step = vec![1; (journal * zone) as usize].into();
            store.journal.append(&[(u64::MAX, step)]).await.unwrap();
            ctx.sleep(std::time::Duration::from_secs(seconds)).await;
            store.image_if_due(version, &Problems::default());
            assert_eq!(store.imaging.is_some(), is_due, "{seconds} s, {journal} zones");
        });
    }
}

#[test]
fn a_checkpoint_of_a_transfer_gives_its_room_to_the_version() {
    let log = log();
    Runner::default().start(|ctx| async move {
        let (mut store, _) = reopen(&ctx, &log).await;
        store.keep_remains(tries_of(log.state())).await;
        let files = store.files.clone();
        store.room = Room(Arc::new(move || if files.lock().is_empty() { u64::MAX } else { 0 }));
        store.replace(&log.versions[0].0).await.unwrap();
    });
}
