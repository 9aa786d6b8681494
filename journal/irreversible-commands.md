# Commands that cannot be undone check first

Runs of the runbooks with ordinary slips showed that their warnings were the only defence. A pasted runbook went on
after `rescue deal` had failed, and `rescue erase` destroyed one of the last three shares. A step that was run as
root with umask 027 left a file that the service could not read, and six sites fell silent at their next recovery.
We then went through every command that writes or deletes.

| Command | Now refuses |
|---|---|
| `rescue withdraw` | While a quorum runs; unless three sites are named as lost; if one of those answers; if fewer than three would be left |
| `rescue deal` | Without three administrators; to the old cluster's own cards; just before the signatures expire; while a cluster that it dealt to before is running |
| `rescue erase` | Unless five sites of a cluster founded on this one's estate show a sealed zone |
| `site join`, `rescue join`, `site replace` | In a folder that has run, whose genesis file is only missing |
| `site replace` | On a machine whose card is not in the sealed roster |
| `site run` | For a user who does not own the folder |
| `up` | To clear away sites that have run |
| `operator keygen`, `cluster-file` | To write over a public key file, or over anything that is no cluster file |

`site init`, `genesis`, `registrar keygen` and the other commands with `--out` already refused to overwrite.

## Withdrawing

No probe can tell a lost site from one that is down. We considered a waiting time since the last seal, but any
figure is too long after a fire and too short for an outage over a weekend. So the administrator names the lost
sites, and the command tests that claim as far as it can. It calls the peer ports, which unlike the HTTP port are
open to every site. A hostile site could block a rescue merely by listening, so up to f can be named as hostile.

`withdraw` also parsed the replica's folders with the site key in memory. Landlock on one thread would not guard
that memory, so a confined child process parses them. The parent signs the child's output as plain bytes. The
child writes only to a descriptor that the parent opened, or it could leave a link to the site key in its place.

## Root

| Option | |
|---|---|
| Refuse root | The runbooks' other files are in root's folders, which the service's user cannot read or write. |
| `chown` afterwards | A crash leaves root's files behind, and root would walk folders that a replica wrote. |
| **`setfsuid` to the folder's owner while writing there** | Chosen. It also covers the files that libraries create. |

## Records as they will be served

Approvers were shown the proposal's text, and `a.nic.quill` was served as `a.nic.quill.quill.`. They are now shown
the records that the ledger's own parser makes of that text. Names in an order are absolute, as in `nsupdate`.
