//! Answers NOTIFY (RFC 1996) over UDP and TCP. One only makes this process ask its primary sooner.

use anyhow::{Context, Result};
use domain::base::{
    Header,
    iana::{Opcode, OptRcode, Rtype},
};
use septet_server::tsig::{self, Key};
use septet_zone::{
    Name,
    answer::{Query, Reply, Transport},
};
use std::{io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, UdpSocket},
    sync::Semaphore,
    time::{sleep, timeout},
};

const MAX_MESSAGE_BYTES: usize = 4096;
const MAX_CONNECTIONS: usize = 32;
const TCP_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Listener {
    pub origin: Name,
    pub keys: Vec<Arc<Key>>,
    pub wake: Box<dyn Fn() + Send + Sync>,
}

impl Listener {
    pub async fn start(self, address: SocketAddr) -> Result<()> {
        let bound = tokio::try_join!(UdpSocket::bind(address), TcpListener::bind(address));
        let (udp, tcp) = bound.with_context(|| format!("cannot listen on {address}"))?;
        let this = Arc::new(self);
        tokio::spawn(this.clone().serve_udp(udp));
        tokio::spawn(this.serve_tcp(tcp));
        Ok(())
    }

    async fn serve_udp(self: Arc<Self>, socket: UdpSocket) {
        let mut buffer = vec![0; MAX_MESSAGE_BYTES];
        loop {
            if let Ok((length, peer)) = socket.recv_from(&mut buffer).await
                && let Some(reply) = self.answer(&buffer[..length], peer, Transport::Udp)
            {
                let _may_be_lost = socket.send_to(&reply, peer).await;
            }
        }
    }

    async fn serve_tcp(self: Arc<Self>, listener: TcpListener) {
        let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        while let Ok(place) = places.clone().acquire_owned().await {
            let Ok((stream, peer)) = listener.accept().await else {
                sleep(Duration::from_millis(100)).await;
                continue;
            };
            let this = self.clone();
            tokio::spawn(async move {
                let _ends_either_way = timeout(TCP_TIMEOUT, this.converse(stream, peer)).await;
                drop(place);
            });
        }
    }

    async fn converse(&self, mut stream: TcpStream, peer: SocketAddr) -> io::Result<()> {
        loop {
            let mut message = vec![0; stream.read_u16().await?.into()];
            stream.read_exact(&mut message).await?;
            let Some(reply) = self.answer(&message, peer, Transport::Tcp) else { return Ok(()) };
            stream.write_all(&[&(reply.len() as u16).to_be_bytes(), &reply[..]].concat()).await?;
        }
    }

    fn answer(&self, message: &[u8], peer: SocketAddr, over: Transport) -> Option<Vec<u8>> {
        let query = Query::parse(message)?;
        let signer = match tsig::check(&self.keys, message, &query) {
            Ok(authentic) => authentic.map(|it| it.signer),
            Err(rejected) => return Some(rejected.reply),
        };
        let is_taken = Header::for_message_slice(message).opcode() == Opcode::NOTIFY
            && (query.name(), query.qtype()) == (self.origin.as_slice(), Rtype::SOA)
            && (signer.is_some() || peer.ip().to_canonical().is_loopback());
        let mut bytes = vec![0; MAX_MESSAGE_BYTES];
        let mut reply = Reply::new(&query, over, &mut bytes);
        if is_taken {
            (self.wake)()
        } else {
            reply.fail(OptRcode::REFUSED)
        }
        let length = reply.finish();
        bytes.truncate(length);
        Header::for_message_slice_mut(&mut bytes).set_aa(is_taken);
        Some(match signer {
            Some(signer) => signer.sign_reply(bytes, &query, over),
            None => bytes,
        })
    }
}
