# A new card stays pending until its machine has a share

## The problem

An order to replace a site put the new card in the roster at once. From then on the other sites dialled the
new address, where nothing ran yet, and the old machine could neither recover nor testify. Three runs on real
processes showed the harm, with nobody hostile:

- A shell loop submitted seven orders. The cluster stopped, and no three survivors could settle an estate,
  because their testimonies were signed with site keys that the roster no longer had.
- With two sites down, an order with one wrong digit cut off the fifth site.
- Three orders that had timed out during an outage all took effect when the sites came back.

## Options

| Option | |
|---|---|
| Limit the rate of orders | One order is enough when two sites are down. |
| Have `submit` check that the site is down | An order can wait in a replica's pool, and be executed much later. |
| Keep the card pending, and void the old warden's tickets at once | The old replica would run for as long as the order is forgotten, with no recovery. |
| Keep it pending, and take both machines' tickets until the resharing | A hostile old warden outbids the new machine for ever. |
| **Keep it pending, and take the old machine's tickets until the new one's first** | Chosen. |

A ticket is signed only for a replica that has caught up. The resharing that follows needs acknowledgments from
five members of the *next* roster. So a card takes effect only if the cluster works with it. Only one card is
pending, and two operators can cancel it.

Each machine numbers its own incarnations, because a hostile warden can use the numbers up. The old code reset
the number in the roster, which would now move the old replica's port and hide its secrets.

## What the change brought with it

Sites and tools used to learn of replacements from the approved files, "all of them, oldest first". An approved
file now proves nothing: its order may have been refused or cancelled, and its operators' keys may have changed.
So any site shows its roster with a Merkle path to a seal (`GET /roster`), and `site replace`, `cluster-file` and
`operator submit` read that. A new machine is not set up before its card is in a sealed roster.

The runbook also had a step at every other site, which was easy to forget, and silenced a site at which it was run
for the wrong order. Each replica now hands its warden the same proof when a site has moved, and the step is gone.

## What remains

- A wrong number still replaces a sound site, once the new machine runs. The cluster has as many working sites
  afterwards as before, and the old machine reports the problem `replaced`.
- A machine that was down while it was replaced is not told, since its peers no longer take its calls. It serves
  marked answers until someone stops it.
- A rescue executes blocks that were never sealed. If those complete a replacement, the estate's share for that
  site is on the new machine. The old one could still testify, but neither sign nor deal, [until that was fixed](bug-05-rescue.md).
