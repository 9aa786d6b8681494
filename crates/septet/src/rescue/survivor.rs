//! A site that has withdrawn, and what it keeps under `rescue/`.

use super::{
    bundle,
    completeness::{Caveats, Disk},
    safety,
    testimony::{TESTIMONY, Testimony},
};
use crate::process::{note, now_s};
use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{
    Cluster, SiteCard, Version,
    keys::Shares,
    operators::{Action, Mandate, Proposal},
    rescue::{Estate, Predecessors},
};
use septet_protocol::outage::LONG_ABSENCE;
use septet_replica::{process::superseded::Stored, remains};
use septet_warden::{Config, Folder, files};
use septet_zone::Seal;
use serde::{Deserialize, Serialize};
use std::{
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};
use tracing::warn;

pub const ESTATE: &str = "estate";
const VERSION: &str = "version";
const EARLIER_SITES: &str = "earlier-sites.json";
const CONFIRMED: &str = "confirmed";
const LOSS_ACCEPTED: &str = "loss-accepted";
const SUCCEEDED: &str = "succeeded";

/// What a server can read of an estate's file without loading it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct EstateHead {
    id: [u8; 32],
    /// Of its last block.
    digest: [u8; 32],
}

pub struct Survivor {
    pub folder: Folder,
    pub config: Config,
    pub cluster: Arc<Cluster>,
}

/// The last mandate for which this site has used its share.
#[derive(Default, Serialize, Deserialize)]
struct Used {
    step: u32,
    proposal: String,
    /// The sites of the new cluster, if it has dealt to one.
    dealt_to: Vec<SiteCard>,
    /// The last estate that it has signed, in this or an earlier step.
    signed: Option<Position>,
    /// The id of an estate that `rescue settle` has found to go on from that one.
    sequel: Option<String>,
    /// The sites of the clusters that it has dealt to before the last.
    #[serde(default)]
    given_up: Vec<SiteCard>,
    /// The serial of the estate that it has last dealt.
    #[serde(default)]
    dealt_serial: Option<u32>,
    /// The rest of its revision.
    #[serde(default)]
    dealt_pending: u32,
}

/// Where an estate lies in the log.
#[derive(Serialize, Deserialize)]
pub struct Position {
    id: String,
    pub height: u64,
    /// Of its last block.
    #[serde(with = "hex")]
    pub digest: [u8; 32],
    serial: u32,
}

impl Position {
    pub fn of(estate: &Estate) -> Self {
        let (id, state) = (hex::encode(estate.id()), estate.state());
        Self { id, height: state.height(), digest: state.progress.digest, serial: estate.serial() }
    }

    /// Whether a later step of this estate has a higher serial and height than any of `earlier`.
    fn is_beyond(&self, earlier: &Self) -> bool {
        self.height > earlier.height && self.serial.wrapping_sub(earlier.serial) < 1 << 30
    }
}

impl Used {
    /// Rule: a site goes from an estate that it has signed only to one that goes on from it, as a
    /// late survivor's testimony may give. Resolvers may have seen its signatures, so any other could
    /// take data back, or give one serial to two versions. A dealing binds no estate: the next one
    /// gives the whole successor up, with `--abandon`.
    fn check_estate(&self, estate: &Estate) -> Result<()> {
        let id = hex::encode(estate.id());
        match &self.signed {
            Some(signed) if signed.id != id && self.sequel != Some(id) => bail!(
                "this site has already signed another estate, {}: settle with the same \
                 testimonies as then, and any further ones, here and at the other survivors",
                signed.id
            ),
            _ => Ok(()),
        }
    }
}

/// One approved use of a site's share.
pub struct Step<'a> {
    pub number: u32,
    pub proposal: &'a Proposal,
    pub estate: &'a Estate,
    pub purpose: Purpose<'a>,
}

pub enum Purpose<'a> {
    Renewal,
    /// `abandon` gives up the successor of an earlier dealing.
    Dealing {
        sites: &'a [SiteCard],
        abandon: bool,
    },
}

/// Whether `one` has a later revision than `other`.
pub fn is_later(one: &Seal, other: &Seal) -> bool {
    one.claim.revision().is_after(other.claim.revision())
}

impl Survivor {
    /// Any site that has joined a cluster, whether or not it has left it.
    pub fn before_withdrawal(dir: &Path) -> Result<Self> {
        let folder = Folder::open(dir)?;
        let (config, cluster) = (Config::load_or_last_good(&folder)?, folder.cluster()?.into());
        Ok(Self { folder, config, cluster })
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let survivor = Self::before_withdrawal(dir)?;
        ensure!(survivor.folder.has_withdrawn()?, "first run `septet rescue withdraw` here");
        survivor.check_steps()?;
        Ok(survivor)
    }

