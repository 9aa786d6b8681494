//! The least NTP server that can be the timekeeper of a lab cluster.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    thread,
    time::UNIX_EPOCH,
};

/// From 1900, where NTP begins, to 1970.
const ERA_OFFSET_S: u64 = 2_208_988_800;

/// Serves at `address` for as long as this process runs. Gives the address with its port.
pub fn start(address: SocketAddr) -> io::Result<SocketAddr> {
    let socket = UdpSocket::bind(address)?;
    let (address, mut packet) = (socket.local_addr()?, [0; 48]);
    thread::Builder::new().name("timekeeper".into()).spawn(move || {
        loop {
            if let Ok((48, client)) = socket.recv_from(&mut packet) {
                let _counts_as_lost = socket.send_to(&reply_to(&packet), client);
            }
        }
    })?;
    Ok(address)
}

fn reply_to(request: &[u8; 48]) -> [u8; 48] {
    let date = UNIX_EPOCH.elapsed().unwrap_or_default();
    let fraction = (u64::from(date.subsec_nanos()) << 32) / 1_000_000_000;
    let stamp = ((date.as_secs() + ERA_OFFSET_S) << 32 | fraction).to_be_bytes();
    let mut reply = [0; 48];
    // Version 4, the mode of a server, stratum 10, and a precision of a microsecond.
    reply[..4].copy_from_slice(&[4 << 3 | 4, 10, 0, -20_i8 as u8]);
    reply[24..].copy_from_slice([&request[40..], &stamp, &stamp].concat().as_slice());
    reply
}
