//! A new incarnation reads real folders, honest and hostile, that the real runtime wrote.

use super::*;
use crate::runtime::runner;
use septet_ledger::operators::Action;
use std::{fs, os::unix::fs::symlink, path::Path};

/// Makes a folder with an image of the first version and a segment for each of `steps` more.
pub(super) fn predecessor(folder: &Path, log: &Log, steps: usize) {
    runner(folder).start(|ctx| async move {
        let (mut store, _) = reopen(&ctx, log).await;
        store.replace(&log.versions[0].0).await.unwrap();
        for next in &log.versions[1..=steps] {
            store.store(vec![to_store(next)]).await.unwrap();
            store.journal.close_segment();
        }
    });
}

/// What the incarnation in `own` starts from.
fn start(own: &Path, log: &Log, sources: Vec<Arc<dyn DataFolder>>) -> Found {
    runner(own).start(|ctx| async move {
        let (mut store, found) = open_store(&ctx, log, 0, &Problems::default()).await;
        store.inherit(found, &sources, loader(log)).await.unwrap()
    })
}

pub(super) fn on_disk(folders: &[&Path]) -> Vec<Arc<dyn DataFolder>> {
    folders.iter().map(|path| Arc::new(FolderOnDisk(path.into())) as _).collect()
}

pub(super) fn names(dir: &Path) -> Vec<String> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let mut names: Vec<_> = entries.map(|it| it.file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

/// The height that a start finds in `folder` with the help of what was `preloaded`.
fn resumed(folder: &Path, log: &Log, preloaded: &Preloaded) -> (u64, bool) {
    runner(folder).start(|ctx| async move {
        let loaded = Loader { preloaded: Some(preloaded), ..loader(log) }.own(&ctx).await.unwrap();
        (loaded.found.height(), loaded.is_complete && loaded.base.is_none())
    })
}

#[test]
fn a_preloaded_version_is_taken_only_with_its_image_and_all_its_steps_on_the_disk() {
    type Blob = <commonware_runtime::tokio::Context as Storage>::Blob;
    let (log, dir) = (&log(), tempfile::tempdir().unwrap());
    let (folder, heights) = (dir.path(), [0, 1, 2].map(|at| log.versions[at].0.height()));
    let preload = || {
        let on_disk = FolderOnDisk(folder.into());
        futures::executor::block_on(loader(log).preload::<Blob>(&on_disk)).unwrap().unwrap()
    };
    predecessor(folder, log, 1);
    let early = preload();
    runner(folder).start(|ctx| async move {
        reopen(&ctx, log).await.0.store(vec![to_store(&log.versions[2])]).await.unwrap();
    });
    assert_eq!(resumed(folder, log, &early), (heights[2], true), "it takes the later step");

    let (late, steps) = (preload(), names(&folder.join("steps")));
    fs::remove_file(folder.join("steps").join(&steps[1])).unwrap();
    assert_eq!(resumed(folder, log, &late), (heights[1], false), "its last step is lost");

    runner(folder).start(|ctx| async move {
        reopen(&ctx, log).await.0.replace(&log.versions[2].0).await.unwrap();
    });
    assert_eq!(resumed(folder, log, &early), (heights[2], false), "its image is replaced");
}

#[test]
fn the_newest_version_of_any_source_is_stored_under_the_heirs_own_names() {
    let (log, dir) = (log(), tempfile::tempdir().unwrap());
    let [behind, old, new] = ["1", "2", "3"].map(|name| dir.path().join(name));
    predecessor(&behind, &log, 1);
    predecessor(&old, &log, 2);
    let image = old.join("images").join(&names(&old.join("images"))[0]);
    fs::rename(image, old.join("images/ffffffffffffffff")).unwrap();
    fs::rename(old.join("steps/0000000000000000"), old.join("steps/zzz")).unwrap();
    fs::write(old.join("steps/ffffffffffffffff"), "").unwrap();
    fs::File::create(old.join("steps/holes")).unwrap().set_len(1 << 36).unwrap();
    for partition in ["images", "steps"] {
        let mode = rustix::fs::Mode::RWXU;
        rustix::fs::mkfifoat(rustix::fs::CWD, old.join(partition).join("pipe"), mode).unwrap();
        symlink("/dev/zero", old.join(partition).join("link")).unwrap();
        fs::create_dir(old.join(partition).join("folder")).unwrap();
    }
    let (before, height) = (names(&old.join("steps")), log.state().height());

    let sources = on_disk(&[&behind, &dir.path().join("gone"), &old]);
    assert_eq!(start(&new, &log, sources).height(), height);
    assert_eq!(names(&new.join("images")), [format!("{height:016x}")]);
    assert!(names(&new.join("steps")).is_empty());
    assert_eq!(names(&old.join("steps")), before);
    assert_eq!(start(&new, &log, Vec::new()).height(), height);
}

#[test]
fn an_older_version_of_its_own_gives_way_and_a_newer_one_stays() {
    let (log, dir) = (log(), tempfile::tempdir().unwrap());
    let [behind, ahead] = ["1", "2"].map(|name| dir.path().join(name));
    predecessor(&behind, &log, 1);
    predecessor(&ahead, &log, 2);
    assert_eq!(start(&ahead, &log, on_disk(&[&behind])).height(), log.state().height());
    assert_eq!(start(&behind, &log, on_disk(&[&ahead])).height(), log.state().height());
    assert_eq!(start(&behind, &log, Vec::new()).height(), log.state().height());
}

#[test]
fn links_are_not_followed() {
    let (log, dir) = (log(), tempfile::tempdir().unwrap());
    let [real, root, partition, file] = ["1", "2", "3", "4"].map(|name| dir.path().join(name));
    predecessor(&real, &log, 0);
    symlink(&real, &root).unwrap();
    fs::create_dir(&partition).unwrap();
    symlink(real.join("images"), partition.join("images")).unwrap();
    fs::create_dir_all(file.join("images")).unwrap();
    let image = real.join("images").join(&names(&real.join("images"))[0]);
    symlink(image, file.join("images/0")).unwrap();
    let found = start(&dir.path().join("5"), &log, on_disk(&[&root, &partition, &file]));
    assert_eq!(found.rank(), (0, 0));
}

#[test]
fn what_does_not_verify_is_kept_in_memory_only() {
    let (log, dir) = (log(), tempfile::tempdir().unwrap());
    let [old, new] = ["1", "2"].map(|name| dir.path().join(name));
    predecessor(&old, &Log::serving(2, 50), 0);
    let found = start(&new, &log, on_disk(&[&old]));
    assert!(matches!(found, Found::Remains([zone, _]) if !zone.is_empty()));
    assert!(names(&new.join("images")).is_empty());
}

/// Its owner finishes a new image, and shrinks the old files, just after they have been opened.
struct Pruned {
    before: FolderOnDisk,
    after: FolderOnDisk,
    has_pruned: Mutex<bool>,
}

impl DataFolder for Pruned {
    fn name(&self) -> String {
        "pruned".into()
    }

    fn open_files(&self, partition: &str) -> Vec<(String, Box<dyn ReadOnlyFile>)> {
        if std::mem::replace(&mut self.has_pruned.lock(), true) {
            return self.after.open_files(partition);
        }
        let opened = self.before.open_files(partition);
        for (name, _) in &opened {
            fs::write(self.before.0.join(partition).join(name), "").unwrap();
        }
        opened
    }
}

#[test]
fn a_source_that_is_pruned_meanwhile_is_read_again() {
    let (log, dir) = (log(), tempfile::tempdir().unwrap());
    let [before, after, new] = ["1", "2", "3"].map(|name| dir.path().join(name));
    predecessor(&before, &log, 2);
    start(&after, &log, on_disk(&[&before]));
    let (before, after) = (FolderOnDisk(before), FolderOnDisk(after));
    let source = Arc::new(Pruned { before, after, has_pruned: Mutex::new(false) });
    assert_eq!(start(&new, &log, vec![source]).height(), log.state().height());
}

/// Its last step but one is shrunk just after it has been opened. The folder is `after` from then on.
struct Shrunk {
    before: FolderOnDisk,
    after: FolderOnDisk,
    has_shrunk: Mutex<bool>,
}

impl DataFolder for Shrunk {
    fn name(&self) -> String {
        "shrunk".into()
    }

    fn open_files(&self, partition: &str) -> Vec<(String, Box<dyn ReadOnlyFile>)> {
        let mut has_shrunk = self.has_shrunk.lock();
        let opened = if *has_shrunk { &self.after } else { &self.before }.open_files(partition);
        if partition == STEPS && !std::mem::replace(&mut has_shrunk, true) {
            let steps = self.before.0.join(STEPS);
            fs::write(steps.join(names(&steps).into_iter().nth_back(1).unwrap()), "").unwrap();
        }
        opened
    }
}

#[test]
fn a_source_that_does_not_verify_is_reported_unless_its_owner_has_replaced_the_image() {
    let mut log = log();
    for name in ["_one.quill.", "_two.quill."] {
        let (name, rtype, data) = (name.into(), "TXT".into(), vec!["text".into()]);
        let mandate = log.mandate(Action::SetRecords { name, rtype, ttl: 60, data });
        log.append(|block| block.mandates.push(mandate));
    }
    let start_beside = |has_new_image: bool| {
        let dir = tempfile::tempdir().unwrap();
        let [before, after, new, said] = ["1", "2", "3", "log"].map(|name| dir.path().join(name));
        predecessor(&before, &log, log.versions.len() - 1);
        start(&after, &log, on_disk(&[&before]));
        let after = FolderOnDisk(if has_new_image { after } else { before.clone() });
        let source = Shrunk { before: FolderOnDisk(before), after, has_shrunk: Mutex::new(false) };
        let logger = tracing_subscriber::fmt().with_writer(fs::File::create(&said).unwrap());
        let run = || start(&new, &log, vec![Arc::new(source)]).height();
        let height = tracing::subscriber::with_default(logger.finish(), run);
        (height == log.state().height(), fs::read_to_string(said).unwrap().contains("believed"))
    };
    assert_eq!(start_beside(false), (false, true), "whether it has all, and whether it warns");
    assert_eq!(start_beside(true), (true, false), "whether it has all, and whether it warns");
}

#[test]
fn the_recent_soas_outlast_a_recovery_and_the_journal_that_had_them() {
    let (mut log, dir) = (log(), tempfile::tempdir().unwrap());
    for text in ["a", "b", "c"] {
        let (name, rtype, data) = ("quill.".into(), "TXT".into(), vec![text.into()]);
        let mandate = log.mandate(Action::SetRecords { name, rtype, ttl: 60, data });
        log.append(|block| block.mandates.push(mandate));
    }
    let [old, new] = ["1", "2"].map(|name| dir.path().join(name));
    predecessor(&old, &log, log.versions.len() - 1);
    for sources in [on_disk(&[&old]), Vec::new()] {
        let Found::Sealed(version) = start(&new, &log, sources) else { panic!("it has none") };
        assert_eq!(version.state().recent_soas, log.state().recent_soas);
        assert!(version.state().recent_soas.newest_first().count() > 3);
    }
}
