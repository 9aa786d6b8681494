//! Knot serves the export, and must answer random questions as the replicas do.

use super::{ORIGIN, export, history::is_within, settle};
use domain::base::Header;
use rand::{RngExt, seq::IndexedRandom};
use septet_lab::{
    Rcode, Rtype,
    cluster::{Cluster, PATIENCE},
    dns::{self, Record, Reply, Summary},
    outside::Knot,
    zone::{Dice, dice},
};
use std::{collections::BTreeSet, net::SocketAddr};

const QUESTIONS: usize = 8000;
const OPT_BYTES: usize = 11;
#[rustfmt::skip]
const TYPES: [Rtype; 14] = [
    Rtype::A, Rtype::AAAA, Rtype::NS, Rtype::DS, Rtype::DS, Rtype::SOA, Rtype::MX, Rtype::TXT,
    Rtype::SRV, Rtype::DNSKEY, Rtype::NSEC3, Rtype::NSEC3PARAM, Rtype::RRSIG, Rtype::ANY,
];

#[derive(Clone, Debug)]
pub struct Question {
    pub name: String,
    pub rtype: Rtype,
    pub tcp: bool,
    edns: bool,
    dnssec: bool,
}

/// All that must be the same. The order within a section need not be.
#[derive(Debug, PartialEq)]
pub struct Answer {
    header: Header,
    question: Vec<u8>,
    sections: [Vec<Record>; 3],
}

impl Question {
    pub fn draw(names: &[String], dice: &mut Dice) -> Self {
        // The registry's few names have most of the types.
        let is_registry = |name: &&String| !name.contains("lane");
        let name = match dice.random_range(0..20) {
            0 => "outside.example.".into(),
            1..3 => ORIGIN.into(),
            3..6 => (*names.iter().filter(is_registry).collect::<Vec<_>>().choose(dice).unwrap())
                .clone(),
            6..9 => format!("q{}.{}", dice.random::<u16>(), names.choose(dice).unwrap()),
            _ => names.choose(dice).unwrap().clone(),
        };
        let mix = |c: char| if dice.random_bool(0.2) { c.to_ascii_uppercase() } else { c };
        let name = name.chars().map(mix).collect();
        let (rtype, edns) = (*TYPES.choose(dice).unwrap(), dice.random_bool(0.8));
        Self { name, rtype, tcp: dice.random_bool(0.3), edns, dnssec: dice.random_bool(0.7) }
    }

    /// The answer, and its size in bytes.
    pub fn ask(&self, server: SocketAddr) -> (Answer, usize) {
        let mut query = Vec::new();
        dns::push_query(&mut query, 7, &self.name, self.rtype, self.dnssec);
        if !self.edns {
            query.truncate(query.len() - OPT_BYTES);
            query[dns::HEADER_BYTES - 1] = 0;
        }
        let exchange = if self.tcp { dns::over_tcp } else { dns::over_udp };
        let bytes = exchange(server, &query, PATIENCE).unwrap();
        assert!(self.tcp || bytes.len() <= self.udp_bytes(), "{self:?}");
        let (header, reply) = (*Header::for_message_slice(&bytes), Reply::parse(&bytes).unwrap());
        let mut sections = [reply.answer, reply.authority, reply.additional];
        for section in &mut sections {
            // A truncated reply may hold any part of the answer. Ours holds none.
            section.retain(|_| !header.tc());
            section.sort();
        }
        let question = Summary::of(&bytes).unwrap().question.into();
        (Answer { header, question, sections }, bytes.len())
    }

    fn udp_bytes(&self) -> usize {
        if self.edns { dns::UDP_BYTES.into() } else { 512 }
    }

