//! Plans that are carried out by a real ledger.

mod backups;
mod cuts;
mod later;
mod mending;
mod properties;
mod races;

use super::{age::Later, change::Change, files::Files, limits, plan::*, send};
use domain::base::iana::Rcode;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use septet_client::{DEFAULT_LIFETIME, Fetched, RegistrarKey, Update, script};
use septet_ledger::{
    Level, Outcome, Registrar, Role, Standing,
    history::{LastChanges, LastChangesProof},
    operators::{Action, Verb},
    testing::{Keys, Log},
    undelegated,
    update::Request,
};
use septet_zone::{Name, Owner, Snapshot, Trie};
use std::time::{Duration, UNIX_EPOCH};

const APEX: &str = "$TTL 60\n@ SOA a. b. 1 1 1 1 1\n@ NS a.\n";
const DS: &str = "DS 1 15 1 0101010101010101010101010101010101010101";
const HOSTED: &str = "host NS ns.host\nns.host A 192.0.2.1\nuser NS ns.host\n";
/// The keys' numbers. The first owns all at the start.
const REGISTRAR: usize = 0;
const BACKEND: usize = 1;
const SCANNER: usize = 2;

fn origin() -> Name {
    "quill.".parse().unwrap()
}

struct Registry {
    log: Log,
    keys: [RegistrarKey; 3],
}

impl Registry {
    fn new(level: Level, names: &str) -> Self {
        let text = format!("{APEX}{names}");
        let zone = septet_zone::import(&origin(), "", text.as_bytes(), |_| Owner(1)).unwrap().trie;
        Self::of_zone(level, zone)
    }

    fn of_zone(level: Level, zone: Trie) -> Self {
        let keys = ["r1.", "r2.", "r3."].map(|it| RegistrarKey::generate(it.parse().unwrap()));
        let mut secrets = Keys::new(1);
        let mut log = Log::of_zone([(); 7].map(|()| secrets.member(1)), secrets, zone, |genesis| {
            let entry = |key: &RegistrarKey| {
                let (name, public_key) = (key.name().to_string(), key.public_key());
                Registrar { sig0_name: format!("{name}."), name, public_key }
            };
            (genesis.format, genesis.registrars) = (level.0, keys.iter().map(entry).collect());
        });
        log.make_key();
        log.sign_zone();
        let mut it = Self { log, keys };
        for (registrar, role) in [("r2", Role::Backend), ("r3", Role::DsOnly)] {
            if level >= Level::V7 {
                it.order(Action::SetRole { registrar: registrar.into(), role });
            }
        }
        it
    }

    fn order(&mut self, action: Action) {
        let mandate = self.log.mandate(action);
        self.log.append(|block| block.mandates.push(mandate));
    }

    fn fetch(&self) -> Fetched {
        let (version, state) = (&self.log.versions.last().unwrap().0, self.log.state());
        Fetched {
            snapshot: Snapshot::new(
                origin(),
                version.key(),
                state.zone.clone(),
                version.seal().clone(),
            ),
            is_fresh: true,
            registrars: (0..).map(Owner).zip(["@", "r1", "r2", "r3"].map(String::from)).collect(),
            signers: Default::default(),
            keys: None,
            undelegated: undelegated::owned_in(&state.books),
            marked: undelegated::marked_in(&state.books),
        }
    }

    fn last_changes(&self) -> LastChanges {
        let version = &self.log.versions.last().unwrap().0;
        LastChangesProof::of(version).verify(&origin(), &version.key()).unwrap()
    }

    /// The zone file and the owners file.
    fn export(&self) -> [String; 2] {
        let (mut fetched, mut zone, mut owners) = (self.fetch(), Vec::new(), Vec::new());
        fetched.snapshot.stamp = Some(self.last_changes().stamp());
        septet_zone::export(&fetched.snapshot, &mut zone).unwrap();
        fetched.write_owners(&mut owners).unwrap();
        [zone, owners].map(|it| String::from_utf8(it).unwrap())
    }

