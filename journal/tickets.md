# Why a ticket carries a seal

**The problem.** A ticket was the site key's signature over a candidate's keys and a counter, and was bound to no time.
Whoever could use the key once could sign tickets for all later numbers, and name the site's incarnations for ever. Or it
could sign the highest number, after which the warden could sign no ticket at all. A review found this by reading.

| Option | Against it |
|---|---|
| A date in the ticket | The thief writes a later one |
| The height of a block | Known in advance as well |
| A whole seal, ordered by its height | The thief holds a ticket back, and logs it after the honest one has come into force |
| That, and void once the site's incarnation has changed since the seal | A candidate must be able to ask again |

We took the last. The ledger verifies the seal, since the warden parses nothing from the network. A candidate asks again when a
stored version shows its ticket void, so the warden needs no record of tickets.

**The number orders nothing among waiting tickets.** If a waiting ticket could be outbid only by a higher number, a thief's
ticket at the upper bound could not be replaced. With two sites down its resharing would lack the fifth acknowledgment, and
no site would recover. So a number need only lie above the one in force, by 2^24 at most, which is also the most that a
warden follows in one step. Using the numbers up then takes 2^40 resharings.

**The limits belong to the site key, not the site.** Otherwise a hostile old warden could keep voiding the first ticket of the
machine that is to replace it, or spend its rate.

**An order voids its machine's earlier tickets.** The log forgets the limits of a site key whose card has left the roster. We
overlooked that the same card can be ordered again, after a cancellation or when a site moves back. Each old ticket of that machine
then counted anew, so a thief who had once robbed one of its candidates was dealt the site's share. Keeping the limits for good would not
stop a ticket that was held back during the first order. Refusing a site key that was used before would, but then operators could not undo a
cancellation.

**The pool checks the whole ticket.** A leader holds one ticket for each site. One with a false seal of a great height is never
logged and never void, so a single such signature could have displaced the honest ticket for good.

**The rate** is eight tickets at once, and then one in 5 s. It was chosen, not measured: a site needs one in ten minutes.

**What remains.** A thief with a copy of the key can go on signing, which a [token](token.md) prevents. The warden reports `foreign-ticket`, and the cure is to
replace the site. A site that is restored from a backup gives the same report, since its warden has forgotten what it signed.
