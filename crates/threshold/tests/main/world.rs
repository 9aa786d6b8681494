//! A whole group in one thread: its key periods, and its batches.

use std::sync::Arc;

use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
use ed25519_dalek::{Signature, VerifyingKey};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use septet_threshold::{
    Batch, Committed, Dealing, Group, OneTimeSecret, Packet, Resharing, Round, Share, Sharing,
    Summands,
};

pub type Row = Vec<[u8; 32]>;

pub fn rng(seed: u64) -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(seed)
}

pub fn random_scalar(rng: &mut ChaCha20Rng) -> Scalar {
    let mut wide = [0; 64];
    rng.fill_bytes(&mut wide);
    Scalar::from_bytes_mod_order_wide(&wide)
}

pub fn point(bytes: &[u8; 32]) -> EdwardsPoint {
    CompressedEdwardsY(*bytes).decompress().unwrap()
}

pub fn scalar(bytes: &[u8]) -> Scalar {
    Scalar::from_canonical_bytes(bytes.try_into().unwrap()).unwrap()
}

pub fn messages(count: usize) -> Vec<Vec<u8>> {
    (0..count).map(|index| format!("RRset {index}").into_bytes()).collect()
}

/// Every set of `size` of the sites `1..=n`, in the order of their bit masks.
pub fn subsets(n: u8, size: u8) -> Vec<Vec<u8>> {
    let masks = (0..1u16 << n).filter(|mask| mask.count_ones() == size.into());
    masks.map(|mask| (1..=n).filter(|site| mask >> (site - 1) & 1 == 1).collect()).collect()
}

/// A resharing that is open, with every site's one-time secret.
pub struct Opened {
    pub resharing: Resharing,
    secrets: Vec<OneTimeSecret>,
}

impl Opened {
    pub fn new(n: u8, previous: Option<&Sharing>, rng: &mut ChaCha20Rng) -> Self {
        let secrets: Vec<_> = (0..n).map(|_| OneTimeSecret::generate(rng)).collect();
        let resharing = Resharing {
            cluster: [7; 32],
            number: previous.map_or(1, |sharing| sharing.number() + 1),
            recipients: secrets.iter().map(OneTimeSecret::public).collect(),
            previous: previous.cloned(),
        };
        Self { resharing, secrets }
    }

    pub fn secret(&self, site: u8) -> &OneTimeSecret {
        &self.secrets[usize::from(site) - 1]
    }

    pub fn finish(self, dealings: Vec<(u8, Dealing)>) -> Period {
        let sharing = self.resharing.combine(&dealings).unwrap();
        let group = sharing.group();
        let receive = |site| self.resharing.receive(&dealings, site, self.secret(site)).unwrap();
        let disks: Vec<_> = group.sites().map(|site| receive(site).to_bytes().to_vec()).collect();
        let load = |(site, disk): (u8, &Vec<u8>)| {
            Arc::new(Share::load(&sharing, site, &Summands::from_bytes(disk).unwrap()).unwrap())
        };
        let shares = group.sites().zip(&disks).map(load).collect();
        Period { opened: self, dealings, group, sharing, disks, shares }
    }
}

/// One key period.
pub struct Period {
    pub opened: Opened,
    pub dealings: Vec<(u8, Dealing)>,
    pub group: Group,
    pub sharing: Sharing,
    disks: Vec<Vec<u8>>,
    shares: Vec<Arc<Share>>,
}

impl Period {
    /// A new key, dealt by the last f+1 sites.
    pub fn generate(n: u8, rng: &mut ChaCha20Rng) -> Self {
        let opened = Opened::new(n, None, rng);
        let deal = |dealer| (dealer, opened.resharing.deal(dealer, None, rng).unwrap());
        let dealings = (n - n / 3..=n).map(deal).collect();
        opened.finish(dealings)
    }

    pub fn refresh(&self, dealers: &[u8], rng: &mut ChaCha20Rng) -> Self {
        let opened = Opened::new(self.group.n(), Some(&self.sharing), rng);
        let deal = |&dealer: &u8| {
            (dealer, opened.resharing.deal(dealer, Some(self.share(dealer)), rng).unwrap())
        };
        let dealings = dealers.iter().map(deal).collect();
        opened.finish(dealings)
    }

    pub fn share(&self, site: u8) -> &Arc<Share> {
        &self.shares[usize::from(site) - 1]
    }

    /// What a site has stored.
    pub fn disk(&self, site: u8) -> &[u8] {
        &self.disks[usize::from(site) - 1]
    }

    pub fn start(&self, site: u8, messages: &[Vec<u8>]) -> Batch {
        Batch::start(self.share(site).clone(), messages.to_vec(), &mut rng(site.into()))
    }

    pub fn committed(&self, site: u8, messages: &[Vec<u8>]) -> Batch {
        let mut batch = self.start(site, messages);
        batch.commit(Committed::by_finalized_block());
        batch
    }

    /// Signs with every site honest.
    pub fn sign(&self, messages: &[Vec<u8>]) -> Transcript<'_> {
        let sites = || self.group.sites();
        let mut batches: Vec<_> = sites().map(|site| self.committed(site, messages)).collect();
        for round in [0, 1] {
            for (from, to) in sites().flat_map(|from| sites().map(move |to| (from, to))) {
                if let Some(packet) = batches[usize::from(from) - 1].packets_for(to).get(round) {
                    batches[usize::from(to) - 1].receive(from, packet.clone());
                }
            }
        }
        let signatures = batches[0].signatures().expect("honest sites finish").to_vec();
        assert_eq!(signatures.len(), messages.len());
        assert!(messages.iter().zip(&signatures).all(|(m, s)| self.verifies(m, s)));
        for batch in &batches {
            assert_eq!((batch.signatures(), batch.liars()), (Some(&signatures[..]), vec![]));
        }
        Transcript { period: self, messages: messages.to_vec(), batches, signatures }
    }

    pub fn verifies(&self, message: &[u8], signature: &[u8; 64]) -> bool {
        let key = VerifyingKey::from_bytes(&self.sharing.public_key()).unwrap();
        key.verify_strict(message, &Signature::from_bytes(signature)).is_ok()
    }

    pub fn is_key(&self, candidate: Scalar) -> bool {
        EdwardsPoint::mul_base(&candidate).compress().0 == self.sharing.public_key()
    }
}

/// All that honest sites say about one batch. Tests replay it, with lies, to a fresh victim.
pub struct Transcript<'a> {
    pub period: &'a Period,
    pub messages: Vec<Vec<u8>>,
    batches: Vec<Batch>,
    pub signatures: Vec<[u8; 64]>,
}

impl Transcript<'_> {
    pub fn packet(&self, round: Round, from: u8, to: u8) -> Packet {
        self.batches[usize::from(from) - 1].packets_for(to).swap_remove(round as usize - 1)
    }

    pub fn row(&self, round: Round, from: u8) -> Row {
        self.packet(round, from, if from == 1 { 2 } else { 1 }).row().to_vec()
    }

    /// An authentic packet with any row.
    pub fn lie(&self, round: Round, from: u8, to: u8, row: Row) -> Packet {
        Packet::new(self.period.share(from), &self.messages, round, row, to).unwrap()
    }

    pub fn victim(&self, site: u8) -> Batch {
        self.period.committed(site, &self.messages)
    }

    /// Delivers the honest packets of these sites to the batch of site `to`.
    pub fn deliver(&self, round: Round, senders: &[u8], to: u8, batch: &mut Batch) {
        for &from in senders.iter().filter(|from| **from != to) {
            batch.receive(from, self.packet(round, from, to));
        }
    }
}
