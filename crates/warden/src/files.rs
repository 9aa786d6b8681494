//! Small files that must be whole after a crash, and locks that end with their process.
//!
//! Rule: whatever is written into a site's folder belongs to that folder's owner, who runs the site,
//! even if root runs the command.

use crate::fault_points::{self, Step};
use anyhow::{Context, Result, bail, ensure};
use nix::unistd::{Gid, Uid, geteuid, setfsgid, setfsuid};
use septet_ledger::Genesis;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use std::{
    fs::{self, DirBuilder, File, OpenOptions, TryLockError},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    path::Path,
    thread,
    time::{Duration, Instant},
};

/// Of site.toml and of every JSON file. One that names no format is of the first.
pub(crate) const FORMAT: u32 = 1;
const SECRET_MODE: u32 = 0o600;

/// Unlike [`Path::exists`], this does not take an error of the disk for the absence of the file.
pub fn exists(path: &Path) -> Result<bool> {
    path.try_exists().with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces `path` durably. A reader finds the old content or the new, never a mixture. A user's file
/// keeps its [access](crate::access).
pub fn write(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    write_with(path, |file| file.write_all(content.as_ref()))
}

/// As [`write()`], with whatever `fill` writes.
pub fn write_with(path: &Path, fill: impl FnOnce(&mut File) -> io::Result<()>) -> Result<()> {
    replace(path, 0o644, fill)
}

/// As [`write()`], for the owner's eyes only.
pub fn write_secret(path: &Path, content: &[u8]) -> Result<()> {
    replace(path, SECRET_MODE, |file| file.write_all(content))
}

fn replace(path: &Path, mode: u32, fill: impl FnOnce(&mut File) -> io::Result<()>) -> Result<()> {
    let draft = path.with_added_extension("new");
    // Of the files in a site's folder, only its settings are the user's to set up.
    let is_users =
        site_holding(path).is_none_or(|it| it.config_file().file_name() == path.file_name());
    let keeps_access = mode != SECRET_MODE && is_users && path.is_file();
    let attempt = || -> io::Result<()> {
        // A draft that was left behind may have another owner, or another mode.
        let _ = fs::remove_file(&draft);
        let mode = if keeps_access { SECRET_MODE } else { mode };
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        if keeps_access {
            crate::access::inherit(&file, path)?;
        }
        fault_points::before(Step::Write, &draft)?;
        fill(&mut file)?;
        fault_points::before(Step::Flush, &draft)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        sync_entry(path)
    };
    let _owner = AsOwner::of_site_holding(path)?;
    attempt().with_context(|| format!("cannot write {}", path.display()))
}

/// While this lasts, this thread and those that it starts open and create files as the owner of a
/// site's folder: see setfsuid(2). Changing the owner afterwards would leave a gap for a crash.
#[must_use]
pub struct AsOwner(Option<(Uid, Gid)>);

impl AsOwner {
    /// Fails unless this process is the owner's, or root's.
    pub fn of(folder: &Path) -> Result<Self> {
        let Some((user, group)) = other_owner(folder)? else { return Ok(Self(None)) };
        ensure!(
            geteuid().is_root(),
            "{} belongs to user {user}: run this as that user, or as root",
            folder.display()
        );
        Ok(Self(Some((setfsuid(user), setfsgid(group)))))
    }

    /// Acts as this process's own user again.
    pub(crate) fn suspended() -> Self {
        Self(geteuid().is_root().then(|| (setfsuid(geteuid()), setfsgid(Gid::effective()))))
    }

    fn of_site_holding(path: &Path) -> Result<Self> {
        site_holding(path).map_or(Ok(Self(None)), |site| Self::of(site.path()))
    }
}

fn site_holding(path: &Path) -> Option<crate::Folder> {
    // No path that a site writes is deeper than `rescue/signatures/1`.
    let folders = path.ancestors().skip(1).take(3).map(|folder| Path::new(".").join(folder));
    folders.map(crate::Folder::new).find(|folder| folder.config_file().exists())
}

impl Drop for AsOwner {
    fn drop(&mut self) {
        if let Some((user, group)) = self.0 {
            setfsuid(user);
            setfsgid(group);
        }
    }
}

/// The user and group of `folder`, unless it belongs to the user of this process.
pub fn other_owner(folder: &Path) -> Result<Option<(Uid, Gid)>> {
    let about =
        fs::metadata(folder).with_context(|| format!("cannot read {}", folder.display()))?;
    Ok(Some((about.uid().into(), about.gid().into())).filter(|(user, _)| *user != geteuid()))
}

/// Makes the creation or renaming of `path` survive a power loss.
pub fn sync_entry(path: &Path) -> io::Result<()> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    fault_points::before(Step::Flush, path)?;
    File::open(parent.unwrap_or(Path::new(".")))?.sync_all()
}

