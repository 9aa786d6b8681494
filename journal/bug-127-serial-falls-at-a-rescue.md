# Bug 127: the serial falls at survivors that have withdrawn for a rescue

**Open.** No delegation was wrong or stale.

**How it showed.** In two of three runs of `rescue` in [the promise check](promise-check.md), where four sites are lost under load.

- At 6e26486, with seed 9440131, all three survivors had shown serial 105, unmarked, just before the loss. From their withdrawal until their renewal, 13 s later, all three showed 104.
  So a client that matches three sites saw the serial fall. They refused 66 queries meanwhile, and none of 945 answers about changed names lacked an acknowledged update.
- At 6e44414, with seed 9440117, the survivors took up the renewed zone up to 150 ms apart. One showed 107, 6 ms after another had shown 109.

The answers were marked, but 319 denials without EDNS could not be. That breaks D4 of [the list of promises](../docs/promise-list.md), and Rule 3, with four faults.

**Cause.** A site that has withdrawn always serves, and shows its serial without the pledges that an outage needs for that. The testimonies in the first case held a seal at serial 104, and blocks up to 106.
So version 105 had been served before it was stored, and the restart for the withdrawal lost its seal. This is from the record and the commands' output, and was not followed into the code.

**What might fix it.** A withdrawn site could treat its serial as in doubt while it holds blocks above its seal, as it does in an outage. That was not tried, and would leave the second case.

**Test.** Only those runs have shown it.
