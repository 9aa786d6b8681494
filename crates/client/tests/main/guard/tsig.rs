//! What a stock client is told when something is wrong with its message, its key or its clock.

use super::{ALL, stage::*, updates::*};
use crate::{
    name, origin,
    signing::{SAVED, framed},
    submit::receive,
};
use domain::{
    base::{
        Message,
        iana::{Class, OptRcode, Rcode},
    },
    rdata::tsig::Time48,
    tsig::{ClientTransaction, ValidationError},
};
use septet_client::{
    DEFAULT_LIFETIME, RegistrarKey, Update,
    guard::{Mode, TsigKey},
};
use std::time::{Duration, SystemTime};
use tokio::io::AsyncWriteExt;

#[tokio::test]
async fn a_late_copy_gets_a_signed_reply_and_a_guard_without_the_key_says_badkey() {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    let _updates = decide(&stage, |_| SAVED);
    let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
    let (tsig_file, tsig) = tsig_key(folder.path());
    let signed = [(0, Class::IN), (1, Class::NONE)].map(|(id, class)| {
        let mut message = update(id, "ink.quill.", class);
        (ClientTransaction::request(&tsig, &mut message, Time48::now()).unwrap(), message.finish())
    });
    let check = |reply: &[u8]| {
        let transaction = &signed[usize::from(reply[1])].0;
        transaction.answer(&mut Message::from_octets(reply.to_vec()).unwrap(), Time48::now())
    };
    let guard = keyed_guard(&stage, &key, TsigKey::load(&tsig_file).ok());
    let mut stream = connect(&guard, 1).await;
    stream.write_all(&[0, 1, 0].map(|id| framed(&signed[id].1)).concat()).await.unwrap();
    for _ in 0..3 {
        check(&receive(&mut stream).await.unwrap()).unwrap();
    }
    let reply = exchange(&keyed_guard(&stage, &key, None), &signed[0].1).await;
    assert!(matches!(check(reply.as_slice()), Err(ValidationError::ServerBadKey)));
}

#[test]
fn a_key_file_is_read_as_bind_and_editors_write_it() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let load = |bytes: &[u8]| {
        std::fs::write(&file, bytes).unwrap();
        TsigKey::load(&file).map(drop).map_err(|error| error.to_string())
    };
    let text = "\u{feff}# ours\r\nkey \"a\" { // why\r\n secret \"//8= \"; /* \" */ algorithm HMAC-SHA256; };\
                key b { algorithm hmac-sha512; secret AA==; };";
    load(text.as_bytes()).unwrap();
    load(&Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    for (old, new, problem) in [
        ("sha512", "md5", "key number 2 needs an algorithm"),
        ("AA==", "A", "key number 2 needs a secret"),
        ("*/", "", "not a TSIG key"),
    ] {
        assert!(load(text.replace(old, new).as_bytes()).unwrap_err().contains(problem));
    }
}

#[tokio::test]
async fn an_update_with_a_later_edns_version_is_not_passed_on() {
    let (stage, folder) = (Stage::new(&ALL), tempfile::tempdir().unwrap());
    let updates = decide(&stage, |_| SAVED);
    let key = RegistrarKey::generate(name("r1.")).save(&folder).unwrap();
    let mut message = update(7, "ink.quill.", Class::IN);
    let set_version = message.opt(|opt| {
        opt.set_version(1);
        Ok(())
    });
    set_version.unwrap();
    let reply = exchange(&keyed_guard(&stage, &key, None), message.as_slice()).await;
    assert_eq!((reply.opt_rcode(), updates()), (OptRcode::BADVERS, 0));
}

#[tokio::test]
async fn the_sender_of_an_update_without_an_outcome_is_told_why() {
    let stage = Stage::new(&ALL);
    let _updates = decide(&stage, |_| (Rcode::SERVFAIL, 0, "what the sites say"));
    let (guard, key) = (
        start_guard(stage.ports().collect(), Mode::Fresh, in_memory(&stage)),
        RegistrarKey::generate(name("r1.")),
    );
    let reason = async |signed_at| {
        let update = Update::new(&origin()).sign(&key, signed_at, DEFAULT_LIFETIME);
        String::from_utf8_lossy(exchange(&guard, update.bytes()).await.as_slice()).into_owned()
    };
    let (now, hour) = (SystemTime::now(), Duration::from_secs(3_600));
    let (ahead, behind, right) = tokio::join!(reason(now + hour), reason(now - hour), reason(now));
    assert!(ahead.contains("not valid yet") && behind.contains("expired"), "{ahead} {behind}");
    assert!(right.contains("what the sites say"), "{right}");
}
