//! The owners file: lines of `name registrar`, which say who holds each imported delegation.
//! A line may go on with the name's [holds, lock and reservation](septet_zone::marks).

use crate::{
    listings::{Line, Listing, Listings},
    scratch::ScratchFiles,
};
use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use septet_ledger::Level;
use septet_zone::{
    Imported, Leaf, Name, Note, Owner,
    frame::{Frame, Incomplete, Version},
    import::spill::{Batch, Spill},
    marks::{self, Holds, Marked, Marks, NO_OWNER, RECORD_SEPARATOR},
    names, nsec3,
    trie::Key,
    undelegated::KEYWORD,
};
use std::{
    collections::{BTreeMap, HashMap},
    io::{BufRead, Read},
    path::Path,
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
};

/// Far more than the records of the largest held name take.
const MAX_LINE_BYTES: usize = 32 << 20;
/// So many lines are parsed at a time, on all cores.
const BATCH_LINES: usize = 1 << 16;

/// Who owns what. A name that is not listed belongs to the first registrar.
pub(crate) struct Owners {
    /// In the order of their numbers, from 1.
    registrars: Vec<String>,
    origin: Name,
    listed: Listings,
    /// Those that are held, locked or reserved, by name in wire form, each with the number of its line.
    marked: BTreeMap<Box<[u8]>, (Marked, u64)>,
    source: Option<Source>,
    /// The name on the last line, if that has no line end.
    pub open_end: Option<Name>,
    /// How many delegations were asked about and are not listed.
    unlisted: AtomicU64,
    /// That at which the cluster begins. Below level 7 only a delegation has an owner.
    pub level: Level,
    /// The files are only compared with a running cluster. So they may have unusable names, and hold
    /// one whose records only the cluster has.
    pub is_to_compare: bool,
}

/// What shows whether the file is whole.
struct Source {
    file_name: String,
    frame: Frame,
    /// An export with no frame has only full names, in the order of their hashes. If the file looks
    /// like one, this is its last hash.
    exported_up_to: Option<Key>,
    /// Whether it lacks a delegation before that hash, which no cut can explain.
    skips_a_name: AtomicBool,
}

/// A line that names a registrar.
struct Parsed {
    marked: Marked,
    registrar: String,
    has_no_owner: bool,
    has_keyword: bool,
    /// That of its name, if that is spelt as in an export.
    hash: Option<Key>,
}

/// A file that is being read.
struct Reading {
    source: Source,
    strangers: Strangers,
    /// Those of the registrars.
    numbers: HashMap<String, u32>,
    lines: Batch,
}

/// What to do about a registrar that only the owners file names.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Strangers {
    Admit,
    Refuse,
}

impl Owners {
    pub fn load(
        file: Option<&Path>,
        origin: &Name,
        registrars: Vec<String>,
        strangers: Strangers,
    ) -> Result<Self> {
        let mut owners = Self {
            registrars,
            origin: origin.clone(),
            listed: Listings::default(),
            marked: BTreeMap::new(),
            source: None,
            open_end: None,
            unlisted: AtomicU64::new(0),
            level: Level::NEWEST,
            is_to_compare: false,
        };
        if let Some(path) = file {
            owners.read(crate::import::open(path)?, &path.display().to_string(), strangers)?;
        }
        Ok(owners)
    }

    fn read(
        &mut self,
        mut text: impl BufRead,
        file_name: &str,
        strangers: Strangers,
    ) -> Result<()> {
        crate::import::check_is_text(&mut text, file_name)?;
        let mut numbers: HashMap<_, _> = self.registrars.iter().cloned().zip(1..).collect();
        numbers.insert(septet_client::REGISTRY_AS_OWNER.into(), Owner::REGISTRY.0);
        let source = Source {
            file_name: file_name.into(),
            frame: Frame::default(),
            exported_up_to: Some(Key::default()),
            skips_a_name: AtomicBool::new(false),
        };
        let mut reading = Reading { source, strangers, numbers, lines: Batch::new() };
        let scratch = ScratchFiles::default();
        let spill = Spill::new(&scratch);
        let outcome = self.read_lines(text, &mut reading, &spill);
        // A conflict shows only now, and comes before any other fault.
        let conflict;
        (self.listed, conflict) =
            spill.add(reading.lines).and_then(|()| Listings::sort(&spill, &scratch))?;
        if let Some((number, labels)) = conflict {
            let name = self.listed.get(&labels).expect("it is listed").line.name(&self.origin);
            bail!("{file_name}:{number}: {name} is already listed with another registrar");
        }
        self.source = Some(reading.source);
        outcome
    }

