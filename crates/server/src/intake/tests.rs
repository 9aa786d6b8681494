use tokio::sync::oneshot;

use super::submitted::COPIES_WHILE_PROVEN;
use super::*;
use crate::sequencer::{Stakes, tests::deleting};
use crate::{Batches, KEY_MAY_COME, REPEAT_WAIT, ReplyTo};

impl Updates for Verdict {
    fn submit(&self, _: Bytes) -> BoxFuture<'static, Verdict> {
        std::future::ready(self.clone()).boxed()
    }
}

/// Saves each update a moment after it has come.
struct Saver;

impl Updates for Saver {
    fn submit(&self, _: Bytes) -> BoxFuture<'static, Verdict> {
        let saved = Verdict::of(Rcode::NOERROR);
        tokio::task::yield_now().map(|()| saved).boxed()
    }
}

#[tokio::test]
async fn a_connections_updates_keep_their_order_when_its_first_is_saved() {
    let update = b"\0\0\x28\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01";
    let (intake, clerk) = Intake::new(Arc::new(Saver), Networks::default());
    let clerk = clerk.in_rush(&Rush::default());
    let offer = |intake: &Intake<u8>, numbers: std::ops::Range<u8>| {
        numbers.for_each(|number| assert!(intake.offer(update, [0; 4].into(), number)));
    };
    offer(&intake, 0..20);
    let (mut intake, mut order) = (Some(intake), Vec::new());
    let deliver = |number, _| {
        order.push(number);
        intake.take().iter().for_each(|intake| offer(intake, 20..40));
    };
    clerk.run(deliver).await;
    assert_eq!(order, Vec::from_iter(0..40));
}

/// Hands each update to the test, as gossip hands it to a hostile site.
impl Updates for mpsc::UnboundedSender<oneshot::Sender<Rcode>> {
    fn submit(&self, _: Bytes) -> BoxFuture<'static, Verdict> {
        let (sender, rcode) = oneshot::channel();
        self.send(sender).unwrap();
        rcode.map(|it| Verdict::of(it.unwrap())).boxed()
    }

    /// The quota has room for three small updates.
    fn prospect(&self, _: &Bytes) -> Prospect {
        Prospect::Open(Stakes {
            most_bytes: 1,
            left: crate::sequencer::tests::unbraked(3),
            ..Stakes::NONE
        })
    }
}

#[test]
fn an_update_that_may_not_fit_its_quota_keeps_its_order_with_those_of_all_names() {
    let (site, mut shown) = mpsc::unbounded_channel::<oneshot::Sender<Rcode>>();
    let (intake, clerk) = Intake::new(Arc::new(site), Networks::default());
    for name in ["a", "b", "c", "d", "e", "f"] {
        assert!(intake.offer(&deleting(&[name]), [0; 4].into(), ()));
    }
    let mut clerk = Box::pin(clerk.in_rush(&Rush::default()).run(|(), _| ()));
    let round = |()| {
        (0..10).for_each(|_| assert!(clerk.as_mut().now_or_never().is_none()));
        let open = std::iter::from_fn(|| shown.try_recv().ok());
        open.map(|it| it.send(Rcode::NOERROR).unwrap()).count()
    };
    assert_eq!([(); 3].map(round), [3, 3, 0]);
}

#[test]
fn an_update_that_may_not_fit_beside_those_without_an_outcome_does_not_pass_them() {
    let (site, mut shown) = mpsc::unbounded_channel::<oneshot::Sender<Rcode>>();
    let (intake, clerk) = Intake::new(Arc::new(site), Networks::default());
    let mut clerk = Box::pin(clerk.in_rush(&Rush::default()).run(|(), _| ()));
    let is_shown = |name| {
        assert!(intake.offer(&deleting(&[name]), [0; 4].into(), ()));
        (0..10).for_each(|_| assert!(clerk.as_mut().now_or_never().is_none()));
        shown.try_recv().map(|it| it.send(Rcode::SERVFAIL).unwrap()).is_ok()
    };
    assert_eq!(["a", "b", "c", "a", "d"].map(is_shown), [true, true, true, true, false]);
}

#[test]
fn no_peer_is_shown_an_update_while_an_earlier_one_of_its_name_and_connection_is_open() {
    let (site, mut shown) = mpsc::unbounded_channel::<oneshot::Sender<Rcode>>();
    let (intake, clerk) = Intake::new(Arc::new(site), Networks::default());
    for (number, name) in ["ink", "pen", "Ink", "INK", "iNK"].into_iter().enumerate() {
        assert!(intake.offer(&deleting(&[name]), [0; 4].into(), number));
    }
    let mut replies = Vec::new();
    let deliver = |number, reply: Vec<u8>| replies.push((number, reply[3] & 0xf));
    let mut clerk = Box::pin(clerk.in_rush(&Rush::default()).run(deliver));
    let mut take = || {
        (0..10).for_each(|_| assert!(clerk.as_mut().now_or_never().is_none()));
        Vec::from_iter(std::iter::from_fn(|| shown.try_recv().ok()))
    };
    let [first, _other] = take().try_into().expect("the later update has been passed on");
    first.send(Rcode::YXDOMAIN).unwrap();
    let [second] = take().try_into().unwrap();
    second.send(Rcode::SERVFAIL).unwrap();
    assert!(take().is_empty(), "an update has passed two that have no outcome");
    drop(clerk);
    assert_eq!(replies, [(0, 6), (2, 2), (3, 2), (4, 2)]);
}

/// Has this verdict on every update already, and counts those that come for a batch.
struct Copies(Rcode, AtomicUsize);

impl Updates for Copies {
    fn submit(&self, message: Bytes) -> BoxFuture<'static, Verdict> {
        Verdict::of(self.0).submit(message)
    }

    fn batches(&self) -> Option<&dyn Batches> {
        Some(self)
    }
}

