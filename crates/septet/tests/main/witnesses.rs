//! Where a witness may lie, and what becomes of those that earlier releases have stored.

use crate::{
    deploy::{join_beyond_loopback, run_far_site_until_founded},
    harness::{Machine, Ports, repository, wait_for},
};
use septet_ledger::Watermark;
use septet_testing::{is_in_own_network, needs};
use septet_warden::{Config, Folder, witness::WitnessFile};
use std::fs;

const GIVE_WITNESS: &str = r#"sed -i 's|^no_witness.*|witness = "../../w"|' c/site-1/site.toml"#;

/// Runs the shell's `mounts` in a mount namespace, and gives what `site init` then says of a site in
/// `disk/site` whose witness is `w`.
fn init_after(unshare: &str, mounts: &str, options: &str) -> String {
    let machine = Machine::new();
    machine.succeed("operator keygen dee --administrator");
    let image = "image() { truncate -s 128M $2; mkfs.$1 -q $2 >&2; mount -o loop$4 $2 $3; }";
    machine.write(
        "mount.sh",
        &format!("PATH=$PATH:/usr/sbin; {image}; mkdir disk w; {mounts}; exec \"$@\""),
    );
    let init = "site init 1 --dir disk/site --host 192.0.2.1 --administrator dee.administrator";
    let mut init = machine.spawn_under(
        &format!("{unshare} sh -e mount.sh"),
        &format!("{init} --witness w {options}"),
    );
    if init.wait().success() { "accepted".into() } else { init.stderr() }
}

/// The kind of file system that holds the tests' folders.
fn scratch_kind() -> String {
    Machine::new().shell("findmnt -no FSTYPE -T . | tail -1").trim().into()
}

#[test]
fn a_site_is_not_made_with_a_witness_in_memory_on_an_overlay_or_beside_its_folder() {
    // A site's own folder in memory is refused first.
    let is_in_memory = scratch_kind() == "tmpfs";
    let overlay = "mkdir m; mount -t tmpfs none m; mkdir m/l m/u m/x
        mount -t overlay -o lowerdir=m/l,upperdir=m/u,workdir=m/x none w";
    for (mounts, why) in [
        ("mount -t tmpfs none w", "w lies in memory"),
        ("mount -t ramfs none w", "w lies in memory"),
        ("mkdir m; mount -t tmpfs none m; mkdir m/n; mount --bind m/n w", "w lies in memory"),
        ("rmdir w; ln -s /dev/shm w", "w lies in memory"),
        (overlay, "w lies on an overlay"),
        ("mkdir disk/n; mount --bind disk/n w", "own file systems"),
        ("rmdir w", "own file systems"),
    ] {
        let said = init_after("unshare --map-root-user --mount", mounts, "--never-paused");
        assert!(
            said.contains(if is_in_memory { "lies in memory" } else { why }),
            "{mounts}: {said}"
        );
    }
}

/// Loop devices stand for disks.
#[test]
fn nor_with_one_that_its_disk_or_memory_holds_or_that_a_restored_kernel_would_misread() {
    let has_tools = "PATH=$PATH:/usr/sbin; command -v mkfs.btrfs && test -w /dev/loop-control";
    let may_mount = Machine::new().shell(&format!("({has_tools}) >/dev/null && echo yes || true"));
    if !needs("root, btrfs-progs and loop devices", !may_mount.is_empty())
        || !needs("a TMPDIR on ext4 or XFS", ["ext4", "xfs"].contains(&scratch_kind().as_str()))
    {
        return;
    }
    let subvolume = "image btrfs a disk; btrfs -q subvolume create disk/sub";
    let on_ext4 = |mounts: &str| format!("image ext4 a disk; {mounts}");
    for (mounts, options, why) in [
        (on_ext4("image ext4 b w"), "", "accepted"),
        (on_ext4("image btrfs b w"), "--never-paused", "accepted"),
        (on_ext4("image btrfs b w"), "", "lies on btrfs"),
        (on_ext4("mkdir m; mount -t tmpfs none m; image ext4 m/b w"), "", "w lies in memory"),
        (on_ext4("image ext4 b w ,data=journal"), "", "without direct I/O"),
        (format!("{subvolume}; rmdir w; ln -s disk/sub w"), "--never-paused", "own disk"),
        (format!("{subvolume}; mount --bind disk/sub w"), "--never-paused", "own disk"),
    ] {
        let said = init_after("unshare --mount", &mounts, options);
        assert!(said.contains(why), "{mounts} {options}: {said}");
    }
}

/// Bug 2115. A replacement on another machine has such a genesis file too.
#[test]
fn a_site_that_is_founded_on_loopback_may_have_its_witness_in_memory_only_while_it_listens_there() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut up = machine.up(&format!("--dir c --sites 4 --port {} --refresh off", ports.base));
    up.stop(nix::sys::signal::SIGTERM);
    machine.shell(&format!(
        "mv c/witnesses/* {0}; rmdir c/witnesses; ln -s {0} c/witnesses
         sed -i 's/^peer_listen.*/peer_listen = \"0.0.0.0\"/' c/site-1/site.toml",
        memory.path().display()
    ));
    machine.succeed("site check --dir c/site-2");
    machine.fail("site check --dir c/site-1", "lies in memory");
}

