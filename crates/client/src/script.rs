//! Scripts in the language of BIND's `nsupdate`.
//!
//! As there, every name is absolute, with or without its final dot, and `send` or a blank line
//! ends an update. Commands that choose a server or only print are accepted and do nothing.
//! `hold`, `release` and `transfer` are short for the TXT records that `docs/registry.md` describes.
//!
//! Rule: nothing in a command is skipped. What would be is an error, since a deletion or a
//! prerequisite that lacks its last words means more than it did.

use crate::Update;
use domain::base::iana::{Class, Rtype};
use septet_zone::{Name, Record, import};
use std::io::{BufRead, Read};

/// Several times what the longest record takes.
const MAX_LINE_BYTES: usize = 1 << 20;

/// Any other kind of space is a character like others.
const BLANKS: [char; 2] = [' ', '\t'];

/// What is wrong with a script, and where.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("line {line}: {problem}")]
pub struct ScriptError {
    /// Counted from 1.
    pub line: usize,
    /// What is wrong there.
    pub problem: String,
}

/// Reads a whole script, so that none of it is sent if any of it is wrong. Updates are for
/// `origin`, unless a `zone` command says otherwise.
pub fn parse(script: &str, origin: &Name) -> Result<Vec<Update>, ScriptError> {
    read(script.as_bytes(), origin).collect()
}

/// As [`parse`], but reads only as far as the end of each update. An error is the last item.
pub fn read<R: BufRead>(
    input: R,
    origin: &Name,
) -> impl Iterator<Item = Result<Update, ScriptError>> + use<R> {
    let state = State { update: Update::new(origin), default_ttl: None };
    let mut reader = Some(Reader { input, state, line: 0 });
    std::iter::from_fn(move || {
        let next = reader.as_mut()?.next_update().transpose();
        reader.take_if(|_| !matches!(next, Some(Ok(_))));
        next
    })
}

struct Reader<R> {
    input: R,
    state: State,
    line: usize,
}

impl<R: BufRead> Reader<R> {
    fn next_update(&mut self) -> Result<Option<Update>, ScriptError> {
        let (state, mut buffer, mut started_at) = (&mut self.state, Vec::new(), 0);
        loop {
            self.line += 1;
            if state.update.is_empty() {
                started_at = self.line;
            }
            let error = |problem| ScriptError { line: self.line, problem };
            let Some(text) = read_line(&mut self.input, &mut buffer).map_err(error)? else { break };
            let mut words = Words(text);
            match words.next().map(str::to_ascii_lowercase).as_deref() {
                Some(comment) if comment.starts_with(';') => {}
                None | Some("send") => {
                    words.end().map_err(error)?;
                    if let Some(update) = state.finish() {
                        return Ok(Some(update));
                    }
                }
                Some("quit") => break,
                Some(command) => state.run(command, words).map_err(error)?,
            }
            state.update.shed_excess();
        }
        // nsupdate drops such an update without a word, and reports success.
        if !state.update.is_empty() {
            let problem = "the update that starts here is never sent: end it with `send`".into();
            return Err(ScriptError { line: started_at, problem });
        }
        Ok(None)
    }
}

/// The next line without its end, or `None` at the end of the input.
fn read_line(input: impl BufRead, buffer: &mut Vec<u8>) -> Result<Option<&str>, String> {
    buffer.clear();
    let read = Read::take(input, MAX_LINE_BYTES as u64 + 1).read_until(b'\n', buffer);
    if read.map_err(|error| format!("cannot read it: {error}"))? > MAX_LINE_BYTES {
        return Err(format!("it is longer than {MAX_LINE_BYTES} bytes"));
    }
    let text = str::from_utf8(buffer).map_err(|_| "it is not valid UTF-8")?.lines().next();
    if text.is_some_and(|text| text.contains('\r')) {
        return Err("a carriage return is not at the end of the line".into());
    }
    Ok(text)
}

/// Reads one record, written as after `update add`: `name ttl [class] type data`.
pub fn record(text: &str) -> Result<Record, ScriptError> {
    Operands::read(Words(text))
        .and_then(|operands| operands.record_to_add(None))
        .map_err(|problem| ScriptError { line: 1, problem })
}

struct State {
    update: Update,
    default_ttl: Option<u32>,
}

impl State {
    fn finish(&mut self) -> Option<Update> {
        let next = Update::new(&self.update.zone);
        Some(std::mem::replace(&mut self.update, next)).filter(|update| !update.is_empty())
    }

    fn run(&mut self, command: &str, mut words: Words) -> Result<(), String> {
        match command {
            "update" => self.change(&words.expect("add or delete")?.to_ascii_lowercase(), words)?,
            "add" | "del" | "delete" => self.change(command, words)?,
            "prereq" => self.require(&words.expect("a condition")?.to_ascii_lowercase(), words)?,
            "nxdomain" | "yxdomain" | "nxrrset" | "yxrrset" => self.require(command, words)?,
            "hold" => _ = self.update.hold(&Words(words.last("a name")?).name()?),
            "release" => _ = self.update.release(&Words(words.last("a name")?).name()?),
            "transfer" => _ = self.update.set_owner(&words.name()?, words.last("a registrar")?),
            "zone" => self.update.zone = Words(words.last("a name")?).name()?,
            "class" => only_class_in(words.last("a class")?)?,
            "ttl" => {
                self.default_ttl = match words.last("seconds or `none`")? {
                    word if word.eq_ignore_ascii_case("none") => None,
                    word => Some(ttl(word)?),
                }
            }
            "server" | "local" | "show" | "answer" | "debug" | "check-names" | "version" => {}
            "key" | "gsstsig" | "oldgsstsig" | "realm" => {
                return Err("TSIG is not accepted: sign with the registrar's key file".into());
            }
            // It is no mistyped command, and may be a secret or a PIN from the wrong file.
            _ if command.len() > 15 || command.contains(|c: char| c.is_ascii_digit()) => {
                return Err("unknown command".into());
            }
            _ => return Err(format!("unknown command `{}`", command.escape_default())),
        }
        Ok(())
    }

