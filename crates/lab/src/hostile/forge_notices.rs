//! Speaks for other sites, and tries to keep them from speaking.
//!
//! It issues tickets for every site, which only wardens can. And it keeps proposing each notice
//! that it has seen with the right signature on the wrong statement, so that honest leaders might
//! take the real one for proposed already. That would put off its own replacement for ever.

use super::*;
use septet_ledger::{Candidacy, Member, Notice, Statement};
use septet_protocol::wire::Gossip;

const PERIOD: Duration = Duration::from_millis(50);

pub struct ForgeNotices;

impl Behaviour for ForgeNotices {
    fn propose(&self, scene: &Scene, block: &mut Block) {
        for notice in &mut block.notices {
            notice.statement = Statement::Acknowledgment {
                resharing: u64::MAX,
                dealer: Site::MAX,
                digest: [0; 32],
            };
            scene.did("proposed a decoy for a notice");
        }
        let room = Block::MAX_NOTICES - block.notices.len();
        block.notices.extend(tickets(scene).into_iter().cycle().take(room));
    }

    fn run<'a>(&'a self, scene: &'a Scene) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            loop {
                for ticket in tickets(scene) {
                    scene.tell_victims(Lane::Gossip, &Gossip::Notice(ticket.into()));
                }
                scene.did("forged tickets");
                scene.sleep(PERIOD).await;
            }
        })
    }
}

fn tickets(scene: &Scene) -> Vec<Notice> {
    let Some(sealed) = scene.sealed() else { return Vec::new() };
    let ticket = |card: &septet_ledger::SiteCard| {
        let identity = ed25519_dalek::SigningKey::from_bytes(&[card.id; 32]);
        let (incarnation, public) =
            (card.member.incarnation + 100, identity.verifying_key().to_bytes());
        let member = Member { incarnation, identity: public, ..card.member };
        let candidacy =
            Candidacy::sign(&scene.cluster().id, card.id, member, &identity, sealed.seal());
        scene.notice(card.id, Statement::Ticket(candidacy))
    };
    scene.head().1.roster.sites.iter().map(ticket).collect()
}
