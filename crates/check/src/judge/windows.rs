//! The faults on the history's clock: which promises of time apply when, and whether each fault
//! was put to the test.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::answers::Answer;
use super::fates::{Fate, Fates};
use super::{Check, NEVER, Report, Terms, seconds};
use crate::cluster::tolerated;
use crate::dns::NOERROR;
use crate::faults::{Effect, Fault};
use crate::history::{FOUNDING, History, Micros, SECOND, Server, Update};

/// For so long after its fault was undone, a site does not yet count as correct.
const SETTLING: Micros = 5 * SECOND;
/// The same after a disaster, when updates must be saved again.
pub const RESUME_WITHIN: Micros = 10 * SECOND;
/// By so long after it began, a fault has certainly taken hold.
const ONSET: Micros = SECOND;

pub struct Window<'a> {
    pub fault: &'a Fault,
    pub from_us: Micros,
    pub to_us: Micros,
    replaced_us: Vec<(u8, Micros)>,
    /// When the last update was sent that was saved during it, or else its start. A quorum's disks
    /// have taken writes since, so failing disks had made no outage yet.
    written_us: Micros,
}

impl Window<'_> {
    fn settled_us(&self) -> Micros {
        self.to_us + if self.fault.disaster { RESUME_WITHIN } else { SETTLING }
    }

    /// Whether it excuses its sites from answering at some time in this stretch.
    fn silences(&self, from_us: Micros, to_us: Micros) -> bool {
        let silent_from_us = match self.fault.effect {
            Effect::Down | Effect::Impaired | Effect::LeftOver => self.from_us,
            Effect::DiskFailing => self.to_us,
            Effect::CutOff
            | Effect::WrongDate
            | Effect::Renewed
            | Effect::MirrorsDown
            | Effect::Dark
            | Effect::KeyRetired
            | Effect::None => {
                return false;
            }
        };
        silent_from_us <= to_us && from_us < self.to_us + SETTLING
    }
}

pub struct Windows<'a> {
    pub all: Vec<Window<'a>>,
    sites: Vec<u8>,
    servers: Vec<Server>,
    pub terms: &'a Terms,
}

