# Bug 121: an update that has expired never gets an outcome

**How it showed.** In the [promise check](promise-check.md), scenario `long-step`, seed 9440004. The signatures of 747 updates ran out during a step of the clocks. None took effect, but they got SERVFAIL however often they were sent.
The promise is that an update which is sent again gets an outcome.

**The cause.** The fix of [bug 26](bug-26-valid-update-refused.md): no update is refused for its time. Before it, an expired update got NOTAUTH, and so did valid ones when the log's date was ahead.

**Why it stays.** Take two runs. In one the clocks are right, and the update has expired. In the other they have been an hour ahead since the founding, and it is valid. The sites see the same in both.
A refusal in the second breaks the promise that no valid update is refused for good, and to execute it in the first breaks the promise that nothing expired takes effect. So one of three promises must go, and this one loses no data and gives no wrong answer.
A refusal after a day or more would fail in the same way, under a larger error. By then it could also be a second verdict, since a saved update is forgotten when it expires.

**What to do.** `septet update` and a guard stop at the expiry, and report the outcome as unknown. Look the name up once the sites save updates again, and sign the update anew if it is missing.

**The test.** `known_bug_121_an_update_that_expires_during_a_step_never_gets_an_outcome`.
