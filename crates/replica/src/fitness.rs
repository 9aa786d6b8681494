//! Finds out whether this replica's disk has lost votes that it cast, or versions that it stored.
//!
//! Rule: a replica without its vote journal is a new incarnation, or it might vote twice in a view.
//! An old copy of a journal looks as sound as the real one, so the replica keeps a [`Mark`] of how
//! far its journal reaches in two other places: with its secrets, and with its peers. It signs the
//! peers' copies, so one peer is enough to convict the disk, and no peer can frame it.
//!
//! Rule: a replica that has lost stored versions does not vote until it has them again. If all sites
//! had lost them, say to a backup, their votes would otherwise begin a second history.

use crate::{
    Runtime,
    consensus::{StoredVotes, journal_of},
    encode,
    secrets::Keyring,
    shared::{Identity, Shared},
    sync,
    watched::Watched,
};
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_macros::select;
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use septet_ledger::{CannotVote, ProblemKind, SealedPauses, Site};
use std::{io, sync::Arc, time::Duration};

/// A disk that goes back by less than this, and no more, is not found out.
pub const MARK_INTERVAL: Duration = Duration::from_millis(500);

/// In the chain of an error after which only a new incarnation can stand for the site.
#[derive(Debug, thiserror::Error)]
#[error("this incarnation cannot go on")]
pub struct Unfit;

/// Classes the failure to read something that an incarnation cannot do without.
pub trait OrUnfit<T> {
    /// Adds [`Unfit`] if the file is missing or its contents are bad. Any other I/O error, such as
    /// EIO or EACCES, proves no loss, and the next run may succeed.
    fn or_unfit(self) -> anyhow::Result<T>;
}

impl<T> OrUnfit<T> for anyhow::Result<T> {
    fn or_unfit(self) -> Self {
        self.map_err(|error| {
            let cause = error.chain().find_map(|cause| cause.downcast_ref::<io::Error>());
            let is_loss = cause.is_none_or(|cause| cause.kind() == io::ErrorKind::NotFound);
            if is_loss { error.context(Unfit) } else { error }
        })
    }
}

/// The vote journal of `epoch` reaches `view`, and a version at `height` is stored.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Mark {
    epoch: u64,
    view: u64,
    pub height: u64,
}

impl Mark {
    /// All that either of the two says.
    fn and(self, other: Self) -> Self {
        Self { height: self.height.max(other.height), ..self.max(other) }
    }
}

/// A mark, as peers keep it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SignedMark {
    pub mark: Mark,
    /// The history in which it was made. It says nothing about a disk that holds another.
    history: Option<Box<SealedPauses>>,
    pub identity: Identity,
    signature: [u8; 64],
}

impl SignedMark {
    fn new(mark: Mark, shared: &Shared, key: &SigningKey) -> Self {
        let history = shared.stored.get().map(|version| SealedPauses::of(&version).into());
        let signature = key.sign(&Self::message(mark, &history)).to_bytes();
        Self { mark, history, identity: key.verifying_key().to_bytes(), signature }
    }

    fn message(mark: Mark, history: &Option<Box<SealedPauses>>) -> [u8; 32] {
        blake3::derive_key("septet 1 mark", &encode(&(mark, history)))
    }

    /// Whether it was made in another history than this replica's.
    pub(crate) fn is_forked(&self, shared: &Shared) -> bool {
        self.history.as_ref().is_some_and(|history| !shared.agrees_with(history))
    }

    pub fn is_genuine(&self) -> bool {
        let (message, signature) =
            (Self::message(self.mark, &self.history), Signature::from(self.signature));
        VerifyingKey::from_bytes(&self.identity)
            .is_ok_and(|key| key.verify_strict(&message, &signature).is_ok())
    }
}

/// What this replica tells its peers, and what they tell it back.
pub struct Marks {
    pub own: SignedMark,
    pub highest_heard: Mark,
    pub heard_from: std::collections::BTreeSet<Site>,
}

