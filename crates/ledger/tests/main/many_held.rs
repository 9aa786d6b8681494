//! Held names that take more than any one message should.

use crate::execution::name;
use septet_alloc::Counting;
use septet_ledger::{
    Level, State,
    testing::{Keys, Log},
    undelegated::{marked_in, owned_in, prefix},
};
use septet_zone::{
    Leaf, Owner, Trie,
    import::import,
    marks::{self, Holder, Holds, Marked, Marks},
    trie::{Excerpt, Prefix},
    undelegated::{self, Undelegated},
};
use std::io::{self, Write};

/// A cluster whose import has 1,500 held names of 13 kB. A delegation uses one host of the first and of the
/// last, and the first has the longest TTL.
fn founded_at(level: Level) -> Log {
    let (origin, pad) = (name("quill."), ["x".repeat(60).as_str(); 3].join("."));
    let host = |number, cut| format!("n{number}.{pad}.h{cut}.quill.");
    let mut text = "$TTL 60\n@ SOA a. b. 1 1 1 1 1\n@ NS a.\n".to_owned();
    text.extend([0, 1_499].map(|cut| format!("user NS {0}\n{0} A 192.0.2.1\n", host(0, cut))));
    let zone = import(&origin, "zone", text.as_bytes(), |_| Owner(1)).unwrap().trie;
    let held = |k| {
        let (cut, ttl) = (name(&format!("h{k}.quill.")), if k == 0 { 999_999 } else { 60 });
        let hosts = (0..60).map(|number| format!(" | {} 60 A 192.0.2.1", host(number, k)));
        let text = format!("h{k}.quill. {ttl} NS a.{}", String::from_iter(hosts));
        let records = marks::parse_records(&origin, &cut, &text).unwrap();
        let marks = Marks { holds: Holds::default().with(Holder::Operators), ..Marks::default() };
        let hosts = [0, 1_499].contains(&k).then(|| name(&host(0, k))).into_iter().collect();
        (
            Undelegated { name: cut.clone(), owner: Owner(1), hosts },
            Marked { name: cut, marks, records },
        )
    };
    let (owned, marked): (Vec<_>, Vec<_>) = (0..1_500).map(held).unzip();
    let zone = marks::attach(&undelegated::attach(&zone, &owned), &marked);
    let (zone, mut keys) = (undelegated::attach_restore(&zone, &origin), Keys::new(1));
    let founders = [(); 7].map(|()| keys.member(1));
    let mut log = Log::of_zone(founders, keys, zone, |genesis| genesis.format = level.0);
    log.make_key();
    log.sign_zone();
    log
}

/// Bug 2241.
#[test]
fn an_import_moves_them_in_small_steps_and_ends_as_if_it_had_taken_one() {
    let [old, new] = [Level::V9, Level::NEWEST].map(founded_at);
    let largest = |log: &Log| log.versions.iter().map(|it| it.1.encode().len()).max().unwrap();
    assert!(largest(&old) > 16 << 20 && largest(&new) < 5 << 20, "{}", largest(&new));

    let followed = new.versions.iter().fold(new.genesis.clone(), |state, (_, step)| {
        state.follow(&new.cluster, step).unwrap().state().clone()
    });
    assert!(followed.zone.salt().is_some() && followed.zone.root() == new.state().zone.root());
    let content = |State { zone, books, .. }: &State| {
        let links = zone.iter().map(|(key, leaf)| (*key, Leaf::new(leaf).next()));
        // These are the delegations' count, the longest TTL, and all entries about names.
        let parts = [(0x6f, 8), (0x74, 8), (0x7c, 6)];
        let parts = parts.map(|(first, bits)| books.hash_of(Prefix::new(&[first; 20], bits)));
        (Vec::from_iter(links), parts, marked_in(books).len())
    };
    assert_eq!(content(old.state()), content(new.state()));
    assert_eq!(content(new.state()).2, 1_500);
}

/// Notes the most that this thread allocates between two writes.
struct Output {
    bytes: Vec<u8>,
    allocated: u64,
    most: u64,
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.most = self.most.max(Counting::bytes_so_far() - self.allocated);
        self.bytes.extend(bytes);
        self.allocated = Counting::bytes_so_far();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Bug 2240.
#[test]
fn an_export_copies_and_checks_them_piece_by_piece() {
    let books = founded_at(Level::NEWEST).state().books.clone();
    let mut out = Output { bytes: Vec::new(), allocated: Counting::bytes_so_far(), most: 0 };
    Excerpt::stream(&books, prefix(), &mut out).unwrap();
    assert!(out.bytes.len() > 16 << 20 && out.most < 1 << 20, "{}", out.most);

    let receive =
        |reader: &mut &[u8]| Excerpt::receive(reader, &books.root(), prefix(), 0).unwrap();
    let names = |books: &Trie| (owned_in(books), marked_in(books));
    assert!(names(&receive(&mut &out.bytes[..]).unwrap()) == names(&books));
    out.bytes[100_000] ^= 1;
    let mut damaged = &out.bytes[..];
    assert!(receive(&mut damaged).is_none() && damaged.len() > 15 << 20);
}
