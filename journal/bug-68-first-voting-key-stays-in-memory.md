# Bug 68: an erased voting key stayed in a replica's memory

**How it showed.** `what_a_replica_has_erased_is_gone_from_its_memory` used to search until it passed. Once it searched a single time, 10 s after the erasure, it found
the incarnation's first voting key in three of six runs, three key periods after its use. That breaks D47 of [the list of promises](../crates/check/promise-list.md).

**Cause.** The stack was cleaned after work with a secret, and the registers were not. A debugger showed the way of the key. `memcpy` left it in `zmm17`, which little else uses. The first call of
a function in a shared library then had the dynamic linker save all registers on the stack. From there the unused bytes of a structure took it to the heap, where it stayed.
A signal saves the registers too, so any other secret could have gone the same way.

**Fix.** `with_clean_stack` also clears the vector registers, on x86-64 and on AArch64. The code for AArch64 was compiled, and not run.

**Tests.** threshold: `a_signal_finds_no_secret_in_the_registers`, which was seen to fail without the fix. The search of a replica's memory had passed over this key for a while, and no longer does. It then passed nine runs of nine.

**An attempt to break it.** A reviewer read every use of a voting key, a one-time key and a share, and found each inside `with_clean_stack`, on the caller's thread. The search of a replica's memory now also looks for both halves and the scalar
of each expanded voting key, and for every summand of the chosen dealings. threshold's `no_nonce_is_left_in_memory_...` looks for nonces. Neither found anything. The general registers are not cleared, and each can hold 8 bytes of a secret until it is next used.

**Cost.** 17 instructions for each calculation with a secret, and a few lines of `unsafe` code.
