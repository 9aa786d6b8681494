//! Where a site keeps what. Every path here stays the same across incarnations.

use crate::files::{self, Lock};
use anyhow::{Context, Result, ensure};
use septet_ledger::{Charter, Cluster, Genesis, Roster, RosterProof, SiteCard};
use septet_zone::ZoneKey;
use std::path::{Path, PathBuf};

/// The folder of one site.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// Names a folder, which need not exist yet.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// Names a folder that must hold a site.
    pub fn open(path: impl Into<PathBuf>) -> Result<Self> {
        let folder = Self::new(path);
        ensure!(
            folder.config_file().exists(),
            "{} holds no site: check --dir, or make one with `septet site init`",
            folder.0.display()
        );
        Ok(folder)
    }

    /// The folder itself.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The settings that concern this machine alone.
    pub fn config_file(&self) -> PathBuf {
        self.0.join("site.toml")
    }

    /// What the site made public when it was set up.
    pub fn card_file(&self) -> PathBuf {
        self.0.join("card.json")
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

    pub(crate) fn set_pid(&self, pid: u32) -> Result<()> {
        files::write(&self.pid_file(), format!("{pid}\n"))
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

    pub(crate) fn secrets_of(&self, incarnation: u64) -> PathBuf {
        self.secrets_dir().join(incarnation.to_string())
    }

    /// The site key, the incarnation number and the control socket. No replica needs any of it.
    pub fn warden_dir(&self) -> PathBuf {
        self.0.join("warden")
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
            path.exists(),
            "{} has not joined a cluster: run `septet site join` first",
            self.0.display()
        );
        let genesis = files::read_genesis(&path)?;
        genesis.check().with_context(|| format!("{} is not valid", path.display()))?;
        Ok(genesis)
    }

    /// Holds the zone's DNSKEY record, from when the site first learned it.
    pub fn zone_key_file(&self) -> PathBuf {
        self.0.join("zone.key")
    }

    /// The cluster that this site has joined, with the zone key pinned if the site knows it.
    pub fn cluster(&self) -> Result<Cluster> {
        let (cluster, path) = (Cluster::new(self.genesis()?)?, self.zone_key_file());
        if path.exists() {
            let key = ZoneKey::from_dnskey_text(&files::read(&path)?);
            cluster.pin(key.with_context(|| {
                format!("{} holds no DNSKEY record: copy it from another site", path.display())
            })?);
        }
        Ok(cluster)
    }

    /// Keeps the key of the first sound `charter` that a replica shows, for all later ones.
    pub(crate) fn pin_zone_key(&self, cluster: &Cluster, charter: &[u8]) -> Result<()> {
        if self.zone_key_file().exists() {
            return Ok(());
        }
        let charter: Charter = borsh::from_slice(charter).context("a malformed charter")?;
        let key = charter.verify(cluster).context("a replica has shown a forged charter")?;
        files::write(&self.zone_key_file(), key.dnskey_text(&cluster.origin) + "\n")
    }

    /// Whether the site has left its cluster for good. No replica may run here again.
    pub fn has_withdrawn(&self) -> bool {
        self.withdrawn_file().exists()
    }

    /// Records, durably, that it has.
    pub fn withdraw(&self) -> Result<()> {
        let warning = "This site has testified in a rescue. If it voted again, saved updates could be lost.\n";
        files::write(&self.withdrawn_file(), warning)
    }

    fn withdrawn_file(&self) -> PathBuf {
        self.warden_dir().join("withdrawn")
    }

    /// Holds the newest sealed roster that `septet site replace` has fetched, if any.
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
        path.exists().then(read).transpose()
    }

    /// Stores a verified roster, and pins the zone key that sealed it unless one is pinned.
    pub fn set_roster(&self, cluster: &Cluster, proof: &RosterProof) -> Result<()> {
        self.pin_zone_key(cluster, &borsh::to_vec(&proof.summary.charter)?)?;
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
            && files::read_json::<SiteCard>(&self.card_file()).is_ok_and(|own| own == pending.card)
        {
            let index = usize::from(pending.card.id) - 1;
            sites[index] = pending.card;
        }
        Ok(sites)
    }

    /// The number of the incarnation in force.
    pub fn incarnation(&self) -> Result<u64> {
        let path = self.incarnation_file();
        let number = files::read(&path)?.trim().parse();
        number.with_context(|| format!("{} does not hold a number", path.display()))
    }

    /// Records, durably, that `incarnation` is in force.
    pub fn set_incarnation(&self, incarnation: u64) -> Result<()> {
        files::write(&self.incarnation_file(), format!("{incarnation}\n"))
    }

    fn incarnation_file(&self) -> PathBuf {
        self.warden_dir().join("incarnation")
    }
}
