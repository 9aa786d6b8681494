//! A token bucket, which bounds how fast a replica can make the warden write to its log.

use std::time::Instant;

#[derive(Debug)]
pub(crate) struct TokenBucket {
    per_s: f64,
    burst: f64,
    tokens: f64,
    filled_at: Instant,
}

impl TokenBucket {
    /// It is full at first.
    pub fn new(per_s: f64, burst: f64) -> Self {
        Self { per_s, burst, tokens: burst, filled_at: Instant::now() }
    }

    /// Takes so many tokens, if it has them.
    pub fn take(&mut self, tokens: f64) -> bool {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.filled_at, now);
        self.tokens = self.burst.min(self.tokens + self.per_s * elapsed.as_secs_f64());
        let has_enough = self.tokens >= tokens;
        if has_enough {
            self.tokens -= tokens;
        }
        has_enough
    }
}
