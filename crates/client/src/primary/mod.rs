//! Asking a primary for its serial and its zone, over TCP and with TSIG, as a secondary does.

mod stream;

pub use stream::{Failure, Step, Stream};

use bytes::BufMut;
use domain::base::iana::{Class, Rtype};
use septet_server::tsig::{BadReply, Key, Replies};
use septet_zone::Name;
use std::{
    io::{BufReader, Read, Write},
    net::{SocketAddr, TcpStream},
    sync::Arc,
    time::Duration,
};

/// For the connection, and for the reply to a query.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// For each message of a transfer. A primary may read its whole database before the first.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);

/// A name server that has the zone.
pub struct Primary {
    /// Where it takes TCP connections.
    pub address: SocketAddr,
    /// The zone's name.
    pub origin: Name,
    /// With one, each request is signed, and each reply must be.
    pub key: Option<Arc<Key>>,
}

impl Primary {
    /// That of its SOA. Blocks.
    pub fn serial(&self) -> Result<u32, Failure> {
        Ok(self.ask(Rtype::SOA, Stream::of_soa(&self.origin), None, QUERY_TIMEOUT)?.serial())
    }

    /// Begins an IXFR `from` a serial, or else an AXFR. Blocks.
    pub fn transfer(&self, from: Option<u32>) -> Result<Transfer, Failure> {
        let qtype = if from.is_some() { Rtype::IXFR } else { Rtype::AXFR };
        self.ask(qtype, Stream::of_transfer(&self.origin, from), from, TRANSFER_TIMEOUT)
    }

    fn ask(
        &self,
        qtype: Rtype,
        stream: Stream,
        from: Option<u32>,
        timeout: Duration,
    ) -> Result<Transfer, Failure> {
        let id = rand::random();
        let mut request = request(id, &self.origin, qtype, from);
        let replies = self.key.clone().map(|key| Replies::to(&mut request, key));
        let mut socket = TcpStream::connect_timeout(&self.address, QUERY_TIMEOUT)?;
        socket.set_read_timeout(Some(timeout))?;
        socket.write_all(&[&(request.len() as u16).to_be_bytes(), &request[..]].concat())?;
        let socket = BufReader::new(socket);
        let mut transfer = Transfer { socket, id, replies, stream, steps: Vec::new() };
        while transfer.stream.is_whole().is_none() {
            transfer.read_message()?;
        }
        Ok(transfer)
    }
}

/// An IXFR has the secondary's SOA, of which only the serial counts (RFC 1995 section 3).
fn request(id: u16, origin: &Name, qtype: Rtype, serial: Option<u32>) -> Vec<u8> {
    let mut message = Vec::new();
    [id, 0, 1, 0, serial.is_some().into(), 0].into_iter().for_each(|word| message.put_u16(word));
    for rtype in [qtype].into_iter().chain(serial.map(|_| Rtype::SOA)) {
        message.put_slice(origin.as_slice());
        message.put_u16(rtype.to_int());
        message.put_u16(Class::IN.to_int());
    }
    if let Some(serial) = serial {
        let rdata = [&[0, 0], &serial.to_be_bytes()[..], &[0; 16]].concat();
        message.put_u32(0);
        message.put_u16(rdata.len() as u16);
        message.put_slice(&rdata);
    }
    message
}

/// A transfer under way.
///
/// Rule: nothing that it has given may be acted on before [`Transfer::next_steps`] gives None. Until then
/// it may break off, and the TSIG that covers the last messages may be yet to come.
pub struct Transfer {
    socket: BufReader<TcpStream>,
    id: u16,
    replies: Option<Replies>,
    stream: Stream,
    steps: Vec<Step>,
}

impl Transfer {
    /// The serial that it leads to.
    pub fn serial(&self) -> u32 {
        self.stream.serial()
    }

    /// Whether its steps add the whole zone to an empty one. A primary may answer an IXFR so.
    pub fn is_whole(&self) -> bool {
        self.stream.is_whole() == Some(true)
    }

    /// Those of the next message. Blocks.
    pub fn next_steps(&mut self) -> Result<Option<Vec<Step>>, Failure> {
        while self.steps.is_empty() && !self.stream.has_ended() {
            self.read_message()?;
        }
        Ok(Some(std::mem::take(&mut self.steps)).filter(|it| !it.is_empty()))
    }

    fn read_message(&mut self) -> Result<(), Failure> {
        let mut length = [0; 2];
        self.socket.read_exact(&mut length)?;
        let mut message = vec![0; u16::from_be_bytes(length).into()];
        self.socket.read_exact(&mut message)?;
        if !message.starts_with(&self.id.to_be_bytes()) {
            return Err(Failure::Malformed("it has another message ID"));
        }
        let is_signed = match self.replies.as_mut().map_or(Ok(true), |it| it.check(&message)) {
            // A refusal often has no TSIG, and says more than that.
            Err(BadReply::Unsigned) => {
                stream::check_header(&message).and(Err(BadReply::Unsigned.into()))
            }
            checked => checked.map_err(Failure::from),
        }?;
        self.stream.read(&message, &mut self.steps)?;
        if self.stream.has_ended() && !is_signed {
            return Err(BadReply::Unsigned.into());
        }
        Ok(())
    }
}
