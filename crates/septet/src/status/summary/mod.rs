//! What can be believed of the replicas' reports, and what to do about it.
//!
//! Rule: a site is believed about its own troubles. About the zone or another site it takes f + 1,
//! so that liars alone can neither hide a fault nor frame an honest site.
//!
//! Rule: a report that may be forged can only show its site as faulty, as dropping it would. What it says
//! of the cluster is used only if too few sites can sign, as in a rescue, and never what it says of keys.

mod advice;
mod witnesses;

use super::{
    dates::{self, Dates},
    distances::Distances,
    mirrors::Downstream,
    outage::Answers,
    releases::{Release, Releases},
};
use crate::text::{list, printable};
use septet_client::{Cluster, ReplicaEntry, Report, Rollback};
use septet_ledger::{
    CannotVote, Level, Phase, Problem, ProblemKind, Site, Status, keys::KeysReport,
};
use septet_zone::ZoneKey;
use serde::Serialize;
use std::{collections::BTreeMap, fmt, net::SocketAddr};
use witnesses::Witnesses;

/// Bounds on what one site can put on the screen.
const MAX_TEXT_CHARS: usize = 300;
const MAX_PROBLEMS: usize = 12;

/// The verdict. The numbers are the exit statuses of a monitoring plugin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// Nothing needs doing.
    Ok = 0,
    /// The promises hold, and something needs doing.
    Warning = 1,
    /// There are more than f faults, the signatures are about to expire, or history was lost.
    Critical = 2,
}

/// The whole cluster. docs/monitoring.md describes the fields.
#[derive(Serialize)]
#[allow(missing_docs)]
pub struct Summary {
    pub origin: String,
    pub health: Health,
    pub serial: Option<u32>,
    pub key_period: Option<u64>,
    pub level: Option<Level>,
    pub chair: Option<Site>,
    pub deputy: Option<Site>,
    #[serde(flatten)]
    pub keys: KeysReport,
    #[serde(skip)]
    pub releases: Releases,
    pub earliest_expiry_s: Option<u64>,
    pub renewal_percent: Option<u8>,
    pub frozen: bool,
    pub braked_keys: u32,
    pub mass_changing_keys: u32,
    /// No update can be saved just now, for want of a quorum or because the log stands still.
    pub updates_wait: bool,
    /// So many sites have withdrawn that none will ever be.
    pub has_ended: bool,
    pub rollback: Option<Rollback>,
    /// How far the log's date is ahead of this machine's.
    pub log_ahead_s: Option<i64>,
    /// Negative if there are too many already.
    pub faults_to_spare: i64,
    pub replicas: Vec<Row>,
    pub distances: Option<Distances>,
    pub advice: Vec<String>,
    #[serde(skip)]
    pub now_s: u64,
}

/// One site: first its own account, then that of its peers.
#[derive(Serialize)]
#[allow(missing_docs)]
pub struct Row {
    pub id: Site,
    pub address: SocketAddr,
    pub state: State,
    pub may_be_forged: bool,
    /// Nothing, if it gives no report or no query reaches it.
    pub answers: Option<Answers>,
    pub serial: Option<u32>,
    pub is_serial_in_doubt: bool,
    pub denials_lack_soa: bool,
    pub has_lease: bool,
    /// How it rules out that its machine was paused.
    pub clock: Option<septet_ledger::ClockStatus>,
    pub cannot_vote: Option<CannotVote>,
    /// The zone needs all of its `memory_mb`, so it votes only for deletions.
    pub is_out_of_memory: bool,
    pub problems: Vec<Problem>,
    #[serde(flatten)]
    pub release: Option<Release>,
    #[serde(flatten)]
    pub downstream: Downstream,
    pub incarnation: Option<u64>,
    pub age_s: Option<u64>,
    /// How far its wall clock is ahead of this machine's.
    pub skew_s: Option<i64>,
    pub height: Option<u64>,
    pub key_period: Option<u64>,
    pub progress: Option<f64>,
    pub recovery: Option<String>,
    pub earliest_expiry_s: Option<u64>,
    pub lies: BTreeMap<Site, u64>,
    pub caught_lying_by: Vec<Site>,
    pub suspected_by: Vec<Site>,
    pub unheard_by: Vec<Site>,
    /// False while it is benched.
    pub leads: bool,
    pub is_faulty: bool,
}

