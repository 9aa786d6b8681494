//! What real zones have: labels that look like NSEC3 hashes, and providers with many hosts.

use super::{
    secondaries::{configure, serial, transfer},
    validators::{Found, assert_secure},
    *,
};
use outside::Secondary;
use septet_lab::cluster::Guard;
use septet_zone::{Name, nsec3};

const PLUMBER: &str = "thebestplumbersinsanfranciscoinc.quill.";

fn look_alike(name: &str) -> String {
    let label = nsec3::label(&nsec3::hash(name.parse::<Name>().unwrap().as_slice()));
    format!("{}.quill.", str::from_utf8(&label[1..]).unwrap())
}

#[test]
fn look_alikes_and_a_provider_of_900_hosts_are_served_changed_exported_and_transferred() {
    // The first collides at once. The others will, and leave an address or an empty name at the hash.
    let [early, addressed, emptied] = ["plain.quill.", "one.quill.", "two.quill."].map(look_alike);
    let mut zone = format!(
        "{ZONE}$TTL 60\n{PLUMBER} NS ns.example.\n{early} NS ns.example.\n\
         {addressed} NS {addressed}\n{addressed} A 192.0.2.7\n\
         {emptied} NS ns.{emptied}\nns.{emptied} A 192.0.2.8\n\
         user NS {addressed}\nuser NS ns.{emptied}\n\
         provider NS host0.ns.provider\ncustomer NS host899.ns.provider\n"
    );
    for (k, n) in (0..900).flat_map(|k| (1..=3).map(move |n| (k, n))) {
        zone +=
            &format!("host{k}.ns.provider A 192.0.2.{n}\nhost{k}.ns.provider AAAA 2001:db8::{n}\n");
    }
    let builder = Cluster::builder().sites(4).mirrors(1).args(["--refresh", "off"]);
    let cluster = builder.zone_text(ORIGIN, &zone).start();
    let primary = cluster.dns_address(1);
    let secondaries =
        [Secondary::knot, Secondary::nsd, Secondary::bind].map(|start| start(ORIGIN, &[primary]));
    configure(&cluster, &secondaries);
    let await_secondaries = || {
        settle(&cluster);
        for secondary in &secondaries {
            wait_until("it has caught up", || serial(secondary.address()) == serial(primary));
        }
    };
    await_secondaries();
    assert_eq!(cluster.query(1, &early, Rtype::NS).rcode, Rcode::NXDOMAIN);

    for line in [
        &format!("{PLUMBER} 60 DS {}", ds(1)),
        "host900.ns.provider.quill. 60 A 192.0.2.9",
        "one.quill. 60 NS host900.ns.provider.quill.",
        "two.quill. 60 NS ns.example.",
    ] {
        cluster.save("r1", &format!("update add {line}\n"));
    }
    await_secondaries();
    assert!(cluster.site_command("recover", 2).arg("--cold").status().unwrap().success());
    let mirror = cluster.description().mirrors[1].dns_address();
    for server in secondaries.iter().map(Secondary::address).chain([primary, mirror]) {
        wait_until("it gives the new glue", || {
            let reply = dns::ask(server, "one.quill.", Rtype::NS, Duration::from_secs(1));
            reply.is_ok_and(|reply| reply.records(Rtype::A).count() == 1)
        });
    }
    let guard = Guard::start(&cluster, &[""; 0]).unwrap();
    for name in [PLUMBER, "provider.quill.", "customer.quill."] {
        assert_ne!(guard.ask(name, Rtype::NS).unwrap().records(Rtype::NS).count(), 0, "{name}");
    }
    let unsigned =
        ["plain.quill.", "one.quill.", "two.quill."].map(|it| (it, Rtype::DS, Found::NoData));
    let others = [(PLUMBER, Rtype::DS, Found::Data), (&addressed, Rtype::A, Found::Data)];
    assert_secure(&cluster, &[&unsigned[..], &others].concat());

    let exported = verified_export(&cluster);
    assert!(
        fields(&exported).all(|it| it[3] != "NS" || it[0].len() != early.len() || it[0] == PLUMBER)
    );
    for secondary in &secondaries {
        let copy = transfer(secondary.address(), &[]);
        assert_eq!(complaints(&cluster, &copy), Vec::<String>::new());
        assert_eq!(content(&copy).len(), content(&exported).len());
    }
    let restored = Cluster::builder().sites(4).zone_text(ORIGIN, &exported).start();
    assert_eq!(content(&export(&restored)), content(&exported));
}
