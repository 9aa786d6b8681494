use super::*;
use crate::{
    mempool::Held,
    votes::{Alarm, unsent::Kind},
};
use commonware_consensus::{
    simplex::types::{Finalize, Proposal},
    types::{Epoch, Round, View},
};
use commonware_cryptography::{Signer as _, ed25519::PrivateKey};
use commonware_runtime::{Blob, ReadOptions, Runner, Supervisor, WriteOptions, deterministic};
use futures::stream;
use septet_ledger::Roster;

type Disk = deterministic::Context;

const FOLDER: &str = "votes-0";
/// Lets the journal's other tasks run.
const MOMENT: Duration = Duration::from_millis(5);

async fn start(disk: &Disk) -> anyhow::Result<Sections<Disk>> {
    let journal = VoteJournal::open(disk.child("votes"), 0, 1_000, Arc::new(())).await?;
    Ok(Sections::new(disk.child("sections"), journal, Alarm::default()))
}

async fn vote(sections: &Sections<Disk>, view: u64, options: WriteOptions) {
    write(sections, view, options).await;
    sections.save().await;
    // Other tasks run during a real flush.
    commonware_runtime::reschedule().await;
}

/// A witness that notes what it is told. It never answers if it `hangs`.
#[derive(Default)]
struct Listener {
    hangs: bool,
    places: Mutex<Vec<JournalPlace>>,
}

impl Keeper for Listener {
    fn witness(&self, place: JournalPlace) -> BoxFuture<'_, ()> {
        self.places.lock().push(place);
        if self.hangs { Box::pin(std::future::pending()) } else { Box::pin(ready(())) }
    }
}

async fn start_beside(disk: &Disk, witness: &Arc<Listener>) -> Sections<Disk> {
    let journal = VoteJournal::open(disk.child("votes"), 0, 1_000, witness.clone()).await.unwrap();
    Sections::new(disk.child("sections"), journal, Alarm::default())
}

async fn write(sections: &Sections<Disk>, view: u64, options: WriteOptions) {
    let (section, size) = sections.open("", &view.to_be_bytes()).await.unwrap();
    section.write_at(size, vec![view as u8; 50], options).await.unwrap();
}

/// Leaves what Simplex does when site 7 of `roster` votes to finalize `held`.
pub async fn store_vote_to_finalize(disk: &Disk, roster: &Roster, held: &Held) {
    let round = Round::new(Epoch::new(held.block.epoch), View::new(held.block.view));
    let scheme = Scheme::signer(&[0; 32], roster, 7, PrivateKey::from_seed(1).into()).unwrap();
    let vote = Finalize::sign(&scheme, Proposal::new(round, View::zero(), Digest(held.digest)));
    let journal =
        VoteJournal::open(disk.child("votes"), held.block.epoch, FILE_BYTES, Arc::new(()));
    let sections = Sections::new(disk.child("sections"), journal.await.unwrap(), Alarm::default());
    let same = sections.child("same");
    let config = variable::Config {
        partition: journal_of(held.block.epoch),
        compression: None,
        codec_config: Scheme::certificate_codec_config_unbounded(),
        page_cache: page_cache(),
        write_buffer: BUFFER_BYTES,
    };
    let journal = variable::Journal::init(sections, config).await.unwrap();
    let vote = Artifact::<Scheme, Digest>::Finalize(vote.unwrap());
    let (journal, ..) = journal.append(held.block.view, &vote).await.unwrap();
    journal.sync(held.block.view).await.unwrap();
    same.flush().await;
}

async fn views(sections: &Sections<Disk>) -> Vec<u64> {
    let names = sections.scan("").await.unwrap();
    names.into_iter().map(|name| u64::from_be_bytes(name.try_into().unwrap())).collect()
}

/// Flips a bit so many bytes before the end of the only file.
async fn flip(disk: &Disk, from_end: u64) {
    let number = u64::from_be_bytes(disk.scan(FOLDER).await.unwrap().remove(0).try_into().unwrap());
    let (file, size) = septet_follower::store::open_records(disk, FOLDER, number).await.unwrap();
    let byte = file.read_at(size - from_end, 1, FROM_DISK).await.unwrap().coalesce().as_ref()[0];
    file.write_at(size - from_end, vec![byte ^ 1], WriteOptions::SYNC).await.unwrap();
}

#[test]
fn a_thousand_unfinalized_views_take_one_file_and_outlast_a_restart() {
    deterministic::Runner::default().start(|disk| async move {
        let sections = start(&disk).await.unwrap();
        for view in (1..=1_000).chain([7]) {
            vote(&sections, view, WriteOptions::SYNC).await;
        }
        vote(&sections, 1_001, WriteOptions::default()).await;
        drop(sections);
        let sections = start(&disk).await.unwrap();
        assert_eq!(disk.scan(FOLDER).await.unwrap().len(), 1);
        assert!(views(&sections).await.into_iter().eq(1..=1_000));
        let (section, size) = sections.open("", &7_u64.to_be_bytes()).await.unwrap();
        let bytes = section.read_at(0, size as usize, ReadOptions::default()).await.unwrap();
        assert_eq!(bytes.coalesce().as_ref(), [7; 100]);
    });
}

