//! From the replies of single sites to the outcome of an update. No I/O, and no clock.
//!
//! Rule: only signatures count, of f+1 sites, all by keys of one roster, which is recent. A roster
//! has one key for each site, so two incarnations are one voice. They must also agree on the room in the
//! quota, so that hostile sites can make it seem neither larger nor smaller.

use crate::{
    Receipt, SignedUpdate,
    trust::{Trust, Vouched},
};
use domain::base::{
    Message,
    iana::{Opcode, Rcode},
    opt::{ExtendedError, UnknownOptData},
};
use ed25519_dalek::VerifyingKey;
use septet_ledger::{
    Site,
    update::acknowledgment::{self, Acknowledgment, Finding, Room, TreeSignature},
};
use septet_server::{BUSY_ERROR, OVER_SHARE_ERROR};
use std::{collections::BTreeMap, time::SystemTime};

const MAX_REASON_CHARS: usize = 200;

/// What became of an update.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It took effect, and is on the disk of f+1 sites.
    Saved {
        /// Those that signed first, in rising order.
        sites: Vec<Site>,
    },
    /// It did not take effect, and never will.
    Refused {
        /// What f+1 sites answered.
        rcode: Rcode,
        /// The explanation that most of them gave. For people: a hostile site may have written it.
        reason: Option<String>,
        /// Those sites, in rising order. None, if the update could not be sent at all.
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
    rcode: Rcode,
    extended_error: u16,
    pub reason: Option<String>,
    pub signed: Option<Acknowledgment>,
    /// The key that the signature was last checked with, and the result.
    checked: Option<(VerifyingKey, bool)>,
}

/// A signed rcode, the code of its Extended DNS Error, and the room in the quota.
type Said = (Rcode, u16, Option<Room>);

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
        let signed = opt.as_ref().and_then(|opt| {
            let mut options = opt.opt().iter::<UnknownOptData<_>>().map_while(Result::ok);
            let option = options.find(|option| option.code().to_int() == acknowledgment::OPTION)?;
            borsh::from_slice(option.as_slice()).ok()
        });
        Some(Self {
            rcode: header.rcode(),
            extended_error: error.as_ref().map_or(0, |error| error.code().to_int()),
            reason: error.as_ref().and_then(ExtendedError::text_slice).map(printable),
            signed: signed.filter(|_| header.rcode() != Rcode::SERVFAIL),
            checked: None,
        })
    }

    /// Whether it is final and bears a signature, good or bad.
    pub fn is_signed(&self) -> bool {
        self.signed.is_some()
    }

    /// Whether the site sent the update away for lack of room.
    pub fn is_busy(&self) -> bool {
        self.rcode == Rcode::SERVFAIL
            && [BUSY_ERROR, OVER_SHARE_ERROR].contains(&self.extended_error)
    }

    fn says(&self) -> Option<Said> {
        Some((self.rcode, self.extended_error, self.signed.as_ref()?.signature.room()))
    }

    /// Its signature on `finding`, which it says, if the roster's key for `site` made it.
    fn signature(
        &mut self,
        finding: &Finding,
        site: Site,
        roster: &Vouched,
    ) -> Option<TreeSignature> {
        let (key, signature) = (roster.key(site)?, &self.signed.as_ref()?.signature);
        let known = self.checked.filter(|(checked, _)| checked == key).map(|(_, good)| good);
        let good = known.unwrap_or_else(|| roster.has_signed(site, finding, signature));
        self.checked = Some((*key, good));
        good.then(|| signature.clone())
    }
}

/// The latest reply of each site.
pub(crate) struct Tally<'a> {
    trust: &'a Trust,
    update: &'a SignedUpdate,
    digest: [u8; 32],
    replies: BTreeMap<Site, Reply>,
}

impl<'a> Tally<'a> {
    pub fn new(trust: &'a Trust, update: &'a SignedUpdate) -> Self {
        let digest = acknowledgment::digest(update.bytes());
        Self { trust, update, digest, replies: BTreeMap::new() }
    }

    /// Counts a reply, and gives the outcome if that settles it.
    pub fn count(
        &mut self,
        site: Site,
        reply: Reply,
        now: SystemTime,
    ) -> Option<(Outcome, Option<Receipt>)> {
        let Some(signed) = &reply.signed else {
            if !self.replies.get(&site).is_some_and(Reply::is_signed) {
                self.replies.insert(site, reply);
            }
            return None;
        };
        self.trust.offer(&signed.roster);
        let (rcode, said) = (reply.rcode, reply.says()?);
        self.replies.insert(site, reply);
        let newest = self.trust.newest()?;
        let receipt = self
            .receipt(said, &newest, now)
            .or_else(|| self.receipt(said, &self.earlier_roster(site, &newest)?, now))?;

        let sites: Vec<Site> = receipt.signatures.keys().copied().collect();
        let reason = commonest_reason(sites.iter().map(|site| &self.replies[site]));
        Some(match rcode {
            Rcode::NOERROR => (Outcome::Saved { sites }, Some(receipt)),
            _ if !receipt.finding(self.trust.key).is_outcome() => {
                (Outcome::Unknown { until: self.update.expiry(), reason }, None)
            }
            _ => (Outcome::Refused { rcode, reason, sites }, Some(receipt)),
        })
    }

    /// The roster in the reply of `site`, if f+1 replies show its keys and those are not the newest.
    /// At the end of a key period, the sites that have not yet stored the next may be the first.
    fn earlier_roster(&self, site: Site, newest: &Vouched) -> Option<Vouched> {
        let shown = &self.replies.get(&site)?.signed.as_ref()?.roster;
        let signed = self.replies.values().filter_map(|reply| reply.signed.as_ref());
        let alike = signed.filter(|it| it.roster.voting_keys == shown.voting_keys);
        (shown.voting_keys != newest.sealed.voting_keys && alike.count() >= newest.threshold())
            .then(|| Vouched::new(shown.clone(), &self.trust.origin, &self.trust.key))?
    }

    /// Signatures are checked only once there are enough of them to matter.
    fn receipt(
        &mut self,
        said @ (rcode, extended_error, _): Said,
        roster: &Vouched,
        now: SystemTime,
    ) -> Option<Receipt> {
        roster.is_recent(now).then_some(())?;
        let (zone_key, update) = (self.trust.key, self.digest);
        let finding = Finding { zone_key, update, rcode: rcode.to_int(), extended_error };
        let alike = self.replies.iter_mut().filter(|(_, r)| r.says() == Some(said));
        let alike: Vec<_> = alike.collect();
        if alike.len() < roster.threshold() {
            return None;
        }
        let signatures: BTreeMap<_, _> = alike
            .into_iter()
            .filter_map(|(&site, reply)| Some((site, reply.signature(&finding, site, roster)?)))
            .collect();
        (signatures.len() >= roster.threshold()).then(|| Receipt {
            origin: self.trust.origin.clone(),
            update: self.update.bytes().clone(),
            rcode,
            extended_error,
            roster: roster.sealed.clone(),
            signatures,
        })
    }

    /// The outcome when no more replies are awaited.
    pub fn give_up(&self, now: SystemTime) -> Outcome {
        let is_recent = self.trust.newest().is_some_and(|roster| roster.is_recent(now));
        let reason = commonest_reason(self.replies.values()).or_else(|| {
            let obstacle = "no site showed a recent seal: check this machine's clock and zone key";
            (!is_recent && self.replies.values().any(Reply::is_signed)).then(|| obstacle.into())
        });
        Outcome::Unknown { until: self.update.expiry(), reason }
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
