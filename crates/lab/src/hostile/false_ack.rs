//! Says that every update is saved, over its real signature, and passes none on.

use super::{letter::encode, *};
use domain::base::iana::OptRcode;
use septet_ledger::update::acknowledgment::{self, Acknowledgment, Finding, SealedRoster};
use septet_zone::answer::{Kind, Query, Reply as Answer};

pub struct FalseAck;

impl Behaviour for FalseAck {
    fn answer(&self, scene: &Scene, call: &mut Call) {
        let Some(query) = Query::parse(call.message).filter(|q| q.kind() == Kind::Update) else {
            return;
        };
        let (signed, mut buffer) = (sign(scene, call.message), vec![0; TCP_REPLY_BYTES]);
        let mut reply = Answer::new(&query, call.transport, &mut buffer);
        reply.fail(OptRcode::NOERROR);
        if let Some(signed) = &signed {
            reply.add_option(acknowledgment::OPTION, signed);
        }
        let length = reply.finish();
        scene.did("acknowledged falsely");
        call.reply = Some(buffer[..length].to_vec());
    }
}

fn sign(scene: &Scene, message: &[u8]) -> Option<Bytes> {
    let update = acknowledgment::digest(&acknowledgment::asked_for(&message.to_vec().into())?);
    let version = scene.sealed()?;
    let finding = Finding { zone_key: version.key(), update, rcode: 0, extended_error: 0 };
    let members = &version.state().affairs.roster;
    let signature = finding.sign(scene.me().site, &*scene.statement_key(members)?);
    let roster = SealedRoster { seal: version.seal().clone(), voting_keys: members.voting_keys() };
    Some(encode(&Acknowledgment { signature, roster }))
}
