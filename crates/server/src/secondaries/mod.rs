//! Being the primary of stock secondaries: who may have the zone, and which version they get.
//!
//! Transfers and whatever is signed with TSIG end here. Rule: a transfer is an answer. Like the SOA by
//! which a secondary decides on one, it needs a lease that covers its request.

mod history;
mod journal;
mod messages;
pub mod notify;
mod roll;
mod serials;
mod transfer;
mod watch;

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use domain::base::iana::{Class, ExtendedErrorCode, OptRcode, Rcode, Rtype};
use domain::base::{Message, Serial};
use domain::rdata::Soa;
use ipnet::IpNet;
use septet_zone::Snapshot;
use septet_zone::answer::{Kind, Query, Transport};
use tokio::sync::Semaphore;

use self::history::History;
pub use self::journal::Journal;
pub use self::messages::Messages;
use self::notify::Target;
pub use self::roll::{LastTransfer, Sending, failing_secondaries, is_transferring, last_transfers};
pub use self::serials::Serials;
pub use self::transfer::Transfer;
use crate::front::Incoming;
use crate::respond::Out;
use crate::settings::{Secondaries, TsigKey, invalid};
use crate::tsig::{self, Key, Signer};
use crate::{Response, View, Wait};

pub enum Decision {
    Respond(Response),
    Transfer(Box<Transfer>),
}