/// What a site says that it is doing, if it answers at all.
#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// It does not answer.
    Down,
    /// It says that it serves, and answers no query at the address at which clients ask it.
    #[serde(rename = "no-dns")]
    NoDns,
    /// It says that it serves and votes, and has not signed that.
    Unsigned,
    /// It has left the cluster for a rescue.
    Withdrawn,
    /// Any other.
    #[serde(untagged)]
    Up(Phase),
}

/// As in JSON.
impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

impl Summary {
    /// Weighs `reports`, which are in the order of the cluster's replicas. The sites `without_dns`
    /// have answered no query. The advice begins with `rollback` and `remarks`, which come from this
    /// machine's memory of the cluster.
    pub fn new(
        cluster: &Cluster,
        reports: &[Option<Report>],
        without_dns: &[Site],
        now_s: u64,
        rollback: Option<Rollback>,
        remarks: Vec<(Health, String)>,
    ) -> Self {
        let sites = || cluster.replicas.iter().zip(reports.iter().map(Option::as_ref));
        let can_verify =
            reports.iter().flatten().filter(|it| it.is_genuine).count() >= cluster.threshold();
        let heeded = Vec::from_iter(reports.iter().map(|report| {
            report.as_ref().filter(|it| it.is_genuine || !can_verify).map(|it| it.status.clone())
        }));
        let is_hidden = |site: &Site| {
            let mut own = sites().filter(|(entry, _)| entry.id == *site).filter_map(|it| it.1);
            own.any(|it| it.is_genuine && it.status.is_hidden_from_asker)
        };
        let (hidden, without_dns): (Vec<Site>, Vec<Site>) =
            without_dns.iter().copied().partition(is_hidden);
        let witnesses = Witnesses {
            reports: (cluster.replicas.iter().zip(&heeded))
                .filter_map(|(entry, report)| Some((entry.id, report.as_ref()?)))
                .collect(),
            without_dns: &without_dns,
            threshold: cluster.threshold(),
            dates: Dates::new(&heeded, now_s),
        };
        let replicas: Vec<_> =
            sites().map(|(entry, report)| Row::new(entry, report, &witnesses, now_s)).collect();
        let faults = replicas.iter().filter(|row| row.is_faulty).count();
        let by_count = cluster.threshold() as i64 - 1 - faults as i64;
        let sound = replicas.iter().zip(&heeded).filter(|(row, _)| !row.is_faulty);
        let sound = Vec::from_iter(sound.filter_map(|(_, report)| report.as_ref()));
        let quorum = replicas.len() + 1 - cluster.threshold();
        let faults_to_spare = by_count.min(dates::faults_to_spare(&sound, quorum));
        let skew = "The sites' clocks are over 10 s apart, so that fewer faults stop updates: set \
                    them right. See docs/runbooks/wrong-date.md.";
        let key = cluster.zone_key().ok();
        let has_other_key = |report: &Status| {
            Some(ZoneKey::from_dnskey_text(report.dnskey.as_ref()?).ok() != Some(key?))
        };
        let other_key = "The sites sign with another key than the cluster file's, so nothing \
                         validates under that one: check the file, and the DS at the parent.";
        let unchecked = format!(
            "Sites {} are hidden from this machine, so their DNS ports could not be checked: add its \
             address to their priority_clients, or run this at one that is listed.",
            list(&hidden)
        );
        let doubts = [
            (witnesses.reached(has_other_key) == Some(true))
                .then(|| (Health::Critical, other_key.into())),
            (faults_to_spare < by_count).then(|| (Health::Warning, skew.into())),
            (!hidden.is_empty()).then_some((Health::Warning, unchecked)),
        ];
        let is_many = |holds: fn(&Row) -> bool| {
            replicas.iter().filter(|row| holds(row)).count() >= witnesses.threshold
        };
        let (chair, deputy) = witnesses.latest(|it| it.chair.zip(it.deputy)).unzip();
        let mut summary = Self {
            chair,
            deputy,
            origin: cluster.origin.fmt_with_dot().to_string(),
            health: Health::Ok,
            serial: witnesses.serial(),
            key_period: witnesses.reached(|report| Some(report.key_period)),
            level: witnesses.reached(|report| Some(report.level)),
            keys: witnesses.latest(|it| it.keys.clone()).filter(|_| can_verify).unwrap_or_default(),
            releases: Releases::new(&witnesses.reports),
            earliest_expiry_s: witnesses.reached_or_lowest(|report| report.earliest_expiry_s),
            renewal_percent: witnesses
                .reached(|report| Some((100.0 * report.renewal?) as u8))
                .map(|percent| percent.min(99)),
            rollback,
            frozen: witnesses.reached(|report| Some(report.frozen)) == Some(true),
            mass_changing_keys: witnesses.reached(|it| Some(it.mass_changing_keys)).unwrap_or(0),
            braked_keys: witnesses.reached(|report| Some(report.braked_keys)).unwrap_or(0),
            updates_wait: is_many(|row| row.is_out_of_quorum() || row.is_out_of_memory)
                || witnesses.stands_still(),
            has_ended: is_many(|row| row.state == State::Withdrawn),
            log_ahead_s: witnesses.dates.log_ahead_s,
            faults_to_spare,
            distances: Distances::new(
                replicas.len() as Site,
                &witnesses.reports,
                witnesses.threshold,
            ),
            replicas,
            advice: Vec::new(),
            now_s,
        };
        let alarm = summary.rollback.iter().map(|it| (Health::Critical, it.to_string()));
        let alarm = alarm.chain(doubts.into_iter().flatten());
        let steady_ms = witnesses.reached(|report| Some(report.steady_ms)).unwrap_or(0);
        let percent = witnesses.reached(|it| Some((100.0 * it.rollover?) as u8)).unwrap_or(0);
        let of_keys = super::keys::findings(&summary.keys, steady_ms, percent);
        let unverified = "Too few sites have signed their reports, so someone on the path could \
                          have forged them: check at the sites before any step that cannot be undone.";
        let unverified = (!can_verify && !witnesses.reports.is_empty())
            .then(|| (Health::Critical, unverified.into()));
        let findings: Vec<_> = alarm
            .chain(remarks)
            .chain(summary.findings(&witnesses))
            .chain(of_keys)
            .chain(unverified)
            .collect();
        summary.health = findings.iter().map(|(health, _)| *health).max().unwrap_or(Health::Ok);
        summary.advice = findings.into_iter().map(|(_, advice)| advice).collect();
        summary
    }

