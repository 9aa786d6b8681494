# What proves the parent's DS

**The problem.** `retire-key --parent-ds` looked for DS lines in any text. Outputs of real servers showed that it took a resolver's shorter TTL, a wrong SHA-384 digest, a missing TTL as 0, and two replies without headers as one.
A server whose name did not resolve left no trace in the file. Each could make the zone bogus.

**The rule.** The file is read as whole replies (`septet/src/operator/replies.rs`). Each line is a comment, or a record that its reply's header counts. Each reply must be authoritative, and only a digest that was computed here counts.
A list of bad forms was the alternative, and the old code was one.

- A right digest is not enough. A validator may use only the strongest digest type in the set (RFC 4509, section 3), so the key must have that one, and none of its digests may be wrong.
- A missing reply shows only beside the parent's NS records. The runbook now puts those into the file, with the tools' error messages. They are not demanded, so that files from the earlier loop still work: the command then prints its count with a caution.
- Servers are counted, and not matched by name, since `kdig` and `drill` print only addresses.
- Asking the parent from the command itself was left out. It would need a resolver, and a route that an operator's machine may lack.

No other command reads a DS. `rescue propose-founding --parent-has-ds` takes a key's tag as the operators' word.

**An attack by someone else** mixed a sound reply with those of a stale parent, an empty one, a resolver and a closed port, in 19 forms of output, and cut replies at every line. One file was taken wrongly: `kdig +noheader` from a server with no DS,
behind a sound reply, since only a record showed that a header was missing. Now each title of a section, and each line of flags or of the server, must come once below a header.
A resolver's records that a person has pasted under a parent's header cannot be told from the parent's.

**Tests.** `a_key_is_retired_only_if_every_server_of_the_parent_proves_the_other_ds` has 41 files in the form of each of the three tools. Their real outputs, from BIND as the parent and as a resolver, were tried with 14 sets of options.
