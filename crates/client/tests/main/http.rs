//! Status and export, from replicas that may lie.

use super::*;
use septet_client::{ExportError, Wanted, export, fetch, operators, status};
use septet_ledger::{
    Account, Level, Pauses, PausesProof, Progress, Registrar, Role, Standing, Status, undelegated,
    update::acknowledgment::{
        Acknowledgment, Exchange, Finding, SealedRoster, fence_digest, newest_digest,
    },
};
use septet_zone::{
    Claim, Owner, Pending, Seal, Trie, Validity, proof::ProvenLeaf, testing::LocalSigner,
    trie::Summary,
};
use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

fn signer() -> LocalSigner {
    LocalSigner::new(Validity { inception: 1_000, expiration: 2_000 })
}

/// A version whose one delegation is named for its height.
fn version(height: u64) -> (Seal, Trie) {
    let text = format!(
        "quill. 60 SOA ns.net. me.net. 1 2 3 4 5\nquill. 60 NS ns.net.\nv{height}.quill. 60 NS ns.net.\n"
    );
    let zone = signer().sign_zone(&origin(), &text);
    (signer().seal(&origin(), &zone, height), zone)
}

fn image((seal, zone): (Seal, Trie)) -> Vec<u8> {
    let mut image = borsh::to_vec(&(seal, [0u8; 32])).unwrap();
    zone.write_to(&mut image).unwrap();
    image
}

/// A version with books and a roster, as it takes to prove one current.
#[derive(Clone, Copy)]
pub struct Sealed {
    height: u64,
    time_ms: u64,
    /// The length of the pause before the second block, which tells histories apart.
    pause_ms: u64,
    incarnation: u8,
    level: Level,
    pending: Option<Pending>,
    salt: Option<septet_zone::Salt>,
}

impl Sealed {
    pub fn at(height: u64) -> Self {
        Self {
            height,
            time_ms: 9_000 + height,
            pause_ms: 9_000,
            incarnation: 1,
            level: Level::NEWEST,
            pending: None,
            salt: None,
        }
    }

    fn zone(self) -> Trie {
        version(self.height).1.with_salt(self.salt)
    }

    pub fn between_ticks(self) -> Self {
        Self { pending: Some(Pending { versions: 1.try_into().unwrap(), since_height: 1 }), ..self }
    }

    fn books(self) -> Trie {
        let mut pauses = Pauses::default();
        pauses.note(2, self.pause_ms);
        let progress = borsh::to_vec(&Progress { level: self.level, ..Default::default() });
        let account = |number: u8| {
            let name = format!("r{number}");
            let account = Account {
                owner: Owner(number.into()),
                registrar: Registrar { sig0_name: format!("{name}."), name, public_key: [0; 32] },
                dates_before_key: Default::default(),
                earlier_keys: Vec::new(),
                suspended: false,
            };
            let key = std::array::from_fn(|at| if at == 0 { 0x50 } else { number });
            (key, borsh::to_vec(&account))
        };
        let pauses = (Pauses::KEY, borsh::to_vec(&pauses));
        let all = [([0; 20], progress), account(1), account(2), account(3), pauses];
        Trie::from_sorted(all.map(|(key, value)| (key, value.unwrap())))
    }

    fn roster(self) -> SealedRoster {
        let (seal, zone) = (version(self.height).0, self.zone());
        let root = septet_zone::seal::root(&zone.root(), &self.books().root());
        signing::seal(
            &[self.incarnation; 4],
            Claim { root, time_ms: self.time_ms, pending: self.pending, ..seal.claim },
        )
    }

    /// The reply to `/zone`, with the accounts whose bits are in `shown`, and the proof that ends it.
    fn image_parts(self, shown: u8) -> [Vec<u8>; 2] {
        let books = self.books();
        let mut image = borsh::to_vec(&(self.roster().seal, books.root())).unwrap();
        self.zone().write_to(&mut image).unwrap();
        let accounts = books.iter().filter(|(key, _)| key[0] == 0x50 && shown >> key[1] & 1 == 1);
        let accounts = Vec::from_iter(accounts.filter_map(|(key, _)| ProvenLeaf::of(&books, key)));
        borsh::to_writer(&mut image, &accounts).unwrap();
        [
            image,
            borsh::to_vec(&septet_zone::trie::Excerpt::of(&books, undelegated::prefix())).unwrap(),
        ]
    }