    /// As [`Self::open`], for a site that must answer even if genesis.json was overwritten.
    pub fn for_serving(dir: &Path) -> Result<Self> {
        let folder = Folder::open(dir)?;
        let Some(cluster) = folder.displaced_cluster() else { return Self::open(dir) };
        let file = folder.genesis_file();
        warn!("{} has changed, and the last one that worked is used: restore it", file.display());
        let config = Config::load_or_last_good(&folder)?;
        let survivor = Self { config, folder, cluster: cluster.into() };
        survivor.check_steps().map(|()| survivor)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join("rescue").join(name)
    }

    /// What it answers queries from, once it has renewed the signatures.
    pub fn version_file(&self) -> PathBuf {
        self.path(VERSION)
    }

    /// The renewed version.
    ///
    /// Rule: the file may be another survivor's gift, and any old version of the cluster has a true seal.
    pub fn renewed_version(&self) -> Result<Version> {
        let path = self.version_file();
        let (seal, mut rest) = bundle::open::<Seal>(&path, VERSION)?;
        let version = self.verified(&path, seal, &mut rest)?;
        let is_behind_testimony =
            || self.testified_seal().is_some_and(|own| is_later(&own, version.seal()));
        ensure!(
            self.estate_digest() == Some(version.state().progress.digest) || !is_behind_testimony(),
            "{} is no renewal of this site's estate, and is older than its testimony",
            path.display()
        );
        Ok(version)
    }

    pub fn testified_seal(&self) -> Option<Seal> {
        Some(bundle::open::<Testimony>(&self.path(TESTIMONY), TESTIMONY).ok()?.0.summary.seal)
    }

    /// The version that it had when it withdrew.
    pub fn testified_version(&self) -> Result<Version> {
        Ok(self.testified()?.0)
    }

    /// That, and what it knew of its disk.
    pub fn testified(&self) -> Result<(Version, Disk)> {
        let (head, mut rest) = bundle::open::<Testimony>(&self.path(TESTIMONY), TESTIMONY)?;
        let version = self.verified(&self.path(TESTIMONY), head.summary.seal, &mut rest)?;
        Ok((version, rest.next::<Caveats>().if_labelled().disk()))
    }

    fn verified(&self, path: &Path, seal: Seal, rest: &mut bundle::Rest) -> Result<Version> {
        Version::verify(&self.cluster, rest.next_tries()?, seal)
            .map(|version| version.after_soas(&rest.next()))
            .with_context(|| format!("{} is not to be believed", path.display()))
    }

    /// The Unix time at which the first signature that it serves expires.
    pub fn expiry_s(&self, estate: &Estate) -> Result<u64> {
        if !self.version_file().exists() {
            let settings = &self.cluster.genesis.settings;
            return Ok(estate.state().progress.renewal.earliest_expiry_s(settings));
        }
        let (seal, _) = bundle::open::<Seal>(&self.version_file(), VERSION)?;
        Ok(seal.claim.validity.expiration.into())
    }

    pub fn has_dealt(&self) -> Result<bool> {
        Ok(!self.dealt_to()?.is_empty())
    }

    /// The sites of the new cluster, if it has dealt to one.
    pub fn dealt_to(&self) -> Result<Vec<SiteCard>> {
        Ok(self.used()?.dealt_to)
    }

    /// The sites of all clusters that it has dealt to.
    pub fn successors(&self) -> Result<Vec<SiteCard>> {
        let Used { dealt_to, given_up, .. } = self.used()?;
        Ok([dealt_to, given_up].concat())
    }

    /// Fails if the cluster that it has last dealt to can still save updates.
    pub fn check_successor_is_down(&self) -> Result<()> {
        safety::check_is_down(&self.cluster, &self.used()?.dealt_to)
    }

    /// Whether a late survivor's testimony has added updates to `estate` since the last dealing.
    pub fn has_settled_more_than_it_dealt(&self, estate: &Estate) -> Result<bool> {
        let Used { dealt_serial, dealt_pending: pending, .. } = self.used()?;
        let is_behind =
            |serial| estate.revision().is_after(septet_zone::Revision { serial, pending });
        Ok(dealt_serial.is_some_and(is_behind))
    }

    pub fn set_version(&self, version: &Version) -> Result<()> {
        bundle::write(&self.version_file(), VERSION, version.seal(), version.state())
    }

    /// That of the last block of the estate which it has last settled.
    pub fn estate_digest(&self) -> Option<[u8; 32]> {
        let (head, _) = bundle::open::<EstateHead>(&self.path(ESTATE), ESTATE).ok()?;
        Some(head.digest)
    }

