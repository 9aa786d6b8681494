//! One TCP connection, plain or under TLS. Messages are pipelined, and each reply is sent when it
//! is ready, in any order (RFC 7766 §6.2.1.1).

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use septet_zone::answer::{TCP_REPLY_BYTES, Transport};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use super::Service;
use super::bequest::{Bequest, CutShort};
use super::output::Output;
use crate::front::Incoming;
use crate::intake::{self, Intake};
use crate::listener::end_turn_if_long;
use crate::room::{DeferredQueries, Seats};
use crate::secondaries::Sending;
use crate::stop::{Phase, has_outcome, is_left_to_heir};
use crate::{Response, Slot, View, Wait, uptime};

/// Room made for each read.
pub const READ_BYTES: usize = 4 << 10;
/// The same after a read that has filled that room with a registrar's updates.
const BUSY_READ_BYTES: usize = 16 << 10;
/// A connection has this part again of the memory for waiting queries, for when strangers have
/// filled what all share. By default that is about 50 queries, or 13,000 at a listed address.
const RESERVE_DIVISOR: usize = 2_048;
const LISTED_RESERVE_DIVISOR: usize = 8;
/// So many updates may [pass the clerk](Intake::pass) before the connection looks at its verdicts again.
const MAX_PASSING: usize = 64;
/// How long a client has to take its last replies and close.
const LINGER: Duration = Duration::from_millis(100);
/// A client that closes its half just after its last message still wants the replies. One that does
/// so after this long has given up on them, and is owed none (RFC 7766 §6.2.4). Keeping its
/// connection would hold up the next one from that port, once its machine has forgotten this one.
const GIVEN_UP_AFTER: Duration = Duration::from_millis(500);

