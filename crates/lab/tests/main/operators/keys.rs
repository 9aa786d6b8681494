//! docs/runbooks/roll-key.md and move.md, before stock validators.

use super::{actions::order, second_founding::Founding, *};
use septet_lab::{
    cluster::{Guard, poll},
    outside::{complaints_about_zone, delv, run},
};
use serde_json::Value;
use std::time::Duration;

pub const ROLL: &str = include_str!("../../../../../docs/runbooks/roll-key.md");
pub const MOVE: &str = include_str!("../../../../../docs/runbooks/move.md");
pub const REFOUND: &str = include_str!("../../../../../docs/runbooks/refound.md");
const STRICT_WITH_CACHE: &str = "  harden-algo-downgrade: yes\n  cache-max-ttl: 86400";

pub(super) fn keys(shell: &Shell) -> Vec<Value> {
    let status = shell.command("status --cluster cluster.json --json").output().unwrap();
    serde_json::from_slice::<Value>(&status.stdout).unwrap()["keys"].as_array().unwrap().clone()
}

pub fn dig(server: SocketAddr, question: &str) -> String {
    let mut dig = Command::new("dig");
    dig.args(["-r", "+noall", "+answer", "+nosplit", "-p", &server.port().to_string()]);
    run(dig.arg(format!("@{}", server.ip())).args(question.split(' ')), "").text
}

/// The zone's DNSKEY record of algorithm 13.
pub fn p256_key(cluster: &Cluster) -> String {
    let records = dig(cluster.description().replicas[0].dns_address(), "quill. DNSKEY");
    records.lines().find(|line| line.contains("257 3 13")).unwrap().replace('\t', " ")
}

#[track_caller]
pub(super) fn assert_export_verifies(shell: &Shell, has_two_dnskeys: bool) {
    shell.succeed("export --cluster cluster.json > signed.zone");
    assert_file_verifies(shell, has_two_dnskeys);
}

#[track_caller]
pub(super) fn assert_file_verifies(shell: &Shell, has_two_dnskeys: bool) {
    let mut complaints = complaints_about_zone("quill.", &shell.folder.join("signed.zone"));
    // Knot 3.2 rejects any zone with two combined keys, also one that BIND has signed.
    complaints.retain(|it| !(has_two_dnskeys && it.starts_with("kzonecheck")));
    assert_eq!(complaints, [""; 0]);
}

#[test]
fn a_rollover_to_algorithm_13_is_secure_at_every_step_and_through_recoveries() {
    let args = ["--refresh", "off", "--signature-lifetime", "40s"];
    let mut cluster = Cluster::builder().sites(4).args(args).start();
    let (shell, guard) =
        (Shell::of(&cluster), Guard::start(&cluster, &["--workers", "1"]).unwrap());
    let sites = Vec::from_iter(cluster.sites().map(|site| cluster.dns_address(site)));
    let resolvers = |key: &str| {
        [&sites[..], &[guard.address()]].map(|it| Unbound::start(key, it, STRICT_WITH_CACHE))
    };
    let mut labels = vec!["first".to_owned()];
    let mut validate_until = |cluster: &Cluster, resolvers: &[Unbound], states: &[&str]| {
        let reached = poll(Duration::from_secs(120), || {
            let has_come = keys(&shell).iter().map(|key| &key["state"]).eq(states);
            labels.push(format!("name-{}", labels.len()));
            cluster.save("r1", &add(labels.last().unwrap()));
            resolvers
                .iter()
                .for_each(|it| assert_validates(it, &[&labels[0], labels.last().unwrap()]));
            std::thread::sleep(Duration::from_millis(300));
            has_come.then_some(())
        });
        assert!(reached.is_some(), "{:?}", keys(&shell));
        assert_export_verifies(&shell, matches!(states, ["active", _]));
    };
    cluster.save("r1", &add("first"));
    let under_old_key = resolvers(&cluster.description().dnskey);
    validate_until(&cluster, &under_old_key, &["active"]);

    order(&shell, step(ROLL, "operator propose roll-key").trim_start_matches("operator propose "));
    validate_until(&cluster, &under_old_key, &["active", "published"]);
    let old = shell.with("TAG", &keys(&shell)[0]["tag"]).with("TTL", "2s");
    let retire = step(ROLL, "operator propose retire-key");
    old.fail(&format!("{retire} --out early.json"), "no other key is active yet");
    cluster.recover(2);
    validate_until(&cluster, &under_old_key, &["active", "active"]);
    let (cds, (_, status)) =
        (dig(sites[0], "+short quill. CDS"), shell.run("status --cluster cluster.json"));
    assert!(cds.contains(" 13 2 ") && status.contains(cds.trim()), "{cds}{status}");

    let new_key = p256_key(&cluster);
    let at_parent = |ds: &str| {
        let header =
            ";; ->>HEADER<<- status: NOERROR\n;; flags: qr aa; ANSWER: 1\n;; ANSWER SECTION:";
        let text = format!("{header}\n. 60 IN NS ns.\n{header}\n{ds}\n;; SERVER: ::1#53(ns.)");
        fs::write(shell.folder.join("parent.ds"), text).unwrap()
    };
    at_parent(&keys(&shell)[0]["ds"].as_str().unwrap().replace(" 3600 IN ", " 2 IN "));
    old.fail(&format!("{retire} --out early.json"), "the parent still has the DS");
    old.fail("operator propose retire-key $TAG --ds-ttl $TTL --out early.json", "--parent-ds");
    at_parent(&format!("quill. 2 IN DS {cds}"));
    order(&old, retire.trim_start_matches("operator propose "));
    cluster.kill_all();
    cluster.up_again();
    wait_until("the guard answers", || {
        guard.ask("quill.", Rtype::SOA).is_ok_and(|it| it.serial().is_some())
    });
    let under_new_key = resolvers(&new_key);
    validate_until(&cluster, &under_new_key, &["withdrawn", "active"]);
    validate_until(&cluster, &under_new_key, &["active"]);
    assert_eq!(delv(sites[1], &new_key, "_seal.quill. TXT").0, Security::Secure);
    for server in [sites[2], guard.address()] {
        assert!(dig(server, "_seal.quill. CH TXT").contains("\"septet=2\" \"height="));
    }
}

