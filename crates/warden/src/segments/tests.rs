//! A confined thread plays a replica, honest or not.

use super::*;
use septet_server::shared_file::LockedFile;
use std::os::fd::AsRawFd;

const BYTES: usize = *SEGMENT_BYTES.start() as usize;

struct Replica {
    channel: UnixStream,
    keeper: Keeper,
}

impl Replica {
    fn new(folder: &Folder, number: u64, sources: &[u64]) -> Self {
        fs::create_dir_all(folder.data_of(number)).unwrap();
        let (channel, wardens) = UnixStream::pair().unwrap();
        let keeper =
            Keeper::start(wardens, folder, number, (sources, false), std::process::id()).unwrap();
        Self { channel, keeper }
    }

    fn ask(&self, request: SegmentRequest, bytes: &[u8]) -> (SegmentReply, Option<File>) {
        (&self.channel).write_all(&[&borsh::to_vec(&request).unwrap(), bytes].concat()).unwrap();
        let mut start = [0];
        let file = shared_file::receive(&self.channel, &mut start).unwrap();
        let reply = borsh::BorshDeserialize::deserialize_reader(&mut start.chain(&self.channel));
        (reply.unwrap(), file)
    }

    fn write(&self, length: usize) -> Option<u64> {
        match self.ask(SegmentRequest::Write(length as u64), &vec![7; length]).0 {
            SegmentReply::Written(name) => Some(name),
            _ => None,
        }
    }

    fn open(&self, name: u64) -> Option<File> {
        self.ask(SegmentRequest::Open(name), &[]).1
    }
}

/// A broken lease would end this process.
#[test]
fn a_replica_can_neither_change_nor_take_away_what_its_successor_has_mapped() {
    let dir = tempfile::tempdir().unwrap();
    let folder = &Folder::new(dir.path());
    let (old, new) = (Replica::new(folder, 1, &[]), Replica::new(folder, 2, &[1]));
    let name = old.write(BYTES).unwrap();
    let (reply, file) = new.ask(SegmentRequest::Open(name), &[]);
    assert_eq!(reply, SegmentReply::Opened { is_leased: true });
    let mapped = LockedFile::map(&file.unwrap(), BYTES).unwrap();
    let attack = || {
        let gaps = crate::confine(folder, 1, &[], &[]).unwrap();
        let file = old.open(name).unwrap();
        let paths = [1, 2].map(|number| folder.segments_of(number).join(segment_file_name(name)));
        let paths = paths.into_iter().chain([format!("/proc/self/fd/{}", file.as_raw_fd()).into()]);
        for path in paths.filter(|_| crate::obstacle_to_segments(&gaps, 0).is_none()) {
            for flags in
                [OFlags::WRONLY, OFlags::RDWR, OFlags::ACCMODE, OFlags::RDONLY | OFlags::TRUNC]
            {
                assert!(rustix::fs::open(&path, flags, Mode::empty()).is_err(), "{flags:?}");
            }
            let own = folder.data_of(1).join("own");
            assert!(nix::unistd::truncate(&path, 0).is_err() && fs::remove_file(&path).is_err());
            assert!(fs::hard_link(&path, &own).is_err() && fs::rename(&path, &own).is_err());
        }
        assert!(file.set_len(0).is_err() && (&file).write(&[0]).is_err());
        assert_eq!(old.ask(SegmentRequest::Remove(name), &[]).0, SegmentReply::Removed);
        assert!(old.open(name).is_none(), "its successor is not among its sources");
    };
    thread::scope(|scope| scope.spawn(attack).join()).unwrap();
    assert!(mapped.as_ref() == [7; BYTES]);
    assert_eq!(new.ask(SegmentRequest::List, &[]).0, SegmentReply::Listed(vec![name]));
}

#[test]
fn a_write_of_the_wrong_size_or_one_that_stalls_leaves_no_segment_and_holds_nobody_up() {
    let dir = tempfile::tempdir().unwrap();
    let folder = &Folder::new(dir.path());
    let (old, new) = (Replica::new(folder, 1, &[]), Replica::new(folder, 1, &[]));
    assert!(
        old.write(BYTES - 1).is_none() && old.write(*SEGMENT_BYTES.end() as usize + 1).is_none()
    );
    let request = borsh::to_vec(&SegmentRequest::Write(2 * BYTES as u64)).unwrap();
    (&old.channel).write_all(&[request, vec![7; BYTES]].concat()).unwrap();
    let name = new.write(BYTES).unwrap();
    assert_eq!(new.ask(SegmentRequest::List, &[]).0, SegmentReply::Listed(vec![name]));
}

