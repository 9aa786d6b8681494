# Proofs that do not list the zone

## The problem

A proof had whole leaves. A denial has the leaf before the missing name, and a leaf has its name, its owner's number and all its glue.
2,000 queries from a stranger showed 2,179 registered names, and which of them share a registrar. The manual said so, but NSEC3 exists to prevent just that.

A proof must now show no name or owner that the plain answer lacks. And a guard must stay as hard to fool as it was.

## What is hidden, and how

| Option | Why not, or why |
|---|---|
| Give proofs only to listed addresses | Anyone may run a guard, and a listed guard could still read the zone |
| Two hashes: the NSEC3 record, and the rest | It mends denials. A referral would still show the owner, and a sibling's leaf would show all hosts of its hoster |
| The same, with the owner and all glue for others under one salted hash | The guard could give no sibling glue, since it could not tell a true "there is none" from a false one. Two delegations that use each other's hosts would not resolve |
| A flat list of hashed hosts | It proves absence, but hands out every host's hash for guessing |
| **An outline with a hash for each RRset, and a Merkle tree of hosts** | Each part can be shown alone, and so can the absence of glue. Only a proof of absence may show the hash of one other host's name |

The answering code now asks before it reads an RRset's data or a host's glue (`Leaves::has`). A site notes the questions and shows just those parts. A guard runs the same code, and refuses the proof if one
is hidden. If a later change reads without asking, the site does not show that part either, and the test that compares a guard's answer with the plain one fails.

Four things that were not in the first plan had to follow.

- **The digest leaked too.** It was a plain hash of the leaf with its owner, and any stranger can ask for it. It now covers only what the proof shows.
- **A guard remembers what marked answers have said of a name**, so that no earlier version contradicts them. With only the shown parts, an old NS could have followed a new DS.
  So signatures and the SOA's numbers stand in the outline, beside the hashes and not under them. The hashes then make a fingerprint of all the name's records that no renewal changes.
- **Both ends count a proof's size alike**, to agree on which optional hosts it has. They counted the leaves' lengths, which for a denial would tell the length of the hidden name. The outline now states a rounded length.
- **The books leaked.** The path to the pauses passes a hash of the history, and that to the roster's neighbours one of the holds. In a quiet cluster those have few entries. Four secret entries now blind the ranges that tell of names.
  Salting the books' leaves would have broken every receipt and old client.

The preview of `set-records` told a stranger whether a guessed name is held, and a hash of a guessed host's glue. It now needs `export_to`, like other orders about names.
The status names nested delegations that bar the raise. That was left, since such a cluster is below level 9 and shows whole leaves anyway.

## The salt

| Option | Why not, or why |
|---|---|
| One in each leaf | The hash would stay a function of the bytes. But the raise would rewrite every leaf, in one step of 1 GB for 4 million names, and each name would grow by 16 bytes |
| From the seal, the key or the genesis file | Public |
| A threshold signature that is never published | Execution may not wait for a signature |
| **One for the zone, in the books, from the key period's dealings and the block** | No stranger sees either. The raise changes no leaf, so its step has a few entries |

A re-founded cluster has its first dealings in its genesis file. If it begins at an old level, they would have made its salt public. So the leader of a raise adds a random number to its block.

The price is that a trie now has a salt, which must travel with its bytes: in images, segments, exports, a mirror's headers and each chunk. None of those is believed for it. A false salt gives a false hash.
It never changes, since that would need another pass over the zone. Whoever has held a site can go on testing guesses of owners.

The first version of the transfer fetched the books before the zone, to learn the salt. All idle connections then fetched the same few chunks of the books, and the test of long links failed with 23% of the bytes sent twice.
Putting the salt beside the offer was the next idea, and was dropped in time: strangers get offers.

## The raise

Hashing beforehand would have needed a second tree that follows every version. It was not needed: see the figures below.

- The raise renews the apex. Otherwise one revision would have had two roots, and secondaries' history, the rescue and both checkers rely on one.
- Old segments stay listed, and are only not built upon. The first version hid them, and a restart between the raise and the next image would have deleted files that the last image needs. A test now restarts there.
- A replay changes the salt once at most, so a predecessor's false steps cannot have the zone hashed again and again.
- A peer that has missed the raise takes the salt from its first sound chunk, hashes what it has, and finds most parts in place.

## Figures

With 20,000 names, the same 2,000 queries show 1,945 registered names at 0.2.0, and none at level 9.

`septet-lab zone NAMES --ds-percent 5 | leaf-costs` times both forms in one program. These are microseconds on one core, with the zone on the heap, so without [packing](packed-segments.md).
They are from one run each, in the `quick` profile with the zone crate fully optimized, on a machine with three times as much work as cores. Equal runs differed by up to a half.

| Whole leaves; salted | 1 million names | 4 million |
|---|--:|--:|
| A changed leaf | 6.8; 8.0 | 8.2; 9.4 |
| The guard checks a referral and answers | 12.9; 11.4 | 14.4; 12.7 |
| The same for a denial | 6.7; 7.0 | 8.8; 7.7 |
| A site's digest of a referral | 6.2; 3.4 | 6.3; 4.6 |
| A site's proof of a referral | 17.5; 22.7 | 13.9; 28.1 |
| A site's proof of a denial | 8.2; 12.0 | 9.1; 11.9 |
| The bytes of a referral's proof | 4,232; 3,240 | 4,270; 3,336 |

The guard's cost is level, and an update's grows by about 2 µs. **A proof costs its site more**, most of all for a referral to a large hoster, whose tree of hosts is hashed for each proof.
Two changes took some of that back. A version now keeps the paths of the apex and of the wildcard's denial, and the tree of hosts is made once and not twice.
With little optimization, the first took a denial's proof of whole leaves from 22 to 14 µs, and both together took a salted referral's from 53 to 31. Both columns above have the first.
A hoster with nearly 19,000 bytes of glue would cost about 0.15 ms for each proof that reads its leaf or a neighbour's (estimated). A cache of those trees was not built.

Hashing 4 million names anew took 1.3 s on four cores. `raise-cost 4000000 20`, with little optimization, took 2.1 s for the whole raise from level 8, 3.1 s from level 7 and 8.5 s from level 6.
At that rate 160 million names would take 26 s on eight cores, so a zone of that size at an old level would need the hashes prepared after all.
