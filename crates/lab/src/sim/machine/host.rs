//! The runtime as one process sees it: its machine's clock, and tasks that pause and die with it.

use super::{Machine, wakes::Orderly};
use crate::sim::log;
use commonware_runtime::{Clock, Error, Handle, Spawner, deterministic::Context, signal::Signal};
use futures::{FutureExt, future::BoxFuture};
use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Poll, ready},
    time::{Duration, SystemTime},
};

/// The warden's number, where a replica has that of its incarnation.
pub const WARDEN: u64 = 0;
/// The real runtime shortens a sleep that would overflow its clock, and the simulated one panics.
const FOR_EVER: Duration = Duration::from_secs(1000 * 365 * 86_400);

/// What the tasks of one process share.
pub struct Life {
    pub machine: Arc<Machine>,
    pub incarnation: u64,
    pub has_ended: AtomicBool,
    /// One of its steps has failed, so it may stop with an error.
    pub has_met_disk_error: AtomicBool,
}

impl Life {
    pub fn new(machine: Arc<Machine>, incarnation: u64) -> Arc<Self> {
        let (has_ended, has_met_disk_error) = Default::default();
        Arc::new(Self { machine, incarnation, has_ended, has_met_disk_error })
    }

    pub fn is_dead(&self) -> bool {
        self.has_ended.load(Relaxed) || self.machine.condition.lock().crash.is_some()
    }

    /// Waits out a pause. Gives nothing if the process has ended.
    pub async fn awake(&self) -> Option<()> {
        while let Some(moment) = self.machine.paused_until() {
            self.machine.time.until(moment).await;
        }
        (!self.is_dead()).then_some(())
    }

    async fn run<T>(self: Arc<Self>, mut task: BoxFuture<'static, T>) -> T {
        let mut pause = None;
        let poll = |cx: &mut std::task::Context| {
            while let Some(moment) = self.machine.paused_until() {
                let pause = pause.insert(self.machine.time.until(moment).boxed());
                ready!(pause.poll_unpin(cx));
            }
            match self.is_dead() {
                true => Poll::Pending,
                false => {
                    log::set_time(self.machine.time.now());
                    log::at(self.machine.site, self.incarnation, || task.poll_unpin(cx))
                }
            }
        };
        poll_fn(poll).await
    }
}

pub struct Host {
    pub inner: Context,
    pub life: Arc<Life>,
}

impl Clock for Host {
    fn current(&self) -> SystemTime {
        self.life.machine.wall_clock()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration.min(FOR_EVER))
    }

    /// As in the real runtime, a sleep that has begun takes no notice of a clock that is set.
    fn sleep_until(&self, at: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.sleep(at.duration_since(self.current()).unwrap_or_default())
    }
}

impl Spawner for Host {
    fn shared(self, _blocking: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    fn spawn<F, Fut, T>(self, f: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, life } = self;
        let task = |inner| Orderly::new(life.clone().run(f(Self { inner, life }).boxed())).boxed();
        septet_follower::runtime::spawn_boxed(inner, Box::new(task))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

septet_follower::pass_through!([] Supervisor(life) for Host);
septet_follower::pass_through!([] RateClock for Host);
septet_follower::pass_through!([] Metrics for Host);
septet_follower::pass_through!([] CryptoRng for Host);