thread_local! {
    /// Room for the longest reply, lent to the connection that is answering. One for each
    /// connection would be 128 MB to clear when 2,000 registrars call at once.
    static REPLY: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Serves until the client is done or the server stops. `input` has been read already. If it
/// `may_be_handed_back`, the connection may be left open with the updates that were cut short.
pub async fn serve(
    reader: impl AsyncRead + Unpin,
    writer: impl AsyncWrite + Unpin,
    input: BytesMut,
    (client, may_be_handed_back): (IpAddr, bool),
    service: &Service,
    slot: &Arc<Slot>,
) -> io::Result<Option<CutShort>> {
    let (intake, clerk) = Intake::new(service.updates.clone(), Default::default());
    let clerk = clerk.of_connection(&service.rush, slot.clone(), service.loans.clone());
    let divisor = if slot.is_listed() { LISTED_RESERVE_DIVISOR } else { RESERVE_DIVISOR };
    let reserve = Seats::new(service.limits.waiting_query_bytes / divisor);
    let state = Connection {
        may_be_handed_back,
        ..Connection::new(service, client, intake, reserve, input)
    };
    // In one task, an update needs one turn on its way in and one on its way out. The clerk gives way
    // between signature checks, so queries do not wait for them. In a set it is polled only for work.
    let mut clerk = FuturesUnordered::from_iter([slot.run_part(clerk.submit_all())]);
    tokio::select! {
        biased;
        ended = converse(reader, writer, state, slot) => ended,
        _ = clerk.next() => Ok(None),
    }
}

/// Reads messages, and writes their replies.
async fn converse(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    mut state: Connection<'_>,
    slot: &Slot,
) -> io::Result<Option<CutShort>> {
    let service = state.service;
    let mut published = service.exposed.subscribe();
    let mut next_phase = pin!(phase_after(Phase::Serving, service.phase.clone()));
    // Setting a timer for each message would cost more than answering it. So one may ring too early.
    let mut alarm = pin!(sleep(service.patience(Phase::Serving)));
    loop {
        end_turn_if_long().await;
        let phase = *service.phase.borrow();
        let now = state.answer(phase);
        let (is_owed, has_output) = (state.is_owed(), state.output.is_pending());
        state.is_spent |= state.spent_at.take_if(|at| *at <= Instant::now()).is_some();
        let wanted_bytes = state.wanted_bytes(phase);
        if state.output.has_overflowed() {
            return Ok(None);
        }
        let is_transferring = state.transfer.is_some();
        state.sending.take_if(|_| !is_transferring && !has_output);
        if !(wanted_bytes > 0 || is_owed || has_output || is_transferring) {
            match state.bequest.cut_short() {
                None => break,
                cut_short => return Ok(cut_short),
            }
        }
        // A transfer may wait for a whole serial period.
        let awaits_zone = is_transferring && !has_output && phase == Phase::Serving;
        slot.set_activity(state.last_used, is_transferring);
        let (is_backed_up, has_waiting) = (state.is_backed_up, state.room.has_waiting());
        let until_tick = state.room.until_tick(now);
        let has_room = !state.output.is_full();
        let may_read = wanted_bytes > 0 && has_room && !is_backed_up && !is_transferring;
        state.listening_since = may_read.then(|| state.listening_since.unwrap_or(now));
        let idle_at =
            (!is_owed && !awaits_zone).then(|| state.last_progress + service.patience(phase));
        let due = idle_at.into_iter().chain(state.spent_at).min();
        if let Some(due) = due.filter(|due| {
            *due < alarm.deadline() || (alarm.is_elapsed() && *due > alarm.deadline())
        }) {
            alarm.as_mut().reset(due);
        }
        let mut reader = (&mut reader).take(wanted_bytes);
        let (waiting_updates, intake, output, bequest) =
            (&mut state.waiting_updates, &state.intake, &mut state.output, &mut state.bequest);
        let move_output = poll_fn(|context| {
            if has_output
                && let Poll::Ready(written) = pin!(output.write_to(&mut writer)).poll(context)
            {
                return Poll::Ready(written.map(|()| Progress::Written));
            }
            if *waiting_updates == 0 {
                return Poll::Pending;
            }
            let put = |number, reply: &[u8]| {
                *waiting_updates -= 1;
                let is_left = is_left_to_heir(&service.leaves_updates_to_heir, reply);
                if !(is_left && !is_transferring && bequest.leave(number, reply)) {
                    bequest.settle(number, has_outcome(reply));
                    output.put(reply);
                }
            };
            intake.poll_replies(context, put).map(|()| Ok(Progress::Verdicts))
        });
        tokio::select! {
            biased;
            progress = move_output => match progress? {
                Progress::Written => state.last_progress = Instant::now(),
                Progress::Verdicts => state.have_put_verdicts(slot),
            },
            next = async { state.transfer.as_mut()?.recv().await }, if is_transferring && has_room => {
                match next {
                    Some(message) => {
                        state.sending.get_or_insert_with(Sending::begin);
                        state.output.put(&message);
                    }
                    None => state.transfer = None,
                }
            }
            Ok(()) = published.changed(), if has_waiting => state.review(),
            () = &mut next_phase => next_phase.set(phase_after(*service.phase.borrow(), service.phase.clone())),
            () = state.intake.moved(), if is_backed_up => {}
            read = reader.read_buf(&mut state.input), if may_read => state.have_read(read)?,
            () = async { sleep(until_tick).await }, if has_waiting => {}
            () = &mut alarm, if due.is_some() => if idle_at.is_some_and(|at| at <= alarm.deadline()) {
                break;
            },
        }
    }
    timeout(LINGER, part(reader, writer)).await?.map(|()| None)
}

/// What has become of a connection's output.
enum Progress {
    Written,
    Verdicts,
}

/// A connection keeps one, since joining and leaving the list of all that wait touches their memory too.
async fn phase_after(phase: Phase, mut phases: watch::Receiver<Phase>) {
    if phases.wait_for(|it| *it > phase).await.is_err() {
        std::future::pending().await
    }
}

/// Closing with input unread would reset the connection, and replies on their way could be lost.
async fn part(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    writer.shutdown().await?;
    tokio::io::copy(&mut reader, &mut tokio::io::sink()).await.map(drop)
}

/// The messages on their way in and out.
struct Connection<'a> {
    service: &'a Service,
    client: IpAddr,
    /// The messages of a zone transfer. Further requests wait for its end.
    transfer: Option<mpsc::Receiver<Vec<u8>>>,
    /// From a transfer's first message until the kernel has its last, since an exit would cut it off.
    sending: Option<Sending>,
    /// Read into only while it holds no whole message, which bounds it.
    input: BytesMut,
    more_input: bool,
    /// Since when it has been ready to read, and nothing has come.
    listening_since: Option<Duration>,
    has_given_up: bool,
    /// See [`Intake::spent_at`]. Once that has come, it stays so.
    spent_at: Option<Instant>,
    is_spent: bool,
    had_message: bool,
    output: Output,
    reply: Vec<u8>,
    room: DeferredQueries<IpAddr>,
    reserve: Seats,
    /// Its updates go by their numbers.
    intake: Intake<u64>,
    updates_read: u64,
    /// The input holds a whole message, which waits for the intake.
    is_backed_up: bool,
    waiting_updates: usize,
    may_be_handed_back: bool,
    bequest: Bequest,
    /// A part of a message is no progress, or a byte now and then would keep a connection open.
    last_progress: Instant,
    /// When its client last sent a whole message, or was sent the verdict on an update. Replies do
    /// not count, or a query that waits would count twice.
    last_used: Instant,
}

