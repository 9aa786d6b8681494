//! Founds a new cluster on an estate, under the same zone key.
//!
//! The proposal fixes all of the new genesis file but its dealings. A survivor's dealing is that
//! file with its own dealing in it, so anyone can put the whole together.

use super::{
    bundle, safety,
    salvage::{self, Sources},
    survivor::{ESTATE, EstateHead, Purpose, Step, Survivor},
};
use crate::{
    genesis,
    operator::Terms,
    paths::{self, read_all},
    process::{now_s, say},
    site,
};
use anyhow::{Context, Result, anyhow, bail, ensure};
use rand::{rand_core::UnwrapErr, rngs::SysRng};
use septet_ledger::{
    Cluster, Genesis, Roster, SiteCard, State, Tenure,
    operators::{Action, Mandate, Operator},
    rescue::{Estate, Heritage, Predecessors, SUCCESSORS_LEAD},
};
use septet_replica::remains;
use septet_threshold::OneTimeKey;
use septet_warden::{Folder, files};
use std::path::{Path, PathBuf};

fn heritage(genesis: &mut Genesis) -> Result<&mut Heritage> {
    genesis.heritage.as_mut().context("that file is not of a re-founded cluster")
}

/// The checked genesis of a successor, without dealings.
fn draft(
    estate: &Estate,
    step: u32,
    sites: &[SiteCard],
    operators: &[Operator],
) -> Result<Genesis> {
    check_sites(estate.cluster(), &estate.state().affairs.roster, sites)?;
    let draft = estate.draft(step, sites.to_vec(), operators.to_vec());
    draft.check().context("cannot found this cluster")?;
    Ok(draft)
}

/// Reads the cards of a successor, and checks what can be checked before a withdrawal.
pub fn read_cards(cluster: &Cluster, cards: &[PathBuf]) -> Result<Vec<SiteCard>> {
    let mut sites: Vec<SiteCard> = read_all(cards)?;
    sites.sort_by_key(|card| card.id);
    check_sites(cluster, &Roster::at_genesis(&cluster.genesis), &sites)?;
    let draft = Genesis { sites, ..cluster.genesis.clone() };
    draft.check_sites().context("cannot found this cluster")?;
    Ok(draft.sites)
}

fn check_sites(cluster: &Cluster, old: &Roster, sites: &[SiteCard]) -> Result<()> {
    ensure!(sites.len() == old.sites.len(), "the new cluster must have {} sites", old.sites.len());
    let founders = &cluster.genesis.sites;
    let is_old =
        |card: &&SiteCard| old.tenure(&card.site_key) == Tenure::InForce || founders.contains(card);
    if let Some(card) = sites.iter().find(is_old) {
        bail!("site {}'s card is of the old cluster: make a new one with `site init`", card.id);
    }
    Ok(())
}

/// What the operators know of earlier foundings.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Unfound {
    /// Confirms that no other survivors have founded this cluster again
    #[arg(long)]
    first: bool,
    /// Begin above this serial: the highest that an earlier founding, or the history after a snapshot, may have shown
    #[arg(long, value_name = "SERIAL")]
    above_serial: Option<u32>,
    /// Confirms that no site and no folder is left of the last founding, and gives up all that it has saved
    #[arg(long, requires = "above_serial")]
    nothing_left: bool,
    /// Confirms that the cluster which this site has dealt to before has never served, and never will
    #[arg(long, conflicts_with = "above_serial")]
    never_served: bool,
}

impl Unfound {
    /// Rule: there was an earlier founding, and it got further than any copy that is found, unless the
    /// operators say otherwise. Silence shows nothing, since its sites may only be out of reach.
    fn check(self, survivor: &Survivor, is_found: bool, was_seen: bool) -> Result<()> {
        if self.above_serial.is_some() {
            ensure!(
                is_found || self.nothing_left,
                "nothing was found of the last founding, so all that it has saved would be lost. Its \
                 sites may be off, out of reach or at new addresses: give a folder of any of them, or \
                 a backup of one, with --from. If there is none, or you go back to snapshots, add \
                 --nothing-left"
            );
            return Ok(());
        }
        let advice = "give each folder that is left of it with --from, and name the highest serial \
                      that it may have shown with --above-serial";
        ensure!(!is_found && !was_seen, "an earlier founding has served: {advice}");
        ensure!(
            self.never_served || !survivor.has_dealt()?,
            "this site has dealt to another cluster, which may be running out of its reach. Ask that \
             one's administrators. If it has never served, and never will, add --never-served. If it \
             has, stop its sites, {advice}"
        );
        ensure!(
            self.first || self.never_served,
            "other survivors may have founded the cluster again without this one, and a second \
             founding would lack what that has saved. Ask the operators. If there was none, add \
             --first. Otherwise {advice}"
        );
        Ok(())
    }
}

