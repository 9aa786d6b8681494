//! Cluster files, and scripts that are wrong.

use super::*;
use septet_client::script;
use serde_json::json;

#[test]
fn a_cluster_file_lists_every_site_once() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let load = |ids: &[u8]| {
        let replica = |id| json!({"id": id, "host": "127.0.0.1", "dns_port": 53, "http_port": 53});
        let replicas: Vec<_> = ids.iter().map(replica).collect();
        let text = json!({"origin": "Quill.", "dnskey": "", "replicas": replicas, "later": 1});
        std::fs::write(&file, text.to_string()).unwrap();
        Cluster::load(&file)
    };
    let loaded = load(&[2, 1, 3, 4, 5, 6, 7]).unwrap();
    assert_eq!(
        (&loaded, loaded.threshold()),
        (&Cluster { dnskey: String::new(), ..cluster([53; 7]) }, 3)
    );
    assert_eq!(serde_json::to_value(&loaded).unwrap()["origin"], "quill.");
    assert!(load(&[1, 2, 3, 4, 5, 6]).is_err());
    assert!(load(&[1, 1, 2, 3]).is_err());
}

#[test]
fn a_script_is_refused_rather_than_taken_for_something_else() {
    for (lines, problem) in [
        ("add a.quill 1 NS x.net\nquit", "line 1: the update that starts here is never sent"),
        ("nxdomain a.quill\n\u{a0}\nadd a.quill 1 NS x.net", "line 2: unknown command `\\u{a0}`"),
        ("nxdomain a.quill\n\x0c\nadd a.quill 1 NS x.net", "line 2: unknown command"),
        ("del a.quill ;NS x.net", "line 1: `;NS` is not a record type"),
        ("del a.quill DS ;1 13 2 00", "line 1: expected the data"),
        ("yxrrset a.quill NS ;x.net", "line 1: expected the data"),
        ("yxdomain a.quill DS", "line 1: yxdomain takes only a name"),
        ("nxrrset a.quill NS x.net", "line 1: nxrrset takes no data"),
        ("send del a.quill", "line 1: `del` is one word too many"),
        ("ttl 1 0", "line 1: `0` is one word too many"),
        ("show\rdel a.quill", "line 1: a carriage return"),
        ("add a.quill 1 NS x..net", "line 1: `x..net` is not NS data"),
    ] {
        let error = script::parse(&format!("{lines}\nsend\n"), &origin()).err();
        assert!(error.as_ref().is_some_and(|it| it.to_string().starts_with(problem)), "{lines}");
    }
    let commented = "add a.quill 1 NS x.net ; why\r\n \t\r\ndel b.quill\r\nsend ; now\r\n";
    assert_eq!(script::parse(commented, &origin()).unwrap().len(), 2);
}

#[test]
fn script_errors_name_their_line() {
    for (line, problem) in [
        ("frobnicate", "unknown command `frobnicate`"),
        ("update", "expected add or delete"),
        ("update replace a.quill", "not `replace`"),
        ("add a.quill NS x.net", "expected a TTL"),
        ("add a.quill 1h NS x.net", "`1h` is not a TTL"),
        ("add a.quill 1 CH NS x.net", "must be IN"),
        ("add a.quill 1 NSS x.net", "`NSS` is not a record type"),
        ("add a.quill 1 NS ; none", "expected the data"),
        ("add a.quill 1 NS x.net y.net", "is not NS data"),
        ("add a.quill 1 A 192.0.2", "`192.0.2` is not A data"),
        ("add a.quill 1 DS 1 15 2 abc", "is not DS data"),
        ("del a..quill", "is not a domain name"),
        ("prereq nxrrset a.quill", "expected a record type"),
        ("key hmac-sha256:k c2VjcmV0", "TSIG is not accepted"),
        ("del a.quill\ndel b.quill", "never sent"),
    ] {
        let error = script::parse(&format!("; comment\ndel x.quill\n\n{line}"), &origin());
        let error = error.unwrap_err().to_string();
        assert!(error.starts_with("line 4: ") && error.contains(problem), "{line}: {error}");
    }
}
