//! Commands that are run on a site's folder by root, at the wrong time, or after a break-in.

use super::*;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::{
    fs::{MetadataExt, PermissionsExt, symlink},
    net::UnixDatagram,
    process::CommandExt,
};

const SERVICE_USER: u32 = 65_534;
const WITHDRAW: &str = "rescue withdraw --dir $DIR --out testimony-$N --for-good --lost 3,4";

fn cluster() -> Cluster {
    Cluster::builder().sites(4).no_restart().args(["--refresh", "off"]).start()
}

/// `path`, and all that lies under it.
fn tree(path: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries.flat_map(|entry| tree(&entry.path())).chain([path.into()]).collect()
}

#[test]
fn what_root_writes_in_a_sites_folder_is_for_the_service_to_read() {
    if !septet_testing::needs("root, to act for another user", nix::unistd::geteuid().is_root()) {
        return;
    }
    let mut cluster = cluster();
    let (shell, site) = (Shell::of(&cluster).with("UMASK", "077"), cluster.site_dir(1));
    cluster.stop(1);
    let hand_over =
        |path: PathBuf| std::os::unix::fs::lchown(path, Some(SERVICE_USER), None).unwrap();
    let new = cluster.dir().join("new");
    fs::create_dir(&new).unwrap();
    fs::set_permissions(cluster.dir(), fs::Permissions::from_mode(0o755)).unwrap();
    tree(&site).into_iter().chain([new.clone()]).for_each(hand_over);
    let assert_handed_over = |folder: &Path| {
        for path in tree(folder) {
            assert_eq!(path.symlink_metadata().unwrap().uid(), SERVICE_USER, "{path:?}");
        }
    };

    let administrator = "administrators/site-1.administrator";
    shell.succeed(&format!(
        "site init 1 --dir new --host 127.0.0.1 --administrator {administrator}"
    ));
    assert_handed_over(&new);
    shell.succeed("site replace --dir site-1");
    cluster.terminate();
    shell.fail("site run --dir site-1", "belongs to user 65534");
    for site in [2, 1] {
        shell.at(site).succeed(WITHDRAW);
    }
    shell
        .at(1)
        .succeed("rescue settle --dir $DIR testimony-1 testimony-2 --honest 1,2 --not-restored 1");
    assert_handed_over(&site);

    // The service starts, tells systemd so, and answers.
    let (socket, program) = (cluster.dir().join("notify"), cluster.dir().join("septet"));
    let systemd = UnixDatagram::bind(&socket).unwrap();
    systemd.set_read_timeout(Some(septet_lab::cluster::PATIENCE)).unwrap();
    hand_over(socket.clone());
    let installed =
        Command::new("install").arg(executable("septet").unwrap()).arg(&program).status();
    assert!(installed.unwrap().success());
    let mut service = Command::new(program);
    service.args(["site", "run", "--dir"]).arg(&site).env("NOTIFY_SOCKET", socket);
    let _service =
        Running(tether::tie(service.uid(SERVICE_USER).gid(SERVICE_USER)).spawn().unwrap());
    let mut message = [0; 128];
    systemd.recv(&mut message).unwrap();
    assert!(message.starts_with(b"READY=1\n"));
    let _fellow = shell.at(2).spawn("site run --dir $DIR");
    wait_until("the withdrawn site answers", || rescue::serves(cluster.dns_address(1)));
}

#[test]
fn a_site_withdraws_only_from_a_cluster_that_cannot_come_back() {
    let mut cluster = cluster();
    let shell = Shell::of(&cluster).at(1);
    cluster.terminate();
    let run = |site| shell.spawn(&format!("site run --dir site-{site} --refresh off"));
    let is_up =
        |site: usize| cluster.status()[site - 1].as_ref().is_some_and(|it| it.serial.is_some());
    let unnamed = WITHDRAW.replace(" --lost 3,4", "");
    shell.fail(&unnamed, "when enough of sites 2, 3, 4 are back");
    shell.fail(&format!("{unnamed} --lost 4"), "when enough of sites 2, 3 are back");
    shell.fail(&format!("{unnamed} --lost 1,4"), "only the other sites");
    shell.fail(&format!("{unnamed} --lost 2,3,4"), "a rescue takes 2 survivors");

    let _third = run(3);
    wait_until("site 3 runs", || is_up(3));
    shell.fail(WITHDRAW, "site 3 is not lost");
    let _second = run(2);
    wait_until("site 2 runs", || is_up(2));
    shell.fail(WITHDRAW, "the cluster is alive");

    let _first = run(1);
    wait_until("an update is saved", || cluster.update("r1", &add("after")).status.success());
}

/// A site gives its status while it starts, which is before it listens on a peer port.
#[test]
fn a_site_that_gives_its_status_is_not_lost() {
    let mut cluster = cluster();
    let shell = Shell::of(&cluster).at(1);
    cluster.terminate();
    let card = &cluster.genesis().sites[2];
    let port = std::net::TcpListener::bind((card.host, card.http_port)).unwrap();
    let starting = septet_ledger::Status { id: 3, ..Default::default() };
    let starting = serde_json::to_string(&starting).unwrap();
    let site = std::thread::spawn(move || {
        let (mut stream, _) = port.accept().unwrap();
        BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
        write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{starting}", starting.len())
    });
    shell.fail(WITHDRAW, "site 3 is not lost");
    site.join().unwrap().unwrap();
    shell.succeed(WITHDRAW);
}

