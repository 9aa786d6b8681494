# Bug 163: a key that the operators had removed could hold up other registrars at a guard

**How it showed.** It was found in an attempt to break the fix of [bug 45](bug-45-strangers-at-a-guard.md), and shown against made-up sites. Updates with a removed key passed for genuine until the guard was restarted. So they went to the connections that
registrars share until they have their own, and a site rests after each forgery. Each such key could keep 16 forgeries, or 0.8 s, in front of another registrar's first update.

**Cause.** The guard only added to the keys that it had fetched. And it fetched them only when a signature failed its own check, so it could keep a replaced key too.

**Fix.** NOTAUTH for a key that it knows has it fetch the keys, and drop that one unless f + 1 sites still list it.

**Test.** client: `a_key_that_the_sites_have_removed_holds_up_no_registrar`, which was seen to fail without the fix.

**Cost.** None. The key keeps its place until that fetch, for up to 13 s.

**An attempt to break it.** A key that the sites still list did the same harm: [bug 185](bug-185-backdated-updates-at-a-guard.md). On real processes, a replaced key that dated its updates 4 s ahead still got NOTAUTH, and held nobody up.
