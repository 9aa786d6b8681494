//! Finds out whether this replica's disk has lost votes that it cast.
//!
//! Rule: a replica without its vote journal is a new incarnation, or it might vote twice in a view.
//! An old copy of a journal looks as sound as the real one, so the replica keeps a [`Mark`] of how
//! far its journal reaches in two other places: with its secrets, and with its peers. It signs the
//! peers' copies, so one peer is enough to convict the disk, and no peer can frame it.

use crate::{
    Runtime, encode,
    order::journal_of,
    secrets::Keyring,
    shared::{Identity, Shared},
    transfer,
    watched::Watched,
};
use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_macros::select;
use commonware_runtime::Error;
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use septet_ledger::Site;
use septet_threshold::OneTimeKey;
use std::{sync::Arc, time::Duration};

/// A disk that goes back by less than this, and no more, is not found out.
pub const MARK_INTERVAL: Duration = Duration::from_millis(500);

/// In the chain of an error after which only a new incarnation can stand for the site.
#[derive(Debug, thiserror::Error)]
#[error("this incarnation cannot go on")]
pub struct Unfit;

/// The vote journal of `epoch` reaches `view`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Mark {
    epoch: u64,
    view: u64,
}

/// A mark, as peers keep it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct SignedMark {
    pub mark: Mark,
    pub identity: Identity,
    signature: [u8; 64],
}

impl SignedMark {
    fn new(mark: Mark, key: &SigningKey) -> Self {
        let signature = key.sign(&Self::message(mark)).to_bytes();
        Self { mark, identity: key.verifying_key().to_bytes(), signature }
    }

    fn message(mark: Mark) -> [u8; 32] {
        blake3::derive_key("septet 1 mark", &encode(&mark))
    }

    pub fn is_genuine(&self) -> bool {
        let (message, signature) = (Self::message(self.mark), Signature::from(self.signature));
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
    let kept = keyring.mark().context(Unfit)?;
    check(&ctx, &shared, kept, "its secrets show").await?;
    let own = SignedMark::new(kept, keyring.identity());
    let marks = Watched::new(Marks { own, highest_heard: kept, heard_from: Default::default() });
    let vouch_and_mark = async {
        select! {
            _ = marks.until(|marks| marks.heard_from.len() + 1 >= shared.cluster.quorum()) => {},
            _ = ctx.sleep(shared.timing.certification) => {},
        }
        let heard = marks.with(|marks| marks.highest_heard);
        check(&ctx, &shared, heard, "a peer shows").await?;
        let at_start = reach(&ctx, &shared).await?;
        shared.disk_is_sound.set(true);
        loop {
            ctx.sleep(MARK_INTERVAL).await;
            check_one_time_key(&shared, &keyring)?;
            let mark = reach(&ctx, &shared).await?;
            if mark > marks.with(|marks| marks.own.mark) {
                marks.update(|marks| marks.own = SignedMark::new(mark, keyring.identity()));
                keyring.set_mark(mark)?;
            }
            if mark > at_start {
                shared.has_voted.set(true);
            }
        }
    };
    select! {
        failure = vouch_and_mark => failure,
        _ = transfer::exchange_marks(&ctx, &shared, &marks) => Ok(()),
    }
}

async fn check(ctx: &impl Runtime, shared: &Shared, mark: Mark, who: &str) -> anyhow::Result<()> {
    let stored_epoch = shared.stored.get().map_or(0, |version| version.state().progress.epoch);
    // It never votes in an epoch before that of its stored version.
    if mark.epoch < stored_epoch
        || views(ctx, mark.epoch).await?.last() >= Some(&mark.view)
        || mark == Mark::default()
    {
        return Ok(());
    }
    let Mark { epoch, view } = mark;
    let loss = anyhow::anyhow!(
        "its disk has gone back: {who} that it got to view {view} of epoch {epoch}, \
         and its vote journal ends before that"
    );
    Err(loss.context(Unfit))
}

/// How far the journal reaches. Its very last view may not have reached the disk yet.
async fn reach(ctx: &impl Runtime, shared: &Shared) -> anyhow::Result<Mark> {
    let epoch = shared.head.with(|head| head.progress.epoch);
    let view = views(ctx, epoch).await?.into_iter().nth_back(1);
    Ok(view.map_or_else(Mark::default, |view| Mark { epoch, view }))
}

/// Simplex keeps a file for each recent view, named by its number.
async fn views(ctx: &impl Runtime, epoch: u64) -> anyhow::Result<Vec<u64>> {
    let names = match ctx.scan(&journal_of(epoch)).await {
        Err(Error::PartitionMissing(_)) => Vec::new(),
        names => names.context("cannot list the vote journal").context(Unfit)?,
    };
    let number = |name: Vec<u8>| Some(u64::from_be_bytes(name.try_into().ok()?));
    let mut views: Vec<u64> = names.into_iter().filter_map(number).collect();
    views.sort_unstable();
    Ok(views)
}

/// Old secrets would otherwise go unnoticed until the next resharing, which needs that key.
fn check_one_time_key(shared: &Shared, keyring: &Keyring) -> anyhow::Result<()> {
    let roster = shared.head.with(|head| head.affairs.roster.clone());
    let member = roster.card(shared.site).map(|card| card.member);
    match member.filter(|member| member.identity == shared.identity && shared.caught_up.get()) {
        Some(member) => keyring.one_time_secret(&OneTimeKey(member.one_time_key)).map(drop),
        None => Ok(()),
    }
}