/// Sites 1 to 3 are just a quorum. They listen on loopback, but site 4 does not, so they are no trial.
#[test]
fn a_site_that_has_its_witness_in_memory_fails_its_check_and_reports_that_and_votes() {
    // Such a site only stands in if its own folder is in memory.
    if !needs("a TMPDIR on a disk", scratch_kind() != "tmpfs") || !is_in_own_network() {
        return;
    }
    let (machine, memory) = (Machine::new(), tempfile::tempdir_in("/dev/shm").unwrap());
    let update = join_beyond_loopback(&machine, 5300);
    machine.shell(&format!("ln -s {} w; {GIVE_WITNESS}", memory.path().display()));
    machine.succeed("site check --dir c/site-2");
    machine.fail("site check --dir c/site-1", "lies in memory");
    let _wardens = [1, 2, 3].map(|it| machine.spawn(&format!("site run --dir c/site-{it}")));
    run_far_site_until_founded(&machine);
    wait_for("the problem", || {
        let status = machine.run("status --cluster cluster.json --json", "").stdout;
        (status.contains("witness-unfit") && status.contains("lies in memory")).then_some(())
    });
    let script = "update add new.quill. 60 NS ns.example.\nsend\n";
    assert_eq!(machine.run(&format!("{update} --timeout 60s"), script).code, Some(0));
}

/// Sites 1 to 3 are just a quorum. Site 1 is no trial, and has its folder and its witness on two volumes.
/// So the folder under the witness is on a third file system.
#[test]
fn a_site_takes_the_folder_under_its_witness_for_none_and_votes_again_when_that_is_mounted() {
    if !is_in_own_network() {
        return;
    }
    let machine = Machine::with_env("SEPTET_ALLOW_TMPFS", "1");
    let update = join_beyond_loopback(&machine, 5300);
    machine.shell(GIVE_WITNESS);
    machine.write(
        "mount.sh",
        "mv c/site-1 site; mkdir c/site-1 volume w
        mount -t tmpfs none c/site-1; cp -a site/. c/site-1
        mount -t tmpfs none volume; mount --bind volume w
        exec sleep infinity",
    );
    let namespace =
        machine.spawn_program("unshare --map-root-user --mount sh -e mount.sh".split(' '));
    let name = format!("/proc/{}/comm", namespace.pid());
    wait_for("the mounts", || (machine.read(&name) == "sleep\n").then_some(()));
    let inside = format!("nsenter -t {} -U -m --wd --preserve-credentials", namespace.pid());
    let _peers = [2, 3].map(|it| machine.spawn(&format!("site run --dir c/site-{it}")));
    let run = || machine.spawn_under(&inside, "site run --dir c/site-1");
    let saves = |name: &str, timeout: &str| {
        let script = format!("update add {name}.quill. 60 NS ns.example.\nsend\n");
        machine.run(&format!("{update} --timeout {timeout}"), &script).code == Some(0)
    };
    let mut warden = run();
    run_far_site_until_founded(&machine);
    assert!(saves("first", "60s"));

    machine.shell(&format!("{inside} umount -l w"));
    for _ in ["the running warden", "the next one"] {
        wait_for("the cause", || warden.stderr().contains("is not mounted").then_some(()));
        assert!(!saves("second", "2s"));
        warden.stop(nix::sys::signal::SIGTERM);
        warden = run();
    }
    let mut check = machine.spawn_under(&inside, "site check --dir c/site-1");
    assert!(!check.wait().success() && check.stderr().contains("is not mounted"));
    assert_eq!(machine.shell("ls w"), "");

    machine.shell(&format!("{inside} mount --bind volume w"));
    wait_for("an update to be saved", || saves("third", "2s").then_some(()));

    // A file under the mount point may be as old as the disk, so it must not reach an empty volume.
    warden.stop(nix::sys::signal::SIGTERM);
    machine.shell(&format!("{inside} sh -ec 'umount -l w; cp -a volume/. w'"));
    let warden = run();
    wait_for("the cause", || warden.stderr().contains("is not mounted").then_some(()));
    machine.shell(&format!("{inside} mount -t tmpfs none w"));
    assert!(!saves("fourth", "10s"));
}