    fn findings(&self, witnesses: &Witnesses) -> Vec<(Health, String)> {
        if witnesses.reports.is_empty() {
            let advice = "No replica answers: check that the sites run, and that their HTTP ports \
                          are open to this machine.";
            return vec![(Health::Critical, advice.into())];
        }
        let too_many = "There are too many faults, and updates may have stopped: bring back the \
                        sites below, with their folders as they are. Waiting loses nothing that \
                        was saved.";
        let frozen = "Operators have frozen updates: `septet operator propose thaw` ends that.";
        // A card that is forgotten while pending keeps its claim to a share of the key.
        let replacing = witnesses.reached(|report| report.replacing).map(|site| {
            format!(
                "Site {site} is being replaced: start its new machine and read that one's site.log, or \
                 take the order back with `septet operator propose cancel-replacement {site}`."
            )
        });
        let standstill = "The log stands still, and no update is being saved: read each site.log.";
        let unfit: Vec<_> =
            self.replicas.iter().filter(|row| row.is_unfit()).map(|row| row.id).collect();
        let too_many = match self.is_stuck(witnesses.threshold) {
            true => Some(format!(
                "Sites {} have lost their votes or secrets, and the others are too few to admit \
                 new incarnations, so they rejoin only if they still have their keys and all sites \
                 run. Put those sites' own folders back, and no backup, if that has not happened \
                 within a minute: see docs/runbooks/unfit-sites.md.",
                list(&unfit)
            )),
            false => (self.faults_to_spare < 0 && self.rollback.is_none()).then(|| too_many.into()),
        };
        let of_zone = [
            self.releases.finding(self.level),
            (witnesses.stands_still() && self.faults_to_spare >= 0)
                .then(|| (Health::Critical, standstill.into())),
            replacing.map(|advice| (Health::Warning, advice)),
            super::disks::finding(&witnesses.reports, witnesses.threshold),
            self.rescue_advice().or(too_many).map(|advice| (Health::Critical, advice)),
        ];
        let of_upkeep = [
            self.expiry(witnesses),
            self.distances.as_ref().and_then(Distances::finding),
            self.frozen.then(|| (Health::Warning, frozen.into())),
            super::brake::finding(self.braked_keys),
            super::brake::mass_change(self.mass_changing_keys),
            self.distances.as_ref().and_then(Distances::advice_on_period),
        ];
        let of_sites = self.replicas.iter().flat_map(|row| {
            let own = [row.finding(witnesses.threshold, self), row.suspicion(witnesses.threshold)];
            own.into_iter()
                .chain(row.problem_findings())
                .chain([row.downstream.finding(row.id), row.downstream.rate_limit_finding(row.id)])
                .chain(row.downstream.troubles(row.id))
        });
        let findings = witnesses.dates.findings().into_iter().chain(of_zone);
        let findings = findings
            .chain(self.outage_findings(witnesses.threshold))
            .chain(of_upkeep)
            .chain(of_sites)
            .chain(super::clocks::findings(&self.replicas));
        findings.chain([self.last_resort(witnesses)]).flatten().collect()
    }

