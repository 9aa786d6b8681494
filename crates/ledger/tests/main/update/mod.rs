//! Updates, from their bytes to their effect on a draft.

mod limits;
mod message;
mod ownership;
mod rfc2136;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use septet_client::{DEFAULT_LIFETIME, RegistrarKey, script};
use septet_ledger::update::{Refusal, Request, sign};
use septet_zone::{Draft, Name, Owner, Place, Record, Validity, testing::LocalSigner};
use std::time::SystemTime;

/// All its delegations belong to registrar 1.
const ZONE: &str = "\
$ORIGIN quill.
$TTL 3600
@ SOA a.nic hostmaster.nic 7 3600 600 86400 300
@ NS a.nic
@ NS b.hosted
@ NS c.unbuilt
a.nic A 192.0.2.53
www A 192.0.2.80
deep.under.www TXT hello
hosted NS ns.example.net.
b.hosted A 192.0.2.54
ink NS ns1.ink
ink NS ns.example.net.
ink DS 1 15 1 0101010101010101010101010101010101010101
ns1.ink A 192.0.2.1
pen.co NS ns.example.net.
";

const VALIDITY: Validity = Validity { inception: 1_000, expiration: 2_000 };

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn origin() -> Name {
    name("quill.")
}

fn secret() -> SigningKey {
    SigningKey::from_bytes(&[1; 32])
}

/// Signs a hand-made message.
fn signed(message: &[u8]) -> Vec<u8> {
    sign(message.to_vec(), &name("r1."), &secret(), VALIDITY)
}

/// A record's owner, type, class, TTL and RDATA.
type Raw<'a> = (&'a str, u16, u16, u32, &'a [u8]);

/// An unsigned update of `quill.`.
fn message(prerequisites: &[Raw], changes: &[Raw], additional: &[Raw]) -> Vec<u8> {
    let mut message = vec![0x12, 0x34, 0x28, 0, 0, 1];
    let sections = [prerequisites, changes, additional];
    message.extend(sections.iter().flat_map(|section| (section.len() as u16).to_be_bytes()));
    message.extend(b"\x05quill\0\0\x06\0\x01");
    for (owner, rtype, class, ttl, rdata) in sections.concat() {
        message.extend(name(owner).as_slice());
        message.extend([rtype.to_be_bytes(), class.to_be_bytes()].concat());
        message.extend(ttl.to_be_bytes());
        message.extend((rdata.len() as u16).to_be_bytes());
        message.extend(rdata);
    }
    message
}

struct Registry {
    draft: Draft,
    signer: LocalSigner,
    height: u64,
    /// The signatures that the last update cost.
    signatures: usize,
}

impl Registry {
    fn new() -> Self {
        Self::with("")
    }

    fn with(more_records: &str) -> Self {
        let signer = LocalSigner::new(VALIDITY);
        let zone = signer.sign_zone(&origin(), &format!("{ZONE}{more_records}"));
        Self { draft: Draft::new(origin(), zone), signer, height: 0, signatures: 0 }
    }

    /// Runs one update of registrar 1, written for nsupdate with `|` between its lines.
    fn run(&mut self, lines: &str) -> Result<(), Refusal> {
        self.run_as(1, lines)
    }

    fn run_as(&mut self, owner: u32, lines: &str) -> Result<(), Refusal> {
        let text = format!("ttl 3600\n{}\nsend", lines.replace('|', "\n"));
        let [update] = &script::parse(&text, &origin()).unwrap()[..] else { panic!("{text}") };
        let key = RegistrarKey::generate(name("r1."));
        let update = update.sign(&key, SystemTime::now(), DEFAULT_LIFETIME);
        self.apply(owner, update.bytes(), &key.public_key())
    }

    fn run_message(&mut self, message: &[u8]) -> Result<(), Refusal> {
        self.apply(1, &signed(message), secret().verifying_key().as_bytes())
    }

    /// Also checks, for every test, that a refused update changes nothing.
    fn apply(&mut self, owner: u32, bytes: &[u8], key: &[u8; 32]) -> Result<(), Refusal> {
        let update = Request::parse(Bytes::copy_from_slice(bytes), &origin())?.verify(key)?;
        let outcome = update.apply(Owner(owner), &mut self.draft);
        assert!(outcome.is_ok() || !self.draft.is_changed(), "{outcome:?} left a change behind");
        self.height += 1;
        let unsigned = self.draft.finish(self.height, &self.signer.key(), VALIDITY, true);
        self.signatures = unsigned.messages().len();
        outcome
    }

    /// Asserts that the delegation has just these records, with `|` between them.
    #[track_caller]
    fn expect(&self, cut: &str, records: &str) {
        let mut expected: Vec<Record> =
            records.split('|').map(|record| script::record(record).unwrap()).collect();
        expected.sort();
        match self.draft.find(&name(cut)) {
            Place::Delegation { cut: found, delegation } if found == name(cut) => {
                assert_eq!(delegation.records, expected)
            }
            other => panic!("{cut} is {other:?}"),
        }
    }

    fn is_absent(&self, text: &str) -> bool {
        self.draft.find(&name(text)) == Place::Absent
    }
}

/// `count` lines, with `#` replaced by their numbers.
fn numbered(count: usize, line: &str) -> String {
    (0..count).map(|n| line.replace('#', &n.to_string())).collect::<Vec<_>>().join("|")
}