/// Reads a text file, naming it in any error.
pub fn read(path: &Path) -> Result<String> {
    septet_server::text_file::read_to_string(path)
        .with_context(|| format!("cannot read {}", path.display()))
}

/// To be called before the rest is parsed, as a later format would merely look malformed.
pub(crate) fn check_format(path: &Path, found: Option<impl ToString>, known: u32) -> Result<()> {
    let found = found.map_or(FORMAT.to_string(), |found| found.to_string());
    // Any other text may be a secret in the wrong place.
    ensure!(found.parse::<u8>().is_ok(), "{}: its format is no small number", malformed(path));
    ensure!(
        found == known.to_string(),
        "{} is in format {found}, and this release reads {known}: use the release that wrote it",
        path.display()
    );
    Ok(())
}

/// Reads a TOML file, whose type has a field for its format.
pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = read(path)?;
    let discreet = |error| anyhow::Error::msg(crate::toml_error::describe(&error, &text));
    let table: toml::Table = text.parse().map_err(discreet).with_context(|| malformed(path))?;
    check_format(path, table.get("format"), FORMAT)?;
    toml::from_str(&text).map_err(discreet).with_context(|| malformed(path))
}

/// Reads a JSON file.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let mut json = parse_json(path)?;
    check_format(path, json.as_object_mut().and_then(|fields| fields.remove("format")), FORMAT)?;
    from_json(json, path)
}

/// Reads a genesis file of this release or an earlier one.
pub fn read_genesis(path: &Path) -> Result<Genesis> {
    let json = parse_json(path)?;
    let known = Genesis::FORMATS.into_iter().find(|format| json["format"] == *format);
    check_format(path, json.get("format"), known.unwrap_or(Genesis::FORMAT))?;
    from_json(json, path)
}

/// A file that is no JSON object or list may be one with a PIN or a secret, which was named by mistake.
fn from_json<T: DeserializeOwned>(json: Value, path: &Path) -> Result<T> {
    let is_bare = json.is_number() || json.is_string();
    let parsed = serde_json::from_value(json).map_err(|error| match is_bare {
        true => anyhow::Error::msg(crate::toml_error::without_values(&error.to_string())),
        false => error.into(),
    });
    parsed.with_context(|| malformed(path))
}

fn parse_json(path: &Path) -> Result<Value> {
    serde_json::from_str(&read(path)?).with_context(|| malformed(path))
}

/// `path` as one word of a command that a person is to paste into a shell.
pub fn quoted(path: &Path) -> String {
    let text = path.display().to_string();
    match text.chars().all(|c| c.is_alphanumeric() || "/._+-".contains(c)) {
        true => text,
        false => format!("'{}'", text.replace('\'', r"'\''")),
    }
}

fn malformed(path: &Path) -> String {
    format!("{} is malformed", path.display())
}

/// As [`write()`], in JSON that people can read. An object begins with its format.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, json_text(value)?)
}

/// What [`write_json`] writes.
pub fn json_text(value: &impl Serialize) -> serde_json::Result<String> {
    let mut text = serde_json::to_string_pretty(value)? + "\n";
    if text.starts_with("{\n") && serde_json::to_value(value)?.get("format").is_none() {
        text.insert_str(2, &format!("  \"format\": {FORMAT},\n"));
    }
    Ok(text)
}

/// Makes a folder that only its owner can enter.
pub fn create_private_dir(path: &Path) -> Result<()> {
    let _owner = AsOwner::of_site_holding(path)?;
    let created = DirBuilder::new().recursive(true).mode(0o700).create(path);
    created
        .and_then(|()| sync_entry(path))
        .with_context(|| format!("cannot create {}", path.display()))
}

/// The sole use of a folder, until this is dropped or the process ends in any way.
#[derive(Debug)]
pub struct Lock {
    _folder: File,
}

impl Lock {
    /// A holder that was killed a moment ago may not have ended yet.
    const PATIENCE: Duration = Duration::from_secs(2);

    /// Locks `folder`, or fails with the text `if_taken`.
    pub fn take(folder: &Path, if_taken: &str) -> Result<Self> {
        let failed = || format!("cannot lock {}", folder.display());
        let file = File::open(folder).with_context(failed)?;
        let deadline = Instant::now() + Self::PATIENCE;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Self { _folder: file }),
                Err(TryLockError::Error(error)) => return Err(error).with_context(failed),
                Err(TryLockError::WouldBlock) if Instant::now() > deadline => bail!("{if_taken}"),
                Err(TryLockError::WouldBlock) => thread::sleep(Duration::from_millis(20)),
            }
        }
    }
}
