//! The summary as text. Its first line stands alone, since that is all that some monitors keep.

use super::{
    outage::Answers,
    summary::{Row, State, Summary},
};
use septet_ledger::{Phase, Problem, Site};
use std::fmt::{self, Display};

const HEADING: [&str; 10] = [
    "site",
    "address",
    "state",
    "answers",
    "serial",
    "lease",
    "incarnation",
    "age",
    "skew",
    "its peers say",
];

impl Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let serving = self.sites(Row::is_answering).len();
        let marked = match self.sites_that(Answers::Marked).len() {
            0 => String::new(),
            marked => format!(", {marked} with marked answers"),
        };
        let updates = match (self.has_ended, self.updates_wait) {
            (true, _) => "; it takes no more updates",
            (false, true) => "; updates wait",
            (false, false) => "",
        };
        let margin = match self.faults_to_spare {
            ..0 => "too many faults".into(),
            0 => "can take no more faults".into(),
            1 => "can take 1 more fault".into(),
            spare => format!("can take {spare} more faults"),
        };
        let (health, sites) = (format!("{:?}", self.health).to_uppercase(), self.replicas.len());
        let (origin, lost) =
            (&self.origin, self.rollback.as_ref().map_or("", |_| "was ROLLED BACK, and "));
        write!(f, "{health}: {origin} {lost}has {serving} of {sites} sites serving")?;
        writeln!(f, "{marked}; {margin}{updates}")?;
        let signatures = match self.earliest_expiry_s.map(|at_s| at_s.checked_sub(self.now_s)) {
            Some(None) => "some signatures may have expired".into(),
            left_s => format!("signatures good for {}", or_dash(left_s.flatten().map(span))),
        };
        let renewal = self.renewal_percent.map(|percent| format!(", renewal {percent}% done"));
        let [serial, period] = [or_dash(self.serial), or_dash(self.key_period)];
        writeln!(
            f,
            "serial {serial}, key period {period}, {signatures}{}",
            renewal.unwrap_or_default()
        )?;
        writeln!(f, "level {}, release {}", or_dash(self.level), self.releases)?;
        if let Some((chair, deputy)) = self.chair.zip(self.deputy) {
            writeln!(f, "site {chair} is the chair, and site {deputy} its deputy")?;
        }
        if !self.keys.keys.is_empty() {
            writeln!(f, "{}", super::keys::line(&self.keys))?;
        }

        let mut rows = vec![HEADING.map(String::from)];
        rows.extend(self.replicas.iter().map(cells));
        let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
        for row in &rows {
            let cells = row.iter().enumerate().map(|(i, cell)| format!("{cell:0$}  ", width(i)));
            write!(f, "\n{}", cells.collect::<String>().trim_end())?;
        }
        if let Some(distances) = &self.distances {
            write!(f, "\n\n{distances}")?;
        }
        let recovery = |row: &Row| Some(format!("Site {}: {}.", row.id, row.recovery.as_ref()?));
        let recoveries: Vec<_> = self.replicas.iter().filter_map(recovery).collect();
        let problems = self.replicas.iter().flat_map(|row| {
            let line = |p: &Problem| format!("Site {}, {}: {}", row.id, p.kind, p.text);
            row.problems.iter().map(line)
        });
        let mirrors = self.replicas.iter().flat_map(|it| it.downstream.lines(it.id, it.serial));
        let sections = [
            ("Mirrors and secondaries", &mirrors.collect()),
            ("Paused machines", &super::clocks::lines(&self.replicas)),
            ("Recoveries", &recoveries),
            ("Problems", &problems.collect()),
            ("What to do next", &self.advice),
        ];
        for (title, lines) in sections {
            if !lines.is_empty() {
                write!(f, "\n\n{title}:\n  {}", lines.join("\n  "))?;
            }
        }
        Ok(())
    }
}

fn cells(row: &Row) -> [String; HEADING.len()] {
    let percent = row.progress.map(|done| format!(" {:.0}%", 100.0 * done));
    let abstains = row.state == State::Up(Phase::Serving) && row.cannot_vote.is_some();
    let percent = percent.into_iter().chain(abstains.then(|| ", no vote".into()));
    let by = |what: &str, sites: &[Site]| {
        let sites: Vec<_> = sites.iter().map(Site::to_string).collect();
        (!sites.is_empty()).then(|| format!("{what} ({})", sites.join(",")))
    };
    let hearsay = [
        by("lied", &row.caught_lying_by),
        by("suspected", &row.suspected_by),
        by("silent", &row.unheard_by),
        (!row.leads).then(|| "benched".into()),
    ];
    [
        row.id.to_string(),
        row.address.to_string(),
        format!("{}{}", row.state, percent.collect::<String>()),
        or_dash(row.answers),
        or_dash(row.serial) + if row.is_serial_in_doubt { "?" } else { "" },
        or_dash(row.has_lease.then_some("held")),
        or_dash(row.incarnation),
        or_dash(row.age_s.map(span)),
        or_dash(row.skew_s.map(signed_span)),
        hearsay.into_iter().flatten().collect::<Vec<_>>().join(", "),
    ]
}

/// Rounded to the nearest unit that is shown, since two clocks are never read at the same moment.
fn signed_span(seconds: i64) -> String {
    let half_unit = match seconds.unsigned_abs() {
        0..120 => 0,
        120..7_200 => 30,
        _ => 1_800,
    };
    format!("{}{}", if seconds < 0 { '-' } else { '+' }, span(seconds.unsigned_abs() + half_unit))
}

pub(super) fn span(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds}s"),
        120..7_200 => format!("{}m", seconds / 60),
        7_200..172_800 => format!("{}h", seconds / 3_600),
        _ => format!("{}d {}h", seconds / 86_400, seconds / 3_600 % 24),
    }
}

fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}
