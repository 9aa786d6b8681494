//! Roles, holds, locks and reservations. The simulator's model tries their combinations at random.

use crate::{
    execution::{exists, name, outcome, run},
    operators::{order, set},
};
use septet_client::{DEFAULT_LIFETIME, RegistrarKey, script};
use septet_ledger::{
    Level, Outcome, Quota, Registrar, Role,
    history::History,
    operators::{Action, Decision, NameObjection, Objection, Preview, Verb},
    testing::{Keys, Log},
    update::Refusal,
};
use septet_zone::{Draft, Owner, Place, import};
use std::time::{Duration, UNIX_EPOCH};

/// A log with the keys of `r1`, `r2` and `r3`. The first owns all delegations.
pub struct Registry {
    pub log: Log,
    keys: [RegistrarKey; 3],
}

impl Registry {
    /// `host` has two name servers, and `user` uses the first.
    fn new() -> Self {
        let text = "host NS ns1.host\nhost NS ns2.host\nns1.host A 192.0.2.1\nns2.host A 192.0.2.2\n\
                    host DS 1 15 1 0101010101010101010101010101010101010101\nuser NS ns1.host\n";
        Self::of(Level::NEWEST, text)
    }

    pub fn of(level: Level, delegations: &str) -> Self {
        let text = format!("$TTL 60\n@ SOA a. b. 1 1 1 1 1\n@ NS a.\n{delegations}");
        let zone = import(&name("quill."), "zone", text.as_bytes(), |_| Owner(1)).unwrap().trie;
        let (keys, mut secrets) =
            (["r1.", "r2.", "r3."].map(|it| RegistrarKey::generate(name(it))), Keys::new(1));
        let mut log = Log::of_zone([(); 7].map(|()| secrets.member(1)), secrets, zone, |genesis| {
            let entry = |key: &RegistrarKey| Registrar {
                name: key.name().to_string(),
                sig0_name: format!("{}.", key.name()),
                public_key: key.public_key(),
            };
            (genesis.format, genesis.registrars) = (level.0, keys.iter().map(entry).collect());
            genesis.settings.signature_lifetime_s = 86_400;
        });
        log.make_key();
        log.sign_zone();
        Self { log, keys }
    }

    /// In `lines`, `~` stands for the end of a name in the zone.
    pub fn sign(&self, registrar: usize, lines: &str) -> bytes::Bytes {
        let update = script::parse(&(lines.replace('~', ".quill.") + "\nsend\n"), &name("quill."));
        let now = UNIX_EPOCH + Duration::from_millis(self.log.time_ms);
        update.unwrap()[0].sign(&self.keys[registrar - 1], now, DEFAULT_LIFETIME).bytes().clone()
    }

    pub fn send(&mut self, registrar: usize, lines: &str) -> Outcome {
        let update = self.sign(registrar, lines);
        run(&mut self.log, &[&update]);
        outcome(&self.log, &update).unwrap()
    }

    pub fn send_update(&mut self, registrar: usize, update: &septet_client::Update) -> Outcome {
        let now = UNIX_EPOCH + Duration::from_millis(self.log.time_ms);
        let update = update.sign(&self.keys[registrar - 1], now, DEFAULT_LIFETIME).bytes().clone();
        run(&mut self.log, &[&update]);
        outcome(&self.log, &update).unwrap()
    }

    pub fn order(&mut self, verb: Verb, labels: &[&str]) -> Decision {
        order(&mut self.log, for_names(verb, labels))
    }

    pub fn set_role(&mut self, registrar: &str, role: Role) {
        order(&mut self.log, Action::SetRole { registrar: registrar.into(), role }).unwrap();
    }

    fn find(&self, label: &str) -> Place {
        Draft::new(name("quill."), self.log.state().zone.clone())
            .find(&name(&format!("{label}.quill.")))
    }

    fn growth_bytes(&self) -> [i64; 3] {
        [1, 2, 3].map(|owner| self.log.state().usage(Owner(owner)).growth_bytes)
    }
}

pub fn for_names(verb: Verb, labels: &[&str]) -> Action {
    Action::ForNames { verb, names: labels.iter().map(|label| format!("{label}.quill.")).collect() }
}

