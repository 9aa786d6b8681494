//! Why an update does not take effect, and how that is told to its sender.

use super::limits::*;
use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::iana::{ExtendedErrorCode, Rcode};
use septet_zone::names::UnsafeName;

/// Why an update was refused. The numbers are part of the replicated state: never reuse one.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error, BorshSerialize, BorshDeserialize,
)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
#[allow(missing_docs, reason = "each variant's message says what it means")]
pub enum Refusal {
    // The message.
    #[error("the message is not a well-formed RFC 2136 update")]
    Malformed = 1,
    #[error(
        "an update has at most {MAX_MESSAGE_BYTES} bytes, {MAX_RECORDS} records and {MAX_LABELS} \
         labels: split it"
    )]
    TooLarge = 2,
    #[error("the zone section names a zone or class that is not served here")]
    WrongZone = 3,
    #[error("a record's name is outside the zone")]
    OutsideZone = 4,
    #[error("only EDNS version 0 is supported")]
    EdnsVersion = 5,

    // Its signature.
    #[error("the update is not signed: sign it with SIG(0), as nsupdate -k does")]
    Unsigned = 10,
    #[error("TSIG is not accepted: sign with the registrar's SIG(0) key")]
    Tsig = 11,
    #[error("the SIG(0) must use Ed25519 (algorithm 15)")]
    WrongAlgorithm = 12,
    #[error("no registrar has a key with the signer's name")]
    UnknownKey = 13,
    #[error("the SIG(0) does not verify with the registrar's key")]
    BadSignature = 14,
    // 15 and 16 were for a SIG(0) outside its time, of which the log can never be sure.
    #[error(
        "the SIG(0) dates from before the registrar's key came into force: sign it again later"
    )]
    BeforeKey = 17,

    // Its prerequisites.
    #[error("a prerequisite failed: the name is not in use")]
    NameNotInUse = 20,
    #[error("a prerequisite failed: the name is in use")]
    NameInUse = 21,
    #[error("a prerequisite failed: the RRset does not exist")]
    RrsetMissing = 22,
    #[error("a prerequisite failed: the RRset exists")]
    RrsetExists = 23,
    #[error("a prerequisite failed: the RRset does not hold exactly those records")]
    RrsetDiffers = 24,
    #[error("a prerequisite failed: an earlier update has just changed the zone, and its serial")]
    SerialChanged = 25,
    #[error("a prerequisite failed: the name lacks that hold, or has another owner")]
    StatusDiffers = 26,

    // What a registrar may touch.
    #[error("a registrar can change only NS, DS, A and AAAA records")]
    ForbiddenType = 30,
    #[error("the delegation belongs to someone else")]
    NotOwner = 31,
    #[error("the name is the registry's own, or lies below one that is")]
    RegistryName = 32,
    #[error("the delegation would control one of the zone's own name servers")]
    CoversNameServer = 33,
    #[error("NS and DS records cannot lie inside another delegation")]
    Nested = 34,
    #[error("a delegation cannot be made above names that exist")]
    AboveOtherNames = 35,
    #[error("DS or glue would be left without NS: add the NS, or delete them too")]
    WithoutNs = 36,

    // Limits.
    #[error("a name is not a host name: use letters, digits and inner hyphens")]
    NotHostName = 40,
    #[error("a TTL is at most {MAX_TTL_S} seconds")]
    TtlTooLong = 41,
    #[error("a DS has algorithm 0, an unknown digest type, or a digest of the wrong length")]
    BadDs = 42,
    #[error("a delegation has at most {MAX_NS} NS records")]
    TooManyNs = 43,
    #[error("a delegation has at most {MAX_DS} DS records")]
    TooManyDs = 44,
    #[error(
        "a delegation has at most {MAX_GLUE} glue records, unless the registry has given it more"
    )]
    TooMuchGlue = 45,
    #[error("an update changes at most {MAX_NAMES} delegations and names above them: split it")]
    TooManyNames = 46,
    #[error(
        "the label looks like an NSEC3 hash (32 characters from 0-9 and a-v): only the registry can \
         register it, and only if no name has that hash"
    )]
    NameLikeHash = 47,
    #[error("{}", UnsafeName::TooLong)]
    NameTooLong = 48,
    #[error("the delegation would be too large: delete some of its records")]
    Unprovable = 49,

    // The operators' doing.
    #[error("the registry's operators have frozen updates: sign it again after the thaw")]
    Frozen = 51,

    // The registrar's share.
    #[error("this registrar's delegations would exceed its quota: delete some, or ask for more")]
    OverQuota = 52,
    #[error("the update reads or changes too many large delegations: split it")]
    TooMuchRewriting = 53,
    #[error(
        "the deletion brake is on: this key would remove more delegations in an hour than its limit \
         allows; wait, or ask the operators for set-quota --deletions-per-hour"
    )]
    Braked = 54,
    #[error(
        "this key would redirect, delete or take the DS records from more names in an hour than its \
         limit allows; wait, or ask the operators for set-quota --redirections-per-hour"
    )]
    TooManyRedirections = 55,
    #[error(
        "the update has come before one that it follows, or would take the room that it reserves: \
         sign it again when the earlier updates have their outcomes"
    )]
    OutOfTurn = 56,

    // Roles, holds, locks and reservations.
    #[error("the name is locked: only an order of the registry's operators can change it")]
    Locked = 60,
    #[error("the name is reserved, or lies below a name that is")]
    Reserved = 61,
    #[error(
        "such a hold is a back end's or the operators': this key cannot set or release it, nor delete \
         the held name or add hosts to it"
    )]
    HeldByOthers = 62,
    #[error("this key is ds-only: it can change only DS records")]
    DsOnly = 63,
    #[error("only a back end can give a name to another registrar")]
    NotBackend = 64,
    #[error("there is no registrar of that name")]
    NoSuchRegistrar = 65,
    #[error("there is no delegation to hold, release or transfer at that very name")]
    NoSuchDelegation = 66,
}

