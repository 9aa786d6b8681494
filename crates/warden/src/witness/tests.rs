use super::*;
use crate::{Config, Folder};
use septet_ledger::{Cluster, DiskState, SealedPauses, Watermark, testing::Log};
use sha2::{Digest, Sha256};
use std::{
    fs,
    os::unix::fs::MetadataExt,
    sync::{
        LazyLock,
        mpsc::{Receiver, channel},
    },
};

/// A cluster, and the genuine watermark of a replica that has voted in view 9.
fn founded() -> (Arc<Cluster>, Watermark) {
    static FOUNDED: LazyLock<(Arc<Cluster>, Watermark)> = LazyLock::new(found);
    FOUNDED.clone()
}

fn found() -> (Arc<Cluster>, Watermark) {
    let mut log = Log::new(1, 1);
    log.make_key();
    log.append(|block| block.sign_more = true);
    let (version, disk) = (log.versions.pop().unwrap().0, DiskState::Confirmed);
    log.cluster.pin(version.key());
    (
        log.cluster,
        Watermark {
            identity: [1; 32],
            round: (0, 9),
            stored: SealedPauses::of(&version),
            disk,
            last_vote: Default::default(),
        },
    )
}

/// A site's folder with a folder `witness` beside it, and what is kept at `place`. All sites of its
/// cluster are on loopback, but for another at `host`.
pub(super) fn site_with_witness(
    place: &str,
    host: &str,
) -> (tempfile::TempDir, WitnessFile, Record) {
    site_listening_at("127.0.0.1", place, host)
}

fn site_listening_at(
    listen: &str,
    place: &str,
    host: &str,
) -> (tempfile::TempDir, WitnessFile, Record) {
    let (dir, (cluster, watermark)) = (tempfile::tempdir().unwrap(), founded());
    let mut genesis = cluster.genesis.clone();
    for card in &mut genesis.sites {
        let offset = 10 * u16::from(card.id);
        card.host = if card.id == 7 { host } else { "127.0.0.1" }.parse().unwrap();
        (card.dns_port, card.http_port, card.peer_port) =
            (5301 + offset, 5302 + offset, 5303 + offset);
    }
    let cluster = Cluster::new(genesis).unwrap();
    for folder in ["site/data", "site/warden", "witness"] {
        fs::create_dir_all(dir.path().join(folder)).unwrap();
    }
    fs::write(dir.path().join("site/warden/site.key"), [1; 32]).unwrap();
    let rest = "id = 1\ndns_listen = []\nhttp_listen = '127.0.0.1:1'";
    let config: Config =
        toml::from_str(&format!("{rest}\npeer_listen = '{listen}'\nwitness = '{place}'")).unwrap();
    let file = WitnessFile::of(&Folder::new(dir.path().join("site")), &config, &cluster).unwrap();
    let file = file.unwrap().in_this_process();
    let mut record = Record::default();
    record.note(1, watermark);
    file.write(&record).unwrap();
    (dir, file, record)
}

impl WitnessFile {
    pub(super) fn write(&self, record: &Record) -> Result<()> {
        self.helper().change(|it| it.clone_from(record))
    }
}

pub(super) fn record_of(witness: &Witness) -> Record {
    witness.with(|record| record.clone())
}

fn report_of(record: &Record, round: (u64, u64)) -> Option<Watermark> {
    Some(Watermark { round, ..record.watermark(1)?.clone() })
}

/// What releases 0.1.0 and 0.2.0 have in the first file.
fn in_short_format(record: &Record) -> Vec<u8> {
    let Watermark { identity, round, stored, disk, .. } = record.watermark(1).unwrap();
    let watermarks = vec![(1_u64, identity, round, stored, disk)];
    let mut bytes = borsh::to_vec(&(1_u8, 0_u64, watermarks, 0_u64)).unwrap();
    bytes.extend(Sha256::digest(&bytes));
    bytes
}

/// Leaves the witness as release 0.2.0 did. Its second file has the format of today's only one.
fn write_two_files(file: &WitnessFile, first: &Record, second: &Record) {
    file.write(second).unwrap();
    fs::rename(file.path(), old_files::second_file(file.path())).unwrap();
    fs::write(file.path(), in_short_format(first)).unwrap();
}