    /// The lines of an export that no signer has made.
    fn content(&self) -> Vec<String> {
        let is_kept =
            |line: &&str| !["SOA", "RRSIG", "_seal", ";"].iter().any(|it| line.contains(it));
        self.export().concat().lines().filter(is_kept).map(String::from).collect()
    }

    fn sender(&self, key: usize) -> Sender {
        let standing = self.log.state().standing(self.keys[key].name()).unwrap();
        Sender { standing, signer: self.keys[key].name().clone() }
    }

    fn plan(&self, key: usize, names: &str, owners: Option<&str>) -> Plan {
        self.plan_for(key, &files(&format!("{APEX}{names}"), owners).unwrap())
    }

    fn plan_for(&self, key: usize, files: &Files) -> Plan {
        Plan::new(self.fetch(), files, &self.sender(key), None)
    }

    /// The plan of a back end that is to undo no later change.
    fn careful_plan(&self, files: &Files, lag: Option<Duration>) -> anyhow::Result<Plan> {
        let later =
            Later::new(self.last_changes(), &files.ages, lag, septet_ledger::chain::NO_ARCHIVE)?;
        Ok(Plan::new(self.fetch(), files, &self.sender(BACKEND), Some(&later)))
    }

    fn send(&mut self, key: usize, updates: &[Update]) -> Vec<Outcome> {
        let now = UNIX_EPOCH + Duration::from_millis(self.log.time_ms);
        let sign = |it: &Update| it.sign(&self.keys[key], now, DEFAULT_LIFETIME).bytes().clone();
        let signed = Vec::from_iter(updates.iter().map(sign));
        self.log.append(|block| block.updates.extend(signed.clone()));
        let outcome =
            |it| self.log.state().outcome(&Request::parse(it, &origin()).unwrap()).unwrap();
        signed.into_iter().map(outcome).collect()
    }

    /// In `lines`, `~` stands for the end of a name in the zone.
    fn script(&mut self, lines: &str) {
        let updates = script::parse(&(lines.replace('~', ".quill.") + "\nsend\n"), &origin());
        assert_eq!(self.send(BACKEND, &updates.unwrap()), [Ok(())], "{lines}");
    }

    fn carry_out(&mut self, key: usize, plan: &Plan) -> Vec<Outcome> {
        let rounds = plan.rounds.iter().filter(|it| !it.is_empty());
        rounds.flat_map(|round| self.carry_out_round(key, round)).collect()
    }

    fn carry_out_round(&mut self, key: usize, round: &[Change]) -> Vec<Outcome> {
        let fits = |it: &Update| send::fits(it, &origin(), self.keys[key].name());
        let all = Vec::from_iter(round.iter().map(|it| it.updates(&origin(), &fits)));
        let mut outcomes = self.send(key, &Vec::from_iter(all.iter().map(|it| it[0].clone())));
        for (outcome, updates) in outcomes.iter_mut().zip(all) {
            for update in updates.chunks(1).skip(1) {
                self.log.time_ms += 1_000;
                *outcome = outcome.and_then(|()| self.send(key, update)[0]);
            }
        }
        outcomes
    }

    /// Gives the first line of each change, and checks that a second run has nothing to do.
    fn sync(&mut self, key: usize, zone: &str, owners: Option<&str>) -> Vec<String> {
        self.sync_with(key, files(zone, owners).unwrap())
    }

    fn sync_with(&mut self, key: usize, files: Files) -> Vec<String> {
        let plan = self.plan_for(key, &files);
        for (outcome, change) in self.carry_out(key, &plan).into_iter().zip(plan.changes()) {
            assert_eq!(outcome, Ok(()), "{change}");
        }
        assert_eq!(self.plan_for(key, &files).changes().next().map(|it| it.to_string()), None);
        changes(&plan)
    }
}

fn changes(plan: &Plan) -> Vec<String> {
    plan.changes().map(|it| format!("{} {}", it.kind(), it.name.first())).collect()
}

