//! Submitting updates to replicas that answer as a test tells them to.

use super::{
    signing::{Answer, SAVED, Voice},
    *,
};
use bytes::Bytes;
use domain::base::iana::Rcode;
use futures::future::join_all;
use septet_client::{Client, DEFAULT_LIFETIME, Outcome, RegistrarKey, SignedUpdate, Update};
use septet_ledger::update::Request;
use std::time::{Duration, Instant, SystemTime};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

/// Nothing can listen on this port.
pub const DEAD: u16 = 0;
/// Longer than any test takes.
pub const FOREVER: Duration = Duration::from_secs(90);

pub fn sign(lifetime: Duration) -> SignedUpdate {
    let key = RegistrarKey::generate(name("r1."));
    Update::new(&origin()).delete_name(&name("ink.quill")).sign(&key, SystemTime::now(), lifetime)
}

fn spawn_submit(client: &Client, update: &SignedUpdate) -> tokio::task::JoinHandle<Outcome> {
    let (client, update) = (client.clone(), update.clone());
    tokio::spawn(async move { client.submit(&update, Instant::now() + FOREVER).await })
}

async fn submit(ports: impl IntoIterator<Item = u16>) -> Outcome {
    spawn_submit(&Client::new(&cluster(ports)), &sign(DEFAULT_LIFETIME)).await.unwrap()
}

pub async fn listen() -> (TcpListener, u16) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    (listener, port)
}

pub async fn receive(stream: &mut TcpStream) -> Option<Bytes> {
    let mut message = vec![0; stream.read_u16().await.ok()?.into()];
    stream.read_exact(&mut message).await.ok()?;
    Some(message.into())
}

const BUSY: Answer = (Rcode::SERVFAIL, 0, "no quorum");

/// Starts a replica that writes `respond(update)` for each update, and returns its port.
pub async fn replica(respond: impl Fn(&[u8]) -> Vec<u8> + Send + 'static) -> u16 {
    let (listener, port) = listen().await;
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            while let Some(update) = receive(&mut stream).await {
                let bytes = respond(&update);
                let _ = stream.write_all(&bytes).await;
            }
        }
    });
    port
}

/// The reply of an honest `site`, one of `sites`.
pub fn reply(site: u8, sites: u8, update: &[u8], answer: Answer) -> Vec<u8> {
    Voice::new(site, &vec![1; sites.into()], 1).reply(update, answer)
}

pub async fn always(site: u8, sites: u8, answer: Answer) -> u16 {
    replica(move |update| reply(site, sites, update, answer)).await
}

/// Starts a whole cluster, in which each site has one answer to everything.
async fn answering<const N: usize>(answers: [Answer; N]) -> Vec<u16> {
    join_all(answers.into_iter().zip(1..).map(|(answer, site)| always(site, N as u8, answer))).await
}

#[tokio::test]
async fn three_sites_settle_an_update_whatever_the_others_do() {
    let (_stalled, stalled) = listen().await;
    let garbage = replica(|_| vec![0, 3, 1, 2, 3]).await;
    let liar = always(6, 7, (Rcode::REFUSED, 18, "lie")).await;
    let [a, b, c] = join_all([2, 4, 7].map(|site| always(site, 7, SAVED))).await[..] else {
        unreachable!()
    };
    let outcome = submit([stalled, a, DEAD, b, garbage, liar, c]).await;
    assert_eq!(outcome, Outcome::Saved { sites: vec![2, 4, 7] });
}

#[tokio::test]
async fn false_acknowledgments_do_not_add_up() {
    let thrice = |site| replica(move |update| reply(site, 7, update, SAVED).repeat(3));
    let mut ports = vec![thrice(1).await, thrice(2).await, DEAD];
    let taken = (Rcode::YXDOMAIN, 0, "in\x1b use\n");
    let rest = [(4, taken), (5, (Rcode::YXDOMAIN, 0, "odd")), (6, taken), (7, BUSY)];
    ports.extend(join_all(rest.map(|(site, answer)| always(site, 7, answer))).await);
    let (rcode, reason) = (Rcode::YXDOMAIN, Some("in use".into()));
    assert_eq!(submit(ports).await, Outcome::Refused { rcode, reason, sites: vec![4, 5, 6] });
}

