# H47: the status blamed the firewall for hidden replicas, and showed a false skew

**Found by** a model that wrote none of the code, which hid the replicas as `docs/mirrors.md` says, and moved a site.

**How it showed.** At an address that was not listed, the status said "CRITICAL: 0 of 4 sites serving", and advised checking the firewalls. With a cluster file from before a move, all sites were 4 s ahead.

**Cause.** The status did not know of `hidden`. It read its date once, before a first round of questions that waited for the old machine, and compared that with the second round's replies.

**Fix.** A site's signed report says whether it is hidden from the asker. Such a site is no fault, and the status warns that its DNS port could not be checked. So a liar cannot get an `OK` that way. Each round has its own date.

**Cost.** None.

**Tests.** `hidden_sites_are_no_faults_at_a_machine_that_they_do_not_list`, and `a_status_with_the_old_cluster_file_shows_no_skew`.
