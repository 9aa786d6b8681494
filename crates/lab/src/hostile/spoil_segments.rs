//! Tries to change the segments that its successor will map, to end that successor by breaking its
//! leases, and to keep the warden busy.
//!
//! The lab runs hostile replicas without a sandbox, and segments rely on it. So the attack enters the
//! sandbox of a replica first. It lasts until the process ends, and touches only its own site's files.

use super::*;
use nix::sys::socket::{MsgFlags, send};
use rustix::fs::{Mode, OFlags};
use septet_ledger::handover::{SEGMENT_BYTES, SegmentRequest};
use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    thread,
};

const FOLDER: &str = "/data/segments/";
/// A thread that is interrupted within a call leaves the file open meanwhile, so there are several.
const THREADS: usize = 4;

pub struct SpoilSegments;

impl Behaviour for SpoilSegments {
    fn run<'a>(&'a self, scene: &'a Scene) -> BoxFuture<'a, ()> {
        async move {
            let (site, incarnation) = loop {
                match own_place() {
                    Some(place) => break place,
                    None => scene.sleep(Duration::from_millis(100)).await,
                }
            };
            // Its own leases must not end it.
            signal_hook::flag::register(signal_hook::consts::SIGIO, Arc::default())
                .expect("that signal can be caught");
            thread::spawn(move || {
                septet_warden::confine(&septet_warden::Folder::new(&site), incarnation, &[], &[])
                    .expect("a replica with segments can be confined");
                stall_a_write();
                let folder = PathBuf::from(site + FOLDER);
                thread::scope(|scope| {
                    (0..THREADS).for_each(|_| drop(scope.spawn(|| keep_spoiling(&folder))));
                });
            });
            scene.did("began to spoil its segments");
        }
        .boxed()
    }
}

/// The site's folder and this incarnation's number, once it has mapped a segment.
fn own_place() -> Option<(String, u64)> {
    let maps = fs::read_to_string("/proc/self/maps").ok()?;
    let (before, after) = maps.lines().find_map(|line| line.split_once(FOLDER))?;
    Some((before[before.find('/')?..].into(), after.split('/').next()?.parse().ok()?))
}

/// Announces a segment, and never sends it.
fn stall_a_write() -> Option<usize> {
    let channel = std::env::var("SEPTET_SEGMENTS").ok()?.parse().ok()?;
    let request = borsh::to_vec(&SegmentRequest::Write(*SEGMENT_BYTES.end())).ok()?;
    send(channel, &request, MsgFlags::empty()).ok()
}

fn keep_spoiling(folder: &Path) {
    let entries =
        |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    loop {
        entries(folder).flat_map(|links| entries(&links)).for_each(|path| spoil(&path));
        thread::sleep(Duration::from_micros(200));
    }
}

fn spoil(path: &Path) {
    // The last mode allows neither reading nor writing, so Landlock has no rule for it: see open(2).
    for mode in [OFlags::WRONLY, OFlags::RDWR, OFlags::TRUNC, OFlags::ACCMODE] {
        if let Ok(file) = rustix::fs::open(path, mode | OFlags::NONBLOCK, Mode::empty()) {
            let file = File::from(file);
            let _ = (file.write_at(&[0; 4096], 4096), file.set_len(0));
        }
    }
    let _ = fs::remove_file(path);
}
