# Bug 689: four places used the genesis file's delays, and not those in force

Found by a model that searched for readers of the table, and ran each after `set-delays`.

| How it showed | Cause | Fix |
|---|---|---|
| After a site had moved, a founding on the present hosts flattened the table. | The new hosts were compared with those of the genesis. | They are compared with the roster's. Approvers have no roster, so they are told the rule. |
| A second founding went back to the first table. | The estate took the table from the survivors' own version. | It takes the later order. |
| A survivor 1 s away refused all queries after another had withdrawn. | `rescue withdraw` stopped the replica before far sites had its lasting pledge. | It waits by the table that the replica reports. |
| Replacements of a mirror gave SERVFAIL to over a tenth of the queries. | The mirror and its warden gave waiting queries the time of the genesis. | The mirror goes by its replica's limit, and tells its warden. |

**Cost.** A hostile mirror process can put its end off by 17 s, where it was 0.6 s. It gets no new queries meanwhile.

**Tests.** `a_founding_keeps_the_table_of_delays_only_on_the_present_hosts`, `a_second_founding_has_the_table_that_was_ordered_after_the_first`, `a_withdrawal_waits_by_the_table_of_delays_in_force` and `a_mirror_that_retires_gives_queries_the_time_of_the_table_in_force`.
