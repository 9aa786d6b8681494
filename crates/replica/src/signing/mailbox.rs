//! The packets that wait for one batch's task.
//!
//! A batch gets twelve packets, and only two of them let it go on: the last that each round needs.
//! Waking the task for any other would cost more than the packet does.

use septet_follower::runtime::Watched;
use septet_protocol::{Peer, wire::SigningMessage as Message};
use std::collections::VecDeque;

/// From each site, so that none can crowd out another's. It is more than a round can lack.
const MAX_PACKETS: usize = 8;

/// See [`Batch::lacks`](septet_threshold::generic::Batch::lacks).
type Lacks = [Option<usize>; 2];

pub struct Mailbox(Watched<Waiting>);

struct Waiting {
    packets: VecDeque<(Peer, Message)>,
    lacks: Lacks,
    is_closed: bool,
}

fn round(message: &Message) -> usize {
    usize::from(message.packet.round() - 1)
}

fn is_of_use(message: &Message, lacks: Lacks) -> bool {
    message.again || lacks[round(message)].is_some()
}

impl Waiting {
    fn is_due(&self) -> bool {
        let messages = || self.packets.iter().map(|(_, message)| message);
        let count = |at| messages().filter(|it| round(it) == at).count();
        messages().any(|it| it.again)
            || (0..2).any(|at| self.lacks[at].is_some_and(|it| count(at) >= it))
    }
}

impl Mailbox {
    pub fn new() -> Self {
        Self(Watched::new(Waiting {
            packets: VecDeque::new(),
            lacks: [Some(1); 2],
            is_closed: false,
        }))
    }

    pub fn offer(&self, peer: Peer, message: Message) {
        let is_due = self.0.with(|it| {
            let held = it.packets.iter().filter(|(from, _)| from.site == peer.site).count();
            let is_kept = held < MAX_PACKETS && is_of_use(&message, it.lacks);
            it.packets.extend(is_kept.then_some((peer, message)));
            is_kept && it.is_due()
        });
        if is_due {
            self.0.update(|_| {});
        }
    }

    pub fn close(&self) {
        self.0.update(|it| it.is_closed = true);
    }

    /// The oldest packet, once there are as many as the batch `lacks` in either round, or a site is
    /// stuck. Gives nothing once the mailbox is closed.
    pub async fn next(&self, lacks: Lacks) -> Option<(Peer, Message)> {
        self.0.with(|it| {
            it.lacks = lacks;
            it.packets.retain(|(_, message)| is_of_use(message, lacks));
        });
        let take = |it: &mut Waiting| match it.is_due() {
            true => Some(it.packets.pop_front()),
            false => it.is_closed.then_some(None),
        };
        self.0.wait(take).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt as _;
    use septet_protocol::wire::BatchId;

    fn offer(mailbox: &Mailbox, site: u8, round: u8, again: bool) {
        let packet = borsh::from_slice(&[&[round][..], &[0; 36]].concat()).unwrap();
        let batch = BatchId { height: 1, block: [0; 32], part: 0 };
        mailbox.offer(Peer { site, identity: [site; 32] }, Message { batch, packet, again });
    }

    fn sender(mailbox: &Mailbox, lacks: Lacks) -> Option<u8> {
        mailbox.next(lacks).now_or_never().map(|it| it.unwrap().0.site)
    }

    #[test]
    fn packets_wait_until_a_round_can_end_or_a_site_is_stuck() {
        let mailbox = Mailbox::new();
        offer(&mailbox, 2, 1, false);
        offer(&mailbox, 3, 2, false);
        assert_eq!(sender(&mailbox, [Some(2); 2]), None);
        offer(&mailbox, 4, 1, false);
        assert_eq!(sender(&mailbox, [Some(2); 2]), Some(2));
        assert_eq!(sender(&mailbox, [None, Some(2)]), None);
        offer(&mailbox, 5, 1, false);
        offer(&mailbox, 6, 1, true);
        let senders = [(); 3].map(|()| sender(&mailbox, [None, Some(2)]));
        assert_eq!(senders, [Some(3), Some(6), None]);
        mailbox.close();
        assert!(matches!(mailbox.next([None; 2]).now_or_never(), Some(None)));
    }

    #[test]
    fn a_flood_from_one_site_leaves_room_for_the_others() {
        let mailbox = Mailbox::new();
        [2; 100].into_iter().chain([3]).for_each(|site| offer(&mailbox, site, 1, false));
        let senders = Vec::from_iter(std::iter::from_fn(|| sender(&mailbox, [Some(1); 2])));
        assert_eq!(senders, [&[2; MAX_PACKETS][..], &[3]].concat());
    }
}
