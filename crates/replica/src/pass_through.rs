//! What every wrapper around a runtime has to say alike.

/// Implements a trait for a wrapper, whose generic parameters go in the brackets. `Metrics` and
/// `CryptoRng` are those of its field `inner`. `RateClock` has rate limits read its own clock.
#[macro_export]
macro_rules! pass_through {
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
