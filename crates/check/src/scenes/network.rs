//! The network of a scene: loopback in a namespace of its own, where each site has its own ports
//! and its own group id. A firewall tells by those who calls whom.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Result, ensure};
use nix::unistd::getuid;

use crate::faults::machines::enter_mount_namespace;
use crate::faults::sites::succeed;
use crate::history::FOUNDING;

/// The `--port` of the first cluster. Each successor's is higher by 200, which leaves room for mirrors.
pub const FIRST_PORT: u16 = 5300;
const LAST_PORT: u16 = FIRST_PORT + 599;
const FIRST_GROUP: u32 = 61_000;

/// Runs this program again with mounts and a network of its own, unless it has those already.
pub fn enter_namespaces() -> Result<()> {
    let others: &[_] = if getuid().is_root() { &["--net"] } else { &["--net", "--map-root-user"] };
    enter_mount_namespace(others)?;
    succeed(Command::new("ip").args(["link", "set", "lo", "up"]))
}

/// A site's ports, in the places where `septet up` puts them.
pub struct Ports {
    pub dns: u16,
    pub http: u16,
    /// The first of four.
    pub peer: u16,
}

pub fn ports(site: u8) -> Ports {
    let (id, first) = (u16::from(site % FOUNDING), FIRST_PORT + u16::from(site / FOUNDING) * 200);
    Ports { dns: first + id, http: first + 80 + id, peer: first + 16 + 4 * id }
}

/// An ordinary user's namespace has only one group.
fn has_groups() -> bool {
    let map = std::fs::read_to_string("/proc/self/gid_map").unwrap_or_default();
    map.split_whitespace().nth(2).is_some_and(|count| count != "1")
}

/// Makes the command's calls come from this site.
pub fn place(command: &mut Command, site: u8) {
    if has_groups() {
        command.gid(FIRST_GROUP + u32::from(site));
    }
}

/// Leaves these sites and their mirrors in reach of each other alone, and mends any earlier cut.
/// It drops what a caller sends, acknowledgments too, so open connections stall in both directions.
pub fn cut_off(sites: &[u8]) -> Result<()> {
    ensure!(has_groups(), "only root can cut a scene's sites off");
    let mut script = "flush ruleset".to_owned();
    if !sites.is_empty() {
        let set =
            |each: fn(u8) -> String| Vec::from_iter(sites.iter().copied().map(each)).join(",");
        let groups = set(|site| (FIRST_GROUP + u32::from(site)).to_string());
        let own = set(|site| {
            let Ports { dns, http, peer } = ports(site);
            let (feed, mirror) = (dns + 58 + u16::from(site % FOUNDING), dns + 99);
            format!("{dns},{http},{peer}-{},{feed}-{},{mirror}", peer + 3, feed + 1)
        });
        let call = format!("meta l4proto {{ tcp, udp }} th dport {FIRST_PORT}-{LAST_PORT}");
        script += &format!(
            "; add table inet cut\
             ; add chain inet cut out {{ type filter hook output priority 0; }}\
             ; add rule inet cut out {call} skgid {{ {groups} }} th dport != {{ {own} }} mark set 1\
             ; add rule inet cut out {call} skgid != {{ {groups} }} th dport {{ {own} }} mark set 1\
             ; add chain inet cut in {{ type filter hook input priority 0; }}\
             ; add rule inet cut in mark 1 drop"
        );
    }
    succeed(Command::new("nft").arg(script))
}
