# Bug 2115: a cluster that was moved off loopback stayed a trial

**Fixed.** A model that wrote none of the code found it on real processes. The fix of [bug 2060](bug-2060-trial-by-listening-address.md) had caused it.

**How it showed.** Four sites were founded on loopback, and then replaced by sites at real addresses. Their witnesses' volumes were unmounted, and they voted on. After a restore from snapshots, all four denied a saved name.

**Cause.** A trial was told by the genesis file alone, which no replacement changes. So the witness was spared its checks, and was written into the folder under its mount point.

**Fix.** A site is a trial only if its `peer_listen` is on loopback too (`warden/src/trial.rs`). A warden refuses that address beside a card that is beyond loopback.
The clocks go by the same rule. In earlier releases such a moved site had counted on never being paused.

**Cost.** A trial that listens on all addresses meets the checks of a real site again, and now asks its peers before each answer unless it sets `never_paused`.

**Tests.** `a_site_that_is_founded_on_loopback_may_have_its_witness_in_memory_only_while_it_listens_there`, and a new case each in `a_witness_that_a_snapshot_would_restore_confirms_no_disk` and `a_machine_may_be_paused_unless_all_sites_are_on_it_or_its_administrator_denies_that`.
The earlier fix had replaced that scene in its tests, where it should have added its own.
