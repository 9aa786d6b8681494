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
/// The same after a kiss-o'-death that asks for a lower rate (RFC 5905 §7.4), and for a coarse clock.
const LONG_REST: Duration = Duration::from_secs(64);
/// A clock that advances in longer steps could hide a pause within one.
const COARSEST: Duration = Duration::from_millis(2);
/// A reply that takes longer leaves too little of a lease, and could hide a pause as well.
pub const SLOWEST: Duration = Duration::from_millis(50);
/// A server may state a finer precision than it has. So its first replies are asked for in quick
/// succession, which shows whether its time stands still.
const PROBES: u32 = 8;

/// Why a server is left alone.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    Silent,
    LimitsRate,
    Denies,
    Coarse,
    Slow,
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
    /// The last reading since the start or a rest, and how many there have been.
    last: Option<Reading>,
    readings: u32,
    /// The longest that the server's time has stood still since then.
    standstill: Duration,
    /// The last reply came too late.
    is_slow: bool,
    /// It lasts until the next reply that counts.
    pub trouble: Option<Trouble>,
    /// There has been trouble, and the server has not yet done well for as long as its last rest.
    pub is_suspect: bool,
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
            None if (1..PROBES).contains(&self.readings) => RETRY,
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
            let trouble = match replies {
                _ if self.is_slow => Trouble::Slow,
                0 => Trouble::Silent,
                _ => Trouble::LimitsRate,
            };
            self.leave_alone(trouble, now + self.rest);
            self.is_slow = false;
        } else {
            self.rest = self.rest.saturating_sub(now - since);
            self.is_suspect &= !self.rest.is_zero();
        }
    }

    fn leave_alone(&mut self, trouble: Trouble, until: Duration) {
        (self.trouble, self.rests_until, self.tally) = (Some(trouble), until, (until, 0, 0));
        (self.last, self.readings, self.standstill) = Default::default();
        self.is_suspect = true;
    }

    /// Rule: a reply counts only if it echoes a nonce, and only once. A server's clock need not be set.
    pub fn receive(&mut self, reply: &[u8], now: Duration) -> Option<Reading> {
        let reply = reply.first_chunk::<PACKET_BYTES>().filter(|it| it[0] & 7 == SERVER_MODE)?;
        let place = self.open.iter().rposition(|(nonce, _)| *nonce == reply[24..32])?;
        let (_, began) = self.open.remove(place)?;
        let stamp = u64::from_be_bytes(*reply.last_chunk()?);
        self.is_slow = now > began + SLOWEST;
        match (reply[1], &reply[12..16]) {
            _ if self.is_slow && self.trouble == Some(Trouble::Silent) => {
                self.trouble = Some(Trouble::Slow);
            }
            _ if began < self.rests_until => {}
            (0, b"RATE") => self.leave_alone(Trouble::LimitsRate, now + LONG_REST),
            (0, b"DENY" | b"RSTR") => self.leave_alone(Trouble::Denies, Duration::MAX),
            // ntpd's other kisses echo the request's time.
            _ if self.is_slow || stamp == 0 || reply[40..] == reply[24..32] => {}
            _ => {
                let time = Duration::from_nanos(((u128::from(stamp) * 1_000_000_000) >> 32) as u64);
                let precision = 2_f64.powi(i32::from(reply[3] as i8).min(0));
                let resolution = Duration::from_secs_f64(precision);
                return self.take(Reading { began, time, ended: now, resolution });
            }
        }
        None
    }

    /// Rule: a time that has not moved is no reading, since a pause may lie between the two.
    fn take(&mut self, reading: Reading) -> Option<Reading> {
        let same = self.last.filter(|last| last.time == reading.time);
        let standstill = same.map(|last| reading.began.saturating_sub(last.ended));
        self.standstill = self.standstill.max(standstill.unwrap_or_default());
        let resolution = reading.resolution.max(self.standstill);
        if resolution > COARSEST {
            self.leave_alone(Trouble::Coarse, reading.ended + LONG_REST);
            return None;
        }
        (self.trouble, self.unanswered_since, self.tally.2) = (None, None, self.tally.2 + 1);
        same.is_none().then(|| {
            (self.last, self.readings) = (Some(reading), self.readings.saturating_add(1));
            self.read_until = self.read_until.max(reading.began);
            Reading { resolution, ..reading }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::from_secs(100);
    const US: Duration = Duration::from_micros(1);

    /// From a server whose clock shows `time`.
    fn reply_to(request: [u8; PACKET_BYTES], kiss: &[u8; 4], time: Duration) -> [u8; PACKET_BYTES] {
        let mut reply = [0; PACKET_BYTES];
        (reply[0], reply[3]) = (4 << 3 | SERVER_MODE, -32_i8 as u8);
        reply[12..16].copy_from_slice(kiss);
        reply[24..32].copy_from_slice(&request[40..]);
        reply[40..]
            .copy_from_slice(&(((time.as_nanos() << 32) / 1_000_000_000) as u64).to_be_bytes());
        reply
    }

    /// The requests in a minute of constant queries, if `serve` says how each is answered.
    fn requests_in_a_minute(serve: impl Fn(u32) -> Option<&'static [u8; 4]>) -> (u32, Client) {
        let (mut client, mut count) = (Client::default(), 0);
        for now in (0..600_000).map(|step| START + step * 100 * US) {
            client.want(now);
            if let Some(request) = client.request(now, rand::random) {
                count += 1;
                serve(count).and_then(|kiss| client.receive(&reply_to(request, kiss, now), now));
            }
        }
        (count, client)
    }

    #[test]
    fn a_reply_counts_once_and_only_with_its_nonce() {
        let (mut client, ended) = (Client::default(), START + 90 * US);
        let request = client.request(START, rand::random).unwrap();
        let (time, resolution) = (Duration::from_millis(7_500), Duration::ZERO);
        let reply = reply_to(request, b"INIT", time);
        let mut forged = [reply; 3];
        (forged[0][31], forged[1][0]) = (!reply[31], FIRST_OCTET);
        forged[2][12..32].copy_from_slice(b"DENY0123456789abcdef");
        for other in forged.iter().map(|it| &it[..]).chain([&reply[..47], &request, &[]]) {
            assert_eq!((client.receive(other, ended), client.trouble), (None, None));
        }
        assert_eq!(
            client.receive(&reply, ended),
            Some(Reading { began: START, time, ended, resolution })
        );
        assert_eq!(client.receive(&reply, ended), None);
    }

    #[test]
    fn a_lost_request_is_made_again_while_queries_wait() {
        let mut client = Client { readings: PROBES, ..Client::default() };
        client.want(START);
        client.request(START, rand::random).unwrap();
        assert_eq!(client.request(START + RETRY - US, rand::random), None);
        let again = client.request(START + RETRY, rand::random).unwrap();
        assert!(client.replies_soon(START + RETRY) && !client.replies_soon(START + PATIENCE));
        client.receive(&reply_to(again, b"INIT", START), START + RETRY).unwrap();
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
        assert_eq!((count, client.due_at()), (1, START + LONG_REST));
        let (count, client) = requests_in_a_minute(|_| Some(b"DENY"));
        assert_eq!((count, client.due_at()), (1, Duration::MAX));
    }

    /// What an idle site reads in a second from a clock that advances by `step`, and states `precision`.
    fn readings_of(step: Duration, precision: i8) -> (Vec<Reading>, Option<Trouble>) {
        let (mut client, mut readings) = (Client::default(), Vec::new());
        for now in (0..10_000).map(|count| START + count * 100 * US) {
            if let Some(request) = client.request(now, rand::random) {
                let time = step * (now.as_nanos() / step.as_nanos()) as u32;
                let mut reply = reply_to(request, b"INIT", time);
                reply[3] = precision as u8;
                readings.extend(client.receive(&reply, now));
            }
        }
        (readings, client.trouble)
    }

    #[test]
    fn a_coarse_clock_is_left_alone_whatever_precision_it_states() {
        for (step_us, precision) in [(1_000_000, 0), (15_625, -6), (1, 127)] {
            assert_eq!(readings_of(step_us * US, precision), (vec![], Some(Trouble::Coarse)));
        }
        for step_us in [1_000_000, 100_000, 15_625, 10_000] {
            let (readings, trouble) = readings_of(step_us * US, -20);
            assert_eq!((readings.len(), trouble), (1, Some(Trouble::Coarse)), "{step_us}");
        }
        let (readings, trouble) = readings_of(1_000 * US, -10);
        assert_eq!((readings.len(), trouble), (17, None));
        assert!(readings.iter().all(|it| it.resolution.as_micros() == 976));
    }

    #[test]
    fn a_server_that_replies_late_gives_no_reading_and_is_called_slow() {
        for delay in [60_000 * US, 400_000 * US] {
            let (mut client, mut on_the_way) = (Client::default(), VecDeque::new());
            for now in (0..1_000).map(|count| START + count * 1_000 * US) {
                client.want(now);
                let reply = client.request(now, rand::random).map(|it| reply_to(it, b"INIT", now));
                on_the_way.extend(reply.map(|it| (now + delay, it)));
                while let Some((_, reply)) = on_the_way.pop_front_if(|it| it.0 <= now) {
                    assert_eq!(client.receive(&reply, now), None);
                }
            }
            assert_eq!(client.trouble, Some(Trouble::Slow));
        }
    }

    #[test]
    fn a_server_is_suspect_from_any_trouble_until_it_is_judged_well() {
        let (_, mut client) = requests_in_a_minute(|_| None);
        let (from, mut trusted_at) = (client.due_at(), None);
        for now in (0..20_000).map(|count| from + count * 1_000 * US) {
            if let Some(request) = client.request(now, rand::random) {
                client.receive(&reply_to(request, b"INIT", now), now).unwrap();
            }
            trusted_at = trusted_at.or((!client.is_suspect).then_some(now));
        }
        assert!(trusted_at.is_some_and(|it| it >= from + RESTS[1]), "{trusted_at:?}");
    }
}
