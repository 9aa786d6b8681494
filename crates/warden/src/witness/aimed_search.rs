//! The aimed search for the witness: each read, write and flush of a scene fails in a run of its own,
//! alone and with the steps after it. The real writer and helper run, one attempt at a time.

use super::{
    tests::{record_of, site_with_witness, with_vote},
    *,
};
use crate::fault_points::{Aim, Step};
use std::{
    collections::BTreeSet,
    fs,
    ops::Range,
    panic,
    path::Path,
    sync::mpsc::{Receiver, channel},
};

/// More than it takes to get past the longest run of errors.
const ATTEMPTS: usize = 8;

/// What goes with the error.
#[derive(Clone, Copy, Debug)]
enum Harm {
    Nothing,
    /// The slot that was being flushed is unreadable.
    Torn,
    HelperDies,
}

impl Harm {
    fn strike(self, step: Step, path: &Path) {
        match self {
            Self::Torn if step == Step::Flush && path.extension().is_none() => {
                let mut bytes = fs::read(path).unwrap();
                let count = |at: &usize| borsh::from_slice::<u64>(&bytes[at + 1..][..8]).unwrap();
                let newest = [0, slots::SLOT_BYTES].into_iter().max_by_key(count).unwrap();
                bytes[newest + 20] ^= 1;
                fs::write(path, bytes).unwrap();
            }
            Self::HelperDies => panic::resume_unwind(Box::new(())),
            _ => {}
        }
    }
}

/// A warden with one replica, whose votes are all in one view.
struct Site {
    witness: Witness,
    writer: Writer,
    file: WitnessFile,
    first: Record,
    hear: Box<dyn Fn(u64, Option<Watermark>)>,
    orders: Receiver<Order>,
}

impl Site {
    fn start(file: WitnessFile, first: Record) -> Self {
        let (writer, state) = Writer::open(&file);
        let state = State { writer: Some(thread::spawn(|| {})), ..state };
        let (witness, (sender, orders)) = (Witness(Arc::new(Mutex::new(state))), channel());
        let hear = Box::new(witness.listener(1).0);
        witness.keep_telling(1, move |order| drop(sender.send(order.clone())));
        Self { witness, writer, file, first, hear, orders }
    }

    fn after(&self, votes: u64) -> Record {
        with_vote(&self.first, 9, votes)
    }

    /// Whether vote `number` is let go.
    fn vote(&mut self, number: u64) -> bool {
        (self.hear)(number, self.after(number).watermark(1).cloned());
        (0..ATTEMPTS).any(|_| {
            self.writer.attempt(&self.witness);
            self.orders.try_iter().any(|it| it == Order::SendVote(number))
        })
    }

    /// Writes the file past the aim, as the machine did between its snapshot and the restore.
    fn write_in_a_lost_life(&self, record: &Record) {
        let (_dir, other, _) = site_with_witness("../witness", "127.0.0.1");
        other.write(record).unwrap();
        fs::copy(other.path(), self.file.path()).unwrap();
    }
}

/// Plays `scene` without a fault, and then with each run of up to `longest` steps that fail.
fn search(longest: usize, scene: impl Fn(WitnessFile, Record, &dyn Fn() -> Aim) -> Aim) {
    let play = |struck: Range<usize>, harm: Harm| {
        eprintln!("steps {struck:?} fail, with {harm:?}");
        let (dir, file, record) = site_with_witness("../witness", "127.0.0.1");
        let aim = || {
            let struck = struck.clone();
            Aim::at(dir.path(), move |it| struck.contains(&it), move |it, at| harm.strike(it, at))
        };
        scene(file, record, &aim).steps()
    };
    let survey = play(0..0, Harm::Nothing);
    assert_eq!(BTreeSet::from_iter(&survey).len(), 3, "it reads, writes and flushes");
    for harm in [Harm::Nothing, Harm::Torn, Harm::HelperDies] {
        for first in 0..survey.len() {
            (1..=longest).for_each(|length| drop(play(first..first + length, harm)));
        }
    }
}

#[test]
fn no_error_stops_the_votes_or_makes_a_sound_disk_look_restored() {
    search(4, |file, record, aim| {
        let (mut site, aim) = (Site::start(file, record), aim());
        for number in 1..=3 {
            assert!(site.vote(number) && !site.witness.take_news());
            assert_eq!(site.witness.problem(), None);
        }
        assert_eq!(record_of(&site.witness), site.after(3));
        let steps = aim.steps();
        assert_eq!(steps[steps.len() - 2..], [Step::Write, Step::Flush]);
        aim
    });
}

#[test]
fn nor_does_one_at_the_start_cost_a_witness_its_record() {
    search(1, |file, record, aim| {
        let (aim, mut site) = (aim(), Site::start(file, record));
        assert_eq!(record_of(&site.witness), site.first);
        assert!(site.vote(1) && !site.witness.take_news());
        aim
    });
}

/// The restored replica flushes another vote in the place of the lost one, so the record that its
/// warden wants to write is just the one that the file has.
#[test]
fn no_error_hides_a_restore_with_the_memory() {
    search(4, |file, record, aim| {
        let (mut site, aim) = (Site::start(file, record), aim());
        assert!(site.vote(1));
        let lost = site.after(2);
        site.write_in_a_lost_life(&lost);
        assert!(!site.vote(2) && site.witness.take_news());
        let Watermark { round, last_vote, .. } = lost.watermark(1).unwrap();
        let kept = record_of(&site.witness);
        assert!(kept.watermark(1).unwrap().has_votes_beyond(0, *round, *last_vote));
        aim
    });
}
