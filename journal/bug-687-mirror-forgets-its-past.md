# Bug 687: a mirror forgot its past for IXFR

**Found by** a model that tested the mirrors.

**How it showed.** After its site had been down for a minute, or with a long serial period, an IXFR from a serial that it had given got the whole zone.

**Cause.** A successor could join the inherited journal only to an exact version from its replica. It waited for one, was ended as late, and the next inherited nothing.

**Fix.** The predecessor also hands over the journal's newest version, which the successor checks against its seal. It goes on from that if it serves without an exact version, or if its site has not served for 15 s.
Letting the successor wait for longer was rejected, since an intruder would then stay for as long as the site is down.

At first that version was the one at the successor's start, so the serials from then until the site failed were forgotten. The newest entry that is handed over now carries the changes since the last, and the successor follows them under their seals.
It also joins that version to its own first one. A predecessor that had fallen behind used to leave a gap, which spoiled all earlier entries.

**Test.** `a_mirror_that_is_replaced_while_its_site_is_down_keeps_its_past` and `a_successor_knows_the_serials_that_its_predecessor_got_while_it_started`.
