//! How a survivor learns, without being told, that the others have gone on.
//!
//! Each survivor offers the latest seal that it knows of, on its third peer port. It keeps asking the
//! others for theirs, and the sites that it has dealt to. Only the zone key's signature is believed.
//!
//! Rule: a survivor refuses all queries while it knows of a serial above its estate's and its renewal's,
//! since it cannot tell what has changed.
//!
//! Rule: it offers a seal for [`NOTICE`] before it shows that serial.

use super::survivor::{Survivor, is_later};
use domain::base::{Message, MessageBuilder, Name as DomainName, Rtype, UnknownRecordData};
use septet_ledger::{Roster, Site, SiteCard, Version};
use septet_server::{Exposed, View};
use septet_warden::files;
use septet_zone::{Name, Seal, ZoneKey};
use std::{
    collections::BTreeSet,
    io,
    net::{self, IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, UdpSocket},
    time::{sleep, timeout},
};
use tracing::warn;

const ASK_INTERVAL: Duration = Duration::from_millis(200);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);
/// One interval, and two round trips between continents.
const NOTICE: Duration = Duration::from_secs(1);
/// The port of this incarnation's links. A renewal takes that of the other.
const INCARNATION: u64 = 1;
/// More than a seal, and than a reply with one.
const MAX_BYTES: usize = 1232;

/// Stands between a survivor and its server.
pub struct News {
    origin: Name,
    key: ZoneKey,
    site: Site,
    /// That of its testimony, unless that cannot be read.
    testified: Option<Seal>,
    serve_stale: bool,
    exposed: Exposed,
    started: Instant,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// With when it was first offered.
    latest: Option<(Seal, Instant)>,
    /// The serials up to which its view lacks nothing that it does not refuse.
    covered: Vec<u32>,
    survivors: BTreeSet<SocketAddr>,
    successors: Vec<SocketAddr>,
}

