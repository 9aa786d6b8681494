# Bug 861: the serial fell in a move from another signer

This bug is open, and has no test yet.

**Who found it.** A model that tested the clients.

**How it showed.** It fell from 304 to 10. A BIND secondary kept the old signer's zone, and denied saved names.

**Cause.** By reading, the cluster counts versions from the imported serial, and no order can raise it.

**Fixes.** None was tried.