fn skipped(plan: &Plan) -> Vec<(String, Obstacle)> {
    plan.skipped.iter().map(|(name, obstacle)| (name.first().to_string(), *obstacle)).collect()
}

/// With the closing line of docs/sync.md.
fn closed(text: &str) -> String {
    let lines = Vec::from_iter(text.lines().map(|line| format!("{line}\n")));
    format!("{}; septet: end of {} lines\n", lines.concat(), lines.len())
}

fn files(zone: &str, owners: Option<&str>) -> anyhow::Result<Files> {
    files_as_given(&closed(zone), owners.map(closed).as_deref())
}

fn files_as_given(zone: &str, owners: Option<&str>) -> anyhow::Result<Files> {
    let folder = tempfile::tempdir()?;
    let write = |name: &str, text| {
        std::fs::write(folder.path().join(name), text).map(|()| folder.path().join(name))
    };
    let owners = owners.map(|text| write("owners", text)).transpose()?;
    Files::read(&origin(), &write("zone", zone)?, owners.as_deref())
}

/// Delegations with any of the things that can differ. Some use each other's glue, and some lie
/// above or below those of other such zones.
fn random_files(rng: &mut StdRng) -> [String; 2] {
    let (mut zone, mut owners) = (APEX.to_owned(), String::new());
    for k in 0..12 {
        let mut pick = |count: u32| rng.random_range(0..count);
        let name = [format!("d{k}"), format!("d{k}"), format!("x.d{k}"), format!("e{k}")]
            [pick(4) as usize]
            .clone();
        zone += &format!("{name} {} NS ns.{name}\n{name} 99 NS ns.d{}\n", 60 + pick(2), pick(12));
        let optional = [
            format!("{name} {DS}"),
            format!("ns.{name} A 192.0.2.{}", pick(2)),
            format!("{name} AAAA ::1"),
        ];
        zone.extend(optional.into_iter().filter(|_| pick(2) == 0).map(|line| line + "\n"));
        let marks = ["", "", "held=registrar", "held=registrar,backend"]
            [if k == 0 { 2 } else { pick(4) as usize }];
        owners += &format!("{name} r{} {marks}\n", 1 + pick(3));
    }
    [zone, owners]
}

#[test]
fn it_leads_from_any_zone_to_any_other_and_with_an_export_back() {
    let (mut it, mut rng) = (Registry::new(Level::NEWEST, HOSTED), StdRng::seed_from_u64(1));
    for _ in 0..6 {
        let ([zone, owners], before) = (it.export(), it.content());
        let [new_zone, new_owners] = random_files(&mut rng);
        let new = || Files {
            releases: true,
            deletes_held: true,
            ..files(&new_zone, Some(&new_owners)).unwrap()
        };
        it.sync_with(BACKEND, new());
        let between = it.content();
        for line in new_owners.lines().map(|line| line.trim().replacen(' ', ".quill. ", 1)) {
            assert!(between.iter().any(|it| it.split(" |").next() == Some(&line)), "{line}");
        }
        assert!(
            it.plan_for(BACKEND, &files(&zone, Some(&owners)).unwrap()).registry_names.is_empty()
        );
        it.sync(BACKEND, &zone, Some(&owners));
        assert_eq!(it.content(), before);
        it.sync_with(BACKEND, new());
        assert_eq!(it.content(), between);
    }
}

#[test]
fn it_overwrites_no_name_that_has_changed_since_the_zone_was_read() {
    let races = [
        "add d0~ 60 NS other.".into(),
        format!("add d1~ 60 {DS}"),
        "add ns.d2~ 60 AAAA ::1".into(),
        "transfer d3~ r3".into(),
        "hold d4~".into(),
        "delete d5~\ndelete ns.d5~".to_owned(),
    ];
    let zone = |server| {
        String::from_iter((0..6).map(|k| format!("d{k} NS {server}\nns.d{k} A 192.0.2.1\n")))
    };
    for wanted in [zone("b."), String::new()] {
        let mut it = Registry::new(Level::NEWEST, &zone("a."));
        let plan = it.plan(BACKEND, &format!("{wanted}new NS a.\n"), None);
        it.script(&format!("{}\nadd new~ 60 NS other.", races.join("\n")));
        let (before, outcomes) = (it.content(), it.carry_out(BACKEND, &plan));
        let is_overtaken = |it: &Outcome| it.is_err_and(|why| why.rcode() != Rcode::REFUSED);
        assert!(outcomes.len() == 7 && outcomes.iter().all(is_overtaken), "{outcomes:?}");
        assert_eq!(it.content(), before);
    }
}

