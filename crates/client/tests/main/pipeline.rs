//! Long series of updates, against scripted replicas.

use super::{
    signing::{Answer, SAVED, Voice},
    submit::{DEAD, FOREVER, listen, receive, replica},
    *,
};
use domain::base::iana::Rcode;
use futures::{FutureExt, future::join_all};
use septet_client::{Outcome, Pipeline, RegistrarKey, Update, script};
use septet_ledger::update::{Predecessor, Refusal, Request};
use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{io::AsyncWriteExt, sync::Semaphore, task::unconstrained, time::timeout};

const AMPLE_BYTES: i64 = 1 << 29;
const SHORT: Duration = Duration::from_secs(3);

/// Its sites save all updates but those of the name `lost`, to which they never reply.
async fn pipeline(room_bytes: i64, timeout: Duration) -> Pipeline {
    let site = |site| {
        let voice = Voice { room_bytes, ..Voice::new(site, &[1; 4], 1) };
        replica(move |update| match update.windows(5).any(|it| it == b"\x04lost") {
            true => Vec::new(),
            false => voice.reply(update, SAVED),
        })
    };
    let cluster = cluster([site(1).await, site(2).await, DEAD, DEAD]);
    Pipeline::parallel(&cluster, RegistrarKey::generate(name("r1.")), timeout)
}

fn adding(label: &str) -> Update {
    let text = format!("add {label}.quill. 60 NS ns.example.\nsend");
    script::parse(&text, &origin()).unwrap().remove(0)
}

async fn outcomes(room_bytes: i64, labels: &[&str]) -> Vec<&'static str> {
    let (pipeline, mut open) = (pipeline(room_bytes, SHORT).await, Vec::new());
    for label in labels {
        open.push(pipeline.push(adding(label)).await);
    }
    let mut finished = join_all(open).await;
    finished.push(pipeline.push(adding("afterwards")).await.await);
    Vec::from_iter(finished.iter().map(|it| match it.outcome {
        Some(Outcome::Saved { .. }) => "saved",
        Some(Outcome::Refused { .. }) => "refused",
        Some(Outcome::Unknown { .. }) => "unknown",
        None => "unsent",
    }))
}

#[tokio::test]
async fn only_unrelated_updates_pass_an_open_one_and_none_follows_an_unknown_one() {
    let outcomes = outcomes(AMPLE_BYTES, &["ink", "lost", "a.lost", "pen", "pen"]).await;
    assert_eq!(outcomes, ["saved", "unknown", "unsent", "saved", "saved", "unsent"]);
}

#[tokio::test]
async fn near_the_quota_no_update_passes_an_open_one() {
    assert_eq!(
        outcomes(1, &["ink", "lost", "pen"]).await,
        ["saved", "unknown", "unsent", "unsent"]
    );
}

#[tokio::test]
async fn the_timeout_counts_from_an_updates_turn() {
    let pipeline = pipeline(AMPLE_BYTES, SHORT).await;
    let first = pipeline.push(adding("ink")).await;
    let second = tokio::spawn(pipeline.push(adding("ink")).await);
    tokio::time::sleep(SHORT).await;
    assert!(!second.is_finished());
    first.await;
    assert_eq!(second.await.unwrap().outcome, Some(Outcome::Saved { sites: vec![1, 2] }));
}

#[tokio::test]
async fn the_window_holds_about_a_second_of_the_registrars_share() {
    let pipeline = pipeline(AMPLE_BYTES, FOREVER).await;
    let push = |number| unconstrained(pipeline.push(adding(&format!("n{number}")))).now_or_never();
    let mut open = Vec::from_iter((0..10_000).map_while(push));
    assert!((2_000..5_000).contains(&open.len()), "{}", open.len());
    open.pop();
    assert!(push(0).is_some());
}

