//! Runs the commands of docs/deploy.md as they stand. Each machine is a network and a mount
//! namespace, and all of them end with the test's own namespace of processes.

use crate::{
    deploy::ZONE,
    harness::{Machine, dig, repository, shell, wait_for, wait_for_answer},
};
use std::{
    env, fs,
    os::unix::{fs::MetadataExt, net::UnixDatagram},
    path::Path,
    process::{Child, Command},
    thread,
    time::Duration,
};

/// The user id that services get. It is set inside the namespaces only.
const SERVICE_UID: &str = "SERVICE_UID";
/// The path of the Debian package, likewise.
const PACKAGE: &str = "PACKAGE";
/// What the guide says to send.
const PUBLIC: &str = "card-*.json K*.key *.operator genesis.json founding.tar cluster.json";
const NET_BIND_SERVICE_ONLY: &str = "CapEff:\t0000000000000400";

struct Host {
    role: &'static str,
    name: &'static str,
    number: u8,
    home: Machine,
    namespaces: Child,
    systemd: UnixDatagram,
}

impl Host {
    fn boot(role: &'static str, name: &'static str, number: u8, package: &str) -> Self {
        let home = Machine::new();
        let systemd = UnixDatagram::bind(home.path("notify")).unwrap();
        systemd.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        let septet = env!("CARGO_BIN_EXE_septet");
        let stand_ins = repository().join("crates/septet/tests/stand-ins");
        home.shell(&format!(
            "chmod 755 . && chmod 777 notify && ln -s {package} . && cp -r {} bin
             (cat {septet}; echo a new release) > septet-new",
            stand_ins.display()
        ));
        let empty = "mkdir etc; cp /etc/passwd /etc/ld.so.cache etc
            mount --bind etc /etc; mount -t tmpfs none /var/lib; mount -t tmpfs none /usr/local
            mkdir /var/lib/septet-witness; mount -t tmpfs none /var/lib/septet-witness
            mkdir /usr/local/bin; ip link set lo up; touch booted; exec sleep infinity";
        let mut unshare = Command::new("unshare");
        unshare.args(["--net", "--mount", "sh", "-ec", empty]).current_dir(home.path(""));
        let host = Self { role, name, number, namespaces: unshare.spawn().unwrap(), home, systemd };
        wait_for("a machine to boot", || host.home.path("booted").exists().then_some(()));
        shell(&format!(
            "ip link add v{number} master lan up type veth peer name eth0 netns {}",
            host.namespaces.id()
        ));
        host.run("ip address add $HOST/24 dev eth0; ip link set eth0 up");
        if !["site", "resolver"].contains(&role) {
            host.run(&format!("ln -s {septet} /usr/local/bin/"));
        }
        host
    }

    fn address(&self) -> String {
        format!("192.0.2.{}", self.number)
    }

    fn run(&self, script: &str) -> String {
        self.home.write("script", script);
        let (home, pid) = (self.home.path("").display().to_string(), self.namespaces.id());
        shell(&format!(
            "SEPTET_ALLOW_TMPFS=1 N={} HOST={} NAME={} PATH={home}bin:/usr/local/bin:/usr/bin:/usr/sbin \
             nsenter -t {pid} --net --mount timeout 120 bash -ec 'cd {home}; . ./script'",
            self.number,
            self.address(),
            self.name
        ))
    }

    fn wait_until_notified(&self) {
        let mut message = [0; 256];
        let heard = self.systemd.recv(&mut message);
        assert!(
            heard.is_ok() && message.starts_with(b"READY=1\n"),
            "{}",
            self.home.read("journal")
        );
    }
}

fn run_again_in_namespaces() {
    let is_root = fs::metadata("/proc/self").unwrap().uid() == 0;
    let (uid, user) = if is_root { (953, "") } else { (0, "--map-root-user") };
    let builder = Machine::new();
    let package = build_package(&builder);
    let printed = shell(&format!(
        "{SERVICE_UID}={uid} {PACKAGE}={package} exec setpriv --pdeathsig KILL \
         unshare {user} --net --pid --mount-proc --kill-child {} --exact {}",
        env::current_exe().unwrap().display(),
        thread::current().name().unwrap()
    ));
    assert!(printed.contains("1 passed"), "{printed}");
}

/// Runs each block of the guide on every machine of the role that it names.
fn follow_guide(hosts: &[Host]) {
    let (guide, post) = (fs::read_to_string(repository().join("docs/deploy.md")), Machine::new());
    let post_path = post.path("").display().to_string();
    let founder = &hosts.iter().find(|host| host.role == "founder").unwrap().home;
    founder.write("quill.zone", ZONE);
    founder.write("owners.txt", "pine.quill. acme\n");
    // What people tell each other in words.
    let (mut keys, mut endorsements) = (Vec::new(), String::new());
    for block in guide.unwrap().split("```sh ").skip(1) {
        let (role, script) = block.split("```").next().unwrap().split_once('\n').unwrap();
        assert!(hosts.iter().any(|host| host.role == role), "nobody is a {role}");
        for host in hosts.iter().filter(|host| host.role == role) {
            host.home.shell(&format!("cp -r {post_path}. ."));
            host.home.write("endorsements.txt", &endorsements);
            let printed = host.run(&match role {
                // One machine stands in for those of all seven.
                "administrator" => format!("for N in 1 2 3 4 5 6 7; do {script} done"),
                "site" => format!(
                    "KEY={}; {script} cp /var/lib/septet/card.json card-$N.json",
                    keys[usize::from(host.number) - 1]
                ),
                _ => script.into(),
            });
            let said = printed.lines().filter_map(|line| line.strip_prefix("public key:"));
            keys.extend(said.map(|key| key.trim().to_owned()));
            if script.contains("operator endorse") {
                endorsements += &printed;
            }
            if script.contains("systemctl") || script.contains("--start") {
                host.wait_until_notified();
            }
            host.home.shell(&format!("cp {PUBLIC} {post_path} || true"));
        }
    }
}

