# Bug 39, in part: status, alarms and exit statuses that said something untrue

The parts that concern dates, and the cluster file's key, have a file of their own.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Status counted a routine handover as a fault, and was CRITICAL beside two real ones (`status-false-fault`) | The retiring replica still answers, and is out of the roster | Such a site is asked again for up to 3 s. A silent site that no peer misses is asked once more | `a_handover_is_a_fault_only_if_it_lasts` |
| A site that had healed from an old or empty disk reported a stolen site key, and that hid any later theft (`false-theft-alarm.py`) | Its warden took its own forgotten ticket for a foreign one | A ticket that is found before any of the warden's incarnations has been in force in this run is an `unknown-ticket`. A later one is a `foreign-ticket` | `a_disk_that_has_gone_back_is_not_called_a_theft_and_hides_no_later_one` |
| `cluster-file --ds` and `status --json` exited with 0 when their output could not be written | Errors in printing were dropped | Any command then says so, and exits with 74 in place of 0. A reader that has gone is still no error | `an_unknown_format_or_a_bad_setting_is_a_clear_error` |
| A power cut was reported as a `damaged-file` | A later step of the last write had reached the disk, and an earlier one had not | A hole above the height that is known to be flushed is not reported | `a_hole_in_the_last_write_is_damage_only_if_it_has_cost_a_version_that_was_flushed` |
| Prometheus counted a site that stands in as down | That process had no `/metrics` | It has those that concern the site itself | `a_process_that_stands_in_has_metrics_that_say_so` |
| A folder that was copied to another machine passed `site check` without a word | That looks like address translation | The check says that the machine lacks its card's address, and what that means | `a_folder_on_a_machine_without_its_cards_address_does_not_pass_in_silence` |

The tests of the handover, the ticket and the hole were seen to fail without their fixes. `false-theft-alarm.py` now finds an `unknown-ticket`, and no `foreign-ticket`.
The scenario of `status-false-fault` was run twice. The first run had cores so busy that the cluster really failed. In the second, with a light load and 14 handovers,
none of 92 calls counted a false fault.

A warden cannot tell its own forgotten ticket from one that a thief made while it was down. So `unknown-ticket` stays a warning until the warden
restarts, and its advice names both causes. Nor can `site check` tell a copy from a site behind a gateway, so both get its warning.

**Cost.** Status can take 3 s longer. Real damage to a step of the last few seconds, which no mark covers yet, is now mended without a report, as damage to the very last
step always was. The list of problems has a new code, which an older `septet status` shows as `other`.
