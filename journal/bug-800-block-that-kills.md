# Bug 800, the rest: a block that killed its replica left the zone dark

**Found by** a model that wrote none of the code, with H1 and H2. Those blocks took all of a replica's memory, at every site and at every start. [A panic](bug-800-failing-execution.md) was caught, but an abort cannot be.

**Fix.** A replica chalks the digest of a block on a page that it shares with its warden, for as long as a thread executes, signs or assembles that block. The warden reads the page when the process has died.
If two processes in a row have died of their own on the same block, the next one gets its digest, and treats it as a block that panics.

| Choice | Why |
|---|---|
| A shared page, and no report | Reports are limited to 20 a second, and the last one could be lost with the process. The page costs two atomic operations |
| The blocks that are on a core, and not all that lack a seal | A process that dies of something else in a standstill would blame a sound block |
| The digest, and not the height | A block that kills in its rehearsal may never become final |
| Up to 32 blocks | The same update is proposed again in other blocks |
| In the warden's memory, for one run of deaths | No power cut or restore can then leave a verdict. Any other restart tries the block again, and one more death renews the verdict |

An intruder can abort on purpose and name any block. Its own site then casts no vote until the others have sealed that block, which it could have had anyway. The verdict binds no candidate.

**Cost.** The sites are dark for two loads of the zone. While updates stand, each overdue recovery costs its site one more.

**A mistake.** At first a replica was not started if its page could not be made. Two older tests, which limit the size of the warden's files to zero, caught that. It now starts without one.

**What remains.** An update that kills a replica before it is in a block is not covered, and neither is a death while the version is being stored.

**Tests.** `faults::deadly` runs real processes, which the lab makes abort in execution or in signing. It also kills all sites three times in the middle of a block, and lets one site abort on purpose. `driver::deadly` has the warden's rule.
