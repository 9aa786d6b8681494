//! What an update costs between a notarized block and a sealed version, without curve arithmetic.
//!
//! `cargo run --release --example execution-costs -- DELEGATIONS` signs a zone with blank
//! signatures, and then runs blocks of several sizes through it. The zone and the mix of updates
//! are like those of `septet-lab larkspur`. It prints the CPU time of each stage in microseconds,
//! from the fastest of several rounds, and the bytes of the steps. The time is that of all threads.
//! With `DELEGATIONS packed` the zone lies in packed segments. See `journal/execution-cost.md`.
//!
//! With `DELEGATIONS MINUTES` it runs 10,000 updates a second of the log's time for so long instead,
//! and prints the memory that they leave in use. A minute uses up 120,000 delegations. See
//! `journal/memory-for-updates.md`.

use domain::base::Rtype;
use nix::time::{ClockId, clock_gettime};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use septet_client::{DEFAULT_LIFETIME, RegistrarKey, Update, script};
use septet_ledger::{
    Block, Executed, Finalized, Ledger, Registrar, Settings, State, Version,
    testing::{Keys, Log},
    update::{Request, Verified},
};
use septet_zone::{
    Name, Owner, import,
    trie::{Prefix, Segment},
};
use std::{
    collections::VecDeque,
    hint::black_box,
    sync::mpsc::{Receiver, Sender, channel},
    thread,
    time::{Duration, UNIX_EPOCH},
};

#[global_allocator]
static ALLOCATOR: septet_alloc::Allocator = septet_alloc::Allocator;

const REGISTRARS: u32 = 400;
/// Short, so that outcomes are being forgotten by the time that anything is measured.
const LIFETIME: Duration = Duration::from_secs(10);
/// So many versions wait for their signatures while the next block is executed.
const SIGNING_VERSIONS: usize = 3;
/// A version is freed when so many newer ones are sealed, and it has left the cache.
const KEPT_VERSIONS: usize = 8;
/// As in a replica. `RAYON_NUM_THREADS=1` keeps all blocks on one thread.
const MIN_SPREAD_UPDATES: usize = 1_024;
const STAGES: [&str; 6] = ["execute", "messages", "assemble", "rebase", "encode", "free"];

/// Draws from `0..count` by Zipf's law.
fn zipf(dice: &mut SmallRng, count: u32) -> u32 {
    ((f64::from(count) + 1.0).powf(dice.random()) as u32).clamp(1, count) - 1
}

fn name(index: u32) -> String {
    format!("domain{index}.quill.")
}

fn registrar_of(index: u32) -> u32 {
    zipf(&mut SmallRng::seed_from_u64(!u64::from(index)), REGISTRARS)
}

/// The NS records of `name`, and the glue if it has its `own` servers.
fn servers(name: &str, own: bool, dice: &mut SmallRng) -> Vec<String> {
    let hoster = zipf(dice, 5_000);
    let server = |i| match own {
        true => {
            vec![format!("{name} 86400 NS ns{i}.{name}"), format!("ns{i}.{name} 60 A 198.18.0.{i}")]
        }
        false => vec![format!("{name} 86400 NS ns{i}.hoster-{hoster}-dns.example.")],
    };
    (1..=[2, 2, 3, 2, 4, 2][hoster as usize % 6]).flat_map(server).collect()
}

fn ds(name: &str, dice: &mut SmallRng) -> String {
    format!("{name} 86400 DS 1 13 2 {}", hex::encode(dice.random::<[u8; 32]>()))
}

fn delegation(index: u32) -> Vec<String> {
    let (name, dice) = (name(index), &mut SmallRng::seed_from_u64(index.into()));
    let mut records = servers(&name, dice.random_bool(0.05), dice);
    records.extend(dice.random_bool(0.6).then(|| ds(&name, dice)));
    records
}

