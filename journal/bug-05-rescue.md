# Bug 5, third part: a rescue could lack a share, or saved updates

**How it showed.** Both were known from the code. If blocks that were never sealed had moved a site to a new machine, and the old machine
survived, that one could neither sign nor deal, and with only three survivors the key was lost. And survivors that had signed one estate
refused every other, so the saved updates that only a late survivor held had to be given up.

**Cause.** An estate always had the key period of its last block. A signer was bound to one estate, and not to a point in the log.

**Fix.** If an outgoing machine testifies and its successor does not, the estate keeps all its updates, but has the machines and the key
period of the newest sealed version. Every survivor has a share of that, since a share is erased only for a later version that is stored.
A signer now also takes an estate that goes on from the one that it has signed, at a greater height and no lower serial. Steps only rise, so no
serial names two versions.

**Tests.** `each_machine_of_a_move_that_was_never_sealed_has_a_share_of_the_estate_that_it_testifies_to` in `septet/src/rescue/testimony.rs`, and
`survivors_that_have_signed_take_in_a_late_survivors_saved_updates` on real processes. They are also the first reproducers, and both failed without the fix.

**What no rescue can do.** Once a survivor has stored the sealed move, it has erased its old share, as it must, and the old machine is no
survivor. Once a new cluster has saved updates, a late survivor's may conflict with those, and must be sent again. So must they if the signed estate
ends in blocks that were never final, and have a higher serial.

**Cost.** `rescue/used.json` has a new format.
