//! The parameters of SVCB and HTTPS records (RFC 9460 sections 2.2, 7 and 8).

use domain::base::iana::SvcParamKey as Key;

use super::rdata::{Fields, MAX_FIELDS, Verdict, ensure};

pub(super) fn check(data: &mut Fields) -> Verdict {
    let is_alias = data.u16()? == 0;
    let (mut keys, mut mandatory) = (Vec::new(), Vec::new());
    data.name()?.each(|data| {
        let (key, len) = (Key::from_int(data.u16()?), data.u16()?);
        let value = data.bytes(len.into())?;
        if key == Key::MANDATORY {
            Fields(value).each(|list| list.u16().map(|key| mandatory.push(Key::from_int(key))))?;
        }
        keys.push(key);
        check_value(key, value)
    })?;
    ensure(
        !is_alias || keys.is_empty(),
        "with priority 0 it is an alias, which has no parameters",
    )?;
    ensure(2 + keys.len() <= MAX_FIELDS, "it has more than 62 parameters")?;
    let rises = |keys: &[Key]| keys.is_sorted_by(|a, b| a.to_int() < b.to_int());
    ensure(rises(&keys) && rises(&mandatory), "a key is repeated or out of order")?;
    let is_given = |key: &Key| *key != Key::MANDATORY && keys.contains(key);
    ensure(mandatory.iter().all(is_given), "`mandatory` lists itself, or a key that is not given")?;
    ensure(
        keys.contains(&Key::ALPN) || !keys.contains(&Key::NO_DEFAULT_ALPN),
        "`no-default-alpn` needs `alpn` beside it",
    )
}

fn check_value(key: Key, value: &[u8]) -> Verdict {
    let is_list_of = |bytes| !value.is_empty() && value.len().is_multiple_of(bytes);
    match key {
        Key::MANDATORY | Key::TLS_SUPPORTED_GROUPS => ensure(is_list_of(2), "a list is malformed"),
        Key::ALPN => {
            let why = "`alpn` has an empty protocol";
            ensure(Fields(value).each(|list| ensure(!list.string()?.is_empty(), why))? > 0, why)
        }
        Key::NO_DEFAULT_ALPN | Key::OHTTP => {
            ensure(value.is_empty(), "`no-default-alpn` and `ohttp` take no value")
        }
        Key::PORT => ensure(value.len() == 2, "`port` needs one number"),
        Key::IPV4HINT => ensure(is_list_of(4), "`ipv4hint` needs IPv4 addresses"),
        Key::IPV6HINT => ensure(is_list_of(16), "`ipv6hint` needs IPv6 addresses"),
        Key::ECH => ensure(!value.is_empty(), "`ech` needs a value"),
        Key::DOHPATH => ensure(
            str::from_utf8(value).is_ok_and(is_doh_path),
            "`dohpath` must be a path with the variable `dns`, like /dns-query{?dns}",
        ),
        _ => Ok(()),
    }
}

/// RFC 9461 section 5: a relative URI template (RFC 6570 section 2) with the variable `dns`.
fn is_doh_path(path: &str) -> bool {
    let is_escape = |after: &str| after.get(..2).is_some_and(|digits| hex::decode(digits).is_ok());
    let mut has_dns = false;
    let mut is_variable = |variable: &str| {
        let whole = (variable.strip_suffix('*').unwrap_or(variable), "1");
        let (name, length) = variable.split_once(':').unwrap_or(whole);
        has_dns |= name == "dns";
        !name.is_empty()
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_%".contains(&byte))
            && !length.starts_with(['0', '+'])
            && matches!(length.parse(), Ok(1..=9999_u16))
    };
    let is_expression = |after_brace: &str| {
        after_brace.split_once('}').is_some_and(|(inside, _)| {
            let list = inside.strip_prefix(['+', '#', '.', '/', ';', '?', '&']).unwrap_or(inside);
            list.split(',').all(&mut is_variable)
        })
    };
    path.starts_with('/')
        && !path.contains(|c: char| c.is_control() || " \"'<>\\^`|".contains(c))
        && path.matches('{').count() == path.matches('}').count()
        && path.split('%').skip(1).all(is_escape)
        && path.split('{').skip(1).all(is_expression)
        && has_dns
}
