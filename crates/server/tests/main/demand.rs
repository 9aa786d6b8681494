//! A mirror's server, whose views cover queries only when they demand it.

use std::collections::BTreeSet;
use std::time::Duration;

use septet_server::{Exposed, Options, View, uptime};

use crate::fixture::*;
use crate::views::*;

/// A reply that takes 20 ms finds its queries in the waiting room, and no longer in their buffers.
#[test]
fn queries_demand_a_view_and_are_answered_under_no_earlier_one() {
    for round_trip in [0, 20].map(Duration::from_millis) {
        let options = Options { limits: patient(), ..Options::default() };
        let server = Fixture::showing(Exposed::on_demand(), options, bind("127.0.0.1:0"));
        let (exposed, address) = (server.exposed.clone(), server.address);
        exposed.publish(without_lease());
        let newer = between(2, 3);
        server.runtime.spawn(async move {
            let mut asked_at = Duration::from_nanos(1);
            loop {
                exposed.demand().reaches(asked_at).await;
                asked_at = uptime();
                tokio::time::sleep(round_trip).await;
                exposed.publish(View { lease_until: asked_at, fenced: 2, ..newer.clone() });
            }
        });
        let clients: [Box<dyn Client>; 2] =
            [Box::new(Udp::to(address)), Box::new(Tcp::to(address))];
        for (client, count) in clients.iter().flat_map(|it| [(it, 1), (it, 80), (it, 1)]) {
            (0..count).for_each(|id| client.send(&moving(id)));
            let replies: BTreeSet<_> = (0..count).map(|_| moved(&client.receive())).collect();
            assert_eq!(replies, (0..count).map(|id| (id, 2, false)).collect());
        }
    }
}
