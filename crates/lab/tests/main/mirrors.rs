//! Mirrors as real processes. The simulator judges their answers under faults.

use nix::sys::signal::Signal;
use septet_lab::{
    Rcode, Rtype,
    cluster::{Cluster, PATIENCE, Ports, poll, wait_until},
    dns::{self, Reply},
};
use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    thread,
    time::{Duration, Instant},
};

fn ask(mirror: SocketAddr, name: &str) -> Option<Reply> {
    dns::ask(mirror, name, Rtype::NS, Duration::from_secs(1)).ok()
}

fn first_answer(mirror: SocketAddr, name: &str) -> Reply {
    let answer = || ask(mirror, name).filter(|it| it.rcode != Rcode::SERVFAIL);
    poll(PATIENCE, answer).expect("the mirror gives no answer")
}

fn add(cluster: &Cluster, name: &str) {
    cluster.save("r1", &format!("update add {name} 60 NS ns.example.\n"));
}

fn expect_fresh(cluster: &Cluster, mirror: SocketAddr, name: &str) {
    add(cluster, name);
    assert_eq!(first_answer(mirror, name).rcode, Rcode::NOERROR);
}

fn get(port: u16, path: &str) -> String {
    let (mut stream, mut reply) = (TcpStream::connect(("127.0.0.1", port)).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut reply).map(|_| reply).unwrap_or_default()
}

#[test]
fn a_mirror_is_fresh_after_a_pause_a_kill_and_a_recovery_and_serves_in_an_outage() {
    let cluster = Cluster::builder().sites(4).mirrors(1).no_restart().start();
    let [entry, .., last] = &cluster.description().mirrors[..] else { panic!("no mirrors") };
    let (mirror, process) = (entry.dns_address(), cluster.mirror(entry).unwrap());
    expect_fresh(&cluster, mirror, "first.quill.");
    assert!(get(entry.http_port.unwrap(), "/metrics").contains("septet_queries_total"));
    let status = fs::read_to_string(format!("/proc/{}/status", process.pid())).unwrap();
    assert!(status.contains("Seccomp:\t2") && status.contains("NoNewPrivs:\t1"));

    process.signal(Signal::SIGSTOP).unwrap();
    add(&cluster, "paused.quill.");
    process.signal(Signal::SIGCONT).unwrap();
    assert_eq!(first_answer(mirror, "paused.quill.").rcode, Rcode::NOERROR);
    process.signal(Signal::SIGKILL).unwrap();
    expect_fresh(&cluster, mirror, "killed.quill.");
    cluster.recover(1);
    expect_fresh(&cluster, mirror, "recovered.quill.");

    [3, 4].into_iter().for_each(|site| cluster.kill(site));
    wait_until("its answers are marked", || first_answer(mirror, "first.quill.").marked);
    wait_until("it is healthy", || get(entry.http_port.unwrap(), "/healthz").contains(" 200 "));
    assert!(get(last.http_port.unwrap(), "/healthz").contains(" 503 "));
    assert!(ask(last.dns_address(), "first.quill.").is_none_or(|it| it.rcode == Rcode::SERVFAIL));
}

/// With `serve_stale` each site answers by itself.
#[test]
fn mirrors_answer_while_their_sites_stand_in_have_lost_their_keys_or_have_withdrawn() {
    let mut cluster = Cluster::builder().sites(4).mirrors(1).args(["--serve-stale"]).start();
    add(&cluster, "saved.quill.");
    let heights = || cluster.status().into_iter().map(|it| it.map_or(0, |it| it.height));
    let height = heights().max().unwrap();
    wait_until("all have stored that", || heights().all(|it| it > height));
    cluster.wait_until_witnesses_vouch([1]);
    cluster.terminate();
    let command = |words: &str| {
        let mut command = cluster.septet();
        command.current_dir(cluster.dir()).args(words.split(' '));
        septet_warden::tether::tie(&mut command);
        command
    };
    let mut withdraw =
        command("rescue withdraw --lost 3,4 --for-good --dir site-1 --out testimony");
    assert!(withdraw.status().unwrap().success());
    fs::remove_dir_all(cluster.site_dir(2).join("secrets/1")).unwrap();
    fs::write(cluster.site_dir(3).join("warden/data-is-a-volume"), "").unwrap();

    let run =
        |site| [format!("site run --dir site-{site}"), format!("mirror run --dir mirror-{site}-1")];
    let wardens = Vec::from_iter((1..=3).flat_map(run).map(|it| command(&it).spawn().unwrap()));
    for entry in &cluster.description().mirrors[..3] {
        for server in [cluster.dns_address(entry.site), entry.dns_address()] {
            let answer = first_answer(server, "saved.quill.");
            assert!(answer.marked && answer.rcode == Rcode::NOERROR, "{server}");
        }
    }
    assert!(cluster.log(3).contains("no volume is mounted"));
    wardens.into_iter().for_each(|mut it| _ = it.kill().and_then(|()| it.wait()).unwrap());
}

