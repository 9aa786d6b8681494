//! A chair must serve overdue updates first, and an honest one can.

use super::{oversight::under_a_chair, *};
use crate::mempool::{overdue::in_order, runs::Bounds};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use septet_ledger::Capacity;
use septet_protocol::Peer;
use std::collections::VecDeque;

const BOUNDS: Bounds = Bounds { other_sites: 6, capacity: Capacity::LEAST };
const VICTIM: u32 = 1;

fn at(ms: u64) -> Duration {
    START + Duration::from_millis(ms)
}

fn heavy(log: &Log, owner: u32, id: u16) -> Bytes {
    padded(log, (owner, id), 60, 16_000)
}

fn owner_of(update: &Bytes) -> u32 {
    request(update).signer().to_string().trim_matches(['r', '.']).parse().unwrap()
}

fn decided(update: &Bytes) -> Decided {
    let (it, owner) = (request(update), Owner(owner_of(update)));
    Decided { id: it.id(), owner, cost_us: it.cost_us(), is_saved: true }
}

/// A site under the chair at site 2.
struct Site {
    log: Log,
    pool: Pool,
    height: u64,
    sealed_height: u64,
    exposed_height: u64,
}

impl Site {
    fn new() -> Self {
        let (log, pool) = (Log::serving(1, 1), under_a_chair(Pool::default()));
        Self { log, pool, height: 0, sealed_height: 0, exposed_height: u64::MAX }
    }

    /// With an update of the victim that it has reported at 200 ms, and that the chair has confirmed.
    fn with_overdue() -> (Self, Bytes) {
        let mut site = Self::new();
        let update = wait(&mut site.pool, VICTIM, ordinary(&site.log, VICTIM, 999));
        assert_eq!([0, 150, 200].map(|ms| site.look(ms).len()), [0, 0, 1]);
        site.pool.note_confirmed(2, (0, 0), &[fingerprint(&update)]);
        (site, update)
    }

    fn look(&mut self, ms: u64) -> Vec<Bytes> {
        let signers =
            Signers { sealed_height: self.sealed_height, usual_time: USUAL_TIME, now: at(ms) };
        self.pool.report_overdue(signers, self.exposed_height, BOUNDS)
    }

    /// Executes the chair's next block, which decides the first so many of its `updates`.
    fn execute(&mut self, updates: &[Bytes], count: usize, ms: u64) {
        self.height += 1;
        execute(&mut self.pool, &block(&self.log, self.height, updates, ms), count, ms);
    }

    fn finds_fault(&mut self, ms: u64) -> bool {
        self.look(ms);
        self.pool.oversight.found_fault_at.is_some()
    }

    /// After how many of these blocks, which come `gap_ms` apart and are sealed at once or never.
    fn blocks_until_fault(
        &mut self,
        (gap_ms, are_sealed): (u64, bool),
        content: impl Fn(&Log, u16) -> Vec<Bytes>,
    ) -> Option<u16> {
        (1..=40).find(|&number| {
            let (updates, ms) = (content(&self.log, number), 200 + gap_ms * u64::from(number));
            self.execute(&updates, updates.len(), ms);
            self.sealed_height = if are_sealed { self.height } else { 0 };
            self.finds_fault(ms)
        })
    }
}

fn block(log: &Log, height: u64, updates: &[Bytes], ms: u64) -> Arc<Held> {
    let (time_ms, updates) = (log.time_ms, updates.into());
    let block = Block { height, view: height, leader: 2, time_ms, updates, ..Block::default() };
    let held = Held::new(block.into());
    held.kept_at.get_or_init(|| at(ms));
    held
}

fn execute(pool: &mut Pool, held: &Arc<Held>, count: usize, ms: u64) {
    let work = Vec::from_iter(held.block.updates.iter().map(decided));
    pool.note_accepted(held, 0);
    pool.executed(held.block.height, &work[..count], at(ms));
    pool.note_executed(held, (Some(&work), &work[count..]), at(ms));
}

/// Gives how many of the `updates` that `site` reports the chair takes.
fn report(chair: &mut Pool, site: u8, updates: &[Bytes], ms: u64) -> usize {
    let all = updates.iter().map(|it| (fingerprint(it), owner_of(it), request(it))).collect();
    let taken = chair.reserve(site, all, BOUNDS.other_sites, at(ms));
    for (_, request) in &taken {
        wait_from(chair, owner_of(request.bytes()), request.bytes(), at(ms));
    }
    chair.enter_lane(Peer { site, identity: [site; 32] }, taken.iter().map(|it| it.0));
    taken.len()
}

