//! The clock of a KVM or VMware host, which Linux shows its guests as a PTP device.
//!
//! Rule: only these two count, because each read of theirs asks the host. Hyper-V's adds a counter
//! that stops with the guest to its last sample, and a network card's may be emulated.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use nix::time::ClockId;

/// As `drivers/ptp/ptp_kvm_common.c` and `ptp_vmw.c` give them.
const NAMES: [&str; 2] = ["KVM virtual PTP", "ptp_vmw"];
/// The package's udev rule makes this link, and the units let only this device through.
const LINK: &str = "ptp_host";

/// A device of such a clock that this process can read, on the machine whose files lie under `root`.
pub fn find(root: &Path) -> Option<PathBuf> {
    let clocks = fs::read_dir(root.join("sys/class/ptp")).ok()?.flatten();
    let mut devices = clocks.flat_map(|clock| {
        let text = |file| fs::read_to_string(clock.path().join(file)).unwrap_or_default();
        let (is_hosts, number) = (NAMES.contains(&text("clock_name").trim()), text("dev"));
        let paths = [LINK.into(), clock.file_name()].map(|it| root.join("dev").join(it));
        paths.into_iter().filter(move |path| is_hosts && has_number(path, number.trim()))
    });
    devices.find(|path| File::open(path).is_ok())
}

fn has_number(path: &Path, number: &str) -> bool {
    use rustix::fs::{major, minor};
    path.metadata().is_ok_and(|it| format!("{}:{}", major(it.rdev()), minor(it.rdev())) == number)
}

/// `FD_TO_CLOCKID` of clock_gettime(2).
pub fn clock_of(device: &File) -> ClockId {
    ClockId::from_raw(!device.as_raw_fd() << 3 | 3)
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// Gives the machine under `root` a PTP clock. The null device stands in for it.
    pub fn add_clock(root: &Path, index: u8, name: &str, device: &str) {
        let about = root.join(format!("sys/class/ptp/ptp{index}"));
        [&about, &root.join("dev")].iter().for_each(|it| fs::create_dir_all(it).unwrap());
        fs::write(about.join("clock_name"), format!("{name}\n")).unwrap();
        fs::write(about.join("dev"), "1:3\n").unwrap();
        std::os::unix::fs::symlink("/dev/null", root.join("dev").join(device)).unwrap();
    }

    #[test]
    fn only_the_clocks_of_kvm_and_vmware_are_found_and_only_under_their_own_number() {
        for (name, device) in [(NAMES[0], "ptp2"), (NAMES[1], LINK)] {
            let root = tempfile::tempdir().unwrap();
            let root = root.path();
            add_clock(root, 0, "hyperv", "ptp0");
            add_clock(root, 1, "ena-ptp-0", "ptp1");
            assert_eq!(find(root), None);
            add_clock(root, 2, name, device);
            assert_eq!(find(root), Some(root.join("dev").join(device)));
            fs::write(root.join("sys/class/ptp/ptp2/dev"), "249:2\n").unwrap();
            assert_eq!(find(root), None);
        }
    }
}
