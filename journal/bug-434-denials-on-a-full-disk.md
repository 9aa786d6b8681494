# Bug 434: a site with a full disk refused denials for 3 s

**Fixed.** No answer was wrong.

**How it showed.** In runs 5091 and 6000 of the promise check, queries for unchanged names were refused just after several disks had filled.

**Cause.** If the serial is in doubt and all sites are present, a denial first waits for it. A process that has been serving then answers without an SOA, and a new one refuses.
The stage that publishes views knows which it is, but a failed disk ends that stage. The code that takes over always refused.

**Fix.** That code now also goes on giving denials, if this process has seen a quorum release a version. It costs nothing.

**Test.** `a_site_whose_disk_fills_up_goes_on_giving_denials_while_the_serial_is_in_doubt`, in the simulator.
