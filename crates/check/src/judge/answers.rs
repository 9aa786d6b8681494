//! From bytes to facts: validates each reply as a resolver would, and says what it shows.
//!
//! Of a hostile replica's reply only the signed part counts, and only if it validates.

use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;

use anyhow::{Context, Result, bail, ensure};

use super::windows::Windows;
use super::{Check, Report, seconds};
use crate::dns::dnssec::{KeySet, Nsec3, Validator, cached_until_s, hash, parse_key};
use crate::dns::workload::{Names, address_of, ds_of, server_of};
use crate::dns::{AAAA, DNSKEY, DS, Message, NOERROR, NS, NXDOMAIN, Name, Reader, Record};
use crate::dns::{SERVFAIL, SOA, TXT, proof};
use crate::history::{History, Micros, Question, Round, SECOND, Server};

/// What a reply says of the name that was asked for.
#[derive(Clone, Debug, PartialEq)]
pub enum Fact {
    /// The update whose value the hot name has, if it exists.
    Hot(u16, Option<u64>),
    /// Whether this update's receipt exists.
    Receipt(u64, bool),
    /// The value that a staged name has, if it exists.
    Staged(u16, Option<u64>),
    Soa,
    /// A seal's height, time in Unix milliseconds, and root.
    Seal(u64, i64, String),
    /// A seal's height, and the hash of the whole zone with its signatures.
    Zone(u64, String),
    /// Whether it has the first keys, and no others unless those are expected.
    Key(bool),
    /// A denial without EDNS, which has no signatures.
    Plain,
}

pub struct Content {
    pub fact: Fact,
    pub marked: bool,
    /// The mark's text is just `outage`: any client would get that answer, with its serial.
    pub says_outage: bool,
    /// Of any SOA or seal in it.
    pub signed_serial: Option<u32>,
    /// Of the SOA record that a stock client sees, in an answer or in a denial.
    pub soa_serial: Option<u32>,
    pub zone_version: Option<u32>,
    /// Of a seal: how many versions have changed the zone since the serial last ticked.
    pub pending: Option<u32>,
    pub nsec3s: Vec<Nsec3>,
}

/// A valid reply.
pub struct Answer<'a> {
    pub round: &'a Round,
    pub server: Server,
    pub honest: bool,
    /// It must hold all that was saved or shown before then. That is when it was asked for, except
    /// at a site that a rescue has left over.
    pub current_us: Micros,
    pub received_us: Micros,
    pub content: Rc<Content>,
}

impl Answer<'_> {
    /// Whether it is promised to be linearizable.
    pub fn is_fresh(&self) -> bool {
        self.honest && !self.content.marked
    }

    /// Whether it is a proof for which its site vouches neither by a lease nor by an outage. A guard
    /// compares that with other sites' words.
    pub fn is_only_for_a_guard(&self) -> bool {
        self.round.question == Question::Proof && self.content.marked && !self.content.says_outage
    }

    /// Whether it is promised to hold every saved update. A replica's mark excuses nothing else.
    pub fn holds_all_saved(&self) -> bool {
        let is_of_site = self.honest && self.server.site().is_some();
        self.is_fresh() || (is_of_site && !self.is_only_for_a_guard())
    }

    /// The serial of the version that it claims to come from.
    pub fn claimed_serial(&self) -> Option<u32> {
        match self.content.fact {
            Fact::Soa | Fact::Seal(..) | Fact::Zone(..) => self.content.signed_serial,
            _ => self.content.zone_version,
        }
    }

    /// The serial in its SOA, if it is a denial of a name or of a type.
    pub fn denial_serial(&self) -> Option<u32> {
        let asked_for_it = matches!(self.round.question, Question::Soa | Question::Proof);
        self.content.soa_serial.filter(|_| !asked_for_it)
    }

    /// The claimed serial, if it can be believed.
    pub fn serial(&self) -> Option<u32> {
        let signed = matches!(self.content.fact, Fact::Soa | Fact::Seal(..) | Fact::Zone(..));
        self.claimed_serial().filter(|_| signed || self.honest)
    }
}

