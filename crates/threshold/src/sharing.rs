//! The public side of one key period.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::curve::Curve;
use crate::poly::Parity;
use crate::{Error, Group, hash};

/// What every site knows of one sharing of the key. Made by [`Resharing::combine`].
///
/// [`Resharing::combine`]: crate::Resharing::combine
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Sharing<C: Curve> {
    pub(crate) number: u64,
    /// The digest of the resharing that made it.
    pub(crate) resharing: [u8; 32],
    /// Whether the dealers dealt shares of an older sharing, rather than parts of a new key.
    pub(crate) refreshed: bool,
    /// f+1 sites, in rising order.
    pub(crate) dealers: Vec<u8>,
    pub(crate) public_key: C::Encoded,
    /// One for each site of a valid group, in order.
    pub(crate) holdings: Vec<Holding<C>>,
    pub(crate) shift: C::Shift,
}

/// What one site's secrets must match.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Holding<C: Curve> {
    pub share_point: C::Encoded,
    /// The hash of the logged points of its summands: by coalition, and then by dealer.
    pub receipt: [u8; 32],
}

impl<C: Curve> Sharing<C> {
    /// The number of the resharing that made it.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// The sites that hold shares.
    pub fn group(&self) -> Group {
        Group::of_len(self.holdings.len()).expect("checked when made and when decoded")
    }

    /// The sites whose dealings made it, in rising order.
    pub fn dealers(&self) -> &[u8] {
        &self.dealers
    }

    /// The public key. Refreshing does not change it.
    pub fn public_key(&self) -> C::Encoded {
        self.public_key
    }

    /// The public half of a site's share. `None` if there is no such site.
    pub fn share_point(&self, site: u8) -> Option<C::Encoded> {
        self.holding(site).map(|holding| holding.share_point)
    }

    /// A hash that covers the cluster, the resharing and every logged point.
    pub fn digest(&self) -> [u8; 32] {
        hash::public(hash::SHARING, self)
    }

    pub(crate) fn holding(&self, site: u8) -> Option<&Holding<C>> {
        self.holdings.get(usize::from(site).checked_sub(1)?)
    }

    /// The key, followed by the share points, so that a site's number is its index.
    ///
    /// Rule 3: they must lie on one polynomial of degree f.
    pub(crate) fn points(&self) -> Result<Vec<C::Point>, Error> {
        let group = self.group();
        let shares = self.holdings.iter().map(|holding| &holding.share_point);
        let points: Option<Vec<_>> =
            [&self.public_key].into_iter().chain(shares).map(C::decode_strictly).collect();
        let basis: Vec<u8> = (1..=group.threshold()).collect();
        let consistent = |points: &Vec<C::Point>| {
            let fits = |(x, point)| {
                Parity::new(group, &basis, x).holds::<C>(&points[1..=basis.len()], point)
            };
            points[0] != C::Point::default() && (0..).zip(points).all(fits)
        };
        points.filter(consistent).ok_or(Error::Inconsistent(self.number))
    }
}

impl<C: Curve> BorshDeserialize for Sharing<C> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (number, resharing, refreshed, dealers, public_key, holdings, shift) =
            BorshDeserialize::deserialize_reader(reader)?;
        let sharing = Self { number, resharing, refreshed, dealers, public_key, holdings, shift };
        match Group::of_len(sharing.holdings.len()) {
            Some(group) if is_threshold(group, &sharing.dealers) => Ok(sharing),
            _ => {
                Err(io::Error::new(io::ErrorKind::InvalidData, "a sharing among impossible sites"))
            }
        }
    }
}

/// Whether these are exactly f+1 different sites of the group, in rising order.
pub(crate) fn is_threshold(group: Group, sites: &[u8]) -> bool {
    sites.len() == usize::from(group.threshold())
        && sites.is_sorted_by(|a, b| a < b)
        && sites.iter().all(|site| group.contains(*site))
}
