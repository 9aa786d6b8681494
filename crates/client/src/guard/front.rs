//! The guard's own UDP and TCP service. Each message gets a task, and their number is bounded.

use super::worker::{Worker, failure};
use domain::base::iana::OptRcode;
use futures::{StreamExt, stream};
use septet_zone::answer::{Query, TCP_REPLY_BYTES, Transport};
use std::{io, net, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream, UdpSocket},
    sync::Semaphore,
    time::{sleep, timeout},
};

/// For each worker. A datagram takes one place, and one more for each KiB.
const UDP_PLACES: usize = 8_192;
/// For each worker. Further clients wait in the kernel's queue.
const MAX_CONNECTIONS: usize = 128;
/// Messages of one connection that are worked on at once.
const MAX_PIPELINED: usize = 32;
/// For a whole message to come in, or to go out (RFC 7766 section 6.2.3).
const TCP_IDLE: Duration = Duration::from_secs(10);
/// After the system has run out of something.
const PAUSE: Duration = Duration::from_millis(100);

/// Call it inside the worker's runtime.
pub(super) fn serve(
    worker: Arc<Worker>,
    udp: net::UdpSocket,
    tcp: net::TcpListener,
) -> io::Result<impl Future<Output = ()>> {
    udp.set_nonblocking(true)?;
    tcp.set_nonblocking(true)?;
    let (udp, tcp) = (UdpSocket::from_std(udp)?, TcpListener::from_std(tcp)?);
    Ok(async move {
        worker.connect();
        tokio::spawn(accept(worker.clone(), tcp));
        receive(worker, Arc::new(udp)).await;
    })
}

async fn receive(worker: Arc<Worker>, socket: Arc<UdpSocket>) {
    let (places, mut buffer) = (Arc::new(Semaphore::new(UDP_PLACES)), vec![0; TCP_REPLY_BYTES]);
    loop {
        let Ok((length, from)) = socket.recv_from(&mut buffer).await else {
            sleep(PAUSE).await;
            continue;
        };
        let Ok(place) = places.clone().try_acquire_many_owned(1 + length as u32 / 1024) else {
            if let Some(query) = Query::parse(&buffer[..length]) {
                let _ = socket.try_send_to(&failure(&query, OptRcode::SERVFAIL, None), from);
            }
            continue;
        };
        let (worker, socket, message) = (worker.clone(), socket.clone(), buffer[..length].to_vec());
        tokio::spawn(async move {
            if let Some(reply) = worker.respond(&message, from, Transport::Udp).await {
                let _ = socket.send_to(&reply, from).await;
            }
            drop(place);
        });
    }
}

async fn accept(worker: Arc<Worker>, listener: TcpListener) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(place) = places.clone().acquire_owned().await {
        let Ok((stream, from)) = listener.accept().await else {
            sleep(PAUSE).await;
            continue;
        };
        let worker = worker.clone();
        tokio::spawn(async move {
            // A connection's errors are its client's business.
            let _ = converse(&worker, stream, from).await;
            drop(place);
        });
    }
}

/// Replies go out in any order (RFC 7766 section 6.2.1.1), also after the input has ended.
async fn converse(worker: &Worker, stream: TcpStream, from: net::SocketAddr) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let (reader, mut writer) = stream.into_split();
    let messages = stream::unfold(BufReader::new(reader), |mut reader| async {
        let read = async {
            let mut message = vec![0; reader.read_u16().await?.into()];
            reader.read_exact(&mut message).await.map(|_| message)
        };
        Some((timeout(TCP_IDLE, read).await.ok()?.ok()?, reader))
    });
    let respond =
        |message: Vec<u8>| async move { worker.respond(&message, from, Transport::Tcp).await };
    let mut replies = std::pin::pin!(messages.map(respond).buffer_unordered(MAX_PIPELINED));
    while let Some(reply) = replies.next().await {
        if let Some(reply) = reply {
            let frame = [&(reply.len() as u16).to_be_bytes(), &reply[..]].concat();
            timeout(TCP_IDLE, writer.write_all(&frame)).await??;
        }
    }
    Ok(())
}