    /// Routine renewal keeps about half of the lifetime in hand.
    fn expiry(&self, witnesses: &Witnesses) -> Option<(Health, String)> {
        let left_s = self.earliest_expiry_s?.saturating_sub(self.now_s);
        let lifetime_s = witnesses.reached_or_lowest(|report| Some(report.signature_lifetime_s))?;
        let health = match u64::from(lifetime_s) / left_s.max(1) {
            0..3 if self.renewal_percent.is_none() => return None,
            0..8 => Health::Warning,
            _ => Health::Critical,
        };
        let advice = match self.renewal_percent {
            _ if self.is_in_rescue() => {
                "Signatures are running out, and in a rescue nothing renews \
                them by itself: see docs/runbooks/renew-signatures.md."
                    .into()
            }
            _ if self.faults_to_spare < 0 => "Signatures are not being renewed, for lack of a \
                quorum. With one, renewal goes on by itself, even after they have expired."
                .into(),
            Some(percent) => format!(
                "Signatures are being renewed at full speed, and {percent}% are done: wait. The \
                 apex is valid already. A name whose signature has expired gets SERVFAIL meanwhile."
            ),
            None => "Signatures look old, though the sites have a quorum and renew them by \
                themselves: compare this machine's date with theirs, and look again in a minute."
                .into(),
        };
        Some((health, advice))
    }

    /// Whether so many sites are unfit that the rest can never be a quorum.
    fn is_stuck(&self, threshold: usize) -> bool {
        self.replicas.iter().filter(|row| row.is_unfit()).count() >= threshold
    }

