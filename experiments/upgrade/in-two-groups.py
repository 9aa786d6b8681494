#!/usr/bin/python3
"""Upgrades seven sites and their mirrors from release 0.2.0 or 0.3.0 under load, and times the pauses.

It follows docs/upgrading.md. The sites have witnesses and the default settings. The registrars run the old
`septet update`, one guard is old and one is new, and `septet-check` judges every answer and update.
From the raise on, the old `export` must fail, and a guard of 0.2.0 must give no answer. Before and after,
the operators give orders with the program that the steps name.
This needs dnspython, and loopback ports 5300 to 5501. The exit status is 0 if every check has passed.
"""
import argparse, glob, hashlib, itertools, json, os, shutil, signal, subprocess, sys, tempfile, threading, time
from typing import Any, Iterable

import dns.message, dns.query

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("old", help="the folder of the old programs")
parser.add_argument("new", help="the folder of the new programs")
parser.add_argument("--groups", type=int, nargs="+", default=[4, 3], help="how many sites each step restarts")
parser.add_argument("--names", type=int, default=1000, help="the delegations in the zone")
parser.add_argument("--refresh", default="10m", help="the sites' refresh period")
parser.add_argument("--no-confirm", action="store_true", help="rely on the witnesses, and run no confirm-disk")
parser.add_argument("--pins", action="store_true", help="also pin the wrong program at site 1, before and after, and forget an old pin at site 2")
options = parser.parse_args()
OLD, NEW = (os.path.abspath(it) + "/septet" for it in (options.old, options.new))
OLD_LEVEL = {"0.2.0": 8, "0.3.0": 9}[subprocess.check_output([OLD, "--version"], text=True).split()[1]]
SITES, WATCH_S = range(1, 8), 6
PORTS = {"sites": [5300 + it for it in SITES], "mirrors": [5399 + it for it in SITES], "old guard": [5500], "new guard": [5501]}
CLUSTER = ["--cluster", "c/cluster.json"]

children: list[subprocess.Popen[bytes]] = []
wardens: dict[str, subprocess.Popen[bytes]] = {}
saved: list[tuple[float, str]] = []
stale: list[tuple[int, str]] = []
answered: dict[int, list[float]] = {port: [] for ports in PORTS.values() for port in ports}
is_over = threading.Event()


def run(*words: object, script: str = "") -> subprocess.CompletedProcess[str]:
    return subprocess.run(list(map(str, words)), input=script, text=True, capture_output=True)


def must(*words: object) -> str:
    assert (done := run(*words)).returncode == 0, done
    return done.stdout


def spawn(*words: object) -> subprocess.Popen[bytes]:
    children.append(subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE, stderr=open("log", "a")))
    return children[-1]


def restart(sites: Iterable[int], program: str) -> None:
    """Does to each site and its mirror, all at once, what `systemctl restart` does."""

    def one(kind: str, folder: str) -> None:
        if folder in wardens:
            wardens[folder].terminate()
            wardens[folder].wait()
        wardens[folder] = spawn(program, kind, "run", "--refresh", options.refresh, "--dir", folder)

    machines = [it for site in sites for it in (("site", f"c/site-{site}"), ("mirror", f"c/mirror-{site}-1"))]
    threads = [threading.Thread(target=one, args=it) for it in machines]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def status() -> dict[str, Any]:
    return json.loads(run(NEW, "status", *CLUSTER, "--json").stdout)


def wait_for_level(level: int) -> None:
    deadline = time.time() + 120
    while ((it := status())["level"], it["faults_to_spare"]) != (level, 2):
        assert time.time() < deadline, run(NEW, "status", *CLUSTER).stdout
        time.sleep(0.2)