#[test]
fn no_charge_and_no_new_chair_moves_the_time_at_which_an_update_is_overdue() {
    let mut site = Site::new();
    let update = wait(&mut site.pool, VICTIM, ordinary(&site.log, VICTIM, 0));
    let reported_ms = (0..20).map(|step| 50 * step).find(|&ms| {
        site.pool.queue.charge(VICTIM, 70_000, at(ms));
        site.pool.watch.forget_runs();
        site.look(ms) == [update.clone()]
    });
    assert_eq!(reported_ms, Some(200));
}

#[test]
fn a_chair_owes_a_confirmation_that_names_no_view_beyond_its_next() {
    let mut site = Site::new();
    let update = wait(&mut site.pool, VICTIM, ordinary(&site.log, VICTIM, 0));
    assert_eq!([0, 200, 250, 300].map(|ms| site.look(ms).len()), [0, 1, 0, 1], "it goes again");
    site.pool.note_confirmed(3, (0, 1), &[fingerprint(&update)]);
    site.pool.note_confirmed(2, (0, 1), &[]);
    site.pool.note_confirmed(2, (0, 2), &[fingerprint(&update)]);
    assert_eq!(site.pool.watch.owed_since(), Some(at(500)));
    site.execute(&[], 0, 310);
    assert_eq!(site.pool.watch.owed_since(), None);
    site.execute(&[], 0, 320);
    assert!(!site.finds_fault(320), "it had filled both blocks");
    site.execute(&[], 0, 330);
    assert!(site.finds_fault(330));
}

#[test]
fn a_chair_that_fills_a_registrars_share_with_other_updates_of_it_starves_the_one_that_waits() {
    let stuffing = |log: &Log, at| Vec::from_iter((0..3).map(|id| heavy(log, VICTIM, 3 * at + id)));
    assert_eq!(Site::with_overdue().0.blocks_until_fault((80, true), stuffing), Some(3));
}

#[test]
fn neither_slow_signers_nor_gaps_between_blocks_let_another_registrar_pass_it() {
    let stuffing = |log: &Log, at| Vec::from_iter((0..3).map(|id| heavy(log, 2, 3 * at + id)));
    for pace in [(10, false), (900, false), (900, true)] {
        assert_eq!(Site::with_overdue().0.blocks_until_fault(pace, stuffing), Some(3), "{pace:?}");
    }
}

#[test]
fn a_block_with_room_may_not_pass_it_over_and_forgeries_take_no_room() {
    let (mut site, _) = Site::with_overdue();
    let forgeries = Vec::from_iter((0..4).map(|id| forged(&heavy(&site.log, 2, id))));
    let held = block(&site.log, 1, &forgeries, 210);
    site.pool.note_executed(&held, (None, &[]), at(210));
    assert!(site.finds_fault(210));
}

#[test]
fn unsealed_work_that_fills_the_chairs_room_excuses_it_until_that_is_sealed() {
    let (mut site, _) = Site::with_overdue();
    for number in 0..6 {
        let updates = Vec::from_iter((0..3).map(|id| heavy(&site.log, 10 + number, id)));
        site.execute(&updates, 3, 210);
    }
    assert_eq!(site.blocks_until_fault((500, false), |_, _| Vec::new()), None);
    site.sealed_height = site.height;
    site.look(30_000);
    let faults = [30_100, 30_200].map(|ms| {
        site.execute(&[], 0, ms);
        site.finds_fault(ms)
    });
    assert_eq!(faults, [false, true]);
}

#[test]
fn a_chair_that_finalizes_no_block_draws_no_complaint() {
    let (mut site, _) = Site::with_overdue();
    assert!(!(1..30).any(|second| site.finds_fault(1_000 * second)));
}

#[test]
fn an_update_that_a_block_has_put_off_becomes_overdue_again() {
    let (mut site, update) = Site::with_overdue();
    site.execute(std::slice::from_ref(&update), 0, 300);
    site.execute(&[], 0, 310);
    assert!(!site.finds_fault(310), "the chair may wait until it has published the block");
    assert_eq!([1_450, 1_500].map(|ms| site.look(ms)), [vec![], vec![update]]);
}

