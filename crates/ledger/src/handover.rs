//! What a warden and its replica say to each other: one line of JSON each, on the replica's
//! standard input and output (DESIGN.md, section 6).

use crate::{
    Candidacy, Charter, Cluster, Level, Member, PausesProof, Problem, Roster, RosterProof,
    SealedPauses, Settings, Tenure, Version,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{ops::RangeInclusive, time::Duration};

/// An incarnation whose data folder has a folder of this name is known to have lost votes.
pub const LOST_VOTES: &str = "lost-votes";

/// In a data folder. One of them begins with the [`StoredSeal`] of the newest version there.
pub const SEAL_FILES: [&str; 2] = ["seal-0", "seal-1"];

/// In `data`. It has a folder for each incarnation, with its links to the segments of a large zone.
pub const SEGMENTS: &str = "segments";
/// A smaller zone is copied in a fraction of a second, and gets no segments.
pub const MIN_SEGMENTED_BYTES: u64 = 64 << 20;
/// The sizes that a segment's file may have.
pub const SEGMENT_BYTES: RangeInclusive<u64> = 256 << 10..=32 << 20;
/// The most that one incarnation may have. It is half of the mappings that Linux allows a process.
pub const MAX_SEGMENTS: usize = 1 << 15;

/// The name of a segment's file.
pub fn segment_file_name(name: u64) -> String {
    format!("{name:016x}")
}

/// From a replica, on a socket that serves only for segments. Each gets one [`SegmentReply`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum SegmentRequest {
    /// Make and flush a segment of so many bytes, which follow.
    Write(u64),
    /// Pass this one, open for reading. If only a source has it, link it first.
    Open(u64),
    /// Flush the incarnation's links, and name them.
    List,
    /// Remove the incarnation's link to this one.
    Remove(u64),
}

/// From the warden.
#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum SegmentReply {
    /// The name of the new segment.
    Written(u64),
    /// The file comes with this.
    Opened {
        /// The kernel ends the replica before it lets anyone change the file.
        is_leased: bool,
    },
    /// The names of the incarnation's links.
    Listed(Vec<u64>),
    /// The link is gone.
    Removed,
    /// The system's code for the error.
    Failed(i32),
}

/// The number and the [id](crate::chain::Volume::name) of a volume.
pub type VolumeName = (u64, [u8; 8]);

/// In `data`. It has the closed volumes of the chain of changes.
pub const ARCHIVE: &str = "archive";

/// The name of a volume's file there.
pub fn file_of_volume((number, id): VolumeName) -> String {
    format!("{number:08}-{:016x}", u64::from_be_bytes(id))
}

/// The other way round.
pub fn volume_of_file(file: &str) -> Option<VolumeName> {
    let (number, id) = file.split_once('-')?;
    let name = (number.parse().ok()?, u64::from_str_radix(id, 16).ok()?.to_be_bytes());
    (file_of_volume(name) == file).then_some(name)
}

/// From a replica, on a socket that serves only for the archive of changes. Each gets the system's code for
/// its error in four bytes, or zero.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum ArchiveRequest {
    /// Keep this volume, unless it is there already. So many bytes follow.
    Add(VolumeName, u64),
    /// Pass this one, open for reading.
    Open(VolumeName),
    /// As `Add`, for a volume that was closed at this Unix time. Only older ones make room for it.
    /// It replaces a file of that name, which the replica has found damaged.
    Fill(VolumeName, u64, u32),
}

/// Shows a warden which history a replica has stored, and up to which height.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct StoredSeal {
    charter: Charter,
    /// The seal, with the pauses that it covers.
    pub proof: PausesProof,
}

impl StoredSeal {
    /// That of `version`.
    pub fn of(version: &Version) -> Option<Self> {
        Some(Self { charter: version.summary().charter, proof: PausesProof::of(version)? })
    }

    /// The one with which `bytes` begin.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        BorshDeserialize::deserialize(&mut bytes).ok()
    }

    /// The level of its version, if it is genuine.
    pub fn level(self, cluster: &Cluster) -> Option<Level> {
        let level = self.proof.progress()?.level;
        self.verify(cluster).map(|_| level)
    }

    /// Whether it says that the first signing is over. It need not be genuine.
    pub fn claims_whole_zone(&self) -> bool {
        self.proof.progress().is_some_and(|it| it.renewal.whole)
    }

    /// None unless it is genuine.
    pub fn verify(self, cluster: &Cluster) -> Option<SealedPauses> {
        self.proof.verify(&cluster.origin, &self.charter.verify(cluster)?)
    }
}