#[test]
fn a_mirror_is_set_up_with_two_commands_and_replaced_each_period() {
    let (cluster, ports) = (Cluster::builder().sites(4).start(), Ports::reserve().unwrap());
    let at = |offset| SocketAddr::from(([127, 0, 0, 1], ports.first() + offset));
    let mirror = |words: String| {
        let mut command = cluster.septet();
        command.current_dir(cluster.dir()).arg("mirror").args(words.split(' '));
        septet_warden::tether::tie(&mut command);
        command
    };
    let (dns, replica, http) = (at(0), at(2), at(1).port());
    let places = format!("--host 127.0.0.1 --listen {dns} --replica {replica} --http-port {http}");
    let made = mirror(format!("init m1 --dir m --genesis genesis.json --site 2 {places}")).output();
    let mut warden = mirror("run --dir m --refresh 2s --quiet".into()).spawn().unwrap();
    wait_until("it refuses", || ask(dns, "quill.").is_some_and(|it| it.rcode == Rcode::SERVFAIL));

    let settings = cluster.site_dir(2).join("site.toml");
    fs::write(&settings, [fs::read(&settings).unwrap(), made.unwrap().stdout].concat()).unwrap();
    cluster.recover(2);
    let pid = || fs::read_to_string(cluster.dir().join("m/mirror.pid")).unwrap();
    for name in ["one.quill.", "two.quill.", "three.quill."] {
        let before = pid();
        wait_until("it is replaced", || pid() != before);
        expect_fresh(&cluster, dns, name);
    }
    let log = fs::read_to_string(cluster.dir().join("m/mirror.log")).unwrap();
    assert!(!log.contains("whole zone") && !log.contains("not caught up"), "{log}");
    assert!(cluster.dir().join("m/roster").exists());
    let mirrors = poll(PATIENCE, || cluster.status().remove(1)).unwrap().mirrors;
    assert!(mirrors[0].name == "m1" && mirrors[0].silent_ms.is_some());
    warden.kill().and_then(|()| warden.wait()).unwrap();
}

