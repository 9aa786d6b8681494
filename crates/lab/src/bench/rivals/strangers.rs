//! Rivals who hold no key. Each process attacks one replica.

use super::{Deeds, FIRST_NAME, Orders};
use crate::bench::client;
use anyhow::{Context, Result};
use septet_client::{Cluster, DEFAULT_LIFETIME, RegistrarKey, script};
use std::{
    collections::VecDeque,
    io,
    net::{SocketAddr, UdpSocket},
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::{io::AsyncWriteExt, net::TcpStream};

const FORGING_CONNECTIONS: usize = 200;
/// Different forgeries. A replica remembers none.
const FORGERIES: u32 = 1_000;
/// Idle connections that are kept open at this end. A replica keeps fewer.
const MAX_IDLE: usize = 10_000;

/// Each forgery names a real registrar, so that only checking its signature shows it up.
pub(super) async fn forge(orders: &Orders, cluster: &Cluster, per_s: u32) -> Result<Deeds> {
    let address = cluster.replicas[orders.number as usize].dns_address();
    let victim = cluster.registrars.first().context("the cluster has no registrar")?;
    let (key, zone) = (RegistrarKey::generate(victim.sig0_name.parse()?), orders.zone());
    let lifetime = DEFAULT_LIFETIME + Duration::from_nanos(orders.span_ns);
    let (mut forgeries, mut frames) = (Vec::new(), Vec::new());
    for name in (0..FORGERIES).map(|k| zone.name(FIRST_NAME + k)) {
        let text = format!("update add {name} 86400 NS ns.forged.example.\nsend\n");
        let update = script::parse(&text, &cluster.origin)?.pop().context("it is empty")?;
        let bytes = update.sign(&key, SystemTime::now(), lifetime).bytes().clone();
        frames.extend((bytes.len() as u16).to_be_bytes().iter().chain(&bytes));
        forgeries.push(bytes);
    }

    let (socket, frames) = (UdpSocket::bind((address.ip(), 0))?, Arc::<[u8]>::from(frames));
    let (clock, mut sent) = (client::await_start()?, 0);
    for _ in 0..FORGING_CONNECTIONS {
        let frames = frames.clone();
        tokio::spawn(async move {
            loop {
                let _ = pour(address, &frames).await;
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        });
    }
    for (due_ns, forgery) in orders.times_ns(per_s.into()).zip(forgeries.iter().cycle()) {
        clock.sleep_until(due_ns);
        sent += u64::from(socket.send_to(forgery, address).is_ok());
    }
    Ok(Deeds { sent, ended_ms: clock.now_ns() / 1_000_000, ..Deeds::default() })
}

async fn pour(address: SocketAddr, frames: &[u8]) -> io::Result<()> {
    let (mut reader, mut writer) = TcpStream::connect(address).await?.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
    loop {
        writer.write_all(frames).await?;
    }
}

pub(super) async fn idle(orders: &Orders, cluster: &Cluster, per_s: u32) -> Result<Deeds> {
    let address = cluster.replicas[orders.number as usize].dns_address();
    let (clock, mut open, mut sent) = (client::await_start()?, VecDeque::new(), 0);
    for due_ns in orders.times_ns(per_s.into()).take_while(|_| clock.now_ns() < orders.span_ns) {
        clock.sleep_until(due_ns);
        if let Ok(stream) = std::net::TcpStream::connect_timeout(&address, Duration::from_secs(1)) {
            open.truncate(MAX_IDLE - 1);
            open.push_front(stream);
            sent += 1;
        }
    }
    Ok(Deeds { sent, ended_ms: clock.now_ns() / 1_000_000, ..Deeds::default() })
}
