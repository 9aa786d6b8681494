//! A replica's signed word on what became of an update. `docs/receipts.md` gives the formats.

use crate::{Site, purpose::Purpose};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes, BytesMut};
use domain::base::iana::{ExtendedErrorCode, Rcode};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use septet_zone::{Name, Seal, ZoneKey, answer::Query, proof::roster_digest, trie::Hash};

/// The EDNS option that asks for an [`Acknowledgment`], and that carries one in the reply. From
/// the range for local use (RFC 6891 section 9).
pub const OPTION: u16 = 65_302;

/// An empty option beside an enclosed update that [may be made twice](super::Request::may_be_made_twice).
/// It asks for the reply at once, with the site's word on whether it [must wait](Remarks::must_wait).
pub const WAITS_ITSELF_OPTION: u16 = 65_303;

/// So that a reply fits into 1232 bytes. Three of them may be [`Remarks`].
const MAX_PATH_HASHES: usize = 10;

static UPDATE: Purpose = Purpose::new("septet 1 acknowledged update");
static LEAF: Purpose = Purpose::new("septet 1 finding");
const PARENT_KEY: &[u8; 32] = b"septet 1 two trees of findings..";

/// The room that is left in a registrar's quota and at its brake, rounded down so far that sites agree on it.
///
/// It is signed as the first one or two entries of a finding's path, which are labelled and are no hashes.
/// So one signature covers it, and whoever only checks a receipt need not know of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// The quota has room for 2 to this power.
    power: u8,
    /// How many binary digits the number of deletions has that the brake still admits.
    brake_bits: u8,
}

impl Room {
    /// No hash begins like this.
    const LABEL: &[u8; 31] = b"septet 1 room left in the quota";
    /// Less counts as none. More is not told, and is over what a registrar's share lets wait.
    const POWERS: (u32, u32) = (15, 27);
    const BRAKE_LABEL: &[u8; 31] = b"septet 1 room left at the brake";
    /// From 8,192 deletions on, the brake is not mentioned.
    const FAR_BRAKE_BITS: u8 = 14;

    /// For so many bytes.
    pub fn of(left_bytes: i64) -> Self {
        let power = left_bytes.checked_ilog2().filter(|it| *it >= Self::POWERS.0);
        let power = power.map_or(0, |it| it.min(Self::POWERS.1) as u8);
        Self { power, brake_bits: Self::FAR_BRAKE_BITS }
    }

    /// The same, with a brake that admits so many more deletions.
    pub fn with_deletions(self, left: i64) -> Self {
        let bits = left.checked_ilog2().map_or(0, |it| it as u8 + 1);
        Self { brake_bits: bits.min(Self::FAR_BRAKE_BITS), ..self }
    }

    /// At least so many are left.
    pub fn deletions(self) -> i64 {
        (1 << self.brake_bits.min(Self::FAR_BRAKE_BITS)) / 2
    }

    /// At least so many are left.
    pub fn bytes(self) -> i64 {
        if self.power == 0 { 0 } else { 1 << u32::from(self.power).min(Self::POWERS.1) }
    }

    /// The first entry of the path.
    fn sibling(self) -> Hash {
        labelled(Self::LABEL, self.power)
    }

    /// The second entry of the path, unless the brake is far.
    fn brake_sibling(self) -> Option<Hash> {
        let sibling = labelled(Self::BRAKE_LABEL, self.brake_bits);
        (self.brake_bits < Self::FAR_BRAKE_BITS).then_some(sibling)
    }
}

/// What a site signs besides a [`Finding`], as labelled entries at the start of its path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Remarks {
    /// It is told only under a lease.
    pub room: Option<Room>,
    /// Whether the update's sender may learn its outcome only a second after the update came (Rule 3.6).
    /// It is told only to a client that [waits itself](WAITS_ITSELF_OPTION).
    pub must_wait: Option<bool>,
    /// Whether a change that came within a second after the outcome was there before this request. It is
    /// told together with `must_wait`.
    pub is_overtaken: bool,
}

impl Remarks {
    const WAIT_LABEL: &[u8; 31] = b"septet 1 the sender has to wait";
    /// The bits of that entry's last byte.
    const WAITS: u8 = 1;
    const OVERTAKEN: u8 = 2;
    const MAX_ENTRIES: usize = 3;

