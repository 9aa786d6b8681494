//! An overlay shows the same whenever it is rebased.

use std::collections::VecDeque;

use septet_zone::trie::Overlay;

use super::*;

fn probe(overlay: &Overlay, model: &Model, keys: impl Iterator<Item = Key>) {
    assert_eq!(overlay.key_before(None).as_ref(), model.keys().next_back());
    for key in keys {
        assert_eq!(overlay.get(&key), model.get(&key).map(AsRef::as_ref));
        let before = model.range(..key).next_back().map(|it| *it.0);
        assert_eq!(overlay.key_before(Some(&key)), before);
        assert!(overlay.iter_from(&key).eq(model.range(key..).map(pair)));
    }
}

#[test]
fn an_overlay_follows_the_model_however_far_its_base_trails() {
    for mut source in sources() {
        let mut model = source.model(60);
        let mut base = Trie::from_sorted(model.clone());
        let mut overlay = Overlay::new(base.clone());
        let (mut uncommitted, mut unsigned) = (Changes::new(), VecDeque::new());
        for height in 0..4000 {
            let delete_percent = [20, 90][height as usize / 200 % 2];
            let changes = source.changes(&model, 2, delete_percent);
            changes.iter().for_each(|(key, value)| overlay.put(*key, value.clone()));
            apply(&mut model, &changes);
            uncommitted.extend(changes.clone());
            if source.below(3) == 0 {
                assert_eq!(overlay.commit(height), uncommitted);
                unsigned.push_back((height, std::mem::take(&mut uncommitted)));
            }
            if source.below(3) == 0
                && let Some((height, changes)) = unsigned.pop_front()
            {
                base = base.apply(&changes);
                overlay.rebase(base.clone(), height);
            }

            probe(&overlay, &model, changes.into_keys().chain([source.key_near(&model)]));
        }
    }
}

#[test]
fn a_search_passes_over_runs_of_deletions_that_are_open_committed_or_in_the_base() {
    for mut source in sources() {
        let mut model = source.model(600);
        let all = model.clone();
        let mut base = Trie::from_sorted(model.clone());
        let (mut overlay, mut unsigned) = (Overlay::new(base.clone()), VecDeque::new());
        for height in 0..30 {
            let (start, length, puts_back) =
                (source.key_near(&all), source.below(90), height % 4 == 3);
            let run = all.range(start..).take(length);
            let changes =
                Changes::from_iter(run.map(|it| (*it.0, puts_back.then(|| it.1.clone()))));
            changes.iter().for_each(|(key, value)| overlay.put(*key, value.clone()));
            apply(&mut model, &changes);
            probe(&overlay, &model, all.keys().copied().step_by(7));
            unsigned.push_back(overlay.commit(height));
            probe(&overlay, &model, all.keys().copied().step_by(7));
            if height >= 5 {
                base = base.apply(&unsigned.pop_front().unwrap());
                overlay.rebase(base.clone(), height - 5);
            }
        }
    }
}

#[test]
fn a_rebase_lets_the_signed_value_show_but_keeps_later_edits() {
    let (signed, edited) = ([1; 20], [2; 20]);
    let mut overlay = Overlay::default();
    overlay.put(signed, Some("unsigned".into()));
    overlay.put(edited, Some("unsigned".into()));
    overlay.commit(7);
    overlay.put(edited, Some("later".into()));
    overlay.rebase(Trie::from_sorted([(signed, "signed"), (edited, "signed")]), 7);
    assert_eq!(overlay.get(&signed), Some(&b"signed"[..]));
    assert_eq!(overlay.get(&edited), Some(&b"later"[..]));
}

#[test]
fn a_clone_keeps_its_view_while_the_original_commits_and_rebases() {
    let mut source = Source::new(Keys::Even);
    let (mut model, mut base, mut overlay) = (Model::new(), Trie::default(), Overlay::default());
    let (mut unsigned, mut clones) = (VecDeque::new(), Vec::new());
    for height in 0..12 {
        let changes = source.changes(&model, 10, 30);
        changes.iter().for_each(|(key, value)| overlay.put(*key, value.clone()));
        apply(&mut model, &changes);
        unsigned.push_back(overlay.commit(height));
        clones.push((overlay.clone(), model.clone()));
        if height >= 3 {
            base = base.apply(&unsigned.pop_front().unwrap());
            overlay.rebase(base.clone(), height - 3);
        }
    }
    for (clone, then) in &clones {
        probe(clone, then, model.keys().chain(then.keys()).copied());
    }
}
