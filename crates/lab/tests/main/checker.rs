//! The benchmark's checks pass true answers, and catch planted ones.

use bytes::Bytes;
use futures::future::BoxFuture;
use septet_lab::{
    Rcode, Rtype,
    cluster::PATIENCE,
    dns::{self, Record, Reply, Summary},
    model::{Change, Checker, Exchange, Model, Question, Subject, Verdict},
    zone::Zone,
};
use septet_server::{Exposed, Served, Server, Sockets, Updates, View};
use septet_zone::{Name, Snapshot, Validity, testing::LocalSigner};
use std::{collections::HashSet, net::SocketAddr, sync::Arc, time::SystemTime};
use tokio::runtime::Runtime;

const SIZE: u32 = 200;

fn model() -> Model {
    Model::new(Zone::new(SIZE), 150, 1_000)
}

/// One server with a whole key, in place of a cluster.
struct Honest {
    zone: Zone,
    address: SocketAddr,
    dnskey: String,
    _running: (Server, Runtime),
}

struct NoUpdates;

impl Updates for NoUpdates {
    fn submit(&self, _: Bytes) -> BoxFuture<'static, septet_server::Verdict> {
        unreachable!("these tests send no update")
    }
}

impl Honest {
    /// Serves the model's zone with `changes` made, signed `age_s` ago for a day.
    fn new(model: &Model, changes: &[Change], age_s: u32) -> Self {
        let (zone, mut file) = (model.zone().clone(), Vec::new());
        zone.write(&mut file).unwrap();
        let mut text = String::from_utf8(file).unwrap();
        for change in changes {
            for entry in change.before.iter().flat_map(|old| old.entries()) {
                text = text.replace(&format!("\n{entry}\n"), "\n");
            }
            text.extend(
                change.after.iter().flat_map(|new| new.entries()).map(|e| format!("{e}\n")),
            );
        }
        let inception = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32 - age_s;
        let signer = LocalSigner::new(Validity { inception, expiration: inception + 86_400 });
        let origin: Name = zone.origin.parse().unwrap();
        let trie = signer.sign_zone(&origin, &text);
        let (seal, dnskey) = (signer.seal(&origin, &trie, 1), signer.key().dnskey_text(&origin));
        let exposed = Exposed::default();
        let snapshot = Snapshot::new(origin, signer.key(), trie, seal);
        exposed.publish(View::settled(Served {
            snapshot,
            books_root: [0; 32],
            roster: vec![],
            pauses: None,
        }));

        let sockets = Sockets::bind(&["127.0.0.1:0".parse().unwrap()], 1).unwrap();
        let (address, runtime) = (sockets.udp[0].local_addr().unwrap(), Runtime::new().unwrap());
        let serve = async { septet_server::serve(sockets, exposed, Arc::new(NoUpdates)).unwrap() };
        Self { zone, address, dnskey, _running: (runtime.block_on(serve), runtime) }
    }

    fn ask(&self, question: Question) -> (Exchange, Reply) {
        let reply = dns::ask(self.address, &question.name(&self.zone), question.rtype, PATIENCE);
        (Exchange { question, sent_ns: 2_000, received_ns: 3_000 }, reply.unwrap())
    }
}

fn referral(index: u32) -> Question {
    Question { host: "www.", ..Question::new(Subject::Name(index), Rtype::A) }
}

fn is_wrong(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::Wrong(_))
}

/// Every reply that differs from `reply` in one flag or one record.
fn forgeries(reply: &Reply) -> Vec<Reply> {
    let sections: [fn(&mut Reply) -> &mut Vec<Record>; 3] =
        [|r| &mut r.answer, |r| &mut r.authority, |r| &mut r.additional];
    let edits: [fn(&mut Vec<Record>, usize); 6] = [
        |records, i| drop(records.remove(i)),
        |records, i| records.push(records[i].clone()),
        |records, i| records[i].ttl += 1,
        |records, i| records[i].name.insert(0, 'x'),
        |records, i| records[i].rdata[1] ^= 1,
        |records, i| *records[i].rdata.last_mut().unwrap() ^= 1,
    ];
    let rcode = if reply.rcode == Rcode::NOERROR { Rcode::NXDOMAIN } else { Rcode::NOERROR };
    let mut forgeries = vec![
        Reply { rcode, ..reply.clone() },
        Reply { authoritative: !reply.authoritative, ..reply.clone() },
    ];
    for section in sections {
        for i in 0..section(&mut reply.clone()).len() {
            forgeries.extend(edits.map(|edit| {
                let mut forgery = reply.clone();
                edit(section(&mut forgery), i);
                forgery
            }));
        }
    }
    forgeries
}

#[test]
fn true_answers_pass_and_every_change_to_one_is_caught() {
    let model = model();
    let server = Honest::new(&model, &[], 60);
    let mut checker = Checker::new(&model, &server.dnskey).unwrap();
    let mut questions = vec![
        Question::new(Subject::Apex, Rtype::SOA),
        Question::new(Subject::Apex, Rtype::DNSKEY),
        Question::new(Subject::Absent(u64::MAX), Rtype::A),
    ];
    for index in 0..SIZE + 20 {
        questions.extend([referral(index), Question::new(Subject::Name(index), Rtype::DS)]);
    }
    let mut types = HashSet::new();
    for question in questions {
        let (exchange, reply) = server.ask(question);
        assert_eq!(checker.judge(&exchange, &reply), Verdict::Right, "{question:?}");
        assert_eq!(model.judge_code(&exchange, reply.rcode), Verdict::Right);
        types.extend(reply.authority.iter().chain(&reply.additional).map(|record| record.rtype));
        for forgery in forgeries(&reply) {
            assert!(is_wrong(checker.judge(&exchange, &forgery)), "{question:?}: {forgery:#?}");
            let by_code = model.judge_code(&exchange, forgery.rcode);
            assert_eq!(is_wrong(by_code), forgery.rcode != reply.rcode);
        }
    }
    assert!([Rtype::DS, Rtype::NSEC3, Rtype::A, Rtype::AAAA].iter().all(|t| types.contains(t)));
}

