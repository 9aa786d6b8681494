//! Telling TLS from plain DNS, which share a port.

use std::io::{self, Cursor};
use std::net::IpAddr;
use std::sync::Arc;

use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until};

use super::Service;
use super::bequest::CutShort;
use super::connection::{self, READ_BYTES};
use crate::Slot;
use crate::hatch::Caller;
use crate::stop::Phase;

/// A handshake record that starts with a ClientHello (RFC 8446 §5.1 and §4). As DNS this would be
/// a request with the response code 1, which nobody sends.
const CLIENT_HELLO: [Option<u8>; 6] = [Some(0x16), Some(3), None, None, None, Some(1)];

/// One record. It is what a client that does not read can make TLS hold.
const TLS_OUTPUT_BYTES: usize = 16 << 10;

pub async fn serve(
    Caller { mut stream, update }: Caller<TcpStream>,
    client: IpAddr,
    service: &Service,
    slot: &Arc<Slot>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let (mut reader, writer) = stream.split();
    // Its predecessor may have spoilt it, so nothing more is read.
    if !update.is_empty() {
        let (end, input) = (tokio::io::empty(), BytesMut::from(&update[..]));
        return connection::serve(end, writer, input, (client, false), service, slot)
            .await
            .map(drop);
    }
    let (mut input, opened) = (BytesMut::with_capacity(READ_BYTES), Instant::now());
    while may_be_tls(&input) && input.len() < CLIENT_HELLO.len() {
        if in_time(service, opened, reader.read_buf(&mut input)).await? == 0 {
            return Ok(());
        }
    }
    if !may_be_tls(&input) {
        let heir = service.hand_back.as_ref();
        let served =
            connection::serve(reader, writer, input, (client, heir.is_some()), service, slot);
        if let Some((CutShort { updates, refusals }, heir)) = served.await?.zip(heir)
            && heir.give(&stream, &updates).is_err()
        {
            stream.write_all(&refusals).await?;
        }
        return Ok(());
    }
    let Some((acceptor, key_given_up)) = service.tls.acceptor() else { return Ok(()) };
    let session = async {
        let from_the_start = tokio::io::join(Cursor::new(input).chain(reader), writer);
        let mut secured = in_time(service, opened, acceptor.accept(from_the_start)).await?;
        secured.get_mut().1.set_buffer_limit(Some(TLS_OUTPUT_BYTES));
        let (reader, writer) = tokio::io::split(secured);
        connection::serve(reader, writer, BytesMut::new(), (client, false), service, slot).await
    };
    tokio::select! {
        biased;
        () = key_given_up => Ok(()),
        ended = session => ended.map(drop),
    }
}

fn may_be_tls(input: &[u8]) -> bool {
    CLIENT_HELLO.iter().zip(input).all(|(wanted, byte)| wanted.is_none_or(|value| value == *byte))
}

/// Until its first message, a connection counts as idle.
async fn in_time<T>(
    service: &Service,
    opened: Instant,
    step: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let mut phases = service.phase.clone();
    let stopping = async {
        let _ = phases.wait_for(|phase| *phase != Phase::Serving).await;
        sleep_until(opened + service.patience(Phase::Draining)).await;
    };
    let idle = sleep_until(opened + service.patience(Phase::Serving));
    tokio::select! {
        biased;
        result = step => return result,
        () = idle => {}
        () = stopping => {}
    }
    Err(io::ErrorKind::TimedOut.into())
}
