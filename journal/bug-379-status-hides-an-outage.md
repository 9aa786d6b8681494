# Bug 379: status hid an outage, and called withdrawn sites down

**How it showed.** With three of seven sites stopped, status said "0 of 7 sites serving" while four answered. It told each survivor to check its peer ports, and said nothing of denials that BIND rejected.

**Cause.** One word, `serving`, stood both for "answers queries" and for "helps to save updates". Only `/healthz` told them apart. The page and `SeptetSiteNotServing` had the same fault.

**Others of the kind.** A withdrawn site closed its HTTP port. So status called it down and advised starting its warden, `/healthz` took it out of an anycast route, and nothing
watched its signatures expire just when nothing renewed them. With two sites left, status showed no expiry, since it believed only three, although the runbook relies on it.

| Option | |
|---|---|
| Status sends a query for a missing name, and reads the mark | It needs no help from the site, but the page and the metrics cannot do it, and it cannot tell a withdrawn site from one in an outage |
| New values of `state`, such as `outage` | Programs know `cut-off`, and an older `septet status` takes a state that it does not know for no answer |
| New fields, read from the view that the server answers from | Chosen. The report cannot differ from what queries get, whichever process built the view |

A site is believed only about itself, so two liars cause a warning at most. It takes three to say that updates wait.

**Tests.** `in_an_outage_it_says_who_answers_and_what_their_answers_lack` and the four after it, `status_the_page_and_the_metrics_tell_of_an_outage` on real sites, and a case in `alerts.test.yml`.

**Cost.** A withdrawn site parses HTTP from strangers again, in a process that is confined and holds no share. The text table has another column.
