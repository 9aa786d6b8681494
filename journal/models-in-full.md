# The models, in full

[The models' README](../crates/model/README.md) says how to run them, and [models](models.md) what they found. This file keeps their budgets, the sizes that were searched, and what each leaves out.
The times are for six cores of a busy machine.

## The warden

This model runs the warden's real state machine. Around it are a site's disk, its processes, and a log in which a ticket is
accepted, pinned, finalized, sealed and stored in separate steps. Reports, exits and the log's steps come in every order.

| Budget | One unit is |
|---|---|
| `--requests` | A turn, an operator's start, stop or recover (warm or cold), or a recovery that is called off |
| `--faults` | An outage, or failing flushes, of any length. A process that is frozen for any length of time, is killed, fails, panics or wrongly finds itself unfit. Three or ten failures in a row, of one process or both. Damaged secrets. A crash of the warden before or halfway through any change to the disk. With `--backups`: old folders, an old mark, an old disk or an empty one |
| `--lies` | A break-in at one process, or a false report or exit of that process, or files that break into each later process of its incarnation, which may also keep the scouts from working. Of the roster it can report only what has been sealed |

The other sites are a quorum with or without this one, too few for a quorum, or out of reach. With `--lockstep` they are copies of
this site that do and suffer the same. The log then moves only while this site votes, and a version can be fetched only while
this site offers it. That is how a mistake of all seven wardens at once is within the model.

In every state it checks:

- An incarnation with a ticket keeps its secrets while it is or can come into force, and until the site has flushed a later seal.
  Its newest version is deleted only when the site holds one as new. At a site whose replica has lied, only the secrets are kept, and only while they are or can come into force.
- No two processes share ports. A process gets the sockets once, and only one has them. Every action is possible. A replica that
  is told that it is alone, is.
- A site with no fault of its own answers without a break, through any outage and any time of failing flushes, unless `stop_first` is set or a recovery is cold.
- Until its recovery is overdue, such a site does not restart a replica that may be the fifth voter, unless its scout's view is older than the outage.
- A hostile process is ended within a refresh period and 30 s, if a quorum is in reach, the disk works and no new fault strikes.
  An incarnation whose files break into it again is erased within a period and 150 s, if five other sites are in reach.
- If faults stop there and a quorum returns, the site settles on one incarnation, which votes and answers. On the way, timers
  never keep a sound incarnation in force from voting for more than 10 s.

| Options | States | Time |
|---|---|---|
| `--faults 2 --backups` | 11,781,400 | 224 s, on three cores |
| `--faults 2 --stop-first`, and `--no-restart` | 5,309,364 and 4,048,148 | 21 s and 16 s |
| `--faults 3 --lockstep` | 71,759,330 | 207 s |
| `--faults 2 --lockstep` with `--backups`, `--stop-first` and `--no-restart` in turn | 3,157,488, 1,858,170 and 1,440,066 | under 40 s each, on three cores |
| `--faults 1 --requests 2 --backups` | 1,501,617 | 15 s, on three cores |
| `--faults 0 --requests 5` | 1,201,968 | 15 s, on three cores |
| `--faults 0 --lies 3` | 1,090,344 | 14 s, on three cores |
| `--faults 1 --lies 2` | 17,002,371 | 183 s, on three cores |

The first three rows and the last were run on an earlier form of the state machine. Unless it says otherwise, a run has one request. A recovery that the warden begins by itself costs nothing.

**Where the bounds are longer.** The site still settles in these cases, but the 10 s can become as long as a recovery takes to be
overdue, which is at first a refresh period:

- a replica has lied, or has wrongly found itself unfit;
- all sites at once have lost their mark of the active incarnation and got old folders back.

After a process was still loading when its recovery was overdue, the warden allows up to eight periods. A process that is broken
into then can last as long, unless the site's vote is spare.

**What it leaves out.**

- The real driver and the real replica. The model has its own few lines for each, and the [simulator](simulation.md)
  and the tests of processes cover the real ones. In particular the model deletes at once and in order, and never fails to.
- Sites that differ from each other in part: they are all copies of this one, or they are one number.
- Events between two timeouts, since time jumps from one to the next. Refresh periods other than 60 s.
- Other events in the middle of a series of failures, and two hostile processes at once.
- Liveness under every schedule. From each state it follows one fair run in which the log needs this site's vote, and one in
  which it does not.
- The time that a scout takes, the time that it adds for a large zone, a suspension that ends early because the log stands still, and the room on the disk.
- The founding, the replacement of a site, releases and settings.

## The key

This is a model of the Rules in [DESIGN.md](../docs/DESIGN.md), section 4, and runs none of the product's code. It has four or seven sites,
with tickets, period keys that are logged in advance and run out, resharings that finish or time out, a seal that comes later
than finalization, and erasure. Sites leave for any length of time. A thief breaks in as often as it likes, takes all that a site
has, and signs tickets with the site key. Only the attacker's bound holds it back: at most f sites are exposed in any one key period.

In every state it checks that the thief does not have f + 1 sites' secrets of any resharing, finished or not. It checks that no
correct site has acted on a false block. And it checks that every quorum of correct sites can, by itself, seal what is finalized
and take a ticket through to a sealed handover, and that f + 1 sites keep their shares.

| Options | Sites | Resharings | Absences | States | Time |
|---|---|---|---|---|---|
| `--resharings 3 --absences 2` | 7 | 3 | 2 | 42,685,229 | 152 s |
| `--resharings 2 --absences 3` | 7 | 2 | 3 | 9,738,166 | 35 s |
| `--faults 1 --resharings 4 --spare-keys 3` | 4 | 4 | 2 | 7,351,105 | 16 s |

Two tickets may wait at once. The runs with seven sites keep one spare pair of keys and not three, so that keys run out within them.

| Switched off with `--without` | The model finds |
|---|---|
| `voting-keys` and `deals-only-when-sealed` | Identities from two periods finalize a false resharing for a site that is cut off, and it deals its share to the thief |
| `voting-keys` | That site keeps its share, but signs for the false block |
| `keys-serve-once` | A one-time key that is stolen in one period opens an abandoned resharing of the period before |
| `tickets-carry-seals`, or `waiting-tickets-lapse` | A ticket from an earlier break-in gives the thief a site back |
| `deals-under-last-key` | A site that was away returns without a share, and its quorum cannot sign |
| `erases-only-when-sealed` | The shares that must seal a handover are gone |

With voting keys, the model finds no attack without `deals-only-when-sealed`. That Rule is a second line of defence.

`--late-thefts` loosens the bound, so that a theft at a site that is cut off counts only in the present key period. The model then finds [bug 761](bug-761-old-share-of-a-site-that-is-cut-off.md). `--erasure` tries two cures for it.

**What it leaves out.** The cryptography, and the single dealings and acknowledgments: it takes for granted that f sites' secrets
of each resharing reveal nothing. Consensus, other than the count of votes that a false block needs. Secrets that stay in memory or
on a disk after they were erased. Candidates that run out of keys. Time, and so the limits on the rate of tickets and the length
of an exposure. Lost disks, the replacement of a site, and rescues.

## The flushes

This is a model of the order in which one site's votes reach its journal, its witness and its peers. The engine signs ahead of its flushes, and any number of votes share one.
The power fails at any moment, and the disk is restored to any earlier state, with or without the machine's memory. In every state it checks that the site has sent no two votes that conflict,
that it does not start from a disk that lacks a vote which it has sent, and that no power cut makes it look restored. `septet-model flushes --help` lists five mutants.
It finds [one open bug](../docs/known-issues.md#answers-can-be-wrong), with `--cuts-power-before-read`, and leaves out torn records, a witness that fails, and a second snapshot.

## Nullify ahead

`septet-model nullify-ahead` checks the Rules for [votes to nullify views that a site has not reached](nullify-ahead.md). The product does not cast those yet.

## The rejoin

This is a model of the Rules by which [replicas that have lost their votes](rejoin-in-terms.md) vote again. Of the product's code it runs `Standstill`, which says when a site stands still and which votes a replica may cast after its rejoin.
Sites vote as Simplex lets them, in any order and with any delay, through the end of an epoch and into the first view of the next, in which some have new incarnations. A term has `--term-length` views, and votes run `--window` views ahead.
A site that loses its votes loses all of them, and no mark is left. It collects the others' standings one by one, while they go on voting. A hostile site casts every vote, and says whatever lets a replica rejoin.
With `--keyless`, further sites count as lost on their candidates' word, and vote all the same.

In every state it checks that no view has two notarized blocks, and that none is finalized while it or an earlier view of its term is nullified. That holds while the lost and the hostile sites are fewer than a quorum, and not otherwise.

| Options, with four sites | States |
|---|---|
| One hostile, one lost and one replaced site, and terms of one view (the model's default) | 402,834 |
| `--term-length 2 --window 1 --views 2` | 7,417,196 |
| `--term-length 2 --window 1 --views 4` | 24,613,131 |

Each of thirteen mutants breaks it. `septet-model rejoin --help` lists them.

**What it leaves out.** Seven sites with long terms, and terms of more than four views, for which the search is too large. The marks, which only forbid more. Blocks and their parents, and whether the log moves again. Later views of the next epoch, and a loss that nobody notices. It takes for granted that a replica which rejoins in the second epoch casts no vote in the first.
