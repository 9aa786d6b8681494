//! The asking side of a connection to one site.

use super::{MAX_REPLY_BYTES, Reply, Request};
use crate::{Runtime, shared::Shared};
use anyhow::{Context as _, bail};
use commonware_macros::select;
use commonware_runtime::{SinkOf, StreamOf};
use septet_ledger::{Site, Summary};
use std::{sync::Arc, time::Duration};

pub struct Source<E: Runtime> {
    pub site: Site,
    ctx: E,
    shared: Arc<Shared>,
    connection: Option<(SinkOf<E>, StreamOf<E>)>,
    /// Asks the site's other port. This replica's roster may be too old to say which is in use.
    other_port: bool,
}

impl<E: Runtime> Source<E> {
    pub fn new(ctx: E, shared: Arc<Shared>, site: Site) -> Self {
        Self { site, ctx, shared, connection: None, other_port: false }
    }

    /// Another connection to the same incarnation.
    pub fn twin(&self) -> Self {
        let twin = Self::new(self.ctx.child("twin"), self.shared.clone(), self.site);
        Self { other_port: self.other_port, ..twin }
    }

    /// A source that fails, or lacks what is asked, is next tried on its site's other port. It
    /// stays there only while that has news: it may be a candidate's, which lives on steps itself.
    pub async fn ask(&mut self, request: Request, limit: Duration) -> anyhow::Result<Reply> {
        let timeout = self.ctx.sleep(limit);
        let reply = select! {
            reply = self.exchange(request) => reply,
            _ = timeout => Err(anyhow::anyhow!("no answer within {limit:?}")),
        };
        let has_no_news = matches!(&reply, Ok(Reply::Steps(steps, _)) if steps.is_empty());
        if matches!(reply, Err(_) | Ok(Reply::Lacking)) || (self.other_port && has_no_news) {
            self.connection = None;
            self.other_port = !self.other_port;
        }
        reply
    }

    async fn exchange(&mut self, request: Request) -> anyhow::Result<Reply> {
        // It is taken out, so that an exchange that is cancelled half way leaves none behind.
        let (mut sink, mut stream) = match self.connection.take() {
            Some(connection) => connection,
            None => {
                let roster = self.shared.head.with(|head| head.affairs.roster.clone());
                let card = roster.card(self.site).context("no such site")?;
                let incarnation = card.member.incarnation ^ u64::from(self.other_port);
                self.ctx.dial(self.shared.conduct.route(card.transfer_address(incarnation))).await?
            }
        };
        super::send(&mut sink, &(self.shared.cluster.id, request)).await?;
        let reply: Reply = super::receive(&mut stream, MAX_REPLY_BYTES).await?;
        *self.shared.transferred_bytes.lock() += borsh::object_length(&reply)? as u64;
        self.connection = Some((sink, stream));
        Ok(reply)
    }

    /// Asks for something small, of whichever of the site's incarnations has it.
    pub(super) async fn ask_either_port(
        &mut self,
        request: impl Fn() -> Request,
        limit: Duration,
    ) -> anyhow::Result<Reply> {
        match self.ask(request(), limit).await {
            Err(_) | Ok(Reply::Lacking) => self.ask(request(), limit).await,
            reply => reply,
        }
    }

    /// The site's newest version, checked.
    pub async fn newest(&mut self, limit: Duration) -> anyhow::Result<Summary> {
        let Reply::Newest(summary) = self.ask_either_port(|| Request::Newest, limit).await? else {
            bail!("it has no version")
        };
        let checked = summary.verify(&self.shared.cluster);
        checked.inspect_err(|unsound| self.shared.blame(self.site, unsound))?;
        Ok(*summary)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::*, *};
    use commonware_runtime::{Listener, Network, Runner, Spawner, Supervisor, deterministic};

    #[test]
    fn a_source_does_not_stay_with_a_candidate_that_has_no_news() {
        deterministic::Runner::default().start(|ctx| async move {
            let shared = Shared::for_test();
            let card = shared.head.get().affairs.roster.card(1).unwrap().clone();
            let serve = async |incarnation, steps: usize| {
                let mut listener = ctx.bind(card.transfer_address(incarnation)).await.unwrap();
                ctx.child("port").spawn(move |_| async move {
                    let (_, mut sink, mut stream) = listener.accept().await.unwrap();
                    while receive::<Envelope>(&mut stream, MAX_REQUEST_BYTES).await.is_ok() {
                        let reply = Reply::Steps(vec![Bytes::new(); steps], false);
                        send(&mut sink, &reply).await.unwrap();
                    }
                });
            };
            let mut source = Source::new(ctx.child("source"), shared, 1);
            let mut steps = async || {
                let request = Request::Steps { after: 0, wait: false };
                match source.ask(request, Duration::from_secs(1)).await {
                    Ok(Reply::Steps(steps, _)) => Some(steps.len()),
                    _ => None,
                }
            };
            serve(2, 0).await;
            assert_eq!([steps().await, steps().await], [None, Some(0)]);
            serve(1, 3).await;
            assert_eq!([steps().await, steps().await], [Some(3); 2]);
        });
    }
}