pub fn propose(
    dir: &Path,
    cards: &[PathBuf],
    operators: &[PathBuf],
    unfound: Unfound,
    sources: &Sources,
    terms: &Terms,
) -> Result<()> {
    let sites = read_cards(&Survivor::before_withdrawal(dir)?.cluster, cards)?;
    let survivor = &Survivor::open(dir)?;
    survivor.check_successor_is_down()?;
    let (settled, step) = (survivor.estate()?, survivor.next_step()?);
    let salvaged = salvage::gather(survivor, &settled, sources)?;
    // What is kept of a still earlier founding shows nothing of the last, which leaps ahead of that.
    let lead = |it: &Estate| it.serial().wrapping_sub(settled.serial()).cast_signed();
    let has_dealt = survivor.has_dealt()?;
    let is_of_the_last = |it| !has_dealt || lead(it) >= (SUCCESSORS_LEAD / 2).cast_signed();
    let was_seen =
        salvaged.is_none() && (survivor.is_succeeded() || survivor.has_seen_successor_of(&settled));
    unfound.check(survivor, salvaged.as_ref().is_some_and(is_of_the_last), was_seen)?;
    let above_serial = unfound.above_serial;
    // An earlier dealing may have been told a higher serial than has been salvaged.
    let is_news =
        salvaged.as_ref().is_some_and(|it| it.state().height() > settled.state().height());
    let dealt_serial = (survivor.has_dealt()? && !is_news).then(|| settled.serial());
    let serials = dealt_serial.into_iter().chain(above_serial);
    let is_first = salvaged.is_none() && above_serial.is_none() && dealt_serial.is_none();
    let base = salvaged.unwrap_or_else(|| settled.clone());
    let estate = serials.fold(base, |estate, serial| estate.leading(serial, step));
    let old = &estate.state().affairs.roster;
    let operators = if operators.is_empty() { old.operators.clone() } else { read_all(operators)? };
    draft(&estate, step, &sites, &operators)?;
    let (serial, estate) = (estate.serial(), estate.id());
    let action = match is_first {
        true => Action::Refound { estate, step, sites, operators },
        false => Action::RefoundAbove { estate, step, sites, operators, serial },
    };
    terms.propose(&survivor.cluster, action)
}

/// The estate that this site finds for the proposal in `file`, which has not been checked yet.
fn estate_for(
    survivor: &Survivor,
    settled: &Estate,
    file: &Path,
    sources: &Sources,
) -> Result<Estate> {
    let Mandate { proposal, .. } = files::read_json(file)?;
    // It makes no other cluster, so a dealing that was mislaid can be made again.
    if survivor.has_used(&proposal)? && survivor.approved(file, settled).is_ok() {
        return Ok(settled.clone());
    }
    survivor.check_successor_is_down()?;
    let salvaged = salvage::gather(survivor, settled, sources)?;
    let advice = "this site has found other remains of an earlier founding than the proposer: \
                  give it the proposer's rescue/salvage with --from, and if that does not help, \
                  propose again here";
    let Action::RefoundAbove { estate: id, step, serial, .. } = proposal.action else {
        ensure!(salvaged.is_none(), advice);
        ensure!(
            !survivor.has_dealt()? && !survivor.is_succeeded(),
            "the proposer knows of no earlier founding, and this site does: propose again here"
        );
        return Ok(settled.clone());
    };
    let estate = salvaged.unwrap_or_else(|| settled.clone()).leading(serial, step);
    ensure!(estate.id() == id, advice);
    Ok(estate)
}

/// Fails unless a survivor of this cluster has dealt in `file`.
fn check_dealing(survivor: &Survivor, file: &Path) -> Result<()> {
    let is_dealt = |it: Heritage| it.predecessor == survivor.cluster.id && !it.dealings.is_empty();
    let heritage = files::read_genesis(file)?.heritage;
    ensure!(heritage.is_some_and(is_dealt), "{} is no dealing of this cluster", file.display());
    Ok(())
}

fn check_no_renewal_is_due(estate: &Estate, expiry_s: u64) -> Result<()> {
    let lifetime_s = estate.cluster().genesis.settings.signature_lifetime_s;
    match estate.can_be_renewed() {
        true => safety::check_time_to_found(expiry_s, lifetime_s, now_s()),
        false => Ok(()),
    }
}

