# ZONEMD in exports

A published zone file should be sorted, and carry a digest (RFC 8976).

| Option | Verdict |
|---|---|
| A signed ZONEMD in every version | One SHA-384 over the whole zone for each version, dozens of times a second. The seal and the digest would also each have to cover the other |
| The sites sign one on request | Each must sort and hash the zone first, and also sign an apex NSEC3 record that the served zone does not have. That is a second way to the key, for a convenience |
| The client adds an unsigned one (chosen) | It shows damage, and no forgery |

`ldns-verify-zone -ZZZ` and `knotd` with `zonemd-verify` accept it. `kzonecheck` 3.2.6 cannot check a digest, and faults the NSEC3 bitmap unless DNSSEC is off.
`knotc zone-check` passes a damaged file even with `zonemd-verify`. No change in the client can make the plain commands pass: ldns wants the record's RRSIG, and Knot wants its type in the apex's NSEC3 record, which is signed.

A test hung in ldns 1.8.3, which verifies the same zone at once without its ZONEMD. In that zone the name with the lowest NSEC3 hash was glue, which has no NSEC3 record. That is the likely cause, and no export can avoid it.
