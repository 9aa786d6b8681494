#!/usr/bin/python3
"""Upgrades seven sites from commit 9c93cd50 under load, and times the pauses.

usage: from-9c93cd50.py OLD_BIN_DIR NEW_BIN_DIR [SITES_IN_EACH_STEP...]   (default: 4 3)

All clients are the old commit's. Its `septet-check` judges every answer and every update. This needs
dnspython, and loopback ports 5300 to 5400. The exit status is 0 if every check has passed.
"""
import glob, hashlib, itertools, json, os, shutil, signal, subprocess, sys, tempfile, threading, time
import dns.message, dns.query

OLD, NEW = (os.path.abspath(it) + "/septet" for it in sys.argv[1:3])
STEPS, STEP_S = list(map(int, sys.argv[3:])) or [4, 3], 10
PORT, GUARD, SITES = 5300, 5400, range(1, 8)
CLUSTER, GENESIS = ["--cluster", "c/cluster.json"], ["--genesis", "c/genesis.json"]
home = tempfile.mkdtemp()
os.chdir(home)
os.environ["XDG_STATE_HOME"] = home
children, wardens, saved, stale, is_over = [], {}, [], [], threading.Event()
answered = {port: [] for port in [PORT + site for site in SITES] + [GUARD]}


def run(*words, script=""):
    return subprocess.run(list(map(str, words)), input=script, text=True, capture_output=True)


def must(*words):
    assert (done := run(*words)).returncode == 0, done
    return done.stdout


def spawn(*words):
    children.append(subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE, stderr=open("log", "a")))
    return children[-1]


def restart(sites, program):
    [wardens[site].terminate() for site in sites if site in wardens]
    for site in sites:
        if site in wardens:
            wardens[site].wait()
        wardens[site] = spawn(program, "site", "run", "--quiet", "--dir", f"c/site-{site}")


def status():
    return json.loads(run(NEW, "status", *CLUSTER, "--json").stdout)


def wait_until_all_serve():
    deadline = time.time() + 60
    while status()["faults_to_spare"] < 2:
        assert time.time() < deadline, run(NEW, "status", *CLUSTER).stdout
        time.sleep(0.2)


def register():
    key = glob.glob("c/registrars/Kr1.*.private")[0]
    for number in itertools.takewhile(lambda _: not is_over.wait(0.05), itertools.count()):
        script = f"update add u{number}.quill. 60 NS ns.example.\nsend\n"
        if run(OLD, "update", *CLUSTER, "--key", key, "--timeout", "90s", script=script).returncode == 0:
            saved.append((time.time(), f"u{number}.quill."))


def ask(port):
    """Times the answers for a name that never changes, and looks for denials of the last saved one."""

    def once(name, is_timed):
        try:
            rcode = dns.query.udp(dns.message.make_query(name, "NS"), "127.0.0.1", 2, port).rcode()
        except (OSError, dns.exception.Timeout):
            return
        if rcode == dns.rcode.NXDOMAIN:
            stale.append((port, name))
        elif rcode == dns.rcode.NOERROR and is_timed:
            answered[port].append(time.time())

    while not is_over.wait(0.05):
        for question in (saved[0][1], True), (saved[-1][1], False):
            threading.Thread(target=once, args=question, daemon=True).start()


def report(what, since):
    def pause(times):
        times = [since, *sorted(it for it in times if it > since), time.time()]
        return f"{max(b - a for a, b in zip(times, times[1:])):.2f}"

    sites = [answered[PORT + site] for site in SITES]
    print(f"== {what}: longest pause in s: updates {pause(it for it, _ in saved)}, queries at any site",
          f"{pause(sum(sites, []))}, through the guard {pause(answered[GUARD])}, by site", *map(pause, sites))
    print(run(NEW, "status", *CLUSTER).stdout, flush=True)
    assert not any(row["caught_lying_by"] or row["suspected_by"] for row in status()["replicas"])