    /// Rule: a rescue cannot be undone, so it is named only while more than f sites are unfit or do
    /// not answer at all. Any other site still has its vote, and waiting will do.
    fn last_resort(&self, witnesses: &Witnesses) -> Option<(Health, String)> {
        let is_gone =
            |row: &&Row| row.is_unfit() || (row.state == State::Down && !row.unheard_by.is_empty());
        let advice = format!(
            "Only if {} or more sites have lost their disks for good, see \
             docs/runbooks/renew-signatures.md. That ends this cluster, and cannot be undone.",
            witnesses.threshold
        );
        let gone = self.replicas.iter().filter(is_gone).count();
        (gone >= witnesses.threshold && !self.is_in_rescue()).then_some((Health::Critical, advice))
    }
}

impl Row {
    fn new(
        entry: &ReplicaEntry,
        report: Option<&Report>,
        witnesses: &Witnesses,
        now_s: u64,
    ) -> Self {
        let (id, own) = (entry.id, report.map(|it| &it.status));
        let may_be_forged = report.is_some_and(|it| !it.is_genuine);
        let caught_lying_by = witnesses.who_say(id, |report| report.lies.contains_key(&id));
        let unheard_by = witnesses.who_say(id, |report| report.silent.contains(&id));
        let is_accused = caught_lying_by.len().max(unheard_by.len()) >= witnesses.threshold;
        let cannot_vote = own.and_then(|own| witnesses.dates.cannot_vote(own));
        let brief = |text: &String| printable(text).chars().take(MAX_TEXT_CHARS).collect();
        let (answers, lacks_dns) = (own.map(Answers::of), witnesses.without_dns.contains(&id));
        let is_marked = answers == Some(Answers::Marked) && !lacks_dns;
        let is_out_of_memory = own.is_some_and(Status::is_out_of_memory);
        let state = match own {
            None => State::Down,
            Some(own) if own.has_withdrawn => State::Withdrawn,
            Some(_) if lacks_dns && answers != Some(Answers::Refuses) => State::NoDns,
            Some(own) if may_be_forged && own.state == Phase::Serving && cannot_vote.is_none() => {
                State::Unsigned
            }
            Some(own) => State::Up(own.state),
        };
        Self {
            id,
            address: entry.dns_address(),
            state,
            may_be_forged,
            answers: answers.filter(|_| !lacks_dns),
            serial: own.and_then(|own| own.serial),
            is_serial_in_doubt: is_marked && own.is_some_and(|own| own.is_serial_in_doubt),
            denials_lack_soa: is_marked && own.is_some_and(|own| own.denials_lack_soa),
            has_lease: own.is_some_and(|own| own.has_lease),
            clock: own.and_then(|own| own.clock),
            cannot_vote,
            is_out_of_memory,
            skew_s: own.and_then(|own| witnesses.dates.skew_s(own)),
            problems: (own.iter().flat_map(|own| &own.problems).take(MAX_PROBLEMS))
                .map(|problem| Problem { kind: problem.kind, text: brief(&problem.text) })
                .collect(),
            release: own.map(Release::of),
            downstream: own.map(Downstream::of).unwrap_or_default(),
            incarnation: own.map(|own| own.incarnation),
            age_s: own.and_then(|own| Some(now_s.saturating_sub(own.born_s?))),
            height: own.map(|own| own.height),
            key_period: own.map(|own| own.key_period),
            progress: own.and_then(|own| Some(own.progress?.clamp(0.0, 1.0))),
            recovery: own.and_then(|own| own.recovery.as_ref().map(brief)),
            earliest_expiry_s: own.and_then(|own| own.earliest_expiry_s),
            lies: own.map(|own| own.lies.clone()).unwrap_or_default(),
            leads: witnesses.reached(|report| Some(report.not_leading.contains(&id))) != Some(true),
            is_faulty: is_accused
                || state != State::Up(Phase::Serving)
                || cannot_vote.is_some()
                || is_out_of_memory,
            caught_lying_by,
            suspected_by: witnesses.who_say(id, |report| report.suspicions.contains_key(&id)),
            unheard_by,
        }
    }

    fn is_unfit(&self) -> bool {
        self.is_faulty && self.problems.iter().any(|problem| problem.kind == ProblemKind::Unfit)
    }
}
