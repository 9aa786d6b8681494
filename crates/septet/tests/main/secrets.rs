//! Bug 671: no error repeats a secret that was typed, or whose file was named, in the wrong place.

use crate::harness::{Machine, Ports};

const BASE64: &str = "c2VjcmV0IHNlY3JldCBzZWNyZXQhISEhISEhISEhISE=";
const HEX: &str = "5ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2";
/// Nothing in its looks tells it from a name.
const PLAIN: &str = "k3j9x0q2m8v7c1z5w4r6t8y0u2i4ab7d";
const PIN: &str = "73914620";

#[test]
fn no_command_repeats_a_secret_that_is_in_the_wrong_place() {
    let (machine, ports) = (Machine::new(), Ports::claim());
    let _up = machine.up(&format!("--dir c --sites 4 --refresh off --port {}", ports.base));
    let cluster = "--cluster c/cluster.json";
    let key = format!("{cluster} --key {}", machine.shell("ls c/registrars/Kr1.*.private").trim());
    machine.succeed(&format!("export {cluster} --backup b"));
    machine.succeed("operator keygen dee --administrator");
    let check = |line: &str, input: &str| {
        let output = machine.run(line, input);
        let text = (output.stdout + &output.stderr).to_lowercase();
        let shows = |it: &&str| text.contains(&it[..8].to_lowercase());
        assert!(
            output.code != Some(0) && ![BASE64, HEX, PLAIN, PIN].iter().any(shows),
            "{line}: {text}"
        );
        text
    };

    let guard = format!("guard {key} --listen 127.0.0.1:{} --tsig-key", ports.base + 99);
    for content in [
        format!("key \"{BASE64}\" {{ algorithm hmac-sha256; secret \"k\"; }};\n"),
        format!("hmac-sha256:k:{BASE64}\n"),
        format!("hmac-sha256:k:{HEX}\n"),
        format!("# hmac-sha256:k:{PLAIN}\nkey:\n  - id: k\n    secret: {PLAIN}\n"),
        format!("Private-key-format: v1.3\nAlgorithm: 15 (ED25519)\nPrivateKey: {BASE64}\n"),
        format!("septet operator key 1: {HEX}\n"),
        BASE64.into(),
        HEX.into(),
    ] {
        machine.write("file", &content);
        for line in [
            &guard,
            &format!("sync {key} --zone"),
            &format!("sync {key} --zone b/zone --owners"),
            &format!("operator propose {cluster} reserve --from"),
            &format!("operator submit {cluster}"),
            "status --cluster",
        ] {
            check(&format!("{line} file"), "");
        }
        check(&format!("update {key}"), &content);
    }
    for value in [BASE64, HEX, &format!("hmac-sha256:k:{BASE64}")] {
        for line in [&guard, &format!("{guard} k"), "operator endorse c/genesis.json --key"] {
            check(&format!("{line} {value}"), "");
        }
    }

    for line in
        [&guard, &format!("update {cluster} --key"), "operator endorse c/genesis.json --key"]
    {
        check(&format!("{line} {PLAIN}"), "");
        check(&format!("{line}=k:{PLAIN}"), "");
        assert!(check(&format!("{line} c/registrars/a-mistyped-name"), "").contains("mistyped"));
    }
    for secret in [PLAIN, PIN] {
        check(&format!("update {key}"), secret);
    }

    machine.write("pin", PIN);
    check("status --cluster pin", "");
    let init = "site init 1 --dir new --host 127.0.0.1 --no-witness";
    check(&format!("{init} --administrator pin"), "");
    for (options, cause) in [
        ("~ --token-module /dev/null --token-pin-file pin", "cannot load"),
        ("a --token-module /dev/null --token-pin-file ~", "cannot read its pin file"),
        ("a --token-module ~ --token-pin-file pin", "cannot read its library"),
        ("a ~", "unexpected argument"),
        ("a --token-env ~", "name=value"),
    ] {
        let line = format!("{init} --administrator dee.administrator --token {options}");
        assert!(check(&line.replace('~', PIN), "").contains(cause), "{options}");
    }
}
