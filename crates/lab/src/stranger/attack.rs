//! The attacker: one process for each site, with 1,000 loopback addresses and no key.

use crate::{dns, hostile::forged_update};
use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use domain::base::iana::Rtype;
use septet_ledger::{Cluster, Genesis, Site};
use septet_zone::{
    answer::Query,
    proof::{Ask, Wants},
};
use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    path::PathBuf,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Instant, sleep, sleep_until},
};

/// The file in the cluster's folder in which the attacker sees a registrar's latest update.
pub const OVERHEARD_FILE: &str = "overheard";
const ADDRESSES: u32 = 1_000;
/// 100 Mbit/s.
const BYTES_PER_S: f64 = 12.5e6;
/// Ethernet, IP and TCP headers. A connection takes three packets besides its data.
const PACKET_BYTES: usize = 66;
/// Messages are repeated to fill about this much for each write.
const WRITE_BYTES: usize = 4 << 10;
const BUSY_GAP: Duration = Duration::from_millis(200);

/// What the attacker does.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Tactic {
    /// Nothing, for comparison
    None,
    /// Connections that send nothing, and are made again when they are closed
    Idle,
    /// Connections that send all but the end of a message of 64 kB
    Slow,
    /// Connections that each send five queries a second, more than an idle guard does
    Busy,
    /// Connections that are reset at once
    Churn,
    /// TLS handshakes that are left once the server has signed
    Handshakes,
    /// Requests for proofs, without pause
    Proofs,
    /// The same under TLS, so that nothing tells the attacker from a thousand guards
    TlsProofs,
    /// Requests for proofs whose replies are never read
    Unread,
    /// Queries that wait for a height that is years away
    FarWaits,
    /// Queries for the SOA, which wait whenever a version is being sealed
    SoaWaits,
    /// Updates in a real registrar's name, with wrong signatures
    ForgedTcp,
    /// The same over UDP
    ForgedUdp,
    /// The same, from ever new source addresses
    SpoofedUdp,
    /// Copies of a registrar's latest update, which is often still undecided
    Replays,
    /// Requests for `/metrics`, without pause
    Http,
    /// Connections to the ports for links and transfers, which send nothing
    PeerPorts,
    /// Each connection follows another of the tactics above, but for spoofing
    Mixed,
}

/// What one attacking process is told.
#[derive(clap::Args)]
pub struct Orders {
    /// The cluster's folder
    pub dir: PathBuf,
    /// The victim
    pub site: Site,
    /// What to do
    pub tactic: Tactic,
    /// How many it makes at a time
    pub connections: u32,
    /// On how many threads
    pub threads: usize,
}

struct Attacker {
    dns: SocketAddr,
    http: SocketAddr,
    peer_ports: Vec<SocketAddr>,
    origin: String,
    forgery: Vec<u8>,
    client_hello: Vec<u8>,
    overheard: Mutex<Vec<u8>>,
    /// When the link will have carried all that was sent, and how many bytes that is.
    link: Mutex<(Instant, usize)>,
}

/// Attacks until standard input is closed, and then prints how many bytes it sent.
pub fn run(Orders { dir, site, tactic, connections, threads }: Orders) -> Result<()> {
    septet_server::make_room_for_files()?;
    let genesis: Genesis = serde_json::from_slice(&fs::read(dir.join("genesis.json"))?)?;
    let card = genesis.sites.get(usize::from(site) - 1).context("there is no such site")?.clone();
    ensure!(card.host.is_loopback(), "only loopback is attacked");
    let description = septet_client::Cluster::load(dir.join("cluster.json"))?;
    let entry = &description.replicas[usize::from(site) - 1];
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let forgery = forged_update(&Cluster::new(genesis)?, now);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let attacker = Arc::new(Attacker {
        dns: entry.dns_address(),
        http: entry.http_address(),
        peer_ports: [0, 1].map(|it| [card.link_address(it), card.transfer_address(it)]).concat(),
        origin: format!("{}.", description.origin),
        client_hello: runtime.block_on(client_hello())?,
        overheard: forgery.clone().into(),
        forgery,
        link: (Instant::now(), 0).into(),
    });
    let mixed = Tactic::value_variants().iter().copied();
    let mixed = mixed.filter(|it| !matches!(it, Tactic::None | Tactic::SpoofedUdp | Tactic::Mixed));
    let tactics = if tactic == Tactic::Mixed { mixed.collect() } else { vec![tactic] };
    for (number, tactic) in (0..connections).zip(tactics.iter().cycle()) {
        runtime.spawn(attacker.clone().pursue(*tactic, number));
    }
    let listener = attacker.clone();
    runtime.spawn(async move {
        loop {
            if let Ok(update) = fs::read(dir.join(OVERHEARD_FILE)) {
                *listener.overheard.lock().expect("nothing panics under it") = update;
            }
            sleep(Duration::from_millis(5)).await;
        }
    });
    runtime.block_on(tokio::io::stdin().read_to_end(&mut Vec::new()))?;
    println!("{}", attacker.link.lock().expect("nothing panics under it").1);
    runtime.shutdown_background();
    Ok(())
}

/// Each is in a /24 of its own, from 127.64.0.0 on.
fn address(number: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(0x7f40_0001 + (number << 8))
}

/// The first message of a guard's handshake. Sending it again costs the attacker no arithmetic.
async fn client_hello() -> Result<Vec<u8>> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    tokio::spawn(septet_server::tls::connect(TcpStream::connect(listener.local_addr()?).await?));
    let mut hello = Vec::with_capacity(WRITE_BYTES);
    listener.accept().await?.0.read_buf(&mut hello).await?;
    Ok(hello)
}