#[test]
fn a_complaint_waits_until_the_versions_before_the_block_are_exposed() {
    let (mut site, _) = Site::with_overdue();
    let full = Vec::from_iter((0..3).map(|id| heavy(&site.log, 2, id)));
    site.execute(&full, 3, 210);
    site.execute(&[], 0, 220);
    let faults = [0, 1].map(|height| {
        site.exposed_height = height;
        site.finds_fault(220)
    });
    assert_eq!(faults, [false, true]);
}

#[test]
fn overdue_updates_go_before_a_backlog_whatever_its_debt_and_none_passes_them() {
    let (log, mut chair) = (Log::serving(1, 1), Pool::default());
    (0..100).for_each(|id| drop(wait(&mut chair, VICTIM, ordinary(&log, VICTIM, id))));
    chair.queue.charge(VICTIM, 70_000, START);
    let other = wait(&mut chair, 3, ordinary(&log, 3, 0));
    let overdue = [heavy(&log, 2, 0), ordinary(&log, VICTIM, 99)];
    assert_eq!(report(&mut chair, 4, &overdue, 0), 2);
    assert_eq!(choose(&mut chair, &log, &[], 0), [&overdue[..], &[other]].concat());
    let signers = Signers { sealed_height: 0, usual_time: USUAL_TIME, now: START };
    let chosen = chair.choose(&Proposed::default(), signers, BlockLimits::at(log.time_ms), 10_000);
    assert_eq!(chosen, [] as [Bytes; 0]);
}

/// As after an outage, in which every registrar's oldest update becomes overdue.
#[test]
fn a_backlog_of_overdue_updates_holds_up_no_newcomer() {
    let (log, mut chair) = (Log::serving(1, 1), Pool::default());
    let backlog = Vec::from_iter((2..60).map(|owner| heavy(&log, owner, 0)));
    assert_eq!(report(&mut chair, 4, &backlog, 0), backlog.len());
    let newcomer = wait(&mut chair, VICTIM, ordinary(&log, VICTIM, 0));
    let signers = Signers { sealed_height: 0, usual_time: USUAL_TIME, now: START };
    for room_us in [50_000, 700_000] {
        let chosen =
            chair.choose(&Proposed::default(), signers, BlockLimits::at(log.time_ms), room_us);
        let (last, overdue) = chosen.split_last().unwrap();
        assert!(*last == newcomer && backlog.starts_with(overdue), "{room_us}");
    }
}

#[test]
fn only_the_last_fifth_of_a_block_may_pass_it_freely() {
    let blocks_until_fault = |tail: u16| {
        let content = |log: &Log, at: u16| {
            let overdue = (0..3).map(|id| heavy(log, (100 + at).into(), id));
            overdue.chain((0..tail).map(|id| ordinary(log, 2, 400 * at + id))).collect()
        };
        Site::with_overdue().0.blocks_until_fault((80, true), content)
    };
    assert_eq!([100, 400].map(blocks_until_fault), [None, Some(1)]);
}

#[test]
fn an_overdue_update_that_is_put_off_does_not_make_those_behind_it_count() {
    let (mut site, _) = Site::with_overdue();
    let overdue = (2..5).map(|owner| heavy(&site.log, owner, 0));
    let behind = (0..100).map(|id| ordinary(&site.log, 9, id));
    let held = block(&site.log, 1, &Vec::from_iter(overdue.chain(behind)), 210);
    let mut outcomes = Vec::from_iter(held.block.updates.iter().map(decided));
    let put_off = [outcomes.remove(2)];
    let work = in_order(&held.block, &site.log.cluster.origin, &outcomes, &put_off);
    site.pool.note_executed(&held, (Some(&work), &put_off), at(210));
    assert!(!site.finds_fault(210));
}

/// As between near sites with P-256 or two keys.
#[test]
fn a_batch_that_leaves_little_room_excuses_a_block_but_not_two_in_a_row() {
    let finds_fault = |(cost_us, batches): (u32, [bool; 2])| {
        let (mut site, _) = Site::with_overdue();
        let signers = Signers { sealed_height: 0, usual_time: USUAL_TIME, now: at(200) };
        let capacity = Capacity { cost_us, ..Capacity::LEAST };
        site.pool.report_overdue(signers, 0, Bounds { capacity, ..BOUNDS });
        for (height, sign_more) in (1..).zip(batches) {
            let full = Vec::from_iter((0..3).map(|id| heavy(&site.log, height as u32 + 1, id)));
            let updates = if sign_more { &[][..] } else { &full };
            let block =
                Block { sign_more, ..Block::clone(&block(&site.log, height, updates, 0).block) };
            execute(&mut site.pool, &Held::new(block.into()), updates.len(), 210);
        }
        site.finds_fault(210)
    };
    let cases = [(250_000, [true, false]), (250_000, [true, true]), (500_000, [true, false])];
    assert_eq!(cases.map(finds_fault), [false, true, true]);
}

