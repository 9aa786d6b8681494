//! What a site tells `show`, `undo`, `log`, `sync` and `follow`: names, and the chain of changes.

use std::sync::LazyLock;

use bytes::Bytes;
use septet_ledger::chain::{Chain, Dated, NO_ARCHIVE, Part};
use septet_ledger::history::{LastChanges, LastChangesProof, Since};
use septet_ledger::{Level, Version, names_proof, testing::Log};
use septet_zone::{Claim, Name, Validity};

use crate::{decode, encode, name, origin, update};

/// A log in which updates have made, changed and deleted names.
pub static LOG: LazyLock<Log> = LazyLock::new(|| {
    let mut log = Log::serving_at(Level::NEWEST, 1, 4);
    for message in update::messages() {
        let now_s = (log.progress().time_ms / 1000) as u32;
        let validity = Validity { inception: now_s, expiration: now_s + 60 };
        log.append(|block| block.updates.push(update::signed(&message, validity)));
    }
    log
});

fn newest() -> &'static Version {
    &LOG.versions.last().unwrap().0
}

fn sealed(claim: &Claim) -> &'static Version {
    let mut versions = LOG.versions.iter().map(|it| &it.0);
    versions.find(|it| it.seal().claim == *claim).expect("a forged seal")
}

fn asked() -> [Name; 3] {
    ["ns.d2.quill.", "free.quill.", "pen.co.quill."].map(name)
}

fn proof_of(version: &Version, names: &[Name]) -> Vec<u8> {
    let mut proof = Vec::new();
    names_proof::write(version, &origin(), names, &mut proof).unwrap();
    proof
}

/// As a request to `/names`, it gets a proof that verifies. As a reply, it shows only the truth.
pub fn names(input: &[u8]) -> bool {
    let read =
        |proof: &[u8], names: &[Name]| names_proof::read(proof, &origin(), &newest().key(), names);
    let request = names_proof::parse_request(input).inspect(|names| {
        assert_eq!(names_proof::request(names), input);
        assert_eq!(read(&proof_of(newest(), names), names).unwrap().names.len(), names.len());
    });
    let reply = read(input, &asked()).inspect(|proven| {
        let truth = read(&proof_of(sealed(&proven.claim), &asked()), &asked()).unwrap();
        assert_eq!(proven.names, truth.names);
        assert_eq!(proven.registrars.named("r1"), truth.registrars.named("r1"));
    });
    request.is_some() || reply.is_some()
}

pub fn names_seeds() -> Vec<Vec<u8>> {
    let odd = [".", "quill.", "_seal.quill.", "D1.QUILL.", "example."].map(name);
    let proofs = LOG.versions.iter().rev().take(3).map(|it| proof_of(&it.0, &asked()));
    proofs.chain([names_proof::request(&asked()), names_proof::request(&odd)]).collect()
}

fn open_changes(chain: &Chain) -> Vec<Dated> {
    chain.changes(chain.open_volume(), None, NO_ARCHIVE).expect("a proof has the open volume")
}

/// As the proof of the chain's end or as a part from an archive, it verifies only if it is true.
pub fn changes(input: &[u8]) -> bool {
    let verify = |proof: LastChangesProof| proof.verify(&origin(), &newest().key());
    let told = |it: &LastChanges| {
        let verdicts = asked().map(|name| it.has_changed(&name, Since::default()));
        (open_changes(&it.chain), it.stamp().changes, it.has_earlier_life, verdicts)
    };
    let proven = decode(input).and_then(verify).inspect(|proven| {
        let truth = verify(LastChangesProof::of(sealed(&proven.claim))).unwrap();
        assert_eq!(told(proven), told(&truth));
    });
    // The books of the genesis have no link, so the reader must turn to the archive.
    let (chain, without_links) =
        (Chain::of(&newest().state().books), Chain::of(&LOG.genesis.books));
    let archive = |_: &_, _| Some(Bytes::copy_from_slice(input));
    let archived = without_links.changes(chain.open_volume(), None, &archive);
    assert!(archived.as_ref().is_none_or(|it| *it == open_changes(&chain)));
    proven.is_some() || archived.is_some()
}

pub fn changes_seeds() -> Vec<Vec<u8>> {
    let chain = Chain::of(&newest().state().books);
    assert!(open_changes(&chain).len() > 1, "the log's updates have changed no names");
    let links = chain.part(chain.open_volume(), Part::Links, NO_ARCHIVE).unwrap();
    let proofs = LOG.versions.iter().rev().take(4).map(|it| encode(&LastChangesProof::of(&it.0)));
    proofs.chain([links.into()]).collect()
}
