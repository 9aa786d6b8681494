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

/// Fails unless the records in `file` allow key `tag` to go. `keys` and `level` are the cluster's, if
/// the sites have told them.
pub(super) fn check(
    file: Option<&Path>,
    origin: &Name,
    tag: u16,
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
    judge(&String::from_utf8_lossy(&text), origin, tag, keys).context(file.display().to_string())
}

fn judge(text: &str, origin: &Name, tag: u16, keys: Option<&ZoneKeys>) -> Result<()> {
    if text.trim() == "none" {
        return Ok(());
    }
    let records = ds_records(text, origin)?;
    ensure!(
        !records.iter().any(|it| it.starts_with(&tag.to_be_bytes())),
        "the parent still has the DS of key {tag}, so the zone could become bogus: have it \
         replaced, and ask all its servers again"
    );
    if records.is_empty() {
        let is_denial = text.contains("status: NOERROR") || text.contains("status: NXDOMAIN");
        ensure!(
            is_denial && asks_for_ds(text, origin),
            "this has no DS record of {}: give all that `dig` prints, or the word `none` if the \
             zone has no parent",
            origin.fmt_with_dot()
        );
        return Ok(());
    }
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

fn asks_for_ds(text: &str, origin: &Name) -> bool {
    text.lines().any(|line| {
        let words = Vec::from_iter(line.trim_start_matches(';').split_whitespace());
        matches!(words[..], [name, "IN", "DS"] if is_origin(name, origin))
    })
}

/// The data of each DS record of `origin`.
fn ds_records(text: &str, origin: &Name) -> Result<Vec<Vec<u8>>> {
    let mut records = Vec::new();
    for (number, line) in (1..).zip(text.lines()) {
        let mut words = line.split(';').next().unwrap_or("").split_whitespace();
        let Some(owner) = words.next() else { continue };
        let mut words = words.skip_while(|it| *it == "IN" || it.parse::<u32>().is_ok());
        let rtype = words.next().filter(|_| owner.ends_with('.'));
        let malformed = || format!("line {number} is no record as `dig` prints it by default");
        if rtype.with_context(malformed)?.eq_ignore_ascii_case("DS") && is_origin(owner, origin) {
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
        let reply = |status| format!(";; status: {status}, id: 1\n;quill.\t\tIN\tDS\n");
        for (text, is_safe) in [
            (new.repeat(2), true),
            (format!("{}{} {}", reply("NOERROR"), &new[..end], &new[end..]), true),
            (reply("NOERROR") + ". 9 IN SOA a. b. 1 2 3 4 5", true),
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
            assert_eq!(judge(&text, &origin, tag, Some(&keys)).is_ok(), is_safe, "{text}");
        }
    }
}
