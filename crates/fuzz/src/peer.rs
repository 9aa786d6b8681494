//! What replicas send each other, as far as no other target has it, and the pieces of a transfer.

use bytes::Bytes;
use septet_ledger::{Notice, Step, Version, operators::SealedDecision, update};
use septet_protocol::{
    Table,
    wire::{BlockMessage, Gossip, Reply, Request, SigningMessage},
};
use septet_zone::trie::{Outline, Prefix, Subtree, Trie};

use crate::{decode, encode, log::HISTORY, origin, take};

/// Small, so that a small zone has outlines.
const CHUNK_BYTES: usize = 400;

fn newest() -> &'static Version {
    &HISTORY.log.versions.last().unwrap().0
}

/// A kind of message, then the message. Nothing is believed that the cluster did not sign.
pub fn message(input: &[u8]) -> bool {
    let Some((kind, bytes)) = input.split_first() else { return false };
    match kind % 7 {
        0 => decode(bytes).is_some_and(gossip),
        1 => decode(bytes).is_some_and(request),
        2 => decode(bytes).is_some_and(reply),
        3 => decode(bytes).is_some_and(|step| follow(&step)),
        4 => decode(bytes).is_some_and(|message| match message {
            BlockMessage::Block(block) => block.is_within_limits(),
            BlockMessage::Ancestors(blocks) => blocks.iter().all(|block| block.is_within_limits()),
            BlockMessage::Outline(outline) => outline.rest.is_within_limits(),
            BlockMessage::Want(..) => false,
        }),
        5 => decode::<SigningMessage>(bytes).is_some(),
        _ => decode::<SealedDecision>(bytes).is_some_and(|decision| {
            let proposal = HISTORY.log.mandate(septet_ledger::operators::Action::Thaw).proposal;
            assert_eq!(decision.verify(&proposal, &origin(), &newest().key()), None);
            true
        }),
    }
}

fn gossip(gossip: Gossip) -> bool {
    let is_known = |bytes: &Bytes| {
        update::Request::parse(bytes.clone(), &origin()).is_ok_and(|request| {
            assert_eq!(newest().state().outcome(&request), None);
            newest().state().account(request.signer()).is_some()
        })
    };
    match gossip {
        Gossip::Updates(updates) | Gossip::Overdue(updates) => updates.iter().all(is_known),
        Gossip::Notice(it) => notice(&it),
        _ => true,
    }
}

/// In each state in which the log wants it, it is one of the log's own or fails its check.
fn notice(notice: &Notice) -> bool {
    let log = &HISTORY.log;
    let states = log.versions.iter().map(|(version, _)| &version.state().affairs);
    let mut keys = states.filter_map(|it| it.expects(&log.cluster, notice.site, &notice.statement));
    let is_signed = keys.next().is_some_and(|key| notice.is_signed_by(&log.cluster, &key));
    let mut genuine = log.blocks.iter().flat_map(|block| &block.block().notices);
    assert!(!is_signed || genuine.any(|it| encode(it) == encode(notice)), "a forged notice");
    is_signed
}

/// Whatever part is asked for, the asker can check the answer.
fn request(request: Request) -> bool {
    match request {
        Request::Part { table, prefix, .. } => {
            let state = newest().state();
            let trie = if table == Table::Zone { &state.zone } else { &state.books };
            let (hash, chunk) = (trie.hash_of(prefix), trie.chunk(prefix));
            assert_eq!(chunk.len(), trie.chunk_bytes(prefix));
            assert_eq!(Subtree::decode(prefix, &chunk, trie.salt()).unwrap().hash(), hash);
            assert!(trie.outline(prefix, CHUNK_BYTES).describes(prefix, &hash));
            true
        }
        Request::Ticket(ticket) => notice(&ticket),
        Request::Mark(mark) => mark.is_genuine(),
        _ => true,
    }
}

fn reply(reply: Reply) -> bool {
    match reply {
        Reply::Newest(summary, _) => {
            let is_believed = summary.verify(&HISTORY.log.cluster).is_ok();
            let mut genuine = HISTORY.log.versions.iter().map(|(version, _)| version.summary());
            let is_same =
                |it: septet_ledger::Summary| (&it.seal, it.roots) == (&summary.seal, summary.roots);
            assert!(!is_believed || genuine.any(is_same), "a forged summary");
            is_believed
        }
        Reply::Steps(steps, _) => steps.iter().all(|it| decode(it).is_some_and(|it| follow(&it))),
        Reply::Outline(it) => outline(&it, Prefix::ALL, &newest().state().zone),
        Reply::Mark(answer) | Reply::Loading(answer) => answer.mark.is_genuine(),
        _ => true,
    }
}

