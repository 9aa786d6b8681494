"""What both scripts need: a cluster of four sites, stock primaries, and `septet follow`."""

import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

BIN = Path(os.environ.get("BIN", "target/release")).resolve()
SECRET = "YSBzZWNyZXQgdGhhdCBvbmx5IHRlc3RzIGV2ZXIgdXNl"
KEY = f'key "xfr" {{ algorithm hmac-sha256; secret "{SECRET}"; }};\n'
PRIMARY, NOTIFY, METRICS, SITE = 5600, 5601, 5602, 5301
children: list[subprocess.Popen[bytes]] = []


def run(command: str, folder: Path, text: str = "") -> str:
    """The output of a shell command that must succeed."""
    done = subprocess.run(command, shell=True, cwd=folder, input=text, text=True, capture_output=True)
    assert done.returncode == 0, f"{command}\n{done.stdout}{done.stderr}"
    return done.stdout


def start(command: str, folder: Path, log: str) -> subprocess.Popen[bytes]:
    """Starts a process, which `stop_all` ends."""
    with open(folder / log, "w") as out:
        children.append(subprocess.Popen(f"exec {command}", shell=True, cwd=folder, stdout=out, stderr=out))
    return children[-1]


def stop(child: subprocess.Popen[bytes], how: int = signal.SIGTERM) -> None:
    child.send_signal(how)
    child.wait()


def stop_all() -> None:
    while children:
        stop(children.pop())


def wait(what: str, test: Callable[[], object], limit_s: float = 60) -> float:
    """How long it took until `test` held."""
    began = time.monotonic()
    while not test():
        assert time.monotonic() - began < limit_s, f"gave up waiting until {what}"
        time.sleep(0.05)
    return time.monotonic() - began


def dig(port: int, question: str) -> str:
    command = f"dig @127.0.0.1 -p {port} +norec +tcp +noall +answer +authority {question} || true"
    return run(command, Path("/"))


def metrics() -> dict[str, float]:
    page = urllib.request.urlopen(f"http://127.0.0.1:{METRICS}/metrics").read().decode()
    lines = (line.split() for line in page.splitlines() if not line.startswith("#"))
    return {name.removeprefix("septet_follow_"): float(value) for name, value in lines}


def order(folder: Path, action: str) -> None:
    command = f"{BIN}/septet operator"
    run(f"rm -f proposal.json; {command} propose {action}", folder / "up")
    for operator in "o1", "o2":
        run(f"{command} approve proposal.json --key operators/{operator}.secret --yes", folder / "up")
    run(f"{command} submit proposal.json", folder / "up")


def start_cluster(folder: Path, limit_s: float = 120) -> None:
    """With the zone in the file `zone`. All names are r1's, and r2 is a back end."""
    options = "--sites 4 --dir up --zone zone --origin quill. --registrars 2 --refresh off"
    up = start(f"{BIN}/septet up {options}", folder, "up.log")
    wait("the cluster is up", lambda: "\nready" in "\n" + (folder / "up.log").read_text() or up.poll(), limit_s)
    assert up.poll() is None, (folder / "up.log").read_text()
    order(folder, "set-role r2 backend")


def key_of(folder: Path, registrar: str) -> Path:
    return next(folder.glob(f"up/**/K{registrar}.*.private"))


def follow(folder: Path, options: str = "", port: int = PRIMARY) -> subprocess.Popen[bytes]:
    (folder / "tsig").write_text(KEY)
    fixed = f"--cluster up/cluster.json --key {key_of(folder, 'r2')} --state state --tsig-key tsig"
    ports = f"--primary 127.0.0.1:{port} --listen 127.0.0.1:{NOTIFY} --metrics 127.0.0.1:{METRICS}"
    return start(f"{BIN}/septet follow {fixed} {ports} {options}", folder, "follow.log")


