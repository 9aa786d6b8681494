//! Counts what the replicas and the simulator log, which shows what a run has reached.

use septet_ledger::Site;
use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    fmt::{self, Write},
    time::Duration,
};
use tracing::{Event, Level, Subscriber, field::Field};
use tracing_subscriber::{
    Layer,
    filter::Targets,
    layer::{Context, SubscriberExt},
};

/// How often each message was logged.
pub type Tally = BTreeMap<String, u64>;

thread_local! {
    /// The site and incarnation whose task is being polled.
    static SPEAKER: Cell<Option<(Site, u64)>> = const { Cell::new(None) };
    static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static TALLY: RefCell<Tally> = RefCell::default();
}

/// Gives all that `run` logs on this thread to a tally, and prints what `shown` selects, or else
/// what `SEPTET_SIM_LOG` does.
pub fn during<R>(shown: Option<Targets>, run: impl FnOnce() -> R) -> (R, Tally) {
    let counted = Targets::new().with_target("septet", Level::DEBUG);
    let shown = shown.or_else(|| std::env::var("SEPTET_SIM_LOG").ok()?.parse().ok());
    let printer = shown.map(|targets| Printer.with_filter(targets));
    let subscriber =
        tracing_subscriber::registry().with(Counter.with_filter(counted)).with(printer);
    (tracing::subscriber::with_default(subscriber, run), TALLY.take())
}

pub fn at<R>(site: Site, incarnation: u64, work: impl FnOnce() -> R) -> R {
    SPEAKER.set(Some((site, incarnation)));
    let result = work();
    SPEAKER.set(None);
    result
}

/// Nothing that `work` logs is counted or printed.
pub fn muted<R>(work: impl FnOnce() -> R) -> R {
    tracing::subscriber::with_default(tracing::subscriber::NoSubscriber::new(), work)
}

pub fn set_time(now: Duration) {
    NOW.set(now);
}

/// The message, and the other fields.
fn read(event: &Event) -> (String, String) {
    let (mut message, mut fields) = (String::new(), String::new());
    event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
        let _ = match field.name() {
            "message" => write!(message, "{value:?}"),
            name => write!(fields, " {name}={value:?}"),
        };
    });
    (message, fields)
}

struct Counter;

impl<S: Subscriber> Layer<S> for Counter {
    fn on_event(&self, event: &Event, _: Context<S>) {
        let message = read(event).0;
        // What follows a bracket is a list, of which there are too many.
        let message = message.split(": [").next().unwrap_or_default();
        let message = message.replace(|c: char| c.is_ascii_digit(), "");
        TALLY.with_borrow_mut(|tally| *tally.entry(message).or_default() += 1);
    }
}

struct Printer;

impl<S: Subscriber> Layer<S> for Printer {
    fn on_event(&self, event: &Event, _: Context<S>) {
        let ((message, fields), now) = (read(event), NOW.get().as_secs_f64());
        let speaker =
            SPEAKER.get().map_or("sim".into(), |(site, number)| format!("{site}.{number}"));
        eprintln!("{now:8.3} {speaker:4} {message}{fields}");
    }
}
