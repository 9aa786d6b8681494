//! The alarm at a mass change, and the limit on redirections.

use crate::{
    execution::{name, run},
    operators::order,
    registry::Registry,
};
use septet_ledger::{
    DeletionLimit, Level, RedirectionLimit, Role, operators::Action, update::Refusal,
};

const REFUSED: Result<(), Refusal> = Err(Refusal::TooManyRedirections);

fn ds(tag: u8) -> String {
    format!("DS {tag} 15 2 {}", "01".repeat(32))
}

fn registry(level: Level, names: usize) -> Registry {
    let delegation =
        |k| format!("d{k} NS a.\nd{k} NS ns.d{k}\nns.d{k} A 192.0.2.1\nd{k} {}\n", ds(1));
    Registry::of(level, &String::from_iter((0..names).map(delegation)))
}

fn limit(it: &mut Registry, registrar: Option<&str>, limit: RedirectionLimit) {
    let registrar = registrar.map(Into::into);
    order(&mut it.log, Action::LimitRedirections { registrar, limit }).unwrap();
}

fn count(it: &Registry) -> u64 {
    it.log.state().standing(&name("r1.")).unwrap().redirections
}

fn alarms(it: &Registry) -> Vec<String> {
    it.log.state().mass_changers().into_iter().map(|it| it.registrar).collect()
}

#[test]
fn a_limit_of_zero_refuses_just_what_could_lead_resolvers_elsewhere() {
    let mut it = registry(Level::NEWEST, 2);
    it.set_role("r1", Role::Backend);
    limit(&mut it, None, RedirectionLimit::PerHour(0));
    for harmless in [
        "add new~ 1 NS a.",
        "delete d1~ NS a.",
        "add d0~ 7 NS a.",
        "delete d0~ NS\nadd d0~ 1 NS a.\nadd d0~ 1 NS ns.d0~",
        &format!("add d0~ 1 {}", ds(2)),
        &format!("delete d0~ {}", ds(1)),
        "hold d1~\ntransfer d1~ r2",
    ] {
        assert_eq!(it.send(1, harmless), Ok(()), "{harmless}");
    }
    assert!(alarms(&it).is_empty());
    for harmful in [
        "add d0~ 1 NS b.",
        "add d1~ 1 NS b.",
        "add ns.d0~ 1 AAAA ::1",
        "delete d0~ DS",
        &format!("delete d0~ DS\nadd d0~ 1 {}", ds(3)),
        "delete new~",
        "delete new~\nadd new~ 1 NS b.",
    ] {
        assert_eq!(it.send(1, harmful), REFUSED, "{harmful}");
    }
    assert_eq!((count(&it), alarms(&it)), (0, vec!["r1".into()]));
}

#[test]
fn a_limit_holds_within_a_block_and_for_an_hour_and_counts_nothing_that_is_refused() {
    let mut it = registry(Level::NEWEST, 9);
    limit(&mut it, None, RedirectionLimit::PerHour(0));
    limit(&mut it, Some("r1"), RedirectionLimit::PerHour(3));
    let deletions = DeletionLimit::PerHour(0);
    order(&mut it.log, Action::SetBrake { registrar: None, deletions, quota: None }).unwrap();
    assert_eq!(it.send(1, "delete d8~\ndelete ns.d8~"), Err(Refusal::Braked));
    it.send(1, "delete d0~ DS\nadd d0~ 1 NS b.").unwrap();
    it.log.idle(30 * 60_000);
    let updates = [1, 2, 3].map(|k| it.sign(1, &format!("delete d{k}~ DS")));
    run(&mut it.log, &updates.each_ref());
    assert_eq!((count(&it), it.send(1, "delete d3~ DS")), (3, REFUSED));
    it.log.idle(32 * 60_000);
    assert_eq!(it.send(1, "delete d3~ DS\ndelete d4~ DS"), REFUSED);
    it.send(1, "delete d3~ DS").unwrap();
    it.log.idle(62 * 60_000);
    assert_eq!((count(&it), alarms(&it)), (0, vec![]));
}

#[test]
fn by_default_a_mass_change_goes_through_and_raises_the_alarm_also_in_a_raised_cluster() {
    for level in [Level::V8, Level::V9, Level::NEWEST] {
        let mut it = registry(level, 1_002);
        if level != Level::NEWEST {
            it.log.raise();
        }
        for first in (0..1_000).step_by(50) {
            let lines = (first..first + 50).map(|k| format!("delete d{k}~ DS\n"));
            it.send(1, String::from_iter(lines).trim_end()).unwrap();
        }
        assert!(alarms(&it).is_empty());
        it.send(1, "add d1000~ 1 NS b.").unwrap();
        assert_eq!((count(&it), alarms(&it)), (1_001, vec!["r1".into()]));

        limit(&mut it, Some("r2"), RedirectionLimit::Off);
        assert_eq!(alarms(&it), ["r1"]);
        limit(&mut it, Some("r1"), RedirectionLimit::Off);
        it.send(1, "delete d1001~ DS").unwrap();
        limit(&mut it, Some("r1"), RedirectionLimit::Alarm);
        assert!(alarms(&it).is_empty());
    }
}
