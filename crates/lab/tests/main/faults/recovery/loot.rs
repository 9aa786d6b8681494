//! What an attacker takes from sites and from the public log, and all that it can make of that.

use super::*;
use borsh::BorshDeserialize;
use ed25519_dalek::SigningKey;
use rayon::prelude::*;
use septet_client::Receipt;
use septet_lab::Rcode;
use septet_ledger::{
    Charter, Genesis, Member, Notice, OpenResharing, Period, Roster, SiteCard, Statement, Step,
    update::acknowledgment::{self, Finding, SealedRoster},
};
use septet_protocol::wire::{Reply, Request as Question};
use septet_threshold::{OneTimeSecret, Share, Summands, frost};
use septet_zone::ZoneKey;
use std::{
    collections::{BTreeMap, HashSet},
    io::{Read, Write},
    net::TcpStream,
};

pub const FORGERY: &[u8] = b"what the zone never said";
/// The attacker tries each kind of signing key for each purpose.
const KINDS_OF_KEY: [fn(&Member) -> [u8; 32]; 2] = [|it| it.identity, |it| it.voting_key];

/// The contents of all files under `folder`, as a burglar finds them while its owner works.
fn steal(folder: &Path) -> Vec<Vec<u8>> {
    let take = |(path, _): (PathBuf, u64)| match path.is_dir() {
        true => steal(&path),
        false => Vec::from_iter(fs::read(path)),
    };
    files(folder).into_iter().flat_map(take).collect()
}

/// All that the attacker has taken.
#[derive(Default)]
pub struct Loot {
    files: Vec<Vec<u8>>,
    /// By their public halves: all that could be one-time keys in the replicas' memory.
    keys: BTreeMap<[u8; 32], OneTimeSecret>,
    /// Most of the memory is alike at all sites, and is tried once.
    tried: HashSet<[u8; 32]>,
}

impl Loot {
    pub fn of_folder(folder: &Path) -> Self {
        Self { files: steal(folder), ..Self::default() }
    }

    /// Takes the sites' files and, if the test runs as root, their replicas' memory.
    pub fn rob(&mut self, cluster: &Cluster, sites: &[Site]) {
        for &site in sites {
            self.files.extend(steal(&cluster.site_dir(site)));
            if memory::is_readable() {
                let memory = memory::steal(cluster.replica(site).unwrap().pid());
                let mut words = memory::random_words(&memory);
                words.retain(|word| self.tried.insert(**word));
                let keys = words.into_par_iter().map(OneTimeSecret::from_bytes);
                let before = self.keys.len();
                self.keys.par_extend(keys.map(|key| (key.public().0, key)));
                assert!(self.keys.len() > before, "the memory of site {site} has yielded nothing");
            }
        }
    }

    /// What each file holds if it is a secret: a format comes before that, and a checksum after it.
    fn bodies(&self) -> impl Iterator<Item = &[u8]> {
        self.files.iter().filter_map(|file| file.get(1..file.len().checked_sub(32)?))
    }

    /// The stolen Ed25519 key with this public half.
    pub fn signing_key(&self, public: &[u8; 32]) -> Option<SigningKey> {
        let mut keys =
            self.bodies().filter_map(|body| Some(SigningKey::from_bytes(body.first_chunk()?)));
        keys.find(|key| key.verifying_key().as_bytes() == public)
    }
}

/// Asks the transfer port of a site that has never been replaced.
pub fn ask(cluster: &Cluster, site: Site, question: Question) -> Option<Reply> {
    let genesis = cluster.genesis();
    let mut source =
        TcpStream::connect(genesis.sites[usize::from(site) - 1].transfer_address(1)).unwrap();
    let greeting = septet_ledger::Cluster::new(genesis.clone()).unwrap().greeting();
    let question = borsh::to_vec(&(greeting, question)).unwrap();
    source.write_all(&[&(question.len() as u32).to_be_bytes()[..], &question].concat()).unwrap();
    source.read_exact(&mut [0; 4]).ok()?;
    BorshDeserialize::deserialize_reader(&mut source).ok()
}

/// Every step since the founding, from such a site.
pub fn all_steps(cluster: &Cluster, site: Site) -> Vec<Step> {
    let mut all = Vec::new();
    record_steps(cluster, site, &mut all);
    all
}

/// Adds the steps since the last one in `all`. A site keeps only a few megabytes of them.
pub fn record_steps(cluster: &Cluster, site: Site, all: &mut Vec<Step>) {
    let mut more = true;
    while more {
        let after = all.last().map_or(0, |step| step.seal.claim.height);
        let Some(Reply::Steps(steps, has_more)) =
            ask(cluster, site, Question::Steps { after, wait: false })
        else {
            panic!("site {site} no longer has the whole log");
        };
        all.extend(steps.iter().map(|step| borsh::from_slice::<Step>(step).unwrap()));
        more = has_more;
    }
}

/// The entries of one type that `steps` have written to the books, each with its step.
fn entries<T: BorshDeserialize>(steps: &[Step]) -> impl Iterator<Item = (&Step, T)> {
    steps.iter().flat_map(|step| {
        let values = step.books.values().flatten();
        values.filter_map(move |value| Some((step, borsh::from_slice(value).ok()?)))
    })
}

