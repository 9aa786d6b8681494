//! How long each message of a block can wait, and still arrive before its receiver needs it.
//!
//! Between sites at uneven distances, a receiver's quorum is completed by one sender. The nearer senders
//! are early by tens of milliseconds, and the farther ones are needed only if a site fails. Their messages
//! can wait for another block's, and share its packet.
//!
//! **Rule:** no vote is held beyond the slowest route of as many hops, which the deadlines allow for.
//! So an honest chair meets them whichever sites abstain, and none of this bears on what is safe.

use crate::{Timing, leases::Bystanders};
use septet_ledger::Site;
use std::time::Duration;

/// A steady load has a block in this time, so a longer hold would save few packets.
const MAX_HOLD: Duration = Duration::from_millis(20);
/// A held message is to arrive so much too early, since timers and links are not exact.
const MARGIN: Duration = Duration::from_millis(4);

/// What a message is needed for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Errand {
    /// A vote to notarize.
    Notarize,
    /// A vote to finalize, or round 1 of signing.
    Finalize,
    /// Round 2 of signing.
    Share,
    /// The early fence of a site that [fences on accepting](Timing::fences_on_accepting).
    Acceptance,
    /// The early fence and release that follow a vote to finalize.
    Release,
    /// The ordinary fence of a version that has been released early.
    Attestation,
    /// Nothing that an update waits for.
    Spare,
}

/// One site's, under one chair. It holds while all sites are as quick as the table of delays says.
#[derive(Clone, Debug, PartialEq)]
pub struct Timetable {
    /// By receiver, and then by [`Errand`].
    holds: Vec<[Duration; 7]>,
    /// From a block's arrival until its notarization.
    pub until_notarized: Duration,
    /// From then until the last site's vote to notarize it.
    pub until_last_vote: Duration,
}

impl Timetable {
    /// That of site `me`. There is none where all sites are near, or at even distances.
    pub fn new(timing: &Timing, me: Site, chair: Site, bystanders: Bystanders) -> Option<Self> {
        let delays = &timing.delays;
        let sites = delays.sites().filter(|_| timing.is_far() && timing.fences_early())?;
        let (all, own) = (usize::from(sites), usize::from(me) - 1);
        let (faults, quorum) = ((all - 1) / 3, all - (all - 1) / 3);

        // Each of these has a time for each site, from the proposal.
        let proposed = Vec::from_iter((1..=sites).map(|to| delays.one_way(chair, to)));
        let [notarized, all_notarize] = [quorum, all].map(|n| delays.heard_from(n, &proposed));
        let [finalized, all_finalize] = [quorum, all].map(|n| delays.heard_from(n, &notarized));
        // Ed25519 takes f + 1 shares, and P-256 a quorum's.
        let signed = [faults + 1, quorum, all].map(|n| delays.heard_from(n, &finalized));
        let fence_of =
            |(at, site): (usize, Site)| match timing.fences_on_accepting(site, chair, quorum) {
                true => proposed[at],
                false => notarized[at],
            };
        let fenced = delays.heard_from(all, &Vec::from_iter((0..).zip(1..=sites).map(fence_of)));
        let never = Duration::from_secs(3_600);
        let word_of =
            |(at, site): (&Duration, Site)| if bystanders.have(site) { *at } else { never };
        let words = Vec::from_iter(finalized.iter().zip(1..).map(word_of));
        let attested = delays.heard_from(faults + 1, &words);
        let slowest_finalize = delays.heard_from(all, &all_notarize);

        let holds_to = |(at, to): (usize, Site)| {
            let delay = delays.one_way(me, to);
            // A message is in time if it arrives by the first of these that it can meet.
            let until = |sent: &[Duration], needed: &[Duration]| {
                let mut spare = needed.iter().filter_map(|it| it.checked_sub(sent[own] + delay));
                spare.next().unwrap_or_default()
            };
            let published = signed[0][at].max(fenced[at]);
            let is_attesting = bystanders.have(me) && !bystanders.have(to);
            [
                // The chair's own is the proposal.
                until(&proposed, &[notarized[at], all_notarize[at]]) * u32::from(me != chair),
                until(&notarized, &[finalized[at], all_finalize[at]])
                    .min(until(&all_notarize, &[slowest_finalize[at]])),
                until(&finalized, &signed.each_ref().map(|it| it[at])),
                until(&proposed, &[published]),
                until(&notarized, &[published, never]),
                if is_attesting { until(&finalized, &[attested[at], never]) } else { never },
                never,
            ]
            .map(|spare| spare.saturating_sub(MARGIN).min(MAX_HOLD))
        };
        Some(Self {
            holds: (0..).zip(1..=sites).map(holds_to).collect(),
            until_notarized: notarized[own] - proposed[own],
            until_last_vote: all_notarize[own] - notarized[own],
        })
    }

