//! Bounds what one replica can take of the machine, so that its warden goes on working.
//!
//! These are the resource limits of getrlimit(2), which any user can set. The seccomp filter keeps
//! the replica from changing them. They leave room for a successor as a rule, but cannot promise
//! it: that is the job of the warden's suspension of the old replica.

use crate::{Config, MirrorConfig};
use anyhow::{Context, Result};
use nix::{
    sys::{
        resource::{Resource, getrlimit, setrlimit},
        sysinfo::sysinfo,
    },
    unistd::{Uid, getppid, getuid},
};
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
use std::{
    fs,
    num::NonZeroU32,
    path::{Path, PathBuf},
};

/// A replica accepts 7,700 connections of clients. As many again can be in flight between its
/// sockets, and both together are fewer than the 28,232 ports that the kernel hands out.
const MAX_OPEN_FILES: u64 = 10_000;
/// The allocator and the threads' stacks reserve about so much address space that they never use.
const UNUSED_BYTES: u64 = 3 << 29;
/// The default leaves a quarter of the machine's memory to others, but no more than this. A zone that
/// nearly fills a larger machine lies in segments, which a successor shares.
const MAX_SPARED_BYTES: u64 = 2 << 30;

/// Spinning threads slow the warden and its scouts by their number for each core. So a quarter of
/// the site's threads is at most so many for each core, and at least four cores are counted.
const MAX_THREADS_PER_CORE: u64 = 512;
const MIN_CORES: u64 = 4;

/// Limits this whole process for good.
pub fn limit_resources(config: &Config) -> Result<()> {
    limit(memory_bytes(config)?, Threads::of_user()?.for_replica())
}

/// As [`limit_resources`], with room for threads that no replica can take.
pub fn limit_scouts_resources(config: &Config) -> Result<()> {
    limit(memory_bytes(config)?, Threads::of_user()?.for_scout())
}

/// As [`limit_resources`], for a mirror.
pub fn limit_mirrors_resources(config: &MirrorConfig) -> Result<()> {
    let memory_bytes = memory_or_default(config.memory_mb, |machine| machine / 4)?;
    limit(memory_bytes, Threads::of_user()?.for_replica())
}

fn limit(memory_bytes: u64, threads: u64) -> Result<()> {
    // When memory runs out, the kernel is to kill a replica and never the warden.
    let _no_proc = fs::write("/proc/self/oom_score_adj", "1000");
    let limits = [
        (Resource::RLIMIT_AS, memory_bytes.saturating_add(UNUSED_BYTES)),
        (Resource::RLIMIT_MEMLOCK, memory_bytes),
        (Resource::RLIMIT_NPROC, threads),
        (Resource::RLIMIT_NOFILE, MAX_OPEN_FILES),
        // A thread may choose its time slice, and the same call could ask for real time.
        (Resource::RLIMIT_RTPRIO, 0),
    ];
    limits.into_iter().try_for_each(|(resource, most)| {
        let (soft, _) = getrlimit(resource)?;
        setrlimit(resource, most.min(soft), most.min(soft))
            .with_context(|| format!("cannot lower {resource:?}"))
    })
}

/// Holds this thread, and all that it starts, to the limits on priority even if it is root's.
pub(super) fn give_up_priority() -> Result<()> {
    let mut sets = match capabilities(None) {
        // It is confined already.
        Err(rustix::io::Errno::NOSYS) => return Ok(()),
        sets => sets?,
    };
    if sets.permitted.contains(CapabilitySet::SYS_NICE) {
        sets.permitted -= CapabilitySet::SYS_NICE;
        sets.effective -= CapabilitySet::SYS_NICE;
        set_capabilities(None, sets)?;
    }
    Ok(())
}

/// Whether this process may lock so much memory.
pub fn can_lock(bytes: u64) -> bool {
    const CAP_IPC_LOCK: u64 = 1 << 14;
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("CapEff:"));
    let capabilities = mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    capabilities.is_some_and(|all| all & CAP_IPC_LOCK != 0)
        || getrlimit(Resource::RLIMIT_MEMLOCK).is_ok_and(|(soft, _)| soft >= bytes)
}

/// What an operator should know, if the kernel would not enforce one of the limits on `user`.
pub fn gap(user: Uid) -> Option<&'static str> {
    user.is_root()
        .then_some("a replica can take all threads: run the site as a user other than root")
}

/// The most that a replica may take. Recoveries need memory for two replicas, so they fail and raise
/// alerts long before a growing zone reaches the default.
pub fn memory_bytes(config: &Config) -> Result<u64> {
    let spared = |machine| if config.stop_first { 0 } else { MAX_SPARED_BYTES.min(machine / 4) };
    memory_or_default(config.memory_mb, spared)
}

