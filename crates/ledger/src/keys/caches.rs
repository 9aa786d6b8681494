//! How long resolvers may go on using what the zone has had until now.

use crate::{MAX_CLOCK_SKEW_MS, Progress, Settings, books, legacy, update::limits::MAX_TTL_S};
use septet_zone::{DNSKEY_TTL_S, Draft, trie::Overlay};

/// The lengths of a rollover's waits.
#[derive(Clone, Copy)]
pub(crate) struct Caches {
    /// For any signed record.
    pub records_s: u64,
    /// For the DNSKEY set.
    pub dnskeys_s: u64,
}

impl Caches {
    /// Each wait allows so much for secondaries to follow.
    pub const PROPAGATION_S: u64 = 3_600;

    /// For a wait that begins now.
    pub fn of(zone: &Draft, books: &Overlay, progress: &Progress, settings: &Settings) -> Self {
        if let Some(old) = legacy::keys::caches(progress.level, settings) {
            return old;
        }
        let lifetime_s = settings.signature_lifetime_s;
        let cached_s =
            |ttl_s: u32, signed_s: u64| (u64::from(ttl_s) + Self::PROPAGATION_S).min(signed_s);
        // Signatures that were made under clocks that were ahead last longer by as much.
        let date_ms = progress.time_ms.min(progress.clock.reckoning.settled_ms());
        let ahead_ms = progress.clock.latest_signing_ms() + MAX_CLOCK_SKEW_MS - date_ms;
        let signed_s = u64::from(lifetime_s) + ahead_ms / 1000;
        // BIND and Unbound trust a DNSKEY set for its whole TTL, even if its signature ends sooner.
        let dnskeys_s = u64::from(zone.keys_ttl_s()) + Self::PROPAGATION_S.min(signed_s);
        let longest_s = books.get(&books::LONGEST_TTL).map_or(lifetime_s, books::decode);
        Self { records_s: cached_s(longest_s.max(MAX_TTL_S), signed_s).max(dnskeys_s), dnskeys_s }
    }

    /// For an import that is signed for the first time, whose held records have TTLs up to `held_s`.
    pub fn begin(zone: &mut Draft, books: &mut Overlay, settings: &Settings, held_s: u32) {
        let ttls = zone.read_in_parts(|all| all.flat_map(|it| it.rrsets()).map(|it| it.ttl).max());
        let longest_s = ttls.into_iter().flatten().fold(held_s, u32::max);
        books.put(books::LONGEST_TTL, Some(books::encode(&longest_s)));
        zone.set_keys_ttl(DNSKEY_TTL_S.min(settings.signature_lifetime_s / 4));
    }

    /// Rule: whatever brings a TTL that no update could bring notes it here.
    pub fn note_ttl(books: &mut Overlay, ttl_s: u32) {
        if books.get(&books::LONGEST_TTL).is_some_and(|it| books::decode::<u32>(it) < ttl_s) {
            books.put(books::LONGEST_TTL, Some(books::encode(&ttl_s)));
        }
    }
}
