# Bug 862: `receipt verify --dnskey` rejected true receipts

**Who found it.** A model that tested the clients.

**How it showed.** It did so with algorithm 13, and after a rollover. `--cluster` worked.

**Cause.** It needs the cluster key, but asked for the zone's DNSKEY. So a stranger had no way from DNSSEC to a receipt.

**Fix.** It also takes the signed TXT record at `_seal`, in which such a zone publishes the cluster key, and says so when a DNSKEY fails.
The later DNSKEY alone still cannot verify a receipt: those from before a rollover hold nothing that it has signed.

**Test.** `a_receipt_is_verified_by_the_record_in_which_a_zone_of_algorithm_13_publishes_the_cluster_key`.

**Cost.** None.
