//! Runs each plan in a forked copy of the simulator, so that the cluster is founded only once. Making
//! the key takes twice as long as a plan does.

use super::{archive::Finding, plan::AttackPlan};
use anyhow::{Context, Result};
use nix::{
    sys::{
        resource::{Resource, setrlimit},
        signal::{Signal, kill},
        wait::{wait, waitpid},
    },
    unistd::{ForkResult, Pid},
};
use std::{
    collections::BTreeMap,
    io::{PipeReader, PipeWriter, Write},
};

/// A run that takes more has found a loop in which no simulated time passes.
const MAX_CPU_S: u64 = 120;
/// A finding must fit the pipe, which is read only when its writer has ended.
const MAX_VIOLATION_CHARS: usize = 1_000;

/// The copies that are running.
#[derive(Default)]
pub struct Workers(BTreeMap<Pid, (AttackPlan, PipeReader)>);

/// A copy's way back to the search.
pub struct Reporter(PipeWriter);

impl Workers {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Returns twice. The copy gets a reporter, and must go on to play `plan`.
    pub fn fork(&mut self, plan: &AttackPlan) -> Result<Option<Reporter>> {
        let (reader, writer) = std::io::pipe()?;
        // SAFETY: The copy has only this thread, and would hang on a lock that another one held.
        // All other threads of the command are asleep until the search ends, and hold none.
        #[allow(unsafe_code)]
        match unsafe { nix::unistd::fork() }.context("cannot fork the simulator")? {
            ForkResult::Parent { child } => {
                self.0.insert(child, (plan.clone(), reader));
                Ok(None)
            }
            ForkResult::Child => {
                self.0.clear();
                let _ = setrlimit(Resource::RLIMIT_CPU, MAX_CPU_S, MAX_CPU_S);
                Ok(Some(Reporter(writer)))
            }
        }
    }

    /// Waits for any copy to end.
    pub fn next(&mut self) -> Result<(AttackPlan, Finding)> {
        let status = wait().context("cannot wait for a copy of the simulator")?;
        let worker = status.pid().and_then(|pid| self.0.remove(&pid));
        let (plan, reader) = worker.context("an unknown child has ended")?;
        let violation = Some(format!("the run has not finished: {status:?}"));
        let unfinished = Finding { violation, ..Finding::default() };
        Ok((plan, serde_json::from_reader(std::io::BufReader::new(reader)).unwrap_or(unfinished)))
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        for pid in self.0.keys() {
            let _ = kill(*pid, Signal::SIGKILL).and_then(|()| waitpid(*pid, None));
        }
    }
}

impl Reporter {
    /// Ends the copy.
    pub fn finish(mut self, mut finding: Finding) -> ! {
        finding.violation =
            finding.violation.map(|it| it.chars().take(MAX_VIOLATION_CHARS).collect());
        let report = serde_json::to_vec(&finding).expect("it has only numbers and text");
        std::process::exit(self.0.write_all(&report).is_err().into())
    }
}
