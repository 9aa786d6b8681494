# Bugs 511, 372 and 501: old disks counted towards an outage

**Who found them.** Models that restored sites on real processes found [511](bug-510-snapshot-before-a-restart.md#bug-511) and [372](bug-372-one-old-disk.md). Both had only been narrowed. The simulator found 501.

**How they showed.** Restored sites, beside two that had missed an update, denied it in marked answers. That took two restored sites without witnesses (372), or five that their witnesses had found out (511).

**Cause.** Two guesses let old disks count. Any four pledges made an outage, since at most one disk was thought to be old. And a site that was found out pledged as soon as a peer claimed to have got as far.

**Fix.** Both guesses are gone.

- An outage needs three pledges of confirmed disks, whatever the others say.
- A site whose witness has shown lost votes gives no pledge until it holds a lease or has rejoined. It counts as absent meanwhile, so three sound sites serve beside it.

A disk that had lost only versions stayed `Old` until its next lease, and so would no longer have counted at all. It is now confirmed again once it has fetched them. That is the likely cause of 501, whose seed no longer takes the same course.

**Tests.** `old_disks_make_no_wrong_answer_whichever_sites_are_down` puts one to five old disks beside every state of the other sites. The others are
`a_replica_that_its_witness_has_found_out_pledges_only_after_a_lease` and `a_disk_that_has_lost_only_versions_is_confirmed_again_once_it_has_fetched_them`.

**Cost.** Promises D58 and B16. Without witnesses, four or more rebooted sites that get no lease now need `site confirm-disk`, as three did.
And [bug 71](bug-71-dark-after-a-restored-quorum.md) is back on purpose: beside five restored or emptied sites, the other two refuse until they are told to `serve_stale`. Three tests that demanded answers there now demand the refusal.
