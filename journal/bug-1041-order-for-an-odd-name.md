# Bug 1041: `set-records` misread a name with `;`, `"` or `(`

**Found by** a model that read the code of orders.

**How it showed.** The import takes such a name, and no order could set its records.

**Cause.** An order's record is read as a line of a zone file, and its name was put there without escapes. Bug 629 had mended that only for held names.

**Fix.** The commands escape every name as an export does, and so does execution from level 8.

**Test.** `an_order_sets_records_at_a_name_with_any_bytes`.
