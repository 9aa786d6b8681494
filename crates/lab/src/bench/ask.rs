//! `septet-lab ask`: the benchmark's queries, for a server that somebody else has started.

use super::{
    SECOND_NS,
    client::Orders,
    report::{loss_percent, quantile_ms, ratio},
    resolvers::{self, Demand, Regard, Target},
    run::{Replica, Run},
    tally::Tally,
};
use crate::{cluster::Process, model::Model, zone::Zone};
use anyhow::{Context, Result};
use clap::value_parser;
use serde::Serialize;
use std::{
    net::Ipv4Addr,
    sync::{atomic::Ordering::Relaxed, mpsc},
    thread,
    time::Duration,
};

/// Whom to ask, and how much.
#[derive(clap::Args)]
pub struct Options {
    /// The server's port on 127.0.0.1
    #[arg(long)]
    port: u16,
    /// The server's process. The CPU time of its descendants counts too
    #[arg(long)]
    pid: u32,
    /// Delegations in its zone
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    size: u32,
    #[command(flatten)]
    makeup: crate::zone::Makeup,
    /// Queries a second
    #[arg(long, value_name = "PER_S", default_value_t = 120_000)]
    qps: u32,
    /// How long the load lasts
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = value_parser!(u32).range(1..))]
    seconds: u32,
    /// Sockets that the queries come from
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = value_parser!(u32).range(1..))]
    resolvers: u32,
    /// The server only echoes: take any code for right
    #[arg(long)]
    echo: bool,
    /// How many updates `bench --cluster` will have offered by the end of this run
    #[arg(long, value_name = "UPDATES", default_value_t = 0)]
    after: u32,
}

/// Fields that [`Report`](super::Report) has too mean the same.
#[derive(Serialize)]
pub struct Report {
    answers_per_cpu_s: f64,
    queries_per_s: f64,
    server_cores: f64,
    query_p50_ms: f64,
    query_p99_ms: f64,
    #[serde(flatten)]
    kinds: super::tally::Kinds,
    send_lag_p99_ms: f64,
    query_loss_percent: f64,
    wrong_answers: u64,
    marked_answers: u64,
    answer_bytes: f64,
}

/// Runs the load to its end.
pub fn run(options: Options) -> Result<Report> {
    let Options { port, pid, size, makeup, qps, seconds, resolvers, echo, after } = options;
    septet_server::make_room_for_files()?;
    let server = Process::find(pid).with_context(|| format!("there is no process {pid}"))?.family();
    let cpu_time = || server.iter().filter_map(|process| process.cpu_time()).sum::<Duration>();
    let regard = if echo { Regard::Echo } else { Regard::Honest };
    let address = (Ipv4Addr::LOCALHOST, port).into();
    let target = Target { address, until_ns: u64::MAX, regard };
    let replica = Replica { site: 1, address, target, kill_at_s: None };
    let zone = Zone { makeup, ..Zone::new(size) };
    let model = Model::shared(zone, after..after, SECOND_NS, |_| false);
    let run = &Run::new(model, vec![replica], seconds);
    let demand = Demand {
        queries_per_replica_s: qps,
        sockets: resolvers,
        samples_per_s: 0,
        processes: None,
    };

    let mut clients = super::Client::spawn_all(demand.orders(run).map(Orders::Ask))?;
    let (no_samples, before) = (&mpsc::sync_channel(0).0, cpu_time());
    run.start(clients.iter_mut())?;
    thread::scope(|scope| {
        let hear = |news| resolvers::hear(run, no_samples, news);
        let threads = clients.into_iter().map(|client| scope.spawn(move || client.listen(hear)));
        threads.collect::<Vec<_>>().into_iter().try_for_each(super::join)
    })?;

    let (tally, cpu) = (Tally::sum(&run.timeline()), cpu_time().saturating_sub(before));
    let (answered, all_ns) = (tally.counts.answered, tally.all_ns());
    Ok(Report {
        answers_per_cpu_s: ratio(answered, cpu.as_secs_f64()).round(),
        queries_per_s: ratio(answered, seconds.into()).round(),
        server_cores: ratio(cpu.as_millis() as u64, f64::from(seconds) * 1e3),
        query_p50_ms: quantile_ms(&all_ns, 0.5),
        query_p99_ms: quantile_ms(&all_ns, 0.99),
        kinds: tally.kinds(),
        send_lag_p99_ms: quantile_ms(&tally.lag_ns, 0.99),
        query_loss_percent: loss_percent(&tally),
        wrong_answers: run.findings.wrong.load(Relaxed),
        marked_answers: tally.counts.marked,
        answer_bytes: ratio(tally.counts.bytes, answered as f64).round(),
    })
}
