use super::*;
use crate::{Level, Progress, index::Index, outcomes::page, update::Record};
use bytes::Bytes;
use domain::base::iana::Rtype;
use septet_zone::{
    Name, Owner,
    trie::{Changes, Overlay, Trie},
};
use std::collections::BTreeMap;

fn name(number: u64) -> Name {
    format!("d{number}.quill.").parse().unwrap()
}

/// The books of a site that executes nothing but notes, and its archive.
#[derive(Default)]
struct Site {
    books: Trie,
    index: Index,
    height: u64,
    /// Its date is so far ahead of its height, in seconds.
    offset_s: u64,
    archive: BTreeMap<u64, [Bytes; 2]>,
}

impl Site {
    fn recorder(&self, index: &Index) -> (Recorder, Overlay) {
        let (height, books) = (self.height, Overlay::new(self.books.clone()));
        let time_ms = (height + self.offset_s) * 1000;
        let progress = Progress { height, time_ms, level: Level::NEWEST, ..Default::default() };
        (Recorder::new(&books, index, &progress), books)
    }

    fn apply(&mut self, changes: &Changes) {
        let both = [self.books.clone(), self.books.apply(changes)];
        self.index = self.index.after(changes, both.clone().map(Overlay::new).each_ref());
        [_, self.books] = both;
    }

    fn version(&mut self, notes: impl IntoIterator<Item = Note>) {
        self.height += 1;
        let (mut recorder, mut books) = self.recorder(&self.index);
        notes
            .into_iter()
            .for_each(|it| recorder.note(&mut books, (Author::Registrar(Owner(1)), 0), it));
        recorder.finish(&mut books);
        self.apply(&books.commit(self.height));
    }

    /// Stores what has been closed since the last time.
    fn store(&mut self) {
        let chain = Chain::of(&self.books);
        for volume in chain.volumes().skip(1) {
            let part = |part| chain.part(&volume, part, NO_ARCHIVE).expect("it is in the tail");
            self.archive
                .entry(volume.number)
                .or_insert_with(|| [Part::Digest, Part::Links].map(part));
        }
    }

    /// By its own index, and by that of a site that has loaded its books.
    fn are_untouched(&self, questions: &[(u64, u64)]) -> Vec<bool> {
        let [own, loaded] = [&self.index, &Index::of(&self.books)].map(|index| {
            let (recorder, books) = self.recorder(index);
            let ask = |&(number, count): &_| {
                recorder.is_untouched_since(&books, name(number).as_slice(), count, Owner(1))
            };
            Vec::from_iter(questions.iter().map(ask))
        });
        assert_eq!(own, loaded);
        own
    }
}

/// It takes a kilobyte.
fn large(number: u64) -> Note {
    let name = name(number);
    let new = [Record { name: name.as_slice(), rtype: Rtype::DS, ttl: 60, rdata: &[7; 1000] }];
    let sides = [(Status::default(), &[][..]), (Status::default(), &new[..])];
    Note::new(name.clone(), [Some(Change::Created), None, None], sides)
}

fn confirmed(numbers: impl Iterator<Item = u64>) -> impl Iterator<Item = Note> {
    numbers.map(|it| Note::confirmed(name(it)))
}

#[test]
fn the_window_moves_on_and_every_site_tells_the_same_of_it() {
    let (mut site, count) = (Site::default(), 800_000);
    // Change N is that of name N.
    (0..count).step_by(10_000).for_each(|first| site.version(confirmed(first..first + 10_000)));
    let start = Chain::of(&site.books).head.window_start;
    assert!((WINDOW_NAMES..WINDOW_NAMES + 80_000).contains(&(count - start)), "{start}");
    assert!(site.index.rows()[1] < 700_000 && site.books.size_bytes() < 28 << 20);
    for number in [start, start + 123_456, count - 1] {
        let questions = [start, number, number + 1].map(|count| (number, count));
        assert_eq!(site.are_untouched(&questions), [false, false, true], "{number}");
    }
    assert_eq!(site.are_untouched(&[(5, start - 1), (5, start), (count, 0)]), [false, true, false]);
}

#[test]
fn busy_names_push_no_other_out_of_the_window() {
    let mut site = Site::default();
    site.version(confirmed(100..102));
    (0..60).for_each(|_| site.version(confirmed((0..10_000).map(|it| it % 100))));
    assert_eq!(
        site.are_untouched(&[(100, 1), (101, 1), (102, 0), (7, 599_000)]),
        [true, false, true, false]
    );
    assert!(site.index.rows()[1] < 1_000);
}

#[test]
fn each_volume_waits_in_the_tail_and_only_the_true_one_is_read_back() {
    let mut site = Site::default();
    for version in 0..70 {
        site.version((version * 500..(version + 1) * 500).map(large));
        // So a site may be two volumes late.
        if version % 16 == 0 {
            site.store();
        }
    }
    assert!(site.books.size_bytes() < 18 << 20);
    let chain = Chain::of(&site.books);
    let archive = |volume: &Volume, part| Some(site.archive[&volume.number][part as usize].clone());
    let volumes = Vec::from_iter(chain.volumes());
    let all = volumes.iter().rev().flat_map(|it| chain.changes(it, None, &archive).unwrap());
    let told = all.map(|it| (it.number, it.height, it.entry.name, it.entry.after.records.len()));
    assert!(told.eq((0..35_000).map(|number| (number, number / 500 + 1, name(number), 1))));

    let (oldest, [_, links]) = (volumes.last().unwrap(), &site.archive[&0]);
    assert_eq!(chain.changes(oldest, None, NO_ARCHIVE), None);
    let mut altered = links.to_vec();
    altered[links.len() / 2] ^= 1;
    let all_but_one = volume::join(volume::split(links).skip(1));
    for lie in [altered.into(), all_but_one, site.archive[&1][1].clone(), Bytes::new()] {
        assert_eq!(chain.changes(oldest, None, &|_, _| Some(lie.clone())), None);
    }
    let mut digest = site.archive[&0][0].to_vec();
    assert!(oldest.has(Part::Digest, &digest));
    digest[0] ^= 1;
    assert!(!oldest.has(Part::Digest, &digest));
}