#[test]
fn a_zone_file_alone_neither_deletes_nor_releases_a_held_name() {
    let mut it = Registry::new(Level::NEWEST, &format!("{HOSTED}ink NS a.\n"));
    it.script("hold ink~");
    let only_glue = format!("{APEX}ns.host A 192.0.2.2\nuser NS ns.host\n");
    assert_eq!(it.sync(BACKEND, &only_glue, None), ["hold host"]);
    assert_eq!(it.sync(BACKEND, &it.export()[0], None), [""; 0]);
    assert_eq!(it.sync(BACKEND, &only_glue, Some("ink r3")), ["transfer ink"]);
    let plan = it.plan(BACKEND, "user NS ns.host\n", Some("user r1 held\n"));
    assert_eq!(plan.changes().count(), 1, "one hold in the file says nothing of the others");

    let mut files = files(&format!("{only_glue}ink NS a.\n"), None).unwrap();
    assert_eq!(it.plan_for(BACKEND, &files).skipped[0].1, Obstacle::Held);
    files.releases = true;
    let plan = it.plan_for(BACKEND, &files);
    assert_eq!(
        plan.changes().next().unwrap().to_string(),
        "release ink.quill.\n  - hold by backend"
    );
}

#[test]
fn it_foresees_what_the_sites_would_refuse() {
    let mut it = Registry::new(
        Level::NEWEST,
        "a NS a.\nb NS a.\nd NS a.\ne NS a.\nf NS a.\ng NS a.\nnic TXT x\n",
    );
    it.script("transfer d~ r3\ntransfer f~ r3\ntransfer g~ @");
    for (verb, name) in
        [(Verb::Lock, "a.quill."), (Verb::Hold, "b.quill."), (Verb::Reserve, "c.quill.")]
    {
        it.order(Action::ForNames { verb, names: vec![name.into()] });
    }
    let plan = it.plan(
        REGISTRAR,
        "@ TXT x\nb NS a.\nc NS a.\nd NS b.\ne NS a.\nnic NS a.\n",
        Some("e r3"),
    );
    use Obstacle::*;
    let expected =
        [OutsideDelegations, Locked, HoldOutranks, Reserved, OfAnother, NotBackend, OfRegistry];
    assert_eq!(Vec::from_iter(plan.skipped.iter().map(|it| it.1)), expected);
    assert_eq!((plan.changes().count(), plan.out_of_scope), (0, 2));
    assert_eq!(plan.skipped[0].0, origin());
    assert_eq!(it.plan(BACKEND, "", None).skipped[2], ("g.quill.".parse().unwrap(), OfRegistry));
}

#[test]
fn a_scanner_changes_only_ds_records_and_a_registrar_all_of_its_own() {
    let wanted = format!("{APEX}user NS b.\nuser {DS}\nnew NS a.\n");
    let mut it = Registry::new(Level::NEWEST, HOSTED);
    assert_eq!(it.sync(SCANNER, &wanted, None), ["change user"]);
    let mut it = Registry::new(Level::NEWEST, HOSTED);
    assert_eq!(it.sync(REGISTRAR, &wanted, None), ["create new", "change user", "delete host"]);
}

