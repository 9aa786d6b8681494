//! An endorsement is a line of text by which an operator or administrator shows that they hold
//! their key, and have seen the same genesis as everyone else.
//!
//! It is an approval of a fixed proposal that expired in 1970, so no site would take it as an order.

use super::key;
use crate::{
    genesis,
    process::{note, say},
    text::printable,
};
use anyhow::{Context, Result, ensure};
use septet_ledger::{
    Cluster, Roster,
    operators::{Action, Approval, Mandate, Proposal},
};
use septet_warden::files;
use std::path::Path;

const PREFIX: &str = "endorsement:";

fn unapproved(cluster: &Cluster) -> Mandate {
    let proposal =
        Proposal { action: Action::Thaw, cluster: cluster.id, expires_s: 0, nonce: [0; 16] };
    Mandate { proposal, approvals: Vec::new() }
}

/// Shows what the genesis says, and prints the endorsement.
pub(super) fn run(cluster: &Cluster, key_file: &Path) -> Result<()> {
    let (key, genesis) = (key::load(key_file)?, &cluster.genesis);
    let holder = super::holder(&Roster::at_genesis(genesis), key.verifying_key().as_bytes());
    let holder = holder.with_context(|| {
        format!("the genesis does not name the key in {}: have it made again", key_file.display())
    })?;
    for card in &genesis.sites {
        let digest = crate::site::card_digest(card);
        note(format_args!(
            "site {} of {} at {}, card {digest}",
            card.id, cluster.origin, card.host
        ));
    }
    let operators = Vec::from_iter(genesis.operators.iter().map(|it| printable(&it.name)));
    note(format_args!("operators: {}", operators.join(", ")));
    let registrars = Vec::from_iter(genesis.registrars.iter().map(|it| printable(&it.name)));
    note(format_args!("registrars: {}", registrars.join(", ")));
    crate::backup::note_rights(genesis);
    note(genesis::fingerprint(genesis));
    note("if all that is right, send the fingerprint and this line to the others:");
    let mut mandate = unapproved(cluster);
    mandate.approve(&key);
    say(format_args!("{holder} {PREFIX}{}", hex::encode(borsh::to_vec(&mandate.approvals[0])?)));
    Ok(())
}

/// Reads an approved proposal, or any text with endorsements in it, such as a saved chat.
pub(crate) fn read_approvals(cluster: &Cluster, path: &Path) -> Result<Mandate> {
    let text = files::read(path)?;
    if text.trim_start().starts_with('{') {
        return files::read_json(path);
    }
    let mut mandate = unapproved(cluster);
    for (line, number) in text.lines().zip(1..) {
        let Some((_, rest)) = line.split_once(PREFIX) else { continue };
        let digits = rest.split(|c: char| !c.is_ascii_hexdigit()).next().unwrap_or_default();
        let at = format!("{}, line {number}", path.display());
        let approval: Approval = (hex::decode(digits).ok())
            .and_then(|bytes| borsh::from_slice(&bytes).ok())
            .with_context(|| format!("{at}: the endorsement is not whole"))?;
        ensure!(
            approval.is_for(&mandate.proposal),
            "{at}: the endorsement is of another genesis, or was changed on its way"
        );
        mandate.approvals.push(approval);
    }
    Ok(mandate)
}