def register() -> None:
    key = glob.glob("c/registrars/Kr1.*.private")[0]
    for number in itertools.takewhile(lambda _: not is_over.wait(0.05), itertools.count()):
        script = f"update add u{number}.quill. 60 NS ns.example.\nsend\n"
        if run(OLD, "update", *CLUSTER, "--key", key, "--timeout", "90s", script=script).returncode == 0:
            saved.append((time.time(), f"u{number}.quill."))


def ask(port: int) -> None:
    """Times the answers for a name that never changes, and looks for denials of the last saved one."""

    def once(name: str, is_timed: bool) -> None:
        try:
            rcode = dns.query.udp(dns.message.make_query(name, "NS"), "127.0.0.1", 2, port).rcode()
        except (OSError, dns.exception.Timeout):
            return
        if rcode == dns.rcode.NXDOMAIN:
            stale.append((port, name))
        elif rcode == dns.rcode.NOERROR and is_timed:
            answered[port].append(time.time())

    while not is_over.wait(0.1):
        for question in ("d0.quill.", True), (saved[-1][1], False):
            threading.Thread(target=once, args=question, daemon=True).start()


def pause(times: Iterable[float], since: float) -> str:
    points = [since, *sorted(it for it in times if it > since), time.time()]
    return f"{max(b - a for a, b in zip(points, points[1:])):.2f}"


def report(what: str, since: float) -> None:
    queries = [f"{name} {pause(sum((answered[it] for it in ports), []), since)}" for name, ports in PORTS.items()]
    print(f"== {what}: longest pause in s: updates {pause((it for it, _ in saved), since)},", ", ".join(queries))
    print(run(NEW, "status", *CLUSTER).stdout, flush=True)
    assert not any(row["caught_lying_by"] or row["suspected_by"] for row in status()["replicas"])


def pin(site: int, program: str) -> str:
    """Gives the earlier settings."""
    settings, digest = open(f"c/site-{site}/site.toml").read(), hashlib.sha256(open(program, "rb").read()).hexdigest()
    open(f"c/site-{site}/site.toml", "w").write(f"binary = {{ path = '{program}', sha256 = '{digest}' }}\n{settings}")
    return settings


def try_a_pin(pinned: str, warden: str, message: str) -> None:
    began, settings = time.time(), pin(1, pinned)
    done = run(warden, "site", "recover", 1, "--dir", "c")
    assert done.returncode != 0 and message in done.stderr, done
    print(done.stderr)
    report("a pin of the other release", began)
    open("c/site-1/site.toml", "w").write(settings)
    time.sleep(3)


def give_orders(program: str) -> None:
    genesis = ["--genesis", "c/genesis.json"]
    for words in "hold d1.quill.", "release d1.quill.", "suspend r2", "reinstate r2":
        must(program, "operator", "propose", *genesis, "--out", file := f"order-{time.time()}.json", *words.split())
        for key in sorted(glob.glob("c/operators/*.secret"))[:2]:
            must(program, "operator", "approve", file, *genesis, "--key", key, "--yes")
        must(program, "operator", "submit", file, *genesis, *CLUSTER)


def note_fault(effect: str, sites: Iterable[int], began: float) -> None:
    """Tells the judge of one that ends now."""
    times = {"from_unix_ms": int(1000 * began), "to_unix_ms": int(1000 * time.time())}
    with open("faults", "a") as faults:
        print(json.dumps({"what": "upgrade", "effect": effect, "sites": list(sites), **times}), file=faults)


