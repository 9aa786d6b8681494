//! `rescue renew`: f + 1 survivors sign the estate anew with FROST, in lockstep, batch by batch.
//!
//! Rule: a nonce is used once. Nonces exist only in memory, for the two rounds of one batch, so
//! no crash or restored disk can bring one back. What is kept is each batch's finished signatures.

use super::{
    mesh::Mesh,
    survivor::{Purpose, Step, Survivor},
};
use crate::{
    operator::Terms,
    process::{note, now_s, say},
    progress::Progress,
    text::date,
};
use anyhow::{Context, Result, bail, ensure};
use rand::{rand_core::UnwrapErr, rngs::SysRng};
use rayon::prelude::*;
use septet_ledger::{
    MAX_CLOCK_SKEW_MS, Site,
    keys::{CLUSTER_KEY, KeyNumber, Shares},
    operators::Action,
    rescue::{Estate, Resigning},
};
use septet_threshold::{Share, any::ByCurve, frost};
use septet_warden::files;
use septet_zone::ZoneKey;
use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Instant,
};

type Signature = [u8; 64];

pub fn propose(survivor: &Survivor, signers: Vec<Site>, terms: &Terms) -> Result<()> {
    let (estate, step) = (survivor.estate()?, survivor.next_step()?);
    addresses(&estate, &signers)?;
    let action = Action::Renew { estate: estate.id(), step, signed_at_s: now_s(), signers };
    terms.propose(&survivor.cluster, action)
}

fn addresses(estate: &Estate, signers: &[Site]) -> Result<BTreeMap<Site, SocketAddr>> {
    ensure!(
        estate.can_be_renewed(),
        "a key of algorithm 13 signs this zone, and fewer than {} sites cannot use it. Found a new \
         cluster before the signatures expire: see docs/runbooks/refound.md",
        estate.cluster().quorum()
    );
    let cards = signers.iter().filter_map(|site| estate.state().affairs.roster.card(*site));
    let found: BTreeMap<_, _> = cards.map(|card| (card.id, card.link_address(0))).collect();
    let needed = estate.cluster().faults() + 1;
    ensure!(
        [found.len(), signers.len()] == [needed; 2],
        "it takes exactly {needed} different sites"
    );
    Ok(found)
}

pub fn run(survivor: &Survivor, file: &Path) -> Result<()> {
    let estate = survivor.estate()?;
    let proposal = survivor.approved(file, &estate)?;
    let Action::Renew { step, signed_at_s, signers, .. } = &proposal.action else {
        bail!("{} orders no renewal", file.display())
    };
    // Signatures from the future would outlive the lifetime that the cluster has promised.
    ensure!(*signed_at_s <= now_s() + MAX_CLOCK_SKEW_MS / 1000, "its time is ahead of this clock");
    let me = survivor.config.id;
    let signers = addresses(&estate, signers)?;
    let port = signers.get(&me).context("this site is not among its signers")?.port();
    let (shares, folder) = (survivor.shares(&estate)?, survivor.path("signatures"));
    files::create_private_dir(&folder)?;
    let _lock = files::Lock::take(&folder, "a renewal is already running here")?;
    let renewal =
        Step { number: *step, proposal: &proposal, estate: &estate, purpose: Purpose::Renewal };
    survivor.check_step(&renewal)?;

    note("waiting for the other signers");
    let mesh = Mesh::join(me, (survivor.config.peer_listen, port).into(), &signers, proposal.id())?;
    // Rule: a site is bound to its estate only once all signers are known to hold it. Otherwise
    // survivors could be bound to different ones, so that no f + 1 could ever sign.
    survivor.take_step(&renewal)?;
    let mut signer = Signer { mesh, shares, folder, batches: 0, made: 0, kept: 0 };
    let (started, mut progress) = (Instant::now(), Progress::new());
    let mut resigning = Resigning::new(&estate, *step, *signed_at_s);
    while resigning.advance(|key, messages| signer.batch(key, messages))? {
        progress.show("signing", Some(resigning.fraction()));
    }
    let unsealed = resigning.finish();
    let signature = signer.batch(CLUSTER_KEY, &[unsealed.message(&survivor.cluster)])?[0];
    let (version, _) = unsealed.seal(signature);
    let elapsed = started.elapsed();
    survivor.set_version(&version)?;
    drop(progress);

    let (Signer { made, kept, .. }, claim) = (signer, version.seal().claim);
    say(format_args!(
        "made {made} signatures in {elapsed:.1?}, and kept {kept} from an earlier run"
    ));
    say(format_args!(
        "serial {} is valid until {}",
        claim.serial,
        date(claim.validity.expiration.into())
    ));
    Ok(())
}

