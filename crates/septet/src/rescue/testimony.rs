//! `rescue settle`: from what each survivor holds to one estate.

use super::{
    bundle::{self, Rest},
    survivor::Survivor,
};
use crate::{
    process::{note, say},
    text::list,
};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ed25519_dalek::{Signature, VerifyingKey};
use septet_ledger::{Block, Roster, Site, SiteCard, Summary, Version, rescue::Estate};
use septet_replica::remains;
use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
    sync::Arc,
};

pub const TESTIMONY: &str = "testimony";

/// The head of a testimony. All of it can be verified. The file ends with the site key's signature
/// over all that comes before, which adds that the site has left, and has left nothing out.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    pub cluster: [u8; 32],
    pub site: Site,
    /// Of the version that follows in the file.
    pub summary: Summary,
    pub blocks: Vec<Arc<Block>>,
    pub certificates: Vec<Bytes>,
}

/// What the site key signs of an unsigned testimony.
pub fn digest(unsigned: impl Read) -> io::Result<[u8; 32]> {
    Ok(blake3::Hasher::new_derive_key("septet 1 testimony")
        .update_reader(unsigned)?
        .finalize()
        .into())
}

/// Fails unless one of the machines with these `cards` has signed the file.
fn check_signature<'a>(path: &Path, mut cards: impl Iterator<Item = &'a SiteCard>) -> Result<()> {
    let (mut file, mut signature) = (File::open(path)?, [0; Signature::BYTE_SIZE]);
    let unsigned_bytes = file.metadata()?.len().saturating_sub(signature.len() as u64);
    let digest = digest((&mut file).take(unsigned_bytes))?;
    file.read_exact(&mut signature)?;
    let has_signed = |card: &SiteCard| {
        let key = VerifyingKey::from_bytes(&card.site_key);
        key.and_then(|key| key.verify_strict(&digest, &signature.into())).is_ok()
    };
    ensure!(cards.any(has_signed), "{} is damaged, or not by its site's warden", path.display());
    Ok(())
}

pub fn settle(survivor: &Survivor, paths: &[PathBuf]) -> Result<()> {
    let cluster = &survivor.cluster;
    // Other sites wrote these files. No thread has been started yet, so this binds them all.
    let own = [survivor.path(""), survivor.folder.secrets_dir()];
    for gap in septet_warden::confine_to(&own, paths)? {
        note(format_args!("warning: {}", gap.warning()));
    }
    let (mut heard, mut bodies) = (Vec::new(), Vec::new());
    for path in paths {
        let (testimony, rest): (Testimony, Rest) = bundle::open(path, TESTIMONY)?;
        ensure!(testimony.cluster == cluster.id, "{} is of another cluster", path.display());
        bodies.push((testimony.summary.seal.clone(), rest, path));
        heard.push((testimony, path));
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
    for (testimony, path) in &heard {
        // Until a replacement is sealed, its site's old machine may speak for it.
        let cards =
            base.state().affairs.roster.sites.iter().chain(&estate.state().affairs.roster.sites);
        check_signature(path, cards.filter(|card| card.id == testimony.site))?;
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
