# Three sites' administrators approve a change in who holds the key

## The problem

Two operator keys could replace three sites with machines of their own, which were then dealt three shares: the
zone key. A test on the ledger showed it. And an operator's key could be changed only by founding the cluster
again, so a stolen one stayed valid.

## Options

| Option | |
|---|---|
| One replacement at a time, or one a day | Two hostile sites need only one more share. |
| All three operators | One lost key would end all replacements, and three keys of one registry are often stolen together. |
| Three site keys | They are on the machines. An attacker who moves from site to site could collect approvals. |
| Five administrators | It leaves a margin of two careless ones. But a rescue may have only three sites left to ask. |
| **Three administrators, with keys that stay off the machines** | Chosen. |

Hostile sites' administrators count, since nobody knows which they are. Three is f + 1, so one honest
administrator has compared the card's digest. The administrator of the site that is replaced counts too. The one
on a pending card does not. The ledger refuses a key that already has a role, or two operator keys could pass for
two administrators.

The same approvals are needed to change an operator's or an administrator's key, and to found the cluster again.
A survivor runs `rescue deal` by hand, but a pasted runbook is no approval, and with two hostile survivors one
paste would give the key away. A lost site's administrator counts there, since that key was never on the lost disk.

Cancelling a pending card and renewing signatures give nobody a share, so two operators are enough.

## Costs

An approver may be offline, and know only the genesis file. So `operator approve` no longer refuses a key that it
does not know: it says so, and `operator submit` checks against the sealed roster.

`site init` requires `--administrator`. At first it made the key in the site's folder if none was given, and warned
until the file had been moved. An attacker who moves would have collected those keys, so the default is gone.
