#!/usr/bin/env python3
"""Measures an import, or a whole founding, of a zone that is piped in. It prints lines of JSON.

    measure.py BIN_DIR import DELEGATIONS
    measure.py BIN_DIR found DELEGATIONS [OPTIONS OF `septet up`]

Run it in a network namespace of its own. All files go into TMPDIR. Memory is in MB: `heap` is anonymous,
and `mapped` is in files, which the system can take back from an import. A founding has four sites, and reports on site 2.
With KILL_EVERY=S it kills, that often and in turn, the replica of site 2 and those of all sites.
"""
import contextlib
import glob
import json
import os
import re
import signal
import subprocess as sp
import sys
import tempfile
import time
import urllib.request

BIN, MODE, SIZE, *MORE = sys.argv[1:]
SEPTET = f"{BIN}/septet"
ZONE = f"{BIN}/septet-lab zone {SIZE} --ds-percent 5"
OWNERS = f"{ZONE} --only-owners --registrars 20"
FILES = f"--zone <({ZONE}) --owners <({OWNERS})"
UP = f"{SEPTET} up --dir c --sites 4 --registrars 20 --refresh off --workers 1"
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def usage(pid: int) -> dict[str, float]:
    status, stat = open(f"/proc/{pid}/status").read(), open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()
    heap, *mapped = (int(re.findall(rf"Rss{kind}:\s+(\d+)", status)[0]) * 1024 // 10**6 for kind in ("Anon", "File", "Shmem"))
    main = open(f"/proc/{pid}/task/{pid}/stat").read().rpartition(")")[2].split()
    written = int(re.findall(r"wchar: (\d+)", open(f"/proc/{pid}/io").read())[0]) // 10**6
    return {"heap": heap, "mapped": sum(mapped), "all": heap + sum(mapped), "cpu_s": (int(stat[11]) + int(stat[12])) / 100, "main_thread_s": (int(main[11]) + int(main[12])) / 100, "written_mb": written}


def scratch_mb(pid: int) -> int:
    spans = re.findall(r"^(\w+)-(\w+) r--s .*\(deleted\)$", open(f"/proc/{pid}/maps").read(), re.M)
    return sum(int(end, 16) - int(start, 16) for start, end in spans) // 10**6


def disk_mb(folder: str) -> int:
    return int(sp.run(["du", "-s", "--block-size=1MB", folder], capture_output=True, text=True).stdout.split()[0])


def note(peak: dict[str, float], now: dict[str, float]) -> None:
    peak.update({key: max(value, peak.get(key, 0)) for key, value in now.items()})


def start(command: str) -> sp.Popen[bytes]:
    return sp.Popen(["bash", "-c", f"exec {command}"], stdout=open("log", "w"), stderr=sp.STDOUT)


def is_ready() -> bool:
    return bool(re.search("^ready", open("log").read(), re.M))


def run_import() -> None:
    sample = start(UP)
    while sample.poll() is None and not os.path.exists("c/genesis.json"):
        time.sleep(0.1)
    sample.terminate()
    sample.wait()
    keys = " ".join(sorted(glob.glob("c/registrars/*.key"), key=lambda it: int(re.findall(r"Kr(\d+)", it)[0])))
    began, peak = time.time(), {}
    child = start(f"{SEPTET} genesis --origin quill. {FILES} --cards c/site-*/card.json --registrars {keys} --operators c/operators/*.operator")
    while child.poll() is None:
        with contextlib.suppress(OSError, IndexError):
            note(peak, usage(child.pid) | {"scratch_mb": scratch_mb(child.pid)})
        time.sleep(0.1)
    digest = json.load(open("genesis.json"))["zone_digest"][:16] if child.returncode == 0 else "failed"
    print(json.dumps({"size": SIZE, "s": round(time.time() - began, 1), **peak, "digest": digest}))


def run_founding() -> None:
    up, began, peak, shown = start(f"{UP} {FILES} {' '.join(MORE)}"), time.time(), {}, time.time()
    ready_at, kills = None, 0
    try:
        while up.poll() is None and time.time() < (ready_at or time.time()) + 15:
            with contextlib.suppress(OSError, IndexError, ValueError):
                now = usage(int(open("c/site-2/replica.pid").read())) | {"disk_mb": disk_mb("c/site-2")}
                note(peak, now)
                if time.time() > shown + 10:
                    shown, status = time.time(), json.load(HTTP.open("http://127.0.0.1:5382/status", timeout=5))
                    print(json.dumps({"s": round(shown - began), "state": status["state"], "done": status.get("progress"), **now}), flush=True)
                if not ready_at and time.time() > began + (kills + 1) * float(os.environ.get("KILL_EVERY", "inf")):
                    kills += 1
                    for site in [2] if kills % 2 else [1, 2, 3, 4]:
                        os.kill(int(open(f"c/site-{site}/replica.pid").read()), signal.SIGKILL)
                if not ready_at and is_ready():
                    ready_at = time.time()
                    print(json.dumps({"size": SIZE, "ready_s": round(ready_at - began, 1), **now}), flush=True)
            time.sleep(0.3)
        print(json.dumps({"size": SIZE, "peak": peak, "kills": kills}))
    finally:
        up.terminate()
        up.wait()


with tempfile.TemporaryDirectory() as work:
    os.chdir(work)
    run_import() if MODE == "import" else run_founding()
    print(open("log").read()[-1500:], *(open(it).read()[-3000:] for it in glob.glob("c/site-2/*.log") if MODE != "import"), file=sys.stderr)
    os.chdir("/")
