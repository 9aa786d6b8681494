# A replica that starves its successor is kept down

A replica that is broken into must not hold up its own replacement. Our one answer had been to restart it from the checked
binary. An attack on real processes showed where that falls short.

| The replica | What happened |
|---|---|
| Left one file of 2.3 TB among its steps: holes, with a record's length every 60 MB. It took 157 MB | The candidate read it. When overdue it was restarted, warm again, and read it again. |
| Filled the disk again after its restart, as one could that leaves an exploit in its own files | It took the reserve too, and no candidate ever had room. |
| Started threads until the user had none left | The warden panicked when it next started a process. The replica could also map 400 GB. |
| Reported without pause that the log has a vast incarnation number | After one failed candidate, every further one was out of range. |
| Reported a foreign ticket | The alarm, whose advice is to replace the site, stayed until the warden was restarted. |
| Wrote 24 MB to its standard error | All that the warden had logged was gone. |

An honest site suffered from the restart too. On a disk that something else kept full no candidate lived to load the zone, so
each restart left the site answering SERVFAIL.

## Keeping it down

| Option | |
|---|---|
| A cgroup for each incarnation | It would bound memory, threads and CPU time exactly, but not the disk. It needs delegation, which `septet up` lacks. Our machine offers no such controller in version 2, so we could not have tested it. |
| A limit for each resource | There are too many: ports, asynchronous I/O contexts, epoll watches, pipes. |
| The warden measures who has taken what | Files without a name escape it, and `fallocate` is faster than any poll. |
| **Keep the old replica down while a candidate tries** | It covers whatever dies with a process, and lets the reserve go to the candidate alone. The site lacks its vote for that time. |

These were weighed by argument. A suspension follows evidence only: three failed candidates, or one without room. A recovery
that merely lacks a quorum must not cost a vote. It ends 5 s after the candidate has loaded, like the pause of `stop_first`.
We have not measured whether 5 s and 5 s more after the ticket suffice for a zone of 4 million names.

Limits on address space, threads and open files remain, to keep the warden alive. `RLIMIT_DATA` would fit memory better than
`RLIMIT_AS`, but it counts no page that has been made read-only. The default is three quarters of the machine, and not half: a
zone that outgrows the limit would end all seven replicas at once, so recoveries must fail, and raise alerts, well before.

Our first rule gave up every warm candidate that had not loaded when it was overdue. The model's search then did not end: a site
with an empty disk began new candidates throughout an outage. A slow transfer would have lost its progress in the same way. So
the rule now takes only a candidate that has not yet turned to its peers.

## Ports

One thing did outlast the process. The replica cleared `SO_REUSEADDR` on a connection to its peer port, and wrote into it. An
accomplice at the other end read slowly, so the kernel kept the connection, and ten candidates in a row could not bind that port.
A filter cannot see the option's value, and the runtime sets it whenever it binds. So the ports are now bound before the sandbox,
which refuses the option altogether, and `process/peer_ports.rs` replaces the runtime's network with one that adopts those sockets.

## Who answers on a full disk

Giving up the reserve before the restart would hand it to a hostile replica. Not restarting would keep one in place. So a candidate
without room loads the zone all the same and answers marked, with no keys and no files. It cannot become a true candidate,
since Landlock cannot grant folders that could not be made. It ends when there is room, and if the old replica is down just then,
the site is silent for one loading.

The independent check then found that a disk which *fails* writes killed three candidates in 0.4 s, and so had a sound replica suspended for
7.6 s. A candidate that cannot write its keys for such a reason now stands in too, and counts as no failure until the disk works.