impl<'a> Connection<'a> {
    fn new(
        service: &'a Service,
        client: IpAddr,
        intake: Intake<u64>,
        reserve: Seats,
        input: BytesMut,
    ) -> Self {
        Connection {
            service,
            client,
            transfer: None,
            sending: None,
            input,
            more_input: true,
            listening_since: None,
            has_given_up: false,
            spent_at: None,
            is_spent: false,
            had_message: false,
            output: Output::default(),
            reply: Vec::new(),
            room: DeferredQueries::default(),
            reserve,
            intake,
            updates_read: 0,
            is_backed_up: false,
            waiting_updates: 0,
            may_be_handed_back: false,
            bequest: Bequest::default(),
            last_progress: Instant::now(),
            last_used: Instant::now(),
        }
    }

    /// Whether the client is waiting for us. Both waits are bounded.
    fn is_owed(&self) -> bool {
        !self.has_given_up && (self.waiting_updates > 0 || self.room.has_waiting())
    }

    fn have_read(&mut self, read: io::Result<usize>) -> io::Result<()> {
        self.more_input = match read {
            // TLS wants a farewell, but messages carry their length.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => false,
            read => read? > 0,
        };
        let is_late = |since| uptime() >= since + GIVEN_UP_AFTER;
        self.has_given_up = self.listening_since.take().is_some_and(is_late) && !self.more_input;
        Ok(())
    }

    /// A server that is stopping reads only the rest of a message, or a connection's first.
    fn wanted_bytes(&self, phase: Phase) -> u64 {
        match phase {
            _ if !self.more_input || self.is_spent => 0,
            Phase::Serving => u64::MAX,
            Phase::Draining if !self.input.is_empty() || !self.had_message => {
                let length = self.input.first_chunk().map_or(0, |bytes| u16::from_be_bytes(*bytes));
                (2 + u64::from(length)).saturating_sub(self.input.len() as u64)
            }
            _ => 0,
        }
    }

    fn review(&mut self) {
        let exposed = &self.service.exposed;
        self.room.review(&exposed.load(), uptime());
    }