    /// Notes that a cluster which was founded on an estate has been seen to serve.
    pub fn set_succeeded(&self, seal: &Seal) -> Result<()> {
        files::write(&self.path(SUCCEEDED), borsh::to_vec(seal)?)
    }

    /// That cluster's seal, for the lost sites that turn up. It has not been verified.
    pub fn successors_seal(&self) -> Option<Seal> {
        borsh::from_slice(&std::fs::read(self.path(SUCCEEDED)).ok()?).ok()
    }

    /// What its server has heard of a successor or a renewal, and its replicas before that.
    pub fn stored_seals(&self) -> Vec<Stored> {
        let replicas = std::fs::read_dir(self.folder.data_dir()).into_iter().flatten().flatten();
        replicas.map(|it| it.path()).chain([self.path("")]).map(|it| Stored::read(&it)).collect()
    }

    /// Whether one of those has seen a cluster serve that has more than `estate`.
    pub fn has_seen_successor_of(&self, estate: &Estate) -> bool {
        self.stored_seals().iter().filter_map(|it| it.seals().successor).any(|seal| {
            seal.claim.height > estate.state().height()
                && seal.verify(&self.cluster.origin, &estate.key())
        })
    }

    /// Tells the server that runs now, and no later one, that no successor has served.
    pub fn give_administrators_word(&self) -> Result<()> {
        ensure!(!self.is_succeeded(), "a cluster that was founded after this one has served");
        ensure!(
            self.folder.lock().is_err(),
            "the site is not running: use `septet site run` first"
        );
        files::write(&self.path(CONFIRMED), "")
    }

    /// When that was last done.
    pub fn administrators_word(&self) -> Option<SystemTime> {
        self.path(CONFIRMED).metadata().and_then(|it| it.modified()).ok()
    }

    /// Returns once a lost site that came back would know that it has been away for long. Those of an
    /// earlier founding were found silent before the proposal that `gives_up` on them was written.
    pub fn wait_out_lost_sites(&self, gives_up: Option<&Path>) {
        let age = |file: &Path| file.metadata().and_then(|it| it.modified()).ok()?.elapsed().ok();
        let ages = gives_up.map(age).into_iter().chain([age(&self.path(TESTIMONY))]);
        let passed = ages.min().flatten().unwrap_or_default();
        if let Some(left) = LONG_ABSENCE.checked_sub(passed).filter(|it| *it > Duration::ZERO) {
            note(format_args!(
                "waiting {} s, so that no lost site that returns takes its zone for current",
                left.as_secs() + 1
            ));
            std::thread::sleep(left);
        }
    }

    /// Notes whether the operators have accepted that its estate may lack saved updates.
    pub fn set_accepts_loss(&self, accepts: bool) -> Result<()> {
        files::write_json(&self.path(LOSS_ACCEPTED), &accepts)
    }

    pub fn accepts_loss(&self) -> bool {
        files::read_json(&self.path(LOSS_ACCEPTED)).unwrap_or(false)
    }

    /// Also true while the disk cannot tell.
    pub fn is_succeeded(&self) -> bool {
        files::exists(&self.path(SUCCEEDED)).unwrap_or(true)
    }

    pub fn estate(&self) -> Result<Estate> {
        ensure!(self.path(ESTATE).exists(), "first run `septet rescue settle` here");
        let (EstateHead { id, .. }, rest) = bundle::open(&self.path(ESTATE), ESTATE)?;
        Estate::with_id(self.cluster.clone(), rest.tries()?, &id).context("its estate is damaged")
    }

    /// The proposal in `file`, if it names `estate`, and has the approvals that the estate's roster
    /// asks for.
    pub fn approved(&self, file: &Path, estate: &Estate) -> Result<Proposal> {
        let mandate: Mandate = files::read_json(file)?;
        let checked = mandate.check(&self.cluster, &estate.state().affairs.roster, now_s());
        checked.with_context(|| format!("{} is not in force here", file.display()))?;
        let is_named = match mandate.proposal.action {
            Action::Renew { estate: id, .. }
            | Action::Refound { estate: id, .. }
            | Action::RefoundAbove { estate: id, .. } => id == estate.id(),
            _ => bail!("{} orders no step of a rescue", file.display()),
        };
        ensure!(is_named, "this site has another estate: did all settle the same files?");
        Ok(mandate.proposal)
    }

    /// `includes` says whether `estate` has all that an earlier one had.
    pub fn set_estate(&self, estate: &Estate, includes: impl Fn(&Position) -> bool) -> Result<()> {
        let (mut used, new) = (self.used()?, Position::of(estate));
        if used.signed.as_ref().is_some_and(|signed| new.is_beyond(signed) && includes(signed)) {
            used.sequel = Some(new.id);
            files::write_json(&self.path("used.json"), &used)?;
        }
        used.check_estate(estate)?;
        self.write_estate(estate)
    }

