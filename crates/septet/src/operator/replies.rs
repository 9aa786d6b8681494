//! Reads DNS replies as `dig`, `kdig` and `drill` print them.
//!
//! Rule: each line is a comment, or a record of a reply whose header counts it. So no error message,
//! no cut and no reply without a header goes unnoticed.

use anyhow::{Context, Result, bail, ensure};
use septet_zone::Name;
use std::{collections::BTreeSet, net::IpAddr};

const HEADER: &str = "->>header<<-";
/// Comments by which the tools say that a query has got no reply.
const FAILURES: [&str; 4] =
    ["no servers could be reached", "error:", "can't resolve", "couldn't get address"];
const AS_PRINTED: &str = "save the whole output of dig, without +short, +noall or +nottlid";

#[derive(Default)]
pub(super) struct Reply {
    /// Where its header is.
    pub line: usize,
    /// Its flags, and the other words of its header such as `noerror`, in lower case.
    header: Vec<String>,
    /// The name by which its server was called. Only dig prints that, from 9.18 on.
    pub server_name: Option<Name>,
    pub server_address: Option<IpAddr>,
    /// The type in its question, in lower case.
    pub qtype: Option<String>,
    pub answer: Vec<Record>,
    /// Those of the other sections.
    pub rest: Vec<Record>,
    /// The title of the section that is being read.
    section: String,
    /// The titles of its sections, and which of its other lines have come.
    parts: BTreeSet<String>,
}

pub(super) struct Record {
    pub line: usize,
    pub owner: Name,
    pub ttl_s: u64,
    /// In capitals.
    pub rtype: String,
    pub data: Vec<String>,
}

/// The replies in `text`.
pub(super) fn read(text: &str) -> Result<Vec<Reply>> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let (mut replies, mut lines) = (Vec::<Reply>::new(), (1..).zip(text.lines().map(str::trim)));
    while let Some((number, line)) = lines.next() {
        let lower = line.to_ascii_lowercase();
        ensure!(
            !FAILURES.iter().any(|it| lower.contains(it)),
            "line {number}: a server has not replied, so ask all of them again"
        );
        if line.starts_with(';') {
            if lower.contains(HEADER) {
                replies.push(Reply { line: number, ..Reply::default() });
            }
            let mut headless = Reply::default();
            let is_first = replies.last_mut().unwrap_or(&mut headless).take_comment(&lower);
            ensure!(
                is_first && headless.parts.is_empty(),
                "line {number} is of a reply that has no header: {AS_PRINTED}"
            );
        } else if !line.is_empty() {
            let mut words = Vec::from_iter(words_of(line));
            // With +multiline.
            while words.contains(&"(") && !words.contains(&")") {
                let (_, more) =
                    lines.next().with_context(|| format!("line {number} is cut off"))?;
                words.extend(words_of(more));
            }
            let (Some(reply), Some(record)) = (replies.last_mut(), Record::read(number, &words))
            else {
                bail!("line {number} is no record with a TTL below a reply's header: {AS_PRINTED}");
            };
            let is_in_answer = reply.section == "answer section:";
            if is_in_answer { &mut reply.answer } else { &mut reply.rest }.push(record);
        }
    }
    for Reply { line, header, answer, .. } in &replies {
        let count = header.iter().skip_while(|it| *it != "answer").nth(1);
        ensure!(
            count == Some(&answer.len().to_string()),
            "the reply at line {line} does not have the answers that its header counts: {AS_PRINTED}"
        );
    }
    // With +qr the queries are printed too.
    replies.retain(|it| it.has("qr") || !it.answer.is_empty() || !it.rest.is_empty());
    Ok(replies)
}

fn words_of(line: &str) -> impl Iterator<Item = &str> {
    line.split(';').next().unwrap_or_default().split_whitespace()
}

impl Reply {
    /// Whether its header has this flag or status.
    pub fn has(&self, word: &str) -> bool {
        self.header.iter().any(|it| it == word)
    }

    /// False if it has such a line already, which is then that of another reply.
    fn take_comment(&mut self, comment: &str) -> bool {
        let text = comment.trim_start_matches([';', ' ']);
        let words = text.split([' ', ';', ',', ':']).filter(|it| !it.is_empty());
        let part = if let Some(part) = [HEADER, "flags:"].iter().find(|it| text.starts_with(**it)) {
            self.header.extend(words.map(String::from));
            part
        } else if text.ends_with("section:") {
            self.section = text.into();
            text
        } else if let Some(rest) = text.strip_prefix("server: ").or(text.strip_prefix("from ")) {
            // `ADDRESS#53(NAME)` from dig, `ADDRESS@53(UDP)` from kdig, and `ADDRESS` from drill.
            let server = rest.split_whitespace().next().unwrap_or_default();
            self.server_address = server.split(['#', '@']).next().and_then(|it| it.parse().ok());
            let name = server.split(['(', ')']).nth(1).filter(|_| server.contains('#'));
            // Rule: no banner names the server, since one may be left over from an earlier call.
            let name = name.filter(|it| it.parse::<IpAddr>().is_err());
            self.server_name = name.and_then(|it| it.parse().ok());
            "server"
        } else {
            if self.section == "question section:" && self.qtype.is_none() {
                self.qtype = text.split_whitespace().last().map(String::from);
            }
            return true;
        };
        self.parts.insert(part.into())
    }
}

impl Record {
    fn read(line: usize, words: &[&str]) -> Option<Self> {
        let mut words = words.iter().copied().filter(|it| !["(", ")"].contains(it)).peekable();
        let (owner, ttl) = (words.next().filter(|it| it.ends_with('.'))?, words.next()?);
        // With +ttlunits it is such as `1d`.
        let ttl_s = crate::values::ttl_s(ttl);
        words.next_if(|it| it.eq_ignore_ascii_case("IN"));
        let rtype = words.next()?.to_ascii_uppercase();
        let data = words.map(String::from).collect();
        Some(Self { line, owner: owner.parse().ok()?, ttl_s: ttl_s.ok()?, rtype, data })
    }
}