/// Bug 1141. The test plays a link on which the zone takes many periods.
#[test]
fn a_mirror_that_is_replaced_during_its_first_fetch_keeps_what_it_has_fetched() {
    let builder = Cluster::builder().zone(&septet_lab::zone::Zone::new(3_000)).sites(4);
    let (cluster, ports) = (builder.args(["--refresh", "off"]).start(), Ports::reserve().unwrap());
    let [dns, http, link, feed] =
        [0, 1, 2, 4].map(|offset| SocketAddr::from(([127, 0, 0, 1], ports.first() + offset)));
    let mirror = |words: String| {
        let mut command = cluster.septet();
        command.current_dir(cluster.dir()).arg("mirror").args(words.split(' '));
        septet_warden::tether::tie(&mut command);
        command
    };
    let places =
        format!("--host 127.0.0.1 --listen {dns} --replica {link} --http-port {}", http.port());
    let made = mirror(format!("init m1 --dir m --genesis genesis.json --site 2 {places}")).output();
    let admission = String::from_utf8(made.unwrap().stdout).unwrap();
    let settings = cluster.site_dir(2).join("site.toml");
    let admission = admission.replace(&link.to_string(), &feed.to_string());
    fs::write(&settings, fs::read_to_string(&settings).unwrap() + &admission).unwrap();
    cluster.recover(2);

    let link = std::net::TcpListener::bind(link).unwrap();
    thread::spawn(move || {
        for mut call in link.incoming().flatten() {
            let Ok(mut onward) = TcpStream::connect(feed) else { continue };
            let (mut from, mut to) = (call.try_clone().unwrap(), onward.try_clone().unwrap());
            thread::spawn(move || {
                let _ended = std::io::copy(&mut from, &mut to);
                to.shutdown(std::net::Shutdown::Both)
            });
            thread::spawn(move || {
                let mut bytes = [0; 10_000];
                while let Ok(count @ 1..) = onward.read(&mut bytes)
                    && call.write_all(&bytes[..count]).is_ok()
                {
                    thread::sleep(Duration::from_micros(10 * count as u64));
                }
                call.shutdown(std::net::Shutdown::Both)
            });
        }
    });
    let mut warden = mirror("run --dir m --refresh 2s --quiet".into()).spawn().unwrap();
    let answer = || ask(dns, "quill.").filter(|it| it.rcode == Rcode::NOERROR);
    assert!(poll(PATIENCE, answer).is_some(), "the mirror never serves");
    let log = fs::read_to_string(cluster.dir().join("m/mirror.log")).unwrap();
    let (before, _) = log.split_once("has fetched its replica's version").unwrap_or((&log, ""));
    assert!(before.matches("has taken over").count() >= 2, "{log}");
    warden.kill().and_then(|()| warden.wait()).unwrap();
}

fn is_reported_as_serving(cluster: &Cluster) -> bool {
    let mirrors = poll(PATIENCE, || cluster.status().remove(0)).unwrap().mirrors;
    mirrors.first().expect("the status has no mirror").silent_ms.is_some_and(|ms| ms < 2_000)
}

