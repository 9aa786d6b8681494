# Bugs 420 to 422, and 427: replayed seals, and sites that went unheard

**Fixed.** They were found in [the rule for sites without a lease](bug-370-stale-leftovers.md), by a model that had not written it. Each was seen before its fix.

| Bug | What happened | How it was seen |
|--:|---|---|
| 420 | A seal that led by 2²³ serials passed for a successor's. A history that a rollback has lost leads by that much after 16 hours at 150 serials a second. So does a predecessor once the serial has wrapped. Seals are public, so a stranger at a transfer port could darken every outage. | `a_long_lost_history_is_no_successor_and_hides_none`, `a_predecessor_proves_nothing_whichever_serial_was_named` |
| 421 | **Wrong answers.** A withdrawn site that a firewall kept from the peer ports read later seals at six DNS ports, and ignored them, since none was a successor's. | On seven real sites, with an nftables rule: NXDOMAIN for a saved name after 2, 4 and 6 s, and SERVFAIL with the fix |
| 422 | **Wrong answers.** With `--above-serial` about 2³¹ above the estate's, the successor's serial seemed earlier. Old sites went on answering, and new ones took the old for their successor. | `a_successor_supersedes_whichever_serial_was_named` |
| 427 | **Wrong answers.** Four lost sites returned from snapshots, and fetched the survivors' sealed version. They denied an update that was saved and never sealed, beside three survivors that had settled it. | The promise check's scene `rescue --absence restored --after settle --count 4`: 2,023 stale answers in 6 s. With the fix, at eight times the updates, all four refused for this reason, and none was stale |

## Options

| For | Option | Result |
|---|---|---|
| 420 | A successor must be dated later | A predecessor whose clocks were ahead would give wrong answers, as in [bug 360](bug-360-early-date-hides-a-later-estate.md) |
| 420 | Its serial must lead by 2²³ more than its height does | An idle successor's height outgrows its serial, and it is then overlooked |
| 420 | Either will do, and no seal from below the cluster's own founding counts | Chosen. A lost history meets neither |
| 422 | Refuse such a serial | Operators could not name one that was really shown |
| 422 | A seal that is both higher and dated later may leap by three quarters of the range | Chosen. No founding leaps by more than five eighths and a little |
| 421 | Heed one far seal from a DNS port | It comes without its pauses, so one hostile site could replay a lost history |
| 421 | Heed a later serial that more than f sites show, at any port, until it has been fetched | Chosen, for withdrawn sites. It also covers one that has been replaced, and so is given no version. Replicas have pledges for this |
| 427 | Survivors hand over their blocks and certificates | One survivor would be enough, but it is a new transfer, and the certificates need rosters that an old disk may lack |
| 427 | Survivors state their estate's serial, and more than f are believed | Chosen |

## Cost

One more signature check for each reply from a DNS port. A site that lacks the last updates refuses all queries, and not only those names, once three others have withdrawn with them.

## What remains

An unsealed update that fewer than three survivors in reach have is still denied by restored sites. So is a sealed one by a withdrawn site that reaches only one or two DNS ports.
A founding that was given up, and whose serial seems far later than the next one's although it has few blocks, still passes for its successor. That takes an `--above-serial` of over 2³⁰.

## Attempts that found nothing

All were made by reading.

| Attempt | Why it fails |
|---|---|
| Make a seal of the log pass for a renewal, by an order that moves the date | Its validity is worked out from the very clock that the books hold |
| A hostile survivor alone holds a renewal, and withholds it | The signers have settled its serial |
| A seal of another zone key, or a changed one | Each is verified before it is kept |
| Cost a site work through `Request::Seals` | At most one signature check each. A stranger gets one request for a connection, and a site's are charged to its allowance. One seal of each kind is kept |
| A withdrawn site answers in the moment after a handover, when it has heard nobody | It still refuses what has changed in the version that brought the handover |

`known_bug_420_nor_is_one_that_was_dated_in_the_future` shows what remains.
