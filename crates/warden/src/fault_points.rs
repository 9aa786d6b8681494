//! The steps of the witness's and the notes' I/O, at which a test can make a disk fail.

use std::{io, path::Path};

/// What is about to be done with a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Step {
    Read,
    Write,
    Flush,
}

#[cfg(not(test))]
pub(crate) fn before(_: Step, _: &Path) -> io::Result<()> {
    Ok(())
}

#[cfg(test)]
pub(crate) use aimed::{Aim, before};

#[cfg(test)]
mod aimed {
    use super::*;
    use std::{
        collections::BTreeMap,
        path::PathBuf,
        sync::{Arc, Mutex},
    };

    type Hook = Arc<dyn Fn(Step, &Path) -> io::Result<()> + Send + Sync>;

    static HOOKS: Mutex<BTreeMap<PathBuf, Hook>> = Mutex::new(BTreeMap::new());

    pub(crate) fn before(step: Step, path: &Path) -> io::Result<()> {
        let hook = path.ancestors().find_map(|dir| HOOKS.lock().unwrap().get(dir).cloned());
        hook.map_or(Ok(()), |hook| hook(step, path))
    }

    /// Counts the steps under one folder, until it is dropped.
    pub(crate) struct Aim(PathBuf, Arc<Mutex<Vec<Step>>>);

    impl Aim {
        /// Each step for whose number `is_struck` holds suffers `harm`, and then fails with EIO.
        pub fn at(
            dir: &Path,
            is_struck: impl Fn(usize) -> bool + Send + Sync + 'static,
            harm: impl Fn(Step, &Path) + Send + Sync + 'static,
        ) -> Self {
            let steps = Arc::new(Mutex::new(Vec::new()));
            let taken = steps.clone();
            let hook = move |step, path: &Path| {
                let number = taken.lock().unwrap().len();
                taken.lock().unwrap().push(step);
                if !is_struck(number) {
                    return Ok(());
                }
                harm(step, path);
                Err(io::Error::from_raw_os_error(nix::libc::EIO))
            };
            HOOKS.lock().unwrap().insert(dir.into(), Arc::new(hook));
            Self(dir.into(), steps)
        }

        pub fn steps(&self) -> Vec<Step> {
            self.1.lock().unwrap().clone()
        }
    }

    impl Drop for Aim {
        fn drop(&mut self) {
            HOOKS.lock().unwrap().remove(&self.0);
        }
    }
}
