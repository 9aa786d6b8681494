//! Tells a physical machine from a virtual one.
//!
//! Rule: a machine is physical only if every sign can be read and says so. A hypervisor that hides its
//! bit in CPUID still shows in the firmware's tables or among the devices.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

/// In lower case, as hypervisors and clouds name themselves in DMI and in clock sources.
#[rustfmt::skip]
const MARKS: [&str; 24] = [
    "qemu", "kvm", "bochs", "seabios", "ovmf", "edk ii", "vmware", "vmw", "virtual", "innotek",
    "xen", "hyperv", "hyper-v", "parallels", "bhyve", "openstack", "ovirt", "nutanix", "amazon",
    "google", "alibaba", "digitalocean", "cloud", "apple",
];
/// The PCI vendors of virtio, QEMU twice, VMware, VirtualBox, Hyper-V, Xen and Parallels.
const VENDORS: [&str; 8] =
    ["0x1af4", "0x1b36", "0x1234", "0x15ad", "0x80ee", "0x1414", "0x5853", "0x1ab8"];

/// For the machine whose files lie under `root`. Only x86 has all the signs.
pub fn is_physical(root: &Path) -> bool {
    let read = |path: &Path| fs::read_to_string(root.join(path)).ok().map(|it| it.to_lowercase());
    let entries = |path: &str| fs::read_dir(root.join(path)).into_iter().flatten().flatten();
    let is_empty = |path: &str| match fs::read_dir(root.join(path)) {
        Ok(mut entries) => entries.next().is_none(),
        Err(error) => error.kind() == ErrorKind::NotFound,
    };
    let cpus = read("proc/cpuinfo".as_ref()).unwrap_or_default();
    let flags = cpus.lines().find(|line| line.starts_with("flags"));
    let names = [
        "sys/class/dmi/id/sys_vendor",
        "sys/class/dmi/id/product_name",
        "sys/class/dmi/id/bios_vendor",
        "sys/devices/system/clocksource/clocksource0/available_clocksource",
    ];
    let is_plain = |name: String| !name.is_empty() && !MARKS.iter().any(|it| name.contains(it));
    let vendors = entries("sys/bus/pci/devices").map(|it| read(&it.path().join("vendor")));
    let vendors = Vec::from_iter(vendors);
    let buses = ["virtio", "vmbus", "xen"].map(|bus| format!("sys/bus/{bus}/devices"));

    flags.is_some_and(|line| line.split_whitespace().all(|flag| flag != "hypervisor"))
        && names.iter().all(|path| read(path.as_ref()).is_some_and(is_plain))
        && !vendors.is_empty()
        && vendors.iter().all(|it| it.as_ref().is_some_and(|it| !VENDORS.contains(&it.trim())))
        && buses.iter().all(|bus| is_empty(bus))
        && is_empty("sys/hypervisor")
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    const SOURCES: &str = "sys/devices/system/clocksource/clocksource0/available_clocksource";
    const PHYSICAL: [(&str, &str); 6] = [
        ("proc/cpuinfo", "processor\t: 0\nflags\t\t: fpu vme tsc\n"),
        ("sys/class/dmi/id/sys_vendor", "Dell Inc.\n"),
        ("sys/class/dmi/id/product_name", "PowerEdge R650\n"),
        ("sys/class/dmi/id/bios_vendor", "Dell Inc.\n"),
        ("sys/bus/pci/devices/0000:00:00.0/vendor", "0x8086\n"),
        (SOURCES, "tsc hpet acpi_pm\n"),
    ];

    /// The files of a physical machine, and then `more`.
    pub fn machine(more: &[(&str, &str)]) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in PHYSICAL.iter().chain(more) {
            fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
            fs::write(root.path().join(path), text).unwrap();
        }
        root
    }

    #[test]
    fn one_sign_of_a_hypervisor_or_one_that_is_missing_is_enough() {
        assert!(is_physical(machine(&[]).path()));
        for sign in [
            ("proc/cpuinfo", "flags\t\t: fpu hypervisor tsc\n"),
            ("proc/cpuinfo", "Features\t: fp asimd\n"),
            ("sys/class/dmi/id/sys_vendor", "QEMU\n"),
            ("sys/class/dmi/id/product_name", "Virtual Machine\n"),
            ("sys/class/dmi/id/bios_vendor", "SeaBIOS\n"),
            ("sys/bus/pci/devices/0000:00:03.0/vendor", "0x15ad\n"),
            ("sys/bus/virtio/devices/virtio0/vendor", ""),
            ("sys/bus/vmbus/devices", "a bus that cannot be listed"),
            ("sys/hypervisor/type", "xen\n"),
            (SOURCES, "tsc kvm-clock\n"),
        ] {
            assert!(!is_physical(machine(&[sign]).path()), "{sign:?}");
        }
        for (path, _) in PHYSICAL {
            let root = machine(&[]);
            fs::remove_file(root.path().join(path)).unwrap();
            assert!(!is_physical(root.path()), "{path}");
        }
    }
}
