# Sending a long script many updates at a time

**The problem.** `septet update` waited for each outcome before it sent the next update. So 10,000 took 170 s on an idle machine, and would take over an hour between continents.

## Why it takes an option

The command's help promises that with status 2 "the outcome of one is unknown; those after it were not sent". Any second open update breaks that, since the first can stay unknown while the second is saved.
A program that resumes after the unknown one would then send updates twice. These ways to be quick by default were considered, and not built:

- Joining updates into one message changes the receipts, and one unknown outcome then stands for many updates.
- Sending together only while the sites answer quickly does not help: the outage comes when the window is full.

So `--parallel` is off by default. `--stream` is too, since a script with a mistake has always sent nothing, and that cannot be known before the input ends. Only at a terminal is it the default.
Without it the script is copied, to a file if it is long, and parsed twice. Reading the user's own file twice would save the copy, but that file may change in between.

## The design

`client/src/pipeline.rs` uses the same sequencer as a `Client`. Handing all updates to a `Client` would not do: their timeouts and signatures would run while they wait for each other,
so 50 updates of one name would time out at 100 ms between sites. And a `Client` reports an update that it never sent as unknown.

The window is one second of a registrar's share, by the sites' own measure of cost. A count of updates would overrun the sites' 3.5 s with large ones. An update keeps its room until its line is printed,
which bounds the memory too. The price is that a long chain of related updates holds up the unrelated ones that are more than a window behind it.
Printing has its own thread, so that a pager cannot make updates time out.

## Measurements

Seven sites of `septet-lab up` and the client shared **four cores** of a machine with a load of about 200, in the `quick` profile. Each run had new names, and each update a prerequisite.
Every verdict was checked, and afterwards the zone: all names of a mixed script, and 300 of any other. The delay lies between the sites, and not before the client.

| | No delay | `--delay-ms 100` |
|---|--:|--:|
| `9c93cd50`, each update (of 200, and of 10) | 46 ms | 477 ms |
| Now without the option | 55 ms | 496 ms |
| `--parallel`, 10,000 unrelated | 7.3, 7.6, 7.0 s | 9.2, 10.6, 9.1 s |
| The same, but a fifth are of a recent name | 7.5 s | 16.5 s |
| Unrelated, with `--receipts` on 64 threads | 12.4 s | 11.4 s |

Later, with plain `septet up`, a newer build of the sites and a load of about 150, 10,000 unrelated updates took **5.4, 4.8 and 4.9 s**, and the mixed script 5.1 s. Which of the three differences gained that is not known.
With later sites, on ten cores at a load of about 80, the same 10,000 took **1.7, 1.7 and 2.0 s**.
So the target of 5 s is just met or just missed on four cores, and more were not tried. The sites are the limit: they used 18 to 20 s of CPU, and the client 1.1 s.
Flushing receipts on 64 threads was a wrong guess: it cost the client 10 to 14 s of CPU. With 8 threads it cost 4 s, and that later run took 6.7 s.
With enough cores the limit should be the registrar's share, at 1 to 4 s, and between continents the window, at some 3,000 updates a round.

A script of two million updates took 62 MB when it was interrupted, and one of 50,000 took 65 MB. With three sites stopped during a mixed script, 3,773 updates were saved, 161 refused and 1,032 unknown.
After the restart each name agreed with the printed lines, as it did after Ctrl-C.
