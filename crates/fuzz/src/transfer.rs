//! A primary's reply to an IXFR.

use std::sync::Arc;

use domain::base::{MessageBuilder, Serial, Ttl, iana::Rtype};
use domain::rdata::{Ns, Soa};
use septet_client::primary::Stream;
use septet_server::tsig::{Key, Replies};

use crate::{SEPARATOR, name, origin, parts};

const FROM: u32 = 1;

pub fn run(input: &[u8]) -> bool {
    let key = Key::new("k.", "hmac-sha256", "c2VjcmV0", 1).unwrap();
    let mut replies = Replies::to(&mut vec![0; 12], Arc::new(key));
    let (mut stream, mut steps) = (Stream::of_transfer(&origin(), Some(FROM)), Vec::new());
    for message in parts(input) {
        assert!(replies.check(message).is_err(), "a reply has passed without the key");
        if stream.read(message, &mut steps).is_err() {
            return false;
        }
    }
    for step in &steps {
        assert!(step.record.name.ends_with(&origin()));
        assert!(!step.record.name.as_slice().iter().any(u8::is_ascii_uppercase));
        assert!(step.record.rtype != Rtype::SOA || step.record.name != origin());
        assert!(step.is_added || stream.is_whole() == Some(false));
    }
    stream.has_ended()
}

/// An AXFR and an IXFR. A number is an SOA's serial, and 0 an NS record.
pub fn seeds() -> Vec<Vec<u8>> {
    let message = |records: &[u32]| {
        let mut message = MessageBuilder::new_vec().answer();
        message.header_mut().set_qr(true);
        for &serial in records {
            let ttl = Ttl::HOUR;
            let soa = Soa::new(name("a."), name("b."), Serial(serial), ttl, ttl, ttl, ttl);
            match serial {
                0 => message.push((name("Ink.quill."), ttl, Ns::new(name("ns.example.")))),
                _ => message.push((origin(), ttl, soa)),
            }
            .unwrap();
        }
        message.finish()
    };
    let ixfr = [message(&[3, FROM, 0, 2]), message(&[0, 2, 3, 0, 3])];
    vec![message(&[2, 0, 2]), ixfr.join(SEPARATOR)]
}