    fn read_lines(
        &mut self,
        mut text: impl BufRead,
        reading: &mut Reading,
        spill: &Spill,
    ) -> Result<()> {
        let (file_name, origin) = (reading.source.file_name.clone(), self.origin.clone());
        let (place, mut number) = (|number: u64| format!("{file_name}:{number}"), 0);
        loop {
            let (mut bytes, mut lines) = (Vec::new(), Vec::new());
            while lines.len() < BATCH_LINES && bytes.len() <= MAX_LINE_BYTES {
                let (start, mut line) =
                    (bytes.len(), text.by_ref().take(MAX_LINE_BYTES as u64 + 1));
                let length = line.read_until(b'\n', &mut bytes);
                match length.with_context(|| place(number + 1 + lines.len() as u64))? {
                    0 => break,
                    length => lines.push(start..start + length),
                }
            }
            if lines.is_empty() {
                return Ok(());
            }
            let lines = Vec::from_iter(lines.into_iter().map(|it| &bytes[it]));
            let parse = |line: &&[u8]| parse_line(&String::from_utf8_lossy(line), &origin);
            let parsed: Vec<_> = lines.par_iter().with_min_len(1024).map(parse).collect();
            for (line, parsed) in lines.into_iter().zip(parsed) {
                number += 1;
                self.take_line(reading, (number, line), parsed).with_context(|| place(number))?;
            }
            spill.add(std::mem::take(&mut reading.lines))?;
        }
    }

    fn take_line(
        &mut self,
        Reading { source, strangers, numbers, lines }: &mut Reading,
        (number, bytes): (u64, &[u8]),
        parsed: Result<Option<Parsed>>,
    ) -> Result<()> {
        let frame = &mut source.frame;
        frame.take_line(bytes);
        septet_zone::frame::check_line(bytes).map_err(anyhow::Error::msg)?;
        ensure!(bytes.len() <= MAX_LINE_BYTES, "the line has over {MAX_LINE_BYTES} bytes");
        if frame.ends_in_mid_line() {
            frame.check()?;
        }
        let Some(Parsed { marked, registrar, has_no_owner, has_keyword, hash }) = parsed? else {
            return Ok(());
        };
        self.open_end = frame.ends_in_mid_line().then(|| marked.name.clone());
        let is_held = self.mark(&marked, number)?.holds.any();
        if has_no_owner && marked.marks.any() {
            if marked.marks == (Marks { is_reserved: true, ..Marks::default() }) {
                return Ok(());
            }
            // Earlier releases have exported a registrar of that name without its dot.
            ensure!(frame.is_export(), "a name that is held or locked needs a registrar");
        }
        source.exported_up_to = source.exported_up_to.and_then(|last| hash.filter(|it| *it > last));
        if !numbers.contains_key(&registrar) {
            self.registrars.push(crate::registrar::parse_name(&registrar)?);
            ensure!(*strangers == Strangers::Admit, "registrar {registrar} has no key");
            numbers.insert(registrar.clone(), self.registrars.len() as u32);
        }
        let (owner, name) = (Owner(numbers[&registrar]), marked.name.as_slice());
        let line = Line {
            labels: &name[..name.len() - self.origin.len()],
            owner,
            number: number.try_into()?,
            is_explicit: has_keyword || is_held || owner == Owner::REGISTRY,
            is_undelegated: (has_keyword || is_held).then_some(!is_held),
        };
        line.add_to(lines);
        Ok(())
    }