#[test]
fn a_script_is_read_only_as_far_as_needed_and_a_line_has_a_limit() {
    use std::io::{BufReader, Read, repeat};
    let endless = BufReader::new(b"delete ink.quill\r\nsend\r\n".chain(repeat(b'x')));
    let mut updates = script::read(endless, &origin());
    assert!(updates.next().unwrap().is_ok());
    let error = updates.next().unwrap().unwrap_err();
    assert_eq!(error.to_string(), "line 3: it is longer than 1048576 bytes");
    assert_eq!(updates.next(), None);
}

#[tokio::test]
async fn no_part_of_an_update_that_is_far_too_large_is_sent() {
    let update =
        script::parse(&("delete .\n".repeat(50_000) + "send"), &origin()).unwrap().remove(0);
    let outcome = pipeline(AMPLE_BYTES, FOREVER).await.push(update).await.await.outcome;
    assert!(matches!(outcome, Some(Outcome::Refused { sites, .. }) if sites.is_empty()));
}

/// Bug 670. The sites are full from the second update on, until the pipeline has been stopped.
#[tokio::test]
async fn an_update_that_waits_for_room_at_the_sites_is_not_sent_after_a_stop() {
    let (is_full, turned_away) = (Arc::new(AtomicBool::new(false)), Arc::new(Semaphore::new(0)));
    let site = |site| {
        let voice = Voice { room_bytes: AMPLE_BYTES, ..Voice::new(site, &[1; 4], 1) };
        let (is_full, turned_away) = (is_full.clone(), turned_away.clone());
        replica(move |update| {
            if !is_full.load(Relaxed) {
                return voice.reply(update, SAVED);
            }
            turned_away.add_permits(1);
            voice.reply(update, (Rcode::SERVFAIL, septet_server::BUSY_ERROR, septet_server::BUSY))
        })
    };
    let cluster = cluster([site(1).await, site(2).await, DEAD, DEAD]);
    let pipeline = Pipeline::parallel(&cluster, RegistrarKey::generate(name("r1.")), FOREVER);
    pipeline.push(adding("first")).await.await;
    is_full.store(true, Relaxed);
    let second = tokio::spawn(pipeline.push(adding("second")).await);
    turned_away.acquire_many(4).await.unwrap().forget();

    let mut open = Vec::new();
    for number in 0..50 {
        open.push(Box::pin(pipeline.push(adding(&format!("n{number}"))).await));
        assert!(unconstrained(&mut open[number]).now_or_never().is_none());
    }
    pipeline.stop();
    is_full.store(false, Relaxed);
    let sent = join_all(open).await.iter().filter(|it| it.outcome.is_some()).count();
    assert!(sent <= 1, "{sent} were sent, with one permit");
    assert!(matches!(second.await.unwrap().outcome, Some(Outcome::Saved { .. })));
}

/// Sites that decide in rounds, as the ledger does if each name server `nNNN.` takes one byte of a quota.
#[derive(Default)]
struct Rounds {
    is_hostile: bool,
    /// They are of a release that ignores what an update follows.
    is_old: bool,
    room: usize,
    count: usize,
    outcomes: Vec<(Predecessor, Answer)>,
    saved: Vec<usize>,
}

impl Rounds {
    fn decide(&mut self, request: &Request) -> Answer {
        let refused = |why: Refusal| (why.rcode(), why.extended_error(), "");
        let known = |update| self.outcomes.iter().find(|it| it.0 == update).map(|it| it.1);
        if let Some(outcome) = known(Predecessor::of(request)) {
            return outcome;
        }
        let precedence =
            if self.is_old { Default::default() } else { request.precedence().unwrap() };
        let has_had_turn = |it: &_| known(*it).is_some_and(|it| it != refused(Refusal::OutOfTurn));
        let server = request.bytes().windows(6).find(|it| it.starts_with(b"\x04n") && it[5] == 0);
        let number: Option<usize> =
            server.and_then(|it| str::from_utf8(&it[2..5]).ok()?.parse().ok());
        let (left, reserve) = (self.room - self.saved.len(), precedence.reserve.redirections);
        let outcome = match number {
            _ if !precedence.follows.iter().all(has_had_turn) => refused(Refusal::OutOfTurn),
            Some(_) if left == 0 => refused(Refusal::OverQuota),
            Some(_) if left <= reserve as usize => refused(Refusal::OutOfTurn),
            _ => SAVED,
        };
        self.saved.extend(number.filter(|_| outcome == SAVED));
        self.outcomes.push((Predecessor::of(request), outcome));
        outcome
    }