/// Vouches for the disk once, and then keeps the marks up to date. Ends only with an error.
pub async fn run(
    ctx: impl Runtime,
    shared: Arc<Shared>,
    keyring: Arc<Keyring>,
) -> anyhow::Result<()> {
    let kept = keyring.mark().or_unfit()?;
    check(&ctx, &shared, kept, "its secrets show").await?;
    let sign = |mark| SignedMark::new(mark, &shared, keyring.identity());
    let own = sign(kept);
    let marks = Watched::new(Marks { own, highest_heard: kept, heard_from: Default::default() });
    let vouch_and_mark = async {
        select! {
            _ = marks.until(|marks| marks.heard_from.len() + 1 >= shared.cluster.quorum()) => {},
            _ = ctx.sleep(shared.timing.exchange) => {},
        }
        let heard = marks.with(|marks| marks.highest_heard).and(kept);
        // The peers forget their marks when they restart, so the evidence is kept first.
        if heard != kept {
            keyring.set_mark(heard)?;
        }
        check(&ctx, &shared, heard, "a peer shows").await?;
        marks.update(|marks| marks.own = sign(heard));
        regain(&shared, heard.height).await;
        let epoch = shared.head.with(|head| head.progress.epoch);
        let at_start = (epoch, StoredVotes::read(&ctx, epoch).await?.last_view().unwrap_or(0));
        shared.disk_is_sound.set(true);
        loop {
            ctx.sleep(MARK_INTERVAL).await;
            let ((epoch, view), own) =
                (*shared.journaled_view.lock(), marks.with(|it| it.own.mark));
            let mark = own.and(Mark { epoch, view, height: shared.stored.height() });
            if mark != own {
                keyring.set_mark(mark)?;
                marks.update(|marks| marks.own = sign(mark));
            }
            if (epoch, view) > at_start {
                shared.has_voted.set(true);
            }
        }
    };
    select! {
        failure = vouch_and_mark => failure,
        _ = sync::exchange_marks(&ctx, &shared, &marks) => Ok(()),
    }
}

/// Waits until the replica has stored a version at `height` or above.
async fn regain(shared: &Shared, height: u64) {
    let stored = shared.stored.height();
    if stored < height {
        let text = format!("steps/ and images/ end at height {stored}, but had reached {height}");
        shared.problems.raise(ProblemKind::DamagedFile, text);
        shared.disk_fault.set(Some(CannotVote::LostVersions));
        shared.stored.after(height - 1).await;
        shared.disk_fault.set(None);
    }
}

