//! The messages of a reply to a secondary, each signed if the request was (RFC 8945 §5.3.1).

use std::iter::Peekable;
use std::time::{Duration, Instant};

use domain::base::iana::{Class, ExtendedErrorCode, OptionCode, Rcode, Rtype};
use domain::base::message_builder::{AnswerBuilder, OptBuilder};
use domain::base::name::ToLabelIter;
use domain::base::record::ComposeRecord;
use domain::base::wire::Composer;
use domain::base::{Message, MessageBuilder};
use domain::dep::octseq::OctetsBuilder;
use domain::rdata::Soa;
use septet_zone::answer::{Query, TCP_REPLY_BYTES, UDP_REPLY_BYTES};
use septet_zone::{Record, Records, Snapshot};
use tokio::sync::mpsc;

use crate::tsig::Signer;

/// A secondary that reads slowly cannot hold a version for longer.
const TIME_LIMIT: Duration = Duration::from_secs(3600);
const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// RFC 9660 §2: the option's code, and its length.
const ZONEVERSION: [u8; 4] = [0, 19, 0, 6];
/// A message ends before the record that would take it past this, unless that is its first.
const MESSAGE_BYTES: usize = 16 << 10;
/// To the name in the question, which every message repeats.
const ORIGIN_POINTER: [u8; 2] = [0xc0, 12];

/// Writes the replies to one request.
pub struct Messages {
    request: Message<Vec<u8>>,
    /// Encoded EDNS options.
    options: Vec<u8>,
    tsig: Option<Signer>,
}

impl Messages {
    /// `request` is a well-formed query. Each reply gets the encoded EDNS `options`.
    pub fn new(request: &[u8], options: &[u8], tsig: Option<Signer>) -> Messages {
        let request = Message::from_octets(request.to_vec()).expect("it has a header");
        Messages { request, options: options.to_vec(), tsig }
    }

    /// Sends all of `records`, and blocks meanwhile. None if the transfer was not completed.
    pub fn send(
        &mut self,
        records: impl Iterator<Item = Record>,
        sender: &mpsc::Sender<Vec<u8>>,
    ) -> Option<()> {
        self.send_from(&[], records, sender)
    }

    /// The same for records of these `versions`. It gives up if one of them costs too much to keep.
    pub(super) fn send_from(
        &mut self,
        versions: &[&Snapshot],
        records: impl Iterator<Item = Record>,
        sender: &mpsc::Sender<Vec<u8>>,
    ) -> Option<()> {
        let (mut records, started) = (records.peekable(), Instant::now());
        let (mut sent_bytes, mut log_after) = (0, LOG_INTERVAL);
        let readers = Vec::from_iter(versions.iter().map(|it| it.trie().reader()));
        while records.peek().is_some() {
            let message = self.next(&mut records).filter(|_| started.elapsed() < TIME_LIMIT)?;
            if readers.iter().any(|it| it.must_give_up()) {
                tracing::warn!("a slow zone transfer is ended: it keeps too many old segments");
                return None;
            }
            sent_bytes += message.len();
            sender.blocking_send(message).ok()?;
            if started.elapsed() > log_after {
                log_after += LOG_INTERVAL;
                let (mb, seconds) = (sent_bytes / 1_000_000, started.elapsed().as_secs());
                tracing::info!("a zone transfer has sent {mb} MB in {seconds} s, and goes on");
            }
        }
        Some(())
    }

    /// The reply that has only the SOA.
    pub(super) fn soa(&mut self, snapshot: &Snapshot) -> Option<Vec<u8>> {
        let request = self.request.clone();
        let query = Query::parse(request.as_slice())?;
        let (records, claim) = (Records::new(snapshot)?, snapshot.seal().claim);
        if query.wants_version() && claim.is_exact() {
            let labels = snapshot.origin().label_count() as u8 - 1;
            self.options
                .extend([&ZONEVERSION[..], &[labels, 0], &claim.serial.to_be_bytes()].concat());
        }
        let is_signed = query.qtype() == Rtype::SOA && query.edns().is_some_and(|it| it.dnssec_ok);
        let signatures = is_signed.then(|| records.soa_signatures()).into_iter().flatten();
        self.next(&mut [records.soa().clone()].into_iter().chain(signatures).peekable())
    }

    /// The SOA in `reply`, which answers a query for it, as the whole reply to an IXFR (RFC 1995 §2). It
    /// comes with whether the sender has that serial or a newer one.
    pub fn soa_from(&mut self, reply: &[u8]) -> Option<(Vec<u8>, bool)> {
        let answer = Message::from_slice(reply).ok()?.answer().ok()?;
        let soa = answer.limit_to::<Soa<_>>().next()?.ok()?;
        let theirs = super::serial_of(self.request.as_slice());
        let is_up_to_date = theirs.is_some_and(|theirs| theirs >= soa.data().serial());
        let mut message = self.start(Rcode::NOERROR)?;
        message.header_mut().set_aa(true);
        message.push(soa).ok()?;
        Some((self.finish(message, None)?, is_up_to_date))
    }

    /// A message with the next of `records`. None if one is too large for any message.
    fn next(&mut self, records: &mut Peekable<impl Iterator<Item = Record>>) -> Option<Vec<u8>> {
        let origin_bytes = self.request.first_question()?.qname().compose_len().into();
        let mut message = self.start(Rcode::NOERROR)?;
        message.header_mut().set_aa(true);
        while let Some(record) = records.next_if(|record| {
            message.counts().ancount() == 0
                || message.as_slice().len() + record.rdata.len() < MESSAGE_BYTES
        }) {
            message.push(InZone { record, origin_bytes }).ok()?;
        }
        self.finish(message, None)
    }

