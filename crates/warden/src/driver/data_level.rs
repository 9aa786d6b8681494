//! Whether an executable can read a site's data.
//!
//! The warden learns the level of the data from the seal files. A replica can hide those, but it
//! cannot forge a higher level, and so cannot have a sound executable refused.

use super::{Binary, history};
use crate::Folder;
use anyhow::{Result, ensure};
use septet_ledger::{
    Cluster, Level,
    handover::{SEAL_FILES, StoredSeal},
};

/// Fails if `binary` is known to be too old for the data in `folder`.
pub(super) fn check(binary: &Binary, folder: &Folder, cluster: &Cluster) -> Result<()> {
    let Some(known) = binary.max_level() else { return Ok(()) };
    let level = highest_level(folder, cluster);
    let name =
        binary.pin().map_or("the warden's own executable".into(), |pin| pin.path.to_string_lossy());
    ensure!(
        level <= known,
        "the site's data is at level {level}, and {name} knows no level above {known}: install or \
         pin a newer release"
    );
    Ok(())
}

fn highest_level(folder: &Folder, cluster: &Cluster) -> Level {
    let numbers = folder.data_numbers().unwrap_or_default().into_iter();
    let files = numbers.flat_map(|number| SEAL_FILES.map(|name| folder.data_of(number).join(name)));
    let seals = files.filter_map(|file| StoredSeal::decode(&history::read_bytes(&file).ok()?));
    seals.filter_map(|seal| seal.level(cluster)).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::{super::release::Releases, *};
    use crate::{Config, Handout, config::Pin, files, handout::checksum};
    use septet_ledger::testing::Log;
    use std::fs;
    use tempfile::TempDir;

    const NEXT: Level = Level(Level::NEWEST.0 + 1);

    /// A site with data at `level`. Its last good settings, and then those in site.toml, may each pin
    /// a release that knows [`NEXT`].
    fn site(level: Level, is_pinned: [bool; 2]) -> (TempDir, Folder) {
        let (dir, mut log) = (tempfile::tempdir().unwrap(), Log::serving(1, 0));
        let (folder, path) = (Folder::new(dir.path()), dir.path().join("next"));
        if level == NEXT {
            log.reach_unknown_level();
        }
        let seal = borsh::to_vec(&StoredSeal::of(&log.versions.last().unwrap().0).unwrap());
        fs::create_dir_all(folder.data_of(1)).unwrap();
        fs::write(folder.data_of(1).join(SEAL_FILES[0]), seal.unwrap()).unwrap();
        fs::write(&path, "next").unwrap();
        fs::create_dir_all(folder.last_good_file().parent().unwrap()).unwrap();
        let [config, wanted] = is_pinned.map(|is_pinned| Config {
            binary: is_pinned.then(|| Pin { path: path.clone(), sha256: checksum("next") }),
            ..toml::from_str(
                "id = 1\ndns_listen = ['0.0.0.0:53']\nhttp_listen = '0.0.0.0:80'\npeer_listen = '0.0.0.0'",
            )
            .unwrap()
        });
        let genesis = log.cluster.genesis.clone();
        wanted.save(&folder).and(files::write_json(&folder.genesis_file(), &genesis)).unwrap();
        let pinned_max_level = is_pinned[0].then_some(NEXT);
        let good = Handout { config, pinned_max_level, ..Handout::load(&folder).unwrap() };
        good.save_as_last_good(&folder).unwrap();
        (dir, folder)
    }

    fn runs_the_pin(releases: &Releases) -> bool {
        releases.of(1).binary.pin().is_some()
    }

    #[test]
    fn a_release_that_fails_gives_way_only_to_one_that_can_read_the_data() {
        for (level, was_proven) in
            [Level::NEWEST, NEXT].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let (_dir, folder) = site(level, [was_proven, true]);
            let mut releases = Releases::load(&folder).unwrap();
            assert!(runs_the_pin(&releases));
            let failed = releases.newest();
            releases.note_false_start(&failed, "it crashed");
            releases.reject(&failed, "it crashed");
            assert_eq!(runs_the_pin(&releases), level == NEXT, "{level}, {was_proven}");
        }
    }

    #[test]
    fn a_pin_that_is_removed_or_lost_does_not_bring_an_older_release_back() {
        let (dir, folder) = site(NEXT, [true, false]);
        let releases = Releases::load(&folder).unwrap();
        assert!(runs_the_pin(&releases) && releases.obstacle().unwrap().contains("knows no level"));
        fs::remove_file(dir.path().join("next")).unwrap();
        assert!(Releases::load(&folder).err().unwrap().to_string().contains("knows no level"));
    }
}
