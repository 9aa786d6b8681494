//! Seven real servers whose views a test sets by hand, and a guard in front of them.

use crate::{
    cluster, name, origin,
    signing::{framed, identity, now_ms, seal, zone_key},
    submit::receive,
};
use bytes::Bytes;
use domain::{
    base::{
        Message, MessageBuilder, ParsedName, Rtype,
        iana::{ExtendedErrorCode, Rcode},
        opt::ExtendedError,
    },
    rdata::{Ns, Soa},
};
use futures::future::BoxFuture;
use septet_client::{
    RollbackDetector,
    guard::{Config, Guard, Mode},
};
use septet_ledger::Pauses;
use septet_server::{Edge, Exposed, Options, Served, Server, Sockets, Updates, Verdict, View};
use septet_zone::{
    Claim, Pending, Snapshot, Trie, Validity,
    answer::{Query, Transport},
    proof::ProvenLeaf,
    testing::LocalSigner,
};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpSocket, TcpStream, UdpSocket},
    time::{sleep, timeout},
};

pub const FIRST: [u8; 7] = [1; 7];
const PATIENCE: Duration = Duration::from_secs(60);

/// The version whose serial is its height, and in which `ink.quill.` has the server `ns<ink>.`.
pub fn version(height: u64, ink: u64) -> Served {
    version_with(height, ink, &FIRST, |_| {})
}

pub fn version_with(height: u64, ink: u64, roster: &[u8], edit: impl Fn(&mut Claim)) -> Served {
    version_after(&Pauses::default(), height, ink, roster, edit)
}

/// As [`version_with`], in a history whose log has had these pauses.
pub fn version_after(
    pauses: &Pauses,
    height: u64,
    ink: u64,
    roster: &[u8],
    edit: impl Fn(&mut Claim),
) -> Served {
    version_of(&format!("ink.quill. 60 IN NS ns{ink}.\n"), pauses, height, roster, edit)
}

/// As [`version_after`], with these records below the apex.
pub fn version_of(
    records: &str,
    pauses: &Pauses,
    height: u64,
    roster: &[u8],
    edit: impl Fn(&mut Claim),
) -> Served {
    let text = format!(
        "quill. 60 IN SOA ns.example. op.example. {height} 1 1 1 1\nquill. 60 IN NS ns.example.\n\
         {records}"
    );
    sealed_zone(&text, u32::MAX, pauses, (height, roster), edit)
}

/// So many `versions` after the one whose height and serial are `tick`. They differ in no record.
pub fn after_tick(tick: u64, versions: u32) -> Served {
    let text = format!("$TTL 60\n@ SOA ns.example. op.example. {tick} 1 1 1 1\n@ NS ns.example.\n");
    let pending = Pending { versions: versions.try_into().unwrap(), since_height: tick };
    let place = (tick + u64::from(versions), &FIRST[..]);
    sealed_zone(&text, u32::MAX, &Pauses::default(), place, |claim| claim.pending = Some(pending))
}

/// Version 10, as it was sealed `age_s` ago with signatures for `lifetime_s`.
pub fn aged_version(age_s: u32, lifetime_s: u32) -> Served {
    let text = "quill. 60 IN SOA ns.example. op.example. 10 1 1 1 1\nquill. 60 IN NS ns.example.\n";
    let expiration = (now_ms() / 1000) as u32 - age_s + lifetime_s;
    let aged = |claim: &mut Claim| claim.time_ms -= 1000 * u64::from(age_s);
    sealed_zone(text, expiration, &Pauses::default(), (10, &FIRST), aged)
}

fn sealed_zone(
    text: &str,
    expiration: u32,
    pauses: &Pauses,
    (height, roster): (u64, &[u8]),
    edit: impl Fn(&mut Claim),
) -> Served {
    let signer = LocalSigner::new(Validity { inception: 0, expiration });
    let trie = signer.sign_zone(&origin(), text);
    let metadata = Trie::from_sorted([(Pauses::KEY, borsh::to_vec(pauses).unwrap())]);
    let root = septet_zone::seal::root(&trie.root(), &metadata.root());
    let mut claim =
        Claim { time_ms: now_ms(), root, ..signer.seal(&origin(), &trie, height).claim };
    edit(&mut claim);
    let sealed = seal(roster, claim);
    let snapshot = Snapshot::new(origin(), zone_key(), trie, sealed.seal);
    let pauses = ProvenLeaf::of(&metadata, &Pauses::KEY);
    Served { snapshot, books_root: metadata.root(), roster: sealed.voting_keys, pauses }
}