    /// Deals with the queries whose wait is over and the whole messages in the input, until the
    /// output is full. Returns the time.
    fn answer(&mut self, phase: Phase) -> Duration {
        let exposed = &self.service.exposed;
        let now = uptime();
        if first_message(&self.input).is_some_and(is_query) && !exposed.load().decides(now) {
            exposed.want(now);
        }
        let view = exposed.load();
        if self.room.until_tick(now).is_zero() {
            self.room.review(&view, now);
        }
        if phase >= Phase::Closing {
            self.room.close();
            self.intake.close();
            if !self.service.leaves_updates_to_heir.load(Relaxed) {
                self.intake.cut_waits_short();
            }
        }
        let (mut input, mut progress) = (std::mem::take(&mut self.input), false);
        let (unread_bytes, was_filled) = (input.len(), input.len() == input.capacity());
        let mut passes = 0;
        self.is_backed_up = false;
        self.reply = REPLY.take();
        self.reply.resize(TCP_REPLY_BYTES, 0);
        while !self.output.is_full() {
            if let Some(length) = self.room.reply(&self.service.front, &view, now, &mut self.reply)
            {
                self.output.put(&self.reply[..length]);
            } else if let Some(message) = first_message(&input).filter(|_| self.transfer.is_none())
            {
                self.is_backed_up = self.intake.is_backed_up();
                if self.is_backed_up {
                    break;
                }
                self.take(message, &view, now, &mut passes);
                input.advance(2 + message.len());
                self.had_message = true;
            } else {
                break;
            }
            progress = true;
        }
        REPLY.set(std::mem::take(&mut self.reply));
        if let Some(height) = self.room.take_awaited_seal() {
            self.service.exposed.want_seal(height);
        }
        if progress {
            self.last_progress = Instant::now();
        }
        if input.len() < unread_bytes {
            self.last_used = self.last_progress;
        }
        // Thousands of connections must not each keep the memory of their busiest moment.
        if unread_bytes - input.len() > 2 * READ_BYTES {
            input = BytesMut::from(&input[..]);
        }
        self.room.shrink();
        input.reserve(if was_filled && passes > 0 { BUSY_READ_BYTES } else { READ_BYTES });
        self.input = input;
        now
    }

    fn take(&mut self, message: &[u8], view: &Arc<View>, now: Duration, passes: &mut usize) {
        if let Some(edge) = &self.service.edge
            && let Some(reply) = edge.intercept(message, Transport::Tcp, view)
        {
            if !reply.is_empty() {
                self.output.put(&reply);
            }
            return;
        }
        let mut wait = Wait::new(now);
        let incoming = Incoming::new(message, self.client, Transport::Tcp);
        let (response, transfer) =
            self.service.front.respond(view, incoming, &mut wait, now, &mut self.reply);
        self.service.traffic.count(matches!(response, Response::Update));
        self.transfer = transfer.map(|transfer| transfer.start(self.service.exposed.clone()));
        match response {
            Response::Reply(length) => self.output.put(&self.reply[..length]),
            Response::Wait => self.hold(incoming, wait, view, now),
            Response::Update => {
                self.updates_read += 1;
                let number = self.updates_read;
                let has_passed =
                    *passes < MAX_PASSING && self.intake.pass(message, self.client, number);
                *passes += usize::from(has_passed);
                if has_passed || self.intake.offer(message, self.client, number) {
                    self.waiting_updates += 1;
                    // One that passes was sent to all sites, and gets its outcome from the others.
                    if self.may_be_handed_back && !has_passed {
                        self.bequest.keep(number, message, || self.intake.is_in_doubt());
                    }
                } else {
                    self.output.put(&intake::busy_reply(message));
                }
            }
            Response::Silence => {}
        }
    }

    fn hold(&mut self, incoming: Incoming, wait: Wait, view: &View, now: Duration) {
        if wait.lacks_lease() && self.service.exposed.wanted() < now {
            self.service.exposed.want(now);
        }
        let seats = [&self.service.seats, &self.reserve];
        match seats
            .iter()
            .find_map(|seats| seats.take((incoming.message.into(), 1), wait, view, self.client))
        {
            Some(query) => self.room.admit(query, view, now),
            None => {
                if let Some(length) =
                    self.service.front.fall_back(view, incoming, now, &mut self.reply)
                {
                    self.output.put(&self.reply[..length]);
                }
            }
        }
    }

    fn have_put_verdicts(&mut self, slot: &Slot) {
        self.bequest.take_barred().for_each(|refusal| self.output.put(&refusal));
        self.spent_at = self.intake.spent_at();
        self.last_progress = Instant::now();
        self.last_used = self.last_progress;
        if slot.has_brought_update() {
            self.output.borrow_if_full(&self.service.output_loans, || self.intake.registrar());
        }
    }
}

fn is_query(message: &[u8]) -> bool {
    message.get(2).is_some_and(|flags| flags & 0xf8 == 0)
}

/// Each message follows two bytes with its length (RFC 1035 §4.2.2).
fn first_message(input: &[u8]) -> Option<&[u8]> {
    let (length, rest) = input.split_first_chunk()?;
    rest.get(..usize::from(u16::from_be_bytes(*length)))
}
