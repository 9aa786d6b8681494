# Bug 671: a typing error published a TSIG secret

**Who found it.** A model that tested real input files.

**How it showed.** With a comma missing on the `keys` line of `site.toml`, the whole line appeared in `/status`, in `septet status` and in `site.log`. The tester transferred the zone with it.

**Cause.** The TOML parser's error quotes the line, and serde's repeats a value of the wrong type. The warden made that error a problem's text.

**The fix.** All files of settings go through `files::read_toml`, whose errors give the line, the column and the cause. Strings are left out, and so is any name that is long enough to be a secret.

**What remains.** A secret that is typed as a key's *name* is repeated in the error about that key.

**Test.** `no_mistake_shows_a_secret`, with five kinds of mistake.
