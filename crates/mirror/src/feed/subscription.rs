//! A link whose mirror has its first version.

use super::{Admitted, Feed, catching_up, line::REQUEST_BYTES};
use crate::link::{self, Receiver, Sender};
use anyhow::{Result, bail};
use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::{Sink, Stream};
use commonware_utils::sync::Mutex;
use septet_follower::runtime::{Runtime, Watched, within};
use septet_ledger::{Roster, RosterProof, Warrant};
use septet_protocol::{
    encode,
    mirror::{Challenge, Delta, News, Stamp, Subscriber, ToMirror, ToReplica},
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
    /// The last, until its response is sent.
    challenge: Mutex<Option<Arc<Challenge>>>,
}

/// The credentials that a mirror has.
#[derive(Default)]
struct Told {
    roster: Option<Arc<Roster>>,
    warrant: Option<Warrant>,
}

impl<'a> Subscription<'a> {
    pub fn new(feed: &'a Feed, mirror: &'a Admitted, first: Arc<Served>) -> Self {
        let limit = catching_up(&first);
        Self {
            feed,
            mirror,
            limit,
            challenge: Mutex::default(),
            state: Watched::new((Subscriber::new(first, feed.run), false)),
        }
    }

    pub async fn keep_listening(
        &self,
        ctx: &impl Runtime,
        mut ask: Stamp,
        mut receiver: Receiver<impl Stream>,
    ) -> Result<Infallible> {
        loop {
            let arrived = self.feed.node.meter.now();
            if self.feed.exposed.view().lease_until < arrived {
                self.feed.exposed.want(arrived);
            }
            self.state.update(|(subscriber, is_asked)| {
                subscriber.hear(ask, arrived);
                *is_asked = true;
            });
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
                    let serial = self.feed.exposed.current().map(|it| it.serial());
                    *self.mirror.last_served.lock() = Some((self.feed.node.meter.now(), serial));
                    all.truncate(MAX_SECONDARIES);
                    all.iter_mut().for_each(|it| it.mirror = Some(card.name.clone()));
                    *secondaries.lock() = all;
                }
                ToReplica::Challenge(challenge) => {
                    let challenge = self.feed.challenges.lock().add(challenge);
                    *self.challenge.lock() = Some(challenge);
                }
                ToReplica::TickAfter(serial) => self.feed.exposed.want_tick_after(serial),
                ToReplica::RateLimited(count) => *self.mirror.rate_limited.lock() = count,
                ToReplica::Troubles(troubles) => {
                    *self.mirror.troubles.lock() = Some((self.feed.node.meter.now(), troubles));
                }
                ToReplica::WantSublease => {
                    self.feed.exposed.want_sublease(self.feed.node.meter.now())
                }
                ToReplica::Part(..) | ToReplica::Whole(_) => {
                    bail!("it wants a part after its first ask")
                }
            }
        }
    }

    /// Nothing is queued for a slow mirror. When it has taken one view, it gets the newest.
    /// It lets go of `behind` once it has sent the first.
    pub async fn keep_telling(
        &self,
        ctx: &impl Runtime,
        mut sender: Sender<impl Sink>,
        mut behind: Option<Arc<()>>,
    ) -> Result<Infallible> {
        let (Feed { views, ahead, .. }, mut told) = (self.feed, Told::default());
        loop {
            let seen = views.get();
            self.tell_news(ctx, &mut sender, &mut told).await?;
            behind.take();
            let ahead = ahead.lock().upgrade();
            if let Some(delta) =
                ahead.and_then(|it| self.state.with(|state| state.0.delta_ahead(it)))
            {
                let _behind = self.feed.behind.clone();
                within(ctx, self.limit, self.tell_ahead(ctx, &mut sender, &mut told, delta))
                    .await?;
            }
            select! {
                () = self.state.until(|(_, is_asked)| *is_asked) => {},
                () = views.until(|count| *count != seen) => {},
            }
        }
    }

    /// Sends a version that no view names yet, and goes on replying to asks.
    async fn tell_ahead(
        &self,
        ctx: &impl Runtime,
        sender: &mut Sender<impl Sink>,
        told: &mut Told,
        delta: Delta,
    ) -> Result<()> {
        for (number, message) in delta.messages().enumerate() {
            // A mirror builds one version at a time, so another spoils this one.
            if number > 0 && self.tell_news(ctx, sender, told).await? {
                return Ok(());
            }
            self.mirror.budget.send(ctx, sender, vec![message]).await?;
        }
        self.state.with(|(subscriber, _)| subscriber.note_sent(&delta));
        Ok(())
    }

    /// True if they had a version.
    async fn tell_news(
        &self,
        ctx: &impl Runtime,
        sender: &mut Sender<impl Sink>,
        told: &mut Told,
    ) -> Result<bool> {
        let Feed { exposed, sealed, press, .. } = self.feed;
        let news = self.state.with(|(subscriber, is_asked)| {
            *is_asked = false;
            subscriber.news(&press.bulletin(exposed.view()))
        });
        let Some(news) = news else { return Ok(false) };
        let roster = sealed.get().and_then(|version| {
            let roster = &version.state().affairs.roster;
            let is_new =
                told.roster.replace(roster.clone()).is_none_or(|told| !Arc::ptr_eq(&told, roster));
            is_new.then(|| encode(&ToMirror::Roster(RosterProof::of(&version).into())))
        });
        let warrant = (*self.feed.warrant.lock())
            .filter(|it| told.warrant.replace(*it) != Some(*it) || roster.is_some())
            .map(|it| encode(&ToMirror::Warrant(it)));
        let (credentials, has_version) = (
            roster.into_iter().chain(warrant).chain(self.response()).collect(),
            !news.deltas.is_empty(),
        );
        within(ctx, self.limit, self.tell(ctx, sender, credentials, news))
            .await
            .map(|()| has_version)
    }

    fn response(&self) -> Option<Bytes> {
        let mut challenge = self.challenge.lock();
        let response = self.feed.challenges.lock().response_to(challenge.as_ref()?)?.clone();
        *challenge = None;
        Some(encode(&ToMirror::Response(response.into())))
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
