# Bugs 381, 384, 385 and 388: what stock clients were told

## 381: TSIG

Compared with BIND, a site and a guard gave no BADSIG, a wrong MAC on BADTIME, and BADKEY for `HMAC-SHA256`. All three come from
`domain` 0.12.3: it maps a bad MAC to FORMERR, hashes the six bytes of the server's time as eight, and compares the algorithm's label by case.
It also judges a short MAC before it checks it.

| Option | Why not |
|---|---|
| Patch the replies around `domain` | The signing context is private, so BADTIME needs its own HMAC anyway |
| Carry a patched copy of `domain` | A large crate, for three lines |
| One module on `aws-lc-rs`'s HMAC (chosen) | 270 lines to keep. It works on finished messages, so the guard no longer parses and rebuilds each reply to sign it |

Looking for the rest of the kind found more unsigned replies to a good TSIG at a site: NOTIMP, BADVERS, FORMERR, a truncated SOA and the refusal of an update.
An update with an unknown key still gets REFUSED at a site, not BADKEY: that is documented, and its text says that only SIG(0) will do.
The tests build requests and MACs byte by byte, and `domain`'s client, Knot, NSD and `dig` check the rest.

## 384: four small points

- **Serial 0.** From level 7 a tick goes from 4294967295 to 1. The trap was elsewhere: a follower refuses a step whose serial rises by more than one, since that
  could hide a change. It would have refused this step for ever, so `Ticker::step` now tells both. A zone file that starts at 0 keeps its serial, and the
  leap of a rescue can still land there, once in four billion.
- **EDNS version 1.** Refusing it at the socket was the first idea, and is wrong: three refusals are final, and a hostile leader could still put the update into a block. So the
  ledger refuses it, from level 7. A signed verdict has four bits for its code and says FORMERR, which the server turns into BADVERS. A guard does not pass it on.
- **NOTIFY** stops at any reply, not only at NOERROR.
- **ZONEVERSION** is given beside a TSIG. So is the SOA's RRSIG, which was missing too.

## 385: the sites' reason

The guard dropped the reason of every unknown outcome, not only that about clocks. It now passes it on. An update that is dated over 20 s ahead gets its
reply after 2 s, not 8. One that had expired was never sent and so had no reason at all: the client now gives one.

## 388: AXFR and UPDATE at one address

A site cannot take TSIG updates, since any site could then forge them. So the guard gives AXFR. Relaying one site's transfer would stream, but would
be the only unchecked data that a guard gives, and the tool would compute its deletions from it. The guard therefore fetches and checks the whole zone first.
That costs a copy of the zone in memory, so only holders of the TSIG key may ask.