    fn body(self) -> Vec<u8> {
        self.image_parts(u8::MAX).concat()
    }

    /// The line that shows its history. The mock takes it from the front of an image into the reply's head.
    fn header(self) -> Vec<u8> {
        format!("{}: {}\r\n", PausesProof::HEADER, self.shown_by(0, None).trim_matches('"')).into()
    }

    pub fn image(self) -> Vec<u8> {
        [self.header(), self.body()].concat()
    }

    /// The reply of `site` to `/seal`.
    fn shown_by(self, site: u8, nonce: Option<u64>) -> String {
        let (books, SealedRoster { seal, voting_keys }) = (self.books(), self.roster());
        let entries = [Pauses::KEY, [0; 20]].map(|key| ProvenLeaf::of(&books, &key).unwrap());
        let roots = [self.zone().root(), books.root()];
        let mut reply = borsh::to_vec(&(&seal, roots, entries)).unwrap();
        if let Some(nonce) = nonce {
            let (zone_key, update) = (signing::zone_key(), newest_digest(nonce, &seal));
            let finding = Finding { zone_key, update, rcode: 0, extended_error: 0 };
            let signature = finding.sign(site, &signing::identity(site, self.incarnation));
            borsh::to_writer(&mut reply, &(signature, voting_keys)).unwrap();
        }
        format!("\"{}\"", hex::encode(reply))
    }
}

/// Starts a replica that claims a height and hands out an image, and returns its port.
fn replica(height: u64, image: Vec<u8>) -> u16 {
    serve(height, move |_| image.clone())
}

/// What `site` replies to a nonce, with the key of this `incarnation`, if it has a `fence`.
fn signed_fence(site: u8, incarnation: u8, fence: Option<u64>, nonce: u64) -> String {
    let signing::Voice { key, roster, .. } = signing::Voice::new(site, &[incarnation; 4], 1);
    let sign = |height| {
        let (zone_key, update) = (signing::zone_key(), fence_digest(nonce, height));
        let signature = Finding { zone_key, update, rcode: 0, extended_error: 0 }.sign(site, &key);
        (height, hex::encode(borsh::to_vec(&Acknowledgment { signature, roster }).unwrap()))
    };
    serde_json::to_string(&fence.map(sign)).unwrap()
}

/// Site `id`, which answers a nonce with a `fence` and the seal from `before`. It then hands out `image`,
/// and shows the seal from `after`.
fn fenced_replica(
    (id, height): (u8, u64),
    fence: impl Fn(u64) -> String + Send + 'static,
    (before, image, after): (Sealed, Vec<u8>, Sealed),
) -> u16 {
    let seal = move |nonce: Option<u64>| nonce.map_or(after, |_| before).shown_by(id, nonce);
    let status = Status { height, ..Status::default() };
    serve_signing(status, fence, seal, move |_| image.clone(), move |it| Some(signed(it, id, 1)))
}

fn signed(exchange: Exchange, site: u8, incarnation: u8) -> Acknowledgment {
    let roster = Sealed { incarnation, ..Sealed::at(4) }.roster();
    let (zone_key, update) = (signing::zone_key(), exchange.digest());
    let finding = Finding { zone_key, update, rcode: 0, extended_error: 0 };
    Acknowledgment { signature: finding.sign(site, &signing::identity(site, incarnation)), roster }
}

/// One that vouches for nothing, and whose `image` depends on what the client has.
fn serve(height: u64, image: impl Fn(Option<Summary>) -> Vec<u8> + Send + 'static) -> u16 {
    serve_all(Status { height, ..Status::default() }, |_| "null".into(), |_| "null".into(), image)
}

fn serve_all(
    status: Status,
    fence: impl Fn(u64) -> String + Send + 'static,
    seal: impl Fn(Option<u64>) -> String + Send + 'static,
    image: impl Fn(Option<Summary>) -> Vec<u8> + Send + 'static,
) -> u16 {
    serve_signing(status, fence, seal, image, |_| None)
}

