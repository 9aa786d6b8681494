//! Cookies, NSID, the rate limit and the counters.

use std::time::{Duration, Instant};

use domain::base::Message;
use domain::base::iana::{OptRcode, Rcode, Rtype};
use septet_server::settings::RateLimit;
use septet_server::{Settings, View, counts};
use septet_zone::answer::Transport;

use crate::fixture::*;

const NSID: u16 = 3;
const COOKIE: u16 = 10;

fn with_option(query: Vec<u8>, code: u16, data: &[u8]) -> Vec<u8> {
    let (mut query, length) = (with_edns(query), data.len() as u16);
    query.truncate(query.len() - 2);
    [&query, [length + 4, code, length].map(u16::to_be_bytes).as_flattened(), data].concat()
}

fn rcode(reply: &[u8]) -> OptRcode {
    Message::from_slice(reply).unwrap().opt_rcode()
}

fn is_truncated(reply: &[u8]) -> bool {
    reply[2] & 2 != 0
}

#[test]
fn a_cookie_is_given_and_recognised() {
    let fixture = Fixture::new(patient());
    let udp = Udp::to(fixture.address);
    let cookie = option(&udp.ask(&with_option(soa_query(1), COOKIE, b"a client")), COOKIE).unwrap();
    assert_eq!((cookie.len(), &cookie[..8]), (24, &b"a client"[..]));

    let check = |cookie: &[u8]| rcode(&udp.ask(&with_option(vec![0; 12], COOKIE, cookie)));
    assert_eq!(check(&cookie), OptRcode::NOERROR);
    assert_eq!(check(&[b"another ", &cookie[8..]].concat()), OptRcode::BADCOOKIE);
    for length in [0, 7, 9, 15, 41] {
        let reply = udp.ask(&with_option(soa_query(2), COOKIE, &vec![1; length]));
        assert_eq!(rcode(&reply), OptRcode::FORMERR, "{length} bytes");
    }
}

#[test]
fn id_server_tells_the_same_name_even_without_a_lease() {
    for (nsid, is_told) in [("north", true), ("", false)] {
        let fixture = Fixture::set(Settings { nsid: Some(nsid.into()), ..Settings::default() });
        let wait_limit = Duration::from_millis(1);
        fixture.exposed.publish(View { lease_until: Duration::ZERO, wait_limit, ..snapshot(1) });
        for client in [&Udp::to(fixture.address) as &dyn Client, &Tcp::to(fixture.address)] {
            for name in [&b"\x02ID\x06server"[..], b"\x08hostname\x04bind"] {
                let question = [name, b"\0\0\x10\0\x03"].concat();
                let reply = client.ask(&[b"\0\x01\0\0\0\x01\0\0\0\0\0\0", &question[..]].concat());
                let record = b"\xc0\x0c\0\x10\0\x03\0\0\0\0\0\x06\x05north";
                let told = [b"\0\x01\x84\0\0\x01\0\x01\0\0\0\0", &question[..], record].concat();
                assert_eq!((reply == told, reply[7]), (is_told, is_told.into()), "{reply:?}");
            }
        }
    }
}

#[test]
fn nsid_is_told_only_when_asked_and_also_after_a_wait() {
    let fixture = Fixture::set(Settings { nsid: Some("north".into()), ..Settings::default() });
    let wait_limit = Duration::from_millis(1);
    for view in [snapshot(1), View { lease_until: Duration::ZERO, wait_limit, ..snapshot(1) }] {
        fixture.exposed.publish(view);
        for client in [&Udp::to(fixture.address) as &dyn Client, &Tcp::to(fixture.address)] {
            let reply = client.ask(&with_option(soa_query(1), NSID, b""));
            assert_eq!(option(&reply, NSID).unwrap(), b"north");
            assert_eq!(option(&client.ask(&with_edns(soa_query(2))), NSID), None);
        }
    }
}

#[test]
fn a_flood_is_limited_but_not_cookies_or_tcp_or_other_classes() {
    const FLOOD: u16 = 100;
    let rate_limit =
        RateLimit { per_second: 3, distinct_kb_per_second: Some(0), slip: 2, exempt: vec![] };
    let fixture = Fixture::set(Settings { rate_limit, ..Settings::default() });
    fixture.exposed.publish(snapshot(1));
    let (udp, tcp) = (Udp::to(fixture.address), Tcp::to(fixture.address));
    let cookie = option(&tcp.ask(&with_option(soa_query(0), COOKIE, b"a client")), COOKIE).unwrap();
    let forged = [&cookie[..23], &[!cookie[23]]].concat();

    let started = Instant::now();
    (0..FLOOD).for_each(|id| udp.send(&with_option(soa_query(id), COOKIE, &forged)));
    udp.send(&with_option(soa_query(FLOOD), COOKIE, &cookie));
    let replies = std::iter::repeat_with(|| udp.receive());
    let replies = replies.take_while(|reply| id_and_rcode(reply).0 != FLOOD);
    let (slipped, whole): (Vec<_>, Vec<_>) = replies.partition(|reply| is_truncated(reply));
    let seconds = started.elapsed().as_secs() as usize + 2;
    assert!((3..=3 * seconds).contains(&whole.len()), "{} were answered", whole.len());
    assert!(slipped.len().abs_diff((usize::from(FLOOD) - whole.len()) / 2) <= seconds);
    assert!(slipped.iter().all(|it| it[6..10] == [0; 4] && option(it, COOKIE).is_some()));
    assert!(counts().dropped > 0 && counts().slipped > 0);

    for id in 0..FLOOD {
        assert!(!is_truncated(&udp.ask(&with_option(soa_query(id), COOKIE, &cookie))));
        assert!(!is_truncated(&tcp.ask(&soa_query(id))));
    }
    assert!(!is_truncated(&udp.ask(&message(1, 0, Rtype::MX.to_int() as u8))));
}

