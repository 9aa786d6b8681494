//! How a running cluster is told what harm to do: files in its folder.
//!
//! - `attack` holds a [`Plan`], such as `6=replay 7=forge-referral,false-ack`. Only the sites
//!   that `up` was given with `--hostile` read it.
//! - `partition` holds the links that are cut, such as `1>2 2>1 3>1`. It needs `--partitions`.
//! - `poison-N` says which blocks end the replicas of site N, such as `execute LABEL` or `sign LABEL`.
//!   A replica reads it as it starts, and the other files all the time.

use crate::{cluster::Cluster, hostile::Plan};
use septet_ledger::Site;
use std::{fs, io, path::Path, thread, time::Duration};

/// The file with the plan in force.
pub const ATTACK: &str = "attack";
/// The file with the links that are cut.
pub const PARTITION: &str = "partition";
/// The start of the name of each site's file with its poison.
pub const POISON: &str = "poison";

const POLL: Duration = Duration::from_millis(5);

/// Replaces a file whole, so that no reader sees half of it.
pub fn give(file: &Path, text: &str) -> io::Result<()> {
    let draft = file.with_extension("new");
    fs::write(&draft, text)?;
    fs::rename(draft, file)
}

/// Calls `heed` with the text of `file`, now and whenever it changes. A missing file is empty.
pub fn watch(file: &Path, mut heed: impl FnMut(&str) + Send + 'static) {
    let file = file.to_owned();
    let read = move || fs::read_to_string(&file).unwrap_or_default();
    let mut last = read();
    heed(&last);
    thread::spawn(move || {
        loop {
            thread::sleep(POLL);
            let text = read();
            if text != last {
                heed(&text);
                last = text;
            }
        }
    });
}

/// For a cluster that was started with [`crate::cluster::Builder::lab`].
impl Cluster {
    /// Replaces the plan of the hostile sites, within a few milliseconds. `""` makes all honest.
    pub fn attack(&self, plan: &str) {
        let plan: Plan = plan.parse().unwrap_or_else(|error| panic!("{plan}: {error:#}"));
        give(&self.dir().join(ATTACK), &plan.to_string()).expect("the folder is writable");
    }

    /// Cuts these links, each from one site to another, and heals all others. Clients still reach
    /// every site. Returns once that is so.
    pub fn cut(&self, links: impl IntoIterator<Item = (Site, Site)>) {
        let text: String = links.into_iter().map(|(from, to)| format!("{from}>{to}\n")).collect();
        let file = self.dir().join(PARTITION);
        give(&file, &text).expect("the folder is writable");
        crate::cluster::wait_until("`up --partitions` has heeded the partition", || {
            fs::read_to_string(file.with_extension("heeded")).is_ok_and(|heeded| heeded == text)
        });
    }

    /// Cuts `side` off from the other sites, both ways.
    pub fn isolate(&self, side: &[Site]) {
        let pairs = self.sites().flat_map(|from| self.sites().map(move |to| (from, to)));
        self.cut(pairs.filter(|(from, to)| side.contains(from) != side.contains(to)));
    }

    /// Ends all partitions.
    pub fn heal(&self) {
        self.cut([]);
    }
}
