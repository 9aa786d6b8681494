//! What a site reports about its own troubles. Programs decide by the codes, and people read the text.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Something at one site that its administrator should look at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Problem {
    /// Its code.
    pub kind: ProblemKind,
    /// One sentence that says what failed and names the file, if there is one.
    pub text: String,
}

/// The code of a [`Problem`], which is also the label of its metric.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum ProblemKind {
    /// The site runs on its last good settings, because the new ones do not work.
    SettingsRejected,
    /// The site runs its last good executable, because the new one does not work.
    ReleaseRejected,
    /// A file failed its checksum, or could not be read.
    DamagedFile,
    /// A write failed for lack of space.
    DiskFull,
    /// The replica should have been replaced by now.
    RecoveryOverdue,
    /// Another machine now stands for the site, or this one's order to take over was cancelled.
    Replaced,
    /// The replica had no unused keys on the log, so one pair has served several resharings.
    KeysReused,
    /// The log has taken a ticket under the site's key that its warden did not sign.
    ForeignTicket,
    /// The replica has stored no new version for some time, though even an idle zone has them.
    Stalled,
    /// The site's incarnation has lost its votes or its secrets. Only a quorum can admit a new one.
    Unfit,
    /// Too few sites can call a machine that is to replace another, at the address on its card.
    Unreachable,
    /// The PKCS#11 token that holds the site key does not sign, so no recovery can end.
    TokenUnavailable,
    /// The zone needs most of the memory that a replica may have. When it needs all, updates stop.
    ShortOfMemory,
    /// The log had an incarnation of the site that its disk does not know, as after a restore.
    UnknownTicket,
    /// The cluster has gone on to a level that the site's release does not know.
    UnknownLevel,
    /// The site's witness is missing, takes no writes, or lies where a snapshot would restore it.
    WitnessUnavailable,
    /// The site's votes wait for no witness on disk, and its administrator has not chosen that.
    NoWitness,
    /// The replica votes again though its disk has gone back, and has yet to be replaced.
    Rejoined,
    /// The cluster stays at an old level, because a delegation lies below another registered name.
    RaiseBarred,
    /// The site's witness lies on a volume where it cannot vouch for the disk, such as one in memory.
    WitnessUnfit,
    /// Each flush of the site's disk, or of its witness, takes a tenth of a second or more.
    SlowDisk,
    /// The site cannot add to its archive of changes, or that lacks some of the last day's.
    ArchiveIncomplete,
    /// A code that this release does not know.
    #[serde(other)]
    Other,
}

impl ProblemKind {
    /// Every code.
    pub const ALL: &[Self] = &[
        Self::SettingsRejected,
        Self::ReleaseRejected,
        Self::DamagedFile,
        Self::DiskFull,
        Self::RecoveryOverdue,
        Self::Replaced,
        Self::KeysReused,
        Self::ForeignTicket,
        Self::Stalled,
        Self::Unfit,
        Self::Unreachable,
        Self::TokenUnavailable,
        Self::ShortOfMemory,
        Self::UnknownTicket,
        Self::UnknownLevel,
        Self::WitnessUnavailable,
        Self::NoWitness,
        Self::Rejoined,
        Self::RaiseBarred,
        Self::WitnessUnfit,
        Self::SlowDisk,
        Self::ArchiveIncomplete,
        Self::Other,
    ];
}

/// Why a replica takes no part in consensus at the moment. Such a site counts as a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CannotVote {
    /// It is still checking its disk, or fetching what it missed.
    CatchingUp,
    /// The roster names another incarnation of its site.
    NotInRoster,
    /// Its disk is full or failing. It answers marked until the disk takes writes again.
    DiskFailing,
    /// Its warden cannot use the site's folders, as when a volume is not mounted.
    FoldersAway,
    /// Its disk has lost versions that it had stored, and no peer has supplied them yet.
    LostVersions,
    /// More than f sites have shown seals of another history than the one on its disk.
    Forked,
    /// Its wall clock is more than 10 s from the log's date.
    WrongDate,
    /// Its wall clock is more than a day after the log, which has stopped.
    DateUnconfirmed,
    /// Its wall clock is more than a day before the log, which has stopped.
    DateBehindLog,
    /// A vote waits for the site's witness, which fails or hangs, or for a warden that is paused.
    WitnessLate,
    /// Its disk has votes of which its witness has no record, so the disk may be an old copy.
    WitnessEmpty,
    /// The execution of a final block has failed, which is a bug.
    ExecutionFailed,
    /// A reason that this release does not know.
    #[serde(other)]
    Other,
}

impl CannotVote {
    /// Whether the replica's stages stand still, so that it neither catches up nor holds a lease.
    pub fn ends_leases(self) -> bool {
        matches!(self, Self::DiskFailing | Self::ExecutionFailed)
    }

    /// Whether the reason lies in the site's wall clock or in the log's date.
    pub fn is_about_date(self) -> bool {
        matches!(self, Self::WrongDate | Self::DateUnconfirmed | Self::DateBehindLog)
    }

    /// What the site's administrator should do, for its log and for `septet status`.
    pub fn advice(self) -> &'static str {
        match self {
            Self::CatchingUp => "it is catching up, so wait",
            Self::NotInRoster => "the log names another incarnation, so wait for the handover",
            Self::DiskFailing => "its disk takes no writes, so make room or repair it",
            Self::FoldersAway => "its folders are not in place, so do what its problem says",
            Self::LostVersions => {
                "its disk has lost saved versions, so start a site that has them, and restore no \
                 backup"
            }
            Self::Forked => {
                "it holds another history than its peers, so one side was rolled back. Keep its \
                 folder, which may hold the only copy of saved updates, and see \
                 docs/runbooks/rollback.md"
            }
            Self::WrongDate => "its clock is more than 10 s from the cluster's date, so check it",
            Self::DateUnconfirmed => {
                "its date is more than a day after the last seal. Check its clock. If that is \
                 right, and the sites were not restored from backups, start it once with `septet \
                 site run --confirm-date` (or `septet up --confirm-date`): see docs/runbooks/wrong-date.md"
            }
            Self::DateBehindLog => {
                "the log, or its own uptime, is more than a day ahead of its date. Check its clock. \
                 If that is right, operators must order `take-date-back`: see docs/runbooks/wrong-date.md"
            }
            Self::WitnessLate => {
                "its votes wait for its witness, so mount or repair that volume, and see that its \
                 warden runs: see docs/witness.md"
            }
            Self::WitnessEmpty => {
                "its witness has no record, so its disk may be an old copy. A recovery ends that by \
                 itself while enough other sites vote. Otherwise, and only if the site was not \
                 restored, run `septet site confirm-disk`: see docs/witness.md#an-empty-witness"
            }
            Self::ExecutionFailed => {
                "it cannot execute a block, which is a bug in Septet: report the panic in its \
                 site.log, and see docs/recovery.md#a-block-that-cannot-be-executed"
            }
            Self::Other => "read its site.log",
        }
    }
}

/// The code, as in JSON.
impl fmt::Display for ProblemKind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        Serialize::serialize(self, f)
    }
}

/// The code, as in JSON.
impl fmt::Display for CannotVote {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}
