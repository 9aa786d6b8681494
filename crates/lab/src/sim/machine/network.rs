//! Connections between sites. Like TCP's they keep their order, so what a network loses shows as
//! a stall or as a broken connection.

use super::{Host, Time};
use crate::{sim::check::Fingerprint, zone::Dice};
use bytes::{Buf, Bytes, BytesMut};
use commonware_macros::select;
use commonware_runtime as runtime;
use commonware_runtime::{Error, IoBufs};
use commonware_utils::sync::Mutex;
use rand::RngExt;
use septet_follower::runtime::DEAD_CONNECTION;
use septet_ledger::Site;
use std::{
    collections::{BTreeMap, VecDeque},
    net::{IpAddr, SocketAddr},
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::sync::{Notify, mpsc};

const WINDOW_BYTES: usize = 256 << 10;
const PACKET_BYTES: usize = 1_400;
const BACKLOG: usize = 128;

type Ends = (Site, Site);

pub struct Network {
    time: Time,
    state: Mutex<State>,
}

struct State {
    links: BTreeMap<Ends, Link>,
    listeners: BTreeMap<SocketAddr, mpsc::Sender<(SocketAddr, Sink, Stream)>>,
    pipes: Vec<Weak<Pipe>>,
    dice: Dice,
    traffic: Fingerprint,
}

/// One direction between two sites.
#[derive(Clone, Copy, Default)]
pub struct Link {
    /// A message takes between half of this and all of it, or all of it if `is_exact`.
    pub delay: Duration,
    pub is_exact: bool,
    /// The share of packets that are lost. Each comes two round trips late, as after TCP's tail
    /// loss probe (RFC 8985), and holds up all behind it.
    pub loss: f64,
    /// A sender waits while this much is unread, as it would for a socket's buffers. So the link
    /// carries this much in each delay. The default is [`WINDOW_BYTES`].
    pub window_bytes: Option<usize>,
    /// Calls come from a gateway's address, and not from that on the site's card.
    pub has_gateway: bool,
    /// Until then nothing gets through.
    pub cut_until: Duration,
    /// Until then a message takes up to `lag` more.
    pub slow_until: Duration,
    pub lag: Duration,
}

impl Link {
    pub fn is_well(&self, now: Duration) -> bool {
        self.cut_until.max(self.slow_until + self.lag) <= now
    }
}

impl Network {
    pub fn new(time: Time, dice: Dice) -> Self {
        let (links, listeners, pipes, traffic) = Default::default();
        Self { time, state: Mutex::new(State { links, listeners, pipes, dice, traffic }) }
    }

    pub fn host_of(site: Site) -> IpAddr {
        [192, 0, 2, site].into()
    }

    pub fn link<R>(&self, from: Site, to: Site, work: impl FnOnce(&mut Link) -> R) -> R {
        work(self.state.lock().links.entry((from, to)).or_default())
    }

    /// Breaks the connections between two sites, and loses what is on its way.
    pub fn break_between(&self, one: Site, other: Site) {
        let pipes: Vec<_> = self.state.lock().pipes.iter().filter_map(Weak::upgrade).collect();
        for pipe in pipes.iter().filter(|pipe| [(one, other), (other, one)].contains(&pipe.ends)) {
            pipe.update(|flow| *flow = Flow { is_broken: true, ..Flow::default() });
        }
    }

    /// The connections that are open now carry nothing more from one site to the other. New ones work.
    pub fn stall(&self, from: Site, to: Site) {
        let pipes: Vec<_> = self.state.lock().pipes.iter().filter_map(Weak::upgrade).collect();
        for pipe in pipes.iter().filter(|pipe| pipe.ends == (from, to)) {
            pipe.update(|flow| flow.is_stalled = true);
        }
    }

    /// Of all bytes that were sent, and when.
    pub fn fingerprint(&self) -> Fingerprint {
        self.state.lock().traffic
    }

    /// When something that is sent now arrives.
    fn arrival(&self, ends: Ends) -> Duration {
        let (now, State { links, dice, .. }) = (self.time.now(), &mut *self.state.lock());
        let link = *links.entry(ends).or_default();
        let lag = if now < link.slow_until { link.lag } else { Duration::ZERO };
        let least = if link.is_exact { link.delay } else { link.delay / 2 };
        now.max(link.cut_until) + dice.random_range(least..=link.delay + lag)
    }

    /// What lost packets add to the time that so many bytes take.
    fn resending(&self, ends: Ends, bytes: usize) -> Duration {
        let State { links, dice, .. } = &mut *self.state.lock();
        let Link { loss, delay, .. } = *links.entry(ends).or_default();
        let is_lost = loss > 0.0 && (0..=bytes / PACKET_BYTES).any(|_| dice.random_bool(loss));
        if is_lost { 4 * delay } else { Duration::ZERO }
    }

    fn pipe(self: &Arc<Self>, ends: Ends) -> (Sink, Stream) {
        let (flow, for_sender, for_reader) = Default::default();
        let pipe = Arc::new(Pipe { network: self.clone(), ends, flow, for_sender, for_reader });
        let mut state = self.state.lock();
        state.pipes.retain(|pipe| pipe.strong_count() > 0);
        state.pipes.push(Arc::downgrade(&pipe));
        (Sink(pipe.clone()), Stream { pipe, arrived: BytesMut::new() })
    }
}

impl runtime::Network for Host {
    type Listener = Listener;

    async fn bind(&self, address: SocketAddr) -> Result<Listener, Error> {
        let mut state = self.life.machine.network.state.lock();
        if state.listeners.get(&address).is_some_and(|listener| !listener.is_closed()) {
            return Err(Error::BindFailed);
        }
        let (sender, calls) = mpsc::channel(BACKLOG);
        state.listeners.insert(address, sender);
        Ok(Listener { address, calls })
    }

    async fn dial(&self, address: SocketAddr) -> Result<(Sink, Stream), Error> {
        let (network, from) = (&self.life.machine.network, self.life.machine.site);
        let IpAddr::V4(host) = address.ip() else { return Err(Error::ConnectionFailed) };
        let to = host.octets()[3];
        network.time.until(network.arrival((from, to))).await;
        network.time.until(network.arrival((to, from))).await;
        let listener = network.state.lock().listeners.get(&address).cloned();
        let listener = listener.ok_or(Error::ConnectionFailed)?;
        let place = listener.try_reserve().map_err(|_| Error::ConnectionFailed)?;
        let (there, back) = (network.pipe((from, to)), network.pipe((to, from)));
        let has_gateway = network.link(from, to, |link| link.has_gateway);
        let caller = if has_gateway { [198, 51, 100, from].into() } else { Network::host_of(from) };
        place.send(((caller, 0).into(), back.0, there.1));
        Ok((there.0, back.1))
    }
}

impl runtime::Resolver for Host {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        Err(Error::ResolveFailed(host.into()))
    }
}

