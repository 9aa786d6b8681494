//! What a guard uses, TLS and proofs, and the edge by which the lab lies to it.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use domain::base::iana::{Rcode, Rtype};
use ed25519_dalek::{Signer as _, SigningKey};
use rustls::sign::{self, CertifiedKey};
use rustls::{SignatureAlgorithm, SignatureScheme};
use septet_server::{Edge, Options, View, tls};
use septet_zone::answer::{Query, Transport};
use septet_zone::proof::{Attestation, Body, Evidence, ProofError, Verifier, Wants};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::fixture::*;
use crate::views::*;

fn identity() -> SigningKey {
    SigningKey::from_bytes(&[1; 32])
}

fn secured(edge: Option<Arc<dyn Edge>>) -> Fixture {
    let options = Options { limits: patient(), edge, ..Options::default() };
    options.tls.set(Some(identity().into()));
    let server = Fixture::with(options, bind("127.0.0.1:0"));
    server.exposed.publish(between(1, 2));
    server
}

fn run(server: &Fixture, client: impl Future<Output = ()>) {
    server.runtime.block_on(async { timeout(PATIENCE, client).await }).unwrap();
}

async fn connect(address: SocketAddr) -> io::Result<(tls::Stream, [u8; 32])> {
    tls::connect(TcpStream::connect(address).await?).await
}

async fn send(stream: &mut tls::Stream, message: &[u8]) {
    stream.write_all(&framed(message)).await.unwrap();
    stream.flush().await.unwrap();
}

async fn receive(stream: &mut tls::Stream) -> Vec<u8> {
    let mut reply = vec![0; stream.read_u16().await.unwrap().into()];
    stream.read_exact(&mut reply).await.unwrap();
    reply
}

/// A session cannot be passed to the heir.
#[test]
#[should_panic(expected = "it has no outcome")]
fn known_bug_272_an_update_on_tls_is_left_to_the_heir() {
    let (_warden, hand_back) = septet_server::HandedBack::pair().unwrap();
    let options = Options { limits: patient(), hand_back: Some(hand_back), ..Options::default() };
    options.tls.set(Some(identity().into()));
    let mut server = Fixture::with(options, bind("127.0.0.1:0"));
    let (mut stream, _) = server.runtime.block_on(connect(server.address)).unwrap();
    run(&server, send(&mut stream, &update(1)));
    let (_undecided, limit) = (server.next_update(), std::time::Duration::from_millis(1));
    server.stop_with(septet_server::Grace { updates: limit, queries: limit, has_heir: true });
    run(&server, async {
        assert_ne!(
            id_and_rcode(&receive(&mut stream).await).1,
            Rcode::SERVFAIL,
            "it has no outcome"
        );
    });
}

#[test]
fn tls_proves_the_identity_key_each_time_and_carries_proofs_that_wait() {
    let server = secured(None);
    run(&server, async {
        let (mut stream, proved) = connect(server.address).await.unwrap();
        assert_eq!(proved, identity().verifying_key().to_bytes());
        send(&mut stream, &asking(Wants::Proof, 0, &moving(1))).await;
        send(&mut stream, &still(2)).await;
        assert_eq!(id_and_rcode(&receive(&mut stream).await), (2, Rcode::NOERROR));

        server.exposed.publish(between(2, 2));
        let evidence = Evidence::parse(&receive(&mut stream).await).unwrap();
        let Evidence { marked: false, body: Body::Proof(proof), .. } = evidence else { panic!() };
        let zone = &version(2).snapshot;
        let verifier = Verifier::new(zone.origin().clone(), *zone.key());
        let proven = proof.verify(&verifier, &Query::parse(&moving(1)).unwrap()).unwrap();
        assert_eq!(proven.seal(), zone.seal());
        send(&mut stream, &asking(Wants::Digest, 2, &moving(3))).await;
        let witness = Evidence::parse(&receive(&mut stream).await).unwrap().body;
        assert_eq!(witness, Body::Digest(Attestation { height: 2, digest: proven.digest() }));

        assert_eq!(stream.get_ref().1.tls13_tickets_received(), 0);
    });
}

#[test]
fn a_tls_client_that_reads_late_gets_every_reply() {
    let server = secured(None);
    run(&server, async {
        let (mut stream, _) = connect(server.address).await.unwrap();
        send(&mut stream, &update(0)).await;
        let update = server.next_update();
        for id in 1..=1000 {
            send(&mut stream, &query(id, "large.quill.", Rtype::TXT)).await;
        }
        for id in 1..=1000 {
            assert_eq!(id_and_rcode(&receive(&mut stream).await).0, id);
        }
        stream.shutdown().await.unwrap();
        update.decide(Rcode::NOERROR);
        assert_eq!(id_and_rcode(&receive(&mut stream).await), (0, Rcode::NOERROR));
    });
}

