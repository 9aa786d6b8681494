# H11: a new guard at sites of 0.2.0 says NOERROR for a change that is not made

**Found by** a model that wrote none of the code. After the first step of the upgrade, a client added, deleted and added a name within a second, under one message ID. It got NOERROR three times, and the name was missing, in 20 of 20 rounds.

**Cause.** The guard had dropped its own check for repeats, and counted on a delay that only new sites make. Nothing in their replies said whether they had made it.

**Fix.** The guard no longer counts on anything that it is not told. It delays each NOERROR to such a client until 1.05 s after the update came, unless f + 1 sites have signed that it need not ([H49](bug-h49-waits-add-up.md)).
Older sites never sign that, so the safe case is the default and needs no code of its own. If none of the signers says anything, the guard logs each site's release, once a minute at most.

| Option | Why not |
|---|---|
| Read the level from the sites' status, and refuse such updates below 9 | It needs the HTTP port, and a hostile site's status can lie. Registrars would be without `nsupdate` from the first step of the upgrade to the last |
| Upgrade guards after the sites | An old guard answers no query at new sites |

**Cost.** Through a new guard, each `nsupdate` takes 1.05 s until the sites are upgraded. That holds at sites of 0.3.0 too, which delay the right replies but do not say so.

**Result.** 0 of 10 changes were lost at sites of 0.2.0, with TSIG and with SIG(0).

**Test.** client: `a_reply_waits_unless_enough_sites_have_signed_that_it_need_not`, over UDP and TCP.
