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
