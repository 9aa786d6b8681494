//! Clients in processes of their own. Each is this executable again: it reads its orders and the
//! time of the start from standard input, and writes its news to standard output.

use super::{proxies, registrars, resolvers, rivals};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_server::uptime;
use septet_warden::tether;
use std::{
    io::{self, BufRead, BufReader, Read, Write},
    process::{Child, ChildStdout, Stdio},
    thread,
    time::Duration,
};

/// The time since the start of a run, which is the same in every process.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Clock {
    start_uptime_ns: u64,
}

impl Clock {
    pub fn starting_in(delay: Duration) -> Self {
        Self { start_uptime_ns: (uptime() + delay).as_nanos() as u64 }
    }

    /// Zero until the start.
    pub fn now_ns(self) -> u64 {
        (uptime().as_nanos() as u64).saturating_sub(self.start_uptime_ns)
    }

    pub fn until(self, time_ns: u64) -> Duration {
        Duration::from_nanos(self.start_uptime_ns + time_ns).saturating_sub(uptime())
    }

    pub fn sleep_until(self, time_ns: u64) {
        thread::sleep(self.until(time_ns));
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Orders {
    Ask(resolvers::Orders),
    Delay(proxies::Orders),
    Update(registrars::Orders),
    Vie(rivals::Orders),
}

/// Runs `septet-lab client`.
pub fn serve() -> Result<()> {
    let orders = Orders::deserialize_reader(&mut io::stdin().lock())?;
    septet_server::make_room_for_files()?;
    match orders {
        Orders::Ask(orders) => resolvers::run(orders),
        Orders::Delay(orders) => proxies::run(orders),
        Orders::Update(orders) => registrars::run(orders),
        Orders::Vie(orders) => rivals::run(orders),
    }
}

/// In a client: says that it is ready, and returns at the start.
pub(super) fn await_start() -> Result<Clock> {
    io::stdout().write_all(b"\n")?;
    let clock = Clock::deserialize_reader(&mut io::stdin().lock())?;
    clock.sleep_until(0);
    Ok(clock)
}

/// A client's process, which ends when this is dropped, or with the thread that started it.
pub(super) struct Client {
    child: Child,
    news: BufReader<ChildStdout>,
}

impl Client {
    /// The clients prepare their work side by side. Returns when all are ready.
    pub fn spawn_all(orders: impl Iterator<Item = Orders>) -> Result<Vec<Self>> {
        let mut clients = orders.map(|orders| Self::spawn(&orders)).collect::<Result<Vec<_>>>()?;
        for client in &mut clients {
            client.news.read_exact(&mut [0]).context("a client ended before it was ready")?;
        }
        Ok(clients)
    }

    fn spawn(orders: &Orders) -> Result<Self> {
        let mut command = tether::command(&crate::cluster::executable("septet-lab")?);
        command.arg("client").stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child =
            command.spawn().context("cannot start a client: ask for fewer processes")?;
        let news = BufReader::new(child.stdout.take().expect("it is piped"));
        let mut client = Self { child, news };
        client.tell(orders)?;
        Ok(client)
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn tell(&mut self, message: &impl BorshSerialize) -> Result<()> {
        let stdin = self.child.stdin.as_mut().expect("it is piped");
        stdin.write_all(&borsh::to_vec(message)?).context("a client has ended too soon")
    }

    /// Returns when the client has done its work.
    pub fn listen<T: BorshDeserialize>(mut self, mut hear: impl FnMut(T)) -> Result<()> {
        while !self.news.fill_buf()?.is_empty() {
            hear(T::deserialize_reader(&mut self.news)?);
        }
        let status = self.child.wait()?;
        ensure!(status.success(), "a client failed: {status}");
        Ok(())
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
