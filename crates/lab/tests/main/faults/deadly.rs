//! A block that ends the process which executes or signs it (bug 800).

use super::*;
use septet_lab::Rcode;
use septet_ledger::CannotVote;

const DEADLY: &str = "update add deadly.quill. 60 NS ns.example.
update add deadly.quill. 60 DS 1 15 2 0000000000000000000000000000000000000000000000000000000000000000";
const VERDICT: &str = "have died while they worked on the same block";

/// Four sites, of which `struck` fail in this `way` on a block with [`DEADLY`].
fn poisoned(way: &str, struck: &[Site]) -> Cluster {
    let builder = Cluster::builder().lab().sites(4).zone(&Zone::new(200));
    let cluster = builder.args(["--refresh", "off"]).start();
    for site in struck {
        fs::write(cluster.dir().join(format!("poison-{site}")), format!("{way} deadly")).unwrap();
        cluster.kill(*site);
        wait_until_serving(&cluster, *site);
    }
    cluster.save("r1", "update add earlier.quill. 60 NS ns.example.");
    cluster
}

fn cure(cluster: &Cluster, site: Site) {
    fs::remove_file(cluster.dir().join(format!("poison-{site}"))).unwrap();
}

fn is_delegated(cluster: &Cluster, site: Site, name: &str) -> bool {
    cluster.ask(site, name, Rtype::NS).is_ok_and(|it| it.records(Rtype::NS).count() > 0)
}

fn the_zone_is_served_beside_a_block_that_kills_all(way: &str) {
    let cluster = poisoned(way, &[1, 2, 3, 4]);
    assert_eq!(cluster.update("r1", DEADLY).status.code(), Some(2));
    wait_until("all serve what is signed", || {
        cluster.sites().all(|it| is_delegated(&cluster, it, &Zone::new(200).name(0)))
    });
    wait_until("a site names the block", || {
        cluster.sites().map(|it| status(&cluster, it)).any(|it| {
            it.cannot_vote == Some(CannotVote::ExecutionFailed)
                && it.problems.iter().any(|it| it.text.contains("the block at height"))
        })
    });
    for site in cluster.sites() {
        assert_eq!(cluster.first_reply(site, "deadly.quill.", Rtype::NS).rcode, Rcode::SERVFAIL);
        assert_ne!(cluster.first_reply(site, "earlier.quill.", Rtype::NS).rcode, Rcode::NXDOMAIN);
    }

    // A restart tries the block again.
    cluster.sites().for_each(|site| cure(&cluster, site));
    cluster.sites().for_each(|site| cluster.kill(site));
    wait_until("the block has taken effect", || {
        cluster.sites().all(|it| is_delegated(&cluster, it, "deadly.quill."))
    });
    cluster.save("r1", "update add later.quill. 60 NS ns.example.");
}

#[test]
fn the_zone_is_served_beside_a_block_whose_execution_kills_every_replica() {
    the_zone_is_served_beside_a_block_that_kills_all("execute");
}

#[test]
fn the_zone_is_served_beside_a_block_whose_signing_kills_every_replica() {
    the_zone_is_served_beside_a_block_that_kills_all("sign");
}

#[test]
fn kills_of_all_sites_in_the_middle_of_a_block_do_not_count_against_it() {
    let cluster = poisoned("stall", &[1, 2, 3, 4]);
    let stalls = |site| cluster.log(site).matches("it stalls in a poisoned block").count();
    thread::scope(|scope| {
        scope.spawn(|| cluster.update("r1", DEADLY));
        let mut before = vec![0; 4];
        for round in 1..=3 {
            wait_until("three are in the block", || {
                cluster.sites().zip(&before).filter(|(site, was)| stalls(*site) > **was).count()
                    >= 3
            });
            cluster.sites().filter(|_| round == 3).for_each(|site| cure(&cluster, site));
            before = cluster.sites().map(stalls).collect();
            cluster.sites().for_each(|site| cluster.kill(site));
        }
    });
    wait_until("the block has taken effect", || {
        cluster.sites().all(|it| is_delegated(&cluster, it, "deadly.quill."))
    });
    assert!(cluster.sites().all(|it| !cluster.log(it).contains(VERDICT)));
}

#[test]
fn a_replica_that_aborts_on_purpose_stops_no_update_and_is_replaced() {
    let cluster = poisoned("execute", &[4]);
    // A site that is behind takes a block's result from its peers.
    wait_until("it has died", || {
        cluster.save("r1", DEADLY);
        cluster.log(4).contains("SIGABRT")
    });
    cluster.recover(4);
    cluster.stop(1);
    cluster.save("r1", "update add later.quill. 60 NS ns.example.");
    assert!(is_delegated(&cluster, 4, "deadly.quill."));
}
