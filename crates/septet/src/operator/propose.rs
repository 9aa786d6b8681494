//! What is checked before anyone is asked to approve an order.

use super::{
    action::Wish,
    names::Part,
    order::{Order, ask_each},
    parent, rollover, words,
};
use crate::{cluster_file::learn_key, process::note, roster};
use anyhow::{Context, Result, bail, ensure};
use septet_client::operators::{preview, zone_keys};
use septet_ledger::{
    Cluster, Level, SiteCard,
    operators::{Action, Mandate, Objection, Preview, Prior, Proposal},
};
use std::{
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

/// What a mandate needs besides its plain action: its terms, a condition, and all approvals.
const OVERHEAD_BYTES: usize = 512;
const PREVIEWS_AT_ONCE: usize = 24;
const REFUSED: &str = "the sites would refuse this order";
const ADVICE: &str = "check --cluster, and that this machine is in the sites' export_to";

/// How the sites are asked what an order would do.
#[derive(Debug, Default, clap::Args)]
pub struct Inquiry {
    /// The cluster's cluster.json, by which the sites are asked what the order would do
    /// [default: the one beside the genesis file or in this folder, or else the genesis file's addresses]
    #[arg(long, value_name = "FILE", global = true)]
    cluster: Option<PathBuf>,
    /// Do not ask the sites, as for an order that depends on another which is not submitted yet
    #[arg(long, global = true)]
    unchecked: bool,
    #[arg(skip)]
    was_checked_below_level_8: AtomicBool,
}

impl Inquiry {
    /// The actions for `wish`, unless it could not take effect. Only a long list takes more than one.
    pub(super) fn actions(
        &self,
        cluster: &Cluster,
        genesis_file: &Path,
        wish: Wish,
    ) -> Result<Vec<Action>> {
        let mut sites = self.sites(cluster, genesis_file)?;
        let needs_sites = matches!(wish, Wish::TakeDateBack | Wish::RaiseLevel { .. })
            || !(self.unchecked || matches!(wish, Wish::Freeze));
        if needs_sites && sites.dnskey.is_empty() {
            learn_key(cluster, &mut sites);
        }
        match wish.list()? {
            Some((verb, names)) => {
                self.check_list(cluster, &sites, names.parts(&verb, &cluster.origin)?)
            }
            None => Ok(vec![self.action(cluster, sites, wish)?]),
        }
    }

    fn check_list(
        &self,
        cluster: &Cluster,
        sites: &septet_client::Cluster,
        parts: Vec<Part>,
    ) -> Result<Vec<Action>> {
        let previews = ask_each("checking the names", &parts, PREVIEWS_AT_ONCE, |it| {
            self.ask(sites, &it.action)
        })?;
        if previews.contains(&None) {
            self.go_on_unchecked(false)?;
        }
        let check = |(Part { action, places }, preview): (Part, Option<Preview>)| {
            let Some(preview) = preview else { return Ok(action) };
            if let Err(Objection::OfName { index, why }) = preview.decision
                && let Some(place) = places.get(usize::from(index))
            {
                bail!("{REFUSED}: {place}: {why}");
            }
            bind(cluster, action, preview)
        };
        parts.into_iter().zip(previews).map(check).collect()
    }

    fn ask(&self, sites: &septet_client::Cluster, action: &Action) -> Option<Preview> {
        let preview = (!self.unchecked).then(|| preview(sites, action))??;
        self.was_checked_below_level_8.fetch_or(preview.level < Level::V8, Relaxed);
        Some(preview)
    }

    /// One for the proposal of any of its [actions](Self::actions).
    pub(super) fn nonce(&self) -> [u8; 16] {
        let mut nonce: [u8; 16] = rand::random();
        if !self.was_checked_below_level_8.load(Relaxed) {
            nonce[..4].copy_from_slice(&Proposal::UNCONDITIONAL);
        }
        nonce
    }

    /// Rule: an order that the sites have not checked is written only if that was asked for, or if
    /// it `is_thaw`, which can be prepared offline beside its freeze.
    fn go_on_unchecked(&self, is_thaw: bool) -> Result<()> {
        const RISK: &str = "may be refused, and replaces whatever is there when it is submitted";
        ensure!(
            self.unchecked || is_thaw,
            "too few sites have checked this order: {ADVICE}. With --unchecked it is written all \
             the same, but it then {RISK}"
        );
        note(format_args!("warning: the sites have not checked this order. It {RISK}"));
        Ok(())
    }

    fn action(
        &self,
        cluster: &Cluster,
        sites: septet_client::Cluster,
        mut wish: Wish,
    ) -> Result<Action> {
        let mut action = wish.clone().into_action(cluster, &sites)?;
        check_offline(cluster, &action)?;
        if matches!(
            action,
            Action::Freeze | Action::TakeDateBack { .. } | Action::RaiseLevel { .. }
        ) {
            return Ok(action);
        }
        if let Some(option) = wish.kept_option() {
            let Some(Preview { prior, .. }) = self.ask(&sites, &action) else {
                bail!("give {option}: the sites have not told its present value. Or {ADVICE}")
            };
            wish.keep(prior.as_ref());
            action = wish.clone().into_action(cluster, &sites)?;
        }
        let preview = self.ask(&sites, &action);
        if let Wish::RetireKey { tag, ds_ttl, parent_ds } = wish
            && preview.as_ref().is_none_or(|it| it.decision.is_ok())
        {
            let keys = (!self.unchecked).then(|| zone_keys(&sites, cluster)).flatten();
            ensure!(self.unchecked || keys.is_some(), "no site has shown its keys: {ADVICE}");
            let level = preview.as_ref().map(|it| it.level);
            parent::check(
                parent_ds.as_deref(),
                &cluster.origin,
                (tag, ds_ttl),
                keys.as_ref(),
                level,
            )?;
        }
        let Some(preview) = preview else {
            self.go_on_unchecked(action == Action::Thaw)?;
            return Ok(action);
        };
        if matches!(action, Action::RollKey { .. }) {
            let reports = Vec::from_iter(septet_client::status(&sites).into_iter().flatten());
            rollover::memory_notes(&reports).iter().for_each(note);
        }
        bind(cluster, action, preview)
    }

    fn sites(&self, cluster: &Cluster, genesis_file: &Path) -> Result<septet_client::Cluster> {
        if let Some(file) = &self.cluster {
            let sites = septet_client::Cluster::load(file)?;
            ensure!(sites.origin == cluster.origin, "{} is of another zone", file.display());
            return Ok(sites);
        }
        let usual = [genesis_file.with_file_name("cluster.json"), "cluster.json".into()];
        let mut found = usual.iter().flat_map(septet_client::Cluster::load);
        let found = found.find(|sites| sites.origin == cluster.origin);
        Ok(found.unwrap_or_else(|| roster::sites_at(cluster, &cluster.genesis.sites)))
    }
}

/// As [`check_offline`], for a file that someone else may have written.
pub(super) fn check_file(cluster: &Cluster, order: &Order) -> Result<()> {
    ensure!(
        order.first().proposal.cluster == cluster.id,
        "it is for another cluster's genesis file"
    );
    order.parts.iter().try_for_each(|part| check_offline(cluster, part.proposal.action.plain()))
}

/// Fails if the genesis file alone shows that `action` could never take effect, or must not.
fn check_offline(cluster: &Cluster, action: &Action) -> Result<()> {
    let (count, operators) = (cluster.genesis.sites.len(), &cluster.genesis.operators);
    match action {
        Action::ReplaceSite(SiteCard { id: site, .. })
        | Action::CancelReplacement { site }
        | Action::ChangeAdministrator { site, .. } => ensure!(
            (1..=count).contains(&usize::from(*site)),
            "there is no site {site}: this cluster has sites 1 to {count}, and their number cannot change"
        ),
        Action::SetSerialPeriod { period_ms } => period_ms.check(&cluster.genesis.settings)?,
        Action::ChangeOperator(new) if operators.iter().all(|old| old.name != new.name) => {
            return Err(Objection::NoSuchOperator).context(REFUSED);
        }
        _ => {}
    }
    ensure!(
        borsh::object_length(action)? + OVERHEAD_BYTES <= Mandate::MAX_BYTES,
        "with its approvals the order would have over {} bytes",
        Mandate::MAX_BYTES
    );
    action.check_form(&cluster.origin).context(REFUSED)?;
    if let Action::SetRecords { name, rtype, ttl, data } = action {
        words::records(&cluster.origin, name, rtype, *ttl, data)?;
    }
    Ok(())
}

/// `action`, bound to what it replaces if the cluster's level permits that.
fn bind(cluster: &Cluster, action: Action, preview: Preview) -> Result<Action> {
    let Preview { level, decision, prior, .. } = preview;
    action.check_level(cluster, level).context(REFUSED)?;
    decision.context(REFUSED)?;
    if let Action::SetRecords { name, rtype, data, .. } = &action
        && data.is_empty()
    {
        let is_absent = matches!(prior, Some(Prior::Records { count: 0, .. }));
        ensure!(!is_absent, "{name} has no {rtype} records to delete");
        ensure!(
            level >= Level::V7 || rtype != "NS",
            "at level {level} any registrar could then register {name} Order raise-level {} first, \
             or add --unchecked if the name is to be free",
            Level::V7
        );
    }
    Ok(match prior.filter(|_| level >= Level::V7) {
        Some(prior) => Action::IfUnchanged { prior, order: action.into() },
        None => action,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::testing::Log;

    #[test]
    fn no_order_is_written_unchecked_unless_that_is_asked_for() {
        let cluster = Log::new(1, 0).cluster;
        let mut sites = roster::sites_at(&cluster, &cluster.genesis.sites);
        sites.replicas.clear();
        let is_written = [false, true].map(|unchecked| {
            let wish = Wish::Suspend { registrar: "r1".into() };
            Inquiry { unchecked, ..Inquiry::default() }
                .action(&cluster, sites.clone(), wish)
                .is_ok()
        });
        assert_eq!(is_written, [false, true]);
    }

    /// A person or an older release may have written it, and level 6 would sign it.
    #[test]
    fn an_order_that_other_servers_would_not_load_is_refused_whoever_proposed_it() {
        let cluster = Log::new(1, 0).cluster;
        let addresses = |count| Vec::from_iter((0..count).map(|i| format!("192.0.2.{i}")));
        let orders =
            [("A", addresses(100)), ("A", addresses(101)), ("SSHFP", vec!["1 1 abcd".into()])];
        let verdicts = orders.map(|(rtype, data)| {
            let (name, rtype) = ("x.quill.".into(), rtype.into());
            check_offline(&cluster, &Action::SetRecords { name, rtype, ttl: 9, data }).is_ok()
        });
        assert_eq!(verdicts, [true, false, false]);
    }
}
