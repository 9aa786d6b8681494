//! The runbooks of a rescue, on machines that are deployed as the manual says: with its firewall,
//! witnesses, a service user, a token, a hidden replica behind a mirror, and a zone in segments.

use crate::{
    deploy::ZONE,
    harness::{Machine, dig, repository, wait_for_answer},
    hosts::{Host, SERVICE_UID, boot_all, follow_guide, run_again_in_namespaces},
};
use std::{env, fs, thread};

const VARIABLES: &str = "DIR=/var/lib/septet NEW=/var/lib/septet LOST=3,4 HONEST=1,2 SIGNERS=1,2
    LABEL=septet MODULE=/usr/lib/softhsm/libsofthsm2.so PIN_FILE=/var/lib/hsm/pin";
/// The last bytes of the addresses of the new sites, and of the mirror.
const NEW_SITES: [u8; 4] = [21, 22, 23, 24];
const MIRROR: u8 = 30;

/// Runs the first command of the runbooks that starts with `start`, with `more` added.
fn step(host: &Host, variables: &str, start: &str, more: &str) -> String {
    let read = |name| fs::read_to_string(repository().join(format!("docs/runbooks/{name}.md")));
    let runbooks = ["renew-signatures", "refound", "token"].map(|it| read(it).unwrap()).concat();
    let command = runbooks.lines().find(|line| line.starts_with(&format!("    septet {start}")));
    host.run(&format!("{VARIABLES} {variables}\n{} {more}", command.unwrap()))
}

/// Sends files by post.
fn send(from: &Host, files: &str, to: &[&Host]) {
    let post = Machine::new();
    let post = post.path("").display().to_string();
    from.run(&format!("cp {files} {post}"));
    to.iter().for_each(|host| drop(host.home.shell(&format!("cp {post}* ."))));
}

/// The table of docs/deploy.md. The `sites` and the `visitors` reach the HTTP port.
fn raise_firewall(site: &Host, sites: &[Host], visitors: &[&Host]) {
    let visitors = Vec::from_iter(visitors.iter().map(|it| it.address())).join(", ");
    let sites = Vec::from_iter(sites.iter().map(Host::address)).join(", ");
    site.run(&format!(
        "nft 'add table inet wall; add chain inet wall in {{ type filter hook input priority 0; }}
         add rule inet wall in iif lo accept
         add rule inet wall in tcp dport 5320-5323 ip saddr != {{ {sites} }} drop
         add rule inet wall in tcp dport 5380 ip saddr != {{ {sites}, {visitors} }} drop'"
    ));
}

fn move_key_into_token(site: &Host) {
    site.run(
        "mkdir -p /var/lib/hsm/tokens; cd /var/lib/hsm; echo directories.tokendir = $PWD/tokens > conf
         SOFTHSM2_CONF=conf softhsm2-util --init-token --free --label septet --so-pin 87654321 --pin 4711
         (umask 077; echo 4711 > pin); chown -R septet .",
    );
    step(site, "", "site move-key", "--token-env SOFTHSM2_CONF=/var/lib/hsm/conf");
}

/// docs/mirrors.md, for the first site.
fn hide_behind(mirror: &Host, site: &Host, clients: [&Host; 3]) {
    send(site, "/var/lib/septet/genesis.json", &[mirror]);
    let printed = mirror.run(
        "apt install ./septet_*.deb
         septet mirror init one --dir /var/lib/septet-mirror --genesis genesis.json --site 1 \
             --host $HOST --replica 192.0.2.1:5330 --listen $HOST:53
         systemctl enable --now septet-mirror",
    );
    let admission = &printed[printed.find("[mirrors]").unwrap()..];
    let clients = clients.map(|client| client.address() + "/32");
    site.home.write(
        "more",
        &format!("[dns]\nhidden = true\npriority_clients = {clients:?}\n{admission}"),
    );
    site.run("cat more >> /var/lib/septet/site.toml; septet site recover 1");
}

fn start_service(site: &Host) {
    site.run("systemctl enable --now septet");
    site.wait_until_notified();
}

/// Segments need the unit's `LimitMEMLOCK`, which only a real systemd sets, or else root.
fn keep_zone_in_segments(site: &Host) {
    let is_root = env::var(SERVICE_UID).unwrap() != "0";
    if !septet_testing::needs("root, to lock segments in memory", is_root) {
        return;
    }
    site.run(
        "systemctl stop septet; chown -R root /var/lib/septet*
         sed -i s/^User=.*/User=root/ /usr/local/lib/systemd/system/septet.service",
    );
    start_service(site);
    site.run("septet site recover $N; until ls /var/lib/septet/data/segments/*; do sleep 1; done");
}

fn add(registrar: &Host, label: &str, cluster_file: &str) {
    registrar.run(&format!(
        "printf 'update add {label}.quill. 60 NS ns.{label}.example.\nsend\n' |
             septet update --cluster {cluster_file} --key Kacme.*.private"
    ));
}

fn wait_until_it_has(server: &Host, label: &str) {
    let (question, answer) = (format!("{label}.quill. NS"), format!("ns.{label}.example."));
    wait_for_answer(&server.address(), 53, &question, &answer);
}

