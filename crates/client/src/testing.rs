//! Parsers that are otherwise reached only through a socket or a file. Only built with `testing`.

use crate::{Receipt, tally::Reply};
use septet_ledger::update::acknowledgment::Acknowledgment;

/// The reason and the unchecked acknowledgment in a reply to an update.
pub fn parse_reply(bytes: &[u8]) -> Option<(Option<String>, Option<Acknowledgment>)> {
    Reply::parse(bytes).map(|reply| (reply.reason, reply.signed))
}

/// What [`Receipt::load`] makes of a file with this text.
pub fn parse_receipt(text: &[u8]) -> Option<Receipt> {
    Receipt::from_json(text).ok()
}