/// A replica that answers unmarked, and lets a query wait for a later version.
pub fn leased(version: Served) -> View {
    View { wait_limit: PATIENCE, ..View::settled(version) }
}

/// Makes a reply from a query, or with None leaves that to the server.
type Trick = Box<dyn Fn(&Query, &[u8]) -> Option<Vec<u8>> + Send>;

#[derive(Default)]
struct Puppet(Mutex<Option<Trick>>);

impl Edge for Puppet {
    fn intercept(&self, message: &[u8], _: Transport, _: &Arc<View>) -> Option<Vec<u8>> {
        self.0.lock().unwrap().as_ref()?(&Query::parse(message)?, message)
    }
}

impl Updates for Puppet {
    fn submit(&self, _: Bytes) -> BoxFuture<'static, Verdict> {
        Box::pin(async { Verdict::of(Rcode::NOERROR) })
    }
}

pub struct Stage {
    sites: Vec<(Sockets, Exposed, Arc<Puppet>)>,
    servers: BTreeMap<u8, Server>,
    keys: BTreeMap<u8, septet_server::tls::ServerKey>,
}

impl Stage {
    /// Only the sites in `running` answer, at first from version 10.
    pub fn new(running: &[u8]) -> Self {
        let bind = || Sockets::bind(&[([127, 0, 0, 1], 0).into()], 1).unwrap();
        let sites = (0..7).map(|_| (bind(), Exposed::default(), Arc::default())).collect();
        let mut stage = Self { sites, servers: BTreeMap::new(), keys: BTreeMap::new() };
        for &site in running {
            stage.show(site, leased(version(10, 10)));
            stage.run(site, (site, 1));
        }
        stage
    }

    /// Serves at the address of `site` with the key of some site's incarnation.
    pub fn run(&mut self, site: u8, (keys_site, incarnation): (u8, u8)) {
        let (sockets, exposed, puppet) = &self.sites[usize::from(site) - 1];
        let options = Options { edge: Some(puppet.clone()), ..Options::default() };
        options.tls.set(Some(identity(keys_site, incarnation).into()));
        self.keys.insert(site, options.tls.clone());
        let sockets = Sockets { udp: Vec::new(), ..sockets.try_clone().unwrap() };
        let server = septet_server::serve_with(options, sockets, exposed.clone(), puppet.clone());
        self.servers.insert(site, server.unwrap());
    }

    /// Gives the running server of `site` another key of its own.
    pub fn rekey(&self, site: u8, number: u8) {
        self.keys[&site].set(Some(identity(site, number).into()));
    }

    /// Lets it prove this key of its own to whoever asks for that.
    pub fn offer_key(&self, site: u8, number: u8) {
        let key = Arc::new(identity(site, number));
        self.keys[&site]
            .offer_later(move |it| (it == key.verifying_key().as_bytes()).then(|| key.clone()));
    }

    /// Ends its connections, and it takes no new ones until it has a key again.
    pub fn unkey(&self, site: u8) {
        self.keys[&site].set(None);
    }

    pub fn stop(&mut self, site: u8) {
        self.servers.remove(&site);
    }

    pub fn show(&self, site: u8, view: View) {
        self.sites[usize::from(site) - 1].1.publish(view);
    }

    pub fn play(
        &self,
        site: u8,
        trick: impl Fn(&Query, &[u8]) -> Option<Vec<u8>> + Send + 'static,
    ) {
        *self.sites[usize::from(site) - 1].2.0.lock().unwrap() = Some(Box::new(trick));
    }

    /// Starts a guard, and waits until it reaches just these sites.
    pub async fn guard(&self, mode: Mode, in_reach: &[u8]) -> Guard {
        Self::guard_of(self.ports().collect(), mode, in_reach).await
    }

    /// As [`Self::guard`], with `--serve-stale`. Its marked answers show what data it has accepted.
    pub async fn lenient_guard(&self, mode: Mode, in_reach: &[u8]) -> Guard {
        let config = Config { serve_stale: true, ..config(self.ports().collect(), mode) };
        let guard = Guard::start(config).unwrap();
        until("the sites are in reach", async || guard.in_reach() == in_reach).await;
        guard
    }

