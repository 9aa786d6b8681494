//! Metrics, alert rules, logs and the status page, of a real cluster.

use crate::harness::{Machine, Ports, dig, repository, shell, wait_for};
use serde_json::{Value, json};
use std::{
    fs,
    io::{Read, Write},
    net::TcpListener,
    thread,
};

#[test]
fn promtool_accepts_the_alert_rules_and_they_fire_when_they_should() {
    let deploy = repository().join("deploy").display().to_string();
    shell(&format!(
        "cd {deploy}; promtool check rules alerts.yml; promtool test rules alerts.test.yml"
    ));
}

fn get(port: u16, path: &str) -> String {
    shell(&format!("curl -sf --noproxy '*' http://127.0.0.1:{port}{path}"))
}

/// The sum of all series that begin with `name`.
fn total(metrics: &str, name: &str) -> f64 {
    let series = metrics.lines().filter(|line| line.starts_with(name));
    series.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

#[test]
fn metrics_status_and_logs_follow_an_update_and_a_recovery() {
    let (machine, ports) = (Machine::with_env("SEPTET_LOG_FORMAT", "json"), Ports::claim());
    let line = format!("--dir c --sites 4 --refresh off --port {}", ports.base);
    let _up = machine.up(&line);
    let http = ports.base + 81;
    assert_eq!(get(http, "/healthz"), "serving\n");

    dig("127.0.0.1", ports.base + 1, "+tcp absent.quill. MX");
    let key = machine.json("c/cluster.json")["registrars"][0]["sig0_private_key_file"].take();
    machine.shell(&format!(
        "printf 'server 127.0.0.1 {}\nzone quill.\nupdate add ink.quill. 60 NS ns.example.\nsend\n' |
         nsupdate -v -k c/{key}",
        ports.base + 1
    ));
    let metrics = wait_for("the update to be timed", || {
        Some(get(http, "/metrics")).filter(|m| total(m, "septet_update_seconds_count") == 1.0)
    });
    let total = |name| total(&metrics, name);
    assert_eq!(total(r#"septet_queries_total{transport="tcp",type="MX"}"#), 1.0);
    assert_eq!(total(r#"septet_replies_total{transport="tcp",code="NXDOMAIN"}"#), 1.0);
    assert_eq!(total("septet_update_stage_seconds_count"), 9.0);
    assert!(total("septet_delegations ") > 0.0);
    assert_eq!([total("septet_site_chair{"), total("septet_site_deputy{")], [1.0, 1.0]);
    let (stages, whole) =
        (total("septet_update_stage_seconds_sum"), total("septet_update_seconds_sum"));
    assert!(whole > 0.0 && (stages - whole).abs() < 1e-6, "{metrics}");

    // A rule about a metric that does not exist would never fire.
    let rules = fs::read_to_string(repository().join("deploy/alerts.yml")).unwrap();
    let words = rules.split(|c: char| !c.is_ascii_lowercase() && c != '_');
    let is_a_replicas = |word: &&str| {
        word.starts_with("septet_")
            && !["septet_guard_", "septet_follow_"].iter().any(|it| word.starts_with(it))
    };
    for name in words.filter(is_a_replicas) {
        assert!(metrics.contains(&format!("\n{name}")), "{name}");
    }

    // With no quorum, the recovery lasts until it has been seen.
    let status = || machine.run("status --cluster c/cluster.json", "");
    wait_for("an OK", || (status().code == Some(0)).then_some(()));
    assert!(status().stdout.contains(" is the chair, and site "));
    machine.succeed("site stop 3 --dir c");
    machine.succeed("site stop 4 --dir c");
    let mut recovery = machine.spawn("site recover 1 --dir c");
    let seen =
        wait_for("the recovery", || Some(status()).filter(|s| s.stdout.contains("Site 1: inc")));
    assert!(seen.code == Some(2) && seen.stdout.starts_with("CRITICAL"), "{seen:?}");
    machine.succeed("site start 3 --dir c");
    machine.succeed("site start 4 --dir c");
    assert!(recovery.wait().success());
    wait_for("an OK", || (status().code == Some(0)).then_some(()));
    let after = get(http, "/metrics");
    for series in metrics.lines().filter(|line| line.starts_with("septet_")) {
        let (name, count) = series.split_at(series.rfind(' ').unwrap() + 1);
        let may_fall = name.contains("site=")
            || !["_total", "_count", "_bucket"].iter().any(|it| name.contains(it));
        assert!(may_fall || self::total(&after, name) >= count.parse().unwrap(), "{series}");
    }
    for name in [
        r#"septet_queries_total{transport="tcp",type="MX"}"#,
        r#"septet_response_rcodes_total{rcode="NXDOMAIN"}"#,
        r#"septet_query_sizes_total{transport="tcp",family="ipv4",bytes="48-63"}"#,
        "septet_update_seconds_count",
    ] {
        assert_eq!(self::total(&after, name), 1.0, "{name} in {after}");
    }
    assert_eq!(machine.run("status --cluster absent.json", "").code, Some(3));

    let pid = machine.pid_in("c/site-1/replica.pid").unwrap();
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let mut threads = threads.filter_map(|t| fs::read_to_string(t.path().join("status")).ok());
    assert!(threads.all(|about| about.contains("Seccomp:\t2")), "a thread is not confined");
    let log = machine.read("c/site-1/site.log");
    let events: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(events.iter().any(|event| event["replica"] == 1 && event["level"] == "INFO"));
    assert!(events.iter().any(|event| event["fields"]["message"] == "recovery: handed over"));
}

/// The page as Chromium has drawn it after some seconds of its own clock.
fn render(machine: &Machine, port: u16) -> String {
    machine.shell(&format!(
        "timeout 120 chromium --headless --disable-gpu --disable-quic --no-first-run --disable-sync \
         --disable-background-networking --disable-component-update --no-proxy-server \
         $( ((EUID)) || echo --no-sandbox) --user-data-dir=$(mktemp -d -p .) \
         --virtual-time-budget=4500 --dump-dom http://127.0.0.1:{port}/"
    ))
}

fn serve_forever(listener: TcpListener, report: Value) {
    for mut stream in listener.incoming().flatten() {
        let _ = stream.read(&mut [0; 4096]);
        let head = "HTTP/1.0 200 OK\r\nAccess-Control-Allow-Origin: *\r\n\r\n";
        let _ = stream.write_all(format!("{head}{report}").as_bytes());
    }
}

#[test]
fn the_page_shows_the_sites_and_a_hostile_report_only_as_text() {
    let (machine, ports) = (Machine::new(), Ports::claim());
    let _up = machine.up(&format!("--dir c --refresh off --port {}", ports.base));
    machine.succeed("site stop 6 --dir c");
    machine.succeed("site stop 7 --dir c");
    let markup = "<img src=x onerror=document.body.remove()>";
    let lie = json!({
        "state": "serving", "serial": 666_666, "height": 1e15, "key_period": markup, "silent": 7,
        "incarnation": markup, "recovery": markup, "lies": { "1": 5, markup: 1 }, "frozen": true,
        "traffic": { "queries": 1e300, "stage_seconds": markup },
    });
    let listener = TcpListener::bind(("127.0.0.1", ports.base + 87)).unwrap();
    thread::spawn(move || serve_forever(listener, lie));
    for port in ports.base + 81..=ports.base + 85 {
        wait_for("the two to be missed", || get(port, "/status").contains("[6,7]").then_some(()));
    }

    let page = render(&machine, ports.base + 81);
    let shown = [
        "<h1 id=\"origin\">quill.</h1>",
        "5 of 7 sites sound · can take no more faults</p>",
        "<dd id=\"period\">1</dd>",
        "Site 1<span class=\"\">serving",
        "Caught lying by 7<",
        "Site 6<span class=\"\">down",
        "Site 7<span class=\"\">unheard",
        "Recovery: &lt;img",
        "– / 50</td>",
        " ms as configured",
    ];
    shown.iter().for_each(|text| assert!(page.contains(text), "{text} is not in {page}"));
    let absent = ["<img", "NaN", "id=\"serial\">666666", "id=\"serial\">–"];
    absent.iter().for_each(|text| assert!(!page.contains(text), "{text} is in {page}"));
    assert_eq!((page.matches("<article").count(), page.matches("<polyline").count()), (7, 7));
    let line = page.split("points=\"").nth(1).unwrap().split('"').next().unwrap();
    assert!(line.split(' ').count() > 1, "the plot has not moved: {line}");
}

#[test]
fn status_the_page_and_the_metrics_tell_of_an_outage() {
    let (machine, ports) = (Machine::new(), Ports::claim());
    let _up = machine.up(&format!("--dir c --sites 4 --refresh off --port {}", ports.base));
    machine.succeed("site stop 3 --dir c");
    machine.succeed("site stop 4 --dir c");
    let verdict = "has 2 of 4 sites serving, 2 with marked answers; too many faults; updates wait";
    let status = || Some(machine.run("status --cluster c/cluster.json", ""));
    let seen = wait_for("the outage", || status().filter(|it| it.stdout.contains(verdict)));
    assert_eq!(seen.code, Some(2));
    let http = ports.base + 81;
    assert_eq!(get(http, "/healthz"), "serving in an outage\n");
    assert_eq!(total(&get(http, "/metrics"), "septet_outage "), 1.0);
    let page = render(&machine, http);
    assert!(page.contains("2 serving marked answers · updates wait"), "{page}");
}
