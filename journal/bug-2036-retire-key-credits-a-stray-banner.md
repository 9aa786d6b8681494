# Bug 2036: `retire-key` credited a reply to the server of an earlier banner

**Found by** a model that wrote none of the code.

**How it showed.** A file had only dig's banner for one server, and then another server's reply without a banner. The command counted both servers, though the first had only the old DS.

**Cause.** The banner's name went to the next reply, from whichever tool.

**Fix.** Only dig before 9.18 needs its banner, since later ones name the server in their `SERVER` line. A reply whose server line has any other form no longer takes the banner's name.
Demanding `;; Got answer:` after the banner would not do, since `dig +nocmd` prints that too.

**Cost.** None.

**What remains.** `dig +noall +cmd` followed by `dig +nocmd` prints the same text as one honest call, if the second dig is older than 9.18 or has `+nostats`.

**Test.** `a_reply_counts_for_the_name_by_which_dig_called_and_only_for_the_true_parent`. Its older cases now have the line as dig 9.16 prints it, without `(UDP)`.
