//! Which keys sign the zone, and the records that publish them.

use bytes::Bytes;
use domain::base::iana::Rtype;

use super::Draft;
use crate::leaf::{MAX_SIGNING_KEYS, Rrset};
use crate::public_key::DNSKEY_TTL_S;
use crate::seal::SEAL_LABEL;
use crate::{KeyId, Leaf, PublicKey, ZoneKey, nsec3, trie::Key};

/// Begins the record that takes the place of the seal.
pub const CLUSTER_KEY_PREFIX: &str = "cluster-key=";

impl Draft {
    /// Makes `key` the apex's only DNSKEY.
    pub fn publish_key(&mut self, key: &ZoneKey) {
        self.publish_keys(vec![key.public().dnskey_rdata()], Some(key.public()));
    }

    /// Sets the data of the apex's DNSKEY records. CDS and CDNSKEY ask the parent for the DS of the
    /// key that is `offered` (RFC 7344). Without one they are left out.
    pub fn publish_keys(&mut self, dnskeys: Vec<Vec<u8>>, offered: Option<PublicKey>) {
        let (mut apex, ttl) = (self.apex_node(), self.keys_ttl_s());
        let cds = Vec::from_iter(offered.map(|key| key.ds_rdata(&self.origin)));
        let cdnskey = Vec::from_iter(offered.map(|key| key.dnskey_rdata()));
        for (rtype, mut rdatas) in
            [(Rtype::DNSKEY, dnskeys), (Rtype::CDS, cds), (Rtype::CDNSKEY, cdnskey)]
        {
            rdatas.sort_unstable();
            rdatas.dedup();
            let rdatas = rdatas.into_iter().map(Bytes::from).collect();
            apex.rrsets.retain(|rrset| rrset.rtype != rtype);
            apex.rrsets.push(Rrset { rtype, ttl, rdatas, signature: None });
        }
        apex.rrsets.retain(|rrset| !rrset.rdatas.is_empty());
        apex.rrsets.sort_by_key(|rrset| rrset.rtype);
        self.edit(self.apex, Some(apex.to_vec()));
    }

    /// The TTL of the DNSKEY, CDS and CDNSKEY records.
    pub fn keys_ttl_s(&self) -> u32 {
        self.apex().rrset(Rtype::DNSKEY).map_or(DNSKEY_TTL_S, |rrset| rrset.ttl)
    }

    /// Changes it, if a key is published.
    pub fn set_keys_ttl(&mut self, ttl_s: u32) {
        let mut apex = self.apex_node();
        for rrset in &mut apex.rrsets {
            if [Rtype::DNSKEY, Rtype::CDS, Rtype::CDNSKEY].contains(&rrset.rtype) {
                rrset.ttl = ttl_s;
            }
        }
        self.edit(self.apex, Some(apex.to_vec()));
    }

    /// Makes `_seal IN TXT` an ordinary record that names the cluster key, or with none the seal
    /// itself. Under a key that is not published, a seal there would be bogus.
    pub fn name_cluster_key(&mut self, key: Option<&ZoneKey>) {
        let place = self.seal_key();
        let mut node = self.node(&place).expect("a zone has a leaf for its seal");
        node.rrsets = Vec::from_iter(key.map(|key| {
            let text = format!("{CLUSTER_KEY_PREFIX}{}", hex::encode(key.0));
            let rdatas = vec![[&[text.len() as u8], text.as_bytes()].concat().into()];
            Rrset { rtype: Rtype::TXT, ttl: DNSKEY_TTL_S, rdatas, signature: None }
        }));
        self.edit(place, Some(node.to_vec()));
    }

    /// Whether [`Self::name_cluster_key`] was last given a key.
    pub fn has_later_keys(&self) -> bool {
        self.value(&self.seal_key()).is_some_and(|it| Leaf::new(it).rrsets().next().is_some())
    }

    fn seal_key(&self) -> Key {
        nsec3::hash(&[SEAL_LABEL, self.origin.as_slice()].concat())
    }

    /// Has these keys sign from now on. With none, the cluster key signs.
    pub fn sign_with(&mut self, keys: Vec<KeyId>) {
        assert!(keys.len() <= MAX_SIGNING_KEYS);
        self.signing_keys = keys;
    }
}
