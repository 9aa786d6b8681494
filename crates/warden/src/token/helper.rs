//! The process that uses a token once, and the way to start it.
//!
//! It is this executable, run as `site token-helper`. It reads a [`Request`] from its input, and
//! prints a line of JSON. Neither holds a secret: the helper alone reads the PIN.

use super::{Settings, pkcs11};
use crate::{files, tether};
use anyhow::{Context, Result, anyhow, ensure};
use nix::{
    sys::prctl,
    unistd::{User, initgroups, setgid, setgroups, setuid},
};
use serde::{Deserialize, Serialize};
use std::{
    env,
    ffi::CString,
    io::{self, BufRead, BufReader, Read, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Stdio},
    sync::{
        Mutex, PoisonError,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

/// How much of a helper's output is searched for its reply. A library may print there too.
const MAX_OUTPUT_BYTES: u64 = 1 << 20;
/// A helper that has been killed ends within this time, unless a device's driver holds it.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

/// A helper that was killed and has not ended. No other is started until it has.
static STUCK: Mutex<Option<Child>> = Mutex::new(None);

#[derive(Serialize, Deserialize)]
pub(super) struct Request {
    pub site_dir: PathBuf,
    pub token: Settings,
    /// Versions of the PIN file that must not be tried again.
    pub refused_pins: Vec<String>,
    pub key_id: [u8; 16],
    pub operation: Operation,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Operation {
    Generate { label: String },
    Import { label: String, seed_file: PathBuf },
    Sign(Vec<u8>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Outcome {
    /// The public half of a generated key, or the signature.
    pub bytes: Vec<u8>,
    /// The token says that the key is extractable, or not sensitive.
    pub is_readable: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Failure {
    pub text: String,
    /// The token has just refused the PIN in this version of its file.
    pub refused_pin: Option<String>,
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        let refused_pin = error.downcast_ref::<pkcs11::WrongPin>().map(|it| it.version.clone());
        Self { text: format!("{error:#}").replace(char::is_control, " "), refused_pin }
    }
}

type Reply = Result<Outcome, Failure>;

/// Has a helper carry out `request`, and kills it after the token's timeout.
pub(super) fn ask(request: &Request) -> Reply {
    let mut stuck = STUCK.lock().unwrap_or_else(PoisonError::into_inner);
    stuck.take_if(has_ended);
    if let Some(pid) = stuck.as_ref().map(Child::id) {
        Err(anyhow!("it does not answer, and process {pid} is stuck in its driver"))?;
    }
    let mut command = tether::command(Path::new("/proc/self/exe"));
    command.arg0(env::args_os().next().unwrap_or_default()).args(["site", "token-helper"]);
    command.envs(&request.token.environment).stdin(Stdio::piped()).stdout(Stdio::piped());
    let input = serde_json::to_vec(request).context("a path is not UTF-8")?;
    let mut helper = command.spawn().context("cannot start a process to use it")?;
    let mut stdin = helper.stdin.take().expect("piped above");
    let stdout = helper.stdout.take().expect("piped above");
    let (sender, replies) = mpsc::channel::<Reply>();
    // If no thread can be started, the sender is dropped as if the helper had ended.
    let _ = thread::Builder::new().spawn(move || {
        let _ = stdin.write_all(&input);
        drop(stdin);
        let lines = BufReader::new(stdout.take(MAX_OUTPUT_BYTES)).split(b'\n');
        let reply = lines.map_while(Result::ok).find_map(|line| serde_json::from_slice(&line).ok());
        reply.map(|reply| sender.send(reply).is_ok())
    });
    let seconds = request.token.timeout_s.get();
    let reply = replies.recv_timeout(Duration::from_secs(seconds.into()));

    let (_, deadline) = (helper.kill(), Instant::now() + EXIT_TIMEOUT);
    while !has_ended(&mut helper) && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(1));
    }
    *stuck = (!has_ended(&mut helper)).then_some(helper);
    reply.map_err(|error| match error {
        RecvTimeoutError::Timeout => anyhow!("it has not answered within {seconds} s"),
        RecvTimeoutError::Disconnected => anyhow!("its library has ended the process that used it"),
    })?
}

fn has_ended(helper: &mut Child) -> bool {
    !matches!(helper.try_wait(), Ok(None))
}

/// The helper's part, which an executable that runs a warden must offer as `site token-helper`.
pub fn run() -> Result<()> {
    let request: Request = serde_json::from_reader(io::stdin()).context("a malformed request")?;
    let outcome = become_owner(&request.site_dir).and_then(|()| pkcs11::perform(&request));
    let reply: Reply = outcome.map_err(Failure::from);
    // The library may have left a line unfinished.
    Ok(writeln!(io::stdout(), "\n{}", serde_json::to_string(&reply)?)?)
}

/// Root uses the token as the service would: with the groups that give access to a device, and so
/// that the library leaves no file of root's behind.
fn become_owner(site_dir: &Path) -> Result<()> {
    if let Some((user, group)) = files::other_owner(site_dir)? {
        match User::from_uid(user)? {
            Some(entry) => initgroups(&CString::new(entry.name)?, group),
            None => setgroups(&[]),
        }
        .and_then(|()| setgid(group))
        .and_then(|()| setuid(user))
        .with_context(|| format!("cannot become user {user}, who owns the site"))?;
        // A change of user has undone the tie.
        tether::fasten()?;
    }
    ensure!(prctl::set_dumpable(false).is_ok(), "cannot keep the PIN out of core dumps");
    Ok(())
}
