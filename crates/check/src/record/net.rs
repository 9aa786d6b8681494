//! One message out and its reply back, on a socket of its own, so that no reply can be taken for
//! that to a later question. The caller sets the time limit.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::timeout;

const RESEND_AFTER: Duration = Duration::from_secs(1);

pub async fn exchange(to: SocketAddr, message: &[u8], tcp: bool) -> io::Result<Vec<u8>> {
    if !tcp {
        let reply = over_udp(to, message).await?;
        let truncated = reply[2] & 2 != 0;
        if !truncated {
            return Ok(reply);
        }
    }
    let mut stream = TcpStream::connect(to).await?;
    stream.write_all(&[&(message.len() as u16).to_be_bytes(), message].concat()).await?;
    let mut reply = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut reply).await?;
    Ok(reply)
}

async fn over_udp(to: SocketAddr, message: &[u8]) -> io::Result<Vec<u8>> {
    let any =
        if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind(SocketAddr::new(any, 0)).await?;
    socket.connect(to).await?;
    let mut buffer = vec![0; 2048];
    loop {
        socket.send(message).await?;
        while let Ok(length) = timeout(RESEND_AFTER, socket.recv(&mut buffer)).await {
            let reply = &buffer[..length?];
            // A port is used again, and a replica that wakes up answers its former holder.
            let same_opcode = || reply[2] & 0xf8 == 0x80 | message[2];
            if reply.len() >= 12 && reply[..2] == message[..2] && same_opcode() {
                return Ok(reply.to_vec());
            }
        }
    }
}
