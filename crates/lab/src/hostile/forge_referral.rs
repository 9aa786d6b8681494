//! Hijacks every delegation. DNSSEC signs neither NS nor glue, so the DS or NSEC3 records that it
//! leaves in place still validate.

use super::*;
use crate::dns::{self, HEADER_BYTES, Record, Summary};
use domain::base::iana::Rtype;
use septet_zone::{
    answer::{Query, Reply as Answer},
    proof::{Body, Evidence},
};
use std::net::Ipv4Addr;

/// The glue of every forged referral. A resolver that follows it stays on its own machine.
pub const FORGED_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 66);

pub struct ForgeReferral;

impl Behaviour for ForgeReferral {
    fn answer(&self, scene: &Scene, call: &mut Call) {
        let Some(real) = call.reply.clone().or_else(|| call.answer_to(call.message)) else {
            return;
        };
        if let Some(forged) = forge_evidence(call, &real).or_else(|| forge_referral(&real)) {
            scene.did("forged a referral");
            call.reply = Some(forged);
        }
    }
}

fn forge_referral(real: &[u8]) -> Option<Vec<u8>> {
    let reply = dns::Reply::parse(real).ok().filter(|reply| !reply.authoritative)?;
    let ns = reply.authority.iter().find(|record| record.rtype == Rtype::NS)?;
    let (server, mut rdata) = (format!("forged.{}", ns.name), Vec::new());
    dns::push_name(&mut rdata, &server);
    let glue =
        Record { name: server, rtype: Rtype::A, rdata: FORGED_ADDRESS.octets().into(), ..*ns };
    let mut authority = vec![Record { rdata, ..ns.clone() }];
    authority.extend(reply.authority.iter().filter(|record| record.rtype != Rtype::NS).cloned());

    let mut forged = [&real[..HEADER_BYTES], Summary::of(real)?.question].concat();
    let has_edns = real[11] as usize > reply.additional.len();
    forged[6..12].copy_from_slice(&[0, 0, 0, authority.len() as u8, 0, 1 + u8::from(has_edns)]);
    for record in authority.iter().chain([&glue]) {
        dns::push_question(&mut forged, &record.name, record.rtype);
        forged.extend(record.ttl.to_be_bytes());
        forged.extend((record.rdata.len() as u16).to_be_bytes());
        forged.extend(&record.rdata);
    }
    if has_edns {
        let dnssec_ok = u8::from(authority.len() > 1) << 7;
        forged.extend([0, 0, 41, 0x04, 0xd0, 0, 0, dnssec_ok, 0, 0, 0]);
    }
    Some(forged)
}

/// All accomplices make the same change, so their digests agree.
fn forge_evidence(call: &Call, real: &[u8]) -> Option<Vec<u8>> {
    let mut body = Evidence::parse(real).ok()?.body;
    match &mut body {
        Body::Proof(proof) | Body::ProofAndPauses(proof, _) => {
            *proof.leaves.first_mut()?.value.last_mut()? ^= 1
        }
        Body::Digest(witness) => witness.digest[0] ^= 1,
    }
    let (query, evidence) = (Query::parse(call.message)?, body.encode());
    let mut buffer = vec![0; TCP_REPLY_BYTES];
    let mut reply = Answer::new(&query, call.transport, &mut buffer);
    reply.set_evidence(&evidence);
    let length = reply.finish();
    Some(buffer[..length].to_vec())
}