fn serve_signing(
    status: Status,
    fence: impl Fn(u64) -> String + Send + 'static,
    seal: impl Fn(Option<u64>) -> String + Send + 'static,
    image: impl Fn(Option<Summary>) -> Vec<u8> + Send + 'static,
    sign: impl Fn(Exchange) -> Option<Acknowledgment> + Send + 'static,
) -> u16 {
    // A key's standing takes the place of the image.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let status = serde_json::to_vec(&status).unwrap();
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let mut reader = BufReader::new(&stream);
            let lines = reader.by_ref().lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let length = head.iter().find_map(|it| it.strip_prefix("content-length: "));
            let mut request = vec![0; length.map_or(0, |length| length.parse().unwrap())];
            reader.read_exact(&mut request).unwrap();
            let path = head[0].split(' ').nth(1).unwrap();
            let (path, query) = path.split_once('?').unwrap_or((path, ""));
            let mut body = match path.strip_prefix("/fence/") {
                Some(nonce) => fence(nonce.parse().unwrap()).into_bytes(),
                None if path == "/seal" => seal(query.parse().ok()).into_bytes(),
                None if path == "/zone" || path.starts_with("/standing/") => {
                    request.extend(hex::decode(query).unwrap());
                    image(Summary::from_bytes(request))
                }
                None => status.clone(),
            };
            let has_history = body.starts_with(PausesProof::HEADER.as_bytes());
            let end = body.iter().position(|it| has_history && *it == b'\n').map_or(0, |at| at + 1);
            let history = String::from_utf8(body.drain(..end).collect()).unwrap();
            let nonce = head.iter().find_map(|it| it.strip_prefix("septet-nonce: ")?.parse().ok());
            let exchange =
                |nonce| Exchange { nonce, path, request: &[], status: 200, reply: &body };
            let signed = nonce.map(exchange).and_then(&sign).map_or(String::new(), |it| {
                format!("septet-signature: {}\r\n", hex::encode(borsh::to_vec(&it).unwrap()))
            });
            let head = format!(
                "HTTP/1.1 200 OK\r\n{signed}{history}Content-Length: {}\r\n\r\n",
                body.len()
            );
            let _ = (&stream).write_all(&[head.as_bytes(), &body].concat());
        }
    });
    port
}

fn honest(height: u64) -> u16 {
    replica(height, image(version(height)))
}

/// Nothing can listen on this port.
const DEAD: u16 = 0;

/// The height of the export, after checking that the text is of that version.
fn exported(ports: [u16; 4]) -> Result<u64, ExportError> {
    let cluster = Cluster { dnskey: signer().key().dnskey_text(&origin()), ..cluster(ports) };
    let mut text = Vec::new();
    let height = export(&cluster, &mut text).map(|it| it.seal.claim.height);
    let text = String::from_utf8(text).unwrap();
    match &height {
        Ok(height) => assert!(text.contains(&format!("v{height}.quill.")), "{text}"),
        Err(_) => assert_eq!(text, ""),
    }
    height
}

#[test]
fn status_has_a_gap_for_a_replica_that_is_dead_or_silent() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let ports = [honest(5), DEAD, silent.local_addr().unwrap().port(), honest(6)];
    let heights = status(&cluster(ports)).into_iter().map(|status| Some(status?.height));
    assert_eq!(heights.collect::<Vec<_>>(), [Some(5), None, None, Some(6)]);
}

#[test]
fn export_takes_the_newest_version() {
    assert_eq!(exported([honest(5), DEAD, honest(7), honest(6)]).unwrap(), 7);
    assert_eq!(exported([DEAD, DEAD, honest(7), DEAD]).unwrap(), 7);
}

#[test]
fn export_is_not_lured_to_an_old_version() {
    assert_eq!(exported([replica(99, image(version(1))), honest(5), honest(5), DEAD]).unwrap(), 5);
    // What is stored may be ahead of what is served, at every site.
    let serving = |height| replica(9, image(version(height)));
    assert_eq!(exported([serving(6), serving(8), serving(7), DEAD]).unwrap(), 8);
}

