#!/usr/bin/env python3
"""load.py NAMES CHANGES_PER_S SECONDS: how long a change takes from BIND's reply until a site serves it."""

import random
import re
import signal
import socket
import struct
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import scene

BATCHES_PER_S = 20
HOT_NAMES = 100


def wire(name: str) -> bytes:
    return b"".join(bytes([len(it)]) + it.encode() for it in name.split("."))


def label(number: int) -> str:
    return f"d{number * 2654435761 % 2**32:x}.quill."


def update(names: set[str], version: int) -> bytes:
    server = wire(f"v{version}.example.")
    change = struct.pack(">HHIH", 2, 1, 3600, len(server)) + server
    body = b"".join(wire(it) + struct.pack(">HHIH", 2, 255, 0, 0) + wire(it) + change for it in names)
    message = struct.pack(">6H", version, 0x2800, 1, 0, 2 * len(names), 0) + wire("quill.") + b"\0\6\0\1" + body
    return struct.pack(">H", len(message)) + message


def lag_s(name: str, version: int, began: float) -> float:
    """Until the site has that version of the name, or a later one."""
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(1)
        while time.monotonic() - began < 120:
            client.sendto(struct.pack(">6H", 1, 0, 1, 0, 0, 0) + wire(name) + b"\0\2\0\1", ("127.0.0.1", scene.SITE))
            try:
                found = re.search(rb"v(\d+)\x07example", client.recv(4096))
                if found and int(found[1]) >= version:
                    break
            except TimeoutError:
                pass
            time.sleep(0.02 + (time.monotonic() - began) / 20)
    return time.monotonic() - began


def usage(pid: int) -> tuple[float, int]:
    """Its CPU seconds, and the bytes that it has passed to write calls."""
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / 100, int(Path(f"/proc/{pid}/io").read_text().split()[3])


def memory(pid: int) -> str:
    return " ".join(" ".join(re.findall(r"Vm(?:HWM|RSS).*", Path(f"/proc/{pid}/status").read_text())).split())


def load(pid: int, size: int, rate: int, seconds: int, first_version: int = 1) -> None:
    """A fifth of the changes go to a hundred names. One such name and one other are timed in each batch."""
    dice, lags, count = random.Random(first_version), [], 0
    before, began = usage(pid), time.monotonic()
    with socket.create_connection(("127.0.0.1", scene.PRIMARY)) as primary, ThreadPoolExecutor(64) as pool:
        while (elapsed := time.monotonic() - began) < seconds:
            due = min(int(elapsed * rate) - count, 800)
            if due < max(2, rate // BATCHES_PER_S):
                time.sleep(0.005)
                continue
            hot = [label(dice.randrange(HOT_NAMES)) for _ in range(max(1, due // 5))]
            cold = [label(dice.randrange(HOT_NAMES, size)) for _ in range(due - len(hot))]
            version, count = first_version + len(lags), count + due
            primary.sendall(update({*hot, *cold}, version))
            assert primary.recv(65536)[5] & 15 == 0
            lags.append([pool.submit(lag_s, it[0], version, time.monotonic()) for it in (cold, hot)])
    scene.wait("all is saved", lambda: scene.metrics()["pending_names"] == 0, 300)
    cpu_s, written = (after - earlier for after, earlier in zip(usage(pid), before))
    print(f"{count} changes in {len(lags)} batches: {cpu_s / count * 1e6:.0f} µs and {written // count} bytes each")
    for kind, column in zip(("other", "busy"), zip(*lags)):
        times = sorted(it.result() for it in column)
        print(f"  {kind} names, p50, p99 and worst:", [round(times[int(it * (len(times) - 1))], 2) for it in (0.5, 0.99, 1)])
    print(" ", memory(pid), scene.metrics(), flush=True)


def set_up(folder: Path, size: int) -> None:
    with open(folder / "zone", "w") as zone:
        zone.write("quill. 3600 SOA a.example. b.example. 1 3600 600 86400 300\nquill. 3600 NS a.example.\n")
        zone.writelines(f"{label(it)} 3600 NS {n}.example.net.\n" for it in range(size) for n in "ab")
        zone.write(f"; septet: end of {2 * size + 2} lines\n")
    scene.start_cluster(folder, 3600)
    scene.start_bind(folder, False, "allow-update { 127.0.0.1; }; max-ixfr-ratio unlimited;")
    scene.wait("BIND answers", lambda: "SOA" in scene.dig(scene.PRIMARY, "quill. SOA"), 600)


def start(folder: Path, what: str) -> "scene.subprocess.Popen[bytes]":
    follower = scene.follow(folder, "--max-change 100")
    took_s = scene.wait_for_log(folder, "ready", 1800)
    megabytes = (folder / "state/copies.redb").stat().st_blocks * 512 // 10**6
    print(f"{what}: {took_s:.1f} s, {usage(follower.pid)[0]} s of CPU, {megabytes} MB on disk,", memory(follower.pid), flush=True)
    return follower


if __name__ == "__main__":
    size, rate, seconds = map(int, sys.argv[1:])
    with tempfile.TemporaryDirectory() as name:
        try:
            set_up(Path(name), size)
            follower = start(Path(name), "first start")
            load(follower.pid, size, rate, seconds)
            scene.stop(follower, signal.SIGKILL)
            start(Path(name), "after a kill")
        finally:
            scene.stop_all()
