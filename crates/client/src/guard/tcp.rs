//! The guard's TCP service. Each message gets a task, and their number is bounded.
//! A [`Listener`] shares the TCP port among its clients, as it does at a replica.

use super::{Sender, arrival::Backlog, errands::AMBIGUOUS, gateway::Room, worker::Worker};
use domain::base::iana::Rcode;
use futures::{FutureExt, StreamExt, future::OptionFuture, stream, stream::FuturesUnordered};
use septet_server::{
    BEHIND_UNKNOWN, Capacity, Entrance, Limits, Listener, Place, REPEAT_WAIT, Sequencer, Slot,
    uptime,
};
use std::{io, net, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    sync::Semaphore,
    time::{Instant, sleep_until, timeout},
};

/// For each worker: messages over TCP besides the one that each connection may always have.
const SPARE_TCP_PLACES: usize = 1_024;
/// Messages of one connection that are worked on at once.
const MAX_PIPELINED: usize = 32;
/// Replies of one connection that only wait. With more, it is not read.
const MAX_WITHHELD: usize = 1_024;
/// For a whole message to come in, or to go out (RFC 7766 section 6.2.3).
const TCP_IDLE: Duration = Duration::from_secs(10);
/// How long a client has to take its last replies and close.
const LINGER: Duration = Duration::from_millis(100);

/// For one of so many `workers`. Together they take as many connections as a replica.
pub(super) fn capacity(workers: usize) -> Capacity {
    let Limits { tcp_connections, tcp_connections_per_source, .. } = Limits::default();
    Capacity {
        connections: tcp_connections.div_ceil(workers),
        connections_per_source: tcp_connections_per_source,
        threads: 1,
    }
}

/// Call it inside the worker's runtime.
pub(super) fn serve(
    worker: Arc<Worker>,
    tcp: net::TcpListener,
    capacity: Capacity,
) -> io::Result<impl Future<Output = ()>> {
    Ok(accept(worker, Listener::new(vec![Entrance::of_listener(tcp)?], capacity)))
}

async fn accept(worker: Arc<Worker>, mut listener: Listener) {
    let spare = Arc::new(Semaphore::new(SPARE_TCP_PLACES));
    loop {
        let (stream, address) = listener.accept().await;
        let (worker, spare) = (worker.clone(), spare.clone());
        let earliest_arrival = worker.heartbeat.earliest_arrival();
        let from = Sender { address, connection: Some(rand::random()), earliest_arrival };
        listener.spawn(address.ip(), false, |slot| async move {
            let _clients_business = converse(&worker, stream, from, &slot, &spare).await;
        });
    }
}

/// Replies go out in any order (RFC 7766 section 6.2.1.1), also after the input has ended.
async fn converse(
    worker: &Worker,
    stream: TcpStream,
    from: Sender,
    slot: &Slot,
    spare: &Arc<Semaphore>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let ((mut reader, mut writer), own) = (stream.into_split(), &Arc::new(Semaphore::new(1)));
    let input = (BufReader::new(&mut reader), Backlog::new(from.earliest_arrival));
    let messages = stream::unfold(input, move |(mut reader, mut backlog)| async move {
        let read = async {
            let mut message = vec![0; reader.read_u16().await?.into()];
            reader.read_exact(&mut message).await.map(|_| message)
        };
        let message = timeout(TCP_IDLE, read).await.ok()?.ok()?;
        let earliest_arrival = backlog.earliest_arrival(2 + message.len() as u64, || {
            let (now, unread) = (uptime(), rustix::io::ioctl_fionread(reader.get_ref().as_ref()));
            (now, unread.map_or(u64::MAX, |bytes| bytes + reader.buffer().len() as u64))
        });
        slot.set_activity(Instant::now(), false);
        let place = tokio::select! {
            biased;
            place = own.clone().acquire_owned() => place,
            place = spare.clone().acquire_owned() => place,
        };
        Some(((message, Sender { earliest_arrival, ..from }, place), (reader, backlog)))
    });
    let ((messages, reading), sequencer) =
        (stream::abortable(messages), Sequencer::of_connection());
    let respond = |(message, from, place): (Vec<u8>, _, _)| {
        let in_order = sequencer.enter(&message, worker.claim(&message));
        let is_late_copy = !in_order.is_last() && worker.signs_anew(&message);
        // It was signed before it came, however long it is held back here.
        let is_over_at = Instant::now() + REPEAT_WAIT;
        async move {
            if let Some(mut it) = worker.transfer(&message).await {
                return (
                    stream::poll_fn(move |task| it.poll_recv(task)).left_stream(),
                    place,
                    None,
                );
            }
            let in_turn = respond_in_turn(worker, &message, from, (in_order, is_late_copy));
            let (reply, due_at) = in_turn.await.unzip();
            (
                stream::iter(reply).right_stream(),
                place,
                due_at.flatten().map(|at| at.min(is_over_at)),
            )
        }
    };
    let (mut withheld, mut has_ended) = (FuturesUnordered::new(), false);
    let mut replies = messages.map(respond).buffer_unordered(MAX_PIPELINED).boxed();
    while !(has_ended && withheld.is_empty()) {
        let spent_at = sequencer.spent_at().filter(|_| !reading.is_aborted());
        if spent_at.is_some_and(|at| at <= Instant::now()) {
            reading.abort();
        }
        let may_go_on = !has_ended && withheld.len() < MAX_WITHHELD;
        let (mut messages, _place) = tokio::select! {
            biased;
            Some(messages) = withheld.next() => (messages, None),
            next = replies.next(), if may_go_on => match next {
                Some((messages, place, None)) => (messages, Some(place)),
                Some((messages, _, Some(due_at))) => {
                    withheld.push(sleep_until(due_at).map(move |()| messages));
                    continue;
                }
                None => {
                    has_ended = true;
                    continue;
                }
            },
            Some(()) = OptionFuture::from(spent_at.map(sleep_until)) => continue,
        };
        while let Some(reply) = messages.next().await {
            let frame = [&(reply.len() as u16).to_be_bytes(), &reply[..]].concat();
            timeout(TCP_IDLE, writer.write_all(&frame)).await??;
        }
    }
    // Closing with input unread would reset the connection, and replies on their way could be lost.
    drop((replies, writer));
    timeout(LINGER, tokio::io::copy(&mut reader, &mut tokio::io::sink())).await?.map(drop)
}

/// No site sees an update before the connection's earlier ones that could change its verdict have theirs.
async fn respond_in_turn(
    worker: &Worker,
    message: &[u8],
    from: Sender,
    (place, is_late_copy): (Place, bool),
) -> Option<(Vec<u8>, Option<Instant>)> {
    let room = Room::new();
    // It may be meant to take effect again, after an update that the gateway has not yet seen.
    let obstacle = match is_late_copy {
        true => Some(AMBIGUOUS),
        false => (!place.turn().await).then_some(BEHIND_UNKNOWN),
    };
    let (reply, due_at) = worker.respond(message, from, &room, obstacle).await?;
    if obstacle.is_some() {
        return Some((reply, due_at));
    }
    let has_outcome = reply.get(3).is_some_and(|flags| flags & 0xf != Rcode::SERVFAIL.to_int());
    place.leave_with(has_outcome, room.into_inner());
    Some((reply, due_at))
}
