//! The TSIG keys (RFC 8945) that a guard shares with its clients. No replica ever sees them.

use crate::FileError;
use septet_server::{text_file, tsig::Key};
use std::{path::Path, sync::Arc};
use zeroize::Zeroizing;

const NOT_A_KEY: &str = "not a TSIG key: make one with `tsig-keygen -a hmac-sha256`";

/// The secrets that a guard shares with its local clients. A file usually has one.
#[derive(Default)]
pub struct TsigKey(pub(super) Vec<Arc<Key>>);

impl TsigKey {
    /// Reads `key` statements, as `tsig-keygen` writes them and `nsupdate -k` reads them.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let path = path.as_ref();
        let text =
            Zeroizing::new(text_file::read(path).map_err(|error| FileError::new(path, error))?);
        Self::parse(&String::from_utf8_lossy(&text)).map_err(|why| FileError::new(path, why))
    }

    /// Those of the file, in its order.
    pub fn keys(&self) -> &[Arc<Key>] {
        &self.0
    }

    fn parse(text: &str) -> Result<Self, String> {
        let words = words(text).filter(|words| !words.is_empty()).ok_or(NOT_A_KEY)?;
        let keys = (1..).zip(words.chunks(6)).map(|(place, statement)| {
            let value = |keyword: &str| {
                let mut pairs = statement.as_chunks().0.iter();
                let found = pairs.find(|[word, _]| word.eq_ignore_ascii_case(keyword));
                found.map(|[_, value]| *value).ok_or(NOT_A_KEY)
            };
            let (name, secret) = (value("key")?, value("secret")?.split_whitespace());
            let secret = Zeroizing::new(String::from_iter(secret));
            let key = Key::new(name, value("algorithm")?, &secret, 1);
            // The name may be a secret in the wrong field.
            key.map(Arc::new).map_err(|problem| format!("key number {place} {problem}"))
        });
        keys.collect::<Result<_, _>>().map(Self)
    }
}

/// The words and strings of a `named.conf`, without its comments and punctuation. None if a string
/// or a comment is not closed.
fn words(mut text: &str) -> Option<Vec<&str>> {
    let is_gap = |c: char| c.is_whitespace() || "{};".contains(c);
    let mut words = Vec::new();
    loop {
        text = text.trim_start_matches(is_gap);
        if text.is_empty() {
            return Some(words);
        } else if text.starts_with('#') || text.starts_with("//") {
            text = text.trim_start_matches(|c| c != '\n' && c != '\r');
        } else if text.starts_with("/*") {
            text = text.split_once("*/")?.1;
        } else {
            let (word, rest) = match text.strip_prefix('"') {
                Some(string) => string.split_once('"')?,
                None => text.split_at(text.find(|c| is_gap(c) || c == '"').unwrap_or(text.len())),
            };
            words.push(word);
            text = rest;
        }
    }
}
