//! Sends whatever costs its victims most, in every lane and to every transfer port.
//!
//! It keeps within the limits at which a link is cut, since that would end the flood. Only now
//! and then does it try messages of the largest size that a link carries.

use super::{
    letter::{encode, in_epoch},
    *,
};
use septet_protocol::{
    Table, leases,
    wire::{BlockMessage, Gossip, Request, SigningMessage},
};
use septet_zone::trie::Prefix;

const TICK: Duration = Duration::from_millis(10);
const TICKS_BETWEEN_EXCESSES: u64 = 2_000;
const FORGERIES_PER_MESSAGE: usize = 256;
/// A site's share of a transfer port. On loopback more would come out of the other sites' shares.
const CONNECTIONS: usize = 16;

#[derive(Default)]
pub struct Flood {
    /// The last that the replica really sent.
    signing: Mutex<Option<Letter>>,
}

impl Behaviour for Flood {
    fn send(&self, _: &Scene, letter: Letter) -> Vec<Letter> {
        if letter.lane == Lane::Signing {
            *lock(&self.signing) = Some(letter.clone());
        }
        vec![letter]
    }

    fn run<'a>(&'a self, scene: &'a Scene) -> BoxFuture<'a, ()> {
        let sites = scene.victims().into_iter().flat_map(|victim| [victim.site; CONNECTIONS]);
        let ports = join_all(sites.map(|site| drain(scene, site)));
        futures::future::join(self.flood_lanes(scene), ports).map(drop).boxed()
    }
}

impl Flood {
    async fn flood_lanes(&self, scene: &Scene) {
        for tick in 1.. {
            let messages = self.messages(scene, tick);
            for victim in scene.victims() {
                for (lane, copies, bytes) in &messages {
                    (0..*copies).for_each(|_| scene.send(*lane, victim, bytes.clone()));
                }
            }
            scene.did("flooded every lane");
            scene.sleep(TICK).await;
        }
    }

    /// Each with its lane and its number of copies.
    fn messages(&self, scene: &Scene, tick: u64) -> Vec<(Lane, usize, Bytes)> {
        let (head, updates) =
            (scene.head().0, forge_updates::forgeries(scene, FORGERIES_PER_MESSAGE));
        let block = Block { height: head.height + 2, updates: updates.clone(), ..Block::default() };
        let run = (u128::from(tick) + 1).to_le_bytes();
        let ask = leases::Message { run, ask: Some(0), ..Default::default() };
        let mut messages = vec![
            (Lane::Blocks, 2, encode(&BlockMessage::Block(block.into()))),
            (Lane::Blocks, 2, encode(&BlockMessage::Want(head.digest, u8::MAX))),
            (Lane::Gossip, 1, encode(&Gossip::Updates(updates))),
            (Lane::Gossip, 1, encode(&Gossip::Hello(run))),
            (Lane::Leases, 20, encode(&ask)),
        ];
        // Nobody reads the next epoch's messages yet, so they pile up and are never found out.
        for lane in [Lane::Votes, Lane::Certificates, Lane::Repairs] {
            let is_excess = tick.is_multiple_of(TICKS_BETWEEN_EXCESSES);
            let bytes = if is_excess { Block::MAX_OTHER_BYTES } else { lane.max_bytes() - 16 };
            messages.push((lane, 4, in_epoch(head.epoch + 1, &vec![0; bytes])));
        }
        // They would crowd the honest packets out of the queues of the batches to come.
        let last = lock(&self.signing).as_ref().and_then(|letter| letter.read(Lane::Signing));
        if let Some(SigningMessage { batch, packet, .. }) = last {
            for height in batch.height..batch.height + 4 {
                let (batch, packet) = (BatchId { height, ..batch }, packet.clone());
                let message = SigningMessage { batch, packet, again: true };
                messages.push((Lane::Signing, 8, encode(&message)));
            }
        }
        messages
    }
}

/// Asks one site for its zone, and for all steps since its last failure, again and again. Steps
/// follow only a height that has a version, and a site that lacks them is left for its other port.
async fn drain(scene: &Scene, site: Site) {
    let mut since = None;
    loop {
        let height = scene.sealed().map_or(0, |version| version.height());
        let after = *since.get_or_insert(height);
        let pair = |_| {
            let steps = Request::Steps { after, wait: false };
            [steps, Request::Part { height, table: Table::Zone, prefix: Prefix::ALL }]
        };
        match scene.ask(site, (1..32).flat_map(pair).collect()).await {
            Some(_) => scene.did("drained a transfer port"),
            None => since = None,
        }
        scene.sleep(TICK).await;
    }
}
