//! docs/runbooks/move.md and roll-key.md, from the first step to the last, below a real parent zone.

use super::keys::{MOVE, REFOUND, ROLL, assert_export_verifies, dig, keys, p256_key};
use super::public::{Public, TTL_S, ds_data, nsupdate, zone_text};
use super::{actions::order, second_founding::Founding, *};
use crate::interop::secondaries::{serial, settings_for, transfer};
use septet_lab::outside::{self, OtherSigner, Secondary, run};

/// The cluster's DNSKEY set has a TTL of an hour, so the resolvers are told to keep nothing for longer
/// than this. It outlasts the NS records, as it must for a move without the exchange of keys to fail.
const DNSKEY_TTL_S: u64 = 5;

/// Step 2 at a cluster. Gives the data of its DS, for step 3.
fn publish(shell: &Shell, foreign_keys: &str) -> String {
    fs::write(shell.folder.join("other.keys"), foreign_keys).unwrap();
    let _absent = fs::remove_file(shell.folder.join("proposal.json"));
    shell.succeed(&step(MOVE, "operator propose set-foreign-keys"));
    let approve = "operator approve proposal.json --key $KEY";
    ["o1", "o2"].iter().for_each(|operator| shell.approve(approve, operator));
    shell.approve_for_sites(approve, &[1, 2]);
    shell.succeed("operator submit proposal.json");
    shell.succeed(&step(MOVE, "cluster-file"));
    ds_data(&fs::read_to_string(shell.folder.join("quill.ds")).unwrap())
}

/// The data of the DS for the key-signing key of `server`.
fn ds_at(server: SocketAddr) -> String {
    let keys = dig(server, "quill. DNSKEY");
    ds_data(&run(Command::new("dnssec-dsfromkey").args(["-f", "-", "quill."]), &keys).text)
}

/// The name server of one signer, and the data of its DS.
type Signer<'a> = (&'a str, &'a str);

#[test]
fn a_signed_zone_moves_in_from_knot_and_out_again_and_is_always_secure() {
    if !outside::is_in_own_network() {
        return;
    }
    let knot = OtherSigner::start(&zone_text("other."), DNSKEY_TTL_S);
    let other: Signer = ("other.", &ds_at(knot.address()));
    let mut public = Public::start(other.0, other.1, DNSKEY_TTL_S);
    public.has_opt_out = true;

    let builder = Cluster::builder().sites(4).port(52).args(["--algorithm=13", "--refresh=off"]);
    let cluster = builder.zone_text("quill.", &dig(knot.address(), "quill. AXFR")).start();
    let (shell, dnskey) = (Shell::of(&cluster), p256_key(&cluster));
    let own: Signer = ("cluster.", &ds_at(cluster.description().replicas[0].dns_address()));
    public.validate_for(0);

    for ((old_server, old_ds), (new_server, new_ds)) in [(other, own), (own, other)] {
        assert_eq!(publish(&shell, &dig(knot.address(), "quill. DNSKEY")), own.1);
        let guest = knot.publish(&dnskey);

        public.tell_parent(&format!("add quill. DS {new_ds}"));
        public.validate_for(DNSKEY_TTL_S);
        assert_export_verifies(&shell, true);

        let servers = format!("add quill. NS {new_server}\ndelete quill. NS {old_server}");
        order(&shell, &format!("set-records quill. NS {new_server}"));
        nsupdate(OtherSigner::HOST, "quill.", &servers);
        public.tell_parent(&servers);
        public.validate_for(TTL_S + DNSKEY_TTL_S);

        public.tell_parent(&format!("delete quill. DS {old_ds}"));
        public.validate_for(TTL_S);
        order(
            &shell,
            nth_step(MOVE, "operator propose", 1).trim_start_matches("operator propose "),
        );
        knot.withdraw(&guest);
        public.validate_for(0);
        assert_export_verifies(&shell, false);
    }
    drop(cluster);
    public.validate_for(0);
}

/// A resolver may take the DNSKEY set from either cluster, and each record from either.
#[test]
fn after_a_theft_a_new_cluster_is_founded_from_an_export_and_both_validate_as_one() {
    let builder = Cluster::builder().sites(4).args(["--algorithm=13", "--refresh=off"]);
    let old = builder.clone().zone_text("quill.", &zone_text("cluster.")).start();
    old.save("r2", &add("owned"));
    Shell::of(&old).succeed(&step(&MOVE.replace("\n       ", "\n    "), "export"));
    let [zone, owners] =
        ["quill/zone", "quill/owners"].map(|it| fs::read_to_string(old.dir().join(it)).unwrap());
    let new = builder.zone_text("quill.", &zone).owners_text(&owners).start();
    let [old_key, new_key] = [&old, &new].map(p256_key);
    publish(&Shell::of(&old), &new_key);
    publish(&Shell::of(&new), &dig(old.dns_address(1), "quill. DNSKEY"));

    let servers = [&old, &new].map(|it| it.dns_address(1));
    let settings = format!("  cache-max-ttl: 3600\n  trust-anchor: \"{old_key}\"");
    let unbound = Unbound::start(&new_key, &servers, &settings);
    (0..40).for_each(|at| assert_validates(&unbound, &["owned", &format!("bank{at}")]));
    let may_delete = |by| new.update(by, "update delete owned.quill.\n").status.success();
    assert_eq!(["r1", "r2"].map(may_delete), [false, true]);
}

