//! Whether the volume under a witness's folder lets it vouch for a site's disk.
//!
//! It must outlast a reboot, and no snapshot of the site's disks may hold it. So this follows the folder
//! down through its mount, and through partitions and device mappings, to the disks.

use crate::volumes::allows_memory;
use rustix::{
    fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, major, minor, open, statx},
    io::Errno,
};
use std::{
    collections::BTreeSet,
    fmt, fs,
    os::unix::fs::{FileTypeExt, MetadataExt},
    path::{self, Path, PathBuf},
};

const MEMORY_FILE_SYSTEMS: [&str; 5] = ["tmpfs", "ramfs", "devtmpfs", "rootfs", "hugetlbfs"];
/// How the names of block devices in memory begin.
const MEMORY_DEVICES: [&str; 3] = ["zram", "ram", "nullb"];
/// Each keeps its files in other folders, which may lie anywhere. FUSE can be any of them.
const OVERLAYS: [&str; 4] = ["overlay", "aufs", "ecryptfs", "fuse"];
/// They overwrite a file in place, so a restored kernel reads the blocks that were written last.
const IN_PLACE: [&str; 6] = ["ext4", "ext3", "ext2", "xfs", "nfs", "nfs4"];
/// No real stack of devices is deeper.
const MAX_DEPTH: usize = 16;

/// Why a witness cannot vouch.
#[derive(Debug, PartialEq)]
pub(super) enum Flaw {
    InMemory,
    OnOverlay,
    OnOwnDisk(String),
    Untraceable,
    MovesBlocks(String),
    NoDirectIo,
}

/// The rest of a sentence about the witness.
impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const MOUNT: &str = "mount another disk there";
        const PAUSED: &str = "so it cannot show that the machine was restored with its memory: use \
                              ext4, XFS or NFS with direct I/O, or set never_paused if that is true";
        match self {
            Self::InMemory => write!(f, "lies in memory, so a reboot empties it: {MOUNT}"),
            Self::OnOverlay => write!(
                f,
                "lies on an overlay or on FUSE, whose files may be restored with the site: {MOUNT}"
            ),
            Self::OnOwnDisk(disk) => write!(
                f,
                "lies on the site's own disk {disk}, as a subvolume or a partition \
                 does, so a snapshot would restore both: {MOUNT}"
            ),
            Self::Untraceable => {
                write!(f, "lies on a volume that cannot be traced to a disk: {MOUNT}")
            }
            Self::MovesBlocks(kind) => {
                write!(f, "lies on {kind}, which may not overwrite files in place, {PAUSED}")
            }
            Self::NoDirectIo => write!(f, "lies on a file system without direct I/O, {PAUSED}"),
        }
    }
}

/// What is wrong with a witness in `dir`, for a site that keeps its files in the `own` folders.
pub(super) fn flaw(dir: &Path, own: &[PathBuf], may_be_paused: bool) -> Option<Flaw> {
    let (mounts, mut disks) = (&Mount::all(), BTreeSet::new());
    match Tracer(mounts).file(dir, &mut disks, 0) {
        Err(Flaw::InMemory) if allows_memory() => return None,
        Err(flaw) => return Some(flaw),
        Ok(()) => {}
    }
    let mut own_disks = BTreeSet::new();
    own.iter().for_each(|it| drop(Tracer(mounts).file(it, &mut own_disks, 0)));
    if let Some(shared) = disks.intersection(&own_disks).last() {
        return Some(Flaw::OnOwnDisk(shared.clone()));
    }
    let kind = &Mount::of(dir, mounts).filter(|_| may_be_paused)?.kind;
    match IN_PLACE.contains(&kind.as_str()) {
        true => lacks_direct_io(dir).then_some(Flaw::NoDirectIo),
        false => Some(Flaw::MovesBlocks(kind.clone())),
    }
}

