//! Imports run one way between the modules of `protocol`, `follower`, `mirror` and `replica`.
//!
//! That holds among the children of each module, at every depth. A child may use what its parent
//! itself defines, and tests may use anything. Cargo already refuses a cycle between crates.

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

/// A path from the root of a crate.
type Name = Vec<String>;
/// Each module, with the paths that its file names.
type Modules = BTreeMap<Name, Vec<Name>>;

fn is(token: Option<&TokenTree>, text: &str) -> bool {
    token.is_some_and(|token| token.to_string().replace(' ', "") == text)
}

/// All paths in `code`, with `a::{b, c}` spelt out. Items for tests are left out.
fn paths(code: TokenStream) -> Vec<Name> {
    let (mut tokens, mut found) = (code.into_iter().peekable(), Vec::new());
    let mut path = Name::new();
    while let Some(token) = tokens.next() {
        match token {
            TokenTree::Punct(it) if it.as_char() == ':' => continue,
            TokenTree::Punct(it) if it.as_char() == '#' && is(tokens.peek(), "[cfg(test)]") => {
                tokens.find(|token| match token {
                    TokenTree::Group(group) => group.delimiter() == Delimiter::Brace,
                    other => is(Some(other), ";"),
                });
            }
            TokenTree::Ident(name) => {
                path.push(name.to_string());
                let mut colon = || {
                    tokens.next_if(|it| matches!(it, TokenTree::Punct(it) if it.as_char() == ':'))
                };
                if colon().is_some() && colon().is_some() {
                    continue;
                }
                found.push(path.clone());
            }
            TokenTree::Group(group) => {
                found.extend(
                    paths(group.stream()).into_iter().map(|end| [path.clone(), end].concat()),
                );
            }
            _ => found.push(path.clone()),
        }
        path.clear();
    }
    found.retain(|path| !path.is_empty());
    found
}

fn parse(module: &Name, source: &str) -> Vec<Name> {
    let absolute = |path: Name| {
        path.into_iter().fold(module.clone(), |mut name, part| {
            match part.as_str() {
                "crate" => name.clear(),
                "super" => drop(name.pop()),
                "self" => {}
                _ => name.push(part),
            }
            name
        })
    };
    let paths = paths(source.parse().unwrap());
    paths.into_iter().filter(|path| path.len() > 1).map(absolute).collect()
}

fn read(folder: &Path, parent: &Name, modules: &mut Modules) {
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        let module = match path.file_stem().unwrap().to_str().unwrap() {
            "tests" | "testing" => continue,
            "lib" | "mod" => parent.clone(),
            name => [parent.clone(), vec![name.into()]].concat(),
        };
        if path.is_dir() {
            read(&path, &module, modules);
        } else if path.extension().is_some_and(|it| it == "rs") {
            modules.insert(module.clone(), parse(&module, &fs::read_to_string(path).unwrap()));
        }
    }
}

/// The module that defines what `path` names. A parent's import from its child is seen through.
fn home<'a>(modules: &'a Modules, path: &'a [String]) -> &'a [String] {
    let depth = (0..=path.len()).rfind(|depth| modules.contains_key(&path[..*depth])).unwrap();
    let module = &path[..depth];
    let is_source = |it: &&Name| {
        it.len() > depth + 1
            && it.starts_with(module)
            && modules.contains_key(&it[..=depth])
            && it.last() == path.get(depth)
    };
    modules[module].iter().find(is_source).map_or(module, |source| home(modules, source))
}

/// The imports that are left once all that cannot be part of a cycle are taken away.
fn cycles(modules: &Modules) -> Vec<String> {
    let mut imports = BTreeSet::new();
    for (from, paths) in modules {
        for to in paths.iter().map(|path| home(modules, path)) {
            if let Some(depth) = from.iter().zip(to).position(|(one, other)| one != other) {
                imports.insert((from[..=depth].join("::"), to[..=depth].join("::")));
            }
        }
    }
    loop {
        let all = imports.clone();
        imports.retain(|(from, to)| {
            all.iter().any(|it| it.1 == *from) && all.iter().any(|it| it.0 == *to)
        });
        if imports == all {
            return imports.iter().map(|(from, to)| format!("{from} imports {to}")).collect();
        }
    }
}

#[test]
fn no_modules_import_each_other_in_a_circle() {
    let found = ["protocol", "follower", "mirror", "replica"].map(|name| {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(name).join("src");
        let mut modules = Modules::new();
        read(&source, &Name::new(), &mut modules);
        (name, cycles(&modules))
    });
    assert!(found.iter().all(|(_, cycles)| cycles.is_empty()), "{found:#?}");
}

#[test]
fn a_cycle_is_found_however_the_import_is_written() {
    let has_cycle = |source| {
        let files = [
            ("", "pub use high::Thing;"),
            ("high", "pub use inner::Thing;"),
            ("high inner", "use crate::low::Base;"),
            ("low", source),
        ];
        let modules = files.map(|(name, source)| {
            let name = Name::from_iter(name.split_whitespace().map(String::from));
            (name.clone(), parse(&name, source))
        });
        !cycles(&modules.into()).is_empty()
    };
    assert!(has_cycle("use crate::{other, high::{self, Thing}};"));
    assert!(has_cycle("use super::high::*;"));
    assert!(has_cycle("fn f(thing: crate::Thing) {}"));
    assert!(has_cycle("fn f() { select! { _ = crate::high::run() => {} } }"));
    assert!(has_cycle("#[cfg(test)] mod tests; use crate::Thing;"));
    assert!(!has_cycle("/// See [`crate::Thing`].\n#[cfg(test)] mod tests { use crate::Thing; }"));
}
