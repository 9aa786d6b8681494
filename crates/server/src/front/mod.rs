//! All of a reply that depends on who asked: cookies, NSID, the rate limit, and leave to transfer
//! the zone. What the reply says is for [`View`] to decide.

mod cookie;
mod limit;

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use domain::base::iana::{Class, OptRcode, OptionCode, Rtype};
use domain::base::{Header, HeaderSection};
use septet_zone::answer::{Kind, Query, Transport};
use septet_zone::trie::Key;

use self::cookie::{CLIENT_BYTES, Cookie, Cookies};
pub use self::limit::rate_limited_lately;
use self::limit::{Fate, Limiter};
use crate::counts;
use crate::respond::Out;
use crate::secondaries::{Decision, Primary, Serials, Transfer};
use crate::settings::{Networks, Settings, invalid};
use crate::{Response, View, Wait};

const MAX_NSID_BYTES: usize = 64;
/// A cookie and an NSID, each behind its code and length.
const OPTIONS_BYTES: usize = 4 + size_of::<Cookie>() + 4 + MAX_NSID_BYTES;

/// A message, and how it came.
#[derive(Clone, Copy)]
pub struct Incoming<'a> {
    pub message: &'a [u8],
    pub client: IpAddr,
    pub transport: Transport,
    /// Its [first key](septet_zone::Snapshot::first_key), if that is known already.
    pub first_key: Option<Key>,
}

impl<'a> Incoming<'a> {
    #[inline]
    pub fn new(message: &'a [u8], client: IpAddr, transport: Transport) -> Self {
        Incoming { message, client, transport, first_key: None }
    }
}

/// Says whether a site is at an address.
pub type IsSite = Box<dyn Fn(IpAddr) -> bool + Send + Sync>;

pub struct Front {
    nsid: Vec<u8>,
    /// The only clients of a hidden server.
    audience: Option<Networks>,
    is_site: Option<IsSite>,
    cookies: Cookies,
    limiter: Limiter,
    pub primary: Arc<Primary>,
}

impl Front {
    pub fn new(settings: &Settings, serials: Arc<Serials>) -> io::Result<Front> {
        let nsid = settings.nsid.clone().unwrap_or_default().into_bytes();
        if nsid.len() > MAX_NSID_BYTES {
            return Err(invalid(format!("nsid is longer than {MAX_NSID_BYTES} bytes")));
        }
        let mut secret: [u8; 16] = rand::random();
        if let Some(text) = &settings.cookie_secret {
            hex::decode_to_slice(&text.0, &mut secret)
                .map_err(|_| invalid("cookie_secret must be 32 hex digits"))?;
        }
        let limiter = Limiter::new(settings.rate_limit.clone());
        let primary = Arc::new(Primary::new(&settings.secondaries, serials)?);
        if settings.hidden && settings.priority_clients.is_empty() {
            return Err(invalid("hidden needs the registrars and guards in priority_clients"));
        }
        let audience = settings.hidden.then(|| settings.listed());
        Ok(Front { nsid, audience, is_site: None, cookies: Cookies(secret), limiter, primary })
    }

    /// See [`Options::is_site`](crate::Options::is_site).
    pub fn open_to(self, is_site: Option<IsSite>) -> Front {
        Front { is_site, ..self }
    }

    /// Whether the server is [hidden](Settings::hidden) from `client`.
    #[inline]
    pub fn is_hidden_from(&self, client: IpAddr, transport: Transport) -> bool {
        let is_site = || self.is_site.as_ref().is_some_and(|it| it(client.to_canonical()));
        self.audience.as_ref().is_some_and(|it| !it.contains(client))
            && !(transport == Transport::Tcp && is_site())
    }

    /// As [`View::respond`]. Over TCP there may be a transfer, which is then the whole reply.
    #[inline]
    pub fn respond(
        &self,
        view: &View,
        incoming: Incoming,
        wait: &mut Wait,
        now: Duration,
        buffer: &mut [u8],
    ) -> (Response, Option<Box<Transfer>>) {
        let mut transfer = None;
        let response = self.around(incoming, now, buffer, |out| {
            let is_refresh = || view.cut_off && self.primary.is_refresh(incoming.client, out.query);
            if !is_for_primary(out.query) && !is_refresh() {
                return view.decide(out, wait, now);
            }
            match self.primary.decide(view, incoming, out, wait, now) {
                Decision::Respond(response) => response,
                Decision::Transfer(granted) => {
                    let Incoming { message, client, transport, .. } = incoming;
                    counts::query(
                        transport,
                        client,
                        message.len(),
                        out.query.qtype(),
                        OptRcode::NOERROR,
                    );
                    transfer = Some(granted);
                    Response::Silence
                }
            }
        });
        (response, transfer)
    }

