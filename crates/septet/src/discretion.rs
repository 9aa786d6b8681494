//! Keeps a secret out of an error, if the user has typed it or named its file in the wrong place.
//!
//! Errors are kept in logs and mails that others read. The readers of settings repeat no value at all.
//! This is for the other errors, which must repeat a name or a path to be of use.

use clap::error::{ContextKind, ContextValue, ErrorKind};
use std::{env, path::Path};

const HIDDEN: &str = "(hidden, since it may be a secret)";
/// The shortest secret that a site takes has 16 bytes, which are so many characters in base 64.
const MIN_SECRET_CHARS: usize = 22;
/// A value beside one of these options may be a PIN, or a secret of any form.
const NEAR_SECRETS: [&str; 2] = ["--token", "--tsig-key"];
/// These take the file of a secret, where other programs take the secret itself.
const SECRET_FILES: [&str; 2] = ["--key", "--tsig-key"];

/// `text` without what stands in the place of a secret, or looks like one.
pub(crate) fn without_secrets(text: &str) -> String {
    let arguments = Vec::from_iter(env::args_os().map(|it| it.to_string_lossy().into_owned()));
    let of_option = |pair: &[String]| {
        let option = SECRET_FILES.into_iter().find(|it| pair[1].starts_with(&format!("{it}=")));
        let joined = option.map(|it| pair[1][it.len() + 1..].to_owned());
        joined.or_else(|| SECRET_FILES.contains(&&*pair[0]).then(|| pair[1].clone()))
    };
    let values = arguments.windows(2).filter_map(of_option);
    let values = values.filter(|it| it.len() >= MIN_SECRET_CHARS && !is_path(it));
    let text = values.fold(text.to_owned(), |text, it| text.replace(&it, HIDDEN));
    without_random_words(&without_tsig_secrets(&text))
}

/// Whether it or its folder exists, or it has a file's ending. No encoding of a secret has a dot.
fn is_path(value: &str) -> bool {
    let folder = Path::new(value).parent().filter(|it| it.file_name().is_some());
    Path::new(value).exists()
        || !value.contains(':') && (value.contains('.') || folder.is_some_and(Path::is_dir))
}

/// Hides the last part of each `hmac-ALGORITHM:NAME:SECRET`, which is how `nsupdate -y` and Knot write a key.
fn without_tsig_secrets(text: &str) -> String {
    let is_end = |c: char| c.is_whitespace() || c == '`';
    let hide = |word: &str| {
        let key = word.to_ascii_lowercase().find("hmac-").map(|at| &word[at..]);
        match key.and_then(|it| it.trim_end_matches(is_end).split(':').nth(2)) {
            Some(secret) if secret.len() >= MIN_SECRET_CHARS => word.replace(secret, HIDDEN),
            _ => word.into(),
        }
    };
    text.split_inclusive(is_end).map(hide).collect()
}

/// Hides what looks like random bytes in base 64. Errors also name digests, so a word in hex goes only if
/// it is the user's own: an argument, or quoted from a file.
fn without_random_words(text: &str) -> String {
    let is_digit = |c: char| c.is_ascii_alphanumeric() || "+/".contains(c);
    let hide = |piece: &str| {
        let (word, end) = piece.split_at(piece.trim_end_matches(|c| !is_digit(c)).len());
        let has_many =
            |is: fn(&u8) -> bool| word.bytes().filter(is).count() >= (word.len() / 5).max(7);
        let is_random = has_many(u8::is_ascii_uppercase) && has_many(u8::is_ascii_lowercase);
        let is_users =
            || text.contains(&format!("`{word}`")) || env::args_os().any(|it| it == word);
        let is_hex = || word.bytes().all(|it| it.is_ascii_hexdigit());
        match word.len() >= MIN_SECRET_CHARS && (end == "=" || is_random || is_hex() && is_users())
        {
            true => format!("{HIDDEN}{end}"),
            false => piece.into(),
        }
    };
    text.split_inclusive(|c| !is_digit(c)).map(hide).collect()
}

/// What is wrong with the arguments of this command.
pub fn usage_error(mut error: clap::Error) -> String {
    let is_near = env::args_os()
        .any(|it| NEAR_SECRETS.iter().any(|option| it.to_string_lossy().starts_with(option)));
    let kind = match error.kind() {
        ErrorKind::UnknownArgument => ContextKind::InvalidArg,
        _ => ContextKind::InvalidValue,
    };
    let is_value =
        |it: &ContextValue| !it.to_string().is_empty() && !it.to_string().starts_with('-');
    if is_near && error.get(kind).is_some_and(is_value) {
        error.insert(kind, ContextValue::String(HIDDEN.into()));
    }
    without_secrets(&error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use base64::{Engine, prelude::BASE64_STANDARD};

    #[test]
    fn secrets_of_the_usual_sizes_are_hidden_and_names_paths_and_digests_are_not() {
        for (bytes, seed) in [16, 20, 24, 28, 32, 48, 64].into_iter().zip(0..) {
            let secret =
                BASE64_STANDARD.encode(&[*blake3::hash(&[seed]).as_bytes(); 2].concat()[..bytes]);
            let shown =
                without_secrets(&format!("cannot read hmac-sha256:a:{secret}: no such file"));
            assert_eq!(
                shown.replace('=', ""),
                format!("cannot read hmac-sha256:a:{HIDDEN}: no such file")
            );
        }
        let plain = format!(
            "/home/Zoë/Documents/Registry/Keys/Kacme.+015+31294.key: northlakesfireprotectiondistrict, root={}",
            blake3::hash(b"")
        );
        assert_eq!(without_secrets(&plain), plain);
    }
}
