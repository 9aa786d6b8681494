# Bug 1360: a replica of 0.1.0 does not report a mirror that no longer heeds it

**Open. Found by** a model that tested the fix of bug 758 for mirrors.

**How it shows.** A new mirror beside a replica of 0.1.0 refuses all queries after five minutes of an outage, or at once if its clock is ten minutes off. The status says that it is linked and current.

**Cause.** That release cannot sign the mirror's nonce, and counts a mirror that goes on asking as linked. A new replica does both rightly.

**Fix.** None was tried. Upgrade a site before its mirrors. There is no test, since it takes the old program.
