//! Checks the parent's DS records before a key is retired.
//!
//! Rule: no key is retired while the parent has its DS, or lacks that of the key which stays. Only an
//! authoritative reply shows either, and only a digest that was computed here shows the second.

use super::replies::{self, Record, Reply};
use crate::process::say;
use anyhow::{Context, Result, ensure};
use septet_ledger::keys::{Stage, ZoneKeys};
use septet_server::text_file;
use septet_zone::Name;
use std::{collections::BTreeSet, path::Path};

/// Fails unless the replies in `file` allow key `tag` to go after `ttl_s`.
pub(super) fn check(
    file: Option<&Path>,
    origin: &Name,
    (tag, ttl_s): (u16, u32),
    keys: &ZoneKeys,
) -> Result<()> {
    // That order only takes the key out of the CDS, and is refused once anything else has.
    if keys.active().is_some_and(|it| it.public.id().tag == tag) {
        return Ok(());
    }
    let file = file.with_context(|| {
        format!(
            "give --parent-ds FILE, with what `dig @SERVER {} DS` prints for each of the parent's \
             servers. If one lacks the other key's DS, this order makes the zone bogus",
            origin.fmt_with_dot()
        )
    })?;
    let text = text_file::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let finding = judge(&String::from_utf8_lossy(&text), origin, (tag, ttl_s), keys);
    say(finding.context(file.display().to_string())?);
    Ok(())
}

/// Says what the proof rests on.
fn judge(text: &str, origin: &Name, order: (u16, u32), keys: &ZoneKeys) -> Result<String> {
    if text.trim() == "none" {
        return Ok("you vouch that no parent has a DS for this zone".into());
    }
    let all = replies::read(text)?;
    let names_server =
        |it: &&Record| it.rtype == "NS" && it.owner != *origin && origin.ends_with(&it.owner);
    // The parent's NS set can only add to what is demanded, so it may come from a resolver.
    let is_ns_set = |it: &&Reply| {
        !it.answer.is_empty()
            && it.answer.iter().all(|it| names_server(&it) || it.rtype == "RRSIG")
            && it.answer.iter().any(|it| names_server(&it))
    };
    let proofs = Vec::from_iter(all.iter().filter(|it| !is_ns_set(it)));
    ensure!(!proofs.is_empty(), "it has no reply to a query for the DS");
    for reply in &proofs {
        judge_reply(reply, origin, order, keys)
            .with_context(|| format!("the reply at line {}", reply.line))?;
    }
    let records = all.iter().flat_map(|it| it.answer.iter().chain(&it.rest));
    let listed = BTreeSet::from_iter(
        records.filter(names_server).map(|it| it.data.concat().to_ascii_lowercase()),
    );
    let replied =
        BTreeSet::from_iter(proofs.iter().map(|it| it.server.as_ref().ok_or(it.line))).len();
    ensure!(
        replied >= listed.len(),
        "it names {} servers of the parent, and has replies of only {replied}: ask each of them",
        listed.len()
    );
    Ok(match listed.len() {
        0 => format!(
            "servers of the parent that have replied: {replied}. The file lacks the parent's NS \
             records, so check yourself that those are all"
        ),
        listed => {
            format!("servers of the parent that have replied: {replied}, of {listed} that it names")
        }
    })
}