#[test]
fn a_held_name_leaves_only_the_glue_that_others_use_and_comes_back_whole() {
    let mut it = Registry::new();
    let before = it.find("host");
    it.send(1, "hold host~").unwrap();
    assert!(matches!(it.find("ns1.host"), Place::Registry(_)) && !exists(&it.log, "ns2.host"));
    assert_eq!(it.send(2, "add host~ 60 NS a."), Err(Refusal::NotOwner));
    assert_eq!(it.send(2, "nxdomain host~"), Err(Refusal::NameInUse));

    it.send(2, "add other~ 60 NS ns2.host~").unwrap();
    it.send(1, "hold user~").unwrap();
    assert!(exists(&it.log, "ns2.host") && !exists(&it.log, "ns1.host"));
    it.send(2, "delete other~").unwrap();
    assert_eq!((it.log.state().zone.len(), it.log.state().delegations()), (2, Some(0)));

    it.send(1, "yxrrset host~ TXT hold\nyxrrset host~ DS\nrelease host~").unwrap();
    assert_eq!((it.find("host"), it.growth_bytes()), (before, [0; 3]));
    let events = History::of(it.log.state(), &name("host.quill.")).events;
    assert!(events.iter().map(|event| &event.what).eq(["held (registrar)", "released"]));
}

/// Bug 1441.
#[test]
fn glue_has_the_history_of_its_delegation() {
    let mut it = Registry::of(Level::NEWEST, "host NS ns.host\nns.host A 192.0.2.1\na.co NS a.\n");
    let changes = |it: &Registry, of| History::of(it.log.state(), &name(of)).events.len();
    let steps = [
        "add ns.host~ 60 A 192.0.2.66",
        "hold host~",
        "release host~",
        "delete host~\ndelete ns.host~",
    ];
    for (count, lines) in (1..).zip(steps) {
        it.send(1, lines).unwrap();
        assert_eq!(changes(&it, "ns.host.quill."), count, "{lines}");
    }
    set(&mut it.log, "co.quill.", "TXT", &["t"]).unwrap();
    assert_eq!(["a.co.quill.", "free.co.quill."].map(|of| changes(&it, of)), [0, 0]);
}

/// Bug 2102.
#[test]
fn orders_about_a_name_above_count_only_if_it_can_have_glue() {
    let mut it = Registry::of(Level::NEWEST, "host NS ns.host\nns.host A 192.0.2.1\na.co NS a.\n");
    set(&mut it.log, "co.quill.", "TXT", &["t"]).unwrap();
    set(&mut it.log, "co.quill.", "TXT", &[]).unwrap();
    for verb in [Verb::Disown, Verb::Reserve, Verb::Unreserve] {
        order(&mut it.log, for_names(verb, &["co"])).unwrap();
    }
    for verb in [Verb::Hold, Verb::Lock, Verb::Unlock] {
        order(&mut it.log, for_names(verb, &["host"])).unwrap();
    }
    let changes = |of| History::of(it.log.state(), &name(of)).events.len();
    assert_eq!(["a.co.quill.", "ns.host.quill."].map(changes), [0, 3]);
}

/// Bug 2273.
#[test]
fn an_order_about_a_host_below_a_suffix_is_not_in_the_history_of_its_neighbours() {
    let mut it = Registry::of(Level::NEWEST, "co TXT t\nwww.co A 192.0.2.9\na.co NS a.\n");
    set(&mut it.log, "co.quill.", "TXT", &[]).unwrap();
    set(&mut it.log, "www.co.quill.", "A", &["192.0.2.10"]).unwrap();
    let changes = |of| History::of(it.log.state(), &name(of)).events.len();
    assert_eq!(["a.co.quill.", "www.co.quill."].map(changes), [0, 1]);
}

#[test]
#[should_panic(expected = "it has the change of a name above")]
fn known_bug_2102_below_level_9_a_name_has_the_changes_of_all_names_above() {
    let mut it = Registry::of(Level::V8, "a.co NS a.\n");
    set(&mut it.log, "co.quill.", "TXT", &["t"]).unwrap();
    let events = History::of(it.log.state(), &name("a.co.quill.")).events;
    assert!(events.is_empty(), "it has the change of a name above");
}

/// How many changes the history of a name without NS records gains by an order for its host.
fn orders_about_a_lone_host(level: Level) -> usize {
    let mut it = Registry::of(level, "bank NS ns.bank\nns.bank A 192.0.2.1\n");
    order(&mut it.log, Action::Move { delegation: "bank.quill.".into(), to: None }).unwrap();
    set(&mut it.log, "bank.quill.", "NS", &[]).unwrap();
    let count = |log: &Log| History::of(log.state(), &name("bank.quill.")).events.len();
    let before = count(&it.log);
    set(&mut it.log, "ns.bank.quill.", "A", &["192.0.2.66"]).unwrap();
    count(&it.log) - before
}

/// Bug 2227.
#[test]
fn a_name_without_servers_has_the_orders_about_its_glue() {
    assert_eq!(orders_about_a_lone_host(Level::NEWEST), 1);
}