/// The serial ticks, and Knot, NSD and BIND follow a mirror. At the end two sites are lost.
#[test]
fn a_rollover_is_secure_while_the_parent_follows_the_cds_and_a_rescue_keeps_the_new_key() {
    if !outside::is_in_own_network() {
        return;
    }
    let args = ["--refresh=off", "--signature-lifetime=30s", "--serial-period=2s"];
    let builder = Cluster::builder().sites(4).mirrors(1).port(52).args(args);
    let mut cluster = builder.zone_text("quill.", &zone_text("cluster.")).start();
    let (shell, mirror) = (Shell::of(&cluster), cluster.description().mirrors[0].dns_address());
    let kinds = [Secondary::knot, Secondary::nsd, Secondary::bind];
    let secondaries = kinds.map(|start| start("quill.", &[mirror]));
    let file = cluster.dir().join("mirror-1-1/mirror.toml");
    cluster.terminate();
    fs::write(&file, fs::read_to_string(&file).unwrap() + &settings_for(&secondaries)).unwrap();
    cluster.up_again();

    let first_ds = ds_at(cluster.description().replicas[0].dns_address());
    let mut public = Public::start("cluster.", &first_ds, 86_400);
    let reach = |public: &mut Public, states: &[&str]| {
        public.validate_until(|| keys(&shell).iter().map(|key| &key["state"]).eq(states));
        let label = states.concat();
        cluster.save("r1", &add(&label));
        for copy in secondaries.each_ref().map(Secondary::address) {
            let has_it = || dig(copy, &format!("{label}.quill. DS")).contains(&label);
            wait_until("a secondary has followed", || serial(copy).is_some() && has_it());
            fs::write(shell.folder.join("signed.zone"), transfer(copy, &[])).unwrap();
            keys::assert_file_verifies(&shell, matches!(states, ["active", _]));
        }
    };
    public.validate_for(0);
    order(&shell, step(ROLL, "operator propose roll-key").trim_start_matches("operator propose "));
    reach(&mut public, &["active", "published"]);
    reach(&mut public, &["active", "active"]);

    let cds = dig(mirror, "+short quill. CDS");
    assert!(cds.contains(" 13 2 "), "{cds}");
    public.tell_parent(&format!("delete quill. DS\nadd quill. DS {}", cds.trim()));
    let root = SocketAddr::new(outside::Internet::HOST.parse().unwrap(), 53);
    let replies = ["+all . NS", "+all ns. A", "+all quill. DS"].map(|it| dig(root, it));
    fs::write(shell.folder.join("parent.ds"), replies.concat()).unwrap();
    let old = shell.with("TAG", &keys(&shell)[0]["tag"]).with("TTL", format!("{}s", TTL_S + 1));
    order(&old, step(ROLL, "operator propose retire-key").trim_start_matches("operator propose "));
    reach(&mut public, &["withdrawn", "active"]);
    reach(&mut public, &["active"]);

    let dnskey = p256_key(&cluster);
    cluster.kill_all();
    let at_both = |command: &str| [1, 2].map(|site| shell.at(site).succeed(command));
    at_both("rescue withdraw --dir $DIR --out testimony-$N --for-good --lost 3,4");
    at_both("rescue settle --dir $DIR --honest 1,2 testimony-*");
    let founding = Founding::new(&shell, "heir");
    founding.approve(&shell.at(1), &step(REFOUND, "rescue propose-founding"));
    at_both(&step(REFOUND, "rescue deal"));
    let _wardens = founding.serve(1, &cluster.key_file("r1"));
    let server = shell.wait_until_all_serve("heir-cluster.json").replicas[0].dns_address();
    assert_validates(&Unbound::start(&dnskey, &[server], ""), &["active", "heir"]);
    at_both(&step(REFOUND, "rescue erase").replace("new-", "heir-"));
}

#[test]
#[should_panic(expected = "kzonecheck")]
fn known_bug_696_knot_accepts_a_zone_with_a_foreign_key() {
    let cluster = Cluster::builder().sites(4).args(["--refresh=off"]).start();
    let shell = Shell::of(&cluster);
    // From RFC 8080, section 6.1.
    publish(&shell, "quill. 3600 IN DNSKEY 257 3 15 l02Woi0iS8Aa25FQkUd9RMzZHJpBoRQwAQEX1SxZJA4=");
    assert_export_verifies(&shell, false);
}
