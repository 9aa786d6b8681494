//! DNS cookies (RFC 7873), in the form that servers of different makes can share (RFC 9018).

use std::hash::Hasher;
use std::net::IpAddr;

use siphasher::sip::SipHasher24;

/// The client's 8 bytes, then ours: a version, 3 reserved bytes, a time and a hash.
pub type Cookie = [u8; 24];

pub const CLIENT_BYTES: usize = 8;
const VERSION: [u8; 4] = [1, 0, 0, 0];
// RFC 9018 §4.3.
const MAX_AGE_S: i32 = 3600;
const RENEWAL_AGE_S: i32 = 1800;
const MAX_AHEAD_S: i32 = 300;

pub struct Cookies(pub [u8; 16]);

impl Cookies {
    /// The cookie to reply with, and whether the one that was sent proves the client's address.
    /// `sent` has at least the client's part.
    pub fn exchange(&self, sent: &[u8], client: IpAddr, unix_s: u32) -> (Cookie, bool) {
        let age_s = Cookie::try_from(sent).ok().and_then(|sent| {
            let made_s = u32::from_be_bytes([sent[12], sent[13], sent[14], sent[15]]);
            let age_s = unix_s.wrapping_sub(made_s) as i32;
            let is_ours = sent[8] == VERSION[0]
                && sent.last_chunk().map(|hash| u64::from_le_bytes(*hash))
                    == Some(self.hash(&sent, client));
            (is_ours && (-MAX_AHEAD_S..=MAX_AGE_S).contains(&age_s)).then_some((sent, age_s))
        });
        if let Some((sent, ..RENEWAL_AGE_S)) = age_s {
            return (sent, true);
        }
        let mut cookie = Cookie::default();
        cookie[..8].copy_from_slice(&sent[..CLIENT_BYTES]);
        cookie[8..12].copy_from_slice(&VERSION);
        cookie[12..16].copy_from_slice(&unix_s.to_be_bytes());
        let hash = self.hash(&cookie, client);
        cookie[16..].copy_from_slice(&hash.to_le_bytes());
        (cookie, age_s.is_some())
    }

    fn hash(&self, cookie: &Cookie, client: IpAddr) -> u64 {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        hasher.write(&cookie[..16]);
        match client {
            IpAddr::V4(address) => hasher.write(&address.octets()),
            IpAddr::V6(address) => hasher.write(&address.octets()),
        }
        hasher.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_example_of_rfc_9018_comes_out_and_ages() {
        let bytes = |text| hex::decode(text).unwrap();
        let cookies = Cookies(bytes("e5e973e5a6b2a43f48e7dc849e37bfcf").try_into().unwrap());
        let (client, made_s) = ("198.51.100.100".parse().unwrap(), 1_559_731_985);
        let (cookie, is_valid) = cookies.exchange(&bytes("2464c4abcf10c957"), client, made_s);
        assert_eq!(cookie[8..], bytes("010000005cf79f111f8130c3eee29480"));
        assert!(!is_valid);
        let ages =
            [(-301, false, false), (9, true, true), (1801, true, false), (3601, false, false)];
        for (age_s, valid, kept) in ages {
            let next = cookies.exchange(&cookie, client, made_s.wrapping_add_signed(age_s));
            assert_eq!((next.1, next.0 == cookie), (valid, kept), "at {age_s} s");
        }
        assert!(!cookies.exchange(&cookie, "198.51.100.101".parse().unwrap(), made_s).1);
    }
}
