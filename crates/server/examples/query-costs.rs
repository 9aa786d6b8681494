//! What freshness and proofs cost: the numbers of `journal/waiting-room.md`.
//!
//! `cargo run --release -p septet-server --example query-costs` times single steps in memory. With
//! `-- level|fenced|zero PORT` it serves `d0.quill.` to `d999999.quill.` on loopback instead, for a
//! load generator: with no fences, with fences that no query meets, or with grants of zero length.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::BoxFuture;
use septet_server::{
    Exposed, Fences, Response, Served, Sockets, Updates, Verdict, View, Wait, serve, uptime,
};
use septet_zone::answer::{Query, Reply, TCP_REPLY_BYTES, Transport};
use septet_zone::proof::{Ask, Body, Evidence, Verifier, Wants};
use septet_zone::testing::LocalSigner;
use septet_zone::{Fact, Name, Snapshot, Validity, nsec3};

const DELEGATIONS: usize = 1_000_000;
const FENCED_LEAVES: u32 = 5000;
const QUERIES: usize = 20_000;
const ROUNDS: usize = 40;

fn main() {
    let level = View { wait_limit: Duration::from_secs(1), ..View::settled(version()) };
    let keys: Vec<_> =
        (0..FENCED_LEAVES).map(|i| Fact::Records(nsec3::hash(&i.to_be_bytes()))).collect();
    let fenced = View { fences: Fences::of(&keys), fenced: 2, ..level.clone() };
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [] => time_steps(&level, &fenced),
        [mode, port] if mode == "level" => listen(level, port),
        [mode, port] if mode == "fenced" => listen(fenced, port),
        [mode, port] if mode == "zero" => {
            listen(View { lease_until: Duration::ZERO, ..fenced }, port);
        }
        _ => eprintln!("give no arguments, or level, fenced or zero and then a port"),
    }
}

fn version() -> Served {
    let signer = LocalSigner::new(Validity { inception: 1000, expiration: 2000 });
    let origin: Name = "quill.".parse().unwrap();
    let mut text = "$TTL 60\n@ SOA ns.example. x 1 1 1 1 1\n@ NS ns.example.\n".to_string();
    text.extend((0..DELEGATIONS).map(|i| format!("d{i} NS a.example.\nd{i} NS b.example.\n")));
    let trie = signer.sign_zone(&origin, &text);
    let seal = signer.seal(&origin, &trie, 1);
    let snapshot = Snapshot::new(origin, signer.key(), trie, seal);
    Served { snapshot, books_root: [0; 32], roster: vec![], pauses: None }
}

/// With DO. Every fifth name does not exist.
fn query(i: usize) -> Vec<u8> {
    let label = if i.is_multiple_of(5) { 'x' } else { 'd' };
    let name: Name = format!("www.{label}{}.quill.", i * 7919 % DELEGATIONS).parse().unwrap();
    let (header, opt) =
        ([0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 1], [0, 0, 41, 4, 208, 0, 0, 128, 0, 0, 0]);
    [&header, name.as_slice(), &[0, 1, 0, 1], &opt].concat()
}

fn time_steps(level: &View, fenced: &View) {
    let snapshot = &level.exposed.as_ref().unwrap().snapshot;
    let queries: Vec<_> = (0..QUERIES).map(query).collect();
    let parse = |i: usize| Query::parse(&queries[i]).unwrap();
    let asks = |wants| (0..QUERIES).map(move |i| Ask { wants, min_height: 0 }.query(0, &parse(i)));
    let [for_proof, for_digest]: [Vec<_>; 2] =
        [Wants::Proof, Wants::Digest].map(|w| asks(w).collect());
    let respond = |view: &View, message: &[u8], out: &mut [u8]| {
        let (now, transport) = (Duration::ZERO, Transport::Tcp);
        match view.respond(message, transport, &mut Wait::new(now), now, out) {
            Response::Reply(length) => length,
            other => panic!("{other:?}"),
        }
    };
    let mut out = vec![0; TCP_REPLY_BYTES];
    let proof = |ask: &Vec<u8>| {
        let length = respond(level, ask, &mut out);
        out[..length].to_vec()
    };
    let proofs: Vec<_> = for_proof.iter().map(proof).collect();
    println!("a proof takes {} bytes", proofs.iter().map(Vec::len).sum::<usize>() / QUERIES);
    let verifier = Verifier::new(snapshot.origin().clone(), *snapshot.key());

    compare(&[
        ("answer with no check", &|i, out| {
            let (query, leaves) = (parse(i), snapshot.leaves());
            let mut reply = Reply::new(&query, Transport::Tcp, out);
            snapshot.answerer().answer(&leaves, &mut reply);
            reply.finish()
        }),
        ("answer with no fences", &|i, out| respond(level, &queries[i], out)),
        ("answer past fences", &|i, out| respond(fenced, &queries[i], out)),
        ("read the clock", &|_, _| uptime().subsec_nanos() as usize),
        ("give a digest", &|i, out| respond(fenced, &for_digest[i], out)),
        ("give a proof", &|i, out| respond(fenced, &for_proof[i], out)),
        ("verify it and answer", &|i, out| {
            let (query, body) = (parse(i), Evidence::parse(&proofs[i]).unwrap().body);
            let Body::Proof(proof) = body else { unreachable!() };
            let proven = proof.verify(&verifier, &query).unwrap();
            let mut reply = Reply::new(&query, Transport::Udp, out);
            proven.answer(&mut reply);
            reply.finish()
        }),
    ]);
}

type Step<'a> = (&'a str, &'a dyn Fn(usize, &mut [u8]) -> usize);

/// The steps take turns, so that a busy machine slows them alike. Each round starts with warm
/// caches, which makes a check look dearer and not cheaper.
fn compare(steps: &[Step]) {
    let (mut times, mut out) = (vec![Vec::new(); steps.len()], vec![0; TCP_REPLY_BYTES]);
    for _ in 0..ROUNDS {
        for ((_, step), times) in steps.iter().zip(&mut times) {
            let mut pass = || {
                let start = Instant::now();
                black_box((0..QUERIES).map(|i| step(i, &mut out)).sum::<usize>());
                start.elapsed() / QUERIES as u32
            };
            pass();
            times.push(pass());
        }
    }
    for ((name, _), mut times) in steps.iter().zip(times) {
        times.sort();
        println!("{name:24} best {:?}, median {:?}", times[0], times[ROUNDS / 2]);
    }
}

struct NoUpdates;

impl Updates for NoUpdates {
    fn submit(&self, _: Bytes) -> BoxFuture<'static, Verdict> {
        let rcode = domain::base::iana::Rcode::REFUSED;
        Box::pin(async move { Verdict::of(rcode) })
    }
}

#[tokio::main(flavor = "current_thread")]
async fn listen(view: View, port: &str) {
    let sockets = Sockets::bind(&[format!("127.0.0.1:{port}").parse().unwrap()], 2).unwrap();
    let exposed = Exposed::default();
    exposed.publish(view.clone());
    let _server = serve(sockets, exposed.clone(), Arc::new(NoUpdates)).unwrap();
    println!("ready");
    loop {
        let lease_until = uptime();
        // The round trip to the grantors.
        tokio::time::sleep(Duration::from_millis(2)).await;
        exposed.publish(View { lease_until, ..view.clone() });
    }
}