/// A step leads to a version of the log, or nowhere.
fn follow(step: &Step) -> bool {
    let log = &HISTORY.log;
    let versions = || log.versions.iter().map(|(version, _)| version);
    let from = versions().find(|it| it.height() == step.after).map_or(&log.genesis, Version::state);
    let Ok(version) = from.follow(&log.cluster, step) else { return false };
    let genuine = versions().find(|it| it.seal() == version.seal()).expect("a forged seal");
    assert_eq!(encode(&version.summary()), encode(&genuine.summary()));
    assert_eq!(encode(&version.state().affairs.roster), encode(&genuine.state().affairs.roster));
    true
}

fn outline(outline: &Outline, within: Prefix, trie: &Trie) -> bool {
    let is_believed = outline.describes(within, &trie.hash_of(within));
    assert!(!is_believed || outline.parts().all(|(prefix, hash)| trie.hash_of(prefix) == hash));
    is_believed
}

/// A prefix, then its outline or its chunk. Only the true ones have the true hash, and a graft of
/// any chunk gives the trie that its entries would.
pub fn chunk(mut input: &[u8]) -> bool {
    let (trie, Some(prefix)) = (&newest().state().zone, take::<Prefix>(&mut input)) else {
        return false;
    };
    if let Some(it) = decode(input) {
        return outline(&it, prefix, trie);
    }
    let Ok(subtree) = Subtree::decode(prefix, input, trie.salt()) else { return false };
    let is_believed = subtree.hash() == trie.hash_of(prefix);
    assert_eq!(is_believed, input == trie.chunk(prefix));
    let grafted = trie.graft(subtree);
    assert_eq!(grafted.chunk(prefix), input);
    let entries = grafted.iter().map(|(key, value)| (*key, Some(Bytes::copy_from_slice(value))));
    let rebuilt = Trie::default().with_salt(trie.salt()).apply(&entries.collect());
    assert_eq!((grafted.root(), grafted.len()), (rebuilt.root(), rebuilt.len()));
    let plain = grafted.with_salt(None);
    for (key, value) in plain.iter().take(20) {
        assert_eq!(plain.prove(key).unwrap().root(key, value), plain.root());
    }
    is_believed
}

fn prefixes() -> impl Iterator<Item = Prefix> {
    let key = newest().state().zone.last().unwrap().0;
    [0, 1, 2, 5, 160].into_iter().map(|bits| Prefix::new(key, bits))
}

pub fn chunk_seeds() -> Vec<Vec<u8>> {
    let zone = &newest().state().zone;
    let both = |prefix| {
        let pieces = [zone.chunk(prefix), encode(&zone.outline(prefix, CHUNK_BYTES))];
        pieces.map(|piece| [encode(&prefix), piece].concat())
    };
    prefixes().flat_map(both).collect()
}

pub fn message_seeds() -> Vec<Vec<u8>> {
    let (log, mut seeds) = (&HISTORY.log, Vec::new());
    for block in log.blocks.iter().map(|block| block.block()) {
        seeds.push(encode(&(4u8, BlockMessage::Block(block.clone().into()))));
        for notice in block.notices.iter().take(1).cloned().map(Box::new) {
            seeds.push(encode(&(0u8, Gossip::Notice(notice.clone()))));
            seeds.push(encode(&(1u8, Request::Ticket(notice))));
        }
    }
    for (version, step) in &log.versions {
        seeds.push(encode(&(2u8, Reply::newest(version).unwrap())));
        seeds.push(encode(&(3u8, step)));
    }
    let part = |prefix| Request::Part { height: 1, table: Table::Books, prefix };
    seeds.extend(prefixes().map(|prefix| encode(&(1u8, part(prefix)))));
    let updates = crate::update::messages().pop().map(Bytes::from);
    let books = &newest().state().books;
    let path = books.prove(books.last().unwrap().0).unwrap();
    seeds.extend([
        encode(&(0u8, Gossip::Updates(updates.into_iter().collect()))),
        encode(&(2u8, Reply::Steps(vec![encode(&log.versions[1].1).into()], false))),
        encode(&(2u8, Reply::Outline(newest().state().zone.outline(Prefix::ALL, CHUNK_BYTES)))),
        encode(&(5u8, 9u64, 0u32, crate::signing::honest_packet(2, 0), false)),
        encode(&(6u8, Ok::<(), ()>(()), path, newest().state().zone.root(), newest().seal())),
    ]);
    seeds
}
