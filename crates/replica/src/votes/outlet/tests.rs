use super::*;
use crate::votes::{
    Alarm,
    journal::{FILE_BYTES, Keeper, VoteJournal},
};
use commonware_codec::Encode as _;
use commonware_consensus::{
    simplex::types::{Finalization, Finalize, Notarization, Notarize, Nullify, Proposal},
    types::{Epoch, Round, View},
};
use commonware_cryptography::{Signer as _, ed25519::PrivateKey};
use commonware_parallel::Sequential;
use commonware_runtime::{Blob as _, Runner as _, Supervisor as _, WriteOptions, deterministic};
use commonware_utils::{iter::NonEmpty, sync::Mutex};
use futures::future::BoxFuture;
use septet_follower::runtime::Watched;
use septet_ledger::{JournalPlace, testing::Log};
use std::time::Duration;

type Disk = deterministic::Context;

/// A witness that answers when it is told to, and all that has left the outlet.
#[derive(Default)]
struct Outside {
    answers: Watched<bool>,
    is_resharing: bool,
    seen: Mutex<Vec<&'static str>>,
}

impl Keeper for Outside {
    fn may_defer(&self) -> bool {
        !self.is_resharing
    }

    fn witness(&self, _: JournalPlace) -> BoxFuture<'_, ()> {
        Box::pin(self.answers.until(|answers| *answers))
    }
}

#[derive(Clone)]
struct Recorder(Arc<Outside>);

impl Reporter for Recorder {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, _: Self::Activity) -> Feedback {
        self.0.seen.lock().push("report");
        Feedback::Ok
    }
}

/// Stands in for Simplex at site 1.
struct Engine {
    disk: Disk,
    outside: Arc<Outside>,
    alarm: Alarm,
    outlet: Arc<Outlet<Disk>>,
    schemes: [Scheme; 5],
}

impl Engine {
    async fn start(disk: Disk, outside: Outside) -> Self {
        let (outside, roster) = (Arc::new(outside), Log::new(1, 0).affairs().roster.clone());
        let journal = VoteJournal::open(disk.child("votes"), 0, FILE_BYTES, outside.clone());
        let alarm = Alarm::default();
        let sections = Sections::new(disk.child("sections"), journal.await.unwrap(), alarm.clone());
        let key = || Arc::new(PrivateKey::from_seed(1));
        let mut schemes =
            [1, 2, 3, 4, 5].map(|it| Scheme::signer(&[0; 32], &roster, it, key()).unwrap());
        let unsent = sections.unsent();
        schemes[0] = schemes[0].clone().noting(unsent.clone());
        disk.child("flushes").spawn(|_| async move { unsent.run().await });
        Self { disk, outside, alarm, outlet: Outlet::new(sections.into(), &schemes[0]), schemes }
    }

    async fn write(&self, view: u64, entry: bytes::Bytes) {
        let (section, size) = self.outlet.sections.open("", &view.to_be_bytes()).await.unwrap();
        section.write_at(size, entry, WriteOptions::SYNC).await.unwrap();
    }

    fn notarize(&self, view: u64) -> bytes::Bytes {
        Vote::Notarize(Notarize::sign(&self.schemes[0], block(view)).unwrap()).encode()
    }

    fn send(&self, channel: Channel, message: bytes::Bytes, name: &'static str) {
        let outside = self.outside.clone();
        self.outlet.send(channel, message.into(), move || outside.seen.lock().push(name));
    }

    fn reporter(&self) -> Reports<Disk, Recorder> {
        self.outlet.reporter(Recorder(self.outside.clone()))
    }

    /// Signed by those five of which the first is `first`.
    fn finalization(&self, view: u64, first: &Scheme) -> Finalization<Scheme, Digest> {
        let signers = [first].into_iter().chain(&self.schemes[1..]);
        let votes = Vec::from_iter(signers.map(|it| Finalize::sign(it, block(view)).unwrap()));
        Finalization::from_finalizes(first, NonEmpty::try_new(votes.iter()).unwrap(), &Sequential)
            .unwrap()
    }

    /// A finalization that has come from a peer.
    fn foreign_finalization(&self, view: u64) -> Finalization<Scheme, Digest> {
        self.finalization(view, &self.schemes[0].clone().noting(Unsent::default()))
    }

    async fn seen(&self) -> Vec<&'static str> {
        self.disk.sleep(Duration::from_secs(1)).await;
        let mut seen = std::mem::take(&mut *self.outside.seen.lock());
        seen.sort_unstable();
        seen
    }
}

fn block(view: u64) -> Proposal<Digest> {
    Proposal::new(Round::new(Epoch::new(0), View::new(view)), View::new(view - 1), Digest([1; 32]))
}

