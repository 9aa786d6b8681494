//! What is checked before anyone is asked to approve an order.

use super::{
    action::Wish,
    names::Part,
    order::{Order, ask_each},
    parent, rollover, words,
};
use crate::{cluster_file::learn_key, older_sites, process::note, roster};
use anyhow::{Context, Result, bail, ensure};
use septet_client::operators::{preview, zone_keys};
use septet_ledger::{
    Cluster, Level, SiteCard,
    operators::{Action, Mandate, Objection, Preview, Prior},
};
use std::path::{Path, PathBuf};

/// What a mandate needs besides its plain action: its terms, a condition, and all approvals.
const OVERHEAD_BYTES: usize = 512;
const PREVIEWS_AT_ONCE: usize = 24;
const REFUSED: &str = "the sites would refuse this order";

/// How the sites are asked what an order would do.
#[derive(Debug, Default, clap::Args)]
pub struct Inquiry {
    /// The cluster's cluster.json, by which the sites are asked what the order would do
    /// [default: the one beside the genesis file or in this folder, or else the genesis file's addresses]
    #[arg(long, value_name = "FILE", global = true)]
    cluster: Option<PathBuf>,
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
        if sites.dnskey.is_empty() {
            learn_key(cluster, &mut sites);
        }
        match wish.list()? {
            Some((verb, names)) => bind_list(&sites, names.parts(&verb, &cluster.origin)?),
            None => Ok(vec![action(cluster, &sites, wish)?]),
        }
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

/// Rule: no order is written without its condition, which only the sites can give.
fn checked(
    sites: &septet_client::Cluster,
    action: &Action,
    preview: Option<Preview>,
) -> Result<Preview> {
    // Below level 9 a preview has another layout.
    let needed = if let Action::LimitRedirections { .. } = action { Level::V10 } else { Level::V9 };
    older_sites::heard(preview, sites, needed, "too few sites have checked this order")
}

fn bind_list(sites: &septet_client::Cluster, parts: Vec<Part>) -> Result<Vec<Action>> {
    let previews =
        ask_each("checking the names", &parts, PREVIEWS_AT_ONCE, |it| preview(sites, &it.action))?;
    let check = |(Part { action, places }, preview)| {
        let preview = checked(sites, &action, preview)?;
        if let Err(Objection::OfName { index, why }) = preview.decision
            && let Some(place) = places.get(usize::from(index))
        {
            bail!("{REFUSED}: {place}: {why}");
        }
        preview.decision.context(REFUSED)?;
        Ok(preview.bind(action))
    };
    parts.into_iter().zip(previews).map(check).collect()
}

fn action(cluster: &Cluster, sites: &septet_client::Cluster, mut wish: Wish) -> Result<Action> {
    let mut action = wish.clone().into_action(cluster, sites)?;
    check_offline(cluster, &action)?;
    if action == Action::Freeze {
        return Ok(freeze(sites));
    } else if !action.needs_condition() {
        return Ok(action);
    }
    let mut told = checked(sites, &action, preview(sites, &action))?;
    if wish.keep(told.prior.as_ref().and_then(Prior::value)) {
        action = wish.clone().into_action(cluster, sites)?;
        // The condition stays that of the value which is kept.
        told.decision = checked(sites, &action, preview(sites, &action))?.decision;
    }
    told.decision.context(REFUSED)?;
    match wish {
        Wish::RetireKey { tag, ds_ttl, parent_ds } => {
            let keys = zone_keys(sites, cluster);
            let keys =
                keys.with_context(|| crate::silence::explain("no site has shown its keys", sites))?;
            parent::check(parent_ds.as_deref(), &cluster.origin, (tag, ds_ttl), &keys)?;
        }
        Wish::Thaw if older_sites::refuse(sites, Level::V10).is_err() => note(
            "the sites run a release before 0.4.0. If nothing is frozen now, they let this thaw end \
             the next freeze",
        ),
        Wish::RollKey { .. } => {
            let reports = Vec::from_iter(septet_client::status(sites).into_iter().flatten());
            rollover::memory_notes(&reports).iter().for_each(note);
        }
        _ => {}
    }
    if let Action::SetRecords { name, rtype, data, .. } = &action
        && let Some(Prior::Records { count: 0, .. }) = told.prior.as_ref().and_then(Prior::value)
    {
        ensure!(!data.is_empty(), "{name} has no {rtype} records to delete");
    }
    Ok(told.bind(action))
}

/// An emergency may be no time to ask the sites, so this one order can do without them.
fn freeze(sites: &septet_client::Cluster) -> Action {
    let action =
        preview(sites, &Action::Freeze).map_or(Action::Freeze, |it| it.bind(Action::Freeze));
    if action == Action::Freeze {
        note(
            "the sites have not told how many thaws there have been, so this machine's clock decides \
             which thaws are later than this freeze, and make it void. Sites before release 0.4.0 do \
             not check that",
        );
    }
    action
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

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::testing::Log;

    #[test]
    fn no_order_is_written_that_the_sites_have_not_checked_but_a_freeze() {
        let cluster = Log::new(1, 0).cluster;
        let mut sites = roster::sites_at(&cluster, &cluster.genesis.sites);
        sites.replicas.clear();
        let wishes = [Wish::Suspend { registrar: "r1".into() }, Wish::Thaw, Wish::Freeze];
        assert_eq!(wishes.map(|it| action(&cluster, &sites, it).is_ok()), [false, false, true]);
    }

    /// A person or an older release may have written it.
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
