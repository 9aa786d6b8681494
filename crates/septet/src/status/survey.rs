//! All that one run of `septet status` asks of the sites.

use anyhow::Result;
use domain::base::{Message, MessageBuilder, Rtype};
use septet_client::{Cluster, ReplicaEntry, Report, Reporters};
use septet_ledger::{CannotVote, Phase, ProblemKind, Roster, SealedPauses, Site, Status};
use septet_zone::Name;
use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    thread,
    time::{Duration, Instant},
};

/// A site's DNS port gets so many queries, and this long for each, before it counts as silent.
const DNS_ATTEMPTS: usize = 3;
const DNS_TIMEOUT: Duration = Duration::from_secs(1);
/// A site whose replica has been replaced is asked again for this long, with these pauses.
const HANDOVER_TIME: Duration = Duration::from_secs(3);
const HANDOVER_PAUSE: Duration = Duration::from_millis(100);

/// What the sites have shown.
pub(super) struct Survey {
    /// This machine's date when it asked them. A silent site delays the survey's end.
    pub asked_s: u64,
    /// In the order of the cluster's replicas.
    pub reports: Vec<Option<Report>>,
    pub seals: Vec<(Site, SealedPauses)>,
    /// The sites that answer no query at the address at which clients ask them.
    pub without_dns: Vec<Site>,
    roster: Option<Roster>,
}

impl Survey {
    /// Asks the sites of `cluster`, and corrects the address of any that the newest sealed roster
    /// has elsewhere. Also returns which those are.
    pub fn following_moves(cluster: &mut Cluster) -> (Self, Vec<Site>) {
        let (mut survey, mut moved) = (Self::of(cluster), Vec::new());
        // A replaced machine knows only the moves up to its own, so there can be several rounds.
        loop {
            let mut moves = survey.moves(cluster);
            moves.retain(|new| !moved.contains(&new.id));
            if moves.is_empty() {
                moved.sort_unstable();
                return (survey, moved);
            }
            for new in moves {
                moved.push(new.id);
                let index = usize::from(new.id) - 1;
                cluster.replicas[index] = new;
            }
            survey = Self::of(cluster);
        }
    }

    fn of(cluster: &Cluster) -> Self {
        let asked_s = crate::process::now_s();
        thread::scope(|scope| {
            let seals = scope.spawn(|| septet_client::seals(cluster));
            let roster = scope.spawn(|| septet_client::operators::newest_roster(cluster));
            let probes = Vec::from_iter(cluster.replicas.iter().map(|site| {
                let answers = || answers_queries(site.dns_address(), &cluster.origin);
                scope.spawn(move || (!answers().unwrap_or(false)).then_some(site.id))
            }));
            let (reporters, reports) = Reporters::ask(cluster);
            Self {
                asked_s,
                reports: past_handovers(reports, |index| {
                    thread::sleep(HANDOVER_PAUSE);
                    reporters.ask_again(index)
                }),
                seals: seals.join().unwrap_or_default(),
                without_dns: probes.into_iter().filter_map(|probe| probe.join().ok()?).collect(),
                roster: roster.join().unwrap_or_default(),
            }
        })
    }

    /// A cluster file may rightly differ from the cards, as behind address translation. So a card
    /// counts only if the file's machine has been replaced, or is silent while the card's answers.
    fn moves(&self, cluster: &Cluster) -> Vec<ReplicaEntry> {
        let Some(roster) = &self.roster else { return Vec::new() };
        let replicas = roster.sites.iter().map(crate::roster::entry).collect();
        let by_cards = Cluster { replicas, ..cluster.clone() };
        let addresses = |site: &ReplicaEntry| (site.dns_address(), site.http_address());
        let is_replaced = |report: &Report| {
            report.status.problems.iter().any(|it| it.kind == ProblemKind::Replaced)
        };
        let sites = cluster.replicas.iter().zip(&by_cards.replicas).zip(&self.reports);
        let doubtful = Vec::from_iter(sites.filter(|((old, new), report)| {
            addresses(old) != addresses(new) && report.as_ref().is_none_or(is_replaced)
        }));
        let seals = if doubtful.is_empty() { Vec::new() } else { septet_client::seals(&by_cards) };
        let has_moved = |new: &ReplicaEntry, report: &Option<Report>| {
            report.is_some() || seals.iter().any(|(site, _)| *site == new.id)
        };
        let moved = doubtful.into_iter().filter(|((_, new), report)| has_moved(new, report));
        moved.map(|((_, new), _)| new.clone()).collect()
    }
}

