//! The logs of a test that fails outlive its temporary folders.

use std::{
    env, fs,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    thread,
};

/// These have no logs, and a test may have made them hang.
const PASSED_OVER: [&str; 3] = ["data", "secrets", "witnesses"];

/// Copies the files `*.log` under `dir` to a folder that is named after the running test, and says
/// where that is. They replace those of the test's last failure.
pub fn keep_logs(dir: &Path) -> PathBuf {
    static CALLS: AtomicU32 = AtomicU32::new(0);
    let test = thread::current().name().unwrap_or("unnamed").replace("::", ".");
    let name = format!("septet-failures/{test}-{}", CALLS.fetch_add(1, Relaxed));
    let kept = env::temp_dir().join(name);
    let _ = fs::remove_dir_all(&kept);
    copy_logs(dir, &kept);
    if kept.exists() {
        eprintln!("the whole logs are kept in {}", kept.display());
    }
    kept
}

/// The test has failed already, so this takes what it can get.
fn copy_logs(from: &Path, to: &Path) {
    for entry in fs::read_dir(from).into_iter().flatten().flatten() {
        let (name, Ok(kind)) = (entry.file_name(), entry.file_type()) else { continue };
        if kind.is_dir() && !PASSED_OVER.iter().any(|it| name == *it) {
            copy_logs(&entry.path(), &to.join(name));
        } else if kind.is_file() && name.to_string_lossy().ends_with(".log") {
            let _ = fs::create_dir_all(to).and_then(|()| fs::copy(entry.path(), to.join(name)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_are_kept_and_keys_are_not() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("site-1")).unwrap();
        for name in ["site-1/site.log", "site-1/site.key"] {
            fs::write(dir.path().join(name), name).unwrap();
        }
        let kept = keep_logs(dir.path());
        drop(dir);
        assert_eq!(fs::read_to_string(kept.join("site-1/site.log")).unwrap(), "site-1/site.log");
        assert!(!kept.join("site-1/site.key").exists());
        fs::remove_dir_all(kept).unwrap();
    }
}
