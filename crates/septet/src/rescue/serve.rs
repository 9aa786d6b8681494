//! What `site run` does at a site that has withdrawn: it answers queries, and nothing else.
//!
//! All answers are marked, since it holds no lease and a successor may already take updates.
//!
//! Rule: it shows no serial but that of the estate which it has last settled. The old cluster may have
//! shown a higher one than its testimony has, but none above the estate's.
//!
//! Rule: it refuses what the estate has changed since its version, as a site does in an outage.

use super::{survivor::Survivor, testimony};
use anyhow::Result;
use ed25519_dalek::SigningKey;
use septet_ledger::{Version, rescue::Estate};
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
    let Listeners { dns, .. } = bound.or_else(|error| {
        warn!("{error:#}; the last addresses that worked are tried");
        Listeners::bind(&Config::last_good(folder).ok_or(error)?)
    })?;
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
        let served = septet_replica::served(&survivor.cluster, &version);
        let voting_key = voting_keys.iter().find(is_named).cloned();
        Held { version, served, is_renewed, voting_key, doubts: Fences::default() }
    };
    let show = |held: &Held, files: &Files| exposed.publish(held.view(files, config.serve_stale));
    let mut held = match renewed {
        Some(version) => hold(version, true),
        None => hold(survivor.testified_version()?, false),
    };
    let take_up = |held: &mut Held, files: &Files| {
        held.find_doubts(&survivor, files);
        tls.set(held.voting_key.clone());
        show(held, files);
    };
    take_up(&mut held, &seen);

    let runtime = tokio::runtime::Runtime::new()?;
    let _inside = runtime.enter();
    let updates = NoUpdates("this site has left its cluster, and takes no updates");
    let _server = septet_server::serve_with(options, dns, exposed.clone(), Arc::new(updates))?;
    loop {
        thread::sleep(POLL_INTERVAL);
        if std::mem::replace(&mut seen, Files::of(&survivor)) == seen {
            continue;
        }
        // Loading takes long, so what is held is judged first.
        show(&held, &seen);
        match seen.written.map(|_| survivor.renewed_version().map(|it| hold(it, true))) {
            Some(Ok(new)) if new.rank(&seen) > held.rank(&seen) => held = new,
            Some(Ok(_)) => info!("rescue/version is no newer than what is served"),
            Some(Err(error)) => warn!("{error:#}"),
            None => {}
        }
        take_up(&mut held, &seen);
    }
}

/// What the commands of a rescue have left for the server.
#[derive(PartialEq)]
struct Files {
    /// When the renewed version was written.
    written: Option<SystemTime>,
    estate_serial: Option<u32>,
    is_succeeded: bool,
}

impl Files {
    fn of(survivor: &Survivor) -> Self {
        Self {
            written: fs::metadata(survivor.version_file()).and_then(|file| file.modified()).ok(),
            estate_serial: survivor.estate_serial(),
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
    /// What is known to have changed since.
    doubts: Fences,
}

impl Held {
    fn is_of_estate(&self, files: &Files) -> bool {
        Some(self.version.seal().claim.serial) == files.estate_serial
    }

    /// A testimony that was given up with `--drop-own` may be higher than any renewal.
    fn rank(&self, files: &Files) -> (bool, bool, u64) {
        (self.is_of_estate(files), self.is_renewed, self.version.height())
    }

    /// Until it can read an estate, it goes by its own last blocks.
    fn find_doubts(&mut self, survivor: &Survivor, files: &Files) {
        if self.is_of_estate(files) {
            self.doubts = Fences::default();
            return;
        }
        let read = |estate: Result<Estate>| estate.inspect_err(|error| warn!("{error:#}")).ok();
        let own =
            || (!self.is_renewed).then(|| read(testimony::own_estate(survivor, &self.version)))?;
        if let Some(estate) = files.estate_serial.and_then(|_| read(survivor.estate())).or_else(own)
        {
            self.doubts =
                Fences::of(&differences(&self.version.state().zone, &estate.state().zone));
        }
    }

    fn view(&self, files: &Files, serve_stale: bool) -> View {
        if files.is_succeeded {
            warn!("a new cluster serves the zone, so this site refuses all queries: end it");
            return View::default();
        }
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
        let doubts = self.doubts.clone();
        let outage =
            fallback.clone().map(|it| Outage { is_serial_sure, doubts, ..Outage::lasting(it) });
        View { fallback, outage, cut_off: true, ..View::default() }
    }
}
