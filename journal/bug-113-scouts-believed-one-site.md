# Bug 113: a scout believed one site

Both parts were found by reading, and shown on the scouts' counting alone. Neither was played on processes.

**A hostile site could silence the survivors of an outage.** A scout took the log to move if the third highest seal had risen. With three survivors, each hears only two correct sites, and so a hostile site's seal is the third highest.
That site could show old seals in rising order. Each survivor whose recovery was overdue would then give its candidate up and suspend its replica, for 5 s and a load of the zone, once in each period. The other two are then too few to serve.

**One higher seal could keep a thief in place.** The watching scout took the log to stand still unless the highest seal of all had risen. After a rollback, one site can show a seal of the lost history that is higher than any new one.
Until the log had passed that height, each suspension would have ended after 5 s, and a needed vote would have seemed missed, which restarts the replica.

**Fix.** Each site's seal is compared with what that same site has shown before. The log moves if three sites have risen, since one of them is correct. The watching scout reports no standstill then, and counts no site that rises as standing.

**Tests.** septet: `old_seals_that_hostile_sites_show_in_turn_make_no_outage_look_like_a_move` and `one_sites_higher_seal_from_a_lost_history_makes_no_standstill` were seen to fail under the earlier rules.
`two_sites_that_show_old_seals_in_turn_hide_no_standstill` attacks the fix.

**Cost.** None. While such a higher seal is shown, no vote seems spare, so a suspension still waits until the recovery is overdue. A correct site that is catching up rises too, so two hostile sites can feign a move if that takes it 20 s.