/// Over 64 MiB that need few signatures.
fn large_zone() -> String {
    let hosts = (0..8_000).flat_map(|name| (0..40).map(move |host| (name, host)));
    let line =
        |(name, host)| format!("big{name} NS {host:060}.{host:060}.{host:060}.{host:060}.\n");
    ZONE.to_owned() + &String::from_iter(hosts.map(line))
}

#[test]
fn two_of_four_deployed_sites_renew_the_signatures_and_found_the_cluster_again() {
    if env::var_os(SERVICE_UID).is_none() {
        return run_again_in_namespaces();
    }
    let hosts = boot_all(4);
    let [sites @ .., ann, bo, _, administrators, registrar, founder, resolver] = &hosts[..] else {
        unreachable!()
    };
    let (survivors, mirror) = ([&sites[0], &sites[1]], Host::boot("site", "nic", MIRROR));
    sites.iter().for_each(|site| raise_firewall(site, sites, &[founder]));
    follow_guide(&hosts, &large_zone());
    // Bug H39.
    send(founder, "cluster.json", &[&sites[3]]);
    sites[3].run("septet stamp --cluster cluster.json");
    move_key_into_token(&sites[0]);
    hide_behind(&mirror, &sites[0], [registrar, founder, resolver]);
    keep_zone_in_segments(&sites[1]);
    add(registrar, "last", "cluster.json");
    sites[2..]
        .iter()
        .for_each(|lost| drop(lost.run("ip link set eth0 down; systemctl stop septet")));

    for site in survivors {
        step(site, "", "rescue withdraw", "");
        site.run("systemctl stop septet");
        start_service(site);
        send(site, "testimony-$N", &survivors);
    }
    let estates = survivors.map(|site| step(site, "", "rescue settle", ""));
    assert_eq!(estates[0], estates[1]);
    let approve = |file: &str, approvers: &[(&Host, &str)]| {
        let mut holder = survivors[0];
        for &(approver, key) in approvers {
            send(holder, file, &[approver]);
            approver.run(&format!("septet operator approve {file} --key {key}.secret --yes"));
            holder = approver;
        }
        send(holder, file, &survivors);
    };
    let at_both = |start| {
        thread::scope(|scope| {
            drop(survivors.map(|it| scope.spawn(move || step(it, "", start, ""))))
        })
    };
    step(survivors[0], "", "rescue propose-renewal", "");
    approve("renewal.json", &[(ann, "ann"), (bo, "bo")]);
    at_both("rescue renew");
    for server in [&mirror, survivors[1]] {
        wait_until_it_has(server, "last");
        wait_for_answer(&server.address(), 53, "quill. SOA", "hostmaster");
    }
    assert!(
        !dig(&survivors[0].address(), 53, "quill. SOA").contains("status:"),
        "it is not hidden"
    );

    let new = NEW_SITES.map(|number| Host::boot("site", "nic", number));
    for (site, number) in new.iter().zip(1..) {
        raise_firewall(site, &new, &[founder, survivors[0], survivors[1]]);
        send(administrators, "*.administrator", &[site]);
        site.run("apt install ./septet_*.deb");
        let variables = format!("N={number} ADMINISTRATOR=site-{number}.administrator");
        step(site, &variables, "site init", "--witness /var/lib/septet-witness");
        site.run(&format!("cp /var/lib/septet/card.json card-{number}.json"));
        send(site, "card-*.json", &survivors);
    }
    step(survivors[0], "", "rescue propose-founding", "");
    let for_sites = [(administrators, "site-1"), (administrators, "site-3")];
    approve("founding.json", &[[(ann, "ann"), (bo, "bo")], for_sites].concat());
    at_both("rescue deal");
    survivors.iter().for_each(|site| send(site, "dealing-$N.json", &[founder]));
    step(founder, "", "rescue found", "");
    send(founder, "new-genesis.json", &[&new.each_ref()[..], &survivors].concat());
    send(survivors[0], "/var/lib/septet/rescue/estate", &new.each_ref());
    let ds = founder.home.read("quill.ds");
    for site in &new {
        let printed = step(site, "", "rescue join", "");
        assert!(printed.contains(ds.split_whitespace().last().unwrap()), "{printed}");
        start_service(site);
    }
    step(founder, "", "cluster-file", "");
    founder.run("until septet status --cluster new-cluster.json; do sleep 1; done");
    for old in [&mirror, survivors[1]] {
        wait_for_answer(&old.address(), 53, "first.quill. NS", "status: SERVFAIL");
    }
    send(founder, "new-cluster.json", &[registrar]);
    add(registrar, "first", "new-cluster.json");
    for site in &new {
        ["last", "first"].iter().for_each(|label| wait_until_it_has(site, label));
        wait_for_answer(&site.address(), 53, "+tcp big6999.quill. NS", "AUTHORITY: 40,");
    }
    at_both("rescue erase");
    for site in survivors {
        assert_eq!(site.run("find /var/lib/septet/secrets -type f || true"), "");
    }
}
