//! What one hostile holder of a lease can cost. The 2 s of P5 allow for one lease time.

use septet_replica::{
    Peer, Timing,
    leases::{Body, Leases, Message},
};
use std::time::Duration;

const STEP: Duration = Duration::from_millis(10);

/// It is punctual in every ask, but asks as a new run each time, while the grantor must go on
/// honouring what it promised to the first.
#[test]
fn a_holder_that_keeps_changing_its_run_delays_a_release_by_one_lease() {
    let timing = Timing::new(&Default::default());
    let peer = |site| Peer { site, identity: [site; 32] };
    let mut grantor = Leases::new(peer(1), [0; 16], 5, timing, 0);
    grantor.start(Duration::ZERO);
    grantor.greet();

    let (mut released, mut released_at, mut longest) = (0, timing.lease * 2, Duration::ZERO);
    for height in 1..500u64 {
        let now = timing.lease * 2 + STEP * height as u32;
        let say = |run, body| Message { run, fenced: height, released: 0, body };
        grantor.fence(height);
        (2..=5).for_each(|site| grantor.receive(peer(site), say([1; 16], Body::Status), now));
        let run = u128::from(height).to_le_bytes();
        grantor.receive(peer(7), say(run, Body::Ask { at_us: 0 }), now);
        grantor.settle(now);
        longest = longest.max(now - released_at);
        for (_, message) in grantor.take_messages() {
            if message.released > released {
                (released, released_at) = (message.released, now);
            }
        }
    }
    assert!(longest > timing.lease, "the attack did not work: {longest:?}");
    assert!(longest < timing.lease + timing.fence_slack * 2, "{longest:?}");
}
