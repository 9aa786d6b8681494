//! What `site run` does at a site that has withdrawn: it answers queries, and nothing else.
//!
//! All answers are marked, since it holds no lease and a successor may already take updates.
//!
//! Rule: it shows no serial but that of the estate which it has last settled. The old cluster may have
//! shown a higher one than its testimony has, but none above the estate's.
//!
//! Rule: it refuses what the estate has changed since its version, as a site does in an outage.
//! If it cannot find out what that is, it refuses all. So it does if [others have gone on](super::news).

use super::{
    news::{self, News},
    status::Reporter,
    survivor::{ESTATE, Survivor, is_later},
    testimony,
};
use anyhow::Result;
use ed25519_dalek::SigningKey;
use septet_ledger::Version;
use septet_replica::remains;
use septet_server::{Exposed, Fences, NoUpdates, Options, Outage, Served, View};
use septet_warden::{Config, Listeners};
use septet_zone::differences;
use std::{
    fs,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, SystemTime},
};
use tracing::{info, warn};

/// How often it looks for a renewed version.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Runs until the process is ended.
pub(crate) fn serve(dir: &Path) -> Result<()> {
    let survivor = Survivor::for_serving(dir)?;
    let Survivor { folder, config, .. } = &survivor;
    let _lock = folder.lock()?;
    let voting_keys = remains::voting_keys(&folder.secrets_dir());
    let bound = config.check_addresses(folder).and_then(|()| Listeners::bind(config));
    let Listeners { dns, http } = bound.or_else(|error| {
        warn!("{error:#}; the last addresses that worked are tried");
        Listeners::bind(&Config::last_good(folder).ok_or(error)?)
    })?;
    let advice = "the other survivors cannot learn from this one that they are behind";
    let for_news = news::bind(&survivor).inspect_err(|error| warn!("{error:#}; {advice}")).ok();
    // Loading may outlast systemd's patience, and a confined process cannot reach its socket.
    septet_warden::systemd::ready(&format!("site {} has withdrawn, and only serves", config.id));
    // Rule: this process faces strangers, beside a share that no refresh will ever make worthless.
    // No thread has been started yet, so this binds them all.
    for gap in septet_warden::confine_to_reading(survivor.path(""))? {
        warn!("{}", gap.warning());
    }
    let (mut seen, exposed) = (Files::of(&survivor), Exposed::default());
    let renewed = seen.written.and_then(|_| {
        let advice = "the version in the testimony is tried, whose signatures may have expired: \
                      copy rescue/version from another signer, or renew again";
        survivor.renewed_version().inspect_err(|error| warn!("{error:#}; {advice}")).ok()
    });
    let options = Options { settings: config.dns.clone(), ..Options::default() };
    let tls = options.tls.clone();
    let hold = |version: Version, is_renewed: bool| {
        let named = version.state().affairs.roster.card(config.id).map(|it| it.member.voting_key);
        let is_named = |key: &&Arc<SigningKey>| Some(key.verifying_key().to_bytes()) == named;
        let served = septet_protocol::served(&survivor.cluster, &version);
        let voting_key = voting_keys.iter().find(is_named).cloned();
        Held {
            version,
            served,
            is_renewed,
            voting_key,
            doubts: None,
            estate_serial: None,
            equals: None,
        }
    };
    let mut held = match renewed {
        Some(version) => hold(version, true),
        None => hold(survivor.testified_version()?, false),
    };
    let runtime = tokio::runtime::Runtime::new()?;
    let _inside = runtime.enter();
    let news = News::start(&survivor, &held.version, for_news, exposed.clone())?;
    let reporter = Reporter::start(&survivor, http, exposed.clone())?;
    let show = |held: &Held, files: &Files| {
        reporter.set_version(&survivor, &held.version, held.is_renewed);
        // A testimony that no estate has taken in is no news.
        let is_news = held.is_renewed || held.is_of_estate(files);
        let view = held.view(files, config.serve_stale);
        news.publish(view, held.version.seal(), held.estate_serial, is_news);
    };
    let judge = |held: &mut Held, files: &Files| {
        let advice = "it cannot tell what it lacks until `rescue settle` is run again";
        let doubts = held.find_doubts(&survivor, files, &news);
        held.doubts = doubts.inspect_err(|error| warn!("{error:#}; {advice}")).ok();
    };
    judge(&mut held, &seen);
    tls.set(held.voting_key.clone());
    show(&held, &seen);

    let updates = NoUpdates("this site has left its cluster, and takes no updates");
    let _server = septet_server::serve_with(options, dns, exposed.clone(), Arc::new(updates))?;
    loop {
        thread::sleep(POLL_INTERVAL);
        news.set_successors(&survivor);
        let last = std::mem::replace(&mut seen, Files::of(&survivor));
        if last == seen {
            continue;
        }
        // Loading takes long, so the serial is withheld first.
        show(&held, &seen);
        if (last.settled, last.estate_digest) != (seen.settled, seen.estate_digest) {
            judge(&mut held, &seen);
            show(&held, &seen);
        }
        match seen.written.map(|_| survivor.renewed_version()) {
            Some(Ok(version)) if version.seal() != held.version.seal() => {
                let mut new = hold(version, true);
                judge(&mut new, &seen);
                if new.replaces(&held, &seen, &news) {
                    held = new;
                    tls.set(held.voting_key.clone());
                    show(&held, &seen);
                } else {
                    info!("rescue/version is no newer than what is served");
                }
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
}

impl Files {
    fn of(survivor: &Survivor) -> Self {
        let written = |path| fs::metadata(path).and_then(|file| file.modified()).ok();
        Self {
            written: written(survivor.version_file()),
            settled: written(survivor.path(ESTATE)),
            estate_digest: survivor.estate_digest(),
            is_succeeded: survivor.is_succeeded(),
        }
    }
}

/// The version from which it answers.
struct Held {
    version: Version,
    served: Option<Arc<Served>>,
    /// It is not the one in the testimony.
    is_renewed: bool,
    voting_key: Option<Arc<SigningKey>>,
    /// What has changed since, unless that could not be read.
    doubts: Option<Fences>,
    /// That of the estate in which it has found its doubts.
    estate_serial: Option<u32>,
    /// The last block of an estate that was found to have just these records and this serial.
    equals: Option<[u8; 32]>,
}

impl Held {
    /// The serial does not tell: a history that was rolled back may have had it too.
    fn is_of_estate(&self, files: &Files) -> bool {
        let own = self.version.state().progress.digest;
        files.estate_digest.is_some_and(|it| it == own || Some(it) == self.equals)
    }

    /// A testimony that was given up with `--drop-own` may be higher than any renewal. And the others
    /// may have renewed a later estate than this site's, which no copy of an earlier one takes back.
    fn replaces(&self, old: &Self, files: &Files, news: &News) -> bool {
        let rank = |it: &Self| (it.is_of_estate(files), it.is_renewed, it.version.height());
        let (new_seal, old_seal) = (self.version.seal(), old.version.seal());
        let goes_back = old.is_renewed && news.counts(old_seal) && is_later(old_seal, new_seal);
        (rank(self) > rank(old) && !goes_back)
            || (is_later(new_seal, old_seal) && new_seal.claim.height > old_seal.claim.height)
    }

    /// Until it has settled an estate, it goes by its own last blocks.
    fn find_doubts(&mut self, survivor: &Survivor, files: &Files, news: &News) -> Result<Fences> {
        news.add_survivors(&self.version.state().affairs.roster);
        self.estate_serial = None;
        if self.is_of_estate(files) {
            self.estate_serial = Some(self.version.seal().claim.serial);
            return Ok(Fences::default());
        }
        let is_settled = survivor.path(ESTATE).try_exists()?;
        let estate = match (is_settled, self.is_renewed) {
            (true, _) => survivor.estate()?,
            (false, true) => testimony::own_estate(survivor, &survivor.testified_version()?)?,
            (false, false) => testimony::own_estate(survivor, &self.version)?,
        };
        news.add_survivors(&estate.state().affairs.roster);
        self.estate_serial = Some(estate.serial());
        let facts = differences(&self.version.state().zone, &estate.state().zone);
        if is_settled && facts.is_empty() && estate.serial() == self.version.seal().claim.serial {
            self.equals = Some(estate.state().progress.digest);
        }
        Ok(Fences::of(&facts))
    }

    fn view(&self, files: &Files, serve_stale: bool) -> View {
        if files.is_succeeded {
            warn!(
                "rescue/succeeded tells of a new cluster, or cannot be read, so all queries are refused"
            );
            return View::default();
        }
        let Some(doubts) = self.doubts.clone().or(serve_stale.then(Fences::default)) else {
            warn!("this site refuses all queries");
            return View::default();
        };
        let serial = self.version.seal().claim.serial;
        info!(serial, "this site has withdrawn, and only answers queries");
        let is_serial_sure = serve_stale || self.is_of_estate(files);
        if !is_serial_sure {
            warn!(
                "no SOA is sent until this site has settled an estate and has its serial, so \
                 BIND cannot resolve unsigned delegations: see docs/runbooks/renew-signatures.md"
            );
        }
        let fallback = self.served.clone();
        let outage =
            fallback.clone().map(|it| Outage { is_serial_sure, doubts, ..Outage::lasting(it) });
        View { fallback, outage, cut_off: true, ..View::default() }
    }
}
