//! Reads the tokens of one entry as names, numbers and strings.
//!
//! `domain` knows the fields of each record type, and asks for them through its [`Scanner`]
//! trait. Its own zone-file scanner is not used: see `journal/zone-file-reader.md`.

use domain::base::CharStr;
use domain::base::iana::{Rtype, SvcParamKey};
use domain::base::scan::{ConvertSymbols, EntrySymbol, Scanner, ScannerError, Symbol};
use domain::dep::octseq::Str;

use super::entry::{Entry, Token};
use super::{Reason, mnemonics};

/// A name as the file spells it, in any case.
pub(super) type FileName = domain::base::Name<Vec<u8>>;

/// RFC 2181 section 8.
const MAX_TTL_S: u64 = i32::MAX as u64;

#[derive(Clone)]
pub(super) struct Tokens<'a> {
    entry: &'a Entry,
    next: usize,
    /// What relative names are relative to.
    origin: &'a FileName,
    /// Tokens that are mnemonics, by index, with the numbers that are read in their place.
    numbers: [Option<(usize, &'static str)>; 2],
    /// Whether it also reads what execution, whose reading must never change, refuses.
    pub takes_all_spellings: bool,
}

impl<'a> Tokens<'a> {
    pub fn new(entry: &'a Entry, origin: &'a FileName) -> Self {
        Self { entry, next: 0, origin, numbers: [None; 2], takes_all_spellings: false }
    }

    pub fn peek(&self) -> Option<Token<'a>> {
        let token = self.entry.token(self.next)?;
        let number = self.numbers.iter().flatten().find(|(index, _)| *index == self.next);
        Some(number.map_or(token, |(_, number)| Token { text: number.as_bytes(), ..token }))
    }

    /// Whether data in the generic notation of RFC 3597 comes next.
    pub fn is_generic(&self) -> bool {
        self.peek().is_some_and(|token| !token.quoted && token.text == b"\\#")
    }

    /// Lets the data that comes next have algorithms by name, and any SVCB key by number.
    pub fn allow_all_spellings(&mut self, rtype: Rtype) {
        self.takes_all_spellings = true;
        let fields = if self.is_generic() { &[] } else { mnemonics::fields(rtype) };
        for (slot, (field, table)) in self.numbers.iter_mut().zip(fields) {
            let index = self.next + field;
            let number = self.entry.token(index).and_then(|it| mnemonics::number(table, it.text));
            *slot = number.map(|number| (index, number));
        }
    }

    pub fn take(&mut self) -> Result<Token<'a>, Reason> {
        let token = self.peek().ok_or_else(Reason::end_of_entry)?;
        self.next += 1;
        Ok(token)
    }

    pub fn expect_end(&self) -> Result<(), Reason> {
        self.peek().map_or(Ok(()), |token| Err(token.invalid("is one field too many")))
    }

    /// An SVCB parameter, whose value may be a quoted token of its own.
    pub fn scan_parameter(&mut self) -> Result<Vec<u8>, Reason> {
        let mut parameter = self.scan_octets()?;
        if !self.has_space() {
            parameter.extend(self.scan_octets()?);
        }
        Ok(parameter)
    }

    /// A TTL or an SOA timer: seconds, or BIND's units as in `1w2d`.
    pub fn scan_seconds(&mut self) -> Result<u32, Reason> {
        let token = self.take()?;
        seconds(token.text)
            .ok_or_else(|| token.invalid("is not a time of 0 to 2147483647 s, like 3600 or 1h"))
    }
}

fn seconds(text: &[u8]) -> Option<u32> {
    let mut total_s = 0_u64;
    for part in text.split_inclusive(u8::is_ascii_alphabetic) {
        let (last, before) = part.split_last()?;
        let (digits, unit_s) = match last.to_ascii_lowercase() {
            b'w' => (before, 604_800),
            b'd' => (before, 86_400),
            b'h' => (before, 3_600),
            b'm' => (before, 60),
            b's' => (before, 1),
            _ => (part, 1),
        };
        total_s += u64::from(str::from_utf8(digits).ok()?.parse::<u32>().ok()?) * unit_s;
        if total_s > MAX_TTL_S {
            return None;
        }
    }
    text.first().is_some_and(u8::is_ascii_digit).then_some(total_s as u32)
}

