//! The queries: how they are shared among processes, and what those report.
//!
//! A process judges by itself each reply about a name that no update has touched. The others, and
//! a sample for the full check, it passes to the benchmark's own process, which has the model.

mod asker;
mod socket;

pub(super) use asker::run;

use super::{
    Run, SECOND_NS,
    tally::{Packed, Tally},
};
use crate::model::{Exchange, Verdict};
use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::iana::Rcode;
use std::{net::SocketAddr, sync::mpsc::SyncSender};

/// What one process sends and checks in under half of its time, so that it soon makes up for a
/// pause. On loopback it also pays for delivery.
const QUERIES_PER_PROCESS_S: u64 = 50_000;

/// A server to ask.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Target {
    pub address: SocketAddr,
    /// It is asked no more from then on.
    pub until_ns: u64,
    pub regard: Regard,
}

/// What is made of a server's replies.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Regard {
    /// They are judged and timed.
    Honest,
    /// They are timed, and may say anything.
    Echo,
    /// They are only counted.
    Hostile,
}

/// The work of one process.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Orders {
    size: u32,
    seed: u64,
    /// When each update is due, and its name.
    updates: (Vec<u64>, Vec<u32>),
    targets: Vec<Target>,
    span_ns: u64,
    number: u32,
    sockets: u32,
    /// To all targets together.
    queries_per_s: f64,
    samples_per_s: f64,
    /// Of the gap between two queries, so that the processes do not all send at once.
    phase: f64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum News {
    /// An answer that has been counted, but neither judged nor timed.
    Answer(Answer),
    Wrong {
        replica: usize,
        problem: String,
    },
    /// What became of the queries that were due in one second.
    Second(usize, Packed),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Answer {
    pub replica: usize,
    pub exchange: Exchange,
    due_ns: u64,
    rcode: u8,
    /// Empty unless it is to be checked in full.
    pub sample: Vec<u8>,
}

/// The size of the load.
pub(super) struct Demand {
    pub queries_per_replica_s: u32,
    pub sockets: u32,
    pub samples_per_s: u32,
    /// None for as few as can keep up.
    pub processes: Option<u32>,
}

impl Demand {
    pub fn orders<'a>(&'a self, run: &'a Run) -> impl Iterator<Item = Orders> + 'a {
        let targets: Vec<_> = run.replicas.iter().map(|replica| replica.target).collect();
        let asked = targets.iter().rposition(|to| to.until_ns > 0).map_or(0, |last| last + 1);
        let total = u64::from(self.queries_per_replica_s) * asked as u64;
        let fewest = total.div_ceil(QUERIES_PER_PROCESS_S) as u32;
        let processes = self.processes.filter(|_| total > 0).unwrap_or(fewest).min(self.sockets);
        let (zone, share) = (run.model.zone(), f64::from(processes));
        (0..processes).map(move |number| Orders {
            size: zone.size,
            seed: zone.seed,
            updates: run.model.touches().unzip(),
            targets: targets[..asked].to_vec(),
            span_ns: run.span_ns,
            number,
            sockets: (self.sockets + number) / processes,
            queries_per_s: total as f64 / share,
            samples_per_s: f64::from(self.samples_per_s) / share,
            phase: f64::from(number) / share,
        })
    }
}

pub(super) fn hear(run: &Run, samples: &SyncSender<Answer>, news: News) {
    match news {
        News::Wrong { replica, problem } => {
            run.findings.note_wrong(&run.replicas[replica], &problem);
        }
        News::Second(second, packed) => run.tally(second).add(&Tally::unpack(packed)),
        News::Answer(answer) => {
            let Answer { replica, exchange, due_ns, rcode, .. } = answer;
            let (latency_ns, may_wait) =
                (exchange.received_ns - due_ns, run.model.may_wait(&exchange));
            let (rcode, second) = (Rcode::masked_from_int(rcode), (due_ns / SECOND_NS) as usize);
            run.tally(second).note_latency(latency_ns, may_wait, (&exchange.question, rcode));
            let verdict = run.model.judge_code(&exchange, rcode);
            let handed_on = !answer.sample.is_empty()
                && !matches!(verdict, Verdict::Wrong(_))
                && samples.try_send(answer).is_ok();
            if !handed_on {
                run.note(replica, &exchange, verdict);
            }
        }
    }
}