#[test]
fn plain_dns_that_starts_like_tls_is_still_plain_dns() {
    let server = secured(None);
    let mut padded = still(0x0301);
    let padding = 0x1603 - padded.len() as u16 - 4;
    padded.truncate(padded.len() - 2);
    padded.extend([padding + 4, 12, padding].map(u16::to_be_bytes).as_flattened());
    padded.resize(0x1603, 0);
    let (tcp, bytes) = (Tcp::to(server.address), framed(&padded));
    bytes[..8].iter().for_each(|byte| (&tcp.0).write_all(&[*byte]).unwrap());
    (&tcp.0).write_all(&bytes[8..]).unwrap();
    assert_eq!(id_and_rcode(&tcp.receive()), (0x0301, Rcode::NOERROR));
}

#[derive(Clone, Debug)]
struct Secret(SigningKey);

impl sign::SigningKey for Secret {
    fn choose_scheme(&self, _: &[SignatureScheme]) -> Option<Box<dyn sign::Signer>> {
        Some(Box::new(self.clone()))
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl sign::Signer for Secret {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        Ok(self.0.sign(message).to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

#[tokio::test]
async fn a_server_cannot_show_a_key_whose_secret_it_lacks() {
    let prefix = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
    let shown = [&prefix[..], identity().verifying_key().as_bytes()].concat();
    for (secret, passes) in [(identity(), true), (SigningKey::from_bytes(&[2; 32]), false)] {
        let key = CertifiedKey::new(vec![shown.clone().into()], Arc::new(Secret(secret)));
        let key = rustls::server::AlwaysResolvesServerRawPublicKeys::new(key.into());
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let config = rustls::ServerConfig::builder_with_provider(provider.into());
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = Arc::new(config.with_cert_resolver(Arc::new(key)));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let accept = async {
            let (stream, _) = listener.accept().await.unwrap();
            tokio_rustls::TlsAcceptor::from(config).accept(stream).await
        };
        let (connected, _) = tokio::join!(connect(listener.local_addr().unwrap()), accept);
        assert_eq!(connected.is_ok(), passes);
    }
}

#[test]
fn a_proof_is_no_amplifier() {
    let server = secured(None);
    server.exposed.publish(between(1, 1));
    let large = asking(Wants::Proof, 0, &query(1, "large.quill.", Rtype::A));
    let reply = Udp::to(server.address).ask(&large);
    assert!(reply.len() < large.len());
    assert_eq!(Evidence::parse(&reply), Err(ProofError::Declined { rcode: 0, truncated: true }));
    assert!(Evidence::parse(&Tcp::to(server.address).ask(&large)).is_ok());
}

/// Ignores id 1, refuses id 2 without a wait, and leaves the others alone.
struct Hasty;

impl Edge for Hasty {
    fn intercept(&self, message: &[u8], transport: Transport, view: &Arc<View>) -> Option<Vec<u8>> {
        let mut buffer = [0; 512];
        let length = match message[1] {
            1 => 0,
            2 => view.fall_back(message, transport, Default::default(), &mut buffer),
            _ => return None,
        };
        Some(buffer[..length].to_vec())
    }
}

#[test]
fn an_edge_comes_first_on_every_transport() {
    let server = secured(Some(Arc::new(Hasty)));
    for client in [&Udp::to(server.address) as &dyn Client, &Tcp::to(server.address)] {
        client.send(&update(1));
        assert_eq!(refused(&client.ask(&moving(2))), 2);
        assert_eq!(id_and_rcode(&client.ask(&still(3))), (3, Rcode::NOERROR));
    }
    run(&server, async {
        let (mut stream, _) = connect(server.address).await.unwrap();
        send(&mut stream, &still(1)).await;
        send(&mut stream, &moving(2)).await;
        assert_eq!(refused(&receive(&mut stream).await), 2);
    });
}

#[test]
fn a_tls_connection_ends_with_its_key() {
    let options = Options { limits: patient(), ..Options::default() };
    let (key, next) = (options.tls.clone(), SigningKey::from_bytes(&[2; 32]));
    key.set(Some(identity().into()));
    let server = Fixture::with(options, bind("127.0.0.1:0"));
    server.exposed.publish(between(1, 2));
    run(&server, async {
        let (mut stream, _) = connect(server.address).await.unwrap();
        key.set(Some(identity().into()));
        send(&mut stream, &still(1)).await;
        assert_eq!(id_and_rcode(&receive(&mut stream).await), (1, Rcode::NOERROR));

        key.set(Some(next.clone().into()));
        let _ = stream.write_all(&framed(&still(2))).await.and(stream.flush().await);
        assert!(stream.read_u16().await.is_err());
        assert_eq!(connect(server.address).await.unwrap().1, next.verifying_key().to_bytes());
        key.set(None);
        assert!(connect(server.address).await.is_err());
    });
}
