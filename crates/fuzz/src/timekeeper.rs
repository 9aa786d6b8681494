//! A timekeeper's replies, and what a site concludes from them.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use septet_server::testing::{NtpClient, Readings};

use crate::{encode, take};

const LEASE: Duration = Duration::from_millis(160);

#[derive(BorshSerialize, BorshDeserialize)]
enum Event {
    Wait {
        us: u16,
    },
    WaitLong {
        ms: u16,
    },
    Query,
    /// The nonces are small numbers, so that a mutation can hit one.
    Reply {
        length: u8,
        packet: [u8; 48],
    },
    AskForLease,
}

/// A reply counts only once, for a request that was sent, and never makes a lease longer.
pub fn run(mut input: &[u8]) -> bool {
    let (mut client, mut readings) = (NtpClient::default(), Readings::default());
    let mut now = Duration::from_secs(100);
    let (mut asked_at, mut sent, mut has_covered) = (now, Vec::new(), false);
    while let Some(event) = take(&mut input) {
        match event {
            Event::Wait { us } => now += Duration::from_micros(us.into()),
            Event::WaitLong { ms } => now += Duration::from_millis(ms.into()),
            Event::Query => client.want(now),
            Event::AskForLease => asked_at = now,
            Event::Reply { length, packet } => {
                let reply = &packet[..packet.len().min(length.into())];
                if let Some(reading) = client.receive(reply, now) {
                    let nonce = usize::from_le_bytes(reply[24..32].try_into().unwrap());
                    assert_eq!(Option::take(&mut sent[nonce]), Some(reading.began));
                    readings.note(reading);
                }
            }
        }
        if client.request(now, || sent.len().to_le_bytes()).is_some() {
            sent.push(Some(now));
        }
        let until = readings.shorten(asked_at, asked_at + LEASE);
        assert!(until <= asked_at + LEASE && readings.read_until() <= now);
        assert!(client.due_at() > now, "it would send requests without a pause");
        has_covered |= until > asked_at;
        assert!(client.trouble.is_none() || !(client.replies_soon(now) || client.is_busy(now)));
    }
    has_covered
}

pub fn seeds() -> Vec<Vec<u8>> {
    let reply = |nonce: u8, kiss: &[u8; 4]| {
        let mut packet = [0; 48];
        (packet[0], packet[3], packet[24]) = (4 << 3 | 4, -20_i8 as u8, nonce);
        (packet[43], packet[45]) = (9, 20 * nonce);
        packet[12..16].copy_from_slice(kiss);
        Event::Reply { length: 48, packet }
    };
    let seed = |kiss| {
        let [wait, ask] = [|| Event::Wait { us: 300 }, || Event::AskForLease];
        let first = [Event::Query, reply(0, b"INIT"), wait(), ask(), Event::Query, wait()];
        let rest = [reply(1, kiss), Event::WaitLong { ms: 100 }, reply(2, b"INIT")];
        first.iter().chain(&rest).flat_map(encode).collect()
    };
    [b"INIT", b"RATE", b"DENY"].map(seed).into()
}
