//! The owners file: lines of `name registrar`, which say who holds each imported delegation.

use anyhow::{Context, Result, bail, ensure};
use septet_zone::{Name, Owner};
use std::{
    collections::HashMap,
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
    str::FromStr,
    sync::atomic::{AtomicBool, Ordering},
};

/// Who owns what. A name that is not listed belongs to the first registrar.
pub(crate) struct Owners {
    /// In the order of their numbers, from 1.
    registrars: Vec<String>,
    /// By name in lower case and wire form.
    listed: HashMap<Box<[u8]>, Listing>,
}

struct Listing {
    owner: Owner,
    asked_for: AtomicBool,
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
        let mut owners = Self { registrars, listed: HashMap::new() };
        if let Some(path) = file {
            let file =
                File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
            owners.read(BufReader::new(file), &path.display().to_string(), origin, strangers)?;
        }
        Ok(owners)
    }

    fn read(
        &mut self,
        text: impl BufRead,
        file_name: &str,
        origin: &Name,
        strangers: Strangers,
    ) -> Result<()> {
        let mut numbers: HashMap<_, _> = self.registrars.iter().cloned().zip(1..).collect();
        numbers.insert(septet_client::REGISTRY_AS_OWNER.into(), Owner::REGISTRY.0);
        for (line, line_number) in text.lines().zip(1u64..) {
            let take_line = || {
                let Some((name, registrar)) = parse_line(&line?, origin)? else { return Ok(()) };
                if !numbers.contains_key(&registrar) {
                    ensure!(strangers == Strangers::Admit, "registrar {registrar} has no key");
                    self.registrars.push(crate::registrar::parse_name(&registrar)?);
                    numbers.insert(registrar.clone(), self.registrars.len() as u32);
                }
                self.list(&name, Owner(numbers[&registrar]))
            };
            take_line().with_context(|| format!("{file_name}:{line_number}"))?;
        }
        Ok(())
    }

    fn list(&mut self, name: &Name, owner: Owner) -> Result<()> {
        let listing = Listing { owner, asked_for: AtomicBool::new(false) };
        let listed = self.listed.entry(name.as_slice().into()).or_insert(listing);
        ensure!(listed.owner == owner, "{name} is already listed with another registrar");
        Ok(())
    }

    pub fn registrars(&self) -> &[String] {
        &self.registrars
    }

    pub fn owner_of(&self, name: &Name) -> Owner {
        let Some(listing) = self.listed.get(name.as_slice()) else { return Owner(1) };
        listing.asked_for.store(true, Ordering::Relaxed);
        listing.owner
    }

    /// Counts the listed names that [`Self::owner_of`] was never asked about.
    pub fn unused(&self) -> usize {
        self.listed.values().filter(|listing| !listing.asked_for.load(Ordering::Relaxed)).count()
    }
}

/// A name is relative to the origin unless it ends with the origin or with a dot.
fn parse_line(line: &str, origin: &Name) -> Result<Option<(Name, String)>> {
    let line = line.split(['#', ';']).next().unwrap_or_default().to_ascii_lowercase();
    let (text, registrar) = match line.split_whitespace().collect::<Vec<_>>()[..] {
        [] => return Ok(None),
        [name, registrar] => (name, registrar),
        _ => bail!("expected a name and a registrar"),
    };
    let parse = |text: &str| Name::from_str(text).with_context(|| format!("{text} is not a name"));
    let mut name = parse(text)?;
    if !name.ends_with(origin) {
        ensure!(!text.ends_with('.'), "{text} lies outside the zone {}", origin.fmt_with_dot());
        name = parse(&format!("{text}.{origin}"))?;
    }
    Ok(Some((name, registrar.trim_end_matches('.').into())))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str, strangers: Strangers) -> Result<Owners, String> {
        let origin = "quill.".parse().unwrap();
        let mut owners = Owners::load(None, &origin, vec!["r1".into(), "r2".into()], strangers);
        let read = owners.as_mut().unwrap().read(text.as_bytes(), "owners", &origin, strangers);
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
    fn errors_name_the_line() {
        for (text, expected) in [
            ("a r1\nb acme", "owners:2: registrar acme has no key"),
            ("a r1\na.quill. r2", "owners:2: a.quill is already listed with another registrar"),
            ("a.example. r1", "owners:1: a.example. lies outside the zone quill."),
            ("a", "owners:1: expected a name and a registrar"),
        ] {
            assert_eq!(read(text, Strangers::Refuse).err().as_deref(), Some(expected));
        }
    }
}
