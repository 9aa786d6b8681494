//! The frame of a reply: header, question, size limit, truncation and OPT record.

use domain::base::iana::{Opcode, OptRcode, OptionCode, Rtype};

use super::query::Query;
use super::wire::{Mark, Wire};
use super::{FLAG_AA, FLAG_CD, FLAG_QR, FLAG_RD, FLAG_TC, HEADER_BYTES, OPCODE_MASK, ZONEVERSION};
use crate::{SignedSerial, proof, trie::Key};

/// The largest reply over UDP. It is not fragmented on any IPv6 path (RFC 9715).
pub const UDP_REPLY_BYTES: usize = 1232;
/// The largest reply over TCP.
pub const TCP_REPLY_BYTES: usize = 65_535;

/// What every client takes (RFC 1035 §2.3.4, RFC 6891 §6.2.3).
const CLASSIC_REPLY_BYTES: usize = 512;
const OPT_BYTES: usize = 11;
/// An Extended DNS Error without its text.
const ERROR_BYTES: usize = 6;
/// An option's code and length.
const OPTION_BYTES: usize = 4;
/// ZONEVERSION's data: a count of labels, a type and the serial.
type Version = [u8; 6];
/// With this much text and the longest question, a reply still fits in 512 bytes.
const MAX_ERROR_TEXT_BYTES: usize = 224;

/// How the query came, which decides how large its reply may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Transport {
    /// Up to [`UDP_REPLY_BYTES`], or what the query allows.
    Udp,
    /// Up to [`TCP_REPLY_BYTES`].
    Tcp,
}

/// What an answer tells, which decides what makes it out of date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shows {
    /// Only the content of the leaves that it read.
    Leaves,
    /// That something does not exist. The SOA comes along, but nobody asked for it.
    Denial,
    /// Which version it is from: it has the SOA as its answer, the seal, or ZONEVERSION.
    Version,
}

#[derive(Clone, Copy)]
pub(super) enum Section {
    Answer,
    Authority,
    Additional,
}

pub(super) struct Checkpoint(Mark, [u16; 3]);

