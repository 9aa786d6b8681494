//! One TCP connection. Messages are pipelined, and each reply is sent when it is ready, in any
//! order (RFC 7766 §6.2.1.1).

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut, BytesMut};
use septet_zone::answer::{TCP_REPLY_BYTES, Transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::{Activity, Service, SharedActivity};
use crate::intake::{self, Intake};
use crate::respond::{self, Response};

/// Room made for each read.
const READ_BYTES: usize = 4 << 10;
/// With this much unsent, nothing more is read until the client takes some.
const PAUSE_OUTPUT_BYTES: usize = 32 << 10;
/// Verdicts go on arriving during such a pause. A client that leaves this much unread is dropped.
const MAX_OUTPUT_BYTES: usize = 1 << 20;
/// More get SERVFAIL. Pausing instead would make queries wait behind them.
const MAX_WAITING_UPDATES: usize = 16_384;
/// A block brings many verdicts at once.
const VERDICTS_PER_WRITE: usize = 256;

pub async fn serve(
    mut stream: TcpStream,
    service: Arc<Service>,
    activity: Arc<SharedActivity>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let (mut reader, mut writer) = stream.split();
    // Bounded by MAX_WAITING_UPDATES.
    let (sender, mut verdicts) = mpsc::unbounded_channel();
    let (intake, clerk) = Intake::new(service.updates.clone(), service.budget.clone());
    // A task of its own, so that queries do not wait for signature checks. It ends with this one.
    let mut clerk_task = JoinSet::new();
    clerk_task.spawn(clerk.run(move |(), reply| drop(sender.send(reply))));

    let mut state = Connection::new(intake);
    let (mut more_input, mut replies) = (true, Vec::new());
    loop {
        state.take_messages(&service);
        let (awaits_verdict, has_output) = (state.waiting_updates > 0, !state.output.is_empty());
        // A client that has closed only its own half still gets all replies.
        if !(more_input || awaits_verdict || has_output) || state.output.len() > MAX_OUTPUT_BYTES {
            return Ok(());
        }
        activity.set(Activity { awaits_verdict, last_progress: state.last_progress });
        let idle = sleep_until(state.last_progress + service.limits.tcp_idle);
        let may_read = more_input && !state.is_paused();
        tokio::select! {
            biased;
            written = writer.write_buf(&mut state.output), if has_output => {
                written?;
                state.last_progress = Instant::now();
            }
            1.. = verdicts.recv_many(&mut replies, VERDICTS_PER_WRITE) => {
                replies.drain(..).for_each(|reply| state.put_verdict(&reply));
            }
            read = reader.read_buf(&mut state.input), if may_read => more_input = read? > 0,
            () = idle, if !awaits_verdict => return Ok(()),
        }
    }
}

/// The bytes on their way in and out.
struct Connection {
    /// Read into only while it holds no whole message, which bounds it.
    input: BytesMut,
    output: BytesMut,
    reply: Vec<u8>,
    intake: Intake<()>,
    waiting_updates: usize,
    /// A part of a message is no progress, or a byte now and then would keep a connection open.
    last_progress: Instant,
}

impl Connection {
    fn new(intake: Intake<()>) -> Connection {
        Connection {
            input: BytesMut::new(),
            output: BytesMut::new(),
            reply: vec![0; TCP_REPLY_BYTES],
            intake,
            waiting_updates: 0,
            last_progress: Instant::now(),
        }
    }

    fn is_paused(&self) -> bool {
        self.output.len() >= PAUSE_OUTPUT_BYTES
    }

    /// Deals with the whole messages in the input, until the output is full.
    fn take_messages(&mut self, service: &Service) {
        let snapshot = service.exposed.load();
        let mut progress = false;
        while let Some(message) = first_message(&self.input).filter(|_| !self.is_paused()) {
            let snapshot = snapshot.exposed.as_ref().map(|served| &served.snapshot);
            match respond::to_message(message, snapshot, Transport::Tcp, &mut self.reply) {
                Response::Reply(length) => put_message(&mut self.output, &self.reply[..length]),
                Response::Update => {
                    if self.waiting_updates < MAX_WAITING_UPDATES && self.intake.offer(message, ())
                    {
                        self.waiting_updates += 1;
                    } else {
                        put_message(&mut self.output, &intake::busy_reply(message));
                    }
                }
                Response::Silence => {}
            }
            self.input.advance(2 + message.len());
            progress = true;
        }
        if progress {
            self.last_progress = Instant::now();
        }
        self.input.reserve(READ_BYTES);
    }

    fn put_verdict(&mut self, reply: &[u8]) {
        self.waiting_updates -= 1;
        self.last_progress = Instant::now();
        put_message(&mut self.output, reply);
    }
}

/// Each message follows two bytes with its length (RFC 1035 §4.2.2).
fn first_message(input: &[u8]) -> Option<&[u8]> {
    let (length, rest) = input.split_first_chunk()?;
    rest.get(..usize::from(u16::from_be_bytes(*length)))
}

fn put_message(output: &mut BytesMut, message: &[u8]) {
    output.put_u16(message.len() as u16);
    output.put_slice(message);
}
