#!/usr/bin/env python3
"""Follows Knot, BIND, NSD and PowerDNS, signed and unsigned, and compares the zones after each change."""

import os
import random
import signal
import sys
import tempfile
import time
from pathlib import Path

import scene
from scene import BIN, PRIMARY, SECRET, run, wait

APEX = "quill. 3600 SOA a.nic.example. b.nic.example. {} 3600 600 86400 300\nquill. 3600 NS a.nic.example.\n"
PRIMARIES = {"knot": scene.start_knot, "bind": scene.start_bind, "nsd": scene.start_nsd, "powerdns": scene.start_powerdns}


def delegation(name: str, dice: random.Random) -> str:
    ttl = dice.choice([3600, 86400])
    text = f"{name} {ttl} NS NS{dice.randrange(9)}.Example.net.\n"
    if dice.random() < 0.3:
        text += f"{name} {ttl} NS ns.{name}\nns.{name} 300 A 192.0.2.{dice.randrange(255)}\n"
    if dice.random() < 0.3:
        text += f"{name} 300 DS {dice.randrange(65536)} 13 2 {dice.randbytes(32).hex()}\n"
    return text


def data(text: str) -> set[tuple[str, ...]]:
    rows = (line.lower().split() for line in text.splitlines() if not line.startswith(";"))
    return {(*it[:4], "".join(it[4:])) for it in rows if it[3:4] in (["ns"], ["ds"], ["a"], ["aaaa"])}


def try_one(kind: str, signs: bool, folder: Path, dice: random.Random) -> None:
    names = {f"n{it}.quill.": "" for it in range(3000)} | {"x.sub.quill.": ""}
    names = {name: delegation(name, dice) for name in names}

    def write(serial: int) -> None:
        text = APEX.format(serial) + "".join(names.values())
        (folder / "zone").write_text(text + f"; septet: end of {text.count(chr(10))} lines\n")
        if kind == "nsd" and signs:
            run("[ -e K*.key ] || ldns-keygen -a ECDSAP256SHA256 -k quill.; ldns-signzone -n zone $(basename K*.key .key)", folder)

    def matches() -> bool:
        theirs = scene.dig(PRIMARY, f"-y hmac-sha256:xfr:{SECRET} quill. AXFR")
        return data(theirs) == data(run(f"{BIN}/septet export --cluster up/cluster.json", folder))

    write(1000)
    scene.start_cluster(folder)
    names["first.quill."] = delegation("first.quill.", dice)
    write(2000)
    primary = PRIMARIES[kind](folder, signs)
    wait("the primary answers", lambda: ("RRSIG" if signs else "SOA") in scene.dig(PRIMARY, "+dnssec quill. SOA"))
    follower = scene.follow(folder, "--max-change 100")
    scene.wait_for_log(folder, "ready")
    assert matches()
    lags = []
    for serial in range(3000, 7000, 1000):
        time.sleep(1.1)  # Some tell a new file by its second.
        for name in dice.sample(sorted(it for it in names if it.startswith("n")), 60):
            names[name] = delegation(name, dice) if dice.random() < 0.6 else ""
        # A cut moves up and down again, and a delegation leaves orphan glue and returns.
        is_odd = serial % 2000 > 0
        names["x.sub.quill."] = delegation("sub.quill." if is_odd else "x.sub.quill.", dice)
        names["host.quill."] = "host.quill. 60 NS ns.host.quill.\n" * is_odd + "ns.host.quill. 60 A 192.0.2.1\n"
        names[f"s{serial}"] = f"s{serial}.quill. 60 NS marker.example.\n"
        write(serial)
        if kind == "powerdns":
            run(f"{os.environ.get('PDNS', '')}/usr/bin/pdns_control --config-dir=. bind-reload-now quill", folder)
        elif kind == "knot":
            run("knotc -c knot.conf -b zone-reload quill.", folder)
        else:
            primary.send_signal(signal.SIGHUP)
        wait("the primary has it", lambda: "marker" in scene.dig(PRIMARY, f"s{serial}.quill. NS"))
        if serial == 5000:
            time.sleep(dice.random() / 2)
            scene.stop(follower, signal.SIGKILL)
            follower = scene.follow(folder, "--max-change 100")
        lags.append(wait("the cluster has it", lambda: "marker" in scene.dig(scene.SITE, f"s{serial}.quill. NS")))
        wait("the zones match", matches, 15)
    wait("nothing is skipped", lambda: scene.metrics()["skipped_names"] == 0, 10)
    whole = (folder / "follow.log").read_text().count("whole zone")
    print(f"{kind}, {'signed' if signs else 'unsigned'}: lags {[round(it, 2) for it in lags]} s, {whole} AXFR since the kill")
    print(run("grep -i notif primary.log | tail -1", folder), end="", flush=True)


for kind in sys.argv[1:] or PRIMARIES:
    for signs in False, True:
        with tempfile.TemporaryDirectory() as name:
            try:
                try_one(kind, signs, Path(name), random.Random(kind))
            except AssertionError:
                print(run("tail -n 15 follow.log primary.log || true", Path(name)))
                raise
            finally:
                scene.stop_all()
