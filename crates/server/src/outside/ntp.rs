//! The client's side of NTP (RFC 5905): when to ask, and which replies count. There is no socket here.

use std::collections::VecDeque;
use std::time::Duration;

use super::{HEARTBEAT, Reading};

pub const PACKET_BYTES: usize = 48;
/// Version 4, and the mode of a client.
const FIRST_OCTET: u8 = 4 << 3 | 3;
const SERVER_MODE: u8 = 4;

/// All threads share the requests, which leave at most this often.
const GAP: Duration = Duration::from_micros(200);
/// A request for which queries wait is made again after this long.
const RETRY: Duration = Duration::from_millis(2);
/// After this long without a reply, queries count on none.
const PATIENCE: Duration = Duration::from_millis(20);
/// Replies to older requests are ignored.
const MAX_OPEN: usize = 512;
/// A server is judged after so many requests and so long. If it has left half of them unanswered, it is
/// down or limits its clients' rate.
const JUDGED_AFTER: (u32, Duration) = (16, Duration::from_millis(250));
/// It is then left alone for a time, which doubles while that goes on.
const RESTS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(16)];
/// The same after a kiss-o'-death that asks for a lower rate (RFC 5905 §7.4).
const REST_AFTER_KISS: Duration = Duration::from_secs(64);

/// Why a server is left alone.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    Silent,
    LimitsRate,
    Denies,
}

/// The requests to one server.
#[derive(Default)]
pub struct Client {
    /// The nonces that have had no reply, with when each was sent. The oldest comes first.
    open: VecDeque<([u8; 8], Duration)>,
    sent_at: Duration,
    /// The latest arrival that needs a reading, and the latest that has had one.
    wanted: Duration,
    read_until: Duration,
    /// When the first request was sent since the last reply.
    unanswered_since: Option<Duration>,
    /// Since when it has counted, and the requests and replies since.
    tally: (Duration, u32, u32),
    rest: Duration,
    rests_until: Duration,
    /// It lasts until the next reply that counts.
    pub trouble: Option<Trouble>,
}

impl Client {
    /// Notes that a query which `arrived` then needs a reading.
    pub fn want(&mut self, arrived: Duration) {
        self.wanted = self.wanted.max(arrived);
    }

    /// When the next request is to leave.
    pub fn due_at(&self) -> Duration {
        let gap = match self.trouble {
            None if self.wanted > self.sent_at => GAP,
            None if self.wanted > self.read_until => RETRY,
            _ => HEARTBEAT,
        };
        (self.sent_at + gap).max(self.rests_until)
    }

    /// Whether queries may count on a reply.
    pub fn replies_soon(&self, now: Duration) -> bool {
        self.trouble.is_none() && self.unanswered_since.is_none_or(|since| now < since + PATIENCE)
    }

    /// Whether a request may be lost before anybody has set a timer for it.
    pub fn is_busy(&self, now: Duration) -> bool {
        self.trouble.is_none() && now < self.wanted + HEARTBEAT
    }

    /// The request to send, if one is due. Its transmit time is the nonce, which a server echoes.
    pub fn request(
        &mut self,
        now: Duration,
        nonce: impl FnOnce() -> [u8; 8],
    ) -> Option<[u8; PACKET_BYTES]> {
        (now >= self.due_at()).then(|| self.judge(now));
        (now >= self.due_at()).then_some(())?;
        let (nonce, mut packet) = (nonce(), [0; PACKET_BYTES]);
        if self.open.len() == MAX_OPEN {
            self.open.pop_front();
        }
        self.open.push_back((nonce, now));
        self.unanswered_since.get_or_insert(now);
        (self.sent_at, self.tally.1) = (now, self.tally.1 + 1);
        packet[0] = FIRST_OCTET;
        packet[40..].copy_from_slice(&nonce);
        Some(packet)
    }

    fn judge(&mut self, now: Duration) {
        let (since, requests, replies) = self.tally;
        if requests < JUDGED_AFTER.0 || now < since + JUDGED_AFTER.1 {
            return;
        }
        self.tally = (now, 0, 0);
        if 2 * replies < requests {
            self.rest = (2 * self.rest).clamp(RESTS[0], RESTS[1]);
            let trouble = if replies == 0 { Trouble::Silent } else { Trouble::LimitsRate };
            self.leave_alone(trouble, now + self.rest);
        } else {
            self.rest = self.rest.saturating_sub(now - since);
        }
    }

    fn leave_alone(&mut self, trouble: Trouble, until: Duration) {
        (self.trouble, self.rests_until, self.tally) = (Some(trouble), until, (until, 0, 0));
        self.open.clear();
    }

