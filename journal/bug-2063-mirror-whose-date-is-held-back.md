# Bug 2063: a thief could keep a mirror by holding its date back

**Fixed, but for five minutes.** It was known from [bug 758](bug-758-old-stolen-identities.md#mirrors), by reading.

**How it showed.** A mirror heeds an identity for five minutes after a seal with its roster, by the mirror's date. A thief on the path who also sets that date, as through NTP without authentication, kept one old seal recent for good.

**Fix.** The mirror's warden remembers the latest date that it has seen for the machine's boot, and hands that to each process. A seal is no younger than that date and the uptime make it.
Our first plan kept that in the mirror's process, which is replaced every ten minutes, and would so have forgotten it.

**Cost.** A mirror whose date was over 30 s ahead when one of its processes started needs the site key until its service is restarted, as it does while its date is wrong.

**Test.** `a_date_that_is_held_back_keeps_no_seal_recent`.

## What remains

A restart of the service forgets the date. And the thief keeps its voice for five minutes after it is replaced.

No fix makes that window zero. A mirror that reaches only the thief hears the same before and after the replacement, so it must stop on evidence that expires, and only the site key or a seal gives that. A signature by the site key for each sublease would put the token on the path of queries.
A shorter window is a trade against the time for which a mirror outlasts a failing token in an outage. The thief has had the replica for up to ten minutes by then, so we left it.
