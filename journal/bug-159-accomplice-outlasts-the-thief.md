# Bug 159: a thief's accomplice could get the zone after the thief was put out

**Fixed.** The first fix of [bug 53](bug-53-addresses.md) caused it, and that of [bug 115](bug-115-strangers-at-a-transfer-port.md) left it.

**How it showed.** In a unit test, a thief told an honest site that its calls came from the accomplice's address. A minute after the thief was replaced, the honest site still named that address to the thief's site.
The clean successor would have served it on that word, until the honest site's own recovery. It gives no key, and no say in anything.

**Cause.** A site kept for good what each peer had last told it. Only a site that is behind a gateway is ever told again.

**Fix.** A site names an address only while the incarnation that told it so is in force. What a peer's other port has said counts for 20 s. A replica that has not caught up cannot know who is in force, and names what it was told.

**Test.** `a_site_names_an_address_only_while_the_incarnation_that_told_it_so_is_in_force`, in `sync/server/tests.rs`, failed without the fix.

**Cost.** A site behind a gateway may have to claim its address once more after each peer's handover.

**Tried against the fix,** by reading: a thief that speaks from the other port or as a candidate, and a caller that starts cold with the founders' roster. Neither keeps an address named once the caller has caught up.

**Tried against the fix, by running.** In 300 random sequences on the rule for naming alone, a thief spoke before, while and after it was in force, and clean incarnations spoke between. Its address was never named later than 20 s after its successor had been replaced too.
