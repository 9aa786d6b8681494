# Bug 1200: a transfer to the registry put names beyond an undo

**Found by** a model that recorded clients' requests under faults.

**How it showed.** A back end's key made ten names `undelegated`, and transferred them to `@`. The undo skipped them, and they stayed NXDOMAIN. A delegation that the key created for `@` stayed in the DNS.

**Causes.** No update changes a name of the registry's that has no NS records, but a transfer could make one. And no update deletes a delegation of the registry's, so `sync` did not try.

**Fix.** Level 8 refuses that transfer. With an unedited export, a back end's `sync` transfers such a delegation to itself and then deletes it. If it is killed between the two, the next run deletes the name.

**Test.** `no_transfer_to_the_registry_puts_a_name_beyond_an_undo` failed without the fix.

**Cost.** An undo also deletes the delegations that the operators have made since the export, unless they are locked (N42). Below level 8 the first case still needs an order.
