//! What `site run` does at a site that has withdrawn: it answers queries, and nothing else.
//!
//! All answers are marked, since it holds no lease. This module reads the files of the rescue, and a
//! [`Standby`] weighs them against what the other sites say. If the site cannot find out what its estate
//! has changed, it refuses all queries.
//!
//! Rule: this process can write only the seals that [supersede](superseded) its zone, and its [presence].
//! One that starts after the site has dealt may have missed a successor. So may any after a long absence,
//! since other survivors can deal without it. It then answers only on its administrator's word.
//!
//! Rule: as in any outage, only a confirmed disk counts. Any other answers nothing, and backs nobody,
//! until it has an estate. `serve_stale` can make it answer, but never back another.
//!
//! Rule: it announces a renewal for [`NOTICE`] before it shows a new serial from that.

use super::{
    completeness::Disk,
    mirrors::Mirrors,
    survivor::{ESTATE, Survivor, is_later},
    testimony,
};
use anyhow::{Context, Result};
use ed25519_dalek::SigningKey;
use septet_follower::{Node, Standby, standby::NOTICE, sync::Shelf};
use septet_ledger::{SiteCard, Status, Tenure, Version, handover::file_of_volume};
use septet_protocol::outage::{Holding, Policy, Seals};
use septet_replica::{
    process::{LastZone, PeerPorts, presence, serve_status, start_standby, superseded},
    remains,
};
use septet_server::{Entrance, NoUpdates, Options};
use septet_warden::{Config, Listeners, files};
use septet_zone::{Fact, Revision, Seal};
use std::{
    fs,
    path::Path,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, SystemTime},
};
use tracing::{info, warn};