/// `record` after a vote in `view`, which leaves so many `records` in the journal.
pub(super) fn with_vote(record: &Record, view: u64, records: u64) -> Record {
    let (mut record, mut watermark) = (record.clone(), report_of(record, (0, view)).unwrap());
    watermark.last_vote.records = records as u32;
    record.note(1, watermark);
    record
}

/// Plays a process of incarnation 1, all of whose votes are in one view. Each order that it gets
/// comes with the last vote that the file had then.
fn voter(witness: &Witness, file: &WitnessFile) -> (impl Fn(u64) + use<>, Receiver<(Order, u64)>) {
    let ((hear, record), (sender, orders)) = (witness.listener(1), channel());
    let file = file.clone();
    let on_disk = move || file.recall().watermark(1).unwrap().last_vote.records.into();
    witness.keep_telling(1, move |order| drop(sender.send((order.clone(), on_disk()))));
    let vote = move |number| {
        let mut watermark = record.watermark(1).unwrap().clone();
        watermark.last_vote.records = number as u32;
        hear(number, Some(watermark));
    };
    (vote, orders)
}

/// Returns when an attempt at the file has begun and ended.
fn wait_for_attempt(witness: &Witness) {
    for _ in 0..2 {
        let now = Instant::now();
        wait_until(|| witness.state().tried_at > Some(now));
    }
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "it has waited in vain");
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_thief_leaves_nothing_that_counts_against_another_incarnation() {
    let ((cluster, honest), mut record) = (founded(), Record::default());
    let mut lie = Watermark { round: (u64::MAX, u64::MAX), ..honest.clone() };
    lie.stored.seal.claim.height = u64::MAX;
    // It has the replica in force, and names its successor's identity.
    record.note(2, honest.clone());
    record.note(1, lie.clone());
    assert_eq!((record.watermark(2), record.proven_height(&cluster)), (Some(&honest), 0));
    record.note_in_force(2);
    // Its last words come late, and it then has one candidate after another.
    [1].into_iter().chain(3..100).for_each(|number| record.note(number, lie.clone()));
    assert_eq!((record.watermark(1), record.watermark(2)), (None, Some(&honest)));
    assert_eq!(record.proven_height(&cluster), honest.stored.height());
    assert!(record.has_replaced(1) && !record.has_replaced(2) && record.watermarks.len() < 10);
}

#[test]
fn a_candidate_on_a_restored_disk_does_not_erase_the_votes_of_its_namesake() {
    let ((_, voter), mut record) = (founded(), Record::default());
    record.note(2, voter.clone());
    record.note_in_force(2);
    let candidate = Watermark { identity: [2; 32], round: (0, 0), ..voter.clone() };
    (2..20).for_each(|number| record.note(number, candidate.clone()));
    assert_eq!(record.watermark(2), Some(&voter));
}

#[test]
fn the_next_warden_knows_what_the_last_one_was_told() {
    let (_dir, file, mut record) = site_with_witness("../witness", "127.0.0.1");
    let first = Witness::start(Some(file.clone()));
    record.note_in_force(1);
    first.with(|record| record.note_in_force(1));
    wait_until(|| file.recall() == record);
    assert_eq!((record_of(&Witness::start(Some(file))), first.problem()), (record, None));
}

#[test]
fn a_witness_that_a_snapshot_would_restore_confirms_no_disk() {
    let places = [
        ("127.0.0.1", "data", "127.0.0.1", "own folder"),
        ("127.0.0.1", "../witness", "192.0.2.1", "own file systems"),
        // Bug 2115. It has replaced a site of a cluster that was founded on loopback.
        ("192.0.2.1", "../witness", "127.0.0.1", "own file systems"),
    ];
    for (listen, place, host, objection) in places {
        let (_dir, file, record) = site_listening_at(listen, place, host);
        assert!(file.check().unwrap_err().to_string().contains(objection));
        let witness = Witness::start(Some(file));
        assert_eq!(record_of(&witness), record.without_confirmations());
        wait_until(|| witness.problem().is_some_and(|it| it.text.contains(objection)));
    }
}

