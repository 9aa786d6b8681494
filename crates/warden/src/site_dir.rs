//! Where a site keeps what. Every path here stays the same across incarnations.

use crate::{
    files::{self, Lock},
    handout::checksum,
    machine::Folders,
    notes::{Note, Notes},
};
use anyhow::{Context, Result, ensure};
use nix::libc;
use rustix::fs::{XattrFlags, lgetxattr, lremovexattr, lsetxattr};
use septet_ledger::{Cluster, Genesis, Roster, RosterProof, SiteCard};
use septet_zone::ZoneKey;
use std::{
    collections::BTreeSet,
    fs,
    io::{ErrorKind, Read, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};
use tracing::warn;

/// Followed by a number, it names an empty file in the warden's folder.
const ACTIVE_MARK: &str = "active-";
/// Follows the record in zone.key, as a comment.
const CHECKSUM_COMMENT: &str = "; sha256 ";
/// A data folder's stamp names a cluster, a site, an incarnation and its identity, in that order.
const MAX_STAMP_BYTES: u64 = 256;
/// Extended attributes, which no replica can set. A data folder has the number under which it was
/// first run, and a folder of secrets the identity in its ticket, or nothing before it has one.
const NUMBER_ATTRIBUTE: &str = "user.septet.incarnation";
const TICKET_ATTRIBUTE: &str = "user.septet.ticket";
const SEAL_ATTRIBUTE: &str = "user.septet.seal";

/// The folder of one site. Clones share the [writes that are owed](crate::notes) to it.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf, Notes);

impl Folder {
    /// Names a folder, which need not exist yet.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into(), Notes::default())
    }

    /// Names a folder that must hold a site.
    pub fn open(path: impl Into<PathBuf>) -> Result<Self> {
        let folder = Self::new(path);
        ensure!(
            folder.holds_site(),
            "{} holds no site: check --dir, or make one with `septet site init`",
            folder.0.display()
        );
        Ok(folder)
    }

    /// Whether a site has been set up here.
    pub fn holds_site(&self) -> bool {
        self.config_file().exists() || self.last_good_file().exists()
    }

    /// The folder itself.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The settings that concern this machine alone.
    pub fn config_file(&self) -> PathBuf {
        self.0.join("site.toml")
    }

    pub(crate) fn notes(&self) -> &Notes {
        &self.1
    }

    /// The note with this name in the warden's folder.
    pub(crate) fn note(&self, name: &str) -> Note {
        self.1.at(self.warden_dir().join(name))
    }

    /// While this is present, the site trusts no clock, since one has missed a pause.
    pub(crate) fn missed_pause(&self) -> Note {
        self.1.at(self.0.join("missed-pause"))
    }

    /// What the site made public when it was set up.
    pub fn card_file(&self) -> PathBuf {
        self.0.join("card.json")
    }

    /// The public half of this machine's site key. Three files have it, and any of them may be lost.
    pub fn public_key(&self) -> Result<[u8; 32]> {
        let own = crate::SiteKey::load(self).map(|key| key.public());
        let good = crate::Handout::last_good(self).unwrap_or_default();
        let proven = good.and_then(|it| Some(it.card()?.site_key));
        let on_card = files::read_json::<SiteCard>(&self.card_file()).map(|it| it.site_key);
        match (own, proven) {
            (Ok(own), Some(proven)) if own == proven => Ok(own),
            (own, proven) => on_card.or_else(|error| proven.or(own.ok()).ok_or(error)),
        }
    }

    /// Present once the site has joined a cluster.
    pub fn genesis_file(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    /// What the warden and its replicas have logged.
    pub(crate) fn log_file(&self) -> PathBuf {
        self.0.join("site.log")
    }

    /// Names the process that answers queries. Absent while there is none.
    pub fn pid_file(&self) -> PathBuf {
        self.0.join("replica.pid")
    }

    /// Names the process of an incarnation that is not yet in force, during a recovery.
    pub(crate) fn candidate_pid_file(&self) -> PathBuf {
        self.0.join("candidate.pid")
    }

    /// A full disk must not keep a replica from running, so a failure is only logged.
    pub(crate) fn set_pid(&self, file: &Path, pid: u32) {
        files::write(file, format!("{pid}\n")).unwrap_or_else(|error| warn!("{error:#}"));
    }

    /// Removes the files that name a process which has ended, since its id is soon another's.
    pub(crate) fn remove_pid(&self, pid: u32) {
        for file in [self.pid_file(), self.candidate_pid_file()] {
            if files::read(&file).is_ok_and(|text| text.trim().parse() == Ok(pid)) {
                let _ = fs::remove_file(file);
            }
        }
    }

    pub(crate) fn remove_pid_files(&self) {
        let _ = [self.pid_file(), self.candidate_pid_file()].map(fs::remove_file);
    }

    /// The zone and the journals, in a folder for each incarnation.
    pub fn data_dir(&self) -> PathBuf {
        self.0.join("data")
    }

    /// The replica's keys and summands, in a folder for each incarnation.
    pub fn secrets_dir(&self) -> PathBuf {
        self.0.join("secrets")
    }

    pub(crate) fn data_of(&self, incarnation: u64) -> PathBuf {
        self.data_dir().join(incarnation.to_string())
    }

    /// The closed volumes of the chain of changes.
    pub fn archive_dir(&self) -> PathBuf {
        self.data_dir().join(septet_ledger::handover::ARCHIVE)
    }

    pub(crate) fn segments_dir(&self) -> PathBuf {
        self.data_dir().join(septet_ledger::handover::SEGMENTS)
    }

    pub(crate) fn segments_of(&self, incarnation: u64) -> PathBuf {
        self.segments_dir().join(incarnation.to_string())
    }

    pub(crate) fn secrets_of(&self, incarnation: u64) -> PathBuf {
        self.secrets_dir().join(incarnation.to_string())
    }

    /// The site key, the last good settings and the control socket. No replica needs any of it.
    pub fn warden_dir(&self) -> PathBuf {
        self.0.join("warden")
    }

    pub(crate) fn site_key_file(&self) -> PathBuf {
        self.warden_dir().join("site.key")
    }

    /// Holds the last [`crate::Handout`] with which a replica worked.
    pub(crate) fn last_good_file(&self) -> PathBuf {
        self.warden_dir().join("last-good-settings")
    }

    /// Holds a copy of the executable that those settings pin, if they pin one.
    pub(crate) fn last_good_binary_file(&self) -> PathBuf {
        self.warden_dir().join("last-good-executable")
    }

    /// The Unix time from which the schedule counts. If it is lost, the site's slot merely moves.
    pub(crate) fn first_seal_ms(&self) -> Option<u64> {
        self.first_seal().read().known().ok()??.trim().parse().ok()
    }

    pub(crate) fn first_seal(&self) -> Note {
        self.note("first-seal")
    }

    /// Present if the last roster that its warden was shown has another machine in this one's place.
    pub fn displaced(&self) -> Note {
        self.note("displaced")
    }

    /// Present once two seals have proven that this site may hold the only copy of a history.
    pub(crate) fn forked(&self) -> Note {
        self.note("forked")
    }

    /// Present if a warden has been shown such seals, and knew better while the site was up.
    pub(crate) fn fork_shown(&self) -> Note {
        self.note("fork-shown")
    }

    /// Where the volume of the site's witness was last seen.
    pub(crate) fn witness_seat(&self) -> Note {
        self.note("witness-volume")
    }

    /// While this is present, the founding incarnation does not vote beside a witness that does not know it.
    pub(crate) fn founder_witnessed(&self) -> Note {
        self.note("founder-witnessed")
    }

    /// Whether a folder of a forked history is still here, though a successor has taken over without it.
    pub fn keeps_lost_history(&self) -> bool {
        let oldest = self.data_numbers().unwrap_or_default().first().copied();
        self.forked().read().may_be_present()
            && oldest.zip(self.incarnation().ok()).is_some_and(|(old, new)| old < new)
    }

    /// Whether the warden cannot write and flush where the replicas keep their files. A lack of
    /// room does not count: a replica starts on a full disk, and may itself have filled it.
    pub(crate) fn is_unusable(&self) -> bool {
        let probe = |dir: PathBuf| {
            let mut options = fs::File::options();
            let mut file = options.write(true).custom_flags(libc::O_TMPFILE).open(&dir)?;
            file.write_all(&[0])?;
            file.sync_all().and_then(|()| fs::File::open(dir)?.sync_all())
        };
        let is_failure = |error: std::io::Error| {
            matches!(error.raw_os_error(), Some(libc::EIO | libc::EROFS | libc::EACCES))
        };
        [self.data_dir(), self.secrets_dir()]
            .into_iter()
            .any(|dir| probe(dir).is_err_and(is_failure))
    }

    /// Keeps any other warden, and any set-up command, out of this site.
    pub fn lock(&self) -> Result<Lock> {
        let if_taken = format!("{} is in use: stop its warden first", self.0.display());
        Lock::take(&self.warden_dir(), &if_taken)
    }

    /// The genesis of the cluster that this site has joined.
    pub fn genesis(&self) -> Result<Genesis> {
        let path = self.genesis_file();
        ensure!(
            files::exists(&path)?,
            "{} has not joined a cluster: run `septet site join` first",
            self.0.display()
        );
        let genesis = files::read_genesis(&path)?;
        genesis.check().with_context(|| format!("{} is not valid", path.display()))?;
        Ok(genesis)
    }

    /// The genesis with which a replica has worked here. It is kept apart from the last good
    /// settings, which an administrator may delete in order to force a change through.
    pub(crate) fn proven_genesis(&self) -> Result<Option<Genesis>> {
        let parse = |text: String| {
            let (_, line) = text.split_once('\n').filter(|(sum, line)| *sum == checksum(line))?;
            serde_json::from_str(line).ok()
        };
        Ok(self.founded_with().read().known()?.and_then(parse))
    }

    pub(crate) fn set_proven_genesis(&self, genesis: &Genesis) -> Result<()> {
        let line = serde_json::to_string(genesis)? + "\n";
        self.founded_with().try_write(&format!("{}\n{line}", checksum(&line)))
    }

    fn founded_with(&self) -> Note {
        self.note("founded-with")
    }

    /// Holds the zone's DNSKEY record, from when the site first learned it.
    pub fn zone_key_file(&self) -> PathBuf {
        self.0.join("zone.key")
    }

    /// The cluster that this site has joined, with the zone key pinned if the site knows it.
    pub fn cluster(&self) -> Result<Cluster> {
        let cluster = Cluster::new(self.genesis()?)?;
        self.zone_key()?.into_iter().for_each(|key| cluster.pin(key));
        Ok(cluster)
    }

    /// The cluster in which a replica of this site last worked, if genesis.json no longer holds it.
    pub fn displaced_cluster(&self) -> Option<Cluster> {
        let good = crate::Handout::last_good(self).ok()??;
        let is_displaced = !self.genesis().is_ok_and(|genesis| genesis == good.genesis);
        let zone_key = good.zone_key.or_else(|| Some(self.zone_key().ok()??.0));
        crate::Handout { zone_key, ..good }.cluster().ok().filter(|_| is_displaced)
    }

    /// The zone key, if the site knows it. A record that an operator wrote may lack the checksum.
    pub fn zone_key(&self) -> Result<Option<ZoneKey>> {
        let path = self.zone_key_file();
        let read = || {
            let text = files::read(&path)?;
            let (record, rest) = text.split_once('\n').unwrap_or((&text, ""));
            let sum = rest.trim();
            let is_sound =
                sum.is_empty() || sum.strip_prefix(CHECKSUM_COMMENT) == Some(&checksum(record));
            let key = ZoneKey::from_dnskey_text(record).ok().filter(|_| is_sound);
            key.with_context(|| format!("{} is damaged", path.display()))
        };
        files::exists(&path)?.then(read).transpose()
    }

    pub(crate) fn set_zone_key(&self, cluster: &Cluster, key: ZoneKey) -> Result<()> {
        let record = key.dnskey_text(&cluster.origin);
        let text = format!("{record}\n{CHECKSUM_COMMENT}{}\n", checksum(&record));
        files::write(&self.zone_key_file(), text)
    }

    /// Whether the site has left its cluster for good. No replica may run here again.
    pub fn has_withdrawn(&self) -> Result<bool> {
        files::exists(&self.withdrawn_file())
    }

    /// Records, durably, that it has.
    pub fn withdraw(&self) -> Result<()> {
        let warning = "This site has testified in a rescue. If it voted again, saved updates could be lost.\n";
        files::write(&self.withdrawn_file(), warning)
    }

    /// Where a re-founded site keeps the addresses of the cluster before it.
    pub fn predecessors_file(&self) -> PathBuf {
        self.0.join("predecessors.json")
    }

    /// What that file holds. A site runs without it.
    pub fn predecessors(&self) -> Option<septet_ledger::rescue::Predecessors> {
        files::read_json(&self.predecessors_file()).ok()
    }

    fn withdrawn_file(&self) -> PathBuf {
        self.warden_dir().join("withdrawn")
    }

    /// Holds the newest sealed roster in which a site has moved, if there is one.
    fn roster_file(&self) -> PathBuf {
        self.0.join("roster.sealed")
    }

    /// The roster in that file, and its height.
    pub fn roster(&self, cluster: &Cluster) -> Result<Option<(Roster, u64)>> {
        let path = self.roster_file();
        let read = || {
            let bytes = hex::decode(files::read(&path)?.trim()).unwrap_or_default();
            let verified =
                |proof: RosterProof| Some((proof.verify(cluster)?.clone(), proof.height()));
            borsh::from_slice(&bytes).ok().and_then(verified).with_context(|| {
                format!("{} is damaged: run `septet site replace` again", path.display())
            })
        };
        files::exists(&path)?.then(read).transpose()
    }

    /// Stores a verified roster, and pins the zone key that sealed it unless one is pinned.
    pub fn set_roster(&self, cluster: &Cluster, proof: &RosterProof) -> Result<()> {
        if !files::exists(&self.zone_key_file())? {
            self.set_zone_key(cluster, proof.summary.charter.key)?;
        }
        files::write(&self.roster_file(), hex::encode(borsh::to_vec(proof)?) + "\n")
    }

    /// The cards that take the place of those in `genesis`: the stored roster's, and this machine's
    /// own if that roster has it pending.
    pub fn replaced(&self, genesis: &Genesis) -> Result<Vec<SiteCard>> {
        let Some((Roster { mut sites, pending, .. }, _)) =
            self.roster(&Cluster::new(genesis.clone())?)?
        else {
            return Ok(Vec::new());
        };
        if let Some(pending) = pending
            && match files::read_json::<SiteCard>(&self.card_file()) {
                Ok(own) => own == pending.card,
                Err(_) => self.public_key().is_ok_and(|own| own == pending.card.site_key),
            }
        {
            let index = usize::from(pending.card.id) - 1;
            sites[index] = pending.card;
        }
        Ok(sites)
    }

    /// The incarnation that the warden last saw take over.
    pub fn incarnation(&self) -> Result<u64> {
        let marked = numbers(&self.warden_dir(), ACTIVE_MARK)?.last().copied();
        marked.with_context(|| format!("{} names no incarnation", self.warden_dir().display()))
    }

    /// Marks `incarnation` as the active one. The mark is a file's name, and the highest counts, so
    /// a backup that is unpacked over the folder cannot take it back.
    pub fn set_incarnation(&self, incarnation: u64) -> Result<()> {
        let mark = |number| self.warden_dir().join(format!("{ACTIVE_MARK}{number}"));
        files::write(&mark(incarnation), "")?;
        for other in numbers(&self.warden_dir(), ACTIVE_MARK)? {
            if other != incarnation {
                let _harmless = fs::remove_file(mark(other));
            }
        }
        // For people and scripts. The warden never reads it.
        files::write(&self.warden_dir().join("incarnation"), format!("{incarnation}\n"))
    }

    /// All that the warden's state machine starts from.
    pub(crate) fn incarnations(&self) -> Result<Folders> {
        let mut secrets = numbers(&self.secrets_dir(), "")?;
        secrets.retain(|number| !self.is_stray(*number));
        Ok(Folders::new(secrets, self.data_numbers()?, self.incarnation().ok()))
    }

    /// The incarnations that have either folder, as far as those can be listed.
    pub(crate) fn numbers(&self) -> BTreeSet<u64> {
        let list = |dir: &PathBuf| numbers(dir, "").unwrap_or_default();
        [self.secrets_dir(), self.data_dir()].iter().flat_map(list).collect()
    }

    /// The incarnations that have a data folder.
    pub(crate) fn data_numbers(&self) -> Result<BTreeSet<u64>> {
        let mut found = numbers(&self.data_dir(), "")?;
        found.retain(|number| !self.is_stray(*number));
        Ok(found)
    }

    /// Those of the folders that only have the name of an incarnation's, such as a dated backup.
    pub fn stray_numbers(&self) -> Vec<u64> {
        self.numbers().into_iter().filter(|number| self.is_stray(*number)).collect()
    }

    /// A warning for each such folder.
    pub(crate) fn strays(&self) -> Vec<String> {
        let folders = self.stray_numbers().into_iter().flat_map(|number| {
            [
                (self.data_of(number), "move it elsewhere"),
                (self.secrets_of(number), "no recovery erases its share, so do that yourself"),
            ]
        });
        let warning = |(dir, advice): (PathBuf, _)| {
            dir.exists().then(|| format!("{} is no incarnation's: {advice}", dir.display()))
        };
        let kept = crate::segments::kept::folders(self).map(|links| {
            (
                links,
                "it has the segments of a renamed or moved folder, so keep or delete it with that",
            )
        });
        folders.chain(kept).filter_map(warning).collect()
    }

    /// Notes that this data folder is an incarnation's, whatever its replica makes of its stamp.
    pub(crate) fn claim(&self, number: u64) {
        let (dir, value) = (self.data_of(number), number.to_be_bytes());
        let _unsupported = lsetxattr(dir, NUMBER_ATTRIBUTE, &value, XattrFlags::CREATE);
    }

    /// Keeps a copy of a `seal` that this data folder has stored, where its replica cannot change it.
    pub(crate) fn note_seal(&self, number: u64, seal: &[u8]) {
        let _unsupported =
            lsetxattr(self.data_of(number), SEAL_ATTRIBUTE, seal, XattrFlags::empty());
    }

    /// The last such copy.
    pub(crate) fn noted_seal(&self, number: u64) -> Option<Vec<u8>> {
        attribute(&self.data_of(number), SEAL_ATTRIBUTE)
    }

    /// Notes for a later warden the `identity` in an incarnation's ticket, which is empty if it has none.
    pub(crate) fn note_ticket(&self, number: u64, identity: &[u8]) {
        let dir = self.secrets_of(number);
        if lsetxattr(&dir, TICKET_ATTRIBUTE, identity, XattrFlags::empty()).is_err() {
            let _unsupported = lremovexattr(&dir, TICKET_ATTRIBUTE);
        }
        let _failing = fs::File::open(dir).and_then(|dir| dir.sync_all());
    }

    /// What [`Self::note_ticket`] has noted, if the file system has kept it.
    pub(crate) fn noted_ticket(&self, number: u64) -> Option<Vec<u8>> {
        attribute(&self.secrets_of(number), TICKET_ATTRIBUTE)
    }

    /// Whether the folders with this number are no incarnation's.
    ///
    /// Folders that were moved aside before a restore may hold the only copy of saved updates. But a
    /// replica can forge its stamp to keep its files from being deleted. So the stamp never counts
    /// for the active number, nor for a folder that a warden has claimed under the name that it has.
    pub(crate) fn is_stray(&self, number: u64) -> bool {
        let stamp = || {
            let (mut options, mut text) = (fs::File::options(), String::new());
            options.read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
            let file = options.open(self.data_of(number).join("stamp")).ok()?;
            file.take(MAX_STAMP_BYTES).read_to_string(&mut text).ok()?;
            text.split(' ').nth(2)?.parse::<u64>().ok()
        };
        let Ok(active) = self.incarnation() else { return false };
        // A deletion that was interrupted leaves a lower number without a stamp.
        let is_bare = || number > active && !self.secrets_of(number).exists();
        let claimed = attribute(&self.data_of(number), NUMBER_ATTRIBUTE);
        let is_claimed = claimed.is_some_and(|it| it == number.to_be_bytes());
        number != active && !is_claimed && stamp().map_or_else(is_bare, |own| own != number)
    }
}

pub(crate) fn attribute(dir: &Path, name: &str) -> Option<Vec<u8>> {
    let mut value = [0; 4 << 10];
    let length = lgetxattr(dir, name, &mut value[..]).ok()?;
    Some(value[..length].into())
}

/// The numbers that follow `prefix` in the names in `dir`.
fn numbers(dir: &Path, prefix: &str) -> Result<BTreeSet<u64>> {
    let number = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        let number: u64 = name.strip_prefix(prefix)?.parse().ok()?;
        // Far more than any count, and such that no sum with it overflows.
        (name == format!("{prefix}{number}") && number < u64::MAX / 2).then_some(number)
    };
    let listed = match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries.and_then(Iterator::collect),
    };
    let entries: Vec<_> = listed.with_context(|| format!("cannot list {}", dir.display()))?;
    Ok(entries.into_iter().filter_map(number).collect())
}
