//! Keeps a cold recovery from erasing the only copy of a history that the other sites have lost.
//!
//! Rule: the disk is erased only on proof that it is not needed, and silence proves nothing. A replica
//! that serves has a quorum in its history. For any other, a child process compares the site's disk
//! with the peers' seals. It is confined as a replica is, since one wrote what it parses.

use crate::roster;
use anyhow::{Context, Result, bail};
use septet_ledger::{CannotVote, Phase, SealedPauses};
use septet_warden::{Config, Folder, files::AsOwner, tether};
use std::{fs, path::Path, process::Stdio};

/// All that the child prints, if f + 1 peers have all that the disk has.
const COVERED: &str = "covered";
/// All that it prints if it finds a fork.
const FORKED: &str = "forked";

/// Fails unless the other sites are known to hold all that this one does.
pub(super) fn ensure_covered(folder: &Folder) -> Result<()> {
    let config @ Config { id, .. } = Config::load_or_last_good(folder)?;
    let verdict = match super::own_status(&config) {
        _ if folder.keeps_lost_history() => FORKED.into(),
        Some(status) if status.cannot_vote == Some(CannotVote::Forked) => FORKED.into(),
        Some(status) if status.state == Phase::Serving => COVERED.into(),
        _ => {
            let mut child = tether::command(Path::new("/proc/self/exe"));
            child.args(["site", "compare", "--dir"]).arg(folder.path()).stderr(Stdio::null());
            let output = child.output().context("cannot compare the site with its peers")?;
            String::from_utf8_lossy(output.stdout.trim_ascii()).into_owned()
        }
    };
    match &verdict[..] {
        COVERED => Ok(()),
        FORKED => bail!(
            "site {id} holds another history than its peers, and may have the only copy of saved \
             updates: see docs/runbooks/rollback.md. To erase that history, add --erase-fork"
        ),
        _ => bail!(
            "site {id} may have the only copy of saved updates: too few of its peers show a version \
             as new as its own, or its disk cannot be read. Wait for them, or recover without \
             --cold. To erase its disk all the same, add --erase-fork"
        ),
    }
}

/// The child's part.
pub(super) fn compare(folder: &Folder) -> Result<()> {
    let _owner = AsOwner::of(folder.path())?;
    let cluster = folder.displaced_cluster().map_or_else(|| folder.cluster(), Ok)?;
    let moved = folder.roster(&cluster).unwrap_or_default();
    let mut cards = moved.map_or_else(|| cluster.genesis.sites.clone(), |(roster, _)| roster.sites);
    // Its own replica would vouch for the very copy that is to be erased.
    let id = Config::load_or_last_good(folder)?.id;
    cards.retain(|card| card.id != id);
    let sources = Vec::from_iter(fs::read_dir(folder.data_dir())?.flatten().map(|it| it.path()));
    // No thread has been started yet, so this binds them all. No incarnation has the number 0.
    septet_warden::confine(folder, 0, &sources, &[])?;
    let version = septet_replica::process::newest_version(&cluster, sources)?;
    let Some(version) = version else {
        crate::process::say(COVERED);
        return Ok(());
    };
    let dnskey = version.key().dnskey_text(&cluster.origin);
    let sites = septet_client::Cluster { dnskey, ..roster::sites_at(&cluster, &cards) };
    let (own, seals) = (SealedPauses::of(&version), septet_client::seals(&sites));
    let others = seals.iter().filter(|(_, theirs)| !own.agrees_with(theirs)).count();
    let covers = |theirs: &SealedPauses| theirs.height() >= own.height() && own.agrees_with(theirs);
    if seals.iter().filter(|(_, theirs)| covers(theirs)).count() > cluster.faults()
        && others <= cluster.faults()
    {
        crate::process::say(COVERED);
    } else if others > cluster.faults().min(seals.len() - others) {
        crate::process::say(FORKED);
    }
    Ok(())
}
