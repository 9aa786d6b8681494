//! Chooses how a machine rules out that it was paused, and starts the clock that this needs.

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use nix::time::{ClockId, clock_gettime};

use super::timekeeper::{self, Timekeeper};
use super::{HEARTBEAT, NamedClock, Outcome, OutsideClock, Reading, host, machine};
use crate::{Exposed, uptime};

/// How a site or a mirror rules out a pause.
#[derive(Clone, Debug, PartialEq)]
pub enum Way {
    /// It asks this NTP server.
    Timekeeper(SocketAddr),
    /// It reads its hypervisor's clock from this device.
    Host(PathBuf),
    /// It is a physical machine, and reads its date, which also shows a container's checkpoint.
    Physical,
    /// Its administrator says that there is none, or all its peers are on the same kernel.
    NeverPaused,
    /// It has no outside clock. A site asks its peers, and a mirror its replica.
    Peers,
}

impl Way {
    /// The first that this machine has, under these settings. `is_trial` says that all its peers are on
    /// loopback. The file's `never_paused = false` forgoes all that would have to be detected.
    pub fn choose(
        timekeeper: Option<NamedClock>,
        never_paused: Option<bool>,
        is_trial: bool,
    ) -> Way {
        Self::choose_under("/".as_ref(), timekeeper, never_paused, is_trial)
    }

    fn choose_under(
        root: &Path,
        timekeeper: Option<NamedClock>,
        never_paused: Option<bool>,
        is_trial: bool,
    ) -> Way {
        match (timekeeper, never_paused) {
            (Some(clock), _) if Self::check_timekeeper(clock, is_trial).is_err() => Way::Peers,
            (Some(NamedClock::Server(address)), _) => Way::Timekeeper(address),
            (Some(NamedClock::Host), _) => host::find(root).map_or(Way::Peers, Way::Host),
            (None, Some(true)) => Way::NeverPaused,
            (None, None) if is_trial => Way::NeverPaused,
            (None, None) if machine::is_physical(root) => Way::Physical,
            (None, _) => Way::Peers,
        }
    }

    /// Whether this machine could use [`NamedClock::Host`].
    pub fn has_host_clock() -> bool {
        host::find("/".as_ref()).is_some()
    }

    /// Fails on an address that can be no timekeeper of this machine. Nothing is sent to it.
    pub fn check_timekeeper(clock: NamedClock, is_trial: bool) -> io::Result<()> {
        let NamedClock::Server(address) = clock else { return Ok(()) };
        let host = address.ip().to_canonical();
        let flaw = if host.is_unspecified() || host.is_multicast() || address.port() == 0 {
            "is not the address and port of one server"
        } else if !is_trial && timekeeper::is_own(address) {
            "is on this machine, and would be paused with it: name an NTP server on another"
        } else {
            return Ok(());
        };
        Err(io::Error::other(format!("the timekeeper {address} {flaw}")))
    }

    /// Opens what it reads. A sandbox may be entered between this and [`Opened::start`].
    pub fn open(&self) -> io::Result<Opened> {
        Ok(Opened(match self {
            Way::Timekeeper(address) => Source::Timekeeper(Timekeeper::new(*address)?.into()),
            Way::Host(path) => {
                let device = File::open(path)?;
                Source::Kernel(KernelClock { id: host::clock_of(&device), _device: Some(device) })
            }
            Way::Physical => {
                Source::Kernel(KernelClock { id: ClockId::CLOCK_REALTIME, _device: None })
            }
            Way::NeverPaused | Way::Peers => Source::None,
        }))
    }

    /// Tries its clock, if it has one. Gives the time that a reading takes.
    pub fn test(&self) -> io::Result<Option<Duration>> {
        match self.open()?.0 {
            Source::Timekeeper(clock) => clock.test().map(Some).map_err(io::Error::other),
            Source::Kernel(clock) => clock.reading().map(|it| Some(it.ended - it.began)),
            Source::None => Ok(None),
        }
    }
}

/// The clock of a [`Way`], which nothing reads yet.
pub struct Opened(Source);

