//! Reads a zone file, for each of the commands that need one.

use crate::{
    marked::Misfits, owners::Owners, process::note, progress::Metered, scratch::ScratchFiles,
};
use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use septet_ledger::Level;
use septet_server::text_file;
use septet_zone::{
    Imported, Name,
    frame::HIDDEN_AS_GLUE,
    import::{Note, OnUnusable, import_with},
    marks::{Marked, Marks},
    undelegated::Undelegated,
};
use std::{
    fs::File,
    io::{BufRead, BufReader, Read},
    path::Path,
    time::Instant,
};

const BUFFER_BYTES: usize = 1 << 20;

/// Parses a domain name, with or without its final dot.
pub(crate) fn parse_name(text: &str) -> Result<Name> {
    septet_zone::names::parse(&text.to_ascii_lowercase())
        .map_err(anyhow::Error::msg)
        .with_context(|| format!("{text} is not a name"))
}

/// What to do about files that are incomplete, or a zone that other name servers would not load.
#[derive(Clone, Copy)]
pub(crate) enum Flaws {
    Refuse,
    /// For a zone that a genesis has fixed by its digest. An earlier release may have made that.
    Warn,
}

/// As [`text_file::decoded`], with a buffer.
pub(crate) fn decoded(input: impl Read) -> impl BufRead {
    BufReader::with_capacity(BUFFER_BYTES, text_file::decoded(input))
}

/// Names the usual reasons why [`decoded`] input is no text. Its first read gives only three bytes.
pub(crate) fn check_is_text(text: &mut impl BufRead, name: &str) -> Result<()> {
    match text.fill_buf().with_context(|| format!("{name}: cannot read the file"))? {
        [0x1f, 0x8b, ..]
        | [0xfd, b'7', b'z', ..]
        | [0x28, 0xb5, 0x2f, ..]
        | [b'P', b'K', 3, ..] => {
            bail!("{name} is compressed: unpack it first")
        }
        [0, 0, 0, ..] => bail!(
            "{name} is no text. If it is in BIND's raw format, convert it with `named-compilezone -f raw`"
        ),
        [0, 1..=255, 0, ..] | [1..=255, 0, 1..=255, ..] => {
            bail!("{name} is in UTF-16 without a byte order mark: save it in UTF-8")
        }
        _ => Ok(()),
    }
}

/// Imports `path`, and shows how far it has come.
pub(crate) fn from_file(
    path: &Path,
    origin: &Name,
    owners: &Owners,
    flaws: Flaws,
) -> Result<Imported> {
    let zone = from_text(open(path)?, &path.display().to_string(), origin, owners, flaws)?;
    for (frame, file) in [(Some(&zone.frame), "zone"), (owners.frame(), "owners")] {
        // What is left of a name or an address is often another valid one.
        ensure!(
            matches!(flaws, Flaws::Warn) || !frame.is_some_and(|it| it.ends_in_mid_line()),
            "the {file} file has no newline after its last line, so it may be cut short. If it is \
             whole, add the newline"
        );
    }
    Ok(zone)
}

/// A text file, or a pipe, with a progress bar.
pub(crate) fn open(path: &Path) -> Result<impl BufRead> {
    let name = path.display().to_string();
    let file = File::open(path).with_context(|| format!("cannot read {name}"))?;
    let size_bytes = file.metadata()?.len();
    Ok(decoded(Metered::new(file, &name, size_bytes)))
}

/// A zone, and the names that the DNS does not show.
pub(crate) struct Parts {
    pub zone: Imported,
    pub undelegated: Vec<Undelegated>,
    pub marked: Vec<Marked>,
    pub misfits: Misfits,
}

/// Reads `path` for a cluster that has its key already, and so says nothing of earlier signers.
pub(crate) fn parts_of(path: &Path, origin: &Name, owners: &Owners) -> Result<Parts> {
    let (mut parts, flaw) = read(open(path)?, &path.display().to_string(), origin, owners)?;
    flaw.map_or(Ok(()), Err)?;
    let is_usual = |it: &Note| {
        matches!(
            it,
            Note::Dropped(_) | Note::NewKey | Note::OrphanGlue { .. } | Note::OwnServers { .. }
        )
    };
    parts.zone.notes.retain(|it| !is_usual(it));
    Ok(parts)
}

fn read(
    mut text: impl BufRead,
    name: &str,
    origin: &Name,
    owners: &Owners,
) -> Result<(Parts, Option<anyhow::Error>)> {
    check_is_text(&mut text, name)?;
    let on_unusable = if owners.is_to_compare { OnUnusable::List } else { OnUnusable::Stop };
    let (owner_of, scratch) = (|cut: &Name| owners.owner_of(cut), ScratchFiles::default());
    let (mut zone, flaw) = import_with(origin, name, text, owner_of, on_unusable, &scratch)?;
    owners.check_version(&zone)?;
    let (mut undelegated, mut marked, mut misfits) = (Vec::new(), Vec::new(), Misfits::default());
    if owners.level >= Level::V7 {
        crate::marked::check_records(owners)?;
        marked = crate::marked::apply_holds(origin, &mut zone, owners, &mut misfits)?;
        undelegated = crate::undelegated::find(origin, &zone, owners);
        crate::marked::settle(origin, &zone, owners, &undelegated, &mut marked, &mut misfits)?;
    }
    let flaw = flaw.map(anyhow::Error::from);
    let flaw = flaw.or_else(|| crate::marked::check_servers(origin, &zone, owners, &marked).err());
    let flaw = flaw.or_else(|| crate::undelegated::check_hosts(&undelegated, &zone, owners).err());
    Ok((Parts { zone, undelegated, marked, misfits }, flaw))
}