def wait_for_log(folder: Path, text: str, limit_s: float = 60) -> float:
    return wait(f"follow says '{text}'", lambda: text in (folder / "follow.log").read_text(), limit_s)


def start_knot(folder: Path, signs: bool) -> subprocess.Popen[bytes]:
    (folder / "knot.conf").write_text(f"""
log:
  - target: stderr
    any: info
database:
  storage: {folder}
server:
  rundir: {folder}
  listen: 127.0.0.1@{PRIMARY}
key:
  - id: xfr
    algorithm: hmac-sha256
    secret: {SECRET}
remote:
  - id: follow
    address: 127.0.0.1@{NOTIFY}
    key: xfr
acl:
  - id: follow
    key: xfr
    action: transfer
zone:
  - domain: quill.
    file: {folder}/zone
    zonefile-sync: -1
    zonefile-load: difference
    dnssec-signing: {"on" if signs else "off"}
    notify: follow
    acl: follow
""")
    return start("knotd -c knot.conf", folder, "primary.log")


def start_bind(folder: Path, signs: bool, options: str = "ixfr-from-differences yes;") -> subprocess.Popen[bytes]:
    (folder / "named.conf").write_text(f"""{KEY}
options {{ directory "{folder}"; listen-on port {PRIMARY} {{ 127.0.0.1; }}; pid-file none; session-keyfile none;
  recursion no; dnssec-validation no; notify explicit; also-notify {{ 127.0.0.1 port {NOTIFY} key xfr; }};
  allow-transfer {{ key xfr; }}; {options} check-names primary ignore; check-integrity no; }};
controls {{ }};
zone "quill." {{ type primary; file "zone"; {"dnssec-policy default; inline-signing yes;" if signs else ""} }};
""")
    return start("named -g -4 -n1 -c named.conf", folder, "primary.log")


def start_nsd(folder: Path, signs: bool) -> subprocess.Popen[bytes]:
    (folder / "nsd.conf").write_text(f"""
server:
  ip-address: 127.0.0.1@{PRIMARY}
  username: ""
  database: ""
  pidfile: ""
  zonesdir: {folder}
  zonelistfile: {folder}/zones
  xfrdfile: {folder}/xfrd
  xfrdir: {folder}
  verbosity: 2
remote-control:
  control-enable: no
key:
  name: xfr
  algorithm: hmac-sha256
  secret: "{SECRET}"
zone:
  name: quill.
  zonefile: {"zone.signed" if signs else "zone"}
  store-ixfr: yes
  create-ixfr: yes
  notify: 127.0.0.1@{NOTIFY} xfr
  provide-xfr: 127.0.0.1 xfr
""")
    return start("nsd -d -c nsd.conf", folder, "primary.log")


def start_powerdns(folder: Path, signs: bool) -> subprocess.Popen[bytes]:
    """`PDNS` may name the folder into which its packages are unpacked."""
    root = os.environ.get("PDNS", "")
    (folder / "zones.conf").write_text(f'zone "quill" {{ type master; file "{folder}/zone"; }};\n')
    (folder / "pdns.conf").write_text(f"""
launch=bind
module-dir={root}/usr/lib/x86_64-linux-gnu/pdns
bind-config={folder}/zones.conf
bind-dnssec-db={folder}/pdns.db
local-address=127.0.0.1:{PRIMARY}
socket-dir={folder}
primary=yes
xfr-cycle-interval=1
only-notify=
also-notify=127.0.0.1:{NOTIFY}
allow-axfr-ips=
security-poll-suffix=
loglevel=6
""")
    steps = ["create-bind-db pdns.db", f"import-tsig-key xfr hmac-sha256 {SECRET}", "activate-tsig-key quill xfr primary"]
    for step in steps + ["secure-zone quill"] * signs:
        run(f"{root}/usr/bin/pdnsutil --config-dir=. {step}", folder)
    return start(f"{root}/usr/sbin/pdns_server --config-dir=. --disable-syslog", folder, "primary.log")
