# A list of allowed system calls, and a reserve on the disk

## The problem

The [first sandbox](confining-the-replica.md) listed what a replica must not do. A program that entered it could still put
its warden, and so every later replica, on one core at idle priority, and leave System V memory behind. It could also bind
its successor's ports, and fill the disk. Its folder is deleted only once a successor is in force, and no successor could write.

## System calls

| Option | |
|---|---|
| A longer list of forbidden calls | Each kernel adds calls, and each review had found more. |
| A user, namespaces and a cgroup for each incarnation | The strongest. It needs root or a delegated cgroup v2, so `septet up` would need a second way, and the machine at hand had only cgroup v1 to test with. |
| **A list of allowed calls** | It works for any user. A call that is missing could stop a site on a rare path, so all harmless calls that we could think of are listed, and the others fail with `ENOSYS` and kill nothing. |

Under `strace -f`, four sites were founded, asked for status and metrics, and recovered once. The only call that was refused
was `clone3`, from which the C library falls back. The numbers for aarch64 were compared with the `libc` crate, and not run.

Landlock's rules for TCP leave a replica its own two peer ports. They do not bind MPTCP, so `socket` is allowed only for TCP and
UDP. Nor do they bind the port that the kernel picks for a socket, so `site check` warns of peer ports in that range.

## The disk

| Option | |
|---|---|
| The restarted replica deletes what it does not need | It cannot know. Filler can be appended to the image that it loads, or lie among its votes, and what looks like filler may be the only copy of a version with one bad block. |
| Delete the old folder once the candidate has the zone in memory | A power failure at all sites then loses saved updates. |
| A quota for each folder | It needs root, and a file system with project quotas. |
| **The warden holds a reserve, and gives it up when it restarts the old replica** | It deletes nothing, and does not depend on where the filler lies. It costs room for one and a half images. |

The reserve must not be given up while the hostile process runs, which would take that too. It has no name, so a warden
that is killed gives it up as well, just as its replica dies.

We got one thing wrong. The warden took its spare inodes back straight after the handover, before the old folder was gone,
and the new replica then had none left and never finished. The test found that. Bytes and inodes are now both taken only
while eight times as many are free.

## Memory and threads

At first we set no bound, and relied on that same restart. [starving-the-successor](starving-the-successor.md) says why that was
not enough, for the disk either.
