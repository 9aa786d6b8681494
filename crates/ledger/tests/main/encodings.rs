//! What is on disks and on the wire. If one of these changes, so must a format number.

use crate::execution::{add, run};
use bytes::Bytes;
use septet_ledger::{Block, Candidacy, Level, Member, Notice, Statement, testing::Log};
use septet_zone::{Seal, ZoneKey};

fn encoded(value: &impl borsh::BorshSerialize) -> String {
    hex::encode(borsh::to_vec(value).unwrap())
}

#[test]
fn statements_are_pinned() {
    let (a, b) = ("aa".repeat(32), "bb".repeat(32));
    let member = Member {
        incarnation: 2,
        identity: [0xaa; 32],
        one_time_key: [0xbb; 32],
        voting_key: [0xaa; 32],
    };
    let seal = Box::new(Seal { claim: Default::default(), signature: [0xbb; 64] });
    let ticket = Statement::Ticket(Candidacy { member, consent: [0xaa; 64], seal: seal.clone() });
    assert_eq!(encoded(&ticket), format!("000200000000000000{a}{b}{a}{a}{a}{}", encoded(&seal)));
    let key = Statement::PeriodKeys { identity: [0xaa; 32], index: 3, keys: member.period_keys() };
    assert_eq!(encoded(&key), format!("01{a}0300000000000000{b}{a}"));
    let acknowledgment = Statement::Acknowledgment { resharing: 9, dealer: 5, digest: [0xbb; 32] };
    assert_eq!(encoded(&acknowledgment), format!("03090000000000000005{b}"));
    assert_eq!(encoded(&Statement::Witness(ZoneKey([0xaa; 32]))), format!("04{a}"));
}

#[test]
fn a_block_is_pinned() {
    let statement = Statement::Acknowledgment { resharing: 9, dealer: 5, digest: [0xbb; 32] };
    let block = Block {
        accusations: [(6, 8)].into(),
        hellos: vec![[7; 16]],
        epoch: 1,
        view: 7,
        height: 2,
        parent: [0xaa; 32],
        time_ms: 3,
        uptime_ms: 5,
        boot_id: 9,
        witness: None,
        leader: 4,
        sign_more: true,
        notices: vec![Notice { site: 6, statement, signature: [0xbb; 64] }],
        mandates: Vec::new(),
        updates: vec![Bytes::from_static(b"\xcc")],
    };
    let head = format!(
        "010000000000000007000000000000000200000000000000{}0300000000000000050000000000000009000000000401",
        "aa".repeat(32)
    );
    let notices = format!(
        "01000000060801000000{}010000000603090000000000000005{}",
        "07".repeat(16),
        "bb".repeat(32 + 64)
    );
    assert_eq!(encoded(&block), format!("{head}{notices}0100000001000000cc00000000"));
}

/// Its steps cover the digests of genesis and of every block, each kind of entry in the books,
/// and what execution makes of them. Releases that differ here cannot share a cluster.
#[test]
fn a_whole_history_is_pinned() {
    let mut log = Log::serving_at(Level::V6, 1, 3);
    let updates = [add(&log, "new"), add(&log, "sub.d0")];
    run(&mut log, &updates.each_ref());
    log.open_refresh(2);
    log.finish_resharing();
    let steps: Vec<_> = log.versions.iter().map(|version| &version.1).collect();
    let summary = log.versions.last().unwrap().0.summary();
    let digest = blake3::hash(&borsh::to_vec(&(steps, summary)).unwrap());
    assert_eq!(&digest.to_hex()[..32], "b09d1f762a4e7c32facb091bc97b768b");
}
