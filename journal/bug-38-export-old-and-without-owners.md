# Bug 38: the export could be handed an old version, and had no owners

**How it showed.** By reading. Someone on the path could answer for all sites with an old sealed version, and `septet export` gave no warning. A cluster that was founded from an export
gave every delegation to its first registrar.

**The causes.** The client took the heights that the sites had fenced from plain HTTP. No command wrote an owners file.

**The fix.** The client sends a nonce, and each site signs it and its fenced height with its voting key. A height counts only if f + 1 keys of one sealed roster have signed it or a lower one.
`septet export --owners FILE` writes the owners of the same version, and checks each registrar's name against the seal. In an owners file `@` now stands for the registry itself.

**The tests.** `someone_on_the_path_cannot_pass_an_old_version_off_as_the_newest`, `a_name_may_be_the_registrys_own`, and the export in the test of `septet up`.
The first failed when the signatures went unchecked, and the second without `@`. There was no reproducer on real processes.

**What is left.** Whoever cuts the client off from the sites can still keep the newest version from it. The export then warns, as it does in an outage, and writes what it has.
Status and history are still plain HTTP.

**The cost.** `/fence` has become `/fence/NONCE`, and its reply is signed. The reply to `/zone` ends with the accounts and their Merkle paths.

**An attempt to break it.** A reviewer who had not written the fix read it for an old version that passes as fresh, and found none: the third lowest of the signed fences is at or above an honest one, and a fence
cannot pass for a receipt. No name that a registrar can choose breaks the owners file, since all but plain characters are escaped. The changed test has all of its old cases.