/// How long after [`Order::Serve`] the warden sends a replica queries, if it has not said that it
/// is [ready for them](Report::Serving).
pub const SERVING_LIMIT: Duration = Duration::from_secs(1);

/// How long after [`Order::Retire`] the warden kills a replica: 100 ms more than a query may wait.
pub fn retirement_limit(settings: &Settings) -> Duration {
    Duration::from_millis(280 + 2 * u64::from(settings.slack_ms)) + 8 * settings.delays.longest()
}

/// At a handover the warden waits at least so long, since a reply to `nsupdate` may wait for 1.05 s
/// (Rule 3.6). A replica gives its leases back within the [`retirement_limit`] all the same.
pub const LAST_REPLIES_LIMIT: Duration = Duration::from_millis(1_350);

/// From the warden.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Order {
    /// To an understudy: the last process has ended, and these arguments say what has changed since its start.
    Cue(Vec<String>),
    /// Get this ticket onto the log. It is the encoding of a [`crate::Notice`].
    Ticket(#[serde(with = "hex")] Vec<u8>),
    /// Answer on the site's sockets. Until then they are another's to read.
    Serve,
    /// No earlier run or incarnation of this site is running any more. To a scout: it may look again.
    Alone,
    /// How far its successor has come, if it has one: for its status.
    Recovery(Option<String>),
    /// What is wrong at the site, as far as the warden knows: for its status.
    Problems(Vec<Problem>),
    /// The site's administrator vouches that its disk was not restored.
    ConfirmDisk,
    /// The witness has the watermark of the [`Report::Vote`] with this number, and of all earlier ones.
    SendVote(u64),
    /// The site has withdrawn for a rescue, and will start no replica again.
    PledgeForGood,
    /// Show this to the site's mirrors.
    Warrant(crate::Warrant),
    /// The answer to a [`Report::Challenged`].
    Attestation(crate::Attestation),
    /// Whether it is about to be restarted or suspended. Meanwhile it shows scouts no vote.
    Notice(bool),
    /// A replica of the site has [missed a pause](Report::MissedPause).
    DistrustClock,
    /// Stop answering, give the leases back and end.
    Retire,
}

