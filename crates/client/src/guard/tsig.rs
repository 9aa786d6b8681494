//! TSIG (RFC 8945) between a local client and its guard. No replica ever sees this key.

use crate::FileError;
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use domain::{
    base::{Message, MessageBuilder, ParsedName, iana::Rtype},
    rdata::{
        AllRecordData,
        tsig::{Time48, Tsig},
    },
    tsig::{Key, ServerTransaction},
};
use septet_zone::answer::{Query, TCP_REPLY_BYTES, Transport, UDP_REPLY_BYTES};
use std::{path::Path, sync::Arc};
use zeroize::Zeroizing;

/// A secret that a guard shares with its local clients.
pub struct TsigKey(Arc<Key>);

/// A message whose TSIG has been verified.
pub(super) struct Authentic {
    /// As it was before the TSIG was added.
    pub message: Vec<u8>,
    pub signed_at_s: u64,
    transaction: ServerTransaction<Arc<Key>>,
}

impl TsigKey {
    /// Reads a file as `tsig-keygen` writes it and `nsupdate -k` reads it.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let path = path.as_ref();
        let text = std::fs::read_to_string(path).map_err(|error| FileError::new(path, error))?;
        Self::parse(&Zeroizing::new(text)).ok_or_else(|| {
            FileError::new(path, "not a TSIG key: make one with `tsig-keygen -a hmac-sha256`")
        })
    }

    fn parse(text: &str) -> Option<Self> {
        let is_gap = |c: char| c.is_whitespace() || "\"{};".contains(c);
        let words: Vec<&str> = text.split(is_gap).filter(|word| !word.is_empty()).collect();
        let ["key", name, "algorithm", algorithm, "secret", secret] = words[..] else {
            return None;
        };
        let secret = Zeroizing::new(BASE64.decode(secret).ok()?);
        let key = Key::new(algorithm.parse().ok()?, &secret, name.parse().ok()?, None, None);
        Some(Self(Arc::new(key.ok()?)))
    }

    /// Nothing if `bytes` has no TSIG. The error is the reply to a bad one.
    pub(super) fn check(&self, bytes: &[u8]) -> Result<Option<Box<Authentic>>, Vec<u8>> {
        let Some((start, signed_at_s)) = find_tsig(bytes) else { return Ok(None) };
        let mut message = Message::from_octets(bytes.to_vec()).expect("it has a header");
        match ServerTransaction::request(&self.0, &mut message, Time48::now()) {
            Ok(transaction) => Ok(transaction.map(|transaction| {
                let message = message.as_slice()[..start].to_vec();
                Box::new(Authentic { message, signed_at_s, transaction })
            })),
            Err(error) => {
                let reply = error.build_message(&message, MessageBuilder::new_vec());
                Err(reply.map(|reply| reply.finish()).unwrap_or_default())
            }
        }
    }
}

/// Where the TSIG starts, and when it was signed.
fn find_tsig(bytes: &[u8]) -> Option<(usize, u64)> {
    let message = Message::from_octets(bytes).ok()?;
    let mut additional = message.additional().ok()?;
    loop {
        let (start, record) = (additional.pos(), additional.next()?.ok()?);
        if record.rtype() == Rtype::TSIG {
            let record = record.into_record::<Tsig<_, ParsedName<_>>>().ok()??;
            return Some((start, record.data().time_signed().into()));
        }
    }
}

impl Authentic {
    /// Signs the reply to this message. Given a key, `nsupdate` signs its query for the SOA too.
    pub fn sign(self, reply: &[u8], query: &Query, transport: Transport) -> Option<Vec<u8>> {
        let reply = Message::from_octets(reply).ok()?;
        let room = match (transport, query.edns()) {
            (Transport::Tcp, _) => TCP_REPLY_BYTES,
            (Transport::Udp, None) => 512,
            (Transport::Udp, Some(edns)) => usize::from(edns.udp_bytes).clamp(512, UDP_REPLY_BYTES),
        };
        let start = || {
            let mut builder = MessageBuilder::new_vec().question();
            *builder.header_mut() = reply.header();
            reply.question().try_for_each(|question| builder.push(question.ok()?).ok())?;
            Some(builder)
        };
        let whole = reply.copy_records(start()?.answer(), |record| {
            record.into_any_record::<AllRecordData<_, ParsedName<_>>>().ok()
        });
        let tsig_bytes = usize::from(self.transaction.key().compose_len());
        let mut builder = match whole {
            Ok(whole) if whole.as_slice().len() + tsig_bytes <= room => whole,
            _ => {
                let mut truncated = start()?.additional();
                truncated.header_mut().set_tc(true);
                truncated
            }
        };
        self.transaction.answer(&mut builder, Time48::now()).ok()?;
        Some(builder.finish())
    }
}
