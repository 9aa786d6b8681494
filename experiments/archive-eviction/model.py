#!/usr/bin/env python3
"""Which of the other registrars' changes can still be proven after one registrar's flood?

The others make 20 changes a second for 30 days, and go on during the flood. An archive has room for a
fixed number of volumes. Each rule says which volume goes when it is full. See
journal/bug-k7-flood-shortens-the-history.md.
"""
from collections.abc import Callable
from typing import NamedTuple

CHANGES_PER_VOLUME, NAMED_IN_BOOKS, QUIET_RATE, DAY_S = 20_000, 20_000, 20, 86_400


class Volume(NamedTuple):
    number: int
    end_s: float
    span_s: float


Rule = Callable[[list[Volume]], int]


def oldest(kept: list[Volume]) -> int:
    return 0


def least_age(kept: list[Volume]) -> int:
    """Nothing goes before it is 30 days old, so a full archive refuses the newest."""
    return 0 if kept[-1].end_s - kept[0].end_s > 30 * DAY_S else -1


def densest(kept: list[Volume]) -> int:
    """Before that age, the volume of the older half that spans the least time goes."""
    return oldest(kept) if least_age(kept) == 0 else min(range(len(kept) // 2 + 1), key=lambda at: kept[at].span_s)


def run(rule: Rule, room: int, flood_rate: int, flood_s: float) -> str:
    kept: list[Volume] = []
    now_s, number, spans = 0.0, 0, []
    for rate, length_s in (QUIET_RATE, 30 * DAY_S), (QUIET_RATE + flood_rate, flood_s), (QUIET_RATE, DAY_S):
        first, span_s = number, CHANGES_PER_VOLUME / rate
        for _ in range(int(length_s / span_s)):
            now_s += span_s
            kept.append(Volume(number, now_s, span_s))
            number += 1
            if len(kept) > room:
                del kept[rule(kept)]
        spans.append(range(first, number))
    proven = {it.number for it in kept if it.number >= number - NAMED_IN_BOOKS}
    return " / ".join(f"{100 * len(proven.intersection(it)) // len(it)}%" for it in spans)


print("Kept from before the flood / during it / the day after")
for room, flood_rate, hours in (6_000, 10_000, 1), (6_000, 10_000, 6), (6_000, 10_000, 12), (20_000, 10_000, 12), (6_000, 1_000, 120):
    results = [run(rule, room, flood_rate, hours * 3600) for rule in (oldest, least_age, densest)]
    print(f"| {room:,} | {flood_rate:,} a second for {hours} h | {' | '.join(results)} |")
