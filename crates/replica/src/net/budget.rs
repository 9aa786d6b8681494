//! How much is read from each peer's link, and when each was last heard.
//!
//! What an honest site sends depends on the load, but is much the same for all. So a peer's budget
//! is a multiple of what the (f + 1)-th busiest site sends, which hostile ones cannot raise, and a floor
//! for what one may have to send alone. Beyond its budget its link is not read, which costs this
//! replica nothing: the bytes wait at the sender, and are neither decrypted nor decoded.

use commonware_utils::sync::Mutex;
use septet_ledger::Site;
use septet_protocol::{Identity, Peer};
use std::{collections::BTreeMap, time::Duration};

/// Messages, and bytes.
type Amounts = [f64; 2];

/// The least that each peer may send in a second. One site alone may pass on a batch of updates
/// in each period of gossip.
const FLOOR: Amounts = [1_000.0, 28e6];
const TIMES_USUAL: f64 = 3.0;
/// A site may save up its budget for so long.
const BURST: Duration = Duration::from_secs(1);
/// It keeps what it saves in a longer silence, up to this. Its messages have been piling up.
const MAX_SAVED: Duration = Duration::from_secs(60);
/// What is usual is measured over this time.
const WINDOW: Duration = Duration::from_millis(250);
/// Shorter waits add up first, as timers are coarse.
const MIN_WAIT: Duration = Duration::from_millis(10);
/// A link that has been held back for this long is closed, and what piled up goes with it.
const MAX_HELD: Duration = Duration::from_secs(1);
/// A peer whose next link ends alike within this time is flooding.
const RELAPSE: Duration = Duration::from_secs(30);
/// It is not read for so long, and then each time for twice as long.
const SHUN: Duration = Duration::from_secs(10);
const MAX_SHUN: Duration = Duration::from_secs(160);
/// One that has not been read for this long is forgotten. Most have been replaced.
const FORGET: Duration = Duration::from_secs(600);

/// What to do with a link before its next message is read.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    Read,
    Wait(Duration),
    Close,
    /// No honest site does this. The link is left unread for so long, and then closed.
    Shun(Duration),
}

/// All times are on the uptime.
pub struct Budgets {
    faults: usize,
    books: Mutex<Books>,
}

#[derive(Default)]
struct Books {
    /// Each incarnation has its own, so that none can run up a debt for its successor.
    accounts: BTreeMap<Identity, Account>,
    sites: BTreeMap<Site, Activity>,
    window_began: Duration,
    /// A second, in the last window.
    usual: Amounts,
}

/// Of all the incarnations of one site.
#[derive(Default)]
struct Activity {
    in_window: Amounts,
    heard_at: Duration,
}

#[derive(Default)]
struct Account {
    /// In seconds of its budget. Below zero, it waits.
    saved_s: f64,
    read_at: Duration,
    /// When it last spoke within its budget. What is held back is old news.
    heard_at: Duration,
    held_since: Option<Duration>,
    /// When its last link was closed, or will be, and for how long it was shunned before.
    closed: Option<(Duration, Duration)>,
}

impl Budgets {
    pub fn new(faults: usize) -> Self {
        Self { faults, books: Mutex::default() }
    }

    /// A message of so many `bytes` has been read from `peer`.
    pub fn charge(&self, peer: Peer, bytes: usize, now: Duration) -> Verdict {
        let mut books = self.books.lock();
        if now >= books.window_began + WINDOW {
            books.end_window(self.faults, now);
        }
        let (Books { accounts, sites, usual, .. }, amounts) = (&mut *books, [1.0, bytes as f64]);
        let new = || Account { saved_s: BURST.as_secs_f64(), read_at: now, ..Account::default() };
        let account = accounts.entry(peer.identity).or_insert_with(new);
        let site = sites.entry(peer.site).or_default();
        let costs_s = [0, 1].map(|k| {
            site.in_window[k] += amounts[k];
            amounts[k] / (FLOOR[k] + TIMES_USUAL * usual[k])
        });
        account.spend(costs_s[0].max(costs_s[1]), now);
        let verdict = account.verdict(now);
        site.heard_at = site.heard_at.max(account.heard_at);
        verdict
    }

    /// Whether a link of `peer` has been closed, and not shunned, after `time`.
    pub fn was_closed_after(&self, peer: &Identity, time: Duration) -> bool {
        let closed = self.books.lock().accounts.get(peer).and_then(|account| account.closed);
        closed.is_some_and(|(at, shunned_for)| at > time && shunned_for.is_zero())
    }

    /// For how long `peer` had been silent when 2f sites were last heard. So a pause or a
    /// partition of this replica's own makes nobody silent.
    pub fn silence(&self, peer: &Identity) -> Duration {
        let books = self.books.lock();
        let mut heard_at = Vec::from_iter(books.sites.values().map(|each| each.heard_at));
        heard_at.sort_unstable();
        let others_at = heard_at.into_iter().nth_back((2 * self.faults).saturating_sub(1));
        let own_at = books.accounts.get(peer).map(|account| account.heard_at);
        others_at.unwrap_or_default().saturating_sub(own_at.unwrap_or_default())
    }
}

impl Books {
    fn end_window(&mut self, faults: usize, now: Duration) {
        let length_s = (now - std::mem::replace(&mut self.window_began, now)).as_secs_f64();
        self.accounts.retain(|_, account| account.read_at + FORGET > now);
        self.usual = [0, 1].map(|k| {
            let take = |site: &mut Activity| std::mem::take(&mut site.in_window[k]);
            let mut amounts = Vec::from_iter(self.sites.values_mut().map(take));
            amounts.sort_by(f64::total_cmp);
            amounts.into_iter().nth_back(faults).unwrap_or(0.0) / length_s
        });
    }
}

