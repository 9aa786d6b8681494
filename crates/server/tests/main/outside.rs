//! A server whose machine may be paused, and which asks a timekeeper.

use std::net::UdpSocket;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use septet_server::outside::Way;
use septet_server::{Exposed, Options, Outage, View, uptime};

use crate::fixture::*;
use crate::views::*;

const HOUR: Duration = Duration::from_secs(3_600);

/// What the timekeeper does.
#[derive(Clone, Copy)]
enum Conduct {
    /// Its clock is so far ahead of the uptime. A pause would raise that.
    Ahead(Duration),
    /// It replies with a wrong nonce.
    Forged,
    Silent,
}

struct Scene {
    server: Fixture,
    conduct: Arc<Mutex<Conduct>>,
}

impl Scene {
    fn new() -> Scene {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let conduct = Arc::new(Mutex::new(Conduct::Ahead(24 * HOUR)));
        let (way, shared) = (Way::Timekeeper(socket.local_addr().unwrap()), conduct.clone());
        thread::spawn(move || {
            let mut packet = [0; 48];
            while let Ok((_, client)) = socket.recv_from(&mut packet) {
                packet.copy_within(40.., 24);
                packet[..4].copy_from_slice(&[0x24, 1, 0, -20_i8 as u8]);
                let time = match *shared.lock().unwrap() {
                    Conduct::Ahead(offset) => uptime() + offset,
                    Conduct::Forged => {
                        packet[24] ^= 1;
                        uptime() + 24 * HOUR
                    }
                    Conduct::Silent => continue,
                };
                let stamp = ((time.as_nanos() << 32) / 1_000_000_000) as u64;
                packet[40..].copy_from_slice(&stamp.to_be_bytes());
                socket.send_to(&packet, client).unwrap();
            }
        });
        let exposed = Exposed::default();
        way.open().unwrap().start(&exposed).unwrap();
        wait_until("it is read", || exposed.clock_health(uptime()).round_trip.is_some());
        let options = Options { limits: patient(), ..Options::default() };
        Scene { server: Fixture::showing(exposed, options, bind("127.0.0.1:0")), conduct }
    }

    /// Grants or pledges that were asked for just now, and last an hour.
    fn renew(&self, is_outage: bool) {
        let now = uptime();
        self.server.exposed.publish(match is_outage {
            false => View { granted_since: now, granted_until: now + HOUR, ..without_lease() },
            true => {
                let outage =
                    Outage { until: now, pledged: now..now + HOUR, ..Outage::lasting(version(1)) };
                View { outage: Some(outage), awaits_pledges: true, ..in_outage() }
            }
        });
    }

    fn clients(&self) -> [Box<dyn Client>; 2] {
        [Box::new(Udp::to(self.server.address)), Box::new(Tcp::to(self.server.address))]
    }
}

#[test]
fn a_reading_after_its_arrival_lets_a_query_go_by_grants_or_pledges() {
    for is_outage in [false, true] {
        let scene = Scene::new();
        scene.renew(is_outage);
        for client in scene.clients() {
            for count in [1, 80, 1] {
                (0..count).for_each(|id| client.send(&moving(id)));
                for (_, height, is_marked) in (0..count).map(|_| moved(&client.receive())) {
                    assert_eq!((height, is_marked), (1, is_outage));
                }
            }
        }
    }
}

#[test]
fn after_a_pause_or_a_step_and_without_a_true_reply_a_query_waits_for_the_peers() {
    use Conduct::*;
    let [on, back] = [24 * HOUR + HOUR / 360, 24 * HOUR - HOUR / 360].map(Ahead);
    for conduct in [Ahead(26 * HOUR), Ahead(22 * HOUR), on, back, Forged, Silent] {
        for is_outage in [false, true] {
            let scene = Scene::new();
            let exposed = &scene.server.exposed;
            scene.renew(is_outage);
            let clients = scene.clients();
            assert_eq!(moved(&clients[0].ask(&moving(7))).1, 1);
            *scene.conduct.lock().unwrap() = conduct;
            for client in clients {
                let sent_at = uptime();
                client.send(&moving(8));
                wait_until("it asks its peers", || exposed.demand().latest() > sent_at);
                // Time for a wrong answer.
                thread::sleep(Duration::from_millis(30));
                let before = View::clone(&exposed.view());
                exposed.publish(View { lease_until: uptime(), ..between(2, 2) });
                assert_eq!(moved(&client.receive()), (8, 2, false));
                exposed.publish(before);
            }
        }
    }
}

#[test]
fn a_clock_that_has_missed_a_pause_covers_nothing() {
    let scene = Scene::new();
    let (exposed, [client, _]) = (&scene.server.exposed, scene.clients());
    scene.renew(false);
    exposed.distrust_clock();
    let sent_at = uptime();
    client.send(&moving(8));
    wait_until("it is read again", || exposed.parted(sent_at, sent_at + HOUR / 36_000).is_some());
    assert!(exposed.view().lease_until < sent_at && exposed.demand().latest() > sent_at);
}
