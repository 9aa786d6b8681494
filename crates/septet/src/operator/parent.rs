//! Checks the parent's DS records before a key is retired.
//!
//! Rule: no key is retired while the parent has its DS, or lacks that of the key which stays. Only an
//! authoritative reply shows either, and only a digest that was computed here shows the second. The file
//! must have the parent's NS set, and such a reply from each server in it.

use super::replies::{self, Record, Reply};
use crate::process::say;
use anyhow::{Context, Result, ensure};
use septet_ledger::keys::{Stage, ZoneKeys};
use septet_server::text_file;
use septet_zone::Name;
use std::{collections::BTreeSet, net::IpAddr, path::Path};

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
            "give --parent-ds FILE, with what `dig PARENT NS` prints, and `dig @SERVER {} DS` for each \
             of those servers. If one lacks the other key's DS, this order makes the zone bogus",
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
    // The parent's NS set may come from a resolver, and so may its servers' addresses.
    let is_ns_set = |it: &&Reply| {
        it.answer.iter().all(|it| names_server(&it) || it.rtype == "RRSIG")
            && it.answer.iter().any(|it| names_server(&it))
    };
    let is_of_address = |it: &Reply| matches!(it.qtype.as_deref(), Some("a" | "aaaa"));
    let proofs = Vec::from_iter(all.iter().filter(|it| !is_ns_set(it) && !is_of_address(it)));
    ensure!(!proofs.is_empty(), "it has no reply to a query for the DS");
    for reply in &proofs {
        judge_reply(reply, origin, order, keys)
            .with_context(|| format!("the reply at line {}", reply.line))?;
    }
    let sets = all.iter().filter(|it| is_ns_set(it) && !it.has("tc"));
    let zones = sets.flat_map(|it| &it.answer).filter(names_server).map(|it| &it.owner);
    let parent = zones.max_by_key(|it| it.label_count()).context(
        "it lacks the parent's NS set, so a server may be missing: add what `dig PARENT NS` prints",
    )?;
    ensure!(
        is_parent(parent, origin, &proofs),
        "it has the NS set of {}, and does not show that this is the parent: give the parent's, or \
         ask for the DS with +dnssec",
        parent.fmt_with_dot()
    );
    let records = Vec::from_iter(all.iter().flat_map(|it| it.answer.iter().chain(&it.rest)));
    let mut servers = BTreeSet::new();
    for Record { line, data, .. } in records.iter().copied().filter(names_server) {
        let server = data.concat().to_ascii_lowercase().parse::<Name>();
        servers.insert(server.with_context(|| format!("line {line} names no server"))?);
    }
    let lacking =
        servers.iter().filter(|it| !proofs.iter().any(|reply| is_from(reply, it, &records)));
    let lacking = Vec::from_iter(lacking.map(|it| it.fmt_with_dot().to_string()));
    ensure!(
        lacking.is_empty(),
        "it has no reply from {}: ask each server by its name with dig 9.18 or later, or add the \
         replies that give its addresses",
        lacking.join(", ")
    );
    Ok(format!("servers of the parent that have replied: {0}, of {0} that it names", servers.len()))
}

/// Whether no other zone can lie between `zone` and `origin`: there is no label for one, or `zone` signs the DS.
fn is_parent(zone: &Name, origin: &Name, proofs: &[&Reply]) -> bool {
    let signatures = proofs.iter().flat_map(|it| &it.answer).filter(|it| it.rtype == "RRSIG");
    let mut signers = signatures.filter_map(|it| it.data.get(7)?.parse::<Name>().ok());
    zone.label_count() + 1 == origin.label_count() || signers.any(|it| it == *zone)
}