#[test]
fn replies_to_junk_updates_are_limited_and_do_not_use_up_acknowledgments() {
    const FLOOD: u16 = 100;
    let rate_limit =
        RateLimit { per_second: 3, distinct_kb_per_second: Some(0), slip: 2, exempt: vec![] };
    let fixture = Fixture::set(Settings { rate_limit, ..Settings::default() });
    let (udp, started) = (Udp::to(fixture.address), Instant::now());
    for id in 0..=FLOOD {
        udp.send(&with_edns(update(id)));
        fixture.next_update().decide(if id < FLOOD { Rcode::REFUSED } else { Rcode::NOERROR });
    }
    let mut replies = vec![udp.receive()];
    while id_and_rcode(&replies[0]) != (FLOOD, Rcode::NOERROR) {
        replies.insert(0, udp.receive());
    }
    assert!(!is_truncated(&replies.remove(0)));
    let (slipped, whole): (Vec<_>, Vec<_>) = replies.into_iter().partition(|it| is_truncated(it));
    let seconds = started.elapsed().as_secs() as usize + 2;
    assert!((3..=3 * seconds).contains(&whole.len()), "{} were answered", whole.len());
    assert!(slipped.len().abs_diff((usize::from(FLOOD) - whole.len()) / 2) <= seconds);
    assert!(slipped.iter().all(|it| it[4..] == [0; 8] && id_and_rcode(it).1 == Rcode::REFUSED));
}

#[test]
fn loopback_is_not_limited_and_queries_are_counted() {
    let rate_limit = RateLimit { per_second: 1, ..RateLimit::default() };
    let fixture = Fixture::set(Settings { rate_limit, ..Settings::default() });
    fixture.exposed.publish(snapshot(1));
    // Counts are the whole process's, and no other test asks for this type twenty times.
    let count = |transport| {
        let mut all = counts().by_type.into_iter();
        all.find(|it| (it.0, it.1) == (transport, Some(Rtype::LOC))).map_or(0, |it| it.2)
    };
    let (udp, query) = (Udp::to(fixture.address), message(1, 0, Rtype::LOC.to_int() as u8));
    assert!((0..40).all(|_| !is_truncated(&udp.ask(&query))));
    Tcp::to(fixture.address).ask(&query);
    assert!(count(Transport::Udp) >= 40 && (1..20).contains(&count(Transport::Tcp)));
    let is_noerror = |it: &(_, _, u64)| (it.0, it.1) == (Transport::Udp, OptRcode::NOERROR);
    assert!(counts().by_code.iter().any(|it| is_noerror(it) && it.2 >= 40));
}

#[test]
fn a_hidden_server_serves_only_its_listed_clients() {
    let priority_clients = vec!["127.0.0.2/32".parse().unwrap()];
    let fixture = Fixture::set(Settings { hidden: true, priority_clients, ..Settings::default() });
    fixture.exposed.publish(snapshot(1));
    let clients = ["127.0.0.1:0", "127.0.0.2:0"].map(|it| std::net::UdpSocket::bind(it).unwrap());
    clients.iter().for_each(|it| _ = it.send_to(&soa_query(1), fixture.address).unwrap());
    let [stranger, listed] = clients;
    listed.set_read_timeout(Some(PATIENCE)).and_then(|()| listed.recv(&mut [0; 512])).unwrap();
    stranger.set_nonblocking(true).unwrap();
    assert!(stranger.recv(&mut [0; 512]).is_err());
    Tcp::to(fixture.address).expect_closed();
    assert!(Settings { hidden: true, ..Settings::default() }.check().is_err());
}

#[test]
fn a_hidden_server_answers_a_site_over_tcp() {
    let priority_clients = vec!["127.0.0.2/32".parse().unwrap()];
    let settings = Settings { hidden: true, priority_clients, ..Settings::default() };
    let mut options = septet_server::Options { settings, ..Default::default() };
    options.is_site = Some(Box::new(|address| address.is_loopback()));
    let fixture = Fixture::with(options, crate::fixture::bind_in_order());
    fixture.exposed.publish(snapshot(1));
    let site = Tcp::to(fixture.address);
    site.send(&soa_query(1));
    assert_eq!(crate::fixture::id_and_rcode(&site.receive()).0, 1);
}
