# Bug 40: a hostile site forges NS and glue, and replays old records, for a stock resolver

**Open. No server can fix it.** It breaks B1, B3 and B7 of [the list of promises](../crates/check/promise-list.md).

## How it showed

In the scenario `liars` of [the promise check](promise-check.md), two hostile sites gave 10,044 forged referrals and 926 old answers whose signatures
verify. `septet-lab demo` shows a stock Unbound that accepts both. It takes one hostile site, or anyone on the path, and a resolver that happens to ask there.

## The cause, and why nothing at the server removes it

A stock resolver asks one server, and decides by that reply, the zone's key and its own clock. The honest sites take no part in that exchange. All that they control is what gets signed.

**Forged NS and glue.** DNSSEC signs neither at the parent (RFC 4035, section 2.2), and a validator asks for no signature on them. Take a true referral, and put other NS
records and glue into it. The result is, byte for byte, what an honest site could send if the registrar had chosen those servers. The resolver must accept it in that case, and cannot
tell the two cases apart. So it accepts it in both.

**Replays.** A signature covers nothing of the query, and cannot be revoked. So a reply that validates now validates until its signature expires, whoever sends it. For a saved update
to be in every answer that validates, the old signature must therefore have expired when the update is acknowledged. An update may come at any time, and must be saved within 2 s (B11).
So no signature could ever have more than 2 s left. But then the zone would be bogus 2 s into any outage, and signed data must be served through one (B16). B7, B11 and B16 cannot all hold.

## What was considered

| Idea | Why it fails |
|---|---|
| Sign NS and glue all the same, or put their digest into a DS record | A stock resolver checks neither, and the hostile site leaves the signature out. It takes a changed resolver, which is what a guard is. |
| Signatures that last for seconds | Besides the argument above, 4 million delegations would need over 2 million signatures a second, against about 900 now. Unbound also allows an hour past the expiry by default (`val-sig-skew-min`). |
| Sign for each query | No part of the query is under the signature, so the reply can still be replayed. |
| Change the zone key after each update | The old DNSKEY set can be replayed with the old answer, until the parent's signature on the old DS expires. |
| Put checking servers at the zone's public addresses | Whoever takes over one of those has the same power, so the trust has only moved. |
| Take a site that lies out of the NS set or the anycast route | That limits the harm afterwards. A site can lie to its victim alone, and is then never caught. |

## What protects a user

A [guard](../docs/guard.md) beside the resolver checks every record, NS and glue too, against a seal, and in `fresh` mode it sees every saved update. A client can also take only what three sites say alike.
If the child zone is signed, a forged referral cannot forge its data, and only denies service or shows the queries to the attacker, unless a withdrawn DS is replayed with it.
A shorter `--signature-lifetime` shortens the time for replays, and the outage that the zone can bear.

## The tests

Both are in `crates/lab/tests/main/hostile/answers.rs`, run a stock Unbound against a hostile site, and are expected to fail:

- `known_bug_40_a_hostile_site_sends_a_stock_resolver_to_forged_glue`
- `known_bug_40_a_hostile_site_replays_a_withdrawn_ds_to_a_stock_resolver`

Nothing was changed, so there is no cost.
