//! A server whose updates the test decides, and plain clients for it.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use domain::base::Message;
use domain::base::iana::Rcode;
use domain::base::opt::UnknownOptData;
use futures::future::BoxFuture;
use septet_server::{
    Batches, Exposed, Limits, Options, Prospect, Reply, ReplyTo, Served, Server, Settings, Sockets,
    Updates, Verdict, View, serve_with,
};
use septet_zone::testing::LocalSigner;
use septet_zone::{Name, Snapshot, Validity};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// How long a test waits for what should happen at once.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Submitted {
    pub message: Bytes,
    pub is_in_batch: bool,
    verdict: oneshot::Sender<Verdict>,
}

impl Submitted {
    /// Acknowledges it with as many bytes as a signed verdict has.
    pub fn acknowledge(self) {
        let option = Some((65_302, vec![0; 400].into()));
        let verdict = Verdict { option, ..Verdict::of(Rcode::NOERROR) };
        self.verdict.send(verdict).expect("the server waits for the verdict");
    }

    /// Acknowledges it with a reply that must wait.
    pub fn save(self, wait: Duration) {
        let verdict = Verdict { wait, ..Verdict::of(Rcode::NOERROR) };
        self.verdict.send(verdict).expect("the server waits for the verdict");
    }

    pub fn decide(self, rcode: Rcode) {
        let reason = (rcode != Rcode::NOERROR).then(|| (18, "not yours".to_string()));
        self.verdict
            .send(Verdict { reason, ..Verdict::of(rcode) })
            .expect("the server waits for the verdict");
    }
}

struct Desk(mpsc::Sender<Submitted>);

/// The ids from which on the [`Desk`] takes updates for sent to all sites, and for decided.
pub const SENT_TO_ALL: u16 = 65_000;
pub const DECIDED: u16 = 65_100;

impl Updates for Desk {
    fn prospect(&self, message: &Bytes) -> Prospect {
        match id_and_rcode(message).0 {
            DECIDED.. => Prospect::Decided,
            SENT_TO_ALL.. => Prospect::SentToAll,
            _ => Prospect::HARMLESS,
        }
    }

    fn submit(&self, message: Bytes) -> BoxFuture<'static, Verdict> {
        self.take(message, false)
    }

    fn batches(&self) -> Option<&dyn Batches> {
        Some(self)
    }
}

impl Batches for Desk {
    fn submit(&self, message: Bytes, reply: ReplyTo) {
        let verdict = self.take(message, true);
        tokio::spawn(async move {
            let verdict = verdict.await;
            reply.send(Reply { was_first: !verdict.is_of_forgery(), ..verdict.into() })
        });
    }
}

impl Desk {
    fn take(&self, message: Bytes, is_in_batch: bool) -> BoxFuture<'static, Verdict> {
        let (verdict, decided) = oneshot::channel();
        let _ = self.0.send(Submitted { message, is_in_batch, verdict });
        Box::pin(async { decided.await.unwrap_or(Verdict::of(Rcode::FORMERR)) })
    }
}

pub struct Fixture {
    pub address: SocketAddr,
    pub exposed: Exposed,
    submitted: Option<mpsc::Receiver<Submitted>>,
    server: Option<Server>,
    pub runtime: Runtime,
}

impl Fixture {
    pub fn new(limits: Limits) -> Fixture {
        let fixture = Fixture::empty(bind("127.0.0.1:0"), limits);
        fixture.exposed.publish(snapshot(1));
        fixture
    }

    /// A server with nothing to serve yet.
    pub fn empty(sockets: Sockets, limits: Limits) -> Fixture {
        Fixture::with(Options { limits, ..Options::default() }, sockets)
    }

    /// As [`Fixture::empty`], with an operator's settings.
    pub fn set(settings: Settings) -> Fixture {
        let options = Options { settings, limits: patient(), ..Options::default() };
        Fixture::with(options, bind_in_order())
    }

    pub fn with(options: Options, sockets: Sockets) -> Fixture {
        Fixture::showing(Exposed::default(), options, sockets)
    }

    pub fn showing(exposed: Exposed, options: Options, sockets: Sockets) -> Fixture {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let address = sockets.udp.first().map(UdpSocket::local_addr);
        let address = address.unwrap_or_else(|| sockets.tcp[0].local_addr()).unwrap();
        let (desk, submitted) = mpsc::channel();
        let _inside = runtime.enter();
        let server = serve_with(options, sockets, exposed.clone(), Arc::new(Desk(desk))).unwrap();
        Fixture { address, exposed, submitted: Some(submitted), server: Some(server), runtime }
    }

    pub fn stop(&mut self, limit: Duration) -> JoinHandle<()> {
        self.stop_with(septet_server::Grace::of(limit))
    }

    pub fn stop_with(&mut self, grace: septet_server::Grace) -> JoinHandle<()> {
        self.runtime.spawn(self.server.take().unwrap().stop(grace))
    }