/// docs/runbooks/unfit-sites.md, for more sites than the cluster can replace. They lose their keys
/// with their data, or else they would rejoin by themselves.
#[test]
fn unfit_sites_get_their_own_folders_back_or_else_the_others_withdraw() {
    let mut cluster = cluster();
    let shell = Shell::of(&cluster);
    cluster.terminate();
    let run = |site| shell.spawn(&format!("site run --dir site-{site} --refresh off"));
    let run_with_other_folders = |site, from: Option<&str>, to: &str| {
        for name in ["data", "secrets"] {
            let folder = cluster.site_dir(site).join(name);
            let place = |place: &str| cluster.dir().join(format!("{place}-{name}-{site}"));
            fs::rename(&folder, place(to)).unwrap();
            match from {
                Some(from) => fs::rename(place(from), folder).unwrap(),
                None => fs::create_dir(folder).unwrap(),
            }
        }
        run(site)
    };
    let wait_until_stuck = || {
        wait_until("status says that waiting will not help", || {
            let (_, status) = shell.run("status --state-dir seen --cluster cluster.json");
            status.contains("unfit-sites.md") && status.contains("renew-signatures.md")
        })
    };
    let (first, second) = (run(1), run(2));
    let unfit = [3, 4].map(|site| run_with_other_folders(site, None, "own"));
    wait_until_stuck();
    drop(unfit);
    let mended = [3, 4].map(|site| run_with_other_folders(site, Some("own"), "aside"));
    wait_until("an update is saved", || cluster.update("r1", &add("after")).status.success());
    shell.wait_until_all_serve("cluster.json");

    drop(mended);
    let unfit = [3, 4].map(|site| run_with_other_folders(site, None, "own"));
    wait_until_stuck();
    drop(first);
    shell.at(1).fail(WITHDRAW, "until its warden is stopped");
    drop(unfit);
    // A candidate ends a moment after its warden.
    let cards = cluster.genesis().sites;
    let ports = || cards[2..].iter().flat_map(|card| [0, 1].map(|it| card.transfer_address(it)));
    wait_until("their candidates have ended", || {
        ports().all(|port| std::net::TcpStream::connect(port).is_err())
    });
    shell.at(1).succeed(WITHDRAW);
    drop(second);
    shell.at(2).succeed(WITHDRAW);
}

#[test]
fn what_a_replica_left_cannot_lead_a_withdrawal_to_other_files() {
    let mut cluster = cluster();
    cluster.terminate();
    let (blocks, outside) =
        (cluster.site_dir(1).join("data/1/blocks"), cluster.dir().join("other"));
    fs::rename(&blocks, &outside).unwrap();
    symlink(&outside, &blocks).unwrap();
    let shell = Shell::of(&cluster).at(1);
    shell.fail(WITHDRAW, "has not withdrawn");
    // The journal's reader would cut off what it takes for a torn record.
    let (key_file, links) =
        (cluster.site_dir(1).join("warden/site.key"), cluster.dir().join("links"));
    let key = fs::read(&key_file).unwrap();
    fs::create_dir(&links).unwrap();
    for file in fs::read_dir(&outside).unwrap() {
        fs::hard_link(&key_file, links.join(file.unwrap().file_name())).unwrap();
    }
    assert!(fs::read_dir(&links).unwrap().count() > 0);
    fs::remove_file(&blocks).unwrap();
    symlink(&links, &blocks).unwrap();
    shell.fail(WITHDRAW, "has not withdrawn");
    assert_eq!(fs::read(key_file).unwrap(), key);
    // The same files do no harm where they belong.
    fs::remove_file(&blocks).unwrap();
    fs::rename(outside, blocks).unwrap();
    shell.succeed(WITHDRAW);
}

#[test]
fn no_command_writes_over_a_site_that_has_run_or_over_a_key() {
    let mut cluster = cluster();
    let shell = Shell::of(&cluster);
    shell.fail("cluster-file --genesis genesis.json --out operators/o1.secret", "not overwritten");
    fs::remove_file(cluster.dir().join("operators/o2.secret")).unwrap();
    shell.fail("operator keygen o2 --dir operators", "o2.operator exists");
    cluster.terminate();

    fs::remove_file(cluster.site_dir(1).join("genesis.json")).unwrap();
    shell.fail("site join --dir site-1 --genesis genesis.json --zone any", "has already run");
    shell.fail("rescue join --dir site-1 --genesis genesis.json --estate any", "has already run");
    fs::rename(cluster.dir().join("up.json"), cluster.dir().join("up.unfinished")).unwrap();
    shell.fail("up --dir . --zone none", "holds sites that have run");
}

/// A link to itself plays a file whose inode gives an I/O error.
#[test]
fn no_command_writes_over_a_site_of_which_it_cannot_tell_whether_it_has_run() {
    let mut cluster = cluster();
    let shell = Shell::of(&cluster);
    cluster.terminate();
    let [genesis, key] = ["genesis.json", "zone.key"].map(|it| cluster.site_dir(1).join(it));
    fs::remove_file(genesis).unwrap();
    fs::remove_file(&key).unwrap();
    symlink(&key, &key).unwrap();
    shell.fail("site join --dir site-1 --genesis genesis.json --zone any", "zone.key");
    shell.fail("rescue join --dir site-1 --genesis genesis.json --estate any", "zone.key");
}