def try_the_pin():
    began, settings = time.time(), open("c/site-1/site.toml").read()
    digest = hashlib.sha256(open(NEW, "rb").read()).hexdigest()
    open("c/site-1/site.toml", "w").write(f"binary = {{ path = '{NEW}', sha256 = '{digest}' }}\n{settings}")
    done = run(OLD, "site", "recover", 1, "--dir", "c")
    assert done.returncode != 0 and "docs/upgrading.md" in done.stderr, done
    time.sleep(3)
    report("a pin under the old warden", began)
    open("c/site-1/site.toml", "w").write(settings)


def compare_with_an_outage():
    began = time.time()
    [wardens[site].terminate() for site in SITES[:4]]
    time.sleep(5)
    report("an outage of four old sites, for comparison", began)
    restart(SITES[:4], OLD)
    wait_until_all_serve()
    time.sleep(STEP_S)


def try_to_go_back():
    def files():
        found = glob.glob("c/site-7/data/*/[is]*s/*") + glob.glob("c/site-7/secrets/*/[ios]*")
        return {(it, open(it, "rb").read()) for it in found}

    wardens[7].terminate()
    wardens[7].wait()
    began, before = time.time(), files()
    restart([7], OLD)
    time.sleep(15)
    report("the old release at site 7, at level 8", began)
    assert before and before <= files() and answered[PORT + 7][-1] < began + 2
    restart([7], NEW)
    wait_until_all_serve()


def main():
    up = spawn(OLD, "up", "--dir", "c", "--port", PORT)
    up.stdout.readline()
    up.terminate()
    up.wait()
    restart(SITES, OLD)
    wait_until_all_serve()
    spawn(OLD, "guard", *CLUSTER, "--listen", f"127.0.0.1:{GUARD}").stdout.readline()
    threading.Thread(target=register, daemon=True).start()
    while not saved:
        time.sleep(0.1)
    [threading.Thread(target=ask, args=[port], daemon=True).start() for port in answered]
    recorder = spawn(f"{OLD}-check", "record", *CLUSTER, "--guard", f"127.0.0.1:{GUARD}",
                     "--history", "history", "--seconds", 900)
    time.sleep(3)
    try_the_pin()
    compare_with_an_outage()

    for end, count in zip(itertools.accumulate(STEPS), STEPS):
        began = time.time()
        restart(SITES[end - count : end], NEW)
        for site in SITES[end - count : end]:
            while run(NEW, "site", "confirm-disk", site, "--dir", "c").returncode and time.time() < began + 10:
                time.sleep(0.05)
        time.sleep(STEP_S)
        report(f"{end} sites upgraded", began)
    wait_until_all_serve()

    began = time.time()
    must(NEW, "operator", "propose", *GENESIS, "raise-level", 8)
    for key in glob.glob("c/operators/*.secret")[:2]:
        must(NEW, "operator", "approve", "proposal.json", *GENESIS, "--key", key, "--yes")
    must(NEW, "operator", "submit", "proposal.json", *GENESIS, *CLUSTER)
    must(NEW, "site", "recover", 1, "--dir", "c")
    time.sleep(3)
    report("raise-level 8, and a recovery", began)
    must(OLD, "status", *CLUSTER)
    try_to_go_back()

    is_over.set()
    recorder.send_signal(signal.SIGINT)
    recorder.communicate()
    names, zone = [name for _, name in saved], must(OLD, "export", *CLUSTER, "--owners", "owners")
    lost = [name for name in names if f"\n{name}" not in zone]
    print(f"{len(names)} saved by `septet update`, lost: {lost}, stale answers: {stale}")
    verdict = run(f"{OLD}-check", "judge", "--history", "history", "--timing-advisory")
    print(verdict.stdout, verdict.stderr)
    return verdict.returncode or bool(lost or stale)


try:
    code = main()
finally:
    [child.terminate() for child in children]
    [child.wait() for child in children]
    print("the files are in", home)
if code == 0:
    shutil.rmtree(home)
sys.exit(int(code))
