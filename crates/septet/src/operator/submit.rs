//! `septet operator submit`: puts an approved order on the log.

use super::{
    order::{Order, ask_each, names_in},
    propose, raise_level,
    window::{MAX_PARTS, Window},
};
use crate::{
    process::{now_s, say},
    roster,
    text::{list, printable},
    update::{REFUSED, SAVED, UNKNOWN},
};
use anyhow::{Context, Result};
use septet_ledger::{
    Cluster, Site,
    operators::{Decision, Mandate, Objection},
};
use std::{
    path::Path,
    process::ExitCode,
    time::{Duration, Instant},
};

/// How long it looks for an earlier decision on an order whose approvals no longer suffice.
const EARLIER_DECISION_TIMEOUT: Duration = Duration::from_secs(2);
const IS_UNKNOWN: &str = "unknown: too few sites show a decision; submitting it again is safe";

/// A decision, and the sites that have shown it.
type Outcome = Option<(Decision, Vec<Site>)>;

pub(super) fn run(
    cluster: &Cluster,
    sites: &Path,
    file: &Path,
    timeout: Duration,
) -> Result<ExitCode> {
    let (order, sites) = (Order::read(file)?, septet_client::Cluster::load(sites)?);
    let (key, is_void) = (sites.zone_key()?, || format!("{} is void", file.display()));
    propose::check_file(cluster, &order)?;
    order.first().check_time(now_s()).with_context(is_void)?;
    order.show(cluster);
    raise_level::check_order(cluster, &sites, &order.first().proposal.action)?;
    let approved = roster::fetch(cluster, &sites).map_or(Ok(()), |(roster, _)| {
        order.parts.iter().try_for_each(|part| part.check_approvals(cluster, &roster))
    });
    // An order that has taken effect may itself have voided a key that approved it. A list cannot,
    // and no part of it is sent if another has been tampered with.
    approved
        .or_else(|void| if order.parts.len() > 1 { Err(void) } else { Ok(()) })
        .with_context(is_void)?;
    let timeout = if approved.is_ok() { timeout } else { EARLIER_DECISION_TIMEOUT };
    let deadline = || Instant::now().checked_add(timeout);
    deadline().context("--timeout is too long")?;
    let window = Window::new(cluster.genesis.settings.delays.longest());
    let outcomes = ask_each("submitting the parts", &order.parts, MAX_PARTS, |part| {
        window.pass(|| septet_client::operators::submit(&sites, key, part, deadline()?))
    })?;
    let (status, words) = match &outcomes[..] {
        [Some((Ok(()), by))] => (SAVED, format!("done: sealed, and saved at sites {}", list(by))),
        [Some((Err(objection), _))] => (REFUSED, refusal(order.first(), *objection)),
        [None] => approved.with_context(is_void).map(|()| (UNKNOWN, IS_UNKNOWN.into()))?,
        _ => sum_up(&order, &outcomes),
    };
    say(words);
    Ok(status.into())
}

fn refusal(part: &Mandate, objection: Objection) -> String {
    match objection {
        Objection::OfName { index, why }
            if let Some(name) = names_in(part).get(usize::from(index)) =>
        {
            format!("refused: {}: {why}", printable(name))
        }
        _ => format!("refused: {objection}"),
    }
}

/// Prints each refusal, and gives the verdict on a list of several parts.
fn sum_up(order: &Order, outcomes: &[Outcome]) -> (u8, String) {
    let (mut done, mut refused, mut unknown) = (0, 0, 0);
    for ((part, outcome), number) in order.parts.iter().zip(outcomes).zip(1..) {
        let names = names_in(part).len();
        match outcome {
            Some((Ok(()), _)) => done += names,
            Some((Err(objection), _)) => {
                say(format_args!("part {number} {}", refusal(part, *objection)));
                refused += names;
            }
            None => unknown += names,
        }
    }
    match (refused, unknown) {
        (0, 0) => (SAVED, format!("done: sealed and saved for all {done} names")),
        (_, 0) => (
            REFUSED,
            format!(
                "refused for the {refused} names in those parts, and done for the other {done}: correct \
                 the list and propose all of it again, which leaves those as they are"
            ),
        ),
        _ => (UNKNOWN, format!("{IS_UNKNOWN} ({done} names are done, {refused} refused)")),
    }
}
