//! The runtime as one process sees it: its machine's clock, and tasks that pause and die with it.

use super::{Disk, Machine};
use crate::sim::log;
use commonware_runtime::{
    Clock, Error, Handle, Metrics, Name, Spawner, Supervisor,
    deterministic::Context,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use futures::FutureExt;
use rand::{TryCryptoRng, TryRng};
use std::{
    convert::Infallible,
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Poll, ready},
    time::{Duration, SystemTime},
};

/// What the tasks of one process share.
pub struct Life {
    pub machine: Arc<Machine>,
    pub disk: Arc<Disk>,
    pub incarnation: u64,
    pub has_ended: AtomicBool,
}

impl Life {
    /// Waits out a pause. Gives nothing if the process has ended.
    pub async fn awake(&self) -> Option<()> {
        while let Some(moment) = self.machine.paused_until() {
            self.machine.time.until(moment).await;
        }
        (!self.has_ended.load(Relaxed)).then_some(())
    }

    async fn run<T>(self: Arc<Self>, task: impl Future<Output = T>) -> T {
        let (mut task, mut pause) = (Box::pin(task), None);
        let poll = |cx: &mut std::task::Context| {
            while let Some(moment) = self.machine.paused_until() {
                let pause = pause.insert(self.machine.time.until(moment).boxed());
                ready!(pause.poll_unpin(cx));
            }
            match self.has_ended.load(Relaxed) {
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

impl Host {
    fn map(self, f: impl FnOnce(Context) -> Context) -> Self {
        Self { inner: f(self.inner), life: self.life }
    }
}

impl Clock for Host {
    fn current(&self) -> SystemTime {
        self.life.machine.wall_clock()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    /// As in the real runtime, a sleep that has begun takes no notice of a clock that is set.
    fn sleep_until(&self, at: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.sleep(at.duration_since(self.current()).unwrap_or_default())
    }
}

impl governor::clock::Clock for Host {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Host {}

impl Supervisor for Host {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self { inner: self.inner.child(label), life: self.life.clone() }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        self.map(|inner| inner.with_attribute(key, value))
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
        inner.spawn(move |inner| life.clone().run(f(Self { inner, life })))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl Metrics for Host {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl TryRng for Host {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl TryCryptoRng for Host {}
