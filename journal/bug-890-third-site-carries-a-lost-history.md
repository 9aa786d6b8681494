# Bug 890: an honest site carried a lost history's certificates over

**Found by** a model that tried to break the fix of [bug 640](bug-640-honest-site-stops-the-log.md).

**How it showed.** Site 6 was cut off since before the snapshots, and site 7 since the rollback. The other five were restored, and saved updates. Once the network had healed, no update was saved, also after a restart without the two.

**Cause.** Site 6's history was the beginning of both, so it got links to both. Its engine leapt to site 7's last certificate, and sent that on to the five. They leapt too, as in [bug 96](bug-96-replayed-finalization.md).

**Fix.** While a quorum goes on, at most two sites hold the lost history. So two sites no longer suffice.

- An engine drops a certificate that is over eight views ahead of it, until three voters have sent one about as late (`consensus/horizon.rs`). The same holds for the answers to its repairs.
- A replica that starts does not go on from a peer's finalization if the seals of three other peers contradict that peer's.

| Option | |
|---|---|
| Compare histories again for each new link | Site 6 has the certificate before it has a seal that would give it away. It may even fetch the five's versions, and never look forked |
| Verify a certificate's blocks first | A nullification has none |
| Take every certificate only from three peers | Two hostile sites can complete one for a single honest site, which nobody could then follow |
| **That, but only for a leap** | Three honest sites have signed such a certificate, so they are near it, take it and repeat it |

**Cost.** A site that is far behind leaps at its third peer's certificate, and not its first (B11). With fewer than three peers in reach it gets only sealed versions.

**What remains** is part of bug 96. A lost certificate is still taken within eight views of the new history's. A hostile site has one for each view. An honest site sends only its last, so the network would have to heal
just as the five come to that view, which is about 2 s of an idle log.

**Tests.** replica: `two_sites_cannot_make_an_engine_leap_into_a_lost_history` and `a_replica_from_before_a_fork_does_not_start_from_a_finalization_of_the_lost_history`.
The simulator's attack on a sleeping site had forged view 5,000, which no longer reached the engine. It now forges a view eight ahead, and its checks are unchanged.