pub struct Listener {
    address: SocketAddr,
    calls: mpsc::Receiver<(SocketAddr, Sink, Stream)>,
}

impl runtime::Listener for Listener {
    type Sink = Sink;
    type Stream = Stream;

    async fn accept(&mut self) -> Result<(SocketAddr, Sink, Stream), Error> {
        self.calls.recv().await.ok_or(Error::Closed)
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        Ok(self.address)
    }
}

/// One direction of a connection.
struct Pipe {
    network: Arc<Network>,
    ends: Ends,
    flow: Mutex<Flow>,
    for_sender: Notify,
    for_reader: Notify,
}

#[derive(Default)]
struct Flow {
    /// Each with the time when it arrives. No bytes stand for the end.
    segments: VecDeque<(Duration, Option<Bytes>)>,
    bytes: usize,
    /// When the sender learns that nobody reads.
    refused_at: Option<Duration>,
    is_broken: bool,
    is_stalled: bool,
}

impl Pipe {
    fn update<R>(&self, work: impl FnOnce(&mut Flow) -> R) -> R {
        self.for_sender.notify_waiters();
        self.for_reader.notify_waiters();
        work(&mut self.flow.lock())
    }

    fn push(&self, segment: Option<Bytes>) {
        let bytes = segment.as_ref().map_or(0, Bytes::len);
        let arrival = self.network.arrival(self.ends) + self.network.resending(self.ends, bytes);
        let mut flow = self.flow.lock();
        if flow.segments.is_empty() {
            self.for_reader.notify_waiters();
        }
        flow.bytes += bytes;
        flow.segments.push_back((arrival, segment));
    }
}

pub struct Sink(Arc<Pipe>);

impl runtime::Sink for Sink {
    async fn send(&mut self, bufs: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let (pipe, mut bufs) = (&self.0, bufs.into());
        let network = &pipe.network;
        let window_bytes = network.link(pipe.ends.0, pipe.ends.1, |link| link.window_bytes);
        loop {
            let Flow { bytes, refused_at, is_broken, .. } = *pipe.flow.lock();
            match refused_at {
                _ if is_broken => return Err(Error::SendFailed),
                Some(moment) if moment <= network.time.now() => return Err(Error::SendFailed),
                _ if bytes < window_bytes.unwrap_or(WINDOW_BYTES) => break,
                Some(moment) => network.time.until(moment).await,
                None => pipe.for_sender.notified().await,
            }
        }
        let bytes = bufs.copy_to_bytes(bufs.remaining());
        network.state.lock().traffic.add(network.time.now(), &bytes);
        pipe.push(Some(bytes));
        Ok(())
    }
}

impl Drop for Sink {
    fn drop(&mut self) {
        self.0.push(None);
    }
}

pub struct Stream {
    pipe: Arc<Pipe>,
    arrived: BytesMut,
}

impl runtime::Stream for Stream {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        let timeout = self.pipe.network.time.sleep(DEAD_CONNECTION);
        select! {
            bytes = self.read(len) => bytes,
            _ = timeout => Err(Error::Timeout),
        }
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        &self.arrived[..max_len.min(self.arrived.len())]
    }
}

impl Stream {
    async fn read(&mut self, len: usize) -> Result<IoBufs, Error> {
        let (pipe, time) = (&self.pipe, &self.pipe.network.time);
        while self.arrived.len() < len {
            let next = match &*pipe.flow.lock() {
                Flow { is_broken: true, .. } => return Err(Error::RecvFailed),
                Flow { is_stalled: true, .. } => None,
                Flow { segments, .. } => segments.front().cloned(),
            };
            match next {
                None => pipe.for_reader.notified().await,
                Some((arrival, _)) if arrival > time.now() => time.until(arrival).await,
                Some((_, None)) => return Err(Error::RecvFailed),
                Some((_, Some(bytes))) => {
                    self.arrived.extend_from_slice(&bytes);
                    pipe.update(|flow| {
                        flow.segments.pop_front();
                        flow.bytes -= bytes.len();
                    });
                }
            }
        }
        Ok(self.arrived.split_to(len).into())
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let (from, to) = self.pipe.ends;
        let refused_at = self.pipe.network.arrival((to, from));
        self.pipe.update(|flow| flow.refused_at = Some(refused_at));
    }
}
