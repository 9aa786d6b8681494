//! What every wrapper around a runtime has to say alike.

use commonware_runtime::{Handle, Spawner};
use futures::future::BoxFuture;

/// Spawns a task whose type is erased. The runtime's code for spawning is then compiled once for
/// each type of result, and not for each task (journal/build-time.md).
pub fn spawn_boxed<E: Spawner, T: Send + 'static>(
    context: E,
    task: Box<dyn FnOnce(E) -> BoxFuture<'static, T> + Send>,
) -> Handle<T> {
    context.spawn(task)
}

/// Implements a trait for a wrapper, whose generic parameters go in the brackets. `Metrics` and
/// `CryptoRng` are those of its field `inner`. So are `Supervisor` and `Spawner`, whose children and
/// tasks get the other fields, which go in the parentheses. `RateClock` has rate limits read its
/// own clock.
#[macro_export]
macro_rules! pass_through {
    ([$($generics:tt)*] Supervisor($($field:ident),*) for $wrapper:ty) => {
        impl<$($generics)*> commonware_runtime::Supervisor for $wrapper {
            fn name(&self) -> commonware_runtime::Name {
                self.inner.name()
            }

            fn child(&self, label: &'static str) -> Self {
                Self { inner: self.inner.child(label), $($field: self.$field.clone()),* }
            }

            fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
                Self { inner: self.inner.with_attribute(key, value), ..self }
            }
        }
    };
    ([$($generics:tt)*] Spawner($($field:ident),*) for $wrapper:ty) => {
        impl<$($generics)*> commonware_runtime::Spawner for $wrapper {
            fn shared(self, blocking: bool) -> Self {
                Self { inner: self.inner.shared(blocking), ..self }
            }

            fn dedicated(self) -> Self {
                Self { inner: self.inner.dedicated(), ..self }
            }

            fn spawn<F, Fut, T>(self, f: F) -> commonware_runtime::Handle<T>
            where
                F: FnOnce(Self) -> Fut + Send + 'static,
                Fut: Future<Output = T> + Send + 'static,
                T: Send + 'static,
            {
                let Self { inner, $($field),* } = self;
                let task = move |inner| f(Self { inner, $($field),* });
                $crate::runtime::spawn_boxed(inner, Box::new(|inner| Box::pin(task(inner))))
            }

            async fn stop(
                self,
                value: i32,
                timeout: Option<std::time::Duration>,
            ) -> Result<(), commonware_runtime::Error> {
                self.inner.stop(value, timeout).await
            }

            fn stopped(&self) -> commonware_runtime::signal::Signal {
                self.inner.stopped()
            }
        }
    };
    ([$($generics:tt)*] RateClock for $wrapper:ty) => {
        impl<$($generics)*> governor::clock::Clock for $wrapper {
            type Instant = std::time::SystemTime;

            fn now(&self) -> Self::Instant {
                commonware_runtime::Clock::current(self)
            }
        }

        impl<$($generics)*> governor::clock::ReasonablyRealtime for $wrapper {}
    };
    ([$($generics:tt)*] Metrics for $wrapper:ty) => {
        impl<$($generics)*> commonware_runtime::Metrics for $wrapper {
            fn register<N, H, M>(
                &self,
                name: N,
                help: H,
                metric: M,
            ) -> commonware_runtime::telemetry::metrics::Registered<M>
            where
                N: Into<String>,
                H: Into<String>,
                M: commonware_runtime::telemetry::metrics::Metric,
            {
                self.inner.register(name, help, metric)
            }

            fn encode(&self) -> String {
                self.inner.encode()
            }
        }
    };
    ([$($generics:tt)*] CryptoRng for $wrapper:ty) => {
        impl<$($generics)*> rand_core::TryRng for $wrapper {
            type Error = std::convert::Infallible;

            fn try_next_u32(&mut self) -> Result<u32, Self::Error> {
                self.inner.try_next_u32()
            }

            fn try_next_u64(&mut self) -> Result<u64, Self::Error> {
                self.inner.try_next_u64()
            }

            fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Self::Error> {
                self.inner.try_fill_bytes(bytes)
            }
        }

        impl<$($generics)*> rand_core::TryCryptoRng for $wrapper {}
    };
}
