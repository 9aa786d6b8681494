# Bug H23: after a rescue, lost sites of another release denied saved names

**Fixed.** A model that wrote none of the code found it on real processes.

**How it showed.** Three sites of 0.2.0 were cut off, and the survivors, which ran a later release, founded the cluster again. The three still gave marked, validly signed denials of names that the new cluster had saved, 40 s after the cut had healed. Sites of 0.3.0 did the same.

**Cause.** A transfer port took a request for seals from another cluster, but not from another release of its own cluster. So the survivor could not show its successor's seal.

**Fix.** The seal now passes in both directions, and nothing else does.

- A site that knows of a successor answers that request from any release.
- If a site hangs up on the request, the caller repeats it under the greeting of no cluster, which 0.2.0 and 0.3.0 accept. It shows the successor's seal if it has one, and takes only such a seal from the reply. So a lost site of this release also learns from an older survivor. That direction was not run.

Answering every release at all times was the first plan. But a site asks a DNS port for its seal only where no transfer port answers, and older sites would have lost that evidence.

**Cost.** In an outage, one more connection for each that a loading site or another release closes. The layout of this one exchange is now fixed for good.

**Tests.** `a_site_of_another_release_may_ask_for_seals_once_there_is_a_successor` and `a_caller_of_another_release_passes_a_successors_seal_on`. In the finder's script, lost sites of `304cc859` (among four and among seven) and of `82180db4` now refuse all queries.