/// Version 6 is acknowledged, and every site has stored only version 5 when it is first asked.
#[test]
fn export_has_an_update_that_is_saved_and_not_yet_sealed_or_says_that_it_may_not() {
    let exported = |ports| {
        let cluster = Cluster { dnskey: signer().key().dnskey_text(&origin()), ..cluster(ports) };
        export(&cluster, Vec::new()).map(|it| (it.seal.claim.height, it.is_fresh)).unwrap()
    };
    let signing = |id, fence| move |nonce| signed_fence(id, 1, fence, nonce);
    let serving = |height| (Sealed::at(5), Sealed::at(height).image(), Sealed::at(height));
    let site = |id, fence, serves| fenced_replica((id, 5), signing(id, fence), serving(serves));
    let liar = |fence| fenced_replica((1, 99), signing(1, Some(fence)), serving(5));
    for fence in [0, 99] {
        assert_eq!(
            exported([liar(fence), site(2, None, 5), site(3, Some(6), 6), site(4, Some(6), 6)]),
            (6, true)
        );
    }
    assert_eq!(exported([liar(5), site(2, Some(6), 5), site(3, Some(6), 5), DEAD]), (5, false));
    assert_eq!(exported([liar(5), site(2, None, 5), site(3, None, 5), DEAD]), (5, false));
}

/// It answers for every site, with version 5 and all that it can have to show for that.
#[test]
fn someone_on_the_path_cannot_pass_an_old_version_off_as_the_newest() {
    let is_fresh_with = |incarnation: fn(u8) -> u8, fence: fn(u8, u64) -> String| {
        let site = |id| {
            let before = Sealed { incarnation: incarnation(id), ..Sealed::at(4) };
            let shown = (before, Sealed::at(5).image(), Sealed::at(5));
            fenced_replica((id, 5), move |nonce| fence(id, nonce), shown)
        };
        export(&cluster([1, 2, 3, 4].map(site)), Vec::new()).unwrap().is_fresh
    };
    let is_fresh = |fence| is_fresh_with(|_| 1, fence);
    assert!(is_fresh(|site, nonce| signed_fence(site, 1, Some(5), nonce)), "with all keys it can");
    assert!(!is_fresh(|_, _| "5".into()), "with no signature");
    assert!(!is_fresh(|site, _| signed_fence(site, 1, Some(5), 0)), "with recorded replies");
    assert!(!is_fresh(|_, nonce| signed_fence(1, 1, Some(5), nonce)), "with one site's key");
    assert!(
        !is_fresh_with(|site| site, |site, nonce| signed_fence(site, site, Some(5), nonce)),
        "with one of each period"
    );
}

/// A site with a lease, which has stored `version` and hands out `image`.
pub fn serving(id: u8, version: Sealed, image: Vec<u8>) -> u16 {
    serving_by(id, version, move || image.clone())
}

pub fn serving_by(id: u8, version: Sealed, image: impl Fn() -> Vec<u8> + Send + 'static) -> u16 {
    let fence = move |nonce| signed_fence(id, 1, Some(version.height), nonce);
    let status = Status { height: version.height, ..Status::default() };
    serve_all(status, fence, move |nonce| version.shown_by(id, nonce), move |_| image())
}

/// Bug 632. The first site is forked, or lies: it then shows a later seal of the present history.
#[test]
fn a_history_that_a_rollback_has_lost_is_not_taken_for_the_present_one() {
    let (lost, present) = (Sealed { time_ms: 50, pause_ms: 1, ..Sealed::at(50) }, Sealed::at(5));
    for after in [lost, Sealed::at(50), Sealed::at(51)] {
        let first = fenced_replica((1, 50), |_| "null".into(), (lost, lost.image(), after));
        let [second, third] = [2, 3].map(|id| serving(id, present, present.image()));
        let exported = export(&cluster([first, second, third, DEAD]), Vec::new()).unwrap();
        assert_eq!((exported.seal.claim.height, exported.is_fresh), (5, true));
    }
}

/// The clocks were set back with the rollback, so a lost version lies between two present seals.
#[test]
fn nor_is_a_lost_version_whose_height_and_date_fit_the_present_history() {
    for level in [Level::V7, Level::NEWEST] {
        let at = |height| Sealed { level, ..Sealed::at(height) };
        let lost = Sealed { pause_ms: 1, ..at(6) };
        for history in [lost, at(7)] {
            let image = [history.header(), lost.body()].concat();
            let first = fenced_replica((1, 50), |_| "null".into(), (at(7), image, at(7)));
            let [second, third] = [2, 3].map(|id| serving(id, at(5), at(5).image()));
            let exported = export(&cluster([first, second, third, DEAD]), Vec::new()).unwrap();
            assert_eq!((exported.seal.claim.height, exported.is_fresh), (5, true));
        }
    }
}

