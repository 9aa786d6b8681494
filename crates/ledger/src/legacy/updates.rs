//! The old rules for updates.

use crate::{
    Level,
    update::{Directive, Refusal, limits::MAX_GLUE},
};
use septet_zone::{names, proof, rules::Part};

/// Level 6 takes an update of any EDNS version.
pub(crate) fn ignores_edns_version(level: Level) -> bool {
    level < Level::V7
}

/// Level 6 does not count deletions.
pub(crate) fn has_no_brake(level: Level) -> bool {
    level < Level::V7
}

/// Below level 10 redirections are not counted.
pub(crate) fn overlooks_redirections(level: Level) -> bool {
    level < Level::V10
}

/// Below level 10 an update's [precedence](crate::update::Precedence) is an unknown EDNS option.
pub(crate) fn ignores_precedence(level: Level) -> bool {
    level < Level::V10
}

/// To a level that lacks `directive`, its record is an ordinary TXT record.
pub(crate) fn lacks(level: Level, directive: &Directive) -> bool {
    match directive {
        Directive::Hold(_) | Directive::Owner(_) => level < Level::V7,
        _ => level < Level::V8,
    }
}

/// Below level 8 a saved update does not raise its registrar's replay floor.
pub(crate) fn leaves_floor(level: Level) -> bool {
    level < Level::V8
}

/// Below level 8 the history has only the names that an update has changed.
pub(crate) fn notes_only_changes(level: Level) -> bool {
    level < Level::V8
}

/// Below level 10 the history does not say which parts of a name an update has spoken of.
pub(crate) fn notes_no_parts(level: Level) -> bool {
    level < Level::V10
}

/// Whether a name takes room in the quota even without records, before and after an edit. Below level 8
/// it does so only after an edit that `undelegates` it.
pub(crate) fn owners_that_count(level: Level, undelegates: bool) -> Option<[bool; 2]> {
    (level < Level::V8).then_some([false, undelegates])
}

/// Below level 8 a name without NS records can move to or from the registry.
pub(crate) fn moves_registry_names(level: Level) -> bool {
    level < Level::V8
}

/// Below level 8 a name that has an owner can be delegated above other names, which it then hides.
pub(crate) fn hides_names(level: Level) -> bool {
    level < Level::V8
}

/// Below level 8 all glue of a held name counts as rewritten, so that no update can touch a held name
/// with many hosts.
pub(crate) fn rewrites_all_held_glue(level: Level) -> bool {
    level < Level::V8
}

/// Below level 8 a delegation that was imported with more addresses cannot renumber them.
pub(crate) fn max_glue(level: Level) -> Option<usize> {
    (level < Level::V8).then_some(MAX_GLUE)
}

/// Below level 8 a delegation must fit into one proof, unless it did not before.
pub(crate) fn check_size<'a, Parts: Iterator<Item = Part<'a>> + Clone>(
    level: Level,
    before: Parts,
    after: Parts,
) -> Option<Result<(), Refusal>> {
    (level < Level::V8).then(|| {
        let fits_whole = |parts: &Parts| proof::check_size(true, parts.clone()).is_ok();
        let stays_large =
            || !fits_whole(&before) && proof::check_large_delegation(after.clone()).is_ok();
        Refusal::Unprovable.unless(fits_whole(&after) || stays_large())
    })
}

/// Below level 9 nobody can have a name that looks like an NSEC3 hash.
pub(crate) fn has_no_look_alikes(level: Level) -> bool {
    level < Level::V9
}

/// Whether the lower-case `name` is refused for that.
pub(crate) fn refuses_look_alike(level: Level, name: &[u8], origin: &[u8]) -> bool {
    has_no_look_alikes(level) && names::imitated_hash(name, origin).is_some()
}

/// Below level 9 no update takes a delegation's glue beyond [`MAX_GLUE`], or further beyond it.
pub(crate) fn has_no_providers(level: Level) -> bool {
    level < Level::V9
}

/// The largest delegation below level 9.
pub(crate) fn max_records_bytes(level: Level) -> Option<usize> {
    has_no_providers(level).then_some(120_000)
}
