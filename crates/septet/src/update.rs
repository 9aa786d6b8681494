//! `septet update`: sends an nsupdate script, and waits for f+1 sites to agree on each outcome.

use crate::{
    paths,
    process::{note, say},
    text::{list, printable},
};
use anyhow::{Context, Result, ensure};
use septet_client::{
    Client, Cluster, DEFAULT_LIFETIME, Outcome, Receipt, RegistrarKey, Update, script,
};
use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, Instant, SystemTime},
};

// Exit statuses, which `operator submit` shares.
pub(crate) const SAVED: u8 = 0;
pub(crate) const REFUSED: u8 = 1;
pub(crate) const UNKNOWN: u8 = 2;

/// Well within the day that replicas allow a signature to last.
const MAX_TIMEOUT: Duration = Duration::from_secs(12 * 3600);

/// Who sends, and to whom.
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Exit status:
  0  every update was saved
  1  one was refused, or nothing was sent
  2  the outcome of one is unknown; those after it were not sent")]
pub struct Options {
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The registrar's K*.private file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// How long to wait for the outcome of each update
    #[arg(long, value_name = "TIME", default_value = "20s")]
    timeout: humantime::Duration,
    /// Keep the sites' signatures in this folder, for `septet receipt verify`
    #[arg(long, value_name = "DIR")]
    receipts: Option<PathBuf>,
}

/// Runs the command, and returns its exit status.
pub fn run(options: Options) -> Result<ExitCode> {
    ensure!(*options.timeout <= MAX_TIMEOUT, "--timeout can be 12 hours at most");
    let cluster = Cluster::load(&options.cluster)?;
    cluster.zone_key().with_context(|| format!("{}: bad dnskey", options.cluster.display()))?;
    if let Some(dir) = &options.receipts {
        paths::create_dir(dir)?;
    }
    let key = RegistrarKey::load(&options.key)?;
    if io::stdin().is_terminal() {
        note("type an nsupdate script, and end it with Ctrl-D");
    }
    let text = io::read_to_string(io::stdin()).context("cannot read the script")?;
    let updates = script::parse(&text, &cluster.origin).context("nothing was sent")?;
    ensure!(!updates.is_empty(), "the script on standard input holds no update");

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(send_all(&cluster, &key, &updates, &options)).into())
}

/// Like nsupdate, it goes on after a refusal. It stops at an unknown outcome, because that update
/// could still take effect after the ones that were meant to follow it.
async fn send_all(
    cluster: &Cluster,
    key: &RegistrarKey,
    updates: &[Update],
    options: &Options,
) -> u8 {
    let (client, timeout) = (Client::new(cluster), *options.timeout);
    let mut status = SAVED;
    for (update, number) in updates.iter().zip(1..) {
        let signed = update.sign(key, SystemTime::now(), DEFAULT_LIFETIME.max(timeout));
        let (outcome, receipt) = client.submit_for_receipt(&signed, Instant::now() + timeout).await;
        match updates.len() {
            1 => say(describe(&outcome)),
            count => say(format_args!("update {number} of {count} {}", describe(&outcome))),
        }
        if let Some((receipt, dir)) = receipt.zip(options.receipts.as_ref()) {
            keep(&receipt, dir);
        }
        match outcome {
            Outcome::Saved { .. } => {}
            Outcome::Refused { .. } => status = REFUSED,
            Outcome::Unknown { .. } if number == updates.len() => return UNKNOWN,
            Outcome::Unknown { .. } => {
                note(format_args!("the updates from number {} on were not sent", number + 1));
                return UNKNOWN;
            }
        }
    }
    status
}

/// The exit status tells the outcome, which a full disk does not change.
fn keep(receipt: &Receipt, dir: &Path) {
    match receipt.save(dir) {
        Ok(path) => say(format_args!("receipt: {}", path.display())),
        Err(error) => {
            note(format_args!("cannot keep the receipt, so here it is: {error}"));
            say(receipt.to_json());
        }
    }
}

fn describe(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Saved { sites } => format!("saved: acknowledged by sites {}", list(sites)),
        Outcome::Refused { rcode, reason, sites } if sites.is_empty() => {
            format!("refused: {rcode}{}, and never sent", aside(reason))
        }
        Outcome::Refused { rcode, reason, sites } => {
            format!("refused: {rcode}{}, by sites {}", aside(reason), list(sites))
        }
        Outcome::Unknown { until, reason } => format!(
            "unknown: too few sites gave a final answer{}; it may yet take effect, and the log takes it in until {}",
            aside(reason),
            humantime::format_rfc3339_seconds(*until)
        ),
    }
}

fn aside(reason: &Option<String>) -> String {
    reason.as_ref().map(|reason| format!(" ({})", printable(reason))).unwrap_or_default()
}