fn zone_file(delegations: u32) -> String {
    let mut text = "quill. 86400 SOA a.nic.quill. hostmaster.nic.quill. 1 1 1 1 900\n".to_owned();
    for host in 'a'..='g' {
        let server = format!("{host}.nic.quill.");
        text += &format!("quill. 86400 NS {server}\n{server} 86400 A 192.0.2.1\n");
    }
    text.extend((0..delegations).flat_map(delegation).map(|record| record + "\n"));
    text
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).unwrap().into()
}

struct Registrars {
    origin: Name,
    keys: Vec<RegistrarKey>,
    dice: SmallRng,
    /// The indexes of the delegations that no update has touched or deleted yet.
    unchanged: Vec<u32>,
    next_index: u32,
    lifetime: Duration,
}

impl Registrars {
    /// 40% create a delegation, 25% set a DS, 15% new servers, 5% new glue, and 15% delete one.
    fn update(&mut self, time_ms: u64) -> Verified {
        let (mut update, dice) = (Update::new(&self.origin), &mut self.dice);
        let kind = dice.random_range(0..100);
        let index = match kind {
            ..40 => self.next_index,
            _ => self.unchanged.swap_remove(dice.random_range(0..self.unchanged.len())),
        };
        let (name, old) = (name(index), delegation(index));
        let (is_deleted, new): (fn(Rtype) -> bool, _) = match kind {
            ..40 => {
                update.require_no_name(&name.parse().unwrap());
                self.unchanged.push(index);
                self.next_index += 1;
                (|_| false, old.clone())
            }
            40..65 => (|rtype| rtype == Rtype::DS, vec![ds(&name, dice)]),
            65..85 => (|rtype| rtype != Rtype::DS, servers(&name, kind >= 80, dice)),
            _ => (|_| true, Vec::new()),
        };
        let parse = |text: String| script::record(&text).unwrap();
        for record in old.into_iter().map(parse).filter(|record| is_deleted(record.rtype)) {
            update.delete(&record);
        }
        for record in new.into_iter().map(parse) {
            update.add(&record);
        }
        let key = &self.keys[registrar_of(index) as usize];
        let now = UNIX_EPOCH + Duration::from_millis(time_ms);
        let bytes = update.sign(key, now, self.lifetime).bytes().clone();
        Request::parse(bytes, &self.origin).unwrap().assume_signed_by(key.public_key())
    }

    /// Makes so many updates at each time that it is sent. As in a replica, that is the work of
    /// another thread, so `perf` can tell it apart.
    fn spawn(mut self) -> (Sender<(usize, u64)>, Receiver<Vec<Verified>>) {
        let ((order, orders), (deliver, deliveries)) = (channel(), channel());
        let work = move || {
            for (count, time_ms) in orders {
                let updates = (0..count).map(|_| self.update(time_ms)).collect();
                // The kernel books this thread's time now, and not in the first stage.
                cpu_time();
                deliver.send(updates).unwrap();
            }
        };
        thread::Builder::new().name("registrars".into()).spawn(work).unwrap();
        (order, deliveries)
    }
}

struct Bench {
    registrars: (Sender<(usize, u64)>, Receiver<Vec<Verified>>),
    ledger: Ledger,
    signing: VecDeque<Executed>,
    signed: State,
    sealed: VecDeque<Version>,
    spent: [Duration; STAGES.len()],
    /// What the store would have appended to its journal.
    step_bytes: usize,
}

