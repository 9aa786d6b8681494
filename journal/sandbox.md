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

## The sandbox and the reserve in full

The warden and the replica run as one user. So before a replica reads anything from a stranger, it confines itself with Landlock and seccomp.
This is what an intruder in a replica can do:

| | In the sandbox |
|---|---|
| Files | It writes plain files and folders in its own two folders. It reads those, the stored versions in the site's other data folders, and the public parts of `/proc` and `/sys`. It can only read [segments](../docs/recovery.md#segments), which the warden writes for it. Its successor keeps only what verifies against a seal, and the warden then deletes both folders. |
| Processes | It cannot start, signal or trace one, raise its own priority, change another's priority or limits, or reach the control socket. It dies with its warden. |
| The kernel's objects | It cannot make shared memory, queues, keys, mounts or namespaces, which would outlast it. |
| Ports | It binds no TCP port, and listens only on its two peer ports, which are bound before. It cannot clear `SO_REUSEADDR`, so no connection that it leaves keeps a port taken. |
| Disk | It can fill the disk. The warden therefore keeps a reserve, and gives a share of it to the candidate when it [suspends the old replica](../docs/recovery.md#when-it-does-not-go-through) during a recovery. It takes back what is left of the share before that replica runs again. |
| Memory | Its address space is limited to `memory_mb` and 1.6 GB, with the segments that it maps. It may lock that memory. When memory runs out, the kernel kills a replica before the warden. |
| Threads and open files | It can start a quarter of the threads that the site may have (`TasksMax` in the unit), but no more than 512 for each core or 2,048, whichever is more. It can open 10,000 files and sockets. |
| CPU time, and the kernel's buffers | It can take all that the unit may have, until it is restarted, suspended or paused for a scout. |
| The log | The replicas get 1 MB at once, and then 2 kB a second. |

An intruder can therefore delay its replacement until three candidates have failed, or until the recovery is overdue. The alert
`SeptetSiteNotRecovered` shows a longer delay, from what the other sites say. [limits.md](../docs/limits.md#recovery) lists what remains.

The reserve has three shares, since a candidate may be hostile too. Each is 16 MB plus one and a half times the stored zone, and 256 inodes. If the disk is too small for that, a zone in [segments](../docs/recovery.md#segments) counts
with a sixteenth of their size, or with its image if that is larger. Such a share suffices for a warm recovery, but not after an intruder has destroyed the segments and filled the disk: then delete the folders in `data/`.  The warden takes the first share
if twice its size is free, and each further one if eight times is free. During the first signing, four times as much must be free. Under `septet up`, each site counts only its part of the free room. A second reserve, of 1 MB and 256 inodes, is on the disk of `secrets/`.
The files have no names, so `df` counts them and `du` does not. `site check` and the log warn if the first share does not fit.

Without Landlock or seccomp, a site beyond loopback starts only if `site.toml` has `allow_no_sandbox = true`. It runs with any other of these gaps. `septet site check` names what is missing:

| Missing | A replica can then |
|---|---|
| Landlock | read the site key or its token's PIN, and change any file of the user |
| Linux 6.2 | truncate its predecessor's data |
| Linux 6.7 | take its successor's ports, and call a token on the network |
| seccomp | start processes that outlive it, and before Linux 6.12 also stop its warden |
| Room for the reserve, `O_TMPFILE`, or a `fallocate` that sets room aside, which ZFS lacks | keep its successor out by filling the disk |
| A user other than root | take all threads, which ends the warden too. systemd starts both again. It can also make its successor copy the segments |
| Peer ports outside `net.ipv4.ip_local_port_range` | take its successor's ports |