    /// Rule: a reply counts only if it echoes a nonce, and only once. A server's clock need not be set.
    pub fn receive(&mut self, reply: &[u8], now: Duration) -> Option<Reading> {
        let reply = reply.first_chunk::<PACKET_BYTES>().filter(|it| it[0] & 7 == SERVER_MODE)?;
        let place = self.open.iter().rposition(|(nonce, _)| *nonce == reply[24..32])?;
        let (_, began) = self.open.remove(place)?;
        let stamp = u64::from_be_bytes(*reply.last_chunk()?);
        match (reply[1], &reply[12..16]) {
            (0, b"RATE") => self.leave_alone(Trouble::LimitsRate, now + REST_AFTER_KISS),
            (0, b"DENY" | b"RSTR") => self.leave_alone(Trouble::Denies, Duration::MAX),
            _ if stamp == 0 => {}
            _ => {
                (self.trouble, self.unanswered_since) = (None, None);
                (self.read_until, self.tally.2) = (self.read_until.max(began), self.tally.2 + 1);
                let time = Duration::from_nanos(((u128::from(stamp) * 1_000_000_000) >> 32) as u64);
                return Some(Reading { began, time, ended: now });
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::from_secs(100);
    const US: Duration = Duration::from_micros(1);

    /// From a server whose clock shows 7.5 s.
    fn reply_to(request: [u8; PACKET_BYTES], kiss: &[u8; 4]) -> [u8; PACKET_BYTES] {
        let mut reply = [0; PACKET_BYTES];
        reply[0] = 4 << 3 | SERVER_MODE;
        reply[12..16].copy_from_slice(kiss);
        reply[24..32].copy_from_slice(&request[40..]);
        reply[40..].copy_from_slice(&(15_u64 << 31).to_be_bytes());
        reply
    }

    /// The requests in a minute of constant queries, if `serve` says how each is answered.
    fn requests_in_a_minute(serve: impl Fn(u32) -> Option<&'static [u8; 4]>) -> (u32, Client) {
        let (mut client, mut count) = (Client::default(), 0);
        for now in (0..600_000).map(|step| START + step * 100 * US) {
            client.want(now);
            if let Some(request) = client.request(now, rand::random) {
                count += 1;
                serve(count).and_then(|kiss| client.receive(&reply_to(request, kiss), now));
            }
        }
        (count, client)
    }

    #[test]
    fn a_reply_counts_once_and_only_with_its_nonce() {
        let (mut client, ended) = (Client::default(), START + 90 * US);
        let request = client.request(START, rand::random).unwrap();
        let reply = reply_to(request, b"INIT");
        let mut forged = [reply; 3];
        (forged[0][31], forged[1][0]) = (!reply[31], FIRST_OCTET);
        forged[2][12..32].copy_from_slice(b"DENY0123456789abcdef");
        for other in forged.iter().map(|it| &it[..]).chain([&reply[..47], &request, &[]]) {
            assert_eq!((client.receive(other, ended), client.trouble), (None, None));
        }
        let time = Duration::from_millis(7_500);
        assert_eq!(client.receive(&reply, ended), Some(Reading { began: START, time, ended }));
        assert_eq!(client.receive(&reply, ended), None);
    }

    #[test]
    fn a_lost_request_is_made_again_while_queries_wait() {
        let mut client = Client::default();
        client.want(START);
        client.request(START, rand::random).unwrap();
        assert_eq!(client.request(START + RETRY - US, rand::random), None);
        let again = client.request(START + RETRY, rand::random).unwrap();
        assert!(client.replies_soon(START + RETRY) && !client.replies_soon(START + PATIENCE));
        client.receive(&reply_to(again, b"INIT"), START + RETRY).unwrap();
        assert_eq!(client.due_at(), START + RETRY + HEARTBEAT);
    }

    #[test]
    fn a_server_that_is_down_limits_its_rate_or_sends_a_kiss_of_death_is_left_alone() {
        let (count, client) = requests_in_a_minute(|n| (n % 10 > 0).then_some(b"INIT"));
        assert_eq!((count, client.trouble), (300_000, None), "a few lost packets are no reason");
        let (count, client) = requests_in_a_minute(|_| None);
        assert!(count < 1_500 && client.trouble == Some(Trouble::Silent), "{count}");
        let (count, client) = requests_in_a_minute(|n| (n % 4 == 0).then_some(b"INIT"));
        assert!(count < 10_000 && client.trouble == Some(Trouble::LimitsRate), "{count}");
        let (count, client) = requests_in_a_minute(|_| Some(b"RATE"));
        assert_eq!((count, client.due_at()), (1, START + REST_AFTER_KISS));
        let (count, client) = requests_in_a_minute(|_| Some(b"DENY"));
        assert_eq!((count, client.due_at()), (1, Duration::MAX));
    }
}
