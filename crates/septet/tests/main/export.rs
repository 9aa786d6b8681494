//! What `septet export` leaves on disk, and says with its exit status.

use crate::harness::{Machine, Ports};
use std::fs;

const EXPORT: &str = "export --cluster c/cluster.json";

fn files(machine: &Machine) -> [String; 3] {
    ["out/last/zone", "out/last/owners", "out/owners"].map(|it| machine.read(it))
}

/// Bugs 631 and 633.
#[test]
fn only_a_whole_and_current_export_replaces_the_last_backup() {
    let (machine, ports) = (Machine::new(), Ports::claim());
    let names = String::from_iter((0..200).map(|n| format!("d{n} NS a.\n")));
    machine.write("zone", &format!("@ 60 SOA a. b. 1 1 1 1 1\n@ NS a.\n{names}"));
    let options = "--dir c --zone zone --origin quill. --sites 4 --refresh off --no-restart";
    let _up = machine.up(&format!("{options} --port {}", ports.base));
    machine.shell("mkdir out; touch out/real; chmod 600 out/real; ln -s real out/owners");
    let forms = ["--backup out/last/", "--owners out/owners"].map(|it| format!("{EXPORT} {it}"));
    forms.iter().for_each(|it| drop(machine.succeed(it)));
    let last = files(&machine);
    assert!(last.iter().all(|it| it.contains("\nd7.quill.") && it.contains("export ends")));
    assert!(last.iter().all(|it| it.contains("\n; septet stamp: ")));
    let saved = machine.update("c", "r1", "", "update add ink.quill. 60 NS a.\nsend\n");
    assert_eq!(saved.code, Some(0));

    machine.write("full", "ulimit -f 1; exec \"$@\" >/dev/null");
    for form in &forms {
        assert_eq!(machine.spawn_under("/bin/sh full", form).wait().code(), Some(1), "{form}");
        assert_eq!(files(&machine), last, "{form}");
    }
    // As an export that was killed leaves it.
    machine.write("out/.last.septet-partial-abcdef/new/zone", "quill.");
    machine.fail(&format!("{EXPORT} --backup out"), "a folder of its own");

    forms.iter().for_each(|it| drop(machine.succeed(it)));
    let last = files(&machine);
    assert!(last.iter().all(|it| it.contains("\nink.quill.")));
    assert_eq!(fs::read_dir(machine.path("out")).unwrap().count(), 3, "drafts are left");
    assert_eq!(machine.shell("stat -c %a out/real; readlink out/owners").trim(), "600\nreal");

    (1..=3).for_each(|site| drop(machine.succeed(&format!("site stop {site} --dir c"))));
    for form in &forms {
        assert_eq!(machine.run(form, "").code, Some(2), "{form}");
    }
    assert_eq!(files(&machine), last);
    assert_eq!(machine.shell("stat -c %a out/owners.unproven").trim(), "600");
    for name in ["last.unproven/zone", "last.unproven/owners", "owners.unproven"] {
        let text = machine.read(&format!("out/{name}"));
        assert!(text.contains("export ends") && !text.contains("stamp"));
    }
}