impl Token<'_> {
    pub fn invalid(&self, why: &str) -> Reason {
        let shown = &self.text[..self.text.len().min(80)];
        Reason::Syntax(format!(
            "`{}` {why}",
            String::from_utf8_lossy(shown).replace(char::is_control, "?")
        ))
    }

    /// Calls `each` with every byte that the token spells, and whether it was escaped.
    fn unescape(&self, mut each: impl FnMut(u8, bool) -> Result<(), Reason>) -> Result<(), Reason> {
        let mut rest = self.text;
        loop {
            let (byte, len) = match *rest {
                [] => return Ok(()),
                [b'\\', b'0'..=b'9', ..] => {
                    let digits = rest.get(1..4).and_then(|digits| str::from_utf8(digits).ok());
                    let byte = digits.and_then(|digits| digits.parse().ok());
                    (
                        byte.ok_or_else(|| {
                            self.invalid("has an escape that is not \\000 to \\255")
                        })?,
                        4,
                    )
                }
                [b'\\', byte, ..] => (byte, 2),
                [byte, ..] => (byte, 1),
            };
            each(byte, len > 1)?;
            rest = &rest[len..];
        }
    }

    fn symbols(&self, mut each: impl FnMut(Symbol) -> Result<(), Reason>) -> Result<(), Reason> {
        self.unescape(|byte, escaped| match byte {
            b' '..=b'~' if !escaped => each(Symbol::Char(byte.into())),
            _ => each(Symbol::DecimalEscape(byte)),
        })
    }

    fn octets(&self) -> Result<Vec<u8>, Reason> {
        let mut octets = Vec::with_capacity(self.text.len());
        self.unescape(|byte, _| {
            octets.push(byte);
            Ok(())
        })?;
        Ok(octets)
    }

    fn name(&self, origin: &FileName) -> Result<FileName, Reason> {
        match self.text {
            b"@" => return Ok(origin.clone()),
            b"." => return Ok(FileName::root_vec()),
            b"" => return Err(self.invalid("is not a name")),
            _ => {}
        }
        let mut wire = Vec::with_capacity(self.text.len() + 1 + origin.len());
        let mut label_at = 0;
        wire.push(0);
        self.unescape(|byte, escaped| {
            match (byte == b'.' && !escaped, wire[label_at]) {
                (true, 0) => return Err(self.invalid("has an empty label")),
                (true, _) => {
                    label_at = wire.len();
                    wire.push(0);
                }
                (false, 63) => return Err(self.invalid("has a label of more than 63 bytes")),
                (false, _) if !escaped && !byte.is_ascii_graphic() => {
                    return Err(self.invalid("is not plain ASCII: write it as xn--, or escape it"));
                }
                (false, _) => {
                    wire[label_at] += 1;
                    wire.push(byte);
                }
            }
            Ok(())
        })?;
        if wire[label_at] != 0 {
            wire.extend_from_slice(origin.as_slice());
        }
        FileName::from_octets(wire).map_err(|_| self.invalid("makes a name of more than 255 bytes"))
    }

    fn convert<S: From<Symbol>>(
        &self,
        converter: &mut impl ConvertSymbols<S, Reason>,
        out: &mut Vec<u8>,
    ) -> Result<(), Reason> {
        self.symbols(|symbol| {
            out.extend_from_slice(converter.process_symbol(symbol.into())?.unwrap_or_default());
            Ok(())
        })
    }
}

