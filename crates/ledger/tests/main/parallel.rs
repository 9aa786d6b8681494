//! Execution on several threads gives just what one thread gives, on random logs that are dense with
//! conflicts. The [recorded logs](crate::recorded_log) are run in both ways too.

use crate::{operators::order, registry::Registry};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use septet_ledger::{
    Block, DeletionLimit, Executed, Finalized, Ledger, Level, Role, State,
    operators::{Action, Verb},
    update::Request,
};
use septet_zone::{Name, names, nsec3};
use std::{collections::BTreeSet, sync::LazyLock};

static POOL: LazyLock<rayon::ThreadPool> =
    LazyLock::new(|| rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap());

/// As [`Ledger::execute`], and checks that a pool of threads comes to the same. `before` has the last version.
pub fn execute_both_ways(
    ledger: &mut Ledger,
    (origin, before): (&Name, &State),
    block: &Finalized,
) -> Option<Executed> {
    // As if the mempool had checked most of them, replays too.
    let checked = |at: usize| {
        let bytes = block.block().updates.get(at).filter(|_| at % 3 != 1)?.clone();
        let request = Request::parse(bytes, origin).ok()?;
        let key = before.account_of(&request)?.registrar.public_key;
        request.verify(&key).ok()
    };
    let mut copy = ledger.clone();
    let (alone, shared) =
        (ledger.execute(block, checked), POOL.install(|| copy.execute(block, checked)));
    let all_of = |it: &Executed| {
        let state = before.assemble(it, &vec![[0; 64]; it.zone.messages().len()]).state;
        let updates = format!("{:?}", [&it.decided, &it.deferred, &it.crowded_out]);
        (
            updates,
            state.zone.root(),
            state.books.root(),
            it.zone.messages().to_vec(),
            it.zone.touched().to_vec(),
        )
    };
    assert!(
        alone.as_ref().map(all_of) == shared.as_ref().map(all_of),
        "at height {}",
        block.block().height
    );
    alone
}

/// The lines of an update of one of so many `names`, which lie above each other and use each other's hosts.
fn random_update(dice: &mut StdRng, names: usize, serial: u32, changes: u64) -> String {
    let mut pick = || match (dice.random_range(0..names), dice.random_range(0..12)) {
        (_, 0) => "co~".to_owned(),
        (number, 1) => format!("n{number}.co~"),
        (number, 2) => format!("x.n{number}~"),
        (number, 3) if number < 2 => {
            let hash = nsec3::hash(format!("\x02n{number}\x05quill\0").as_bytes());
            format!("{}~", str::from_utf8(&names::look_alike(&hash, &[])[1..]).unwrap())
        }
        (number, _) => format!("n{number}~"),
    };
    let (name, other) = (pick(), pick());
    let (octet, owner) = (dice.random_range(1..4), dice.random_range(1..4));
    let many_hosts =
        (0..40).map(|host| format!("add h{host}.{name} {octet} AAAA 2001:db8::{octet}\n"));
    let condition = [
        String::new(),
        String::new(),
        String::new(),
        String::new(),
        format!("nxdomain {other}\n"),
        format!("yxrrset ns.{other} A\n"),
        format!("yxrrset {other} TXT untouched-since={changes},{owner}\n"),
        format!("yxrrset quill. SOA a. b. {serial} 1 1 1 1\n"),
    ];
    let change = [
        format!("add {name} 60 NS a."),
        format!("add {name} 60 NS a.\nadd {other} 60 NS b."),
        format!("add {name} 60 NS ns.{other}"),
        format!("delete {name} NS\nadd {name} 60 NS ns.{other}"),
        format!("add {name} 60 NS ns.{name}\nadd ns.{name} 60 A 192.0.2.{octet}"),
        format!("add {name} 60 DS {octet} 15 1 {}", "01".repeat(20)),
        format!("{}add {name} 60 NS a.", String::from_iter(many_hosts)),
        format!("delete {name}"),
        format!("delete {name}\ndelete ns.{name}"),
        format!("delete {name} DS"),
        format!("hold {name}"),
        format!("release {name}"),
        format!("add {name} 0 TXT owner=r{owner}"),
        format!("delete {name}\nadd {name} 0 TXT undelegated"),
    ];
    condition.choose(dice).unwrap().clone() + change.choose(dice).unwrap()
}

#[test]
fn random_blocks_have_the_same_result_on_one_thread_and_on_several() {
    let mut outcomes = BTreeSet::new();
    for (seed, names, blocks, most_updates) in [(1, 3, 250, 8), (2, 12, 60, 40), (3, 900, 2, 900)] {
        let mut registry =
            Registry::of(Level::NEWEST, "n0 NS ns.n0\nns.n0 A 192.0.2.1\nn1 NS ns.n0\n");
        registry.set_role("r3", Role::Backend);
        registry.order(Verb::Reserve, &["n2.co"]).unwrap();
        let limit = DeletionLimit::PerHour(1);
        order(
            &mut registry.log,
            Action::SetBrake { registrar: Some("r1".into()), deletions: limit, quota: None },
        )
        .unwrap();
        let limit = septet_ledger::RedirectionLimit::PerHour(10);
        order(&mut registry.log, Action::LimitRedirections { registrar: Some("r2".into()), limit })
            .unwrap();
        let (dice, mut state) = (&mut StdRng::seed_from_u64(seed), registry.log.state().clone());
        let (cluster, mut sent) = (registry.log.cluster.clone(), Vec::new());
        let mut ledger = Ledger::new(cluster.clone(), &state);
        for _ in 0..blocks {
            let (start, last) = (sent.len(), *ledger.progress());
            let changes = septet_ledger::chain::Chain::of(&state.books).open_volume().changes.end;
            for _ in 0..dice.random_range(most_updates / 2..most_updates) {
                let lines = random_update(dice, names, ledger.serial(), changes);
                let replay =
                    sent[start.saturating_sub(3)..].choose(dice).filter(|_| dice.random_bool(0.05));
                sent.push(
                    replay.cloned().unwrap_or_else(|| {
                        registry.sign(*[1, 2, 3, 3].choose(dice).unwrap(), &lines)
                    }),
                );
            }
            let (height, time_ms, updates) =
                (last.height + 1, last.time_ms + 10, sent[start..].to_vec());
            let block = Block {
                epoch: last.epoch,
                view: height,
                height,
                parent: last.digest,
                time_ms,
                uptime_ms: time_ms,
                leader: 1,
                updates,
                ..Block::default()
            };
            let digest = block.digest();
            let executed = execute_both_ways(
                &mut ledger,
                (&cluster.origin, &state),
                &Finalized::by_consensus(block.into(), digest),
            );
            if let Some(executed) = executed {
                state =
                    state.assemble(&executed, &vec![[0; 64]; executed.zone.messages().len()]).state;
            }
        }
        let requests = sent.into_iter().map(|it| Request::parse(it, &cluster.origin).unwrap());
        outcomes.extend(requests.map(|it| format!("{:?}", state.outcome(&it))));
    }
    for wanted in [
        "Ok",
        "NotOwner",
        "NameInUse",
        "StatusDiffers",
        "SerialChanged",
        "AboveOtherNames",
        "Braked",
        "TooManyRedirections",
        "NameLikeHash",
    ] {
        assert!(outcomes.iter().any(|it| it.contains(wanted)), "no {wanted} among {outcomes:?}");
    }
}