#[tokio::test]
async fn the_same_bytes_are_sent_again_after_servfail_a_break_and_silence() {
    let (listener, port) = listen().await;
    let cluster = cluster([port, always(2, 4, SAVED).await, DEAD, DEAD]);
    let update = sign(DEFAULT_LIFETIME);
    let outcome = spawn_submit(&Client::with_patience(&cluster, Duration::from_secs(2)), &update);
    let expected = Some(update.bytes().clone());

    let (mut broken, _) = listener.accept().await.unwrap();
    assert_eq!(receive(&mut broken).await, expected);
    drop(broken);
    let (mut silent, _) = listener.accept().await.unwrap();
    assert_eq!(receive(&mut silent).await, expected);
    let (mut stream, _) = listener.accept().await.unwrap();
    for answer in [BUSY, BUSY, SAVED] {
        assert_eq!(receive(&mut stream).await, expected);
        stream.write_all(&reply(1, 4, update.bytes(), answer)).await.unwrap();
    }
    assert_eq!(outcome.await.unwrap(), Outcome::Saved { sites: vec![1, 2] });
}

#[tokio::test]
async fn updates_that_found_no_room_all_get_their_turn_again() {
    let full_at_first = |site| {
        let seen = std::sync::Mutex::new(std::collections::BTreeSet::new());
        replica(move |update| {
            let is_new = seen.lock().unwrap().insert(update.to_vec());
            let full = (Rcode::SERVFAIL, septet_server::BUSY_ERROR, septet_server::BUSY);
            reply(site, 4, update, if is_new { full } else { SAVED })
        })
    };
    let client = Client::new(&cluster(join_all([1, 2, 3, 4].map(full_at_first)).await)).unordered();
    let submit = |_| spawn_submit(&client, &sign(DEFAULT_LIFETIME));
    for outcome in join_all((0..50).map(submit)).await {
        assert!(matches!(outcome, Ok(Outcome::Saved { .. })), "{outcome:?}");
    }
}

#[tokio::test]
async fn full_sites_are_spared_most_further_updates_and_a_hostile_one_holds_none_back() {
    let full = (Rcode::SERVFAIL, septet_server::BUSY_ERROR, septet_server::BUSY);
    // No two of these agree, so all updates stay open.
    let open = [SAVED, (Rcode::REFUSED, 0, ""), (Rcode::YXDOMAIN, 0, ""), full];
    let with_a_liar = [SAVED, full, full, full];
    for (answers, are_all_sent) in [([full; 4], false), (with_a_liar, false), (open, true)] {
        let seen = std::sync::Arc::new(std::sync::Mutex::new(std::collections::BTreeSet::new()));
        let site = |(site, answer)| {
            let seen = seen.clone();
            replica(move |update| {
                seen.lock().unwrap().insert(update.to_vec());
                reply(site, 4, update, answer)
            })
        };
        let client =
            Client::new(&cluster(join_all((1..).zip(answers).map(site)).await)).unordered();
        for count in [1, 400] {
            let updates = Vec::from_iter((0..count).map(|_| sign(DEFAULT_LIFETIME)));
            let deadline = Instant::now() + Duration::from_secs(1);
            join_all(updates.iter().map(|update| client.submit(update, deadline))).await;
        }
        assert_eq!(seen.lock().unwrap().len() > 200, are_all_sent);
    }
}

