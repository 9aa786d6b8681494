//! The pipes to the warden: orders come on standard input, and reports go to standard output.

use septet_ledger::handover::{Order, Report};
use std::io::{self, BufRead, Write};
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
        septet_server::set_thread_urgent(true);
        let lines = io::stdin().lock().lines().map_while(Result::ok);
        for order in lines.filter_map(|line| parse(&line)) {
            match order {
                Order::SendVote(number) => send_vote(number),
                order => drop(sender.blocking_send(order)),
            }
        }
    });
    orders
}

pub fn parse(line: &str) -> Option<Order> {
    let warn = |error: &_| tracing::warn!(%error, "the warden has sent an unknown order");
    serde_json::from_str(line).inspect_err(warn).ok()
}

pub fn report(report: Report) {
    // These keep coming while the warden is paused, and a full pipe would stop the thread that votes.
    let is_behind =
        || rustix::io::ioctl_fionread(io::stdout()).is_ok_and(|it| it > MAX_UNREAD_BYTES);
    if matches!(report, Report::History(_) | Report::Vote(..)) && is_behind() {
        return;
    }
    let line = serde_json::to_string(&report).expect("a report has no map");
    // If the warden is gone, so is this process in a moment.
    let _ = writeln!(io::stdout(), "{line}");
}
