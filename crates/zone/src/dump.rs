//! What dig, kdig and Knot write around a zone's records, and what that shows of their number.

/// This line repeats dig's arguments.
const DIG_OPENING: &str = "; <<>> DiG ";
const KDIG_OPENING: &str = ";; AXFR for ";
const KNOT_OPENING: &str = ";; Zone dump (Knot DNS";
/// Those of dig, kdig and Knot. Each goes on to count the records.
const CLOSINGS: [&str; 3] = [";; XFR size:", ";; Received ", ";; Written "];
/// After the first three dig tries again by itself, and appends that attempt to its output.
const FAILURES: [&str; 5] = [
    ";; communications error",
    ";; connection timed out",
    ";; no servers could be reached",
    ";; ERROR: ",
    "; Transfer failed",
];

/// Follows the comments and the records of a file that is being read.
#[derive(Default)]
pub(crate) struct Dump {
    pub records: u64,
    soas: u64,
    pub starts_with_soa: bool,
    ends_with_soa: bool,
    has_names_below_apex: bool,
    /// Its writer has said that a closing line or SOA is to come.
    promises_end: bool,
    /// That is an SOA (RFC 5936 section 2.2).
    promises_soa: bool,
    /// The closing SOA is counted, and not printed.
    omits_soa: bool,
    /// What the closing line says.
    count: Option<u64>,
    /// The closing line follows records that start with the SOA, so no sorting has moved it.
    is_closed_in_place: bool,
    tells_of_failure: bool,
    starts_again: bool,
}

impl Dump {
    pub fn take_comment(&mut self, line: &str) {
        if let Some(arguments) = line.strip_prefix(DIG_OPENING) {
            let has = |word| arguments.split_whitespace().any(|it| it.eq_ignore_ascii_case(word));
            self.omits_soa = has("+onesoa");
            self.promises_soa = has("axfr") && !self.omits_soa;
            self.promises_end =
                self.promises_soa || has("axfr") && !has("+noall") && !has("+nostats");
        } else if line.starts_with(KDIG_OPENING) {
            (self.promises_end, self.promises_soa) = (true, true);
        } else if line.starts_with(KNOT_OPENING) {
            self.promises_end = true;
        } else if let Some(count) = count_in(line) {
            (self.count, self.is_closed_in_place) = (Some(count), self.starts_with_soa);
        } else {
            self.tells_of_failure |= FAILURES.iter().any(|it| line.starts_with(it));
        }
    }

    pub fn take_record(&mut self, is_soa: bool, is_at_apex: bool) {
        let is_past_second_soa = self.ends_as_a_transfer();
        self.starts_again |=
            is_past_second_soa && self.has_names_below_apex && !self.is_closed_in_place;
        self.starts_with_soa |= is_soa && self.records == 0;
        self.ends_with_soa = is_soa;
        self.has_names_below_apex |= !is_at_apex;
        self.records += 1;
        self.soas += u64::from(is_soa);
    }

    /// Whether the last record so far repeats the first, which is the SOA.
    pub fn ends_as_a_transfer(&self) -> bool {
        self.starts_with_soa && self.ends_with_soa && self.soas > 1
    }

    /// Whether the file has just as many records as its writer has counted.
    pub fn is_all_there(&self) -> bool {
        self.count == Some(self.records + u64::from(self.omits_soa)) && !self.lacks_soa()
    }

    /// kdig also counts the records of a transfer that broke off.
    fn lacks_soa(&self) -> bool {
        self.promises_soa && self.soas < 2
    }

    pub fn has_broken_off(&self) -> bool {
        self.tells_of_failure && !self.is_all_there()
    }

    /// The evidence that a part is missing.
    pub fn gap(&self) -> Option<String> {
        let is_closed = self.count.is_some() || self.promises_soa && self.ends_as_a_transfer();
        match self.count {
            _ if self.is_all_there() => None,
            _ if self.starts_again => {
                Some("it is a transfer, and goes on after its last SOA".into())
            }
            Some(count) if self.records < count && !self.is_closed_in_place => {
                Some(format!("it has {} records, and its writer has counted {count}", self.records))
            }
            _ if self.lacks_soa() || self.promises_end && !is_closed => {
                Some("it starts as the output of Knot or dig, and lacks their closing lines".into())
            }
            _ => None,
        }
    }
}

/// The number of records, if `line` is a closing one.
fn count_in(line: &str) -> Option<u64> {
    let rest = CLOSINGS.iter().find_map(|it| line.strip_prefix(it))?;
    rest.split_once(" records")?.0.rsplit(' ').next()?.parse().ok()
}
