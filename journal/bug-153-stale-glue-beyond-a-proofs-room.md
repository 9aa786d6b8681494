# Bug 153: a guard passed on an old address that an earlier proof had had no room for

**How it showed.** It was found by reading, and then shown on servers with set views. A referral's proof in version 10 is too large for the address of its last name server. Version 11 shrinks a leaf that only denies
another of its name servers, so the address fits, though no fact of the answer changes. Version 12 changes the address, and is saved. An honest site that had fenced 12 vouched for 10 at once, two hostile sites
showed 11, and a `fresh` guard passed on the old address, unmarked.

**Cause.** A site's word stands for all later versions, since no saved update has changed what it read. But since the fix of bug 35, what a proof reads depends on the sizes of leaves, and those are not fenced.

**Fix.** If a proof has no room for some hosts, the site checks the facts of all hosts against its fences, as it does for a plain answer. The same goes for its doubts in an outage.

**Test.** client: `no_old_address_is_passed_on_that_an_earlier_proof_had_no_room_for`, which was seen to fail without the fix.

**Cost.** Such a proof is read twice while versions are in flight, and waits for changes to addresses that it leaves out. No format has changed.

**An attempt to break it.** By reading alone, and in vain: proofs with leaves added or left out, equal digests with different room for hosts, and a change that is undone between a site's version and its fence, in merged steps and in the doubts of an outage.

**Tried against the fix, by running.** The test's zones were served in an outage, to a guard in each mode, with the serial sure and in doubt, and for three questions. The old address was passed on only if the honest site had no doubt of it.
