//! Which names of an import are held, locked or reserved.

use crate::owners::Owners;
use anyhow::{Context, Result, anyhow, bail, ensure};
use domain::base::iana::Rtype;
use septet_zone::{
    Draft, Imported, Leaf, Name, Node, Note, Owner, Place, Record, loadable,
    marks::Marked,
    names, rules,
    undelegated::{Undelegated, hosts_by_name, own_leaves},
};
use std::collections::{BTreeMap, BTreeSet, HashSet};

/// The names whose marks do not fit the zone file, each with its line. `sync` passes over them.
#[derive(Default)]
pub(crate) struct Misfits(pub BTreeMap<Name, u32>);

impl Misfits {
    /// Fails with `why`, unless the files are only compared. In an export it shows that they are of two.
    fn add(&mut self, owners: &Owners, name: &Name, why: anyhow::Error) -> Result<()> {
        ensure!(
            owners.is_to_compare && !owners.is_as_exported(),
            why.context(owners.line_of(name))
        );
        self.0.insert(name.clone(), owners.line_number_of(name).try_into()?);
        Ok(())
    }
}

/// Fails if the import would not take a held name's records in the zone file.
///
/// Rule: every backup can be restored. A cluster may have such records from a lower level. For `sync`,
/// the sites judge each name that is to change.
pub(crate) fn check_records(owners: &Owners) -> Result<()> {
    let is_excused = owners.is_as_exported() || owners.is_to_compare;
    for Marked { name, records, .. } in owners.marked().filter(|_| !is_excused) {
        rules::check_size(true, rules::parts(records)).with_context(|| owners.line_of(name))?;
        loadable::check_counts(records).with_context(|| owners.line_of(name))?;
    }
    Ok(())
}

/// Fails if one of the zone's own name servers lies in a held name, unless a backup has it so.
pub(crate) fn check_servers(
    origin: &Name,
    zone: &Imported,
    owners: &Owners,
    marked: &[Marked],
) -> Result<()> {
    let draft = Draft::new(origin.clone(), zone.trie.clone());
    for Marked { name, marks, .. } in marked.iter().filter(|_| !owners.is_as_exported()) {
        ensure!(
            !(marks.holds.any() && rules::covers_name_server(&draft, name.as_slice())),
            "{}: the name cannot be held, since one of the zone's own name servers lies in it",
            owners.line_of(name)
        );
    }
    Ok(())
}

/// Takes the held names out of `zone`, but for the glue that others use. Gives all marked names, each
/// held one with its records.
pub(crate) fn apply_holds(
    origin: &Name,
    zone: &mut Imported,
    owners: &Owners,
    misfits: &mut Misfits,
) -> Result<Vec<Marked>> {
    let mut all = Vec::from_iter(owners.marked().cloned());
    let mut draft = Draft::new(origin.clone(), zone.trie.clone());
    let is_backup = owners.is_as_exported() && zone.is_as_exported;
    if is_backup {
        drop_overlooked(&mut draft, &mut all, &mut zone.notes);
    }
    let mut held = Vec::from_iter(all.iter_mut().filter(|it| it.marks.holds.any()));
    if held.is_empty() {
        return Ok(all);
    }
    let is_bare = |it: &Marked| {
        it.records.is_empty()
            && !draft.leaf(it.name.as_slice()).is_some_and(|it| it.is_delegation())
    };
    held.retain(|it| !(owners.is_to_compare && is_bare(it)));
    let hosts = hosts_by_name(own_leaves(&draft).iter().map(|it| Leaf::new(it)));
    let as_read = draft.clone();
    for it in &mut held {
        let notes = owners.is_as_exported().then_some(&mut zone.notes);
        match withdraw(&mut draft, it, &hosts, notes.filter(|_| zone.was_sealed)) {
            Ok(was_delegated) => zone.delegations -= u64::from(was_delegated),
            Err(why) => misfits.add(owners, &it.name, why)?,
        }
        owners.ask_again(&it.name);
    }

    let is_glue = |record: &&Record| matches!(record.rtype, Rtype::A | Rtype::AAAA);
    let mut glue: BTreeMap<&[u8], Vec<Record>> = BTreeMap::new();
    for record in held.iter().flat_map(|it| &it.records).filter(is_glue) {
        glue.entry(record.name.as_slice()).or_default().push(record.clone());
    }
    let of_apex = draft.apex().rrset(Rtype::NS).into_iter().flat_map(|it| it.rdatas());
    let used = draft.used_servers(&glue.keys().copied().collect()).into_iter().chain(of_apex);
    for records in Vec::from_iter(used.filter_map(|server| glue.remove(server))) {
        let host = records[0].name.clone();
        draft.set_records(&host, records);
        // Exports of release 0.1.0 name no version, but both files have these addresses. Level 7 can fail
        // to serve them at all.
        let found = as_read.find(&host);
        let differ = matches!(found, Place::Registry(_)) && found != draft.find(&host);
        ensure!(
            !(differ && is_backup && zone.frame.version().is_none()),
            "the owners file and the zone file are of different exports: they differ in the \
             addresses of {host}. Use both files of one export"
        );
    }
    zone.trie = zone.trie.apply(&draft.into_unsigned_changes());
    Ok(all)
}