    /// How long a message to site `to` can wait.
    pub fn hold(&self, errand: Errand, to: Site) -> Duration {
        let holds = self.holds.get(usize::from(to).wrapping_sub(1));
        holds.map_or(Duration::ZERO, |it| it[errand as usize])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::{Delays, Settings};

    fn timing(delays: Delays) -> Timing {
        Timing::new(&Settings { delays, ..Settings::default() })
    }

    /// When each site has heard `count` of the sites that are `present`, which hold their messages or not.
    fn heard(
        (timing, chair): (&Timing, Site),
        (errand, count): (Option<Errand>, usize),
        present: &[Site],
        sent: &[Duration],
    ) -> Vec<Duration> {
        let at_site = |to| {
            let arrival = |from: &Site| {
                let table = Timetable::new(timing, *from, chair, Bystanders::all_but([chair]));
                let hold = errand.filter(|_| *from != to).map(|it| table.unwrap().hold(it, to));
                sent[usize::from(*from) - 1]
                    + hold.unwrap_or_default()
                    + timing.delays.one_way(*from, to)
            };
            let mut arrivals = Vec::from_iter(present.iter().map(arrival));
            *arrivals.select_nth_unstable(count - 1).1
        };
        (1..=7).map(at_site).collect()
    }

    /// When each site has the finalization, f + 1 shares, and a quorum's.
    fn course(under: (&Timing, Site), present: &[Site], holds: bool) -> [Vec<Duration>; 3] {
        let proposed = Vec::from_iter((1..=7).map(|to| under.0.delays.one_way(under.1, to)));
        let hop = |errand, count, sent: &[Duration]| {
            heard(under, (holds.then_some(errand), count), present, sent)
        };
        let finalized = hop(Errand::Finalize, 5, &hop(Errand::Notarize, 5, &proposed));
        let [few, many] = [3, 5].map(|count| hop(Errand::Share, count, &finalized));
        [finalized, few, many]
    }

    fn map() -> Timing {
        timing(include_str!("../../../deploy/world.csv").parse().unwrap())
    }

    #[test]
    fn with_all_sites_present_no_hold_makes_any_site_finalize_or_sign_later() {
        let all = Vec::from_iter(1..=7);
        for chair in 1..=7 {
            assert_eq!(course((&map(), chair), &all, true), course((&map(), chair), &all, false));
        }
    }

    #[test]
    fn whichever_two_sites_abstain_a_block_is_final_within_the_hops_of_the_deadline() {
        let pairs = (1..=7).flat_map(|a| (1..a).map(move |b| [a, b]));
        for (absent, chair) in pairs.flat_map(|it| (1..=7).map(move |chair| (it, chair))) {
            let present = Vec::from_iter((1..=7).filter(|it| !absent.contains(it)));
            let [finalized, ..] = course((&map(), chair), &present, true);
            for (at, site) in finalized.into_iter().zip(1..) {
                assert!(at <= map().hops(3, chair, site), "at {site} without {absent:?}");
            }
        }
    }

    #[test]
    fn most_votes_on_the_map_can_wait_and_none_between_even_or_near_sites() {
        let table = |timing: &Timing, me| Timetable::new(timing, me, 2, Bystanders::default());
        let pairs = (1..=7).flat_map(|me| (1..=7).map(move |to| (me, to)));
        let waits = |(me, to): &(Site, Site)| {
            me != to && table(&map(), *me).unwrap().hold(Errand::Finalize, *to) == MAX_HOLD
        };
        assert!(pairs.filter(waits).count() > 14);
        assert_eq!(table(&timing(Delays::from_fn(7, |_, _| 200)), 1), None);
        assert_eq!(table(&timing(Delays::from_fn(7, |a, b| (a * b).into())), 1), None);
    }
}
