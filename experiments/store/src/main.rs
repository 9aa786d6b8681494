//! Measures one way to keep a zone on disk.
//!
//!     cargo run --release -- redb|heed|journal NEW_FOLDER [ENTRIES]
//!
//! The folder takes up to 5 GB, and is removed at the end.

mod databases;
mod journal;

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use septet_zone::trie::{Changes, Key, Trie};

trait Store: Sized {
    fn create(folder: &Path, trie: &Trie) -> Result<Self>;
    /// Returns once the changes are durable.
    fn commit(&mut self, changes: &Changes) -> Result<()>;
    fn load(folder: &Path) -> Result<Trie>;
}

/// The zone in memory, from which versions are drawn.
struct Workload {
    keys: Vec<Key>,
    trie: Trie,
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [store, folder, rest @ ..] = arguments.as_slice() else { bail!("see src/main.rs") };
    let folder = Path::new(folder);
    let mut workload = Workload::new(rest.first().map_or(Ok(4_000_000), |n| n.parse())?);
    fs::create_dir(folder)?;
    match store.as_str() {
        "redb" => measure::<databases::Redb>(folder, &mut workload)?,
        "heed" => measure::<databases::Heed>(folder, &mut workload)?,
        "journal" => {
            measure::<journal::Journal>(folder, &mut workload)?;
            journal::measure_beside_image(folder, &mut workload)?;
        }
        other => println!("there is no store called {other}"),
    }
    Ok(fs::remove_dir_all(folder)?)
}

fn measure<S: Store>(folder: &Path, workload: &mut Workload) -> Result<()> {
    let start = Instant::now();
    let mut store = S::create(folder, &workload.trie)?;
    println!(
        "first write: {:.1?}, {} MB on disk",
        start.elapsed(),
        disk_bytes(folder)? / 1_000_000
    );
    for (size, commits) in [(20, 2000), (300, 1000)] {
        let written = written_bytes()?;
        let latencies = workload.commit_while(&mut store, size, |done| done < commits)?;
        let each_kb = (written_bytes()? - written) / commits as u64 / 1000;
        println!("commits of {size}: {latencies}, {each_kb} kB written each");
    }
    drop(store);
    println!("afterwards: {} MB on disk", disk_bytes(folder)? / 1_000_000);
    for file in fs::read_dir(folder)? {
        posix_fadvise(File::open(file?.path())?, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
    }
    for cache in ["cold", "warm"] {
        let start = Instant::now();
        let trie = S::load(folder)?;
        println!("load into a trie, {cache}: {:.1?}", start.elapsed());
        ensure!(trie.root() == workload.trie.root(), "the store lost something");
    }
    Ok(())
}

impl Workload {
    fn new(count: usize) -> Workload {
        fastrand::seed(1);
        let mut keys: Vec<Key> = (0..count).map(|_| random()).collect();
        keys.sort_unstable();
        let trie = Trie::from_sorted(keys.iter().map(|key| (*key, random::<250>())));
        Workload { keys, trie }
    }

    /// Commits versions of `size` changes back to back, and describes their latencies. A tenth of
    /// the changes add a name, a tenth delete one, and the rest replace a value.
    fn commit_while(
        &mut self,
        store: &mut impl Store,
        size: usize,
        go_on: impl Fn(usize) -> bool,
    ) -> Result<String> {
        let mut latencies = Vec::new();
        while go_on(latencies.len()) {
            let change = |index| {
                let known = self.keys[fastrand::usize(..self.keys.len())];
                let key = if index % 10 == 0 { random() } else { known };
                (key, (index % 10 != 1).then(|| random::<250>().to_vec().into()))
            };
            let changes: Changes = (0..size).map(change).collect();
            self.trie = self.trie.apply(&changes);
            let start = Instant::now();
            store.commit(&changes)?;
            latencies.push(start.elapsed());
        }
        latencies.sort();
        let [p50, p99, max] = [50, 99, 100].map(|p| latencies[(latencies.len() - 1) * p / 100]);
        Ok(format!("p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?} of {}", latencies.len()))
    }
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    fastrand::fill(&mut bytes);
    bytes
}

fn disk_bytes(folder: &Path) -> Result<u64> {
    fs::read_dir(folder)?.map(|file| Ok(file?.metadata()?.blocks() * 512)).sum()
}

/// What this process has passed to `write`. The counter `write_bytes` would charge a whole large
/// folio of the page cache for each page dirtied in it.
fn written_bytes() -> Result<u64> {
    let counters = fs::read_to_string("/proc/self/io")?;
    let count = counters.lines().find_map(|line| line.strip_prefix("wchar: "));
    Ok(count.unwrap_or_default().parse()?)
}
