//! The process that reads and writes a witness for a warden or a command.
//!
//! Rule: no other process touches that volume. A thread that waits for it in the kernel outlasts
//! `kill -9`, and its process then keeps its locks and ports (journal/bug-692-hung-witness.md).
//!
//! Rule: it announces each write beforehand. So whatever fails then, the warden knows whether a record
//! that it finds later can be its own.

use super::{
    Record,
    place::{Place, Request},
    seat::{Seat, SeatWatch},
    volume::Mount,
};
use crate::{Folder, files, tether};
use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use nix::poll::{PollFd, PollFlags, poll};
use std::{
    env,
    io::{self, BufReader, PipeReader, PipeWriter, Read, Write},
    os::{fd::AsFd, unix::process::CommandExt},
    path::{self, Component, Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

/// The longest that a command or a starting warden waits for the volume to do one thing.
const PATIENCE_MS: u16 = 3_000;
/// A request that fails at once is made so often, so that one bad read does not pass for an empty witness.
const TRIES: usize = 3;
const FAILS_AT_ONCE: Duration = Duration::from_secs(1);

/// The first byte of each message of the process.
const REPLY: u8 = 0;
const WRITE_BEGINS: u8 = 1;

/// What the file held, or the text of an error.
type Reply = Result<Option<Record>, String>;

/// Its process is started at the first use, and again if it has ended or was given up.
pub(super) struct Helper {
    place: Place,
    is_thread: bool,
    running: Option<Running>,
    stuck: Vec<Child>,
    /// What the site's note says, once that has been read. The site's disk may fail later.
    noted_seat: Option<Option<Seat>>,
    /// Where the process has last seen the witness.
    seen_seat: Option<Seat>,
    /// The last record that it has begun to write, whatever came of that.
    pub last_write: Option<Record>,
}

struct Running {
    requests: PipeWriter,
    replies: PipeReader,
    process: Option<Child>,
    /// Those on the way to the witness, when it started.
    mounts: Vec<(u64, String)>,
}

impl Helper {
    pub fn new(place: Place, is_thread: bool) -> Self {
        let (running, stuck, noted_seat, seen_seat, last_write) = Default::default();
        Self { place, is_thread, running, stuck, noted_seat, seen_seat, last_write }
    }

    /// Fails if the volume does not respond soon.
    pub fn ask(&mut self, request: &Request) -> Result<Option<Record>> {
        let began = Instant::now();
        for _ in 1..TRIES {
            let reply = self.ask_until(request, |_| true);
            if reply.is_ok() || began.elapsed() > FAILS_AT_ONCE {
                return reply;
            }
        }
        self.ask_until(request, |_| true)
    }

    /// To be called after a request that has checked the volume, and succeeded. No later one then takes
    /// the folder under that volume for the witness.
    pub fn note_seat(&mut self) {
        let is_new =
            |seen: &Seat| self.noted_seat.as_ref().is_some_and(|it| it.as_ref() != Some(seen));
        if let Some(seat) = self.seen_seat.take().filter(is_new) {
            self.place.site.witness_seat().write(&seat.text());
            self.noted_seat = Some(Some(seat));
        }
    }

    /// False if the last request has failed because the process ended, or was given up.
    pub fn has_replied(&self) -> bool {
        self.running.is_some()
    }

    /// Writes what `edit` makes of the record. Fails if the volume does not respond soon.
    pub fn change(&mut self, edit: impl Fn(&mut Record)) -> Result<()> {
        let mut expects = None::<Record>;
        loop {
            let mut new = expects.clone().unwrap_or_default();
            edit(&mut new);
            let found =
                self.ask(&Request::Exchange { expects: expects.clone(), new: Some(new) })?;
            if std::mem::replace(&mut expects, found) == expects {
                return Ok(());
            }
        }
    }

    /// Waits for the volume until it is unmounted, or another is mounted in its place.
    pub fn ask_patiently(&mut self, request: &Request) -> Result<Option<Record>> {
        self.stuck.retain_mut(|it| matches!(it.try_wait(), Ok(None)));
        let dir = self.place.dir().to_owned();
        self.ask_until(request, |running| running.mounts != mounts_above(&dir))
    }

    fn ask_until(
        &mut self,
        request: &Request,
        gives_up: impl Fn(&Running) -> bool,
    ) -> Result<Option<Record>> {
        if self.noted_seat.is_none() && !self.place.is_trial {
            self.noted_seat = Some(Seat::noted_in(&self.place.site.witness_seat())?);
        }
        let reply = self.reply_to(request, gives_up);
        if let Some(mut running) = self.running.take_if(|_| reply.is_err()) {
            let _ = running.process.as_mut().map(Child::kill);
            // From now on it can begin no write, but it may just have announced one.
            if matches!(running.next_message(0), Ok(Some(WRITE_BEGINS))) {
                self.last_write = request.new_record().cloned();
            }
            self.stuck.extend(running.process);
        }
        reply?.map_err(anyhow::Error::msg)
    }

    fn reply_to(
        &mut self,
        request: &Request,
        gives_up: impl Fn(&Running) -> bool,
    ) -> Result<Reply> {
        const FAILED: &str = "the process that writes the witness has failed";
        let running = match &mut self.running {
            Some(running) => running,
            none => none.insert(Running::start(&self.place, self.is_thread).context(FAILED)?),
        };
        let noted = self.noted_seat.as_ref().and_then(Option::as_ref);
        running.requests.write_all(&borsh::to_vec(&(noted, request))?).context(FAILED)?;
        loop {
            match running.next_message(PATIENCE_MS).context(FAILED)? {
                Some(WRITE_BEGINS) => self.last_write = request.new_record().cloned(),
                Some(_) => break,
                None => ensure!(
                    !gives_up(running),
                    "the witness {} does not respond",
                    self.place.dir().display()
                ),
            }
        }
        let (reply, seen) =
            <_>::deserialize_reader(&mut BufReader::new(&running.replies)).context(FAILED)?;
        self.seen_seat = seen;
        Ok(reply)
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        let process = self.running.take().and_then(|it| it.process);
        let _ = process.map(|mut it| it.wait());
    }
}

impl Running {
    /// It ends when its input does. A tether would end it with the thread that has started it.
    fn start(place: &Place, is_thread: bool) -> io::Result<Self> {
        let ((input, requests), (mut replies, output)) = (io::pipe()?, io::pipe()?);
        let mounts = mounts_above(place.dir());
        let mut process = if is_thread {
            let place = place.clone();
            thread::Builder::new().spawn(move || serve(&place, input, output))?;
            None
        } else {
            let mut command = Command::new("/proc/self/exe");
            command
                .arg0(env::args_os().next().unwrap_or_default())
                .args(["site", "witness-helper"]);
            command.args(place.is_trial.then_some("--trial")).arg("--");
            command.args([&place.path, place.site.path()]);
            command.stdin(input).stdout(output).stderr(Stdio::null());
            let _to_read_the_program = files::AsOwner::suspended();
            // Ctrl-C at a terminal is for the warden, whose replica still votes while it stops.
            Some(tether::untie(&mut command).process_group(0).spawn()?)
        };
        // Its start on a busy machine is not held against the volume.
        replies.read_exact(&mut [0]).inspect_err(|_| drop(process.as_mut().map(Child::wait)))?;
        Ok(Self { requests, replies, process, mounts })
    }

    /// The first byte of its next message, if that comes in time.
    fn next_message(&mut self, patience_ms: u16) -> io::Result<Option<u8>> {
        loop {
            match poll(&mut [PollFd::new(self.replies.as_fd(), PollFlags::POLLIN)], patience_ms) {
                Ok(1..) => return u8::deserialize_reader(&mut self.replies).map(Some),
                Err(nix::Error::EINTR) => {}
                _ => return Ok(None),
            }
        }
    }
}

/// The numbers of the mounts at `dir` and above it. It follows no link, since that might hang.
fn mounts_above(dir: &Path) -> Vec<(u64, String)> {
    let mut plain = PathBuf::new();
    for part in path::absolute(dir).unwrap_or_default().components() {
        match part {
            Component::ParentDir => drop(plain.pop()),
            part => plain.push(part),
        }
    }
    let above = Mount::all().into_iter().filter(|it| plain.starts_with(&it.place));
    above.map(|it| (it.id, it.device)).collect()
}

/// `septet site witness-helper`: serves requests for the file at `path`, which belongs to `site`.
pub fn run_helper(path: PathBuf, site: Folder, is_trial: bool) -> Result<()> {
    serve(&Place { path, site, is_trial }, io::stdin().lock(), io::stdout().lock())
}

fn serve(place: &Place, mut input: impl Read, mut output: impl Write) -> Result<()> {
    // The witness must work even if the site's own disk has failed.
    let _owner = files::AsOwner::of(place.site.path());
    septet_server::set_thread_urgent(true);
    let mut send = |bytes: &[u8]| output.write_all(bytes).and_then(|()| output.flush());
    send(&[0])?;
    let mut seat = SeatWatch::default();
    while let Ok((noted, request)) = <_>::deserialize_reader(&mut input) {
        seat.noted = noted;
        let outcome = place.carry_out(request, &mut seat, || send(&[WRITE_BEGINS]));
        let reply: Reply = outcome.map_err(|error| format!("{error:#}"));
        send(&borsh::to_vec(&(REPLY, reply, seat.seen()))?)?;
    }
    Ok(())
}
