# Bugs 465 to 468: a rescue and the zone's keys

## 465: a later zone with earlier keys

Two kinds of rescue pair the survivors' shares with a later zone: a second founding, and a rescue by a machine that an unsealed block has replaced.
Both took all of the cluster's affairs from the time of the shares, the state of the keys included. So:

- A rollover that the lost successor had ended began again. The zone published only the old key, and the parent had only the new one's DS.
- The books had the old foreign keys, and the zone the new ones. So status warned of the wrong keys, or of none.
- A renewal kept a published key that then signed nothing.

| Option | |
|---|---|
| Take the later keys whole | The survivors may have no shares of one, and nothing could then be signed |
| Refuse whenever the keys differ | It gives up data that can be saved, also where the survivors have every share |
| **Take the later keys, less those without shares** | Chosen. If no active key is left, one of the survivors' is active again |

Shares are matched by the public key, since two successors can each make a key of one number. The cluster key can return to the DNSKEY set this way, and in no other.
A fresh key would avoid that, but its DS would be known only after the founding, and the zone would be bogus until the parent had it.

## 466: only a warning before a bogus zone

If the lost key was active, the parent may have only its DS, and no rescue can sign under that. The command printed a warning among other lines, and judged by the last seal and not the last block.
It now refuses until the operators give the tag of the DS that the parent has again. If nothing of the lost cluster is found, nothing can be checked, and the runbook says so.

## 467: algorithm 13 could be neither renewed nor dealt

`rescue deal` refuses in the last eighth of the signatures' lifetime, and says to renew first. Three survivors cannot renew with P-256. So for 42 hours the only way on was to wait until the zone had expired.
The check now applies only where a renewal is possible. It was found while working out why a test with short lifetimes would be flaky.

## 468: the guard refused the seal

After a rollover the seal is in class CH, and the guard refused every class but IN before asking anyone. Sites and proofs handled that question already.