/// Removes what level 7 has let stay inside a registered name: marked names, and below a held one also
/// delegations and names with other records than addresses.
fn drop_overlooked(zone: &mut Draft, marked: &mut Vec<Marked>, notes: &mut Vec<Note>) {
    let held = marked.iter().filter(|it| it.marks.holds.any());
    let held: HashSet<Box<[u8]>> = held.map(|it| it.name.as_slice().into()).collect();
    let is_registered =
        |name: &[u8]| held.contains(name) || zone.leaf(name).is_some_and(|it| it.is_delegation());
    let is_inside =
        |it: &mut Marked| names::suffixes(it.name.as_slice()).skip(1).any(is_registered);
    notes.extend(marked.extract_if(.., is_inside).map(|it| Note::InsideAnother(it.name)));
    if held.is_empty() {
        return;
    }
    let is_below = |it: &Leaf| names::suffixes(it.name()).skip(1).any(|it| held.contains(it));
    let is_no_host = |it: &Leaf| it.rrsets().any(|it| !matches!(it.rtype, Rtype::A | Rtype::AAAA));
    for leaf in zone.leaves_where(|it| is_below(it) && is_no_host(it)) {
        let name = Node::decode(&leaf).name;
        match zone.find(&name) {
            Place::Delegation { .. } => zone.set_delegation(&name, None),
            _ => zone.set_records(&name, Vec::new()),
        }
        notes.push(Note::InsideAnother(name));
    }
}

/// Removes all that `zone` has at and below a held name. True if that was a delegation.
/// A backup, which has `notes` of its repairs, may have an address there that level 7 overlooked.
fn withdraw(
    zone: &mut Draft,
    held: &mut Marked,
    hosts: &BTreeMap<Name, BTreeSet<Name>>,
    mut notes: Option<&mut Vec<Note>>,
) -> Result<bool> {
    let Marked { name, records, .. } = held;
    match (zone.find(name), hosts.get(name)) {
        (Place::Delegation { cut, delegation }, _) if cut == *name => {
            ensure!(records.is_empty(), "the held name has records both here and in the zone file");
            *records = delegation.records;
            zone.set_delegation(name, None);
            return Ok(true);
        }
        _ if records.is_empty() => {
            bail!("the held name has NS records neither here nor in the zone file")
        }
        (Place::Absent, _) => {}
        (_, Some(hosts)) => {
            for host in hosts {
                let is_known = |it: &Record| {
                    records.iter().any(|known| (&known.name, &known.rdata) == (host, &it.rdata))
                };
                if matches!(zone.find(host), Place::Registry(found) if !found.iter().all(is_known))
                {
                    let Some(notes) = &mut notes else {
                        bail!(
                            "the zone file has an address of {host} that the held name's records lack"
                        )
                    };
                    notes.push(Note::AddressInHeldName(format!("{host}.")));
                }
                zone.set_records(host, Vec::new());
            }
        }
        _ => bail!(
            "the held name lies in a delegation, or the zone file has other data at or below it"
        ),
    }
    Ok(false)
}

