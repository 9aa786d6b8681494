# Ordinary zones were refused: look-alikes and providers

Two limits stopped the import of a zone like .com. The options were weighed by reasoning, and only the chosen ones were built.

## Labels that look like NSEC3 hashes

`thebestplumbersinsanfranciscoinc` has 32 characters and none of w, x, y and z. [Every such label was refused](unsafe-names.md), because the servers of a delegation at the owner name of an NSEC3 record can
make the name with that hash bogus. One ordinary name thus stopped a whole import. A real collision takes a preimage of SHA-1 or intent, so only the look-alike should ever suffer.

| Option | |
|---|---|
| Refuse whichever of the two comes second | Whoever takes the hash first blocks an ordinary name |
| Let any registrar create look-alikes, and hold them at a collision | It could take the hashes of names that are about to be registered, and poison caches beforehand |
| Tell words from hashes by their letters | An attacker cannot choose a hash, but real labels are often random too |
| Take them from an import, a back end and the operators. Refuse a collision, or hold the look-alike | Chosen |

**The hold is one step at the end of a block**, and not a check in each way that makes a leaf. Leaves also come from empty non-terminals, orders, releases and the glue of held names, and a hold itself turns used glue into leaves,
so the step repeats until nothing is left. It costs one SHA-1 and one lookup for each new leaf, which was not measured. The bound on what an unexecuted block may change (`reach.rs`) follows the same chain, or a site
in an outage would serve a delegation that is on hold elsewhere.

**Only a delegation is held.** Its used glue stays, because ordinary names depend on it. So an address or an empty non-terminal can remain at the owner name of an NSEC3 record. That is the zone's own signed data, and
RFC 5155 §7.2.8 allows for it. `look_alikes_and_a_provider_of_900_hosts_...` gives both shapes to the stock verifiers, validators and secondaries.
They all take them. But `knotd` 3.2 with `zonemd-verify` rejected the ZONEMD of that test's export, which dnspython accepts. The likely cause is that it keeps the records of such a name in two trees.

**What remains.** A back end registers what its customers ask for. One of them can take the hash of a name that is not yet registered, and resolvers that have asked for the look-alike before the hold keep what its servers said until
its TTL ends. The glue that a hold changes goes through [a queue](bug-h2-holds-of-look-alikes.md).

**Two further cures for that (K15) fail.**

- **A cap on the look-alike's TTL** was tried on Unbound 1.17.1, without validation, and two stub servers. The referral had a TTL of 1 s, and the look-alike's server gave a denial with an NSEC3 record of 3,600 s.
  Five seconds after the delegation was gone, Unbound still gave that record, with 3,595 s left. The child chooses the TTL.
- **Leaving such names to the operators** would refuse a back end's ordinary registrations, which 0.3.0 takes, and `follow` would skip them. It would not close the hole, since nobody can tell a random label from the hash of a name that is yet to come.

Whoever is referred to a name's servers caches what they say of that name. So only hashes that nobody can foresee, or denials without NSEC3, would end it. Resolvers must be able to compute the hashes, and NSEC is a new feature.

## Providers

A delegation could have 120,000 bytes, and 900 hosts with three addresses of each kind take about 250,000. One that was imported with over 52 addresses could not gain another.

- **The size is now 500,000 bytes and 8,192 records.** The count keeps every delegation within the list of hosts that a held name has.
- **Only the registry makes a provider.** Every replica rewrites a whole leaf when its neighbour in the NSEC3 chain comes or goes, and a referral searches the whole of its provider's glue. If all registrars could
  make such leaves, a few of them could slow down everybody's updates. So the limit of 52 stays for a delegation that is within it, except for a back end.
- **An update may overdraw its allowance for one provider.** It could read and rewrite 256 kB in all. Raising that to 1 MB for everybody would let each hostile registrar put four times as much work into one block.
  The registrar's token bucket is charged in full, so its next update waits for up to a quarter of a second.

The search of a provider's glue is linear, and its cost at this size was not measured.
