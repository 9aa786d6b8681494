# Bug 646: three settings kept old sites from learning of their successor

**Found by** two models, which tested the runbooks and the mirrors.

**How it showed.** After a founding, old sites denied saved names and agreed on a fallen serial, with nothing cut off.

| With | Cause | Fix |
|---|---|---|
| `hidden` | Behind a firewall, old sites can ask only the DNS port, and a hidden replica closed their calls | It answers the sites of its roster and of `predecessors.json` over TCP. `rescue erase` also stores the successor's seal, which the survivor passes on |
| A token | The sandbox let a replica call only its own cluster's peer ports | It may also call its predecessors' peer ports, and the DNS ports of both |
| The estate of a survivor that did not deal | `settle` read `predecessors.json` inside its sandbox, and took the error for an empty list | It may read the file, and any error but its absence ends the command |

**Cost.** A hidden replica parses TCP from those addresses. A token on the network must keep off those ports. No approval covers the further sites in an estate, so a hostile survivor can add an address or a port to both lists.

**What remains.** An old site still serves until it hears of its successor. The opposite rule, that it serves only on evidence that it has none, is not built. So [bug 371](bug-370-stale-leftovers.md) stays, also for an old site that calls a hidden replica from another address than its card has.

**Tests.** server: `a_hidden_server_answers_a_site_over_tcp`. warden: `a_replica_beside_a_token_may_call_the_sites_of_an_earlier_cluster`. lab: `the_estate_of_a_survivor_that_has_not_dealt_names_the_sites_of_earlier_clusters` and `a_survivor_that_has_erased_its_share_stops_lost_sites_with_the_new_cluster_out_of_reach`.
