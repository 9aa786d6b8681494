//! Dealings, at key generation and at a refresh. Four sites make one small enough to mutate.

use std::sync::LazyLock;

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use septet_threshold::{Dealing, OneTimeSecret, Resharing, Share};

use crate::{decode, encode};

const HOSTILE: u8 = 4;
const SITES: [u8; 4] = [1, 2, 3, 4];

struct Opened {
    resharing: Resharing,
    secrets: [OneTimeSecret; 4],
    /// Of site 1, and the one that the hostile site would make if it were honest.
    dealings: [(u8, Dealing); 2],
}

impl Opened {
    fn new(number: u64, before: Option<&Opened>) -> Self {
        let rng = &mut ChaCha20Rng::seed_from_u64(number);
        let secrets = SITES.map(|_| OneTimeSecret::generate(rng));
        let recipients = secrets.iter().map(OneTimeSecret::public).collect();
        let previous = before.map(|it| it.resharing.combine(&it.dealings).unwrap());
        let resharing = Resharing { cluster: [7; 32], number, recipients, previous };
        let dealings = [1, HOSTILE].map(|site| {
            let share = before.map(|it| it.share(site, &it.dealings));
            (site, resharing.deal(site, share.as_ref(), rng).unwrap())
        });
        Self { resharing, secrets, dealings }
    }

    fn secret(&self, site: u8) -> &OneTimeSecret {
        &self.secrets[usize::from(site) - 1]
    }

    fn share(&self, site: u8, dealings: &[(u8, Dealing)]) -> Share {
        let summands = self.resharing.receive(dealings, site, self.secret(site)).unwrap();
        Share::load(&self.resharing.combine(dealings).unwrap(), site, &summands).unwrap()
    }
}

static OPENED: LazyLock<[Opened; 2]> = LazyLock::new(|| {
    let first = Opened::new(1, None);
    let second = Opened::new(2, Some(&first));
    [first, second]
});

/// What the log admits combines, and keeps the key. What f + 1 honest sites acknowledge gives
/// every site its share.
pub fn run(input: &[u8]) -> bool {
    let Some((stage, Some(dealing))) = input.split_first().map(|(s, rest)| (s, decode(rest)))
    else {
        return false;
    };
    let opened = &OPENED[usize::from(stage % 2)];
    let resharing = &opened.resharing;
    let is_good =
        |site: &u8| resharing.check(HOSTILE, &dealing, *site, opened.secret(*site)).is_ok();
    let acknowledgments = [1, 2, 3].into_iter().filter(is_good).count();
    if resharing.admit(HOSTILE, &dealing).is_err() {
        assert_eq!(acknowledgments, 0);
        return false;
    }
    let dealings = [opened.dealings[0].clone(), (HOSTILE, dealing)];
    let key = resharing.combine(&dealings).unwrap().public_key();
    assert!(resharing.previous.as_ref().is_none_or(|before| before.public_key() == key));
    if acknowledgments >= 2 {
        assert_eq!(SITES.map(|site| opened.share(site, &dealings).site()), SITES);
    }
    acknowledgments >= 2
}

pub fn seeds() -> Vec<Vec<u8>> {
    let of =
        |(opened, stage): (&Opened, u8)| opened.dealings.clone().map(|it| encode(&(stage, it.1)));
    OPENED.iter().zip(0..).flat_map(of).collect()
}