/// Whether `server` was called by that name, or at an address that the `records` give it.
fn is_from(reply: &Reply, server: &Name, records: &[&Record]) -> bool {
    let own =
        records.iter().filter(|it| it.owner == *server && ["A", "AAAA"].contains(&&*it.rtype));
    let mut addresses = own.filter_map(|it| it.data.concat().parse::<IpAddr>().ok());
    reply.server_name.as_ref() == Some(server)
        || addresses.any(|it| Some(it) == reply.server_address)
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
            let ns_set = |records: &[&str]| reply(records).replace(" aa ", " ra ");
            let address = |it: &str| reply(&[it]).replace("IN\tDS", "IN\tAAAA");
            let at_a = address("a. 9 IN AAAA ::1") + &address("a. 9 IN AAAA ::3");
            let only_a = ns_set(&[". 9 IN NS a."]) + &at_a;
            let unplaced = ns_set(&[". 9 IN NS a.", ". 9 IN NS B."]);
            let servers = unplaced.clone() + &at_a + &address("b. 9 IN AAAA ::2");
            let empty = from("::2", &[]);
            let headless = &empty[empty.find(";; QUESTION").unwrap()..];
            for (text, expected) in [
                (sound.clone() + headless, "no header"),
                (headless.to_owned() + &sound, "no header"),
                (sound.clone(), "lacks the parent's NS set"),
                (sound.clone() + &other, "lacks the parent's NS set"),
                (only_a.replace(" ra ", " ra tc ") + &sound, "lacks the parent's NS set"),
                (servers.clone() + &sound + &from("::3", &[&new]), "no reply from b."),
                (unplaced + &sound + &other, "no reply from a., b."),
                (only_a.clone() + &other, "no reply from a."),
                (servers.clone() + &sound + &other, "replied: 2, of 2"),
                ((servers.clone() + &sound + &other).replace('\n', "\r"), "replied: 2"),
                ((servers.clone() + &sound + &other).replace('\n', "\r\n"), "replied: 2"),
                (reply(&[&format!("{start} {end}")]) + &only_a, "replied: 1"),
                (
                    reply(&[&new.replace(" 2 ", " 2 (\n\t").replace("3600", "1h")])
                        .replace(end, &format!("{end} )"))
                        + &only_a,
                    "replied: 1",
                ),
                (reply(&[&ds(1, 1, 1)]) + &only_a, "replied: 1"),
                (reply(&[&ds(1, 4, 4), foreign]) + &only_a, "replied: 1"),
                (reply(&[]).replace("qr aa ", "") + &sound + &only_a, "replied: 1"),
                ("none\r\n".into(), "you vouch"),
                (servers.clone(), "no reply to a query for the DS"),
                (servers.clone() + &sound, "no reply from b."),
                (servers.clone() + &sound + &sound, "no reply from b."),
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

    /// Bug 2036. dig 9.18 names the server in its last lines, and 9.16 only in its first.
    #[test]
    fn a_reply_counts_for_the_name_by_which_dig_called_and_only_for_the_true_parent() {
        let origin: Name = "quill.co.example.".parse().unwrap();
        let keys = Log::serving(1, 0).affairs().zone_keys().unwrap();
        let (key, old_tag) = (keys.signing[0].public, !keys.signing[0].public.id().tag);
        let reply = |first: &str, last: &str, records: &str| {
            let text = TOOLS[0].replace("@HOST", first).replace("HOST#53(HOST) (UDP)", last);
            text.replace("COUNT", &records.lines().count().to_string()).replace("RECORDS", records)
        };
        let verdict = |zone: &str, signer: &str, [first, last]: [&str; 2]| {
            let signature = format!("{origin}. 9 IN RRSIG DS 13 3 9 2 1 7 {signer} AAAA");
            let ds = format!("{}\n{signature}", key.ds_text(&origin));
            let text = reply("", "::9#53(::9)", &format!("{zone} 9 IN NS a.\n{zone} 9 IN NS b."))
                + &reply("@a.", "::1#53(a.)", &ds)
                + &reply(first, last, &ds);
            judge(&text, &origin, (old_tag, 3_600), &keys).unwrap_or_else(|it| format!("{it:#}"))
        };
        let parent = "co.example.";
        for (second, expected) in [
            (["@a @B.", "::2#53(B.)"], "replied: 2, of 2"),
            (["@b", "::2#53(b) (UDP)"], "replied: 2, of 2"),
            // The first line is left over from another call, and this reply is from dig or drill.
            (["@b", "::1#53(::1)"], "no reply from b."),
            (["@b", "::1#53(::1) (UDP)"], "no reply from b."),
            (["@b", "::1"], "no reply from b."),
            (["@a @b", "::1#53(::1)"], "no reply from b."),
            (["@b", "::1#53(a)"], "no reply from b."),
            (["@::1", "::1#53(::1)"], "no reply from b."),
            (["@a.", "127.0.0.1#53(a.)"], "no reply from b."),
        ] {
            let said = verdict(parent, parent, second);
            assert!(said.contains(expected), "{second:?}: {said}");
        }
        let second = ["@b.", "::2#53(b.)"];
        assert!(verdict("example.", "example.", second).contains("replied: 2, of 2"));
        assert!(
            verdict("example.", parent, second).contains("does not show that this is the parent")
        );
    }
}
