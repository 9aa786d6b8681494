//! The sites, and the sets of f sites by which summands and seeds are named.

use std::ops::RangeInclusive;

/// The sites `1..=n`, with n = 3f+1. A site's number is also its Shamir x-coordinate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Group {
    n: u8,
}

impl Group {
    /// The largest group. The number of seeds grows as n choose f: 4, 21, 120, and then 715.
    pub const MAX_SITES: u8 = 10;

    /// The group of `n` sites, if `n` is 4, 7 or 10.
    pub fn new(n: u8) -> Option<Self> {
        ((4..=Self::MAX_SITES).contains(&n) && n % 3 == 1).then_some(Self { n })
    }

    pub(crate) fn of_len(len: usize) -> Option<Self> {
        Self::new(len.try_into().ok()?)
    }

    /// The number of sites.
    pub fn n(self) -> u8 {
        self.n
    }

    /// f: how many sites may be hostile.
    pub fn faults(self) -> u8 {
        self.n / 3
    }

    /// f+1: how many shares make the key.
    pub fn threshold(self) -> u8 {
        self.faults() + 1
    }

    /// 2f+1: how many sites are sure to include f+1 honest ones.
    pub fn quorum(self) -> u8 {
        2 * self.faults() + 1
    }

    /// Every site, in order.
    pub fn sites(self) -> RangeInclusive<u8> {
        1..=self.n
    }

    /// Whether `site` is one of them.
    pub fn contains(self, site: u8) -> bool {
        self.sites().contains(&site)
    }

    /// Every set of f sites, in the order in which dealings list their pieces. The summand and
    /// the seed of a coalition are known to exactly the sites *outside* it.
    pub(crate) fn coalitions(self) -> impl Iterator<Item = Sites> {
        let bits = (0..1u16 << self.n).filter(move |b| b.count_ones() == self.faults().into());
        bits.map(|bits| Sites(bits << 1))
    }

    /// The coalitions whose summands `site` receives.
    pub(crate) fn held_by(self, site: u8) -> impl Iterator<Item = Sites> {
        self.coalitions().filter(move |coalition| !coalition.contains(site))
    }

    /// The sites that receive a coalition's summand.
    pub(crate) fn holders(self, coalition: Sites) -> impl Iterator<Item = u8> {
        self.sites().filter(move |site| !coalition.contains(*site))
    }
}

/// A set of sites: bit `i` stands for site `i`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Sites(u16);

impl Sites {
    pub fn contains(self, site: u8) -> bool {
        site <= Group::MAX_SITES && self.0 >> site & 1 == 1
    }

    /// Ignores numbers that no site has.
    pub fn insert(&mut self, site: u8) {
        if (1..=Group::MAX_SITES).contains(&site) {
            self.0 |= 1 << site;
        }
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        (1..=Group::MAX_SITES).filter(move |site| self.contains(*site))
    }

    pub fn to_bytes(self) -> [u8; 2] {
        self.0.to_le_bytes()
    }
}

impl FromIterator<u8> for Sites {
    fn from_iter<I: IntoIterator<Item = u8>>(sites: I) -> Self {
        let mut set = Self::default();
        sites.into_iter().for_each(|site| set.insert(site));
        set
    }
}
