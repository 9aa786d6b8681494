//! What the delegations that an update changes must look like afterwards.
//!
//! Only what is new is held to the limits. So an imported delegation that breaks one can still be
//! changed, shrunk or deleted.

use super::{
    Refusal,
    directive::Authority,
    edit::Edit,
    limits::{MAX_DS, MAX_GLUE, MAX_NAMES, MAX_NS, MAX_TTL_S},
    records::{Record, Records},
    view::View,
};
use crate::{Level, legacy, look_alikes, registry::Role};
use domain::base::iana::Rtype;
use septet_zone::{
    Owner,
    answer::is_within,
    key::ds_digest_bytes,
    loadable,
    marks::Holder,
    names::{self, below},
    rules::{self, Part},
};
use std::collections::BTreeSet;

pub(super) fn check(edits: &[Edit], sender: Authority, zone: &View) -> Result<(), Refusal> {
    let origin = zone.origin();
    let mut names = BTreeSet::new();
    for edit in edits {
        names.extend(below(edit.cut, origin));
        Refusal::TooManyNames.unless(names.len() <= MAX_NAMES)?;

        // This holds for an imported delegation too, whatever the owners file says.
        Refusal::CoversNameServer.unless(!rules::covers_name_server(zone.draft, edit.cut))?;

        check_shape(edit)?;
        let moves_without_ns = edit.owner != edit.owner_before
            && !edit.has_ns()[1]
            && !legacy::updates::moves_registry_names(sender.level);
        if edit.undelegates || moves_without_ns {
            // No update could change such a name of the registry's again.
            Refusal::RegistryName
                .unless(![edit.owner_before, edit.owner].contains(&Owner::REGISTRY))?;
        }
        if edit.undelegates && edit.is_new {
            check_name(edit.cut, origin, sender.level)?;
        }
        check_marks(edit, sender.holder())?;
        check_counts(edit, sender)?;
        check_size(edit, sender.level)?;
        let had_owner = edit.is_undelegated || edit.marks.holds.any();
        if had_owner
            && (edit.has_ns()[1] || edit.undelegates)
            && !legacy::updates::hides_names(sender.level)
        {
            Refusal::AboveOtherNames.unless(zone.is_delegable(edit.cut))?;
        }
        for record in edit.after.iter() {
            check_record(record, &edit.before, origin, sender.level)?;
        }
        check_look_alike(edit, sender, zone)?;
    }
    Ok(())
}

/// A registrar could take the hash of a name that is yet to come, and poison caches before its hold.
fn check_look_alike(edit: &Edit, sender: Authority, zone: &View) -> Result<(), Refusal> {
    let is_created = edit.is_new && (edit.undelegates || !edit.after.is_empty());
    if (is_created || edit.net_deletions() < 0)
        && names::imitated_hash(edit.cut, zone.origin()).is_some()
        && !legacy::updates::has_no_look_alikes(sender.level)
    {
        let may_have_it = !is_created || sender.role == Role::Backend;
        return Refusal::NameLikeHash
            .unless(may_have_it && !look_alikes::collides(zone.draft, edit.cut));
    }
    Ok(())
}

fn check_shape(edit: &Edit) -> Result<(), Refusal> {
    let Edit { cut, before, after, is_undelegated, .. } = edit;
    let mut below_cut = after.iter().filter(|record| record.name != *cut);
    Refusal::Nested.unless(below_cut.all(|it| rules::fits_delegation(it.rtype, false)))?;
    if edit.undelegates {
        Refusal::NoSuchDelegation.unless(!edit.holds.any())?;
        return Refusal::ForbiddenType
            .unless(after.iter().all(|it| rules::fits_delegation(it.rtype, false)));
    }
    // Orphan glue is signed, so otherwise it may change and shrink, and gains no hosts.
    let is_orphan_glue = |it: &Record| {
        *is_undelegated && matches!(it.rtype, Rtype::A | Rtype::AAAA) && before.has_name(it.name)
    };
    Refusal::WithoutNs
        .unless(after.iter().all(is_orphan_glue) || !after.rrset(cut, Rtype::NS).is_empty())
}

/// `rank` is that of the sender's holds.
fn check_marks(edit: &Edit, rank: Holder) -> Result<(), Refusal> {
    // Rule: whoever cannot release a name cannot delete it, since it could then create it anew. Nor can
    // it add a host, which it could bring into the DNS by using it for another delegation.
    if edit.marks.holds.outrank(rank) {
        let is_host = |records: &Records, name| {
            [Rtype::A, Rtype::AAAA].iter().any(|rtype| !records.rrset(name, *rtype).is_empty())
        };
        let mut hosts = edit.after.iter().filter(|it| is_host(&edit.after, it.name));
        Refusal::HeldByOthers
            .unless(!edit.deletes() && hosts.all(|it| is_host(&edit.before, it.name)))?;
    }
    // Rule: a name of the registry's never becomes free by losing its records.
    Refusal::RegistryName.unless(!(edit.deletes() && edit.owner_before == Owner::REGISTRY))?;
    if edit.is_undelegated && !edit.deletes() {
        let [_, has_ns] = edit.has_ns();
        Refusal::Reserved.unless(!(has_ns && edit.marks.is_reserved))?;
        Refusal::NoSuchDelegation.unless(has_ns || !edit.holds.any())?;
    }
    Ok(())
}