#[tokio::test]
async fn without_agreement_the_outcome_is_unknown() {
    let answers =
        [SAVED, SAVED, (Rcode::REFUSED, 0, ""), (Rcode::NOTAUTH, 0, ""), BUSY, BUSY, BUSY];
    let client = Client::new(&cluster(answering(answers).await));
    let update = sign(DEFAULT_LIFETIME);
    let outcome = client.submit(&update, Instant::now() + Duration::from_millis(300)).await;
    assert!(matches!(outcome, Outcome::Unknown { until, .. } if until == update.expiry()));
}

#[tokio::test]
async fn no_number_of_sites_that_say_servfail_makes_the_client_give_up() {
    let mut ports = Vec::new();
    for site in 1..=7 {
        let has_answered = std::sync::atomic::AtomicBool::new(false);
        let answer = move || match has_answered.swap(true, std::sync::atomic::Ordering::Relaxed) {
            true => SAVED,
            false => (Rcode::SERVFAIL, 49_155, "lost a race"),
        };
        ports.push(replica(move |update| reply(site, 7, update, answer())).await);
    }
    assert!(matches!(submit(ports).await, Outcome::Saved { .. }));
}

#[tokio::test]
async fn an_update_is_sent_until_it_has_expired_and_no_longer() {
    let client = Client::new(&cluster(answering([SAVED; 4]).await));
    let key = RegistrarKey::generate(name("r1."));
    let signed_at = SystemTime::now() - DEFAULT_LIFETIME + Duration::from_secs(10);
    let update = Update::new(&origin()).sign(&key, signed_at, DEFAULT_LIFETIME);
    assert!(matches!(spawn_submit(&client, &update).await.unwrap(), Outcome::Saved { .. }));
    let update = Update::new(&origin()).sign(&key, signed_at, DEFAULT_LIFETIME / 2);
    let outcome = spawn_submit(&client, &update).await.unwrap();
    assert_eq!(outcome, Outcome::Unknown { until: update.expiry(), reason: None });
}

#[tokio::test]
async fn expired_is_not_refused() {
    let (expired, other) = ((Rcode::NOTAUTH, 7, "expired"), (Rcode::NOTAUTH, 18, "lie"));
    let ports = answering([other, other, expired, expired, expired, BUSY, BUSY]).await;
    let outcome = submit(ports).await;
    assert!(matches!(&outcome, Outcome::Unknown { reason: Some(r), .. } if r == "expired"));
}

#[tokio::test]
async fn a_late_reply_is_not_taken_for_another_update_with_its_id() {
    let first = sign(DEFAULT_LIFETIME);
    let mut others = std::iter::repeat_with(|| sign(DEFAULT_LIFETIME));
    let twin = others.find(|other| other.bytes()[..2] == first.bytes()[..2]).unwrap();
    let marker = others.next().unwrap();
    let (listener, port) = listen().await;
    let refused = (Rcode::REFUSED, 0, "");
    let (_stalled, stalled) = listen().await;
    let (second_listener, second_port) = listen().await;
    let client =
        Client::with_patience(&cluster([port, second_port, stalled, DEAD]), FOREVER).unordered();

    // The first update is sent to both sites, and then given up.
    let abandoned = spawn_submit(&client, &first);
    let mut streams = Vec::new();
    for listener in [listener, second_listener] {
        let (mut stream, _) = listener.accept().await.unwrap();
        assert_eq!(receive(&mut stream).await.unwrap(), first.bytes());
        streams.push(stream);
    }
    abandoned.abort();
    let outcome = spawn_submit(&client, &twin);
    let _marker = spawn_submit(&client, &marker);
    for (stream, site) in streams.iter_mut().zip(1..) {
        // The twin was submitted before the marker, and is held back.
        assert_eq!(receive(stream).await.unwrap(), marker.bytes());
        stream.write_all(&reply(site, 4, first.bytes(), SAVED)).await.unwrap();
        assert_eq!(receive(stream).await.unwrap(), twin.bytes());
        stream.write_all(&reply(site, 4, twin.bytes(), refused)).await.unwrap();
    }
    assert!(matches!(outcome.await.unwrap(), Outcome::Refused { rcode: Rcode::REFUSED, .. }));
}