impl Scanner for Tokens<'_> {
    type Octets = Vec<u8>;
    type OctetsBuilder = Vec<u8>;
    type Name = FileName;
    type Error = Reason;

    fn has_space(&self) -> bool {
        self.peek().is_none_or(|token| token.spaced)
    }

    fn continues(&mut self) -> bool {
        self.peek().is_some()
    }

    fn scan_symbols<F>(&mut self, each: F) -> Result<(), Reason>
    where
        F: FnMut(Symbol) -> Result<(), Reason>,
    {
        match self.take()? {
            token if token.text.is_empty() => Err(Reason::syntax("a field is empty")),
            token => token.symbols(each),
        }
    }

    fn scan_entry_symbols<F>(&mut self, mut each: F) -> Result<(), Reason>
    where
        F: FnMut(EntrySymbol) -> Result<(), Reason>,
    {
        while self.continues() {
            self.scan_symbols(|symbol| each(symbol.into()))?;
            each(EntrySymbol::EndOfToken)?;
        }
        Ok(())
    }

    fn convert_token<C>(&mut self, mut converter: C) -> Result<Vec<u8>, Reason>
    where
        C: ConvertSymbols<Symbol, Reason>,
    {
        let mut out = Vec::new();
        self.take()?.convert(&mut converter, &mut out)?;
        out.extend_from_slice(converter.process_tail()?.unwrap_or_default());
        Ok(out)
    }

    fn convert_entry<C>(&mut self, mut converter: C) -> Result<Vec<u8>, Reason>
    where
        C: ConvertSymbols<EntrySymbol, Reason>,
    {
        let mut out = Vec::with_capacity(64);
        while self.continues() {
            self.take()?.convert(&mut converter, &mut out)?;
        }
        out.extend_from_slice(converter.process_tail()?.unwrap_or_default());
        Ok(out)
    }

    fn scan_octets(&mut self) -> Result<Vec<u8>, Reason> {
        self.take()?.octets()
    }

    fn scan_svcb_octets(&mut self) -> Result<Vec<u8>, Reason> {
        let parameter = self.scan_parameter()?;
        // The value of `keyN` is in wire form (RFC 9460 section 2.1), and `domain` reads it as text.
        let key = parameter.split(|byte| *byte == b'=').next().unwrap_or_default();
        let number = key.strip_prefix(b"key").and_then(|it| str::from_utf8(it).ok()?.parse().ok());
        match number.and_then(|number| SvcParamKey::from_int(number).to_mnemonic_str()) {
            Some(name) => Err(Reason::Syntax(format!("write this key by its name, `{name}`"))),
            None => Ok(parameter),
        }
    }

    fn scan_ascii_str<F, T>(&mut self, read: F) -> Result<T, Reason>
    where
        F: FnOnce(&str) -> Result<T, Reason>,
    {
        let token = self.take()?;
        match str::from_utf8(token.text) {
            Ok(text) if text.is_ascii() => read(text),
            _ => Err(token.invalid("is not plain ASCII")),
        }
    }

    fn scan_name(&mut self) -> Result<FileName, Reason> {
        self.take()?.name(self.origin)
    }

    fn scan_charstr(&mut self) -> Result<CharStr<Vec<u8>>, Reason> {
        CharStr::from_octets(self.scan_octets()?)
            .map_err(|_| Reason::syntax("a string has more than 255 bytes: split it in two"))
    }

    fn scan_string(&mut self) -> Result<Str<Vec<u8>>, Reason> {
        Str::from_utf8(self.scan_octets()?).map_err(|_| Reason::syntax("a string is not UTF-8"))
    }

    fn scan_charstr_entry(&mut self) -> Result<Vec<u8>, Reason> {
        let mut out = Vec::new();
        while out.is_empty() || self.continues() {
            let string = self.scan_charstr()?;
            out.push(string.len() as u8);
            out.extend_from_slice(string.as_slice());
        }
        Ok(out)
    }

    fn scan_opt_unknown_marker(&mut self) -> Result<bool, Reason> {
        let found = self.is_generic();
        self.next += usize::from(found);
        Ok(found)
    }

    fn octets_builder(&mut self) -> Result<Vec<u8>, Reason> {
        Ok(Vec::new())
    }
}

impl ScannerError for Reason {
    fn custom(message: &'static str) -> Self {
        Self::syntax(message)
    }

    fn end_of_entry() -> Self {
        Self::syntax("a field is missing")
    }

    fn short_buf() -> Self {
        Self::syntax("a field is too long")
    }

    fn trailing_tokens() -> Self {
        Self::syntax("there are too many fields")
    }
}