/// How much more memory the site can take, on the machine and in its cgroup.
pub(crate) fn available_memory_bytes() -> u64 {
    let of_machine = field(Path::new("/proc/meminfo"), "MemAvailable:").unwrap_or(0);
    // The kernel frees the rest of a cgroup's memory when that is needed.
    let left_in = |cgroup: &Path| {
        let used = ["anon ", "unevictable "].map(|it| field(&cgroup.join("memory.stat"), it));
        number_in(&cgroup.join("memory.max")).saturating_sub(used.into_iter().flatten().sum())
    };
    own_cgroup().ancestors().map(left_in).fold(of_machine, u64::min)
}

/// Whether less than `bytes` are known to be left before the kernel kills a process.
pub(crate) fn is_memory_below(bytes: u64) -> bool {
    let swap = field(Path::new("/proc/meminfo"), "SwapFree:");
    swap.is_some_and(|swap| available_memory_bytes().saturating_add(swap) < bytes)
}

fn field(file: &Path, name: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    text.lines().find_map(|line| bytes_in(line.strip_prefix(name)?))
}

/// An amount in a file of the kernel: a number of bytes, or one followed by `kB`.
pub(crate) fn bytes_in(text: &str) -> Option<u64> {
    let unit = if text.ends_with("kB") { 1024 } else { 1 };
    text.split_whitespace().next()?.parse::<u64>().ok()?.checked_mul(unit)
}

/// The default is the machine's memory, less what is `spared` of that.
fn memory_or_default(memory_mb: Option<NonZeroU32>, spared: impl Fn(u64) -> u64) -> Result<u64> {
    let machine = of_cgroup("memory.max").min(sysinfo()?.ram_total());
    Ok(memory_mb.map_or(machine - spared(machine), |mb| u64::from(mb.get()) * 1_000_000))
}

/// The kernel compares a process's limit with the threads of its whole user.
struct Threads {
    /// Those of the warden's children.
    siblings: u64,
    others: u64,
    /// Of what the site can have.
    quarter: u64,
    cores: u64,
}

impl Threads {
    fn quarter(&self) -> u64 {
        self.quarter.min(MAX_THREADS_PER_CORE * self.cores.max(MIN_CORES))
    }

    /// A replica may add a quarter, and whatever its siblings hold, a quarter is left.
    fn for_replica(&self) -> u64 {
        self.others + (self.siblings + self.quarter()).min(3 * self.quarter())
    }

    /// The scouts share that last quarter with the warden.
    fn for_scout(&self) -> u64 {
        self.others + 3 * self.quarter() + self.quarter() / 2
    }

    fn of_user() -> Result<Self> {
        let (mut siblings, mut others) = (0, 0);
        for process in fs::read_dir("/proc").into_iter().flatten().flatten() {
            let status = fs::read_to_string(process.path().join("status")).unwrap_or_default();
            let field = |name: &str| -> Option<u64> {
                let rest = status.lines().find_map(|line| line.strip_prefix(name))?;
                rest.split_whitespace().next()?.parse().ok()
            };
            if field("Uid:") == Some(getuid().as_raw().into()) {
                let is_sibling = field("PPid:") == getppid().as_raw().try_into().ok();
                *if is_sibling { &mut siblings } else { &mut others } +=
                    field("Threads:").unwrap_or(0);
            }
        }
        let of_kernel = ["pid_max", "threads-max"]
            .map(|name| number_in(&Path::new("/proc/sys/kernel").join(name)));
        let of_user = getrlimit(Resource::RLIMIT_NPROC)?.0.saturating_sub(others);
        let quarter = of_kernel.into_iter().fold(of_user.min(of_cgroup("pids.max")), u64::min) / 4;
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
        Ok(Self { siblings, others, quarter, cores })
    }
}

/// The least limit in the files with this `name` of the process's cgroup (version 2) and its parents.
fn of_cgroup(name: &str) -> u64 {
    own_cgroup().ancestors().map(|folder| number_in(&folder.join(name))).fold(u64::MAX, u64::min)
}

fn own_cgroup() -> PathBuf {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = groups.lines().find_map(|line| line.strip_prefix("0::")).unwrap_or_default();
    PathBuf::from(format!("/sys/fs/cgroup{own}"))
}

/// A file that is missing, or says `max`, sets no limit.
fn number_in(file: &Path) -> u64 {
    fs::read_to_string(file).ok().and_then(|text| text.trim().parse().ok()).unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A machine with one core whose kernel allows 500,000 threads, without the shipped unit's `TasksMax`.
    #[test]
    fn a_replica_cannot_spin_in_any_number_of_threads() {
        let most = Threads { siblings: 0, others: 0, quarter: 125_000, cores: 1 }.for_replica();
        assert!(most <= 4000, "it can keep its warden from the cores");
    }

    #[test]
    fn replicas_leave_threads_for_a_scout_and_scouts_for_the_warden() {
        let beside = |siblings| Threads { siblings, others: 10, quarter: 100, cores: 1 };
        let most = (0..400).map(|siblings| beside(siblings).for_replica()).max().unwrap();
        assert_eq!([most, beside(0).for_scout(), beside(300).for_scout()], [310, 360, 360]);
    }
}
