# Bug 784: a machine that was restored with its memory pledged

**Found by** a model that compared the manual's limits with the code. [Bug 402](bug-402-witness-that-lags.md) has the first fixes.

**How it showed.** On real processes, one of two survivors of four was frozen in an outage. A copy of it, with the same witness, helped to save a name. The frozen one then woke beside the site that had missed that, while its warden stayed paused. Both denied the name.

**Cause.** The witness was read for a pledge only as the lease ended, and waited for only for a second.

**Fix.** The rule of [bug 25](bug-25-frozen-with-its-clock.md) now covers the witness. A pledge that calls its disk confirmed leaves the site only after a read that began when it had been asked for. The site's own pledge covers only queries from before such a read.
All pledges that wait share one read, and the warden flushes nothing that it has flushed already. If the witness stops for a second, the site pledges as an unconfirmed one. A site with `never_paused` has only the earlier check.

An earlier attempt read the witness once for each connection. It was left out because of [bug 1460](bug-1460-void-order-in-the-simulator.md), and would have missed a peer that was paused with its connection.

**Tests.** replica: `nor_does_one_whose_snapshot_was_taken_in_an_outage` and `a_site_whose_witness_stops_counts_again_when_that_answers_or_on_its_administrators_word`. In the scene above both sites now refuse.

**Cost.** If the witness of one of three survivors stops, or its warden is paused, they refuse until that ends or its administrator runs `site confirm-disk`. Each pledge waits for a read.
With the witness on tmpfs, the median of 60 answers in an outage was 42 ms, against 38 ms before.
So **promise D59 is weaker**: it had said that a failing witness stops only its site's votes. A model that read the fix found that and three pages outdated (bug 1511).

## What remains

A replica waits only for a witness that has answered since its start, and since `site confirm-disk` (`known_bug_784_nor_does_one_whose_witness_has_failed_since_it_started`).
Until then the site runs as one without a witness. Otherwise [survivors without their witnesses](bug-1129-dark-without-witnesses.md) could not serve at all, or only until their replicas' next restart.
