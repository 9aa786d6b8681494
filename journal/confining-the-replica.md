# Confining the replica

**The problem.** A recovery helps only if an attacker in the old replica cannot get into the new one.
Warden and replica ran as one user with nothing between them, and the deployment guide admitted it.
So a replica could read the site key and sign a ticket for keys of its own, read its successor's
secrets, change the pinned binary, or fork a process that kept the site's sockets.

| Option | For | Against |
|---|---|---|
| A user for each incarnation | Old and well understood. Also guards the warden's priority. | The warden needs `CAP_SETUID` and `CAP_CHOWN`, which is nearly root. `septet up` and the tests would run without it. One user for all replicas would not keep them from each other. |
| User and mount namespaces | A process namespace ends all that a replica started. | Several distributions deny them to ordinary users, and they open more of the kernel to the attacker. |
| A systemd unit for each incarnation | Limits on memory too. | The warden would need leave to start units, and would no longer hold the child's pipes and sockets. |
| Landlock and a filter on system calls | No privilege, and the same under `up`, in tests and in service. | Needs Linux 6.12 to cover signals. |

We chose the last, and built none of the others. The replica applies it to itself, which is sound
because it runs a checked binary and has by then read nothing that an attacker wrote.

Landlock alone looked enough at first. It does not cover a file's mode, a connection to the control
socket, another process's limits, or `fork`, hence the filter. That lists what is denied and not what
is allowed, so that a new C library cannot stop all seven sites at once. The price is that it is
incomplete: docs/deploy.md lists what we know to be left, all of which holds up a recovery and none of
which forges one. Making the warden non-dumpable was dropped: Landlock already denies its memory, and
without Landlock the key's file is readable anyway.

The test tries eleven attacks, first from a free thread, where each must work, and then from a confined
one. On Linux 6.18 all eleven fail there. Older kernels have not been tried.
