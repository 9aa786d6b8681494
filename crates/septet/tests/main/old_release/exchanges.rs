//! What the old `septet update`, `export`, `status` and guard send, and the layouts that they can read.
//!
//! The layouts here are frozen, and use no type of the product. Each must fit both the reply that
//! an old site gave and the one that a new site gives to the same request. An old site's signatures
//! must also verify today, so what is signed has not changed either.
//!
//! The exceptions are the salted leaves of level 9, in proofs and exports, and the packed chunks of an
//! export. A client from before those must refuse them.

use super::{resume, take_ports, unpack, unpack_of};
use crate::harness::{Machine, wait_for};
use borsh::{BorshDeserialize, from_slice};
use ed25519_dalek::Signer;
use septet_client::{Cluster, RegistrarKey};
use septet_ledger::update::acknowledgment::{self, Acknowledgment, Finding, TreeSignature};
use serde_json::Value;
use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    time::{Duration, UNIX_EPOCH},
};

type Hash = [u8; 32];
/// Height, serial, date, roster, root, whether it is whole, validity and signature.
type FirstSeal = (u64, u32, u64, Hash, Hash, bool, [u32; 2], [u8; 64]);
/// Key, value and path.
type Proven = ([u8; 20], Vec<u8>, Vec<Hash>);
/// A signature, and the path to what it covers.
type Signed = ([u8; 64], Vec<Hash>);
type Spans = [Option<(u32, u32)>; 8];
type Account = (u32, (String, String, Hash), Spans, Vec<Hash>, bool);
type Pauses = (u64, Vec<(u64, u64)>);

/// From release 0.1.0 on, a seal has flags in place of that boolean, and may count pending versions.
struct LaterSeal;

impl BorshDeserialize for LaterSeal {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        type Claim = (u64, u32, u64, Hash, Hash, u8, [u32; 2]);
        match Claim::deserialize_reader(reader)?.5 {
            0 | 1 | 4 | 5 => {}
            2 | 6 => _ = <(u32, u64)>::deserialize_reader(reader)?,
            _ => return Err(std::io::ErrorKind::InvalidData.into()),
        }
        <[u8; 64]>::deserialize_reader(reader).map(|_signature| Self)
    }
}

const PROOF_OPTION: u16 = 65_207;
const ACKNOWLEDGMENT_OPTION: u16 = 65_302;
const OVER_DNS: [&str; 4] = ["update", "digest", "proof", "tls-hello"];
const OVER_HTTP: [&str; 5] = ["status", "fence", "seal", "keys", "zone"];

fn take(reply: &mut impl Read, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    reply.read_exact(&mut bytes).unwrap();
    bytes
}

fn http_body(reply: &mut impl BufRead) -> Vec<u8> {
    let head =
        Vec::from_iter(reply.lines().map(Result::unwrap).take_while(|line| !line.is_empty()));
    assert_eq!(head[0], "HTTP/1.1 200 OK");
    if let Some(length) = head.iter().find_map(|line| line.strip_prefix("content-length: ")) {
        return take(reply, length.parse().unwrap());
    }
    let mut body = Vec::new();
    loop {
        let length = reply.lines().map(Result::unwrap).find(|line| !line.is_empty()).unwrap();
        match usize::from_str_radix(&length, 16).unwrap() {
            0 => return body,
            length => body.extend(take(reply, length)),
        }
    }
}

/// The EDNS option `code` of a reply, unless that is SERVFAIL, after which a client asks again.
fn dns_option(reply: &mut impl Read, code: u16) -> Option<Vec<u8>> {
    let length = u16::from_be_bytes(take(reply, 2).try_into().unwrap());
    let message = domain::base::Message::from_octets(take(reply, length.into())).unwrap();
    let rcode = Some(message.header().rcode().to_int()).filter(|rcode| *rcode != 2)?;
    assert_eq!(rcode, 0);
    let record = message.opt().unwrap();
    let mut options = record.opt().iter::<domain::base::opt::UnknownOptData<_>>().flatten();
    Some(options.find(|it| it.code().to_int() == code).unwrap().as_slice().to_vec())
}

fn next<T: BorshDeserialize>(rest: &mut &[u8]) -> T {
    T::deserialize(rest).unwrap()
}

