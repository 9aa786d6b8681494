# Bug 682: a guard marked a healthy cluster's answers, and dropped the code of a refusal

**Found by** a model that tested the clients.

| How it showed | Cause | Fix |
|---|---|---|
| `--mode nearest --max-age 1s` marked half of an idle cluster's answers | The seal's age was held against `--max-age`, and an idle zone is sealed every 2 s | A seal may be 30 s old in either mode. What bounds staleness is that three sites have vouched for the height within `--max-age` |
| Every refusal had Extended DNS Error 0 | The guard kept only the text | It passes on the code that the sites have signed |

**Tests.** `nearest_bounds_the_age_of_the_seal`, which had demanded the mark at `--max-age` and now demands it at 30 s, and `a_refusal_keeps_the_code_that_the_sites_have_signed`.
