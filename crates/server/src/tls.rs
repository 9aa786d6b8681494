//! TLS 1.3 in which a replica proves its voting key, sent as a raw public key (RFC 7250).
//!
//! There are no certificates. A handshake tells which key is at the other end, and
//! the client decides whether a sealed roster lists it. Sessions are never resumed, since a ticket
//! would let its holder go on speaking for a key. For the same reason none outlasts its key.
//!
//! A client can name the key that it expects, as the server's name. A replica that has missed the last
//! change of keys may hold that one already.

use std::io;
use std::sync::{Arc, LazyLock, OnceLock};

use ed25519_dalek::{Signature, Signer as _, SigningKey, VerifyingKey};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::{self, CertifiedKey};
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, ServerConfig, SignatureAlgorithm,
    SignatureScheme,
};
use septet_threshold::with_clean_stack;
use septet_zone::proof::VotingKey;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// What precedes an Ed25519 key in its SubjectPublicKeyInfo (RFC 8410 §4).
const KEY_INFO_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// Ends a server's name that stands for a key (RFC 6761 §6.4).
const KEY_DOMAIN: &str = ".invalid";

/// By itself rustls makes a system call for each 4 KiB, which is two proofs.
const READ_BYTES: usize = 64 << 10;

/// Carries DNS messages as TCP does. Flush it after writing.
pub type Stream = tokio_rustls::client::TlsStream<BufReader<TcpStream>>;

/// Shakes hands on a connection to a replica's DNS port, and returns the key that it proved.
/// **Any key will do here**: the caller must find it in a roster. It also bounds the time.
pub async fn connect(stream: TcpStream) -> io::Result<(Stream, VotingKey)> {
    connect_expecting(stream, None).await
}

/// As [`connect`], and asks for the key `expected`. The server may prove another.
pub async fn connect_expecting(
    stream: TcpStream,
    expected: Option<VotingKey>,
) -> io::Result<(Stream, VotingKey)> {
    static CONNECTOR: LazyLock<TlsConnector> = LazyLock::new(connector);
    stream.set_nodelay(true)?;
    let name = expected.and_then(name_of).unwrap_or(stream.peer_addr()?.ip().into());
    let stream = CONNECTOR.connect(name, BufReader::with_capacity(READ_BYTES, stream)).await?;
    let Some([key_info]) = stream.get_ref().1.peer_certificates() else {
        return Err(io::Error::other("the server did not send exactly one key"));
    };
    let voting_key = key_in(key_info).map_err(io::Error::other)?.to_bytes();
    Ok((stream, voting_key))
}

/// A label holds only 63 bytes.
fn name_of(key: VotingKey) -> Option<ServerName<'static>> {
    format!("{}.{}{KEY_DOMAIN}", hex::encode(&key[..16]), hex::encode(&key[16..])).try_into().ok()
}

fn key_named(name: &str) -> Option<VotingKey> {
    hex::decode(name.strip_suffix(KEY_DOMAIN)?.replace('.', "")).ok()?.try_into().ok()
}

fn connector() -> TlsConnector {
    let mut config = ClientConfig::builder_with_provider(default_provider().into())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyProvenKey))
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
}

/// The key that a server proves, or none. Clones share it.
#[derive(Clone, Default)]
pub struct ServerKey {
    present: watch::Sender<Option<(VerifyingKey, TlsAcceptor)>>,
    later: LaterKeys,
}

type FindKey = dyn Fn(&VotingKey) -> Option<Arc<SigningKey>> + Send + Sync;
type LaterKeys = Arc<OnceLock<Box<FindKey>>>;

impl ServerKey {
    /// Has `find` asked whenever a client names a key. Only the first call counts.
    pub fn offer_later(
        &self,
        find: impl Fn(&VotingKey) -> Option<Arc<SigningKey>> + Send + Sync + 'static,
    ) {
        let _ = self.later.set(Box::new(find));
    }

    /// Ends all connections that were made under another key.
    pub fn set(&self, key: Option<Arc<SigningKey>>) {
        self.present.send_if_modified(|held| {
            let public = key.as_ref().map(|key| key.verifying_key());
            let is_new = public != held.as_ref().map(|(public, _)| *public);
            if is_new {
                *held = public.zip(key.map(|key| acceptor(Keys(key, self.later.clone()))));
            }
            is_new
        });
    }

    /// Whether there is a key.
    pub fn is_set(&self) -> bool {
        self.present.borrow().is_some()
    }

    /// The acceptor for the present key, and a future that resolves when that key is given up.
    pub(crate) fn acceptor(&self) -> Option<(TlsAcceptor, impl Future<Output = ()>)> {
        let mut keys = self.present.subscribe();
        let (_, acceptor) = keys.borrow_and_update().clone()?;
        Some((acceptor, async move { drop(keys.changed().await) }))
    }
}

/// The present key, and the later ones.
struct Keys(Arc<SigningKey>, LaterKeys);

impl std::fmt::Debug for Keys {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.verifying_key().fmt(f)
    }
}

impl ResolvesServerCert for Keys {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let Self(present, later) = self;
        let expected = hello.server_name().and_then(key_named);
        let key = expected.and_then(|it| later.get()?(&it)).unwrap_or_else(|| present.clone());
        let key_info = [KEY_INFO_PREFIX, key.verifying_key().as_bytes()].concat();
        Some(Arc::new(CertifiedKey::new(vec![key_info.into()], Arc::new(OwnKey(key)))))
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

fn acceptor(keys: Keys) -> TlsAcceptor {
    let mut config = ServerConfig::builder_with_provider(default_provider().into())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(keys));
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config).into()
}

fn key_in(key_info: &[u8]) -> Result<VerifyingKey, Error> {
    let key = key_info.strip_prefix(KEY_INFO_PREFIX).and_then(|key| key.try_into().ok());
    key.ok_or(CertificateError::BadEncoding.into())
}

/// Signs handshakes without handing the secret to the provider. What it signs starts with 64
/// spaces (RFC 8446 §4.4.3), as nothing else does that a voting key signs.
#[derive(Clone, Debug)]
struct OwnKey(Arc<SigningKey>);

impl sign::SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn sign::Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl sign::Signer for OwnKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(with_clean_stack(|| self.0.sign(message)).to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// Accepts any Ed25519 key that signs the handshake.
#[derive(Debug)]
struct AnyProvenKey;

impl ServerCertVerifier for AnyProvenKey {
    fn verify_server_cert(
        &self,
        key_info: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        key_in(key_info).map(|_| ServerCertVerified::assertion())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        key_info: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = key_in(key_info)?;
        Signature::from_slice(signed.signature())
            .and_then(|signature| key.verify_strict(message, &signature))
            .map(|()| HandshakeSignatureValid::assertion())
            .map_err(|_| CertificateError::BadSignature.into())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(Error::General("TLS 1.2 was not offered".into()))
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
