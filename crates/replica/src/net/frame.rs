//! A frame is what one write to a connection carries, under one encryption.
//!
//! It is a series of messages, each behind the number of its lane and its length in four bytes.

use bytes::{Buf, BufMut, Bytes};
use commonware_runtime::IoBufs;
use septet_protocol::wire::Lane;

const HEADER_BYTES: usize = 5;
/// The longest frame, which has one message.
pub const MAX_BYTES: usize = HEADER_BYTES + Lane::Blocks.max_bytes();
/// Messages share a frame up to this size. The receiver sees none of them before it has the last.
const SHARED_BYTES: usize = 16 << 10;

/// A message, and the lane that it belongs to.
pub type Message = (Lane, Bytes);

/// Makes a frame of the first message that `next` gives, and of as many more as fit.
/// `next` is told the length of the longest that it may give.
pub fn pack(mut next: impl FnMut(usize) -> Option<Message>) -> Option<IoBufs> {
    let (mut frame, mut message) = (Vec::with_capacity(1 << 10), Some(next(usize::MAX)?));
    while let Some((lane, bytes)) = message {
        frame.put_u8(lane as u8);
        frame.put_u32(bytes.len() as u32);
        if bytes.len() > SHARED_BYTES {
            let mut whole = IoBufs::from(frame);
            whole.append(bytes.into());
            return Some(whole);
        }
        frame.put_slice(&bytes);
        message = SHARED_BYTES.checked_sub(frame.len() + HEADER_BYTES).and_then(&mut next);
    }
    Some(frame.into())
}

/// Takes the first message off the `rest` of a frame of `frame_bytes`, unless that is malformed.
///
/// Rule: a short message does not keep a long frame in memory, since queues count only its own bytes.
pub fn unpack(rest: &mut Bytes, frame_bytes: usize) -> Option<Message> {
    let lane = *Lane::ALL.get(usize::from(rest.try_get_u8().ok()?))?;
    let length = rest.try_get_u32().ok()? as usize;
    let bytes = (length <= rest.len()).then(|| rest.split_to(length))?;
    Some((lane, if 2 * length < frame_bytes { Bytes::copy_from_slice(&bytes) } else { bytes }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    #[test]
    fn small_messages_share_a_frame_and_a_large_one_has_its_own() {
        let lengths = [0, 100, 9_000, 9_000, Lane::Blocks.max_bytes(), 1];
        let sent = Vec::from_iter(Lane::ALL.into_iter().zip(lengths.map(|it| vec![7; it].into())));
        let (mut queue, mut frames) = (VecDeque::<Message>::from(sent.clone()), Vec::new());
        while let Some(frame) = pack(|room| queue.pop_front_if(|it| it.1.len() <= room)) {
            let mut rest = Bytes::from(frame.coalesce());
            let length = rest.len();
            assert!(length <= MAX_BYTES);
            frames.push(Vec::from_iter(std::iter::from_fn(|| unpack(&mut rest, length))));
        }
        assert_eq!(Vec::from_iter(frames.iter().map(Vec::len)), [3, 1, 1, 1]);
        assert!(frames.concat() == sent);
    }

    #[test]
    fn an_unknown_lane_and_a_cut_message_are_malformed() {
        for frame in
            [&[8, 0, 0, 0, 0][..], &[0, 0, 0], &[0, 0, 0, 0, 2, 1], &[0, 255, 255, 255, 255]]
        {
            assert!(unpack(&mut Bytes::copy_from_slice(frame), frame.len()).is_none());
        }
    }
}