impl fmt::Display for Answer<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (sent, received) = (seconds(self.round.sent_us), seconds(self.received_us));
        let mark = if self.content.marked { "marked" } else { "unmarked" };
        write!(out, "{}, asked {:?} at {sent}, ", self.server, self.round.question)?;
        write!(out, "said {:?} ({mark}", self.content.fact)?;
        if let Some(serial) = self.claimed_serial() {
            write!(out, ", serial {serial}")?;
        }
        if let Some(serial) = self.denial_serial() {
            write!(out, ", SOA {serial}")?;
        }
        write!(out, ") at {received}")
    }
}

/// The valid replies, those of one round side by side, in the order of asking.
pub fn validate<'a>(
    history: &'a History,
    windows: &Windows,
    report: &mut Report,
) -> Result<Vec<Answer<'a>>> {
    let (header, terms) = (&history.header, windows.terms);
    let ticks = terms.settings.serial_period_ms.is_some();
    let mut rounds: Vec<_> = history.rounds.iter().collect();
    rounds.sort_by_key(|round| round.sent_us);
    let (origin, cluster_key) = parse_key(&header.dnskey)?;
    let always = KeySet { keys: vec![cluster_key.clone()], cached_s: 0..u32::MAX };
    let seals = Validator::new(origin.clone(), vec![always]);
    let mut key_sets = seals.key_sets.clone();
    if header.other_keys {
        key_sets = key_sets_in(&rounds, &origin, header.unix_us, &terms.hostile);
        let has_other = key_sets.iter().flat_map(|it| &it.keys).any(|key| *key != cluster_key);
        report.expect(Check::Evidence, has_other, || "no other key was published".into());
        report.note(format!("sets of keys: {}", key_sets.len()));
    }
    let (names, dnssec) = (Names::of(header), Validator::new(origin, key_sets));
    let mut resolver = Resolver { names, dnssec, seals, cluster_key, ticks };
    let (mut answers, mut discarded) = (Vec::new(), 0);
    for (round, reply) in rounds.into_iter().flat_map(|it| it.replies.iter().map(move |r| (it, r)))
    {
        let mut read_at = BTreeMap::new();
        for &(server, received_us) in &reply.from {
            // Each copy is judged as of its own arrival, without the recorder's delays.
            let own_us = round.own_us.iter().find(|it| it.0 == server).map_or(0, |it| it.1);
            let now_s = ((header.unix_us + received_us - own_us) / SECOND) as u32;
            let read = || resolver.read(round, &reply.message, now_s).transpose();
            let Some(read) = &*read_at.entry(now_s).or_insert_with(read) else { continue };
            let honest = server.site().is_none_or(|site| !terms.hostile.contains(&site));
            let flaw = read.as_ref().map_or_else(Some, |(_, unsigned)| unsigned.as_ref().err());
            if honest {
                report.expect(Check::Valid, flaw.is_none(), || {
                    let (question, time) = (round.question, seconds(round.sent_us));
                    let flaw = flaw.map(ToString::to_string).unwrap_or_default();
                    format!("{server}, asked {question:?} at {time}: {flaw}")
                });
            } else if flaw.is_some() {
                discarded += 1;
            }
            if let Ok((content, _)) = &read {
                answers.push(Answer {
                    round,
                    server,
                    honest,
                    current_us: match content.marked || content.fact == Fact::Plain {
                        true => windows.informed_us(server, round.sent_us),
                        false => round.sent_us,
                    },
                    received_us,
                    content: content.clone(),
                });
            }
        }
    }
    let marked = answers.iter().filter(|answer| answer.content.marked).count();
    let valid = answers.len();
    report
        .note(format!("answers: {valid} valid, {marked} of them marked; {discarded} hostile lies"));
    Ok(answers)
}

/// Each DNSKEY set that an honest server gave, the earliest first.
fn key_sets_in(rounds: &[&Round], origin: &Name, unix_us: i64, hostile: &[u8]) -> Vec<KeySet> {
    let is_honest = |it: &(Server, Micros)| it.0.site().is_none_or(|it| !hostile.contains(&it));
    let replies =
        rounds.iter().filter(|it| it.question == Question::Key).flat_map(|it| &it.replies);
    let honest = replies.filter(|it| it.from.iter().any(is_honest));
    let mut sets = Vec::<KeySet>::new();
    for reply in honest {
        let Ok(message) = Message::parse(&reply.message) else { continue };
        let Some(record) = message.answer.iter().find(|it| it.rtype == DNSKEY) else { continue };
        let keys = Vec::from_iter(data_of(&message, origin, DNSKEY).into_iter().map(Vec::from));
        let now_s = ((unix_us + reply.from[0].1) / SECOND) as u32;
        let from_s = if sets.is_empty() { 0 } else { now_s };
        let until_s = cached_until_s(record, &message.answer, now_s);
        match sets.iter_mut().find(|it| it.keys == keys) {
            Some(known) => known.cached_s.end = until_s.max(known.cached_s.end),
            None => sets.push(KeySet { keys, cached_s: from_s..until_s }),
        }
    }
    sets
}