fn framed(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u16).to_be_bytes(), message].concat()
}

impl Attacker {
    /// Waits until the link has room for so many more bytes.
    async fn spend(&self, bytes: usize) {
        const TIMER_SLACK: Duration = Duration::from_millis(5);
        let (now, due) = (Instant::now(), Duration::from_secs_f64(bytes as f64 / BYTES_PER_S));
        let due = {
            let free_at = &mut self.link.lock().expect("nothing panics under it").0;
            *free_at = (now - TIMER_SLACK).max(*free_at) + due;
            *free_at
        };
        if due > now {
            sleep_until(due).await
        } else {
            tokio::task::yield_now().await
        }
        self.link.lock().expect("nothing panics under it").1 += bytes;
    }

    async fn pursue(self: Arc<Self>, tactic: Tactic, number: u32) {
        let from = address(number % ADDRESSES);
        loop {
            let _failure_is_expected = match tactic {
                Tactic::None | Tactic::Mixed => return,
                Tactic::ForgedUdp => self.send_datagrams(from, 16).await,
                Tactic::SpoofedUdp => {
                    let from = Ipv4Addr::from_bits(rand::random_range(0x7f40_0000..0x7fff_0000));
                    self.send_datagrams(from, 4).await
                }
                _ => self.connect_once(tactic, from, number).await,
            };
        }
    }

    async fn send_datagrams(&self, from: Ipv4Addr, count: usize) -> io::Result<()> {
        self.spend(count * (self.forgery.len() + PACKET_BYTES)).await;
        let socket = UdpSocket::bind((from, 0))?;
        (0..count).try_for_each(|_| socket.send_to(&self.forgery, self.dns).map(drop))
    }

    async fn connect_once(&self, tactic: Tactic, from: Ipv4Addr, number: u32) -> io::Result<()> {
        let to = match tactic {
            Tactic::Http => self.http,
            Tactic::PeerPorts => self.peer_ports[(number + number / ADDRESSES) as usize % 4],
            _ => self.dns,
        };
        self.spend(3 * PACKET_BYTES).await;
        let socket = TcpSocket::new_v4()?;
        socket.set_zero_linger()?;
        // Small buffers, or the attacker's own sockets would take gigabytes.
        socket.set_send_buffer_size(2 * WRITE_BYTES as u32)?;
        socket.set_recv_buffer_size(8 * WRITE_BYTES as u32)?;
        socket.bind((from, 0).into())?;
        let stream = socket.connect(to).await?;
        if tactic != Tactic::TlsProofs {
            return self.converse(tactic, stream).await;
        }
        self.spend(self.client_hello.len() + 3 * PACKET_BYTES).await;
        self.converse(tactic, septet_server::tls::connect(stream).await?.0).await
    }

    async fn converse(
        &self,
        tactic: Tactic,
        stream: impl AsyncRead + AsyncWrite,
    ) -> io::Result<()> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let writing = async {
            loop {
                let bytes = self.next_write(tactic);
                if !bytes.is_empty() {
                    self.spend(bytes.len() + bytes.len().div_ceil(1_448) * PACKET_BYTES).await;
                    writer.write_all(&bytes).await?;
                    writer.flush().await?;
                }
                match tactic {
                    Tactic::Churn => return Ok(()),
                    Tactic::Busy => sleep(BUSY_GAP).await,
                    Tactic::Idle | Tactic::Slow | Tactic::Handshakes | Tactic::PeerPorts => {
                        std::future::pending().await
                    }
                    _ => {}
                }
            }
        };
        let reading = async {
            match tactic {
                Tactic::Unread => std::future::pending().await,
                Tactic::Handshakes => reader.read_u8().await.map(drop),
                _ => tokio::io::copy(&mut reader, &mut tokio::io::sink()).await.map(drop),
            }
        };
        tokio::select! {
            ended = writing => ended,
            ended = reading => ended,
        }
    }

    fn next_write(&self, tactic: Tactic) -> Vec<u8> {
        let query = |name: &str, rtype| {
            let mut query = Vec::new();
            dns::push_query(&mut query, 0, name, rtype, true);
            query
        };
        let proof = |min_height| {
            let query = query(&format!("absent.{}", self.origin), Rtype::A);
            let ask = Ask { wants: Wants::ProofAndPauses, min_height };
            framed(&ask.query(0, &Query::parse(&query).expect("it is a query")))
        };
        let repeated = |message: Vec<u8>| message.repeat(WRITE_BYTES.div_ceil(message.len()));
        match tactic {
            Tactic::Slow => vec![0xff; 65_000],
            Tactic::Busy => framed(&query(&self.origin, Rtype::NS)),
            Tactic::Handshakes => self.client_hello.clone(),
            Tactic::Proofs | Tactic::TlsProofs | Tactic::Unread => repeated(proof(0)),
            Tactic::FarWaits => repeated(proof(u64::MAX)),
            Tactic::SoaWaits => repeated(framed(&query(&self.origin, Rtype::SOA))),
            Tactic::ForgedTcp => repeated(framed(&self.forgery)),
            Tactic::Replays => {
                repeated(framed(&self.overheard.lock().expect("nothing panics under it")))
            }
            Tactic::Http => repeated(b"GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n".into()),
            _ => Vec::new(),
        }
    }
}
