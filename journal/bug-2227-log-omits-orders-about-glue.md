# Bug 2227: `log` and `history` omitted orders about the glue of a name without NS records

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** An order changed the address of `ns.bank` while `bank` had no NS records. `log bank` lacked it, and exited with 0. Also, `history a.nic` lacked an order about the DS of the registry's delegation `nic`.

**Cause.** The chain had such an order under the host, and readers find entries by the hash of one name. The fix of bug 2102 knew a delegation by its NS records only.

**Fix.** At level 10 the chain has glue under the name that it belongs to, whether or not that has NS records. A DS also shows a delegation.

**What remains.** Level 9's entries are sealed as they are. Finding them takes reading all links, which can be gigabytes. `log` with the host's name lists them.

**Tests.** `a_name_without_servers_has_the_orders_about_its_glue`, `a_host_has_the_orders_about_the_ds_of_a_delegation_of_the_registrys`, and `known_bug_2227_below_level_10_such_an_order_is_only_under_the_host`.
