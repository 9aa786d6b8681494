//! Reads SVCB and HTTPS records in their own notation (RFC 9460 section 2.1).
//!
//! `domain`'s reader refuses a key whose number has the digit 9, and takes the value of `key3` for
//! text, although it is in wire form. BIND and Knot write `dohpath` as `key7`.

use std::collections::BTreeMap;

use domain::base::iana::SvcParamKey;
use domain::base::scan::{Scan, Scanner};
use domain::rdata::svcb::value::AllValues;
use domain::rdata::svcb::{ComposeSvcParamValue, ScanSvcParamValue};

use super::Reason;
use super::scan::Tokens;

/// The rest of the entry, in wire form. Whether the parameters agree is for `loadable` to say.
pub(super) fn scan(tokens: &mut Tokens) -> Result<Vec<u8>, Reason> {
    let mut wire = u16::scan(tokens)?.to_be_bytes().to_vec();
    wire.extend(tokens.scan_name()?.as_slice());
    let mut parameters = BTreeMap::new();
    while tokens.continues() {
        let (key, value) = scan_parameter(tokens)?;
        if parameters.insert(key.to_int(), value).is_some() {
            return Err(Reason::Syntax(format!("`{key}` is given twice")));
        }
    }
    for (key, value) in parameters {
        let len = u16::try_from(value.len()).map_err(|_| Reason::syntax("a value is too long"))?;
        wire.extend([key, len].into_iter().flat_map(u16::to_be_bytes).chain(value));
    }
    Ok(wire)
}

fn scan_parameter(tokens: &mut Tokens) -> Result<(SvcParamKey, Vec<u8>), Reason> {
    let parameter = tokens.scan_parameter()?;
    let mut halves = parameter.splitn(2, |byte| *byte == b'=');
    let [word, text] = [halves.next(), halves.next()].map(Option::unwrap_or_default);
    let unknown =
        || Reason::Syntax(format!("`{:.80}` is not a key", word.escape_ascii().to_string()));
    let is_plain = word.iter().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'));
    let key = str::from_utf8(word).ok().filter(|_| is_plain).and_then(|it| it.parse().ok());
    let key = key.ok_or_else(unknown)?;
    if word.starts_with(b"key") {
        return Ok((key, text.into()));
    }
    let value = AllValues::<Vec<u8>>::value_from_scan_octets(tokens, key, text)?;
    let mut wire = Vec::new();
    let Ok(()) = value.ok_or_else(unknown)?.compose_value(&mut wire);
    Ok((key, wire))
}
