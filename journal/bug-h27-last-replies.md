# H27: a handover cuts the delayed replies to `nsupdate` short

**Found by** a model that wrote none of the code. Clients changed a name through one site, and at once through another that was handing over. 47 of 843 saved updates got SERVFAIL.

**Cause.** A reply may wait for 1.05 s, and a replica that retired stayed for 0.5 s. It made up the difference by delaying earlier replies in advance, which did not help if another site had given those.
[Handing the connection back](bug-272-update-open-at-a-handover.md#the-successor-replies) has since covered an update that is alone on a plain TCP connection. Over UDP the reply was still lost, which costs `nsupdate` 3 s. With TLS or several open updates it was SERVFAIL.

**Fix.** A replica with a successor stays until its delayed replies are due. It reads nothing new meanwhile, and gives its leases back after 0.5 s as before. The delay in advance is deleted.
One without a successor still says SERVFAIL after 80 ms, since its site may be answering nothing.

**Cost.** At a handover the warden ends the old replica after 1.35 s, and not 0.6 s, whatever it says. So a thief stays 0.75 s longer, and promise D37 has 1.7 s in place of 0.9 s. Between continents the limit was longer already.
A client that reads slowly can keep an honest replica for as long, and connections that were handed back wait for that. In return, no reply is slower before a handover.

**Result.** 0 of 311 updates failed in 12 handovers.

**Test.** server: `the_replies_that_only_wait_are_given_at_a_handover`, over UDP and on a connection with several updates.

**What stays** is the rest of bug 272: an update that has no outcome yet after 0.5 s, on a connection with TLS or with other open updates.