    /// Stores the estate that it has dealt, for the new sites.
    pub fn set_dealt_estate(&self, estate: &Estate) -> Result<()> {
        let (sequel, dealt_serial) = (Some(hex::encode(estate.id())), Some(estate.serial()));
        let used =
            Used { sequel, dealt_serial, dealt_pending: estate.revision().pending, ..self.used()? };
        files::write_json(&self.path("used.json"), &used)?;
        self.write_estate(estate)
    }

    /// The sites of all clusters that its searches for remains have come across.
    fn earlier_sites(&self) -> Result<Vec<SiteCard>> {
        let path = self.path(EARLIER_SITES);
        if files::exists(&path)? { files::read_json(&path) } else { Ok(Vec::new()) }
    }

    pub fn note_earlier_sites(&self, sites: &[SiteCard]) -> Result<()> {
        let mut known = self.earlier_sites()?;
        known.retain(|card| !sites.contains(card));
        files::write_json(&self.path(EARLIER_SITES), &[sites, &known].concat())
    }

    /// Rule: a new cluster calls the sites of every cluster that has had the key, and may still have
    /// valid signatures. Any of them may return, and has no other way to learn that it is replaced.
    fn sites_to_call(&self) -> Result<Vec<SiteCard>> {
        let path = self.folder.predecessors_file();
        let older = files::exists(&path)?.then(|| files::read_json::<Predecessors>(&path));
        let older = older.transpose()?.filter(|it| it.expiry_s > now_s());
        let older = older.map(|it| it.sites).unwrap_or_default();
        Ok([self.earlier_sites()?, self.successors()?, older].concat())
    }

    fn write_estate(&self, estate: &Estate) -> Result<()> {
        let head = EstateHead { id: estate.id(), digest: estate.state().progress.digest };
        let sites = borsh::to_vec(&self.sites_to_call()?)?;
        files::write_with(&self.path(ESTATE), |file| {
            bundle::write_to(file, ESTATE, &head, estate.state())?;
            file.write_all(&sites)
        })
    }

    pub fn shares(&self, estate: &Estate) -> Result<Shares> {
        // Decrypting a share stores its summands.
        let _owner = files::AsOwner::of(self.folder.path())?;
        let (site, roster) = (self.config.id, &estate.state().affairs.roster);
        remains::keyring(&self.folder.secrets_dir(), site, roster)?.shares(site, estate.period())
    }

    fn used(&self) -> Result<Used> {
        let path = self.path("used.json");
        if files::exists(&path)? { files::read_json(&path) } else { Ok(Used::default()) }
    }

    /// Whether `proposal` is the last for which it has used its share.
    pub fn has_used(&self, proposal: &Proposal) -> Result<bool> {
        Ok(self.used()?.proposal == hex::encode(proposal.id()))
    }

    pub fn next_step(&self) -> Result<u32> {
        Ok(self.used()?.step + 1)
    }

    /// Notes, before the share is used, that it is used for `step`.
    pub fn take_step(&self, step: &Step) -> Result<()> {
        files::write_json(&self.path("used.json"), &self.used_after(step)?)
    }

    /// Fails if [`Self::take_step`] would, and notes nothing.
    pub fn check_step(&self, step: &Step) -> Result<()> {
        self.used_after(step).map(drop)
    }

    /// Steps only rise, so no height stands for two versions. Once there may be a
    /// successor, they are its own.
    fn used_after(&self, Step { number, proposal, estate, purpose }: &Step) -> Result<Used> {
        let (used, step, proposal) = (self.used()?, *number, hex::encode(proposal.id()));
        used.check_estate(estate)?;
        let (deals_to, abandon, signed, sequel) = match *purpose {
            Purpose::Renewal => (&[][..], false, Some(Position::of(estate)), None),
            Purpose::Dealing { sites, abandon } => (sites, abandon, used.signed, used.sequel),
        };
        ensure!(
            !deals_to.is_empty() || used.dealt_to.is_empty(),
            "this site has dealt to a new cluster, and signs no more"
        );
        if used.proposal != proposal {
            ensure!(
                (used.step + 1..=Estate::MAX_STEP).contains(&step),
                "this site is past step {step}: make a new proposal here"
            );
            self.check_successor_is_down()?;
            ensure!(
                abandon || used.dealt_to.is_empty(),
                "this site has dealt to another cluster, which may have saved updates even though \
                 it does not answer: start that one, or give it up with --abandon"
            );
        }
        let earlier = used.given_up.into_iter().chain(used.dealt_to);
        let given_up = earlier.filter(|card| !deals_to.contains(card)).collect();
        Ok(Used { step, proposal, dealt_to: deals_to.to_vec(), signed, sequel, given_up, ..used })
    }
}
