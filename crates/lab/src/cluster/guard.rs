//! A `septet guard` in front of a cluster.

use super::{Cluster, PATIENCE, Ports, Process, up::Up};
use crate::{
    delay,
    dns::{self, Reply},
};
use anyhow::Result;
use domain::base::iana::Rtype;
use septet_ledger::Site;
use std::{
    ffi::OsStr,
    fs::{self, File},
    io::{Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpStream},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU8, Ordering},
    time::Duration,
};

/// The delay proxy takes each distant client for a site, with a number of its own above 127.
static AS_SITE: AtomicU8 = AtomicU8::new(0);

impl Cluster {
    /// A cluster file for a client whose connections take `one_way` to reach each site.
    pub fn file_from_afar(&self, one_way: impl Fn(Site) -> Duration) -> Result<PathBuf> {
        self.file_by_proxies(one_way, delay::carry)
    }

    /// The same, with proxies that `carry` sees to.
    pub fn file_by_proxies(
        &self,
        one_way: impl Fn(Site) -> Duration,
        mut carry: impl FnMut(delay::Path, SocketAddr) -> Result<()>,
    ) -> Result<PathBuf> {
        let mut description = self.description().clone();
        let as_site = AS_SITE.fetch_add(1, Ordering::Relaxed) | 128;
        for replica in description.replicas.iter_mut().filter(|r| !one_way(r.id).is_zero()) {
            let (link, cuts) = ((as_site, replica.id), delay::Cuts::default());
            carry(delay::Path { link, delay: one_way(replica.id), cuts }, replica.dns_address())?;
            replica.host = delay::detour(as_site, replica.dns_address()).ip();
        }
        let file = self.dir().join(format!("client-{as_site}.json"));
        fs::write(&file, serde_json::to_vec(&description)?)?;
        Ok(file)
    }
}

/// A running guard. It ends when it is dropped.
pub struct Guard {
    process: Up,
    ports: Ports,
    log: PathBuf,
}

impl Guard {
    /// Starts one with more `args`, and waits until it is ready.
    pub fn start(cluster: &Cluster, args: &[impl AsRef<OsStr>]) -> Result<Self> {
        Self::start_away(cluster, Duration::ZERO, args)
    }

    /// The same, at a distance of `one_way` from every site.
    pub fn start_away(
        cluster: &Cluster,
        one_way: Duration,
        args: &[impl AsRef<OsStr>],
    ) -> Result<Self> {
        Self::start_among(cluster, |_| one_way, args)
    }

    /// The same, at a distance of its own from each site.
    pub fn start_among(
        cluster: &Cluster,
        one_way: impl Fn(Site) -> Duration,
        args: &[impl AsRef<OsStr>],
    ) -> Result<Self> {
        Self::start_with(cluster, &cluster.file_from_afar(one_way)?, args)
    }

    /// The same, with a cluster `file` that no other guard has.
    pub fn start_with(cluster: &Cluster, file: &Path, args: &[impl AsRef<OsStr>]) -> Result<Self> {
        let ports = Ports::reserve()?;
        let (log, mut command) = (file.with_extension("log"), cluster.septet());
        command.args(["guard", "--cluster"]).arg(file).args(args).stderr(File::create(&log)?);
        for (option, port) in [("--listen", ports.first()), ("--metrics", ports.first() + 1)] {
            command.arg(option).arg(format!("127.0.0.1:{port}"));
        }
        let process = Up::start(command, Some(PATIENCE)).map_err(|error| {
            error.context(format!("the guard: {}", fs::read_to_string(&log).unwrap_or_default()))
        })?;
        Ok(Self { process, ports, log })
    }

    /// Where it takes queries and updates.
    pub fn address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.ports.first()).into()
    }

    /// Its process.
    pub fn process(&self) -> Process {
        self.process.process()
    }

    /// All that it has logged.
    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap_or_default()
    }

    /// Asks once, with DO, and waits for longer than the guard does.
    pub fn ask(&self, name: &str, rtype: Rtype) -> Result<Reply> {
        dns::ask(self.address(), name, rtype, Duration::from_secs(10))
    }

    /// The sum of the metrics that start like this, such as `septet_guard_lies_total{site="3"`.
    pub fn count(&self, prefix: &str) -> Result<u64> {
        let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, self.ports.first() + 1))?;
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
        let mut text = String::new();
        stream.read_to_string(&mut text)?;
        let lines = Vec::from_iter(text.lines().filter(|line| line.starts_with(prefix)));
        anyhow::ensure!(!lines.is_empty(), "the guard has no metric {prefix}");
        lines.iter().map(|line| Ok(line.rsplit(' ').next().unwrap_or("").parse::<u64>()?)).sum()
    }
}
