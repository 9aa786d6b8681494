//! `rescue withdraw` and `rescue settle`: from what each survivor holds to one estate.
//!
//! Rule: a site testifies only after it has left the cluster for good. Once f + 1 have, the others
//! are too few to finalize a block, so nothing can be saved that the testimonies lack.

use super::{
    bundle::{self, Rest},
    survivor::Survivor,
};
use crate::{
    paths,
    process::{note, say},
    text::list,
};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ed25519_dalek::{Signature, VerifyingKey};
use septet_ledger::{Block, Roster, Site, Summary, Version, rescue::Estate};
use septet_replica::remains::{self, Remains};
use septet_warden::{SiteKey, files};
use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
};

const TESTIMONY: &str = "testimony";

/// All of it can be verified. The site's signature adds that it has left, and left nothing out.
#[derive(BorshSerialize, BorshDeserialize)]
struct Testimony {
    cluster: [u8; 32],
    site: Site,
    /// Of the version that follows in the file.
    summary: Summary,
    blocks: Vec<Arc<Block>>,
    certificates: Vec<Bytes>,
}

impl Testimony {
    fn digest(&self) -> Result<[u8; 32]> {
        Ok(blake3::derive_key("septet 1 testimony", &borsh::to_vec(self)?))
    }

    fn check(&self, signature: [u8; 64], roster: &Roster) -> Result<()> {
        let key =
            VerifyingKey::from_bytes(&roster.card(self.site).context("no such site")?.site_key)?;
        key.verify_strict(&self.digest()?, &Signature::from(signature))
            .with_context(|| format!("the testimony of site {} is not by its warden", self.site))
    }
}

pub fn withdraw(dir: &Path, out: &Path) -> Result<()> {
    paths::ensure_free(out)?;
    let survivor = Survivor::before_withdrawal(dir)?;
    let Survivor { folder, config, cluster } = &survivor;
    let _lock = (!folder.has_withdrawn()).then(|| folder.lock()).transpose()?;
    let key = SiteKey::load(folder)?;
    let Remains { version, blocks, certificates } = Remains::read(cluster, &folder.data_dir())?;
    let version = version.filter(|version| version.seal().claim.whole);
    let version = version.context("this site holds no sealed zone, and so is no survivor")?;
    if !folder.has_withdrawn() {
        files::create_private_dir(&survivor.path(""))?;
        survivor.set_version(&version)?;
        folder.withdraw()?;
    }
    let (site, summary, count) = (config.id, version.summary(), blocks.len());
    let testimony = Testimony { cluster: cluster.id, site, summary, blocks, certificates };
    bundle::write(out, TESTIMONY, &(&testimony, key.sign(&testimony.digest()?)), version.state())?;
    say(format_args!(
        "site {site} has withdrawn, with serial {} at height {} and {count} later blocks",
        version.seal().claim.serial,
        version.height()
    ));
    say("next: `septet site run` serves that version; send the testimony to every other survivor");
    Ok(())
}

pub fn settle(survivor: &Survivor, paths: &[PathBuf]) -> Result<()> {
    let cluster = &survivor.cluster;
    let (mut heard, mut bodies) = (Vec::new(), Vec::new());
    for path in paths {
        let ((testimony, signature), rest): ((Testimony, [u8; 64]), Rest) =
            bundle::open(path, TESTIMONY)?;
        ensure!(testimony.cluster == cluster.id, "{} is of another cluster", path.display());
        bodies.push((testimony.summary.seal.clone(), rest, path));
        heard.push((testimony, signature));
    }
    let sites = Vec::from_iter(BTreeSet::from_iter(heard.iter().map(|(said, _)| said.site)));
    ensure!(sites.contains(&survivor.config.id), "this site's own testimony is not among them");
    ensure!(sites.len() > cluster.faults(), "it takes those of {} sites", cluster.faults() + 1);

    let newest = bodies.into_iter().max_by_key(|(seal, ..)| seal.claim.height);
    let (seal, rest, path) = newest.context("there is no testimony")?;
    let base = Version::verify(cluster, rest.tries()?, seal)
        .with_context(|| format!("the version in {} is not to be believed", path.display()))?;
    let blocks = heard.iter().flat_map(|(said, _)| &said.blocks);
    let blocks = blocks.map(|block| (block.digest(), block.clone())).collect();
    let certificates: Vec<_> =
        heard.iter().flat_map(|(said, _)| said.certificates.clone()).collect();
    let tips = |epoch, roster: &Roster| remains::tips(cluster, &certificates, epoch, roster);
    let (estate, has_gap) = Estate::settle(cluster.clone(), &base, &blocks, tips);
    for (testimony, signature) in &heard {
        testimony.check(*signature, &estate.state().affairs.roster)?;
    }

    survivor.set_estate(&estate)?;
    say(format_args!(
        "sites {} hold a seal at height {}, and blocks up to height {}: serial {}, key period {}",
        list(&sites),
        base.height(),
        estate.state().height(),
        estate.serial(),
        estate.period().number
    ));
    say(format_args!("estate: {}", hex::encode(estate.id())));
    if has_gap {
        note("warning: a final block is in no testimony, so saved updates may be lost");
    }
    survivor.share(&estate).map(drop).context("this site can neither sign nor deal")
}
