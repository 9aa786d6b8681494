# Bug 1184: no detour was taken beside two sites that did not sign

**Found by** a model that tested an attempt to fix [bug 1100](bug-1100-saved-and-never-sealed.md).

**How it showed, and its cause.** With one link cut, saved names were refused. Detours were asked for only if sites were silent, and these two were heard.

**Fix.** The attempt was undone before any release had it, so no code is left to test.
