//! Whose word a mirror takes. During a recovery its site has two incarnations, and it asks both.

use super::{recency::Response, session::Session};
use crate::Identity;
use septet_ledger::{Cluster, Roster, RosterProof, Site, Warrant};
use septet_server::View;
use std::{sync::Arc, time::Duration};

/// An incarnation that leaves an ask open for this long gives way to one that vouches.
const SLOW: Duration = Duration::from_millis(100);

/// The incarnations that speak for one site, by the latest sealed roster that a mirror has seen.
pub struct Voices {
    cluster: Arc<Cluster>,
    site: Site,
    newest: Option<Named>,
    /// The last to have replied while it was in force.
    last_heard: Option<Identity>,
    /// Those that hold under the newest roster, by port.
    warrants: [Option<Warrant>; 2],
}

struct Named {
    proof: Arc<RosterProof>,
    roster: Roster,
    in_force: Identity,
    /// Its ticket is on the log.
    candidate: Option<Identity>,
}

impl Voices {
    /// It heeds nobody until it has seen a roster.
    pub fn new(cluster: Arc<Cluster>, site: Site) -> Self {
        Self { cluster, site, newest: None, last_heard: None, warrants: [None; 2] }
    }

    /// Takes a roster from anywhere, at `date_ms` by the mirror's clock. False unless the cluster has sealed it.
    pub fn see(&mut self, proof: impl Into<Arc<RosterProof>>, date_ms: u64) -> bool {
        let proof = proof.into();
        let Some(roster) = proof.verify(&self.cluster) else { return false };
        if let Some(card) = roster.card(self.site)
            && self.roster().is_none_or(|known| proof.may_follow(known, date_ms))
        {
            let candidate = roster.waiting.get(&self.site).map(|it| it.identity);
            let holds = |it: &Warrant| it.holds(&self.cluster, self.site, roster);
            self.warrants = self.warrants.map(|it| it.filter(holds));
            let (in_force, roster) = (card.member.identity, roster.clone());
            self.newest = Some(Named { in_force, candidate, roster, proof });
        }
        true
    }

    /// Takes the warrant that came by the first or the second `port`, and ignores it unless it holds under
    /// the latest roster. So a process cannot displace that of the other.
    pub fn see_warrant(&mut self, port: usize, warrant: Warrant) {
        let holds = |it: &Named| warrant.holds(&self.cluster, self.site, &it.roster);
        self.warrants[port] = self.newest.as_ref().is_some_and(holds).then_some(warrant);
    }

    /// Whether the site key has signed `response` for `identity`.
    pub fn is_genuine(&self, response: &Response, identity: &Identity) -> bool {
        let Response { challenges, attestation } = response;
        let is_signed = |it: &Named| attestation.is_signed(&self.cluster, self.site, &it.roster);
        attestation.subject == Response::subject(identity, challenges)
            && self.newest.as_ref().is_some_and(is_signed)
    }

    /// Whether `identity` answers for a site that has withdrawn. Nothing replaces that process.
    pub fn is_last(&self, identity: Identity) -> bool {
        self.warrants
            .iter()
            .flatten()
            .any(|it| it.key == identity && it.last_incarnation == u64::MAX)
    }

    /// The latest that it has seen.
    pub fn roster(&self) -> Option<&Arc<RosterProof>> {
        self.newest.as_ref().map(|it| &it.proof)
    }

    /// Notes that `identity` has replied to an ask.
    pub fn hear(&mut self, identity: Identity) {
        if self.newest.as_ref().is_some_and(|it| it.in_force == identity) {
            self.last_heard = Some(identity);
        }
    }

    /// Rule: another site's word would give a hostile site a second voice. An incarnation that has
    /// been replaced may be hostile too, and counts only until its successor replies.
    pub fn heeds(&self, identity: Identity) -> bool {
        self.names(identity) || self.last_heard == Some(identity)
    }

    /// Whether the latest roster names `identity`, or a warrant that holds under it does.
    pub fn names(&self, identity: Identity) -> bool {
        let is_named = |it: &Named| it.in_force == identity || it.candidate == Some(identity);
        self.newest.as_ref().is_some_and(is_named)
            || self.warrants.iter().flatten().any(|it| it.key == identity)
    }
}

/// What queries see, given the `sessions` of the incarnations that the mirror heeds.
///
/// Each session's view is right for the queries that it covers, so the choice bears only on how soon
/// they are answered. A replica that has been silent for as long as a query may wait counts as cut off.
pub fn best_view<'a>(sessions: impl Iterator<Item = &'a Session>, now: Duration) -> View {
    let silence = |it: &Session| it.unanswered_since().map(|since| now.saturating_sub(since));
    let rank = |(session, view): &(&Session, &View)| {
        let pledged = view.outage.as_ref().map(|it| it.until).unwrap_or_default();
        let covered = if view.cut_off { pledged } else { pledged.max(view.lease_until) };
        let serves = covered + 3 * SLOW >= now && silence(session) < Some(SLOW);
        let height = view.newest().filter(|_| serves && !view.cut_off).map(|it| it.height());
        (serves, !view.cut_off, height, covered, view.lease_until, view.awaits_pledges)
    };
    let views = sessions.filter_map(|it| Some((it, it.view()?)));
    match views.filter(|(it, view)| silence(it) < Some(it.wait_limit(view))).max_by_key(rank) {
        Some((session, view)) => session.with_hope(view.clone()),
        None => View { cut_off: true, ..View::default() },
    }
}