#[test]
fn a_hostile_site_gets_one_run_at_a_time_and_only_its_part_of_a_registrars_rate() {
    let (log, mut chair) = (Log::serving(1, 1), Pool::default());
    let small = Vec::from_iter((0..100).map(|id| ordinary(&log, VICTIM, id)));
    let run = 2_000 / request(&small[0]).cost_us() as usize;
    assert_eq!([4, 4, 5].map(|site| report(&mut chair, site, &small, 0)), [run; 3]);
    assert_eq!(report(&mut chair, 4, &small[run..], 0), 0);

    let mut taken_us = 0;
    for step in 0..200 {
        let (update, ms) = ([heavy(&log, 2, step)], 50 * u64::from(step));
        if report(&mut chair, 4, &update, ms) == 1 {
            taken_us += request(&update[0]).cost_us();
            execute(&mut chair, &block(&log, step.into(), &update, ms), 1, ms);
        }
    }
    // Ten seconds and a burst, at a sixth of the half core that large updates have.
    assert!((800_000..1_100_000).contains(&taken_us), "{taken_us}");
}

/// The chair has other backlogs than the site, gets reports from all sides, and is up to seconds slow.
#[test]
fn an_honest_chair_draws_no_complaint_however_slow_and_overloaded_it_is() {
    for seed in 0..4 {
        let (dice, mut site) = (&mut StdRng::seed_from_u64(seed), Site::new());
        let (log, mut chair) = (Log::serving(1, 1), Pool::default());
        let mut ids = 0..;
        let mut update = |dice: &mut StdRng| {
            let (owner, id) = (dice.random_range(1..12), ids.next().unwrap());
            (owner, if dice.random() { heavy(&log, owner, id) } else { ordinary(&log, owner, id) })
        };
        let (mut open, mut unsealed) = (VecDeque::<Arc<Held>>::new(), VecDeque::new());
        let (mut ms, mut confirmed) = (0, 0);
        for height in 1..=150 {
            ms += dice.random_range(10..300);
            for _ in 0..4 {
                let (owner, own) = update(dice);
                wait_from(&mut chair, owner, &own, at(ms));
                report(&mut chair, dice.random_range(3..=7), &[update(dice).1], ms);
            }
            let (owner, only_here) = update(dice);
            wait_from(&mut site.pool, owner, &only_here, at(ms));
            report(&mut chair, 1, &site.look(ms), ms);
            for (to, gossip) in chair.confirmations(at(ms)) {
                if let (1, Gossip::Confirmed(filled, updates)) = (to.site, gossip) {
                    confirmed += updates.len();
                    site.pool.note_confirmed(2, filled, &updates);
                }
            }

            let own_us: u32 = unsealed.iter().map(|(_, cost_us)| cost_us).sum();
            let proposed = open.iter().flat_map(|it| it.fingerprints.clone()).collect();
            let signers =
                Signers { sealed_height: site.sealed_height, usual_time: USUAL_TIME, now: at(ms) };
            let room_us = BOUNDS.capacity.unsealed_us - own_us;
            chair.oversight.note_filled((0, height));
            let updates = chair.choose(&proposed, signers, BlockLimits::at(log.time_ms), room_us);
            let held = block(&log, height, &updates, ms);
            unsealed.push_back((height, updates.iter().map(|it| request(it).cost_us()).sum()));
            chair.note_accepted(&held, 0);
            site.pool.note_accepted(&held, 0);
            open.push_back(held);

            for held in Vec::from_iter(open.drain(..dice.random_range(0..=open.len()))) {
                execute(&mut chair, &held, held.fingerprints.len(), ms);
                execute(&mut site.pool, &held, held.fingerprints.len(), ms);
                site.height = held.block.height;
            }
            if dice.random_ratio(1, 4) {
                site.sealed_height = site.height;
                unsealed.retain(|(height, _)| *height > site.height);
            }
            assert_eq!(site.pool.oversight.found_fault_at, None, "seed {seed}, block {height}");
        }
        assert!(confirmed >= 30, "only {confirmed} updates were overdue");
    }
}
