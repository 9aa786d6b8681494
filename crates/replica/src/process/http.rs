//! The HTTP port: status and metrics for anyone, and the whole zone for those who may have it.

use super::{
    access::{NOT_FOR_STRANGERS, is_trusted},
    archive::Archive,
};
use crate::Replica;
use axum::{
    Extension, Json, Router,
    body::Body,
    extract::{ConnectInfo, Path, RawQuery, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use bytes::Bytes;
use commonware_utils::sync::Mutex;
use futures::StreamExt;
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use septet_ledger::{
    PausesProof, Phase, Problem, Status, Version,
    chain::{Chain, Part},
    names_proof,
    rescue::Unsealed,
    update::acknowledgment::fence_digest,
};
use septet_protocol::encode;
use septet_server::{Capacity, Entrance, Hatch, Listener, Slot, settings::Networks, totals};
use septet_zone::trie::Summary;
use std::{
    future::poll_fn,
    io::{self, BufWriter, Write},
    net::{IpAddr, SocketAddr},
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{net::TcpStream, sync::mpsc, time::Instant};
use tower_layer::Layer as _;

/// One task at a time leaves the other threads to DNS.
const CAPACITY: Capacity = Capacity { connections: 1_200, connections_per_source: 128, threads: 1 };
/// For a request's head, and for replies that wait to be sent.
const BUFFER_BYTES: usize = 32 << 10;
/// Each export pins a version. These are more than there can be hostile sites.
const MAX_EXPORTS: usize = 4;
const EXPORT_BUFFER_BYTES: usize = 1 << 20;
/// An export whose reader takes nothing for this long is cut off.
const EXPORT_STALL: Duration = Duration::from_secs(30);
/// An export waits for no tick at a site that is cut off, and has stored nothing for this long.
const SEAL_PATIENCE: Duration = Duration::from_secs(1);

const NOT_SERVING: (StatusCode, &str) =
    (StatusCode::SERVICE_UNAVAILABLE, "not serving: see /status\n");
const TOO_MANY_EXPORTS: (StatusCode, &str) =
    (StatusCode::SERVICE_UNAVAILABLE, "too many exports\n");

/// What a status holds that only the process knows.
#[derive(Default)]
pub struct Circumstances {
    pub born_s: Option<u64>,
    pub feed: Option<Arc<septet_mirror::Feed>>,
    pub archive: Arc<Archive>,
    pub room: Option<septet_follower::store::Room>,
    pub recovery: Mutex<Option<String>>,
    /// The problems that the warden last reported.
    pub problems: Mutex<Vec<Problem>>,
}

struct Port {
    circumstances: Arc<Circumstances>,
    replica: Arc<Replica>,
    export_to: Vec<IpAddr>,
    /// The only clients of its DNS port, if it is hidden.
    audience: Option<Networks>,
    exports: Exports,
}

/// The addresses that are being sent the zone.
#[derive(Default)]
struct Exports(Mutex<Vec<Weak<IpAddr>>>);

impl Exports {
    /// A place, for as long as it is kept. A reader can keep one for ever, so a site has only one, and
    /// hostile sites cannot take all. This site's operator has no such limit.
    fn begin(&self, from: IpAddr, export_to: &[IpAddr]) -> Option<Arc<IpAddr>> {
        let (mut running, from) = (self.0.lock(), from.to_canonical());
        running.retain(|it| it.strong_count() > 0);
        let has_one = running.iter().filter_map(Weak::upgrade).any(|it| *it == from);
        let may_ask = !has_one || from.is_loopback() || export_to.contains(&from);
        let place = (may_ask && running.len() < MAX_EXPORTS).then(|| Arc::new(from))?;
        running.push(Arc::downgrade(&place));
        Some(place)
    }
}

impl Port {
    fn status(&self) -> Status {
        let Circumstances { born_s, feed, recovery, problems, .. } = &*self.circumstances;
        let recovery = recovery.lock().clone();
        let mut status = Status { born_s: *born_s, recovery, ..self.replica.status() };
        status.problems.extend_from_slice(&problems.lock());
        status.secondaries = septet_protocol::secondaries(self.replica.node.meter.now());
        status.disk_free_bytes = self.circumstances.room.as_ref().map(|it| it.free_bytes());
        status.failing_secondaries = septet_server::failing_secondaries();
        status.rate_limited = septet_server::rate_limited_lately(septet_server::uptime());
        feed.iter().for_each(|feed| feed.report(&mut status));
        status.traffic.queries = septet_server::counts().by_code.iter().map(|(.., n)| n).sum();
        status
    }
}

pub async fn serve(
    hatch: Hatch,
    replica: Arc<Replica>,
    export_to: Vec<IpAddr>,
    (listed, is_hidden): (Networks, bool),
    circumstances: Arc<Circumstances>,
) -> io::Result<()> {
    let signed = axum::middleware::from_fn_with_state(replica.clone(), super::signed::sign);
    let operators = super::operators::routes(replica.clone(), export_to.clone());
    let page = super::page::routes(replica.clone());
    let exports = Exports::default();
    let audience = is_hidden.then(|| listed.clone());
    let port = Arc::new(Port { circumstances, replica, export_to, audience, exports });
    let routes = Router::new()
        .route("/status", get(status).route_layer(signed.clone()))
        .route("/seal", get(seal))
        .route("/keys", get(registrars_keys))
        .route("/fence/{nonce}", get(signed_fence))
        .route("/healthz", get(health))
        .route("/metrics", get(metrics))
        .route("/zone", get(zone).post(zone))
        .route("/newest-zone", get(zone).post(zone))
        .route("/state", get(zone))
        .route("/changes", get(zone))
        .route("/changes/{volume}/{part}", get(volume))
        .route("/names", post(names))
        .route("/unsealed", get(unsealed))
        .with_state(port.clone())
        .merge(operators.route_layer(signed))
        .merge(page);
    let is_listed = |address| {
        listed.contains(address)
            || port.export_to.contains(&address)
            || port.replica.is_site(address)
    };
    serve_http(Entrance::of_hatch(hatch)?, routes, is_listed).await
}

/// What a site that has withdrawn hands out. It may be the last that has the zone.
pub struct LastZone {
    /// The version from which it answers.
    pub version: Box<dyn Fn() -> Option<Arc<Version>> + Send + Sync>,
    /// Who may have it, besides loopback. Lost sites' addresses may be strangers' by now.
    pub export_to: Vec<IpAddr>,
}

impl LastZone {
    fn routes(self) -> Router {
        let zone = Arc::new((self, Exports::default()));
        let sealed = zone.clone();
        let seal = async move || {
            let proof = (sealed.0.version)().and_then(|version| PausesProof::of(&version));
            Json(proof.map(|it| hex::encode(encode(&it))))
        };
        let export = async move |uri, ConnectInfo(from): ConnectInfo<SocketAddr>, request: Body| {
            let ((Self { version, export_to }, exports), from) = (&*zone, from.ip().to_canonical());
            if !from.is_loopback() && !export_to.contains(&from) {
                return NOT_FOR_STRANGERS.into_response();
            }
            send_zone(exports.begin(from, export_to), uri, request, async { version() }).await
        };
        let export = get(export.clone()).post(export);
        Router::new()
            .route("/seal", get(seal))
            .route("/zone", export.clone())
            .route("/newest-zone", export.clone())
            .route("/state", export)
    }
}

/// All that a process offers while it only stands in, or once its site has withdrawn.
pub async fn serve_status(
    entrance: Entrance,
    listed: Networks,
    cluster: Arc<septet_ledger::Cluster>,
    status: impl Fn() -> Status + Clone + Send + Sync + 'static,
    zone: Option<LastZone>,
) -> io::Result<()> {
    serve_status_without(&[], entrance, listed, cluster, status, zone).await
}

/// The same, with some `fields` left out of `/status`.
pub async fn serve_status_without(
    fields: &'static [&str],
    entrance: Entrance,
    listed: Networks,
    cluster: Arc<septet_ledger::Cluster>,
    status: impl Fn() -> Status + Clone + Send + Sync + 'static,
    zone: Option<LastZone>,
) -> io::Result<()> {
    let known = move |status: Status| {
        let mut json = serde_json::to_value(status).unwrap_or_default();
        json.as_object_mut()
            .into_iter()
            .for_each(|it| it.retain(|name, _| !fields.contains(&&**name)));
        json
    };
    let health = status.clone();
    let own = status.clone();
    let metrics = async move || {
        metrics_reply(super::metrics::render_status(totals::read().await, cluster, own()))
    };
    let routes = Router::new()
        .route("/metrics", get(metrics))
        .route("/status", get(async move || status_reply(known(status()))))
        .route("/healthz", get(async move || health_reply(&health())))
        .merge(zone.map(LastZone::routes).unwrap_or_default());
    serve_http(entrance, routes, |address| listed.contains(address)).await
}

/// Serves `routes`, and shares a bounded number of connections among the clients.
pub async fn serve_http(
    entrance: Entrance,
    routes: Router,
    is_listed: impl Fn(IpAddr) -> bool,
) -> io::Result<()> {
    let mut listener = Listener::new(vec![entrance], CAPACITY);
    loop {
        let (stream, from) = listener.accept().await;
        let address = from.ip().to_canonical();
        listener.spawn(address, is_listed(address), |slot| {
            converse(stream, from, routes.clone(), slot)
        });
    }
}

/// Serves one connection. It counts as used whenever it has something to do.
async fn converse(stream: TcpStream, from: SocketAddr, routes: Router, slot: Arc<Slot>) {
    let service = TowerToHyperService::new(Extension(ConnectInfo(from)).layer(routes));
    let mut http = http1::Builder::new();
    let mut connection =
        pin!(http.max_buf_size(BUFFER_BYTES).serve_connection(TokioIo::new(stream), service));
    let _clients_business = poll_fn(|context| {
        slot.set_activity(Instant::now(), false);
        connection.as_mut().poll(context)
    })
    .await;
}

async fn status(
    State(port): State<Arc<Port>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
) -> impl IntoResponse {
    let is_unlisted = |audience: &Networks| !audience.contains(from.ip().to_canonical());
    status_reply(Status {
        is_hidden_from_asker: port.audience.as_ref().is_some_and(is_unlisted),
        is_asker_a_stranger: !is_trusted(&port.replica, &port.export_to, from),
        ..port.status()
    })
}

/// The status pages of the other sites read this too.
fn status_reply<T>(status: T) -> impl IntoResponse
where
    Json<T>: IntoResponse,
{
    ([(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")], Json(status))
}

/// The newest stored seal with the log's pauses, by which `septet status` detects a rollback.
/// If the query is a nonce, this site's signature follows.
async fn seal(State(port): State<Arc<Port>>, RawQuery(nonce): RawQuery) -> Json<Option<String>> {
    let shown = port.replica.stored().and_then(|version| {
        let proof = PausesProof::of(&version)?;
        Some(match nonce {
            Some(nonce) => encode(&(
                proof,
                port.replica.ack_signer.sign_newest(nonce.parse().ok()?, &version)?,
            )),
            None => encode(&proof),
        })
    });
    Json(shown.map(hex::encode))
}

/// By these a guard tells genuine updates from forgeries.
async fn registrars_keys(State(port): State<Arc<Port>>) -> Bytes {
    encode(&port.replica.stored().map(|it| it.state().registrars_keys()).unwrap_or_default())
}

/// The [`fence`], and this site's signature on it and the asker's `nonce`.
async fn signed_fence(
    State(port): State<Arc<Port>>,
    Path(nonce): Path<u64>,
) -> Json<Option<(u64, String)>> {
    let sign = |height| {
        Some((
            height,
            hex::encode(port.replica.ack_signer.sign_statement(fence_digest(nonce, height))?),
        ))
    };
    Json(fence(State(port.clone())).await.and_then(sign))
}

/// A height that covers every update that was acknowledged before this request, or null if no lease
/// says so in time. Like an unmarked answer, it is what was fenced when a lease covered the arrival.
async fn fence(State(port): State<Arc<Port>>) -> Json<Option<u64>> {
    let (replica, exposed) = (&port.replica, port.replica.exposed());
    let (arrived, mut views) = ((replica.node.uptime)(), exposed.subscribe());
    exposed.want(arrived);
    let covered = async {
        let mut least = u64::MAX;
        loop {
            let view = exposed.view();
            least = least.min(view.needed_by(arrived).unwrap_or(u64::MAX));
            match () {
                // A block that is fenced early may never become final.
                _ if least <= view.decided() => return Some(least),
                _ if view.cut_off => return None,
                _ => views.changed().await.ok()?,
            }
        }
    };
    Json(tokio::time::timeout(replica.node.timing.query_wait, covered).await.ok().flatten())
}

async fn metrics(State(port): State<Arc<Port>>) -> impl IntoResponse {
    metrics_reply(super::metrics::render(totals::read().await, port.replica.clone(), port.status()))
}

fn metrics_reply(page: String) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, super::metrics::CONTENT_TYPE)], page)
}

async fn health(State(port): State<Arc<Port>>) -> (StatusCode, &'static str) {
    health_reply(&port.replica.status())
}

/// Rule: a site that gives answers in an outage must stay in the anycast route.
fn health_reply(status: &Status) -> (StatusCode, &'static str) {
    match status.state {
        Phase::Serving => (StatusCode::OK, "serving\n"),
        _ if status.is_in_outage => (StatusCode::OK, "serving in an outage\n"),
        _ => NOT_SERVING,
    }
}

/// The request's body, or its query in hexadecimal, can be a [`Summary`] of what the asker has already.
/// Under `/state` the reply has the books too, for a rescue. Only `/zone` waits for the serial to tick.
async fn zone(
    uri: axum::http::Uri,
    State(port): State<Arc<Port>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    request: Body,
) -> Response {
    if !is_trusted(&port.replica, &port.export_to, from) {
        return NOT_FOR_STRANGERS.into_response();
    }
    let version = async {
        let replica = &port.replica;
        let version = sealed_with_all_saved(replica).await?;
        Some(if uri.path() == "/zone" { next_exact(replica, version).await } else { version })
    };
    send_zone(port.exports.begin(from.ip(), &port.export_to), uri.clone(), request, version).await
}

/// An update may be acknowledged before its version is sealed, and an export must have it.
async fn sealed_with_all_saved(replica: &Replica) -> Option<Arc<Version>> {
    let executed = replica.chain.head.with(|head| head.version_height).saturating_sub(1);
    let stored = replica.chain.stored.after(executed);
    let _ = tokio::time::timeout(replica.node.timing.query_wait, stored).await;
    replica.stored().filter(|version| version.seal().claim.whole)
}

/// The proof for the names in the request's body. It counts as an export, since a name can be large.
async fn names(
    State(port): State<Arc<Port>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    request: Body,
) -> Response {
    if !is_trusted(&port.replica, &port.export_to, from) {
        return NOT_FOR_STRANGERS.into_response();
    }
    let Some(turn) = port.exports.begin(from.ip(), &port.export_to) else {
        return TOO_MANY_EXPORTS.into_response();
    };
    let Some(names) = read_summary(request).await.and_then(|it| names_proof::parse_request(&it))
    else {
        return (StatusCode::BAD_REQUEST, "that is no short list of names\n").into_response();
    };
    let Some(version) = sealed_with_all_saved(&port.replica).await else {
        return NOT_SERVING.into_response();
    };
    let origin = port.replica.node.cluster.origin.clone();
    stream(turn, version, move |version, out| names_proof::write(version, &origin, &names, out))
        .into_response()
}

/// A part of a closed volume of the chain of changes. The body is empty if the site lacks it.
async fn volume(
    State(port): State<Arc<Port>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Path((number, part)): Path<(u64, Part)>,
) -> Response {
    if !is_trusted(&port.replica, &port.export_to, from) {
        return NOT_FOR_STRANGERS.into_response();
    }
    let Some(turn) = port.exports.begin(from.ip(), &port.export_to) else {
        return TOO_MANY_EXPORTS.into_response();
    };
    let Some(version) = port.replica.stored() else { return NOT_SERVING.into_response() };
    let write = move |version: &Version, mut out: BufWriter<Pipe>| {
        let chain = Chain::of(&version.state().books);
        let archive = |volume: &_, part| port.circumstances.archive.read(volume, part);
        let bytes = chain.volume(number).and_then(|it| chain.part(&it, part, &archive));
        out.write_all(&bytes.unwrap_or_default()).and(out.flush())
    };
    stream(turn, version, write).into_response()
}

/// For a second founding. It counts as an export, since the blocks can be large.
async fn unsealed(
    State(port): State<Arc<Port>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
) -> Response {
    let replica = &port.replica;
    if !is_trusted(replica, &port.export_to, from) {
        return NOT_FOR_STRANGERS.into_response();
    }
    let Some(turn) = port.exports.begin(from.ip(), &port.export_to) else {
        return TOO_MANY_EXPORTS.into_response();
    };
    // A candidate lacks the blocks in its predecessor's folder.
    let blocks = replica.watcher.blocks.get().filter(|_| replica.chain.is_in_force());
    let Some(((blocks, _), version)) = blocks.zip(replica.stored()) else {
        return NOT_SERVING.into_response();
    };
    let unsealed = Unsealed {
        genesis: serde_json::to_string(&replica.node.cluster.genesis).expect("it was read as JSON"),
        certificates: replica.finalizations.last_certificates(),
        blocks: blocks.kept_above(version.height()),
    };
    stream(turn, version, move |_, mut out| borsh::to_writer(&mut out, &unsealed).and(out.flush()))
        .into_response()
}

async fn send_zone(
    turn: Option<Arc<IpAddr>>,
    uri: axum::http::Uri,
    request: Body,
    version: impl Future<Output = Option<Arc<Version>>>,
) -> Response {
    let Some(turn) = turn else {
        return TOO_MANY_EXPORTS.into_response();
    };
    let Some(request) = read_summary(request).await else {
        return (StatusCode::BAD_REQUEST, "the summary is too long, or has stalled\n")
            .into_response();
    };
    let has =
        Summary::from_bytes(uri.query().and_then(|it| hex::decode(it).ok()).unwrap_or(request));
    let Some(version) = version.await else {
        return (StatusCode::SERVICE_UNAVAILABLE, "no zone yet\n").into_response();
    };
    let history =
        PausesProof::of(&version).map(|it| [(PausesProof::HEADER, hex::encode(encode(&it)))]);
    let write = move |version: &Version, out| match uri.path() {
        "/state" => write_state(version, out),
        "/changes" => write_changes(version, out),
        _ => write_zone(version, has, out),
    };
    (history, stream(turn, version, write)).into_response()
}

fn stream(
    turn: Arc<IpAddr>,
    version: Arc<Version>,
    write: impl FnOnce(&Version, BufWriter<Pipe>) -> io::Result<()> + Send + 'static,
) -> Body {
    let (sender, mut pieces) = mpsc::channel(2);
    tokio::task::spawn_blocking(move || {
        // The reader sees a failure as a short body.
        let pipe = Pipe(sender, version.state().zone.reader());
        let _ = write(&version, BufWriter::with_capacity(EXPORT_BUFFER_BYTES, pipe));
        drop(turn);
    });
    Body::from_stream(futures::stream::poll_fn(move |task| pieces.poll_recv(task)))
}

/// Rule: an export waits for the next exact version, since that of the last tick lacks saved updates.
/// A cluster that has stopped never ticks, and its operators need the zone most. They get the newest.
async fn next_exact(replica: &Replica, mut newest: Arc<Version>) -> Arc<Version> {
    let (least_height, serial) = (newest.height(), newest.seal().claim.serial);
    let mut moved_at = tokio::time::Instant::now();
    loop {
        if let Some(exact) = newest.last_exact().filter(|it| it.height() >= least_height) {
            return exact.clone();
        }
        replica.exposed().want_tick_after(serial);
        let next = replica.chain.stored.after(newest.height());
        match tokio::time::timeout(crate::signing::TICK_ASK_GAP, next).await {
            Ok(next) => (newest, moved_at) = (next, tokio::time::Instant::now()),
            Err(_) if moved_at.elapsed() >= SEAL_PATIENCE && replica.exposed().view().cut_off => {
                return newest;
            }
            Err(_) => {}
        }
    }
}

async fn read_summary(request: Body) -> Option<Vec<u8>> {
    let (mut pieces, mut bytes) = (request.into_data_stream(), Vec::new());
    while let Some(piece) = tokio::time::timeout(EXPORT_STALL, pieces.next()).await.ok()? {
        bytes.extend_from_slice(&piece.ok()?);
        (bytes.len() <= Summary::MAX_BYTES).then_some(())?;
    }
    Some(bytes)
}

fn write_zone(version: &Version, has: Option<Summary>, mut out: impl Write) -> io::Result<()> {
    let state = version.state();
    out.write_all(&encode(&(version.seal(), state.books.root())))?;
    match has {
        Some(has) => state.zone.write_rest_to(&has, &mut out)?,
        None => state.zone.write_to(&mut out)?,
    }
    out.write_all(&encode(&state.prove_accounts()))?;
    septet_zone::trie::Excerpt::stream(
        &state.books,
        septet_ledger::undelegated::prefix(),
        &mut out,
    )?;
    out.write_all(&encode(&septet_ledger::RightsProof::of(&state.books)))?;
    out.flush()
}

fn write_changes(version: &Version, mut out: impl Write) -> io::Result<()> {
    out.write_all(&encode(&septet_ledger::history::LastChangesProof::of(version)))?;
    out.flush()
}

fn write_state(version: &Version, mut out: impl Write) -> io::Result<()> {
    out.write_all(&encode(&version.summary()))?;
    version.state().zone.write_to(&mut out)?;
    version.state().books.write_to(&mut out)?;
    out.flush()
}

struct Pipe(mpsc::Sender<io::Result<Bytes>>, septet_zone::trie::Reader);

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.1.must_give_up() {
            return Err(io::Error::other("it keeps too many old segments"));
        }
        let sent = self.0.send_timeout(Ok(Bytes::copy_from_slice(bytes)), EXPORT_STALL);
        tokio::runtime::Handle::current().block_on(sent).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hostile_sites_cannot_take_all_places_for_exports() {
        let (exports, address) = (Exports::default(), |last| IpAddr::from([192, 0, 2, last]));
        let begin = |last| exports.begin(address(last), &[address(9)]);
        let hostile = Vec::from_iter([1, 2, 3].repeat(MAX_EXPORTS).into_iter().filter_map(begin));
        assert!(begin(4).is_some() && begin(9).is_some());
        drop(hostile);
        assert_eq!(Vec::from_iter([9; 10].into_iter().filter_map(begin)).len(), MAX_EXPORTS);
    }
}
