//! What a primary does unasked: NOTIFY (RFC 1996), and forgetting old versions.

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use domain::base::iana::{Opcode, Rcode, Rtype};
use domain::base::{Message, MessageBuilder};
use futures::future::{join, join_all};
use septet_zone::Name;
use septet_zone::answer::UDP_REPLY_BYTES;
use tokio::net::UdpSocket;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::Primary;
use crate::Exposed;
use crate::tsig::{Key, Signer};

/// The serial may change a hundred times a second. A secondary hears of it once in this time.
const NOTIFY_PAUSE: Duration = Duration::from_secs(1);
const REPLY_LIMIT: Duration = Duration::from_secs(2);
/// For one serial (RFC 1996 §3.6).
const MAX_ATTEMPTS: u32 = 5;
const TRIM_PAUSE: Duration = Duration::from_secs(1);

pub struct Target {
    pub to: SocketAddr,
    pub from: Option<IpAddr>,
    pub key: Option<Arc<Key>>,
}

/// Never ends.
pub async fn run(primary: Arc<Primary>, exposed: Exposed) {
    let notifying = join_all(primary.targets.iter().map(|target| target.follow(&exposed)));
    join(notifying, trim(&primary, &exposed)).await;
}

async fn trim(primary: &Arc<Primary>, exposed: &Exposed) -> Infallible {
    loop {
        sleep(TRIM_PAUSE).await;
        if let (primary, Some(current)) = (primary.clone(), exposed.current()) {
            // A panic was reported when it happened.
            let _ = spawn_blocking(move || primary.history.trim(&current)).await;
        }
    }
}

impl Target {
    async fn follow(&self, exposed: &Exposed) -> Infallible {
        let (mut known, mut attempts_left, mut was_failing) = (None, 0, false);
        loop {
            sleep(NOTIFY_PAUSE).await;
            let zone = exposed.current().map(|it| (it.snapshot.origin().clone(), it.serial()));
            let Some((origin, serial)) = zone else { continue };
            if known.replace(serial) != Some(serial) {
                attempts_left = MAX_ATTEMPTS;
            }
            if attempts_left == 0 {
                continue;
            }
            let result = self.notify(&origin).await;
            attempts_left = if result.is_ok() { 0 } else { attempts_left - 1 };
            let result = result.and_then(|rcode| match rcode {
                Rcode::NOERROR => Ok(()),
                _ => Err(io::Error::other(format!("it replied {rcode}"))),
            });
            if let (Err(error), false) = (&result, was_failing) {
                tracing::warn!(to = %self.to, %error, "NOTIFY failed; check that secondary");
            }
            was_failing = result.is_err();
        }
    }

    /// Any reply ends the retries (RFC 1996 §3.6 and §3.12). It does no more, so its signature is
    /// not checked.
    async fn notify(&self, origin: &Name) -> io::Result<Rcode> {
        let any: IpAddr = match self.to {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind((self.from.unwrap_or(any), 0)).await?;
        socket.connect(self.to).await?;
        let id = rand::random();
        socket.send(&self.message(origin, id)?).await?;
        let mut buffer = [0; UDP_REPLY_BYTES];
        let length = timeout(REPLY_LIMIT, socket.recv(&mut buffer)).await??;
        let header = Message::from_slice(&buffer[..length]).map_err(io::Error::other)?.header();
        match header.id() == id {
            true => Ok(header.rcode()),
            false => Err(io::Error::other("its reply is to another message")),
        }
    }

    fn message(&self, origin: &Name, id: u16) -> io::Result<Vec<u8>> {
        let mut message = MessageBuilder::new_vec().question();
        let header = message.header_mut();
        header.set_id(id);
        header.set_opcode(Opcode::NOTIFY);
        header.set_aa(true);
        message.push((origin, Rtype::SOA)).map_err(io::Error::other)?;
        let mut message = message.finish();
        if let Some(key) = self.key.clone() {
            Signer::new(key).sign(&mut message);
        }
        Ok(message)
    }
}
