//! Lets a site that has withdrawn go on serving its mirrors.
//!
//! Its process faces strangers and has no warden, so it never loads the site key. `rescue withdraw`
//! leaves it a key of its own, with a warrant that lasts for as long as the site key is the site's.

use super::survivor::Survivor;
use anyhow::{Context, Result};
use ed25519_dalek::SigningKey;
use septet_follower::Standby;
use septet_ledger::{MirrorCard, Warrant};
use septet_mirror::Feed;
use septet_replica::process::FeedPort;
use septet_warden::{SiteKey, files};
use std::{fs, sync::Arc};

const WARRANT: &str = "warrant";

/// It does so even if the site has no mirrors yet.
pub fn store_warrant(survivor: &Survivor, site_key: &SiteKey) -> Result<()> {
    let (seed, site) = (rand::random(), (&survivor.cluster.id, survivor.config.id));
    let key = SigningKey::from_bytes(&seed).verifying_key().to_bytes();
    let warrant = Warrant::new(site, key, u64::MAX, |it| site_key.sign(it))?;
    files::write_secret(&survivor.path(WARRANT), &borsh::to_vec(&(seed, warrant))?)
}

/// What must be opened before the process is confined.
pub struct Mirrors {
    pub port: FeedPort,
    admitted: Vec<MirrorCard>,
    key: SigningKey,
    warrant: Warrant,
}

impl Mirrors {
    /// None if the site has none.
    pub fn open(survivor: &Survivor) -> Result<Option<Self>> {
        let Some(mirrors) = survivor.config.mirrors.clone() else { return Ok(None) };
        let path = survivor.path(WARRANT);
        let (seed, warrant) = (fs::read(&path).and_then(|it| borsh::from_slice(&it)))
            .with_context(|| {
                format!("cannot read {}: run `rescue withdraw` again", path.display())
            })?;
        // Mirrors call both ports, and no other process of the site runs.
        let (port, key) = (FeedPort::bind(None, mirrors.listen, 0), SigningKey::from_bytes(&seed));
        Ok(Some(Self { port, admitted: mirrors.admit, key, warrant }))
    }

    pub fn start(self, standby: &Standby) -> Result<Arc<Feed>> {
        self.port.start_for(standby, &self.key, &self.admitted).inspect(|it| it.show(self.warrant))
    }
}

/// Returns when the mirrors have been sent a renewed `version`, or after a minute.
pub fn send_ahead(feed: &Feed, version: &Arc<septet_server::Served>) {
    feed.send_ahead(version);
    for _ in 0..300 {
        std::thread::sleep(std::time::Duration::from_millis(200));
        if !feed.is_any_behind() {
            break;
        }
    }
}
