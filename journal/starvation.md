# Attacks on the 2 s: three quick fixes, and what still worked

The lab's attackers each did one bad thing, and missed what two do together, and what a registrar can do within the
limits on an update. It now has `starve`, `grind` and `stuff`, `bench --hostile-registrar`, and `sim --seed N --hostile`,
which plays one plan in simulated time. Random seeds do not draw the new behaviours, so their faults stay as they were.

The first two fixes below have since given way to a cure, which also ends the attacks of `stuff` and of the registrars:
see [fairness.md](fairness.md).

## The fixes

- **Hidden updates.** Execution stops at a forgery, but leaders took all updates in an unexecuted ancestor for proposed.
  Two sites kept their blocks notarized and not final, and so kept updates out. Now a leader counts only those that come
  before the first which it has not checked itself. An update that reaches it late may be proposed twice, which takes
  room and changes nothing. The cure is for execution to skip a forgery and for voters to check a block's limits, which
  is a change of protocol. With the fix off, the simulator's check of the 2 s fails under `starve`. With it, seeds 1 to 3 pass.
- **Padded updates.** One registrar could take all 32 MB for waiting updates. The second half is now for those that hold
  less than 64 kB. Equal shares of bytes would be fairer, but belong with sharing by real cost, which is not built.
- **Lateness** was kept by identity, so a hostile warden shed it with each ticket. It is now kept by site. The price is that
  an honest successor gets short leases until its predecessor's debt is half forgiven, for at most a minute.

## What still worked

`septet-lab bench --size 10000 --seconds 12 --qps 100 --delay-ms 25`, one run each, after the fixes. The 32 cores were
shared, with a load average of 110 to 190, so the figures show which attacks bite and not by how much on a site's own machine.
They are the other registrars' times to save, in ms. No run had a wrong answer or a missing update.

| Attack | Median | Slowest |
|---|--:|--:|
| None | 252 | 577 |
| `1=starve 4=starve` | 317 | 558 |
| `6=grind,slow-fence 7=grind,slow-fence` | 366 | 1,503 |
| `6=stuff` | 2,617 | 4,917 |
| Registrar, `padded` | 3,658 | 9,539 |
| Registrar, `heavy` | 6,570 | 49 were not saved in time |
| Registrar, `fat` | 7,250 | 580 were not saved in time |
| Registrar, `long-lived` | 1,217 | 2,954 |
