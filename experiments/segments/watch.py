#!/usr/bin/env python3
"""Runs a benchmark of the lab, and shows what site 2 takes of memory and writes to its disk.

    watch.py septet-lab recovery --sites 4 --site 2 --size 4000000 --slots none:40,warm:20

Memory is the proportional set size of the site's replicas, so shared pages count once.
A file counts as written once, whatever its number of links.
"""
import glob, os, re, signal, subprocess, sys, tempfile, time

EVERY_S = 5


def memory_mb(site):
    pids, total = set(), 0
    for name in ("replica.pid", "candidate.pid"):
        try:
            pid = int(open(f"{site}/{name}").read())
            rollup = "Pss: 0" if pid in pids else open(f"/proc/{pid}/smaps_rollup").read()
            total += int(re.search(r"Pss:\s+(\d+)", rollup)[1])
            pids.add(pid)
        except (OSError, ValueError, TypeError):
            pass
    return total * 1024 // 10**6


def written_mb(pattern, sizes):
    for path in glob.glob(pattern):
        key = os.path.basename(path).removesuffix(".draft") if "/segments/" in pattern[-14:] else path
        try:
            sizes[key] = max(sizes.get(key, 0), os.stat(path).st_size)
        except OSError:
            pass
    return sum(sizes.values()) // 10**6


signal.signal(signal.SIGTERM, lambda *_: run.terminate())
with tempfile.TemporaryDirectory() as tmp:
    run = subprocess.Popen(sys.argv[1:], env=os.environ | {"TMPDIR": tmp})
    began = shown = time.time()
    images, segments, steps, peak, was_recovering = {}, {}, {}, 0, False
    while run.poll() is None:
        time.sleep(0.1)
        for site in glob.glob(f"{tmp}/*/site-2") + glob.glob(f"{tmp}/*/*/site-2"):
            now, is_recovering = memory_mb(site), os.path.exists(f"{site}/candidate.pid")
            peak = max(peak, now)
            written = [written_mb(f"{site}/data/{pattern}", sizes) for pattern, sizes in
                       [("*/images/*", images), ("segments/*/*", segments), ("*/steps/*", steps)]]
            if is_recovering != was_recovering or time.time() > shown + EVERY_S:
                event = "" if is_recovering == was_recovering else "begins" if is_recovering else "ends"
                print(f"{time.time() - began:5.1f} s  memory {now} MB, peak {peak};  written so far:",
                      "images {} MB, segments {}, journal {}".format(*written),
                      event and f" a recovery {event}", flush=True)
                shown, peak, was_recovering = time.time(), 0, is_recovering
sys.exit(run.returncode)
