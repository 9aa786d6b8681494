# Looking for every saved update after a benchmark

**The problem.** After a minute at 10,000 updates a second, the benchmark's last check took over 230 s. One thread for each replica asked for one name at a time,
on a new socket, and verified the reply's signatures.

**What was built** (`lab/src/bench/survey.rs`). The updates are shared among all cores. Each thread has 64 queries out at each replica.
Honest replicas send the same bytes, so a reply that equals one which was found right is right. Whatever is missing at first sight takes the old way, with its patience, and a wrong reply is never asked for again.

Sampling would have been faster, but checks less. A zone transfer would not show what a query gets.

**Measured.** A run of 60 s on a million names, with some 800,000 updates saved, and one of 8 s took 138 s together on 32 cores, founding included. The check was not timed by itself.