#[test]
#[should_panic(expected = "the order is missing")]
fn known_bug_2227_below_level_10_such_an_order_is_only_under_the_host() {
    assert!(orders_about_a_lone_host(Level::V8) == 1, "the order is missing");
}

#[test]
fn a_host_has_the_orders_about_the_ds_of_a_delegation_of_the_registrys() {
    let mut it = Registry::of(Level::NEWEST, "nic NS a.nic\na.nic A 192.0.2.1\n");
    order(&mut it.log, Action::Move { delegation: "nic.quill.".into(), to: None }).unwrap();
    set(&mut it.log, "nic.quill.", "DS", &[&format!("1 15 2 {}", "01".repeat(32))]).unwrap();
    assert_eq!(History::of(it.log.state(), &name("a.nic.quill.")).events.len(), 2);
}

/// Bug 1540.
#[test]
fn the_changes_of_a_name_above_bear_that_name() {
    let mut it = Registry::of(Level::NEWEST, "shop.org NS a.\n");
    for lines in ["delete shop.org~", "add org~ 60 NS a."] {
        it.send(1, lines).unwrap();
    }
    let events = History::of(it.log.state(), &name("shop.org.quill.")).events;
    assert_eq!(Vec::from_iter(events.iter().map(|it| &it.what)), ["deleted", "org.quill. created"]);
}

#[test]
fn no_trick_lifts_the_hold_of_a_higher_rank() {
    for holder_is_backend in [true, false] {
        let mut it = Registry::new();
        it.set_role("r2", Role::Backend);
        match holder_is_backend {
            true => it.send(2, "hold user~").unwrap(),
            false => it.order(Verb::Hold, &["user"]).unwrap(),
        }
        for trick in [
            "release user~",
            "hold user~\nrelease user~",
            "delete user~",
            "add www.user~ 1 A 192.0.2.9",
            "add user~ 1 A 192.0.2.9",
        ] {
            assert_eq!(
                it.send(if holder_is_backend { 1 } else { 2 }, trick),
                Err(Refusal::HeldByOthers),
                "{trick}"
            );
        }
        it.send(1, "delete user~\nadd user~ 60 NS b.").unwrap();
        it.send(2, "transfer user~ r3").unwrap();
        assert!(!exists(&it.log, "user"));
        it.order(Verb::Release, &["user"]).unwrap();
        it.send(3, "yxrrset user~ NS b.\nyxrrset user~ TXT owner=r3\nnxrrset user~ TXT").unwrap();
    }
}

#[test]
fn no_update_changes_a_locked_name_and_orders_do() {
    let mut it = Registry::new();
    it.set_role("r2", Role::Backend);
    it.set_role("r3", Role::DsOnly);
    it.order(Verb::Lock, &["host"]).unwrap();
    for change in [
        "delete host~ DS",
        "delete ns1.host~",
        "add x.host~ 1 NS a.",
        "hold host~",
        "transfer host~ r2",
    ] {
        assert_eq!(
            [1, 2].map(|key| it.send(key, &format!("delete user~\n{change}"))),
            [Err(Refusal::Locked); 2]
        );
    }
    assert_eq!(it.send(3, "delete host~ DS"), Err(Refusal::Locked));
    set(&mut it.log, "host.quill.", "DS", &[]).unwrap();
    assert_eq!(set(&mut it.log, "user.quill.", "NS", &["b."]), Err(Objection::NotTheRegistrys));
    it.order(Verb::Unlock, &["host"]).unwrap();
    it.send(1, "yxdomain user~\nnxrrset host~ DS\ndelete ns2.host~").unwrap();
}

#[test]
fn a_locked_name_that_loses_its_name_servers_keeps_its_owner_and_its_glue() {
    let mut it = Registry::new();
    it.order(Verb::Lock, &["host", "user"]).unwrap();
    for (name, rtype) in [("host.quill.", "DS"), ("host.quill.", "NS"), ("user.quill.", "NS")] {
        set(&mut it.log, name, rtype, &[]).unwrap();
    }
    assert_eq!([it.find("user"), it.find("host")], [Place::Absent, Place::EmptyNonTerminal]);
    assert!(matches!(it.find("ns1.host"), Place::Registry(_)));
    assert_eq!(it.log.state().delegations(), Some(0));
    set(&mut it.log, "host.quill.", "NS", &["a."]).unwrap();
    it.order(Verb::Unlock, &["host", "user"]).unwrap();
    let again = "yxrrset ns1.host~ A\nadd host~ 60 NS b.\nadd user~ 60 NS b.";
    assert_eq!([2, 1].map(|key| it.send(key, again)), [Err(Refusal::NotOwner), Ok(())]);
}

