# Looking a name up, and taking one registrar's changes back

## The problem

In a registry's trial of release 0.2.0, finding one name's owner took an export of 92 MB and `grep`. Then a registrar spoiled 300 names on a day with 2,000 rightful changes, and the runbook's `sync` with an export
planned 2,300 changes, of which 1,500 deleted new registrations.

## `show`

A site answers `POST /names` with an excerpt for each key of the zone and the books that a lookup reads. The reader runs the same function, and takes each value from the next excerpt, so the proof has no rules of its own about what it must hold.
The proof has the zone's salt, and so goes only to those who may export.

| Not chosen | Why |
|---|---|
| The proofs that guards get | They are for anyone, so they hide the owner, and know nothing of holds and locks |
| JSON from f + 1 sites that agree, as for `history` | It fails while the name changes, and in an outage. One site with a seal is enough here |
| The excerpt of all held and locked names, as in an export | It grows with their number, up to 2 GB |

## `undo`

It reads the [chain of changes](chain-of-changes.md) from `--since` to its end, and keeps for each name what the registrar's changes have replaced. Another author's change removes from that what it has touched.
The names' present states come in proofs of 64, so the cost grows with the changes and not with the zone. The updates are `sync`'s, and require each name untouched since the end of that chain.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How much of a name another's change protects | The RRsets that it changed. New NS records also protect the glue | The whole name. A scanner's routine DS change would keep a thief's name servers in place. Just the RRset in all cases: the glue that the new name servers need could go |
| A name that another has created, deleted or transferred since | All of it is left | By RRset. The old owner's DS records would be put on the new owner's name |
| An update of another's that changed nothing | The name is left, and listed | Ignoring it. A rightful deletion of a name that the thief had deleted first would be undone |
| A gap in the archive | Nothing is sent | A warning, as in `log`. The missing change may be another's |
| A second run | A name is listed only if it differs from what a full undo would give | Listing each that another has touched. That would be all, since the first run's key is such another |

## What remains

- It works by registrar, and not by one of a registrar's successive keys. `--since` must tell those apart.
- A change that needs several updates, such as bringing back a name with hundreds of hosts, is skipped.
- The reader of the proof has a test that changes each byte, and no fuzz target.
- It has not been timed with many names.
