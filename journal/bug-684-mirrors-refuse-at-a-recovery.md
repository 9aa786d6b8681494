# Bug 684: mirrors refused all queries at a recovery, and at a renewal in a rescue

**Found by** a model that tested the mirrors.

| How it showed | Cause | Fix |
|---|---|---|
| At a cold recovery of 310 MB under load, mirrors refused for 8 s | The candidate offered a version as old as its loading, and the handover waited for no mirror | It takes calls once it has caught up, and asks for its ticket once its callers have been sent a view |
| At a renewal of 290 MB, they refused for 1.4 s | No ask got a reply until all changed leaves were sent | The site sends the version first, replies between its pieces, and only then serves it |

With that alone, a mirror still refused for up to 0.4 s in two of four renewals. It read piece after piece, and its asks did not leave. It now yields between pieces.

**Cost.** A recovery at a site with mirrors takes 1 s longer. A slow or hostile mirror can delay it by 20 s (B18), and a renewal by a minute. After that it refuses as before.

**Tests.** `a_candidate_asks_for_its_ticket_only_when_a_far_mirror_has_its_version`, `a_mirror_refuses_no_query_for_a_renewal_that_is_sent_ahead` and `a_mirror_that_never_catches_up_holds_a_candidate_back_for_a_bounded_time`.