fn judge_reply(
    reply: &Reply,
    origin: &Name,
    (tag, ttl_s): (u16, u32),
    keys: &ZoneKeys,
) -> Result<()> {
    ensure!(reply.has("noerror") && !reply.has("tc"), "it is an error, or is truncated: ask again");
    ensure!(
        reply.has("qr") && reply.has("aa"),
        "it is not authoritative: ask a server of the parent, and no resolver, whose TTL may be shorter"
    );
    let is_ds = |it: &&Record| it.rtype == "DS" && it.owner == *origin;
    ensure!(!reply.rest.iter().any(|it| is_ds(&it)), "a DS record follows it that has no header");
    let mut records = Vec::new();
    for Record { line, ttl_s: shown_s, data, .. } in reply.answer.iter().filter(is_ds) {
        ensure!(
            *shown_s <= u64::from(ttl_s),
            "the DS has a TTL of {shown_s} s, which is more than --ds-ttl"
        );
        records
            .push(Ds::read(data).with_context(|| format!("line {line} has no DS record's data"))?);
    }
    ensure!(
        records.iter().all(|it| it.tag != tag),
        "the parent still has the DS of key {tag}, so the zone could become bogus: have it \
         replaced, and ask all its servers again"
    );
    // The zone's own servers give such a reply too.
    ensure!(
        !records.is_empty(),
        "it has no DS record of {}: is it from a server of the parent? If no parent has a DS \
         for this zone, write only `none` into the file",
        origin.fmt_with_dot()
    );
    let others = keys.signing.iter().filter(|it| it.stage == Stage::Active).map(|it| it.public);
    for key in others.filter(|it| it.id().tag != tag) {
        let computed = Vec::from_iter(
            records.iter().filter_map(|it| Some((it, key.ds_digest(origin, it.digest_type)?))),
        );
        // A validator may use only the records with the strongest digest (RFC 4509 section 3).
        let strongest = computed.iter().map(|(it, _)| it.digest_type).max();
        let id = key.id();
        let named = Vec::from_iter(
            computed.iter().filter(|(it, _)| (it.tag, it.algorithm) == (id.tag, id.algorithm)),
        );
        ensure!(
            named.iter().all(|(it, digest)| it.digest == *digest),
            "a DS of key {} has a wrong digest, so the zone could be bogus. This one is right: {}",
            id.tag,
            key.ds_text(origin)
        );
        ensure!(
            named.iter().any(|(it, _)| Some(it.digest_type) == strongest),
            "the parent lacks this record, or the same with the strongest digest type that it has, \
             so the zone could be bogus. Only the types 1, 2 and 4 count: {}",
            key.ds_text(origin)
        );
    }
    Ok(())
}

struct Ds {
    tag: u16,
    algorithm: u8,
    digest_type: u8,
    digest: Vec<u8>,
}

