//! The frames of the links between sites.

use std::collections::VecDeque;

use bytes::Bytes;
use septet_protocol::wire::Lane;
use septet_replica::frame::{MAX_BYTES, Message, pack, unpack};

fn messages(frame: &[u8]) -> Option<Vec<Message>> {
    let mut rest = Bytes::copy_from_slice(frame);
    std::iter::from_fn(|| (!rest.is_empty()).then(|| unpack(&mut rest, frame.len()))).collect()
}

fn frames(messages: Vec<Message>) -> Vec<Vec<u8>> {
    let mut queue = VecDeque::from(messages);
    let frames = std::iter::from_fn(|| pack(|room| queue.pop_front_if(|it| it.1.len() <= room)));
    frames.map(|it| Bytes::from(it.coalesce()).into()).collect()
}

/// A frame that is read to its end is the one encoding of its messages.
pub fn run(input: &[u8]) -> bool {
    let Some(messages) = messages(input) else { return false };
    let frames = frames(messages);
    assert!(frames.iter().all(|it| it.len() <= MAX_BYTES && self::messages(it).is_some()));
    assert_eq!(frames.concat(), input);
    true
}

pub fn seeds() -> Vec<Vec<u8>> {
    let of_length = |bytes| Vec::from(Lane::ALL.map(|lane| (lane, vec![7; bytes].into())));
    [0, 3, 2_100].map(|bytes| frames(of_length(bytes)).concat()).into()
}
