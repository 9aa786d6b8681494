//! The operators' part of the HTTP port: their mandates, the roster, and the registrars' roles and brakes.

use super::access::{NOT_FOR_STRANGERS, is_trusted};
use crate::Replica;
use axum::{
    Json, Router,
    extract::{ConnectInfo, DefaultBodyLimit, Path, State},
    http::StatusCode,
    routing::{get, post},
};
use bytes::Bytes;
use commonware_utils::sync::Mutex;
use septet_ledger::{
    RosterProof, Standing, contained,
    keys::KeysProof,
    operators::{Action, Mandate, Preview, SealedDecision},
};
use septet_protocol::encode;
use septet_zone::Name;
use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

/// A stranger's mandate is checked at most this often, which takes about 1% of a core. An operator
/// at an address in `export_to` is never kept waiting by that.
const STRANGERS_PAUSE: Duration = Duration::from_millis(10);

struct Desk {
    replica: Arc<Replica>,
    export_to: Vec<IpAddr>,
    next_stranger: Mutex<Instant>,
}

type Failure = (StatusCode, &'static str);
const BUSY: Failure = (StatusCode::TOO_MANY_REQUESTS, "busy with strangers: see export_to\n");
const FAILED: Failure = (StatusCode::INTERNAL_SERVER_ERROR, "the preview failed: see site.log\n");
const NOT_IN_FORCE: Failure = (StatusCode::BAD_REQUEST, "no mandate that is in force here\n");
const VOID: Failure = (StatusCode::GONE, "undecided, and the log's date is past its expiry\n");
const NOT_READY: Failure = (StatusCode::SERVICE_UNAVAILABLE, "not serving: see /status\n");

pub fn routes(replica: Arc<Replica>, export_to: Vec<IpAddr>) -> Router {
    let next_stranger = Mutex::new(Instant::now());
    Router::new()
        .route("/mandate", post(mandate).layer(DefaultBodyLimit::max(Mandate::MAX_BYTES)))
        .route("/preview", post(preview).layer(DefaultBodyLimit::max(Mandate::MAX_BYTES)))
        .route("/roster", get(roster))
        .route("/zone-keys", get(keys))
        .route("/standing/{signer}", get(standing))
        .route("/braked", get(braked))
        .route("/mass-changes", get(mass_changes))
        .with_state(Arc::new(Desk { replica, export_to, next_stranger }))
}

/// Never waits: the sender asks again until there is a decision.
async fn mandate(
    State(desk): State<Arc<Desk>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    body: Bytes,
) -> Result<(StatusCode, Bytes), Failure> {
    let Desk { replica, export_to, .. } = &*desk;
    if !is_trusted(replica, export_to, from) && !desk.has_time_for_stranger() {
        return Err(BUSY);
    }
    let mandate: Mandate = borsh::from_slice(&body).map_err(|_| NOT_IN_FORCE)?;
    // A log whose date is ahead stands still, and exposes nothing, until an order takes it back.
    let exposed = replica.mempool.exposed();
    let is_visible = exposed.as_ref().map(|it| it.has_decided(&mandate.proposal));
    let stored = replica.stored().filter(|it| it.state().has_decided(&mandate.proposal));
    let is_undecided = is_visible == Some(false) && stored.is_none();
    let sealed = stored.filter(|_| is_visible == Some(true));
    if let Some(decision) = sealed.and_then(|it| SealedDecision::of(&it, &mandate.proposal)) {
        return Ok((StatusCode::OK, encode(&decision)));
    }
    // Rule: one state shows both, so no decision can lie between them.
    if is_undecided && exposed.is_some_and(|it| mandate.proposal.is_void_after(&it.progress)) {
        return Err(VOID);
    }
    replica.order(&mandate).map_err(|_| if is_undecided { NOT_IN_FORCE } else { NOT_READY })?;
    Ok((StatusCode::ACCEPTED, Bytes::new()))
}

/// What an order would do now. A stranger learns nothing about the registrars.
async fn preview(
    State(desk): State<Arc<Desk>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    body: Bytes,
) -> Result<Bytes, Failure> {
    let is_stranger = !is_trusted(&desk.replica, &desk.export_to, from);
    if is_stranger && !desk.has_time_for_stranger() {
        return Err(BUSY);
    }
    let action: Action =
        borsh::from_slice(&body).map_err(|_| (StatusCode::BAD_REQUEST, "that is no order\n"))?;
    if is_stranger && !action.has_public_preview() {
        return Err(NOT_FOR_STRANGERS);
    }
    let exposed = desk.replica.mempool.exposed().ok_or(NOT_READY)?;
    let began = Instant::now();
    let preview = contained::run(|| Preview::of(&desk.replica.node.cluster, &exposed, action));
    if is_stranger {
        // Its cost depends on the order and the zone, and must stay within that 1% too.
        *desk.next_stranger.lock() += 100 * began.elapsed();
    }
    Ok(encode(&preview.ok_or(FAILED)?))
}

async fn roster(State(desk): State<Arc<Desk>>) -> Result<Bytes, Failure> {
    Ok(encode(&RosterProof::of(&*desk.replica.stored().ok_or(NOT_READY)?)))
}

async fn keys(State(desk): State<Arc<Desk>>) -> Result<Bytes, Failure> {
    Ok(encode(&KeysProof::of(&*desk.replica.stored().ok_or(NOT_READY)?)))
}

impl Desk {
    /// Answers from the state, unless a stranger asks.
    fn tell<T>(
        &self,
        from: SocketAddr,
        read: impl FnOnce(&septet_ledger::State) -> Result<T, Failure>,
    ) -> Result<Json<T>, Failure> {
        if !is_trusted(&self.replica, &self.export_to, from) {
            return Err(NOT_FOR_STRANGERS);
        }
        let exposed = self.replica.mempool.exposed().ok_or(NOT_READY)?;
        // Clients go by the height in the status, which is the stored one.
        let stored = self.replica.stored().filter(|it| it.state().height() > exposed.height());
        read(stored.as_ref().map_or(&exposed, |it| it.state())).map(Json)
    }

    fn has_time_for_stranger(&self) -> bool {
        let (now, mut next) = (Instant::now(), self.next_stranger.lock());
        (now >= *next).then(|| *next = now + STRANGERS_PAUSE).is_some()
    }
}

async fn standing(
    State(desk): State<Arc<Desk>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Path(signer): Path<String>,
) -> Result<Json<Option<Standing>>, Failure> {
    desk.tell(from, |state| Ok(state.standing(&name_in_path(&signer)?)))
}

async fn braked(
    State(desk): State<Arc<Desk>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
) -> Result<Json<Vec<Standing>>, Failure> {
    desk.tell(from, |state| Ok(state.braked()))
}

async fn mass_changes(
    State(desk): State<Arc<Desk>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
) -> Result<Json<Vec<Standing>>, Failure> {
    desk.tell(from, |state| Ok(state.mass_changers()))
}

/// It is in wire form, as hex.
fn name_in_path(text: &str) -> Result<Name, Failure> {
    let name = hex::decode(text).ok().and_then(|wire| Name::from_octets(wire.into()).ok());
    name.ok_or((StatusCode::BAD_REQUEST, "that is no name\n"))
}
