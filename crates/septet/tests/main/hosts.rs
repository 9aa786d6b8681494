//! Machines that are set up by the commands of docs/deploy.md. Each is a network and a mount
//! namespace, and all of them end with the test's own namespace of processes.

use crate::harness::{Machine, repository, shell, wait_for};
use std::{
    env, fs,
    os::unix::{fs::MetadataExt, net::UnixDatagram},
    path::Path,
    process::{Child, Command},
    thread,
    time::Duration,
};

/// The user id that services get. It is set inside the namespaces only.
pub const SERVICE_UID: &str = "SERVICE_UID";
/// The path of the Debian package, likewise.
const PACKAGE: &str = "PACKAGE";
/// What the guide says to send.
const PUBLIC: &str = "card-*.json K*.key *.operator genesis.json founding.tar cluster.json";

pub struct Host {
    role: &'static str,
    name: &'static str,
    number: u8,
    pub home: Machine,
    namespaces: Child,
    systemd: UnixDatagram,
}

impl Host {
    pub fn boot(role: &'static str, name: &'static str, number: u8) -> Self {
        let (home, package) = (Machine::new(), env::var(PACKAGE).unwrap());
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

    pub fn address(&self) -> String {
        format!("192.0.2.{}", self.number)
    }

    pub fn run(&self, script: &str) -> String {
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

    pub fn wait_until_notified(&self) {
        let mut message = [0; 256];
        let heard = self.systemd.recv(&mut message);
        assert!(
            heard.is_ok() && message.starts_with(b"READY=1\n"),
            "{}",
            self.home.read("journal")
        );
    }
}

pub fn run_again_in_namespaces() {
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

/// So many sites, three operators, the administrators, a registrar, the founder and a resolver.
pub fn boot_all(sites: usize) -> Vec<Host> {
    shell("ip link add lan up type bridge; ip address add 192.0.2.254/24 dev lan");
    let people = [("operator", "ann"), ("operator", "bo"), ("operator", "cy")];
    let people = people.into_iter().chain([("administrator", "")]);
    let others = [("registrar", "acme"), ("founder", "ann"), ("resolver", "isp")];
    let roles = std::iter::repeat_n(("site", "nic"), sites).chain(people).chain(others);
    roles.zip(1..).map(|((role, name), number)| Host::boot(role, name, number)).collect()
}

/// Runs each block of the guide on every machine of the role that it names.
pub fn follow_guide(hosts: &[Host], zone: &str) {
    let (guide, post) = (fs::read_to_string(repository().join("docs/deploy.md")), Machine::new());
    let post_path = post.path("").display().to_string();
    let founder = &hosts.iter().find(|host| host.role == "founder").unwrap().home;
    founder.write("quill.zone", zone);
    founder.write("owners.txt", "pine.quill. acme\n");
    let sites = hosts.iter().filter(|host| host.role == "site").count();
    // What people tell each other in words.
    let (mut keys, mut endorsements) = (Vec::new(), String::new());
    for block in guide.unwrap().split("```sh ").skip(1) {
        let (role, script) = block.split("```").next().unwrap().split_once('\n').unwrap();
        assert!(hosts.iter().any(|host| host.role == role), "nobody is a {role}");
        for host in hosts.iter().filter(|host| host.role == role) {
            host.home.shell(&format!("cp -r {post_path}. ."));
            host.home.write("endorsements.txt", &endorsements);
            let printed = host.run(&match role {
                // One machine stands in for those of all sites.
                "administrator" => format!("for N in $(seq {sites}); do {script} done"),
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
pub fn build_package(builder: &Machine) -> String {
    let programs = Path::new(env!("CARGO_BIN_EXE_septet")).parent().unwrap().display();
    let script = repository().join("packaging/build-deb");
    let command = format!("DPKG_DEB_COMPRESSOR_TYPE=none {} {programs} .", script.display());
    builder.shell(&command).trim().into()
}
