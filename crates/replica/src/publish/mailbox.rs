//! Collects the peers' lease messages on the links' thread, and wakes the publisher only if it can act.
//!
//! Each peer announces every fence and every release. Once this replica and a quorum have released
//! all that it has fenced, such an announcement changes nothing before its own next fence.

use crate::net::inbox::Inbox;
use septet_follower::runtime::{Runtime, Watched};
use septet_protocol::{Peer, leases::Message};
use std::sync::Arc;

/// Messages taken in before conclusions are drawn. More wait in the inbox, where peers take turns.
const MAX_BURST: usize = 64;

pub struct Mailbox(Arc<Watched<Mail>>);

#[derive(Default)]
struct Mail {
    messages: Vec<(Peer, Message)>,
    awaits_release: bool,
}

impl Mail {
    fn is_due(&self) -> bool {
        let counts = |it: &Message| self.awaits_release || it.ask.is_some() || it.grant.is_some();
        self.messages.len() >= MAX_BURST || self.messages.iter().any(|(_, it)| counts(it))
    }
}

impl Mailbox {
    pub fn start(ctx: impl Runtime, mut inbox: Inbox<Message>) -> Self {
        let mail = Arc::<Watched<Mail>>::default();
        let mailbox = Self(mail.clone());
        ctx.spawn(|_| async move {
            loop {
                mail.until(|mail| mail.messages.len() < MAX_BURST).await;
                let message = inbox.recv().await;
                mail.with(|mail| mail.messages.push(message));
                if mail.with(|mail| mail.is_due()) {
                    mail.update(|_| {});
                }
            }
        });
        mailbox
    }

    /// Waits for messages that the publisher must read now.
    pub async fn due(&self, awaits_release: bool) {
        self.0.with(|mail| mail.awaits_release = awaits_release);
        self.0.until(Mail::is_due).await;
    }

    pub fn take(&self) -> Vec<(Peer, Message)> {
        let messages = self.0.with(|mail| std::mem::take(&mut mail.messages));
        if messages.len() >= MAX_BURST {
            self.0.update(|_| {});
        }
        messages
    }
}