#[test]
fn survivors_cannot_renew_with_algorithm_13_and_found_a_cluster_under_the_same_key() {
    let mut cluster = Cluster::builder().sites(4).args(["--algorithm", "13"]).no_restart().start();
    let (shell, dnskey) = (Shell::of(&cluster), p256_key(&cluster));
    cluster.save("r1", &add("kept"));
    cluster.wait_until_witnesses_vouch([1, 2]);
    cluster.kill_all();
    let at_both = |command: &str| [1, 2].map(|site| shell.at(site).succeed(command));
    at_both("rescue withdraw --dir $DIR --out testimony-$N --for-good --lost 3,4");
    at_both("rescue settle --dir $DIR --honest 1,2 testimony-*");
    let renewal = "rescue propose-renewal --dir $DIR --signers 1,2 --out renewal.json";
    shell.at(1).fail(renewal, "a key of algorithm 13 signs this zone");

    let founding = Founding::new(&shell, "heir");
    founding.approve(&shell.at(1), &step(REFOUND, "rescue propose-founding"));
    at_both(&step(REFOUND, "rescue deal"));
    let _wardens = founding.serve(1, &cluster.key_file("r1"));
    let server = shell.wait_until_all_serve("heir-cluster.json").replicas[0].dns_address();
    assert_validates(&Unbound::start(&dnskey, &[server], ""), &["kept", "heir"]);
}

#[test]
fn another_signers_keys_are_published_from_its_own_files_and_removed_again() {
    let cluster =
        Cluster::builder().sites(4).args(["--refresh", "off", "--algorithm", "13"]).start();
    let (shell, unbound) =
        (Shell::of(&cluster), Unbound::start(&p256_key(&cluster), &[cluster.dns_address(1)], ""));
    let key_file = |options: &str| {
        let mut keygen = Command::new("dnssec-keygen");
        let name = run(keygen.current_dir(&shell.folder).args(options.split(' ')), "").text;
        fs::read_to_string(shell.folder.join(format!("{}.key", name.trim()))).unwrap()
    };
    let (propose, file) = (step(MOVE, "operator propose"), shell.folder.join("other.keys"));
    let sound = key_file("-q -a 13 quill.") + &key_file("-q -a 13 -f KSK quill.");
    for (text, why) in [
        (key_file("-q -a 8 quill."), "another algorithm"),
        ("\nquill. DNSKEY 256 3 13 AAAA".into(), "other.keys:2"),
        ("; nothing".into(), "no DNSKEY record"),
    ] {
        fs::write(&file, text).unwrap();
        shell.fail(&propose, why);
    }
    fs::write(&file, format!("\u{feff}{}", sound.replace('\n', "\r\n").trim_end())).unwrap();
    shell.succeed(&propose);
    let approve = "operator approve proposal.json --key $KEY";
    ["o1", "o2"].iter().for_each(|operator| shell.approve(approve, operator));
    shell.fail("operator submit proposal.json", "administrators");
    shell.approve_for_sites(approve, &[1, 2]);
    shell.succeed("operator submit proposal.json");
    let shows = |counts| {
        let count = |rtype| match unbound.resolve("quill.", rtype) {
            (Security::Secure, reply) => reply.records(rtype).count(),
            (security, _) => panic!("{rtype} is {security:?}"),
        };
        wait_until("the keys have changed", || [Rtype::DNSKEY, Rtype::CDS].map(count) == counts);
        shell.run("status --cluster cluster.json").1.contains("another signer's keys")
    };
    assert!(shows([3, 0]));
    order(&shell, "set-foreign-keys");
    assert!(!shows([1, 1]));
}

#[test]
fn a_receipt_is_verified_by_the_record_in_which_a_zone_of_algorithm_13_publishes_the_cluster_key() {
    let cluster = Cluster::builder().sites(4).args(["--refresh=off", "--algorithm=13"]).start();
    let (shell, key) = (Shell::of(&cluster), cluster.key_file("r1"));
    fs::write(shell.folder.join("script"), add("kept") + "\nsend\n").unwrap();
    let key = key.display();
    shell.succeed(&format!("update --cluster cluster.json --key {key} --receipts kept < script"));
    let record = dig(cluster.dns_address(1), "_seal.quill. TXT");
    shell.succeed(&format!("receipt verify --dnskey '{}' kept/*", record.trim()));
    shell.fail(&format!("receipt verify --dnskey '{}' kept/*", p256_key(&cluster)), "_seal");
}
