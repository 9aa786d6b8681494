//! The frame of a reply: header, question, size limit, truncation and OPT record.

use domain::base::iana::{Opcode, OptRcode, OptionCode, Rtype};

use super::query::Query;
use super::wire::{Mark, Wire};
use super::{FLAG_AA, FLAG_CD, FLAG_QR, FLAG_RD, FLAG_TC, HEADER_BYTES, OPCODE_MASK};

/// The largest reply over UDP. It is not fragmented on any IPv6 path (RFC 9715).
pub const UDP_REPLY_BYTES: usize = 1232;
/// The largest reply over TCP.
pub const TCP_REPLY_BYTES: usize = 65_535;

/// What every client takes (RFC 1035 §2.3.4, RFC 6891 §6.2.3).
const CLASSIC_REPLY_BYTES: usize = 512;
const OPT_BYTES: usize = 11;
/// An Extended DNS Error without its text.
const ERROR_BYTES: usize = 6;
/// With this much text and the longest question, a reply still fits in 512 bytes.
const MAX_ERROR_TEXT_BYTES: usize = 224;

/// How the query came, which decides how large its reply may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// Up to [`UDP_REPLY_BYTES`], or what the query allows.
    Udp,
    /// Up to [`TCP_REPLY_BYTES`].
    Tcp,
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
        let limit_bytes = allowed_bytes.min(buffer.len());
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
        }
    }

    /// Makes this a reply with that code and no records.
    pub fn fail(&mut self, rcode: OptRcode) {
        self.clear();
        self.flags &= !FLAG_AA;
        self.rcode = rcode;
    }

    /// Adds an Extended DNS Error (RFC 8914), if the query has EDNS. Long text is cut short.
    ///
    /// Call it before answering where possible: afterwards, a full reply has to be truncated.
    pub fn set_extended_error(&mut self, code: u16, text: &'a str) {
        self.error = Some((code, &text[..text.floor_char_boundary(MAX_ERROR_TEXT_BYTES)]));
    }

    /// Completes the reply, and returns its length.
    #[inline]
    pub fn finish(mut self) -> usize {
        if !self.fits() {
            // The client must ask again over TCP, and ignore what it got (RFC 2181 §9).
            self.clear();
            self.flags |= FLAG_TC;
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

    /// Counts a record that was just written. Sections are written in their order.
    #[inline]
    pub(super) fn count(&mut self, section: Section) {
        let count = &mut self.counts[section as usize];
        *count = count.saturating_add(1);
    }

    /// Whether all that was written leaves room for the OPT record.
    #[inline]
    pub(super) fn fits(&self) -> bool {
        let opt_bytes = self.query.edns().map_or(0, |_| OPT_BYTES + self.option_bytes());
        self.wire.length() + opt_bytes <= self.limit_bytes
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

    fn option_bytes(&self) -> usize {
        self.error.map_or(0, |(_, text)| ERROR_BYTES + text.len())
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
        if let Some((code, text)) = self.error {
            self.wire.put_u16(OptionCode::EXTENDED_ERROR.to_int());
            self.wire.put_u16(2 + text.len() as u16);
            self.wire.put_u16(code);
            self.wire.put(text.as_bytes());
        }
        true
    }
}