struct Resolver {
    names: Names,
    dnssec: Validator,
    /// It knows only the cluster key.
    seals: Validator,
    cluster_key: Vec<u8>,
    /// The serial rises only once a period.
    ticks: bool,
}

impl Resolver {
    /// The signed content, and whether the unsigned parts agree with it. Nothing for SERVFAIL.
    fn read(
        &mut self,
        round: &Round,
        bytes: &[u8],
        now_s: u32,
    ) -> Result<Option<(Rc<Content>, Result<()>)>> {
        let message = Message::parse(bytes)?;
        if message.rcode == SERVFAIL {
            return Ok(None);
        }
        ensure!(matches!(message.rcode, NOERROR | NXDOMAIN), "response code {}", message.rcode);
        ensure!(message.question == Some(self.names.question(round.question)), "another question");
        if round.question != Question::Plain {
            let is_seal = round.question == Question::Seal;
            let validator = if is_seal { &mut self.seals } else { &mut self.dnssec };
            validator.section(&message.answer, None, now_s)?;
            self.dnssec.section(&message.authority, Some(NS), now_s)?;
        }

        let nsec3s = Nsec3::all_in(&message.authority)?;
        let origin = &self.names.origin;
        let soa_serial = data_of(&message, origin, SOA).first().copied().map(soa_serial);
        let (mut signed_serial, mut pending) = (soa_serial, None);
        let fact = match round.question {
            Question::Plain => {
                ensure!(message.rcode == NXDOMAIN, "a name that nobody sent");
                signed_serial = None;
                Fact::Plain
            }
            Question::Soa => signed_serial.map(|_| Fact::Soa).context("no SOA")?,
            Question::Key => {
                let (keys, known) = (data_of(&message, origin, DNSKEY), &self.dnssec.key_sets);
                let mut first = known.iter().take(1).flat_map(|it| &it.keys);
                let has_first = first.all(|it| keys.contains(&&it[..]));
                Fact::Key(has_first && known.iter().any(|it| it.keys == keys))
            }
            Question::Seal => {
                let seal = data_of(&message, &origin.child("_seal"), TXT);
                let [seal] = seal[..] else { bail!("not one seal") };
                signed_serial = Some(field(seal, "serial=")?.parse()?);
                pending = Some(field(seal, "pending=").map_or(Ok(0), |it| it.parse())?);
                let (height, time_ms) = (field(seal, "height=")?, field(seal, "time_ms=")?);
                Fact::Seal(height.parse()?, time_ms.parse()?, field(seal, "root=")?)
            }
            Question::Proof => {
                let body = message.options(proof::OPTION).next().context("no proof")?;
                let proof = proof::parse(body, origin, &self.cluster_key)?;
                self.seals.section(&proof.seal, None, now_s)?;
                (signed_serial, pending) = (Some(proof.serial), Some(proof.pending));
                let seal = select(proof.seal.iter(), &origin.child("_seal"), TXT);
                let height = field(seal.first().context("no seal")?, "height=")?.parse()?;
                Fact::Zone(height, hex::encode(proof.zone_hash))
            }
            Question::Hot(hot, _) => {
                Fact::Hot(hot, self.value(&self.names.hot(hot), &message, &nsec3s)?)
            }
            Question::Staged(it, _) => {
                Fact::Staged(it, self.value(&self.names.staged(it), &message, &nsec3s)?)
            }
            Question::Receipt(id, _) => Fact::Receipt(id, self.receipt(id, &message, &nsec3s)?),
        };
        let (marked, zone_version) = (message.is_marked(), message.zone_version());
        ensure!(self.ticks || pending.unwrap_or(0) == 0, "a change without a new serial");
        let says_outage = message.says_outage();
        let content = Content {
            fact,
            marked,
            says_outage,
            signed_serial,
            soa_serial,
            zone_version,
            pending,
            nsec3s,
        };
        let unsigned = self.check_unsigned(round, &message, &content);
        Ok(Some((Rc::new(content), unsigned)))
    }

