//! Knot, NSD and BIND follow the mirrors of two sites at once.

use super::{
    secondaries::{serial, settings_for, transfer},
    *,
};
use outside::Secondary;

#[test]
fn secondaries_go_on_by_ixfr_while_their_mirrors_are_replaced() {
    let builder = Cluster::builder().sites(4).mirrors(1).args(["--refresh", "10s"]);
    let mut cluster = builder.zone_text(ORIGIN, ZONE).start();
    let mirrors = cluster.description().mirrors[..2].to_vec();
    let primaries = Vec::from_iter(mirrors.iter().map(|it| it.dns_address()));
    let kinds = [Secondary::knot, Secondary::nsd, Secondary::bind];
    let secondaries = kinds.map(|start| start(ORIGIN, &primaries));
    let folders = [1, 2].map(|site| cluster.dir().join(format!("mirror-{site}-1")));
    cluster.terminate();
    for file in folders.each_ref().map(|it| it.join("mirror.toml")) {
        fs::write(&file, fs::read_to_string(&file).unwrap() + &settings_for(&secondaries)).unwrap();
    }
    cluster.up_again();

    let mut names = 0..;
    let mut change = || {
        cluster.save(
            "r1",
            &format!("update add n{}.quill. 60 NS ns.example.\n", names.next().unwrap()),
        );
        settle(&cluster);
        for secondary in &secondaries {
            let is_current = |own| serial(secondary.address()) == Some(own);
            wait_until("it has caught up", || serial(primaries[0]).is_some_and(is_current));
        }
        let logs = folders.each_ref().map(|it| fs::read_to_string(it.join("mirror.log")).unwrap());
        logs.concat().matches("AXFR sent").count()
    };
    change();
    let (whole_transfers, first) =
        (change(), Vec::from_iter(mirrors.iter().flat_map(|it| cluster.mirror(it))));
    while first.iter().any(|it| it.is_alive()) {
        change();
    }
    assert_eq!(change(), whole_transfers, "an IXFR was not given, or did not apply");
    for secondary in &secondaries {
        assert_eq!(complaints(&cluster, &transfer(secondary.address(), &[])), [""; 0]);
    }
    wait_until("a site reports them", || {
        change();
        cluster.status().iter().flatten().any(|it| !it.secondaries.is_empty())
    });
}