    /// A `fresh` guard whose cluster file has the sites as far apart as those of `world.csv`.
    pub async fn far_guard(&self, in_reach: &[u8]) -> Guard {
        let mut config = config(self.ports().collect(), Mode::Fresh);
        config.cluster.query_wait_ms = Some(1_612);
        let guard = Guard::start(config).unwrap();
        until("the sites are in reach", async || guard.in_reach() == in_reach).await;
        guard
    }

    pub fn ports(&self) -> impl Iterator<Item = u16> {
        self.sites.iter().map(|site| site.0.tcp[0].local_addr().unwrap().port())
    }

    pub async fn guard_of(ports: Vec<u16>, mode: Mode, in_reach: &[u8]) -> Guard {
        let rollbacks = RollbackDetector::in_memory(&cluster(ports.clone()));
        let guard = start_guard(ports, mode, rollbacks);
        until("the sites are in reach", async || guard.in_reach() == in_reach).await;
        guard
    }
}

pub fn start_guard(ports: Vec<u16>, mode: Mode, rollbacks: RollbackDetector) -> Guard {
    Guard::start(Config { rollbacks, ..config(ports, mode) }).unwrap()
}

pub fn in_memory(stage: &Stage) -> RollbackDetector {
    RollbackDetector::in_memory(&cluster(stage.ports()))
}

pub fn config(ports: Vec<u16>, mode: Mode) -> Config {
    let (cluster, listen) = (cluster(ports), ([127, 0, 0, 1], 0).into());
    let (key, tsig_key, rollbacks) = (None, None, RollbackDetector::in_memory(&cluster));
    Config {
        cluster,
        listen,
        mode,
        serve_stale: false,
        workers: 1,
        key,
        tsig_key,
        plain_updates: true,
        rollbacks,
    }
}

pub async fn until(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !condition().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, waiting).await.unwrap_or_else(|_| panic!("waited in vain until {what}"));
}

/// The number in an answer: its serial, or else that of the name server.
#[derive(Debug, PartialEq)]
pub enum Seen {
    Fresh(u32),
    Marked(u32),
    Failed,
}

pub async fn exchange(guard: &Guard, message: &[u8]) -> Message<Vec<u8>> {
    let (socket, mut reply) = (UdpSocket::bind("127.0.0.1:0").await.unwrap(), vec![0; 2048]);
    socket.send_to(message, guard.address()).await.unwrap();
    let length = timeout(PATIENCE, socket.recv(&mut reply)).await.unwrap().unwrap();
    Message::from_octets(reply[..length].to_vec()).unwrap()
}

/// A TCP connection from an address of loopback that ends in `host`.
pub async fn connect(guard: &Guard, host: u8) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, host], 0).into()).unwrap();
    socket.connect(guard.address()).await.unwrap()
}

pub async fn exchange_on(stream: &mut TcpStream, message: &[u8]) -> Message<Bytes> {
    stream.write_all(&framed(message)).await.unwrap();
    Message::from_octets(timeout(PATIENCE, receive(stream)).await.unwrap().unwrap()).unwrap()
}

pub fn question(owner: &str, rtype: Rtype) -> Vec<u8> {
    let mut query = MessageBuilder::new_vec().question();
    query.push((name(owner), rtype)).unwrap();
    query.finish()
}

pub async fn ask(guard: &Guard, owner: &str, rtype: Rtype) -> Seen {
    let mut query = MessageBuilder::new_vec().question();
    query.push((name(owner), rtype)).unwrap();
    let mut query = query.additional();
    query.opt(|_| Ok(())).unwrap();
    let reply = exchange(guard, query.as_slice()).await;
    if reply.header().rcode() == Rcode::SERVFAIL {
        return Seen::Failed;
    }
    let record = reply.iter().next().unwrap().unwrap().0;
    let number = match record.to_record::<Soa<ParsedName<_>>>().unwrap() {
        Some(soa) => soa.data().serial().into_int(),
        None => {
            let ns = record.to_record::<Ns<ParsedName<_>>>().unwrap().unwrap();
            ns.data().nsdname().to_string()[2..].parse().unwrap()
        }
    };
    let opt = reply.opt().unwrap();
    let error: Option<ExtendedError<&[u8]>> = opt.opt().first();
    match error.is_some_and(|error| error.code() == ExtendedErrorCode::STALE_ANSWER) {
        true => Seen::Marked(number),
        false => Seen::Fresh(number),
    }
}

pub async fn ink(guard: &Guard) -> Seen {
    ask(guard, "ink.quill.", Rtype::NS).await
}

pub async fn serial(guard: &Guard) -> Seen {
    ask(guard, "quill.", Rtype::SOA).await
}