/// Bug 2061. Sites 1 to 3 join with witnesses, and those of the first two are then replaced.
#[test]
fn an_image_from_before_the_first_start_founds_nothing_beside_an_empty_witness() {
    if !is_in_own_network() {
        return;
    }
    let machine = Machine::with_env("SEPTET_ALLOW_TMPFS", "1");
    join_beyond_loopback(&machine, 5300);
    machine.shell("mkdir w; mount -t tmpfs none w");
    let files = "--genesis genesis.json --zone quill.zone --owners owners.txt";
    for dir in ["site-1", "site-2", "site-3"] {
        machine.shell(&format!("{}; rm c/{dir}/genesis.json", GIVE_WITNESS.replace("site-1", dir)));
        machine.succeed(&format!("site join --dir c/{dir} {files}"));
    }
    machine.shell("rm w/site-[12]-*");
    let wardens = [1, 2, 3].map(|it| machine.spawn(&format!("site run --dir c/site-{it}")));
    let is_empty = |site| {
        let ask = r"printf 'GET /status HTTP/1.0\r\n\r\n' >&3; timeout 5 cat <&3";
        let script = format!("(exec 3<>/dev/tcp/127.0.7.{site}/5302; {ask}) 2>&1 || true");
        machine.shell(&script).contains("witness-empty")
    };
    for site in [1, 2] {
        wait_for("its objection", || is_empty(site).then_some(()));
        machine.succeed(&format!("site confirm-disk {site} --dir c/site-{site}"));
    }
    run_far_site_until_founded(&machine);
    drop(wardens);
    machine.shell("umount -l w");
}

#[test]
fn a_site_finds_its_witness_without_its_card_or_its_key_and_otherwise_names_the_card() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let mut up = machine.up(&format!("--dir c --sites 4 --port {} --refresh off", ports.base));
    let settings = machine.path("c/site-1/warden/last-good-settings");
    wait_for("its last good settings", || settings.exists().then_some(()));
    up.stop(nix::sys::signal::SIGTERM);
    let path_after = |script: &str| {
        machine.shell(&format!("rm -rf c/copy; cp -a c/site-1 c/copy; cd c/copy; {script}"));
        let folder = Folder::open(machine.path("c/copy")).unwrap();
        let (config, cluster) = (Config::load(&folder).unwrap(), folder.cluster().unwrap());
        WitnessFile::of(&folder, &config, &cluster).map(|it| it.unwrap().path().to_owned())
    };
    let path = path_after("true").unwrap();
    assert!(path.exists());
    for script in [
        "rm card.json",
        "cp ../site-2/card.json .",
        "rm card.json warden/last-good-settings",
        "rm card.json; cp ../site-2/warden/site.key warden",
        "rm warden/site.key warden/last-good-settings",
    ] {
        assert_eq!(path_after(script).unwrap(), path, "{script}");
    }
    let refusal = path_after("rm card.json warden/site.key warden/last-good-settings").unwrap_err();
    assert!(refusal.to_string().contains("card.json"), "{refusal}");
}

fn unpack(commit: &str, members: &str) -> Machine {
    let (machine, archive) = (Machine::new(), format!("fixtures/{commit}/stored.tar.xz"));
    machine.shell(&format!("tar -xf '{}' {members}", repository().join(archive).display()));
    machine
}

/// Has a warden convert the witness of the site in `dir`, which must lose nothing by that. Gives the
/// watermark of the active incarnation. A warden that starts no replica adds nothing to the record.
fn convert(machine: &Machine, dir: &str) -> Watermark {
    let folder = Folder::open(machine.path(dir)).unwrap();
    let (config, cluster) = (Config::load(&folder).unwrap(), folder.cluster().unwrap());
    let file = WitnessFile::of(&folder, &config, &cluster).unwrap().unwrap().in_this_process();
    let stored = file.recall();
    let _warden = machine.spawn(&format!("site run --stopped --dir {dir}"));
    let second = file.path().with_added_extension("slots");
    let has_slots = || fs::metadata(file.path()).unwrap().len() == 32 << 10;
    wait_for("one file", || (has_slots() && !second.exists()).then_some(()));
    assert_eq!(file.recall(), stored, "{dir}");
    let watermark = stored.watermark(folder.incarnation().unwrap()).unwrap();
    assert!(watermark.has_votes() && stored.proven_height(&cluster) > 0, "{dir}");
    watermark.clone()
}

#[test]
fn the_witnesses_of_earlier_releases_open_whole_and_become_one_file_each() {
    for (commit, names) in [("b0f4b3d2", "rolling"), ("304cc859", "killed recovering raised")] {
        let machine = unpack(commit, names);
        for (name, site) in names.split(' ').flat_map(|name| (1..=4).map(move |it| (name, it))) {
            convert(&machine, &format!("{name}/site-{site}"));
        }
    }
}

/// Release 0.2.0 wrote its `.slots` file second. `stopped` is the same cluster, some votes earlier.
#[test]
fn so_do_those_of_a_site_that_was_killed_between_the_writes_of_its_two_files() {
    let machine = unpack("304cc859", "stopped killed");
    machine.shell("cp -a killed between; cp stopped/witnesses/*.slots between/witnesses");
    for site in 1..=4 {
        let [earlier, whole, between] = ["stopped", "killed", "between"]
            .map(|it| convert(&machine, &format!("{it}/site-{site}")));
        assert!(earlier.round < whole.round && earlier.last_vote.records > 0);
        assert_eq!((between.round, between.stored), (whole.round, whole.stored));
    }
}