/// In a zone file an address that a delegation hid looks like its glue, and would be served as that.
fn check_no_hidden_address(zone: &Imported, name: &str) -> Result<()> {
    let hidden = Vec::from_iter(zone.notes.iter().filter_map(|it| match it {
        Note::HiddenAddress { cut, host } => Some(format!("{host} below {cut}")),
        _ => None,
    }));
    ensure!(
        hidden.is_empty() || zone.frame.takes_hidden_as_glue(),
        "{name} has signed addresses that a delegation hid, and they would become its glue: {}. In \
         a copy, delete each such address that is not the delegation's own, and add the line \
         `; septet: edited` at the end. Or add the line `{HIDDEN_AS_GLUE}`, and delete them by \
         updates before the cluster serves the public",
        hidden.join(", ")
    );
    Ok(())
}

/// Imports `text`, which messages call `name`.
pub(crate) fn from_text(
    text: impl BufRead,
    name: &str,
    origin: &Name,
    owners: &Owners,
    flaws: Flaws,
) -> Result<Imported> {
    let started = Instant::now();
    let (Parts { mut zone, undelegated, marked, .. }, flaw) = read(text, name, origin, owners)?;
    zone.trie = septet_zone::undelegated::attach(&zone.trie, &undelegated);
    zone.trie = septet_zone::marks::attach(&zone.trie, &marked);
    if zone.was_sealed && owners.level >= Level::V8 {
        zone.trie = septet_zone::undelegated::attach_restore(&zone.trie, origin);
    }
    match (flaw.or_else(|| owners.check_whole(&zone).err()), flaws) {
        (Some(flaw), Flaws::Refuse) => return Err(flaw),
        (Some(flaw), Flaws::Warn) => note(format_args!("warning: {flaw:#}")),
        (None, Flaws::Refuse) => check_no_hidden_address(&zone, name)?,
        (None, Flaws::Warn) => {}
    }
    note(format_args!(
        "imported {} delegations from {name} in {:.1} s",
        HumanCount(zone.delegations),
        started.elapsed().as_secs_f64()
    ));
    zone.notes.iter().for_each(note);
    if let Some(first) = undelegated.first() {
        let registrar =
            first.owner.0.checked_sub(1).and_then(|k| owners.registrars().get(k as usize));
        note(format_args!(
            "names with an owner and no delegation: {}, such as {} of {}",
            undelegated.len(),
            first.name.fmt_with_dot(),
            registrar.map_or("the registry", String::as_str)
        ));
    }
    if !marked.is_empty() {
        let count = |is: fn(Marks) -> bool| marked.iter().filter(|it| is(it.marks)).count();
        note(format_args!(
            "names that are held: {}, locked: {}, reserved: {}",
            count(|it| it.holds.any()),
            count(|it| it.is_locked),
            count(|it| it.is_reserved)
        ));
    }
    if let unused @ 1.. = owners.unused() {
        note(format_args!("warning: names in the owners file that are not delegated: {unused}"));
    }
    if let (unlisted @ 1.., true) = (owners.unlisted(), zone.was_sealed || owners.has_file()) {
        note(format_args!(
            "delegations that no owners file lists, and that go to the first registrar: {unlisted}"
        ));
    }
    Ok(zone)
}

#[cfg(test)]
mod tests {
    use crate::owners::{Owners, Strangers};

    /// Bug 374.
    #[test]
    fn a_file_without_a_count_that_is_cut_within_a_line_is_refused() {
        let (folder, origin) = (tempfile::tempdir().unwrap(), "quill.".parse().unwrap());
        let paths = ["zone", "owners"].map(|name| folder.path().join(name));
        let is_taken = |texts: [&str; 2]| {
            paths.iter().zip(texts).for_each(|(path, text)| std::fs::write(path, text).unwrap());
            Owners::load(Some(&paths[1]), &origin, Vec::new(), Strangers::Admit)
                .and_then(|it| super::from_file(&paths[0], &origin, &it, super::Flaws::Refuse))
                .is_ok()
        };
        let whole = ["@ 9 SOA a. b. 1 1 1 1 1\n@ NS a.\nink NS ns.example.net.\n", "ink r12\n"];
        for (file, len) in (0..2).flat_map(|file| (1..=whole[file].len()).map(move |it| (file, it)))
        {
            let mut texts = whole;
            texts[file] = &whole[file][..len];
            assert_eq!(
                is_taken(texts),
                texts[file].ends_with('\n') && texts[0].contains("NS"),
                "{texts:?}"
            );
        }
    }

    #[test]
    fn a_file_that_is_no_text_is_refused_with_the_cause() {
        for (bytes, cause) in [(b"\x1f\x8b\x08\0", "compressed"), (b"$\0T\0", "UTF-16")] {
            let error = super::check_is_text(&mut super::decoded(&bytes[..]), "zone").unwrap_err();
            assert!(error.to_string().contains(cause));
        }
    }

    #[test]
    fn text_is_read_as_windows_saves_it() {
        let text = "\u{feff}a r1\r\n";
        let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        for saved in [text.as_bytes(), &utf16] {
            assert_eq!(std::io::read_to_string(super::decoded(saved)).unwrap(), "a r1\r\n");
        }
    }
}