/// For a moment of every recovery, a replica that is out of the roster still answers for its site, while
/// its successor votes. That is a fault only if it lasts, so such a site is asked again. So is, once,
/// a silent site that no peer misses: a retiring replica closes its connections.
/// A site that serves may also lack the keys of a new period for a moment.
fn past_handovers(
    mut reports: Vec<Option<Report>>,
    ask_again: impl Fn(usize) -> Option<Report> + Sync,
) -> Vec<Option<Report>> {
    let is_passing = |Report { status, is_genuine }: &Report| {
        status.cannot_vote == Some(CannotVote::NotInRoster)
            || (!is_genuine && status.state == Phase::Serving && status.cannot_vote.is_none())
    };
    let missed = Vec::from_iter(reports.iter().flatten().flat_map(|it| it.status.silent.clone()));
    let (any_answers, began) = (reports.iter().any(Option::is_some), Instant::now());
    // A new date would be held against one that was read before the first attempt.
    let dated = |new: Report, date_ms| Report { status: Status { date_ms, ..new.status }, ..new };
    let settle = |index: usize, report: &mut Option<Report>| {
        if report.is_none() && any_answers && !missed.contains(&(index as Site + 1)) {
            *report = ask_again(index).map(|new| dated(new, None));
        }
        let Some(report) = report else { return };
        while is_passing(report) && began.elapsed() < HANDOVER_TIME {
            if let Some(new) = ask_again(index) {
                *report = dated(new, report.status.date_ms);
            }
        }
    };
    thread::scope(|scope| {
        for (index, report) in reports.iter_mut().enumerate() {
            scope.spawn(move || settle(index, report));
        }
    });
    reports
}

/// Any reply to a query for the SOA counts, since the site's report says whether it can serve.
fn answers_queries(site: SocketAddr, origin: &Name) -> Result<bool> {
    let any: IpAddr =
        if site.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0))?;
    socket.connect(site)?;
    socket.set_read_timeout(Some(DNS_TIMEOUT))?;
    let mut query = MessageBuilder::new_vec().question();
    query.push((origin, Rtype::SOA))?;
    let (query, mut buffer) = (query.finish(), [0; 512]);
    Ok((0..DNS_ATTEMPTS).any(|_| {
        let length = socket.send(&query).and_then(|_| socket.recv(&mut buffer)).unwrap_or(0);
        Message::from_slice(&buffer[..length]).is_ok_and(|reply| reply.header().qr())
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handover_is_a_fault_only_if_it_lasts() {
        let sound = Status { state: Phase::Serving, silent: vec![5], ..Status::default() };
        let retiring = Status { cannot_vote: Some(CannotVote::NotInRoster), ..sound.clone() };
        let [unsigned, sound, retiring] =
            [(sound.clone(), false), (sound, true), (retiring, false)]
                .map(|(status, is_genuine)| Report { status, is_genuine });
        let first = [Some(&unsigned), Some(&retiring), Some(&retiring), None, None];
        let reports = past_handovers(first.map(|it| it.cloned()).into(), |index| {
            thread::sleep(HANDOVER_PAUSE);
            Some(if index == 2 { &retiring } else { &sound }.clone())
        });
        let can_vote = reports
            .iter()
            .map(|it| it.as_ref().map(|it| it.is_genuine && it.status.cannot_vote.is_none()));
        assert!(can_vote.eq([Some(true), Some(true), Some(false), Some(true), None]));
    }
}
