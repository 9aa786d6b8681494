//! How long a question was out of the recorder's hands, by the kernel's stamp on its reply.
//!
//! Every doubt makes that time longer, up to the moment at which the recorder read the reply.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;

/// One moment on both clocks. Stamps are by the wall clock, which can be stepped.
#[derive(Clone, Copy)]
pub struct Moment {
    wall: SystemTime,
    steady: Instant,
}

impl Moment {
    /// The wall clock is read first, so that a pause between the two makes a stamp seem later.
    pub fn now() -> Self {
        Self { wall: SystemTime::now(), steady: Instant::now() }
    }

    /// The time from this moment to the arrival of what was `read`. It is reckoned from both ends,
    /// as a step of the wall clock spoils only one.
    fn until(self, stamp: Option<SystemTime>, read: Self) -> Duration {
        let whole = read.steady - self.steady;
        let stamped = stamp.and_then(|stamp| {
            let away = stamp.duration_since(self.wall).ok()?;
            let unread = read.wall.duration_since(stamp).ok()?;
            Some(away.max(whole.checked_sub(unread)?))
        });
        stamped.map_or(whole, |away| away.min(whole))
    }
}

/// Asks for stamps. A socket that is refused them is timed by its reads.
pub fn enable(socket: &impl AsFd) {
    let _ = setsockopt(socket, sockopt::ReceiveTimestampns, &true);
}

/// The kernel stamps only while some socket wants it, and is slow to start. This one always does.
pub fn keep_enabled() -> io::Result<UdpSocket> {
    UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).inspect(enable)
}

/// Reads once. Returns the length, and how long after `sent` the last of those bytes arrived.
pub fn read(socket: &impl AsRawFd, into: &mut [u8], sent: Moment) -> io::Result<(usize, Duration)> {
    let (mut parts, mut control) = ([IoSliceMut::new(into)], nix::cmsg_space!(TimeSpec));
    let got = recvmsg::<()>(socket.as_raw_fd(), &mut parts, Some(&mut control), MsgFlags::empty())?;
    let stamp = got.cmsgs().into_iter().flatten().find_map(|message| match message {
        ControlMessageOwned::ScmTimestampns(stamp) => Some(UNIX_EPOCH + Duration::from(stamp)),
        _ => None,
    });
    Ok((got.bytes, sent.until(stamp, Moment::now())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_stepped_clock_nor_a_missing_stamp_shortens_a_wait() {
        let wall = |ms: i64| UNIX_EPOCH + Duration::from_millis((60_000 + ms) as u64);
        let sent = Moment { wall: wall(0), steady: Instant::now() };
        let steady = sent.steady + Duration::from_millis(900);
        let away_ms = |stamp: Option<i64>, read| {
            sent.until(stamp.map(wall), Moment { wall: wall(read), steady }).as_millis()
        };
        assert_eq!(away_ms(Some(700), 900), 700);
        assert_eq!(away_ms(None, 900), 900);
        for step in [-5000, -300, -100, 100, 300, 5000] {
            for stamp in [700, 700 + step] {
                assert!((700..=900).contains(&away_ms(Some(stamp), 900 + step)));
            }
        }
    }
}
