//! How many lookups stock resolvers fail in the first five seconds of an outage under load.
//!
//!     unshare -rn sh -c 'ip link set lo up; outage-lookups LOST SIGNAL UP_ARGUMENTS...'
//!
//! For example `3 SIGKILL --delay-ms 25`. With that signal the lost sites' ports
//! are closed. With `SIGSTOP` they are silent.

use domain::base::Header;
use nix::sys::signal::Signal;
use septet_lab::{
    Rcode, Rtype,
    cluster::Cluster,
    dns,
    outside::{Internet, Resolver},
};
use std::{
    env, fs, io,
    net::{Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket},
    ops::Range,
    sync::Arc,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

const GAP: Duration = Duration::from_millis(20);
const WARM_UP: Range<u32> = 0..150;
const MEASURED: Range<u32> = 150..400;
/// That of the C library's stub resolver.
const TIMEOUT: Duration = Duration::from_secs(5);
/// From a resolver to any site.
const ROUND_TRIP: Duration = Duration::from_millis(20);

static HAS_BEGUN: AtomicBool = AtomicBool::new(false);

/// Asks for the DS of one delegation after another. Gives each code, unless it came too late.
fn look_up(resolver: SocketAddr, numbers: Range<u32>) -> Vec<Option<Rcode>> {
    let ask = move |number| {
        let mut query = Vec::new();
        dns::push_query(&mut query, 1, &format!("d{number}.quill."), Rtype::DS, true);
        Header::for_message_slice_mut(&mut query).set_rd(true);
        Some(Header::for_message_slice(&dns::over_udp(resolver, &query, TIMEOUT).ok()?).rcode())
    };
    let asked = numbers.inspect(|_| thread::sleep(GAP)).map(|it| thread::spawn(move || ask(it)));
    Vec::from_iter(asked).into_iter().map(|it| it.join().expect("it does not panic")).collect()
}

/// Passes the datagrams for `socket` on to `site`, and closes it once `is_closed`.
fn relay(socket: UdpSocket, site: SocketAddr, is_closed: impl Fn() -> bool) {
    let (socket, mut query) = (Arc::new(socket), [0; 1232]);
    while let Ok((length, client)) = socket.recv_from(&mut query)
        && !is_closed()
    {
        let socket = Arc::downgrade(&socket);
        thread::spawn(move || {
            thread::sleep(ROUND_TRIP);
            let reply = dns::over_udp(site, &query[..length], TIMEOUT).ok()?;
            socket.upgrade()?.send_to(&reply, client).ok()
        });
    }
}

/// The same for TCP, to which Knot Resolver turns after two timeouts.
fn relay_calls(listener: TcpListener, site: SocketAddr, is_closed: impl Fn() -> bool) {
    let pass_on = |mut from: &TcpStream, mut to: &TcpStream| {
        _ = io::copy(&mut from, &mut to);
        _ = to.shutdown(Shutdown::Both);
    };
    for client in listener.incoming().flatten().take_while(|_| !is_closed()) {
        thread::spawn(move || {
            thread::sleep(2 * ROUND_TRIP);
            let Ok(server) = TcpStream::connect(site) else { return };
            thread::scope(|scope| {
                scope.spawn(|| pass_on(&client, &server));
                pass_on(&server, &client);
            });
        });
    }
}

fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [lost, signal, for_up @ ..] = &arguments[..] else { anyhow::bail!("see this file's head") };
    let (lost, signal): (u8, Signal) = (lost.parse()?, signal.parse()?);
    let interfaces = fs::read_to_string("/proc/net/dev")?.matches(':').count();
    anyhow::ensure!(interfaces == 1, "run this in a network namespace that has only loopback");

    let server = |n| format!("quill. NS ns{n}.quill.\nns{n}.quill. A 127.0.1.{n}\n");
    let servers = String::from_iter((1..=7).map(server));
    let mut zone =
        format!("$TTL 3600\nquill. SOA ns1.quill. ops. 1 1800 900 604800 900\n{servers}");
    zone.extend((0..MEASURED.end).map(|n| format!("d{n}.quill. NS ns.\n")));
    zone.extend((0..MEASURED.end).step_by(2).map(|n| format!("d{n}.quill. DS 1 15 2 {n:064}\n")));
    let builder = Cluster::builder().zone_text("quill.", &zone).no_restart().lab();
    let cluster = builder.args(["--refresh", "off"]).args(for_up).start();
    for site in cluster.sites() {
        let (public, address) = (format!("127.0.1.{site}:53"), cluster.dns_address(site));
        let (socket, listener) = (UdpSocket::bind(&public)?, TcpListener::bind(&public)?);
        let closes = site <= lost && signal == Signal::SIGKILL;
        let is_closed = move || closes && HAS_BEGUN.load(Relaxed);
        thread::spawn(move || relay(socket, address, is_closed));
        thread::spawn(move || relay_calls(listener, address, is_closed));
    }
    let cds = cluster.query(1, "quill.", Rtype::CDS).answer[0].to_string();
    let internet = Internet::start(&format!("{servers}{}\n", cds.replace("CDS", "DS")));
    let resolvers = Resolver::ALL.map(|program| Resolver::start(program, &internet));
    let all_look_up = |numbers: Range<u32>| {
        let start = |resolver: &Resolver| {
            let (address, numbers) = (resolver.address(), numbers.clone());
            thread::spawn(move || look_up(address, numbers))
        };
        resolvers.each_ref().map(start).map(|it| it.join().expect("it does not panic"))
    };

    let cluster = &cluster;
    let results = thread::scope(|scope| {
        for writer in 0..4 {
            scope.spawn(move || {
                for count in (0..).take_while(|_| !HAS_BEGUN.load(Relaxed)) {
                    cluster.update("r1", &format!("update add w{writer}.quill. 60 NS ns{count}.\nupdate delete w{writer}.quill. NS ns{}.", count - 1));
                }
            });
        }
        // In a younger zone some survivors have no SOA for their denials.
        while cluster.query(1, "quill.", Rtype::SOA).serial() < Some(8) {
            thread::sleep(GAP);
        }
        all_look_up(WARM_UP);
        HAS_BEGUN.store(true, Relaxed);
        let replicas = (1..=lost).filter_map(|site| cluster.replica(site));
        let victims = Vec::from_iter(replicas);
        victims.iter().for_each(|it| _ = it.signal(signal));
        all_look_up(MEASURED)
    });
    for (program, codes) in Resolver::ALL.into_iter().zip(results) {
        let late = codes.iter().filter(|it| it.is_none()).count();
        let failed = codes.iter().flatten().filter(|it| **it != Rcode::NOERROR).count();
        println!("{program}: of {} lookups, {failed} failed and {late} were late", codes.len());
    }
    Ok(())
}
