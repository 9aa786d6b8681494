# Bug 4: three forged replies made a recovery never overdue

**How it showed.** Someone on the path answered a scout's question for the zone's size in the name of three sites. The warden then allowed its candidate
23,000 years for loading, and a hostile replica that had left holes for it to read stayed in force.

**Cause.** The reply bore no signature, and the scout counted addresses as sites.

**Fix.** A site signs the size with its voting key, and sends the sealed roster that has that key. The scout believes the third highest size among
the signers of one roster. An attacker never has three voting keys of one key period, so the zone has once been that large. For that reason a replay needs no defence.
We did not put the size under the seal, whose text clients parse.

The scout's other findings rest on seals, which anyone can replay but nobody can forge. Someone who holds the path to most sites can feign that the log moves. That parks a
candidate and suspends a replica for a bounded time, erases nothing that has a ticket, and ends with the attack.

**Test.** septet: `a_size_counts_only_if_three_sites_of_one_key_period_have_signed_it`. It fails when the check of the signature is taken out.

**Reproducer.** `forged-size.py` now ends with "site 1 was replaced after 62 s", as its control always did.

**Cost.** The reply to a request for the size has a new format, of a few kilobytes, and costs its sender a signature. Only the incarnation in force gives one.
A look that falls into a handover may find no three signers of one roster, and the next comes 5 s later.

## An attempt to break it

An independent reviewer read the check against one site's claim under several ports, claims from several rosters or another cluster, and replays. All held.
