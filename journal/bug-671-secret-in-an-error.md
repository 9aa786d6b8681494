# Bug 671: a typing error published a TSIG secret

**Who found it.** A model that tested real input files.

**How it showed.** With a comma missing on the `keys` line of `site.toml`, the whole line appeared in `/status`, in `septet status` and in `site.log`. The tester transferred the zone with it.

**Cause.** The TOML parser's error quotes the line, and serde's repeats a value of the wrong type. The warden made that error a problem's text.

**The fix.** All files of settings go through `files::read_toml`, whose errors give the line, the column and the cause. Strings are left out, and so is any name that is long enough to be a secret.

**The second fix.** A secret that was typed as a key's *name* was still repeated. A search for the kind found more: the `key` of an `allow` or `notify` entry, a guard's key file, a PIN typed as a number, a token's label or PIN file, `format`, and a secret typed in place of its file's name.
Errors about settings now give the place and no value. Errors that need a name or a path to be of use pass through `discretion.rs`, which hides words that look like a secret. Hiding all long hex words would have hidden digests too, so those go only if the user typed them.

**The third fix.** A tester gave five other forms of secret to options, scripts and files. The filter missed secrets with few capitals, in the alphabet for URLs or of plain words, and one in hex behind `hmac-sha256:k:`. Three rules now go by the place:
the value of `--key` or `--tsig-key` is left out unless it is a path, so is the last part of `hmac-ALGORITHM:NAME:SECRET`, and a script's unknown command is repeated only if it is short and has no digit.
To leave those values out always would have hidden every mistyped path.

**What remains.** Elsewhere the filter goes by looks. It misses about two in a hundred secrets of 24 bytes (calculated), which have no padding. A file that holds only a secret is a list with one name, if `--from` is given it.

**Tests.** `no_mistake_shows_a_secret`, `nor_does_a_secret_in_the_place_of_a_name`, and `no_command_repeats_a_secret_that_is_in_the_wrong_place`, which gives each kind of secret to each kind of option.