/// From a replica. The warden lets none of it put off a replacement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Report {
    /// It has read what its warden handed it. Its release knows the levels up to this one.
    Started(Level),
    /// No peer in reach has sealed the whole zone yet. Only a scout is believed.
    TooEarly,
    /// It has no version, and no peer in reach offers one.
    NoSource,
    /// It has this fraction of a version.
    Fetching(f64),
    /// The encoding of the [`crate::Charter`] of its stored version.
    Chartered(#[serde(with = "hex")] Vec<u8>),
    /// The encoding of a [`crate::RosterProof`] in which a site has moved to another machine, or is to.
    /// From a mirror: the latest that it has seen.
    Moved(#[serde(with = "hex")] Vec<u8>),
    /// The encoding of a [`crate::DelaysProof`]. The table sets the [`retirement_limit`].
    Delays(#[serde(with = "hex")] Vec<u8>),
    /// From a mirror: whether it has read all that its predecessor had, and fetches what it lacks to serve at all.
    FirstFetch(bool),
    /// From a mirror: whether it is sending the zone or its changes to a secondary.
    Transferring(bool),
    /// From a mirror: a query may wait there for this long.
    QueryWait(Duration),
    /// It has stored a sealed version of the whole zone, or as a scout has seen such a seal.
    Sealed,
    /// From an understudy: it has verified the version in its folder, and waits for [`Order::Cue`].
    Preloaded,
    /// It has a version from which it can answer queries.
    Loaded,
    /// It follows its peers closely, and wants a ticket for these keys. It asks again, with a later
    /// seal, whenever that ticket has become void.
    Ready(Candidacy),
    /// Its [`Standing`] in its stored version has changed. It shows its identity, and the encoding
    /// of that version's [`RosterProof`].
    Standing(#[serde(with = "hex")] [u8; 32], #[serde(with = "hex")] Vec<u8>),
    /// The log of that version has taken a ticket under the site's key for this other incarnation.
    /// With it comes the encoding of that version's [`crate::RosterProof`].
    Ticketed(Member, #[serde(with = "hex")] Vec<u8>),
    /// It could not bind its port for mirrors, and its sandbox lets it try no more.
    NoFeedPort,
    /// Its peers have shown it a pause that its way of ruling one out has missed.
    MissedPause,
    /// It has obeyed [`Order::Serve`].
    Serving,
    /// It answers for the site, but the log does not name the key that it proves to mirrors, so it wants
    /// a [`crate::Warrant`]. With it comes the encoding of its newest [`RosterProof`].
    Unnamed(#[serde(with = "hex")] [u8; 32], #[serde(with = "hex")] Vec<u8>),
    /// Its mirrors have sent challenges, so it wants a [`crate::Attestation`] of this subject. With it
    /// comes the encoding of its newest [`RosterProof`].
    Challenged(#[serde(with = "hex")] [u8; 32], #[serde(with = "hex")] Vec<u8>),
    /// It has stored a version that is as new as every block proposed before [`Order::Alone`].
    Established,
    /// It has read its vote journal, and has added to it.
    Voting,
    /// More than f peers hold another history than it does. The encoding of a [`crate::ForkProof`].
    Forked(#[serde(with = "hex")] Vec<u8>),
    /// Shows the history of its stored version: the encoding of a [`StoredSeal`].
    History(#[serde(with = "hex")] Vec<u8>),
    /// It has held a lease while its witness was waived, or had no record of it.
    Leased,
    /// How many votes of this process have begun to wait for [`Order::SendVote`], and how far its
    /// disk has come: the encoding of a [`crate::Watermark`], or nothing before its first version.
    Vote(u64, #[serde(with = "hex")] Vec<u8>),
    /// Its files are gone, or some of its votes. It stays, because its memory may hold the only copy
    /// of the zone, or no quorum is left without it.
    FilesLost,
    /// The disk has no room for it. One that has loaded a version waits for room, and then ends.
    NoRoom,
    /// Its disk takes no writes. It ends when that has passed, in order to be restarted.
    WaitsForDisk,
    /// Its disk does not let it go on as this incarnation. It ends, and says why.
    Unfit,
    /// From a scout: it has heard too few sites, and waits for [`Order::Alone`] to ask them again.
    Blind,
    /// From a scout: it has asked them again, and says whether it has heard enough of them now.
    Looked(bool),
    /// From a scout: a quorum of other sites have been sealing new versions for a while.
    LogMoves,
    /// From a scout: a quorum of other sites have shown new seals in the last seconds.
    VoteIsSpare,
    /// From a scout: more than f other sites have, but no quorum.
    VoteIsNeeded,
    /// From a scout: the log has long stood still, and enough other sites answer for a quorum with this one.
    VoteIsMissed,
    /// From a scout: it works, and has no other finding.
    VoteIsUndecided,
    /// From a scout: whether so many other replicas are away for their recoveries that this one must stay.
    Crowded(bool),
    /// From a scout: it hears too few sites, and this machine has had no port or memory for a call.
    Obstructed,
    /// From a scout: what a replica that has lost its votes could expect of a restart, if that is clear.
    MayRejoin(Option<bool>),
    /// From a scout: no site has sealed a new version for some seconds.
    LogStands,
    /// From a scout: more than f sites have signed that a version has at least so many bytes.
    StateBytes(u64),
}

/// What a roster says of one incarnation on one machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It names that very incarnation.
    InForce,
    /// It names other keys on that machine, under this number. A pending machine has none, and 0.
    Another(u64),
    /// It has another machine for the site, and this one is not pending either.
    Replaced,
}

impl Standing {
    /// That of the incarnation with this number and identity, on the machine with this `site_key`.
    pub fn of(roster: &Roster, site_key: &[u8; 32], (number, identity): (u64, [u8; 32])) -> Self {
        let card = roster.sites.iter().find(|card| card.site_key == *site_key);
        match card.map(|card| (card.member.incarnation, card.member.identity)) {
            Some(named) if named == (number, identity) => Self::InForce,
            None if roster.tenure(site_key) == Tenure::Absent => Self::Replaced,
            _ => Self::Another(roster.active_number(site_key)),
        }
    }

    /// As [`Self::of`], if `proof` encodes a roster that `cluster` has sealed. It may be an old one.
    pub fn proven(
        cluster: &Cluster,
        proof: &[u8],
        site_key: &[u8; 32],
        incarnation: (u64, [u8; 32]),
    ) -> Option<Self> {
        let proof: RosterProof = borsh::from_slice(proof).ok()?;
        Some(Self::of(proof.verify(cluster)?, site_key, incarnation))
    }
}
