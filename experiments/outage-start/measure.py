#!/usr/bin/python3
"""Freezes three of seven replicas under updates, and prints when each survivor serves again.

Usage: measure.py BINARIES [OPTION of `septet-lab up`]...   It needs dnspython, and ports 5300 to 5499.
"""
import json
import os
import random
import signal
import subprocess as sp
import sys
import tempfile
import threading
import time
from pathlib import Path

import dns.exception
import dns.message
import dns.query

BIN = Path(sys.argv[1]).resolve()
NAMES = 2000


def ask(port: int, began: float, replies: list[tuple[int, float, float, bool]]) -> None:
    query = dns.message.make_query(f"d{random.randrange(NAMES)}.quill.", "NS", want_dnssec=True)
    sent = time.monotonic() - began
    try:
        is_answer = dns.query.udp(query, "127.0.0.1", 3, port).rcode() == 0
    except dns.exception.Timeout:
        is_answer = False
    replies.append((port, sent, time.monotonic() - began, is_answer))


def measure(home: Path) -> None:
    zone = "$TTL 60\n@ SOA a. b. 1 1 1 1 1\n@ NS a.\n" + "".join(f"d{k} NS a.\n" for k in range(NAMES))
    (home / "zone").write_text(zone)
    (home / "script").write_text("".join(f"update add n{k}.quill. 60 NS a.\nsend\n" for k in range(999)))
    options = ["--origin", "quill.", "--zone", home / "zone", "--workers", "1", "--refresh", "off"]
    up = sp.Popen([BIN / "septet-lab", "up", "--dir", home / "c", *options, *sys.argv[2:]], stdout=sp.PIPE, stderr=sp.DEVNULL, text=True)
    frozen: list[int] = []
    try:
        assert up.stdout and any(line.startswith("ready") for line in up.stdout)
        cluster = json.loads((home / "c/cluster.json").read_text())
        key = home / "c" / cluster["registrars"][0]["sig0_private_key_file"]
        time.sleep(4)
        command = [BIN / "septet", "update", "--cluster", home / "c/cluster.json", "--key", key]
        updates = sp.Popen(command, stdin=(home / "script").open(), stdout=sp.DEVNULL, stderr=sp.DEVNULL)
        time.sleep(2 + random.random())
        replicas = random.sample(cluster["replicas"], 7)
        frozen = [int((home / "c" / it["pid_file"]).read_text()) for it in replicas[:3]]
        for pid in frozen:
            os.kill(pid, signal.SIGSTOP)
        began, ports = time.monotonic(), [it["dns_port"] for it in replicas[3:]]
        replies: list[tuple[int, float, float, bool]] = []
        while time.monotonic() < began + 6:
            for port in ports:
                threading.Thread(target=ask, args=(port, began, replies)).start()
            time.sleep(0.04)
        time.sleep(3)
        updates.kill()
    finally:
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
        up.terminate()
        up.wait()
    # A single refusal later on is of a name whose neighbour is in doubt.
    back = [min((came for at, sent, came, ok in replies if at == port and ok and sent > 1.5), default=99) for port in ports]
    refused = sum(not ok for _, sent, _, ok in replies if sent > max(back))
    print("frozen", sorted(it["id"] for it in replicas[:3]), "answers again after", [round(it, 2) for it in sorted(back)], "s; refused later:", refused)


with tempfile.TemporaryDirectory() as folder:
    os.environ["XDG_STATE_HOME"] = folder
    measure(Path(folder))