    /// Sends 40 updates together, of which each adds its number as a server of the name `label(number)`.
    async fn play(self, label: fn(usize) -> String) -> Self {
        let rounds = Arc::new(Mutex::new(self));
        let mut ports = vec![DEAD; 4];
        for site in [1, 2] {
            let (rounds, voice, listener) =
                (rounds.clone(), Voice::new(site, &[1; 4], 1), listen().await);
            ports[usize::from(site) - 1] = listener.1;
            tokio::spawn(async move {
                let mut stream = listener.0.accept().await.unwrap().0;
                while let Some(first) = receive(&mut stream).await {
                    let mut block = vec![first];
                    while timeout(ROUND, stream.peek(&mut [0])).await.is_ok() {
                        block.push(receive(&mut stream).await?);
                    }
                    let replies = rounds.lock().unwrap().reply(block, &voice);
                    stream.write_all(&replies).await.ok()?;
                }
                Some(())
            });
        }
        let key = RegistrarKey::generate(name("r1."));
        let (pipeline, mut open) = (Pipeline::parallel(&cluster(ports), key, FOREVER), Vec::new());
        for number in 0..40 {
            let text = format!("add {}.quill. 60 NS n{number:03}.\nsend", label(number));
            let update = script::parse(&text, &origin()).unwrap().remove(0);
            open.push(tokio::spawn(pipeline.push(update).await));
        }
        for (number, finished) in join_all(open).await.into_iter().enumerate() {
            let is_saved = matches!(finished.unwrap().outcome.unwrap(), Outcome::Saved { .. });
            assert_eq!(is_saved, rounds.lock().unwrap().saved.contains(&number));
        }
        std::mem::take(&mut *rounds.lock().unwrap())
    }

    fn reply(&mut self, mut block: Vec<bytes::Bytes>, voice: &Voice) -> Vec<u8> {
        self.count += usize::from(voice.site == 1);
        if self.is_hostile {
            block.reverse();
        }
        let reply = |message: bytes::Bytes| {
            voice.reply(&message, self.decide(&Request::parse(message.clone(), &origin()).unwrap()))
        };
        block.into_iter().flat_map(reply).collect()
    }
}

const ROUND: Duration = Duration::from_millis(30);

/// Bug 102. A round of ordering takes 150 ms between sites that are 25 ms apart.
#[tokio::test]
async fn attempts_on_one_name_go_together() {
    let rounds = Rounds { room: 1_000, ..Rounds::default() }.play(|_| "ink".into()).await;
    assert_eq!(rounds.saved, Vec::from_iter(0..40));
    assert!(150 * rounds.count <= 2_000, "the last attempt takes {} rounds", rounds.count);
}

/// Bug 31.
#[tokio::test]
async fn updates_of_one_name_keep_their_order_at_sites_that_reverse_each_block() {
    for is_old in [false, true] {
        let rounds = Rounds { is_hostile: true, is_old, room: 1_000, ..Rounds::default() };
        let rounds = rounds.play(|_| "ink".into()).await;
        assert_eq!(rounds.saved, Vec::from_iter(0..40));
        assert!(rounds.outcomes.len() <= 3 * 40);
    }
}

/// Bug 31. The sites tell of ample room, as they do to a back end.
#[tokio::test]
async fn the_first_updates_get_the_last_room_at_sites_that_reverse_each_block() {
    let rounds = Rounds { is_hostile: true, room: 20, ..Rounds::default() };
    let mut saved = rounds.play(|number| format!("name{number}")).await.saved;
    saved.sort_unstable();
    assert_eq!(saved, Vec::from_iter(0..20));
}
