//! Holds a mirror's replies against the promises, and against its site's replies to the same queries.

use crate::{
    dns::Reply,
    sim::{
        Promise, Violation,
        process::respond,
        workload::Question,
        world::{TICK, World},
    },
};
use anyhow::ensure;
use domain::base::iana::Rcode;
use futures::future::try_join;
use septet_ledger::Site;
use septet_server::{Outage, View};
use std::{sync::Arc, time::Duration};

/// For a mirror to have a link again, after a fault of its own or of its replica.
const LINKING: Duration = Duration::from_millis(1_000);
/// A query reaches the replica later by way of a mirror, so a few may be refused only there.
const REFUSAL_LIMIT: Duration = Duration::from_millis(500);

/// The effect of dropping one of a mirror's Rules.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Slip {
    /// It answers under the last reply that it has.
    EarlierAsk,
    /// It takes any reply for one that a lease covers.
    NoLease,
    /// No query waits for a version that is on its way.
    NoFences,
    /// In an outage it also serves what may have changed.
    NoDoubts,
}

impl Slip {
    fn spoil(self, view: &View) -> View {
        let mut view = view.clone();
        match self {
            Self::EarlierAsk => view.lease_until += Duration::from_millis(300),
            Self::NoLease if view.cut_off => view.lease_until = Duration::MAX,
            Self::NoLease => {}
            Self::NoFences => view.fenced = 0,
            Self::NoDoubts => {
                view.outage = view.outage.map(|it| Outage { doubts: Default::default(), ..it });
            }
        }
        view
    }
}

/// What is known of one mirror.
#[derive(Clone, Copy, Default)]
pub struct Record {
    pub answers: usize,
    pub refusals: usize,
    /// It may refuse what its site serves until a little after this.
    pub disturbed_until: Duration,
    /// When its site last had a hostile process.
    tainted_at: Option<Duration>,
    /// Since when it has refused all that its site has served.
    dark_since: Option<Duration>,
}

/// Notes which sites are hostile, and which cannot serve their mirrors. Never ends.
pub async fn watch(world: &World) {
    loop {
        for slot in world.rack.honest() {
            let (warden, now) = (world.warden(slot.site), world.time.now());
            let record = &mut *slot.record.borrow_mut();
            if warden.processes().any(|process| !process.is_honest()) {
                record.tainted_at = Some(now);
            }
            // A mirror heeds no incarnation that the log does not name.
            let is_named = warden.answering().is_some_and(|it| it.incarnation.was_in_force.get());
            if !is_named || warden.machine.paused_until().is_some() {
                record.disturbed_until = record.disturbed_until.max(now);
            }
        }
        world.time.sleep(TICK).await;
    }
}

/// Puts `question` to the mirror of `site`, if there is one, while the site gives its `own` reply.
pub async fn ask_beside(
    world: &World,
    site: Site,
    question: Question,
    own: impl Future<Output = Result<Option<Vec<u8>>, Violation>>,
) -> Result<(), Violation> {
    let Some(slot) = world.rack.of(site) else { return own.await.map(drop) };
    let blame =
        |it: Violation| Violation { problem: format!("the mirror of {}", it.problem), ..it };
    let (asked_at, mirrors) = (world.time.now(), ask(world, site, question));
    let (own, is_served) = try_join(own, async { mirrors.await.map_err(blame) }).await?;
    let own = own.and_then(|reply| Reply::parse(&reply).ok());
    let site_serves = own.is_some_and(|reply| reply.rcode != Rcode::SERVFAIL);
    let record = &mut *slot.record.borrow_mut();
    let mut expect_light = || {
        if is_served != Some(false) || !site_serves || asked_at < record.disturbed_until + LINKING {
            record.dark_since = None;
            return Ok(());
        }
        let dark = asked_at.saturating_sub(*record.dark_since.get_or_insert(asked_at));
        ensure!(dark <= REFUSAL_LIMIT, "it has refused for {dark:?} what its site serves");
        Ok(())
    };
    Promise::Live.at(site, expect_light()).map_err(blame)
}

/// Whether the mirror has served the query. None if it has not replied, or its site is hostile.
async fn ask(world: &World, site: Site, question: Question) -> Result<Option<bool>, Violation> {
    let Some(slot) = world.rack.of(site) else { return Ok(None) };
    let ((mirror, life), asked_at) = (slot.running(), world.time.now());
    let known = world.checkers.borrow().known(site);
    let view = || match (world.rack.slip.get(), mirror.exposed.view()) {
        (Some(slip), view) => Arc::new(slip.spoil(&view)),
        (None, view) => view,
    };
    let reply = async {
        life.awake().await?;
        mirror.exposed.want(life.machine.uptime());
        respond(&life, &question.query(), view, || slot.published.0.notified()).await
    };
    let Some(bytes) = reply.await else { return Ok(None) };
    if world.time.now() == asked_at && mirror.exposed.demand().latest() < life.machine.uptime() {
        tracing::debug!("a mirror answers under a sublease");
    }
    slot.machine.record(&bytes);

    world.look_into_all()?;
    let (checkers, record) = (&mut *world.checkers.borrow_mut(), &mut *slot.record.borrow_mut());
    if world.warden(site).processes().any(|process| !process.is_honest())
        || record.tainted_at.is_some_and(|at| at + TICK >= asked_at)
    {
        return checkers.hostile_answer(site, question, &bytes, world).map(|()| None);
    }
    let reply = Promise::Genuine.at(site, Reply::parse(&bytes))?;
    if reply.rcode == Rcode::SERVFAIL {
        tracing::debug!("a mirror refuses");
        record.refusals += 1;
        return Ok(Some(false));
    }
    match reply.marked {
        true => tracing::debug!("a mirror's answer is marked"),
        false => tracing::debug!("a mirror answers"),
    }
    record.answers += 1;
    checkers.served(site, (question, known), &reply, world).map(|()| Some(true))
}