pub fn deal(
    survivor: &Survivor,
    file: &Path,
    out: &Path,
    abandon: bool,
    after: Option<&Path>,
    sources: &Sources,
) -> Result<()> {
    paths::ensure_free(out)?;
    let settled = survivor.estate()?;
    let shares = survivor.shares(&settled)?;
    let estate = estate_for(survivor, &settled, file, sources)?;
    let proposal = survivor.approved(file, &estate)?;
    let (Action::Refound { step, sites, operators, .. }
    | Action::RefoundAbove { step, sites, operators, .. }) = &proposal.action
    else {
        bail!("{} orders no founding", file.display())
    };
    if let Some(dealing) = after {
        check_dealing(survivor, dealing)?;
    } else if !survivor.has_dealt()? {
        check_no_renewal_is_due(&estate, survivor.expiry_s(&estate)?)?;
    }
    ensure!(
        abandon
            || matches!(proposal.action, Action::Refound { .. })
            || survivor.has_used(&proposal)?,
        "there was an earlier founding, and nothing shows that this one has all its saved updates: \
         start that cluster, or give it up with --abandon"
    );
    let me = survivor.config.id;
    let mut draft = draft(&estate, *step, sites, operators)?;
    draft.deal(me, &shares, &mut UnwrapErr(SysRng))?;
    let purpose = Purpose::Dealing { sites, abandon };
    let dealing = Step { number: *step, proposal: &proposal, estate: &settled, purpose };
    survivor.check_step(&dealing)?;
    let gives_up = matches!(proposal.action, Action::RefoundAbove { .. });
    survivor.wait_out_lost_sites(gives_up.then_some(file));
    survivor.take_step(&dealing)?;
    survivor.set_dealt_estate(&estate)?;
    files::write_json(out, &draft)?;
    say(format_args!("site {me} has dealt: send {} to whoever runs `rescue found`", out.display()));
    Ok(())
}

pub fn found(dealings: &[PathBuf], out: &Path) -> Result<()> {
    paths::ensure_free(out)?;
    let drafts =
        dealings.iter().map(|path| files::read_genesis(path)).collect::<Result<Vec<_>>>()?;
    let mut whole = drafts.first().context("there is no dealing")?.undealt();
    for (mut draft, path) in drafts.into_iter().zip(dealings) {
        ensure!(draft.undealt() == whole.undealt(), "{} is for another proposal", path.display());
        heritage(&mut whole)?.merge(heritage(&mut draft)?.clone());
    }
    let cluster = Cluster::new(whole).context("cannot found this cluster")?;
    files::write_json(out, &cluster.genesis)?;
    say(genesis::fingerprint(&cluster.genesis));
    say("next, at each new site: septet rescue join");
    Ok(())
}

pub fn join(dir: &Path, genesis_file: &Path, estate_file: &Path) -> Result<()> {
    let folder = Folder::open(dir)?;
    let _lock = folder.lock()?;
    ensure!(
        !files::exists(&folder.genesis_file())?,
        "{} has already joined a cluster",
        dir.display()
    );
    site::ensure_never_ran(&folder)?;
    let cluster = genesis::load_cluster(genesis_file)?;
    let heritage = cluster.genesis.heritage.as_ref().context("that cluster is not re-founded")?;
    let card: SiteCard = files::read_json(&folder.card_file())?;
    ensure!(cluster.genesis.sites.contains(&card), "that genesis does not hold this site's card");

    let (_, rest) = bundle::open::<EstateHead>(estate_file, ESTATE)?;
    let (estate, earlier_sites) = rest.tries_and::<Vec<SiteCard>>()?;
    let tries = heritage.tries(&cluster, estate.each_ref());
    let tries = tries.context("that is not the estate that the genesis names")?;
    let state =
        State::at_start(&cluster, tries.clone()).context("the genesis and its estate differ")?;

    let period = state.affairs.period.as_ref().context("a heritage has a key period")?;
    let keyring = remains::keyring(&folder.secrets_dir(), card.id, &state.affairs.roster)?;
    let secret = keyring.one_time_secret(&OneTimeKey(card.member.one_time_key))?;
    period.check(card.id, &secret).map_err(|error| match error.culprit() {
        Some(dealer) => anyhow!(error)
            .context(format!("the dealing of survivor {dealer} is bad: tell all sites")),
        None => error.into(),
    })?;
    files::write_json(
        &folder.predecessors_file(),
        &Predecessors::of(&cluster, &estate[1], &earlier_sites, now_s()),
    )?;
    site::install(&folder, &cluster.genesis, tries.each_ref())?;
    say(format_args!(
        "site {} has joined. The parent zone must already have this record:",
        card.id
    ));
    let keys = state.affairs.zone_keys().context("a heritage has a key")?;
    say(keys.active().context("no key is active")?.public.ds_text(&cluster.origin));
    say(genesis::fingerprint(&cluster.genesis));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::{keys::Algorithm, testing::Log};

    #[test]
    fn a_key_that_survivors_cannot_renew_with_is_dealt_just_before_the_signatures_expire() {
        let logs = [Log::serving(1, 0), Log::signing_with(Algorithm::P256, 1, 0)];
        let may_deal = |log: Log| check_no_renewal_is_due(&log.estate(), now_s() + 100).is_ok();
        assert_eq!(logs.map(may_deal), [false, true]);
    }
}
