# Bug 1094: in an outage, a guard at a secondary's address had no SOA

**Found by** a model that ran the promise check's scenario `still`. Each guard gave SERVFAIL for the SOA throughout the outages, 484 times.

**Cause.** Since 0.1.0, a site without leases refuses the SOA to an address that may transfer, because a secondary would drop the mark. That also hit a guard's requests for proofs and digests.

**Fix.** Such a request is not a secondary's.

**Test.** `in_an_outage_a_secondary_is_refused_the_soa_and_a_guard_at_its_address_is_not` fails without the fix.