    /// The length of the reply to a query that cannot wait, unless the rate limit drops it.
    pub fn fall_back(
        &self,
        view: &View,
        incoming: Incoming,
        now: Duration,
        buffer: &mut [u8],
    ) -> Option<usize> {
        let response = match Query::parse(incoming.message).is_some_and(|it| is_for_primary(&it)) {
            // The empty view refuses it, under its TSIG.
            true => self.respond(&View::default(), incoming, &mut Wait::new(now), now, buffer).0,
            false => {
                self.around(incoming, now, buffer, |out| Response::Reply(view.unvouched(out, now)))
            }
        };
        match response {
            Response::Reply(length) => Some(length),
            _ => None,
        }
    }

    /// What the rate limit lets through of the reply to an update that came over UDP. A reply that
    /// slips is a bare header (RFC 2136 §3.8), and keeps its code: NOERROR would mean "saved".
    pub fn limit_update_reply(
        &self,
        client: IpAddr,
        mut reply: Vec<u8>,
        now: Duration,
    ) -> Option<Vec<u8>> {
        match self.limiter.judge(client, &reply, now) {
            Fate::Send => {}
            Fate::Slip => {
                reply.truncate(size_of::<Header>());
                reply.resize(size_of::<HeaderSection>(), 0);
                Header::for_message_slice_mut(&mut reply).set_tc(true);
            }
            Fate::Drop => return None,
        }
        Some(reply)
    }

    /// What comes before and after `decide`, for every query.
    #[inline]
    fn around(
        &self,
        Incoming { message, client, transport, first_key }: Incoming,
        now: Duration,
        buffer: &mut [u8],
        decide: impl FnOnce(&mut Out) -> Response,
    ) -> Response {
        if self.is_hidden_from(client, transport) {
            return Response::Silence;
        }
        let Some(query) = &Query::parse(message) else { return Response::Silence };
        let mut options = Options { bytes: [0; OPTIONS_BYTES], length: 0 };
        let is_proven = query.cookie().is_some_and(|sent| {
            let unix = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            let (cookie, is_valid) = self.cookies.exchange(sent, client, unix.as_secs() as u32);
            options.push(OptionCode::COOKIE, &cookie);
            is_valid
        });
        if query.wants_nsid() && !self.nsid.is_empty() {
            options.push(OptionCode::NSID, &self.nsid);
        }
        let mut out = Out::new(query, transport, buffer);
        out.first_key = first_key;
        out.options = &options.bytes[..options.length];

        let response = match query.cookie().filter(|_| query.is_empty() && !query.has_tsig()) {
            // It asks only for a cookie, or whether its own is good (RFC 7873 §5.4).
            Some(sent) if is_proven || sent.len() == CLIENT_BYTES => {
                Response::Reply(out.fail(OptRcode::NOERROR, None))
            }
            Some(_) => Response::Reply(out.fail(OptRcode::BADCOOKIE, None)),
            None if asks_for_identity(query) && !self.nsid.is_empty() => {
                Response::Reply(out.chaos(&self.nsid))
            }
            None => decide(&mut out),
        };
        let Response::Reply(length) = response else { return response };
        counts::query(transport, client, message.len(), query.qtype(), out.rcode());
        let fate = match is_proven || transport == Transport::Tcp {
            true => Fate::Send,
            false => self.limiter.judge(client, &out.buffer[..length], now),
        };
        let (length, rcode) = match fate {
            Fate::Send => (length, out.rcode()),
            Fate::Slip if query.kind() == Kind::Update => {
                (out.truncated_with(out.buffer[3]), out.rcode())
            }
            Fate::Slip => (out.truncated(), OptRcode::NOERROR),
            Fate::Drop => return Response::Silence,
        };
        counts::response(transport, client, length, rcode);
        Response::Reply(length)
    }
}

#[inline]
fn is_for_primary(query: &Query) -> bool {
    let is_transfer = matches!(query.qtype(), Rtype::AXFR | Rtype::IXFR);
    query.has_tsig() || (is_transfer && query.kind() == Kind::Question)
}

/// RFC 4892 §2.3. One with a TSIG is left to the code that can sign its reply.
#[inline]
fn asks_for_identity(query: &Query) -> bool {
    query.qclass() == Class::CH
        && matches!(query.name(), b"\x02id\x06server\0" | b"\x08hostname\x04bind\0")
        && (query.kind(), query.qtype()) == (Kind::Question, Rtype::TXT)
        && !query.has_tsig()
}

/// Encoded EDNS options.
struct Options {
    bytes: [u8; OPTIONS_BYTES],
    length: usize,
}

impl Options {
    fn push(&mut self, code: OptionCode, data: &[u8]) {
        for part in [&code.to_int().to_be_bytes(), &(data.len() as u16).to_be_bytes(), data] {
            self.bytes[self.length..][..part.len()].copy_from_slice(part);
            self.length += part.len();
        }
    }
}
