# Bug 471: mirrors refused while their site still answered

**Cause.** A mirror believed only an identity that a sealed roster names. Three kinds of process answer without one: a stand-in, a candidate whose ticket cannot get onto the log in an
outage, and a site that has withdrawn. With its replica hidden, such a site was dark just when few others were left.

| Option | Why not |
|---|---|
| Believe marked answers from anyone at the replica's address | Anyone on the path could feign an outage, and replay old data |
| A secret in `site.toml` and `mirror.toml` | Every incarnation reads it, so one theft lasts for good. It is also one more step to set up |
| Show the ticket | Only the candidate has one |
| A warrant by the site key that names the identity in force | The first design. A hostile replica knows its successor's identity, and could get a warrant for the next period |
| **A warrant by the site key that names the last incarnation for which it holds** | Chosen. The warden fills in the number that it gave the process |

A warden whose folders are away does not know that number, and takes it from a sealed roster. It starts no successor meanwhile.
A withdrawn site has no warden, and must not load the site key into a process that faces strangers. So `rescue withdraw` leaves it a key and a warrant.

A process asks only once it has been told to answer and finds itself unnamed. So ordinary recoveries make no further use of a token.
A review, by a model, found that one process could displace the other's warrant by asking for many. A mirror now keeps one for each port.

**Left.** Without the site key there is no warrant: when the token is gone, or the volume that has the key.
