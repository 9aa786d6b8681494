//! What was stolen from a site is worthless once that site has been replaced (P4).

use super::*;
use rayon::prelude::*;
use septet_lab::{cluster::executable, delay, dns};
use septet_ledger::{Candidacy, Notice, Period, ProblemKind, Statement, Step};
use septet_replica::{
    secrets::{self, Keyring},
    wire::{Reply, Request as Question},
};
use septet_server::Sockets;
use septet_threshold::{OneTimeSecret, Share, Summands, frost};
use std::{
    collections::{BTreeMap, HashSet},
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
};

const FORGERY: &[u8] = b"what the zone never said";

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
struct Loot {
    files: Vec<Vec<u8>>,
    /// By their public halves: all that could be one-time keys in the replicas' memory.
    keys: BTreeMap<[u8; 32], OneTimeSecret>,
    /// Most of the memory is alike at all sites, and is tried once.
    tried: HashSet<[u8; 32]>,
}

impl Loot {
    /// Takes the sites' files and, if the test runs as root, their replicas' memory.
    fn rob(&mut self, cluster: &Cluster, sites: &[Site]) {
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
}

/// Asks the transfer port of a site that has never been replaced.
fn ask(cluster: &Cluster, site: Site, question: Question) -> Option<Reply> {
    let genesis = cluster.genesis();
    let mut source =
        TcpStream::connect(genesis.sites[usize::from(site) - 1].transfer_address(1)).unwrap();
    let question = borsh::to_vec(&(genesis.digest(), question)).unwrap();
    source.write_all(&[&(question.len() as u32).to_be_bytes()[..], &question].concat()).unwrap();
    source.read_exact(&mut [0; 4]).ok()?;
    borsh::BorshDeserialize::deserialize_reader(&mut source).ok()
}

/// Every step since the founding, from such a site.
fn all_steps(cluster: &Cluster, site: Site) -> Vec<Step> {
    let (mut all, mut more) = (Vec::<Step>::new(), true);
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
    all
}

/// Every key period on the log, with its dealings.
pub fn whole_log(cluster: &Cluster, site: Site) -> Vec<Period> {
    let steps = all_steps(cluster, site);
    let entries = steps.iter().flat_map(|step| step.books.values().flatten());
    entries.flat_map(|entry| borsh::from_slice(entry)).collect()
}

/// For each period, every share that the loot holds or can decrypt. A file's name is no guide: each
/// is tried as every kind of secret, of every site and period.
fn shares(loot: &Loot, log: &[Period]) -> Vec<BTreeMap<Site, Share>> {
    let bodies: Vec<_> =
        loot.files.iter().filter_map(|file| file.get(1..file.len().checked_sub(32)?)).collect();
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
fn forge(shares: &[BTreeMap<Site, Share>]) -> Option<[u8; 64]> {
    shares.iter().find_map(|of_period| {
        let signers: Vec<&Share> = of_period.values().take(3).collect();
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

#[test]
fn an_attacker_who_moves_from_site_to_site_never_gets_the_key() {
    let cluster = small_cluster().start();
    let mut loot = Loot::default();
    for (pair, period) in [([1, 2], 3), ([3, 4], 5), ([5, 6], 7)] {
        loot.rob(&cluster, &pair);
        pair.into_iter().for_each(|site| cluster.recover(site));
        for site in cluster.sites() {
            let secrets =
                cluster.site_dir(site).join(format!("secrets/{}", incarnation(&cluster, site)));
            wait_until("the site is in the new period", || {
                status(&cluster, site).key_period == period
                    && !secrets.join(format!("summands-{}", period - 1)).exists()
            });
        }
    }
    loot.rob(&cluster, &[1, 7]);
    let log = whole_log(&cluster, 7);
    let stolen = shares(&loot, &log);
    // A stolen one-time key opens the period that begins before its own site is replaced.
    assert_eq!(stolen.iter().map(BTreeMap::len).collect::<Vec<_>>(), [2, 1, 2, 1, 2, 1, 2]);
    assert_eq!(forge(&stolen), None);

    loot.rob(&cluster, &[2]);
    let signature = forge(&shares(&loot, &log)).expect("three sites of one period hold the key");
    assert!(cluster.description().zone_key().unwrap().verify(FORGERY, &signature));
}

#[test]
fn a_stolen_site_key_gives_one_incarnation_and_raises_an_alarm() {
    let cluster = small_cluster().sites(4).start();
    let (id, loot) = (cluster.genesis().digest(), cluster.dir().join("loot"));
    let site_key = fs::read(cluster.site_dir(1).join("warden/site.key")).unwrap();
    let site_key = ed25519_dalek::SigningKey::from_bytes(site_key.first_chunk().unwrap());
    let seal = all_steps(&cluster, 3).pop().unwrap().seal;
    let present = |number| {
        let member = secrets::create(&loot, number).unwrap();
        let keyring =
            Keyring::open(Arc::new(secrets::Folder::open(&loot, number).unwrap())).unwrap();
        let candidacy = Candidacy::sign(&id, 1, member, keyring.identity(), &seal);
        let ticket = Notice::sign(&id, 1, Statement::Ticket(candidacy), &site_key);
        matches!(ask(&cluster, 3, Question::Ticket(ticket.into())), Some(Reply::Noted))
    };
    let has_alarm = |site| {
        status(&cluster, site).problems.iter().any(|it| it.kind == ProblemKind::ForeignTicket)
    };
    cluster.recover(2);
    assert!(!has_alarm(1) && !has_alarm(2));

    assert_eq!([u64::MAX, 1_000].map(present), [false, true]);
    wait_until("the warden has its site back", || status(&cluster, 3).roster[0] > 1_000);
    wait_until_replaced(&cluster, 1, 1_000);
    wait_until("the alarm is raised", || has_alarm(1));
    assert!(!present(2_000), "what the thief signed in advance still counts");
}

/// An impostor's ways to the peers. Without their transfer ports it never learns that it is
/// superseded, and so only they can keep it out.
const ALL_PORTS: Site = 1;
const LINKS_ONLY: Site = 2;

/// A replica run from a stolen folder.
struct Impostor {
    process: Child,
    address: std::net::SocketAddr,
}

impl Impostor {
    fn start(folder: &Path, way: Site) -> Self {
        let sockets = Sockets::bind(&["127.0.0.1:0".parse().unwrap()], 1).unwrap();
        let mut command = Command::new(executable("septet-lab").unwrap());
        command
            .args(["replica", "--incarnation", "1", "--detour", &format!("--site={way}"), "--dir"])
            .arg(folder);
        let http = TcpListener::bind("127.0.0.1:0").unwrap();
        let _udp_only = sockets.pass_to(&http, &mut command).unwrap();
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let process = command.spawn().unwrap();
        let handout = septet_warden::Handout::load(&septet_warden::Folder::new(folder)).unwrap();
        let orders = handout.line() + "\"serve\"\n\"alone\"\n";
        process.stdin.as_ref().unwrap().write_all(orders.as_bytes()).unwrap();
        Self { process, address: sockets.udp[0].local_addr().unwrap() }
    }

    /// An unmarked answer takes grants from a quorum.
    fn is_marked(&self) -> Option<bool> {
        let reply = dns::ask(self.address, "quill.", Rtype::DNSKEY, Duration::from_secs(3)).ok()?;
        reply.authoritative.then_some(reply.marked)
    }
}

impl Drop for Impostor {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
fn a_stolen_identity_counts_with_the_peers_until_it_is_replaced_and_no_longer() {
    let cluster = small_cluster().sites(4).start();
    for card in &cluster.genesis().sites {
        let ports = [card.link_address(1), card.transfer_address(1), card.link_address(1)];
        for (way, to) in [ALL_PORTS, ALL_PORTS, LINKS_ONLY].into_iter().zip(ports) {
            let path = delay::Path {
                link: (way, card.id),
                delay: Duration::ZERO,
                cuts: Default::default(),
            };
            delay::carry(path, to).unwrap();
        }
    }
    let loot = cluster.dir().join("loot");
    cluster.stop(4);
    cluster.stop(1);
    copy(&cluster.site_dir(1), &loot);
    let impostor = Impostor::start(&loot, ALL_PORTS);
    // Two sites are left, and a quorum is three.
    cluster.save("r1", "update add before.quill. 3600 NS ns.example.");
    wait_until("the impostor has a lease", || impostor.is_marked() == Some(false));
    drop(impostor);

    cluster.start(4);
    cluster.recover(1);
    let impostor = Impostor::start(&loot, LINKS_ONLY);
    wait_until("the impostor has asked for grants in vain", || impostor.is_marked() == Some(true));
    cluster.stop(4);
    cluster.stop(1);
    let outcome = cluster.update("r1", "update add after.quill. 3600 NS ns.example.");
    assert_eq!((outcome.status.code(), impostor.is_marked()), (Some(2), Some(true)));
    // It is also too far behind to be of use, so only this shows that the peers keep it out.
    for site in [2, 3] {
        wait_until("a peer hears nobody for site 1", || status(&cluster, site).silent.contains(&1));
    }
}