/// `path` without its links, or else the nearest folder above it that can be reached.
pub(super) fn nearest(path: &Path) -> PathBuf {
    let path = path::absolute(path).unwrap_or_default();
    path.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default()
}

/// ext4 with `data=journal` takes the flag and ignores it, which statx(2) shows since Linux 6.1.
fn lacks_direct_io(dir: &Path) -> bool {
    match open(dir, OFlags::TMPFILE | OFlags::RDWR | OFlags::DIRECT, Mode::RUSR) {
        Ok(file) => statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).is_ok_and(|it| {
            it.stx_mask & StatxFlags::DIOALIGN.bits() != 0 && it.stx_dio_offset_align == 0
        }),
        Err(error) => error == Errno::INVAL,
    }
}

/// Collects the names of the disks that hold something.
struct Tracer<'a>(&'a [Mount]);

impl Tracer<'_> {
    fn file(&self, path: &Path, disks: &mut BTreeSet<String>, depth: usize) -> Result<(), Flaw> {
        let mount = Mount::of(&nearest(path), self.0).filter(|_| depth < MAX_DEPTH);
        let Mount { device, kind, source, options, .. } = mount.ok_or(Flaw::Untraceable)?;
        let family = kind.split('.').next().unwrap_or_default();
        if MEMORY_FILE_SYSTEMS.contains(&family) {
            return Err(Flaw::InMemory);
        }
        if OVERLAYS.contains(&family) {
            // In a container that folder is out of sight.
            let upper = options.split(',').find_map(|it| it.strip_prefix("upperdir="));
            let upper = upper.map(Path::new).filter(|it| it.exists());
            upper.inspect(|it| drop(self.file(it, disks, depth + 1)));
            return Err(Flaw::OnOverlay);
        }
        // All mounts of one file system have this number, though its subvolumes' files have others.
        disks.insert(device.clone());
        match family {
            "zfs" => disks.extend(source.split('/').next().map(|pool| format!("pool {pool}"))),
            "btrfs" => {
                let name = nearest_name(source);
                let all = entries("/sys/fs/btrfs").map(|it| it.join("devices"));
                for device in all.filter(|it| it.join(&name).exists()).flat_map(entries) {
                    self.device(&device, disks, depth + 1)?;
                }
            }
            _ => self.device(&Path::new("/sys/dev/block").join(device), disks, depth + 1)?,
        }
        Ok(())
    }

    /// `entry` is a block device's in sysfs. A network share has none.
    fn device(&self, entry: &Path, disks: &mut BTreeSet<String>, depth: usize) -> Result<(), Flaw> {
        let Ok(mut entry) = entry.canonicalize() else { return Ok(()) };
        if entry.join("partition").exists() {
            entry.pop();
        }
        let name = entry.file_name().unwrap_or_default().to_string_lossy();
        if MEMORY_DEVICES.iter().any(|it| name.starts_with(it)) {
            return Err(Flaw::InMemory);
        }
        disks.insert(name.into());
        entries(entry.join("slaves")).try_for_each(|it| self.device(&it, disks, depth + 1))?;
        let Ok(backing) = fs::read_to_string(entry.join("loop/backing_file")) else {
            return Ok(());
        };
        // A loop device counts as a disk of its own, since snapshots of files may leave its file out.
        let (backing, beneath) = (backing.trim_end_matches('\n'), &mut BTreeSet::new());
        let traced = match fs::metadata(backing) {
            Ok(it) if it.file_type().is_block_device() => {
                let entry = format!("/sys/dev/block/{}:{}", major(it.rdev()), minor(it.rdev()));
                self.device(entry.as_ref(), beneath, depth + 1)
            }
            _ if backing.starts_with("/memfd:") => Err(Flaw::InMemory),
            _ => self.file(backing.as_ref(), beneath, depth + 1),
        };
        if traced == Err(Flaw::InMemory) { traced } else { Ok(()) }
    }
}