impl<'a> Windows<'a> {
    pub fn new(history: &History, faults: &'a [Fault], terms: &'a Terms) -> Self {
        let on_clock = |unix_ms: i64| unix_ms * 1000 - history.header.unix_us;
        let quorum = history.header.quorum();
        let written_us = |fault: &Fault| {
            let is_saved = |it: &&Update| {
                fault.effect == Effect::DiskFailing
                    && it
                        .agreed_us(NOERROR, quorum)
                        .is_some_and(|it| it < on_clock(fault.to_unix_ms))
            };
            let sent = history.updates.iter().filter(is_saved).map(|it| it.sent_us);
            sent.fold(on_clock(fault.from_unix_ms), Micros::max)
        };
        let window = |fault: &'a Fault| Window {
            written_us: written_us(fault),
            fault,
            from_us: on_clock(fault.from_unix_ms),
            to_us: on_clock(fault.to_unix_ms),
            replaced_us: fault.replaced_unix_ms.iter().map(|it| (it.0, on_clock(it.1))).collect(),
        };
        let mut all: Vec<_> = faults.iter().map(window).collect();
        all.sort_by_key(|window| window.from_us);
        let (sites, servers) = (history.header.sites().collect(), history.header.servers.clone());
        Self { all, sites, servers, terms }
    }

    /// The faults that may be felt at some time in this stretch.
    fn touching(&self, from_us: Micros, to_us: Micros) -> impl Iterator<Item = &Fault> {
        let felt = move |it: &&Window| it.from_us <= to_us && from_us < it.settled_us();
        self.all.iter().filter(felt).map(|it| it.fault).filter(|it| {
            !matches!(it.effect, Effect::None | Effect::MirrorsDown | Effect::KeyRetired)
        })
    }

    fn faulty(&self, from_us: Micros, to_us: Micros) -> usize {
        let sites = self.touching(from_us, to_us).flat_map(|fault| &fault.sites);
        sites.chain(&self.terms.hostile).collect::<BTreeSet<_>>().len()
    }

    /// The steps of more than f sites' dates that may be felt between these two times.
    pub fn date_steps_s(&self, one_us: Micros, other_us: Micros) -> impl Iterator<Item = i64> {
        let faults = self.touching(one_us.min(other_us), one_us.max(other_us));
        let shared = faults.filter(|fault| fault.sites.len() > tolerated(self.sites.len()));
        shared.filter(|fault| fault.effect == Effect::WrongDate).map(|fault| fault.date_step_s)
    }

    /// Whether no site is faulty in this whole stretch, other than up to f hostile ones.
    pub fn is_calm(&self, from_us: Micros, to_us: Micros) -> bool {
        self.touching(from_us, to_us).next().is_none() && self.is_live(from_us, to_us)
    }

    /// Whether at most f sites are faulty in this whole stretch.
    pub fn is_live(&self, from_us: Micros, to_us: Micros) -> bool {
        self.faulty(from_us, to_us) <= tolerated(self.sites.len())
    }

    /// The start of the first live stretch of this length.
    pub fn next_live_us(&self, from_us: Micros, length: Micros) -> Micros {
        let ends = self.all.iter().map(Window::settled_us).filter(|&end| end > from_us);
        let live = ends.chain([from_us]).filter(|&start| self.is_live(start, start + length));
        live.min().unwrap_or(NEVER)
    }

    /// Whether this server certainly cannot reach 2f+1 sites, in this whole stretch.
    pub fn is_stranded(&self, server: Server, from_us: Micros, to_us: Micros) -> bool {
        let holding =
            self.all.iter().filter(|it| it.from_us + ONSET <= from_us && to_us <= it.to_us);
        let mut unreachable = BTreeSet::<u8>::new();
        for Window { fault, replaced_us, .. } in holding {
            let still_down =
                |site: &&u8| !replaced_us.iter().any(|it| it.0 == **site && it.1 < to_us);
            let inside = fault.sites.iter().any(|&site| server.site() == Some(site));
            match (fault.effect, server.site()) {
                (Effect::Down, _) => unreachable.extend(fault.sites.iter().filter(still_down)),
                (Effect::CutOff, Some(_)) => {
                    let beyond = |site: &&u8| fault.sites.contains(site) != inside;
                    unreachable.extend(self.sites.iter().filter(beyond));
                }
                _ => {}
            }
        }
        unreachable.len() > tolerated(self.sites.len())
    }

    /// Whether this replica may find more than f sites absent at some time in this stretch. A
    /// hostile site can be absent at will, and one that has withdrawn is absent from its cluster.
    /// A site is absent for itself only where a candidate answers while its replica is down.
    pub fn may_miss_more_than_f(&self, site: u8, from_us: Micros, to_us: Micros) -> bool {
        let hides = |it: &Window, other: u8| match it.fault.effect {
            Effect::CutOff => {
                let is_felt = it.from_us <= to_us && from_us < it.to_us + SETTLING;
                is_felt && it.fault.sites.contains(&site) != it.fault.sites.contains(&other)
            }
            Effect::Down | Effect::Impaired | Effect::DiskFailing
                if other == site && !it.fault.candidates.contains(&site) =>
            {
                false
            }
            _ => it.fault.sites.contains(&other) && it.silences(from_us, to_us),
        };
        let peers = self.sites.iter().map(|id| id + site / FOUNDING * FOUNDING);
        let absent = peers.filter(|&other| {
            self.terms.hostile.contains(&other) || self.all.iter().any(|it| hides(it, other))
        });
        absent.count() > tolerated(self.sites.len())
    }

    /// The fault that has this effect on this server at this time.
    pub fn at(&self, server: Server, effect: Effect, time_us: Micros) -> Option<&Window<'a>> {
        self.all.iter().find(|it| {
            let is_hit = it.fault.sites.iter().any(|&site| server.site() == Some(site));
            is_hit && it.fault.effect == effect && (it.from_us..=it.to_us).contains(&time_us)
        })
    }

    /// The time up to which this server must know what was saved, when it is asked at `asked_us`.
    /// Nothing waits for a site that is left over, so it can only learn afterwards, and only from
    /// sites in its reach.
    pub fn informed_us(&self, server: Server, asked_us: Micros) -> Micros {
        let at = |effect, time_us| self.at(server, effect, time_us);
        if at(Effect::LeftOver, asked_us).is_none() {
            return asked_us;
        }
        let heard_us = asked_us - Micros::from(self.terms.news_ms) * 1000;
        at(Effect::CutOff, heard_us).map_or(heard_us, |cut| cut.from_us)
    }

    /// Whether this server must answer, in this whole stretch.
    pub fn is_up(&self, server: Server, from_us: Micros, to_us: Micros) -> bool {
        let Some(site) = server.site() else { return self.is_live(from_us, to_us) };
        let silences = |it: &Window| {
            let is_down = match (it.fault.effect, server) {
                (Effect::MirrorsDown, Server::Mirror(..)) => {
                    it.from_us <= to_us && from_us < it.settled_us()
                }
                _ => it.silences(from_us, to_us),
            };
            is_down && it.fault.sites.contains(&site)
        };
        !self.terms.hostile.contains(&site) && !self.all.iter().any(silences)
    }

    /// Whether this replica is certainly in an outage in this whole stretch: it is stranded, or the
    /// disks of more than f sites fail.
    pub fn is_outage_at(&self, server: Server, from_us: Micros, to_us: Micros) -> bool {
        let stops_the_log = |it: &Window| {
            it.fault.effect == Effect::DiskFailing
                && it.fault.sites.len() > tolerated(self.sites.len())
                && it.written_us + ONSET <= from_us
                && to_us <= it.to_us
        };
        server.site().is_some()
            && (self.is_stranded(server, from_us, to_us) || self.all.iter().any(stops_the_log))
    }

    /// When the updates that an outage may leave in doubt during this stretch were under way: from
    /// before its first fault, until no 2f+1 sites were in reach of each other any more.
    pub fn doubtful_us(&self, from_us: Micros, to_us: Micros) -> RangeInclusive<Micros> {
        let starts = || self.all.iter().map(|it| it.from_us);
        let began_us = starts().rev().fold(from_us, |began_us, start_us| {
            let goes_back = !self.is_live(began_us - 1, began_us - 1);
            if goes_back { began_us.min(start_us) } else { began_us }
        });
        let is_stalled = |&since_us: &Micros| {
            self.sites.iter().all(|&it| self.is_stranded(Server::Replica(it), since_us, to_us))
        };
        let stalled_us = starts().map(|it| it + ONSET).find(is_stalled);
        began_us - ONSET..=stalled_us.map_or(to_us, |it| it.min(to_us))
    }

    /// Whether this replica may answer SERVFAIL at some time in this stretch: if it cannot know of
    /// an outage, or if there may be one and a fault has just struck or the answer `may_be_in_doubt`.
    pub fn may_refuse(
        &self,
        server: Server,
        may_be_in_doubt: bool,
        from_us: Micros,
        to_us: Micros,
    ) -> bool {
        let Some(site) = server.site() else { return false };
        let is_live = self.is_live(from_us, to_us);
        let still_saves = self
            .all
            .iter()
            .any(|it| it.from_us <= to_us && from_us < it.written_us && it.from_us < it.written_us);
        let parts = |fault: &Fault, other: &u8| match fault.effect {
            Effect::CutOff => fault.sites.contains(&site) != fault.sites.contains(other),
            Effect::Down | Effect::Impaired | Effect::LeftOver => fault.sites.contains(other),
            // Such a site follows no versions, and so falls behind while the others go on.
            Effect::DiskFailing => fault.sites.contains(&site) && (is_live || still_saves),
            Effect::WrongDate
            | Effect::Renewed
            | Effect::MirrorsDown
            | Effect::Dark
            | Effect::KeyRetired
            | Effect::None => false,
        };
        let honest = self.sites.iter().filter(|it| !self.terms.hostile.contains(it));
        let in_reach =
            honest.filter(|it| !self.touching(from_us, to_us).any(|fault| parts(fault, it)));
        let has_just_struck = |it: &Window| {
            matches!(it.fault.effect, Effect::Down | Effect::CutOff | Effect::Impaired)
                && it.from_us <= to_us
                && from_us < it.from_us + self.terms.finding_absent_us()
        };
        let is_unsure = may_be_in_doubt || self.all.iter().any(has_just_struck);
        in_reach.count() <= tolerated(self.sites.len()) || (is_unsure && !is_live)
    }

    pub fn require_evidence(&self, fates: &Fates, answers: &[Answer], report: &mut Report) {
        for &Window { fault, from_us, to_us, ref replaced_us, .. } in &self.all {
            let during = |time: Micros| (from_us..=to_us).contains(&time);
            let pending = |it: &&Fate| it.update.sent_us < to_us && from_us < it.decided_us();
            let in_flight = fates.values().filter(pending).count();
            let saved = fates.values().filter(|fate| during(fate.saved_us)).count();
            let answered = answers.iter().filter(|it| it.honest && during(it.round.sent_us));
            let (fresh, marked): (Vec<_>, Vec<_>) = answered.partition(|it| it.is_fresh());
            let (fresh, marked) = (fresh.len(), marked.len());
            let (from, to) = (seconds(from_us), seconds(to_us));
            let title = format!("{} {:?} from {from} to {to}", fault.what, fault.sites);
            report.note(format!(
                "{title}: {in_flight} updates in flight, {saved} saved; \
                 {fresh} unmarked and {marked} marked answers"
            ));
            for &(site, at_us) in replaced_us {
                report.note(format!("    site {site} had another replica from {}", seconds(at_us)));
            }

            let anyone_must_answer = self.sites.iter().map(|&it| Server::Replica(it)).any(|it| {
                self.is_up(it, from_us, to_us) && !self.may_refuse(it, false, from_us, to_us)
            });
            let tested = if self.is_live(from_us, to_us) {
                saved > 0 && fresh > 0
            } else {
                in_flight > 0 && (fresh + marked > 0 || !anyone_must_answer)
            };
            report.expect(Check::Evidence, tested, || format!("no evidence during {title}"));
            let is_victim =
                |site| fault.sites.contains(&site) && !self.terms.hostile.contains(&site);
            for &server in self.servers.iter().filter(|it| it.site().is_some_and(is_victim)) {
                let after = answers.iter().rev().take_while(|answer| answer.round.sent_us > to_us);
                let back = after.filter(|it| it.server == server).any(Answer::is_fresh);
                let how = || format!("{server} gave no unmarked answer after {title}");
                report.expect(Check::Evidence, back, how);
            }
        }
    }
}
