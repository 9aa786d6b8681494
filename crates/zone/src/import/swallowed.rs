//! Finds an entry that has taken in the lines after it, through a lost newline or a stray parenthesis.
//!
//! Rule: no entry may have a delegation's record, or a directive, among its unquoted data. That holds
//! whether the entry is kept, dropped or unusable. Reading it by its type would not show this, since
//! text and Base64 go on to the end of the entry.

use std::str::FromStr;

use domain::base::iana::Rtype;

use super::Reason;
use super::scan::Tokens;

/// Checks the `data` of a record of this type.
pub(super) fn check(rtype: Rtype, data: &Tokens) -> Result<(), Reason> {
    use Rtype as T;
    // The reader of each of these refuses the words of a further record.
    if matches!(rtype, T::NS | T::DS | T::A | T::AAAA | T::SOA | T::SVCB | T::HTTPS) {
        return Ok(());
    }
    let lists_types = matches!(rtype, T::NSEC | T::NSEC3);
    let mut rest = data.clone();
    // The first field is the record's own. In an RRSIG it is a type.
    let mut is_own = true;
    while let Some(token) = rest.peek() {
        rest.take()?;
        let is = |words: [&str; 2]| {
            words.iter().any(|it| token.text.eq_ignore_ascii_case(it.as_bytes()))
        };
        let next = || rest.peek().and_then(|it| str::from_utf8(it.text).ok());
        let is_another = match () {
            () if token.quoted => false,
            () if token.text.ends_with(b"$ORIGIN") || token.text.ends_with(b"$TTL") => true,
            () if is_own => false,
            () if is(["NS", "TYPE2"]) => next().is_some() && !(lists_types && reads::<T>(next())),
            () if is(["DS", "TYPE43"]) => reads::<u16>(next()),
            () if is(["A", "TYPE1"]) => reads::<std::net::Ipv4Addr>(next()),
            () if is(["AAAA", "TYPE28"]) => reads::<std::net::Ipv6Addr>(next()),
            () => false,
        };
        is_own = false;
        if is_another {
            return Err(token.invalid(&format!(
                "seems to belong to another line, which this {rtype} record has taken in. Add the \
                 missing newline, or put the record's text in quotes"
            )));
        }
    }
    Ok(())
}

/// Whether data that starts with a `T` can start with `word`.
fn reads<T: FromStr>(word: Option<&str>) -> bool {
    word.is_some_and(|it| it == "\\#" || it.parse::<T>().is_ok())
}