    /// A message with no records, and this Extended DNS Error.
    pub fn refusal(
        &mut self,
        rcode: Rcode,
        code: ExtendedErrorCode,
        text: &str,
    ) -> Option<Vec<u8>> {
        let reason = [&code.to_int().to_be_bytes(), text.as_bytes()].concat();
        self.finish(self.start(rcode)?, Some(&reason))
    }

    fn start(&self, rcode: Rcode) -> Option<AnswerBuilder<Vec<u8>>> {
        MessageBuilder::new_vec().start_answer(&self.request, rcode).ok()
    }

    fn finish(
        &mut self,
        message: AnswerBuilder<Vec<u8>>,
        reason: Option<&[u8]>,
    ) -> Option<Vec<u8>> {
        let mut message = message.additional();
        if let Some(theirs) = self.request.opt() {
            let fill = |opt: &mut OptBuilder<Vec<u8>>| {
                opt.set_udp_payload_size(UDP_REPLY_BYTES as u16);
                opt.set_dnssec_ok(theirs.dnssec_ok());
                let reason = reason.map(|data| (OptionCode::EXTENDED_ERROR, data));
                decode(&self.options).chain(reason).try_for_each(|(code, data)| {
                    opt.push_raw_option(code, data.len() as u16, |to| to.append_slice(data))
                })
            };
            message.opt(fill).ok()?;
        }
        let mut message = message.finish();
        if let Some(tsig) = &mut self.tsig {
            tsig.sign(&mut message);
        }
        Some(message).filter(|message| message.len() <= TCP_REPLY_BYTES)
    }
}

fn decode(mut options: &[u8]) -> impl Iterator<Item = (OptionCode, &[u8])> {
    std::iter::from_fn(move || {
        let [a, b, c, d] = *options.split_off(..4)? else { return None };
        let data = options.split_off(..usize::from(u16::from_be_bytes([c, d])))?;
        Some((OptionCode::from_int(u16::from_be_bytes([a, b])), data))
    })
}

/// A record whose owner ends in the origin. Only that is compressed: most of a signed zone is
/// hashes and signatures.
struct InZone {
    record: Record,
    origin_bytes: usize,
}

impl ComposeRecord for InZone {
    fn compose_record<T: Composer + ?Sized>(&self, target: &mut T) -> Result<(), T::AppendError> {
        let Record { name, rtype, ttl, rdata } = &self.record;
        let parts: [&[u8]; 7] = [
            &name.as_slice()[..name.len() - self.origin_bytes],
            if self.origin_bytes > 1 { &ORIGIN_POINTER } else { &[0] },
            &rtype.to_int().to_be_bytes(),
            &Class::IN.to_int().to_be_bytes(),
            &ttl.to_be_bytes(),
            &(rdata.len() as u16).to_be_bytes(),
            rdata,
        ];
        parts.into_iter().try_for_each(|part| target.append_slice(part))
    }
}

#[cfg(test)]
mod tests {
    use septet_zone::testing::LocalSigner;
    use septet_zone::trie::{Prefix, Segment, Trie};
    use septet_zone::{Name, Validity};

    use super::*;

    fn rewritten(zone: &Trie) -> Trie {
        let mut bytes = Vec::new();
        zone.write_segment(Prefix::ALL, &mut bytes);
        zone.add_segment(
            Segment::decode(0, Prefix::ALL, bytes.into(), zone.salt()).unwrap().into(),
        );
        zone.moved().unwrap()
    }

    /// Whether an AXFR of `zone` is completed, if `meanwhile` runs as it begins and its result is kept.
    fn completes<T>(zone: &Trie, meanwhile: impl Fn() -> T) -> bool {
        let (signer, origin) = signer();
        let seal = signer.seal(&origin, zone, 1);
        let version = Snapshot::new(origin, signer.key(), zone.clone(), seal);
        let (soa, mut kept) = (Records::new(&version).unwrap().soa().clone(), None);
        let records = [soa].into_iter().inspect(|_| kept = Some(meanwhile()));
        let axfr = b"\0\0\0\0\0\x01\0\0\0\0\0\0\x05quill\0\0\xfc\0\x01";
        let (sender, _receiver) = mpsc::channel(1);
        Messages::new(axfr, &[], None).send_from(&[&version], records, &sender).is_some()
    }

    fn signer() -> (LocalSigner, Name) {
        (LocalSigner::new(Validity { inception: 1, expiration: 2 }), "quill.".parse().unwrap())
    }

    #[test]
    fn a_slow_transfer_is_cut_off_only_for_another_slow_one() {
        let (signer, origin) = signer();
        let text = "$TTL 60\n@ SOA ns.example. x 1 1 1 1 1\n@ NS ns.example.\n";
        let new = || rewritten(&signer.sign_zone(&origin, text));

        let zone = new();
        let keep_recent_versions = || {
            let recent = rewritten(&zone);
            (rewritten(&recent), recent)
        };
        assert!(completes(&zone, keep_recent_versions), "the only transfer is cut off");

        for is_slow in [false, true] {
            let zone = new();
            let read_a_recent_version = || {
                let recent = rewritten(&zone);
                let slow = is_slow.then(|| recent.reader());
                (rewritten(&recent), slow, recent.reader())
            };
            assert_eq!(completes(&zone, read_a_recent_version), !is_slow);
        }
    }
}
