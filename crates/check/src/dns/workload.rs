//! The workload of [`crate::history`] as names, queries, and updates (RFC 2136) with SIG(0)
//! (RFC 2931).

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use ed25519_dalek::{Signer, SigningKey};

use super::dnssec::{ED25519, key_tag, parse_key};
use super::proof;
use super::{A, AAAA, ANY, DNSKEY, DS, NS, Name, OPT, SIG, SOA, TXT, ZONE_VERSION, put_record};
use crate::history::{Change, Form, Header, Prerequisite, Question};

const IN: u16 = 1;
const CH: u16 = 3;
const NONE: u16 = 254;
const TTL_S: u32 = 300;
const UDP_BYTES: u16 = 1232;
const SIGNED_BEFORE_S: u32 = 60;
const SIGNED_FOR_S: u32 = 240;

pub struct Names {
    pub origin: Name,
    tag: String,
    pub other_keys: bool,
}

impl Names {
    pub fn of(header: &Header) -> Self {
        Self {
            origin: Name::from_text(&header.origin),
            tag: header.tag.clone(),
            other_keys: header.other_keys,
        }
    }

    pub fn hot(&self, number: u16) -> Name {
        self.origin.child(&format!("{}-hot{number}", self.tag))
    }

    pub fn staged(&self, number: u16) -> Name {
        self.origin.child(&format!("staged{number}"))
    }

    pub fn receipt(&self, id: u64) -> Name {
        self.origin.child(&format!("{}-r{id}", self.tag))
    }

    pub fn question(&self, question: Question) -> (Name, u16) {
        let in_form = |name: Name, form| match form {
            Form::Referral => (name, NS),
            Form::Below => (name.child("www"), A),
            Form::Ds => (name, DS),
        };
        match question {
            Question::Soa | Question::Proof => (self.origin.clone(), SOA),
            Question::Key => (self.origin.clone(), DNSKEY),
            Question::Seal => (self.origin.child("_seal"), TXT),
            Question::Hot(number, form) => in_form(self.hot(number), form),
            Question::Receipt(id, form) => in_form(self.receipt(id), form),
            Question::Staged(number, form) => in_form(self.staged(number), form),
            Question::Plain => (self.receipt(u64::MAX), NS),
        }
    }

    pub fn query(&self, id: u16, question: Question, zone_version: bool) -> Vec<u8> {
        let (name, rtype) = self.question(question);
        let mut out = start([id, 0, 1, 0, 0, (question != Question::Plain).into()], &name, rtype);
        if question == Question::Seal && self.other_keys {
            out.splice(out.len() - 2.., CH.to_be_bytes());
        }
        let option = |code: u16, data: &[u8]| {
            [[code, data.len() as u16].map(u16::to_be_bytes).as_flattened(), data].concat()
        };
        match question {
            Question::Plain => {}
            Question::Proof => put_opt(&mut out, &option(proof::OPTION, &proof::ASK)),
            _ if zone_version => put_opt(&mut out, &option(ZONE_VERSION, &[])),
            _ => put_opt(&mut out, &[]),
        }
        out
    }

    /// The update, not yet signed.
    pub fn update(&self, id: u64, change: Change) -> Vec<u8> {
        let mut prerequisites = Vec::new();
        let mut changes = vec![(self.receipt(id), (NS, IN), TTL_S, server_of(id).0)];
        if let Some(hot) = change.hot().map(|number| self.hot(number)) {
            let glue = hot.child("ns");
            changes.extend([&hot, &glue].map(|name| (name.clone(), (ANY, ANY), 0, Vec::new())));
            if let Change::Write(_, prerequisite) = change {
                prerequisites.extend(match prerequisite {
                    Prerequisite::None => None,
                    Prerequisite::Free => Some((hot.clone(), (ANY, NONE), 0, Vec::new())),
                    Prerequisite::Value(old) => Some((hot.clone(), (DS, IN), 0, ds_of(old))),
                });
                changes.push((hot.clone(), (NS, IN), TTL_S, server_of(id).0));
                changes.push((hot.clone(), (NS, IN), TTL_S, glue.0.clone()));
                changes.push((hot, (DS, IN), TTL_S, ds_of(id)));
                changes.push((glue, (AAAA, IN), TTL_S, address_of(id)));
            }
        }
        let header = [id as u16, 5 << 11, 1, prerequisites.len() as u16, changes.len() as u16, 1];
        let mut out = start(header, &self.origin, SOA);
        for (owner, kind, ttl, data) in prerequisites.iter().chain(&changes) {
            put_record(&mut out, owner, *kind, *ttl, data);
        }
        put_opt(&mut out, &[]);
        out
    }
}

fn start(header: [u16; 6], name: &Name, rtype: u16) -> Vec<u8> {
    let kind = [rtype, IN].map(u16::to_be_bytes);
    [header.map(u16::to_be_bytes).as_flattened(), &name.0, kind.as_flattened()].concat()
}

fn put_opt(out: &mut Vec<u8>, options: &[u8]) {
    const DNSSEC_OK: u32 = 0x8000;
    put_record(out, &Name(vec![0]), (OPT, UDP_BYTES), DNSSEC_OK, options);
}

pub fn server_of(id: u64) -> Name {
    Name::from_text(&format!("u{id}.check.example."))
}

/// Key tag 1, algorithm 13, SHA-256, and a digest that ends with the number.
pub fn ds_of(id: u64) -> Vec<u8> {
    [&[0, 1, 13, 2][..], &[0xcc; 24], &id.to_be_bytes()].concat()
}

pub fn address_of(id: u64) -> Vec<u8> {
    [[0x20, 0x01, 0x0d, 0xb8, 0, 0, 0, 0], id.to_be_bytes()].concat()
}

pub struct RegistrarKey {
    name: Name,
    tag: u16,
    key: SigningKey,
}

impl RegistrarKey {
    /// Reads a pair of files in BIND's format.
    pub fn read(private: &Path) -> Result<Self> {
        let read = |file: &Path| {
            fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))
        };
        let (name, public) = parse_key(&read(&private.with_extension("key"))?)?;
        let text = read(private)?;
        let secret = text.lines().find_map(|line| line.strip_prefix("PrivateKey:"));
        let secret = BASE64_STANDARD.decode(secret.context("no PrivateKey line")?.trim())?;
        Ok(Self { name, tag: key_tag(&public), key: SigningKey::try_from(&secret[..])? })
    }

    pub fn sign(&self, mut message: Vec<u8>, now_s: u32) -> Vec<u8> {
        let mut data = vec![0, 0, ED25519, 0, 0, 0, 0, 0];
        data.extend((now_s + SIGNED_FOR_S).to_be_bytes());
        data.extend((now_s - SIGNED_BEFORE_S).to_be_bytes());
        data.extend(self.tag.to_be_bytes());
        data.extend(&self.name.0);
        data.extend(self.key.sign(&[&data[..], &message].concat()).to_bytes());
        put_record(&mut message, &Name(vec![0]), (SIG, ANY), 0, &data);
        message[11] += 1; // one more additional record
        message
    }
}
