//! Which executable and settings each replica is started from.
//!
//! Rule: a bad file raises an alert and stops nothing. New settings or a new executable are on
//! trial until a replica has taken part in consensus with them. If a process fails before that, the
//! warden goes back to the last ones that worked, which it also keeps on the disk.
//!
//! Rule: it never goes back to an executable that cannot read the site's data.

use super::{Binary, data_level};
use crate::{Config, Folder, Handout, SiteKey, token::TokenKey};
use anyhow::{Context, Result, ensure};
use septet_ledger::{
    Charter, Cluster, DelaysProof, Member, OrderedDelays, Problem, ProblemKind, RosterProof, Site,
    SiteCard, Tenure,
    handover::{self, Standing},
};
use septet_zone::ZoneKey;
use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant},
};
use tracing::{info, warn};

/// A file that the warden has repaired stays in the status for this long, so that an alert fires.
const REPAIR_SHOWN: Duration = Duration::from_secs(600);

/// An executable, and the settings that go with it.
pub(super) struct Release {
    pub config: Config,
    pub binary: Arc<Binary>,
    /// A process that ran on it has been killed from outside.
    pub was_killed: AtomicBool,
}

impl Release {
    fn new(config: Config, binary: Arc<Binary>) -> Arc<Self> {
        Arc::new(Self { config, binary, was_killed: false.into() })
    }
}

pub(super) struct Releases {
    cluster: Cluster,
    folder: Folder,
    /// The last good settings, and the newest sound copy of all else.
    good: Handout,
    /// What is in the file of last good settings.
    saved: Option<Handout>,
    proven: Arc<Release>,
    trial: Option<Arc<Release>>,
    /// The incarnation that stays on the proven release while its successor tries the new one.
    exempt: Option<u64>,
    /// Settings that have failed, and how. They get another chance at the next turn or request.
    rejected: Option<(Config, Problem)>,
    /// The proven executable has run under this warden, and not only under an earlier one.
    has_started: bool,
    /// What was wrong with the files when they were last read.
    findings: Vec<Problem>,
    key_problem: Option<Problem>,
    repaired: Option<(Instant, Problem)>,
    /// The site key has been in a token during this run, even if its folder is away now.
    has_token: bool,
    /// The peer ports of the machines in the rosters that replicas have shown, pending ones included.
    shown_ports: BTreeSet<u16>,
    /// The latest table of delays that a replica has proven.
    delays: Option<OrderedDelays>,
}

impl Releases {
    /// Fails only if the site's files are bad and no replica has ever worked with good ones, or if
    /// it has no executable that can read its data.
    pub fn load(folder: &Folder) -> Result<Self> {
        let saved = Handout::last_good(folder).inspect_err(|error| warn!("{error:#}"));
        let saved = saved.unwrap_or_default();
        let (good, binary) = match saved.clone() {
            Some(mut good) => {
                let binary = last_good_binary(folder, &good.config).unwrap_or_else(|error| {
                    warn!("{error:#}; the warden's own executable takes its place");
                    Binary::Own
                });
                good.pinned_max_level.into_iter().for_each(|level| binary.note_max_level(level));
                good.config.binary = binary.pin().cloned();
                (good, binary)
            }
            None => {
                let config = Config::load(folder)?;
                let genesis = folder.proven_genesis()?.map_or_else(|| folder.genesis(), Ok)?;
                let replaced = folder.replaced(&genesis)?;
                let good = Handout {
                    config,
                    genesis,
                    zone_key: None,
                    replaced,
                    pinned_max_level: None,
                    predecessors: folder.predecessors(),
                };
                good.site_key(folder)?;
                crate::check::check_own_addresses(&good.config, None)?;
                let binary = Binary::load(good.config.binary.as_ref())?;
                (good, binary)
            }
        };
        let proven = Release::new(good.config.clone(), binary.into());
        let cluster = good.cluster()?;
        let mut releases = Self {
            cluster,
            folder: folder.clone(),
            good,
            saved,
            proven,
            trial: None,
            exempt: None,
            rejected: None,
            has_started: false,
            findings: Vec::new(),
            key_problem: None,
            repaired: None,
            has_token: false,
            shown_ports: BTreeSet::new(),
            delays: None,
        };
        releases.reload(folder, None);
        releases.check_level(&releases.newest().binary)?;
        Ok(releases)
    }

