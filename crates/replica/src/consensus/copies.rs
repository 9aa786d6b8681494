//! Recognizes the certificates that an engine already has, without decoding them.
//!
//! Every peer sends two for each block, and nearly all come after the votes that they are made of.

use commonware_codec::ReadExt as _;
use commonware_consensus::types::Round;
use commonware_runtime::IoBuf;
use commonware_utils::sync::Mutex;
use septet_ledger::Terms;
use std::collections::BTreeSet;

const REMEMBERED: usize = 4 * Terms::STABLE.window as usize;

/// The byte with which Simplex begins a certificate. Its round follows.
#[derive(Clone, Copy)]
pub enum Kind {
    Notarization = 0,
    Finalization = 2,
}

/// The latest that one engine has reported.
#[derive(Default)]
pub struct Copies(Mutex<BTreeSet<(Round, u8)>>);

impl Copies {
    pub fn note(&self, round: Round, kind: Kind) {
        let mut known = self.0.lock();
        known.insert((round, kind as u8));
        if known.len() > REMEMBERED {
            known.pop_first();
        }
    }

    /// The view of `certificate`, if the engine has one of its kind for that view.
    pub fn view_of(&self, mut certificate: IoBuf) -> Option<u64> {
        let (kind, round) = (u8::read(&mut certificate).ok()?, Round::read(&mut certificate).ok()?);
        self.0.lock().contains(&(round, kind)).then(|| round.view().get())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::votes::Scheme;
    use commonware_codec::Encode as _;
    use commonware_consensus::{
        simplex::types::{Certificate, Finalization, Finalize, Notarization, Notarize, Proposal},
        types::{Epoch, View},
    };
    use commonware_cryptography::{Signer as _, ed25519::PrivateKey, sha256::Digest};
    use commonware_parallel::Sequential;
    use commonware_utils::iter::NonEmpty;

    #[test]
    fn only_a_certificate_of_the_same_kind_and_round_is_a_copy() {
        let mut roster = (*septet_ledger::testing::Log::new(2, 0).affairs().roster).clone();
        let key = |site| PrivateKey::from_seed(u64::from(site));
        for card in &mut roster.sites {
            card.member.voting_key = key(card.id).public_key()[..].try_into().unwrap();
        }
        let schemes = [1, 2, 3, 4, 5]
            .map(|site| Scheme::signer(&[0; 32], &roster, site, key(site).into()).unwrap());
        let round = |view| Round::new(Epoch::new(3), View::new(view));
        let proposal = Proposal::new(round(300), View::new(299), Digest([7; 32]));
        let first = schemes.each_ref().map(|it| Notarize::sign(it, proposal.clone()).unwrap());
        let second = schemes.each_ref().map(|it| Finalize::sign(it, proposal.clone()).unwrap());
        let (first, second) = (NonEmpty::try_new(first.iter()), NonEmpty::try_new(second.iter()));
        let notarization = Notarization::from_notarizes(&schemes[0], first.unwrap(), &Sequential);
        let finalization = Finalization::from_finalizes(&schemes[0], second.unwrap(), &Sequential);
        let both = [
            Certificate::Notarization(notarization.unwrap()),
            Certificate::Finalization(finalization.unwrap()),
        ];
        let views_after = |view, kind| {
            let copies = Copies::default();
            copies.note(round(view), kind);
            both.each_ref().map(|it| copies.view_of(it.encode().into()))
        };
        assert_eq!(views_after(300, Kind::Notarization), [Some(300), None]);
        assert_eq!(views_after(300, Kind::Finalization), [None, Some(300)]);
        assert_eq!(views_after(299, Kind::Finalization), [None, None]);
    }
}
