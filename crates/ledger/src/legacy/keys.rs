//! The old rules for the zone's keys.

use crate::{
    Level, Settings,
    keys::{Caches, KeyObjection, Stage, ZoneKeys},
    update::limits::MAX_TTL_S,
};
use septet_zone::DNSKEY_TTL_S;
use std::sync::Arc;

/// How level 8 stores [`Stage::Recalled`].
const RECALLED: Stage = Stage::Published { until_ms: u64::MAX };

/// Whether `stage` is level 8's form of [`Stage::Recalled`].
pub(crate) fn is_recalled(stage: Stage) -> bool {
    stage == RECALLED
}

/// Gives a recalled key its own stage.
pub(super) fn convert(keys: &mut Arc<ZoneKeys>) {
    if let Some(at) = keys.signing.iter().position(|key| is_recalled(key.stage)) {
        Arc::make_mut(keys).signing[at].stage = Stage::Recalled;
    }
}

/// As [`ZoneKeys::retire`], at any level. Below level 8 a key that the CDS names is retired at once.
pub(crate) fn retire(
    level: Level,
    keys: &mut ZoneKeys,
    tag: u16,
    ds_ttl_s: u32,
    now_ms: u64,
) -> Result<(), KeyObjection> {
    keys.retire(tag, ds_ttl_s, now_ms)?;
    for key in keys.signing.iter_mut().filter(|key| key.stage == Stage::Recalled) {
        if level < Level::V8 {
            key.stage = Stage::Retiring { until_ms: now_ms + 1000 * u64::from(ds_ttl_s) };
        } else if level < Level::V9 {
            key.stage = RECALLED;
        }
    }
    Ok(())
}

/// As [`ZoneKeys::set_foreign`], at any level. Below level 8 a key may be one that BIND cannot load, or
/// have the tag of the cluster's own.
pub(crate) fn set_foreign(
    level: Level,
    keys: &mut ZoneKeys,
    texts: &[String],
    other_algorithm: bool,
) -> Result<(), KeyObjection> {
    if level >= Level::V8 {
        return keys.set_foreign(texts, other_algorithm);
    }
    let foreign = texts.iter().map(|it| ZoneKeys::zone_key_rdata(it)).collect::<Result<_, _>>()?;
    keys.foreign = keys.fit_foreign(foreign, other_algorithm)?;
    Ok(())
}

/// Below level 8 a rollover's waits go by fixed TTLs, and are no longer than a signature lasts.
pub(crate) fn caches(level: Level, settings: &Settings) -> Option<Caches> {
    let [records_s, dnskeys_s] = [MAX_TTL_S, DNSKEY_TTL_S].map(|ttl_s| {
        (u64::from(ttl_s) + Caches::PROPAGATION_S).min(settings.signature_lifetime_s.into())
    });
    (level < Level::V8).then_some(Caches { records_s, dnskeys_s })
}

/// Below level 8 the steady time alone ends those waits.
pub(crate) fn has_no_stopwatch(level: Level) -> bool {
    level < Level::V8
}
