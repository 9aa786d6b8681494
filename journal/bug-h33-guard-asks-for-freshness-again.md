# Bug H33: between continents, a guard holds queries for over 2 s at a handover

**Partly fixed.** It was found by a model that wrote none of the code. No answer was wrong.

**How it showed.** On the map, beside two dead or paused sites, a `fresh` guard took up to 2.7 s at each handover, where a site may take 1.6 s. The sites asked their peers.

**Cause.** We logged each question and reply. The report had suspected that the guard asks too few sites at once, and that was wrong. There were three causes.

1. A site treated each of the guard's questions as a new query. It waited for grants, and then for the seal of all that it had fenced by then, which takes 0.75 s beside two dead sites. If the first words differ, the guard needs a higher proof and then the word that others have exposed that. So a changing name took three such rounds, and up to 1.6 s with no handover at all.
2. After a change of keys, the guard learned the new roster only from a probe, which waits for grants too. A query that had too few sites did not notice a new connection until a reply or its timer came.
3. A change of keys ends all connections, and words under the old keys no longer count. So a round that is almost over begins again.

**Fix.** Only a site's first word has to be fresh. Each later question is a [follow-up](../docs/proofs.md#asking), which names at least that word's height and waits for nothing else. It now takes one round trip, which was 80 to 120 ms.
The reply to a follow-up never counts as a first word, also when the line has connected again in between. Older sites ignore the option, and wait as before.
A new connection under an unknown key fetches the roster with a follow-up, and wakes the queries that lack sites. For the SOA, every site that is asked is asked for its proof.

| One run each, with 2,500 queries and four handovers beside two dead sites, on cores that were 90% busy | Before | After |
|---|--:|--:|
| The slowest answer, s | 2.66 | 2.25 |
| Answers that took over 1.35 s, more than 2 s from any handover | 8 | 0 |

The script still shows the bug: 7 of 1,492 answers took over 1.7 s, and the slowest 2.0 s, where its finder had 13 of 1,484 and 2.2 s.
In a scene with two paused or dead sites and a handover every 6 s, the slowest answer took 2.25 s before and 1.68 s afterwards, in one run each.

**What stays open** is the third cause. The slowest queries lose a round of 0.6 to 0.9 s, wait 0.15 to 0.5 s for connections, and need a new round of 0.8 s.

| Option | Why it was not built |
|---|---|
| The new question says how old the query is | A site that was paused with its clock would place that moment before its pause, and answer from before it |
| Words count under the roster with which the query began | By the log, the slowest queries mostly had only two of their three words when the connections ended |
| That, and the old sessions finish their questions while new ones are made | It should meet the bound. But a session would outlast its key (Rule 4.7), and the guard would have to count under two rosters at once |

**Cost.** One more EDNS option, and one more proof for each connection at a change of keys.

**Tests.** client: `a_query_waits_for_freshness_only_once_at_each_site`, `a_guard_learns_new_keys_without_waiting_for_a_probe` and `the_reply_to_a_follow_up_counts_only_beside_a_first_word_under_the_same_key`.
server: `a_follow_up_waits_only_for_its_height_and_is_marked_by_a_site_that_is_cut_off`. The rest is `known_bug_h33_nor_does_it_wait_again_when_the_keys_change`.
