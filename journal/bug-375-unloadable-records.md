# Bug 375: records were signed that secondaries could not load

**Fixed.** One SSHFP record with a short digest made BIND miss every later update.

**Cause.** The import and `set-records` took whatever `domain` could parse, and any bytes for the types that it does not know. Other servers apply each type's rules, in transfers too.

**Options.** To allow only a few common types would be shortest, but would refuse zones that import today. `domain` knows about a third of the types that BIND does, and checks little.
So `loadable` has the wire form of every type that BIND 9.18.49, Knot 3.2.6 or NSD 4.6.1 knows. It judges bytes, so both notations get one verdict.
`import::record` still reads an order as level 6 executes it. The commands use `typed_record`, which adds the check.
Registrars can write only NS, DS, A and AAAA, under rules that were strict enough already.

**How it was checked.**

- `other_servers_load_all_damaged_data_that_is_taken` damages a sample of each type in both notations. Of 113,000 records 32,000 are taken, and the three checkers read their export.
- Once, a cluster served those 32,000 to the three servers by AXFR, and then an update by IXFR.
- Once, 803,000 random records were tried, most of them NAPTR expressions and `dohpath` templates. The checkers loaded all 141,576 different ones that were taken.

**Wrong guesses.**

- The checkers do not stand for their servers. `kzonecheck` reads an empty NULL record, and Knot refuses the transfer that has it.
- Sound records are not enough. By default `named` refuses over 100 records in an RRset, or 100 RRsets at a name, where each type's signatures count as one.
- BIND refuses the expression `[c-e[:digit:]-]`, which POSIX allows.

**What is left.** A later release of a server may learn a type that is opaque today.

**Cost.** Some data that these servers load is refused: a KEY with no key, a LOC of another version, an APL of another family, collating elements in a NAPTR expression, and parameters on an SVCB alias.

## Attempts to break the fix

They were made by someone who did not write it.

| Attempt | Result |
|---|---|
| Knot loaded the 32,000 records and could not write its zone file. They were bisected by type, with `knotc zone-flush`. | **An IPSECKEY with algorithm 0 and a key.** It is now refused. Knot wrote every other type, and read its own files again. |
| An export in which someone drops the final dot of an apex NS, or appends a bad SSHFP | **Both were signed**, by the exception that lets every backup be restored. So was any file with a `_seal` record. To look for signs of an edit was not enough, since an export by `9c93cd50` has no checksum. The exception now also verifies the seal, and every RRset outside the delegations. |
| SVCB with `key99`, and with `key7`, which is how BIND and Knot write `dohpath` | **Both were refused.** `domain` leaves the digit 9 out of its keys. The import and `propose` now read the parameters themselves, and execution reads as before. |
| By reading: a registrar deletes the delegation that holds the address of an apex NS | Refused already, as `CoversNameServer`. |
| Orders at level 7: a bad SSHFP, 101 addresses, an apex NS with no address, also with `--unchecked`, and deleting that address | All were refused. |
| At level 6, a proposal of an apex NS with no address | **It passed.** A preview now also tries the rules of level 7. Without a preview, level 6 still takes it. |
| At level 6, a proposal file with a bad SSHFP, as `9c93cd50` writes it | **`approve` said that the log would refuse it, and approved it.** Level 6 signs it. `approve` and `submit` now refuse. |
