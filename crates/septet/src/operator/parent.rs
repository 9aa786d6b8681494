//! Checks the parent's DS records before a key is retired.
//!
//! Rule: no key is retired while the parent has its DS, or lacks that of the key which stays.

use anyhow::{Context, Result, ensure};
use septet_ledger::{
    Level,
    keys::{Stage, ZoneKeys},
};
use septet_server::text_file;
use septet_zone::Name;
use std::path::Path;

/// The digest type of the DS that the status and the CDS give.
const SHA_256: u8 = 2;
/// As `dig` prints it.
const REPLY_START: &str = ";; ->>HEADER<<-";

/// Fails unless the records in `file` allow key `tag` to go after `ttl_s`. `keys` and `level` are the
/// cluster's, if the sites have told them.
pub(super) fn check(
    file: Option<&Path>,
    origin: &Name,
    (tag, ttl_s): (u16, u32),
    keys: Option<&ZoneKeys>,
    level: Option<Level>,
) -> Result<()> {
    let is_offered = keys.and_then(ZoneKeys::active).is_some_and(|it| it.public.id().tag == tag);
    // That order only takes the key out of the CDS, and is void once anything else has.
    if is_offered && level >= Some(Level::V8) {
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
    judge(&String::from_utf8_lossy(&text), origin, (tag, ttl_s), keys)
        .context(file.display().to_string())
}

/// A reply without a DS proves nothing, since any server that is not the parent's gives one.
fn judge(text: &str, origin: &Name, order: (u16, u32), keys: Option<&ZoneKeys>) -> Result<()> {
    if text.trim() == "none" {
        return Ok(());
    }
    ensure!(!text.contains("no servers could be reached"), "a server has not replied: ask again");
    let starts = text.match_indices(REPLY_START).map(|(at, _)| at).skip(1);
    let bounds = Vec::from_iter([0].into_iter().chain(starts).chain([text.len()]));
    bounds.windows(2).try_for_each(|it| judge_reply(&text[it[0]..it[1]], origin, order, keys))
}

fn judge_reply(
    text: &str,
    origin: &Name,
    (tag, ttl_s): (u16, u32),
    keys: Option<&ZoneKeys>,
) -> Result<()> {
    let records = ds_records(text, origin, ttl_s)?;
    ensure!(
        !records.iter().any(|it| it.starts_with(&tag.to_be_bytes())),
        "the parent still has the DS of key {tag}, so the zone could become bogus: have it \
         replaced, and ask all its servers again"
    );
    ensure!(
        !records.is_empty(),
        "a reply has no DS record of {}: is it from a server of the parent? If no parent has a DS \
         for this zone, write only `none` into the file",
        origin.fmt_with_dot()
    );
    let others = keys.into_iter().flat_map(|it| &it.signing);
    for key in others.filter(|it| it.public.id().tag != tag && it.stage == Stage::Active) {
        let wanted = key.public.ds_rdata(origin);
        let named = Vec::from_iter(records.iter().filter(|it| it[..3] == wanted[..3]));
        // Other digests can be compared only by their tag and algorithm.
        let has_only_others = !named.is_empty() && named.iter().all(|it| it[3] != SHA_256);
        ensure!(
            named.contains(&&wanted) || has_only_others,
            "the parent lacks this record, so the zone would be bogus: {}",
            key.public.ds_text(origin)
        );
    }
    Ok(())
}

fn is_origin(word: &str, origin: &Name) -> bool {
    word.parse::<Name>().is_ok_and(|it| it == *origin)
}

/// The data of each DS record of `origin`. None may have a TTL above `ttl_s`.
fn ds_records(text: &str, origin: &Name, ttl_s: u32) -> Result<Vec<Vec<u8>>> {
    let mut records = Vec::new();
    for (number, line) in (1..).zip(text.lines()) {
        let mut words = line.split(';').next().unwrap_or("").split_whitespace();
        let Some(owner) = words.next() else { continue };
        let shown_s = words.clone().next().and_then(|it| it.parse().ok()).unwrap_or(0);
        let mut words = words.skip_while(|it| *it == "IN" || it.parse::<u32>().is_ok());
        let rtype = words.next().filter(|_| owner.ends_with('.'));
        let malformed = || format!("line {number} is no record as `dig` prints it by default");
        if rtype.with_context(malformed)?.eq_ignore_ascii_case("DS") && is_origin(owner, origin) {
            ensure!(
                shown_s <= ttl_s,
                "the DS has a TTL of {shown_s} s, which is more than --ds-ttl"
            );
            records.push(ds_data(words).with_context(malformed)?);
        }
    }
    Ok(records)
}

fn ds_data<'a>(mut words: impl Iterator<Item = &'a str>) -> Option<Vec<u8>> {
    let tag: u16 = words.next()?.parse().ok()?;
    let types: [u8; 2] = [words.next()?.parse().ok()?, words.next()?.parse().ok()?];
    let digest = hex::decode(String::from_iter(words)).ok()?;
    Some([&tag.to_be_bytes(), &types, &digest[..]].concat())
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::testing::Log;

    #[test]
    fn a_key_is_retired_only_if_every_server_of_the_parent_has_the_other_ds() {
        let origin: Name = "quill.".parse().unwrap();
        let keys_of = |seed| Log::serving(seed, 0).affairs().zone_keys().unwrap();
        let mut keys = keys_of(1);
        keys.signing.extend(keys_of(2).signing);
        let [old, new] = [0, 1].map(|at| keys.signing[at].public.ds_text(&origin) + "\n");
        let (tag, end) = (keys.signing[0].public.id().tag, new.len() - 9);
        let reply = |status| format!("{REPLY_START} status: {status}, id: 1\n;quill.\t\tIN\tDS\n");
        for (text, is_safe) in [
            (new.repeat(2), true),
            (format!("{}{} {}", reply("NOERROR"), &new[..end], &new[end..]), true),
            (reply("NOERROR") + ". 9 IN SOA a. b. 1 2 3 4 5", false),
            ((reply("NOERROR") + &new).repeat(2), true),
            (reply("NOERROR") + &new + &reply("NOERROR") + ". 9 IN NS a.", false),
            (new.clone() + ";; no servers could be reached", false),
            (new.replacen(" 3600 ", " 3601 ", 1), false),
            ("none\n".into(), true),
            (old.clone(), false),
            (new.clone() + &old, false),
            (new.clone() + old.split_once(" DS ").unwrap().1, false),
            (new[..end].to_owned() + "00000000", false),
            (new.replace(" DS ", " CDS "), false),
            (new.replace("quill.", "other."), false),
            (reply("SERVFAIL"), false),
            (String::new(), false),
        ] {
            assert_eq!(judge(&text, &origin, (tag, 3_600), Some(&keys)).is_ok(), is_safe, "{text}");
        }
    }
}
