# Bug 186: a boast under an old key counted at a guard

**How it showed.** It was found by reading, and then shown on servers with set views. A thief at site 1 claimed to have exposed a very high version, and kept its connection to a guard open into the next key period.
It then had sites 2 and 3, which showed a version that no other site had. The guard counted three sites that had exposed that version. In the outage that followed it refused every query, though three honest sites served the version before.
That is [bug 64](bug-64-early-seal-raises-a-guards-floor.md) again, with no more than two hostile sites in any period.

**Cause.** A site's last claim counted until its connection ended, which can be seconds after its key has left the roster.

**Fix.** The guard keeps each claim with its key, and counts it only while the newest roster has that key.

**Test.** client: `a_boast_under_an_old_key_does_not_make_an_early_version_count_as_exposed`, which was seen to fail without the fix.

**Cost.** A guard takes a short lock for each claim that it reads or notes. That was not measured.

**An attempt to break it,** by reading only, found nothing. Every count of claims goes through the roster's keys, and a claim that is dropped can only lower a count.