impl Batches for Copies {
    fn submit(&self, _: Bytes, reply: ReplyTo) {
        self.1.fetch_add(1, Relaxed);
        reply.send(Verdict::of(self.0).into());
    }
}

#[tokio::test]
async fn copies_of_saved_updates_prove_no_sender_and_keep_one_proven_only_for_a_while() {
    let batched = async |proven, rcode| {
        let update = b"\0\0\x28\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01";
        let site = Arc::new(Copies(rcode, AtomicUsize::new(0)));
        let (intake, clerk) = Intake::new(site.clone(), Networks::default());
        clerk.queue.submitted().proven = proven;
        let (sender, mut replies) = mpsc::unbounded_channel();
        tokio::spawn(clerk.run(move |(), _| sender.send(()).unwrap()));
        for _ in 0..200 {
            assert!(intake.offer(update, [0; 4].into(), ()));
            replies.recv().await;
        }
        site.1.load(Relaxed)
    };
    assert_eq!(batched(None, Rcode::NOERROR).await, 0);
    assert_eq!(batched(Some(COPIES_WHILE_PROVEN), Rcode::NOERROR).await, 65);
    assert_eq!(batched(Some(COPIES_WHILE_PROVEN), Rcode::YXDOMAIN).await, 65, "a race's losers");
    assert_eq!(batched(Some(COPIES_WHILE_PROVEN), Rcode::NOTAUTH).await, 1);
}

#[tokio::test]
async fn a_connection_rests_after_a_forgery_of_any_date() {
    let update = b"\0\0\x28\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01";
    let dated_ahead = Some((0, KEY_MAY_COME.to_owned()));
    for (rcode, reason) in [(Rcode::NOTAUTH, None), (Rcode::SERVFAIL, dated_ahead)] {
        let verdict = Arc::new(Verdict { reason, ..Verdict::of(rcode) });
        let (intake, clerk) = Intake::new(verdict, Networks::default());
        let clerk = clerk.in_rush(&Rush::default());
        (0..3).for_each(|_| assert!(intake.offer(update, [0; 4].into(), ())));
        drop(intake);
        let (started, mut replies) = (Instant::now(), 0);
        clerk.run(|(), _| replies += 1).await;
        assert!(replies == 3 && started.elapsed() >= 2 * REST_AFTER_FORGERY);
    }
}

#[test]
fn an_update_that_is_held_back_holds_up_no_other_of_its_connection() {
    let (site, mut shown) = mpsc::unbounded_channel::<oneshot::Sender<Rcode>>();
    let (intake, clerk) = Intake::new(Arc::new(site), Networks::default());
    for name in ["ink", "Ink", "pen"] {
        assert!(intake.offer(&deleting(&[name]), [0; 4].into(), name));
    }
    let mut answered = Vec::new();
    let mut clerk = Box::pin(clerk.in_rush(&Rush::default()).run(|name, _| answered.push(name)));
    let mut run = || (0..10).for_each(|_| assert!(clerk.as_mut().now_or_never().is_none()));
    run();
    let _first = shown.try_recv().unwrap();
    shown.try_recv().expect("it waits behind another name").send(Rcode::NOERROR).unwrap();
    run();
    drop(clerk);
    assert_eq!(answered, ["pen"]);
}

/// Saves each update at once, with a reply that must wait for as long as any can. It counts them.
struct Delayer(AtomicUsize);

impl Updates for Delayer {
    fn submit(&self, message: Bytes) -> BoxFuture<'static, Verdict> {
        self.0.fetch_add(1, Relaxed);
        Verdict { wait: 1_000 * REPEAT_WAIT, ..Verdict::of(Rcode::NOERROR) }.submit(message)
    }
}

/// So many updates of one name, on one connection to a [`Delayer`].
fn of_one_name(count: u16) -> (Arc<Delayer>, Intake<()>, Clerk<()>) {
    let site = Arc::new(Delayer(AtomicUsize::new(0)));
    let (intake, clerk) = Intake::new(site.clone(), Networks::default());
    for id in 0..count {
        let update = [&id.to_be_bytes(), &deleting(&["ink"])[2..]].concat();
        assert!(intake.offer(&update, [0; 4].into(), ()));
    }
    (site, intake, clerk.in_rush(&Rush::default()))
}

/// H49.
#[tokio::test]
async fn a_reply_that_waits_holds_up_no_later_update_of_its_name() {
    let (began, (site, _, clerk)) = (Instant::now(), of_one_name(5));
    let mut replies = Vec::new();
    clerk.run(|(), _| replies.push((site.0.load(Relaxed), began.elapsed() >= REPEAT_WAIT))).await;
    assert_eq!(replies, [(5, true); 5]);
}

/// H49.
#[tokio::test]
async fn a_wait_counts_from_when_its_update_was_read() {
    let (_, _, clerk) = of_one_name(1);
    sleep(REPEAT_WAIT).await;
    let mut codes = Vec::new();
    let mut clerk = Box::pin(clerk.run(|(), reply| codes.push(reply[3] & 0xf)));
    assert!((0..10).any(|_| clerk.as_mut().now_or_never().is_some()));
    drop(clerk);
    assert_eq!(codes, [0]);
}

#[tokio::test]
async fn a_wait_that_is_cut_short_confirms_nothing() {
    let ((site, _, clerk), mut codes) = (of_one_name(2), Vec::new());
    let stop = async {
        while site.0.load(Relaxed) < 2 {
            tokio::task::yield_now().await;
        }
        tokio::task::yield_now().await;
    };
    clerk.run_until(stop, |(), reply| codes.push(reply[3] & 0xf)).await;
    assert_eq!(codes, [2, 2]);
}
