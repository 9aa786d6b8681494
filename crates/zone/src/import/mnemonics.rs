//! The words that may stand for numbers in DS and key records (RFC 4034 sections 2.2 and 5.3).

use domain::base::iana::Rtype;

/// Mnemonics without their hyphens, and their numbers.
type Table = &'static [(&'static str, &'static str)];

/// IANA's names, and BIND's where they differ.
const ALGORITHMS: Table = &[
    ("DELETE", "0"),
    ("RSAMD5", "1"),
    ("DH", "2"),
    ("DSA", "3"),
    ("ECC", "4"),
    ("RSASHA1", "5"),
    ("DSANSEC3SHA1", "6"),
    ("NSEC3DSA", "6"),
    ("RSASHA1NSEC3SHA1", "7"),
    ("NSEC3RSASHA1", "7"),
    ("RSASHA256", "8"),
    ("RSASHA512", "10"),
    ("ECCGOST", "12"),
    ("ECDSAP256SHA256", "13"),
    ("ECDSA256", "13"),
    ("ECDSAP384SHA384", "14"),
    ("ECDSA384", "14"),
    ("ED25519", "15"),
    ("ED448", "16"),
    ("SM2SM3", "17"),
    ("ECCGOST12", "23"),
    ("INDIRECT", "252"),
    ("PRIVATEDNS", "253"),
    ("PRIVATEOID", "254"),
];
const DIGESTS: Table =
    &[("SHA1", "1"), ("SHA256", "2"), ("GOST", "3"), ("SHA384", "4"), ("SM3", "6")];

/// Which fields of a type may be mnemonics, counted from 0.
pub(super) fn fields(rtype: Rtype) -> &'static [(usize, Table)] {
    match rtype {
        Rtype::DS | Rtype::CDS => &[(1, ALGORITHMS), (2, DIGESTS)],
        Rtype::DNSKEY | Rtype::CDNSKEY => &[(2, ALGORITHMS)],
        _ => &[],
    }
}

pub(super) fn number(table: Table, word: &[u8]) -> Option<&'static str> {
    word.first().filter(|byte| byte.is_ascii_alphabetic())?;
    let letters = || word.iter().filter(|byte| **byte != b'-').map(u8::to_ascii_uppercase);
    table.iter().find(|(mnemonic, _)| letters().eq(mnemonic.bytes())).map(|(_, number)| *number)
}