#[test]
fn pruned_views_leave_the_disk() {
    deterministic::Runner::default().start(|disk| async move {
        let sections = start(&disk).await.unwrap();
        for view in 3..=500_u64 {
            sections.remove("", Some(&(view - 3).to_be_bytes())).await.unwrap();
            vote(&sections, view, WriteOptions::SYNC).await;
        }
        disk.sleep(MOMENT).await;
        drop(sections);
        let files = Reader::own_files(&disk, FOLDER).await.unwrap();
        assert!(files.iter().map(|file| file.size).sum::<u64>() < 1_500);
        drop(files);
        assert_eq!(views(&start(&disk).await.unwrap()).await, [498, 499, 500]);
    });
}

#[test]
fn a_torn_last_record_is_a_crash_and_a_bad_earlier_one_is_damage_at_every_start() {
    deterministic::Runner::default().start(|disk| async move {
        let sections = start(&disk).await.unwrap();
        for view in 1..=3 {
            vote(&sections, view, WriteOptions::SYNC).await;
        }
        drop(sections);
        flip(&disk, 1).await;
        let sections = start(&disk).await.unwrap();
        assert_eq!(views(&sections).await, [1, 2]);
        vote(&sections, 3, WriteOptions::SYNC).await;
        drop(sections);
        flip(&disk, 100).await;
        for _ in 0..2 {
            assert!(start(&disk).await.err().unwrap().is::<Unfit>());
        }
    });
}

/// How many entries of each view a replica would find if it lost its power now.
async fn entries_after_crash(sections: Sections<Disk>, disk: &Disk) -> Vec<usize> {
    drop(sections);
    let stored = StoredVotes::read(disk, 0).await.unwrap();
    stored.contents.values().map(|bytes| bytes.len() / 50).collect()
}

#[test]
fn a_certificate_reaches_the_disk_with_the_next_vote_or_after_a_while() {
    for (then, expected) in [
        ("nothing", &[1, 1][..]),
        ("a vote", &[2, 2]),
        ("a seal", &[2, 1]),
        ("a standstill", &[2, 1]),
    ] {
        deterministic::Runner::default().start(|disk| async move {
            let sections = start(&disk).await.unwrap();
            vote(&sections, 1, WriteOptions::SYNC).await;
            vote(&sections, 2, WriteOptions::SYNC).await;
            write(&sections, 1, WriteOptions::SYNC).await;
            let pass = async |ms, is_sealed: bool| {
                let seals = stream::iter(is_sealed.then_some(())).chain(stream::pending());
                select! {
                    _ = sections.journal.flush_overdue(&disk, seals) => {},
                    _ = disk.sleep(Duration::from_millis(ms)) => {},
                }
            };
            match then {
                "a vote" => vote(&sections, 2, WriteOptions::SYNC).await,
                "a seal" => pass(20, true).await,
                "a standstill" => pass(260, false).await,
                _ => pass(200, false).await,
            }
            assert_eq!(entries_after_crash(sections, &disk).await, expected, "after {then}");
        });
    }
}

#[test]
fn the_next_file_is_made_ahead_and_is_not_used_after_a_standstill() {
    for (pause_ms, used) in [(150, 1_u64), (5_000, 2)] {
        deterministic::Runner::default().start(|disk| async move {
            let sections = start(&disk).await.unwrap();
            for (view, pause_ms) in [(1, 900), (2, pause_ms)] {
                vote(&sections, view, WriteOptions::SYNC).await;
                disk.sleep(Duration::from_millis(pause_ms)).await;
            }
            assert_eq!(disk.scan(FOLDER).await.unwrap().len(), 2);
            vote(&sections, 3, WriteOptions::SYNC).await;
            disk.sleep(MOMENT).await;
            assert_eq!(disk.scan(FOLDER).await.unwrap(), [used.to_be_bytes()]);
            assert_eq!(entries_after_crash(sections, &disk).await, [1, 1, 1]);
        });
    }
}

#[test]
fn a_vote_waits_after_its_flush_and_the_engine_only_for_a_nullification_that_counts_it() {
    deterministic::Runner::default().start(|disk| async move {
        let witness = Arc::new(Listener { hangs: true, ..Listener::default() });
        let sections = start_beside(&disk, &witness).await;
        sections.unsent().note_signature((1, Kind::Notarize));
        write(&sections, 1, WriteOptions::SYNC).await;
        select! {
            _ = vote(&sections, 2, WriteOptions::SYNC) => panic!("the vote was sent"),
            _ = disk.sleep(MAX_DEFERRAL) => {},
        }
        // A nullification of the peers' votes is on its way to the engine, which gives the view up too.
        sections.unsent().note_nullification(3);
        sections.unsent().note_signature((3, Kind::Nullify));
        write(&sections, 3, WriteOptions::SYNC).await;
        assert_eq!(
            [(); 2].map(|()| sections.unsent().note_handover((3, Kind::Nullify))),
            [true, false]
        );
        select! {
            _ = write(&sections, 3, WriteOptions::SYNC) => panic!("the engine has gone on"),
            _ = disk.sleep(MAX_DEFERRAL) => {},
        }
        assert_eq!(entries_after_crash(sections, &disk).await, [1, 1]);
    });
}