/// Packs the programs under test, and returns the package's path.
fn build_package(builder: &Machine) -> String {
    let programs = Path::new(env!("CARGO_BIN_EXE_septet")).parent().unwrap().display();
    let script = repository().join("packaging/build-deb");
    let command = format!("DPKG_DEB_COMPRESSOR_TYPE=none {} {programs} .", script.display());
    builder.shell(&command).trim().into()
}

#[test]
fn an_upgrade_of_the_package_leaves_a_sites_folder_as_it_is() {
    let machine = Machine::new();
    let script = std::fs::read_to_string(repository().join("packaging/debian/postinst")).unwrap();
    let stand_ins = "id() { echo 1; }; systemctl() { :; }; install() { echo \"$@\"; }\n";
    machine.write("postinst", &(stand_ins.to_owned() + &script.replace("/var/lib/", "./")));
    let made = machine.shell("mkdir septet; touch septet/site.toml; sh postinst configure 0.1.0");
    assert_eq!(made, "-d -o septet -g 1 -m 700 ./septet-mirror\n");
}

#[test]
fn the_package_has_the_units_alerts_manuals_completions_and_licences() {
    let machine = Machine::new();
    machine.shell(&format!(
        "dpkg-deb --raw-extract {} .; gunzip -r usr/share/man",
        build_package(&machine)
    ));
    for (path, text) in [
        ("DEBIAN/control", "libc6"),
        ("etc/needrestart/conf.d/septet.conf", "override_rc"),
        ("usr/lib/systemd/system/septet-mirror.service", "ExecStart=septet mirror run"),
        ("usr/share/septet/alerts.yml", "SeptetSiteNotRecovered"),
        ("usr/share/man/man1/septet-site-join.1", "founding.tar"),
        ("usr/share/bash-completion/completions/septet", "--bundle"),
        ("usr/share/man/man1/septet-lab-demo.1", "Unbound"),
        ("usr/share/doc/septet/journal/README.md", "decision"),
        ("usr/share/doc/septet/copyright", "curve25519-dalek"),
    ] {
        assert!(machine.read(path).contains(text), "{path}");
    }
    assert!(machine.shell("usr/bin/septet-lab --help").contains("bench"));
}

#[test]
fn seven_empty_machines_come_to_a_ds_record_and_are_upgraded() {
    if env::var_os(SERVICE_UID).is_none() {
        return run_again_in_namespaces();
    }
    shell("ip link add lan up type bridge; ip address add 192.0.2.254/24 dev lan");
    let people = [("operator", "ann"), ("operator", "bo"), ("operator", "cy")];
    let people = people.into_iter().chain([("administrator", "")]);
    let others = [("registrar", "acme"), ("founder", "ann"), ("resolver", "isp")];
    let roles = [("site", "nic"); 7].into_iter().chain(people).chain(others);
    let package = env::var(PACKAGE).unwrap();
    let hosts: Vec<_> =
        roles.zip(1..).map(|((role, name), n)| Host::boot(role, name, n, &package)).collect();
    follow_guide(&hosts);

    let [sites @ .., _, _, _, _, _, founder, resolver] = &hosts[..] else { unreachable!() };
    let ds = founder.home.read("quill.ds");
    let digest = ds.split_whitespace().last().unwrap().to_uppercase();
    for site in sites {
        assert!(dig(&site.address(), 53, "+nosplit quill. CDS").contains(&digest), "{ds}");
        wait_for_answer(&site.address(), 53, "acme.quill. NS", "ns.example.net.");
        let replica = "/proc/$(cat /var/lib/septet/replica.pid)";
        let about = site.run(&format!("cmp {replica}/exe septet-new; cat {replica}/status"));
        let uid = format!("Uid:\t{}\t", env::var(SERVICE_UID).unwrap());
        assert!(about.contains(&uid) && about.contains(NET_BIND_SERVICE_ONLY), "{about}");
    }
    assert!(resolver.run("dig @127.0.0.7 acme.quill. NS").contains("ns.example.net."));

    // Advice in messages and in the manual gives these commands without --dir.
    let checked = sites[0].run("septet site confirm-disk 1; septet site check 2>&1");
    let is_run_by_root = env::var(SERVICE_UID).unwrap() == "0";
    assert_eq!(checked.contains("other than root"), is_run_by_root, "{checked}");
    let refused = founder.run("septet export --cluster cluster.json 2>&1 || true");
    assert!(refused.contains("export_to"), "{refused}");
}

#[test]
fn systemd_accepts_the_units() {
    let machine = Machine::new();
    for unit in ["septet.service", "septet-guard.service", "septet-mirror.service"] {
        let text = fs::read_to_string(repository().join("deploy").join(unit)).unwrap();
        let here = |line: &str| match line.starts_with("Exec") {
            true => line.replacen("septet", env!("CARGO_BIN_EXE_septet"), 1),
            false => line.into(),
        };
        machine.write(unit, &String::from_iter(text.split_inclusive('\n').map(here)));
        let complaints = machine.shell(&format!("systemd-analyze verify ./{unit} 2>&1"));
        assert!(!complaints.contains(unit), "{complaints}");
    }
}
