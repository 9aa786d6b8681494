use super::*;
use septet_ledger::testing::Log;

fn newest(log: &Log) -> Version {
    log.versions.last().unwrap().0.clone()
}

/// Appends so many empty blocks, and then one that raises the serial.
fn advance(log: &mut Log, blocks: usize) -> Version {
    (0..blocks).for_each(|_| drop(log.append(|_| {})));
    let before = newest(log).seal().claim.serial;
    log.idle(u64::from(Log::LIFETIME_S) * 1_000);
    log.append(|block| block.sign_more = true);
    assert_ne!(newest(log).seal().claim.serial, before);
    newest(log)
}

/// One site, with its version and what it has heard.
struct Listener(std::sync::Arc<Cluster>, Version, KnownSeals);

impl Listener {
    fn at(log: &Log, version: &Version) -> Self {
        Self(log.cluster.clone(), version.clone(), KnownSeals::default())
    }

    fn hear(&mut self, site: Site, seals: Seals) {
        let shown = self.2.hear(&self.0, &self.1, seals);
        self.2.note_shown(site, ([192, 0, 2, site], 5321).into(), shown);
    }

    fn ask(&mut self, site: Site, other: &Self) {
        self.hear(site, other.2.to_show(&other.1, self.1.seal()));
    }

    fn ask_holder_of(&mut self, site: Site, version: &Version) {
        self.hear(site, KnownSeals::default().to_show(version, self.1.seal()));
    }

    /// Why it refuses all, and whether it withholds its serial.
    fn verdict(&self) -> (Option<Superseded>, bool) {
        let proven = self.2.proven(&self.1, self.1.seal().claim.revision());
        (proven.supersedes(Position::of(&self.1, 0)), proven.has_later_revision())
    }
}

#[test]
fn a_seal_that_is_a_little_ahead_costs_only_the_serial_and_a_far_one_all() {
    let mut log = Log::serving(1, 0);
    let mut site = Listener::at(&log, &newest(&log));
    log.idle(5_000).unwrap();
    site.ask_holder_of(2, &newest(&log));
    assert_eq!(site.verdict(), (None, false), "the zone is the same");
    let near = advance(&mut log, 0);
    site.ask_holder_of(2, &near);
    assert_eq!(site.verdict(), (None, true));
    let far = advance(&mut log, MAX_BLOCKS);
    [&far, &near].iter().for_each(|version| site.ask_holder_of(2, version));
    assert_eq!(site.verdict().0, Some(Superseded::FarBehind));
    site.1 = far;
    assert_eq!(site.verdict(), (None, false), "it has caught up");
}

#[test]
fn a_lost_history_darkens_nothing_and_hides_no_seal_of_the_present_one() {
    let [mut lost, mut restored] = [(); 2].map(|()| Log::serving(1, 0));
    let mut site = Listener::at(&lost, &newest(&lost));
    let kept = advance(&mut lost, MAX_BLOCKS);
    let kept = (0..3).fold(kept, |_, _| advance(&mut lost, 0));
    // Before the restored cluster goes on, the two do not disagree.
    site.ask_holder_of(6, &kept);
    site.1 = advance(&mut restored, 0);
    assert_eq!(site.verdict(), (None, false));
    site.ask_holder_of(7, &lost.renewal());
    assert_eq!(site.verdict(), (None, false));
    site.ask_holder_of(2, &advance(&mut restored, 0));
    assert_eq!(site.verdict(), (None, true));

    site.ask_holder_of(5, &kept);
    assert_eq!(site.verdict().0, Some(Superseded::ByAnotherHistory), "one of three is honest");
    site.hear(5, Seals::default());
    assert_eq!(site.verdict().0, None);
}

#[test]
fn only_the_renewal_of_a_later_estate_supersedes() {
    let mut log = Log::serving(1, 0);
    let mut site = Listener::at(&log, &newest(&log));
    site.ask_holder_of(2, &log.renewal());
    assert_eq!(site.verdict(), (None, false));
    let serial = advance(&mut log, 0).seal().claim.serial;
    // The signers' clocks are behind.
    log.time_ms -= 2 * u64::from(Log::LIFETIME_S) * 1_000;
    site.ask_holder_of(2, &log.renewal());
    assert_eq!(site.verdict().0, Some(Superseded::ByRenewal));
    assert_eq!(
        site.2.proven(&site.1, Revision::exact(serial)),
        Proven::default(),
        "it has settled that estate"
    );
}

