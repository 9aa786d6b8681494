//! Removes the copies of secrets that calculations leave on the stack.

/// More than the deepest calculation with a secret needs, which is HPKE's.
const CLEANED_BYTES: usize = 32 << 10;

/// Runs `work`, and then overwrites the stack that it used. Its result must keep any secret on
/// the heap.
pub fn with_clean_stack<T>(work: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn in_own_frame<T>(work: impl FnOnce() -> T) -> T {
        work()
    }
    let result = in_own_frame(work);
    zeroize::zeroize_stack::<CLEANED_BYTES>();
    result
}
