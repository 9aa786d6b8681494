//! Finds what would keep a site from starting, without disturbing one that runs.

use crate::{
    Config, Folder, Handout,
    driver::{Binary, reserve},
    files,
    routes::{self, is_own},
    witness::WitnessFile,
};
use anyhow::{Context, Result, bail, ensure};
use septet_ledger::{SiteCard, handover::MIN_SEGMENTED_BYTES};
use std::{
    fs::File,
    io::ErrorKind,
    net::{IpAddr, SocketAddr, TcpListener, TcpStream, UdpSocket},
    os::unix::fs::{MetadataExt, PermissionsExt},
    time::Duration,
};

/// For a call to this very machine.
const CALL_TIMEOUT: Duration = Duration::from_millis(200);

/// Fails on what the warden would refuse or set aside, and on disks, routes and firewalls with which no
/// recovery could end.
/// Returns what is merely doubtful.
pub fn check(folder: &Folder) -> Result<Vec<String>> {
    crate::volumes::check(folder)?;
    let handout = Handout::load(folder)?;
    let Handout { config, genesis, zone_key, .. } = &handout;
    if let Some(good) = Handout::last_good(folder)? {
        let (genesis_file, key_file) = (folder.genesis_file(), folder.zone_key_file());
        ensure!(good.genesis == *genesis, "{} has changed: restore it", genesis_file.display());
        let is_same_key =
            zone_key.is_none() || good.zone_key.is_none() || good.zone_key == *zone_key;
        ensure!(is_same_key, "{} holds another key than before", key_file.display());
    }
    if let Some(joined) = folder.proven_genesis()? {
        let path = folder.genesis_file();
        ensure!(joined == *genesis, "{} has changed: restore it", path.display());
    }
    let is_trial = config.is_trial(&genesis.sites);
    crate::volumes::check_durable(folder, is_trial)?;
    crate::volumes::check_access(folder)?;
    crate::volumes::check_room(folder)?;
    let token_warnings = handout.site_key(folder)?.test()?;
    Binary::load(config.binary.as_ref())?;
    check_own_addresses(config, Config::last_good(folder).as_ref())?;
    check_addresses(config, handout.card())?;
    routes::check(config.id, &Vec::from_iter(handout.cards()))?;

    let mut warnings = crate::volumes::in_memory(folder);
    warnings.extend(token_warnings);
    warnings.extend(check_witness(WitnessFile::of(folder, config, &handout.cluster()?)?)?);
    warnings.extend(folder.strays());
    config.clock(folder, &genesis.sites).check()?;
    let card = handout.card().expect("its key is on one");
    warnings.extend(lacks_host(card.host));
    if config.http_listen.port() != card.http_port {
        warnings.push(format!("operators ask port {}, which is not http_listen", card.http_port));
    }
    warnings.extend(check_ports(folder, &handout, card.host)?);
    let secret_config = config.holds_secrets().then(|| folder.config_file());
    for path in [folder.warden_dir(), folder.secrets_dir()].into_iter().chain(secret_config) {
        if path.metadata().is_ok_and(|about| about.permissions().mode() & 0o077 != 0) {
            warnings.push(format!(
                "others can read secrets: chmod go= {}",
                crate::files::quoted(&path)
            ));
        }
    }
    let gaps = crate::sandbox::check(config, is_trial)?;
    // This process's limit on locked memory may not be the unit's, so it counts only if a large zone
    // is without segments.
    let is_copied = folder.incarnation().is_ok_and(|active| {
        crate::segments::size_bytes(folder, active) == 0
            && reserve::image_bytes(folder, active) >= MIN_SEGMENTED_BYTES
    });
    let to_lock = if is_copied { crate::memory_bytes(config)? } else { 0 };
    warnings.extend(crate::obstacle_to_segments(&gaps, to_lock).map(String::from));
    warnings.extend(gaps.into_iter().map(|gap| gap.warning().to_owned()));
    // Only the folder's owner can run the site, whoever runs this check.
    let owner = folder.path().metadata()?.uid();
    warnings.extend(crate::sandbox::limits::gap(owner.into()).map(String::from));
    if [0, 1].into_iter().flat_map(|number| handout.peer_ports(number)).any(is_ephemeral) {
        let advice = "keep the peer ports out of net.ipv4.ip_local_port_range";
        warnings.push(format!("a replica can take its successor's ports: {advice}"));
    }
    let peers = handout.cards().filter(|peer| peer.id != config.id);
    warnings.extend(crate::firewall::check(peers, (genesis.sites.len() - 1) / 3)?);
    if let Some(active) = folder.incarnation().ok().filter(|_| folder.data_dir().exists()) {
        warnings.extend(reserve::check(folder, active).err().map(|error| format!("{error:#}")));
    }
    Ok(warnings)
}