    fn entries(self) -> [Option<Hash>; Self::MAX_ENTRIES] {
        let overtaken = u8::from(self.is_overtaken) * Self::OVERTAKEN;
        let bits = self.must_wait.map(|it| (u8::from(it) * Self::WAITS) | overtaken);
        let wait = bits.map(|bits| labelled(Self::WAIT_LABEL, bits));
        [self.room.map(Room::sibling), self.room.and_then(Room::brake_sibling), wait]
    }
}

fn labelled(label: &[u8; 31], byte: u8) -> Hash {
    std::array::from_fn(|k| *label.get(k).unwrap_or(&byte))
}

/// What a replica says of an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Finding {
    /// The zone's public key, which names the cluster.
    pub zone_key: ZoneKey,
    /// The [`digest`] of the update.
    pub update: [u8; 32],
    /// The reply's code. SERVFAIL is never signed.
    pub rcode: u8,
    /// The code of the reply's Extended DNS Error, or 0 if it has none.
    pub extended_error: u16,
}

impl Finding {
    /// Whether it says what became of the update. "Expired" does not. No replica says that now, but
    /// earlier releases signed it even for updates that were saved, and signatures last.
    pub fn is_outcome(&self) -> bool {
        let expired = (Rcode::NOTAUTH.to_int(), ExtendedErrorCode::SIGNATURE_EXPIRED.to_int());
        (self.rcode, self.extended_error) != expired
    }

    /// The signature of `site` on this finding alone.
    pub fn sign(&self, site: Site, voting_key: &SigningKey) -> TreeSignature {
        Self::sign_all(&[(*self, Remarks::default())], site, voting_key)
            .pop()
            .expect("there is one for each")
    }

    /// The signature of `site` on each of `findings`, for one Ed25519 signature in all, or for one
    /// in each 512.
    pub fn sign_all(
        findings: &[(Self, Remarks)],
        site: Site,
        voting_key: &SigningKey,
    ) -> Vec<TreeSignature> {
        let mut signatures = Vec::with_capacity(findings.len());
        let entries = |(_, remarks): &(Self, Remarks)| remarks.entries();
        let is_used = |k: &usize| *k == 0 || findings.iter().any(|it| entries(it)[*k].is_some());
        let used = Vec::from_iter((0..Remarks::MAX_ENTRIES).filter(is_used));
        for findings in findings.chunks(1 << (MAX_PATH_HASHES - used.len())) {
            let encoded = Vec::from_iter(findings.iter().map(|(finding, _)| finding.encoded()));
            let leaves = LEAF.hash_each(encoded.iter().map(|it| &it[..]));
            let remarks = Vec::from_iter(findings.iter().map(entries));
            let with_entry = |nodes: Vec<Hash>, k: &usize| {
                parents(nodes.iter().copied().zip(remarks.iter().map(|it| it[*k])))
            };
            let mut levels = vec![used.iter().fold(leaves, with_entry)];
            while let Some(level) = levels.last().filter(|level| level.len() > 1) {
                levels.push(parents(level.chunks(2).map(|pair| (pair[0], pair.get(1).copied()))));
            }
            let root = levels[levels.len() - 1][0];
            let signature = voting_key.sign(&signed_bytes(site, root)).to_bytes();
            signatures.extend((0..findings.len()).map(|leaf| {
                let siblings = (0..).zip(&levels).map(|(up, level)| level.get((leaf >> up) ^ 1));
                let mut path = Vec::with_capacity(levels.len() + used.len());
                path.extend(remarks[leaf].iter().flatten().chain(siblings.flatten()));
                TreeSignature { signature, path }
            }));
        }
        signatures
    }

    /// Whether `signature` is that of `site`, whose key is `voting_key`.
    pub fn is_signed_by(
        &self,
        site: Site,
        voting_key: &VerifyingKey,
        signature: &TreeSignature,
    ) -> bool {
        let is_good = |message: [u8; 32]| {
            voting_key.verify_strict(&message, &Signature::from_bytes(&signature.signature)).is_ok()
        };
        self.signed_bytes(site, signature).is_some_and(is_good)
    }