#[test]
fn a_witness_that_takes_no_writes_confirms_no_disk() {
    let (_dir, file, record) = site_with_witness("../witness", "127.0.0.1");
    fs::write(file.path(), in_short_format(&record)).unwrap();
    // Unlike a mode, this stops root too.
    fs::create_dir(file.path().with_added_extension("new")).unwrap();
    let witness = Witness::start(Some(file));
    assert_eq!(record_of(&witness), record.without_confirmations());
    wait_until(|| witness.problem().is_some());
}

/// Bug 1020. A torn write must not leave a site without its vote, so it must not empty the witness.
#[test]
fn a_witness_with_a_damaged_slot_keeps_the_other_and_confirms_no_disk() {
    let (_dir, file, older) = site_with_witness("../witness", "127.0.0.1");
    let newer = with_vote(&older, 10, 1);
    [&older, &newer].iter().for_each(|it| file.write(it).unwrap());
    let whole = fs::read(file.path()).unwrap();
    for (start, left) in [(0, &newer), (slots::SLOT_BYTES, &older)] {
        let length = whole[start..][..slots::SLOT_BYTES].iter().rposition(|it| *it != 0).unwrap();
        for at in start..=start + length {
            let mut flipped = whole.clone();
            flipped[at] ^= 0x80;
            let cut = Some(&whole[..at]).filter(|_| start > 0);
            for bytes in cut.into_iter().chain([&flipped[..]]) {
                fs::write(file.path(), bytes).unwrap();
                assert_eq!(file.recall(), left.clone().without_confirmations());
            }
        }
    }
    for unreadable in [&[0xff; 2 * slots::SLOT_BYTES][..], &[]] {
        fs::write(file.path(), unreadable).unwrap();
        assert_eq!(file.recall(), Record::default());
    }
}

#[test]
fn two_files_of_release_0_2_0_become_one_that_has_all_of_both() {
    let (dir, file, record) = site_with_witness("../witness", "127.0.0.1");
    let (earlier, later) = (with_vote(&record, 10, 5), with_vote(&record, 11, 0));
    let second = old_files::second_file(file.path());
    let cases = [
        (&earlier, &earlier, earlier.clone()),
        // It was killed between its two writes.
        (&later, &earlier, later.clone()),
        (&record, &earlier, earlier.clone().without_confirmations()),
    ];
    for (first, slots, expected) in cases {
        write_two_files(&file, first, slots);
        let left_over = fs::read(&second).unwrap();
        for _ in 0..2 {
            assert_eq!(file.recall(), expected);
            let witness = Witness::start(Some(file.clone()));
            assert_eq!((record_of(&witness), file.recall()), (expected.clone(), expected.clone()));
            witness.end();
            assert_eq!(fs::read_dir(dir.path().join("witness")).unwrap().count(), 1);
            // As if the conversion had been killed before it removed the second file.
            fs::write(&second, &left_over).unwrap();
        }
    }
}

#[test]
fn one_of_those_two_files_is_a_record_if_the_other_is_missing_or_torn() {
    let (_dir, file, record) = site_with_witness("../witness", "127.0.0.1");
    let second = old_files::second_file(file.path());
    let (whole, doubtful) = (record.clone(), record.clone().without_confirmations());
    for (path, if_missing) in [(file.path(), &doubtful), (&second, &whole)] {
        write_two_files(&file, &record, &record);
        fs::write(path, "torn").unwrap();
        assert_eq!(file.recall(), doubtful);
        fs::remove_file(path).unwrap();
        assert_eq!(file.recall(), *if_missing);
    }
}

#[test]
fn nothing_but_its_own_report_makes_an_incarnation_known_to_an_empty_witness() {
    let ((_, watermark), mut record) = (founded(), Record::default());
    record.hear(4, Some(watermark));
    record.note_handover(3);
    assert!(record.knows(4) && !record.knows(3));
    record.note_handover(4);
    assert!(record.has_replaced(3));

    let mut record = Record::default();
    record.hear(2, None);
    assert_eq!(record, Record::default());
    record.hear(1, None);
    assert!(record.knows(1));
}

