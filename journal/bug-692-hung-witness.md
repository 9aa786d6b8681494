# Bug 692, in part: a hung witness kept a killed warden's lock

**Who found it.** A model that tested disk faults.

**How it showed.** A site's witness volume was frozen, and its warden was then killed. Every new warden failed with "is in use" until the volume was thawed.

**Cause.** A thread of the warden wrote the witness. It was stuck in the kernel, where no signal ends it, and so the process kept its lock and its ports.

**Fix.** A process of its own, `septet site witness-helper`, reads and writes the file, and holds nothing else. Its last write may outlast its warden.
So each write locks the file, and goes ahead only if the file holds what that warden last saw there.

**Test.** `what_waits_for_a_hung_witness_holds_nothing_that_the_next_warden_needs`, which fails without the helper. The first case, with a frozen volume, now passes too.

**Cost.** One more process for each site with a witness, and one more trip through a pipe for each vote.