/// Checks `marked` against the names that have an owner. Drops each lock of a name without one, whose
/// line may only be left over.
pub(crate) fn settle(
    origin: &Name,
    zone: &Imported,
    owners: &Owners,
    undelegated: &[Undelegated],
    marked: &mut Vec<Marked>,
    misfits: &mut Misfits,
) -> Result<()> {
    let draft = Draft::new(origin.clone(), zone.trie.clone());
    let owned: HashSet<&Name> = undelegated.iter().map(|it| &it.name).collect();
    let of_registrars =
        undelegated.iter().filter(|it| it.owner != Owner::REGISTRY).map(|it| &it.name);
    let held = marked.iter().filter(|it| it.marks.holds.any()).map(|it| &it.name);
    let registered: HashSet<Name> = of_registrars.chain(held).cloned().collect();
    for Marked { name, marks, .. } in &mut *marked {
        let cut = match draft.find(name) {
            Place::Delegation { cut, .. } => Some(cut),
            _ => name.iter_suffixes().filter(|it| registered.contains(it)).last(),
        };
        let is_owned = owned.contains(name);
        if let Some(above) = cut.as_ref().filter(|cut| *cut != name) {
            misfits.add(owners, name, anyhow!("the name lies inside {above}"))?;
        } else if marks.holds.any() && !is_owned {
            misfits.add(owners, name, anyhow!("this name cannot be delegated"))?;
        }
        marks.is_locked &= is_owned || cut.is_some();
    }
    marked.retain(|it| it.marks.any() && !misfits.0.contains_key(&it.name));
    Ok(())
}

#[cfg(test)]
mod tests {
    use crate::{
        import::{self, Flaws},
        owners::{Owners, Strangers},
    };
    use septet_ledger::{
        testing::{Keys, Log},
        undelegated,
    };
    use septet_zone::{Owner, Snapshot, Trie};

    const ZONE: &str = "$TTL 60\n@ SOA a. b. 1 1 1 1 1\n@ NS a.\nuser NS ns1.host\nx.co NS a.\nwww TXT t\n\
        host NS ns2.host\nns1.host A 192.0.2.1\nns2.host AAAA ::2\n\
        host 70 DS 1 15 1 AB01010101010101010101010101010101010101\n";

    fn import(zone: &str, owners: &str) -> Result<Trie, String> {
        let (origin, dir) = ("quill.".parse().unwrap(), tempfile::tempdir().unwrap());
        std::fs::write(dir.path().join("owners"), owners).unwrap();
        let owners = Owners::load(
            Some(&dir.path().join("owners")),
            &origin,
            vec!["r1".into(), "r2".into()],
            Strangers::Refuse,
        );
        let zone = owners
            .and_then(|it| import::from_text(zone.as_bytes(), "zone", &origin, &it, Flaws::Refuse));
        zone.map(|it| it.trie).map_err(|error| format!("{error:#}"))
    }

    /// The export of a cluster that is founded on these files.
    fn backup(zone: &str, owners: &str) -> [String; 2] {
        let mut keys = Keys::new(1);
        let mut log = Log::of_zone(
            [(); 7].map(|()| keys.member(1)),
            keys,
            import(zone, owners).unwrap(),
            |_| {},
        );
        log.make_key();
        log.sign_zone();
        let (version, state) = (&log.versions.last().unwrap().0, log.state());
        let snapshot = Snapshot::new(
            log.cluster.origin.clone(),
            version.key(),
            state.zone.clone(),
            version.seal().clone(),
        );
        let (others, marked) =
            (undelegated::owned_in(&state.books), undelegated::marked_in(&state.books));
        let (mut zone, mut owners, name_of) =
            (Vec::new(), Vec::new(), |it: Owner| ["@", "r1", "r2"][it.0 as usize]);
        septet_zone::export(&snapshot, &mut zone).unwrap();
        septet_zone::export_owners(&snapshot, &others, &marked, name_of, &mut owners).unwrap();
        // The books of a restored cluster note that it is one, so its root differs.
        let root = hex::encode(version.seal().claim.root) + "\n";
        [zone, owners]
            .map(|it| String::from_utf8(it).unwrap().replace(&root, &format!("{:064}\n", 0)))
    }

    #[test]
    fn a_backup_loses_no_hold_lock_or_reservation() {
        let [zone, owners] = backup(
            ZONE,
            "host r2 held=operators,registrar locked\nuser r2 locked reserved\nx.co @ held\n\
            gov - reserved\nwww - reserved\nvip r2 undelegated reserved\ngone r1 locked\n",
        );
        let mut lines = Vec::from_iter(owners.lines().filter(|line| !line.starts_with(';')));
        lines.sort_unstable();
        assert_eq!(
            lines,
            [
                "gov.quill. - reserved",
                "host.quill. r2 locked held=registrar,operators | host.quill. 60 NS ns2.host.quill. \
             | host.quill. 70 DS 1 15 1 AB01010101010101010101010101010101010101 \
             | ns1.host.quill. 60 A 192.0.2.1 | ns2.host.quill. 60 AAAA ::2",
                "user.quill. r2 locked reserved",
                "vip.quill. r2 undelegated reserved",
                "www.quill. - reserved",
                "x.co.quill. @ held=registrar | x.co.quill. 60 NS a.",
            ]
        );
        assert!(
            zone.contains("\nns1.host.")
                && !["\nhost.", "ns2.", "co.quill"].iter().any(|it| zone.contains(it))
        );
        let [zone_again, owners_again] = backup(&zone, &owners.replace('\n', "\r\n"));
        assert_eq!((zone_again.lines().count(), owners_again), (zone.lines().count(), owners));
    }

