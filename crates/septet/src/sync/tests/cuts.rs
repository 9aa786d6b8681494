//! Unsigned zone files that are cut at the end of a line, by less than 5% of the zone.

use super::*;
use crate::sync::lost_tail;
use rand::seq::SliceRandom;

const COUNT: usize = 400;

/// In no order.
fn names(rng: &mut StdRng) -> Vec<String> {
    let mut letter = |of: &[u8]| char::from(of[rng.random_range(0..of.len())]);
    let start = |_| String::from_iter([letter(b"ab"), letter(b"-ab"), letter(b"-ab")]);
    (0..COUNT).map(start).zip(0..).map(|(start, k)| format!("{start}{k}.quill.")).collect()
}

fn records(names: &[String], data: &str) -> String {
    names.iter().map(|name| format!("{name} {data}\n")).collect()
}

fn verdict(it: &Registry, zone: &str, owners: Option<&str>, are_new: bool) -> anyhow::Result<()> {
    let files = files(&format!("{APEX}{zone}"), owners).unwrap();
    let plan = it.plan_for(BACKEND, &files);
    limits::check_size(&plan, &it.sender(BACKEND).standing, None).unwrap();
    lost_tail::check(&plan, &files, |_| are_new)
}

#[test]
fn a_sorted_file_without_its_end_is_refused_and_one_with_as_many_deletions_is_not() {
    let mut rng = StdRng::seed_from_u64(1);
    let unsorted = names(&mut rng);
    let it = Registry::new(Level::NEWEST, &records(&unsorted, "NS a."));
    let name = |text: &String| text.parse::<Name>().unwrap();
    let mut orders = [(); 5].map(|()| unsorted.clone());
    orders[0].sort();
    orders[1].sort_by_key(name);
    orders[2].sort_by_key(|it| it.replace(['-', '.'], ""));
    orders[3].sort_by_key(|it| septet_zone::nsec3::hash(name(it).as_slice()));
    for names in orders {
        let owners = (names == unsorted).then(|| records(&names, "r1"));
        let is_taken = |zone: &str, are_new| verdict(&it, zone, owners.as_deref(), are_new).is_ok();
        for lost in [2, 7, 20] {
            let cut = records(&names[..COUNT - lost], "NS a.");
            assert!(!is_taken(&cut, false), "{lost} names are deleted");
            assert!(is_taken(&cut, true) && is_taken(&format!("{cut}; septet: edited\n"), false));

            let mut places = Vec::from_iter(0..COUNT);
            let kept = places.partial_shuffle(&mut rng, lost).1;
            kept.sort_unstable();
            let kept = Vec::from_iter(kept.iter().map(|at| names[*at].clone()));
            assert!(is_taken(&records(&kept, "NS a."), false));
        }
    }
}

#[test]
fn so_is_one_that_is_cut_in_a_last_section_of_ds_records_or_of_glue() {
    let mut names = names(&mut StdRng::seed_from_u64(2));
    names.sort();
    let hosts = Vec::from_iter(names.iter().step_by(2).map(|name| format!("ns.{name}")));
    for (owners, data, rtype) in [(&names, DS, "DS"), (&hosts, "A 192.0.2.1", "A")] {
        let zone = |lost| records(&names, "NS a.") + &records(&owners[..owners.len() - lost], data);
        let error = verdict(&Registry::new(Level::NEWEST, &zone(0)), &zone(9), None, false);
        let expected = format!(" {rtype} records of every name that would follow (9 in all");
        assert!(error.unwrap_err().to_string().contains(&expected));
    }
}
