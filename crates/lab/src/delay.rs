//! Distance between the sites of a cluster on one machine.
//!
//! Where site *i* would dial `127.0.0.1:port`, it dials `127.0.1.i:port`. A proxy listens there,
//! and so knows both ends of each link. It holds all bytes for the delay, in both directions, on
//! plain threads: a runtime's timers would add up to a millisecond to every hop.

use anyhow::{Context, Result};
use septet_ledger::Site;
use std::{
    io::{self, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

const CHUNK_BYTES: usize = 64 * 1024;
/// In one direction of one link. When they are all under way, the sender waits.
const CHUNKS_IN_FLIGHT: usize = 1024;

/// Where site `from` dials to reach `to` through the proxy.
pub fn detour(from: Site, to: SocketAddr) -> SocketAddr {
    (Ipv4Addr::new(127, 0, 1, from), to.port()).into()
}

/// Carries the connections of site `from` to the address `to`, until this process ends.
pub fn carry(from: Site, to: SocketAddr, delay: Duration) -> Result<()> {
    let address = detour(from, to);
    let listener = TcpListener::bind(address).with_context(|| {
        format!("the delay proxy cannot listen on {address}: try another --port")
    })?;
    thread::spawn(move || {
        for dialer in listener.incoming() {
            // If the far end is down, the dialer sees its connection close, and tries again.
            let _ = dialer.and_then(|dialer| link(dialer, TcpStream::connect(to)?, delay));
        }
    });
    Ok(())
}

fn link(a: TcpStream, b: TcpStream, delay: Duration) -> io::Result<()> {
    a.set_nodelay(true)?;
    b.set_nodelay(true)?;
    relay(a.try_clone()?, b.try_clone()?, delay);
    relay(b, a, delay);
    Ok(())
}

fn relay(mut from: TcpStream, mut to: TcpStream, delay: Duration) {
    let (enter, leave) = mpsc::sync_channel::<(Instant, Vec<u8>)>(CHUNKS_IN_FLIGHT);
    thread::spawn(move || {
        let mut buffer = vec![0; CHUNK_BYTES];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            if enter.send((Instant::now() + delay, buffer[..length].into())).is_err() {
                break;
            }
        }
    });
    thread::spawn(move || {
        for (due, chunk) in leave {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            if to.write_all(&chunk).is_err() {
                break;
            }
        }
        let _ = to.shutdown(Shutdown::Write);
    });
}
