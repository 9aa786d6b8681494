//! When a guard tells `nsupdate` that its update is saved (Rule 3.6).

use super::{
    ALL,
    stage::*,
    updates::{keyed_guard, tsig_key, update},
};
use crate::{
    name, origin,
    signing::{SAVED, Voice, framed},
    submit::receive,
};
use bytes::Bytes;
use domain::{base::iana::Class, rdata::tsig::Time48, tsig::ClientTransaction};
use septet_client::{
    RegistrarKey, Update,
    guard::{Guard, TsigKey},
};
use septet_ledger::update::acknowledgment;
use septet_server::REPEAT_WAIT;
use std::{
    collections::HashSet,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::SystemTime,
};
use tokio::{io::AsyncWriteExt, net::UdpSocket, time::Instant};

/// A guard, and sites that save every update.
struct Scene {
    guard: Guard,
    tsig: domain::tsig::Key,
    shown: Arc<Mutex<HashSet<Bytes>>>,
    /// So many sites say that any outcome is overtaken.
    overtaken_at: Arc<AtomicU8>,
    _stage: Stage,
}

impl Scene {
    /// With what each site says of the wait.
    fn new(must_wait: fn(u8) -> Option<bool>) -> Self {
        let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
        let shown = Arc::new(Mutex::new(HashSet::new()));
        let overtaken_at = Arc::new(AtomicU8::new(0));
        for site in ALL {
            let (shown, overtaken_at) = (shown.clone(), overtaken_at.clone());
            stage.play(site, move |_, message| {
                let update = acknowledgment::asked_for(&Bytes::copy_from_slice(message));
                shown.lock().unwrap().insert(update.filter(|_| message[2] == 0x28)?);
                let is_overtaken = site <= overtaken_at.load(Relaxed);
                let voice = Voice {
                    must_wait: must_wait(site),
                    is_overtaken,
                    ..Voice::new(site, &FIRST, 1)
                };
                Some(voice.reply(message, SAVED).split_off(2))
            });
        }
        let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
        let (tsig_file, tsig) = tsig_key(folder.path());
        let guard = keyed_guard(&stage, &key, TsigKey::load(&tsig_file).ok());
        Self { guard, tsig, shown, overtaken_at, _stage: stage }
    }

    fn message(&self, id: u16) -> Vec<u8> {
        let mut message = update(id, "ink.quill.", Class::IN);
        ClientTransaction::request(&self.tsig, &mut message, Time48::now()).unwrap();
        message.finish()
    }
}

/// H11. The two hostile sites of the last scene cannot waive it.
#[tokio::test]
async fn a_reply_waits_unless_enough_sites_have_signed_that_it_need_not() {
    let scenes: [fn(u8) -> _; 3] = [|_| None, |_| Some(true), |site| (site < 3).then_some(false)];
    for must_wait in scenes {
        let (scene, mut reply) = (Scene::new(must_wait), [0; 1232]);
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let over_udp = async {
            let began = Instant::now();
            socket.send_to(&scene.message(1), scene.guard.address()).await.unwrap();
            socket.recv(&mut reply).await.unwrap();
            (reply[3] & 0xf, began.elapsed() >= REPEAT_WAIT)
        };
        let over_tcp = async {
            let began = Instant::now();
            let reply = exchange(&scene.guard, &scene.message(2)).await;
            (reply.header().rcode().to_int(), began.elapsed() >= REPEAT_WAIT)
        };
        assert_eq!(tokio::join!(over_udp, over_tcp), ((0, true), (0, true)));
    }
}

/// H49. They are more than a guard works on at once. If each waited in turn, that would take a minute.
#[tokio::test]
async fn a_reply_that_waits_holds_up_no_later_update_of_its_connection() {
    const COUNT: u16 = 60;
    let scene = Scene::new(|_| Some(true));
    let mut stream = connect(&scene.guard, 1).await;
    let messages = Vec::from_iter((0..COUNT).flat_map(|id| framed(&scene.message(id))));
    let began = Instant::now();
    stream.write_all(&messages).await.unwrap();
    stream.shutdown().await.unwrap();
    for _ in 0..COUNT {
        assert_eq!(receive(&mut stream).await.unwrap()[3] & 0xf, 0);
    }
    assert!((REPEAT_WAIT..20 * REPEAT_WAIT).contains(&began.elapsed()));
    assert_eq!(scene.shown.lock().unwrap().len(), usize::from(COUNT));
}

/// If each waited, that would take a minute.
#[tokio::test]
async fn two_hostile_sites_cannot_make_a_reply_wait() {
    let (scene, began) = (Scene::new(|site| Some(site < 3)), Instant::now());
    for id in 0..60 {
        assert_eq!(exchange(&scene.guard, &scene.message(id)).await.header().rcode().to_int(), 0);
    }
    assert!(began.elapsed() < 20 * REPEAT_WAIT);
}

/// Bug 860. Two hostile sites can neither hide that from a guard that has told the outcome, nor feign it.
#[tokio::test]
async fn bytes_that_come_again_are_not_told_an_outcome_that_is_overtaken() {
    let (scene, key) = (Scene::new(|_| Some(false)), RegistrarKey::generate(name("r1.")));
    let with_sig0 = |_| {
        let update = Update::new(&origin()).sign_as_nsupdate(&key, SystemTime::now());
        update.unwrap().bytes().to_vec()
    };
    let kinds: [&dyn Fn(u16) -> Vec<u8>; 2] = [&with_sig0, &|id| scene.message(id)];
    let code = async |message: &[u8], overtaken_at| {
        scene.overtaken_at.store(overtaken_at, Relaxed);
        exchange(&scene.guard, message).await.header().rcode().to_int()
    };
    for make in kinds {
        let [first, late, told_elsewhere] = [1, 2, 3].map(make);
        let again = [code(&first, 0).await, code(&first, 2).await, code(&first, 5).await];
        assert_eq!(again, [0, 0, 2]);
        assert_eq!([code(&late, 6).await, code(&told_elsewhere, 7).await], [0, 2]);
    }
}
