# Bug 1441: `history` denied the changes of a glue address

**Found by** a model that tested the core.

**How it showed.** After a registrar had redirected `ns1.ink.quill.`, `septet history` of that name counted no change, and exited with 0.

**Cause.** Changes are noted under the delegation, and the sites looked only at the name that was asked for.

**Fix.** They add the changes of each name above it that is a delegation, is a registrar's, or is gone. Sites of 0.1.0 do not.

**Test.** `glue_has_the_history_of_its_delegation`, which failed before the fix.
