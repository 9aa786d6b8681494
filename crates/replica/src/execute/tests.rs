//! The pipeline of a replica that is behind.

use super::{Pipeline, lag::Lag};
use crate::{Replica, mempool::Held, net::links::Outbox};
use commonware_macros::select;
use commonware_runtime::{Clock as _, Runner as _, Supervisor as _, deterministic::Runner};
use septet_follower::Head;
use septet_ledger::testing::Log;
use std::{sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// How many it executes of five blocks that came `age_ms` ago, if f + 1 peers have `sealed` so many of them.
fn executed((age_ms, sealed): (u64, u64)) -> u64 {
    let (mut log, now) = (Log::serving(1, 0), Duration::from_secs(100));
    let (before, first) = (Arc::new(log.versions.last().unwrap().0.clone()), log.blocks.len());
    (0..5).for_each(|_| drop(log.append(|_| {})));
    Runner::default().start(|ctx| async move {
        let replica = Replica::for_test_at(0, now);
        replica.follower.tip.head.set(Head::of(before.state()));
        replica.follower.tip.sealed.set(Some(before.clone()));
        replica.follower.transfers.sealed_by_peers.set(before.height() + sealed);
        let ((order, blocks), (_peer, fetched)) = (mpsc::channel(5), mpsc::channel(1));
        for block in &log.blocks[first..] {
            let held = Held::new(block.block().clone().into());
            held.kept_at.get_or_init(|| now - Duration::from_millis(age_ms));
            assert!(order.try_send((block.clone(), held)).is_ok());
        }
        let signer = Arc::new(replica.signer(&ctx, Outbox::without_links()));
        let (store, _unstored) = mpsc::channel(1);
        let stages = replica.around_pipeline(signer, store);
        let pipeline = Pipeline::new(ctx.child("pipeline"), stages, before.state().clone());
        select! {
            _ = pipeline.run(blocks, fetched) => panic!("the pipeline has ended"),
            _ = ctx.sleep(Duration::from_secs(1)) => {},
        }
        replica.chain.head.with(|head| head.progress.height) - before.height()
    })
}

#[test]
fn only_a_late_block_that_peers_have_sealed_is_left_to_their_steps() {
    assert_eq!([(2_000, 2), (2_000, 1), (2_000, 0), (500, 5)].map(executed), [1, 5, 5, 5]);
}

#[test]
fn a_replica_executes_again_when_no_version_has_come_for_three_seconds() {
    let mut lag = Lag::default();
    let rests = |(height, second)| lag.rests(true, height, Duration::from_secs(second));
    assert_eq!([(7, 100), (7, 102), (7, 103), (8, 110)].map(rests), [true, true, false, true]);
}
