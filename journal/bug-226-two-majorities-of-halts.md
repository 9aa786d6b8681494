# Bug 226: one hostile site completed two majorities of halts, and the serial fell

**Fixed, and halts have since been [removed altogether](bug-229-halts-across-a-split.md).** It was found in an attempt to break the fix of [bug 176](bug-176-denials-without-soa.md), before that was merged.

**How it showed.** In the simulator, lost messages left sites 1 to 3 at one version, and sites 4 to 6 at the next. Site 4 was cut off from the first three, and site 7 was hostile. That is two faults.
Site 7 pledged the later halt to site 4, which showed serial 11. Then it pledged the earlier one to the others, and site 2 showed serial 10.

**Cause.** Four halts were enough whenever one site was absent. Two sets of four need have only one site in common, and that can be the hostile one.

**Fix.** At first it took five halts unless two sites were absent, so that any two majorities had an honest site in common. That left bug 229. Now no site shows the serial of a version that is not sealed.

**Test.** `a_hostile_site_between_two_last_versions_cannot_make_the_serial_fall` plays the scene, and checks all of 40 seeds. The scene was seen to fail while four halts were enough.

**Cost.** That of bug 229.