    pub fn next_update(&self) -> Submitted {
        self.submitted.as_ref().unwrap().recv_timeout(PATIENCE).expect("an update")
    }

    /// From now on every update gets FORMERR at once.
    pub fn refuse_updates(&mut self) {
        self.submitted = None;
    }
}

/// Limits under which no connection is closed for being idle while a test runs.
pub fn patient() -> Limits {
    Limits { tcp_idle: 10 * PATIENCE, ..Limits::default() }
}

pub fn bind(address: &str) -> Sockets {
    Sockets::bind(&[address.parse().unwrap()], 2).unwrap()
}

/// With one UDP thread. A reply then shows that all datagrams before its query have been read.
pub fn bind_in_order() -> Sockets {
    Sockets::bind(&["127.0.0.1:0".parse().unwrap()], 1).unwrap()
}

/// A zone with a large TXT RRset at `large.quill.`.
pub fn snapshot(serial: u32) -> View {
    let signer = LocalSigner::new(Validity { inception: 1000, expiration: 2000 });
    let origin: Name = "quill.".parse().unwrap();
    let mut text = format!("$TTL 60\n@ SOA ns.example. x {serial} 1 1 1 1\n@ NS ns.example.\n");
    text.extend((0..40).map(|i| format!("large TXT {i:0250}\n")));
    let trie = signer.sign_zone(&origin, &text);
    let seal = signer.seal(&origin, &trie, 1);
    let snapshot = Snapshot::new(origin, signer.key(), trie, seal);
    View::settled(Served { snapshot, books_root: [0; 32], roster: vec![], pauses: None })
}

pub fn message(id: u16, opcode: u8, qtype: u8) -> Vec<u8> {
    let header = [opcode << 3, 0, 0, 1, 0, 0, 0, 0, 0, 0];
    [&id.to_be_bytes()[..], &header, b"\x05quill\0", &[0, qtype, 0, 1]].concat()
}

pub fn soa_query(id: u16) -> Vec<u8> {
    message(id, 0, 6)
}

pub fn large_query(id: u16) -> Vec<u8> {
    let query = message(id, 0, 16);
    [&query[..12], b"\x05large", &query[12..]].concat()
}

pub fn update(id: u16) -> Vec<u8> {
    message(id, 5, 6)
}

pub fn with_edns(mut message: Vec<u8>) -> Vec<u8> {
    message[11] += 1;
    [&message, &[0, 0, 41, 16, 0, 0, 0, 0, 0, 0, 0][..]].concat()
}

pub fn id_and_rcode(reply: &[u8]) -> (u16, Rcode) {
    (u16::from_be_bytes([reply[0], reply[1]]), Rcode::masked_from_int(reply[3]))
}

/// The data of one EDNS option.
pub fn option(reply: &[u8], code: u16) -> Option<Vec<u8>> {
    let opt = Message::from_slice(reply).unwrap().opt()?;
    let mut options = opt.opt().iter::<UnknownOptData<_>>().map(Result::unwrap);
    options.find(|option| option.code().to_int() == code).map(|option| option.as_slice().to_vec())
}

/// From the reply to [`soa_query`].
pub fn serial(reply: &[u8]) -> u32 {
    u32::from_be_bytes(*reply[reply.len() - 20..].first_chunk().unwrap())
}

pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

pub trait Client {
    fn send(&self, message: &[u8]);

    fn receive(&self) -> Vec<u8>;

    fn ask(&self, message: &[u8]) -> Vec<u8> {
        self.send(message);
        self.receive()
    }
}

/// Hears only replies from the address that it asks.
pub struct Udp(UdpSocket);

impl Udp {
    pub fn to(server: SocketAddr) -> Udp {
        let socket = UdpSocket::bind(if server.is_ipv4() { "127.0.0.1:0" } else { "[::1]:0" });
        let socket = socket.unwrap();
        socket.connect(server).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Udp(socket)
    }
}

impl Client for Udp {
    fn send(&self, message: &[u8]) {
        self.0.send(message).unwrap();
    }

    fn receive(&self) -> Vec<u8> {
        let mut reply = [0; 2048];
        let length = self.0.recv(&mut reply).unwrap();
        reply[..length].to_vec()
    }
}

pub struct Tcp(pub TcpStream);

impl Tcp {
    pub fn to(server: SocketAddr) -> Tcp {
        let stream = TcpStream::connect(server).unwrap();
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        Tcp(stream)
    }

    pub fn expect_closed(&self) {
        assert_eq!((&self.0).read(&mut [0]).unwrap(), 0);
    }
}

impl Client for Tcp {
    fn send(&self, message: &[u8]) {
        (&self.0).write_all(&framed(message)).unwrap();
    }

    fn receive(&self) -> Vec<u8> {
        let mut length = [0; 2];
        (&self.0).read_exact(&mut length).unwrap();
        let mut reply = vec![0; u16::from_be_bytes(length).into()];
        (&self.0).read_exact(&mut reply).unwrap();
        reply
    }
}

pub fn framed(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u16).to_be_bytes(), message].concat()
}
