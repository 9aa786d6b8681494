//! Encodings stay as they are, damaged ones panic nobody, and secrets keep to themselves.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::RngExt;
use rand_chacha::ChaCha20Rng;
use septet_threshold::Round::{Nonces, Shares};
use septet_threshold::{Batch, Group, OneTimeSecret, Resharing, Share, Sharing, Summands, frost};

use crate::world::{Period, messages, rng};

fn pin(value: &impl BorshSerialize) -> String {
    let bytes = borsh::to_vec(value).unwrap();
    format!("{} {}", bytes.len(), hex::encode(&blake3::hash(&bytes).as_bytes()[..8]))
}

/// Replicas repeat each other's encryptions, so even a new release of `hpke` must not move these.
#[test]
fn encodings_and_derivations_are_pinned() {
    let period = Period::generate(7, &mut rng(1)).refresh(&[1, 4, 6], &mut rng(2));
    let honest = period.sign(&messages(2));
    let pins = [
        pin(&period.opened.resharing),
        pin(&period.dealings[0].1),
        pin(&period.dealings[0].1.digest()),
        pin(&period.sharing),
        pin(&period.disk(3)),
        pin(&honest.packet(Nonces, 1, 2)),
        pin(&honest.packet(Shares, 1, 2)),
        pin(&honest.signatures),
    ];
    let expected = [
        "801 708f061b50cb84a9",
        "9192 b41621b74bb4860a",
        "32 af72aad51ecb80bc",
        "532 fbeb83c57dac5a65",
        "1445 566e226b459c9ad2",
        "101 b88a400be7dc3dca",
        "101 2c9808f22355b40a",
        "132 fdcdb9e533115cdd",
    ];
    assert_eq!(pins, expected);
}

/// The value with a few bytes changed, if that still decodes. Lengths sit near the front.
fn damaged<T: BorshSerialize + BorshDeserialize>(value: &T, rng: &mut ChaCha20Rng) -> Option<T> {
    let mut bytes = borsh::to_vec(value).unwrap();
    let reach = if rng.random() { bytes.len() } else { bytes.len().min(100) };
    bytes[rng.random_range(0..reach)] ^= rng.random_range(1..=255u8);
    T::deserialize(&mut &bytes[..]).ok()
}

#[test]
fn damaged_input_is_refused_without_a_panic() {
    let rng = &mut rng(1);
    let period = Period::generate(4, rng).refresh(&[1, 2], rng);
    let (resharing, (dealer, dealing)) = (&period.opened.resharing, &period.dealings[0]);
    let summands = Summands::from_bytes(period.disk(1)).unwrap();
    let honest = period.sign(&messages(3));
    let mut batch = honest.victim(1);
    for _ in 0..500 {
        if let Some(dealing) = damaged(dealing, rng) {
            let acks = |site: &u8| {
                resharing.check(*dealer, &dealing, *site, period.opened.secret(*site)).is_ok()
            };
            assert!((1..=4).filter(acks).count() <= 1);
        }
        if let Some(resharing) = damaged::<Resharing>(resharing, rng) {
            assert!(resharing.combine(&period.dealings).is_err());
        }
        if let Some(sharing) = damaged::<Sharing>(&period.sharing, rng)
            && let Ok(share) = Share::load(&sharing, 1, &summands)
        {
            let confused = Batch::start(share.into(), honest.messages.clone(), rng);
            batch.receive(2, confused.packets_for(2).remove(0));
        }
        if let Some(packet) = damaged(&honest.packet(Nonces, 2, 1), rng) {
            batch.receive(2, packet);
        }
    }
    honest.deliver(Nonces, &[2, 3], 1, &mut batch);
    assert_eq!((batch.rounds_ready(), batch.liars()), (2, vec![]));
    for bytes in [&[][..], &[2], &[1, 0], &[[1].as_slice(), &[0xff; 32]].concat()] {
        assert!(Summands::from_bytes(bytes).is_err());
    }
}

#[test]
fn groups_have_3f_plus_1_sites() {
    let sizes = |group: Group| [group.n(), group.faults(), group.threshold(), group.quorum()];
    let groups: Vec<_> = (0..=255).filter_map(Group::new).map(sizes).collect();
    assert_eq!(groups, [[4, 1, 2, 3], [7, 2, 3, 5], [10, 3, 4, 7]]);
}

/// For a type that is `Clone` both impls apply, and the call does not compile.
trait NotClone<Which> {
    fn debug(&self) -> String;
}

impl<T: std::fmt::Debug + Send + Sync> NotClone<()> for T {
    fn debug(&self) -> String {
        format!("{self:?}")
    }
}

impl<T: Clone> NotClone<u8> for T {
    fn debug(&self) -> String {
        String::new()
    }
}

#[test]
fn secrets_print_redacted_and_cannot_be_cloned() {
    let period = Period::generate(4, &mut rng(1));
    let summands = Summands::from_bytes(period.disk(2)).unwrap();
    let (nonces, _) = frost::commit(period.share(2), &mut rng(2)).unwrap();
    assert_eq!(Share::debug(period.share(2)), "Share(site 2, sharing 1, <redacted>)");
    assert_eq!(Summands::debug(&summands), "Summands(<redacted>)");
    assert_eq!(OneTimeSecret::debug(period.opened.secret(2)), "OneTimeSecret(<redacted>)");
    assert_eq!(frost::Nonces::debug(&nonces), "Nonces(<redacted>)");
    let batch = Batch::debug(&period.start(2, &messages(1)));
    assert_eq!(batch, "Batch { rounds_ready: 1, finished: false, liars: [], .. }");
}