/// Whether the path of a whole leaf leads to the root in a proof's seal.
fn is_proven_whole(proof: &[u8], books_root: &Hash, (key, leaf, path): &Proven) -> bool {
    let first = blake3::keyed_hash(b"septet trie format 1: leaf hash.", &[key, &leaf[..]].concat());
    let zone_root = path.iter().enumerate().rev().fold(first.into(), |own: Hash, (at, other)| {
        let pair = if key[at / 8] << (at % 8) < 0x80 { [own, *other] } else { [*other, own] };
        blake3::keyed_hash(b"septet trie format 1: inner hash", pair.as_flattened()).into()
    });
    let (.., root): (u8, u64, u32, u64, Hash, Hash) = next(&mut { proof });
    blake3::derive_key("septet version root 1", &[zone_root, *books_root].concat()) == root
}

/// Reads a reply as an old client does, and gives what must be the same in every release.
fn read<Seal: BorshDeserialize>(
    exchange: &str,
    image_format: u32,
    reply: &mut impl BufRead,
) -> Option<String> {
    let body = match exchange {
        // A ServerHello, in a record of any length.
        "tls-hello" => take(reply, 6),
        "update" => dns_option(reply, ACKNOWLEDGMENT_OPTION)?,
        "digest" | "proof" => dns_option(reply, PROOF_OPTION)?,
        _ => Some(http_body(reply)).filter(|body| body != b"null")?,
    };
    let json = || serde_json::from_slice::<Value>(&body).unwrap();
    let unhex = |text: &Value| hex::decode(text.as_str().unwrap()).unwrap();
    let sites_in = |ack: &[u8]| from_slice::<(Signed, Seal, Vec<Hash>)>(ack).unwrap().2.len();
    Some(match exchange {
        "tls-hello" => format!("{:?}", (&body[..3], body[5])),
        "update" => sites_in(&body).to_string(),
        "fence" => format!("{:?}", (json()[0].is_u64(), sites_in(&unhex(&json()[1])))),
        "digest" => from_slice::<(u8, u64, Hash)>(&body).unwrap().0.to_string(),
        "proof" => {
            type Proof<S> = (u8, (S, Hash), Vec<Hash>, Vec<Proven>, Proven);
            let (kind, (_, books), roster, leaves, pauses): Proof<Seal> =
                from_slice(&body).unwrap();
            from_slice::<Pauses>(&pauses.1).unwrap();
            assert!(
                leaves.iter().all(|it| is_proven_whole(&body, &books, it) == (image_format == 1))
            );
            let leaves = Vec::from_iter(leaves.iter().map(|(key, ..)| key));
            format!("{:?}", (kind, roster.len(), leaves, pauses.0))
        }
        "seal" => {
            type Shown<S> = ((S, [Hash; 2]), [Proven; 2], Signed, Vec<Hash>);
            format!(
                "{:?}",
                from_slice::<Shown<Seal>>(&unhex(&json())).unwrap().1.map(|entry| entry.0)
            )
        }
        "keys" => format!("{:?}", from_slice::<Vec<([u8; 20], Hash, Spans)>>(&body).unwrap()),
        "zone" => read_zone::<Seal>(&mut &body[..], image_format),
        _ => read_status(&json()),
    })
}

/// The length of the unpacked image, which follows from the layout of every leaf, and the accounts.
fn read_zone<Seal: BorshDeserialize>(body: &mut &[u8], image_format: u32) -> String {
    let (_, magic, format): ((Seal, Hash), [u8; 8], u32) = next(body);
    // An old client stops at a later format than its own.
    assert_eq!(format, image_format);
    let _salt = (format > 1).then(|| next::<Hash>(body));
    let (chunks, _checksum): (Vec<([u8; 21], Hash, u64)>, Hash) = next(body);
    let lengths = chunks.iter().map(|chunk| chunk.2 as usize).filter(|length| *length > 0);
    for length in lengths.clone() {
        // In format 3 a chunk is packed, and follows the length that it then has.
        let length = if format == 3 { next::<u32>(body) as usize } else { length };
        take(body, length);
    }
    let accounts = next::<Vec<Proven>>(body).into_iter();
    let accounts = accounts.map(|(key, value, _)| (key, from_slice::<Account>(&value).unwrap()));
    format!("{:?}", (magic, lengths.sum::<usize>(), BTreeMap::from_iter(accounts)))
}

/// An old client skips new fields, but not in `settings`, and knows no other `state`.
fn read_status(status: &Value) -> String {
    let numbers = ["serial", "height", "key_period", "incarnation", "earliest_expiry_s", "date_ms"];
    let same = ["id", "state", "dnskey", "settings", "roster", "signature_lifetime_s", "frozen"];
    format!("{:?}", (numbers.map(|name| status[name].is_u64()), same.map(|name| &status[name])))
}