enum Source {
    Timekeeper(Arc<Timekeeper>),
    Kernel(KernelClock),
    None,
}

impl Opened {
    /// That of a way that needs none.
    pub const NONE: Opened = Opened(Source::None);

    /// Gives it to `exposed`, and starts a thread that lasts as long as the process.
    pub fn start(self, exposed: &Exposed) -> io::Result<()> {
        let (thread, exposed) = (thread::Builder::new().name("clock".into()), exposed.clone());
        match self.0 {
            Source::Timekeeper(clock) => {
                exposed.use_clock(clock.clone());
                thread
                    .spawn(move || {
                        crate::sys::set_thread_urgent(true);
                        clock.run(&exposed)
                    })
                    .map(drop)
            }
            Source::Kernel(clock) => {
                let clock = Arc::new(clock);
                exposed.use_clock(clock.clone());
                thread
                    .spawn(move || {
                        crate::sys::set_thread_urgent(true);
                        clock.run(&exposed)
                    })
                    .map(drop)
            }
            Source::None => Ok(()),
        }
    }
}

/// One that a system call reads.
struct KernelClock {
    id: ClockId,
    _device: Option<File>,
}

impl KernelClock {
    fn reading(&self) -> io::Result<Reading> {
        let began = uptime();
        let time = clock_gettime(self.id).map_err(|error| {
            io::Error::other(format!("the host's clock cannot be read: {error}"))
        })?;
        Ok(Reading { began, time: time.into(), ended: uptime(), resolution: Duration::ZERO })
    }

    fn run(&self, exposed: &Exposed) {
        let mut has_failed = false;
        loop {
            let outcome = self.reading().map(|reading| exposed.note_reading(reading));
            if let (false, Err(error)) = (has_failed, &outcome) {
                tracing::warn!("answers are slow: {error}");
            }
            has_failed = outcome.is_err();
            thread::sleep(HEARTBEAT);
        }
    }
}

impl OutsideClock for KernelClock {
    fn read(&self, _: Duration) -> Outcome {
        self.reading().map_or(Outcome::Doubtful, Outcome::Read)
    }
}

#[cfg(test)]
mod tests {
    use super::{Way::*, *};

    #[test]
    fn a_machine_takes_the_first_way_that_it_has_and_that_its_settings_allow() {
        let [far, near] = ["192.0.2.1:123", "127.0.0.1:123"].map(|it| it.parse().unwrap());
        let sign = ("sys/hypervisor/type", "");
        let [physical, bare_guest, guest] =
            [&[][..], &[sign], &[sign]].map(machine::tests::machine);
        host::tests::add_clock(guest.path(), 0, "KVM virtual PTP", "ptp0");
        let ways = |timekeeper, never_paused, is_trial| {
            [&physical, &bare_guest, &guest]
                .map(|root| Way::choose_under(root.path(), timekeeper, never_paused, is_trial))
        };
        let all = |way: Way| [way.clone(), way.clone(), way];
        let (host, server) = (Host(guest.path().join("dev/ptp0")), NamedClock::Server);
        assert_eq!(ways(None, None, false), [Physical, Peers, Peers]);
        assert_eq!(ways(Some(NamedClock::Host), Some(true), false), [Peers, Peers, host]);
        assert_eq!(ways(Some(server(far)), Some(true), false), all(Timekeeper(far)));
        assert_eq!(ways(Some(server(near)), None, true), all(Timekeeper(near)));
        assert_eq!(
            ways(Some(server(near)), Some(true), false),
            all(Peers),
            "it is on the same machine"
        );
        assert_eq!(ways(None, Some(true), false), all(NeverPaused));
        assert_eq!(ways(None, None, true), all(NeverPaused));
        assert_eq!(ways(None, Some(false), true), all(Peers));
    }

    #[test]
    fn a_device_that_is_no_clock_gives_no_reading() {
        assert!(Host("/dev/null".into()).test().is_err());
        assert!(Physical.test().unwrap().is_some());
    }
}
