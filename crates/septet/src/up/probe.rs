//! Asks a site for the SOA, as any client would, to learn whether it serves the zone.
//!
//! A marked answer does not count: sites give those in an outage, as while a date awaits confirmation.

use anyhow::Result;
use domain::base::{Message, MessageBuilder, Rtype, opt::ExtendedError};
use septet_zone::Name;
use std::{
    net::{SocketAddr, UdpSocket},
    time::Duration,
};

/// Short, since the caller asks again. A late answer counts for the next question.
const TIMEOUT: Duration = Duration::from_millis(50);

pub(super) struct Probe {
    socket: UdpSocket,
    query: Vec<u8>,
}

impl Probe {
    pub fn new(site: SocketAddr, origin: &Name) -> Result<Self> {
        let socket = UdpSocket::bind((site.ip(), 0))?;
        socket.connect(site)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        let mut query = MessageBuilder::new_vec().question();
        query.push((origin, Rtype::SOA))?;
        let mut query = query.additional();
        query.opt(|_| Ok(()))?;
        Ok(Self { socket, query: query.finish() })
    }

    pub fn is_answered(&self) -> bool {
        let _ = self.socket.send(&self.query);
        let mut buffer = [0; 512];
        while let Ok(length) = self.socket.recv(&mut buffer) {
            let Ok(reply) = Message::from_octets(&buffer[..length]) else { continue };
            let mark = reply.opt().and_then(|it| it.opt().first::<ExtendedError<&[u8]>>());
            if reply.header().aa() && reply.no_error() && mark.is_none() {
                return true;
            }
        }
        false
    }
}