impl Refusal {
    /// The response code (RFC 2136 section 2.2). Never SERVFAIL, which would mean "unknown".
    pub fn rcode(self) -> Rcode {
        match self {
            // A signed verdict has four bits for its code. The server makes BADVERS of the second.
            Self::Malformed | Self::EdnsVersion => Rcode::FORMERR,
            Self::OutsideZone => Rcode::NOTZONE,
            Self::WrongZone
            | Self::WrongAlgorithm
            | Self::UnknownKey
            | Self::BadSignature
            | Self::BeforeKey => Rcode::NOTAUTH,
            Self::NameNotInUse => Rcode::NXDOMAIN,
            Self::NameInUse => Rcode::YXDOMAIN,
            Self::RrsetMissing | Self::RrsetDiffers | Self::SerialChanged | Self::StatusDiffers => {
                Rcode::NXRRSET
            }
            Self::RrsetExists => Rcode::YXRRSET,
            _ => Rcode::REFUSED,
        }
    }

    /// The Extended DNS Error (RFC 8914) that carries this refusal's text.
    pub fn extended_error(self) -> u16 {
        let code = match self {
            Self::WrongZone => ExtendedErrorCode::NOT_AUTHORITATIVE,
            // From the range for private use (RFC 8914 section 5.2).
            Self::OverQuota => ExtendedErrorCode::from_int(49_160),
            Self::TooMuchRewriting => ExtendedErrorCode::from_int(49_161),
            Self::Braked | Self::TooManyRedirections => ExtendedErrorCode::from_int(49_162),
            Self::Locked => ExtendedErrorCode::from_int(49_163),
            Self::Reserved => ExtendedErrorCode::from_int(49_164),
            Self::HeldByOthers => ExtendedErrorCode::from_int(49_165),
            Self::OutOfTurn => ExtendedErrorCode::from_int(49_166),
            _ if [Rcode::REFUSED, Rcode::NOTAUTH].contains(&self.rcode()) => {
                ExtendedErrorCode::PROHIBITED
            }
            _ => ExtendedErrorCode::OTHER,
        };
        code.to_int()
    }

    /// Whether someone with no registrar's key can bring it about.
    pub fn needs_no_key(self) -> bool {
        use Refusal::*;
        [
            Malformed,
            TooLarge,
            WrongZone,
            Unsigned,
            Tsig,
            WrongAlgorithm,
            UnknownKey,
            BadSignature,
            BeforeKey,
        ]
        .contains(&self)
    }

    /// Refuses with `self` unless the condition `holds`.
    pub(crate) fn unless(self, holds: bool) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(self) }
    }
}

impl From<UnsafeName> for Refusal {
    fn from(why: UnsafeName) -> Self {
        match why {
            UnsafeName::TooLong => Self::NameTooLong,
        }
    }
}

impl From<domain::base::wire::ParseError> for Refusal {
    fn from(_: domain::base::wire::ParseError) -> Self {
        Self::Malformed
    }
}

impl From<domain::dep::octseq::ShortInput> for Refusal {
    fn from(_: domain::dep::octseq::ShortInput) -> Self {
        Self::Malformed
    }
}
