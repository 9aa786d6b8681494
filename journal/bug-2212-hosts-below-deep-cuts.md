# Bug 2212: 7,000 queries a second for one name took a whole thread

**Found by** a model that wrote none of the code, on real processes. It is [H5](bug-h5-glue-of-a-provider.md) again, with no provider.

**How it showed.** One name had thirteen servers, each a delegation of 121 labels. Beside 7,000 referrals a second for it, another client got a quarter of its answers in time.

**Causes.** Compressing a name tried each of its endings against each name before it, and each try walked that name's labels. That took four fifths of the time.
The report and the first fix blamed only the other cause, and the script then showed no gain at all. A profile found this one.

The search for a host's optional addresses hashes and looks up each label from the apex down. The hosts were bounded, and their labels were not.

**Fix.** A name is compared with each earlier one once, from the end, and the bytes of replies are the same as before. Once the searches of one RRset have led through 96 labels, no further host is looked up. The count is the depth at which each search ended, so a guard leaves out the same addresses, and a long host below a shallow cut costs one label.
Glue below the referral's own cut needs no search, and is always given.

**Not chosen.** A bisection over the labels would keep every address. But an answer waits for the fences of the leaves that it has read, and it would read other ones than a guard's proof has.

**Tests.** `a_referral_walks_to_few_hosts_that_lie_below_deep_cuts`. `a_shared_ending_is_the_longest_one_within_which_both_names_lie` holds the new comparison to the old one, and only the script shows its speed.
