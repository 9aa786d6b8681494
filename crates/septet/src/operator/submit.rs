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
use anyhow::{Context, Result};
use septet_client::operators::{Fate, Hindsight, submit};
use septet_ledger::{
    Cluster,
    operators::{Action, Mandate, Objection},
};
use std::{
    path::Path,
    process::ExitCode,
    time::{Duration, Instant},
};

/// A copy of a void order may have been handed in just before. This is the time for its decision.
const UNDER_WAY: Duration = Duration::from_secs(2);
const HAS_HIDDEN_NAME: &str = "refused: a delegation lies below another registered name, which level 8 \
                               does not allow: have one of the two deleted, and propose it again";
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
    // Rule: an order that is void now may have been decided before, so only the sites can refuse it.
    // No part of it is handed in then, since another may have been tampered with.
    let in_force = check(cluster, &sites, &order, file);
    let hindsight = in_force.is_err().then(|| {
        std::thread::sleep(UNDER_WAY);
        Hindsight::new(&sites, key)
    });
    let window = Window::new(cluster.genesis.settings.delays.longest());
    let outcomes =
        ask_each("submitting the parts", &order.parts, MAX_PARTS, |part| match &hindsight {
            Some(hindsight) => window.pass(|| hindsight.fate(&part.proposal)),
            None => {
                let (decision, by) = window.pass(|| submit(&sites, key, part, deadline()?))?;
                Some(Fate::Decided(decision, by))
            }
        })?;
    if let Err(void) = in_force {
        if outcomes.iter().all(|it| matches!(it, Some(Fate::Undecided))) {
            return Err(void);
        }
        note(format_args!("{void:#}. It was not handed in again"));
    }
    let (status, words) = match &outcomes[..] {
        [Some(Fate::Decided(Ok(()), by))] => {
            (SAVED, format!("done: sealed, and saved at sites {}", list(by)))
        }
        [Some(Fate::Decided(Err(objection), _))] => (REFUSED, refusal(order.first(), *objection)),
        [None] => (UNKNOWN, IS_UNKNOWN.into()),
        _ => sum_up(&order, &outcomes),
    };
    say(words);
    if let [Some(Fate::Decided(Err(objection), _))] = &outcomes[..]
        && is_for_hidden_name(order.first(), *objection)
        && let Err(error) = raise_level::list_hidden(&sites)
    {
        note(format_args!("cannot list those names: {error:#}"));
    }
    Ok(status.into())
}

/// Fails if the order must not be handed in now.
fn check(
    cluster: &Cluster,
    sites: &septet_client::Cluster,
    order: &Order,
    file: &Path,
) -> Result<()> {
    let is_void = || format!("{} is void", file.display());
    order.first().check_time(now_s()).with_context(is_void)?;
    raise_level::check_order(cluster, sites, &order.first().proposal.action)?;
    let Some((roster, _)) = roster::fetch(cluster, sites) else { return Ok(()) };
    order
        .parts
        .iter()
        .try_for_each(|part| part.check_approvals(cluster, &roster))
        .with_context(is_void)
}

fn is_for_hidden_name(part: &Mandate, objection: Objection) -> bool {
    matches!(
        (&part.proposal.action, objection),
        (Action::RaiseLevel { .. }, Objection::NotDelegable)
    )
}

fn refusal(part: &Mandate, objection: Objection) -> String {
    match objection {
        Objection::OfName { index, why }
            if let Some(name) = names_in(part).get(usize::from(index)) =>
        {
            format!("refused: {}: {why}", printable(name))
        }
        _ if is_for_hidden_name(part, objection) => HAS_HIDDEN_NAME.into(),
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
            Some(Fate::Undecided) => {
                say(format_args!("part {number} is void"));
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