/// A reply being written. It starts as an empty NOERROR.
pub struct Reply<'a> {
    pub(super) query: &'a Query<'a>,
    pub(super) wire: Wire<'a>,
    after_question: Mark,
    limit_bytes: usize,
    counts: [u16; 3],
    flags: u16,
    rcode: OptRcode,
    error: Option<(u16, &'a str)>,
    version: Option<Version>,
    evidence: Option<(u16, &'a [u8])>,
    /// Encoded, and the same whatever the answer.
    options: &'a [u8],
    shows: Shows,
    pub(super) first_key: Option<Key>,
    pub(super) skips_denial: bool,
    pub(super) withholds_serial: bool,
    /// What a denial then shows instead.
    pub(super) other_soa: Option<&'a SignedSerial>,
    /// The time of the newest seal that the server knows, if it has said.
    pub(super) newest_seal_s: Option<u32>,
}

impl<'a> Reply<'a> {
    /// Starts the reply to `query`.
    ///
    /// # Panics
    /// If the buffer is shorter than 512 bytes.
    #[inline]
    pub fn new(query: &'a Query<'a>, transport: Transport, buffer: &'a mut [u8]) -> Self {
        assert!(buffer.len() >= CLASSIC_REPLY_BYTES, "a reply needs a buffer of 512 bytes");
        let allowed_bytes = match transport {
            Transport::Udp => usize::from(query.edns().map_or(0, |edns| edns.udp_bytes))
                .clamp(CLASSIC_REPLY_BYTES, UDP_REPLY_BYTES),
            Transport::Tcp => TCP_REPLY_BYTES,
        };
        Self::within(query, allowed_bytes.min(buffer.len()), buffer)
    }

    /// A reply over TCP whose bytes are counted and not kept.
    pub(crate) fn unwritten(query: &'a Query<'a>) -> Self {
        Self::within(query, TCP_REPLY_BYTES, &mut [])
    }

    #[inline]
    fn within(query: &'a Query<'a>, limit_bytes: usize, buffer: &'a mut [u8]) -> Self {
        let mut wire = Wire::new(buffer);
        wire.put(&[0; HEADER_BYTES]);
        wire.remember(query.name(), query.name().len());
        wire.put(query.question);
        // An update has no RD or CD, but reserved bits (RFC 2136 §2.2).
        let copied = if query.opcode() == Opcode::UPDATE { 0 } else { FLAG_RD | FLAG_CD };
        Reply {
            query,
            after_question: wire.mark(),
            wire,
            limit_bytes,
            counts: [0; 3],
            flags: FLAG_QR | query.flags & (OPCODE_MASK | copied),
            rcode: OptRcode::NOERROR,
            error: None,
            version: None,
            evidence: None,
            options: &[],
            shows: Shows::Leaves,
            first_key: None,
            skips_denial: false,
            withholds_serial: false,
            other_soa: None,
            newest_seal_s: None,
        }
    }

    /// Makes this a reply with that code and no records.
    pub fn fail(&mut self, rcode: OptRcode) {
        self.clear();
        self.flags &= !FLAG_AA;
        self.rcode = rcode;
    }

    /// Answers with a TXT record of class CH, whose one string is `text`, or its first 255 bytes.
    pub fn answer_in_chaos(&mut self, text: &[u8]) {
        let text = &text[..text.len().min(u8::MAX.into())];
        self.set_authoritative(OptRcode::NOERROR);
        self.wire.class = domain::base::iana::Class::CH;
        self.wire.put_pointer(HEADER_BYTES);
        self.wire.put_fields(domain::base::Rtype::TXT, 0, |wire| {
            wire.put(&[text.len() as u8]);
            wire.put(text);
        });
        self.count(Section::Answer);
    }

    /// Adds an Extended DNS Error (RFC 8914), if the query has EDNS. Long text is cut short.
    ///
    /// Call it before answering where possible: afterwards, a full reply has to be truncated.
    pub fn set_extended_error(&mut self, code: u16, text: &'a str) {
        self.error = Some((code, &text[..text.floor_char_boundary(MAX_ERROR_TEXT_BYTES)]));
    }

    /// Adds an [encoded](proof::Body::encode) proof or digest, if the query has EDNS.
    pub fn set_evidence(&mut self, evidence: &'a [u8]) {
        self.evidence = Some((proof::OPTION_CODE, evidence));
    }

    /// Adds another option in place of that, if there is room for it.
    pub fn add_option(&mut self, code: u16, data: &'a [u8]) {
        self.evidence = Some((code, data));
        self.evidence = self.evidence.filter(|_| self.fits());
    }

    /// Adds options that are already encoded, if the query has EDNS. Call it before answering.
    #[inline]
    pub fn set_options(&mut self, options: &'a [u8]) {
        self.options = options;
    }

    /// Judges the expiry of signatures by a [time](crate::Claim::time_s) from a newer seal than the
    /// answer's own. Call it before answering.
    #[inline]
    pub fn set_newest_seal_time(&mut self, time_s: Option<u32>) {
        self.newest_seal_s = time_s;
    }

    /// Makes this a reply with no records, which sends the client to TCP (RFC 2181 §9).
    pub fn truncate(&mut self) {
        self.clear();
        self.flags |= FLAG_TC;
    }

    /// The most that the client takes.
    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Spares the answer a hash, if the caller has the query's [first key](crate::Snapshot::first_key).
    #[inline]
    pub fn set_first_key(&mut self, key: Option<Key>) {
        self.first_key = key;
    }

    /// For a caller that would hold a denial back. One that is sure to fit is then not written: the reply
    /// [shows](Self::shows) a denial, and is SERVFAIL.
    pub fn skip_denial(&mut self) {
        self.skips_denial = true;
    }

    /// Keeps the version's serial out of a denial, in a reply that the caller has marked. The denial
    /// gets `other_soa` instead, which must [fit](SignedSerial::fits) the version.
    ///
    /// Rule: it does so only if the query has EDNS, since otherwise the mark is lost, and only while
    /// that signature is valid. Otherwise it has no SOA. RFC 2308 §2.1 and §2.2 allow that, but BIND
    /// and PowerDNS Recursor reject it when they validate.
    pub fn withhold_serial(&mut self, other_soa: Option<&'a SignedSerial>) {
        self.withholds_serial = true;
        self.other_soa = other_soa.filter(|_| self.query.edns().is_some());
    }

    /// What the answer so far tells.
    #[inline]
    pub fn shows(&self) -> Shows {
        self.shows
    }

    /// Completes the reply, and returns its length.
    #[inline]
    pub fn finish(mut self) -> usize {
        if !self.fits() {
            self.truncate();
            // The Extended DNS Error stays: it may be the mark of a stale answer.
            self.evidence = None;
            self.version = self.version.filter(|_| self.fits());
            self.options = if self.fits() { self.options } else { &[] };
        }
        let has_opt = self.put_opt();
        let [answers, authorities, additionals] = self.counts;
        let words = [
            self.query.id,
            self.flags | self.rcode.to_int() & 0xf,
            u16::from(!self.query.question.is_empty()),
            answers,
            authorities,
            additionals + u16::from(has_opt),
        ];
        self.wire.put_at(0, words.map(u16::to_be_bytes).as_flattened());
        self.wire.length()
    }

    pub(super) fn set_authoritative(&mut self, rcode: OptRcode) {
        self.flags |= FLAG_AA;
        self.rcode = rcode;
    }

    pub(super) fn show(&mut self, shows: Shows) {
        self.shows = self.shows.max(shows);
    }

    /// Adds ZONEVERSION, of type SOA-SERIAL (RFC 9660 §4).
    ///
    /// Rule: it is left out unless the serial names the very zone that gives this answer.
    pub(super) fn set_version(&mut self, zone_labels: u8, exact_serial: Option<u32>) {
        let serial = exact_serial.map(u32::to_be_bytes);
        self.version = serial.map(|[a, b, c, d]| [zone_labels, 0, a, b, c, d]);
        self.show(Shows::Version);
    }

    /// Counts a record that was just written. Sections are written in their order.
    #[inline]
    pub(super) fn count(&mut self, section: Section) {
        let count = &mut self.counts[section as usize];
        *count = count.saturating_add(1);
    }

    /// Whether all that was written leaves room for the OPT record.
    #[inline]
    pub(super) fn fits(&self) -> bool {
        self.has_room_for(0)
    }

    #[inline]
    pub(super) fn has_room_for(&self, bytes: usize) -> bool {
        let opt_bytes = self.query.edns().map_or(0, |_| OPT_BYTES + self.option_bytes());
        self.wire.length() + bytes + opt_bytes <= self.limit_bytes
    }

    pub(super) fn checkpoint(&self) -> Checkpoint {
        Checkpoint(self.wire.mark(), self.counts)
    }

    /// Takes back the records written since the checkpoint.
    pub(super) fn rewind(&mut self, Checkpoint(mark, counts): Checkpoint) {
        self.wire.rewind(mark);
        self.counts = counts;
    }

    fn clear(&mut self) {
        self.rewind(Checkpoint(self.after_question, [0; 3]));
    }

    #[inline]
    fn option_bytes(&self) -> usize {
        self.error.map_or(0, |(_, text)| ERROR_BYTES + text.len())
            + self.version.map_or(0, |version| OPTION_BYTES + version.len())
            + self.evidence.map_or(0, |(_, data)| OPTION_BYTES + data.len())
            + self.options.len()
    }

    /// Unknown flags and options are not echoed (RFC 6891 §6.1.2 and §6.1.4).
    fn put_opt(&mut self) -> bool {
        let Some(edns) = self.query.edns() else { return false };
        let (rcode_high, dnssec_ok) = ((self.rcode.to_int() >> 4) as u8, u8::from(edns.dnssec_ok));
        self.wire.put(&[0]);
        self.wire.put_u16(Rtype::OPT.to_int());
        self.wire.put_u16(UDP_REPLY_BYTES as u16);
        self.wire.put(&[rcode_high, 0, dnssec_ok << 7, 0]);
        self.wire.put_u16(self.option_bytes() as u16);
        if !self.options.is_empty() {
            self.wire.put(self.options);
        }
        if let Some((code, text)) = self.error {
            self.wire.put_u16(OptionCode::EXTENDED_ERROR.to_int());
            self.wire.put_u16(2 + text.len() as u16);
            self.wire.put_u16(code);
            self.wire.put(text.as_bytes());
        }
        if let Some(version) = self.version {
            self.put_option(ZONEVERSION, &version);
        }
        if let Some((code, data)) = self.evidence {
            self.put_option(code, data);
        }
        true
    }

    fn put_option(&mut self, code: u16, data: &[u8]) {
        self.wire.put_u16(code);
        self.wire.put_u16(data.len() as u16);
        self.wire.put(data);
    }
}