/// Bug 892. A request to a silent site fails after 3 s.
#[test]
fn an_export_does_not_wait_for_a_silent_site() {
    let (silent, version) = (TcpListener::bind("127.0.0.1:0").unwrap(), Sealed::at(5));
    let [first, second, third] = [1, 2, 3].map(|id| serving(id, version, version.image()));
    let cluster = cluster([first, second, third, silent.local_addr().unwrap().port()]);
    let began = std::time::Instant::now();
    assert!(export(&cluster, Vec::new()).unwrap().is_fresh);
    assert!(began.elapsed().as_secs() < 3, "it has waited for {:?}", began.elapsed());
}

/// Bugs 630 and 635.
#[test]
fn neither_the_proof_of_held_names_nor_an_account_can_be_left_out() {
    let is_taken = |level, shown, proof_bytes: usize| {
        let version = Sealed { level, ..Sealed::at(5) };
        let [image, mut proof] = version.image_parts(shown);
        proof.truncate(proof_bytes);
        let image = [version.header(), image, proof].concat();
        let sites = [1, 2, 3, 4].map(|id| serving(id, version, image.clone()));
        fetch(&cluster(sites), Wanted { owners: true, at_once: false }, |_| {}).is_ok()
    };
    for level in [Level::V6, Level::NEWEST] {
        assert!(is_taken(level, 0b1110, usize::MAX));
        assert!(!is_taken(level, 0b1110, 0) && !is_taken(level, 0b1110, 9));
    }
    for shown in [0b0010, 0b0110, 0b1010] {
        assert!(!is_taken(Level::NEWEST, shown, usize::MAX), "{shown:b}");
    }
}

#[test]
fn only_a_site_of_an_earlier_release_can_leave_out_the_rights_and_none_can_forge_them() {
    let has_rights = |version: Sealed, proof_of: Option<&Trie>| {
        let proof = proof_of.map(|it| borsh::to_vec(&septet_ledger::RightsProof::of(it)).unwrap());
        let image = [version.image(), proof.unwrap_or_default()].concat();
        let sites = [1, 2, 3, 4].map(|id| serving(id, version, image.clone()));
        let fetched = fetch(&cluster(sites), Wanted { owners: true, at_once: false }, |_| {});
        fetched.ok().map(|it| it.keys.is_some())
    };
    let salt = Some(septet_zone::Salt([7; 32]));
    for (level, salt, without_proof) in
        [(Level::V8, None, Some(false)), (Level::V9, salt, Some(false)), (Level::V10, salt, None)]
    {
        let version = Sealed { level, salt, ..Sealed::at(5) };
        let (books, other) = (version.books(), Sealed { pause_ms: 9_999, ..version }.books());
        let found = [Some(&books), Some(&other), None].map(|it| has_rights(version, it));
        assert_eq!(found, [Some(true), None, without_proof], "level {level}");
    }
}

/// Bug 634. The site's first replica is replaced while it waits.
#[test]
fn an_export_waits_for_a_tick_of_the_serial_that_is_far_off() {
    let requests = AtomicU64::new(0);
    let at_tick = move |_| {
        let is_first = requests.fetch_add(1, Relaxed) == 0;
        std::thread::sleep(std::time::Duration::from_secs(if is_first { 1 } else { 16 }));
        if is_first { Vec::new() } else { image(version(5)) }
    };
    let status = Status { serial_period_ms: 60_000, ..Status::default() };
    let site = serve_all(status, |_| "null".into(), |_| "null".into(), at_tick);
    assert_eq!(exported([site, DEAD, DEAD, DEAD]).unwrap(), 5);
}

/// It shares nothing with another, so packing does not make it shorter.
fn long_host(number: u64) -> String {
    format!("{0}.{0}.{0}.h{number}.net.", "x".repeat(60))
}

