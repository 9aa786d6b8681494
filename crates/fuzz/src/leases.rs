//! Five honest holders of leases on a network that the input steers, and two that lie to them.

use std::time::Duration;

use septet_ledger::Settings;
use septet_protocol::{
    Peer, Timing,
    leases::{Fence, Grant, Heights, Leases, Message},
};

use crate::{encode, take};

const HONEST: u8 = 5;
const MAX_STEPS: usize = 200;

struct World {
    sites: Vec<Leases>,
    fenced: [u64; HONEST as usize],
    /// From, to and what.
    in_flight: Vec<(u8, u8, Message)>,
    now: Duration,
}

fn peer(index: u8) -> Peer {
    Peer { site: index + 1, identity: [index; 32] }
}

fn fence(height: u64) -> Fence {
    Fence {
        height,
        roster: (0..7).map(|index| peer(index).identity).collect(),
        is_next: true,
        ..Fence::default()
    }
}

/// No site holds a lease unless it has fenced all that any site may expose.
pub fn run(mut input: &[u8]) -> bool {
    let timing = Timing::new(&Settings::default());
    let start = |index| {
        let mut leases = Leases::new(peer(index), [index; 16], 5, timing, fence(0));
        leases.on_alone(Duration::ZERO);
        leases.on_start_confirmed();
        leases.begin_asking();
        leases
    };
    let (sites, now) = ((0..HONEST).map(start).collect(), timing.longest_lease() * 2);
    let mut world = World { sites, fenced: Default::default(), in_flight: Vec::new(), now };
    let mut was_tested = false;
    for _ in 0..MAX_STEPS {
        if world.step(&mut input).is_none() {
            break;
        }
        world.settle();
        let agreed = world.sites.iter().map(Leases::agreed).reduce(Heights::higher).unwrap();
        for (leases, records) in world.sites.iter().zip(world.fenced) {
            let fenced = Heights { records, ..leases.fenced() };
            let is_covered = leases.lease_until() >= world.now;
            assert!(
                !is_covered || fenced.reaches(agreed),
                "a stale answer: {fenced:?}, {agreed:?}"
            );
            was_tested |= is_covered && agreed.records > 0;
        }
    }
    was_tested
}

impl World {
    fn step(&mut self, input: &mut &[u8]) -> Option<()> {
        // The choice is a set of honest sites, or a time.
        let [event, choice] = take::<[u8; 2]>(input)?;
        self.now += Duration::from_micros(1);
        let (now, is_chosen) = (self.now, |index: u8| choice >> index & 1 == 1);
        let chosen = (0..HONEST).filter(|index| is_chosen(*index));
        let liars = (HONEST..7).map(peer);
        match event % 8 {
            0 => self.now += Duration::from_millis(2 * u64::from(choice)),
            1 => chosen.map(usize::from).for_each(|index| {
                self.fenced[index] += 1;
                let fence = Fence { is_contended: event >= 128, ..fence(self.fenced[index]) };
                self.sites[index].fence(fence, now);
            }),
            2 => chosen.map(usize::from).for_each(|index| {
                self.sites[index].renew((0..HONEST).map(|to| peer(to).identity), now);
            }),
            3 => {
                let is_due = |(from, to, _): &mut (u8, u8, _)| is_chosen(*from) && is_chosen(*to);
                for (from, to, message) in self.in_flight.extract_if(.., is_due) {
                    self.sites[usize::from(to)].receive(peer(from), message, now);
                }
            }
            4 => self.in_flight.retain(|(_, to, _)| !is_chosen(*to)),
            5 => self.in_flight.reverse(),
            event => {
                let said: Option<Message> = if event == 6 { Some(take(input)?) } else { None };
                for (index, liar) in chosen.flat_map(|i| liars.clone().map(move |it| (i, it))) {
                    let message = said.clone().unwrap_or(Self::all_is_well(index));
                    self.sites[usize::from(index)].receive(liar, message, now);
                }
            }
        }
        Some(())
    }

    /// The most useful lie: all is fenced and released, and here is a lease for ever.
    fn all_is_well(to: u8) -> Message {
        let most = u64::MAX;
        let grant = Grant {
            early_floor: Default::default(),
            released: 0,
            to: [to; 16],
            asked_at_us: most,
            held_us: most,
            length_us: most,
            floor: Heights::both(0),
        };
        Message {
            run: [9; 16],
            fenced: Heights::MAX,
            released: Heights::MAX,
            grant: Some(grant),
            ..Message::default()
        }
    }

    fn settle(&mut self) {
        for (leases, from) in self.sites.iter_mut().zip(0..) {
            leases.settle(self.now);
            for (addressee, message) in leases.take_messages() {
                let is_for = |to: &u8| addressee.map_or(*to != from, |it| it == peer(*to).identity);
                self.in_flight
                    .extend((0..HONEST).filter(is_for).map(|to| (from, to, message.clone())));
            }
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let round = |sites| [2, 3, 2, 3, 7, 1, 3, 3].map(|event| [event, sites]);
    let ask = Message { ask: Some(1), ..World::all_is_well(0) };
    vec![
        [round(31), round(31)].concat().concat(),
        [&round(7)[..], &[[0, 100]], &round(28), &[[0, 150]], &round(28)].concat().concat(),
        [encode(&([6u8, 31], ask)), encode(&([6u8, 1], World::all_is_well(0)))].concat(),
    ]
}
