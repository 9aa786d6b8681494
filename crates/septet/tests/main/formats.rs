//! A file from a later release, or a mistake in site.toml, is named for what it is.

use crate::{
    deploy::{JOIN, found, init},
    harness::Machine,
};

#[test]
fn an_unknown_format_or_a_bad_setting_is_a_clear_error() {
    let sites: Vec<_> = (1..=4).map(|id| init(id, 5300)).collect();
    found(&sites, &Machine::new());
    let (site, join) = (&sites[0], format!("{JOIN} --owners owners.txt"));
    let check = "site check --dir site";
    let spoil = |file: &str, from: &str, to: &str, command: &str, complaint: &str| {
        let sound = site.read(file);
        assert!(sound.contains(from), "{sound}");
        site.write(file, &sound.replacen(from, to, 1));
        site.fail(command, complaint);
        site.write(file, &sound);
    };
    let (first, later) = (r#""format": 1"#, r#""format": 2, "novelty": true"#);
    spoil("site/card.json", first, later, &join, "card.json is in format 2");
    let (current, next) = (r#""format": 10"#, r#""format": 11, "novelty": true"#);
    spoil("genesis.json", current, next, &join, "genesis.json is in format 11");
    site.fail(check, "has not joined");
    site.succeed(&join);
    site.succeed(check);
    let unwritten = format!("{} {check} >/dev/full || echo $?", env!("CARGO_BIN_EXE_septet"));
    assert_eq!(site.shell(&unwritten), "74\n");
    spoil("site/genesis.json", current, next, "site run --dir site", "is in format 11");
    spoil("site/genesis.json", current, first, "site run --dir site", "is in format 1");
    site.write("cluster.json", &format!("{{{later}}}"));
    site.fail("export --cluster cluster.json", "is in format 2");

    for (from, to, complaint) in [
        ("format = 1", "format = 2\nnovelty = true", "site.toml is in format 2"),
        ("#workers", "wrokers", "unknown field `wrokers`"),
        ("\nid = 1", "\nid = 2", "does not name this site's key"),
        ("peer_listen = \"127.0.7.1", "peer_listen = \"192.0.2.77", "an address of this machine"),
        ("#binary", "binary", "cannot read /usr/local/lib/septet"),
    ] {
        spoil("site/site.toml", from, to, check, complaint);
    }
}

#[test]
fn bash_completes_a_subcommand() {
    let machine = Machine::new();
    machine.write("script", &machine.succeed("completions bash"));
    let completed = machine.shell(
        ". ./script; COMP_WORDS=(septet site rec); COMP_CWORD=2
         _septet septet rec site || true; echo $COMPREPLY",
    );
    assert_eq!(completed, "recover\n");
}
