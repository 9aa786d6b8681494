//! Progress on standard error: a bar on a terminal, and now and then a line anywhere else.

use crate::process::note;
use indicatif::{ProgressBar, ProgressStyle};
use septet_ledger::{CannotVote, Phase, Site, Status};
use std::{
    io::{self, Read},
    time::{Duration, Instant},
};

const WITH_BAR: &str = "{spinner} {msg} {bar:30} {percent}%, {eta} left";
const WITHOUT_BAR: &str = "{spinner} {msg}";
const STEPS: u64 = 1000;
const LINE_INTERVAL: Duration = Duration::from_secs(5);

/// One thing being waited for. The bar disappears when this is dropped.
pub(crate) struct Progress {
    bar: ProgressBar,
    has_bar: bool,
    last_line: Instant,
}

impl Progress {
    pub fn new() -> Self {
        let bar = ProgressBar::new(STEPS).with_style(style(WITHOUT_BAR));
        bar.enable_steady_tick(Duration::from_millis(120));
        Self { bar, has_bar: false, last_line: Instant::now() }
    }

    /// Says what is going on and, if that is known, which fraction of it is done.
    pub fn show(&mut self, what: &str, done: Option<f64>) {
        if self.bar.message() != what {
            self.bar.reset_eta();
            self.bar.set_message(what.to_owned());
        }
        if self.has_bar != done.is_some() {
            self.has_bar = done.is_some();
            self.bar.set_style(style(if self.has_bar { WITH_BAR } else { WITHOUT_BAR }));
        }
        self.bar.set_position((done.unwrap_or(0.0) * STEPS as f64) as u64);
        if self.bar.is_hidden() && self.last_line.elapsed() >= LINE_INTERVAL {
            self.last_line = Instant::now();
            match done {
                Some(done) => note(format_args!("{what}: {:.0}%", 100.0 * done)),
                None => note(what),
            }
        }
    }

    /// Takes the bar off the screen while `print` runs.
    pub fn suspend(&self, print: impl FnOnce()) {
        self.bar.suspend(print);
    }

    /// Says what keeps site `id` from serving, by its own `report`.
    pub fn show_site(&mut self, id: Site, report: Option<&Status>) {
        let lasts = |why: &CannotVote| why.is_about_date() || why.ends_leases();
        let objection = report.and_then(|it| it.cannot_vote).filter(lasts);
        let what = match report.map(|report| report.state) {
            _ if let Some(why) = objection => format!("site {id} cannot vote: {}", why.advice()),
            Some(Phase::MakingKey) => "the sites are making the zone key".into(),
            Some(Phase::Signing) => "the sites are signing the zone".into(),
            Some(Phase::CatchingUp) => format!("site {id} is catching up"),
            _ => format!("waiting for site {id}"),
        };
        self.show(&what, report.and_then(|report| report.progress));
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the templates are constant")
}

/// Shows how much of a file has been read.
pub(crate) struct Metered<R> {
    reader: R,
    name: String,
    read_bytes: u64,
    /// Zero for a pipe.
    total_bytes: u64,
    /// Until the end of the file.
    progress: Option<Progress>,
}

impl<R> Metered<R> {
    pub fn new(reader: R, name: &str, total_bytes: u64) -> Self {
        Self {
            reader,
            name: name.into(),
            read_bytes: 0,
            total_bytes,
            progress: Some(Progress::new()),
        }
    }
}

impl<R: Read> Read for Metered<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.reader.read(buffer)?;
        self.read_bytes += count as u64;
        let done = (self.total_bytes > 0).then(|| self.read_bytes as f64 / self.total_bytes as f64);
        self.progress.take_if(|_| count == 0);
        if let Some(progress) = &mut self.progress {
            let so_far = done.is_none().then(|| format!(": {} MB", self.read_bytes / 1_000_000));
            progress.show(&format!("reading {}{}", self.name, so_far.unwrap_or_default()), done);
        }
        Ok(count)
    }
}
