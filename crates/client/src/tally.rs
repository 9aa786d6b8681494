//! From the replies of single sites to the outcome of an update. No I/O, and no clock.

use domain::base::{
    Message,
    iana::{ExtendedErrorCode, Opcode, Rcode},
    opt::ExtendedError,
};
use septet_ledger::{Site, update::Refusal};
use std::{collections::BTreeMap, time::SystemTime};

const MAX_REASON_CHARS: usize = 200;

/// What became of an update.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It took effect, and is on the disk of f+1 sites.
    Saved {
        /// Those that acknowledged first, in rising order.
        sites: Vec<Site>,
    },
    /// It did not take effect, and never will.
    Refused {
        /// What f+1 sites answered.
        rcode: Rcode,
        /// The explanation that most of them gave. For people: a hostile site may have written it.
        reason: Option<String>,
        /// Those sites, in rising order. None, if the update was too large to be sent.
        sites: Vec<Site>,
    },
    /// It may have taken effect, or still may. Submitting it again is safe.
    Unknown {
        /// It cannot take effect after this time, by the cluster's clock.
        until: SystemTime,
        /// What most sites that answered gave as the obstacle.
        reason: Option<String>,
    },
}

/// One site's reply to an update.
#[derive(Debug)]
pub(crate) struct Reply {
    pub message_id: u16,
    rcode: Rcode,
    expired: bool,
    reason: Option<String>,
}

impl Reply {
    /// `None` if `bytes` is not a reply to an UPDATE.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let message = Message::from_octets(bytes).ok()?;
        let header = message.header();
        if !header.qr() || header.opcode() != Opcode::UPDATE || message.opt_rcode().is_ext() {
            return None;
        }
        let opt = message.opt();
        let error: Option<ExtendedError<&[u8]>> = opt.as_ref().and_then(|opt| opt.opt().first());
        let error = error.as_ref();
        Some(Self {
            message_id: header.id(),
            rcode: header.rcode(),
            expired: header.rcode() == Refusal::Expired.rcode()
                && error.is_some_and(|error| error.code() == ExtendedErrorCode::SIGNATURE_EXPIRED),
            reason: error.and_then(ExtendedError::text_slice).map(printable),
        })
    }

    /// Whether asking this site again is pointless.
    pub fn is_last_word(&self) -> bool {
        self.rcode != Rcode::SERVFAIL
    }
}

/// The latest reply of each site.
pub(crate) struct Tally {
    threshold: usize,
    expiry: SystemTime,
    replies: BTreeMap<Site, Reply>,
}

impl Tally {
    pub fn new(threshold: usize, expiry: SystemTime) -> Self {
        Self { threshold, expiry, replies: BTreeMap::new() }
    }

    /// Counts a reply, and gives the outcome if that settles it.
    pub fn count(&mut self, site: Site, reply: Reply) -> Option<Outcome> {
        let (rcode, expired) = (reply.rcode, reply.expired);
        self.replies.insert(site, reply);
        let alike = self.replies.iter().filter(|(_, r)| (r.rcode, r.expired) == (rcode, expired));
        let sites: Vec<Site> = alike.clone().map(|(site, _)| *site).collect();
        if sites.len() < self.threshold || rcode == Rcode::SERVFAIL {
            return None;
        }
        let reason = commonest_reason(alike.map(|(_, reply)| reply));
        Some(match rcode {
            Rcode::NOERROR => Outcome::Saved { sites },
            // A replica forgets an update when it expires, even one that took effect.
            _ if expired => Outcome::Unknown { until: self.expiry, reason },
            _ => Outcome::Refused { rcode, reason, sites },
        })
    }

    /// The outcome when no more replies are awaited.
    pub fn give_up(&self) -> Outcome {
        Outcome::Unknown { until: self.expiry, reason: commonest_reason(self.replies.values()) }
    }
}

fn commonest_reason<'a>(replies: impl Iterator<Item = &'a Reply>) -> Option<String> {
    let reasons: Vec<&String> = replies.filter_map(|reply| reply.reason.as_ref()).collect();
    let votes = |reason: &&&String| reasons.iter().filter(|other| other == reason).count();
    reasons.iter().max_by_key(votes).map(|reason| reason.to_string())
}

/// A hostile site's text must not be able to drive the terminal that it is printed on.
fn printable(text: &[u8]) -> String {
    let text = text.iter().filter(|byte| byte.is_ascii_graphic() || **byte == b' ');
    text.take(MAX_REASON_CHARS).map(|byte| char::from(*byte)).collect()
}