    fn change(&mut self, kind: &str, words: Words) -> Result<(), String> {
        if !["add", "del", "delete"].contains(&kind) {
            return Err(format!("expected add or delete, not `{kind}`"));
        }
        let operands = Operands::read(words)?;
        match (kind, operands.rtype, operands.data) {
            ("add", ..) => self.update.add(&operands.record_to_add(self.default_ttl)?),
            (_, None, _) => self.update.delete_name(&operands.name),
            (_, Some(rtype), None) => self.update.delete_rrset(&operands.name, rtype),
            (_, Some(_), Some(_)) => self.update.delete(&operands.record(0)?),
        };
        Ok(())
    }

    fn require(&mut self, kind: &str, words: Words) -> Result<(), String> {
        if !["nxdomain", "yxdomain", "nxrrset", "yxrrset"].contains(&kind) {
            return Err(format!("expected nxdomain, yxdomain, nxrrset or yxrrset, not `{kind}`"));
        }
        let operands = Operands::read(words)?;
        let name = &operands.name;
        match (kind, operands.rtype, operands.data) {
            ("nxdomain" | "yxdomain", Some(_), _) => {
                return Err(format!("{kind} takes only a name"));
            }
            ("nxrrset", _, Some(_)) => return Err("nxrrset takes no data".into()),
            ("nxdomain", ..) => self.update.require_no_name(name),
            ("yxdomain", ..) => self.update.require_name(name),
            (_, None, _) => return Err("expected a record type".into()),
            ("nxrrset", Some(rtype), _) => self.update.require_no_rrset(name, rtype),
            (_, Some(rtype), None) => self.update.require_rrset(name, rtype),
            (_, Some(_), Some(_)) => self.update.require_record(&operands.record(0)?),
        };
        Ok(())
    }
}

/// `name [ttl] [class] [type [data]]`.
struct Operands<'a> {
    name: Name,
    ttl: Option<u32>,
    rtype: Option<Rtype>,
    data: Option<&'a str>,
}

impl<'a> Operands<'a> {
    fn read(mut words: Words<'a>) -> Result<Self, String> {
        let name = words.name()?;
        let ttl = words.next_if(|word| word.starts_with(|c: char| c.is_ascii_digit())).map(ttl);
        let is_class = |word: &str| word.parse::<Class>().is_ok() && word.parse::<Rtype>().is_err();
        words.next_if(is_class).map(only_class_in).transpose()?;
        let rtype = words.next().map(rtype).transpose()?;
        let data = words.peek().map(|_| words.0.trim_start_matches(BLANKS));
        Ok(Self { name, ttl: ttl.transpose()?, rtype, data })
    }

    fn record_to_add(&self, default_ttl: Option<u32>) -> Result<Record, String> {
        self.record(self.ttl.or(default_ttl).ok_or("expected a TTL, here or in a `ttl` command")?)
    }

    fn record(&self, ttl: u32) -> Result<Record, String> {
        let rtype = self.rtype.ok_or("expected a record type")?;
        // As in a zone file, a comment may follow the data.
        let data = self.data.filter(|data| !data.starts_with(';'));
        let data = data.ok_or_else(|| format!("expected the data of the {rtype} record"))?;
        let rdata = import::record_data(rtype, data);
        let rdata = rdata.map_err(|why| format!("`{data}` is not {rtype} data: {why}"))?;
        Ok(Record { name: self.name.clone(), rtype, ttl, rdata: rdata.into() })
    }
}

/// The rest of a line.
struct Words<'a>(&'a str);

impl<'a> Words<'a> {
    fn peek(&self) -> Option<&'a str> {
        self.0.split(BLANKS).find(|word| !word.is_empty())
    }

    fn next_if(&mut self, wanted: impl Fn(&str) -> bool) -> Option<&'a str> {
        let word = self.peek().filter(|word| wanted(word))?;
        self.0 = &self.0.trim_start_matches(BLANKS)[word.len()..];
        Some(word)
    }

    fn next(&mut self) -> Option<&'a str> {
        self.next_if(|_| true)
    }

    fn expect(&mut self, what: &str) -> Result<&'a str, String> {
        self.next().ok_or_else(|| format!("expected {what}"))
    }

    fn last(mut self, what: &str) -> Result<&'a str, String> {
        let word = self.expect(what)?;
        self.end().map(|()| word)
    }

    /// A comment may follow a command that is whole.
    fn end(self) -> Result<(), String> {
        let more = self.peek().filter(|word| !word.starts_with(';'));
        more.map_or(Ok(()), |word| Err(format!("`{word}` is one word too many")))
    }

    fn name(&mut self) -> Result<Name, String> {
        let word = self.expect("a name")?;
        let name = word.to_ascii_lowercase().parse();
        name.map_err(|error| format!("`{word}` is not a domain name: {error}"))
    }
}

fn ttl(word: &str) -> Result<u32, String> {
    word.parse().map_err(|_| format!("`{word}` is not a TTL in seconds"))
}

fn rtype(word: &str) -> Result<Rtype, String> {
    word.parse().map_err(|_| format!("`{word}` is not a record type"))
}

fn only_class_in(word: &str) -> Result<(), String> {
    match word.parse() {
        Ok(Class::IN) => Ok(()),
        _ => Err(format!("the class must be IN, not `{word}`")),
    }
}