#[test]
fn a_name_of_the_registrys_above_a_delegation_cannot_be_held() {
    let mut it = Registry::new();
    for (name, data) in
        [("nic.quill.", &["a."][..]), ("nic.quill.", &[]), ("x.nic.quill.", &["a."])]
    {
        set(&mut it.log, name, "NS", data).unwrap();
    }
    let why = NameObjection::NoSuchDelegation;
    assert_eq!(it.order(Verb::Hold, &["nic"]), Err(Objection::OfName { index: 0, why }));
    assert!(matches!(it.find("x.nic"), Place::Delegation { .. }));
}

#[test]
fn a_reserved_name_goes_only_to_the_registrar_that_the_operators_choose() {
    let mut it = Registry::new();
    it.set_role("r2", Role::Backend);
    it.order(Verb::Reserve, &["gov", "a.b", "user"]).unwrap();
    it.send(1, "delete user~").unwrap();
    for label in ["gov", "x.gov", "user"] {
        assert_eq!(it.send(2, &format!("add {label}~ 1 NS a.")), Err(Refusal::Reserved));
    }
    assert_eq!(it.send(1, "add b~ 1 NS a."), Err(Refusal::AboveOtherNames));
    it.order(Verb::Move { to: Some("r3".into()) }, &["gov"]).unwrap();
    assert_eq!(it.send(3, "add gov~ 1 NS a."), Err(Refusal::Reserved));
    it.order(Verb::Unreserve, &["gov", "a.b"]).unwrap();
    assert_eq!(
        [1, 3].map(|key| it.send(key, "add gov~ 1 NS a.")),
        [Err(Refusal::NotOwner), Ok(())]
    );
    it.send(1, "add b~ 1 NS a.").unwrap();
}

#[test]
fn a_back_end_spends_the_quota_of_the_owner_and_a_transfer_moves_the_charge() {
    let mut it = Registry::new();
    assert_eq!(it.send(1, "transfer user~ r3"), Err(Refusal::NotBackend));
    it.set_role("r2", Role::Backend);
    assert_eq!(it.send(2, "transfer user~ r9"), Err(Refusal::NoSuchRegistrar));
    it.send(2, "transfer new~ r3\nhold new~\nadd new~ 1 NS a.").unwrap();
    let [0, 0, bytes @ (1..)] = it.growth_bytes() else { panic!("{:?}", it.growth_bytes()) };
    it.order(Verb::Move { to: Some("r1".into()) }, &["new"]).unwrap();
    assert_eq!(it.growth_bytes(), [bytes, 0, 0]);

    let quota = Quota { growth_mib: 0, ..Quota::DEFAULT };
    order(&mut it.log, Action::SetQuota { registrar: Some("r3".into()), quota }).unwrap();
    assert_eq!(it.send(2, "transfer new~ r3"), Err(Refusal::OverQuota));
    it.send(2, "delete new~").unwrap();
    assert_eq!(it.growth_bytes(), [0; 3]);
}

#[test]
fn no_role_or_hold_reaches_the_zones_own_records() {
    let mut it = Registry::new();
    it.set_role("r2", Role::Backend);
    set(&mut it.log, "www.quill.", "A", &["192.0.2.7"]).unwrap();
    it.send(2, "transfer user~ @\nadd user~ 60 NS b.").unwrap();
    for change in
        ["delete user~", "delete quill. NS", "delete www~", "hold www~", "transfer www~ r1"]
    {
        assert_eq!(it.send(2, change), Err(Refusal::RegistryName));
    }
    it.send(2, "hold host~").unwrap();
    assert_eq!(
        set(&mut it.log, "quill.", "NS", &["ns1.host.quill."]),
        Err(Objection::ServerOnHold)
    );
    it.send(2, "release host~").unwrap();
    set(&mut it.log, "quill.", "NS", &["ns1.host.quill."]).unwrap();
    assert_eq!(it.send(2, "hold host~"), Err(Refusal::CoversNameServer));
    assert_eq!(
        it.order(Verb::Hold, &["host"]),
        Err(Objection::OfName { index: 0, why: NameObjection::CoversNameServer })
    );
}

