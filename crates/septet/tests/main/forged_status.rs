//! `septet status` behind someone who rewrites the sites' reports.

use crate::harness::{Machine, Ports, wait_for};
use serde_json::Value;
use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    thread,
};

/// Passes one request on to `port`, and its reply back with all its headers.
fn relay(mut client: &TcpStream, port: u16, forge: fn(&mut Value)) -> anyhow::Result<()> {
    let lines = BufReader::new(client).lines().map_while(Result::ok);
    let request = Vec::from_iter(lines.take_while(|it| !it.is_empty())).join("\r\n");
    let (mut site, mut reply) = (TcpStream::connect(("127.0.0.1", port))?, String::new());
    write!(site, "{request}\r\nconnection: close\r\n\r\n")?;
    site.read_to_string(&mut reply)?;
    if let Some((head, body)) = reply.split_once("\r\n\r\n")
        && request.starts_with("GET /status")
    {
        let genuine: Value = serde_json::from_str(body)?;
        let mut report = genuine.clone();
        forge(&mut report);
        if report != genuine {
            let length = |body: &str| format!("content-length: {}", body.len());
            let head = head.replace(&length(body), &length(&report.to_string()));
            reply = format!("{head}\r\n\r\n{report}");
        }
    }
    Ok(client.write_all(reply.as_bytes())?)
}

/// Bug 778.
#[test]
fn a_forged_report_shows_only_as_a_fault_of_its_site() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let _up = machine.up(&format!("--dir c --sites 4 --port {} --refresh off", ports.base));
    let intercept = |sites: usize, forge: fn(&mut Value)| {
        let mut cluster = machine.json("c/cluster.json");
        for replica in &mut cluster["replicas"].as_array_mut().unwrap()[..sites] {
            let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
            let port = replica["http_port"].as_u64().unwrap() as u16;
            replica["http_port"] = proxy.local_addr().unwrap().port().into();
            thread::spawn(move || {
                for client in proxy.incoming().flatten() {
                    thread::spawn(move || relay(&client, port, forge));
                }
            });
        }
        machine.write("c/path.json", &cluster.to_string());
    };
    let status = || -> Value {
        serde_json::from_str(&machine.succeed("status --cluster c/path.json --json")).unwrap()
    };
    let sites = |status: &Value, field: &str| {
        status["replicas"].as_array().unwrap().iter().filter(|it| it[field] == true).count()
    };
    intercept(4, |_| {});
    wait_for("four sound sites", || (sites(&status(), "is_faulty") == 0).then_some(()));

    intercept(4, |report| report["frozen"] = true.into());
    let shown = status();
    assert_eq!((&shown["health"], sites(&shown, "is_faulty")), (&"critical".into(), 4), "{shown}");
    assert_eq!(shown["keys"], serde_json::json!([]));

    intercept(2, |report| report["frozen"] = true.into());
    let shown =
        wait_for("two sound sites", || Some(status()).filter(|it| sites(it, "is_faulty") <= 2));
    assert_eq!((&shown["frozen"], sites(&shown, "is_faulty")), (&false.into(), 2), "{shown}");
}