/// How often it looks for a renewed version.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Runs until the process is ended.
pub(crate) fn serve(dir: &Path) -> Result<()> {
    septet_server::make_room_for_files().context("cannot raise the limit on open files")?;
    let survivor = Survivor::for_serving(dir)?;
    let Survivor { folder, config, .. } = &survivor;
    let mut last_word = survivor.administrators_word();
    let _lock = folder.lock()?;
    let voting_keys = Arc::new(Mutex::new(remains::voting_keys(&folder.secrets_dir())));
    let bound = config.check_addresses(folder).and_then(|()| Listeners::bind(config));
    let Listeners { dns, http } = bound.or_else(|error| {
        warn!("{error:#}; the last addresses that worked are tried");
        Listeners::bind(&Config::last_good(folder).ok_or(error)?)
    })?;
    let card: Option<SiteCard> = files::read_json(&folder.card_file()).ok();
    let ports = card.iter().flat_map(|card| [0, 1].map(|it| card.transfer_address(it).port()));
    let no_ports = || PeerPorts::bind(config.peer_listen, &[]);
    let ports = PeerPorts::bind(config.peer_listen, &Vec::from_iter(ports)).or_else(|error| {
        warn!("{error:#}; the other sites cannot learn from this one that they are behind");
        no_ports()
    })?;
    let predecessors = folder.predecessors().map(|it| it.sites).unwrap_or_default();
    let moved = folder.replaced(&survivor.cluster.genesis).unwrap_or_default();
    let mirrors = Mirrors::open(&survivor).inspect_err(|it| warn!("no mirror is served: {it:#}"));
    let (mirrors, mut listeners) = (mirrors.ok().flatten(), ports.descriptors());
    listeners.extend(mirrors.iter().flat_map(|it| it.port.port.descriptors()));
    let stored_seals = survivor.stored_seals();
    let keeper = superseded::Keeper::open(&survivor.path(""));
    let presence = presence::Keeper::open(&survivor.path(""));
    let public = [survivor.path(""), folder.archive_dir()];
    // Loading may outlast systemd's patience, and a confined process cannot reach its socket.
    septet_warden::systemd::ready(&format!("site {} has withdrawn, and only serves", config.id));
    // Rule: this process faces strangers, beside a share that no refresh will ever make worthless.
    // No thread has been started yet, so this binds them all.
    for gap in septet_warden::confine_to_reading(&public, &listeners)? {
        warn!("{}", gap.warning());
    }
    let mut seen = Files::of(&survivor);
    let renewed = seen.written.and_then(|_| {
        let advice = "the version in the testimony is tried, whose signatures may have expired: \
                      copy rescue/version from another signer, or renew again";
        survivor.renewed_version().inspect_err(|error| warn!("{error:#}; {advice}")).ok()
    });
    let mut options = Options { settings: config.dns.clone(), ..Options::default() };
    let (tls, keys) = (options.tls.clone(), voting_keys.clone());
    // It may have missed the last key periods, and guards go by the roster of a survivor that has not.
    tls.offer_later(move |key| {
        keys.lock().ok()?.iter().find(|it| it.verifying_key().as_bytes() == key).cloned()
    });
    let testified_seal = survivor.testified_seal();
    let renewed = renewed.map(Arc::new);
    let (testified, disk, ports) = match (survivor.testified(), &renewed) {
        (Ok((version, disk)), _) => (Arc::new(version), disk, ports),
        (Err(error), None) => return Err(error),
        // Rule: a renewal is no version of the log, so no replica may fetch it.
        (Err(error), Some(renewed)) => {
            warn!("{error:#}; the other sites cannot learn from this one that they are behind");
            (renewed.clone(), Disk::Unconfirmed, no_ports()?)
        }
    };
    let roster = &testified.state().affairs.roster;
    let is_pending = card.as_ref().is_some_and(|it| roster.tenure(&it.site_key) == Tenure::Pending);
    // It lacks what the site's old machine has voted for.
    let disk = if is_pending { Disk::Lacking } else { disk };
    let hold = |version: Arc<Version>, is_renewed: bool| {
        let named = version.state().affairs.roster.card(config.id).map(|it| it.member.voting_key);
        let is_named = |key: &&Arc<SigningKey>| Some(key.verifying_key().to_bytes()) == named;
        let voting_key = voting_keys.lock().ok().and_then(|it| it.iter().find(is_named).cloned());
        let made_s = |seal: &Seal| seal.claim.validity.inception;
        let is_recent =
            testified_seal.as_ref().is_none_or(|it| made_s(version.seal()) >= made_s(it));
        Held { version, is_renewed, is_recent, disk, voting_key, estate: None, equals: None }
    };
    let (uptime, date) = (Arc::new(septet_server::uptime), Arc::new(SystemTime::now));
    let mut node = Node::new(survivor.cluster.clone(), config.id, uptime, date)?;
    let in_roster = testified.state().affairs.roster.card(config.id);
    node.incarnation = in_roster.map_or(0, |card| card.member.incarnation);
    let status = Status { incarnation: node.incarnation, has_withdrawn: true, ..Status::default() };
    let policy = Policy { serve_stale: config.serve_stale, ..Policy::default() };
    let standby = Arc::new(Standby::withdrawn(node, policy, &testified));
    standby.follower.use_cards(card.as_slice());
    standby.follower.transfers.tell_of_moves(&moved);
    // The sites of a successor fetch the older changes from it.
    let [_, archive] = public;
    let dir = archive.clone();
    let open = Box::new(move |name| fs::File::open(archive.join(file_of_volume(name))).ok());
    standby.follower.transfers.shelf.get_or_init(|| Shelf { dir, open });
    standby.follower.transfers.ask_predecessors(predecessors);
    stored_seals.iter().for_each(|it| standby.follower.transfers.recall_seals(it.seals()));
    let has_stored_seals = keeper.start(&standby.follower.transfers)?;
    match (survivor.has_dealt().unwrap_or(true), presence.has_just_run) {
        (false, true) => standby.confirm_no_successor(),
        _ if config.serve_stale => {}
        (true, _) => warn!(
            "this site has dealt to a new cluster, and refuses all queries: if that has never served, \
             run `septet site confirm-disk`"
        ),
        (false, false) => warn!(
            "this site was down for over a minute, and refuses all queries: if no other survivors \
             have founded a new cluster, run `septet site confirm-disk`. That also vouches for its \
             disk, so if that may be a snapshot or a backup, run `septet rescue settle` first"
        ),
    }
    let present = standby.clone();
    if let Err(error) = presence.start(move || Some(present.is_present() && has_stored_seals())) {
        warn!("cannot note in {} that it runs: {error}", survivor.path("").display());
    }
    let sites = standby.clone();
    options.is_site = Some(Box::new(move |host| sites.is_site(host)));
    start_standby(standby.clone(), ports, config.peer_listen)?;

    let mut held = renewed.map_or(hold(testified, false), |version| hold(version, true));
    let ask_further = |held: &Held| {
        let moved = held.estate.as_ref().map_or(&[][..], |estate| &estate.sites);
        if let Ok(successors) = survivor.successors() {
            standby.follower.transfers.also_ask([moved, &successors].concat());
        }
    };
    let show = |held: &mut Held, files: &Files| {
        let successor = survivor.successors_seal();
        // `rescue erase` stores that seal, and a site that has it never answers again.
        if successor.is_some() {
            voting_keys.lock().unwrap_or_else(|it| it.into_inner()).clear();
            held.voting_key = None;
        }
        standby.follower.transfers.hear_seals(Seals { successor, ..Seals::default() });
        tls.set(held.voting_key.clone());
        standby.hold(held.holding(files, config.serve_stale));
    };
    let judge = |held: &mut Held, files: &Files| {
        let advice = "it cannot tell what it lacks until `rescue settle` is run again";
        let estate = held.compare_with_estate(&survivor, files);
        held.estate = estate.inspect_err(|error| warn!("{error:#}; {advice}")).ok();
    };
    ask_further(&held);
    if held.is_renewed {
        standby.announce(&held.version);
    }
    judge(&mut held, &seen);
    show(&mut held, &seen);

    let runtime = tokio::runtime::Runtime::new()?;
    runtime.block_on(standby.until_it_has_listened());
    let (_inside, reporter) = (runtime.enter(), standby.clone());
    let feed = mirrors.map(|it| it.start(&standby)).transpose()?;
    let reporting = feed.clone();
    let status = move || {
        let mut status = reporter.status(status.clone());
        reporting.iter().for_each(|it| it.report(&mut status));
        status
    };
    let (http, cluster) = (Entrance::of_listener(http)?, survivor.cluster.clone());
    let (holder, own_host) = (standby.clone(), card.as_ref().map(|card| card.host));
    let export_to = config.export_to.iter().copied().chain(own_host).collect();
    let zone = LastZone { version: Box::new(move || holder.newest()), export_to };
    tokio::spawn(serve_status(http, config.dns.listed(), cluster, status, Some(zone)));
    let updates = Arc::new(NoUpdates("this site has left its cluster, and takes no updates"));
    let _server = septet_server::serve_with(options, dns, standby.exposed.clone(), updates)?;
    loop {
        thread::sleep(POLL_INTERVAL);
        let word = survivor.administrators_word().or(last_word);
        if std::mem::replace(&mut last_word, word) != word {
            standby.confirm_no_successor();
        }
        ask_further(&held);
        let last = std::mem::replace(&mut seen, Files::of(&survivor));
        if last == seen {
            let fetched = standby.follower.chain.sealed.get();
            if let Some(mut new) = fetched
                .filter(|it| held.lacks_only_roster_of(it, &seen))
                .map(|version| hold(version, false))
                .filter(|new| new.voting_key.is_some())
            {
                (new.estate, new.equals) = (held.estate.take(), seen.estate_digest);
                held = new;
                show(&mut held, &seen);
            }
            continue;
        }
        // Loading takes long, so the serial is withheld first.
        show(&mut held, &seen);
        if (last.settled, last.estate_digest) != (seen.settled, seen.estate_digest) {
            judge(&mut held, &seen);
            show(&mut held, &seen);
        }
        match seen.written.map(|_| survivor.renewed_version()) {
            Some(Ok(version)) if version.seal() != held.version.seal() => {
                let mut new = hold(version.into(), true);
                judge(&mut new, &seen);
                if !new.replaces(&held, &seen) {
                    info!("rescue/version is no newer than what is served");
                    continue;
                }
                let ahead =
                    feed.as_ref().zip(septet_protocol::served(&survivor.cluster, &new.version));
                ahead.iter().for_each(|(feed, version)| super::mirrors::send_ahead(feed, version));
                standby.announce(&new.version);
                if new.version.seal().claim.revision() != held.version.seal().claim.revision() {
                    thread::sleep(NOTICE);
                }
                held = new;
                show(&mut held, &seen);
            }
            Some(Err(error)) => warn!("{error:#}"),
            _ => {}
        }
    }
}

