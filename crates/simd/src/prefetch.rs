//! Asking for memory without waiting for it.

#![allow(unsafe_code)]

/// Has the cache line at `address` fetched into this core's cache, while the caller goes on. Any address will do.
#[inline]
pub fn prefetch(address: *const u8) {
    // SAFETY: every x86-64 processor has the instruction, and it never faults.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast());
    }
}
