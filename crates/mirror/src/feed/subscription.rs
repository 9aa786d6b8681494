//! A link whose mirror has its first version.

use super::{Admitted, Feed, catching_up, line::REQUEST_BYTES};
use crate::link::{self, Receiver, Sender};
use anyhow::{Result, bail};
use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::{Sink, Stream};
use septet_follower::runtime::{Runtime, Watched, within};
use septet_ledger::RosterProof;
use septet_protocol::{
    encode,
    mirror::{News, Stamp, Subscriber, ToMirror, ToReplica},
};
use septet_server::Served;
use std::{convert::Infallible, sync::Arc, time::Duration};

/// Of one mirror, in its site's status.
const MAX_SECONDARIES: usize = 16;

pub(super) struct Subscription<'a> {
    feed: &'a Feed,
    mirror: &'a Admitted,
    /// For catching up.
    limit: Duration,
    /// With whether an ask is unanswered.
    state: Watched<(Subscriber, bool)>,
}

impl<'a> Subscription<'a> {
    pub fn new(feed: &'a Feed, mirror: &'a Admitted, first: Arc<Served>) -> Self {
        let limit = catching_up(&first);
        Self { feed, mirror, limit, state: Watched::new((Subscriber::new(first), false)) }
    }

    pub async fn keep_listening(
        &self,
        ctx: &impl Runtime,
        mut ask: Stamp,
        mut receiver: Receiver<impl Stream>,
    ) -> Result<Infallible> {
        loop {
            let arrived = self.feed.node.meter.now();
            self.state.update(|(subscriber, is_asked)| {
                subscriber.hear(ask, arrived);
                *is_asked = true;
            });
            let serial = self.feed.exposed.current().map(|it| it.serial());
            *self.mirror.last_ask.lock() = Some((arrived, serial));
            ask = self.next_ask(ctx, &mut receiver).await?;
        }
    }

    async fn next_ask(
        &self,
        ctx: &impl Runtime,
        receiver: &mut Receiver<impl Stream>,
    ) -> Result<Stamp> {
        let Admitted { card, budget, secondaries, .. } = self.mirror;
        loop {
            budget.spend(ctx, REQUEST_BYTES).await;
            match link::receive(receiver).await? {
                ToReplica::Ask(stamp) => return Ok(stamp),
                ToReplica::Secondaries(mut all) => {
                    all.truncate(MAX_SECONDARIES);
                    all.iter_mut().for_each(|it| it.mirror = Some(card.name.clone()));
                    *secondaries.lock() = all;
                }
                ToReplica::Part(..) => bail!("it wants a part after its first ask"),
            }
        }
    }

    /// Nothing is queued for a slow mirror. When it has taken one view, it gets the newest.
    pub async fn keep_telling(
        &self,
        ctx: &impl Runtime,
        mut sender: Sender<impl Sink>,
    ) -> Result<Infallible> {
        let (Feed { exposed, sealed, press, views, .. }, mut told_roster) = (self.feed, None);
        let mut told_warrant = None;
        loop {
            let seen = views.get();
            let news = self.state.with(|(subscriber, is_asked)| {
                *is_asked = false;
                subscriber.news(&press.bulletin(exposed.view()))
            });
            if let Some(news) = news {
                let roster = sealed.get().and_then(|version| {
                    let roster = &version.state().affairs.roster;
                    let is_new = told_roster
                        .replace(roster.clone())
                        .is_none_or(|told| !Arc::ptr_eq(&told, roster));
                    is_new.then(|| encode(&ToMirror::Roster(RosterProof::of(&version).into())))
                });
                let warrant = (*self.feed.warrant.lock())
                    .filter(|it| told_warrant.replace(*it) != Some(*it) || roster.is_some())
                    .map(|it| encode(&ToMirror::Warrant(it)));
                let credentials = roster.into_iter().chain(warrant).collect();
                let telling = self.tell(ctx, &mut sender, credentials, news);
                within(ctx, self.limit, telling).await?;
            }
            select! {
                () = self.state.until(|(_, is_asked)| *is_asked) => {},
                () = views.until(|count| *count != seen) => {},
            }
        }
    }

    /// Sends `messages` and then the `news`: in one write, unless the mirror is far behind.
    async fn tell(
        &self,
        ctx: &impl Runtime,
        sender: &mut Sender<impl Sink>,
        mut messages: Vec<Bytes>,
        news: News,
    ) -> Result<()> {
        let budget = &self.mirror.budget;
        for delta in &news.deltas {
            if let Some(few) = self.feed.press.messages(delta) {
                messages.extend(few);
                continue;
            }
            for message in std::mem::take(&mut messages).into_iter().chain(delta.messages()) {
                budget.send(ctx, sender, vec![message]).await?;
            }
        }
        messages.extend(news.view);
        budget.send(ctx, sender, messages).await
    }
}
