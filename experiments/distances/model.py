#!/usr/bin/env python3
"""Prints an update's time in ms for a table of seven sites. The second is the chair, and the sixth its deputy."""

import csv
import sys
from collections.abc import Iterable

CHAIR, DEPUTY = 1, 5
SITES = range(7)
BYSTANDERS = [site for site in SITES if site not in (CHAIR, DEPUTY)]
# The sites that wait for the word of three bystanders.
WAITING = {"all": list(SITES), "leaders": [CHAIR, DEPUTY], "none": []}
# The signature shares that an acknowledgment waits for.
SHARES = {"Ed25519": 3, "algorithm 13": 5, "unsigned": 0}


def acknowledgments(delay: list[list[float]], client: int, waiting: list[int], shares: int) -> list[float]:
    """When each site acknowledges."""

    def heard(site: int, times: list[float], count: int, senders: Iterable[int] = SITES) -> float:
        return sorted([0.0] + [times[sender] + delay[sender][site] for sender in senders])[count]

    proposed = [delay[client][CHAIR] + delay[CHAIR][site] for site in SITES]
    notarized = [max(proposed[site], heard(site, proposed, 5)) for site in SITES]
    final = [heard(site, notarized, 5) for site in SITES]
    remote = sorted(SITES, key=lambda site: delay[CHAIR][site])[5:]
    fenced = [proposed[site] if site in remote else notarized[site] for site in SITES]
    attested = [heard(site, final, 3, BYSTANDERS) if site in waiting else 0.0 for site in SITES]
    return [max(final[it], heard(it, fenced, 7), attested[it], heard(it, final, shares)) for it in SITES]


def main() -> None:
    with open(sys.argv[1], encoding="utf-8") as file:
        rows = list(csv.reader(file))[1:]
    delay = [[int(cell) / 2 for cell in row[1:]] for row in rows]
    print("who waits for bystanders, signing:", *(row[0] for row in rows), sep="\t")
    for who, waiting in WAITING.items():
        for signing, shares in SHARES.items():
            times = []
            for client in SITES:
                sent = acknowledgments(delay, client, waiting, shares)
                times.append(sorted(sent[site] + delay[site][client] for site in SITES)[2])
            print(f"{who}, {signing}:", *(round(time) for time in times), sep="\t")


if __name__ == "__main__":
    main()