#[test]
fn links_go_only_with_a_data_folder_that_was_deleted_or_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let folder = &Folder::new(dir.path());
    for number in 1..=5 {
        Replica::new(folder, number, &[]).write(BYTES).unwrap();
    }
    fs::create_dir(folder.warden_dir()).unwrap();
    folder.set_incarnation(3).unwrap();
    // An administrator has moved that of the active one aside.
    [1, 3, 4].into_iter().for_each(|number| fs::remove_dir(folder.data_of(number)).unwrap());
    assert_eq!(set_aside(folder, 4).len(), 2);
    assert_eq!(Vec::from_iter((1..=5).filter(|number| size_bytes(folder, *number) > 0)), [2, 3, 5]);
}

#[test]
fn a_renamed_data_folder_finds_its_segments_when_it_is_put_back() {
    for (aside, is_replaced) in [("20270101", false), ("1.old", false), ("20270101", true)] {
        let dir = tempfile::tempdir().unwrap();
        let folder = &Folder::new(dir.path());
        fs::create_dir(folder.warden_dir()).unwrap();
        folder.set_incarnation(1).unwrap();
        let name = Replica::new(folder, 1, &[]).write(BYTES).unwrap();
        let (own, aside) = (folder.data_of(1), folder.data_dir().join(aside));
        fs::create_dir(own.join("images")).unwrap();
        fs::rename(&own, &aside).unwrap();
        if is_replaced {
            folder.set_incarnation(3).unwrap();
            set_aside(folder, 2).iter().for_each(|links| fs::remove_dir_all(links).unwrap());
        } else {
            let restored = Replica::new(folder, 1, &[]);
            let remove = |name| restored.ask(SegmentRequest::Remove(name), &[]).0;
            assert_eq!(remove(name), SegmentReply::Removed);
            let later = restored.write(BYTES).unwrap();
            assert_eq!(remove(later), SegmentReply::Removed);
            assert!(restored.open(later).is_none(), "later segments would fill the disk");
        }
        assert_eq!(size_bytes(folder, 1), 0);
        fs::rename(aside, own).unwrap();
        assert!(Replica::new(folder, 1, &[]).open(name).is_some(), "its segment is gone");
    }
}

#[test]
fn only_a_segment_that_goes_unasked_counts_as_lost() {
    let dir = tempfile::tempdir().unwrap();
    let folder = &Folder::new(dir.path());
    let replica = Replica::new(folder, 1, &[]);
    let [removed, deleted] = [(); 2].map(|()| replica.write(BYTES).unwrap());
    replica.ask(SegmentRequest::Remove(removed), &[]);
    assert!(replica.open(removed).is_none() && !replica.keeper.has_lost_a_segment());
    fs::remove_file(folder.segments_of(1).join(segment_file_name(deleted))).unwrap();
    assert!(replica.keeper.has_lost_a_segment());
}

/// Bug 643.
#[test]
fn a_folder_that_was_moved_out_of_data_finds_its_segments_when_it_is_put_back() {
    let dir = tempfile::tempdir().unwrap();
    let folder = &Folder::new(dir.path());
    let name = Replica::new(folder, 1, &[]).write(BYTES).unwrap();
    let (own, aside) = (folder.data_of(1), dir.path().join("aside"));
    fs::create_dir(own.join("images")).unwrap();
    fs::rename(&own, &aside).unwrap();
    let restored = Replica::new(folder, 1, &[]);
    assert!(restored.open(name).is_some());
    assert_eq!(restored.ask(SegmentRequest::Remove(name), &[]).0, SegmentReply::Removed);
    drop(restored);
    fs::rename(aside, own).unwrap();
    assert!(
        Replica::new(folder, 1, &[]).open(name).is_some(),
        "the moved folder has lost its segment"
    );
}

#[test]
fn no_segments_are_kept_for_a_copy_of_all_data_or_for_a_folder_that_the_warden_deletes() {
    let dir = tempfile::tempdir().unwrap();
    let folder = &Folder::new(dir.path());
    let name = Replica::new(folder, 1, &[]).write(BYTES).unwrap();
    let mut copy = std::process::Command::new("sh");
    copy.args(["-ec", "mv data old; cp -a old data"]).current_dir(dir.path());
    assert!(copy.status().unwrap().success());
    assert!(Replica::new(folder, 1, &[]).open(name).is_some());
    kept::link(folder).unwrap();
    kept::forget_owner(folder, 1);
    fs::remove_dir(folder.data_of(1)).unwrap();
    assert_eq!((set_aside(folder, 1).len(), kept::folders(folder).count()), (1, 0));
}