impl Bench {
    fn new(delegations: u32, lifetime: Duration) -> Self {
        let origin: Name = "quill.".parse().unwrap();
        let owner = |name: &Name| {
            let index = std::str::from_utf8(&name.first().as_slice()["domain".len()..]).unwrap();
            Owner(1 + registrar_of(index.parse().unwrap()))
        };
        let zone = import(&origin, "zone", zone_file(delegations).as_bytes(), owner).unwrap().trie;
        let key = |number| RegistrarKey::generate(format!("r{number}.").parse().unwrap());
        let keys: Vec<_> = (1..=REGISTRARS).map(key).collect();
        let mut secrets = Keys::new(1);
        let mut log = Log::of_zone([(); 7].map(|()| secrets.member(1)), secrets, zone, |genesis| {
            let registrar = |key: &RegistrarKey| Registrar {
                name: key.name().to_string(),
                sig0_name: key.name().fmt_with_dot().to_string(),
                public_key: key.public_key(),
            };
            genesis.registrars = keys.iter().map(registrar).collect();
            genesis.settings = Settings::default();
        });
        log.make_key();
        log.idle(2_000);
        let (dice, unchanged) = (SmallRng::seed_from_u64(1), (0..delegations).collect());
        Self {
            registrars: Registrars {
                origin,
                keys,
                dice,
                unchanged,
                next_index: delegations,
                lifetime,
            }
            .spawn(),
            ledger: Ledger::new(log.cluster.clone(), log.state()),
            signing: VecDeque::new(),
            signed: log.state().clone(),
            sealed: VecDeque::new(),
            spent: Default::default(),
            step_bytes: 0,
        }
    }

    /// Executes a block that comes `gap_ms` after the last, and seals the oldest version.
    fn block(&mut self, updates: usize, gap_ms: u64) {
        let last = self.ledger.progress();
        self.registrars.0.send((updates, last.time_ms)).unwrap();
        let updates = self.registrars.1.recv().unwrap();
        let block = Block {
            epoch: last.epoch,
            height: last.height + 1,
            parent: last.digest,
            time_ms: last.time_ms + gap_ms,
            uptime_ms: last.time_ms + gap_ms,
            leader: 1,
            sign_more: !last.renewal.whole,
            updates: updates.iter().map(|update| update.request().bytes().clone()).collect(),
            ..Block::default()
        };
        let digest = block.digest();
        self.stages(&Finalized::by_consensus(block.into(), digest), digest, &updates);
    }

    #[inline(never)]
    fn stages(&mut self, finalized: &Finalized, digest: [u8; 32], updates: &[Verified]) {
        let (mut spent, mut since) = (self.spent.iter_mut(), cpu_time());
        let mut end_stage = || {
            let now = cpu_time();
            *spent.next().unwrap() += now - std::mem::replace(&mut since, now);
        };
        let checked = |at: usize| Some(updates[at].clone());
        let rehearse = || self.ledger.rehearse(finalized.block(), digest, checked);
        let rehearsal = match updates.len() {
            MIN_SPREAD_UPDATES.. => rayon::scope(|_| rehearse()),
            _ => rehearse(),
        };
        let executed = self.ledger.adopt(rehearsal, finalized).expect("each block makes a version");
        assert_eq!(executed.decided.len(), updates.len());
        end_stage();
        // Signing takes a copy of each.
        black_box(
            executed.messages()[0].1.iter().map(|message| message.to_vec()).collect::<Vec<_>>(),
        );
        self.signing.push_back(executed);
        end_stage();
        if self.signing.len() <= SIGNING_VERSIONS {
            return;
        }
        let executed = self.signing.pop_front().unwrap();
        let signatures = vec![[0; 64]; executed.zone.messages().len()];
        let unsealed = self.signed.assemble(&executed, &signatures);
        end_stage();
        self.signed = unsealed.state.clone();
        self.ledger.rebase(&self.signed);
        end_stage();
        let (version, step) = unsealed.seal([0; 64]);
        self.step_bytes += black_box(borsh::to_vec(&step).unwrap()).len();
        end_stage();
        self.sealed.push_back(version);
        drop((
            executed,
            step,
            (self.sealed.len() > KEPT_VERSIONS).then(|| self.sealed.pop_front()),
        ));
        end_stage();
    }

