//! One site's store with a large zone: `segment-costs DIR NAMES`.
//!
//! It writes the segments through a real keeper, changes 2.5% of the entries, and has a second process
//! inherit the result as a candidate does. The entries are noise, of the size of a signed delegation.

use anyhow::{Context, Result};
use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Spawner, Supervisor};
use septet_follower::{
    Node,
    runtime::{Writer, runner},
    store::{FolderOnDisk, Found, Loader, Room, SegmentFolder, Segments, Store, ToStore},
};
use septet_ledger::{Version, testing::Log};
use septet_warden::{Folder, Keeper};
use septet_zone::{
    Claim, seal,
    trie::{Changes, Key, PREFETCH_KEYS, Trie},
};
use std::{
    fs,
    hint::black_box,
    os::unix::net::UnixStream,
    path::Path,
    process::{Command, ExitCode},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

const VALUE_BYTES: usize = 293;
const CHANGES_PER_VERSION: usize = 200;

fn key(number: usize) -> Key {
    *blake3::hash(&number.to_le_bytes()).as_bytes().first_chunk().expect("it has 32 bytes")
}

fn say(what: &str, began: Instant) {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let memory = status.lines().filter(|line| {
        line.starts_with("RssA") || line.starts_with("RssF") || line.starts_with("VmHWM")
    });
    let memory = Vec::from_iter(memory.flat_map(str::split_whitespace)).join(" ");
    println!("{what}: {:.2?}; {memory}", began.elapsed());
}

fn changes(first: usize) -> Changes {
    let value = Bytes::from(vec![1; VALUE_BYTES]);
    (first..first + CHANGES_PER_VERSION).map(|it| (key(it), Some(value.clone()))).collect()
}

/// Each figure is the first decile of many batches, so that it also holds on a busy machine.
fn time_trie(zone: &Trie, names: usize) {
    let best = |work: &dyn Fn(&Changes, &[Key])| {
        let time = |batch: usize| {
            let changes = changes(names / 2 + batch * CHANGES_PER_VERSION);
            let (keys, began) = (Vec::from_iter(changes.keys().copied()), Instant::now());
            work(&changes, &keys);
            began.elapsed() / CHANGES_PER_VERSION as u32
        };
        let mut times = Vec::from_iter((0..1000).map(time));
        *times.select_nth_unstable(100).1
    };
    let lookup = best(&|_, keys| {
        for keys in keys.chunks(PREFETCH_KEYS) {
            zone.prefetch(keys);
            keys.iter().for_each(|key| _ = black_box(zone.at_or_before(key)));
        }
    });
    let proof = best(&|_, keys| keys.iter().for_each(|key| drop(black_box(zone.prove(key)))));
    let change = best(&|changes, _| drop(zone.apply(changes)));
    println!("    a lookup {lookup:?}, a proof {proof:?}, a change {change:?}");
}

fn sealed(log: &mut Log, zone: Trie, height: u64) -> Result<Arc<Version>> {
    let last = log.versions.last().context("it has a version")?.0.clone();
    let books = last.state().books.clone();
    let claim =
        Claim { root: seal::root(&zone.root(), &books.root()), height, ..last.seal().claim };
    let seal = log.seal_of(claim);
    Ok(Version::verify(&log.cluster, [zone, books], seal)?.into())
}

fn image_bytes(data: &Path) -> u64 {
    let images = fs::read_dir(data.join("images")).into_iter().flatten().flatten();
    images.filter_map(|image| Some(image.metadata().ok()?.len())).sum()
}

fn run(dir: String, names: usize, number: u64) -> Result<()> {
    let (folder, mut log) = (Folder::new(&dir), Log::serving(1, 1));
    let [first, own] = [1, number].map(|it| folder.data_dir().join(it.to_string()));
    let (channel, wardens) = UnixStream::pair()?;
    let _keeper = Keeper::start(wardens, &folder, number, (&[1], false), std::process::id())?;
    let segments = Segments::new(SegmentFolder::new(&folder.data_dir(), Some(channel)));
    let cluster = log.cluster.clone();
    let mut node =
        Node::new(cluster.clone(), 1, Arc::new(Duration::default), Arc::new(SystemTime::now))?;
    (node.incarnation, node.identity) = (1, cluster.genesis.sites[0].member.identity);
    runner(&own.clone()).start(|ctx| async move {
        let loader = Loader { segments: Some(&segments), ..Loader::new(&cluster) };
        let (began, limits) = (Instant::now(), Default::default());
        let opened =
            Store::open(ctx.child("store"), limits, Room::unknown(), loader, 0, &node.problems);
        let (mut store, found) = opened.await?;
        if let Found::Sealed(_) = found {
            say("a restart has loaded the zone", began);
            return Ok(());
        }
        if number == 2 {
            let found = store.inherit(found, &[Arc::new(FolderOnDisk(first))], loader).await?;
            let Found::Sealed(version) = found else { anyhow::bail!("nothing was inherited") };
            say(&format!("a candidate has written {} MB", image_bytes(&own) / 1_000_000), began);
            time_trie(&version.state().zone, names);
            return Ok(());
        }
        let mut keys = Vec::from_iter((0..names).map(key));
        keys.sort_unstable();
        let mut zone = Trie::from_sorted(keys.into_iter().map(|key| (key, [key[9]; VALUE_BYTES])));
        say("the zone is on the heap", began);
        time_trie(&zone, names);

        let (began, height, stored) =
            (Instant::now(), log.state().height(), Arc::new(Writer::default()));
        let ((queue, versions), newest) = (tokio::sync::mpsc::channel(1), stored.clone());
        let running = ctx.child("run").dedicated().spawn(|_| async move {
            store.run(&node, &Default::default(), &stored, versions).await
        });
        // No step leads to this version, and the image makes up for that.
        let version = sealed(&mut log, zone.clone(), height)?;
        queue.send(ToStore { version, step: Some(vec![0].into()) }).await?;
        while image_bytes(&own) == 0 {
            ctx.sleep(Duration::from_millis(100)).await;
            zone = zone.apply(&Changes::new());
            newest.set(Some(sealed(&mut log, zone.clone(), height)?));
        }
        say("it is in segments", began);
        ctx.sleep(Duration::from_secs(1)).await;
        running.abort();
        time_trie(&zone, names);

        for first in (0..names / 40).step_by(CHANGES_PER_VERSION) {
            zone = zone.apply(&changes(first));
        }
        let problems = Default::default();
        let opened = Store::open(ctx.child("again"), limits, Room::unknown(), loader, 0, &problems);
        opened.await?.0.advance_to(&sealed(&mut log, zone.clone(), height)?).await?;
        for _candidate_and_its_restart in 0..2 {
            Command::new(std::env::current_exe()?)
                .args([&dir, &names.to_string(), "2"])
                .status()?;
        }
        Ok(())
    })
}

fn main() -> ExitCode {
    septet::process::main(|| {
        let argument = |index| std::env::args().nth(index).context("usage: DIR NAMES");
        run(argument(1)?, argument(2)?.parse()?, argument(3).map_or(Ok(1), |it| it.parse())?)?;
        Ok(ExitCode::SUCCESS)
    })
}
