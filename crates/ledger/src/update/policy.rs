//! What the delegations that an update changes must look like afterwards.
//!
//! Only what is new is held to the limits. So an imported delegation that breaks one can still be
//! shrunk, deleted, or changed in its other RRsets.

use super::{
    Refusal,
    changes::Edit,
    limits::{MAX_DS, MAX_GLUE, MAX_NAMES, MAX_NS, MAX_TTL_S},
    records::{Records, Rrset},
    view::{View, path},
};
use bytes::Bytes;
use domain::base::iana::Rtype;
use septet_zone::{Name, key::ds_digest_bytes, names};
use std::collections::BTreeSet;

pub(super) fn check(edits: &[Edit], zone: &mut View) -> Result<(), Refusal> {
    let origin = zone.origin();
    let name_servers = name_servers(zone);
    let mut names = BTreeSet::new();
    for edit in edits {
        names.extend(path(&edit.cut, origin).map(Name::into_octets));
        Refusal::TooManyNames.unless(names.len() <= MAX_NAMES)?;

        // Whoever controls the address of one of the zone's name servers draws the zone's
        // queries. This holds for an imported delegation too, whatever the owners file says.
        let covers_one = name_servers.iter().any(|server| server.ends_with(&edit.cut));
        Refusal::CoversNameServer.unless(!covers_one)?;

        check_shape(edit)?;
        check_counts(edit)?;
        for rrset in edit.after.rrsets() {
            check_rrset(rrset, &edit.before, origin)?;
        }
    }
    Ok(())
}

fn name_servers(zone: &mut View) -> Vec<Name> {
    let apex = zone.find(zone.origin()).records;
    let targets = apex.rrset(zone.origin(), Rtype::NS).into_iter().flat_map(|ns| &ns.rdatas);
    targets.filter_map(|target| Name::from_octets(target.clone()).ok()).collect()
}

fn check_shape(Edit { cut, after, .. }: &Edit) -> Result<(), Refusal> {
    let mut below_cut = after.rrsets().filter(|rrset| rrset.name != *cut);
    Refusal::Nested.unless(below_cut.all(|rrset| matches!(rrset.rtype, Rtype::A | Rtype::AAAA)))?;
    Refusal::WithoutNs.unless(after.is_empty() || after.rrset(cut, Rtype::NS).is_some())
}

fn check_counts(edit: &Edit) -> Result<(), Refusal> {
    let fits = |rtypes: &[Rtype], limit: usize| {
        let rrsets = || edit.after.rrsets().filter(|rrset| rtypes.contains(&rrset.rtype));
        rrsets().map(|rrset| rrset.rdatas.len()).sum::<usize>() <= limit
            || rrsets().all(|rrset| new_rdatas(rrset, &edit.before).next().is_none())
    };
    Refusal::TooManyNs.unless(fits(&[Rtype::NS], MAX_NS))?;
    Refusal::TooManyDs.unless(fits(&[Rtype::DS], MAX_DS))?;
    Refusal::TooMuchGlue.unless(fits(&[Rtype::A, Rtype::AAAA], MAX_GLUE))
}

fn check_rrset(rrset: &Rrset, before: &Records, origin: &Name) -> Result<(), Refusal> {
    let same_ttl = before.rrset(&rrset.name, rrset.rtype).is_some_and(|old| old.ttl == rrset.ttl);
    Refusal::TtlTooLong.unless(same_ttl || rrset.ttl <= MAX_TTL_S)?;
    for rdata in new_rdatas(rrset, before) {
        Refusal::NotHostName.unless(is_host_name(&rrset.name, origin))?;
        names::check(&rrset.name.as_slice()[..rrset.name.len() - origin.len()], origin.len())?;
        match rrset.rtype {
            Rtype::NS => {
                let target = Name::from_octets(rdata.clone()).map_err(|_| Refusal::Malformed)?;
                Refusal::NotHostName.unless(is_host_name(&target, origin))?;
            }
            Rtype::DS => Refusal::BadDs.unless(is_sound_ds(rdata))?,
            _ => {}
        }
    }
    Ok(())
}

fn new_rdatas<'a>(rrset: &'a Rrset, before: &'a Records) -> impl Iterator<Item = &'a Bytes> {
    let old = before.rrset(&rrset.name, rrset.rtype);
    rrset.rdatas.iter().filter(move |rdata| old.is_none_or(|old| !old.rdatas.contains(*rdata)))
}

/// RFC 1123 section 2.1. The origin's own labels are not the registrar's choice, and may be any.
fn is_host_name(name: &Name, origin: &Name) -> bool {
    let exempt = if name.ends_with(origin) { origin.label_count() } else { 1 };
    let is_ldh = |label: &[u8]| {
        label.iter().all(|byte| byte.is_ascii_alphanumeric() || *byte == b'-')
            && !label.starts_with(b"-")
            && !label.ends_with(b"-")
    };
    let mut labels = name.iter().take(name.label_count() - exempt);
    !name.is_root() && labels.all(|label| is_ldh(label.as_slice()))
}

/// RFC 4034 section 5.1. Algorithm 0 is a child's request for deletion (RFC 8078), never a DS.
fn is_sound_ds(rdata: &[u8]) -> bool {
    let [_, _, algorithm, digest_type, digest @ ..] = rdata else { return false };
    *algorithm != 0 && ds_digest_bytes(*digest_type) == Some(digest.len())
}
