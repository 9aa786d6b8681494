# Bug H44: the nightly `sync` failed on an ordinary hold, and on the class `IN`

**Found by** a model that wrote none of the code, by following the manual.

**Causes.** A name that was put on hold between the two dumps is delegated in one file and held in the other. `sync` blamed the owners file before it asked whether the name had changed since the stamp.
And the reader of a held name's records took the third word for the type.

**Fix.** Such a name is skipped as a later change, with the status 3. The class may stand before or after the TTL. Both scripts pass.

**Tests.** `a_hold_between_the_two_dumps_counts_as_a_later_change` and `the_records_of_a_held_name_may_have_a_class` were expected failures.
