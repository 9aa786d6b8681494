//! The pipes to the warden: orders come on standard input, and reports go to standard output.

use septet_ledger::handover::{Order, Report};
use std::io::{self, Write};
use tokio::sync::mpsc;

/// More wait in the pipe.
const MAX_ORDERS: usize = 4;

/// The warden's orders. They end when it is gone.
pub fn orders() -> mpsc::Receiver<Order> {
    let (sender, orders) = mpsc::channel(MAX_ORDERS);
    std::thread::spawn(move || {
        for line in io::stdin().lines().map_while(Result::ok) {
            match serde_json::from_str(&line) {
                Ok(order) => drop(sender.blocking_send(order)),
                Err(error) => tracing::warn!("the warden is of another release: {error}"),
            }
        }
    });
    orders
}

pub fn report(report: Report) {
    let line = serde_json::to_string(&report).expect("a report has no map");
    // If the warden is gone, so is this process in a moment.
    let _ = writeln!(io::stdout(), "{line}");
}