    /// Has the next version move into new segments.
    fn pack(&self) {
        let zone = &self.signed.zone;
        for number in 0..16 {
            let (prefix, mut bytes) = (Prefix::new(&[number << 4; 20], 4), Vec::new());
            zone.write_segment(prefix, &mut bytes);
            let segment = Segment::decode(number.into(), prefix, bytes.into(), zone.salt());
            zone.add_segment(segment.unwrap().into());
        }
    }

    /// Prints the fastest of so many `rounds` of `work`, which says how many units it has done.
    fn measure(&mut self, title: &str, rounds: usize, work: impl Fn(&mut Self) -> usize) {
        let (mut all_units, bytes_before) = (0.0, self.step_bytes);
        let round = |_| {
            self.spent = Default::default();
            let units = work(self) as f64;
            all_units += units;
            self.spent.map(|spent| spent.as_secs_f64() * 1e6 / units)
        };
        let total = |stages: &[f64; STAGES.len()]| stages.iter().sum::<f64>();
        let best = (0..rounds).map(round).min_by(|a, b| total(a).total_cmp(&total(b))).unwrap();
        let columns: String = best.iter().map(|us| format!("{us:9.1}")).collect();
        let bytes = (self.step_bytes - bytes_before) as f64 / all_units;
        println!("{title:32}{columns}{:9.1}{bytes:9.0}", total(&best));
    }
}

fn print_memory(delegations: u32, minutes: u32) {
    let mut bench = Bench::new(delegations, DEFAULT_LIFETIME);
    while !bench.ledger.progress().renewal.whole {
        bench.block(0, 10);
    }
    for minute in 1..=minutes {
        let work = |bench: &mut Bench| (0..600).map(|_| bench.block(1_000, 100)).count() * 1_000;
        bench.measure(&format!("an update in minute {minute}"), 1, work);
        let usage = (1..=REGISTRARS).map(|owner| bench.signed.usage(Owner(owner)));
        let (outcomes, leaves) =
            (usage.map(|it| it.outcomes).sum::<u32>(), bench.signed.zone.len());
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let resident = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
        println!("{outcomes} outcomes, {leaves} leaves, {resident}");
    }
}

fn main() {
    let delegations = std::env::args().nth(1).map_or(250_000, |text| text.parse().unwrap());
    let is_packed = std::env::args().nth(2).is_some_and(|it| it == "packed");
    if let Some(minutes) = std::env::args().nth(2).filter(|_| !is_packed) {
        return print_memory(delegations, minutes.parse().unwrap());
    }
    let mut bench = Bench::new(delegations, LIFETIME);
    let stages = STAGES.map(|stage| format!("{stage:>9}")).concat();
    println!("{:32}{stages}{:>9}{:>9}", "", "all", "bytes");
    bench.measure("a leaf of the first signing", 1, |bench| {
        while !bench.ledger.progress().renewal.whole {
            bench.block(0, 10);
        }
        delegations as usize
    });
    // Until the chain's tail and window are full.
    (0..septet_ledger::chain::WINDOW_NAMES / 400 + 100).for_each(|_| bench.block(400, 20));
    for (title, size, blocks) in [
        ("an update in a block of 2,000", 2_000, 2),
        ("of 400", 400, 10),
        ("of 120", 120, 30),
        ("of 30", 30, 100),
    ] {
        // Until the versions that are assembled and freed have this size too.
        (0..SIGNING_VERSIONS + KEPT_VERSIONS).for_each(|_| bench.block(size, 20));
        is_packed.then(|| bench.pack());
        bench.measure(title, 8, |bench| (0..blocks).map(|_| bench.block(size, 20)).count() * size);
    }
    // Until the outcomes of the large blocks are forgotten.
    (0..3_000).for_each(|_| bench.block(3, 10));
    is_packed.then(|| bench.pack());
    bench.measure("a block of 3", 8, |bench| (0..300).map(|_| bench.block(3, 10)).count());
    let State { zone, books, .. } = &bench.signed;
    println!("zone: {zone:?}\nbooks: {} entries, {} bytes", books.len(), books.size_bytes());
}