#[test]
fn a_signed_proof_about_another_name_is_caught() {
    let model = model();
    let server = Honest::new(&model, &[], 60);
    let mut checker = Checker::new(&model, &server.dnskey).unwrap();
    let mut unsigned = (0..SIZE).filter(|&index| model.zone().delegation(index).ds.is_none());
    let no_ds = [(); 2].map(|()| Subject::Name(unsigned.next().unwrap()));
    for subjects in [no_ds, [Subject::Absent(1 << 40), Subject::Absent(3 << 40)]] {
        let [(exchange, _), (_, other)] = subjects.map(|s| server.ask(Question::new(s, Rtype::DS)));
        let verdict = checker.judge(&exchange, &other);
        assert!(matches!(&verdict, Verdict::Wrong(why) if why.contains("no NSEC3")), "{verdict:?}");
    }
}

#[test]
fn an_expired_signature_is_caught() {
    let model = model();
    let server = Honest::new(&model, &[], 2 * 86_400);
    let (exchange, reply) = server.ask(referral(0));
    assert!(is_wrong(Checker::new(&model, &server.dnskey).unwrap().judge(&exchange, &reply)));
}

#[test]
fn an_update_may_show_once_sent_and_must_show_once_saved() {
    let model = model();
    let servers = [Honest::new(&model, &[], 60), Honest::new(&model, model.changes(), 60)];
    let mut checker = Checker::new(&model, &servers[0].dnskey).unwrap();
    for change in model.changes() {
        let [(exchange, old), (_, new)] = servers.each_ref().map(|s| s.ask(referral(change.index)));
        assert!(is_wrong(checker.judge(&exchange, &new)), "nobody has sent {change:?}");

        change.note_sent(1_000);
        assert_eq!(checker.judge(&exchange, &old), Verdict::Right);
        assert_eq!(checker.judge(&exchange, &new), Verdict::Right);
        let earlier = Exchange { sent_ns: 0, received_ns: 999, ..exchange };
        assert!(is_wrong(checker.judge(&earlier, &new)));

        change.note_saved(1_500);
        assert_eq!(checker.judge(&exchange, &new), Verdict::Right);
        assert_eq!(checker.judge(&exchange, &old), Verdict::Stale);
        assert_eq!(checker.judge(&Exchange { sent_ns: 1_499, ..exchange }, &old), Verdict::Right);
        assert_eq!(checker.judge(&exchange, &Reply { marked: true, ..old }), Verdict::Stale);
    }
}

#[test]
fn only_extended_error_3_is_a_mark() {
    for (code, marked) in [(3, true), (20, false)] {
        let mut reply = Vec::new();
        dns::push_query(&mut reply, 7, "quill.", Rtype::SOA, true);
        reply[2] |= 0x80;
        reply.pop();
        // The length of the options, two bytes of padding, and the error.
        reply.extend([12, 0, 12, 0, 2, 0, 0, 0, 15, 0, 2, 0, code]);
        assert_eq!(Reply::parse(&reply).unwrap().marked, marked);
        assert!((0..reply.len()).all(|length| Summary::of(&reply[..length]).is_none()));
    }
}

#[test]
fn the_generated_zone_has_distinct_names_and_uneven_owners() {
    let zone = Zone { registrars: 10, ..Zone::new(100_000) };
    let names: HashSet<_> = (0..zone.size).map(|index| zone.name(index)).collect();
    assert_eq!(names.len(), 100_000);
    let owned = |owner| (0..zone.size).filter(|&index| zone.owner(index) == owner).count();
    assert_eq!((1..=10).map(owned).sum::<usize>(), 100_000);
    assert!(owned(1) > 5 * owned(10) && owned(10) > 0);
}

#[test]
fn a_real_zone_has_rare_sets_of_servers_sibling_glue_and_its_share_of_ds() {
    let makeup = septet_lab::zone::Makeup { ds_percent: Some(5), shape: None };
    let zone = Zone { makeup, ..Zone::new(160_000_000) };
    let sample = Vec::from_iter((0..zone.size).step_by(8_000).map(|index| zone.delegation(index)));
    let percent = |count: usize| 100 * count / sample.len();
    let mut uses = std::collections::HashMap::<_, u32>::new();
    for delegation in &sample {
        *uses.entry(Vec::from_iter(delegation.servers.iter().map(|it| &it.name))).or_default() += 1;
    }
    let has_sibling = sample.iter().filter(|it| !it.servers[0].sibling_glue.is_empty());
    assert!((20..50).contains(&percent(uses.values().filter(|count| **count == 1).count())));
    assert!((55..80).contains(&percent(has_sibling.count())));
    assert!((4..6).contains(&percent(sample.iter().filter(|it| it.ds.is_some()).count())));

    let same_syllables = (7..Zone::MAX_SIZE).step_by(90_usize.pow(4));
    assert_eq!(HashSet::<_>::from_iter(same_syllables.map(|index| zone.name(index))).len(), 61);
}
