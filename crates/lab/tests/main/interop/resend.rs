//! The same bytes take effect once, and get the same outcome, whenever and wherever they go.

use super::{ORIGIN, ZONE, key, parse, send, served, sign};
use septet_client::SignedUpdate;
use septet_lab::{
    Rcode, Rtype,
    cluster::{Cluster, wait_until},
};
use std::time::{Duration, SystemTime};

const HOUR: Duration = Duration::from_secs(3600);

fn add(name: &str) -> String {
    format!("update add {name} 300 NS ns.example.")
}

/// Sends it to each site until that site gives a final answer.
#[track_caller]
fn assert_outcome(cluster: &Cluster, update: &SignedUpdate, due: Rcode) {
    for site in cluster.sites() {
        let mut rcode = Rcode::SERVFAIL;
        wait_until("the site knows the outcome", || {
            rcode = send(cluster, site, update.bytes());
            rcode != Rcode::SERVFAIL
        });
        assert_eq!(rcode, due, "at site {site}");
    }
}

#[test]
fn outcomes_are_final_across_resends_and_restarts() {
    let mut cluster = Cluster::builder().zone_text(ORIGIN, ZONE).start();
    let (r1, r2) = (key(&cluster, "r1"), key(&cluster, "r2"));

    let undone = sign(&r1, &add("undone.quill."));
    assert_outcome(&cluster, &undone, Rcode::NOERROR);
    assert_eq!(served(&cluster, "undone.quill.", Rtype::NS).len(), 1);
    cluster.save("r1", "update delete undone.quill.");

    // These two would succeed if they were judged again.
    let early = sign(&r1, &format!("prereq yxdomain awaited.quill.\n{}", add("early.quill.")));
    let foreign = sign(&r2, &add("plain.quill."));
    assert_outcome(&cluster, &early, Rcode::NXDOMAIN);
    assert_outcome(&cluster, &foreign, Rcode::REFUSED);
    cluster.save("r1", &format!("{}\nupdate delete plain.quill.", add("awaited.quill.")));

    let resend_all = |cluster: &Cluster| {
        assert_outcome(cluster, &undone, Rcode::NOERROR);
        assert_outcome(cluster, &early, Rcode::NXDOMAIN);
        assert_outcome(cluster, &foreign, Rcode::REFUSED);
        // Whatever the resends set off comes before this.
        cluster.save("r1", &add("awaited.quill."));
        for name in ["undone.quill.", "early.quill.", "plain.quill."] {
            assert_eq!(served(cluster, name, Rtype::NS), []);
        }
    };
    resend_all(&cluster);

    // `terminate` returns only when every process has ended.
    assert!(cluster.terminate().success());
    cluster.up_again();
    assert_eq!(served(&cluster, "awaited.quill.", Rtype::NS).len(), 1);
    resend_all(&cluster);

    cluster.kill_all();
    cluster.up_again();
    resend_all(&cluster);
}

#[test]
fn a_signature_counts_only_when_it_is_intact_and_in_its_time() {
    let cluster = Cluster::builder().zone_text(ORIGIN, ZONE).sites(4).start();
    let (r1, now) = (key(&cluster, "r1"), SystemTime::now());
    let signed = |at, lifetime| parse(&add("untimely.quill.")).sign(&r1, at, lifetime);

    // The sites' date may be wrong, so these cannot be refused for good.
    let (late, early) = (signed(now - 2 * HOUR, HOUR), signed(now + HOUR, HOUR));
    let is_put_off = |update: &SignedUpdate| {
        cluster.sites().all(|site| send(&cluster, site, update.bytes()) == Rcode::SERVFAIL)
    };
    assert!(is_put_off(&late) && is_put_off(&early));
    // It cannot be remembered for so long, and so cannot be refused for good.
    assert_eq!(send(&cluster, 1, signed(now, 48 * HOUR).bytes()), Rcode::SERVFAIL);

    // The client dates a signature a minute back, so this one is valid from 25 seconds on.
    let soon = parse(&add("soon.quill.")).sign(&r1, now + Duration::from_secs(85), HOUR);
    assert!(is_put_off(&soon));

    // A forged copy that comes first must not spoil the real one.
    let real = parse(&add("brief.quill.")).sign(&r1, now, Duration::from_secs(20));
    let mut forged = real.bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    assert!(cluster.sites().all(|site| send(&cluster, site, &forged) == Rcode::NOTAUTH));
    assert_outcome(&cluster, &real, Rcode::NOERROR);
    cluster.save("r1", "update delete brief.quill.");

    wait_until("it is forgotten", || send(&cluster, 1, real.bytes()) != Rcode::NOERROR);
    assert!(SystemTime::now() + Duration::from_secs(1) >= real.expiry());
    wait_until("no site has a verdict on it", || is_put_off(&real));
    assert_eq!(served(&cluster, "soon.quill.", Rtype::NS), []);
    assert_outcome(&cluster, &soon, Rcode::NOERROR);
    assert!(is_put_off(&late) && is_put_off(&early) && is_put_off(&real));
    cluster.save("r1", &add("last.quill."));
    for name in ["untimely.quill.", "brief.quill."] {
        assert_eq!(served(&cluster, name, Rtype::NS), []);
    }
}
