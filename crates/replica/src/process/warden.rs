//! The pipes to the warden: orders come on standard input, and reports go to standard output.

use septet_ledger::handover::{Order, Report};
use std::{
    io::{self, BufRead, Write},
    sync::Once,
};
use tokio::sync::mpsc;

/// More wait in the pipe.
const MAX_ORDERS: usize = 4;
/// A quarter of what a pipe holds.
const MAX_UNREAD_BYTES: u64 = 16 << 10;

/// The warden's orders. They end when it is gone.
pub fn orders() -> mpsc::Receiver<Order> {
    orders_for_voter(|_| {})
}

/// The same, except that each [`Order::SendVote`] goes straight to `send_vote`.
pub fn orders_for_voter(send_vote: impl Fn(u64) + Send + 'static) -> mpsc::Receiver<Order> {
    let (sender, orders) = mpsc::channel(MAX_ORDERS);
    std::thread::spawn(move || {
        let warn = |error| {
            tracing::warn!(
                %error,
                "the warden is of another release: finish the upgrade, as in docs/upgrading.md"
            )
        };
        for order in known_orders(io::stdin().lock(), warn) {
            match order {
                Order::SendVote(number) => send_vote(number),
                order => drop(sender.blocking_send(order)),
            }
        }
    });
    orders
}

/// Skips the others, and warns only of the first. A warden of 0.1.0 sends one at each write of its witness.
fn known_orders(
    pipe: impl BufRead,
    warn: impl Fn(serde_json::Error),
) -> impl Iterator<Item = Order> {
    let first = Once::new();
    pipe.lines().map_while(Result::ok).filter_map(move |line| {
        serde_json::from_str(&line).map_err(|error| first.call_once(|| warn(error))).ok()
    })
}

pub fn report(report: Report) {
    // These keep coming while the warden is paused, and a full pipe would stop the thread that votes.
    let is_behind =
        || rustix::io::ioctl_fionread(io::stdout()).is_ok_and(|it| it > MAX_UNREAD_BYTES);
    if matches!(report, Report::History(_) | Report::Watermark(_) | Report::Vote(..)) && is_behind()
    {
        return;
    }
    let line = serde_json::to_string(&report).expect("a report has no map");
    // If the warden is gone, so is this process in a moment.
    let _ = writeln!(io::stdout(), "{line}");
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    /// Bug 1332. These are lines of a warden of 0.1.0.
    #[test]
    fn orders_of_another_release_cause_one_warning() {
        let lines = [r#"{"witnessed":[0,9]}"#, r#""serve""#, r#"{"witnessed":null}"#, r#""alone""#];
        let (pipe, warnings) = (lines.join("\n"), Cell::new(0));
        let orders =
            Vec::from_iter(known_orders(pipe.as_bytes(), |_| warnings.update(|it| it + 1)));
        assert_eq!((orders, warnings.get()), (vec![Order::Serve, Order::Alone], 1));
    }
}
