//! The site's log file, which the warden writes for itself and for its replicas.

use crate::{Folder, token_bucket::TokenBucket};
use anyhow::{Result, bail};
use serde_json::{Value, json};
use std::{
    env,
    fs::{self, File, OpenOptions},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Mutex,
    time::SystemTime,
};

/// At this size the file becomes site.log.old, so that logs never fill the disk.
const MAX_BYTES: u64 = 8 << 20;
/// What replicas may log. One that floods the log needs an hour to push earlier lines out of it.
const RELAYED_BYTES_PER_S: f64 = 2_000.0;
const RELAYED_BURST_BYTES: f64 = 1_000_000.0;

/// How the lines of a log look.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LogFormat {
    /// For people.
    Text,
    /// One object a line.
    Json,
}

impl LogFormat {
    /// As `SEPTET_LOG_FORMAT` says. Replicas inherit that from their warden.
    pub fn chosen() -> Result<Self> {
        match env::var("SEPTET_LOG_FORMAT").unwrap_or_default().as_str() {
            "" | "text" => Ok(Self::Text),
            "json" => Ok(Self::Json),
            other => bail!("SEPTET_LOG_FORMAT is {other}: set it to text or json"),
        }
    }

    /// A replica's line, for its site's log. The number tells two replicas apart, and keeps either
    /// from passing for the warden.
    fn relayed(self, incarnation: u64, line: &str) -> String {
        if self == Self::Text {
            return format!("[{incarnation}] {line}\n");
        }
        let plain = || {
            json!({
                "timestamp": humantime::format_rfc3339_micros(SystemTime::now()).to_string(),
                "level": if line.starts_with("error: ") { "ERROR" } else { "WARN" },
                "target": "stderr",
                "fields": { "message": line },
            })
        };
        let mut event =
            serde_json::from_str(line).ok().filter(Value::is_object).unwrap_or_else(plain);
        event["replica"] = incarnation.into();
        format!("{event}\n")
    }
}

/// A log of bounded size. Each write to a `&Log` lands in one piece.
#[derive(Debug)]
pub struct Log {
    path: PathBuf,
    /// None if it cannot be opened. The lines then go to standard error.
    file: Option<Mutex<File>>,
    format: LogFormat,
    /// For the replicas' lines, with the count of those dropped since the last one.
    /// There is none if the administrator has chosen what is logged.
    allowance: Option<Mutex<(TokenBucket, u64)>>,
}

impl Log {
    /// Continues the log of the site in `folder`, and says what is wrong with it. No fault of a log
    /// may keep a site from serving, so text and standard error stand in.
    pub fn open(folder: &Folder) -> (Self, Vec<String>) {
        Self::at(folder.log_file())
    }

    /// The same for the log at `path`.
    pub fn at(path: PathBuf) -> (Self, Vec<String>) {
        let mut warnings = Vec::new();
        let file = append_to(&path).map(Mutex::new).inspect_err(|error| {
            let path = path.display();
            warnings.push(format!("cannot open {path}: {error}; the log goes to standard error"));
        });
        let format = LogFormat::chosen().unwrap_or_else(|error| {
            warnings.push(format!("{error}; the log is written as text"));
            LogFormat::Text
        });
        let bucket = TokenBucket::new(RELAYED_BYTES_PER_S, RELAYED_BURST_BYTES);
        let allowance = env::var_os("SEPTET_LOG").is_none().then(|| Mutex::new((bucket, 0)));
        (Self { path, file: file.ok(), format, allowance }, warnings)
    }

    /// Goes on in the file that is now at its path, after the site's folder was mounted anew.
    pub(crate) fn reopen(&self) {
        if let (Some(file), Ok(new)) = (&self.file, append_to(&self.path)) {
            *file.lock().expect("a panic ends the process") = new;
        }
    }

    /// False if its lines go to standard error.
    pub fn has_file(&self) -> bool {
        self.file.is_some()
    }

    /// Writes a replica's line, unless the replicas have logged too much or the disk is full.
    pub(crate) fn relay(mut self: &Self, incarnation: u64, line: &str) {
        let mut text = self.format.relayed(incarnation, line);
        if let Some(allowance) = &self.allowance {
            let (bucket, dropped) = &mut *allowance.lock().expect("a panic ends the process");
            if *dropped > 0 {
                let note = format!("{dropped} lines were dropped, for coming too fast");
                text.insert_str(0, &self.format.relayed(incarnation, &note));
            }
            let is_allowed = bucket.take(text.len() as f64);
            *dropped = if is_allowed { 0 } else { *dropped + 1 };
            if !is_allowed {
                return;
            }
        }
        let _ = self.write_all(text.as_bytes());
    }
}

impl Write for &Log {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(file) = &self.file else {
            return crate::Stderr.write(bytes);
        };
        let mut file = file.lock().expect("a panic ends the process");
        if file.metadata()?.len() >= MAX_BYTES {
            // This fails if an operator has moved the file away, which is as good.
            let old = self.path.with_added_extension("old");
            let is_moved = fs::rename(&self.path, &old).is_ok();
            *file = append_to(&self.path)?;
            let _must_not_stop_the_log = is_moved.then(|| crate::access::inherit(&file, &old));
        }
        file.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn append_to(path: &Path) -> io::Result<File> {
    OpenOptions::new().create(true).append(true).open(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn in_json_too_a_replica_cannot_pass_for_another() {
        let relayed = |line| LogFormat::Json.relayed(4, line);
        assert_eq!(relayed(r#"{"replica":null}"#), "{\"replica\":4}\n");
    }

    /// Bug 1403.
    #[test]
    fn a_replicas_plain_line_becomes_a_whole_event() {
        for (line, level) in [("error: its secrets are lost", "ERROR"), ("}{", "WARN")] {
            let text = LogFormat::Json.relayed(4, line);
            let timestamp = &serde_json::from_str::<Value>(&text).unwrap()["timestamp"];
            assert!(timestamp.as_str().is_some_and(|it| humantime::parse_rfc3339(it).is_ok()));
            let expected = json!({
                "timestamp": timestamp,
                "level": level,
                "target": "stderr",
                "fields": { "message": line },
                "replica": 4,
            });
            assert_eq!(text, format!("{expected}\n"));
        }
    }

    #[test]
    fn the_log_keeps_its_newest_lines_within_two_files() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        let (log, _) = Log::open(&folder);
        for _ in 0..5 * MAX_BYTES / 4096 {
            (&log).write_all(&[b'.'; 4096]).unwrap();
        }
        (&log).write_all(b"newest\n").unwrap();
        let sizes = fs::read_dir(&dir).unwrap().map(|file| file.unwrap().metadata().unwrap().len());
        assert!(sizes.sum::<u64>() <= 2 * MAX_BYTES);
        assert!(fs::read(folder.log_file()).unwrap().ends_with(b"newest\n"));
    }
}
