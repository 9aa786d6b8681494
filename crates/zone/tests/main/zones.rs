//! Zones for the tests of import, draft and export, and a stream of random edits to them.

use std::collections::BTreeMap;
use std::fmt::Write;

use domain::base::Rtype;
use rand::RngExt;
use rand::rngs::StdRng;
use septet_zone::import::{
    OnUnusable, import_with,
    spill::{InMemory, Scratch},
};
use septet_zone::{Delegation, Draft, ImportError, Imported, Name, Owner, Place, Record};

pub const VARIED: &str = include_str!("varied.zone");

/// The least that a zone needs, on three lines.
pub const APEX: &str = "@ 3600 SOA a.nic hostmaster 1 1800 900 604800 900
@ 3600 NS a.nic
a.nic 3600 A 192.0.2.53
";

pub fn origin() -> Name {
    name("quill.")
}

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

pub fn import(text: impl AsRef<[u8]>) -> Result<Imported, ImportError> {
    let import = |scratch: &dyn Scratch| {
        let (text, owner_of) = (text.as_ref(), |_: &Name| Owner(1));
        import_with(&origin(), "quill.zone", text, owner_of, OnUnusable::Stop, scratch)
    };
    let whole = import(&InMemory);
    // One text in eight is read again, in pieces.
    if let (length, 0) = (text.as_ref().len(), text.as_ref().len() % 8) {
        let pieces = Pieces(length / (2 + length % 13) + 1);
        assert_eq!(summary(&import(&pieces)), summary(&whole), "in pieces of {}", pieces.0);
    }
    whole.and_then(|(zone, flaw)| flaw.map_or(Ok(zone), Err))
}

/// Cuts a file into pieces of about so many bytes.
pub struct Pieces(pub usize);

impl Scratch for Pieces {
    fn keep(&self, bytes: Vec<u8>) -> std::io::Result<bytes::Bytes> {
        Ok(bytes.into())
    }

    fn piece_bytes(&self) -> usize {
        self.0
    }
}

/// All that an import has found.
pub fn summary(result: &Result<(Imported, Option<ImportError>), ImportError>) -> String {
    let of_zone = |(zone, flaw): &(Imported, Option<ImportError>)| {
        let Imported { trie, serial, delegations, open_end, notes, frame, .. } = zone;
        let kinds = [zone.was_sealed, zone.is_as_exported, zone.is_frameless_export];
        let frame = (frame.records(), frame.data_lines(), frame.is_proven_whole());
        format!("{:?}", (trie, serial, delegations, open_end, notes, kinds, frame, flaw))
    };
    result.as_ref().map_or_else(ImportError::to_string, of_zone)
}

/// A delegation in few enough variants that random edits often restore an earlier one.
#[derive(Clone, Copy, Default)]
pub struct Variant {
    pub server: u8,
    pub ds_ttl: Option<u32>,
    pub has_glue: bool,
}

impl Variant {
    pub fn delegation(self, cut: &str) -> Delegation {
        let record = |owner: &str, rtype, ttl, rdata: &[u8]| Record {
            name: name(owner),
            rtype,
            ttl,
            rdata: rdata.to_vec().into(),
        };
        let mut records = Vec::new();
        if self.has_glue {
            records.push(record(&format!("ns.{cut}"), Rtype::A, 60, &[192, 0, 2, 1]));
        }
        let ds = [&[0, 1, 15, 2][..], &[0; 32]].concat();
        records.extend(self.ds_ttl.map(|ttl| record(cut, Rtype::DS, ttl, &ds)));
        let server = name(&format!("ns{}.example.", self.server));
        records.push(record(cut, Rtype::NS, 60, server.as_slice()));
        Delegation { owner: Owner(1), records }
    }

    /// The same records, as lines of a zone file.
    pub fn text(self, cut: &str) -> String {
        let mut text = format!("{cut} 60 NS ns{}.example.\n", self.server);
        if let Some(ttl) = self.ds_ttl {
            writeln!(text, "{cut} {ttl} DS 1 15 2 {:064}", 0).unwrap();
        }
        if self.has_glue {
            writeln!(text, "ns.{cut} 60 A 192.0.2.1").unwrap();
        }
        text
    }
}

/// The delegations that a draft should have, by name.
pub type Model = BTreeMap<String, Variant>;

/// Edits one name in the model and in all drafts, unless a registrar could not. The names are
/// few and nested, so that cuts and empty non-terminals keep taking each other's place.
pub fn edit_at_random(rng: &mut StdRng, model: &mut Model, drafts: &mut [&mut Draft]) {
    let mut cut = ["quill.", "quill.", "nic.quill."][rng.random_range(0..3)].to_string();
    for _ in 0..rng.random_range(1..=3) {
        cut = format!("{}.{cut}", ["a", "b", "c"][rng.random_range(0..3)]);
    }
    let variant = rng.random_bool(0.4).then(|| Variant {
        server: rng.random_range(0..2),
        ds_ttl: [None, Some(60), Some(120)][rng.random_range(0..3)],
        has_glue: rng.random(),
    });
    let place = drafts[0].find(&name(&cut));
    assert!(drafts.iter().all(|draft| draft.find(&name(&cut)) == place));
    if place != Place::Absent && !model.contains_key(&cut) {
        return;
    }
    for draft in drafts {
        draft.set_delegation(&name(&cut), variant.map(|variant| variant.delegation(&cut)));
    }
    match variant {
        Some(variant) => model.insert(cut, variant),
        None => model.remove(&cut),
    };
}
