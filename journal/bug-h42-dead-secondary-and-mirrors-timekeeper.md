# H42: the status forgot a dead secondary, and hid a mirror's dead timekeeper

**Found by** a model that wrote none of the code, which stopped a secondary, and a mirror's timekeeper.

**How it showed.** The status stayed `OK`, and dropped the secondary's line at the site's next recovery. `SeptetClockUntrusted` said to run the status, which said nothing of the mirror.

**Cause.** The list of transfers lives in one process, and raised no warning. A mirror told its replica nothing of its clock.

**Fix.** A secondary in `notify` counts as failing after two NOTIFYs without a reply. That would miss one that keeps a lost zone after a restore, or cannot transfer. So the primary also asks for its SOA, and counts it if it is ahead, or stuck for three minutes. Every new process asks all of them, so it learns that again within seconds, and nothing needs to outlive a recovery. A mirror reports that count and a failing clock to its replica, for as long as they last. The status warns of both, and `SeptetSecondaryFailing` fires.

**What lost.** A warning by the age of the last transfer would be false for a secondary that has several primaries, and for an idle zone.

**Cost.** One query over TCP to each secondary every 5 s. One more kind of message on a mirror's link, which a sound mirror never sends.

**Tests.** `dead_secondaries_timekeepers_and_mirrors_show_also_after_a_recovery`, `a_secondary_fails_if_it_stays_ahead_or_stops_following`, `a_secondary_with_a_higher_serial_is_a_warning` and `a_silent_secondary_and_a_mirrors_failing_clock_are_warnings`.

## What remains

Bug 2250: nothing watches a secondary that is not in `notify`, since the primary does not know its address. Nor is the serial known of one that refuses the primary's queries.
The sandbox of a mirror, or of a replica beside a token, allows TCP only to its peers' ports. So such a primary notices only silence. A query over UDP would pass, and has not been tried.