/// Bug H22.
#[test]
fn a_history_reaches_beyond_the_window_and_tells_of_each_volume_that_it_lacks() {
    use crate::history::{History, Registrars};
    let mut site = Site::default();
    for first in (0..700_000).step_by(10_000) {
        site.version(confirmed(first..first + 10_000));
        site.store();
    }
    site.version([large(5)]);
    let (chain, books) = (Chain::of(&site.books), &site.books);
    assert!(chain.head.window.0 > 1);
    let pages = crate::legacy::history::Pages::new(books, books);
    let told_without = |lost: u64| {
        let archive = |volume: &Volume, part| {
            (volume.number != lost).then(|| site.archive[&volume.number][part as usize].clone())
        };
        let (records, origin) = ((&chain, &pages, &Registrars::of(books)), "quill.".parse());
        let history = History::read(records, &origin.unwrap(), &name(5), &archive);
        (history.events.len(), history.lacks_until_s)
    };
    let end_s = |number| Some(chain.volume(number).unwrap().latest_s);
    assert_eq!([99, 0, 1].map(told_without), [(2, None), (1, end_s(0)), (2, end_s(1))]);
}

#[test]
fn the_numbers_of_small_links_wrap_around() {
    let mut site = Site::default();
    for number in 0..70_000 {
        site.version(confirmed(number..=number));
        if number % 30_000 == 0 {
            site.store();
        }
    }
    let chain = Chain::of(&site.books);
    let in_tail = Vec::from_iter(chain.volumes().map(|it| chain.has_in_tail(&it)));
    assert_eq!(in_tail, [true, true, true, false, false]);
    assert_eq!(site.are_untouched(&[(3, 3), (3, 4), (69_999, 69_999)]), [false, true, false]);
}

/// After a power cut only the registrars that are short of their quotas lose outcomes.
#[test]
fn a_few_outcomes_that_stay_keep_few_others_in_the_index() {
    let mut site = Site::default();
    let page = |ids: std::ops::Range<u64>| {
        Some(Bytes::from_iter(ids.flat_map(|id| [&id.to_be_bytes()[..], &[0; 20]].concat())))
    };
    for height in 0..100 {
        site.apply(&[(page::key(9, height), page(height * 100..(height + 1) * 100))].into());
    }
    assert!(site.index.pages_of(9, 4242).eq([42]) && site.index.pages_of(8, 4242).eq([]));
    for height in 0..100 {
        site.apply(
            &[(
                page::key(9, height),
                page(4242..4242 + u64::from(height == 42)).filter(|it| !it.is_empty()),
            )]
            .into(),
        );
    }
    assert!(site.index.pages_of(9, 4242).eq([42]) && site.index.rows()[0] <= 4);
    site.apply(&[(page::key(9, 42), None)].into());
    assert_eq!(site.index.rows()[0], 0);
}

#[test]
fn a_burst_is_whole_in_its_own_version_and_leaves_the_books_without_a_further_change() {
    let mut site = Site::default();
    site.version(confirmed(0..1));
    site.version((0..30_000).map(large));
    site.store();
    assert_eq!(site.archive.len(), 7);
    site.version([]);
    assert!(site.books.size_bytes() < 18 << 20);
}

/// Bugs 2272 and 2274.
#[test]
fn a_date_covers_the_changes_before_it_whose_clocks_were_behind() {
    for filler in [1, 40_000] {
        let mut site = Site { offset_s: 5000, ..Site::default() };
        site.version(confirmed(0..1));
        site.offset_s = 1400;
        site.version(confirmed(1..1 + filler));
        site.offset_s = 5100;
        site.version(confirmed(0..1));
        let chain = Chain::of(&site.books);
        assert_eq!(chain.volumes().count() > 1, filler > 1);
        let first = |since_s: u64| chain.first_since(1000 * since_s, NO_ARCHIVE);
        assert_eq!([4000, 5050, 5200].map(first), [0, 1, filler + 2]);
    }
}

#[test]
#[should_panic(expected = "the change is left out")]
fn known_bug_2275_a_step_back_that_leaves_the_dates_in_order_hides_a_change() {
    let mut site = Site { offset_s: 1000, ..Site::default() };
    site.version(confirmed(0..1));
    // After a long pause the clocks go back by an hour, and 100 s later they are set right.
    for (from_s, to_s) in [(5000, 1400), (1500, 5100)] {
        let mut books = Overlay::new(site.books.clone());
        crate::history::Steps::note(&mut books, [1000 * from_s, 1000 * to_s], 0);
        site.height += 1;
        site.apply(&books.commit(site.height));
        site.offset_s = to_s;
        site.version(confirmed(0..1));
    }
    assert!(
        Chain::of(&site.books).first_since(4_990_000, NO_ARCHIVE) == 1,
        "the change is left out"
    );
}
