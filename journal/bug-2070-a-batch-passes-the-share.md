# Bug 2070: a whole batch got past a registrar's share

**Found by** a model that measured overloads.

**How it showed.** Four sites on too few cores were offered 30,000 updates a second by 1,500 registrars. They were to keep one update of each registrar waiting, and said so. But a print of the queue showed it growing to 22,000, and updates waited for 7 s. One run executed 48,289 updates, and only 1,729 senders were still waiting for theirs.

**Cause.** The share was looked at before the signature, for all updates of a batch before any of them had entered the pool. So a registrar with nothing waiting got up to 64 in at once. A site that is behind reads each connection in such bursts, and peers' reports come in them too.

**Fix.** The share is looked at again as each update enters (`mempool/admission.rs`).

**Not chosen.** Counting a batch's updates against each other before their checks. Forgeries could then use up another registrar's share.

**Cost.** The rest of such a burst has its signatures checked in vain, at 4 µs each.

**Test.** replica: `a_batch_gets_a_registrar_no_more_than_its_share_and_forgeries_take_none_of_that`.
