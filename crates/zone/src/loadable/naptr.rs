//! The substitution expression of a NAPTR record (RFC 3402 section 3.2), which BIND parses even in
//! a transfer. It holds a POSIX extended regular expression. The `regex` crates read another
//! dialect, and accept much that BIND refuses.

use super::rdata::{Fields, Verdict, ensure};

const MALFORMED: &str = "its regular expression is malformed";
const CLASSES: [&str; 12] = [
    "alnum", "alpha", "blank", "cntrl", "digit", "graph", "lower", "print", "punct", "space",
    "upper", "xdigit",
];

pub(super) fn check_substitution(text: &[u8]) -> Verdict {
    const SHAPE: &str = "its substitution must have the form !expression!replacement!";
    let Some((&delimiter, rest)) = text.split_first() else { return Ok(()) };
    ensure(!text.contains(&0) && !matches!(delimiter, b'0'..=b'9' | b'\\' | b'i'), SHAPE)?;
    let mut is_escaped = false;
    let parts = rest.split(|&byte| {
        let ends_part = byte == delimiter && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        ends_part
    });
    let [expression, replacement, flags] = Vec::from_iter(parts)[..] else { return Err(SHAPE) };
    ensure(flags.iter().all(|flag| *flag == b'i'), SHAPE)?;
    let groups = count_groups(&mut Fields(expression)).map_err(|_| MALFORMED)?;
    let character = |text: &mut Fields| match text.u8()? {
        b'\\' => check_escape(text.u8()?, groups),
        _ => Ok(()),
    };
    Fields(replacement).each(character).map(drop)
}

fn check_escape(byte: u8, groups: u8) -> Verdict {
    let is_sound = !byte.is_ascii_digit() || (1..=groups).contains(&(byte - b'0'));
    ensure(is_sound, "it refers to a group that its regular expression does not have")
}

/// What came last in an expression.
#[derive(Clone, Copy, PartialEq)]
enum Last {
    Opening,
    Bar,
    Atom,
    /// An anchor or a repetition.
    Unrepeatable,
}

fn count_groups(text: &mut Fields) -> Verdict<u8> {
    let (mut groups, mut depth, mut last) = (0, 0, Last::Opening);
    while let Ok(byte) = text.u8() {
        last = match byte {
            b'\\' => check_escape(text.u8()?, groups).map(|()| Last::Atom)?,
            b'[' => bracket(text).map(|()| Last::Atom)?,
            b'(' => {
                (groups, depth) = (groups + 1, depth + 1);
                Last::Opening
            }
            b')' if depth > 0 => {
                depth -= 1;
                ensure(last != Last::Bar, MALFORMED).map(|()| Last::Atom)?
            }
            b'|' if matches!(last, Last::Opening | Last::Bar) => return Err(MALFORMED),
            b'|' => Last::Bar,
            b'^' | b'$' => Last::Unrepeatable,
            b'{' if !text.0.first().is_some_and(u8::is_ascii_digit) => Last::Atom,
            b'*' | b'+' | b'?' | b'{' if last != Last::Atom => return Err(MALFORMED),
            b'*' | b'+' | b'?' => Last::Unrepeatable,
            b'{' => bound(text).map(|()| Last::Unrepeatable)?,
            _ => Last::Atom,
        };
    }
    ensure(depth == 0 && !matches!(last, Last::Opening | Last::Bar), MALFORMED).map(|()| groups)
}

/// Takes the text before `end`, and `end` too.
fn until<'a>(text: &mut Fields<'a>, end: &[u8]) -> Verdict<&'a str> {
    let len = text.0.windows(end.len()).position(|it| it == end).ok_or(MALFORMED)?;
    str::from_utf8(&text.bytes(len + end.len())?[..len]).map_err(|_| MALFORMED)
}

/// The rest of `{2}`, `{2,}` or `{2,5}`.
fn bound(text: &mut Fields) -> Verdict {
    let inside = until(text, b"}")?;
    let (low, high) = inside.split_once(',').unwrap_or((inside, ""));
    let high = if high.is_empty() { low } else { high };
    let rises = matches!((low.parse::<u8>(), high.parse()), (Ok(low), Ok(high)) if low <= high);
    ensure(rises && !inside.contains('+'), MALFORMED)
}

/// The rest of `[^a-z[:digit:]_]`.
fn bracket(text: &mut Fields) -> Verdict {
    text.0 = text.0.strip_prefix(b"^").unwrap_or(text.0);
    let (whole, mut after_range) = (text.0.len(), false);
    loop {
        let is_first = text.0.len() == whole;
        match *text.0 {
            [b']', ..] if !is_first => return text.skip(1).map(drop),
            [b'[', b':', ..] => {
                let class = until(text.skip(2)?, b":]")?;
                ensure(CLASSES.contains(&class), MALFORMED)?;
                // BIND takes a hyphen here for a second one of the range before the class.
                ensure(!(after_range && text.0.starts_with(b"-")), MALFORMED)?;
            }
            // Collating elements depend on a locale, and a hyphen in the middle must make a range.
            [b'[', b'.' | b'=' | b'-', ..] => return Err(MALFORMED),
            [b'-', next, ..] if !is_first && next != b']' => return Err(MALFORMED),
            [low, b'-', high, after, ..] if high != b']' => {
                ensure(low <= high && high != b'[' && after != b'-', MALFORMED)?;
                text.skip(3)?;
                after_range = true;
            }
            _ => after_range = text.skip(1).map(|_| false)?,
        }
    }
}
