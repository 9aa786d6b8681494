//! Programs that we did not write, as judges of what a cluster serves. `./test` installs them.
//!
//! They talk only to the addresses that they are given. As in [`crate::cluster`], what should fail
//! a test panics.

mod daemon;
mod knot;
mod resolvers;
mod secondary;
mod signer;
mod unbound;

pub use knot::Knot;
pub use resolvers::{Internet, Resolver};
pub use secondary::Secondary;
pub use signer::OtherSigner;
pub use unbound::Unbound;

use std::{
    fs,
    io::{Seek, Write},
    net::SocketAddr,
    path::Path,
    process::Command,
};

/// What a validator makes of an answer (RFC 4035, section 4.3).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Security {
    /// It chains to the trust anchor.
    Secure,
    /// It was passed on without being validated.
    Insecure,
    /// It came, and failed validation.
    Bogus,
    /// None came.
    Unanswered,
}

/// How a program ended.
#[derive(Debug)]
pub struct Finished {
    /// Its exit status, unless a signal ended it.
    pub code: Option<i32>,
    /// Its standard output, then its standard error.
    pub text: String,
}

/// Runs a program to its end, with `input` as its standard input.
pub fn run(command: &mut Command, input: &str) -> Finished {
    let mut file = tempfile::tempfile().expect("a temporary file");
    file.write_all(input.as_bytes()).and_then(|()| file.rewind()).expect("room for the input");
    let output = command.stdin(file).output();
    let output = output.unwrap_or_else(|e| panic!("cannot run {command:?}: {e}; run ./test"));
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into();
    Finished { code: output.status.code(), text }
}

/// Has BIND's `delv` ask `server`, and validate up to `dnskey`, a line of a zone file.
pub fn delv(server: SocketAddr, dnskey: &str, question: &str) -> (Security, String) {
    let words: Vec<_> = dnskey.split_whitespace().collect();
    let [origin, _, _, _, flags, protocol, algorithm, key] = words[..] else {
        panic!("this is not a DNSKEY record: {dnskey}");
    };
    let anchor = tempfile::NamedTempFile::new().expect("a temporary file");
    let entry = format!("\"{origin}\" static-key {flags} {protocol} {algorithm} \"{key}\"");
    fs::write(&anchor, format!("trust-anchors {{ {entry}; }};\n")).expect("room for the anchor");

    let mut command = Command::new("delv");
    command.arg(format!("@{}", server.ip())).args(["-p", &server.port().to_string()]);
    command.arg("-a").arg(anchor.path()).arg(format!("+root={origin}"));
    let text = run(command.args(question.split(' ')), "").text;
    let says = |phrases: &[&str]| phrases.iter().any(|phrase| text.contains(phrase));
    let security = if says(&["fully validated"]) {
        Security::Secure
    } else if says(&["unsigned answer"]) {
        Security::Insecure
    } else if says(&["broken trust chain", "no valid", "failed to verify", "RRSIG has expired"]) {
        Security::Bogus
    } else {
        Security::Unanswered
    };
    (security, text)
}

/// The complaints of BIND's, ldns's and Knot's checkers about a signed zone file: one from each
/// that rejects it.
pub fn complaints_about_zone(origin: &str, file: &Path) -> Vec<String> {
    let checkers: [(&str, &[&str]); 3] = [
        // `-z`: one key signs everything.
        ("dnssec-verify", &["-z", "-o", origin]),
        ("ldns-verify-zone", &[]),
        ("kzonecheck", &["--dnssec", "on", "-o", origin]),
    ];
    let complaint = |(program, args): (&str, &[&str])| {
        let finished = run(Command::new(program).args(args).arg(file), "");
        (finished.code != Some(0)).then(|| format!("{program}: {}", finished.text))
    };
    checkers.into_iter().filter_map(complaint).collect()
}

pub use septet_testing::is_in_own_network;
