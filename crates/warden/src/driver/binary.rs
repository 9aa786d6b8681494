//! The program that each replica is started from.
//!
//! Checking a file and then running it by name would leave a moment in which to swap it. So the
//! warden runs only what cannot change: a sealed copy in memory, or its own executable.

use crate::{config::Pin, files, tether};
use anyhow::{Context, Result, ensure};
use nix::{
    fcntl::{FcntlArg, SealFlag, fcntl},
    sys::memfd::{MFdFlags, memfd_create},
};
use septet_ledger::Level;
use sha2::{Digest, Sha256};
use std::{
    env,
    fs::File,
    io::{self, Read, Seek, Write},
    os::{fd::AsRawFd, unix::process::CommandExt},
    path::{Path, PathBuf},
    process::Command,
    sync::OnceLock,
};

const MAX_BYTES: u64 = 1 << 30;
/// Every `septet` has this, in the help for `septet replica`.
const SEPTET_MARK: &[u8] = b"Which incarnation to run";
/// Only the programs that have this constant can run under this warden.
const OWN_MARK: &[u8] = b"septet: a replica for the wardens of protocol 10";

pub(crate) enum Binary {
    /// The very file that the warden runs from. Linux lets nobody write to it, and the warden
    /// keeps it whatever becomes of its name.
    Own,
    Checked {
        pin: Pin,
        copy: File,
        /// What the first process that ran from it has said, before it had read any input.
        max_level: OnceLock<Level>,
    },
}

impl Binary {
    pub fn load(pin: Option<&Pin>) -> Result<Self> {
        let Some(pin) = pin else { return Ok(Self::Own) };
        let (name, mut bytes) = (pin.path.display(), Vec::new());
        File::open(&pin.path)
            .and_then(|file| file.take(MAX_BYTES).read_to_end(&mut bytes))
            .with_context(|| format!("cannot read {name}"))?;
        let found = hex::encode(Sha256::digest(&bytes));
        ensure!(
            found.eq_ignore_ascii_case(&pin.sha256),
            "{name} has the SHA-256 {found}, not the one pinned in site.toml: \
             install the right file, or correct the pin"
        );
        ensure!(
            !is_other_release(&bytes),
            "{name} is of another release, and a warden runs only replicas of its own: remove the \
             `binary` line from site.toml, as docs/upgrading.md says"
        );
        let copy = sealed_copy(&bytes).with_context(|| format!("cannot keep a copy of {name}"))?;
        Ok(Self::Checked { pin: pin.clone(), copy, max_level: OnceLock::new() })
    }

    pub fn pin(&self) -> Option<&Pin> {
        match self {
            Self::Own => None,
            Self::Checked { pin, .. } => Some(pin),
        }
    }

    /// The highest level that it knows, unless it has never run.
    pub fn max_level(&self) -> Option<Level> {
        match self {
            Self::Own => Some(Level::NEWEST),
            Self::Checked { max_level, .. } => max_level.get().copied(),
        }
    }

    /// Only the first call counts.
    pub fn note_max_level(&self, level: Level) {
        if let Self::Checked { max_level, .. } = self {
            max_level.get_or_init(|| level);
        }
    }

    /// Keeps a copy at `path`, for a later warden that finds the pinned file gone or changed.
    pub fn save(&self, path: &Path) -> Result<()> {
        let Self::Checked { copy, .. } = self else { return Ok(()) };
        files::write_with(path, |file| {
            let mut source = copy.try_clone()?;
            source.rewind()?;
            io::copy(&mut source, file).map(drop)
        })
    }

    /// As [`Self::load`], from what [`Self::save`] left at `path`.
    pub fn load_saved(pin: &Pin, path: PathBuf) -> Result<Self> {
        Ok(match Self::load(Some(&Pin { path, ..pin.clone() }))? {
            Self::Checked { copy, .. } => {
                Self::Checked { pin: pin.clone(), copy, max_level: OnceLock::new() }
            }
            own => own,
        })
    }

    pub fn command(&self) -> Command {
        let (path, name): (PathBuf, _) = match self {
            Self::Own => ("/proc/self/exe".into(), env::args_os().next().unwrap_or_default()),
            Self::Checked { pin, copy, .. } => {
                (format!("/proc/self/fd/{}", copy.as_raw_fd()).into(), pin.path.clone().into())
            }
        };
        let mut command = tether::command(Path::new(&path));
        // It may be paused before it has fastened its tether, and would then keep the site's ports.
        septet_server::kill_with_parent(command.arg0(name));
        command
    }
}

/// Another release cannot be asked what it is, and would only fail to start. So its bytes are searched.
fn is_other_release(program: &[u8]) -> bool {
    let has = |text: &[u8]| {
        let text = std::hint::black_box(text);
        program.windows(text.len()).any(|it| it[0] == text[0] && it == text)
    };
    !has(OWN_MARK) && has(SEPTET_MARK)
}

fn sealed_copy(bytes: &[u8]) -> Result<File> {
    let flags = MFdFlags::MFD_CLOEXEC | MFdFlags::MFD_ALLOW_SEALING;
    // Under `vm.memfd_noexec`, only a file with this flag can be run. Linux knows it since 6.3.
    let executable = flags | MFdFlags::from_bits_retain(nix::libc::MFD_EXEC);
    let mut copy = File::from(match memfd_create("septet", executable) {
        Err(nix::Error::EINVAL) => memfd_create("septet", flags)?,
        made => made.context("is vm.memfd_noexec set to 2?")?,
    });
    copy.write_all(bytes)?;
    let seals = SealFlag::F_SEAL_WRITE | SealFlag::F_SEAL_GROW | SealFlag::F_SEAL_SHRINK;
    fcntl(&copy, FcntlArg::F_ADD_SEALS(seals | SealFlag::F_SEAL_SEAL))?;
    Ok(copy)
}

#[cfg(test)]
mod tests {
    use crate::sandbox::tests::with_refusal;
    use nix::libc::{EACCES, EINVAL, MFD_EXEC, SYS_memfd_create};
    use seccompiler::{
        SeccompCmpArgLen::Dword, SeccompCmpOp::MaskedEq, SeccompCondition, SeccompRule,
    };

    #[test]
    fn a_pin_of_an_older_release_is_refused_by_name_and_one_of_this_release_is_not() {
        let dir = tempfile::tempdir().unwrap();
        let load = |program: &[u8]| {
            let (path, sum) =
                (dir.path().join("pin"), <sha2::Sha256 as sha2::Digest>::digest(program));
            std::fs::write(&path, program).unwrap();
            super::Binary::load(Some(&super::Pin { path, sha256: hex::encode(sum) })).err()
        };
        assert!(load(super::SEPTET_MARK).unwrap().to_string().contains("of another release"));
        assert!(load(&std::fs::read("/proc/self/exe").unwrap()).is_none());
    }

    #[test]
    fn a_pin_is_kept_where_the_kernel_needs_the_flag_to_run_it_and_where_it_lacks_that() {
        for (flag, error) in [(0, EACCES), (MFD_EXEC, EINVAL)] {
            let test = SeccompCondition::new(1, Dword, MaskedEq(MFD_EXEC.into()), flag.into());
            let rules = vec![SeccompRule::new(vec![test.unwrap()]).unwrap()];
            with_refusal((SYS_memfd_create, rules), error, || super::sealed_copy(b"program"))
                .unwrap();
        }
    }
}
