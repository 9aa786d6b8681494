# Bug 1191: detours for signing made guards fail the whole zone

**Found by** a model that tested an attempt to fix [bug 1100](bug-1100-saved-and-never-sealed.md).

**How it showed, and its cause.** Two sites were down, and a third had lost two links. Seals went on, so two sites vouched and gave no pledge, and the others could neither vouch nor attest an outage. A guard needs three.

**Fix.** The attempt was undone before any release had it, and [the fix that followed](bug-1100-saved-and-never-sealed.md#the-fix-a-third-site-relays-the-link) plays this scene in its test.
