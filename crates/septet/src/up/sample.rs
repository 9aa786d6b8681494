//! A small zone with one of each kind of delegation, for `septet up` without `--zone`.

use septet_zone::Name;

/// Its addresses and outside names are reserved for documentation (RFC 5737, 3849 and 2606).
const RECORDS: &str = r#"
$TTL 3600
@          SOA   ns1.nic hostmaster.nic 1 1800 900 604800 900
@          NS    ns1.nic
@          NS    ns2.nic
ns1.nic    A     192.0.2.1
ns1.nic    AAAA  2001:db8::1
ns2.nic    A     192.0.2.2
nic        TXT   "Septet's sample zone"

; Signed, with glue.
alder      NS    ns1.alder
alder      NS    ns2.example.net.
alder      DS    12345 15 2 9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08
ns1.alder  A     198.51.100.1
ns1.alder  AAAA  2001:db8:a::1

; Not signed.
birch      NS    ns1.example.net.
birch      NS    ns2.example.net.

; Below an empty non-terminal.
cedar.co   NS    ns1.example.org.
cedar.co   DS    54321 13 2 60303ae22b998861bce3b28f33eec1be758a213c86c93c076dbe9f558c11c752
"#;

/// The zone file, under any origin.
pub(super) fn zone(origin: &Name) -> String {
    format!("$ORIGIN {}{RECORDS}", origin.fmt_with_dot())
}
