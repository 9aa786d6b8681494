//! What can go wrong, and whose fault it is.

/// A failure of dealing, of loading a share, or of signing with FROST.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The number of recipients is not a supported group size, or differs from the previous one.
    #[error("a resharing to {0} sites is impossible: it takes 4, 7 or 10, the same as before")]
    GroupSize(usize),
    /// The resharing's number is not above that of the sharing which it replaces.
    #[error("resharing {0} does not come after the sharing that it replaces")]
    StaleNumber(u64),
    /// A site number outside the group.
    #[error("there is no site {0} in this group")]
    UnknownSite(u8),
    /// A recipient's key fails [`OneTimeKey::is_valid`](crate::OneTimeKey::is_valid).
    #[error("the one-time key of site {0} is not valid, and must not be pinned by a resharing")]
    InvalidKey(u8),
    /// Our one-time secret does not belong to the key that the resharing pinned for us.
    #[error("the resharing pinned another one-time key for site {0}: use that key's secret")]
    WrongSecret(u8),
    /// The share offered for dealing is missing, unwanted, or of another site or sharing.
    #[error("site {0} must deal its own share of the previous sharing, or none if there is none")]
    WrongShare(u8),
    /// A dealing that no honest dealer makes.
    #[error("the dealing of site {dealer} is bad: {flaw}")]
    BadDealing {
        /// The culprit.
        dealer: u8,
        /// What is wrong with it.
        flaw: Flaw,
    },
    /// Too few or too many sites, or one site twice.
    #[error("this takes exactly {0} different sites")]
    WrongSites(u8),
    /// A sharing whose share points do not interpolate to the key.
    #[error("the share points of sharing {0} do not interpolate to the key: do not use it")]
    Inconsistent(u64),
    /// Stored summands that are damaged, or those of another site or sharing.
    #[error("the stored summands do not match the log: receive them again, or replace the replica")]
    WrongSummands,
    /// A FROST commitment or signature share that does not verify.
    #[error("site {0} sent a bad FROST commitment or share: start again without it")]
    BadSigner(u8),
    /// Any other refusal by FROST.
    #[error("FROST signing failed ({0}): start again with new commitments")]
    Frost(String),
}

impl Error {
    /// The site that misbehaved. `None` if the fault is the caller's, or its disk's.
    pub fn culprit(&self) -> Option<u8> {
        match self {
            Self::InvalidKey(site) | Self::BadSigner(site) => Some(*site),
            Self::BadDealing { dealer, .. } => Some(*dealer),
            _ => None,
        }
    }
}

/// What is wrong with a dealing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// Its label is that of another dealer or resharing.
    #[error("it was made by another dealer or for another resharing")]
    Misplaced,
    /// The number of pieces or of ciphertexts is wrong.
    #[error("it has the wrong number of summands or ciphertexts")]
    Shape,
    /// A point is off the curve, not canonical, or has torsion.
    #[error("a summand's point is not in the prime-order group")]
    Point,
    /// It deals something other than the dealer's share.
    #[error("its points do not sum to the dealer's share point")]
    Sum,
    /// One of our own ciphertexts does not open.
    #[error("a summand for this site does not decrypt")]
    Undecryptable,
    /// One of our summands is not the one whose point was logged.
    #[error("a summand does not match its point")]
    Summand,
    /// A ciphertext is not the one that its summand and context give.
    #[error("a ciphertext for site {0} is not the encryption of its summand")]
    Ciphertext(u8),
}
