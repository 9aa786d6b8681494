# Bug 669: three verdicts were false, or needlessly unknown

**Found by** three models, which tested the clients, the registry and leads from reading.

| How it showed | Cause | Fix |
|---|---|---|
| A refused update with a TSIG got NOERROR with TC | The rate limit cut it short like a query | A truncated reply to an update keeps its code |
| A saved update that named the type OPT stayed "unknown" | The reader of queries stopped at that record, and never saw the wish for a signed verdict. The type TSIG got an unsigned FORMERR | In an update, OPT and TSIG mean something only in the additional section |
| `operator submit` called an expired order void, with status 1, although it was done | It judged by its own clock, and asked no site. For void approvals, silent sites counted as a refusal | It asks for the decision on any order that it will not hand in. "Void" takes three sites that are up to date and know of none |

A site is up to date once it has stored the fence that it has signed under a lease (`client/src/current.rs`). The question is the order without its approvals, so it can have no effect, and sites of 0.1.0 answer it.

**Cost.** `submit` takes 2 s to call an order void. In an outage it exits with 2 instead (N26).

**Tests.** `the_refusal_of_an_update_keeps_its_code_under_the_rate_limit`, `an_update_that_names_the_type_opt_or_tsig_is_read_like_any_other` and `an_expired_order_is_called_void_only_if_the_sites_show_that_it_was_never_decided`.
