//! The encoding of a leaf, which the root hash and every stored zone depend on.

use domain::base::Rtype;
use septet_zone::leaf::{Rrset, Signatures};
use septet_zone::{Node, Owner, Record, Validity, nsec3};

use crate::zones::name;

fn rrset(rtype: Rtype, rdata: &[u8], signature: Option<Signatures>) -> Rrset {
    Rrset { rtype, ttl: 60, rdatas: vec![rdata.to_vec().into()], signature }
}

#[test]
fn the_encoding_is_pinned() {
    let validity = Validity { inception: 1, expiration: 2 };
    let signature = Some(Signatures::by_cluster_key(validity, &[0x55; 64]));
    let rdata = vec![192, 0, 2, 1].into();
    let node = Node {
        owner: Owner(3),
        rrsets: vec![rrset(Rtype::NS, b"\x01a\0", None), rrset(Rtype::DS, &[9], signature)],
        glue: vec![Record { name: name("a."), rtype: Rtype::A, ttl: 61, rdata }],
        next: [0x11; 20],
        ..Node::new(name("a."))
    };
    let expected = [
        "01 00000003 00000000 03016100",
        &format!("001c {} 0006200000000012 00", "11".repeat(20)),
        "0002 0002 0000003c 00 00000005 0003016100",
        &format!("002b 0000003c 01 00000001 00000002 {} 00000003 000109", "55".repeat(64)),
        "03016100 0001 0000003d 0004c0000201",
    ];
    assert_eq!(hex::encode(node.encode()), expected.concat().replace(' ', ""));
    assert_eq!(Node::decode(&node.encode()), node);
}

#[test]
fn a_bitmap_has_a_window_for_each_range_of_types() {
    let rrsets = [1, 257, 65280].map(|rtype| rrset(Rtype::from_int(rtype), &[], None)).to_vec();
    let rdata = &Node { rrsets, ..Node::new(name("a.")) }.nsec3(60).rdatas[0];
    assert_eq!(hex::encode(&rdata[26..]), "0006400000000002010140ff0180");
}

#[test]
fn the_hash_is_that_of_other_servers() {
    // As printed by `knsec3hash - 1 0 example.`
    let label = nsec3::label(&nsec3::hash(name("example.").as_slice()));
    assert_eq!(&label, b"\x203msev9usmd4br9s97v51r2tdvmr9iqo1");
}
