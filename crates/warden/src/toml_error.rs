//! Says what is wrong with a file of settings, without repeating a secret in it.
//!
//! Such an error goes to the log and to the status, which others read. Rule: it gives the place, and
//! of the file's own text only what has the form of a setting's name.

/// The shortest secret that a site takes has 16 bytes, which are so many characters in base 64.
const MIN_SECRET_CHARS: usize = 22;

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
/// in the wrong place can be any of them.
fn without_values(message: &str) -> String {
    let message = match (message.find("string \""), message.rfind('"')) {
        (Some(start), Some(end)) => format!("{}a string{}", &message[..start], &message[end + 1..]),
        _ => message.into(),
    };
    let is_harmless = |quoted: &str| quoted.split('_').all(|word| word.len() < MIN_SECRET_CHARS);
    let parts = message.split('`').enumerate();
    let parts = parts.map(|(at, part)| if at % 2 == 0 || is_harmless(part) { part } else { "..." });
    Vec::from_iter(parts).join("`").replace(char::is_control, " ")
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
            (format!("keyz = [{key}]"), "unknown field `keyz`"),
            (format!(r#"max_transfers = '"{secret}'"#), "expected u16"),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, format!("[secondaries]\n{line}\n")).unwrap();
            let error = read_toml::<septet_server::Settings>(file.path()).unwrap_err();
            let error = format!("{error:#}");
            assert!(!error.contains(secret), "{error}");
            assert!(error.contains("line 2, column") && error.contains(cause), "{error}");
        }
    }
}