/// Fails if the site is down, and another program has one of its ports. A site that runs may itself
/// hold those that it has had so far, and a new one that is taken gives a warning.
fn check_ports(folder: &Folder, handout: &Handout, host: IpAddr) -> Result<Vec<String>> {
    let config = &handout.config;
    let public = |it: &Config| [&it.dns_listen[..], &[it.http_listen]].concat();
    let is_taken = |at: &SocketAddr| {
        let is_for_dns = config.dns_listen.contains(at);
        has_listener(*at, host)
            || is_for_dns && UdpSocket::bind(at).is_err_and(|it| it.kind() == ErrorKind::AddrInUse)
    };
    // A warden that starts meanwhile waits for this lock.
    let warden_dir = File::open(folder.warden_dir()).ok();
    if warden_dir.as_ref().is_some_and(|it| it.try_lock().is_ok()) {
        let peer_ports = [0, 1].into_iter().flat_map(|number| handout.peer_ports(number));
        let for_peers = peer_ports.map(|port| SocketAddr::new(config.peer_listen, port));
        if let Some(address) = public(config).into_iter().chain(for_peers).find(is_taken) {
            bail!(
                "another program listens on {address}: stop it, or give the site another address"
            );
        }
        return Ok(Vec::new());
    }
    let Some(good) = Config::last_good(folder) else { return Ok(Vec::new()) };
    let is_new = |at: &SocketAddr| public(&good).iter().all(|old| old.port() != at.port());
    let taken = public(config).into_iter().filter(is_new).filter(is_taken);
    Ok(taken.map(|address| format!("another program listens on {address}")).collect())
}

/// The site's user may bind port 53 only inside its service. It can still call that port.
fn has_listener(address: SocketAddr, host: IpAddr) -> bool {
    match TcpListener::bind(address).map_err(|error| error.kind()) {
        Err(ErrorKind::PermissionDenied) => {
            let takes_host = address.ip().is_unspecified() && address.is_ipv4() == host.is_ipv4();
            let ips = [address.ip()].into_iter().chain(takes_host.then_some(host));
            let call = |ip| TcpStream::connect_timeout(&(ip, address.port()).into(), CALL_TIMEOUT);
            ips.filter(|ip| is_own(*ip)).any(|ip| call(ip).is_ok())
        }
        bound => matches!(bound, Err(ErrorKind::AddrInUse)),
    }
}

/// Fails on a witness that would count as none. Returns a warning if it could be better.
fn check_witness(file: Option<WitnessFile>) -> Result<Option<String>> {
    let none = "site.toml names no witness, so the site cannot tell by itself if its disk is \
                restored: see docs/witness.md";
    let Some(file) = file else { return Ok(Some(none.into())) };
    file.check()?;
    file.check_fitness()?;
    Ok(file.check_volume().err().map(|error| error.to_string()))
}

/// Nothing on this machine tells address translation from a folder that was copied to another.
fn lacks_host(host: IpAddr) -> Option<String> {
    (!is_own(host)).then(|| {
        format!(
            "this machine lacks {host}, the address on its card, and is cut off unless a gateway \
             translates that: to move a site, see docs/runbooks/replace-a-site.md"
        )
    })
}

/// The kernel gives such a port to any socket that connects, and does not ask Landlock.
fn is_ephemeral(port: u16) -> bool {
    let range = files::read("/proc/sys/net/ipv4/ip_local_port_range".as_ref()).unwrap_or_default();
    let ends: Vec<u16> = range.split_whitespace().filter_map(|end| end.parse().ok()).collect();
    matches!(ends[..], [first, last] if (first..=last).contains(&port))
}

/// Fails on an address that this machine does not have. A public one that has worked in the `good`
/// settings may be absent, as when an anycast site is drained for an upgrade.
pub(crate) fn check_own_addresses(config: &Config, good: Option<&Config>) -> Result<()> {
    let public = |config: &Config| {
        let for_mirrors = config.mirrors.as_ref().map(|it| &it.listen);
        Vec::from_iter(
            config
                .dns_listen
                .iter()
                .chain([&config.http_listen])
                .chain(for_mirrors)
                .map(SocketAddr::ip),
        )
    };
    let proven = good.map(public).unwrap_or_default();
    let addresses = public(config).into_iter().filter(|address| !proven.contains(address));
    for address in addresses.chain([config.peer_listen]) {
        UdpSocket::bind((address, 0)).with_context(|| {
            format!("cannot listen on {address}: give site.toml an address of this machine")
        })?;
    }
    Ok(())
}