async fn check(ctx: &impl Runtime, shared: &Shared, mark: Mark, who: &str) -> anyhow::Result<()> {
    let stored_epoch = shared.stored.get().map_or(0, |version| version.state().progress.epoch);
    // It never votes in an epoch before that of its stored version.
    let Mark { epoch, view, .. } = mark;
    if epoch < stored_epoch || (epoch, view) == (0, 0) {
        return Ok(());
    }
    let votes = StoredVotes::read(ctx, epoch).await?;
    if votes.last_view() >= Some(view) {
        return Ok(());
    }
    let loss = anyhow::anyhow!(
        "its disk has gone back: {who} that it got to view {view} of epoch {epoch}, \
         and its vote journal {} ends before that",
        journal_of(epoch)
    );
    Err(votes.damage().unwrap_or(loss.context(Unfit)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{process::open_secrets_on, secrets};
    use commonware_runtime::{
        Clock, Listener, Network, Runner, Spawner, Supervisor, deterministic,
    };
    use septet_ledger::PausesProof;

    type Context = deterministic::Context;

    /// Runs the check as a start does. Gives nothing if it vouches for the disk.
    async fn start(
        ctx: &Context,
        shared: &Arc<Shared>,
        keyring: &Arc<Keyring>,
    ) -> Option<anyhow::Error> {
        select! {
            ended = run(ctx.child("fitness"), shared.clone(), keyring.clone()) => ended.err(),
            _ = ctx.sleep(Duration::from_secs(5)) => None,
        }
    }

    fn with_replica<F: Future<Output = ()>>(
        test: impl FnOnce(Context, Arc<Shared>, Arc<Keyring>) -> F,
    ) {
        let dir = tempfile::tempdir().unwrap();
        secrets::create(dir.path(), 1).unwrap();
        let vault = Arc::new(secrets::Folder::open(dir.path(), 1).unwrap());
        let keyring = Arc::new(Keyring::open(vault).unwrap());
        let mut shared = Shared::for_test();
        Arc::get_mut(&mut shared).unwrap().identity = keyring.identity().verifying_key().to_bytes();
        deterministic::Runner::default().start(|ctx| test(ctx, shared, keyring));
    }

    #[test]
    fn a_peers_evidence_outlasts_that_peer_and_a_restart() {
        with_replica(|ctx, shared, keyring| async move {
            assert!(start(&ctx, &shared, &keyring).await.is_none());
            let address = shared.head.get().affairs.roster.card(1).unwrap().transfer_address(1);
            let mut listener = ctx.bind(address).await.unwrap();
            let mark =
                SignedMark::new(Mark { epoch: 0, view: 9, height: 0 }, &shared, keyring.identity());
            let peer = ctx.child("peer").spawn(move |_| async move {
                let (_, mut sink, stream) = listener.accept().await.unwrap();
                sync::send(&mut sink, &sync::Reply::Mark(mark)).await.unwrap();
                (sink, stream)
            });
            assert!(start(&ctx, &shared, &keyring).await.unwrap().is::<Unfit>());
            drop(peer.await);
            assert!(start(&ctx, &shared, &keyring).await.unwrap().is::<Unfit>());
        });
    }

    /// Two hostile sites have kept a seal of a lost history, and a third has kept a mark.
    #[test]
    fn f_sites_with_seals_or_marks_of_another_history_do_not_stop_it() {
        with_replica(|ctx, shared, keyring| async move {
            let [own, lost] = crate::forks::two_histories(0);
            shared.stored.set(Some(lost.clone()));
            let mark = Mark { epoch: u64::MAX, view: 9, height: 0 };
            let mark = SignedMark::new(mark, &shared, keyring.identity());
            [&shared.sealed, &shared.stored].iter().for_each(|it| it.set(Some(own.clone())));
            let forked =
                |version| sync::Reply::Forked([0; 32], PausesProof::of(version).unwrap().into());
            let replies = [forked(&lost), forked(&lost), forked(&own), sync::Reply::Mark(mark)];
            for (site, reply) in (1..).zip(replies) {
                let card = own.state().affairs.roster.card(site).unwrap();
                let mut listener = ctx.bind(card.transfer_address(1)).await.unwrap();
                ctx.child("peer").spawn(move |_| async move {
                    let (_, mut sink, _stream) = listener.accept().await.unwrap();
                    sync::send(&mut sink, &reply).await.unwrap();
                    std::future::pending::<()>().await;
                });
            }
            assert!(start(&ctx, &shared, &keyring).await.is_none());
            assert!(shared.forked.lock().keys().eq(&[1, 2]));
            assert!(shared.disk_is_sound.get() && !shared.is_forked());
        });
    }

    /// A folder in a file's place gives an error other than "not found", even to root.
    #[test]
    fn a_file_that_cannot_be_read_is_no_loss_but_a_missing_one_is() {
        for name in ["secrets/1/identity", "data/stamp"] {
            let (dir, shared) = (tempfile::tempdir().unwrap(), Shared::for_test());
            let [secrets, data, file] = ["secrets", "data", name].map(|it| dir.path().join(it));
            [&secrets, &data].iter().for_each(|dir| std::fs::create_dir(dir).unwrap());
            let open = |is_new| {
                let (files, owner) = (Arc::new(crate::files::OsFiles), (&*shared.cluster, 7, 1));
                open_secrets_on(files, &mut rand::rng(), &secrets, &data, owner, is_new).err()
            };
            assert!(open(true).is_none());
            std::fs::remove_file(&file).unwrap();
            let missing = open(false).unwrap();
            std::fs::create_dir(&file).unwrap();
            let unreadable = open(false).unwrap();
            assert!(missing.is::<Unfit>() && !unreadable.is::<Unfit>(), "{unreadable:#}");
            assert!([missing, unreadable].iter().all(|error| format!("{error:#}").contains(name)));
        }
    }
}