    fn check_level(&self, binary: &Binary) -> Result<()> {
        data_level::check(binary, &self.folder, &self.cluster)
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub fn site(&self) -> Site {
        self.good.config.id
    }

    pub fn newest(&self) -> Arc<Release> {
        self.trial.as_ref().unwrap_or(&self.proven).clone()
    }

    /// What incarnation `number` is to be started from.
    pub fn of(&self, number: u64) -> Arc<Release> {
        let is_exempt =
            self.exempt == Some(number) && self.check_level(&self.proven.binary).is_ok();
        if is_exempt { self.proven.clone() } else { self.newest() }
    }

    pub fn handout(&self, release: &Release) -> Handout {
        Handout { config: release.config.clone(), ..self.good.clone() }
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    pub fn is_trial(&self, release: &Arc<Release>) -> bool {
        self.trial.as_ref().is_some_and(|trial| Arc::ptr_eq(trial, release))
    }

    pub fn has_proven_binary(&self, release: &Release) -> bool {
        Arc::ptr_eq(&release.binary, &self.proven.binary)
    }

    pub fn problems(&self) -> impl Iterator<Item = Problem> {
        let rejected = self.rejected.iter().map(|(_, problem)| problem);
        let repaired = self.repaired.iter().filter(|(at, _)| at.elapsed() < REPAIR_SHOWN);
        let of_files = self.findings.iter().chain(repaired.map(|(_, problem)| problem));
        rejected.chain(of_files).chain(&self.key_problem).cloned()
    }

    /// Why a recovery would not do what an operator expects of it, if there is a reason.
    pub fn obstacle(&self) -> Option<String> {
        let is_grave = |problem: &Problem| {
            problem.kind != ProblemKind::DamagedFile || self.key_problem.as_ref() == Some(problem)
        };
        self.problems().find(is_grave).map(|problem| problem.text)
    }

    /// Reads the site's files again. What is new in site.toml goes on trial, except at `exempt`.
    pub fn reload(&mut self, folder: &Folder, exempt: Option<u64>) {
        let before = std::mem::take(&mut self.findings);
        for check in [Self::check_genesis, Self::read_zone_key, Self::read_cards] {
            if let Err(error) = check(self, folder) {
                let text = format!("{error:#}; the site goes on without that file");
                self.findings.push(Problem { kind: ProblemKind::DamagedFile, text });
            }
        }
        if let Err((kind, error)) = self.read_settings(folder, exempt) {
            self.findings.push(rejection(kind, &format!("{error:#}")));
        }
        let news = self.findings.iter().filter(|problem| !before.contains(problem));
        news.for_each(|problem| warn!(problem = %problem.kind, "{}", problem.text));
        self.site_key(folder);
    }

    fn check_genesis(&mut self, folder: &Folder) -> Result<()> {
        let (found, path) = (folder.genesis()?, folder.genesis_file());
        ensure!(found == self.good.genesis, "{} has changed: restore it", path.display());
        Ok(())
    }

    fn read_cards(&mut self, folder: &Folder) -> Result<()> {
        let replaced = folder.replaced(&self.good.genesis)?;
        // The file may have been deleted, and a machine that replaced another needs its own card.
        if !replaced.is_empty() {
            self.good.replaced = replaced;
        }
        Ok(())
    }

    /// Rule: a site believes only the key that it first learned. A bad file is written again.
    fn read_zone_key(&mut self, folder: &Folder) -> Result<()> {
        let (found, path) = (folder.zone_key(), folder.zone_key_file());
        let Some(known) = self.good.zone_key.map(ZoneKey) else {
            return found.map(|found| found.into_iter().for_each(|key| self.pin(key)));
        };
        if found.as_ref().is_ok_and(|found| *found == Some(known)) {
            return Ok(());
        }
        folder.set_zone_key(&self.cluster, known)?;
        if !matches!(found, Ok(None)) {
            let text = format!("{} was damaged, and has been written again", path.display());
            warn!(problem = %ProblemKind::DamagedFile, "{text}");
            self.repaired =
                Some((Instant::now(), Problem { kind: ProblemKind::DamagedFile, text }));
        }
        Ok(())
    }

    fn pin(&mut self, key: ZoneKey) {
        self.cluster.pin(key);
        self.good.zone_key = Some(key.0);
    }

    /// Keeps the key of the first sound `charter` that a replica shows, for all later replicas.
    pub fn learn_zone_key(&mut self, folder: &Folder, charter: &[u8]) {
        if self.good.zone_key.is_some() {
            return;
        }
        let charter = borsh::from_slice::<Charter>(charter).ok();
        let key = charter.and_then(|charter| charter.verify(&self.cluster));
        let kept = key.context("a replica has shown a forged charter").and_then(|key| {
            self.pin(key);
            folder.set_zone_key(&self.cluster, key)
        });
        kept.unwrap_or_else(|error| warn!("{error:#}"));
    }

    /// The only TCP ports that a replica may call, if they are limited.
    ///
    /// Rule: no replica reaches a token on the network, which anyone can lock with wrong PINs.
    pub fn calls(&mut self, folder: &Folder) -> Option<BTreeSet<u16>> {
        self.has_token |= TokenKey::file(folder).exists();
        let known = ports_in(&self.good);
        self.has_token.then(|| known.chain(self.shown_ports.iter().copied()).collect())
    }

    /// Keeps a sealed roster that a replica shows, if it is newer and a site has moved in it.
    pub fn learn_cards(&mut self, folder: &Folder, proof: &[u8]) -> Result<()> {
        let proof: RosterProof = borsh::from_slice(proof).context("a malformed roster")?;
        let roster = proof.verify(&self.cluster).context("a replica has shown a forged roster")?;
        let pending = roster.pending.as_ref().map(|pending| &pending.card);
        self.shown_ports.extend(roster.sites.iter().chain(pending).flat_map(ports_to_call));
        let is_founder = |card: &SiteCard| roster.tenure(&card.site_key) == Tenure::InForce;
        if self.good.genesis.sites.iter().all(is_founder) {
            return Ok(());
        }
        let is_news = folder.roster(&self.cluster).ok().flatten().is_none_or(|(known, height)| {
            let is_known = |card: &SiteCard| known.tenure(&card.site_key) == Tenure::InForce;
            height < proof.height() && !roster.sites.iter().all(is_known)
        });
        // A roster without this machine would make its replicas take another's card for theirs.
        let tenure = self.good.card().map(|own| roster.tenure(&own.site_key));
        if is_news && tenure != Some(Tenure::Absent) {
            folder.set_roster(&self.cluster, &proof)?;
            self.read_cards(folder)?;
        }
        Ok(())
    }

    /// Keeps the table of delays in `proof`, if it is sealed and newer.
    pub fn learn_delays(&mut self, proof: &[u8]) {
        let proof = borsh::from_slice::<DelaysProof>(proof).ok();
        let proven = proof.and_then(|proof| proof.verify(&self.cluster));
        self.delays = proven.into_iter().chain(self.delays.take()).max_by_key(|it| it.height);
    }

    pub fn retirement_limit(&self) -> Duration {
        let founded = self.cluster.genesis.settings;
        handover::retirement_limit(&founded.under(self.delays.as_ref()))
    }

    /// What the roster in `proof` says of an `incarnation` on this machine, if it is sealed.
    pub fn standing(&self, incarnation: (u64, [u8; 32]), proof: &[u8]) -> Option<Standing> {
        Standing::proven(&self.cluster, proof, &self.good.card()?.site_key, incarnation)
    }

    /// Whether `proof` shows that this cluster has two histories.
    pub fn is_fork(&self, proof: &[u8]) -> bool {
        borsh::from_slice::<septet_ledger::ForkProof>(proof)
            .is_ok_and(|it| it.verify(&self.cluster))
    }

    /// Whether `proof` is of a sealed roster that has `member` on this machine.
    pub fn is_in_roster(&self, member: &Member, proof: &[u8]) -> bool {
        let proof = borsh::from_slice::<RosterProof>(proof).ok();
        let roster = proof.as_ref().and_then(|proof| proof.verify(&self.cluster));
        roster
            .zip(self.good.card())
            .is_some_and(|(roster, own)| roster.names(&own.site_key, member))
    }

    fn read_settings(
        &mut self,
        folder: &Folder,
        exempt: Option<u64>,
    ) -> Result<(), (ProblemKind, anyhow::Error)> {
        let config = Config::load(folder).and_then(|config| {
            let (path, site) = (folder.config_file(), self.site());
            ensure!(config.id == site, "{}: the id of this site is {site}", path.display());
            Ok(config)
        });
        let config = config.map_err(|error| (ProblemKind::SettingsRejected, error))?;
        self.rejected.take_if(|(rejected, _)| *rejected != config);
        self.trial.take_if(|trial| trial.config != config);
        if config == self.proven.config || self.rejected.is_some() {
            return Ok(());
        }
        let good = self.saved.as_ref().map(|saved| &saved.config);
        crate::check::check_own_addresses(&config, good)
            .and_then(|()| crate::check::check_addresses(&config, self.good.card()))
            .map_err(|error| (ProblemKind::SettingsRejected, error))?;
        if self.trial.is_some() {
            self.exempt = self.exempt.and(exempt);
            return Ok(());
        }
        let binary = match config.binary.as_ref() {
            pin if pin == self.proven.binary.pin() => self.proven.binary.clone(),
            pin => Binary::load(pin).map_err(|error| (ProblemKind::ReleaseRejected, error))?.into(),
        };
        self.check_level(&binary).map_err(|error| (ProblemKind::ReleaseRejected, error))?;
        info!(binary = config.binary.as_ref().map(|pin| &pin.sha256), "site.toml has changed");
        (self.trial, self.exempt) = (Some(Release::new(config, binary)), exempt);
        Ok(())
    }

    /// The key for a ticket. Without it the site still runs, and cannot replace its replica.
    /// It is read anew each time, so that a damaged file can be restored at any moment.
    pub fn site_key(&mut self, folder: &Folder) -> Option<SiteKey> {
        let key = self.good.site_key(folder);
        let problem = key.as_ref().err().map(|error| Problem {
            kind: ProblemKind::DamagedFile,
            text: format!("{error:#} No recovery can end until that file is restored"),
        });
        if std::mem::replace(&mut self.key_problem, problem.clone()) != problem {
            problem.iter().for_each(|problem| warn!(problem = %problem.kind, "{}", problem.text));
        }
        key.ok()
    }

    /// True if `release` was on trial. The next process then starts from the proven one.
    pub fn reject(&mut self, release: &Arc<Release>, why: &str) -> bool {
        let Some(trial) = self.trial.take_if(|trial| Arc::ptr_eq(trial, release)) else {
            return false;
        };
        if let Err(error) = self.check_level(&self.proven.binary) {
            warn!("the executable in site.toml has failed ({why}), and stays in use: {error:#}");
            self.good.config.binary = trial.config.binary.clone();
            self.proven = Release::new(self.good.config.clone(), trial.binary.clone());
            if trial.config == self.proven.config {
                return true;
            }
        }
        let kind = match self.has_proven_binary(&trial) {
            true => ProblemKind::SettingsRejected,
            false => ProblemKind::ReleaseRejected,
        };
        let problem = rejection(kind, &format!("what site.toml now asks for has failed: {why}"));
        warn!(problem = %kind, "{}", problem.text);
        self.rejected = Some((trial.config.clone(), problem));
        true
    }

    /// A process on `release` has reported to this warden.
    pub fn note_start(&mut self, release: &Release) {
        self.has_started |= self.has_proven_binary(release);
    }

    /// A process on `release` has failed before its first report. If the warden was upgraded before
    /// the pin, none on that executable ever gets further. So the warden's own takes its place, and
    /// the pin goes on trial at each recovery. No replica can bring this about: it reports first.
    pub fn note_false_start(&mut self, release: &Arc<Release>, why: &str) {
        let is_pinned = Arc::ptr_eq(release, &self.proven) && release.binary.pin().is_some();
        if self.has_started || !is_pinned || self.check_level(&Binary::Own).is_err() {
            return;
        }
        let text = format!(
            "the pinned executable does not start under this warden: {why}; the warden's own takes \
             its place"
        );
        warn!(problem = %ProblemKind::ReleaseRejected, "{text}");
        let problem = Problem { kind: ProblemKind::ReleaseRejected, text };
        self.rejected = Some((release.config.clone(), problem));
        self.good.config.binary = None;
        self.proven = Release::new(self.good.config.clone(), Binary::Own.into());
    }

    /// The failure may have had another cause, such as a full disk.
    pub fn forget_rejection(&mut self) {
        self.rejected = None;
    }

    /// A replica has worked with `release`. That proves no public address but those that are `bound`.
    pub fn approve(&mut self, folder: &Folder, release: &Arc<Release>, bound: Option<&Config>) {
        if let Some(trial) = self.trial.take_if(|trial| Arc::ptr_eq(trial, release)) {
            let Config { dns_listen, dns_redirected, http_listen, workers, .. } =
                bound.unwrap_or(&self.proven.config).clone();
            let config =
                Config { dns_listen, dns_redirected, http_listen, workers, ..trial.config.clone() };
            (self.good.config, self.exempt) = (config.clone(), None);
            (self.proven, self.has_started) = (Release::new(config, trial.binary.clone()), true);
        }
        let binary = &self.proven.binary;
        self.good.pinned_max_level = binary.pin().and(binary.max_level());
        if self.saved.as_ref() != Some(&self.good) {
            self.save(folder).unwrap_or_else(|error| warn!("{error:#}"));
        }
    }

    fn save(&mut self, folder: &Folder) -> Result<()> {
        let pin = self.saved.as_ref().and_then(|saved| saved.config.binary.as_ref());
        if pin != self.proven.binary.pin() {
            self.proven.binary.save(&folder.last_good_binary_file())?;
        }
        folder.set_proven_genesis(&self.good.genesis)?;
        self.good.save_as_last_good(folder)?;
        self.saved = Some(self.good.clone());
        Ok(())
    }
}

/// Those of its own cluster, and of the earlier ones, whose sites it must tell to stop.
fn ports_in(handout: &Handout) -> impl Iterator<Item = u16> {
    let earlier = handout.predecessors.iter().flat_map(|it| &it.sites);
    handout.cards().chain(&handout.genesis.sites).chain(earlier).flat_map(ports_to_call)
}

/// A replica asks for the seal at the DNS port where no other answers.
fn ports_to_call(card: &SiteCard) -> impl Iterator<Item = u16> {
    let addresses = [0, 1].map(|it| [card.link_address(it), card.transfer_address(it)]);
    addresses.into_iter().flatten().map(|address| address.port()).chain([card.dns_port])
}

fn rejection(kind: ProblemKind, why: &str) -> Problem {
    let what = if kind == ProblemKind::ReleaseRejected { "executable" } else { "settings" };
    // A parser's message has several lines, and a reply on the control socket has one.
    let why = why.split_whitespace().collect::<Vec<_>>().join(" ");
    Problem { kind, text: format!("{why}; the site goes on with the last {what} that worked") }
}

fn last_good_binary(folder: &Folder, config: &Config) -> Result<Binary> {
    let Some(pin) = &config.binary else { return Ok(Binary::Own) };
    Binary::load(Some(pin)).or_else(|_| Binary::load_saved(pin, folder.last_good_binary_file()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::{rescue::Predecessors, testing::Log};

    #[test]
    fn a_replica_beside_a_token_may_call_the_sites_of_an_earlier_cluster() {
        let genesis = Log::new(1, 0).cluster.genesis.clone();
        let old = SiteCard { peer_port: 700, dns_port: 600, ..genesis.sites[0].clone() };
        let handout = Handout {
            config: toml::from_str("id=1\ndns_listen=[]\nhttp_listen='[::]:0'\npeer_listen='::'")
                .unwrap(),
            genesis,
            zone_key: None,
            replaced: Vec::new(),
            pinned_max_level: None,
            predecessors: Some(Predecessors { sites: vec![old.clone()], expiry_s: 0 }),
        };
        let ports = BTreeSet::from_iter(ports_in(&handout));
        let needed = [old.transfer_address(0).port(), old.transfer_address(1).port(), old.dns_port];
        assert!(needed.iter().all(|port| ports.contains(port)) && !ports.contains(&old.http_port));
    }
}
