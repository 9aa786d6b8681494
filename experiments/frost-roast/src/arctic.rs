//! The product's signer. All sites get the same bytes, so nothing has to be agreed.

use std::collections::BTreeMap;
use std::sync::Arc;

use septet_threshold::{Batch, Committed, OneTimeSecret, Packet, Resharing, Round, Share};

use crate::net::{BatchId, SITES, Scheme, Setting, Site, Step};

pub struct Arctic<'a> {
    setting: Setting<'a>,
    shares: Vec<Arc<Share>>,
    batches: BTreeMap<(Site, BatchId), Batch>,
}

impl<'a> Arctic<'a> {
    pub fn new(setting: Setting<'a>) -> Self {
        let rng = &mut rand::rng();
        let secrets: Vec<_> = SITES.map(|_| OneTimeSecret::generate(rng)).collect();
        let recipients = secrets.iter().map(OneTimeSecret::public).collect();
        let resharing = Resharing { cluster: [0; 32], number: 1, recipients, previous: None };
        let dealings = [1, 2, 3].map(|site| (site, resharing.deal(site, None, rng).unwrap()));
        let sharing = resharing.combine(&dealings).unwrap();
        let load = |(site, secret)| {
            let summands = resharing.receive(&dealings, site, secret).unwrap();
            Arc::new(Share::load(&sharing, site, &summands).unwrap())
        };
        Self { setting, shares: SITES.zip(&secrets).map(load).collect(), batches: BTreeMap::new() }
    }

    /// In every other version a liar spoils its last nonce point, where that takes longest to find.
    /// It always sends false shares, and does so at once, so that they are tried first.
    fn lie(&self, step: &mut Step<Packet>, batch: &Batch) {
        let (share, messages) =
            (&self.shares[usize::from(step.site) - 1], self.setting.messages(step.batch));
        let mut row = batch.packets_for(1)[0].row().to_vec();
        if step.batch.version.is_multiple_of(2) {
            *row.last_mut().unwrap() = share.sharing().public_key();
        }
        let rows = [(Round::Nonces, row), (Round::Shares, vec![[1; 32]; messages.len()])];
        for (to, (round, row)) in SITES.flat_map(|to| rows.clone().map(|row| (to, row))) {
            // Made in advance, so that a lie is never late.
            let packet =
                step.in_advance(step.site, || Packet::new(share, &messages, round, row, to));
            packet.into_iter().for_each(|packet| step.send(to, packet));
        }
    }
}

fn send_newest(step: &mut Step<Packet>, batch: &Batch) {
    for to in SITES {
        batch.packets_for(to).pop().into_iter().for_each(|packet| step.send(to, packet));
    }
}

impl Scheme for Arctic<'_> {
    type Message = Packet;

    fn start(&mut self, step: &mut Step<Packet>) {
        let share = self.shares[usize::from(step.site) - 1].clone();
        let mut batch = Batch::start(share, self.setting.messages(step.batch), &mut rand::rng());
        if self.setting.liars.contains(&step.site) {
            self.lie(step, &batch);
            return step.done();
        }
        batch.commit(Committed::by_finalized_block());
        send_newest(step, &batch);
        self.batches.insert((step.site, step.batch), batch);
    }

    fn receive(&mut self, step: &mut Step<Packet>, from: Site, packet: Packet) {
        let Some(batch) = self.batches.get_mut(&(step.site, step.batch)) else { return };
        let rounds = batch.rounds_ready();
        batch.receive(from, packet);
        if batch.rounds_ready() > rounds {
            send_newest(step, batch);
        }
        if batch.signatures().is_some() {
            self.batches.remove(&(step.site, step.batch));
            step.done();
        }
    }
}
