# A review of the late fixes at level 9

A language model that had written none of these changes read them. It built and ran nothing, so every verdict and figure here comes from reading the code.

## One fault, which is older than these changes

**One hostile site can make a client run out of memory.** `Excerpt::verify` builds a trie from the site's chunk before it compares any hash, and `Subtree::decode` takes up to about 70 times a chunk's length if its keys collide.
The site needs only a genuine seal. A proof of changes may have 128 MiB, so `sync`, `stamp`, `log` and `export` can be made to allocate about 9 GB. The excerpt in an export with owners may have 2 GiB, which makes about 140 GB.
No wrong result follows, but the command can be killed before it asks an honest site. Release 0.2.0 has the same limit for the proof of changes.

It was not fixed when this was written. Two cures are to hash the sorted entries before any node is built, or to give the branches a budget, as `Segment::decode` does.
The first was taken later, since keys of the books may share long prefixes and so have no safe budget. A false excerpt of 3 MB had taken 213 MB. It now takes only its own bytes, and up to 3.3 hashes for each of them.

## Changed tests

| Commit | As strict? | Did the old test show a fault of the product? |
|---|---|---|
| `7686f0c8`, a block that fails to execute | The seeds, waits and assertions are the same. The scene is narrower, since the struck sites now all fail at one block | No. If five sites pass a block, it is sealed. A site that failed takes that version from its peers and restarts, as `node/disk_failure.rs` intends. With fewer it stays, and reports the block. The scene with one site covers the restart, but **no test has sites that fail at different blocks** |
| `8e3a2590`, a cold transfer | Yes. Each assertion and limit remains, and the load still meets a limited transfer. The resumed transfer no longer has a long tail of the chain to fetch | Not as far as the code shows. It compared the resumed transfer with the size from before the load, and the load now makes the books larger. The failed run's figures were not recorded, so that cause is plausible and unconfirmed |
| `9724e6ff`, slow leaders | Stricter, since two expected failures must now pass | Yes, and the product was fixed |
| `6482f51d`, a burst in the tail | It no longer asks that a volume stay for nine more versions, since that rule is gone. It asks that an empty version shorten the tail, and `f81dbf24` tests the way to the archive | The old rule was itself the fault. Its removal has a cost, which [is recorded](chain-of-changes.md#what-remains) |
| `381928fd`, the archive's room | Yes. It has the same proportions, in blocks | It did not fail |

## Fixes

| Commit | Verdict |
|---|---|
| `9724e6ff`, what a leader is charged | Right, and no new way to bench an honest leader was found. The charge counts from the same wait as the voter's timeouts. A leader that still idles while a voter is busy is charged at most 75 ms more, and stops idling once it has the block that the voter passes on. A voter without a timer allows the longer wait. The simulated test counts two benched leaders, and does not check which |
| `78824eb9`, the warning of `log` | Right. The statements are taken before the proof, and f + 1 must be covered by it, so one is honest. Hostile sites may at times cause a needless warning, and cannot suppress one |
| `4f8caeb4`, the proofs of 0.2.0 | Right. The short form needs a proof that the books have nothing from `0xa0` to `0xbf`, or else no head of a chain. The head and the salt both lie there, so a site cannot hide a chain by cutting its proof short. The seal must still be as new as the client's floor |
| `185b736d`, large entries | Right. A chunk of over 256 KiB must be one entry of at most 16 MiB, and that is checked before it is decoded |
| `6482f51d`, the tail | Right. Links are dropped before any is added, and never from the open volume. At most 32 chains wait for the archiver. Each holds a whole version of the books, which can be over 100 MB in all while the warden's disk stalls. A volume that is dropped shows as a gap in `log` |
| `381928fd`, the archive's blocks | Right for blocks of up to 4 KiB |
| `8fd18e88`, `lease_since` | Right. A moving site counts with the earlier ask of its two machines, and with zero unless both grants last as long as the lease. So the date can only be too early, which is safe |

## Packed segments

No way was found for queries, proofs or transfers to make a long-lived trie grow.

- A query unpacks into its own arena. Transfers, patches and images use `scan`, the history and the signing use `read`, and `reach` and previews work on clones.
- Two kinds of `get` remain on a served zone: for the apex, and for a large leaf in `Reading::prove`. Only delegations of up to 1 KiB are packed, and a large leaf counts over 19,000 bytes, so neither makes a copy.
- Execution reads from a clone, which each signed version replaces.
- `export_with_zonemd` uses `iter`, but only in the client, on a downloaded zone that is not packed.

The types do not enforce this. `Snapshot::answer` and `Trie::get` keep a copy for each call, so one new caller on the path of a query would give strangers a leak. The callers were found by searching the text, which may have missed one.
