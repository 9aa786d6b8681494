//! Pins the bytes of messages, since moving a field or a variant changes them without a warning.
//!
//! A message that has been released changes only behind a new protocol number. The ledger's tests
//! pin the blocks, notices and seals that these messages carry.

use borsh::BorshSerialize;
use bytes::Bytes;
use septet_protocol::{
    Table, encode,
    leases::{ConditionalRelease, EarlyReport, Grant, Heights, Message, Reach},
    outage::Answer,
    wire::{BatchId, BlockMessage, DateReport, Gossip, Lane, Mark, Reply, Request, VoteStatus},
};

/// In `expected`, `7:8` is the number 7 in eight bytes, `7*16` is sixteen sevens, and `7` is one.
#[track_caller]
fn pin(message: impl BorshSerialize, expected: &str) {
    let field = |text: &str| {
        let (value, count) = text.split_once([':', '*']).unwrap_or((text, "1"));
        let value: u8 = value.parse().unwrap();
        let mut bytes = vec![value];
        bytes.resize(count.parse().unwrap(), if text.contains('*') { value } else { 0 });
        bytes
    };
    assert_eq!(encode(&message), Vec::from_iter(expected.split(' ').flat_map(field)));
}

const DATA: Bytes = Bytes::from_static(&[9, 9]);

#[test]
fn transfer_messages_are_pinned() {
    pin(Table::BOTH, "0 1");
    pin(Request::Newest, "0");
    pin(Request::Steps { after: 7, wait: true }, "1 7:8 1");
    pin(Request::Hold, "3");
    pin(Request::CallBack { incarnation: 2 }, "6 2:8");
    pin([Request::Identify, Request::Size], "7 8");
    pin(Request::Standing([5; 16]), "11 5*16");
    pin(Request::Claim { site: 3, incarnation: 2 }, "12 3 2:8");
    pin(Request::Address { told_by: 3 }, "13 3");
    pin(Request::Volumes { first: 2, last: 7 }, "15 2:8 7:8");
    pin(Request::Volume { name: (2, [4; 8]), offset: 7 }, "16 2:8 4*8 7:8");

    pin(Reply::Lacking, "0");
    pin(Reply::Steps(vec![DATA], true), "2 1:4 2:4 9 9 1");
    pin(Reply::Chunk(None, DATA), "3 0 2:4 9 9");
    pin(Reply::Noted, "5");
    pin(Reply::Identity([4; 32]), "8 4*32");
    pin(Reply::Pledge(Answer::Pledges([6; 64], Some(DATA))), "10 2 6*64 1 2:4 9 9");
    pin(Reply::Patch(None, vec![7], DATA), "11 0 1:4 7:4 2:4 9 9");
    pin(Reply::Stranger([192, 0, 2, 1].into()), "14 0 192 0 2 1");
    pin(Reply::Address([192, 0, 2, 1].into()), "15 0 192 0 2 1");
    pin(Reply::Volumes(vec![(2, [4; 8])]), "18 1:4 2:8 4*8");
    pin(Reply::Volume(DATA), "19 2:4 9 9");
    pin([Answer::Vouches, Answer::Abstains, Answer::HandedOver(DATA)], "0 1 3 2:4 9 9");
    pin(Mark { epoch: 1, view: 2, height: 3 }, "1:8 2:8 3:8");
    pin([VoteStatus::HasLostVotes, VoteStatus::HasGivenUp((2, 3))], "0 1 2:8 3:8");
}

#[test]
fn link_messages_are_pinned() {
    use Lane::*;
    let lanes = [Votes, Certificates, Repairs, Blocks, Gossip, Signing, Leases, Heartbeats];
    pin(lanes.map(|lane| lane as u8), "0 1 2 3 4 5 6 7");
    pin(BlockMessage::Want([4; 32], 3), "1 4*32 3");
    pin(BlockMessage::Ancestors(Vec::new()), "2 0:4");
    pin(BatchId { height: 7, block: [4; 32], part: 2 }, "7:8 4*32 2:4");
}

#[test]
fn gossip_is_pinned() {
    pin(Gossip::Updates(vec![DATA]), "0 1:4 2:4 9 9");
    pin(Gossip::Hello([5; 16]), "2 5*16");
    pin(Gossip::Overdue(vec![DATA]), "8 1:4 2:4 9 9");
    pin(Gossip::Confirmed((1, 2), vec![[3; 32]]), "9 1:8 2:8 1:4 3*32");
    let report = DateReport { date_ms: 7, accepts: [2, 4].into(), holds_order: true };
    pin(Gossip::Date(report), "3 7:8 2:4 2 4 1");
}

#[test]
fn lease_messages_are_pinned() {
    let heights = |records| Heights { records, nsec3: records - 1 };
    let (floor, early_floor) = (heights(41), Reach { round: (2, 3), height: 42 });
    let grant = Grant {
        to: [6; 16],
        asked_at_us: 7,
        held_us: 8,
        length_us: 9,
        floor,
        early_floor,
        released: 43,
    };
    pin(grant, "6*16 7:8 8:8 9:8 41:8 40:8 2:8 3:8 42:8 43:8");
    let holders = vec![([2; 32], [3; 16])];
    let message = Message {
        is_copy: true,
        run: [5; 16],
        fenced: heights(11),
        released: heights(21),
        early: EarlyReport { round: (1, 5), accepted: Some(((1, 6), [7; 32])) },
        conditional: Some(ConditionalRelease { height: heights(31), round: (1, 4), holders }),
        ask: Some(4),
        is_urgent: true,
        grant: None,
        disk_is_slow: true,
        is_starting: false,
        flush_ms: 3,
        late: 6,
        stalls: septet_protocol::leases::RecentStalls([9; 10]),
        tags: vec![[8; 32]],
    };
    assert!(Message::is_copy_in(&borsh::to_vec(&message).unwrap()));
    pin(
        message,
        "1 5*16 11:8 10:8 21:8 20:8 1:8 5:8 1 1:8 6:8 7*32 \
         1 31:8 30:8 1:8 4:8 1:4 2*32 3*16 1 4:8 1 0 1 0 3 0 6 0 9*10 1:4 8*32",
    );
}
