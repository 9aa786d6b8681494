//! Ends each command's `--help` with its lines from examples.txt.

use clap::Command;

/// Command lines, each of which a test parses.
pub const EXAMPLES: &str = include_str!("examples.txt");

/// Gives examples to all subcommands of `root`, after whatever their help already ends with.
pub fn with_examples(root: Command) -> Command {
    let all: Vec<_> = EXAMPLES.lines().collect();
    root.mut_subcommands(|command| add(command, &all, 1))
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