fn check_counts(edit: &Edit, Authority { level, role, .. }: Authority) -> Result<(), Refusal> {
    let fits = |rtypes: &[Rtype], limit: usize| {
        let records = || edit.after.iter().filter(|record| rtypes.contains(&record.rtype));
        records().count() <= limit || records().all(|record| edit.before.contains(record))
    };
    let addresses = [Rtype::A, Rtype::AAAA];
    // Only its size limits a provider's delegation. Large ones slow down their neighbours' updates and
    // their users' referrals, so no registrar can make one by itself.
    let is_provider = (edit.is_of_provider() || role == Role::Backend)
        && edit.has_ns()[1]
        && !legacy::updates::has_no_providers(level);
    let max_glue = if is_provider { usize::MAX } else { MAX_GLUE.max(edit.glue_before()) };
    let max_glue = legacy::updates::max_glue(level).unwrap_or(max_glue);
    Refusal::TooManyNs.unless(fits(&[Rtype::NS], MAX_NS))?;
    Refusal::TooManyDs.unless(fits(&[Rtype::DS], MAX_DS))?;
    Refusal::TooMuchGlue.unless(fits(&addresses, max_glue))
}

/// Only a delegation with records beyond the counts can fail this.
fn check_size(edit: &Edit, level: Level) -> Result<(), Refusal> {
    if let Some(old) = legacy::updates::check_size(level, parts(&edit.before), parts(&edit.after)) {
        return old;
    }
    let grows = |it: &[Record]| it.len() > edit.before.rrset(it[0].name, it[0].rtype).len();
    let is_loadable = |it: &[Record]| it.len() <= loadable::MAX_RRSET_RECORDS || !grows(it);
    Refusal::TooMuchGlue.unless(edit.after.rrsets().all(is_loadable))?;
    let limits = legacy::work::size_limits(level).unwrap_or_default();
    rules::check_change(true, parts(&edit.before), parts(&edit.after), limits)
        .or(Err(Refusal::Unprovable))
}

fn parts<'a>(records: &Records<'a>) -> impl Iterator<Item = Part<'a>> + Clone {
    records.iter().map(|record| (record.name, record.rtype, record.rdata))
}

fn check_record(
    record: &Record,
    before: &Records,
    origin: &[u8],
    level: Level,
) -> Result<(), Refusal> {
    let Record { name, rtype, ttl, rdata } = *record;
    let same_ttl = || before.rrset(name, rtype).first().is_some_and(|old| old.ttl == ttl);
    Refusal::TtlTooLong.unless(ttl <= MAX_TTL_S || same_ttl())?;
    if before.contains(record) {
        return Ok(());
    }
    check_name(name, origin, level)?;
    match rtype {
        Rtype::NS => Refusal::NotHostName.unless(is_host_name(rdata, origin)),
        Rtype::DS => Refusal::BadDs.unless(is_sound_ds(rdata)),
        _ => Ok(()),
    }
}

/// Whether an update may add `record` to the zone `origin`, as far as its name and its data go.
pub fn is_allowed(record: &septet_zone::Record, origin: &septet_zone::Name) -> bool {
    let (name, rdata) = (record.name.as_slice(), &record.rdata[..]);
    let record = Record { name, rtype: record.rtype, ttl: 0, rdata };
    check_record(&record, &Records::default(), origin.as_slice(), Level::NEWEST).is_ok()
}

fn check_name(name: &[u8], origin: &[u8], level: Level) -> Result<(), Refusal> {
    Refusal::NotHostName.unless(is_host_name(name, origin))?;
    Refusal::NameLikeHash.unless(!legacy::updates::refuses_look_alike(level, name, origin))?;
    Ok(names::check(&name[..name.len() - origin.len()], origin.len())?)
}

/// RFC 1123 section 2.1. The origin's own labels are not the registrar's choice, and may be any.
fn is_host_name(name: &[u8], origin: &[u8]) -> bool {
    const ROOT: &[u8] = &[0];
    let exempt = if is_within(name, origin) { origin } else { ROOT };
    let is_ldh = |label: &[u8]| {
        label.iter().all(|byte| byte.is_ascii_alphanumeric() || *byte == b'-')
            && !label.starts_with(b"-")
            && !label.ends_with(b"-")
    };
    name != ROOT && below(name, exempt).all(|name| is_ldh(&name[1..=usize::from(name[0])]))
}

/// RFC 4034 section 5.1. Algorithm 0 is a child's request for deletion (RFC 8078), never a DS.
fn is_sound_ds(rdata: &[u8]) -> bool {
    let [_, _, algorithm, digest_type, digest @ ..] = rdata else { return false };
    *algorithm != 0 && ds_digest_bytes(*digest_type) == Some(digest.len())
}