#[test]
fn nothing_that_rests_on_a_vote_leaves_before_the_witness_has_that_vote() {
    deterministic::Runner::default().start(|disk| async move {
        let engine = Engine::start(disk, Outside::default()).await;
        let (own, mut reporter) = (&engine.schemes[0], engine.reporter());
        let votes = engine.schemes.each_ref().map(|it| Notarize::sign(it, block(2)).unwrap());
        engine.write(2, votes[0].encode()).await;
        engine.send(Channel::Votes, Vote::Notarize(votes[0].clone()).encode(), "vote");
        reporter.report(Activity::Notarize(votes[0].clone()));
        let all = NonEmpty::try_new(votes.iter()).unwrap();
        let notarization = Notarization::from_notarizes(own, all, &Sequential).unwrap();
        let certificate = Certificate::Notarization(notarization.clone());
        engine.send(Channel::Certificates, certificate.encode(), "certificate");
        engine.send(Channel::Repairs, certificate.encode(), "repair");
        reporter.report(Activity::Notarization(notarization));

        let vote = Vote::Finalize(Finalize::sign(own, block(1)).unwrap());
        engine.write(1, vote.encode()).await;
        engine.send(Channel::Votes, vote.encode(), "vote");
        let finalization = engine.finalization(1, own);
        engine.send(
            Channel::Certificates,
            Certificate::Finalization(finalization.clone()).encode(),
            "certificate",
        );
        reporter.report(Activity::Finalization(finalization));
        let vote = Nullify::sign::<Digest>(own, block(3).round).unwrap();
        engine.write(3, vote.encode()).await;
        (0..2).for_each(|_| {
            engine.send(Channel::Votes, Vote::<_, Digest>::Nullify(vote.clone()).encode(), "vote")
        });
        reporter.report(Activity::Nullify(vote));
        assert_eq!(engine.seen().await, [""; 0]);

        // A peer's vote rests on neither, and nor does a certificate of another kind.
        reporter.report(Activity::Notarize(votes[1].clone()));
        reporter.report(Activity::Finalization(engine.foreign_finalization(2)));
        assert_eq!(engine.seen().await, ["report"; 2]);

        engine.outside.answers.set(true);
        let all = "certificate certificate repair report report report report vote vote vote";
        assert_eq!(engine.seen().await.join(" "), all);
    });
}

#[test]
fn a_finalization_that_may_end_a_resharing_is_on_disk_when_it_is_reported() {
    for is_resharing in [false, true] {
        deterministic::Runner::default().start(|disk| async move {
            let engine = Engine::start(disk, Outside { is_resharing, ..Outside::default() }).await;
            engine.write(1, engine.foreign_finalization(1).encode()).await;
            engine.reporter().report(Activity::Finalization(engine.foreign_finalization(1)));
            assert_eq!(engine.outside.seen.lock().is_empty(), is_resharing);
            assert_eq!(engine.seen().await, ["report"]);
            let disk = engine.disk.child("reader");
            let files = disk.scan("votes-0").await.unwrap_or_default();
            assert_eq!(files.len(), usize::from(is_resharing));
        });
    }
}

#[test]
fn a_vote_is_repeated_only_while_the_journal_holds_it() {
    deterministic::Runner::default().start(|disk| async move {
        let engine = Engine::start(disk, Outside::default()).await;
        let votes = [1, 2, 3].map(|view| engine.notarize(view));
        let repeat = |view: usize| engine.send(Channel::RepeatedVotes, votes[view - 1].clone(), "");
        let cast = async |view: usize| {
            engine.write(view as u64, votes[view - 1].clone()).await;
            engine.send(Channel::Votes, votes[view - 1].clone(), "");
        };
        cast(1).await;
        repeat(1);
        assert_eq!(engine.seen().await.len(), 0, "the witness lacks it");
        engine.outside.answers.set(true);
        cast(2).await;
        assert_eq!(engine.seen().await.len(), 3);

        engine.outlet.sections.remove("", Some(&1_u64.to_be_bytes())).await.unwrap();
        cast(3).await;
        assert_eq!(engine.seen().await.len(), 1);
        repeat(1);
        assert_eq!(engine.seen().await.len(), 0, "its view is pruned");
        repeat(2);
        assert_eq!(engine.seen().await.len(), 1);
        engine.outlet.sections.close();
        repeat(2);
        assert_eq!(engine.seen().await.len(), 0, "its journal may be gone");
    });
}

#[test]
fn a_vote_that_the_engine_has_not_written_never_leaves_and_raises_the_alarm() {
    deterministic::Runner::default().start(|disk| async move {
        let engine = Engine::start(disk, Outside::default()).await;
        engine.outside.answers.set(true);
        engine.write(1, engine.foreign_finalization(1).encode()).await;
        engine.send(Channel::Votes, engine.notarize(1), "vote");
        engine.send(Channel::Repairs, bytes::Bytes::new(), "repair");
        assert_eq!(engine.seen().await, [""; 0]);
        assert!(engine.alarm.raised().await.to_string().contains("not in the journal"));
    });
}

#[test]
fn an_engine_whose_witness_hangs_stops_after_some_hundred_votes() {
    deterministic::Runner::default().start(|disk| async move {
        let (engine, mut signed) = (Engine::start(disk, Outside::default()).await, 0);
        let vote_on = async {
            for view in 1..10_000 {
                let vote = Notarize::sign(&engine.schemes[0], block(view)).unwrap();
                engine.write(view, vote.encode()).await;
                engine.send(Channel::Votes, Vote::Notarize(vote).encode(), "vote");
                signed = view;
            }
        };
        commonware_macros::select! {
            _ = vote_on => {},
            seen = engine.seen() => assert!(seen.is_empty()),
        }
        assert_eq!(signed, 512);
    });
}