/// What the commands of a rescue have left for the server.
#[derive(PartialEq)]
struct Files {
    /// When the renewed version was written.
    written: Option<SystemTime>,
    /// When the estate was.
    settled: Option<SystemTime>,
    /// Of the estate's last block.
    estate_digest: Option<[u8; 32]>,
    is_succeeded: bool,
    has_administrators_word: bool,
    accepts_loss: bool,
}

impl Files {
    fn of(survivor: &Survivor) -> Self {
        let written = |path| fs::metadata(path).and_then(|file| file.modified()).ok();
        Self {
            written: written(survivor.version_file()),
            settled: written(survivor.path(ESTATE)),
            estate_digest: survivor.estate_digest(),
            has_administrators_word: survivor.administrators_word().is_some(),
            is_succeeded: survivor.is_succeeded(),
            accepts_loss: survivor.accepts_loss(),
        }
    }
}

/// The version from which it answers.
struct Held {
    version: Arc<Version>,
    /// It is not the one in the testimony.
    is_renewed: bool,
    /// It is dated no earlier than that. Otherwise it may be of a history that was rolled back.
    is_recent: bool,
    /// As in the testimony.
    disk: Disk,
    voting_key: Option<Arc<SigningKey>>,
    /// None if that could not be read.
    estate: Option<Comparison>,
    /// The last block of an estate that was found to have just these records and this serial.
    equals: Option<[u8; 32]>,
}

