"""What a thief of sites' files and memory can get: B9, B10 and D47. It follows docs/DESIGN.md, and shares no code with Septet."""
import base64, contextlib, itertools, json, subprocess, threading, time
from pathlib import Path
from rig import ALL

P, ORDER = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
BASE = (15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, P) % P)
ERASED_WITHIN_S = 10


def add(a, b):
    both = D * a[0] * b[0] * a[1] * b[1] % P
    return (a[0] * b[1] + a[1] * b[0]) * pow(1 + both, -1, P) % P, (a[1] * b[1] + a[0] * b[0]) * pow(1 - both, -1, P) % P


def public(secret):
    point = (0, 1)
    for bit in bin(secret)[2:]: point = add(add(point, point), BASE) if bit == "1" else add(point, point)
    return (point[1] | (point[0] & 1) << 255).to_bytes(32, "little")


def weight(dealer, dealers):
    product = 1
    for other in set(dealers) - {dealer}: product = product * other * pow(other - dealer, -1, ORDER) % ORDER
    return product


class Robber:
    """Copies every secret that any site stores, and notes when it last saw each at that site."""

    def __init__(self, r):
        self.r, self.last_seen, self.periods, self.lock = r, {}, {}, threading.Lock()
        self.zone_key = base64.b64decode(json.load(open(r.cluster))["dnskey"].split()[-1])
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self):
        while self.r.recording:
            for site in ALL:
                with contextlib.suppress(OSError), self.lock:
                    for file in (self.r.folder(site) / "secrets").glob("*/*-*"):
                        body = file.read_bytes()[:-32]  # Formats come before the secrets, and a checksum after them.
                        words = [body[at:at + 32] for at in range(len(body) % 32, len(body), 32)]
                        if not words or bytes(32) in words: continue
                        for word in words: self.last_seen[site, word] = (time.time(), f"{file.parent.name}/{file.name}")
                        if file.name.startswith("summands") and len(words) == 45: self.periods.setdefault(file.name, {})[site] = set(zip(*[iter(words)] * 3))
            time.sleep(0.03)

    def key_from(self, pairs):
        """The zone's private key, if it is the sum of these summands: the plain one at the founding, and later under any three dealers' weights."""
        sums = [sum(int.from_bytes(it[n], "little") for it in pairs) for n in range(3)]
        guesses = (sum(weight(dealer, dealers) * part for dealer, part in zip(dealers, sums)) % ORDER for dealers in itertools.combinations(ALL, 3))
        return next((it for it in [sum(sums) % ORDER, *guesses] if public(it) == self.zone_key), None)

    def rob(self, site):
        """Searches all files and processes of a site for the key, for what the site has erased, and for other sites' secrets."""
        began, warden = time.time(), self.r.processes[f"site-{site}"].pid
        with self.lock: seen, periods = dict(self.last_seen), {name: dict(it) for name, it in self.periods.items()}
        whole = [it for it in periods.values() if len(it) >= 3][-1]
        key = self.key_from(set().union(*list(whole.values())[:3]))
        assert key, "the control failed: three sites' summands of one period must give the key"
        key = key.to_bytes(32, "little")
        places = [warden, *self.r.pids(site), *[it for it in self.r.folder(site).rglob("*") if it.is_file()]]
        said = subprocess.run([self.r.witness, "search", *map(str, places)], input=" ".join(it.hex() for it in {key, *[word for _, word in seen]}), text=True, capture_output=True, check=True).stdout
        found = {(bytes.fromhex(word), place) for word, place in map(str.split, said.splitlines())}
        assert any(place.isdigit() for _, place in found), "the control failed: a replica's memory must hold the keys that it uses"
        def where(place): return "the warden" if place == str(warden) else "a replica" if place.isdigit() else place
        self.r.note("safe: no site holds the zone's private key", key not in dict(found) or f"site {site}")
        old = {f"{seen[site, word][1]} in {where(place)}" for word, place in found if seen.get((site, word), [began])[0] < began - ERASED_WITHIN_S}
        self.r.note("safe: what a site has erased is in none of its files and processes", not old or f"site {site}: {sorted(old)}")
        newest = {}
        for (_, word), (at, name) in seen.items(): newest[word] = max(newest.get(word, (0, "")), (at, name))
        # A dealer knows its own summands for the others, until the period that they are for has begun.
        first = {word: name for name, it in periods.items() if len(it) == 7 for pairs in it.values() for pair in pairs for word in pair}
        foreign = {f"{newest[word][1]} in {where(place)}" for word, place in found if word != key and (site, word) not in seen and (word in first or newest[word][0] < began - ERASED_WITHIN_S)}
        self.r.note("safe: no site holds another's secrets", not foreign or f"site {site}: {sorted(foreign)}")

    def compare(self):
        for name, sites in self.periods.items():
            for two in itertools.combinations(sites, 2):
                self.r.note("safe: two sites lack a summand of each key period", len(sites[two[0]] | sites[two[1]]) == 20 or f"{name}: {two}")
        words = [{word for pairs in sites.values() for pair in pairs for word in pair} for sites in self.periods.values()]
        self.r.note("safe: no summand serves in two key periods", sum(map(len, words)) == len(set().union(*words)) or "one does")
        self.r.say(len(self.periods), "key periods were robbed")
