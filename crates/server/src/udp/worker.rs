//! One thread of a crew. In turn it answers a batch from the sockets, and one that has waited.

use std::net::UdpSocket;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, mem, thread};

use septet_zone::answer::{Transport, UDP_REPLY_BYTES};

use super::Service;
use super::crew::{Crew, Round};
use super::held::Held;
use super::pace::{Next, Pace};
use super::parcels::{Datagram, Full, Left, Parcel, Room};
use crate::counts::{self, Event};
use crate::front::Incoming;
use crate::sys::{self, BATCH, Inbox};
use crate::{Response, View, Wait, uptime};

/// How often an idle lead looks whether it should stop. It cannot be woken by shutting its sockets
/// down, which would silence the other processes that hold them too.
const STOP_CHECK: Duration = Duration::from_millis(16);
/// A lead that is held up cannot call for help. So one helper reads this often without a call.
const DEPUTY_CHECK: Duration = Duration::from_millis(16);
/// The numbers of those two in their crew.
const LEAD: usize = 0;
const DEPUTY: usize = 1;
/// How often a thread that has stopped reading looks at the queries that still wait.
const FINISH_CHECK: Duration = Duration::from_millis(1);
/// A crew that has had due queries for this long is overloaded. It then answers so many batches of
/// those for each that it reads.
const OVERLOADED_AFTER: Duration = Duration::from_millis(200);
const OVERLOADED_BATCHES: usize = 4;

type Buffers = [[u8; UDP_REPLY_BYTES]];

pub struct Worker {
    /// For its replies, whichever of the crew's sockets the queries came by.
    pub socket: Arc<UdpSocket>,
    pub service: Service,
    pub crew: Arc<Crew>,
    pub room: Arc<Room>,
}

impl Worker {
    /// Reads until there is a `deadline`, and then empties the room.
    pub fn run(&self, number: usize, deadline: &OnceLock<Duration>) {
        let buffers = &mut vec![[0; UDP_REPLY_BYTES]; BATCH];
        self.serve(number, deadline, buffers);
        loop {
            let may_wait = uptime() < *deadline.wait();
            if !may_wait {
                self.room.close();
            }
            match self.answer_due(&mut BATCH.cast_signed(), may_wait, buffers) {
                Left::Nothing => return,
                Left::Waiting(_) => thread::sleep(FINISH_CHECK),
                Left::Due(_) => {}
            }
        }
    }

    fn serve(&self, number: usize, deadline: &OnceLock<Duration>, buffers: &mut Buffers) {
        let (crew, mut inbox, mut round) =
            (&self.crew, Inbox::default(), Round::new(&self.crew, number));
        let mut pace = Pace::new(if number == LEAD { self.service.linger } else { Duration::ZERO });
        let (mut patience, mut left, mut credit) = (Duration::ZERO, Left::Nothing, 0);
        let mut held = Held::new(self.service.exposed.clone());
        while deadline.get().is_none() {
            let failure = round.gather(&mut inbox, mem::take(&mut patience)).err();
            let now = uptime();
            let next = pace.after(inbox.datagrams().len(), now);
            if next == Next::Call {
                crew.call_helper();
            }
            let has_more = matches!(next, Next::Read | Next::Call) || matches!(left, Left::Due(_));
            held.pass(&mut inbox, now, has_more, |it, arrived| {
                self.answer_new(it, arrived, buffers)
            });
            let is_overloaded = matches!(left, Left::Due(length) if length >= OVERLOADED_AFTER);
            let batches = if is_overloaded { OVERLOADED_BATCHES } else { 1 };
            credit = credit.min(0) + (batches * BATCH).cast_signed();
            left = self.answer_due(&mut credit, true, buffers);
            match (next, left) {
                _ if has_more => {}
                (Next::Read | Next::Call, _) | (_, Left::Due(_)) => {}
                (Next::Linger(length), _) => thread::sleep(length),
                (Next::Wait, Left::Waiting(length)) if number == LEAD => patience = length,
                (Next::Wait, _) if number == LEAD => patience = STOP_CHECK,
                (Next::Wait, _) if number == DEPUTY => crew.rest(DEPUTY_CHECK),
                (Next::Wait, _) => crew.rest(Duration::MAX),
            }
            if let Some(error) = failure.filter(|e| e.kind() != io::ErrorKind::Interrupted) {
                tracing::warn!(%error, "cannot receive DNS over UDP; trying again");
                thread::sleep(STOP_CHECK);
            }
        }
        held.reduce_to(0, |it, arrived| self.answer_new(it, arrived, buffers));
    }