/// Call it before the process is confined.
pub fn bind(survivor: &Survivor) -> anyhow::Result<net::TcpListener> {
    let card: SiteCard = files::read_json(&survivor.folder.card_file())?;
    let port = card.link_address(INCARNATION).port();
    let listener = net::TcpListener::bind((survivor.config.peer_listen, port))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

impl News {
    /// Call it inside a tokio runtime.
    pub fn start(
        survivor: &Survivor,
        version: &Version,
        listener: Option<net::TcpListener>,
        exposed: Exposed,
    ) -> io::Result<Arc<Self>> {
        let news = Arc::new(Self {
            origin: survivor.cluster.origin.clone(),
            key: version.key(),
            site: survivor.config.id,
            testified: survivor.testified_seal(),
            serve_stale: survivor.config.serve_stale,
            exposed,
            started: Instant::now(),
            known: Mutex::default(),
        });
        news.add_survivors(&version.state().affairs.roster);
        news.set_successors(survivor);
        if let Some(listener) = listener {
            tokio::spawn(news.clone().offer(TcpListener::from_std(listener)?));
        }
        tokio::spawn(news.clone().keep_asking());
        Ok(news)
    }

    pub fn add_survivors(&self, roster: &Roster) {
        let others = roster.sites.iter().filter(|card| card.id != self.site);
        self.known().survivors.extend(others.map(|card| card.link_address(INCARNATION)));
    }

    pub fn set_successors(&self, survivor: &Survivor) {
        if let Ok(cards) = survivor.dealt_to() {
            self.known().successors =
                cards.iter().map(|card| (card.host, card.dns_port).into()).collect();
        }
    }

    /// Whether a version with a higher serial than its testimony may be relied on. One that is dated
    /// before that may be of a history that was rolled back.
    pub fn counts(&self, seal: &Seal) -> bool {
        let made_s = |seal: &Seal| seal.claim.validity.inception;
        seal.claim.whole && self.testified.as_ref().is_none_or(|own| made_s(seal) >= made_s(own))
    }

    /// Gives the server `view`, which is of the version with `seal` and refuses what differs in the
    /// estate with `estate_serial`. The seal is offered if it `is_news`, and then this may wait.
    pub fn publish(&self, view: View, seal: &Seal, estate_serial: Option<u32>, is_news: bool) {
        if is_news {
            self.hear(seal.clone());
        }
        let own = self.known().latest.clone().filter(|it| it.0.claim.serial == seal.claim.serial);
        let since = own.filter(|_| is_news).map_or(self.started, |(_, since)| since);
        thread::sleep(NOTICE.saturating_sub(since.elapsed()));

        // Its testimony covers nothing beyond the estate: `--drop-own` may have given that up.
        let renewed = (is_news && self.counts(seal)).then_some(seal.claim.serial);
        let known = &mut *self.known();
        known.covered = renewed.into_iter().chain(estate_serial).collect();
        if !self.refuse_if_behind(known) {
            self.exposed.publish(view);
        }
    }

    /// Rule: a seal's date does not matter. An early one may be of a lost history, or of a wrong clock.
    fn hear(&self, seal: Seal) {
        let known = &mut *self.known();
        let is_new = known.latest.as_ref().is_none_or(|(latest, _)| is_later(&seal, latest));
        if is_new && seal.claim.whole && seal.verify(&self.origin, &self.key) {
            let was_behind = self.is_behind(known);
            known.latest = Some((seal, Instant::now()));
            if !was_behind && !known.covered.is_empty() {
                self.refuse_if_behind(known);
            }
        }
    }

    fn is_behind(&self, known: &Known) -> bool {
        let is_above = |serial: u32| {
            known.covered.iter().all(|own| serial.wrapping_sub(*own).cast_signed() > 0)
        };
        !self.serve_stale && known.latest.as_ref().is_some_and(|it| is_above(it.0.claim.serial))
    }

    fn refuse_if_behind(&self, known: &Known) -> bool {
        let Some((seal, _)) = known.latest.as_ref().filter(|_| self.is_behind(known)) else {
            return false;
        };
        warn!(
            serial = seal.claim.serial,
            "others serve a later version, so this site refuses all queries: settle with their \
             testimonies, or end it if a new cluster serves"
        );
        self.exposed.publish(View::default());
        true
    }

    /// It reads nothing, and a seal fits into any socket's buffer.
    async fn offer(self: Arc<Self>, listener: TcpListener) {
        loop {
            let Ok((mut stream, _)) = listener.accept().await else {
                sleep(ASK_INTERVAL).await;
                continue;
            };
            let seal = self.known().latest.as_ref().and_then(|it| borsh::to_vec(&it.0).ok());
            let _askers_business = stream.write_all(&seal.unwrap_or_default()).await;
        }
    }

    async fn keep_asking(self: Arc<Self>) {
        loop {
            let (survivors, successors) = {
                let known = self.known();
                (known.survivors.clone(), known.successors.clone())
            };
            survivors.into_iter().for_each(|address| self.listen_to(ask_survivor(address)));
            for address in successors {
                self.listen_to(ask_successor(address, self.origin.clone()));
            }
            sleep(ASK_INTERVAL).await;
        }
    }

    fn listen_to(self: &Arc<Self>, asked: impl Future<Output = Option<Seal>> + Send + 'static) {
        let news = self.clone();
        tokio::spawn(async move {
            if let Ok(Some(seal)) = timeout(ASK_TIMEOUT, asked).await {
                news.hear(seal);
            }
        });
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn ask_survivor(address: SocketAddr) -> Option<Seal> {
    let (stream, mut bytes) = (TcpStream::connect(address).await.ok()?, Vec::new());
    stream.take(MAX_BYTES as u64).read_to_end(&mut bytes).await.ok()?;
    borsh::from_slice(&bytes).ok()
}

/// As any client would.
async fn ask_successor(address: SocketAddr, origin: Name) -> Option<Seal> {
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).await.ok()?;
    socket.connect(address).await.ok()?;
    let name = DomainName::from_octets([septet_zone::seal::SEAL_LABEL, origin.as_slice()].concat())
        .ok()?;
    let mut query = MessageBuilder::new_vec().question();
    query.push((name, Rtype::TXT)).ok()?;
    let mut query = query.additional();
    let ask_for_signatures = query.opt(|opt| {
        opt.set_dnssec_ok(true);
        opt.set_udp_payload_size(MAX_BYTES as u16);
        Ok(())
    });
    ask_for_signatures.ok()?;
    socket.send(query.as_slice()).await.ok()?;
    let mut buffer = [0; MAX_BYTES];
    let length = socket.recv(&mut buffer).await.ok()?;
    let reply = Message::from_octets(&buffer[..length]).ok()?;
    let mut records = reply.answer().ok()?.limit_to::<UnknownRecordData<_>>();
    let (txt, rrsig) = (records.next()?.ok()?, records.next()?.ok()?);
    Seal::parse(txt.data().data(), rrsig.data().data())
}

#[cfg(test)]
mod tests {
    use super::*;
    use ed25519_dalek::{Signer, SigningKey};
    use septet_ledger::testing::Log;
    use septet_zone::{Claim, Validity};

    /// Whether a survivor whose estate has serial 5 refuses once it has heard of serial 9. The seals
    /// of its testimony and of that serial bear these dates.
    fn refuses(testified_s: u32, heard_s: u32) -> bool {
        let origin = Log::new(1, 0).cluster.origin.clone();
        let secret = SigningKey::from_bytes(&[7; 32]);
        let key = ZoneKey(secret.verifying_key().to_bytes());
        let [testified, heard] = [(5, testified_s), (9, heard_s)].map(|(serial, inception)| {
            let validity = Validity { inception, expiration: 10_000 };
            let claim = Claim { serial, validity, whole: true, ..Claim::default() };
            Seal { claim, signature: secret.sign(&claim.message(&origin, &key)).to_bytes() }
        });
        let news = News {
            origin,
            key,
            site: 1,
            testified: Some(testified),
            serve_stale: false,
            exposed: Exposed::default(),
            started: Instant::now(),
            known: Known { covered: vec![5], ..Known::default() }.into(),
        };
        news.hear(heard);
        news.is_behind(&news.known())
    }

    /// The clocks were ahead when its testimony was sealed, and have been set right.
    #[test]
    fn a_testimony_that_is_dated_ahead_hides_no_later_estate() {
        assert!(refuses(9_000, 3_000), "it denies saved updates");
    }

    /// The cluster was rolled back from serial 9, and the estate is of the history since.
    #[test]
    #[should_panic(expected = "it refuses all queries")]
    fn known_bug_127_a_survivor_believes_a_lost_history() {
        assert!(!refuses(3_000, 2_000), "it refuses all queries");
    }
}
