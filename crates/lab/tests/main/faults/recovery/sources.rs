//! Sources that tell no lie, and still try to spoil a transfer. The test plays them on the
//! transfer ports of stopped sites, with replies that it gets from an honest one.

use super::*;
use septet_ledger::Greeting;
use septet_protocol::wire::{Reply, Request as Question};
use std::{
    io::{self, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

const DRIPPER: Site = 6;
const LAGGARD: Site = 7;
/// A replica passes over a seal that is 10 s older than the one it fetches.
const OLD_MS: u64 = 12_000;

/// With its length.
fn read_message(from: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    from.read_exact(&mut length)?;
    let mut body = vec![0; u32::from_be_bytes(length) as usize];
    from.read_exact(&mut body)?;
    Ok([&length[..], &body].concat())
}

fn relay(honest: SocketAddr, message: &[u8]) -> io::Result<Vec<u8>> {
    let mut source = TcpStream::connect(honest)?;
    source.write_all(message)?;
    read_message(&mut source)
}

/// Serves at `address`, and counts the parts that it is asked for.
fn play(
    address: SocketAddr,
    honest: SocketAddr,
    send: impl Fn(Question, Vec<u8>, &mut TcpStream) -> io::Result<()> + Send + Sync + 'static,
) -> Arc<AtomicU64> {
    let (listener, parts) = (TcpListener::bind(address).unwrap(), Arc::<AtomicU64>::default());
    let counter = parts.clone();
    let converse = Arc::new(move |mut asker: TcpStream| -> io::Result<()> {
        loop {
            let message = read_message(&mut asker)?;
            let (_, question): (Greeting, Question) = borsh::from_slice(&message[4..])?;
            counter.fetch_add(matches!(question, Question::Part { .. }).into(), Relaxed);
            send(question, relay(honest, &message)?, &mut asker)?;
        }
    });
    thread::spawn(move || {
        for asker in listener.incoming().flatten() {
            let converse = converse.clone();
            thread::spawn(move || converse(asker));
        }
    });
    parts
}

/// Outlines come at once, so that it is given chunks. Those never stop coming, and never end.
fn drip(_: Question, reply: Vec<u8>, asker: &mut TcpStream) -> io::Result<()> {
    if !matches!(borsh::from_slice(&reply[4..])?, Reply::Chunk(..)) {
        return asker.write_all(&reply);
    }
    reply.chunks(16).try_for_each(|drop| {
        thread::sleep(Duration::from_millis(100));
        asker.write_all(drop)
    })
}

#[test]
fn sources_that_drip_or_offer_an_old_seal_are_named_and_passed_over() {
    let cluster = Cluster::builder().zone(&Zone::new(60_000)).args(["--refresh", "off"]).start();
    let genesis = cluster.genesis();
    let address = |site: Site| genesis.sites[usize::from(site) - 1].transfer_address(1);
    let greeting = septet_ledger::Cluster::new(genesis.clone()).unwrap().greeting();
    let (honest, question) = (address(5), borsh::to_vec(&(greeting, Question::Newest)));
    let question = question.unwrap();
    let question = [&(question.len() as u32).to_be_bytes()[..], &question].concat();
    let newest = || {
        let reply = relay(honest, &question).unwrap();
        let Ok(Reply::Newest(summary, _)) = borsh::from_slice(&reply[4..]) else { panic!() };
        (summary.seal.claim.time_ms, reply)
    };
    let (old_ms, old) = newest();
    cluster.stop(DRIPPER);
    cluster.stop(LAGGARD);
    cluster.save("r1", "update add new.quill. 3600 NS ns.example.");
    wait_until("that seal is old", || newest().0 > old_ms + OLD_MS);

    let dripped = play(address(DRIPPER), honest, drip);
    let lagged = play(address(LAGGARD), honest, move |question, reply, asker| {
        asker.write_all(if matches!(question, Question::Newest) { &old } else { &reply })
    });
    Request::new(&cluster, 1, &["--cold"]).succeed();

    assert_eq!(cluster.query(1, "new.quill.", Rtype::NS).records(Rtype::NS).count(), 1);
    let Status { passed_over, lies, suspicions, .. } = status(&cluster, 1);
    assert!(suspicions.is_empty(), "{suspicions:?}");
    assert!(passed_over.contains_key(&DRIPPER) && lies.is_empty(), "{passed_over:?} {lies:?}");
    assert!(cluster.log(1).contains(&format!("it offered an old seal site={LAGGARD}")));
    assert!(dripped.load(Relaxed) > 1);
    assert_eq!(lagged.load(Relaxed), 0);
}
