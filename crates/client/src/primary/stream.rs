//! Reads the messages of an AXFR (RFC 5936) or an IXFR (RFC 1995) as steps. It does no I/O.

use domain::{
    base::{
        Message, Serial,
        iana::{Class, Opcode, Rcode, Rtype},
    },
    dep::octseq::Parser,
};
use septet_ledger::update::read_record;
use septet_server::tsig::BadReply;
use septet_zone::{Name, Record};
use std::io::{self, ErrorKind};

/// The serial, and the four numbers behind it.
const SOA_END_BYTES: usize = 20;

/// Why a primary's reply cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Failure {
    #[error("{}", connection_problem(.0))]
    Connection(#[from] io::Error),
    #[error("{0}")]
    Tsig(#[from] BadReply),
    #[error("it answers {0}: check that it has the zone, and allows this address and key")]
    Refused(Rcode),
    #[error("its reply is malformed: {0}")]
    Malformed(&'static str),
}

fn connection_problem(error: &io::Error) -> String {
    match error.kind() {
        ErrorKind::UnexpectedEof => "it has closed the connection before the end".into(),
        ErrorKind::WouldBlock | ErrorKind::TimedOut => "it does not answer".into(),
        _ => error.to_string(),
    }
}

/// What happens to one record. Its name is within the zone, and it is no SOA of the zone's.
#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// Otherwise it is deleted.
    pub is_added: bool,
    /// In canonical form.
    pub record: Record,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Start,
    AfterFirstSoa,
    Whole,
    Deleting,
    /// On the way to this serial.
    Adding(u32),
    Ended,
}

/// How far one reply has been read.
pub struct Stream {
    origin: Name,
    /// The serial that an IXFR was asked from.
    from: Option<u32>,
    is_transfer: bool,
    state: State,
    serial: u32,
    is_whole: Option<bool>,
}

impl Stream {
    /// For the reply to an IXFR `from` a serial, or else to an AXFR.
    pub fn of_transfer(origin: &Name, from: Option<u32>) -> Self {
        let origin = origin.clone();
        Self { origin, from, is_transfer: true, state: State::Start, serial: 0, is_whole: None }
    }

    /// For the reply to a query for the SOA.
    pub(super) fn of_soa(origin: &Name) -> Self {
        Self { is_transfer: false, ..Self::of_transfer(origin, None) }
    }

    /// That of the first SOA.
    pub fn serial(&self) -> u32 {
        self.serial
    }

    /// Whether it has the whole zone. None until the second record shows that.
    pub fn is_whole(&self) -> Option<bool> {
        self.is_whole
    }

    /// Whether the closing SOA has come.
    pub fn has_ended(&self) -> bool {
        self.state == State::Ended
    }

    /// Appends the steps of the next `message`.
    pub fn read(&mut self, message: &[u8], steps: &mut Vec<Step>) -> Result<(), Failure> {
        let unreadable = || Failure::Malformed("a record cannot be read");
        let parsed = check_header(message)?;
        let mut reader = Parser::from_ref(message);
        reader.seek(parsed.answer().map_err(|_| unreadable())?.pos()).map_err(|_| unreadable())?;
        for _ in 0..parsed.header_counts().ancount() {
            let (class, record) = read_record(&mut reader).map_err(|_| unreadable())?;
            if class != Class::IN {
                return Err(Failure::Malformed("a record is not of class IN"));
            } else if record.rtype == Rtype::SOA && record.name == self.origin {
                let end = record.rdata.last_chunk::<SOA_END_BYTES>().ok_or_else(unreadable)?;
                self.take_soa(u32::from_be_bytes([end[0], end[1], end[2], end[3]]))?;
            } else if self.is_transfer {
                let is_added = self.take_other()?;
                // A primary should not have records outside the zone (RFC 5936 section 3.1).
                steps.extend(
                    record.name.ends_with(&self.origin).then_some(Step { is_added, record }),
                );
            }
        }
        if self.state == State::Start {
            return Err(Failure::Malformed("it lacks the zone's SOA"));
        }
        Ok(())
    }

    fn take_soa(&mut self, serial: u32) -> Result<(), Failure> {
        let is_last = serial == self.serial;
        let has_no_news = self.from.is_some_and(|from| Serial(serial) <= Serial(from));
        (self.state, self.is_whole) = match self.state {
            State::Start => {
                self.serial = serial;
                match has_no_news || !self.is_transfer {
                    true => (State::Ended, Some(false)),
                    false => (State::AfterFirstSoa, None),
                }
            }
            State::AfterFirstSoa | State::Whole if is_last => (State::Ended, Some(true)),
            State::AfterFirstSoa if Some(serial) == self.from => (State::Deleting, Some(false)),
            State::Deleting => (State::Adding(serial), Some(false)),
            State::Adding(reached) if reached == serial => {
                (if is_last { State::Ended } else { State::Deleting }, Some(false))
            }
            _ => return Err(Failure::Malformed("its serials do not follow each other")),
        };
        Ok(())
    }

    /// Whether the record is added.
    fn take_other(&mut self) -> Result<bool, Failure> {
        match self.state {
            State::AfterFirstSoa => (self.state, self.is_whole) = (State::Whole, Some(true)),
            State::Start | State::Ended => {
                return Err(Failure::Malformed("a record lies outside its first and last SOA"));
            }
            State::Whole | State::Deleting | State::Adding(_) => {}
        }
        Ok(self.state != State::Deleting)
    }
}

pub(super) fn check_header(message: &[u8]) -> Result<Message<&[u8]>, Failure> {
    let message = Message::from_octets(message).or(Err(Failure::Malformed("it has no header")))?;
    let header = message.header();
    if !header.qr() || header.tc() || header.opcode() != Opcode::QUERY {
        Err(Failure::Malformed("its flags are wrong"))
    } else if header.rcode() != Rcode::NOERROR {
        Err(Failure::Refused(header.rcode()))
    } else {
        Ok(message)
    }
}
