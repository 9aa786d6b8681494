# Bug 2036: `retire-key` credited a reply to the server of an earlier banner

**Found by** a model that wrote none of the code.

**How it showed.** A file had only dig's banner for one server, and then another server's reply without a banner. The command counted both servers, though the first had only the old DS.

**Cause.** The banner's name went to the next reply, from whichever tool.

**The first fix** kept the banner only for replies of dig before 9.18, which has no name in its `SERVER` line. But `dig +noall +cmd` followed by `dig +nocmd` prints the same text as one honest call.

**Fix.** No banner counts, and the code that read it is gone. A reply is credited only by its own `SERVER` line: by the name there, or by an address that the file gives for the server.

**Cost.** With a dig before 9.18, or `+nostats`, the command refuses. The first needs the servers' addresses in the file, as `kdig` and `drill` do.

**Test.** `a_reply_counts_for_the_name_by_which_dig_called_and_only_for_the_true_parent`.
