#!/usr/bin/python3
"""marked.py RUN...

Holds every answer of an honest site or the `fresh` guard, marked or not and at any number of faults, to every saved update of its name,
and to every serial that one of them gave before. The judge asks less beyond two faults. It does not read NSEC3 records.
"""
import bisect, collections, itertools, json, re, sys


def rising(pairs):
    """Returns a function from a time to the highest value that came before it."""
    pairs.sort()
    times, tops = [it[0] for it in pairs], [0, *itertools.accumulate((it[1] for it in pairs), max)]
    return lambda time: tops[bisect.bisect_left(times, time)]


failed = False
for run in sys.argv[1:]:
    hostile = re.search(r"'-hostile' '(.*?)'", open(f"{run}/judge-again").read())[1].split(",")
    saved, deleted, answers = collections.defaultdict(list), set(), []
    for line in open(f"{run}/history.jsonl"):
        line = json.loads(line)
        if it := line.get("U"):
            if it.get("Delete"): deleted.add(it["Name"])
            if it["Kind"] in ("once", "step") and it["Decided"] and it["Rcode"] == 0: saved[it["Name"]].append((it["Decided"], it["Version"]))
        elif (it := line.get("A")) and it["Server"] <= 8 and str(it["Server"]) not in hostile and it.get("Got") and it.get("Rcode", 0) in (0, 3): answers.append(it)
    def serial(it): return max(it.get("Serial", 0), it.get("Trailer", 0))
    floors, shown = {name: rising(it) for name, it in saved.items()}, rising([(it["Got"], serial(it)) for it in answers])
    named = [it for it in answers if it["Name"] in floors and (it["Value"] > 0 or it["Value"] == -1 and it["Name"] not in deleted) and floors[it["Name"]](it["Sent"])]
    dated = [it for it in answers if serial(it)]
    stale, fallen = [it for it in named if it["Value"] < floors[it["Name"]](it["Sent"])], [it for it in dated if serial(it) < shown(it["Sent"])]
    def marked(some): return sum(it.get("EDE") == 3 for it in some)
    print(f"{run}: {len(stale)} stale of {len(named)} ({marked(named)} marked), {len(fallen)} fallen serials of {len(dated)} ({marked(dated)} marked)", *stale[:2], *fallen[:2], sep="\n    ", flush=True)
    failed |= bool(stale or fallen)
sys.exit(failed)
