//! What status says when too few sites are left: who still answers, and how a rescue goes on.

use super::summary::{Health, Row, State, Summary};
use crate::text::list;
use septet_ledger::{Phase, Site, Status};
use serde::Serialize;
use std::fmt;

/// What a site does with queries, by its own account.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Answers {
    /// A lease vouches for them.
    Current,
    /// It answers without a lease, and marks each answer as perhaps out of date.
    Marked,
    /// It has a lease but not the newest version, and refuses what that version changes.
    Some,
    /// It answers SERVFAIL.
    Refuses,
}

impl Answers {
    pub(super) fn of(report: &Status) -> Self {
        match (report.state == Phase::Serving, report.has_lease, report.is_in_outage) {
            (true, true, _) | (true, _, false) => Self::Current,
            (_, _, true) => Self::Marked,
            (false, true, false) => Self::Some,
            (false, false, false) => Self::Refuses,
        }
    }
}

/// As in JSON.
impl fmt::Display for Answers {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

impl Summary {
    pub(super) fn sites(&self, holds: impl Fn(&Row) -> bool) -> Vec<Site> {
        self.replicas.iter().filter(|row| holds(row)).map(|row| row.id).collect()
    }

    pub(super) fn sites_that(&self, answers: Answers) -> Vec<Site> {
        self.sites(|row| row.answers == Some(answers))
    }

    pub(super) fn withdrawn(&self) -> Vec<Site> {
        self.sites(|row| row.state == State::Withdrawn)
    }

    /// Whether some site has withdrawn from a cluster that has too many faults.
    pub(super) fn is_in_rescue(&self) -> bool {
        self.faults_to_spare < 0 && !self.withdrawn().is_empty()
    }

    /// What resolvers get, unless that is what they always do. `threshold` is f + 1.
    pub(super) fn outage_findings(&self, threshold: usize) -> Vec<Option<(Health, String)>> {
        // A site is believed about itself, so alone it can cause no more than a warning.
        let health = if self.faults_to_spare < 0 { Health::Critical } else { Health::Warning };
        let about = |sites: Vec<Site>, text: &str| {
            let noun = if sites.len() == 1 { "site" } else { "sites" };
            (!sites.is_empty()).then(|| (health, format!("At {noun} {}, {text}", list(&sites))))
        };
        let serving = self.sites(Row::is_answering);
        let dark = match self.sites(|row| row.state != State::Down).len() < threshold {
            true => format!(
                "Every site in reach refuses queries, since it takes {threshold} to know that the \
                 others are down. If no more can be started, see docs/runbooks/last-sites.md."
            ),
            false => "No site in reach answers queries. That is usual for the first seconds of an \
                      outage or after a start. If it lasts, read each site.log."
                .into(),
        };
        vec![
            serving.is_empty().then_some((health, dark)),
            about(
                self.sites_that(Answers::Marked),
                "answers are marked as perhaps out of date, and the names that the last updates \
                 may have changed get SERVFAIL.",
            ),
            about(
                self.sites(|row| row.is_serial_in_doubt),
                "the serial is in doubt, so a query for the SOA gets SERVFAIL: monitor the DNSKEY \
                 instead.",
            ),
            about(
                self.sites(|row| row.denials_lack_soa),
                "denials lack their SOA, so BIND and PowerDNS Recursor reject them. If this lasts, \
                 `serve_stale` mends it at a price: see docs/runbooks/last-sites.md.",
            ),
        ]
    }

    /// The next step of a rescue, if one is under way.
    pub(super) fn rescue_advice(&self) -> Option<String> {
        let sites = list(&self.withdrawn());
        self.is_in_rescue().then(|| match self.has_ended {
            true => format!(
                "Sites {sites} have withdrawn, so this cluster will save no more updates. Keep its \
                 signatures valid by docs/runbooks/renew-signatures.md, until you have founded a \
                 new one by docs/runbooks/refound.md."
            ),
            false => format!(
                "A rescue has begun (withdrawn: {sites}). Go on with \
                 docs/runbooks/renew-signatures.md, unless enough of the other sites can still \
                 come back with their folders."
            ),
        })
    }
}

impl Row {
    pub(super) fn is_answering(&self) -> bool {
        self.answers.is_some_and(|it| it != Answers::Refuses)
    }

    /// Whether it is known to take no part in saving updates. A closed HTTP port does not show that.
    pub(super) fn is_out_of_quorum(&self) -> bool {
        match self.state {
            State::Down => !self.unheard_by.is_empty(),
            State::NoDns | State::Unsigned | State::Up(Phase::Serving) => {
                self.cannot_vote.is_some()
            }
            State::Withdrawn | State::Up(_) => true,
        }
    }
}
