//! Prints what signing and dealing cost one site, on one core.
//!
//!     cargo run --release -p septet-threshold --example costs
//!
//! With an algorithm and sizes, such as `-- 13 1 32 512`, it prints only the least time of a second's
//! honest batches among seven sites. That suits a profiler, or a busy machine.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use rand::rngs::ThreadRng;
use septet_threshold::generic::{Batch, Resharing, Scheme, Share};
use septet_threshold::{Committed, Ed25519, OneTimeSecret, Packet, Round, p256::P256};

fn main() {
    let numbers = std::env::args().skip(1).map(|it| it.parse().expect("only numbers"));
    match &Vec::from_iter(numbers)[..] {
        [13, sizes @ ..] => print_least::<P256>(sizes),
        [15, sizes @ ..] => print_least::<Ed25519>(sizes),
        _ => {
            print_costs::<Ed25519>();
            print_costs::<P256>();
        }
    }
}

fn messages(count: usize) -> Vec<Vec<u8>> {
    (0..count).map(|i| format!("{i:0>150}").into_bytes()).collect()
}

fn print_least<C: Scheme>(sizes: &[usize]) {
    let rng = &mut rand::rng();
    let shares = reshare::<C>(7, &[], rng);
    print!("{}, microseconds a signature:", C::NAME);
    for &size in sizes {
        let messages = messages(size);
        let (packets, start) = (honest_packets(&shares, &messages, rng), Instant::now());
        let runs = (0..).take_while(|_| start.elapsed().as_secs() < 1);
        let times = runs.map(|_| median_ms(1, || sign(&shares, &messages, &packets, rng)));
        print!(" batch-{size}={:.1}", 1e3 * times.fold(f64::MAX, f64::min) / size as f64);
    }
    println!();
}

fn print_costs<C: Scheme>() {
    println!("{}", C::NAME);
    let rng = &mut rand::rng();
    for n in [4, 7, 10] {
        let generated = reshare::<C>(n, &[], rng);
        let shares = reshare(n, &generated, rng);
        for size in [1, 32, 1024] {
            let messages = messages(size);
            let honest = honest_packets(&shares, &messages, rng);
            print!("n={n} batch={size}, microseconds a signature:");
            for lie_in in [None, Some(Round::Nonces), Some(Round::Shares)] {
                let packets = with_lies(&shares, &messages, &honest, lie_in);
                let ms = median_ms(9.max(600 / size), || sign(&shares, &messages, &packets, rng));
                let case = lie_in.map_or("clean".into(), |r| format!("liars-round-{}", r as u8));
                print!(" {case}={:.0}", 1e3 * ms / size as f64);
            }
            println!();
        }
    }
}

fn median_ms<T>(runs: usize, mut work: impl FnMut() -> T) -> f64 {
    let time = |_| {
        let start = Instant::now();
        black_box(work());
        1e3 * start.elapsed().as_secs_f64()
    };
    let mut times: Vec<f64> = (0..runs).map(time).collect();
    times.sort_by(f64::total_cmp);
    times[runs / 2]
}

