//! A primary's transfers, through the state folder of `septet follow` and its planner.

use std::collections::{BTreeMap, BTreeSet};

use domain::base::{MessageBuilder, Serial, Ttl, iana::Rtype};
use domain::rdata::{A, Ns, Soa};
use septet::follow::testing::Follower;
use septet_client::primary::{Step, Stream};
use septet_ledger::{Role, Standing, history::LastChangesProof};
use septet_zone::{Name, Record};

use crate::{SEPARATOR, chain::LOG, name, origin, parts};

const FROM: u32 = 1;
const MAX_TRANSFERS: usize = 4;
/// SOA, RRSIG, NSEC, DNSKEY, NSEC3, NSEC3PARAM, CDS, CDNSKEY, ZONEMD, and BIND's private type.
const IGNORED: [u16; 10] = [6, 46, 47, 48, 50, 51, 59, 60, 63, 65_534];

/// Each RRset's TTL and data.
type Model = BTreeMap<(Name, Rtype), (u32, BTreeSet<Vec<u8>>)>;

/// Each part is a whole transfer, after which `follow` is started again. Its copy has just what the
/// transfers that it took have said, and in the end each name matches or is skipped.
pub fn run(input: &[u8]) -> bool {
    let (dir, mut model, mut has_taken) = (tempfile::tempdir().unwrap(), Model::new(), false);
    for message in parts(input).take(MAX_TRANSFERS) {
        let (mut stream, mut steps) = (Stream::of_transfer(&origin(), Some(FROM)), Vec::new());
        if stream.read(message, &mut steps).is_err() || !stream.has_ended() {
            continue;
        }
        let version = &LOG.versions.last().unwrap().0;
        let proven = LastChangesProof::of(version).verify(&origin(), &version.key()).unwrap();
        let standing = version.state().standing(&name("r1.")).unwrap();
        let standing = Standing { role: Role::Backend, ..standing };
        let mut follower = Follower::open(dir.path(), &origin(), standing, proven.registrars);

        let is_whole = stream.is_whole() == Some(true);
        let next = changed(if is_whole { Model::new() } else { model.clone() }, &steps);
        if follower.take(is_whole, steps) {
            (model, has_taken) = (next.expect("it has deleted a record that was not there"), true);
        }
        let skipped = follower.catch_up();
        let [primary, cluster] = follower.copies().map(|records| {
            let steps = records.into_iter().map(|record| Step { is_added: true, record });
            changed(Model::new(), &Vec::from_iter(steps)).unwrap()
        });
        assert_eq!(primary, model);
        for key in primary.keys().chain(cluster.keys()) {
            let is_skipped = skipped.iter().any(|it| key.0.ends_with(it));
            assert!(primary.get(key) == cluster.get(key) || is_skipped, "{key:?} differs unlisted");
        }
    }
    has_taken
}

/// None if a step deletes what is not there.
fn changed(mut model: Model, steps: &[Step]) -> Option<Model> {
    for Step { is_added, record: Record { name, rtype, ttl, rdata } } in steps {
        let rrset = model.entry((name.clone(), *rtype)).or_default();
        match is_added {
            _ if IGNORED.contains(&rtype.to_int()) => {}
            true => (rrset.0, _) = (*ttl, rrset.1.insert(rdata.to_vec())),
            false => rrset.1.remove(&rdata[..]).then_some(())?,
        }
    }
    model.retain(|_, rrset| !rrset.1.is_empty());
    Some(model)
}

/// A number is an SOA's serial. A name that begins with `ns` has an address, and any other an NS record.
pub fn seeds() -> Vec<Vec<u8>> {
    let transfer = |words: &str| {
        let mut message = MessageBuilder::new_vec().answer();
        message.header_mut().set_qr(true);
        for word in words.split(' ') {
            let (ttl, owner) = (Ttl::HOUR, name(&format!("{word}.quill.")));
            let soa = |serial| Soa::new(name("a."), name("b."), Serial(serial), ttl, ttl, ttl, ttl);
            match word.parse() {
                Ok(serial) => message.push((origin(), ttl, soa(serial))),
                _ if word.starts_with("ns") => {
                    message.push((owner, ttl, A::from_octets(1, 2, 3, 4)))
                }
                _ => message.push((owner, ttl, Ns::new(name("ns.a.quill.")))),
            }
            .unwrap();
        }
        message.finish()
    };
    let series = |all: &str| Vec::from_iter(all.split(", ").map(transfer)).join(SEPARATOR);
    [
        "2 a ns.a b 2, 2 1 a 2 c 2, 2 1 ns.a 2 2",
        "2 x.a ns.x.a y.a b 2, 2 1 2 a 2, 2 1 a 2 2, 2 b ns.z 2",
        r"2 a\000 \001.b c 2, 2 1 d 2 2",
    ]
    .map(series)
    .into()
}
