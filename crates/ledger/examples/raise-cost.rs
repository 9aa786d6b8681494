//! How long the block that raises the level takes at one site, from each old level.
//!
//! `cargo run --release --example raise-cost -- DELEGATIONS EVERY` imports so many delegations. One in
//! `EVERY` has glue for two name servers, and the next `EVERY - 1` use those. The zone gets blank
//! signatures. It prints the wall time of each stage. See `journal/one-live-level.md`.

use septet_ledger::{
    Block, Finalized, Ledger, Level, Notice, State,
    testing::{Keys, Log},
};
use septet_zone::{Owner, import};
use std::{fmt::Write, time::Instant};

#[global_allocator]
static ALLOCATOR: septet_alloc::Allocator = septet_alloc::Allocator;

fn main() {
    let number = |at| std::env::args().nth(at).and_then(|it| it.parse::<u32>().ok());
    let (count, every) = number(1).zip(number(2)).expect("usage: raise-cost DELEGATIONS EVERY");
    let mut text = "$TTL 60\n@ SOA a. b. 1 1 1 1 1\n@ NS a.\n".to_owned();
    for (index, server) in (0..count).flat_map(|index| [(index, 1), (index, 2)]) {
        let hoster = index - index % every;
        writeln!(text, "domain{index} NS ns{server}.domain{hoster}").unwrap();
        if index == hoster {
            writeln!(text, "ns{server}.domain{index} A 192.0.2.{server}").unwrap();
        }
    }
    let zone = import(&"quill.".parse().unwrap(), "", text.as_bytes(), |_| Owner(1)).unwrap().trie;
    for level in [Level::V6, Level::V7, Level::V8] {
        let mut keys = Keys::new(1);
        let founders = [(); 7].map(|()| keys.member(1));
        let mut log = Log::of_zone(founders, keys, zone.clone(), |it| it.format = level.0);
        log.make_key();
        log.idle(0);
        let mut state = log.state().clone();
        let mut ledger = Ledger::new(log.cluster.clone(), &state);
        while !state.progress.renewal.whole {
            append(&mut ledger, &mut state, Block { sign_more: true, ..Block::default() });
        }
        let raise = Block { notices: vec![Notice::raise()], ..Block::default() };
        let ([execute, assemble], bytes) = append(&mut ledger, &mut state, raise);
        assert_eq!(
            (state.progress.level, state.delegations()),
            (Level::NEWEST, Some(count.into()))
        );
        println!(
            "level {level}: execute {execute:.3} s, assemble {assemble:.3} s, {bytes} bytes added"
        );
    }
}

/// Gives the seconds of execution and of assembly, and by how many bytes the books have grown.
fn append(ledger: &mut Ledger, state: &mut State, block: Block) -> ([f64; 2], u64) {
    let last = *ledger.progress();
    let (epoch, height, parent, time_ms) = (last.epoch, last.height + 1, last.digest, last.time_ms);
    let block = Block { epoch, height, parent, time_ms, leader: 1, ..block };
    let (digest, begun, bytes) = (block.digest(), Instant::now(), state.books.size_bytes());
    let executed =
        ledger.execute(&Finalized::by_consensus(block.into(), digest), |_| None).unwrap();
    let execute = begun.elapsed();
    *state = state.assemble(&executed, &vec![[0; 64]; executed.zone.messages().len()]).state;
    ledger.rebase(state);
    let seconds = [execute, begun.elapsed() - execute].map(|it| it.as_secs_f64());
    (seconds, state.books.size_bytes().saturating_sub(bytes))
}
