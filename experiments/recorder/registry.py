"""A registry's own servers beside the rig: a stock Knot as the hidden primary, `septet follow` behind it, and another Knot as a secondary."""
import base64, os
from pathlib import Path
from dnswire import TSIG_SECRET
from rig import SEPTET, Key, Rig

PRIMARY, NOTIFY, METRICS, SECONDARY = ("127.0.0.1", 5353), ("127.0.0.1", 5354), ("127.0.0.1", 5355), ("10.9.0.1", 9)


def knot(rig: Rig, name: str, address: tuple[str, int], remotes: list[tuple[str, int]], zone: str, key: str = "") -> None:
    os.mkdir(folder := os.path.abspath(name))
    listed = "".join(f"  - id: r{n}\n    address: {host}@{port}\n{key}" for n, (host, port) in enumerate(remotes))
    Path(f"{name}.conf").write_text(f"""server:
    listen: {address[0]}@{address[1]}
    rundir: {folder}
    udp-workers: 1
    tcp-workers: 2
    tcp-io-timeout: 10000
    background-workers: 2
log:
  - target: stderr
    any: warning
database:
    storage: {folder}
key:
  - id: k
    algorithm: hmac-sha256
    secret: {base64.b64encode(TSIG_SECRET).decode()}
remote:
{listed}acl:
  - id: with_key
    key: k
    action: transfer
  - id: local
    address: [127.0.0.1, 10.9.0.0/16]
    action: [update, notify, transfer]
zone:
  - domain: quill.
    storage: {folder}
    acl: [with_key, local]
    zonefile-sync: -1
    {zone.replace("REMOTES", ", ".join(f"r{n}" for n in range(len(remotes))))}
""")
    rig.spawn(name, "knotd", "-c", f"{name}.conf")


def start_servers(rig: Rig) -> None:
    """The primary begins with the zone that the cluster has imported. The secondary asks the sites and mirrors that are never hostile."""
    knot(rig, "primary", PRIMARY, [NOTIFY], f"file: {os.path.abspath('zone')}\n    notify: [REMOTES]", "    key: k\n")
    knot(rig, "secondary", SECONDARY, [rig.servers[it] for it in rig.mirrors + rig.sites if it % 10 not in rig.hostile], "master: [REMOTES]")


def start_follow(rig: Rig) -> None:
    rig.spawn("follow", SEPTET, "follow", "--cluster", rig.cluster, "--key", Key(rig.keys, "follower").file, "--tsig-key", "tsig.key", "--state", "follow",
              "--primary", "%s:%d" % PRIMARY, "--listen", "%s:%d" % NOTIFY, "--metrics", "%s:%d" % METRICS)
