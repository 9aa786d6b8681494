# Bug 102: one sender's updates of one name take a round each

**It is the price of [bug 31](bug-31-own-order.md)'s fix. It has since been [cured for a sender that signs its updates itself](bug-31-precedence.md), and is open for the others.**

**How it shows.** A registrar sends twenty attempts on one name at once, through one `Client`, or on one connection to a guard or a site. At 25 ms between sites the last has its verdict after 3 s, and 2 s are promised for every attempt in a race.
The rest of that connection [no longer waits](bug-396-behind-an-expired-update.md). No other sender does, and no verdict is wrong.
A racer that keeps sending faster than one attempt a round falls ever further behind: [bug 122](bug-122-held-behind-a-resend.md) did that to all racers, and took 16 s.

The same holds for updates of any names of one sender, once they may not all fit the quota. Of 4,400 that were sent together to a site against a quota of 1 MiB, the last had its verdict after 16 s on a busy machine.

**Cause.** A hostile site that has two of them can reverse them, so each is held back until the one before has its outcome. The race tests do not show it, since their registrars send unordered.

**What protects you.** Attempts whose order does not matter can go on several connections, or through `Client::unordered`. A cure would put the order on the log before the updates are shown, which is a new protocol.

**Test.** server: `known_bug_102_attempts_of_one_sender_on_one_name_take_a_round_each`, which is expected to fail. It counts the rounds.
