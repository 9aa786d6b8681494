# The wrong answers that were right

[Finding 5](separate-machines.md) was 264 and 313 wrong answers from a replica that came back after 20 s. The guess
was that it answered the queries of an earlier run of `septet-lab ask`, at ports and IDs that the next run had in use.

Earlier tries had paused the replica within one run. IDs start from 0 in each run and are awaited for 2 s, so the pause
must span two runs and end at about the point where it began, as an outage of 20 s does with runs of 20 s. On an 8-core
machine, with 30,000 queries a second from 500 sockets, the replica was paused 1 s into one run and resumed 2 s into the next.
A patched `ask` wrote down every query, and every reply that it called wrong.

| Wrong answers | Written down whole | Asked by the run before, from that port with that ID | The same as a fresh answer |
|---|---|---|---|
| 524 | 524 | 524 | 524 |
| 1,011 | 1,008 | 1,008 | 1,008 |
| 676 | 674 | 674 | 674 |

The comparison leaves out the mark, which the replica rightly set just after its pause, and the SOA's serial and signature.
Three more runs, judged less closely, counted 455, 321 and 637.

So the server was right. Each asking process now has a loopback address of its own, made from its process id, and replies
to an earlier one cannot reach it. The judging is unchanged. The same three runs then counted 0, 0 and 0.

A replica that starts does not discard what has waited. Its answers are as fresh as any, a resolver ignores those
that it has given up, and an update that waited is still good. Telling old from young would cost a timestamp on every datagram.
