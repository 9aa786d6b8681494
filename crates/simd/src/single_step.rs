//! Compares runs instruction by instruction, for the tests of constant time.
//!
//! The processor's trap flag raises a signal after each instruction, and the handler hashes the
//! registers. Runs with different secrets must pass the same instructions. In the multiplication
//! they must also have the same general registers and flags at each step, and so the same
//! addresses. Valgrind could follow the secrets themselves, but it has no AVX-512.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::{arch::asm, cell::Cell, hint::black_box, ptr};

#[derive(Clone, Copy, Debug, PartialEq)]
struct Trace {
    steps: u64,
    /// A hash of each instruction's address.
    path: i64,
    /// A hash of the general registers and flags at each instruction.
    registers: i64,
    lowest_stack: i64,
    last_stack: i64,
}

const EMPTY: Trace =
    Trace { steps: 0, path: 0, registers: 0, lowest_stack: i64::MAX, last_stack: 0 };

thread_local!(static TRACE: Cell<Trace> = const { Cell::new(EMPTY) });

const ARENA_BYTES: usize = 16 << 10;

thread_local! {
    static ARENA: Cell<[u8; ARENA_BYTES]> = const { Cell::new([0; ARENA_BYTES]) };
    /// How much of the arena is taken, during a traced run.
    static TAKEN: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Gives every traced run the same addresses, by the same instructions.
struct Repeatable;

#[global_allocator]
static ALLOCATOR: Repeatable = Repeatable;

// SAFETY: the pieces of the arena are aligned and apart, and a run drops all that it has made.
unsafe impl GlobalAlloc for Repeatable {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(taken) = TAKEN.get() else { return unsafe { System.alloc(layout) } };
        let arena = ARENA.with(Cell::as_ptr).cast::<u8>();
        let start = taken + arena.wrapping_add(taken).align_offset(layout.align());
        TAKEN.set(Some(start + layout.size()));
        if start + layout.size() <= ARENA_BYTES {
            arena.wrapping_add(start)
        } else {
            ptr::null_mut()
        }
    }

    unsafe fn dealloc(&self, piece: *mut u8, layout: Layout) {
        if piece.addr().wrapping_sub(ARENA.with(Cell::as_ptr).addr()) >= ARENA_BYTES {
            unsafe { System.dealloc(piece, layout) };
        }
    }
}

extern "C" fn on_step(_: i32, _: &libc::siginfo_t, context: &libc::ucontext_t) {
    let mix =
        |hash: i64, value: &i64| (hash.rotate_left(23) ^ value).wrapping_mul(0x517c_c1b7_2722_0a95);
    let (registers, trace) = (&context.uc_mcontext.gregs, TRACE.get());
    let stack = registers[libc::REG_RSP as usize];
    TRACE.set(Trace {
        steps: trace.steps + 1,
        path: mix(trace.path, &registers[libc::REG_RIP as usize]),
        registers: registers[..=libc::REG_EFL as usize].iter().fold(trace.registers, mix),
        lowest_stack: trace.lowest_stack.min(stack),
        last_stack: stack,
    });
}

#[inline(never)]
fn single_step(mut work: &mut dyn FnMut()) -> Trace {
    extern "C" fn call(work: &mut &mut dyn FnMut()) {
        work();
    }
    TRACE.set(EMPTY);
    TAKEN.set(Some(0));
    // SAFETY: the handler touches only its thread's `TRACE`. The assembly restores the stack, the
    // flags, and the two registers that cannot be declared as overwritten.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (on_step as *const () as usize, libc::SA_SIGINFO);
        assert_eq!(libc::sigaction(libc::SIGTRAP, &action, ptr::null_mut()), 0);
        asm!(
            "push rbx; push rbp",
            ".irp r,rax,rbx,rcx,rdx,rsi,rbp,r8,r9,r10,r11,r12,r13,r14,r15",
            r"sub \r, \r",
            ".endr",
            "pushfq; or qword ptr [rsp], 0x100; popfq",
            "call {call}",
            "pushfq; and qword ptr [rsp], ~0x100; popfq",
            "pop rbp; pop rbx",
            call = sym call,
            in("rdi") &raw mut work,
            out("r12") _, out("r13") _, out("r14") _, out("r15") _,
            clobber_abi("C"),
        );
    }
    TAKEN.set(None);
    TRACE.get()
}

/// What the runs with different secrets have in common.
#[derive(Debug, PartialEq, PartialOrd)]
pub enum Same {
    Nothing,
    Instructions,
    InstructionsAndRegisters,
}

/// Each secret is put at the same address. Also checks that the work keeps to the promised stack.
pub fn compare_runs<S: Copy, R>(secrets: &[S], work: impl Fn(&S) -> R) -> Same {
    let mut place = secrets[0];
    // The first call makes tables, and binds the functions of shared libraries.
    black_box(work(&place));
    let mut traces = Vec::new();
    for secret in black_box(secrets) {
        place = *secret;
        traces.push(single_step(&mut || _ = black_box(&work(&place))));
    }
    let depth = (traces[0].last_stack - traces[0].lowest_stack) as usize;
    println!("{} instructions, {depth} bytes of stack", traces[0].steps);
    assert!(traces[0].steps > 0 && depth <= crate::SECRET_STACK_BYTES);
    if traces.iter().all(|trace| *trace == traces[0]) {
        Same::InstructionsAndRegisters
    } else if traces.iter().all(|trace| trace.path == traces[0].path) {
        Same::Instructions
    } else {
        Same::Nothing
    }
}

#[test]
fn the_traces_show_a_branch_and_a_look_up_by_a_secret() {
    static TABLE: [u8; 256] = [7; 256];
    let branch = |secret: &u8| (*secret == 2).then(|| black_box(0));
    assert_eq!(compare_runs(&[1, 2], branch), Same::Nothing);
    let look_up = |secret: &u8| black_box(&TABLE)[usize::from(*secret)];
    assert_eq!(compare_runs(&[1, 2], look_up), Same::Instructions);
    assert_eq!(compare_runs(&[1, 1], look_up), Same::InstructionsAndRegisters);
}