#[test]
fn a_transfer_from_a_mirror_outlasts_a_recovery_and_the_mirrors_own_period() {
    let builder = Cluster::builder().zone(&septet_lab::zone::Zone::new(40_000)).sites(4).mirrors(1);
    let mut cluster = builder.args(["--refresh", "10s"]).start();
    let (mirror, dir) =
        (cluster.description().mirrors[0].dns_address(), cluster.dir().join("mirror-1-1"));
    cluster.terminate();
    let allow = "[dns.secondaries]\nallow = [{ from = \"127.0.0.1/32\" }]\n";
    let file = dir.join("mirror.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap() + allow).unwrap();
    cluster.up_again();
    first_answer(mirror, "quill.");
    let pid = || fs::read_to_string(dir.join("mirror.pid")).unwrap();
    let replaced = pid();
    wait_until("a period begins", || pid() != replaced);

    let (mut link, sender) = (TcpStream::connect(mirror).unwrap(), pid());
    link.write_all(b"\0\x17\0\x01\0\0\0\x01\0\0\0\0\0\0\x05quill\0\0\xfc\0\x01").unwrap();
    let mut soas_in_next = || {
        let mut length = [0; 2];
        link.read_exact(&mut length).expect("the transfer is cut off");
        let mut message = vec![0; u16::from_be_bytes(length).into()];
        link.read_exact(&mut message).expect("the transfer is cut off");
        let message = domain::base::Message::from_octets(message).unwrap();
        message.answer().unwrap().filter(|it| it.as_ref().unwrap().rtype() == Rtype::SOA).count()
    };
    let (began, mut soas) = (Instant::now(), soas_in_next());
    while soas < 2 {
        soas += soas_in_next();
        if began.elapsed() < Duration::from_secs(13) {
            thread::sleep(Duration::from_millis(50));
        }
    }
    wait_until("it is replaced afterwards", || pid() != sender);
}

/// Bug 686.
#[test]
fn a_mirror_answers_after_a_recovery_at_which_its_port_was_busy() {
    let cluster = Cluster::builder().sites(4).mirrors(1).args(["--refresh", "off"]).start();
    let mirror = cluster.description().mirrors[0].dns_address();
    expect_fresh(&cluster, mirror, "first.quill.");
    let settings = fs::read_to_string(cluster.dir().join("mirror-1-1/mirror.toml")).unwrap();
    let next = settings.split_once("replica = \"").unwrap().1.split('"').next().unwrap();
    let other_program = std::net::TcpListener::bind(next).unwrap();
    cluster.recover(1);
    drop(other_program);
    add(&cluster, "second.quill.");
    let answer = || ask(mirror, "second.quill.").filter(|it| it.rcode == Rcode::NOERROR);
    assert!(poll(PATIENCE, answer).is_some(), "the mirror stays dark");
}

/// Bug 686.
#[test]
fn mirrors_whose_port_is_taken_stay_in_the_status() {
    let (cluster, ports) =
        (Cluster::builder().sites(4).mirrors(1).start(), Ports::reserve().unwrap());
    wait_until("its mirror serves", || is_reported_as_serving(&cluster));
    let _taken =
        [0, 1].map(|it| std::net::TcpListener::bind(("127.0.0.1", ports.first() + it)).unwrap());
    let file = cluster.site_dir(1).join("site.toml");
    let settings = fs::read_to_string(&file).unwrap();
    let line = settings.lines().find(|it| it.starts_with("listen = ")).unwrap();
    fs::write(file, settings.replace(line, &format!("listen = \"127.0.0.1:{}\"", ports.first())))
        .unwrap();
    cluster.recover(1);
    assert!(!is_reported_as_serving(&cluster));
}

/// Bug 687.
#[test]
fn a_mirror_that_is_replaced_while_its_site_is_down_keeps_its_past() {
    let mut cluster = Cluster::builder().sites(4).mirrors(1).args(["--refresh", "10s"]).start();
    let entry = cluster.description().mirrors[0].clone();
    cluster.terminate();
    let file = cluster.dir().join("mirror-1-1/mirror.toml");
    let allow = "[dns.secondaries]\nallow = [{ from = \"127.0.0.1/32\" }]\n";
    fs::write(&file, fs::read_to_string(&file).unwrap() + allow).unwrap();
    cluster.up_again();
    let mirror = entry.dns_address();
    let serial = || {
        let serial = || dns::ask(mirror, "quill.", Rtype::SOA, PATIENCE).ok()?.serial();
        poll(PATIENCE, serial).unwrap()
    };
    expect_fresh(&cluster, mirror, "first.quill.");
    let first = serial();
    expect_fresh(&cluster, mirror, "second.quill.");
    assert_ne!(serial(), first);

    cluster.stop(1);
    let log = || fs::read_to_string(cluster.dir().join("mirror-1-1/mirror.log")).unwrap();
    wait_until("it refuses", || {
        ask(mirror, "quill.").is_some_and(|it| it.rcode == Rcode::SERVFAIL)
    });
    let before = log().len();
    let is_replaced = || log()[before..].contains("a clean process has taken over").then_some(());
    poll(Duration::from_secs(55), is_replaced).expect("it is not replaced");
    cluster.start(1);
    expect_fresh(&cluster, mirror, "third.quill.");
    let question = format!("@127.0.0.1 -p {} quill. IXFR={first}", mirror.port());
    let transfer = poll(PATIENCE, || {
        let dig = std::process::Command::new("dig").args(question.split(' ')).output().unwrap();
        String::from_utf8(dig.stdout).ok().filter(|it| it.contains("third.quill."))
    });
    assert!(!transfer.unwrap().contains("first.quill."), "it has sent the whole zone");
}

/// Bug 686.
#[test]
fn a_mirrors_warden_a_guard_and_a_withdrawn_site_raise_their_limit_on_files() {
    let (mut cluster, ports) =
        (Cluster::builder().sites(4).mirrors(1).start(), Ports::reserve().unwrap());
    cluster.terminate();
    let start = |words: &str| {
        let mut command = septet_warden::tether::command("prlimit".as_ref());
        command.arg("--nofile=1024:2048").arg(cluster.septet().get_program());
        command.args(words.split(' ')).current_dir(cluster.dir()).spawn().unwrap()
    };
    assert!(
        start("rescue withdraw --lost 3,4 --for-good --dir site-1 --out testimony")
            .wait()
            .unwrap()
            .success()
    );
    let guard = format!(
        "guard --cluster cluster.json --state-dir state --listen 127.0.0.1:{}",
        ports.first()
    );
    let (mirror, own) =
        (cluster.description().mirrors[0].dns_address(), ([127, 0, 0, 1], ports.first()).into());
    let servers = [
        ("mirror run --dir mirror-1-1", mirror),
        (&guard, own),
        ("site run --dir site-1", cluster.dns_address(1)),
    ];
    let limits = servers.map(|(words, address)| {
        let mut process = start(words);
        wait_until("it replies", || {
            dns::ask(address, "example.", Rtype::NS, Duration::from_secs(1)).is_ok()
        });
        let limits = fs::read_to_string(format!("/proc/{}/limits", process.id())).unwrap();
        process.kill().and_then(|()| process.wait()).unwrap();
        limits.split_once("Max open files").unwrap().1.split_whitespace().next().unwrap().to_owned()
    });
    assert_eq!(limits, ["2048"; 3]);
}

/// Passes on each byte after 150 ms.
fn carry(mut from: TcpStream, mut to: TcpStream) {
    let (sender, under_way) = std::sync::mpsc::channel();
    thread::spawn(move || {
        let mut buffer = [0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            _ = sender
                .send((Instant::now() + Duration::from_millis(150), buffer[..length].to_vec()));
        }
    });
    thread::spawn(move || {
        for (due, bytes) in under_way {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            _ = to.write_all(&bytes);
        }
        to.shutdown(std::net::Shutdown::Both)
    });
}

/// Bugs 684 and 688.
#[test]
fn a_candidate_asks_for_its_ticket_only_when_a_far_mirror_has_its_version() {
    let (mut cluster, ports) =
        (Cluster::builder().sites(4).mirrors(1).start(), Ports::reserve().unwrap());
    cluster.terminate();
    let file = cluster.dir().join("mirror-1-1/mirror.toml");
    let settings = fs::read_to_string(&file).unwrap();
    let replica = settings.split_once("replica = \"").unwrap().1.split('"').next().unwrap();
    fs::write(file, settings.replace(replica, &format!("127.0.0.1:{}", ports.first()))).unwrap();
    fs::remove_file(cluster.dir().join("mirror-1-1/mirror.log")).unwrap();
    for offset in [0, 1] {
        let relay = std::net::TcpListener::bind(("127.0.0.1", ports.first() + offset)).unwrap();
        let onward = septet_mirror::feed_address(replica.parse().unwrap(), offset.into());
        thread::spawn(move || {
            for near in relay.incoming().flatten() {
                let Ok(far) = TcpStream::connect(onward) else { continue };
                carry(near.try_clone().unwrap(), far.try_clone().unwrap());
                carry(far, near);
            }
        });
    }
    let start = |words: String| {
        let mut command = cluster.septet();
        septet_warden::tether::tie(&mut command);
        command.current_dir(cluster.dir()).args(words.split(' ')).spawn().unwrap()
    };
    let sites = (1..=4).map(|site| format!("site run --dir site-{site}"));
    let wardens = Vec::from_iter(sites.chain(["mirror run --dir mirror-1-1".into()]).map(start));
    let entry = &cluster.description().mirrors[0];
    expect_fresh(&cluster, entry.dns_address(), "first.quill.");
    assert!(start("site recover 1 --dir site-1".into()).wait().unwrap().success());
    let log = fs::read_to_string(cluster.dir().join("mirror-1-1/mirror.log")).unwrap();
    let time_of = |log: &str, event: &str, nth: usize| {
        let line = log.lines().filter(|it| it.contains(event)).nth(nth)?;
        line.split(' ').find(|word| word.ends_with('Z')).map(String::from)
    };
    let fetched =
        time_of(&log, "has fetched", 1).expect("the mirror lacks the candidate's version");
    assert!(
        fetched < time_of(&cluster.log(1), "ticket logged", 0).unwrap(),
        "it has come too late"
    );
    assert!(!get(entry.http_port.unwrap(), "/status").contains("\"level\""));
    wardens.into_iter().for_each(|mut it| _ = it.kill().and_then(|()| it.wait()).unwrap());
}
