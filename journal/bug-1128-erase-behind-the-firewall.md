# Bug 1128: old shares could not be erased behind the manual's firewall

**Found by** a model that followed the runbooks on deployed sites.

**How it showed.** `rescue erase` said that none of the new sites showed a sealed zone.

**Cause.** It asks their HTTP ports, which the manual opens only to the operators.

**Fix.** The runbook opens them to the survivors, and the refusal names them. A seal from the DNS port was rejected as proof: it does not say of which cluster it is, and erasing cannot be undone.

**Test.** `two_of_four_deployed_sites_renew_the_signatures_and_found_the_cluster_again`, which follows both runbooks with the firewall, witnesses, a token, a hidden replica and a zone in segments.
