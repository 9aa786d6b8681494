# Bug 176: BIND and PowerDNS reject denials that have no SOA

**Fixed by [older SOAs](older-soas.md),** which also says what is left. This file has the cause, a fix that was undone, and why no site can be sure of a current SOA.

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

## The wrong guess

Both arguments assume that the sites on one side show *the same* serial. They need not: a client takes only what three say alike.
