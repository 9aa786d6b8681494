//! Zone files.

use septet_zone::{Owner, import};

use crate::{audit, origin};

/// Every notation that an import must understand.
pub const VARIED: &str = include_str!("../../zone/tests/main/varied.zone");

const APEX: &str = "$TTL 60\n@ SOA a.nic hostmaster 1 1800 900 604800 900\n@ NS a.nic.example.\n";

/// An error names a line of the file. What is imported can be signed, exported and imported again.
pub fn file(input: &[u8]) -> bool {
    let imported = import(&origin(), "input", input, |_| Owner(1));
    match &imported {
        Ok(zone) => audit::zone(&audit::sign(&zone.trie, &audit::KEY), &audit::KEY),
        Err(error) => {
            let lines = input.split(|byte| *byte == b'\n').count() as u64;
            assert!((1..=lines).contains(&error.line), "{error}");
        }
    }
    imported.is_ok()
}

pub fn file_seeds() -> Vec<Vec<u8>> {
    let more = [
        "a SVCB 1 b mandatory=alpn alpn=h2 no-default-alpn ipv6hint=::1 ech=AA== key9=x",
        "a NSEC3 1 0 0 - 00000000000000000000000000000000 A\na NSEC b A\na DNSKEY 256 3 15 AA==",
        "a RRSIG A 15 2 60 20300101000000 1 1 quill. AA==\n@ ZONEMD 1 1 1 00112233445566778899aabb",
        "a OPENPGPKEY AA==\na RP b c\na MINFO b c\na IPSECKEY 1 3 2 b AA==\na CDS 0 0 0 00",
        "a CNAME b\na DNAME b\n* A 192.0.2.1\n$INCLUDE x\n$GENERATE 1-2 a A 1",
    ];
    let lines = VARIED.lines().chain(more.into_iter().flat_map(str::lines));
    lines.map(|line| format!("{APEX}{line}\n").into_bytes()).chain([VARIED.into()]).collect()
}