fn entries(dir: impl AsRef<Path>) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path())
}

/// The kernel's name for the device at `path`. A service may have a /dev of its own, which lacks it.
fn nearest_name(path: &str) -> PathBuf {
    let path = fs::canonicalize(path).unwrap_or_else(|_| path.into());
    path.file_name().unwrap_or_default().into()
}

/// A line of /proc/self/mountinfo: see proc_pid_mountinfo(5).
pub(super) struct Mount {
    pub id: u64,
    /// The file system's major and minor number.
    pub device: String,
    /// The folder of that file system that is mounted, and where.
    pub root: PathBuf,
    pub place: PathBuf,
    kind: String,
    source: String,
    options: String,
}

impl Mount {
    pub fn all() -> Vec<Self> {
        let table = fs::read("/proc/self/mountinfo").unwrap_or_default();
        String::from_utf8_lossy(&table).lines().filter_map(Self::parse).collect()
    }

    pub fn parse(line: &str) -> Option<Self> {
        let fields =
            |part: &str| Vec::from_iter(part.split(' ').map(|it| it.replace(r"\040", " ")));
        let (mount, file_system) = line.split_once(" - ")?;
        let [id, _, device, root, place, ..] = &fields(mount)[..] else { return None };
        let [kind, source, options] = fields(file_system).try_into().ok()?;
        Some(Self {
            id: id.parse().ok()?,
            device: device.clone(),
            root: root.into(),
            place: place.into(),
            kind,
            source,
            options,
        })
    }

    /// The number of the one that holds `path`.
    pub fn id_of(path: &Path) -> Option<u64> {
        Some(statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?.stx_mnt_id)
    }

    fn of<'a>(path: &Path, all: &'a [Self]) -> Option<&'a Self> {
        let id = Self::id_of(path)?;
        all.iter().find(|it| it.id == id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Real volumes are tried in the tests of the `septet` command.
    #[test]
    fn a_file_system_is_judged_by_its_kind_and_a_pool_is_one_disk() {
        let id = Mount::of("/".as_ref(), &Mount::all()).unwrap().id;
        let trace = |file_system: &str| {
            let mounts =
                &[Mount::parse(&format!("{id} 1 0:99 / / rw - {file_system} rw")).unwrap()];
            let mut disks = BTreeSet::new();
            Tracer(mounts).file("/".as_ref(), &mut disks, 0).map(|()| disks)
        };
        for memory in ["tmpfs none", "ramfs none", "devtmpfs udev", "rootfs none"] {
            assert_eq!(trace(memory), Err(Flaw::InMemory));
        }
        for overlay in ["overlay none", "fuse.bindfs /srv", "fuse bindfs", "ecryptfs /srv"] {
            assert_eq!(trace(overlay), Err(Flaw::OnOverlay));
        }
        assert!(trace("zfs tank/a/b").unwrap().contains("pool tank"));
        assert!(trace("nfs4 host:/share").is_ok());
    }

    /// The folders are laid out as in sysfs.
    #[test]
    fn a_mapped_device_is_traced_through_a_partition_to_its_disk() {
        let sys = tempfile::tempdir().unwrap();
        let trace = |mapped: &str, disk: &str| {
            let [mapped, partition] = [mapped, &format!("{disk}/p1")].map(|it| sys.path().join(it));
            fs::create_dir_all(partition.join("partition")).unwrap();
            fs::create_dir_all(mapped.join("slaves")).unwrap();
            std::os::unix::fs::symlink(partition, mapped.join("slaves/p1")).unwrap();
            let mut disks = BTreeSet::new();
            Tracer(&[]).device(&mapped, &mut disks, 0).map(|()| disks)
        };
        assert_eq!(trace("dm-0", "sda"), Ok(["dm-0".into(), "sda".into()].into()));
        assert_eq!(trace("dm-1", "zram0"), Err(Flaw::InMemory));
    }
}