impl Account {
    fn spend(&mut self, cost_s: f64, now: Duration) {
        let pause = now.saturating_sub(self.read_at);
        let most_s = if pause > BURST { MAX_SAVED } else { BURST }.as_secs_f64().max(self.saved_s);
        self.saved_s = (self.saved_s + pause.as_secs_f64()).min(most_s) - cost_s;
        self.read_at = self.read_at.max(now);
    }

    fn verdict(&mut self, now: Duration) -> Verdict {
        if let Some((until, _)) = self.closed.filter(|closed| now < closed.0) {
            // It has come back on another link.
            return Verdict::Shun(until - now);
        }
        if self.saved_s > BURST.as_secs_f64() / 4.0 {
            self.held_since = None;
        }
        let owed = Duration::from_secs_f64((-self.saved_s).max(0.0));
        if owed < MIN_WAIT {
            self.heard_at = if self.held_since.is_none() { now } else { self.heard_at };
            return Verdict::Read;
        }
        if now < *self.held_since.get_or_insert(now) + MAX_HELD {
            return Verdict::Wait(owed);
        }
        self.held_since = Some(now);
        let Some((_, last)) = self.closed.filter(|closed| closed.0 + RELAPSE > now) else {
            self.closed = Some((now, Duration::ZERO));
            return Verdict::Close;
        };
        let length = (last * 2).clamp(SHUN, MAX_SHUN);
        // It saves nothing meanwhile.
        (self.read_at, self.closed) = (now + length, Some((now + length, length)));
        Verdict::Shun(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Six peers, whose messages queue up until they are read.
    struct Peers {
        budgets: Budgets,
        now: Duration,
        /// By site: how many are queued, and when the link is read again.
        links: BTreeMap<Site, (u32, Duration)>,
        read: BTreeMap<Site, u32>,
        verdicts: Vec<(Site, Verdict)>,
    }

    impl Peers {
        fn new() -> Self {
            let (now, links, read, verdicts) = Default::default();
            Self { budgets: Budgets::new(2), now, links, read, verdicts }
        }

        /// `sent` gives a site's messages in each millisecond, and their length.
        fn run(&mut self, ms: u32, sent: impl Fn(Site) -> (u32, usize)) {
            for _ in 0..ms {
                self.now += MS;
                (2..=7).for_each(|site| self.step(site, sent(site)));
            }
        }

        fn step(&mut self, site: Site, (count, bytes): (u32, usize)) {
            let (queued, read_at) = self.links.entry(site).or_default();
            *queued += count;
            while *queued > 0 && *read_at <= self.now {
                *queued -= 1;
                *self.read.entry(site).or_default() += 1;
                let verdict =
                    self.budgets.charge(Peer { site, identity: [site; 32] }, bytes, self.now);
                match verdict {
                    Verdict::Read => continue,
                    Verdict::Wait(wait) => *read_at = self.now + wait,
                    Verdict::Close => *queued = 0,
                    Verdict::Shun(wait) => (*queued, *read_at) = (0, self.now + wait),
                }
                self.verdicts.push((site, verdict));
            }
        }

        fn silence(&self, site: Site) -> Duration {
            self.budgets.silence(&[site; 32])
        }

        fn shunned(&self) -> Vec<Site> {
            let is_shunned = |site: &Site| self.verdicts.contains(&(*site, Verdict::Shun(SHUN)));
            (2..=7).filter(is_shunned).collect()
        }
    }

    #[test]
    fn two_flooders_are_read_no_more_than_honest_sites() {
        for flood in [(20, 100), (1, 1 << 20)] {
            let mut peers = Peers::new();
            peers.run(60_000, |site| if site > 5 { flood } else { (1, 100) });
            assert_eq!(peers.shunned(), [6, 7]);
            assert!(peers.verdicts.iter().all(|(site, _)| *site > 5));
            assert!(peers.read[&6].max(peers.read[&7]) < peers.read[&2], "{:?}", peers.read);
            assert!(peers.silence(6) > Duration::from_secs(50));
            let successor = Peer { site: 6, identity: [8; 32] };
            assert_eq!(peers.budgets.charge(successor, 100, peers.now), Verdict::Read);
        }
    }

    #[test]
    fn no_load_that_all_share_is_held_back_nor_what_piled_up_in_a_partition() {
        let mut peers = Peers::new();
        peers.run(1_000, |_| (1, 100));
        peers.run(2_000, |_| (10, 8_000));
        peers.run(20_000, |site| (u32::from(site != 2), 100));
        assert!(peers.silence(2) > Duration::from_secs(19));
        peers.run(1, |site| (if site == 2 { 20_000 } else { 1 }, 100));
        assert_eq!(peers.verdicts, []);
        assert_eq!(peers.silence(2), Duration::ZERO);
    }

    #[test]
    fn a_backlog_behind_a_slow_link_costs_that_link_and_no_blame() {
        let mut peers = Peers::new();
        peers.run(5_000, |_| (1, 100));
        peers.run(1, |site| (if site == 2 { 50_000 } else { 1 }, 100));
        peers.run(2_000, |_| (1, 100));
        assert_eq!(peers.verdicts.last(), Some(&(2, Verdict::Close)));
        assert!(peers.shunned().is_empty() && peers.silence(2) <= MS);
    }

    #[test]
    fn a_replica_that_is_cut_off_finds_nobody_silent() {
        let mut peers = Peers::new();
        peers.run(1_000, |_| (1, 100));
        peers.run(5_000, |site| (u32::from(site > 4), 100));
        assert_eq!(peers.silence(2), Duration::ZERO);
    }
}