impl Ds {
    fn read(data: &[String]) -> Option<Self> {
        let [tag, algorithm, digest_type, digest @ ..] = data else { return None };
        Some(Self {
            tag: tag.parse().ok()?,
            algorithm: algorithm.parse().ok()?,
            digest_type: digest_type.parse().ok()?,
            digest: hex::decode(digest.concat()).ok()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::testing::Log;

    /// Each tool's output around an answer section, for a count of answers and a server.
    const TOOLS: [&str; 3] = [
        "\n; <<>> DiG 9.18.49 <<>> @HOST quill. DS\n;; Got answer:
;; ->>HEADER<<- opcode: QUERY, status: NOERROR, id: 18458
;; flags: qr aa rd; QUERY: 1, ANSWER: COUNT, AUTHORITY: 0, ADDITIONAL: 1
;; WARNING: recursion requested but not available\n\n;; OPT PSEUDOSECTION:
; EDNS: version: 0, flags:; udp: 1232\n;; QUESTION SECTION:\n;quill.\t\tIN\tDS\n
;; ANSWER SECTION:\nRECORDS\n\n;; Query time: 0 msec\n;; SERVER: HOST#53(HOST) (UDP)\n\n",
        ";; ->>HEADER<<- opcode: QUERY; status: NOERROR; id: 33455
;; Flags: qr aa rd; QUERY: 1; ANSWER: COUNT; AUTHORITY: 0; ADDITIONAL: 0\n
;; QUESTION SECTION:\n;; quill.   \t\tIN\tDS\n\n;; ANSWER SECTION:\nRECORDS\n
;; Received 87 B\n;; From HOST@53(UDP) in 1.5 ms\n",
        ";; ->>HEADER<<- opcode: QUERY, rcode: NOERROR, id: 13581
;; flags: qr aa rd ; QUERY: 1, ANSWER: COUNT, AUTHORITY: 0, ADDITIONAL: 0 
;; QUESTION SECTION:\n;; quill.\tIN\tDS\n\n;; ANSWER SECTION:\nRECORDS\n
;; AUTHORITY SECTION:\n\n;; ADDITIONAL SECTION:\n\n;; Query time: 1 msec\n;; SERVER: HOST\n",
    ];

    #[test]
    fn a_key_is_retired_only_if_every_server_of_the_parent_proves_the_other_ds() {
        let origin: Name = "quill.".parse().unwrap();
        let keys_of = |seed| Log::serving(seed, 0).affairs().zone_keys().unwrap();
        let mut keys = keys_of(1);
        keys.signing.extend(keys_of(2).signing);
        let ds = |at: usize, named: u8, computed: u8| {
            let key = keys.signing[at].public;
            let digest = hex::encode(key.ds_digest(&origin, computed).unwrap());
            format!("quill. 3600 IN DS {} 15 {named} {digest}", key.id().tag)
        };
        let (old, new, tag) = (ds(0, 2, 2), ds(1, 2, 2), keys.signing[0].public.id().tag);
        let mistyped = |it: String| it[..it.len() - 8].to_owned() + "00000000";
        let (start, end) = new.split_at(new.len() - 8);
        let foreign = "quill. 3600 IN DS 0 13 4 00";
        for tool in TOOLS {
            let from = |host: &str, records: &[&str]| {
                let reply = tool.replace("HOST", host).replace("COUNT", &records.len().to_string());
                reply.replace("RECORDS", &records.join("\n"))
            };
            let (reply, other) = (|it: &[&str]| from("::1", it), from("::2", &[&new]));
            let sound = reply(&[&new]);
            let servers = reply(&[". 9 IN NS a.", ". 9 IN NS b."]).replace(" aa ", " ra ");
            let empty = from("::2", &[]);
            let headless = &empty[empty.find(";; QUESTION").unwrap()..];
            for (text, expected) in [
                (sound.clone() + headless, "no header"),
                (headless.to_owned() + &sound, "no header"),
                (sound.clone(), "replied: 1. The file lacks"),
                (servers.clone() + &sound + &other, "replied: 2, of 2"),
                ((sound.clone() + &other).replace('\n', "\r"), "replied: 2"),
                ((sound.clone() + &other).replace('\n', "\r\n"), "replied: 2"),
                (reply(&[&format!("{start} {end}")]), "replied: 1"),
                (
                    reply(&[&new.replace(" 2 ", " 2 (\n\t").replace("3600", "1h")])
                        .replace(end, &format!("{end} )")),
                    "replied: 1",
                ),
                (reply(&[&ds(1, 1, 1)]), "replied: 1"),
                (reply(&[&ds(1, 4, 4), foreign]), "replied: 1"),
                (reply(&[]).replace("qr aa ", "") + &sound, "replied: 1"),
                ("none\r\n".into(), "you vouch"),
                (servers.clone(), "no reply to a query for the DS"),
                (servers.clone() + &sound, "replies of only 1"),
                (servers.clone() + &sound + &sound, "replies of only 1"),
                (sound.clone() + "dig: couldn't get address for 'b.': not found", "not replied"),
                (sound.clone() + ";; no servers could be reached", "not replied"),
                (sound.clone() + ";; ERROR: failed to query server b@53(UDP)", "not replied"),
                (sound.clone() + "Error: error sending query", "not replied"),
                (sound.replace(" aa rd", " rd ra"), "not authoritative"),
                (other.clone() + &sound.replace(" aa rd", " rd ra"), "not authoritative"),
                (sound.replace(" aa ", " aa tc "), "truncated"),
                (sound.replace("NOERROR", "SERVFAIL"), "an error"),
                (sound.replace(" 3600 ", " 3601 "), "TTL of 3601 s"),
                (sound.replace(" 3600 ", " 1d "), "TTL of 86400 s"),
                (sound.replace(" 3600 ", " "), "no record with a TTL"),
                (format!("{new}\n{}", mistyped(new.clone())), "below a reply's header"),
                (sound.clone() + &mistyped(new.clone()), "header"),
                (reply(&[&new, &old]).replace(&old, ""), "that its header counts"),
                (reply(&[&new, &old]), "still has the DS"),
                (other.clone() + &reply(&[]), "no DS record"),
                (sound.replace("IN DS", "IN CDS"), "no DS record"),
                (sound.replace("quill.", "other."), "no DS record"),
                (reply(&[&mistyped(new.clone())]), "wrong digest"),
                (reply(&[&mistyped(ds(1, 1, 1))]), "wrong digest"),
                (reply(&[&mistyped(ds(1, 4, 4))]), "wrong digest"),
                (reply(&[&new, &mistyped(ds(1, 4, 4))]), "wrong digest"),
                (reply(&[&ds(1, 3, 2)]), "lacks this record"),
                (reply(&[&new.replace(" 15 ", " 13 ")]), "lacks this record"),
                (reply(&[&new, foreign]), "lacks this record"),
                (String::new(), "no reply"),
            ] {
                let verdict = judge(&text, &origin, (tag, 3_600), &keys);
                let is_sound = expected.starts_with("replied") || expected == "you vouch";
                assert_eq!(verdict.is_ok(), is_sound, "{verdict:?}\n{text}");
                let said = verdict.unwrap_or_else(|error| format!("{error:#}"));
                assert!(said.contains(expected), "{said}\n{text}");
            }
        }
    }
}