fn recorded(machine: &Machine, exchange: &str, part: &str) -> Vec<u8> {
    fs::read(machine.path(format!("exchanges/{exchange}.{part}"))).unwrap()
}

/// Moves the SIG(0) of the recorded update to the present, as RFC 2931 says.
fn sign_again(machine: &Machine, request: &mut [u8]) {
    let file = machine.shell("realpath c/registrars/Kr1.*.private");
    let (fields_bytes, now_s) =
        (18 + b"\x02r1\0".len(), UNIX_EPOCH.elapsed().unwrap().as_secs() as u32);
    let (rest, signature) = request.split_last_chunk_mut::<64>().unwrap();
    let (message, fields) = rest.split_at_mut(rest.len() - fields_bytes);
    fields[8..16].copy_from_slice([now_s + 300, now_s - 60].map(u32::to_be_bytes).as_flattened());
    let mut unsigned = message[2..message.len() - 11].to_vec();
    unsigned[11] -= 1;
    let key = RegistrarKey::load(file.trim()).unwrap();
    *signature = key.secret().sign(&[fields, &unsigned[..]].concat()).to_bytes();
}

#[test]
fn clients_of_9c93cd50_can_read_what_new_sites_reply() {
    replay_all::<FirstSeal>(unpack("stopped"), 1);
}

#[test]
fn so_can_those_of_0_2_0() {
    replay_all::<LaterSeal>(unpack_of("304cc859", "stopped", "stopped exchanges"), 1);
}

#[test]
fn and_those_of_82180db4() {
    replay_all::<LaterSeal>(unpack_of("82180db4", "stopped", "stopped exchanges"), 2);
}

fn replay_all<Seal: BorshDeserialize>(machine: Machine, old_image_format: u32) {
    let _ports = take_ports();
    let _up = resume(&machine);
    let cluster = Cluster::load(machine.path("c/cluster.json")).unwrap();
    let site = &cluster.replicas[0];
    wait_for("the raise", || {
        septet_client::fetch(&cluster, Default::default(), |_| {}).ok()?.snapshot.trie().salt()
    });
    let replay = |exchange: &str| {
        let mut request = recorded(&machine, exchange, "request");
        if exchange == "update" {
            sign_again(&machine, &mut request);
        }
        let port =
            if OVER_DNS.contains(&exchange) { site.dns_address() } else { site.http_address() };
        let reply = wait_for(exchange, || {
            let mut stream = TcpStream::connect(port).unwrap();
            stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            stream.write_all(&request).unwrap();
            read::<Seal>(exchange, 3, &mut BufReader::new(stream))
        });
        let old = read::<Seal>(
            exchange,
            old_image_format,
            &mut &recorded(&machine, exchange, "reply")[..],
        );
        assert_eq!(Some(reply), old, "{exchange}");
    };
    OVER_HTTP.into_iter().chain(OVER_DNS).for_each(replay);
}

/// Those on updates are in the receipts.
#[test]
fn an_old_sites_signatures_on_a_fence_and_on_its_newest_seal_verify() {
    let machine = unpack("stopped");
    let zone_key = Cluster::load(machine.path("c/cluster.json")).unwrap().zone_key().unwrap();
    let exchange = |name| {
        let request = String::from_utf8(recorded(&machine, name, "request")).unwrap();
        let nonce = request.split(['/', '?', ' ']).find_map(|word| word.parse::<u64>().ok());
        let body = http_body(&mut &recorded(&machine, name, "reply")[..]);
        (nonce.unwrap(), serde_json::from_slice::<Value>(&body).unwrap())
    };
    let unhex = |text: &Value| hex::decode(text.as_str().unwrap()).unwrap();
    let is_signed = |update, signature: &TreeSignature, keys: &[Hash]| {
        let key = ed25519_dalek::VerifyingKey::from_bytes(&keys[0]).unwrap();
        Finding { zone_key, update, rcode: 0, extended_error: 0 }.is_signed_by(1, &key, signature)
    };

    let (nonce, fence) = exchange("fence");
    let Acknowledgment { signature, roster } = from_slice(&unhex(&fence[1])).unwrap();
    let digest = acknowledgment::fence_digest(nonce, fence[0].as_u64().unwrap());
    assert!(is_signed(digest, &signature, &roster.voting_keys));

    let (nonce, shown) = exchange("seal");
    let (seal, _, signature, keys): (_, ([Hash; 2], [Proven; 2]), _, Vec<Hash>) =
        from_slice(&unhex(&shown)).unwrap();
    assert!(is_signed(acknowledgment::newest_digest(nonce, &seal), &signature, &keys));
}