/// How an estate differs from the version that is held.
struct Comparison {
    /// Otherwise the site's own last blocks stand for it.
    is_settled: bool,
    changed: Arc<[Fact]>,
    revision: Revision,
    sites: Vec<SiteCard>,
}

impl Held {
    /// The serial does not tell: a history that was rolled back may have had it too.
    fn is_of_estate(&self, files: &Files) -> bool {
        let own = self.version.state().progress.digest;
        files.estate_digest.is_some_and(|it| it == own || Some(it) == self.equals)
    }

    /// Whether `later` is a version of the same zone, which is the estate's, from a later key period.
    fn lacks_only_roster_of(&self, later: &Version, files: &Files) -> bool {
        let (own, theirs) = (self.version.seal().claim, later.seal().claim);
        !self.is_renewed
            && self.is_of_estate(files)
            && (theirs.height > own.height && theirs.roster != own.roster)
            && theirs.revision() == own.revision()
            && later.state().zone.root() == self.version.state().zone.root()
    }

    /// A testimony that was given up with `--drop-own` may be higher than any renewal. And the others
    /// may have renewed a later estate than this site's, which no copy of an earlier one takes back.
    fn replaces(&self, old: &Self, files: &Files) -> bool {
        let rank = |it: &Self| (it.is_of_estate(files), it.is_renewed, it.version.height());
        let (new_seal, old_seal) = (self.version.seal(), old.version.seal());
        let goes_back = old.is_renewed && old.is_recent && is_later(old_seal, new_seal);
        (rank(self) > rank(old) && !goes_back)
            || (is_later(new_seal, old_seal) && new_seal.claim.height > old_seal.claim.height)
    }

    /// Until it has settled an estate, it goes by its own last blocks.
    fn compare_with_estate(&mut self, survivor: &Survivor, files: &Files) -> Result<Comparison> {
        if self.is_of_estate(files) {
            let sites = self.version.state().affairs.roster.sites.clone();
            return Ok(Comparison {
                is_settled: true,
                changed: Arc::default(),
                revision: self.version.seal().claim.revision(),
                sites,
            });
        }
        let is_settled = survivor.path(ESTATE).try_exists()?;
        let estate = match (is_settled, self.is_renewed) {
            (true, _) => survivor.estate()?,
            (false, true) => testimony::own_estate(survivor, &survivor.testified_version()?)?,
            (false, false) => testimony::own_estate(survivor, &self.version)?,
        };
        let facts = self.version.state().outdated_by(estate.state());
        if is_settled && facts.is_empty() && estate.serial() == self.version.seal().claim.serial {
            self.equals = Some(estate.state().progress.digest);
        }
        let sites = estate.state().affairs.roster.sites.clone();
        Ok(Comparison { is_settled, changed: facts.into(), revision: estate.revision(), sites })
    }

    /// None if it must refuse all queries.
    fn holding(&self, files: &Files, serve_stale: bool) -> Option<Holding> {
        if files.is_succeeded {
            warn!(
                "rescue/succeeded tells of a new cluster, or cannot be read, so all queries are refused"
            );
            return None;
        }
        let has_settled = self.estate.as_ref().is_some_and(|it| it.is_settled);
        let is_confirmed = has_settled || self.disk == Disk::Sound || files.has_administrators_word;
        let doubt = match self.disk {
            Disk::Lacking => Some("is old, damaged or a new machine's"),
            Disk::Unconfirmed if !is_confirmed && !serve_stale => {
                Some("may be an old copy, unless `septet site confirm-disk` says otherwise")
            }
            _ => None,
        };
        if let Some(doubt) = doubt.filter(|_| !has_settled) {
            warn!("this site refuses all queries until it has settled, since its disk {doubt}");
            return None;
        }
        let own = self.version.seal().claim.revision();
        let (changed, mut covered) = match &self.estate {
            Some(estate) => (estate.changed.clone(), estate.revision),
            None if serve_stale => (Arc::default(), own),
            None => {
                warn!("this site refuses all queries");
                return None;
            }
        };
        if self.is_renewed && self.is_recent && own.is_after(covered) {
            covered = own;
        }
        info!(serial = own.serial, "this site has withdrawn, and only answers queries");
        let is_of_estate = self.is_of_estate(files);
        if !is_of_estate && !serve_stale {
            info!(
                "queries for the SOA are refused until it has settled an estate, and has its serial"
            );
        }
        Some(Holding {
            version: self.version.clone(),
            changed,
            covered,
            has_settled,
            is_of_estate,
            accepts_loss: files.accepts_loss,
            backs_others: is_confirmed && self.estate.is_some(),
        })
    }
}
