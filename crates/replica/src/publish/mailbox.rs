//! Collects the peers' lease messages on the links' thread, and wakes the publisher only if it can act.
//!
//! Each peer announces every fence and every release. Once this replica and a quorum have released
//! all that it has fenced, such an announcement changes nothing before its own next fence.

use crate::net::inbox::Inbox;
use septet_follower::runtime::{Runtime, Uptime, Watched};
use septet_protocol::{Peer, leases::Message};
use std::{sync::Arc, time::Duration};

/// Messages taken in before conclusions are drawn. More wait in the inbox, where peers take turns.
const MAX_BURST: usize = 64;

/// With the uptime at which it came.
type Letter = (Peer, Message, Duration);

pub struct Mailbox(Arc<Watched<Vec<Letter>>>);

/// Which messages the publisher must read at once.
#[derive(Clone, Copy)]
pub enum Awaited {
    All,
    AsksAndGrants,
    UrgentAsks,
}

impl Awaited {
    fn includes(self, message: &Message) -> bool {
        match self {
            Self::All => true,
            Self::AsksAndGrants => message.ask.is_some() || message.grant.is_some(),
            Self::UrgentAsks => message.is_urgent,
        }
    }
}

impl Mailbox {
    pub fn start(ctx: impl Runtime, mut inbox: Inbox<Message>, uptime: Uptime) -> Self {
        let mail = Arc::<Watched<Vec<Letter>>>::default();
        let mailbox = Self(mail.clone());
        ctx.spawn(|_| async move {
            loop {
                mail.until(|mail| mail.len() < MAX_BURST).await;
                let (peer, message) = inbox.recv().await;
                mail.update(|mail| mail.push((peer, message, uptime())));
            }
        });
        mailbox
    }

    /// Waits for messages that the publisher must read now.
    pub async fn due(&self, awaited: Awaited) {
        let is_due = move |mail: &Vec<Letter>| {
            mail.len() >= MAX_BURST || mail.iter().any(|(_, it, _)| awaited.includes(it))
        };
        self.0.once(is_due).await;
    }

    pub fn take(&self) -> Vec<Letter> {
        self.0.update(std::mem::take)
    }
}