    /// The replica's answer and Knot's. The two compress names differently, so where they differ
    /// on an answer that overflows a datagram, their whole answers over TCP stand in.
    fn ask_both(&self, replica: SocketAddr, knot: SocketAddr) -> [Answer; 2] {
        let [ours, knots] = [replica, knot].map(|server| self.ask(server).0);
        if self.tcp || ours == knots {
            return [ours, knots];
        }
        let over_tcp = Self { tcp: true, ..self.clone() };
        let [(whole, bytes), (knots_whole, knots_bytes)] = [replica, knot].map(|s| over_tcp.ask(s));
        let ours_is_right = if bytes > self.udp_bytes() {
            ours.question == whole.question
                && (ours.is_truncation_of(&whole) || ours.has_all_that_matters_of(&whole))
        } else {
            ours == whole && knots_bytes > self.udp_bytes()
        };
        if ours_is_right { [whole, knots_whole] } else { [ours, knots] }
    }
}

impl Answer {
    /// Drops what each server may add as it likes: the authority section beside an answer, and
    /// all additional records but the glue below a referral's cut.
    pub fn substance(mut self) -> Self {
        let [answer, authority, additional] = &mut self.sections;
        authority.retain(|_| answer.is_empty());
        let cut = authority.iter().find(|record| record.rtype == Rtype::NS);
        additional.retain(|glue| cut.is_some_and(|cut| is_within(&glue.name, &cut.name)));
        self
    }

    fn is_truncation_of(&self, whole: &Self) -> bool {
        let mut header = whole.header;
        header.set_tc(true);
        self.header == header
    }

    /// Of the additional section, only glue below the cut must be there (RFC 9471).
    fn has_all_that_matters_of(&self, whole: &Self) -> bool {
        let cut = whole.sections[1].iter().find(|record| record.rtype == Rtype::NS);
        let is_needed = |glue: &&Record| cut.is_some_and(|cut| is_within(&glue.name, &cut.name));
        (self.header, &self.sections[..2]) == (whole.header, &whole.sections[..2])
            && self.sections[2].iter().all(|record| whole.sections[2].contains(record))
            && whole.sections[2]
                .iter()
                .filter(is_needed)
                .all(|glue| self.sections[2].contains(glue))
    }
}

/// Asks about `names`, and names near them. No update may be under way.
pub fn compare(cluster: &Cluster, names: &[String]) {
    // Renewal may make a new version at any time, and Knot then needs that one.
    while !compare_one_version(cluster, names) {}
}

fn compare_one_version(cluster: &Cluster, names: &[String]) -> bool {
    settle(cluster);
    let knot = Knot::serve(ORIGIN, &export(cluster));
    let serial = |server| dns::ask(server, ORIGIN, Rtype::SOA, PATIENCE).unwrap().serial();
    let (dice, mut kinds) = (&mut dice(1, b'k', 0), BTreeSet::new());
    for site in cluster.sites().cycle().take(QUESTIONS) {
        let (question, replica) = (Question::draw(names, dice), cluster.dns_address(site));
        let [ours, knots] = question.ask_both(replica, knot.address());
        if ours != knots && serial(replica) != serial(knot.address()) {
            return false;
        }
        assert_eq!(ours, knots, "site {site} (left) and Knot (right) on {question:?}");
        let filled = ours.sections.each_ref().map(|section| !section.is_empty());
        kinds.insert((ours.header.rcode().to_int(), ours.header.aa(), filled));
    }
    let due = [
        (Rcode::NOERROR, true, [true, false, false]),
        (Rcode::NOERROR, true, [true, false, true]),
        (Rcode::NOERROR, true, [false, true, false]),
        (Rcode::NOERROR, false, [false, true, false]),
        (Rcode::NOERROR, false, [false, true, true]),
        (Rcode::NXDOMAIN, true, [false, true, false]),
        // Truncated.
        (Rcode::NOERROR, false, [false, false, false]),
        (Rcode::REFUSED, false, [false, false, false]),
    ];
    for (rcode, authoritative, filled) in due {
        assert!(kinds.contains(&(rcode.to_int(), authoritative, filled)), "only saw {kinds:?}");
    }
    true
}
