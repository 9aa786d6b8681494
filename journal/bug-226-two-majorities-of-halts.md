# Bug 226: one hostile site completed two majorities of halts, and the serial fell

**Fixed.** It was found in an attempt to break the fix of [bug 176](bug-176-denials-without-soa.md), before that was merged.

**How it showed.** In the simulator, lost messages left sites 1 to 3 at one version, and sites 4 to 6 at the next. Site 4 was cut off from the first three, and site 7 was hostile. That is two faults.
Site 7 pledged the later halt to site 4, which showed serial 11. Then it pledged the earlier one to the others, and site 2 showed serial 10.

**Cause.** Four halts were enough whenever one site was absent. Two sets of four need have only one site in common, and that can be the hostile one.

**Fix.** The majority grows with the number of sites that may be hostile beside the absent ones. So it takes five halts unless two sites are absent, and any two majorities have an honest site in common.

**Tests.** `one_hostile_site_completes_no_two_majorities_of_halts` plays the scene, and `four_halts_are_enough_only_with_two_sites_absent` checks the count. Both were seen to fail without the fix.

**Cost.** In an outage with six sites in reach, five must have halted where four sufficed. Nothing changes for four or five survivors.
