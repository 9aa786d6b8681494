//! The choices that a cluster starts with.

use super::{Cluster, PATIENCE, Ports};
use crate::zone::Zone;
use anyhow::{Context, Result};
use std::{ffi::OsString, fs, ops::Range, path::PathBuf, time::Duration};

/// Two at each of up to ten sites.
const MIRROR_PORTS: u16 = 20;

/// Starts a [`Cluster`]. Left alone, it runs `septet up` with the sample zone.
#[derive(Clone)]
pub struct Builder {
    program: &'static str,
    args: Vec<OsString>,
    zone: Option<Zone>,
    annex: Range<u32>,
    registrars: Option<u32>,
    files: Vec<(&'static str, String)>,
    workers: u32,
    mirrors: u16,
    port: Option<u16>,
    patience: Option<Duration>,
    verbose: bool,
}

impl Builder {
    pub(super) fn new() -> Self {
        let (args, files) = (Vec::new(), Vec::new());
        Self {
            program: "septet",
            args,
            zone: None,
            annex: 0..0,
            registrars: None,
            files,
            workers: 1,
            mirrors: 0,
            port: None,
            patience: Some(PATIENCE),
            verbose: false,
        }
    }

    /// Runs `septet-lab up`, which takes more arguments.
    pub fn lab(mut self) -> Self {
        self.program = "septet-lab";
        self
    }

    /// More arguments for `up`.
    pub fn args(mut self, args: impl IntoIterator<Item = impl Into<OsString>>) -> Self {
        self.args.extend(args.into_iter().map(Into::into));
        self
    }

    /// A generated zone, with its origin, owners and registrars.
    pub fn zone(mut self, zone: &Zone) -> Self {
        self.zone = Some(zone.clone());
        self.args(["--origin", &zone.origin]).registrars(zone.registrars)
    }

    /// After [`Builder::zone`]: more registrars, of which the first owns the names with these
    /// further indexes.
    pub(crate) fn annex(mut self, names: Range<u32>, registrars: u32) -> Self {
        self.annex = names;
        self.registrars = self.registrars.map(|count| count + registrars);
        self
    }

    /// A zone from the text of its file.
    pub fn zone_text(mut self, origin: &str, text: &str) -> Self {
        self.files.push(("zone", text.into()));
        self.args(["--origin", origin])
    }

    /// The text of the owners file that goes with [`Builder::zone_text`].
    pub fn owners_text(mut self, text: &str) -> Self {
        self.files.push(("owners", text.into()));
        self
    }

    /// Makes `r1` to this one. Not with [`Builder::zone`].
    pub fn registrars(mut self, count: u32) -> Self {
        self.registrars = Some(count);
        self
    }

    /// 4, 7 or 10.
    pub fn sites(self, count: u8) -> Self {
        self.args(["--sites", &count.to_string()])
    }

    /// Query threads for each replica. The default is one.
    pub fn workers(mut self, count: u32) -> Self {
        self.workers = count;
        self
    }

    /// Mirrors for each site.
    pub fn mirrors(mut self, count: u16) -> Self {
        self.mirrors = count;
        self.args((count > 0).then(|| format!("--mirrors={count}")))
    }

    /// `--port`, in place of a free one: for a test in a network namespace of its own.
    pub fn port(mut self, port: u16) -> Self {
        self.port = Some(port);
        self
    }

    /// A replica that dies stays down until [`Cluster::start`].
    pub fn no_restart(self) -> Self {
        self.args(["--no-restart"])
    }

    /// How long to wait for `ready`.
    pub fn patience(mut self, patience: Duration) -> Self {
        self.patience = Some(patience);
        self
    }

    /// Never waits for `ready`, so that a test can harm the cluster while it is being founded.
    pub fn unready(mut self) -> Self {
        self.patience = None;
        self
    }

    /// Lets `up` show its progress on standard error.
    pub fn verbose(mut self) -> Self {
        self.verbose = true;
        self
    }

    /// Starts the cluster in a temporary folder, and waits until it is ready.
    ///
    /// # Panics
    /// If it does not get there.
    pub fn start(self) -> Cluster {
        self.try_start().unwrap_or_else(|error| panic!("{error:#}"))
    }

    /// As [`Builder::start`], with an error in place of the panic.
    pub fn try_start(self) -> Result<Cluster> {
        self.start_in(tempfile::Builder::new().prefix("septet-").tempdir()?)
    }

    /// The same in `dir`. If that holds a cluster, it is resumed.
    pub fn start_in(self, dir: tempfile::TempDir) -> Result<Cluster> {
        let ports = Ports::reserve_with(MIRROR_PORTS * self.mirrors)?;
        let mut args = self.args;
        let mut option =
            |name: &str, value: OsString| args.extend([format!("--{name}").into(), value]);
        option("dir", dir.path().into());
        let port = self.port.unwrap_or(ports.first());
        option("port", port.to_string().into());
        option("workers", self.workers.to_string().into());
        if let Some(count) = self.registrars {
            option("registrars", count.to_string().into());
        }
        let mut file = |name| {
            let path = dir.path().join(format!("{name}.txt"));
            option(name, path.clone().into());
            path
        };
        if let Some(zone) = &self.zone {
            let (records, owners) =
                (fs::File::create(file("zone"))?, fs::File::create(file("owners"))?);
            zone.write(&records).context("writing the zone")?;
            zone.write_owners(&owners).context("writing the owners")?;
            zone.write_annex(self.annex, records, owners).context("writing the zone")?;
        }
        for (name, text) in &self.files {
            fs::write(file(name), text)?;
        }
        let (program, patience, verbose) = (executable(self.program)?, self.patience, self.verbose);
        Cluster::launch(super::Launch {
            program,
            args,
            patience,
            verbose,
            port,
            _ports: ports,
            dir,
        })
    }
}

/// Finds `septet` or `septet-lab` beside the running executable or, for a test, one folder up.
pub fn executable(name: &str) -> Result<PathBuf> {
    let own = std::env::current_exe()?;
    let found =
        own.ancestors().skip(1).take(2).map(|dir| dir.join(name)).find(|path| path.is_file());
    found.with_context(|| {
        format!("there is no {name} near {}: run `cargo build --release`", own.display())
    })
}
