# Memory at 10,000 updates a second

**The question.** Do waiting updates and remembered outcomes stay bounded for ten minutes?

Waiting updates have fixed limits: 128 MiB of messages in the pool, 128 MiB lent to connections for [those that are held back](bug-396-behind-an-expired-update.md), and 48 MiB of keys' tables.
Outcomes depend on the rate, so they were measured. This runs execution and assembly alone, in the log's time, with 400 registrars who sign for two minutes:

    cargo run --release --example execution-costs -- 1300000 10

| Minute | Outcomes | Leaves of the zone | Resident, MiB |
|--:|--:|--:|--:|
| 1 | 597,000 | 1,448,910 | 994 |
| 2 | 1,197,000 | 1,597,950 | 1,122 |
| 3 | 1,209,000 | 1,746,622 | 1,212 |
| 6 | 1,209,000 | 2,196,970 | 1,342 |
| 10 | 1,209,000 | 2,796,576 | 1,648 |

Forgetting keeps up. From the third minute the memory grows only with the zone, by about 440 bytes a leaf.

**The default quota.** `nsupdate` signs for five minutes, so one key at this rate would have used up its 2,000,000 outcomes after 200 s. From level 7 the default is 4,000,000, and so the pool has 16 million.
Execution writes it into the books as if the operators had set it. The other way was to pass the level to everything that reads a quota.

## A whole cluster for ten minutes

    septet-lab bench --sites 4 --size 5000 --seconds 600 --updates 10 --qps 1 --refresh off --storm 4000 --storm-registrars 40

Refused attempts leave outcomes and hardly grow the zone. On three busy cores all 2,400,000 got their verdicts, and 24,000 created a name. This is under half of the aim's rate.

| Minute | 0 | 1 | 2 | 4 | 6 | 8 | 9.5 |
|---|--:|--:|--:|--:|--:|--:|--:|
| A replica's resident memory, MiB | 156 | 214 | 227 | 250 | 264 | 266 | 275 |