#[test]
fn a_successor_supersedes_once_it_serves_whatever_the_history_and_whoever_tells() {
    let [mut log, mut ahead] = [(); 2].map(|()| Log::serving(1, 0));
    let (mut relay, late) = (Listener::at(&log, &newest(&log)), advance(&mut ahead, 0));
    let mut site = Listener::at(&log, &late);
    let mut heir = log.successor();
    relay.ask_holder_of(2, &newest(&heir));
    assert_eq!(relay.verdict(), (None, false), "it is still signing the zone");
    heir.sign_zone();
    relay.ask_holder_of(2, &newest(&heir));
    site.ask(1, &relay);
    assert_eq!([&relay, &site].map(|it| it.verdict().0), [Some(Superseded::BySuccessor); 2]);

    let mut new_site = Listener::at(&heir, &newest(&heir));
    (1..=3).for_each(|number| new_site.ask(number, &site));
    assert_eq!(new_site.verdict(), (None, false), "what is left of a predecessor darkens it");
}

#[test]
fn no_changed_byte_makes_a_seal_prove_more() {
    let mut log = Log::serving(1, 0);
    let own = newest(&log);
    let heard = [PausesProof::of(&advance(&mut log, 0)), None];
    let seals = Seals { heard, successor: Some(own.seal().clone()), ..Seals::default() };
    let bytes = borsh::to_vec(&seals).unwrap();
    for at in 0..bytes.len() {
        let (mut site, mut bytes) = (Listener::at(&log, &own), bytes.clone());
        bytes[at] ^= 0x10;
        site.hear(2, borsh::from_slice(&bytes).unwrap_or_default());
        assert_eq!(site.verdict().0, None, "byte {at}");
    }
}

#[test]
fn a_serial_that_has_wrapped_since_is_not_taken_for_a_later_one() {
    let at = |height: u64| Claim { height, serial: height as u32, ..Claim::default() };
    let (old, new) = (at(5), at(3 << 30));
    assert_eq!([lead(&old, &new), lead(&new, &old)], [0, u32::MAX]);
    assert_eq!(lead(&at((1 << 32) + 1), &at((1 << 32) - 1)), 2);
}

/// Anyone could have had that seal from a DNS query. The snapshot is 37 hours old, at 150 serials a second.
#[test]
fn a_long_lost_history_is_no_successor_and_hides_none() {
    let mut log = Log::serving(1, 0);
    let mut site = Listener::at(&log, &newest(&log));
    let mut claim = site.1.seal().claim;
    (claim.serial, claim.time_ms) = (claim.serial + 20_000_000, claim.time_ms + 1_000);
    claim.height += 20_000_100;
    let replayed = Seals { successor: Some(log.seal_of(claim)), ..Seals::default() };
    site.hear(6, replayed.clone());
    site.1 = advance(&mut log, 0);
    site.hear(6, replayed);
    assert_eq!(site.verdict(), (None, false));
    let mut heir = log.successor();
    heir.sign_zone();
    site.ask_holder_of(2, &newest(&heir));
    assert_eq!(site.verdict().0, Some(Superseded::BySuccessor));
}

#[test]
#[should_panic(expected = "a replayed seal makes the site refuse")]
fn known_bug_420_nor_is_one_that_was_dated_in_the_future() {
    let mut log = Log::serving(1, 0);
    let mut site = Listener::at(&log, &newest(&log));
    let mut claim = site.1.seal().claim;
    site.1 = advance(&mut log, 0);
    (claim.serial, claim.height) = (claim.serial + 20_000_000, claim.height + 20_000_100);
    claim.time_ms = log.time_ms + 86_400_000;
    assert_eq!(site.verdict(), (None, false));
    site.hear(6, Seals { successor: Some(log.seal_of(claim)), ..Seals::default() });
    assert_eq!(site.verdict().0, None, "a replayed seal makes the site refuse");
}