struct Signer {
    mesh: Mesh,
    shares: Shares,
    /// Has a file for each batch. Those of another renewal fail their check, and are replaced.
    folder: PathBuf,
    batches: u64,
    made: usize,
    kept: usize,
}

impl Signer {
    /// FROST's signatures are random and the seal covers them, so all signers must keep the same.
    fn batch(&mut self, key: KeyNumber, messages: &[Vec<u8>]) -> Result<Vec<Signature>> {
        let Some(ByCurve::Ed25519(share)) = self.shares.of(key).map(|share| &**share) else {
            bail!("this site has no Ed25519 share of key {key}")
        };
        self.batches += 1;
        let file = self.folder.join(self.batches.to_string());
        let stored = Self::stored(share, &file, messages);
        let digest = stored.as_ref().map(|it| *blake3::hash(it.as_flattened()).as_bytes());
        let is_shared = self.mesh.exchange(digest)?.iter().all(|(_, theirs)| *theirs == digest);
        if let Some(signatures) = stored.filter(|_| is_shared) {
            self.kept += signatures.len();
            return Ok(signatures);
        }
        let signatures = self.sign(share, messages)?;
        files::write(&file, signatures.as_flattened())?;
        self.made += signatures.len();
        Ok(signatures)
    }

    fn stored(share: &Share, file: &Path, messages: &[Vec<u8>]) -> Option<Vec<Signature>> {
        let signatures = fs::read(file).ok()?.as_chunks().0.to_vec();
        let key = ZoneKey(share.sharing().public_key());
        let verifies = |(message, signature): (&Vec<u8>, _)| key.verify(message, signature);
        let is_whole = signatures.len() == messages.len();
        (is_whole && messages.par_iter().zip(&signatures).all(verifies)).then_some(signatures)
    }

    fn sign(&self, share: &Share, messages: &[Vec<u8>]) -> Result<Vec<Signature>> {
        let drawn = messages.par_iter().map(|_| frost::commit(share, &mut UnwrapErr(SysRng)));
        let (nonces, commitments): (Vec<_>, Vec<_>) = drawn.collect::<Result<_, _>>()?;
        let commitments = self.round(commitments)?;

        let inputs = (nonces, messages, &commitments).into_par_iter();
        let responses =
            inputs.map(|(nonces, message, all)| frost::sign(share, nonces, message, all));
        let responses = self.round(responses.collect::<Result<_, _>>()?)?;

        let inputs = (messages, &commitments, &responses).into_par_iter();
        let signatures = inputs.map(|(m, c, r)| frost::aggregate(share.sharing(), m, c, r));
        Ok(signatures.collect::<Result<_, _>>()?)
    }

    /// Exchanges one value for each message, and gives all signers' values by message.
    fn round<T>(&self, own: Vec<T>) -> Result<Vec<Vec<(Site, T)>>>
    where
        T: borsh::BorshSerialize + borsh::BorshDeserialize + Copy,
    {
        let count = own.len();
        let said = self.mesh.exchange(own)?;
        if let Some((site, _)) = said.iter().find(|(_, values)| values.len() != count) {
            bail!("site {site} signs something else");
        }
        Ok((0..count).map(|k| said.iter().map(|(site, all)| (*site, all[k])).collect()).collect())
    }
}
