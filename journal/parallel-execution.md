# Execution on several threads

## The problem

One thread executed all updates, at 21 to 37 µs each on the machines that were measured. That capped the rate at about 30,000 a second whatever the cores, and a block of 2,000 kept the next one waiting for 40 ms or more.
The aim was a serial part of 5 µs, with a result that is the serial executor's in every byte, and with no cost for small blocks.

## The design

1. **Plan ahead.** Each update is planned against the state before the block's first update, in groups of 32 on a pool (`ledger/src/execute/planning.rs`). A plan now includes the encoded leaf and a copy of the old one, so applying it reads no trie.
2. **Apply in order.** One thread confirms each plan, and applies the quotas, the brake, the floors and the count of a host's users. It plans an update again if an earlier one has written anything that the plan has read.
3. **Finish by range.** The pool fetches the neighbours of names that come or go. One pass over the sorted changes mends the NSEC3 chain, and the pool then makes the messages to sign.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a conflict is found | Each thread's copy of the draft and the books notes the keys that are read. A read of a range counts as a read of everything | By the names that an update mentions. That is cheaper, but look-alikes, held glue, a host's users, the serial and `untouched-since` all read beyond them, and each new rule would have to be remembered here |
| The parent's count of children, which every new name changes | A change of the count alone outdates nothing. The one rule that reads counts says so, and is then always planned again | Counting it as a write makes all creations below one parent conflict, and all updates conflict through the apex |
| Names that share an NSEC3 record or a quota | Neither is part of a plan, so they never conflict | |
| What a conflict costs | That update is planned again on the one thread, so the worst block costs its planning twice | Further rounds in parallel, as in Block-STM. A registry's updates seldom meet, and a race for one name is serial anyway |
| Who decides to use threads | The caller, by calling within a pool. The replica does from 512 updates on | A threshold inside the ledger. Tests could then not send a block of three through the parallel code |
| The pool | One for execution and one for assembly, of up to four threads each | One for both: a thread that waits for a short part of an execution would take on a whole assembly |

Planning ahead could have undone the token bucket for large delegations, which defers an update before it costs anything. So a registrar's plans ahead end once they have taken one bucket's worth.

The simulator needs nothing new. The pool computes a pure function, and the task that calls it waits for the result.

## How it was checked

`execute_both_ways` runs a block on one thread and in a pool, and compares both roots, the outcomes, the messages and the fences. All four recorded logs go through it, and reach their recorded roots.
So do 312 random blocks on 3, 12 and 900 names that lie above each other, use each other's hosts, and are held, transferred, braked and replayed. About two in five of their plans ahead are outdated.

Six faults were planted, one at a time.

| Left out | Found |
|---|---|
| The check of the zone's reads, of the books' reads, or of the names asked of the history | Yes, each |
| That the serial's exactness is a read of everything | Yes |
| The search for an earlier outcome | **Not at first.** No update of the test had been checked by a mempool, so replays were dropped before they were planned. Two in three now count as checked, and it is found |
| That a count of children is a read of everything | No. Whatever changes a count below a name without a delegation seems to change that name's entry in the books too. The note stays, since that is not proven |

## Figures

From one profile of `execution-costs` with 500,000 names, blocks of 2,000 and three threads, on a machine with four times as much work as cores. Execution took 17 to 20 µs an update there.

| Share of the samples in execution | |
|---|--:|
| On the one thread | 36%, or about 6 µs |
| On the pool | 57% |
| Threads that spin while they wait for work | 7% |

So the target of 5 µs is about met on a quiet core, which was not to be had, and missed on a busy one. The serial part is flat: applying a plan to the draft takes an eighth of it, and the index, the chain and the links a twentieth to a twelfth each.
Much of that is the wait for memory that another core has written.

**It costs CPU.** Three rounds each took 14.6, 15.4 and 20.2 µs on one thread, and 14.5, 19.4 and 22.5 on three. The noise is as large as the difference, but the spinning alone is 7%.
The first threshold was 256 updates. It became 512, because blocks grow just when a site is short of cores, and one thread executes 512 within the time between two blocks.

No real cluster has yet been limited by execution with this code, so the gain in the highest rate is calculated and not measured.
