# Bug 1201: slow reboots in an outage darken the survivors

**Found by** a model that checked a record of clients against the promises.

**How it showed.** Three sites were down. Two of the other four were restarted one after the other, for 65 s each. All four then refused until an administrator acted (promises D9 and D58).

**Cause.** It is the cost of the fix of [bug 647](bug-647-old-sites-serve-until-told.md). A site that was away for a minute counts again only after a lease, five pledges or its administrator's word.

**Why it has no fix.** The site could count again once three others that never left pledge to it. But it hears just the same if the three silent sites have founded a successor meanwhile, and those others are merely cut off.
Returning sites could then keep the old zone served for ever, while the operators end the others one by one. So this can be had only at the price of wrong answers. It is listed in docs/limits.md.

**Tests.** `known_bug_1201_a_site_that_returns_to_three_survivors_counts_again`. `no_old_site_that_starts_after_a_founding_answers_without_its_administrators_word` requires the refusal.
