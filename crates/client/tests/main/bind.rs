//! Keys and scripts mean the same to us as to the installed `nsupdate` and `dnssec-keygen`.

use super::*;
use bytes::Bytes;
use domain::{
    base::{Message, rdata::ComposeRecordData},
    rdata::Ns,
};
use septet_client::{DEFAULT_LIFETIME, RegistrarKey, script};
use septet_ledger::update::Request;
use std::{
    io::{Read, Write},
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Command, Stdio},
    sync::mpsc,
    time::SystemTime,
};

const SCRIPT: &str = r"; Every form that a registrar has use for.
zone Quill
class IN
prereq nxdomain new.quill.
prereq yxdomain ink.quill
; A comment does not end the update.
prereq nxrrset ink.quill. IN DS
nxrrset ink.quill AAAA
prereq yxrrset ink.quill. NS
prereq yxrrset ink.quill. IN NS ns1.INK.quill.
update add New.quill. 300 IN NS ns.new.quill
  ADD ns.new.quill 0 a 192.0.2.1
show
send
ttl 77
update add ns.new.quill AAAA 2001:db8::1
add new.quill IN DS 1 15 1 0123456789ABCDEF0123 456789abcdef01234567
add new.quill TYPE1 \# 4 c0000202
answer

update delete ink.quill
del ink.quill NS
delete ink.quill 300 IN A
update del ink.quill ANY
update delete ink.quill 300 NS ns.example.net.
send
quit
add never.quill 1 NS ns.net
send
";

/// The messages that `nsupdate -k` sends for a script.
fn nsupdate(key_file: &Path, script: &str) -> Vec<Bytes> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let (sender, messages) = mpsc::channel();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut length = [0; 2];
            while stream.read_exact(&mut length).is_ok() {
                let mut message = vec![0; u16::from_be_bytes(length).into()];
                stream.read_exact(&mut message).unwrap();
                let reply = [0, 12, message[0], message[1], 0xa8, 0, 0, 0, 0, 0, 0, 0, 0, 0];
                sender.send(Bytes::from(message)).unwrap();
                stream.write_all(&reply).unwrap();
            }
        }
    });
    let mut child = Command::new("nsupdate")
        .args(["-v".as_ref(), "-k".as_ref(), key_file.as_os_str()])
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()
        .expect("nsupdate is in Debian's bind9-dnsutils");
    write!(child.stdin.take().unwrap(), "server 127.0.0.1 {port}\n{script}").unwrap();
    assert!(child.wait().unwrap().success());
    messages.try_iter().collect()
}

/// The prerequisites and changes of a message, apart from case and compression.
fn meaning(bytes: &Bytes) -> Vec<String> {
    let message = Message::from_octets(bytes.clone()).unwrap();
    let mut lines = Vec::new();
    for section in [message.prerequisite().unwrap(), message.update().unwrap()] {
        for record in section.map(Result::unwrap) {
            let mut rdata = Vec::new();
            match record.to_record::<Ns<_>>() {
                Ok(Some(ns)) => ns.data().compose_canonical_rdata(&mut rdata).unwrap(),
                _ => {
                    let raw = record.to_record::<domain::base::UnknownRecordData<_>>();
                    rdata.extend(raw.unwrap().unwrap().data().data())
                }
            }
            let owner = record.owner().to_string().to_lowercase();
            let (ttl, class, rtype) = (record.ttl().as_secs(), record.class(), record.rtype());
            lines.push(format!("{owner} {ttl} {class} {rtype} {rdata:?}"));
        }
        lines.push("end of section".into());
    }
    lines
}

#[test]
fn nsupdate_reads_our_key_and_makes_the_same_updates_of_a_script() {
    let dir = tempfile::tempdir().unwrap();
    let key = RegistrarKey::generate(name("r1."));
    let key_file = key.save(&dir).unwrap();
    assert_eq!(key_file.metadata().unwrap().permissions().mode() & 0o777, 0o600);

    let theirs = nsupdate(&key_file, SCRIPT);
    let ours = script::parse(SCRIPT, &name("other.")).unwrap();
    assert_eq!((theirs.len(), ours.len()), (3, 3));
    for (theirs, ours) in theirs.iter().zip(ours) {
        let ours = ours.sign(&key, SystemTime::now(), DEFAULT_LIFETIME);
        assert_eq!(meaning(theirs), meaning(ours.bytes()));
        for bytes in [theirs, ours.bytes()] {
            let request = Request::parse(bytes.clone(), &origin()).unwrap();
            assert_eq!(request.signer(), key.name());
            request.verify(&key.public_key()).unwrap();
        }
    }
}

#[test]
fn we_read_the_keys_of_dnssec_keygen() {
    let dir = tempfile::tempdir().unwrap();
    let keygen = |algorithm| {
        let output = Command::new("dnssec-keygen")
            .args(["-T", "KEY", "-n", "HOST", "-a", algorithm, "Registrar.example"])
            .current_dir(&dir)
            .output()
            .expect("dnssec-keygen is in Debian's bind9-utils");
        assert!(output.status.success(), "{output:?}");
        dir.path().join(String::from_utf8(output.stdout).unwrap().trim())
    };
    let stem = keygen("ED25519");
    let private = stem.with_added_extension("private");
    let sent = nsupdate(&private, "zone quill\ndel ink.quill\nsend\n");
    for path in [&stem, &private, &stem.with_added_extension("key")] {
        let key = RegistrarKey::load(path).unwrap();
        assert_eq!(key.name().as_slice(), b"\x09registrar\x07example\0");
        Request::parse(sent[0].clone(), &origin()).unwrap().verify(&key.public_key()).unwrap();
    }

    let error = RegistrarKey::load(keygen("ECDSAP256SHA256")).unwrap_err().to_string();
    assert!(error.contains("-a ED25519"), "{error}");
    std::fs::copy(keygen("ED25519").with_added_extension("private"), &private).unwrap();
    let error = RegistrarKey::load(&private).unwrap_err().to_string();
    assert!(error.contains("does not belong"), "{error}");
}
