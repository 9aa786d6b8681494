//! One message out and its reply back, on a socket of its own, so that no reply can be taken for
//! that to a later question. The caller sets the time limit.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use nix::errno::Errno;
use socket2::{Domain, Socket, TcpKeepalive, Type};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::timeout;

use super::stamps::{self, Moment};

const RESEND_AFTER: Duration = Duration::from_secs(1);
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// Longer than any update or answer may take, so that giving up hides no delay.
const DEAD_AFTER: Duration = Duration::from_secs(3);

pub struct Exchange {
    pub reply: Vec<u8>,
    /// From just before the first send, or the connect, until the whole reply had reached this
    /// machine. After a truncated reply, the sum for UDP and TCP.
    pub away: Duration,
}

pub async fn exchange(to: SocketAddr, message: &[u8], tcp: bool) -> io::Result<Exchange> {
    if tcp {
        return over_tcp(to, message).await;
    }
    let first = over_udp(to, message).await?;
    let truncated = first.reply[2] & 2 != 0;
    if !truncated {
        return Ok(first);
    }
    let second = over_tcp(to, message).await?;
    Ok(Exchange { away: first.away + second.away, ..second })
}

async fn over_tcp(to: SocketAddr, message: &[u8]) -> io::Result<Exchange> {
    let socket = tcp_socket(to)?;
    let framed = [&(message.len() as u16).to_be_bytes(), message].concat();
    let sent = Moment::now();
    let written = connect_and_write(&socket, to, &framed)?;
    let mut stream = TcpStream::from_std(socket.into())?;
    stream.write_all(&framed[written..]).await?;
    let mut length = [0; 2];
    let length_away = fill(&stream, &mut length, sent).await?;
    let mut reply = vec![0; u16::from_be_bytes(length).into()];
    let away = fill(&stream, &mut reply, sent).await?.max(length_away);
    Ok(Exchange { reply, away })
}

/// Returns how much could be written at once. Over loopback the handshake is usually complete when
/// `connect` returns, and waiting for the runtime to say so would keep the question here. Such a
/// wait cannot be taken off afterwards: the server may have been late with its accept meanwhile.
fn connect_and_write(socket: &Socket, to: SocketAddr, framed: &[u8]) -> io::Result<usize> {
    match socket.connect(&to.into()) {
        Err(error) if error.raw_os_error() != Some(Errno::EINPROGRESS as i32) => return Err(error),
        _ => {}
    }
    match socket.send(framed) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
        written => written,
    }
}

/// Returns how long after `sent` all of it had arrived.
async fn fill(stream: &TcpStream, mut rest: &mut [u8], sent: Moment) -> io::Result<Duration> {
    let mut latest = Duration::ZERO;
    while !rest.is_empty() {
        let read = || stamps::read(stream, rest, sent);
        let (length, away) = stream.async_io(Interest::READABLE, read).await?;
        if length == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        (rest, latest) = (&mut rest[length..], latest.max(away));
    }
    Ok(latest)
}

/// A machine that loses power closes nothing, so the kernel probes the connection. Only the
/// server's kernel need answer. A server that just keeps silent is waited for, and not asked again.
fn tcp_socket(to: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(to), Type::STREAM.nonblocking(), None)?;
    let probes = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
    socket.set_tcp_keepalive(&probes)?;
    socket.set_tcp_user_timeout(Some(DEAD_AFTER))?;
    // A read has the stamp of its last segment, which on a real network may have overtaken a lost one.
    if to.ip().is_loopback() {
        stamps::enable(&socket);
    }
    Ok(socket)
}

async fn over_udp(to: SocketAddr, message: &[u8]) -> io::Result<Exchange> {
    let any =
        if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind(SocketAddr::new(any, 0)).await?;
    socket.connect(to).await?;
    stamps::enable(&socket);
    let mut buffer = vec![0; 2048];
    // A new socket's first send would wait for the runtime, with the question still here.
    socket.writable().await?;
    let sent = Moment::now();
    loop {
        socket.send(message).await?;
        while let Ok(read) = timeout(RESEND_AFTER, receive(&socket, &mut buffer, sent)).await {
            let (length, away) = read?;
            let reply = &buffer[..length];
            // A port is used again, and a replica that wakes up answers its former holder.
            let same_opcode = || reply[2] & 0xf8 == 0x80 | message[2];
            if reply.len() >= 12 && reply[..2] == message[..2] && same_opcode() {
                return Ok(Exchange { reply: reply.to_vec(), away });
            }
        }
    }
}