    /// The number in the DS of a hot or staged name.
    fn value(&self, name: &Name, message: &Message, nsec3s: &[Nsec3]) -> Result<Option<u64>> {
        if message.rcode == NXDOMAIN {
            return self.check_denial(name, nsec3s).map(|()| None);
        }
        let [ds] = data_of(message, name, DS)[..] else { bail!("not one DS") };
        let id = u64::from_be_bytes(*ds.last_chunk().context("a short DS")?);
        ensure!(ds == ds_of(id), "a DS that nobody sent");
        Ok(Some(id))
    }

    fn receipt(&self, id: u64, message: &Message, nsec3s: &[Nsec3]) -> Result<bool> {
        let name = self.names.receipt(id);
        if message.rcode == NXDOMAIN {
            return self.check_denial(&name, nsec3s).map(|()| false);
        }
        // RFC 5155, 8.6 and 8.9.
        let own = nsec3s.iter().find(|it| it.owner == hash(&name)).context("no proof of no DS")?;
        ensure!(own.has(NS) && !own.has(DS) && !own.has(SOA), "the NSEC3 has the wrong types");
        Ok(true)
    }

    /// RFC 5155, 8.4, for a name directly below the apex.
    fn check_denial(&self, name: &Name, nsec3s: &[Nsec3]) -> Result<()> {
        let origin = &self.names.origin;
        let covered = |name: &Name| nsec3s.iter().any(|it| it.covers(&hash(name)));
        ensure!(nsec3s.iter().any(|it| it.owner == hash(origin)), "no closest encloser");
        ensure!(covered(name), "the name is not denied");
        ensure!(covered(&origin.child("*")), "the wildcard is not denied");
        Ok(())
    }

    fn check_unsigned(&self, round: &Round, message: &Message, content: &Content) -> Result<()> {
        let is_right = match content.zone_version {
            Some(_) => round.zone_version && content.pending.unwrap_or(0) == 0,
            None => !round.zone_version || (self.ticks && content.pending != Some(0)),
        };
        ensure!(is_right, "ZONEVERSION is amiss");
        if let (Fact::Soa | Fact::Seal(..) | Fact::Zone(..), Some(serial)) =
            (&content.fact, content.zone_version)
        {
            ensure!(content.signed_serial == Some(serial), "ZONEVERSION is not the serial");
        }
        if self.names.question(round.question).1 == DS {
            return Ok(());
        }
        let with_glue = |name: Name, id| {
            let host = name.child("ns");
            let glue = select(message.additional.iter(), &host, AAAA);
            ensure!(glue == [address_of(id)], "the glue is not that of update {id}");
            Ok((name, vec![server_of(id).0, host.0]))
        };
        let (name, mut servers) = match content.fact {
            Fact::Receipt(id, true) => (self.names.receipt(id), vec![server_of(id).0]),
            Fact::Hot(hot, Some(id)) => with_glue(self.names.hot(hot), id)?,
            Fact::Staged(number, Some(id)) => with_glue(self.names.staged(number), id)?,
            _ => return Ok(()),
        };
        servers.sort();
        ensure!(data_of(message, &name, NS) == servers, "the NS are not those that were sent");
        Ok(())
    }
}

fn data_of<'a>(message: &'a Message, owner: &Name, rtype: u16) -> Vec<&'a [u8]> {
    select(message.answer.iter().chain(&message.authority), owner, rtype)
}

fn select<'a>(
    records: impl Iterator<Item = &'a Record>,
    owner: &Name,
    rtype: u16,
) -> Vec<&'a [u8]> {
    let wanted = records.filter(|record| record.owner == *owner && record.rtype == rtype);
    let mut data: Vec<_> = wanted.map(|record| &record.data[..]).collect();
    data.sort();
    data
}

/// The parser has seen to it that an SOA ends with five numbers.
fn soa_serial(data: &[u8]) -> u32 {
    Reader::new(&data[data.len() - 20..]).u32().unwrap_or_default()
}

fn field(txt: &[u8], prefix: &str) -> Result<String> {
    let mut reader = Reader::new(txt);
    loop {
        if let Some(value) = reader.string()?.strip_prefix(prefix.as_bytes()) {
            return Ok(String::from_utf8_lossy(value).into());
        }
    }
}
