//! Ends each command's `--help` with its lines from examples.txt, and makes manual pages of it.

use clap::Command;
use std::{fs, io, path::Path};

/// Command lines, each of which a test parses.
pub const EXAMPLES: &str = include_str!("examples.txt");

/// Gives examples to all subcommands of `root`, after whatever their help already ends with.
pub fn with_examples(root: Command) -> Command {
    let all: Vec<_> = EXAMPLES.lines().collect();
    root.mut_subcommands(|command| add(command, &all, 1))
}

/// Writes a manual page for `root` and each of its subcommands into `dir`.
pub fn write_manuals(root: Command, dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    let mut root = root.disable_help_subcommand(true);
    root.build();
    let mut commands = vec![&root];
    while let Some(command) = commands.pop() {
        commands.extend(command.get_subcommands().filter(|it| !it.is_hide_set()));
        let page = clap_mangen::Man::new(command.clone());
        page.source(concat!("Septet ", env!("CARGO_PKG_VERSION"))).generate_to(dir)?;
    }
    Ok(())
}

/// `parents` are the examples of its parent, whose name is the last of their first `depth` words.
fn add(command: Command, parents: &[&str], depth: usize) -> Command {
    let is_named = |line: &&str| {
        // Options of the parent, each with its value, may come before the name.
        let mut words = line.split(' ').skip(depth).step_by(2);
        words.find(|word| !word.starts_with("--")) == Some(command.get_name())
    };
    let own: Vec<_> = parents.iter().copied().filter(is_named).collect();
    if own.is_empty() {
        return command;
    }
    let before = command.get_after_help().map(|text| format!("{text}\n\n")).unwrap_or_default();
    let text = format!("{before}Examples:\n  {}", own.join("\n  "));
    command.after_help(text).mut_subcommands(|child| add(child, &own, depth + 1))
}
