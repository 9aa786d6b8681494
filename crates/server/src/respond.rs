//! What to do with one message, however it came.

use domain::base::iana::{ExtendedErrorCode, OptRcode};
use septet_zone::Snapshot;
use septet_zone::answer::{Kind, Query, Reply, Transport};

use crate::Verdict;

/// Enough for any reply to an update.
const VERDICT_BYTES: usize = 1232;

pub enum Response {
    /// Send this many bytes of the buffer.
    Reply(usize),
    /// Get a verdict first.
    Update,
    Silence,
}

#[inline]
pub fn to_message(
    message: &[u8],
    snapshot: Option<&Snapshot>,
    transport: Transport,
    buffer: &mut [u8],
) -> Response {
    let Some(query) = &Query::parse(message) else { return Response::Silence };
    let mut reply = Reply::new(query, transport, buffer);
    match (query.kind(), snapshot) {
        (Kind::Question, Some(snapshot)) => snapshot.answer(&mut reply),
        (Kind::Question, None) => {
            reply.set_extended_error(ExtendedErrorCode::NOT_READY.to_int(), "");
            reply.fail(OptRcode::SERVFAIL);
        }
        (Kind::Error(rcode), _) => reply.fail(rcode),
        (Kind::Update, _) => return Response::Update,
    }
    Response::Reply(reply.finish())
}

/// The reply to a message that gave [`Response::Update`]: its header and zone section
/// (RFC 2136 §3.8).
pub fn to_update(message: &[u8], verdict: &Verdict) -> Vec<u8> {
    let query = Query::parse(message).expect("it was parsed when it came");
    let mut buffer = [0; VERDICT_BYTES];
    let mut reply = Reply::new(&query, Transport::Udp, &mut buffer);
    reply.fail(verdict.rcode.into());
    if let Some((code, text)) = &verdict.reason {
        reply.set_extended_error(*code, text);
    }
    if let Some((code, data)) = &verdict.option {
        reply.add_option(*code, data);
    }
    let length = reply.finish();
    buffer[..length].to_vec()
}