/// Fails on an address at which no other site or no client could reach this machine.
pub(crate) fn check_addresses(config: &Config, card: Option<&SiteCard>) -> Result<()> {
    let host = card.map_or(config.peer_listen, |card| card.host);
    // Only behind address translation do the two differ, and the machine then lacks the card's.
    let has_host = is_own(host);
    let is_translated = !has_host && !config.peer_listen.is_loopback();
    let takes_all = config.peer_listen.is_unspecified();
    ensure!(
        config.peer_listen == host || takes_all || is_translated || host.is_loopback(),
        "the other sites call {host}, which cannot reach peer_listen in site.toml"
    );
    let Some(card) = card else { return Ok(()) };
    let asked = SocketAddr::new(host, card.dns_port);
    let peer_ports = card.peer_port..=card.peer_port.saturating_add(3);
    let mut public = config.dns_listen.iter().chain([&config.http_listen]);
    if let Some(at) = public.find(|at| peer_ports.contains(&at.port())) {
        bail!("{at} in site.toml takes one of the four peer ports, which recoveries need");
    }
    let takes_host = |at: &&SocketAddr| {
        let is_near = at.ip() == host || at.ip().is_unspecified();
        at.is_ipv4() == host.is_ipv4() && (is_near || !(has_host || at.ip().is_loopback()))
    };
    let ports = Vec::from_iter(config.dns_listen.iter().filter(takes_host).map(SocketAddr::port));
    ensure!(!ports.is_empty(), "clients ask {host}, which cannot reach dns_listen in site.toml");
    ensure!(
        config.dns_redirected || ports.contains(&asked.port()),
        "clients ask {asked}, and dns_listen in site.toml has another port: correct it, or set \
         dns_redirected"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A candidate that only dials out looks healthy until a quorum of sites has that setting.
    #[test]
    fn a_peer_address_at_which_no_site_calls_is_refused() {
        let route = UdpSocket::bind("0.0.0.0:0").unwrap();
        // Connecting a UDP socket sends nothing, and shows an address of this machine.
        let own = route.connect("192.0.2.1:9").and_then(|()| route.local_addr()).map(|at| at.ip());
        let foreign = "192.0.2.99".parse().unwrap();
        let mut card = septet_ledger::testing::Log::new(1, 0).cluster.genesis.sites[0].clone();
        let mut is_accepted = |host, listen: &str| {
            card.host = host;
            let text = format!(
                "id = 1\ndns_listen = ['0.0.0.0:1']\ndns_redirected = true\nhttp_listen = '127.0.0.1:1'\npeer_listen = '{listen}'"
            );
            check_addresses(&toml::from_str(&text).unwrap(), Some(&card)).is_ok()
        };
        assert!(is_accepted(foreign, "0.0.0.0") && !is_accepted(foreign, "127.0.0.1"));
        if let Ok(own) = own {
            assert!(is_accepted(own, &own.to_string()) && is_accepted(foreign, &own.to_string()));
            assert!(!is_accepted(own, "127.0.0.2"));
        }
    }

    #[test]
    fn no_public_address_may_take_a_peer_port() {
        let card = septet_ledger::testing::Log::new(1, 0).cluster.genesis.sites[0].clone();
        let card = SiteCard { host: [127, 0, 0, 1].into(), dns_port: 53, peer_port: 5320, ..card };
        let is_accepted = |port| {
            let rest = "id = 1\ndns_listen = ['127.0.0.1:53']\npeer_listen = '127.0.0.1'";
            let config = toml::from_str(&format!("{rest}\nhttp_listen = '127.0.0.1:{port}'"));
            check_addresses(&config.unwrap(), Some(&card)).is_ok()
        };
        assert_eq!([5319, 5320, 5323, 5324].map(is_accepted), [true, false, false, true]);
    }

    #[test]
    fn one_dns_address_must_take_both_the_cards_host_and_its_port() {
        let card = septet_ledger::testing::Log::new(1, 0).cluster.genesis.sites[0].clone();
        let card = SiteCard { host: [127, 0, 0, 1].into(), dns_port: 53, ..card };
        let is_accepted = |listen: &str| {
            let rest = "id = 1\nhttp_listen = '127.0.0.1:1'\npeer_listen = '127.0.0.1'";
            let config = toml::from_str(&format!("{rest}\ndns_listen = {listen}")).unwrap();
            check_addresses(&config, Some(&card)).is_ok()
        };
        for listen in
            ["['127.0.0.1:53']", "['0.0.0.0:53']", "['0.0.0.0:54']\ndns_redirected = true"]
        {
            assert!(is_accepted(listen), "{listen}");
        }
        for listen in ["['127.0.0.1:54']", "['127.0.0.1:54', '127.0.0.2:53']", "['[::]:53']"] {
            assert!(!is_accepted(listen), "{listen}");
        }
    }

    #[test]
    fn a_folder_on_a_machine_without_its_cards_address_does_not_pass_in_silence() {
        assert!(lacks_host([127, 0, 0, 1].into()).is_none());
        assert!(lacks_host([192, 0, 2, 77].into()).is_some());
    }
}