/// Refreshes `old` and prints the costs, or generates a key if there are no old shares.
fn reshare<C: Scheme>(n: u8, old: &[Arc<Share<C>>], rng: &mut ThreadRng) -> Vec<Arc<Share<C>>> {
    let secrets: Vec<_> = (0..n).map(|_| OneTimeSecret::generate(rng)).collect();
    let resharing = Resharing {
        cluster: [0; 32],
        number: old.len() as u64,
        recipients: secrets.iter().map(OneTimeSecret::public).collect(),
        previous: old.first().map(|share| share.sharing().clone()),
    };
    let mut deal = |dealer: u8| {
        let share = old.get(usize::from(dealer) - 1).map(Arc::as_ref);
        (dealer, resharing.deal(dealer, share, rng).unwrap())
    };
    let dealings: Vec<_> = (1..=n / 3 + 1).map(&mut deal).collect();
    let sharing = resharing.combine(&dealings).unwrap();
    let receive = |site: u8| resharing.receive(&dealings, site, &secrets[usize::from(site) - 1]);
    if !old.is_empty() {
        let (dealing, summands) = (&dealings[0].1, receive(1).unwrap());
        println!(
            "n={n} ms: deal={:.1} admit={:.1} check={:.1} combine={:.1} receive={:.1} load={:.1}",
            median_ms(9, || deal(1)),
            median_ms(9, || resharing.admit(1, dealing).unwrap()),
            median_ms(9, || resharing.check(1, dealing, 1, &secrets[0]).unwrap()),
            median_ms(9, || resharing.combine(&dealings).unwrap()),
            median_ms(9, || receive(1).unwrap()),
            median_ms(9, || Share::load(&sharing, 1, &summands).unwrap()),
        );
        println!(
            "n={n} bytes: dealing={} sharing={} summands={}",
            borsh::object_length(dealing).unwrap(),
            borsh::object_length(&sharing).unwrap(),
            summands.to_bytes().len(),
        );
    }
    let load = |site| Arc::new(Share::load(&sharing, site, &receive(site).unwrap()).unwrap());
    (1..=n).map(load).collect()
}

/// What the last site, the one that is timed, gets from the others: round 1, and then round 2.
fn honest_packets<C: Scheme>(
    shares: &[Arc<Share<C>>],
    messages: &[Vec<u8>],
    rng: &mut ThreadRng,
) -> Vec<(u8, Packet)> {
    let last = shares.len() as u8;
    let start = |share: &Arc<Share<C>>| Batch::start(share.clone(), messages.to_vec(), rng);
    let mut batches: Vec<_> = shares.iter().map(start).collect();
    let mut packets = Vec::new();
    for site in 1..last {
        let rows: Vec<_> = batches.iter().map(|batch| batch.packets_for(site)).collect();
        let batch = &mut batches[usize::from(site) - 1];
        batch.commit(Committed::by_finalized_block());
        for (from, sent) in (1..).zip(rows) {
            sent.into_iter().for_each(|packet| batch.receive(from, packet));
        }
        packets.extend(batch.packets_for(last).into_iter().map(|packet| (site, packet)));
    }
    packets.sort_by_key(|(_, packet)| packet.round());
    packets
}

/// The first f sites to arrive each replace one value with another site's, at different
/// positions late in the batch, which is where a lie takes longest to find.
fn with_lies<C: Scheme>(
    shares: &[Arc<Share<C>>],
    messages: &[Vec<u8>],
    honest: &[(u8, Packet)],
    round: Option<Round>,
) -> Vec<(u8, Packet)> {
    let mut packets = honest.to_vec();
    let Some(round) = round else { return packets };
    let first = if round == Round::Nonces { 0 } else { shares.len() - 1 };
    for liar in 0..shares.len() / 3 {
        let position = messages.len().saturating_sub(1 + liar);
        let mut row = honest[first + liar].1.row().to_vec();
        let words = C::WORDS * position..C::WORDS * (position + 1);
        row[words.clone()].copy_from_slice(&honest[first + liar + 1].1.row()[words]);
        let lie = Packet::new(&shares[liar], messages, round, row, shares.len() as u8);
        packets[first + liar].1 = lie.unwrap();
    }
    packets
}

/// All that the last site does for one batch.
fn sign<C: Scheme>(
    shares: &[Arc<Share<C>>],
    messages: &[Vec<u8>],
    packets: &[(u8, Packet)],
    rng: &mut ThreadRng,
) -> Vec<Vec<Packet>> {
    let mut batch = Batch::start(shares[shares.len() - 1].clone(), messages.to_vec(), rng);
    batch.commit(Committed::by_finalized_block());
    packets.iter().for_each(|(from, packet)| batch.receive(*from, packet.clone()));
    assert!(batch.signatures().is_some());
    (1..shares.len() as u8).map(|to| batch.packets_for(to)).collect()
}