    /// What the Ed25519 signature in `signature` must be of. It is the same for all findings of one
    /// tree. Gives nothing if the path is too long.
    pub fn signed_bytes(&self, site: Site, signature: &TreeSignature) -> Option<[u8; 32]> {
        let root = || signature.path.iter().copied().fold(LEAF.hash(&self.encoded()), parent);
        (signature.path.len() <= MAX_PATH_HASHES).then(|| signed_bytes(site, root()))
    }

    fn encoded(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(size_of::<Self>());
        self.serialize(&mut bytes).expect("a vector takes any input");
        bytes
    }
}

/// A site's signature on a Merkle tree of findings, and the way to its root from one of them.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct TreeSignature {
    /// Ed25519.
    pub signature: [u8; 64],
    /// The siblings, from the leaf up.
    pub path: Vec<Hash>,
}

impl TreeSignature {
    /// What the site says of the quota, if it held a lease when it was asked.
    pub fn room(&self) -> Option<Room> {
        let power = self.path.first()?.strip_prefix(Room::LABEL)?[0];
        let brake = self.path.get(1).and_then(|it| it.strip_prefix(Room::BRAKE_LABEL));
        Some(Room { power, brake_bits: brake.map_or(Room::FAR_BRAKE_BITS, |bits| bits[0]) })
    }

    /// See [`Remarks::must_wait`]. An earlier release never says.
    pub fn must_wait(&self) -> Option<bool> {
        Some(self.repeat_bits()? & Remarks::WAITS != 0)
    }

    /// See [`Remarks::is_overtaken`].
    pub fn is_overtaken(&self) -> bool {
        self.repeat_bits().is_some_and(|bits| bits & Remarks::OVERTAKEN != 0)
    }

    fn repeat_bits(&self) -> Option<u8> {
        let mut entries = self.path.iter().take(Remarks::MAX_ENTRIES);
        Some(entries.find_map(|it| it.strip_prefix(Remarks::WAIT_LABEL))?[0])
    }
}

/// The lesser child comes first, so a path need not say on which side each sibling is.
fn parent(a: Hash, b: Hash) -> Hash {
    let pair = [a.min(b), a.max(b)];
    blake3::keyed_hash(PARENT_KEY, pair.as_flattened()).into()
}

/// The [`parent`] of each node and its sibling. One without a sibling stands for itself.
fn parents(nodes: impl Iterator<Item = (Hash, Option<Hash>)> + Clone) -> Vec<Hash> {
    let pairs = Vec::from_iter(nodes.clone().filter_map(|(a, b)| Some([a.min(b?), a.max(b?)])));
    let messages = Vec::from_iter(pairs.iter().map(|pair| [pair.as_flattened(), &[]]));
    let mut hashes = septet_simd::hash::keyed_each(PARENT_KEY, &messages).into_iter();
    nodes.map(|(node, sibling)| sibling.and_then(|_| hashes.next()).unwrap_or(node)).collect()
}

fn signed_bytes(site: Site, root: Hash) -> [u8; 32] {
    crate::digest("septet 1 acknowledgment", &(site, root))
}

/// Stands for all of an update's bytes, its SIG(0) too: the refusal of a forged copy says nothing
/// of the real one.
pub fn digest(update: &[u8]) -> [u8; 32] {
    UPDATE.hash(update)
}

/// The [`digest`] of each update.
pub fn digests<'a>(updates: impl Iterator<Item = &'a Bytes>) -> Vec<[u8; 32]> {
    UPDATE.hash_each(updates.map(|update| &update[..]))
}

/// Takes the place of a [`digest`] where a site says, with NOERROR, that `height` covers all updates
/// that were saved before it saw `nonce`.
pub fn fence_digest(nonce: u64, height: u64) -> [u8; 32] {
    crate::digest("septet 1 fence", &(nonce, height))
}

/// The same where a site says that `seal` was the newest that it had stored when it saw `nonce`.
pub fn newest_digest(nonce: u64, seal: &Seal) -> [u8; 32] {
    crate::digest("septet 1 newest seal", &(nonce, seal))
}

/// An HTTP request and its reply. A site signs them if the request has a nonce.
#[derive(BorshSerialize)]
#[allow(missing_docs, reason = "they are HTTP's words")]
pub struct Exchange<'a> {
    pub nonce: u64,
    pub path: &'a str,
    pub request: &'a [u8],
    pub status: u16,
    pub reply: &'a [u8],
}

