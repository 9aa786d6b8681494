//! What `site run` does at a site that has withdrawn: it answers queries, and nothing else.
//!
//! All answers are marked, since it holds no lease and a successor may already take updates.
//!
//! Rule: it shows only the serial of a renewal, and only until it helps to seal the next one. The old
//! cluster may have shown a higher serial than the one in its testimony.

use super::survivor::Survivor;
use anyhow::Result;
use ed25519_dalek::SigningKey;
use septet_ledger::Version;
use septet_replica::remains;
use septet_server::{Exposed, NoUpdates, Options, Outage, Served, View};
use septet_warden::{Config, Listeners};
use std::{fs, path::Path, sync::Arc, thread, time::Duration};
use tracing::{info, warn};

/// How often it looks for a renewed version.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long it is given to notice that a new serial is coming.
pub(super) const NOTICE_TIME: Duration = POLL_INTERVAL.saturating_mul(5);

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
    let written = || fs::metadata(survivor.version_file()).and_then(|file| file.modified()).ok();
    let (mut seen, exposed) = (written(), Exposed::default());
    let mut is_renewed = seen.is_some();
    let version = survivor.version().or_else(|error| {
        is_renewed = false;
        warn!(
            "{error:#}; the version in the testimony is tried, whose signatures may have expired: \
             copy rescue/version from another signer, or renew again"
        );
        survivor.testified_version()
    })?;
    let options = Options { settings: config.dns.clone(), ..Options::default() };
    let tls = options.tls.clone();
    let show = |version: Version, is_renewed: bool| {
        let named = version.state().affairs.roster.card(config.id).map(|it| it.member.voting_key);
        let is_named = |key: &&Arc<SigningKey>| Some(key.verifying_key().to_bytes()) == named;
        if publish(&survivor, &exposed, version, is_renewed) {
            tls.set(voting_keys.iter().find(is_named).cloned());
        }
    };
    show(version, is_renewed);

    let runtime = tokio::runtime::Runtime::new()?;
    let _inside = runtime.enter();
    let updates = NoUpdates("this site has left its cluster, and takes no updates");
    let _server = septet_server::serve_with(options, dns, exposed.clone(), Arc::new(updates))?;
    loop {
        thread::sleep(POLL_INTERVAL);
        if let Some(Outage { version, is_serial_sure: true, .. }) = &exposed.view().outage
            && is_superseded(&survivor, version)
        {
            expose(&exposed, Some(version.clone()), false);
        }
        if std::mem::replace(&mut seen, written()) != seen {
            match survivor.version() {
                Ok(version) => show(version, seen.is_some()),
                Err(error) => warn!("{error:#}"),
            }
        }
    }
}

/// False if `version` is refused.
fn publish(survivor: &Survivor, exposed: &Exposed, version: Version, is_renewed: bool) -> bool {
    if exposed.view().fallback.as_ref().is_some_and(|old| old.height() > version.height()) {
        warn!("the new file holds an older version, which is not served");
        return false;
    }
    let serial = version.seal().claim.serial;
    info!(serial, "this site has withdrawn, and only answers queries");
    let fallback = septet_replica::served(&survivor.cluster, &version);
    let is_serial_sure =
        is_renewed && !fallback.as_ref().is_some_and(|it| is_superseded(survivor, it));
    expose(exposed, fallback, is_serial_sure);
    true
}

/// Whether another signer may have shown a later serial than that of `version`.
fn is_superseded(survivor: &Survivor, version: &Served) -> bool {
    survivor.coming_serial().is_some_and(|it| it.wrapping_sub(version.serial()).cast_signed() > 0)
}

fn expose(exposed: &Exposed, fallback: Option<Arc<Served>>, is_serial_sure: bool) {
    if !is_serial_sure {
        info!("no SOA is sent until this site has a renewed version");
    }
    let outage = fallback.clone().map(|it| Outage { is_serial_sure, ..Outage::lasting(it) });
    exposed.publish(View { fallback, outage, cut_off: true, ..View::default() });
}