#[tokio::test]
async fn a_stalled_site_with_a_full_queue_holds_up_nobody() {
    // The answer depends on the update, so a reply that reached the wrong one would show.
    let is_saved = |update: &[u8]| update.last().unwrap().is_multiple_of(2);
    let respond = |site| {
        let (voice, refused) = (Voice::new(site, &[1; 4], 1), (Rcode::REFUSED, 0, ""));
        move |update: &[u8]| voice.reply(update, if is_saved(update) { SAVED } else { refused })
    };
    let (_stalled, stalled) = listen().await;
    let ports = [stalled, DEAD, replica(respond(3)).await, replica(respond(4)).await];
    let client = Client::with_patience(&cluster(ports), 2 * FOREVER).unordered();

    // Together far more than the socket buffers and the queue can hold.
    let key = RegistrarKey::generate(name("r1."));
    let mut update = Update::new(&origin());
    (0..400).for_each(|_| _ = update.delete_name(&name("ink.quill")));
    let updates: Vec<_> =
        (0..5_000).map(|_| update.sign(&key, SystemTime::now(), DEFAULT_LIFETIME)).collect();
    let outcomes = join_all(updates.iter().map(|update| spawn_submit(&client, update))).await;
    for (update, outcome) in updates.iter().zip(outcomes) {
        match outcome.unwrap() {
            Outcome::Saved { .. } => assert!(is_saved(update.bytes())),
            Outcome::Refused { .. } => assert!(!is_saved(update.bytes())),
            unknown => panic!("{unknown:?}"),
        }
    }
}

/// Site 1 is hostile, and must not have two updates of one name that both lack an outcome.
#[tokio::test]
async fn no_site_is_shown_an_update_while_an_earlier_one_of_its_name_is_open() {
    let (listener, port) = listen().await;
    let cluster = cluster([port, always(2, 4, SAVED).await, DEAD, DEAD]);
    let client = Client::with_patience(&cluster, FOREVER);
    let [first, second, third] = [(); 3].map(|()| sign(DEFAULT_LIFETIME));
    let other = Update::new(&origin()).delete_name(&name("pen.quill")).clone();
    let other = other.sign(&RegistrarKey::generate(name("r1.")), SystemTime::now(), FOREVER);
    // Its outcome tells that the quota has room for all.
    let opener = sign(DEFAULT_LIFETIME);
    let opened = spawn_submit(&client, &opener);
    let (mut stream, _) = listener.accept().await.unwrap();
    assert_eq!(receive(&mut stream).await.unwrap(), opener.bytes());
    stream.write_all(&reply(1, 4, opener.bytes(), SAVED)).await.unwrap();
    opened.await.unwrap();
    let [_, abandoned, behind_it, _] =
        [&first, &second, &third, &other].map(|update| spawn_submit(&client, update));

    assert_eq!(receive(&mut stream).await.unwrap(), first.bytes());
    let next = receive(&mut stream).await.unwrap();
    assert!(next == other.bytes(), "a hostile site has both updates");
    stream.write_all(&reply(1, 4, first.bytes(), SAVED)).await.unwrap();
    assert_eq!(receive(&mut stream).await.unwrap(), second.bytes());
    abandoned.abort();
    let outcome = behind_it.await.unwrap();
    assert!(matches!(outcome, Outcome::Unknown { reason: Some(it), .. } if it.contains("earlier")));
}

/// It adds a name of its own. The sender must allow some 10 kB of its quota for that.
pub fn growing(signer: &str, number: usize) -> SignedUpdate {
    let text = format!("update add n{number}.quill. 60 NS {}example.\nsend\n", "a.".repeat(14));
    let update = septet_client::script::parse(&text, &origin()).unwrap().remove(0);
    update.sign(&RegistrarKey::generate(name(signer)), SystemTime::now(), DEFAULT_LIFETIME)
}

