# Bugs 376 and 378: a name with an owner and no delegation

**Fixed at level 7.** A name that the operators moved to the registry and took out of the DNS was free for any registrar. Its glue had to be deleted first, although other delegations used it.
And a name above imported orphan glue could never be delegated.

**Cause.** An owner was a field of a delegation's leaf, and went with it. The trie is keyed by NSEC3 hash, so nothing could list the addresses below a name in order to make them glue again.

## Where such a name is kept

| Option | Verdict |
|---|---|
| A leaf with a flag | Every leaf is a link of the NSEC3 chain. Guards and `septet export` of `9c93cd50` would answer for it, and a denial would have to skip any number of such leaves. |
| A third trie | The seal covers exactly two roots. |
| **An entry in the books** | Chosen. No answer, proof or transfer changes, and a re-founding carries it over. |

The entry has the owner and the names below it that have records. Each name above has an entry that counts, so that nobody delegates `b` over a kept `a.b`.
Glue without a delegation is ordinary signed data, as in other registries' zones. All of it stays: to keep only what others use would take an index from every host to its users.

## How it gets through a backup

The export's stream ends with a proof of the books' whole range of such entries, so a site can leave none out. An old client stops reading before it. A new client does without the proof only if
the sites' status, which is not signed, shows level 6.

For the import, a list in the genesis file would have changed its encoding and made it large, and first books beside the zone would have needed a digest there too. Instead the import attaches the names to
the zone's trie, whose digest the genesis has already. The first block moves them to the books. At first it removed them as it removes leaves, and so mended the chain around each.
That was quadratic: a founding with 100,000 such names had not ended after 90 s. It now takes 5 s.

## Whose is the name above orphan glue

The owners file decides. Without a line, it is the first registrar's, like an unlisted delegation, if every address below it serves a delegation. Otherwise it may be the registry's `nic`, and stays the registry's.
In an export and in an upgraded cluster it also stays the registry's, since its records have been. A first plan noted every name with only addresses below it. That would have closed an empty `co` with a `www.co`.

## What can be built on it

A reserved name is such an entry of the registry's. A hold is the same step, `undelegated::rewrite`, with the registrar as owner, and with the NS and DS records and the holder added to the entry.
A lock is a flag in an entry for a delegated name, which `View::step` would then read for delegations too.

## Tests and cost

`ledger/tests/main/undelegated.rs` runs the bug's steps at both levels, and 2,000 random orders and updates on five nested names. `a_name_keeps_its_owner_and_its_glue_without_a_delegation_and_through_a_backup` runs on real processes, with a validator.

An update that creates a name makes one more hash and one more lookup in the books. The block that raises the level reads the whole zone twice at most. Neither was measured.
A name of the registry's now becomes free only by one more order, `move --to-nobody`.

## Attempts to break the fix

They were made by someone who did not write it.

| Attempt | Result |
|---|---|
| Delete the TXT of `reg`, which has `www.reg` below it | **Any registrar could register `login.reg`.** |
| Delete the TXT of `co`, and then the last delegation below it | **Any registrar could register `co`.** |
| Import `held A`, where `held` is another delegation's name server | **The name was blocked,** and `move` refused it. It is now the registry's, or the listed registrar's. |
| Orphan glue two labels down, beside a delegation | Its name could be delegated. |
| Orphan glue at `ns1.lone.net`, with nothing else below `net` | The first registrar gets `net`, and not `lone.net`. The zone file cannot tell which is meant. A line in the owners file can. |

A name now gets its entry whenever its last records go. The hosts that were below it before are not listed, since that would take a pass over the zone during execution, and in every preview.
So the name can be delegated or given to a registrar only if the leaves' counts of children show the list to be whole. To open `co` for registrations now takes `move --to-nobody`.
The first version of that check panicked on a name with no entry, which the random test found.