/// A slow site's engine can finalize many views by votes that have yet to leave.
#[test]
fn a_view_that_simplex_has_pruned_stays_on_disk_until_its_votes_have_left() {
    for has_left in [false, true] {
        deterministic::Runner::default().start(|disk| async move {
            let sections = start(&disk).await.unwrap();
            sections.unsent().note_signature((1, Kind::Finalize));
            write(&sections, 1, WriteOptions::SYNC).await;
            sections.remove("", Some(&1_u64.to_be_bytes())).await.unwrap();
            if has_left {
                sections.unsent().note_sending((1, Kind::Finalize));
            }
            vote(&sections, 20, WriteOptions::SYNC).await;
            assert_eq!(
                entries_after_crash(sections, &disk).await.len(),
                if has_left { 1 } else { 2 }
            );
        });
    }
}

#[test]
fn votes_that_wait_together_share_a_record_that_has_no_half_written_entry() {
    deterministic::Runner::default().start(|disk| async move {
        let witness = Arc::<Listener>::default();
        let sections = start_beside(&disk, &witness).await;
        for view in 1..=5 {
            write(&sections, view, WriteOptions::SYNC).await;
        }
        write(&sections, 5, WriteOptions::default()).await;
        futures::future::join_all((1..=5).map(|_| sections.save())).await;
        assert_eq!(Vec::from_iter(witness.places.lock().iter().map(|it| it.records)), [1; 5]);
        assert_eq!(entries_after_crash(sections, &disk).await, [1; 5]);
    });
}

/// Bugs 402 and 754: the view alone does not tell a disk from a snapshot that lacks a second vote.
fn stored_after(views: &[u64]) -> StoredVotes {
    deterministic::Runner::default().start(|disk| async move {
        let sections = start(&disk).await.unwrap();
        for view in views {
            vote(&sections, *view, WriteOptions::SYNC).await;
        }
        disk.sleep(MOMENT).await;
        drop(sections);
        StoredVotes::read(&disk, 0).await.unwrap()
    })
}

/// Bug 784. Two journals stand for one that is restored with its memory, and then gets other votes.
#[test]
fn a_journal_that_has_come_as_far_by_other_votes_lacks_those_that_its_witness_names() {
    let witnessed = stored_after(&[9, 8, 9]).end();
    let lacks_votes = |views| witnessed.conflicts_with(&stored_after(views).end_for(&witnessed));
    assert!(!lacks_votes(&[9, 8, 9]) && !lacks_votes(&[9, 8, 9, 10]));
    assert!(lacks_votes(&[9, 8, 10]) && lacks_votes(&[9, 7, 9]) && lacks_votes(&[9, 7, 9, 10]));
    let of_an_earlier_release = JournalPlace { digest: 0, ..witnessed };
    assert!(!of_an_earlier_release.conflicts_with(&witnessed));
}

/// Bug 784. The file that could be compared goes as soon as the next has begun.
#[test]
fn so_does_one_that_has_begun_its_next_file_by_then() {
    let witnessed = stored_after(&[9, 8]).end();
    let end = stored_after(&[9; 10]).end_for(&witnessed);
    assert!(
        witnessed > end || witnessed.conflicts_with(&end),
        "it passes for the disk that the witness knows"
    );
    let stored = stored_after(&[9; 10]);
    assert!(stored.end().file > witnessed.file, "it has begun no file");
    for votes in 1..=10 {
        assert_eq!(stored.end_for(&stored_after(&[9; 10][..votes]).end()), stored.end());
    }
    let further_in_the_first_file = JournalPlace { records: 100, ..witnessed };
    assert!(stored.end_for(&further_in_the_first_file) < further_in_the_first_file);
}

#[test]
fn each_vote_waits_with_a_place_that_no_earlier_disk_reaches_and_again_after_a_restart() {
    const VIEWS: [u64; 10] = [9, 9, 8, 9, 9, 9, 9, 9, 9, 9];
    let end_after = |votes: usize| {
        deterministic::Runner::default().start(|disk| async move {
            let witness = Arc::<Listener>::default();
            let start = || start_beside(&disk, &witness);
            let sections = start().await;
            for view in &VIEWS[..votes] {
                vote(&sections, *view, WriteOptions::SYNC).await;
            }
            disk.sleep(MOMENT).await;
            drop(sections);
            let end = StoredVotes::read(&disk, 0).await.unwrap().end();
            views(&start().await).await;
            assert_eq!(witness.places.lock()[votes - 1..], [end, end]);
            end
        })
    };
    let ends = Vec::from_iter((1..=VIEWS.len()).map(end_after));
    assert!(ends.is_sorted_by(|a, b| a < b) && ends[9].file > 0, "{ends:?}");
}
