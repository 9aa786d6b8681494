#!/usr/bin/env python3
"""Measures what it costs to move a zone in which 5% of the delegations have a DS, with four sites.

    SEPTET_BIN=DIR zone-costs.py DELEGATIONS [restart|warm|cold|empty|export|mirror ...] [-- OPTIONS OF `septet up`]

Run it in a network namespace of its own. It works in $TMPDIR, and prints a line of JSON for each step.
The figures are those of site 2. Pages and files that its two replicas share count once. `empty` is a
recovery after the loss of data/, and `mirror` a first fetch, which needs `-- --mirrors 1`.
"""
import contextlib
import glob
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator

BIN = os.environ["SEPTET_BIN"]
SEPTET = f"{BIN}/septet"
SITE = "c/site-2"
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def memory_mb(pid: int) -> tuple[int, int]:
    """All that the process has, and the part of that which is in no file."""
    text = open(f"/proc/{pid}/smaps_rollup").read()
    kib = dict(re.findall(r"^(Pss|Pss_Anon):\s+(\d+)", text, re.M))
    return int(kib.get("Pss", 0)) * 1024 // 10**6, int(kib.get("Pss_Anon", 0)) * 1024 // 10**6


def disk_mb() -> int:
    files = {}
    for path in glob.glob(f"{SITE}/data/**", recursive=True):
        with contextlib.suppress(OSError):
            about = os.stat(path)
            files[about.st_ino] = about.st_blocks * 512
    return sum(files.values()) // 10**6


class Meter:
    """Samples some processes, and the site's disk."""

    def __init__(self, pids: Callable[[], set[int]]) -> None:
        self.pids, self.cpu_s, self.peak, self.last = pids, {}, {}, {}
        self.sample()
        self.cpu_before_s = sum(self.cpu_s.values())

    def sample(self) -> None:
        now = {"memory_mb": 0, "heap_mb": 0, "disk_mb": disk_mb()}
        for pid in self.pids():
            with contextlib.suppress(OSError):
                memory, heap = memory_mb(pid)
                now["memory_mb"] += memory
                now["heap_mb"] += heap
                ticks = open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()[11:13]
                self.cpu_s[pid] = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
        self.last = now
        self.peak = {key: max(value, self.peak.get(key, 0)) for key, value in now.items()}


def pids_in(*paths: str) -> Callable[[], set[int]]:
    def read() -> set[int]:
        pids = set()
        for path in paths:
            with contextlib.suppress(OSError, ValueError):
                pids.add(int(open(path).read()))
        return pids

    return read


@contextlib.contextmanager
def measured(name: str, pids: Callable[[], set[int]]) -> Iterator[dict[str, object]]:
    meter, ended, more = Meter(pids), threading.Event(), {}
    before = meter.last

    def watch() -> None:
        while not ended.wait(0.2):
            meter.sample()

    watcher, began = threading.Thread(target=watch, daemon=True), time.time()
    watcher.start()
    yield more
    took = time.time() - began
    ended.set()
    watcher.join()
    meter.sample()
    cpu_s = round(sum(meter.cpu_s.values()) - meter.cpu_before_s, 1)
    line = {"step": name, "s": round(took, 1), "cpu_s": cpu_s, "before": before, "peak": meter.peak}
    print(json.dumps(line | more), flush=True)


def until(condition: Callable[[], object]) -> None:
    while True:
        with contextlib.suppress(OSError, ValueError):
            if condition():
                return
        time.sleep(0.1)


def status(port: int = 5382) -> dict:
    return json.load(HTTP.open(f"http://127.0.0.1:{port}/status", timeout=10))


def site(*words: str) -> None:
    subprocess.run([SEPTET, "site", words[0], "2", "--dir", "c", *words[1:]], stdout=subprocess.DEVNULL, check=True)


def settle() -> None:
    """Waits until the disk has not changed for so long that old versions have left the memory."""
    before = -100
    while abs(before - (now := disk_mb())) > 2 + now // 100:
        before = now
        time.sleep(15)


def run_step(name: str) -> None:
    replicas = pids_in(f"{SITE}/replica.pid", f"{SITE}/candidate.pid")
    if name in ("restart", "empty"):
        site("stop")
        if name == "empty":
            for folder in glob.glob(f"{SITE}/data/*"):
                shutil.rmtree(folder) if os.path.isdir(folder) else os.remove(folder)
        with measured(name, replicas):
            site("start")
            until(lambda: status()["state"] == "serving")
    elif name in ("warm", "cold"):
        with measured(name, replicas) as more:
            site("recover", *["--cold"] * (name == "cold"))
            more.update({key: status()[f"{key}_bytes"] // 10**6 for key in ("transferred", "state")})
    elif name == "export":
        words = [SEPTET, "export", "--cluster", "c/cluster.json", "--owners", "/dev/null"]
        child = subprocess.Popen(words, stdout=subprocess.DEVNULL)
        with measured(name, lambda: {child.pid}) as more:
            more["status"] = child.wait()
    elif name == "mirror":
        mirror = pids_in("c/mirror-2-1/mirror.pid")
        port = int(re.search(r'http_listen = ".*:(\d+)"', open("c/mirror-2-1/mirror.toml").read())[1])
        until(lambda: status(port)["state"] == "serving")
        (old,) = mirror()
        os.kill(old, signal.SIGKILL)
        until(lambda: mirror() - {old})
        with measured(name, mirror):
            until(lambda: status(port)["state"] == "serving")
    else:
        sys.exit(f"there is no step {name}")


def main() -> None:
    end = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    size, steps, options = sys.argv[1], sys.argv[2:end], sys.argv[end + 1 :]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory() as work, contextlib.chdir(work):
        generate = [f"{BIN}/septet-lab", "zone", size, "--ds-percent", "5", "--owners", "owners", "--registrars", "400"]
        subprocess.run(generate, stdout=open("zone", "w"), check=True)
        words = [SEPTET, "up", "--dir", "c", "--sites", "4", "--refresh", "off", "--workers", "1"]
        words += ["--zone", "zone", "--owners", "owners", *options]
        up = subprocess.Popen(words, stdout=open("up.log", "w"), stderr=subprocess.STDOUT)
        try:
            until(lambda: up.poll() is not None or re.search("^ready", open("up.log").read(), re.M))
            os.remove("zone")
            for name in steps or ["restart", "warm", "cold", "export"]:
                settle()
                run_step(name)
        finally:
            up.terminate()
            up.wait()
            for log in ["up.log", *glob.glob(f"{SITE}/*.log")]:
                print(open(log).read()[-20_000:], file=sys.stderr)


if __name__ == "__main__":
    main()