def upgrade() -> None:
    """Each step ends some seconds after its sites and their mirrors answer, or after half a minute."""
    restarted = 0.0
    for end, count in zip(itertools.accumulate(options.groups), options.groups):
        began, group = time.time(), SITES[end - count : end]
        restart(group, NEW)
        note_fault("down", group, began)
        if restarted:
            note_fault("cut-off", SITES[: end - count], restarted)
        restarted = time.time()
        for site in [] if options.no_confirm or end >= 5 else group:
            while run(NEW, "site", "confirm-disk", site, "--dir", "c").returncode and time.time() < began + 30:
                time.sleep(0.05)
        ports = [PORTS[kind][site - 1] for kind in ("sites", "mirrors") for site in group]
        while min(answered[it][-1] for it in ports) < restarted and time.time() < began + 30:
            time.sleep(0.05)
        print(f"the group and its mirrors answer after {time.time() - began:.2f} s")
        while end >= 5 and saved[-1][0] < restarted and time.time() < began + 60:
            time.sleep(0.05)
        if end >= 5:
            print(f"an update is saved after {saved[-1][0] - began:.2f} s")
        time.sleep(WATCH_S)
        report(f"{end} sites upgraded", began)


def main() -> bool:
    with open("zone", "w") as zone:
        zone.write("quill. 3600 SOA ns.example. me.example. 1 7200 900 604800 60\nquill. 3600 NS ns.example.\n")
        zone.writelines(f"d{it}.quill. 3600 NS ns.example.\n" for it in range(options.names))
    up = spawn(OLD, "up", "--dir", "c", "--zone", "zone", "--origin", "quill.", "--mirrors", 1)
    assert up.stdout and b"ready" in up.stdout.readline()
    up.terminate()
    up.wait()
    restart(SITES, OLD)
    wait_for_level(OLD_LEVEL)
    for program, name in (OLD, "old guard"), (NEW, "new guard"):
        spawn(program, "guard", *CLUSTER, "--listen", f"127.0.0.1:{PORTS[name][0]}").stdout.readline()
    threading.Thread(target=register, daemon=True).start()
    while not saved:
        time.sleep(0.1)
    for port in answered:
        threading.Thread(target=ask, args=[port], daemon=True).start()
    give_orders(NEW if OLD_LEVEL >= 9 else OLD)
    recorder = spawn(f"{NEW}-check", "record", *CLUSTER, "--guard", f"127.0.0.1:{PORTS['new guard'][0]}",
                     "--history", "history", "--seconds", 900, "--questions", 50)
    time.sleep(WATCH_S)
    backup = run(NEW, "export", *CLUSTER, "--owners", "owners")
    assert backup.returncode == 0 and "warning" not in backup.stderr and f"\n{saved[0][1]}" in backup.stdout, backup.stderr
    if options.pins:
        try_a_pin(NEW, OLD, "docs/upgrading.md")
        pin(2, OLD)
        must(OLD, "site", "recover", 2, "--dir", "c")

    upgrade()
    wait_for_level(10)
    give_orders(NEW)
    if options.pins:
        try_a_pin(OLD, NEW, "warden")
    began = time.time()
    must(NEW, "site", "recover", 1, "--dir", "c")
    time.sleep(WATCH_S)
    report("a recovery at level 10", began)
    print("the old status says:", run(OLD, "status", *CLUSTER).stdout.splitlines()[:1])

    assert (answered[PORTS["old guard"][0]][-1] < began) == (OLD_LEVEL < 9)
    assert run(OLD, "export", *CLUSTER).returncode != 0
    is_over.set()
    recorder.send_signal(signal.SIGINT)
    recorder.communicate()
    names, exported = [name for _, name in saved], must(NEW, "export", *CLUSTER, "--owners", "owners")
    lost = [name for name in names if f"\n{name}" not in exported]
    print(f"{len(names)} saved by `septet update`, lost: {lost}, stale answers: {stale}")
    verdict = run(f"{NEW}-check", "judge", "--history", "history", "--faults", "faults", "--timing-advisory")
    print(verdict.stdout, verdict.stderr)
    return not (verdict.returncode or lost or stale)


home = tempfile.mkdtemp()
os.chdir(home)
os.environ["XDG_STATE_HOME"] = home
try:
    has_passed = main()
finally:
    for child in children:
        child.terminate()
    for child in children:
        child.wait()
    print("the files are in", home)
if has_passed:
    shutil.rmtree(home)
sys.exit(int(not has_passed))