/// What an old site and a new one conclude from each other, after a founding above `named`.
fn verdicts_after_a_founding_above(named: u32) -> [(Option<Superseded>, bool); 2] {
    let mut log = Log::serving(1, 0);
    let mut heir = log.successor_above(named);
    heir.sign_zone();
    let [mut old, mut new] = [&log, &heir].map(|log| Listener::at(log, &newest(log)));
    new.ask(2, &old);
    new.ask_holder_of(3, &log.renewal());
    old.ask_holder_of(2, &new.1);
    [old.verdict(), new.verdict()]
}

const NAMED: [u32; 5] = [1 << 30, (1 << 31) - 1, (1 << 31) + (1 << 23), 3 << 30, u32::MAX];

#[test]
fn a_successor_supersedes_whichever_serial_was_named() {
    for named in NAMED {
        let [old, _] = verdicts_after_a_founding_above(named);
        assert_eq!(old.0, Some(Superseded::BySuccessor), "above {named}");
    }
}

#[test]
fn a_predecessor_proves_nothing_whichever_serial_was_named() {
    for named in NAMED {
        assert_eq!(verdicts_after_a_founding_above(named)[1], (None, false), "above {named}");
    }
}

/// A firewall leaves a site only the DNS ports, and one that has been replaced gets no version.
#[test]
fn three_sites_with_a_later_serial_know_better_at_whichever_port_they_show_it() {
    let mut log = Log::serving(1, 0);
    let mut site = Listener::at(&log, &newest(&log));
    let later = advance(&mut log, 0);
    let serve = |site: &mut Listener, number, seal: &Seal| {
        let port = ([192, 0, 2, number], 53).into();
        site.2.note_served(&site.0, &site.1, (number, port), Some(seal));
        site.2.proven(&site.1, site.1.seal().claim.revision()).is_outrun
    };
    site.ask_holder_of(2, &later);
    assert!(!serve(&mut site, 2, later.seal()) && !serve(&mut site, 3, later.seal()));
    assert!(!serve(&mut site, 4, &Seal { signature: [0; 64], ..later.seal().clone() }));
    assert!(serve(&mut site, 4, later.seal()));
    assert!(!site.2.proven(&site.1, later.seal().claim.revision()).is_outrun, "it has settled");
    assert!(!site.2.proven(&later, site.1.seal().claim.revision()).is_outrun, "it has fetched it");
}

/// The last update was saved and never sealed, and this site was restored from before it.
#[test]
fn three_survivors_supersede_a_site_whose_doubts_do_not_reach_their_estate() {
    let log = Log::serving(1, 0);
    let [mut site, mut survivor] = [(); 2].map(|()| Listener::at(&log, &newest(&log)));
    let position = Position::of(&site.1, 0);
    for (number, lead) in [(6, 900), (7, 900), (1, 1)] {
        assert_eq!(site.verdict(), (None, false));
        survivor.2.estate_revision = Some(Revision::exact(position.revision.serial + lead));
        site.ask(number, &survivor);
    }
    assert_eq!(site.verdict().0, Some(Superseded::ByEstate));

    let (height, revision) = (position.height + 1, Revision::exact(position.revision.serial + 1));
    let mut proven = site.2.proven(&site.1, position.revision);
    proven.allow_for(&Doubts {
        position,
        roster: Vec::new(),
        leaving: None,
        has_lost_votes: false,
        is_disk_confirmed: true,
        changes: vec![crate::outage::Change { height, revision, facts: Vec::new() }],
    });
    assert_eq!(proven.supersedes(position), None, "it has that block");
}

#[test]
fn between_two_ticks_a_seal_with_the_same_serial_can_prove_a_later_zone() {
    let mut log = Log::ticking(septet_ledger::SerialPeriod(100_000), 1, 200);
    let mut renew = || log.idle(25_000).map(|_| (newest(&log), log.renewal())).unwrap();
    let ((first, first_renewal), (second, second_renewal)) = (renew(), renew());
    assert_eq!(first.seal().claim.serial, second.seal().claim.serial);
    let mut site = Listener::at(&log, &first);
    (2..=4).for_each(|number| site.ask_holder_of(number, &second));
    assert_eq!(site.verdict(), (None, true));
    assert!(site.2.proven(&first, first.seal().claim.revision()).is_outrun);
    [first_renewal, second_renewal].iter().for_each(|it| site.ask_holder_of(2, it));
    assert_eq!(site.verdict().0, Some(Superseded::ByRenewal));
    assert_eq!(site.2.proven(&first, log.estate().revision()), Proven::default());
}
