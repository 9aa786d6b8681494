# Bug 176: BIND and PowerDNS reject denials that have no SOA

**Open, for three survivors and for four, and early in a rescue.** No answer is wrong. It is the price of a serial that never falls: no rule gives both. A fix for four survivors was built, and undone.

**How it showed.** A site or guard whose serial is in doubt leaves the SOA out of its denials: in most outages under load ([bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md)), and in a rescue
([bug 127](bug-127-serial-falls-at-a-rescue.md)). Only Unbound had been tried with that. These validating resolvers were put in front of a survivor, with a root and a child zone of their own:

| | An address below an unsigned delegation | Its DS | A name that does not exist |
|---|---|---|---|
| Unbound 1.17 | Resolved | Denied | Denied |
| BIND 9.18 | **SERVFAIL** | **SERVFAIL** | Denied |
| PowerDNS Recursor 4.8 | Resolved | **SERVFAIL** | **SERVFAIL** |

With the SOA, all three gave all three answers.

**Cause.** BIND calls a NOERROR reply with NSEC3 records and no SOA an "invalid response". It needs that denial of the DS before it takes anything from an unsigned child. PowerDNS takes no denial without an SOA for one.

**What was tried,** through a proxy that rewrote the denials.

| In place of the SOA | |
|---|---|
| The apex's NS records | No change |
| Only the SOA's signature | No better, and Unbound fails too |
| An empty authority section, with the proof in the additional one | No better, and Unbound fails too |
| An unsigned SOA with a higher serial | BIND resolves, and Unbound and PowerDNS reject every denial |

So it takes a signed SOA, and the sealed one may have a lower serial than a client has seen.

## What protects you

- Unbound is not affected. Referrals need no SOA, so BIND still resolves signed delegations, and PowerDNS resolved an address below an unsigned one too.
- It ends with the outage, so bring a fifth site back first. In a rescue it ends once a survivor has settled with a version that has the estate's serial, or else with the first renewal.
- [`serve_stale`](../docs/runbooks/last-sites.md) has a site show its sealed serial anyway, which can then be lower than one that a client has seen. A guard has no such switch, so use Unbound behind one.

## The fix that was undone

A seal takes five sites, but signing a version's records takes only three. So survivors nearly always have the signed SOA of the last version that they have executed.
They only do not know that it is the last, since each has voted for a block that may be final.

From `a86b3ff` to `e6f5600`, a site pledged that it had *halted* at a version if it had executed none above it, and had fenced it longer ago than any grant or pledge lasts. Denials showed the SOA of a version at which four sites had halted,
since any five include one of them. The halt was noted on disk, to outlast restarts, and a guard took an SOA that three sites gave alike.

It worked without an attacker. Three of seven real sites were killed at random moments under load, thirty times, and `delv`, which has BIND's resolver, validated the denial of a DS every time. In 24 of those outages the serial was in doubt.
It did not help four survivors that could not sign their last version, or of which one was hostile or had been restarted early.

A reviewer found bugs [226](bug-226-two-majorities-of-halts.md), [227](bug-227-noted-halt-beside-a-handover.md) and [228](bug-228-stray-beside-a-halt.md) in it, which were fixed.
[Bug 229](bug-229-halts-across-a-split.md), in which the serial fell, could not be. A wrong answer is worse than a refusal, so the whole fix was removed.

## Why three sites cannot

Split the sites into three and four. The three cannot tell that from the loss of the four, so suppose that both sides always give denials an SOA. A client can ask them in turn, so both must show the same serial.
Now take a run in which an update is saved and its serial shown, and cut the links between the sides earlier and earlier, by one message at a time. Each step changes what only one side has heard.
The other side shows the same serial as before, and therefore so do both. In the end the cut comes before the update was sent, and both show a serial that does not exist yet.

That is the problem of the two generals, and needs no hostile site. So in some moment of every update's life one side must do without, whatever is stored or signed beforehand, and only a side with three can be chosen in every split.
Under load some update is always at that moment. A survivor in a rescue that has not settled knows still less.

| Also considered | |
|---|---|
| Show no serial until five sites have stored its SOA | Any three then have an SOA that is high enough, but the two sides can have different ones. And under load every denial would wait about five delays |
| A serial that moves seldom | One serial would stand for several zones, and lack saved updates |

## Why four sites cannot

Split six sites into three and three, and let the seventh be hostile and in reach of both sides. It can play an honest survivor to each, so each side hears just what four true survivors would.
If four survivors always give denials an SOA, then both sides do, and the argument above applies to the cut between them.

That takes four faults, one of them hostile. So four survivors can have an SOA only if the serial may fall in that case.

## Tests

These are expected to fail:

- `known_bug_176_three_survivors_give_denials_an_soa`, in the simulator.
- `known_bug_176_four_survivors_give_denials_the_soa_of_a_version_that_was_never_sealed` and `known_bug_176_four_sites_give_denials_an_soa_whenever_an_outage_begins_and_after_restarts`, which the undone fix passed.
- Three more with four survivors, which it did not: they cannot sign their last version, or one is hostile, or one was restarted early.
- `known_bug_176_bind_cannot_resolve_an_unsigned_delegation_while_the_serial_is_in_doubt`, with `delv` in a rescue.

These pass:

- `no_serial_falls_whenever_three_sites_lose_their_power_and_the_others_are_restarted` and `no_serial_falls_whenever_three_sites_are_cut_off_and_the_others_are_restarted` begin an outage at each moment of an update's life.
- `sites_that_have_acknowledged_an_update_do_not_deny_it_after_a_crash` has Unbound validate the denials of survivors.
- For the switch: `bind_resolves_an_unsigned_delegation_from_a_survivor_that_is_told_to_serve` and `a_site_that_is_told_to_serve_shows_a_serial_that_is_in_doubt`. Both were seen to fail before the switch had that effect.
