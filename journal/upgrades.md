# Upgrades: a level, protocols and fixtures

## The problem

`Genesis::format` was hashed into the cluster's id, so any change of execution or of a message founded another cluster. Nothing told releases apart:
a replica counted a message that it could not decode as a lie, and two releases that executed a block differently would have failed to seal it.

## The level

Execution changes only at a point in the log, by the order `raise-level`.

| Choice | Taken | Set aside |
|---|---|---|
| Where it is stored | After `Progress`, in the same value, and left out at 6. Level 6 keeps its roots, and commit 9c93cd50 stops at the extra bytes. | A key of its own, which the old release would overlook. |
| A cluster's first level | The genesis file's format, so the old release refuses a new cluster's file. A re-founding writes its estate's level there. | A new field, which would have needed a second rule to keep old digests. |
| An order for an unknown level | No site votes for it, and no site executes it. | Refusing it in execution: an old release would refuse what a new one accepts. Executing it and then stopping: a typing error would stop all sites for good. |
| A site that is left behind | It stays up, refuses queries and reports `unknown-level`. It never stores that level. | Ending the process. It would have been restarted for ever, and shown only as down. |

A store that found an unknown level would have taken it for damage, gone back to an earlier version, and later pruned the file. It now fails the start first.

The warden reads the data's level from the seal files, which a replica cannot forge. It learns an executable's highest level from the first report of its first process,
which comes before any input. Running the file with a special option would also do, but it is one more way for a bad release to hang the warden.

## Protocols

On a link each end's first encrypted message is its range of protocols, and neither waits for the other's. An exchange before the handshake would cost a round trip
whenever a site returns. A request to a transfer port carries the range in the 32 bytes that held the cluster's id, so the old release takes it for another cluster's and closes the connection.
Nothing depends on the agreed number yet, since there is one protocol.

The warden's first line to its replica has a new shape. So a new replica under an old warden, and an old one under a new warden, end before they touch anything.

## Measurements

`experiments/upgrade/from-9c93cd50.py` ran the real old binaries under load, on three cores. The old `septet-check` judged about 90,000 answers in each run, and found no wrong or stale one.

| Sites in each step | Longest pause of queries | Of updates | Sites that refuse meanwhile |
|---|--:|---|---|
| Four old sites stopped, for comparison | 2.2 s | | |
| 4, 3 | 2.2 s | Between the steps, and 1.9 s | None |
| 4, 1, 2 | 2.2 s | Until the fifth, and 2.2 s | The last two |
| 2, 5 | 0.7 s | 1.2 s | The first two |

Two and then five has the shortest pauses here, where a site loads its zone at once. But no site answers while those five load, which takes far longer with a large zone.
With four and then three, one group always serves.

In the simulator, seven upgrades by recovery and a raise under 40 updates a second took no update over 130 ms, and refused no query.

## Fixtures

`fixtures/9c93cd50` holds what the old binary wrote, in 300 kB. It ran under libfaketime in 2025, so the tests take the same path at any later date.

Replaying old blocks needs their signatures, and the test has no key. It assembles each version with markers in their place, and reads the recorded leaves at the markers' offsets.

Comparing replies byte for byte with recorded ones does not work, since a running cluster seals every 2 s. The test has its own frozen copy of the layouts instead, which must fit the old reply and the new.

The fixtures found one fault at once: the stricter import refused an old export that held a record which BIND cannot load. An export is now restored with a warning.

## An attempt to break it

By a model that wrote none of this.

**Bug 404: a site that lacked the level could panic in an outage.** It finds a raise among its unsealed blocks by checking the approvals against the sealed roster.
So it overlooked one whose approver had become an operator after the seal, and went on to execute the next block. It now also stops at any block that has led to an unknown level, and gives no pledge.
`nothing_is_executed_after_an_unsealed_raise_to_an_unknown_level` panicked without that. Ignoring the approvals would be simpler, but a hostile leader could then keep such sites from pledging.

Two ways to that panic remain, both found by reading, and neither gives a wrong answer. A rescue under the old release ends there, with the advice to install a newer one.
So does a replica, if a hostile leader puts the change of the operator and the raise into one block, or into blocks that are not final yet.

**Bug 405: with four sites, the documented steps darkened the zone.** The first two have no witnesses yet, so [they refuse](bug-372-one-old-disk.md), and the other two were then restarted.
Status named `confirm-disk`, and both served within a second of it. The guide now has that step. With seven and ten sites the first group is f + 2, and served.

**Denials between the steps.** In three of three runs with seven sites under updates, the serial was in doubt. Each upgraded site gave its own older SOA, from the old release's journal. The three old sites gave none.
The guide now says so.

**Execution at level 6, and stored encodings.** The changes to orders, updates, leaves and the import were read against commit 9c93cd50, and no difference was found. The two releases were not run against each other on random orders.

| Suspect | Why it holds |
|---|---|
| Updates and `move` look for names without a delegation at every level | The books have none before level 7, and the import attaches none for a genesis of format 6 |
| Large delegations get a new flag, and other limits for updates | Level 6 never stored a delegation of that size |
| `set-records` shares the zone file's reader | Execution still refuses mnemonics, and ignores the new checks below level 7 |
| A raise inside `IfUnchanged` passes the voters' check of the level | It has no prior value, so execution refuses it |
| Images and testimonies have recent SOAs | Those are optional, and under no seal |