/// Every sharing of the key on the log, with its dealings, in the order in which they were opened.
/// A resharing that is open or abandoned makes one too, as soon as f + 1 sites have dealt. Those
/// have the number 0.
pub fn sharings(steps: &[Step]) -> Vec<Period> {
    let unfinished = entries(steps).filter_map(|(_, open): (_, OpenResharing)| {
        let dealt = open.dealings.iter().map(|(site, (dealing, _))| (*site, (**dealing).clone()));
        let dealings: Vec<_> = dealt.take(open.next.len() / 3 + 1).collect();
        let sharing = open.resharing.combine(&dealings).ok()?;
        Some(Period {
            number: 0,
            sharing,
            resharing: open.resharing,
            dealings,
            later: Default::default(),
        })
    });
    let all = unfinished.chain(entries(steps).map(|(_, period)| period));
    let by_resharing = all.map(|period| (period.resharing.number, period));
    by_resharing.collect::<BTreeMap<_, _>>().into_values().collect()
}

/// The [`sharings`] of a short log.
pub fn whole_log(cluster: &Cluster, site: Site) -> Vec<Period> {
    sharings(&all_steps(cluster, site))
}

/// For each period, every share that the loot holds or can decrypt. A file's name is no guide: each
/// is tried as every kind of secret, of every site and period.
pub fn shares(loot: &Loot, log: &[Period]) -> Vec<BTreeMap<Site, Share>> {
    let bodies: Vec<_> = loot.bodies().collect();
    let keys: Vec<_> = bodies
        .iter()
        .filter_map(|body| Some(OneTimeSecret::from_bytes((*body).try_into().ok()?)))
        .collect();
    let share = |period: &Period, site| {
        let stored = bodies.iter().flat_map(|body| Summands::from_bytes(body));
        let remembered = period.resharing.recipients.iter().filter_map(|key| loot.keys.get(&key.0));
        let decrypted = keys
            .iter()
            .chain(remembered)
            .flat_map(|key| period.resharing.receive(&period.dealings, site, key));
        let share = stored
            .chain(decrypted)
            .find_map(|summands| Share::load(&period.sharing, site, &summands).ok());
        share.map(|share| (site, share))
    };
    log.iter().map(|period| (1..=7).filter_map(|site| share(period, site)).collect()).collect()
}

/// Signs with the zone key, if the shares of any period allow it.
pub fn forge(shares: &[BTreeMap<Site, Share>]) -> Option<[u8; 64]> {
    shares.iter().find_map(|of_period| {
        let threshold = of_period.values().next()?.sharing().dealers().len();
        let signers: Vec<&Share> = of_period.values().take(threshold).collect();
        let commit = |share: &&Share| frost::commit(share, &mut rand::rng()).unwrap();
        let (nonces, commitments): (Vec<_>, Vec<_>) = signers.iter().map(commit).unzip();
        let commitments: Vec<_> =
            signers.iter().map(|share| share.site()).zip(commitments).collect();
        let respond = |(share, nonces): (&&Share, _)| {
            Some((share.site(), frost::sign(share, nonces, FORGERY, &commitments).ok()?))
        };
        let responses: Vec<_> = signers.iter().zip(nonces).map(respond).collect::<Option<_>>()?;
        frost::aggregate(signers.first()?.sharing(), FORGERY, &commitments, &responses).ok()
    })
}

/// A charter for a key of the attacker's that a newcomer would believe, if the loot allows one.
pub fn forge_charter(loot: &Loot, genesis: Genesis) -> Option<Charter> {
    let (cluster, key) = (septet_ledger::Cluster::new(genesis).unwrap(), ZoneKey([9; 32]));
    KINDS_OF_KEY.into_iter().find_map(|kind| {
        let witness = |card: &SiteCard| {
            let stolen = loot.signing_key(&kind(&card.member))?;
            let notice = Notice::sign(&cluster.id, card.id, Statement::Witness(key), &stolen);
            Some((card.id, notice.signature))
        };
        let witnesses = cluster.genesis.sites.iter().filter_map(witness).collect();
        Some(Charter { key, witnesses }).filter(|charter| charter.verify(&cluster).is_some())
    })
}

/// A valid receipt for an update that no site has seen, if the loot allows one under any seal. The
/// same keys would speak for f + 1 sites to a guard.
pub fn forge_receipt(loot: &Loot, cluster: &Cluster, steps: &[Step]) -> Option<Receipt> {
    let (origin, zone_key) =
        (&cluster.description().origin, cluster.description().zone_key().ok()?);
    let (update, rcode) = (acknowledgment::digest(FORGERY), Rcode::REFUSED);
    let finding = Finding { zone_key, update, rcode: rcode.to_int(), extended_error: 0 };
    let founders = steps.first().map(|step| (step, Roster::at_genesis(&cluster.genesis())));
    founders.into_iter().chain(entries(steps)).find_map(|(step, roster): (_, Roster)| {
        KINDS_OF_KEY.into_iter().find_map(|kind| {
            let keys: Vec<_> = roster.sites.iter().map(|card| kind(&card.member)).collect();
            let sign = |(site, key)| Some((site, finding.sign(site, &loot.signing_key(key)?)));
            let receipt = Receipt {
                origin: origin.clone(),
                update: FORGERY.into(),
                rcode,
                extended_error: 0,
                signatures: (1..).zip(&keys).filter_map(sign).collect(),
                roster: SealedRoster { seal: step.seal.clone(), voting_keys: keys },
            };
            receipt.verify(&zone_key).is_ok().then_some(receipt)
        })
    })
}
