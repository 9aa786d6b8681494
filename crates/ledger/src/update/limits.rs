//! What one update and one delegation may hold. All replicas must agree on these numbers, so a
//! change to one is a change of protocol.

/// The longest update, signature included.
pub const MAX_MESSAGE_BYTES: usize = 16 * 1024;

/// Prerequisites and changes in one update, together. Bounds its lookups in the zone.
pub const MAX_RECORDS: usize = 1024;

/// Labels and compression pointers in the names of those records, with compression undone. Two
/// bytes can repeat a name of 127 labels, or start a chain of thousands of pointers.
pub const MAX_LABELS: usize = 16 * 1024;

/// The delegations that one update changes, plus the names between them and the apex. Each such
/// name has an NSEC3 record, so this bounds the signatures that one update can cost.
pub const MAX_NAMES: usize = 256;

/// NS records in one delegation.
pub const MAX_NS: usize = 13;

/// DS records in one delegation.
pub const MAX_DS: usize = 16;

/// A and AAAA records in one delegation: two of each for every name server. One that has more, from
/// an import or a back end, is a *provider*, and may grow.
pub const MAX_GLUE: usize = 4 * MAX_NS;

/// The longest TTL: a week, where resolvers cap it anyway (RFC 8767 section 4). The shortest is 0.
pub const MAX_TTL_S: u32 = 7 * 86_400;

/// An update may read and rewrite so many bytes of each delegation, counted without compression,
/// at no further cost. Whatever lies beyond comes out of a token bucket of its registrar's.
pub const ORDINARY_DELEGATION_BYTES: usize = 1024;

/// What each name of a held delegation's glue takes from that bucket, when it enters the zone, changes
/// there or leaves it. Such a name may need a leaf and three signatures.
pub const HELD_GLUE_BYTES: usize = 512;

/// What it takes if it stays in the zone as it is, while its delegation changes.
pub const UNCHANGED_HELD_GLUE_BYTES: usize = 16;

/// The size of that bucket, and the most for one update: 15 of the largest delegations.
pub const REWRITE_BURST_BYTES: u64 = 256 * 1024;

/// An update may take more than that: what one provider's delegation has beyond this.
pub const ORDINARY_PROVIDER_BYTES: usize = 120_000;

/// It may also take so much for held glue, if that is a provider's or comes with a deletion: two names for
/// each of the most hosts. So a provider can be held and released, and any one delegation deleted.
pub const GLUE_OVERDRAFT_BYTES: usize = 2 * septet_zone::undelegated::MAX_HOSTS * HELD_GLUE_BYTES;

/// A name that comes or goes has the leaf before it in the NSEC3 chain copied. If that is another owner's,
/// the bucket pays for one byte in so many. It is only copied, and the sender may not have chosen it.
pub const NEIGHBOUR_BYTES_PER_BYTE: u64 = 8;

/// The most for one update. That is more than [`MAX_NAMES`] of the largest delegations that are no providers,
/// so no registrar can get another's update refused.
pub const MAX_NEIGHBOUR_BYTES: u64 = 5 << 20;

/// The rate at which that bucket fills.
pub const REWRITE_BYTES_PER_MS: u64 = 1024;