/// Each reply is of a new version, in which some of all parts have changed, and ends after 400 kB.
#[test]
fn an_export_ends_though_every_download_breaks_off_and_the_zone_keeps_changing() {
    let zone_at = |height: u64| {
        let ttl = |n: u64| 60 + (0..=height).filter(|at| n % 50 == at % 50).count();
        let line = |n| format!("d{}.quill. {} NS {}\n", n / 3, ttl(n / 3), long_host(n));
        let names = (0..6_000).map(line);
        let apex = "quill. 60 SOA ns.net. me.net. 1 2 3 4 5\nquill. 60 NS ns.net.\n".to_owned();
        signer().sign_zone(&origin(), &String::from_iter([apex].into_iter().chain(names)))
    };
    let newest = Arc::new(AtomicU64::new(0));
    let site = |()| {
        let newest = newest.clone();
        let image = move |has: Option<Summary>| {
            let height = newest.fetch_add(1, Relaxed) + 1;
            assert!(height < 20, "the export makes no headway");
            let zone = zone_at(height);
            let seal = signer().seal(&origin(), &zone, height);
            let mut image = borsh::to_vec(&(seal, [0u8; 32])).unwrap();
            match has {
                Some(has) => zone.write_rest_to(&has, &mut image).unwrap(),
                None => zone.write_to(&mut image).unwrap(),
            }
            image.truncate(400_000);
            image
        };
        serve(0, image)
    };
    let mut text = Vec::new();
    let seal = export(&cluster([(); 4].map(site)), &mut text).unwrap().seal;
    assert!(seal.claim.height > 4, "one round was enough");
    let zone = zone_at(seal.claim.height);
    let mut expected = Vec::new();
    let snapshot = septet_zone::Snapshot::new(origin(), signer().key(), zone, seal);
    septet_zone::export(&snapshot, &mut expected).unwrap();
    assert!(text == expected);
}

#[test]
fn a_liar_that_sends_one_genuine_chunk_again_and_again_does_not_keep_the_export_going() {
    let names = (0..2_000).map(|n| format!("d{n}.quill. 60 NS {}\n", long_host(n)));
    let apex = "quill. 60 SOA ns.net. me.net. 1 2 3 4 5\nquill. 60 NS ns.net.\n".to_owned();
    let zone = signer().sign_zone(&origin(), &String::from_iter([apex].into_iter().chain(names)));
    let mut reply = image((signer().seal(&origin(), &zone, 9), zone));
    reply.truncate(270_000);
    let turns = Arc::new(AtomicU64::new(0));
    let counted = turns.clone();
    let again = move |_| match counted.fetch_add(1, Relaxed) {
        ..200 => reply.clone(),
        _ => Vec::new(),
    };
    assert!(exported([serve(9, again), DEAD, DEAD, DEAD]).is_err());
    assert!(turns.load(Relaxed) < 200, "it went on for as long as the liar did");
}

/// Keys that collide make a chunk take 70 times its length in memory. These replies end where the
/// chunk would begin, so a client that went on to read it would find it cut short.
#[test]
fn export_reads_no_chunk_that_is_oversized_or_not_under_the_seal() {
    let (seal, zone) = version(9);
    for (hash, length_bytes) in [([0; 32], 1_000), (zone.root(), 64u64 << 20)] {
        let rows = vec![([0u8; 21], hash, length_bytes)];
        let table = borsh::to_vec(&(*b"septtrie", 1u32, rows)).unwrap();
        let head = borsh::to_vec(&(&seal, [0u8; 32])).unwrap();
        let liar = replica(9, [&head[..], &table, blake3::hash(&table).as_bytes()].concat());
        let error = exported([liar, DEAD, DEAD, DEAD]).unwrap_err().to_string();
        assert!(error.contains("does not match its seal"), "{error}");
    }
}

#[test]
fn export_writes_nothing_that_fails_its_seal() {
    let (seal, zone) = version(9);
    let mut forged = seal.clone();
    forged.claim.height += 1;
    let mut cut_short = image(version(9));
    cut_short.pop();
    for (image, problem) in [
        (image((forged, zone)), "not signed with"),
        (image((seal, version(8).1)), "does not match its seal"),
        (cut_short, "site 1 at"),
    ] {
        let liar = replica(9, image);
        assert_eq!(exported([liar, honest(5), DEAD, DEAD]).unwrap(), 5);
        let error = exported([liar, DEAD, DEAD, DEAD]).unwrap_err().to_string();
        assert!(error.contains(problem), "{error}");
    }
}

