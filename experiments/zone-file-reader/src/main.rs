//! The option that lost in `journal/zone-file-reader.md`: `domain`'s own zone-file scanner.
//!
//! `cargo run --release [ZONE_FILE]` shows what it makes of some awkward entries, and then times
//! it on the file.

use std::fs::File;
use std::time::Instant;

use domain::base::iana::Class;
use domain::zonefile::inplace::{Entry, Zonefile};

fn prepare(mut zone: Zonefile) -> Zonefile {
    zone.set_origin("quill.".parse().unwrap());
    zone.set_default_class(Class::IN);
    zone
}

fn main() -> std::io::Result<()> {
    for text in [
        "x 1h A 192.0.2.1\n",
        "@ 60 SOA a b 1 30m 15m 1w 900\n",
        "x 60 MX 10 @\n",
        "x 60 NS a..b.\n",
        "x 60 TXT \"é\"\n",
        "x 60 A 192.0.2.1",
    ] {
        match prepare(text.into()).next_entry() {
            Ok(Some(Entry::Record(record))) => println!("{text:?} gives {record}"),
            Ok(other) => println!("{text:?} gives {other:?}"),
            Err(error) => println!("{text:?} fails: {error}"),
        }
    }
    if let Some(path) = std::env::args().nth(1) {
        let start = Instant::now();
        let count = prepare(Zonefile::load(&mut File::open(path)?)?).map(Result::unwrap).count();
        println!("{count} records scanned in {:.1?}", start.elapsed());
    }
    Ok(())
}
