# Bug 763: a share with a second name was not overwritten

**Who found it.** The model that fixed [bug 321](bug-321-read-only-share-is-not-overwritten.md), by reading.

**How it showed.** A hard link to a file in `secrets/`, such as `cp -al` makes, still held the share after its site's recovery.

**Cause.** The warden overwrote no file with a second name, since an intruder without a sandbox could have linked the site key there.

**Fix.** It overwrites such a file if its first byte is that of a replica's secrets, and it is longer than the site key.

**Test.** `a_secret_is_overwritten_under_its_second_name_too`.

**A read-only one** was at first still only removed. The warden now makes it writable, opens it, and gives it its mode back: `a_secret_that_is_read_only_and_has_a_second_name_is_overwritten_too`.