#[test]
fn a_list_is_carried_out_whole_or_not_at_all() {
    let mut it = Registry::new();
    let why = NameObjection::NoSuchDelegation;
    assert_eq!(
        it.order(Verb::Hold, &["user", "ns1.host"]),
        Err(Objection::OfName { index: 1, why })
    );
    assert_eq!(it.order(Verb::Hold, &["user"; Verb::MAX_NAMES + 1]), Err(Objection::Invalid));
    assert!(exists(&it.log, "user"));

    let action = for_names(Verb::Move { to: Some("r2".into()) }, &["host", "user"]);
    let prior = Preview::of(&it.log.cluster, it.log.state(), action.clone()).prior.unwrap();
    it.send(1, "delete user~").unwrap();
    it.send(3, "add user~ 1 NS a.").unwrap();
    assert_eq!(
        order(&mut it.log, Action::IfUnchanged { prior, order: action.into() }),
        Err(Objection::Changed)
    );
}

#[test]
fn the_signatures_that_deep_glue_can_cost_are_bounded() {
    let deep = |top: &str, k| format!("{}h{k}.{top}", "a.".repeat(99));
    let glue = |top| {
        String::from_iter((0..50).map(|k| format!("{top} NS a.\n{} A 192.0.2.1\n", deep(top, k))))
    };
    // Only glue that others use is signed.
    let users_of_y = String::from_iter((0..6).map(|k| format!("u NS {}\n", deep("y", k))));
    let mut it = Registry::of(Level::NEWEST, &(glue("x") + &glue("y") + &users_of_y));
    let users = Vec::from_iter((0..13).map(|k| format!("add z~ 1 NS {}~", deep("x", k))));
    for lines in ["hold y~".into(), users.join("\n") + "\nhold x~"] {
        assert_eq!(it.send(1, &lines), Err(Refusal::TooMuchRewriting));
        it.log.idle(1_000);
    }
    assert_eq!(
        it.order(Verb::Hold, &["x", "y"]),
        Err(Objection::OfName { index: 1, why: NameObjection::TooMuchGlue })
    );
    it.order(Verb::Hold, &["x"]).unwrap();
    assert_eq!(it.send(2, &users.join("\n")), Err(Refusal::TooMuchRewriting));
}

#[test]
fn an_escaped_capital_in_an_order_means_the_same_name() {
    let mut it = Registry::new();
    it.order(Verb::Hold, &["\\085ser"]).unwrap();
    assert_eq!(it.send(2, "add user~ 1 NS a."), Err(Refusal::NotOwner));
    assert_eq!(set(&mut it.log, "\\085ser.quill.", "TXT", &["t"]), Err(Objection::NotTheRegistrys));
}

#[test]
fn a_name_that_no_import_would_take_gets_no_owner() {
    let (mut it, too_long) =
        (Registry::new(), format!("{0}.{0}.{0}.{1}", "a".repeat(63), "a".repeat(54)));
    it.order(Verb::Reserve, &[&too_long]).unwrap();
    let refused = Err(Objection::OfName { index: 0, why: NameObjection::NotDelegable });
    assert_eq!(it.order(Verb::Move { to: None }, &[&too_long]), refused);
}

#[test]
fn a_name_without_records_counts_once_for_its_owner_until_it_is_free() {
    let mut it = Registry::new();
    it.set_role("r1", Role::Backend);
    let register = "add n~ 0 TXT undelegated\ntransfer n~ r2";
    it.send(1, register).unwrap();
    let [_, bytes, _] = it.growth_bytes();
    assert!(bytes > 0);
    for (lines, growth) in [
        ("delete n~ TXT undelegated", [0; 3]),
        (register, [0, bytes, 0]),
        ("transfer n~ r3", [0, 0, bytes]),
        ("add n~ 60 NS a.\ntransfer n~ r2", [0, bytes + 21, 0]),
        ("delete n~", [0; 3]),
    ] {
        it.send(1, lines).unwrap();
        assert_eq!(it.growth_bytes(), growth, "{lines}");
    }
    let give = |to: &str| Verb::Move { to: Some(to.into()) };
    for (verb, growth) in [
        (Verb::Reserve, [0; 3]),
        (give("r2"), [0, bytes, 0]),
        (give("r3"), [0, 0, bytes]),
        (Verb::Disown, [0; 3]),
    ] {
        it.order(verb, &["n"]).unwrap();
        assert_eq!(it.growth_bytes(), growth);
    }
}

#[test]
fn a_txt_record_that_is_no_directive_is_refused() {
    let mut it = Registry::of(Level::NEWEST, "d NS a.\n");
    assert_eq!(["hold d~", "yxrrset d~ TXT owner=r1"].map(|lines| it.send(1, lines)), [Ok(()); 2]);
    assert_eq!(
        ["add d~ 1 TXT other", "delete d~ TXT"].map(|lines| it.send(1, lines)),
        [Err(Refusal::ForbiddenType); 2]
    );
}