    #[test]
    fn every_combination_of_owner_marks_glue_and_parent_survives_a_backup() {
        let mut zone = format!("{ZONE}own TXT t\n");
        let (mut owners, mut count) = ("kept @\nblocked - reserved\n".to_owned(), 0);
        for parent in ["", ".co", ".alone", ".own", ".kept", ".blocked"] {
            for (owner, set) in
                ["r2", "@"].into_iter().flat_map(|it| (1..32).map(move |set| (it, set)))
            {
                let name = format!("n{count}{parent}");
                let parts = [
                    " held=backend".into(),
                    " locked".into(),
                    " reserved".into(),
                    format!("ns.{name} A 192.0.2.1\n{name} A 192.0.2.2\n"),
                    format!("user{count} NS ns.{name}\nuser{count} NS {name}\n"),
                ];
                let chosen = |bits: std::ops::Range<usize>| {
                    String::from_iter(bits.filter(|k| set >> k & 1 == 1).map(|k| &parts[k][..]))
                };
                zone += &format!("{name} NS ns.{name}\n{}", chosen(3..5));
                owners += &format!("{name} {owner}{}\n", chosen(0..3));
                count += 1;
            }
        }
        let [zone, exported] = backup(&zone, &owners);
        let counts =
            |text: &str| [" held", " locked", " reserved"].map(|word| text.matches(word).count());
        assert_eq!(counts(&exported), counts(&owners));
        let [zone_again, again] = backup(&zone, &exported);
        assert_eq!((zone_again.lines().count(), again), (zone.lines().count(), exported));
    }

    /// Bug 629.
    #[test]
    fn a_held_name_with_any_byte_survives_a_backup() {
        let (mut zone, mut owners) = (ZONE.to_owned(), String::new());
        let bytes = (0..=255u8).filter(|it| !it.is_ascii_uppercase());
        for name in bytes.clone().map(|it| format!("\\{it:03}x\\{it:03}")) {
            zone += &format!("{name} NS {name}.{name}\n{name}.{name} A 192.0.2.1\n");
            owners += &format!("{name} r2 held locked\nr{name} - reserved\n");
        }
        let [zone, exported] = backup(&zone, &owners);
        assert_eq!(exported.matches(" held=").count(), bytes.count());
        assert_eq!(backup(&zone, &exported)[1], exported);
    }

    #[test]
    fn the_name_of_the_zones_own_server_cannot_be_held() {
        let error = import(&format!("{ZONE}@ NS ns1.host\n"), "host r1 held\n").unwrap_err();
        assert!(error.contains("owners:1: the name cannot be held"), "{error}");
    }

    /// Bug H44.
    #[test]
    fn the_records_of_a_held_name_may_have_a_class() {
        for ttl_and_class in ["1", "1 IN", "in 1"] {
            import(ZONE, &format!("new r1 held | new.quill. {ttl_and_class} NS a.\n")).unwrap();
        }
    }

    #[test]
    fn marks_that_cannot_hold_are_refused_with_their_line() {
        for (line, expected) in [
            ("user r1 frozen", "but not `frozen`"),
            ("user r1 held=court", "a hold is by"),
            ("gov - locked", "needs a registrar"),
            ("new r1 held", "NS records neither here nor"),
            ("user r1 held | user.quill. 1 NS a.", "both here and in the zone file"),
            ("new r1 | new.quill. 1 NS a.", "only a held name"),
            ("new r1 held | other.quill. 1 NS a.", "only its own NS"),
            ("new r1 held | new.quill. 1 A 192.0.2.1", "must include its NS"),
            ("www r1 held | www.quill. 1 NS a.", "other data at or below it"),
            ("a.user - reserved", "lies inside user.quill"),
            ("quill. - reserved", "the apex"),
        ] {
            let error = import(ZONE, &format!("host r1\n{line}\n")).unwrap_err();
            assert!(error.contains("owners:2: ") && error.contains(expected), "{error}");
        }
    }
}