#[test]
fn a_witness_that_hangs_holds_nothing_up_and_is_heard_when_it_answers() {
    let (dir, file, record) = site_with_witness("../witness", "127.0.0.1");
    let [aside, pipe] = ["aside", "pipe"].map(|name| dir.path().join(name));
    fs::rename(file.path(), &aside).unwrap();
    nix::unistd::mkfifo(&pipe, nix::sys::stat::Mode::S_IRWXU).unwrap();
    fs::hard_link(&pipe, file.path()).unwrap();
    let silent_writer = fs::File::options().read(true).write(true).open(pipe).unwrap();
    let witness = Witness::start(Some(file.clone()));
    assert!(file.check().unwrap_err().to_string().contains("does not respond"));
    let restored = Watermark { round: (0, 3), ..record.watermark(1).unwrap().clone() };
    witness.with(|record| record.note(1, restored));

    fs::rename(aside, file.path()).unwrap();
    drop(silent_writer);
    wait_until(|| witness.take_news());
    assert_eq!(record_of(&witness), record.without_confirmations());
}

#[test]
fn a_replica_that_was_not_checked_against_a_late_witness_does_not_overwrite_it() {
    let (dir, file, record) = site_with_witness("../witness", "127.0.0.1");
    let [volume, aside] = ["witness", "aside"].map(|name| dir.path().join(name));
    fs::rename(&volume, &aside).unwrap();
    let witness = Witness::start(Some(file));
    let (hear, _) = witness.listener(1);
    fs::rename(aside, volume).unwrap();
    wait_until(|| witness.take_news());
    hear(0, report_of(&record, (0, 3)));
    assert_eq!(record_of(&witness), record.clone().without_confirmations());
    witness.listener(1).0(0, report_of(&record, (0, 10)));
    assert_eq!(record_of(&witness).watermark(1).unwrap().round, (0, 10));
}

#[test]
fn a_folder_from_before_a_step_of_a_rescue_is_refused() {
    let (dir, file, _) = site_with_witness("../witness", "127.0.0.1");
    let folder = Folder::new(dir.path().join("site"));
    let count = folder.warden_dir().join("rescue-steps");
    file.note_rescue_step(&folder).unwrap();
    let snapshot = fs::read(&count).unwrap();
    file.note_rescue_step(&folder).unwrap();
    file.check_rescue_steps(&folder).unwrap();
    fs::write(count, snapshot).unwrap();
    assert!(file.check_rescue_steps(&folder).unwrap_err().to_string().contains("an old copy"));
}

/// Bug H40.
#[test]
fn only_a_folder_from_before_the_withdrawal_may_take_the_steps_over() {
    let (dir, file, _) = site_with_witness("../witness", "127.0.0.1");
    let folder = Folder::new(dir.path().join("site"));
    let count = folder.warden_dir().join("rescue-steps");
    assert!(!file.lacks_withdrawal(&folder).unwrap());
    (0..2).for_each(|_| file.note_rescue_step(&folder).unwrap());
    fs::write(&count, "1\n").unwrap();
    assert!(!file.lacks_withdrawal(&folder).unwrap());
    fs::remove_file(count).unwrap();
    assert!(file.lacks_withdrawal(&folder).unwrap());
    file.take_over_rescue_steps(&folder).unwrap();
    file.check_rescue_steps(&folder).unwrap();
}

#[test]
fn each_vote_is_written_at_once_and_sent_only_then_also_to_a_file_of_the_first_release() {
    let (_dir, file, record) = site_with_witness("../witness", "127.0.0.1");
    fs::write(file.path(), in_short_format(&record)).unwrap();
    let witness = Witness::with_file(file.clone(), Duration::from_secs(3_600));
    assert_eq!(record_of(&witness), record);
    let (vote, orders) = voter(&witness, &file);
    for number in 1..=3 {
        vote(number);
        let order = orders.recv_timeout(Duration::from_secs(60));
        assert_eq!(order, Ok((Order::SendVote(number), number)));
    }
}

