//! Thousands of random updates, and then every judge on the zone that they leave.

use super::{
    ORIGIN, ZONE, complaints, content, fields,
    history::{Lane, REGISTRARS, Step},
    key, knot, sign, submit, verified_export,
};
use septet_client::Client;
use septet_lab::{
    Rcode, Rtype,
    cluster::Cluster,
    outside::{Security, Unbound},
};
use std::collections::{BTreeMap, BTreeSet};

const LANES: u32 = 100;
const STEPS: usize = 40;

#[test]
fn after_random_updates_the_model_the_checkers_knot_and_unbound_all_agree() {
    let cluster = Cluster::builder().zone_text(ORIGIN, ZONE).start();
    let lanes = run_lanes(&cluster);

    let zone = verified_export(&cluster);
    assert_is_as_modelled(&zone, &lanes);

    let forged = zone.replacen("\tDS\t1 ", "\tDS\t9 ", 1);
    assert_eq!(complaints(&cluster, &forged).len(), 3, "a checker passes a forged DS");

    let names = names_of(&lanes);
    knot::compare(&cluster, &names);
    let kinds = unbound_validates(&cluster, &content(&zone), &names);
    // Absent names, empty non-terminals, and delegations without and with a DS.
    assert!(kinds.len() == 4 && kinds.values().all(|&count| count > 50), "{kinds:?}");
}

#[track_caller]
pub fn assert_is_as_modelled(zone: &str, lanes: &[Lane]) {
    let model = lanes.iter().flat_map(Lane::records).chain([ZONE.into()]);
    let (due, exported) = (content(&model.collect::<Vec<_>>().join("\n")), content(zone));
    let missing: Vec<_> = due.iter().filter(|line| exported.binary_search(line).is_err()).collect();
    let extra: Vec<_> = exported.iter().filter(|line| due.binary_search(line).is_err()).collect();
    assert!(due == exported, "the export lacks {missing:#?} and should not have {extra:#?}");
}

/// The names of the imported zone, all that the lanes may use, and those above them.
pub fn names_of(lanes: &[Lane]) -> Vec<String> {
    let names = lanes.iter().flat_map(Lane::names);
    with_ancestors(names.chain(fields(ZONE).map(|fields| fields[0].into())))
}

fn run_lanes(cluster: &Cluster) -> Vec<Lane> {
    let mut lanes: Vec<_> = (0..LANES).map(Lane::new).collect();
    let plans: Vec<Vec<Step>> = lanes.iter_mut().map(|lane| lane.plan(STEPS)).collect();
    let count = |rcode| plans.iter().flatten().filter(|step| step.rcode == rcode).count();
    let refusals =
        [Rcode::REFUSED, Rcode::NXDOMAIN, Rcode::YXDOMAIN, Rcode::NXRRSET, Rcode::YXRRSET];
    assert!(count(Rcode::NOERROR) > 2000 && refusals.into_iter().all(|rcode| count(rcode) > 20));
    carry_out(cluster, &plans);
    lanes
}

/// Follows the plans side by side, and checks the outcome of each update against the model.
pub fn carry_out(cluster: &Cluster, plans: &[Vec<Step>]) {
    let keys: Vec<_> = (1..=REGISTRARS).map(|r| key(cluster, &format!("r{r}"))).collect();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(cluster.description());
        let follow = async |plan: &Vec<Step>| {
            let mut story = String::new();
            for Step { registrar, script, rcode } in plan {
                story += &format!("r{}, due {rcode}:\n{script}\n", registrar + 1);
                let outcome = submit(&client, &sign(&keys[*registrar], script)).await;
                assert_eq!(outcome, *rcode, "at the last of these:\n{story}");
            }
        };
        futures::future::join_all(plans.iter().map(follow)).await;
    });
}

fn ancestors(name: &str) -> impl Iterator<Item = &str> {
    let above = name.match_indices('.').map(|(dot, _)| &name[dot + 1..]);
    above.filter(|name| !name.is_empty())
}

fn with_ancestors(names: impl Iterator<Item = String>) -> Vec<String> {
    let mut all = BTreeSet::new();
    for name in names {
        all.extend(ancestors(&name).map(String::from));
        all.insert(name);
    }
    all.into_iter().collect()
}

/// Asks for the DS of every name that is not inside a delegation. Counts the names by whether
/// they exist, are delegated, and have a DS.
pub fn unbound_validates(
    cluster: &Cluster,
    records: &[String],
    names: &[String],
) -> BTreeMap<(bool, bool, bool), usize> {
    let zone = records.join("\n");
    let owners_of = |rtype| fields(&zone).filter(move |f| f[3] == rtype).map(|f| f[0]);
    let cuts: BTreeSet<_> = owners_of("NS").filter(|&name| name != ORIGIN).collect();
    let existing = with_ancestors(fields(&zone).map(|fields| fields[0].into()));
    let signed: Vec<_> = owners_of("DS").collect();

    let (unbound, mut kinds) = (Unbound::of(cluster), BTreeMap::new());
    let is_ours = |name: &&String| *name != ORIGIN && !ancestors(name).any(|a| cuts.contains(a));
    for name in names.iter().filter(is_ours) {
        let (security, reply) = unbound.resolve(name, Rtype::DS);
        let (exists, count) =
            (existing.contains(name), signed.iter().filter(|s| *s == name).count());
        let rcode = if exists { Rcode::NOERROR } else { Rcode::NXDOMAIN };
        let got = (security, reply.rcode, reply.records(Rtype::DS).count());
        assert_eq!(got, (Security::Secure, rcode, count), "{name}: {reply:?}");
        *kinds.entry((exists, cuts.contains(name.as_str()), count > 0)).or_insert(0) += 1;
    }
    kinds
}