struct Refusal(Rcode, ExtendedErrorCode, &'static str);

/// What a client that is no secondary is told when it asks for the zone.
pub const TRANSFER_PROHIBITED: &str = "this address and key may not transfer the zone";

const PROHIBITED: Refusal =
    Refusal(Rcode::REFUSED, ExtendedErrorCode::PROHIBITED, TRANSFER_PROHIBITED);
const NOT_READY: Refusal =
    Refusal(Rcode::SERVFAIL, ExtendedErrorCode::NOT_READY, "this site is behind: ask another");
const BUSY: Refusal =
    Refusal(Rcode::SERVFAIL, ExtendedErrorCode::OTHER, "too many transfers are running");
const OTHER_ZONE: Refusal =
    Refusal(Rcode::NOTAUTH, ExtendedErrorCode::NOT_AUTHORITATIVE, "not this server's zone");
const OTHER_TYPE: Refusal =
    Refusal(Rcode::REFUSED, ExtendedErrorCode::NOT_SUPPORTED, "TSIG is for SOA, AXFR and IXFR");
const NEEDS_TCP: Refusal =
    Refusal(Rcode::NOTIMP, ExtendedErrorCode::NOT_SUPPORTED, "AXFR needs TCP");
const NO_SERIAL: Refusal =
    Refusal(Rcode::FORMERR, ExtendedErrorCode::OTHER, "IXFR needs the secondary's SOA");

const UPDATE_WITH_TSIG: &str = "TSIG is not accepted: sign with the registrar's SIG(0) key";

pub struct Primary {
    keys: Vec<Arc<Key>>,
    allow: Vec<(IpNet, Option<Arc<Key>>)>,
    pub targets: Vec<Target>,
    pub history: Arc<History>,
    running: Arc<Semaphore>,
    /// As many places again, for the AXFRs that run or wait for a tick.
    axfrs: Arc<Semaphore>,
}

impl Primary {
    pub fn new(settings: &Secondaries, serials: Arc<Serials>) -> io::Result<Primary> {
        let keys = (1..).zip(&settings.keys).map(load_key).collect::<io::Result<Vec<_>>>()?;
        let named = |name: &Option<String>, list: &str, place: u32| {
            let Some(name) = name else { return Ok(None) };
            let problem =
                || format!("entry {place} of `{list}` names a key that is not among `keys`");
            let at = settings.keys.iter().position(|key| key.name == *name);
            io::Result::Ok(Some(keys[at.ok_or_else(|| invalid(problem()))?].clone()))
        };
        let allow = (1..).zip(&settings.allow);
        let allow = allow.map(|(place, it)| Ok((it.from, named(&it.key, "allow", place)?)));
        let targets = (1..).zip(&settings.notify).map(|(place, it)| {
            Ok(Target { to: it.to, from: it.from, key: named(&it.key, "notify", place)? })
        });
        Ok(Primary {
            allow: allow.collect::<io::Result<_>>()?,
            targets: targets.collect::<io::Result<_>>()?,
            keys,
            history: History::new(settings.ixfr_leaves, serials).into(),
            axfrs: Arc::new(Semaphore::new(settings.max_transfers.into())),
            running: Arc::new(Semaphore::new(settings.max_transfers.into())),
        })
    }

    /// Whether a secondary without a key may be asking with `query` if its copy is still good. Loopback
    /// may transfer by default, and so counts only if it is notified. No secondary asks for a proof.
    #[cold]
    pub fn is_refresh(&self, client: IpAddr, query: &Query) -> bool {
        let is_notified = || self.targets.iter().any(|it| it.to.ip() == client);
        query.qtype() == Rtype::SOA
            && query.kind() == Kind::Question
            && query.ask().is_none()
            && self.entry_for(client, None).is_some()
            && (!client.is_loopback() || is_notified())
    }

    /// For any message with a TSIG, and for a well-formed query that asks for a transfer.
    #[cold]
    pub fn decide(
        &self,
        view: &View,
        incoming: Incoming,
        out: &mut Out,
        wait: &mut Wait,
        now: Duration,
    ) -> Decision {
        let query = out.query;
        let signer = match tsig::check(&self.keys, incoming.message, query) {
            Ok(authentic) => authentic.map(|it| it.signer),
            // No key would help, and the refusal says what does.
            Err(it) if it.is_key_unknown && query.kind() == Kind::Update => {
                return Decision::Respond(Response::Update);
            }
            Err(it) => return Decision::Respond(Response::Reply(out.copy(&it.reply))),
        };
        let mut failure = |rcode, reason| {
            let length = out.fail(rcode, reason);
            Some(out.buffer[..length].to_vec())
        };
        let reply = match query.kind() {
            Kind::Update => {
                failure(OptRcode::REFUSED, Some((ExtendedErrorCode::PROHIBITED, UPDATE_WITH_TSIG)))
            }
            Kind::Error(rcode) => failure(rcode, None),
            Kind::Question => {
                let messages = |signer| Messages::new(incoming.message, out.options, signer);
                match self.grant(view, incoming, query, signer.as_ref(), wait, now) {
                    Ok(Grant::Wait) => return Decision::Respond(Response::Wait),
                    Ok(Grant::Transfer(plan)) => {
                        let (messages, client) = (messages(signer), incoming.client);
                        return Decision::Transfer(Box::new(Transfer { plan, messages, client }));
                    }
                    Ok(Grant::Soa(snapshot)) => messages(None).soa(snapshot),
                    Err(Refusal(rcode, code, text)) => messages(None).refusal(rcode, code, text),
                }
            }
        };
        let reply = reply.map(|reply| match signer {
            Some(signer) => signer.sign_reply(reply, query, incoming.transport),
            None => reply,
        });
        Decision::Respond(reply.map_or(Response::Silence, |it| Response::Reply(out.copy(&it))))
    }

    fn grant<'a>(
        &self,
        view: &'a View,
        incoming: Incoming,
        query: &Query,
        key: Option<&Signer>,
        wait: &mut Wait,
        now: Duration,
    ) -> Result<Grant<'a>, Refusal> {
        let entry = 1 + self.entry_for(incoming.client, key).ok_or(PROHIBITED)?;
        // A site that is cut off must not tell a secondary that its copy is still good.
        let served = view.exposed.as_ref().filter(|it| it.snapshot.seal().claim.whole);
        let served = served.filter(|_| !view.cut_off).ok_or(NOT_READY)?;
        if query.name() != served.snapshot.origin().as_slice() || query.qclass() != Class::IN {
            return Err(OTHER_ZONE);
        }
        let is_udp = incoming.transport == Transport::Udp;
        let (from, axfr_place) = match query.qtype() {
            Rtype::SOA => (None, None),
            Rtype::AXFR if is_udp => return Err(NEEDS_TCP),
            Rtype::AXFR => (None, Some(self.axfrs.clone().try_acquire_owned().map_err(|_| BUSY)?)),
            Rtype::IXFR => (Some(serial_of(incoming.message).ok_or(NO_SERIAL)?), None),
            _ => return Err(OTHER_TYPE),
        };
        // To an IXFR over UDP, the SOA alone says "nothing new" or "use TCP" (RFC 1995 §2).
        if is_udp || query.qtype() == Rtype::SOA {
            return match view.whole_zone(wait, now) {
                Poll::Ready(fresh) => Ok(Grant::Soa(&fresh.ok_or(NOT_READY)?.snapshot)),
                Poll::Pending => Ok(Grant::Wait),
            };
        }
        Ok(Grant::Transfer(transfer::Plan {
            from,
            entry,
            wait: *wait,
            awaits_its_second: from.is_some(),
            history: self.history.clone(),
            places: self.running.clone(),
            _axfr_place: axfr_place,
        }))
    }

    /// The place of the first entry of `allow` that lets it in.
    fn entry_for(&self, client: IpAddr, key: Option<&Signer>) -> Option<usize> {
        let is_key = |wanted: &Arc<Key>| key.is_some_and(|key| key.uses(wanted));
        self.allow
            .iter()
            .position(|(from, key)| from.contains(&client) && key.as_ref().is_none_or(is_key))
    }
}

enum Grant<'a> {
    Wait,
    Soa(&'a Snapshot),
    Transfer(transfer::Plan),
}

/// The serial that the sender of an IXFR has (RFC 1995 §3).
fn serial_of(request: &[u8]) -> Option<Serial> {
    let request = Message::from_slice(request).ok()?;
    Some(request.authority().ok()?.limit_to::<Soa<_>>().next()?.ok()?.data().serial())
}

/// An error gives the key's place and not its name, which may be a secret in the wrong field.
fn load_key((place, TsigKey { name, algorithm, secret }): (u32, &TsigKey)) -> io::Result<Arc<Key>> {
    let key = Key::new(name, algorithm, &secret.0, 16);
    key.map(Arc::new).map_err(|problem| invalid(format!("entry {place} of `keys` {problem}")))
}