#[test]
fn its_limits_and_the_brake_are_checked_on_the_whole_plan() {
    let zone =
        |range: std::ops::Range<u32>| String::from_iter(range.map(|k| format!("d{k} NS a.\n")));
    let it = Registry::new(Level::NEWEST, &zone(0..100));
    let standing =
        Standing { deletions_per_hour: Some(7), net_deletions: 2, ..it.sender(BACKEND).standing };
    for (wanted, percent, expected) in [
        (0..95, None, [true, true]),
        (0..94, None, [false, false]),
        (0..94, Some(6.0), [true, false]),
        (50..400, Some(100.0), [true, true]),
    ] {
        let plan = it.plan(BACKEND, &zone(wanted), None);
        let checks =
            [limits::check_size(&plan, &standing, percent), limits::check_brake(&plan, &standing)];
        assert_eq!(checks.map(|it| it.is_ok()), expected);
    }
}

#[test]
fn a_last_line_that_may_be_cut_changes_nothing() {
    let it = Registry::new(Level::NEWEST, "host NS ns.host\nns.host A 192.0.2.12\n");
    for (end, owners, is_taken) in [
        ("12", "host r1", true),
        ("1\n", "host r3\n", true),
        ("1", "host r1\n", false),
        ("12\n", "host r3", false),
    ] {
        let files = files_as_given(
            &format!("{APEX}host NS ns.host\nns.host A 192.0.2.{end}"),
            Some(owners),
        )
        .unwrap();
        assert_eq!(limits::check_ends(&it.plan_for(BACKEND, &files), &files).is_ok(), is_taken);
    }
}

#[test]
fn bad_files_are_refused_with_their_lines() {
    let it = Registry::new(Level::NEWEST, HOSTED);
    let [zone, owners] = it.export();
    let cut = |text: &str| text[..text.rfind(';').unwrap()].to_owned();
    for (zone, owners, complaint) in [
        (cut(&zone), owners.clone(), "cut short"),
        (zone.clone(), cut(&owners), "cut short"),
        (zone.clone(), "host r1\nhost r2\n".into(), "owners:2: host.quill is already listed"),
        (zone.clone(), String::new(), "the owners file is empty"),
        (format!("{APEX}a NS"), owners, "zone:4: "),
    ] {
        let files = files_as_given(&zone, Some(&owners));
        assert!(format!("{:#}", files.err().unwrap()).contains(complaint), "{complaint}");
    }
}

/// Bug 2027.
#[test]
fn more_glue_than_a_key_may_add_keeps_no_thiefs_server_in_the_dns() {
    let hosts = String::from_iter((0..60).map(|it| format!("h{it}.big A 192.0.2.{it}\n")));
    for (key, kept, obstacle) in [(REGISTRAR, 52, Some(Obstacle::BeyondRules)), (BACKEND, 61, None)]
    {
        let mut it =
            Registry::new(Level::NEWEST, &format!("big NS z.big\nz.big A 192.0.2.99\n{hosts}"));
        let [zone, owners] = it.export();
        let deletions = String::from_iter((0..60).map(|it| format!("delete h{it}.big~\n")));
        it.script(&(deletions + "delete z.big~\ndelete big~ NS\nadd big~ 60 NS evil."));
        let found = it.plan_for(key, &files(&zone, Some(&owners)).unwrap());
        assert_eq!(found.skipped.first().map(|it| it.1), obstacle);
        assert_eq!(it.carry_out(key, &found), [Ok(())]);
        let count = |text| it.content().iter().filter(|it| it.contains(text)).count();
        assert_eq!(["evil", "192.0.2.99", "192.0.2."].map(count), [0, 1, kept]);
    }
}