    fn listing(&self, name: &Name) -> Option<Listing<'_>> {
        self.listed.get(name.as_slice().strip_suffix(self.origin.as_slice())?)
    }

    /// Adds what one line says to the name's earlier lines. Gives all its marks.
    fn mark(&mut self, new: &Marked, line_number: u64) -> Result<Marks> {
        let Marked { name, marks, records } = new;
        let Some((known, _)) = self.marked.get_mut(name.as_slice()) else {
            if marks.any() {
                self.marked.insert(name.as_slice().into(), (new.clone(), line_number));
            }
            return Ok(*marks);
        };
        if known.records.is_empty() {
            known.records.clone_from(records);
        }
        ensure!(
            records.is_empty() || known.records == *records,
            "{name} is already listed with other records"
        );
        known.marks.holds = marks.holds.iter().fold(known.marks.holds, Holds::with);
        known.marks.is_locked |= marks.is_locked;
        known.marks.is_reserved |= marks.is_reserved;
        Ok(known.marks)
    }

    pub fn registrars(&self) -> &[String] {
        &self.registrars
    }

    /// The names that are held, locked or reserved. A held one has only the records on its line.
    pub fn marked(&self) -> impl Iterator<Item = &Marked> {
        self.marked.values().map(|(marked, _)| marked)
    }

    /// `FILE:LINE` of one of those names.
    pub fn line_of(&self, name: &Name) -> String {
        let file_name = self.source.as_ref().map_or("", |source| &source.file_name);
        format!("{file_name}:{}", self.line_number_of(name))
    }

    pub fn line_number_of(&self, name: &Name) -> u64 {
        self.marked[name.as_slice()].1
    }

    /// Unlike [`Self::owner_of`], this does not take `name` for a delegation.
    pub fn listed(&self, name: &Name) -> Option<Owner> {
        Some(self.listing(name)?.line.owner)
    }

    /// The first line of each name that the import has had no use for, or that is delegated though it
    /// is listed as undelegated.
    pub fn unfit_lines(&self) -> HashMap<Name, u32> {
        let is_unfit =
            |it: &Listing| !it.is_asked_for() || it.is_undelegated() && it.is_in_zone_file();
        let unfit = self.listed.iter().filter(is_unfit);
        unfit.map(|it| (it.line.name(&self.origin), it.line.number)).collect()
    }

    /// Has [`Self::take_unused`] offer a name that is no longer delegated.
    pub fn ask_again(&self, name: &Name) {
        self.listing(name).expect("a held name is listed").set_asked_for(false);
    }

    pub fn owner_of(&self, name: &Name) -> Owner {
        let Some(listing) = self.listing(name) else {
            self.unlisted.fetch_add(1, Ordering::Relaxed);
            if let Some(source) = &self.source
                && source.exported_up_to.is_some_and(|last| nsec3::hash(name.as_slice()) < last)
            {
                source.skips_a_name.store(true, Ordering::Relaxed);
            }
            return Owner(1);
        };
        listing.found_in_zone_file();
        listing.line.owner
    }

    /// Offers each listed name that is not delegated, with its owner and [`Line::is_explicit`].
    pub fn take_unused<T>(&self, take: impl Fn(Name, Owner, bool) -> Option<T>) -> Vec<T> {
        let taken = self.listed.iter().filter(|it| !it.is_asked_for()).filter_map(|it| {
            take(it.line.name(&self.origin), it.line.owner, it.line.is_explicit)
                .inspect(|_| it.set_asked_for(true))
        });
        taken.collect()
    }

    /// Counts the listed names that were neither asked about nor taken.
    pub fn unused(&self) -> usize {
        self.listed.iter().filter(|it| !it.is_asked_for()).count()
    }

    /// Counts the names that [`Self::owner_of`] has given to the first registrar by default.
    pub fn unlisted(&self) -> u64 {
        self.unlisted.load(Ordering::Relaxed)
    }

    pub fn has_file(&self) -> bool {
        self.source.is_some()
    }

    pub fn frame(&self) -> Option<&Frame> {
        Some(&self.source.as_ref()?.frame)
    }

    pub fn is_export(&self) -> bool {
        self.source.as_ref().is_some_and(|it| it.frame.is_export())
    }

    /// Fails if the file shows by itself that it lacks a part.
    pub fn check_frame(&self) -> Result<()> {
        self.source.iter().try_for_each(|it| it.frame.check().context(it.file_name.clone()))
    }

    /// Fails if the file lists no name, though the zone has some. Leaving the file out would `otherwise`.
    pub fn check_not_empty(&self, otherwise: &str) -> Result<()> {
        let is_empty = self.listed.is_empty() && self.marked.is_empty() && self.unlisted() > 0;
        match self.source.as_ref().filter(|it| is_empty && !it.frame.is_edited()) {
            Some(Source { file_name, .. }) => bail!(
                "{file_name}: the owners file is empty. Use a whole copy, or leave out --owners to \
                 {otherwise}"
            ),
            None => Ok(()),
        }
    }

    /// Whether it is an export that shows no sign of an edit.
    pub fn is_as_exported(&self) -> bool {
        self.is_export() && self.source.iter().all(|it| !it.frame.is_changed())
    }

    /// Fails if this file and the `zone` file are of two exports. An edit does not excuse that.
    pub fn check_version(&self, zone: &Imported) -> Result<()> {
        let Some(Source { file_name, frame, .. }) = &self.source else { return Ok(()) };
        let [own, other] = [frame, &zone.frame].map(Frame::version);
        let are_exports = own.is_some() && other.is_some()
            || frame.is_export()
                && !frame.is_changed()
                && zone.frame.is_export()
                && zone.is_as_exported;
        let shown = |it: Option<Version>| it.map_or("no version".into(), |it| format!("`{it}`"));
        ensure!(
            own == other || !are_exports,
            "{file_name} and the zone file are of different exports: it names {}, and the zone file \
             {}. Use both files of one export",
            shown(own),
            shown(other)
        );
        Ok(())
    }

    /// Fails if the file lacks a part. `zone` has been imported with it.
    pub fn check_whole(&self, zone: &Imported) -> Result<()> {
        let Some(source) = self.source.as_ref().filter(|it| !it.frame.is_edited()) else {
            return Ok(());
        };
        let (Source { file_name, frame, .. }, unlisted) = (source, self.unlisted());
        frame.check().context(file_name.clone())?;
        self.check_not_empty("give every delegation to the first registrar")?;
        let is_old_export = zone.was_sealed
            && source.exported_up_to.is_some()
            && !source.skips_a_name.load(Ordering::Relaxed);
        // An export says of each name whether it is delegated, unless it is the registry's.
        let disagrees = |it: &Listing| match it.is_in_zone_file() {
            true => it.is_undelegated(),
            false => {
                !it.line.is_explicit && !was_hidden(zone, it.line.name(&self.origin).as_slice())
            }
        };
        let others = self.listed.iter().filter(disagrees).count();
        let evidence = match (unlisted, others) {
            _ if !frame.is_export() && !is_old_export => return Ok(()),
            _ if frame.is_export()
                && (frame.is_changed() || zone.was_sealed && !zone.is_as_exported) =>
            {
                return Ok(());
            }
            (1.., _) => {
                format!("it is from an export, and lacks {unlisted} of the zone's delegations")
            }
            (0, others @ 1..) => {
                format!(
                    "it is from an export, and the zone file lacks or adds the delegations of {others} of its names"
                )
            }
            _ if frame.ends_in_mid_line() => "it has no newline after its last registrar".into(),
            _ => return Ok(()),
        };
        Err(Incomplete::Gap(evidence)).context(file_name.clone())
    }
}

