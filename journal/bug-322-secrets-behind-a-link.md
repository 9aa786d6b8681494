# Bug 322: secrets behind a link were taken for erased

**Fixed.**

**How it showed.** On real processes, `secrets/1` was moved elsewhere and a symbolic link was put in its place. The site ran, `site recover` succeeded, and the old identity was still there.
The share was gone only because the old replica had erased it itself, which one that has crashed or hangs does not.

**Cause.** The warden follows no link, and so removed only that.

**Fix.** It leaves the link, and reports it in the status and to `site recover` until an administrator has removed it. No replica can make a link there. To follow it could erase a folder that is not the site's.

**Test.** `secrets_behind_a_link_are_not_said_to_be_erased` was seen to fail without the fix. The first case was run again, and the command now fails and names the link.

**Cost.** None.
