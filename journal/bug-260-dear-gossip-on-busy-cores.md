# Bug 260: on busy cores, dear gossip could again stop ordering

**How it showed.** [The first case of bug 14](bug-14-clogged-gossip.md), `clog.py`, was run again on two cores that other clusters shared. After one wrong date the honest sites logged that ordering waits for a date,
for a minute, and 218 of 225 updates were not saved in 10 s. On less busy cores the slowest took 0.54 s.

**Cause.** A peer is charged five times the CPU time of its message, and pays that off by the uptime. If a lane's thread gets little of a core, the debt is paid before the message has ended.
The peers then took turns message by message, so the honest ones' reports of their dates fell ever further behind.

**Fix.** No debt is paid off for the time in which the thread holds a message and does not run.

**Test.** replica: `on_busy_cores_a_cheap_message_waits_for_two_dear_ones_at_most`. Without the fix it was seen to fail, with a wait of 53 s on a tenth of a core.

**The first case, again.** Both builds ran once, at the same time, each on two cores beside five busy loops. The script's check that updates are quick before the wrong date was raised from 2 s to 5 s for that.
Without the fix ordering waited for a date, and none of 225 updates was saved in 10 s. With it ordering went on, but the median was 4.8 s and 26 took over 10 s, so the script still reports late updates.
Even before the wrong date those cores needed up to 4.2 s: the 2 s need the cores for the load.

**Cost.** On busy cores a peer that has used up its ration waits longer for its next turn. That was not measured. No format has changed, and the simulator, where computing takes no time, runs as before.

**Tried against the fix,** by reading only. A peer whose message makes the thread wait puts off all debts alike, its own too, and by no more than the time that has passed. So neither that nor a pause moves it ahead of another peer. Nothing was found.
