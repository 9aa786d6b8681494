//! All that lies between a socket and the zone, with no socket. Only built with `testing`.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use septet_zone::answer::{TCP_REPLY_BYTES, Transport, UDP_REPLY_BYTES};

use crate::front::{Front, Incoming};
pub use crate::outside::{ntp::Client as NtpClient, readings::Readings};
use crate::{Response, Settings, View, Wait};

/// A server that is handed its messages.
pub struct Socketless(Front);

impl Socketless {
    /// Fails as [`Settings::check`] does.
    pub fn new(settings: &Settings) -> io::Result<Socketless> {
        Front::new(settings, Default::default()).map(Socketless)
    }

    /// The replies to `message`: none to an update, and the fallback if it would have to wait.
    /// A transfer needs a tokio runtime to have been entered.
    pub fn exchange(
        &self,
        view: &View,
        message: &[u8],
        client: IpAddr,
        transport: Transport,
    ) -> Vec<Vec<u8>> {
        let (incoming, now) = (Incoming::new(message, client, transport), Duration::from_secs(1));
        let bytes = if transport == Transport::Udp { UDP_REPLY_BYTES } else { TCP_REPLY_BYTES };
        let mut buffer = vec![0; bytes];
        let length = match self.0.respond(view, incoming, &mut Wait::new(now), now, &mut buffer) {
            (_, Some(transfer)) => {
                let exposed = crate::Exposed::default();
                exposed.publish(View { wait_limit: Duration::ZERO, ..view.clone() });
                let mut messages = transfer.without_delay().start(exposed);
                return std::iter::from_fn(|| messages.blocking_recv()).collect();
            }
            (Response::Reply(length), _) => Some(length),
            (Response::Wait, _) => self.0.fall_back(view, incoming, now, &mut buffer),
            (Response::Update | Response::Silence, _) => None,
        };
        length.map(|length| buffer[..length].to_vec()).into_iter().collect()
    }
}