    /// All of the inbox had `arrived` by then.
    fn answer_new(&self, inbox: &Inbox, arrived: Duration, buffers: &mut Buffers) {
        let view = self.service.exposed.load();
        let batch = Vec::from_iter(inbox.datagrams().map(|(peer, message)| {
            let first_key = view.newest().and_then(|it| it.snapshot.first_key(message));
            Datagram { peer, message, first_key, wait: Wait::new(arrived) }
        }));
        self.answer(&batch, arrived, true, buffers);
    }

    /// Tries as many queries again as there is `credit` for.
    fn answer_due(&self, credit: &mut isize, may_wait: bool, buffers: &mut Buffers) -> Left {
        let mut parcels = Vec::new();
        let left = self.room.take_due(credit, &mut parcels);
        if parcels.is_empty() {
            return left;
        }
        if matches!(left, Left::Due(length) if !length.is_zero()) {
            self.crew.call_helper();
        }
        let datagrams = Vec::from_iter(parcels.iter().flat_map(Parcel::datagrams));
        for batch in datagrams.chunks(BATCH) {
            self.answer(batch, uptime(), may_wait, buffers);
        }
        // Those that now have their lease may be back in the room, to wait for a version.
        if let Left::Due(_) = left { left } else { Left::Due(Duration::ZERO) }
    }

    fn answer(&self, batch: &[Datagram], now: Duration, may_wait: bool, buffers: &mut Buffers) {
        let (view, mut waiting) = (self.service.exposed.load(), Vec::new());
        if let Some(newest) = view.newest().filter(|_| batch.len() > 1) {
            let first_keys = batch.iter().filter_map(|it| it.first_key);
            newest.snapshot.prefetch_for(first_keys, !view.holds_denial(&batch[0].wait));
        }
        let replies = batch.iter().zip(&mut *buffers).filter_map(|(&datagram, buffer)| {
            let length = self.take(datagram, (&view, now), &mut waiting, buffer)?;
            Some((datagram.peer, &buffer[..length]))
        });
        sys::send(&self.socket, replies);
        for alike in waiting.chunk_by(|one, other| one.wait == other.wait) {
            match if may_wait { self.room.admit(alike, now) } else { Err(Full::OfBytes) } {
                Ok(()) => {}
                Err(Full::OfWork) => alike.iter().for_each(|_| counts::event(Event::Shed)),
                Err(Full::OfBytes) => self.fall_back(alike, &view, now, buffers),
            }
        }
    }

    /// The length of the reply, if there is one to send with this batch.
    #[inline]
    fn take<'m>(
        &self,
        Datagram { peer, message, first_key, mut wait }: Datagram<'m>,
        (view, now): (&Arc<View>, Duration),
        waiting: &mut Vec<Datagram<'m>>,
        out: &mut [u8],
    ) -> Option<usize> {
        let Service { front, intake, edge, .. } = &self.service;
        if let Some(edge) = edge.as_ref().filter(|_| wait == Wait::new(now))
            && let Some(reply) = edge.intercept(message, Transport::Udp, view)
        {
            sys::send(&self.socket, (!reply.is_empty()).then_some((peer, reply.as_slice())));
            return None;
        }
        let incoming = Incoming { first_key, ..Incoming::new(message, peer.ip(), Transport::Udp) };
        match front.respond(view, incoming, &mut wait, now, out).0 {
            Response::Reply(length) => return Some(length),
            Response::Wait => {
                waiting.reserve(BATCH - waiting.len());
                waiting.push(Datagram { peer, message, first_key, wait });
            }
            // One that finds no room gets silence: `nsupdate` then sends again, but not after an error.
            Response::Update => {
                intake.offer(message, peer.ip(), (self.socket.clone(), *peer));
            }
            Response::Silence => {}
        }
        None
    }

    #[cold]
    fn fall_back(&self, batch: &[Datagram], view: &View, now: Duration, buffers: &mut Buffers) {
        let replies =
            batch.iter().zip(buffers).filter_map(|(&Datagram { peer, message, .. }, buffer)| {
                let incoming = Incoming::new(message, peer.ip(), Transport::Udp);
                let length = self.service.front.fall_back(view, incoming, now, buffer)?;
                Some((peer, &buffer[..length]))
            });
        sys::send(&self.socket, replies);
    }
}
