//! Being the primary of stock secondaries: who may have the zone, and which version they get.
//!
//! Transfers and whatever is signed with TSIG end here. They are served from the exposed version
//! without waiting for a lease: a secondary is outside the promises (`docs/secondaries.md`).

mod history;
mod journal;
mod messages;
pub mod notify;
mod roll;
mod serials;
mod transfer;

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use domain::base::iana::{Class, ExtendedErrorCode, Rcode, Rtype};
use domain::base::{Message, MessageBuilder, Serial};
use domain::rdata::Soa;
use domain::rdata::tsig::Time48;
use domain::tsig::{Algorithm, Key, KeyName, ServerSequence};
use ipnet::IpNet;
use septet_zone::Records;
use septet_zone::answer::{Query, Transport};
use tokio::sync::Semaphore;

use self::history::History;
pub use self::journal::Journal;
use self::messages::Messages;
use self::notify::Target;
pub use self::roll::{LastTransfer, last_transfers};
pub use self::serials::Serials;
pub use self::transfer::Transfer;
use crate::front::Incoming;
use crate::respond::Out;
use crate::settings::{Secondaries, TsigKey, invalid};
use crate::{Response, View};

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

pub struct Primary {
    keys: HashMap<(KeyName, Algorithm), Arc<Key>>,
    allow: Vec<(IpNet, Option<Arc<Key>>)>,
    pub targets: Vec<Target>,
    pub history: Arc<History>,
    running: Arc<Semaphore>,
}

impl Primary {
    pub fn new(settings: &Secondaries, serials: Arc<Serials>) -> io::Result<Primary> {
        let keys = settings.keys.iter().map(load_key).collect::<io::Result<Vec<_>>>()?;
        let named = |name: &Option<String>| {
            let Some(name) = name else { return Ok(None) };
            let at = settings.keys.iter().position(|key| key.name == *name);
            let at = at.ok_or_else(|| invalid(format!("the key {name} is not among `keys`")))?;
            io::Result::Ok(Some(keys[at].clone()))
        };
        let allow = settings.allow.iter().map(|allow| Ok((allow.from, named(&allow.key)?)));
        let targets = settings.notify.iter();
        let targets =
            targets.map(|it| Ok(Target { to: it.to, from: it.from, key: named(&it.key)? }));
        Ok(Primary {
            allow: allow.collect::<io::Result<_>>()?,
            targets: targets.collect::<io::Result<_>>()?,
            keys: keys.into_iter().map(|k| ((k.name().clone(), k.algorithm()), k)).collect(),
            history: History::new(settings.ixfr_leaves, serials).into(),
            running: Arc::new(Semaphore::new(settings.max_transfers.into())),
        })
    }

    /// For a well-formed query that is signed, or asks for a transfer.
    #[cold]
    pub fn decide(&self, view: &View, incoming: Incoming, out: &mut Out) -> Decision {
        let Ok(mut request) = Message::from_octets(incoming.message.to_vec()) else {
            return Decision::Respond(Response::Silence);
        };
        // The check puts back the ID that was signed. A forwarder that changed it waits for its
        // own (RFC 8945 §5.5).
        let id = request.header().id();
        let checked = ServerSequence::request(&self.keys, &mut request, Time48::now());
        request.header_mut().set_id(id);
        let reply = match checked {
            Err(error) => {
                let reply = error.build_message(&request, MessageBuilder::new_vec());
                reply.ok().map(|reply| reply.finish())
            }
            Ok(tsig) => {
                let key = tsig.as_ref().map(ServerSequence::key);
                let grant = self.grant(view, incoming, out.query, &request, key);
                let mut messages = Messages::new(request, out.options, tsig);
                match grant {
                    Ok(Grant::Transfer(plan)) => {
                        let client = incoming.client;
                        return Decision::Transfer(Box::new(Transfer { plan, messages, client }));
                    }
                    Ok(Grant::Soa(soa)) => messages.next(&mut [soa].into_iter().peekable()),
                    Err(Refusal(rcode, code, text)) => messages.refusal(rcode, code, text),
                }
            }
        };
        Decision::Respond(reply.map_or(Response::Silence, |it| Response::Reply(out.copy(&it))))
    }

    fn grant(
        &self,
        view: &View,
        incoming: Incoming,
        query: &Query,
        request: &Message<Vec<u8>>,
        key: Option<&Key>,
    ) -> Result<Grant, Refusal> {
        let entry = 1 + self.entry_for(incoming.client, key).ok_or(PROHIBITED)?;
        // A site that is cut off must not tell a secondary that its copy is still good.
        let served = view.exposed.as_ref().filter(|it| it.snapshot.seal().claim.whole);
        let served = served.filter(|_| !view.cut_off).ok_or(NOT_READY)?;
        if query.name() != served.snapshot.origin().as_slice() || query.qclass() != Class::IN {
            return Err(OTHER_ZONE);
        }
        let soa = || Ok(Grant::Soa(Records::new(&served.snapshot).ok_or(NOT_READY)?.soa().clone()));
        let is_udp = incoming.transport == Transport::Udp;
        let from = match query.qtype() {
            Rtype::SOA => return soa(),
            Rtype::AXFR if is_udp => return Err(NEEDS_TCP),
            Rtype::AXFR => None,
            Rtype::IXFR => {
                let theirs = serial_of(request).ok_or(NO_SERIAL)?;
                // The SOA alone says "nothing new", or over UDP "use TCP" (RFC 1995 §2).
                if is_udp || theirs >= Serial(served.snapshot.seal().claim.serial) {
                    return soa();
                }
                Some(theirs.into_int())
            }
            _ => return Err(OTHER_TYPE),
        };
        let place = self.running.clone().try_acquire_owned().map_err(|_| BUSY)?;
        let (min_height, history) =
            (view.newest().unwrap_or(served).height(), self.history.clone());
        let is_incremental = query.qtype() == Rtype::IXFR;
        Ok(Grant::Transfer(transfer::Plan {
            from,
            entry,
            min_height,
            is_incremental,
            history,
            places: self.running.clone(),
            place: (!is_incremental).then_some(place),
        }))
    }

    /// The place of the first entry of `allow` that lets it in.
    fn entry_for(&self, client: IpAddr, key: Option<&Key>) -> Option<usize> {
        let is_key = |wanted: &Arc<Key>| key.is_some_and(|key| key.name() == wanted.name());
        self.allow
            .iter()
            .position(|(from, key)| from.contains(&client) && key.as_ref().is_none_or(is_key))
    }
}

enum Grant {
    Soa(septet_zone::Record),
    Transfer(transfer::Plan),
}

/// The serial that the sender of an IXFR has (RFC 1995 §3).
fn serial_of(request: &Message<Vec<u8>>) -> Option<Serial> {
    Some(request.authority().ok()?.limit_to::<Soa<_>>().next()?.ok()?.data().serial())
}

fn load_key(TsigKey { name, algorithm, secret }: &TsigKey) -> io::Result<Arc<Key>> {
    let bad = |problem| invalid(format!("the key {name} {problem}"));
    let algorithm = algorithm.parse().map_err(|_| bad("needs an algorithm such as hmac-sha256"))?;
    let secret = BASE64_STANDARD.decode(&secret.0).ok().filter(|secret| secret.len() >= 16);
    let secret = secret.ok_or_else(|| bad("needs a secret of at least 16 bytes, in base 64"))?;
    let name = name.parse().map_err(|_| bad("needs a domain name as its name"))?;
    Key::new(algorithm, &secret, name, None, None).map(Arc::new).map_err(invalid)
}