impl Exchange<'_> {
    /// The request's header with the nonce, in decimal.
    pub const NONCE: &'static str = "septet-nonce";
    /// The reply's header with the [`Acknowledgment`], in hexadecimal.
    pub const SIGNATURE: &'static str = "septet-signature";

    /// Takes the place of a [`digest`], with NOERROR.
    pub fn digest(&self) -> [u8; 32] {
        crate::digest("septet 1 http exchange", self)
    }
}

/// The data of [`OPTION`] in a reply.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgment {
    /// See [`Finding::sign_all`].
    pub signature: TreeSignature,
    /// The newest that the replica has. It has the signer's voting key.
    pub roster: SealedRoster,
}

impl Acknowledgment {
    /// The encoding of one for each of `signatures`. They share one buffer.
    pub fn encode_each(
        signatures: &[TreeSignature],
        roster: &SealedRoster,
    ) -> impl Iterator<Item = Bytes> {
        let roster = borsh::to_vec(roster).expect("a vector takes any input");
        let bytes = |it: &TreeSignature| 64 + 4 + it.path.as_flattened().len() + roster.len();
        let mut all = BytesMut::with_capacity(signatures.iter().map(bytes).sum());
        signatures.iter().map(move |TreeSignature { signature, path }| {
            let length = (path.len() as u32).to_le_bytes();
            for part in [&signature[..], &length, path.as_flattened(), &roster] {
                all.put_slice(part);
            }
            all.split().freeze()
        })
    }
}

/// The voting keys in force, and the seal that says so.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SealedRoster {
    /// Holds the digest of the keys.
    pub seal: Seal,
    /// Of sites 1 to n.
    pub voting_keys: Vec<[u8; 32]>,
}

impl SealedRoster {
    /// Whether the zone key vouched for these keys. How long ago is the caller's to judge.
    pub fn verify(&self, origin: &Name, key: &ZoneKey) -> bool {
        self.seal.claim.roster == roster_digest(&self.voting_keys) && self.seal.verify(origin, key)
    }
}

/// The update for which `message` asks an acknowledgment: itself, or the one that it encloses.
/// That is a copy, so that keeping it does not keep all of the message.
pub fn asked_for(message: &Bytes) -> Option<Bytes> {
    let query = Query::parse(message)?;
    let (_, enclosed) = query.edns()?.options().find(|(code, _)| *code == OPTION)?;
    Some(if enclosed.is_empty() { message.clone() } else { Bytes::copy_from_slice(enclosed) })
}

/// Whether `message` has the [`WAITS_ITSELF_OPTION`].
pub fn waits_itself(message: &[u8]) -> bool {
    let Some(query) = Query::parse(message) else { return false };
    query.edns().is_some_and(|it| it.options().any(|(code, _)| code == WAITS_ITSELF_OPTION))
}

/// A message that asks for the acknowledgment of `update`, which was signed without [`OPTION`]
/// and so cannot be given one. `update` is within the size limit.
pub fn enclose(update: &[u8], message_id: u16) -> Vec<u8> {
    with_options(message_id, &[(OPTION, update)])
}

/// The same, with the [`WAITS_ITSELF_OPTION`].
pub fn enclose_and_wait(update: &[u8], message_id: u16) -> Vec<u8> {
    with_options(message_id, &[(OPTION, update), (WAITS_ITSELF_OPTION, &[])])
}

fn with_options(message_id: u16, options: &[(u16, &[u8])]) -> Vec<u8> {
    const UPDATE_WITH_ONE_ADDITIONAL: [u8; 10] = [0x28, 0, 0, 0, 0, 0, 0, 0, 0, 1];
    const OPT_FOR_1232_BYTES: [u8; 9] = [0, 0, 41, 0x04, 0xd0, 0, 0, 0, 0];
    let mut message = message_id.to_be_bytes().to_vec();
    message.put_slice(&UPDATE_WITH_ONE_ADDITIONAL);
    message.put_slice(&OPT_FOR_1232_BYTES);
    message.put_u16(options.iter().map(|(_, data)| 4 + data.len()).sum::<usize>() as u16);
    for (code, data) in options {
        message.put_u16(*code);
        message.put_u16(data.len() as u16);
        message.put_slice(data);
    }
    message
}
