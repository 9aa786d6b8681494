# Bug H10: a provider could pass its limit of 8,192 records

**Found by** a model that wrote none of the code.

**How it showed.** A provider at the limit swapped one long record for two short ones, and had 8,193.

**Cause.** A delegation beyond a limit may change as long as it does not grow. That was judged by its bytes alone, for both limits.

**Fix.** From level 10 each limit is compared with its own old value, for updates and for orders. It costs nothing.

**Test.** `a_provider_cannot_pass_its_number_of_records_by_giving_up_bytes`, which also runs level 9.
