# How processes end

A cluster on one machine is fifteen processes, and tests kill and pause any of them. Three things
had to hold: nothing outlives `septet up`, `site stop` always ends a replica, and `site start` is
true when it returns.

## Children die with their parent

| Option | Fails when |
|---|---|
| `up` passes signals on | `up` gets SIGKILL |
| A pipe from the parent, which the child watches | the child is paused, and so reads nothing |
| The kernel's parent-death signal, as SIGKILL | the spawning thread ends before its process |

We use the third, and spawn only from the main thread. The replica also watches its standard input,
since the warden needs that pipe anyway. The cost: a killed warden leaves its pid file behind, and
its replica holds the ports until the kernel has freed its memory. So the next warden tries the
ports again, for up to 10 s, while the process in that file exists.

## A replica is only ever killed

The warden has no gentle way to stop a replica. One would need a timeout and SIGKILL behind it, for
a replica that is paused or hostile, and would make the recovery from a crash a path that is seldom
run. A replica acknowledges nothing before it is on disk, so it has nothing to finish. The one
exception came later: at a handover it gets up to 0.6 s for the queries that it has taken in ([handover](handover.md)).

## `kill -9`, then `site start`

`waitpid` reports a killed process only once it is torn down. A `site start` in between finds the
replica running, and returns; with `--no-restart` the site then stays down. The warden therefore
also looks for a pending fatal signal in `/proc/PID/status`. With that check taken out,
`start_and_stop_can_be_repeated_and_are_done_when_they_return` failed in 5 runs of 5, on a shared
and busy 32-core machine, even against a stand-in replica that held only the sample zone.
