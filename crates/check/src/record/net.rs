//! One message out and its reply back, on a socket of its own, so that no reply can be taken for
//! that to a later question. The caller sets the time limit.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio::time::timeout;

const RESEND_AFTER: Duration = Duration::from_secs(1);
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// Longer than any update or answer may take, so that giving up hides no delay.
const DEAD_AFTER: Duration = Duration::from_secs(3);

pub async fn exchange(to: SocketAddr, message: &[u8], tcp: bool) -> io::Result<Vec<u8>> {
    if !tcp {
        let reply = over_udp(to, message).await?;
        let truncated = reply[2] & 2 != 0;
        if !truncated {
            return Ok(reply);
        }
    }
    let mut stream = connect(to).await?;
    stream.write_all(&[&(message.len() as u16).to_be_bytes(), message].concat()).await?;
    let mut reply = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut reply).await?;
    Ok(reply)
}

/// A machine that loses power closes nothing, so the kernel probes the connection. Only the
/// server's kernel need answer. A server that just keeps silent is waited for, and not asked again.
async fn connect(to: SocketAddr) -> io::Result<TcpStream> {
    let socket = if to.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let probes = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
    SockRef::from(&socket).set_tcp_keepalive(&probes)?;
    SockRef::from(&socket).set_tcp_user_timeout(Some(DEAD_AFTER))?;
    socket.connect(to).await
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

#[cfg(test)]
mod tests {
    use socket2::SockFilter;
    use tokio::net::TcpListener;
    use tokio::task::JoinHandle;

    use super::*;

    /// The server's end, once it has read the whole message, and the client that waits on it.
    async fn unanswered() -> (TcpStream, JoinHandle<io::Result<Vec<u8>>>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let client = tokio::spawn(async move { exchange(address, &[0; 12], true).await });
        let (mut server, _) = listener.accept().await.unwrap();
        server.read_exact(&mut [0; 14]).await.unwrap();
        (server, client)
    }

    #[tokio::test]
    async fn a_dead_connection_is_given_up_and_a_silent_server_is_waited_for() {
        const BPF_RETURN: u16 = 6;
        let (mut silent, patient) = unanswered().await;
        // Twice, so that the silence lasts twice as long as it takes to give up.
        for _ in 0..2 {
            let (dead, client) = unanswered().await;
            let drop_all = SockFilter::new(BPF_RETURN, 0, 0, 0);
            SockRef::from(&dead).attach_filter(&[drop_all]).unwrap();
            let ended = timeout(5 * DEAD_AFTER, client).await.expect("the client still waits");
            assert_eq!(ended.unwrap().unwrap_err().kind(), io::ErrorKind::TimedOut);
        }
        silent.write_all(&[0, 1, 7]).await.unwrap();
        assert_eq!(patient.await.unwrap().unwrap(), [7]);
    }
}