/// Bug 402. The volume would come back with a file that vouches for a snapshot without the vote.
#[test]
fn a_vote_waits_for_as_long_as_the_volume_is_away() {
    let (dir, file, _) = site_with_witness("../witness", "127.0.0.1");
    let witness = Witness::start(Some(file.clone()));
    let (vote, orders) = voter(&witness, &file);
    let [volume, aside] = ["witness", "aside"].map(|name| dir.path().join(name));
    fs::rename(&volume, &aside).unwrap();
    vote(1);
    (0..3).for_each(|_| wait_for_attempt(&witness));
    assert!(witness.problem().is_some() && orders.try_recv().is_err());
    fs::rename(aside, volume).unwrap();
    assert_eq!(orders.recv_timeout(Duration::from_secs(60)), Ok((Order::SendVote(1), 1)));
    assert!(!witness.take_news());
}

#[test]
fn an_incarnation_that_is_heard_while_the_volume_is_away_is_yet_to_be_written() {
    let (dir, file, record) = site_with_witness("../witness", "127.0.0.1");
    let witness = Witness::start(Some(file));
    let [volume, aside] = ["witness", "aside"].map(|name| dir.path().join(name));
    fs::rename(&volume, &aside).unwrap();
    wait_for_attempt(&witness);
    witness.listener(2).0(1, report_of(&record, (0, 0)));
    wait_for_attempt(&witness);
    assert!(record_of(&witness).knows(2));
    assert_eq!([1, 2].map(|it| witness.has_yet_to_write(it)), [false, true]);
    fs::rename(aside, volume).unwrap();
    wait_until(|| !witness.has_yet_to_write(2));
}

/// Bug 784. The file has two more votes of the same view than the warden remembers.
#[test]
fn a_machine_that_is_restored_with_its_memory_sends_no_vote() {
    let (_dir, file, mut later) = site_with_witness("../witness", "127.0.0.1");
    let witness = Witness::start(Some(file.clone()));
    let (vote, orders) = voter(&witness, &file);
    later.watermarks.get_mut(&1).unwrap().last_vote.records = 2;
    file.write(&later).unwrap();
    vote(1);
    (0..3).for_each(|_| wait_for_attempt(&witness));
    assert!(witness.take_news() && orders.try_recv().is_err());
    assert_eq!(file.recall(), later.without_confirmations());
}

/// Its replica has flushed another vote, in the place of the one that the restore has lost.
#[test]
fn nor_one_that_brings_its_journal_as_far_again() {
    let (_dir, file, record) = site_with_witness("../witness", "127.0.0.1");
    let witness = Witness::with_file(file.clone(), Duration::from_secs(3_600));
    let (vote, orders) = voter(&witness, &file);
    vote(1);
    assert_eq!(orders.recv().unwrap(), (Order::SendVote(1), 1));
    let lost = with_vote(&record, record.watermark(1).unwrap().round.1, 2);
    file.write(&lost).unwrap();
    vote(2);
    wait_until(|| {
        witness.state().writer.iter().for_each(|it| it.thread().unpark());
        witness.state().has_news || orders.try_recv().is_ok()
    });
    assert!(witness.take_news(), "it has sent a second vote");
    let Watermark { round, last_vote, .. } = lost.watermark(1).unwrap();
    assert!(record_of(&witness).watermark(1).unwrap().has_votes_beyond(0, *round, *last_vote));
}

/// A restored kernel remembers which blocks the file had.
#[test]
fn the_slots_are_overwritten_in_place_and_a_torn_write_leaves_the_vote_before() {
    let (_dir, file, mut record) = site_with_witness("../witness", "127.0.0.1");
    let path = file.path().to_owned();
    let first = fs::File::open(&path).unwrap();
    for records in 1..=3 {
        let (before, old_bytes) = (record.clone(), fs::read(&path).unwrap());
        record = with_vote(&record, 9, records);
        file.write(&record).unwrap();
        assert_eq!(first.metadata().unwrap().nlink(), 1, "it was replaced");
        let mut torn = fs::read(&path).unwrap();
        let last = (0..torn.len()).rfind(|at| torn[*at] != old_bytes[*at]).unwrap();
        torn[last] = old_bytes[last];
        fs::write(&path, torn).unwrap();
        assert_eq!(file.recall(), before.without_confirmations());
        file.write(&record).unwrap();
        assert_eq!(file.recall(), record);
    }
}