/// A closed port shows as an error on the socket, with nothing to read.
async fn receive(
    socket: &UdpSocket,
    into: &mut [u8],
    sent: Moment,
) -> io::Result<(usize, Duration)> {
    socket.async_io(Interest::READABLE | Interest::ERROR, || stamps::read(socket, into, sent)).await
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::fd::AsFd;
    use std::thread;
    use std::time::Instant;

    use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
    use socket2::{SockFilter, SockRef};
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;
    use tokio::task::JoinHandle;

    use super::*;

    const BPF_RETURN: u16 = 6;

    /// The server's end, once it has read the whole message, and the client that waits on it.
    async fn unanswered() -> (TcpStream, JoinHandle<io::Result<Exchange>>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let client = tokio::spawn(async move { exchange(address, &[0; 12], true).await });
        let (mut server, _) = listener.accept().await.unwrap();
        server.read_exact(&mut [0; 14]).await.unwrap();
        (server, client)
    }

    #[tokio::test]
    async fn a_dead_connection_is_given_up_and_a_silent_server_is_waited_for() {
        let (mut silent, patient) = unanswered().await;
        // Twice, so that the silence lasts twice as long as it takes to give up.
        for _ in 0..2 {
            let (dead, client) = unanswered().await;
            let drop_all = SockFilter::new(BPF_RETURN, 0, 0, 0);
            SockRef::from(&dead).attach_filter(&[drop_all]).unwrap();
            let ended = timeout(5 * DEAD_AFTER, client).await.expect("the client still waits");
            assert_eq!(ended.unwrap().err().unwrap().kind(), io::ErrorKind::TimedOut);
        }
        silent.write_all(&[0, 1, 7]).await.unwrap();
        assert_eq!(patient.await.unwrap().unwrap().reply, [7]);
    }

    const LATE: Duration = Duration::from_millis(100);
    const WHOLE: u8 = 0x80;
    const TRUNCATED: u8 = 0x82;

    /// A server that is `LATE` with its datagram, with its accept, and with the end of its reply.
    fn late_server(udp_flags: Option<u8>) -> (SocketAddr, thread::JoinHandle<()>) {
        let both = std::iter::repeat_with(|| {
            let tcp = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            Some((std::net::UdpSocket::bind(tcp.local_addr().unwrap()).ok()?, tcp))
        });
        let (udp, tcp) = both.flatten().next().unwrap();
        let address = tcp.local_addr().unwrap();
        let serve = move || {
            if let Some(flags) = udp_flags {
                let (_, client) = udp.recv_from(&mut [0; 12]).unwrap();
                thread::sleep(LATE);
                udp.send_to(&[0, 0, flags, 0, 0, 0, 0, 0, 0, 0, 0, 0], client).unwrap();
            }
            if udp_flags != Some(WHOLE) {
                let mut waiting = [PollFd::new(tcp.as_fd(), PollFlags::POLLIN)];
                poll(&mut waiting, PollTimeout::NONE).unwrap();
                thread::sleep(LATE);
                let (mut stream, _) = tcp.accept().unwrap();
                stream.read_exact(&mut [0; 14]).unwrap();
                stream.write_all(&[0, 2, 7]).unwrap();
                thread::sleep(LATE);
                stream.write_all(&[7]).unwrap();
            }
        };
        (address, thread::spawn(serve))
    }

    /// Asks a late server, with a recorder that stalls whenever it has to wait. Returns the time
    /// away, and the rest.
    async fn timed(udp_flags: Option<u8>, stall: Duration) -> (Duration, Duration) {
        let _stamping = stamps::keep_enabled().unwrap();
        let (address, server) = late_server(udp_flags);
        let began = Instant::now();
        let mut asking = std::pin::pin!(exchange(address, &[0; 12], udp_flags.is_none()));
        let stalling = std::future::poll_fn(|context| {
            let progress = asking.as_mut().poll(context);
            if progress.is_pending() {
                thread::sleep(stall);
            }
            progress
        });
        let away = stalling.await.unwrap().away;
        let rest = began.elapsed() - away;
        server.join().unwrap();
        (away, rest)
    }

    #[tokio::test]
    async fn a_late_server_is_charged_for_every_leg_however_late_the_recorder_is() {
        for (udp_flags, delays) in [(Some(WHOLE), 1), (None, 2), (Some(TRUNCATED), 3)] {
            for stall in [Duration::ZERO, 2 * LATE] {
                let (away, _) = timed(udp_flags, stall).await;
                assert!(away >= delays * LATE, "{udp_flags:?}, {stall:?}: {away:?}");
            }
        }
    }

    #[tokio::test]
    async fn a_recorder_that_sends_and_reads_late_is_not_charged_to_the_server() {
        const STALL: Duration = Duration::from_secs(1);
        // Over UDP it stalls before the send and before the read. Over TCP only the second is known.
        for (udp_flags, least) in [(Some(WHOLE), STALL * 5 / 4), (None, STALL / 4)] {
            let (away, rest) = timed(udp_flags, STALL).await;
            assert!(rest >= least, "{udp_flags:?}: {away:?} away, and {rest:?} here");
        }
    }

    #[tokio::test]
    async fn a_question_over_tcp_does_not_wait_for_the_recorders_next_turn() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        // A busy kernel may put off a handshake, and then the question has to wait.
        for _ in 0..5 {
            let asking = exchange(listener.local_addr().unwrap(), &[0; 12], true);
            let mut asking = std::pin::pin!(asking);
            assert!(futures::poll!(&mut asking).is_pending());
            let (mut server, _) = listener.accept().await.unwrap();
            if let Ok(read) = timeout(10 * LATE, server.read_exact(&mut [0; 14])).await {
                return assert_eq!(read.unwrap(), 14);
            }
        }
        panic!("no question left in the turn of its connect");
    }

    #[tokio::test]
    async fn a_lost_syn_and_a_full_listen_queue_count_in_full() {
        let _stamping = stamps::keep_enabled().unwrap();
        for full_queue in [false, true] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (address, options) = (listener.local_addr().unwrap(), SockRef::from(&listener));
            let mut queued = None;
            if full_queue {
                options.listen(0).unwrap();
                queued = Some(TcpStream::connect(address).await.unwrap());
                poll(&mut [PollFd::new(listener.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE)
                    .unwrap();
            } else {
                options.attach_filter(&[SockFilter::new(BPF_RETURN, 0, 0, 0)]).unwrap();
            }
            let mut asking = std::pin::pin!(exchange(address, &[0; 12], true));
            assert!(futures::poll!(&mut asking).is_pending());
            let began = Instant::now();
            tokio::time::sleep(LATE).await;
            match queued {
                Some(_) => drop(listener.accept().await.unwrap()),
                None => options.detach_filter().unwrap(),
            }
            let serving = async {
                let (mut server, _) = listener.accept().await.unwrap();
                server.read_exact(&mut [0; 14]).await.unwrap();
                let taken = began.elapsed();
                server.write_all(&[0, 1, 7]).await.unwrap();
                taken
            };
            let (exchange, taken) = tokio::join!(asking, serving);
            assert!(exchange.unwrap().away >= taken, "full queue: {full_queue}");
        }
    }

    #[tokio::test]
    async fn a_closed_port_ends_the_exchange_before_any_resend() {
        // Being connected elsewhere, it keeps the port and takes nothing from the recorder.
        let closed = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let address = closed.local_addr().unwrap();
        closed.connect(address).await.unwrap();
        let ended = timeout(RESEND_AFTER, exchange(address, &[0; 12], false)).await.unwrap();
        assert_eq!(ended.err().unwrap().kind(), io::ErrorKind::ConnectionRefused);
    }
}
