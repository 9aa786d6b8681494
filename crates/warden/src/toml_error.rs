//! Says what is wrong with a file of settings, without repeating a secret in it.
//!
//! Such an error goes to the log and to the status, which others read. Rule: it gives the place, and
//! of the file's own text only what has the form of a setting's name.

/// No word in the name of a setting is longer.
const MAX_WORD_CHARS: usize = 15;

/// One line about `error`, which came of parsing `text`.
pub(crate) fn describe(error: &toml::de::Error, text: &str) -> String {
    let cause = without_values(error.message());
    match error.span().and_then(|span| text.get(..span.start)) {
        Some(before) => {
            let line = before.split('\n').count();
            let column = before.chars().rev().take_while(|c| *c != '\n').count() + 1;
            format!("line {line}, column {column}: {cause}")
        }
        None => cause,
    }
}

/// serde puts a string between double quotes, and a field's name or a number between backticks. A secret
/// or a PIN in the wrong place can be any of them. What it `expected` is its own text.
pub(crate) fn without_values(message: &str) -> String {
    let (found, expected) = message.split_at(message.rfind(", expected ").unwrap_or(message.len()));
    let found = match (found.find("string \""), found.rfind('"')) {
        (Some(start), Some(end)) => format!("{}a string{}", &found[..start], &found[end + 1..]),
        _ => found.into(),
    };
    let is_word =
        |it: &str| it.len() <= MAX_WORD_CHARS && it.bytes().all(|c| c.is_ascii_lowercase());
    let is_harmless = |quoted: &str| {
        found.starts_with("missing field")
            || quoted.len() == 1
            || quoted.split(['_', '-']).all(is_word)
    };
    let parts = found.split('`').enumerate();
    let parts = parts.map(|(at, part)| if at % 2 == 0 || is_harmless(part) { part } else { "..." });
    (Vec::from_iter(parts).join("`") + expected).replace(char::is_control, " ")
}

#[cfg(test)]
mod tests {
    use crate::files::read_toml;

    #[test]
    fn no_mistake_shows_a_secret() {
        let secret = "c2VjcmV0IHNlY3JldCBzZWNyZXQh";
        let key = format!(r#"{{ name = "a", algorithm = "hmac-sha256", secret = "{secret}" }}"#);
        for (line, cause) in [
            (format!("keys = [{key} {key}]"), "missing comma"),
            (format!(r#"keys = ["hmac-sha256:a:{secret}"]"#), "invalid type: a string"),
            (format!("keys = [{{ {secret} = 1 }}]"), "unknown field"),
            ("max_transfers = 73914620".into(), "invalid value: integer"),
            ("keys = [{ Pin73914620 = 1 }]".into(), "unknown field"),
            (format!("keyz = [{key}]"), "unknown field `keyz`"),
            (format!(r#"max_transfers = '"{secret}'"#), "expected u16"),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, format!("[secondaries]\n{line}\n")).unwrap();
            let error = read_toml::<septet_server::Settings>(file.path()).unwrap_err();
            let error = format!("{error:#}");
            assert!(!error.contains(secret) && !error.contains("73914620"), "{error}");
            assert!(error.contains("line 2, column") && error.contains(cause), "{error}");
        }
    }

    #[test]
    fn nor_does_a_secret_in_the_place_of_a_name() {
        let secret = "c2VjcmV0IHNlY3JldCBzZWNyZXQh";
        let good = "{ name = 'a', algorithm = 'hmac-sha256', secret = '~' }";
        for (line, cause) in [
            (
                format!(
                    "keys = [{good}, {{ name = '~', algorithm = 'hmac-sha256', secret = 'a' }}]"
                ),
                "entry 2 of `keys`",
            ),
            ("keys = [{ name = '~', algorithm = '~', secret = '~' }]".into(), "entry 1 of `keys`"),
            ("allow = [{ from = '::1/128', key = '~' }]".into(), "entry 1 of `allow`"),
            ("notify = [{ to = '[::1]:53', key = 'a:~' }]".into(), "entry 1 of `notify`"),
            ("notify = [{ to = '~' }]".into(), "line 1"),
            ("allow = [{ from = '~' }]".into(), "line 1"),
        ] {
            for (text, cause) in
                [(format!("secondaries.{line}"), cause), ("format = '~'".into(), "format")]
            {
                let file = tempfile::NamedTempFile::new().unwrap();
                std::fs::write(&file, text.replace('~', secret)).unwrap();
                let checked = read_toml::<septet_server::Settings>(file.path())
                    .and_then(|it| Ok(it.check()?));
                let error = format!("{:#}", checked.unwrap_err());
                assert!(!error.contains(secret) && error.contains(cause), "{error}");
            }
        }
    }
}