/// Bug 1370. An order has lowered the limit from 9 to 1, and is done at sites 1 and 2.
#[test]
fn a_limit_that_was_just_set_is_not_outvoted_by_sites_that_lack_it() {
    let site = |id, has_lease: bool| {
        let limit = Arc::new(AtomicU64::new(if id <= 2 { 1 } else { 9 }));
        let told = limit.clone();
        let fence = move |nonce| {
            signed_fence(id, 1, has_lease.then_some(5).inspect(|_| limit.store(1, Relaxed)), nonce)
        };
        let standing = move |_| {
            let (registrar, deletions_per_hour) = ("r1".into(), Some(told.load(Relaxed)));
            let role = Role::Registrar;
            serde_json::to_vec(&Standing {
                registrar,
                role,
                deletions_per_hour,
                ..Standing::default()
            })
            .unwrap()
        };
        let status = Status { height: 4 + u64::from(has_lease), ..Status::default() };
        let seal = move |nonce| Sealed::at(4).shown_by(id, nonce);
        serve_signing(status, fence, seal, standing, move |it| Some(signed(it, id, 1)))
    };
    // Site 3 has the order once it has shown its fence. Site 4 is cut off.
    let cluster = cluster([1, 2, 3, 4].map(|id| site(id, id < 4)));
    let told = operators::standing(&cluster, &name("r1"));
    assert_eq!(told.unwrap().deletions_left(), Some(1));
}

/// Someone on the path passes the sites' other statements on, and replaces what they tell of a key.
#[test]
fn a_standing_counts_only_if_its_sites_have_signed_it_for_this_request() {
    type Forgery = fn(&mut Exchange, u8) -> Option<(u8, u8)>;
    let is_believed = |level, forge: Forgery| {
        let ports = [1, 2, 3, 4].map(|id| {
            let sign = move |mut exchange: Exchange| {
                let is_status = exchange.path == "/status";
                let (site, incarnation) =
                    if is_status { (id, 2) } else { forge(&mut exchange, id)? };
                Some(signed(exchange, site, incarnation))
            };
            serve_signing(
                Status { height: 5, ..Status::default() },
                move |nonce| signed_fence(id, 2, Some(5), nonce),
                move |nonce| Sealed { level, incarnation: 2, ..Sealed::at(5) }.shown_by(id, nonce),
                |_| serde_json::to_vec(&Standing::default()).unwrap(),
                sign,
            )
        });
        operators::standing(&cluster(ports), &name("r1")).map(|it| it == Standing::default())
    };
    assert_eq!(is_believed(Level::NEWEST, |_, id| Some((id, 2))), Some(true));
    assert_eq!(is_believed(Level::V7, |_, _| None), None, "an old level needs no signature");
    let forgeries: [(&str, Forgery); 6] = [
        ("no signature", |_, _| None),
        ("one site's key", |_, _| Some((1, 2))),
        ("earlier keys", |_, id| Some((id, 1))),
        ("a recorded reply", |it, id| {
            it.nonce = 0;
            Some((id, 2))
        }),
        ("another name's reply", |it, id| {
            it.path = "/standing/00";
            Some((id, 2))
        }),
        ("another body", |it, id| {
            it.reply = b"{}";
            Some((id, 2))
        }),
    ];
    for (what, forge) in forgeries {
        assert_eq!(is_believed(Level::NEWEST, forge), None, "a forgery is believed: {what}");
    }
}

/// Bug 778.
#[test]
fn no_status_is_believed_unsigned_even_at_an_old_level() {
    let ports = [1, 2, 3, 4].map(|id| {
        let seal = move |nonce| Sealed { level: Level::V7, ..Sealed::at(5) }.shown_by(id, nonce);
        let status = Status { max_level: Level::V7, ..Status::default() };
        serve_all(status, |_| "null".into(), seal, |_| Vec::new())
    });
    let reports = septet_client::Reporters::ask(&cluster(ports)).1;
    assert_eq!(reports.iter().flatten().filter(|it| !it.is_genuine).count(), 4);
    assert!(septet_client::signed_status(&cluster(ports)).iter().all(Option::is_none));
}
