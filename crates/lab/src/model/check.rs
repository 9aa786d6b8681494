//! Checks a reply in full: each record against the model, and each signature and denial as a
//! validator would.

use super::{
    Exchange, Model, Question, State, Subject, Verdict,
    proof::{Denial, Validator},
};
use crate::{
    dns::{Record, Reply},
    zone::Delegation,
};
use anyhow::{Context, Result, ensure};
use domain::base::iana::{Rcode, Rtype};

/// Judges replies for one thread.
pub struct Checker<'a> {
    model: &'a Model,
    validator: Validator,
}

/// What a reply must hold, apart from RRSIG and NSEC3 records.
struct Expected {
    rcode: Rcode,
    authoritative: bool,
    sections: [Vec<Record>; 3],
    denial: Denial,
}

impl<'a> Checker<'a> {
    /// `dnskey` is the zone's DNSKEY record as text, as in `cluster.json`.
    pub fn new(model: &'a Model, dnskey: &str) -> Result<Self> {
        Ok(Self { model, validator: Validator::new(&model.zone.origin, dnskey)? })
    }

    /// Judges one reply.
    pub fn judge(&mut self, exchange: &Exchange, reply: &Reply) -> Verdict {
        let question = &exchange.question;
        if question.dnssec
            && let Err(problem) = self.validator.check_signatures(reply)
        {
            return Verdict::Wrong(format!("{problem:#}"));
        }
        self.model.judge(exchange, |state| {
            let expected = self.expect(question, state, reply)?;
            compare(reply, &expected, question.dnssec)?;
            match question.dnssec {
                true => self.validator.check_denial(reply, &expected.denial),
                false => Ok(()),
            }
        })
    }

    fn expect(&self, question: &Question, state: State, reply: &Reply) -> Result<Expected> {
        let zone = &self.model.zone;
        // Any serial will do: a SOA is the same in all else, and its signature covers the serial.
        let soa = || reply.serial().map(|serial| zone.soa(serial)).context("there is no SOA");
        let delegation = match question.subject {
            Subject::Apex if question.rtype == Rtype::SOA => return Ok(positive(vec![soa()?])),
            Subject::Apex => return Ok(positive(vec![self.validator.dnskey().clone()])),
            Subject::Name(index) => self.model.delegation(index, state),
            Subject::Absent(_) => None,
        };
        let Some(delegation) = delegation else {
            let below_apex = Question { host: "", ..*question }.name(zone);
            return Ok(negative(Rcode::NXDOMAIN, soa()?, Denial::NoName(below_apex)));
        };
        if question.rtype != Rtype::DS || !question.host.is_empty() {
            return Ok(referral(&delegation, question.dnssec));
        }
        Ok(match delegation.ds {
            Some(_) => positive(records(&delegation, &[Rtype::DS])),
            None => negative(Rcode::NOERROR, soa()?, Denial::NoDs(delegation.name)),
        })
    }
}

fn positive(answer: Vec<Record>) -> Expected {
    let sections = [answer, Vec::new(), Vec::new()];
    Expected { rcode: Rcode::NOERROR, authoritative: true, sections, denial: Denial::None }
}

fn negative(rcode: Rcode, mut soa: Record, denial: Denial) -> Expected {
    // RFC 2308, section 3.
    let minimum_s = soa.rdata.last_chunk().copied().map_or(0, u32::from_be_bytes);
    soa.ttl = soa.ttl.min(minimum_s);
    Expected { rcode, authoritative: true, sections: [Vec::new(), vec![soa], Vec::new()], denial }
}

/// RFC 4035, section 3.1.4.
fn referral(delegation: &Delegation, dnssec: bool) -> Expected {
    let authority: &[Rtype] = if dnssec { &[Rtype::NS, Rtype::DS] } else { &[Rtype::NS] };
    let mut glue = records(delegation, &[Rtype::A, Rtype::AAAA]);
    glue.extend(crate::zone::sibling_glue(&delegation.servers).map(|entry| entry.record()));
    Expected {
        rcode: Rcode::NOERROR,
        authoritative: false,
        sections: [Vec::new(), records(delegation, authority), glue],
        denial: match delegation.ds {
            Some(_) => Denial::None,
            None => Denial::NoDs(delegation.name.clone()),
        },
    }
}

fn records(delegation: &Delegation, types: &[Rtype]) -> Vec<Record> {
    let all = delegation.entries().map(|entry| entry.record());
    all.filter(|record| types.contains(&record.rtype)).collect()
}

fn compare(reply: &Reply, expected: &Expected, dnssec: bool) -> Result<()> {
    ensure!(reply.rcode == expected.rcode, "the code is {}, not {}", reply.rcode, expected.rcode);
    ensure!(reply.authoritative == expected.authoritative, "AA is {}", reply.authoritative);
    let is_proof =
        |record: &&Record| dnssec && [Rtype::RRSIG, Rtype::NSEC3].contains(&record.rtype);
    let sections = [
        ("answer", &reply.answer),
        ("authority", &reply.authority),
        ("additional", &reply.additional),
    ];
    for ((title, section), wanted) in sections.into_iter().zip(&expected.sections) {
        let mut found: Vec<_> = section.iter().filter(|record| !is_proof(record)).collect();
        for record in wanted {
            let place = found.iter().position(|found| *found == record);
            let place = place.with_context(|| format!("the {title} section lacks {record}"))?;
            found.swap_remove(place);
        }
        ensure!(found.is_empty(), "the {title} section should not hold {}", found[0]);
    }
    Ok(())
}