/// Whether the import of a backup has dropped `name`, since it lies below another registered one.
fn was_hidden(zone: &Imported, name: &[u8]) -> bool {
    let is_cut =
        |it| zone.trie.get(&nsec3::hash(it)).is_some_and(|it| Leaf::new(it).is_delegation());
    zone.notes.iter().any(|note| match note {
        Note::Hidden { .. } => names::suffixes(name).skip(1).any(is_cut),
        Note::InsideAnother(dropped) => dropped.as_slice() == name,
        _ => false,
    })
}

/// A name is relative to the origin unless it ends with the origin or with a dot.
fn parse_line(line: &str, origin: &Name) -> Result<Option<Parsed>> {
    let is_as_exported = line.contains(". ");
    let line = line.split(['#', ';']).next().unwrap_or_default().to_ascii_lowercase();
    let (words, records) = line.split_once(RECORD_SEPARATOR).unzip();
    let words = Vec::from_iter(words.unwrap_or(&line).split_whitespace());
    let (text, registrar, more) = match words[..] {
        [] if records.is_none() => return Ok(None),
        [name, registrar, ref more @ ..] => (name, registrar, more),
        _ => bail!("expected a name and a registrar, with a space or a tab between them"),
    };
    // An export writes any other byte as \DDD.
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_/.\\".contains(c);
    let mut after_backslash = [false].into_iter().chain(text.chars().map(|c| c == '\\'));
    ensure!(
        text.chars().all(|c| after_backslash.next() == Some(true) || is_plain(c)),
        "`{}` is not a name: use letters, digits and hyphens, and only spaces or tabs between the words",
        text.escape_default()
    );
    let mut marks = Marks::default();
    for word in more.iter().filter(|word| **word != KEYWORD) {
        marks.take_word(word).map_err(anyhow::Error::msg)?;
    }
    let parse = crate::import::parse_name;
    let mut name = parse(text)?;
    if !name.ends_with(origin) {
        ensure!(!text.ends_with('.'), "{text} lies outside the zone {}", origin.fmt_with_dot());
        name = parse(&format!("{text}.{origin}"))?;
    }
    ensure!(name != *origin || !marks.any(), "the apex cannot be held, locked or reserved");
    ensure!(records.is_none() || marks.holds.any(), "only a held name has its records here");
    let records = records.map_or(Ok(Vec::new()), |text| marks::parse_records(origin, &name, text));
    let marked = Marked { records: records.map_err(anyhow::Error::msg)?, name, marks };
    Ok(Some(Parsed {
        hash: is_as_exported.then(|| nsec3::hash(marked.name.as_slice())),
        marked,
        registrar: registrar.trim_end_matches('.').into(),
        has_no_owner: registrar == NO_OWNER,
        has_keyword: more.contains(&KEYWORD),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::import::{self, Flaws};
    use septet_zone::{Snapshot, testing::LocalSigner};

    fn read(text: &str, strangers: Strangers) -> Result<Owners, String> {
        let origin = "quill.".parse().unwrap();
        let mut owners = Owners::load(None, &origin, vec!["r1".into(), "r2".into()], strangers);
        let read = owners.as_mut().unwrap().read(text.as_bytes(), "owners", strangers);
        read.and(owners).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn names_may_be_absolute_or_relative_in_any_case() {
        let text = "# comment\nA.Quill. r2\n\nb.quill R2 ; why\nc.co acme\nunused r1\n";
        let owners = read(text, Strangers::Admit).unwrap();
        let names = ["a.quill.", "b.quill.", "c.co.quill.", "unlisted.quill."];
        assert_eq!(names.map(|name| owners.owner_of(&name.parse().unwrap()).0), [2, 2, 3, 1]);
        assert_eq!(owners.registrars(), ["r1", "r2", "acme"]);
        assert_eq!(owners.unused(), 1);
    }

    #[test]
    fn a_name_may_be_the_registrys_own() {
        let owners = read("a @", Strangers::Refuse).unwrap();
        assert_eq!(owners.owner_of(&"a.quill.".parse().unwrap()), Owner::REGISTRY);
    }

    #[test]
    fn an_exported_file_that_is_cut_at_any_byte_is_refused() {
        let (origin, signer) = ("quill.".parse().unwrap(), LocalSigner::new(Default::default()));
        let zone = signer
            .sign_zone(&origin, "@ 9 SOA a. b. 1 1 1 1 1\n@ NS a.\nx NS a.\ny NS a.\nz NS a.");
        let seal = signer.seal(&origin, &zone, 1);
        let snapshot = Snapshot::new(origin.clone(), signer.key(), zone, seal);
        let (mut zone, mut framed) = (Vec::new(), Vec::new());
        septet_zone::export(&snapshot, &mut zone).unwrap();
        septet_zone::export_owners(&snapshot, &[], &[], |_| "r12", &mut framed).unwrap();
        let is_taken = |text: &str| {
            read(text, Strangers::Admit).is_ok_and(|owners| {
                import::from_text(&zone[..], "zone", &origin, &owners, Flaws::Refuse).is_ok()
            })
        };
        let framed = String::from_utf8(framed).unwrap();
        let lines = Vec::from_iter(framed.split_inclusive('\n').filter(|it| !it.starts_with(';')));
        for text in [&framed, &lines.concat()] {
            assert!(is_taken(text) && is_taken(&text.replace('\n', "\r\n")));
            assert_eq!((0..text.len() - 1).find(|len| is_taken(&text[..*len])), None);
        }
        let (longer, owners) =
            ([&zone[..], b"new 9 NS a.\n"].concat(), read(&framed, Strangers::Admit).unwrap());
        import::from_text(&longer[..], "zone", &origin, &owners, Flaws::Refuse).unwrap();
        assert!(is_taken(lines[1]), "a file that a person wrote need not list every name");
        assert!(is_taken(&format!("{}; septet: edited\n", lines[0])));
    }

    #[test]
    fn a_name_that_is_itself_orphan_glue_is_a_registrars_only_if_it_is_listed() {
        let (origin, owners) =
            ("quill.".parse().unwrap(), read("held r2", Strangers::Refuse).unwrap());
        let text =
            "@ 9 SOA a. b. 1 1 1 1 1\n@ NS a.\nx NS held\nx NS ns\nheld AAAA ::1\nns AAAA ::1";
        let zone = septet_zone::import::import(&origin, "", text.as_bytes(), |_| Owner(1)).unwrap();
        let found = crate::undelegated::find(&origin, &zone, &owners);
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.owner)), [Owner(2), Owner::REGISTRY]);
    }

    #[test]
    fn orphan_glue_beside_a_held_or_listed_name_gets_an_owner_from_level_8() {
        let origin = "quill.".parse().unwrap();
        for (neighbour, line) in [
            ("live.ac NS a.", "live.ac r2 held"),
            ("ns.live.ac AAAA ::1\nx NS ns.live.ac", "live.ac r2"),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let text = "@ 9 SOA a. b. 1 1 1 1 1\n@ NS a.\nx NS ns.old.ac\nns.old.ac AAAA ::1";
            std::fs::write(&file, format!("{text}\n{neighbour}\n")).unwrap();
            let names_at = |level| {
                let owners = Owners { level, ..read(line, Strangers::Refuse).unwrap() };
                let parts = import::parts_of(file.path(), &origin, &owners).unwrap();
                let names = parts.undelegated.into_iter();
                Vec::from_iter(names.map(|it| format!("{} r{}", it.name, it.owner.0)))
            };
            assert_eq!(names_at(Level::V8), ["live.ac.quill r2", "old.ac.quill r1"]);
            assert_eq!(names_at(Level::V7), ["live.ac.quill r2"], "an old genesis has fixed this");
        }
    }

    #[test]
    fn errors_name_the_line() {
        for (text, expected) in [
            ("a r1\nb acme", "owners:2: registrar acme has no key"),
            ("a r1\na.quill. r2", "owners:2: a.quill is already listed with another registrar"),
            ("a.example. r1", "owners:1: a.example. lies outside the zone quill."),
            ("a", "owners:1: expected a name and a registrar, with a space or a tab between them"),
        ] {
            assert_eq!(read(text, Strangers::Refuse).err().as_deref(), Some(expected));
        }
    }
}
