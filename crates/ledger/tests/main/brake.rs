//! The brake on deletions.

use crate::{
    execution::{name, outcome, run},
    operators::order,
    registry::Registry,
};
use septet_ledger::{
    DeletionLimit, Level, Role, Standing,
    operators::{Action, Verb},
    update::Refusal,
};

const BRAKED: Result<(), Refusal> = Err(Refusal::Braked);

fn registry(level: Level) -> Registry {
    Registry::of(level, &String::from_iter((0..9).map(|k| format!("d{k} NS a.\n"))))
}

fn limit(it: &mut Registry, registrar: Option<&str>, per_hour: u32) {
    let (registrar, deletions) = (registrar.map(Into::into), DeletionLimit::PerHour(per_hour));
    order(&mut it.log, Action::SetBrake { registrar, deletions, quota: None }).unwrap();
}

fn standing(it: &Registry) -> Standing {
    it.log.state().standing(&name("r1.")).unwrap()
}

#[test]
fn it_is_on_in_a_new_cluster_and_off_in_one_that_was_raised() {
    assert_eq!(standing(&registry(Level::NEWEST)).deletions_left(), Some(10_000));
    let mut it = registry(Level::V6);
    it.log.raise();
    assert_eq!((standing(&it).deletions_left(), it.log.state().delegations()), (None, Some(9)));
    it.log = it.log.successor();
    assert_eq!(standing(&it).deletions_left(), None);
}

#[test]
fn it_counts_what_leaves_the_dns_by_each_updates_result() {
    let mut it = registry(Level::NEWEST);
    limit(&mut it, None, 2);
    it.set_role("r1", Role::Backend);
    assert_eq!(it.send(1, "delete d0~\ndelete d1~\nhold d2~"), BRAKED);
    it.send(1, "delete d0~\nhold d1~").unwrap();
    for no_credit in [
        "add new~ 1 NS a.\nhold new~",
        "delete new~",
        "add x~ 1 NS a.\ndelete x~",
        "delete d2~\nadd d2~ 1 NS b.",
        "transfer d3~ r2",
    ] {
        it.send(1, no_credit).unwrap();
        assert_eq!(
            ["delete d2~", "hold d2~", "delete d3~ NS"].map(|lines| it.send(1, lines)),
            [BRAKED; 3]
        );
    }
    it.send(1, "release d1~\ndelete d2~").unwrap();
    it.send(2, "delete d3~").unwrap();
    it.order(Verb::Hold, &["d4", "d5", "d6"]).unwrap();
    assert_eq!(it.log.state().braked(), [standing(&it)]);
}

#[test]
fn a_higher_limit_ends_the_alarm_and_revives_no_refused_update() {
    let mut it = registry(Level::NEWEST);
    limit(&mut it, None, 0);
    let refused = it.sign(1, "delete d0~");
    run(&mut it.log, &[&refused]);
    limit(&mut it, Some("r2"), 5);
    assert_eq!(it.log.state().braked().len(), 1);
    limit(&mut it, Some("r1"), 5);
    run(&mut it.log, &[&refused]);
    assert_eq!((outcome(&it.log, &refused), it.log.state().braked()), (Some(BRAKED), vec![]));
    it.send(1, "yxdomain d0~\ndelete d0~").unwrap();
}

#[test]
fn deletions_and_creations_count_for_an_hour() {
    let mut it = registry(Level::NEWEST);
    limit(&mut it, None, 3);
    let left_after = |it: &mut Registry, minutes: u64| {
        it.log.idle(minutes * 60_000);
        standing(it).deletions_left().unwrap()
    };
    it.send(1, "add new~ 1 NS a.").unwrap();
    assert_eq!([59, 2].map(|minutes| left_after(&mut it, minutes)), [4, 3]);
    it.send(1, "delete d0~\ndelete d1~").unwrap();
    assert_eq!(left_after(&mut it, 30), 1);
    assert_eq!(["delete d2~", "delete d3~"].map(|lines| it.send(1, lines)), [Ok(()), BRAKED]);
    assert_eq!([29, 2].map(|minutes| left_after(&mut it, minutes)), [0, 2]);
    assert_eq!(it.log.state().braked().len(), 1);
    assert_eq!((left_after(&mut it, 30), it.log.state().braked()), (3, vec![]));
}

#[test]
fn an_outage_before_a_deletion_is_no_part_of_its_hour() {
    let mut it = registry(Level::NEWEST);
    limit(&mut it, None, 1);
    it.log.lead(1..=7, 0);
    it.log.time_ms += 7_200_000;
    it.send(1, "delete d0~").unwrap();
    it.log.lead(1..=7, 0);
    assert_eq!(it.send(1, "delete d1~"), BRAKED);
    it.log.lead((1..=7).cycle().take(190), 20_000);
    assert_eq!(it.send(1, "delete d1~"), Ok(()));
}
