//! `septet update`: sends an nsupdate script, and waits for f+1 sites to agree on each outcome.

mod input;
mod report;

use crate::{paths, process::note};
use anyhow::{Context, Result, ensure};
use report::{Report, Sent};
use septet_client::{Cluster, Finished, Pipeline, RegistrarKey, script::ScriptError};
use std::{
    io::{self, IsTerminal},
    path::PathBuf,
    process::ExitCode,
    time::Duration,
};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::mpsc,
    task::{JoinHandle, spawn_blocking},
};

// Exit statuses, which `operator submit` shares.
pub(crate) const SAVED: u8 = 0;
pub(crate) const REFUSED: u8 = 1;
pub(crate) const UNKNOWN: u8 = 2;

/// Well within the day that replicas allow a signature to last.
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(12 * 3600);
/// Receipts that are flushed together share a commit of the file system's journal.
const RECEIPT_THREADS: usize = 8;
/// From so many updates on, a person is told of `--parallel`.
const LONG_SCRIPT: u64 = 200;

/// Who sends, and to whom.
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Exit status:
  0  every update was saved
  1  one was refused, or nothing was sent
  2  the outcome of one is unknown; those after it were not sent

With --parallel, several can be unknown, and later ones can be saved: each has its line.
With --parallel or --stream, or at a terminal, 1 also means that only a part was sent.")]
pub struct Options {
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The registrar's K*.private file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// How long to wait for the outcome of each update
    #[arg(long, value_name = "TIME", default_value = "20s", value_parser = crate::values::duration)]
    timeout: Duration,
    /// Keep the sites' signatures in this folder, for `septet receipt verify`
    #[arg(long, value_name = "DIR")]
    receipts: Option<PathBuf>,
    // Makes a long script dozens of times faster. It is off because status 2 promises that nothing
    // was sent after the unknown update. Turn it on unless you rely on that, or on the order of
    // unrelated updates. See journal/pipelined-scripts.md.
    /// Send unrelated updates together. Those of the same names keep their order
    #[arg(long)]
    parallel: bool,
    // Lets a program wait for an outcome before it writes more. It is off because a script with a
    // mistake is then sent in part. See journal/pipelined-scripts.md.
    /// Send each update when it is read, without checking the rest first [default at a terminal]
    #[arg(long)]
    stream: bool,
}

/// Runs the command, and returns its exit status.
pub fn run(options: Options) -> Result<ExitCode> {
    ensure!(options.timeout <= MAX_TIMEOUT, "--timeout can be 12 hours at most");
    let cluster = Cluster::load(&options.cluster)?;
    cluster.zone_key().with_context(|| format!("{}: bad dnskey", options.cluster.display()))?;
    if let Some(dir) = &options.receipts {
        paths::create_dir(dir)?;
    }
    let key = RegistrarKey::load(&options.key)?;
    let is_typed = io::stdin().is_terminal();
    if is_typed {
        note("type an nsupdate script: `send` or an empty line sends an update, and Ctrl-D ends");
    }
    let (mut updates, count) = if options.stream || is_typed {
        (input::streamed(io::stdin(), &cluster.origin), None)
    } else {
        let (updates, count) = input::checked(&cluster.origin).context("nothing was sent")?;
        (updates, Some(count))
    };
    if !options.parallel && count >= Some(LONG_SCRIPT) && io::stderr().is_terminal() {
        note("sending one update at a time: --parallel is much faster");
    }

    // This thread only prints, so a slow reader of the output makes no update time out.
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .max_blocking_threads(RECEIPT_THREADS)
        .enable_all()
        .build()?;
    let _inside = runtime.enter();
    let new = if options.parallel { Pipeline::parallel } else { Pipeline::serial };
    let pipeline = new(&cluster, key, options.timeout);
    if options.parallel {
        stop_on_signal(pipeline.clone())?;
    }
    // The pipeline's window bounds it.
    let (sender, mut tasks) = mpsc::unbounded_channel();
    let feeder = tokio::spawn(async move {
        (feed(&mut updates, pipeline, options.receipts, sender).await, updates)
    });
    let mut report = Report::new(count);
    while let Some(task) = tasks.blocking_recv() {
        report.print(&runtime.block_on(task)?);
    }
    let (end, rest) = runtime.block_on(feeder)?;
    let status = report.finish(&end, options.parallel)?;
    if is_typed && !matches!(end, End::Complete) {
        // Otherwise the shell would run the rest of a script that was pasted.
        note("nothing more will be sent: end with Ctrl-D");
        input::skip(rest, matches!(end, End::Mistake(_)));
    }
    Ok(status.into())
}

/// Why no more of the script was read.
enum End {
    Complete,
    Stopped,
    Mistake(ScriptError),
}

/// Starts a task for each update. Like nsupdate, it goes on after a refusal. It stops at an unknown
/// outcome, because that update could still take effect after the ones that were meant to follow it.
async fn feed(
    updates: &mut input::Updates,
    pipeline: Pipeline,
    receipts: Option<PathBuf>,
    tasks: mpsc::UnboundedSender<JoinHandle<Sent>>,
) -> End {
    let feed_all = async {
        while let Some(update) = updates.recv().await {
            let sending = pipeline.push(update?).await;
            let _printer_is_gone = tasks.send(tokio::spawn(send(sending, receipts.clone())));
        }
        Ok(End::Complete)
    };
    tokio::select! {
        biased;
        () = pipeline.stopped() => End::Stopped,
        end = feed_all => end.unwrap_or_else(End::Mistake),
    }
}

async fn send(sending: impl Future<Output = Finished>, receipts: Option<PathBuf>) -> Sent {
    let finished = sending.await;
    let Some(dir) = receipts else { return Sent { finished, kept: None } };
    let keep = move || Sent { kept: finished.receipt.as_ref().map(|it| it.save(dir)), finished };
    spawn_blocking(keep).await.expect("a panic ends the process")
}

/// Thousands of updates may be open, so the first Ctrl-C or SIGTERM waits for their outcomes.
pub(crate) fn stop_on_signal(pipeline: Pipeline) -> io::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::spawn(async move {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        pipeline.stop();
        // Standard error may block, and this thread serves the connections.
        spawn_blocking(|| note("waiting for the updates that were sent: Ctrl-C again gives up"));
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        std::process::exit(UNKNOWN.into());
    });
    Ok(())
}
