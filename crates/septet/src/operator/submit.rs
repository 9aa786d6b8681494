//! `septet operator submit`: puts an approved order on the log.

use super::{
    order::{Order, ask_each, names_in},
    propose, raise_level,
    window::{MAX_PARTS, Window},
};
use crate::{
    process::{note, now_s, say},
    roster,
    text::{list, printable},
    update::{REFUSED, SAVED, UNKNOWN},
};
use anyhow::{Context, Result, bail};
use septet_client::operators::{Fate, Hindsight, submit};
use septet_ledger::{
    Cluster,
    operators::{Action, Mandate, Objection, Void},
};
use std::{
    path::Path,
    process::ExitCode,
    time::{Duration, Instant},
};

/// A copy of an order that is held back may have been handed in just before. This is the time for its decision.
const UNDER_WAY: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_millis(500);
const MAY_BE_IN_TIME: &str = "unknown: the sites do not show that the log's date is past its expiry, so it \
                              may have taken effect, or still can: check the clocks, and ask again";
const IS_UNKNOWN: &str = "unknown: too few sites show a decision; submitting it again is safe";

pub(super) fn run(
    cluster: &Cluster,
    sites: &Path,
    file: &Path,
    timeout: Duration,
) -> Result<ExitCode> {
    let (order, sites) = (Order::read(file)?, septet_client::Cluster::load(sites)?);
    let key = sites.zone_key()?;
    propose::check_file(cluster, &order)?;
    order.show(cluster);
    let deadline = || Instant::now().checked_add(timeout);
    deadline().context("--timeout is too long")?;
    if let Action::RaiseLevel { level, without } = &order.first().proposal.action {
        raise_level::check(cluster, &sites, *level, without)?;
    }
    // Rule: an order that is not in force may have been decided before, so only the sites can refuse it.
    // No part of it is handed in then, since another may have been tampered with.
    let in_force = check(cluster, &sites, &order);
    let seems_expired = in_force == Err(Void::Expired);
    let hindsight = in_force.is_err().then(|| {
        std::thread::sleep(UNDER_WAY);
        Hindsight::new(&sites, key)
    });
    let window = Window::new(cluster.genesis.settings.delays.longest());
    let outcomes =
        ask_each("submitting the parts", &order.parts, MAX_PARTS, |part| match &hindsight {
            Some(hindsight) if seems_expired => {
                window.pass(|| final_fate(hindsight, part, deadline()?))
            }
            Some(hindsight) => window.pass(|| hindsight.fate(&part.proposal)),
            None => window.pass(|| match submit(&sites, key, part, deadline()?) {
                Some((decision, by)) => Some(Fate::Decided(decision, by)),
                // This machine's clock may be behind.
                None => Some(Hindsight::new(&sites, key))
                    .filter(Hindsight::has_enough_sites)
                    .and_then(|it| final_fate(&it, part, Instant::now())),
            }),
        })?;
    if outcomes.iter().all(|it| matches!(it, Some(Fate::Void))) {
        bail!(
            "{} is void: the log's date is past its expiry, and it was never decided",
            file.display()
        );
    }
    if let Err(why) = in_force {
        if outcomes.iter().all(|it| matches!(it, Some(Fate::Undecided))) {
            bail!("{} is not handed in: {why}", file.display());
        }
        note(format_args!("{} was not handed in this time: {why}", file.display()));
    }
    let (status, words) = match &outcomes[..] {
        [Some(Fate::Decided(Ok(()), by))] => {
            (SAVED, format!("done: sealed, and saved at sites {}", list(by)))
        }
        [Some(Fate::Decided(Err(objection), _))] => (REFUSED, refusal(order.first(), *objection)),
        [None] if seems_expired => (UNKNOWN, MAY_BE_IN_TIME.into()),
        [None] => (UNKNOWN, IS_UNKNOWN.into()),
        _ => sum_up(&order, &outcomes),
    };
    if status == SAVED && *order.first().proposal.action.plain() == Action::Thaw {
        say(
            "if you keep a freeze ready, destroy it and prepare another: it lasts only until a thaw",
        );
    }
    say(words);
    Ok(status.into())
}

/// Fails if the order must not be handed in now.
fn check(cluster: &Cluster, sites: &septet_client::Cluster, order: &Order) -> Result<(), Void> {
    order.first().check_time(now_s())?;
    let Some((roster, _)) = roster::fetch(cluster, sites) else { return Ok(()) };
    order.parts.iter().try_for_each(|part| part.check_approvals(cluster, &roster))
}

/// Waits until `part` is decided or void.
///
/// Rule: only the log's date makes an order void. This machine's clock may be ahead of it.
fn final_fate(hindsight: &Hindsight, part: &Mandate, deadline: Instant) -> Option<Fate> {
    loop {
        match hindsight.fate(&part.proposal)? {
            Fate::Undecided if Instant::now() < deadline => std::thread::sleep(ASK_AGAIN),
            Fate::Undecided => return None,
            fate => return Some(fate),
        }
    }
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
fn sum_up(order: &Order, outcomes: &[Option<Fate>]) -> (u8, String) {
    let (mut done, mut refused, mut unknown) = (0, 0, 0);
    for ((part, outcome), number) in order.parts.iter().zip(outcomes).zip(1..) {
        let names = names_in(part).len();
        match outcome {
            Some(Fate::Decided(Ok(()), _)) => done += names,
            Some(fate @ (Fate::Undecided | Fate::Void)) => {
                let is = if matches!(fate, Fate::Void) { "void" } else { "not handed in" };
                say(format_args!("part {number} is {is}"));
                refused += names;
            }
            Some(Fate::Decided(Err(objection), _)) => {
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
