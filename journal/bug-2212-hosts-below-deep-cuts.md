# Bug 2212: 7,000 queries a second for one name took a whole thread

**Found by** a model that wrote none of the code, on real processes. It is [H5](bug-h5-glue-of-a-provider.md) again, with no provider.

**How it showed.** One name had thirteen servers, each a delegation of 121 labels. Beside 7,000 referrals a second for it, another client got a quarter of its answers in time.

**Causes.** Compressing a name tried each of its endings against each name before it, and each try walked that name's labels. That took four fifths of the time.
The report and the first fix blamed only the other cause, and the script then showed no gain at all. A profile found this one.

The search for a host's optional addresses hashes and looks up each label from the apex down. The hosts were bounded, and their labels were not.

**Fix.** A name is compared with each earlier one once, from the end, and the bytes of replies are the same as before. A search begins below the labels that it shares with an earlier one of that answer. The reply spells all others, so it costs what it contains.
With the quick profile, the script's site took 12.2 CPU-seconds before and 3.2 after, and answered all in time.

**The fix that failed.** At first an answer stopped looking for optional addresses after 96 labels. Another model that wrote none of the code found that a guard and sites of different releases then built different answers.
The guard refused the name, and reported sound sites as liars. An answer's bytes are part of the protocol, so that limit is gone.

**Tests.** `a_referral_looks_up_the_labels_that_its_hosts_share_only_once`. `a_shared_ending_is_the_longest_one_within_which_both_names_lie` holds the new comparison to the old one, and only the script shows its speed.