/// Bug 2092.
#[test]
fn a_name_whose_server_no_update_may_add_gets_its_glue_and_ds_back() {
    let ds = |tag| format!("DS {tag} 13 2 {}", "11".repeat(32));
    let zone = format!("h NS ns_1.example.\nh {}\nns.h A 192.0.2.1\nshop NS ns.h\n", ds(111));
    let glue = "delete h~\ndelete ns.h~\nadd ns.h~ 60 A 192.0.2.66\n";
    let redirect = format!("add h~ 60 NS evil.\nadd h~ 60 {}", ds(666));
    for (theft, has_ds) in [(&redirect[..], true), ("add h~ 0 TXT undelegated", false)] {
        let mut it = Registry::new(Level::NEWEST, &zone);
        let [zone, owners] = it.export();
        it.script(&format!("{glue}{theft}"));
        let found = it.plan_for(BACKEND, &files(&zone, Some(&owners)).unwrap());
        assert_eq!(found.skipped[0].1, Obstacle::NoAllowedServer);
        assert_eq!(it.carry_out(BACKEND, &found), [Ok(())]);
        let after = it.export().concat();
        let found = ["192.0.2.66", " 666 ", "192.0.2.1", " 111 "].map(|it| after.contains(it));
        assert_eq!(found, [false, false, true, has_ds], "{after}");
    }
}

/// Bug 2103.
#[test]
fn a_name_on_the_operators_hold_gets_back_all_but_its_deleted_hosts() {
    let mut it = Registry::new(Level::NEWEST, "bank NS ns.bank\nns.bank A 192.0.2.1\n");
    it.order(Action::ForNames { verb: Verb::Hold, names: vec!["bank.quill.".into()] });
    let [zone, owners] = it.export();
    it.script("delete ns.bank~\ndelete bank~ NS\nadd bank~ 60 NS evil.");
    let found = it.plan_for(BACKEND, &files(&zone, Some(&owners)).unwrap());
    assert_eq!(it.carry_out(BACKEND, &found), [Ok(())]);
    assert_eq!(found.skipped[0].1, Obstacle::HostsOnHold);
    let after = it.export().concat();
    assert!(after.contains("ns.bank") && !after.contains("evil"), "{after}");
}

/// Bug 2228.
#[test]
fn a_name_that_was_held_after_the_export_gets_its_records_back() {
    let mut it = Registry::new(Level::NEWEST, "bank NS ns.bank\nns.bank A 192.0.2.1\nink NS a.\n");
    let [zone, owners] = it.export();
    it.script("delete ns.bank~\ndelete bank~ NS\nadd bank~ 60 NS evil.\nadd ink~ 60 NS evil.");
    let names = vec!["bank.quill.".into(), "ink.quill.".into()];
    it.order(Action::ForNames { verb: Verb::Hold, names });
    let found = it.plan_for(BACKEND, &files(&zone, Some(&owners)).unwrap());
    assert_eq!(it.carry_out(BACKEND, &found), [Ok(()); 2]);
    let skipped = Vec::from_iter(found.skipped.iter().map(|it| it.1));
    assert_eq!(skipped, [Obstacle::HostsOnHold, Obstacle::HoldOutranks]);
    assert!(!it.export().concat().contains("evil"));
}

/// Bug 2230.
#[test]
fn the_names_of_a_registrar_that_is_called_dash_are_read_back() {
    let mut it = Registry::new(Level::NEWEST, "ink NS a.\npen NS a.\n");
    for (verb, name) in [(Verb::Lock, "ink.quill."), (Verb::Reserve, "pen.quill.")] {
        it.order(Action::ForNames { verb, names: vec![name.into()] });
    }
    let (mut fetched, mut owners) = (it.fetch(), Vec::new());
    fetched.registrars.insert(Owner(1), "-".into());
    fetched.write_owners(&mut owners).unwrap();
    let ([zone, _], owners) = (it.export(), String::from_utf8(owners).unwrap());
    let has = |owners: &str, name: &str| {
        files(&zone, Some(owners)).unwrap().listed(&name.parse().unwrap()) == Some("-")
    };
    assert!(has(&owners, "ink.quill.") && has(&owners, "pen.quill."));
    assert!(has(&(owners.replace(" -.", " -") + "; septet: edited\n"), "ink.quill."));
    let dash = Registrar { name: "-".into(), sig0_name: "-.".into(), public_key: [0; 32] };
    assert!(crate::registrar::as_new(dash).is_err());
}