/// Site 1 is hostile, and says that there is `lie` where 2 and 3 say `room_bytes`. It is the first to
/// answer. Gives how many of 12 updates it is shown in each round.
async fn rounds_at_a_quota(room_bytes: i64, lie: i64) -> Vec<usize> {
    let sites = [listen().await, listen().await, listen().await];
    let ports = sites.iter().map(|it| it.1).chain([DEAD]);
    let client = Client::with_patience(&cluster(ports), FOREVER);
    let updates = Vec::from_iter((0..12).map(|number| growing("r1.", number)));
    let mut outcomes = updates.iter().map(|it| spawn_submit(&client, it)).collect::<Vec<_>>();
    let mut streams = join_all(sites.iter().map(async |it| it.0.accept().await.unwrap().0)).await;
    let (mut rounds, mut seen) = (Vec::new(), std::collections::BTreeSet::new());
    while !outcomes.is_empty() {
        // All that another registrar's update has before it on the connection was sent earlier.
        let marker = growing(&format!("marker{}.", rounds.len()), 100 + rounds.len());
        let _marker = spawn_submit(&client, &marker);
        let mut shown = Vec::new();
        for stream in &mut streams {
            while let Some(it) = receive(stream).await.filter(|it| it != marker.bytes()) {
                shown.extend(seen.insert(it.clone()).then_some(it));
            }
        }
        for (stream, site) in streams.iter_mut().zip(1..) {
            let room_bytes = if site == 1 { lie } else { room_bytes };
            let voice = Voice { room_bytes, ..Voice::new(site, &[1; 4], 1) };
            let replies = Vec::from_iter(shown.iter().flat_map(|it| voice.reply(it, SAVED)));
            stream.write_all(&replies).await.unwrap();
            tokio::task::yield_now().await;
        }
        for outcome in outcomes.drain(..shown.len()) {
            assert_eq!(outcome.await.unwrap(), Outcome::Saved { sites: vec![2, 3] });
        }
        tokio::task::yield_now().await;
        rounds.push(shown.len());
    }
    rounds
}

#[tokio::test]
async fn no_site_is_shown_two_open_updates_that_may_not_both_fit_their_quota() {
    assert_eq!(rounds_at_a_quota(20_000, i64::MAX).await, [1; 12], "a hostile site has both");
    let rounds = rounds_at_a_quota(70_000, i64::MAX).await;
    assert!(rounds[0] == 1 && rounds[1] > 1 && rounds.iter().all(|it| *it <= 6), "{rounds:?}");
}

#[tokio::test]
async fn a_hostile_site_cannot_make_a_quota_seem_full() {
    assert_eq!(rounds_at_a_quota(1 << 29, 0).await, [1, 11]);
}

#[test]
fn two_signings_differ_in_more_than_their_message_id() {
    let (key, now) = (RegistrarKey::generate(name("r1.")), SystemTime::now());
    let id_without_message_id = || {
        let mut bytes = Update::new(&origin()).sign(&key, now, DEFAULT_LIFETIME).bytes().to_vec();
        bytes[..2].fill(0);
        Request::parse(bytes.into(), &origin()).unwrap().id()
    };
    assert_ne!(id_without_message_id(), id_without_message_id());
}

/// Bug 669.
#[test]
fn an_update_that_names_the_type_opt_or_tsig_is_read_like_any_other() {
    for rtype in ["OPT", "TSIG"] {
        let text = format!("prereq nxrrset ink.quill. {rtype}\ndelete ink.quill.\nsend");
        let update = septet_client::script::parse(&text, &origin()).unwrap().remove(0);
        let update = update.sign(&RegistrarKey::generate(name("r1.")), SystemTime::now(), FOREVER);
        let asked_for = septet_ledger::update::acknowledgment::asked_for(update.bytes());
        assert_eq!(asked_for.as_ref(), Some(update.bytes()));
        assert!(!septet_zone::answer::Query::parse(update.bytes()).unwrap().has_tsig());
    }
}
