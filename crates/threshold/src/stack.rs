//! Removes the copies of secrets that calculations leave on the stack and in registers.

/// More than the deepest calculation with a secret needs, which is HPKE's.
const CLEANED_BYTES: usize = 32 << 10;
const _: () = assert!(CLEANED_BYTES >= septet_simd::SECRET_STACK_BYTES + (12 << 10));

/// Runs `work`, and then overwrites the vector registers and the stack that it used. Its result
/// must keep any secret on the heap.
pub fn with_clean_stack<T>(work: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn in_own_frame<T>(work: impl FnOnce() -> T) -> T {
        work()
    }
    let result = in_own_frame(work);
    clear_vector_registers();
    zeroize::zeroize_stack::<CLEANED_BYTES>();
    result
}

/// `memcpy` leaves whole keys in registers that little else uses. A signal, or the first call of a
/// function in a shared library, would write them to the stack long after it was cleaned.
#[allow(unsafe_code)]
fn clear_vector_registers() {
    // SAFETY: each instruction is one that the processor has, and writes only to a register that
    // is declared as overwritten.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::asm;
        if is_x86_feature_detected!("avx512f") {
            asm!(
                ".irp n,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31",
                r"vmovd xmm\n, eax",
                ".endr",
                in("eax") 0,
                clobber_abi("C"),
            );
        }
        if is_x86_feature_detected!("avx") {
            asm!("vzeroall", clobber_abi("C"));
        } else {
            asm!(
                ".irp n,0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15",
                r"pxor xmm\n, xmm\n",
                ".endr",
                clobber_abi("C"),
            );
        }
    }
    // SAFETY: as above.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!(
            ".irp n,0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31",
            r"movi v\n\().16b, #0",
            ".endr",
            clobber_abi("C"),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use signal_hook::{consts::SIGWINCH, flag, low_level::raise};
    use std::{fs::File, hint::black_box, os::unix::fs::FileExt as _};

    /// Has the kernel write all registers to the stack, below what the caller will use next.
    #[inline(never)]
    fn spill_registers() {
        let gap = std::mem::MaybeUninit::<[u8; 4096]>::uninit();
        raise(SIGWINCH).unwrap();
        black_box(&gap);
    }

    #[test]
    fn a_signal_finds_no_secret_in_the_registers() {
        flag::register(SIGWINCH, std::sync::Arc::default()).unwrap();
        let (memory, mut stack) = (File::open("/proc/self/mem").unwrap(), vec![0; CLEANED_BYTES]);
        let bottom = &raw const memory as u64 - CLEANED_BYTES as u64;
        // Each length takes other registers.
        for length in [32, 64, 100, 200, 500] {
            let secret = black_box(vec![0xa7_u8; length]);
            with_clean_stack(|| drop(black_box(secret.clone())));
            spill_registers();
            memory.read_exact_at(&mut stack, bottom).unwrap();
            let is_left = stack.windows(16).any(|bytes| bytes.iter().all(|byte| *byte == 0xa7));
            assert!(!is_left, "a secret of {length} bytes is on the stack");
        }
    }
}
