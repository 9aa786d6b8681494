# Bug 2142: an honest chair can lose its seat behind a backlog

**Open.** [The runs on seven machines](where-the-time-goes.md) showed it once. It costs time, and no right answer. No fix has been tried, and no test shows it.

At 10,000 updates a second, the chair and its deputy began to play `grind`. Dallas took over 2.1 s later, and had 12,780, 21,499 and 8,914 updates saved in the next three seconds. After 4.6 s the sites quit it, and Frankfurt led.
No site logged complaints, so a deadline had passed. The log did not say which. Beside two hostile sites every other vote is needed, and Dallas's machine was among the slowest.

With the code before the work on cost, Dallas kept its seat in the same scene. With no fault, three chairs in a row fell in a whole job that the machines could not keep up with. After that work, we saw none fall without a fault on one machine, in nine runs at the peak.
