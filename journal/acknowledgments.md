# Signed acknowledgments

Three plain NOERRORs can be forged by one attacker on the path, and prove nothing afterwards.

**A signature, and not TLS.** TLS would authenticate replies for less, but leaves no receipt.

**The roster travels with each signature.** The other way was to fetch it apart. That needs a timer,
a second kind of query, and a rule for a signature that is ahead of the roster in hand. Sending it
along costs 385 bytes a reply with seven sites. The client checks one seal a second, or at a change.

**One roster, the newest.** Accepting a key from any recent roster would count every signature
around a handover. But two rosters hold keys that were never in force together, and an attacker who
moves on keeps the keys that it has taken. So the odd signature is not counted, and that site is asked
again. With five honest sites and one handing over, four remain.

**Updates from `nsupdate` cannot ask.** The SIG(0) covers the OPT record, so the guard cannot add the
option. It puts the whole update inside the option instead.

**One signature for each update**, and not one for a Merkle tree of each version's verdicts. The tree
would be cheaper for both sides, and every verifier of receipts would have to implement it. The
client checks signatures only once f+1 agree, so usually three. At 2,000 updates a second the whole
benchmark process, with signing and its seven connections, took 0.44 ms of CPU for each, on a shared
and overloaded machine. If that comes to matter, the tree is the next step. It [has since been built](update-batches.md).

**Not done: a Merkle path to the outcome in the sealed books.** It would make a receipt proof against
keys that are stolen later, which [docs/receipts.md](../docs/receipts.md) states as its limit.
