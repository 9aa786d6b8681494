# Bug 301: secrets that were out of reach at a handover were not erased

**Fixed.**

**How it showed.** It was found by reading, beside [bug 300](bug-300-failure-reported-after-its-cause.md), and then shown in a unit test. If `secrets/` could not be entered at the moment of a handover,
as after a wrong `chmod`, the warden reported that it could not remove the old share. Once the mode was right, the report ended, and the share stayed on the disk. The same held for `data/`.

**Cause.** A removal spares a folder that has been put in the place of its own. It learned which was its own by looking when it began. It saw none then, and so took its own for another later.

**Fix.** It takes its own folder from the warden's inventory, which has known it since it was made.

**Test.** `secrets_that_were_out_of_reach_at_the_handover_are_erased_later` was seen to fail without the fix.

**Cost.** None.

## An attempt to break it

These were run on real processes, with a warden that obeys modes.

| What was done to `secrets/1` | Outcome |
|---|---|
| Mode 0 at the handover, put right later | `site recover` fails and says why. The folder is then erased, and the next command succeeds. |
| After a failed removal it is moved aside, and another folder is put in its place | Both are spared. |
| Another folder is mounted inside it | The command fails and says why. The mounted files are spared, and the rest goes once they are unmounted. |
| It is a link | [Bug 322](bug-322-secrets-behind-a-link.md) |

Reading found [bug 321](bug-321-read-only-share-is-not-overwritten.md). It found nothing for a thief, who can change no mode, make no link, and not replace its own folder.
A folder that an administrator takes away or covers with a mount while its removal waits, and brings back later, counts as put in place. It stays until the warden next starts over.
