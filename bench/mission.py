#!/usr/bin/env python3
"""Prints the scenario of a mission that ends with the loss of the server and of all but the phones that it said it needs.

Usage: bench/mission.py --days 42 --mb 64 --scale 8 > mission.json; lifeboat drill mission.json
"""

import argparse
import json
import random
from collections.abc import Iterable

EVENTS_A_DAY = 400_000  # at 180 phones
PAGE = 16_384


def selector(phones: Iterable[int]) -> str:
    return ",".join(map(str, phones))


def turnover(o: argparse.Namespace) -> tuple[list[int], list[dict]]:
    """Gives the post of every phone that ever serves, and the steps by which staff come and go.

    Each week a quarter leave with no word, the longest-serving first, and a newcomer takes each post at once.
    The last go two days before the end.
    """
    posts = list(range(o.phones))
    queue = random.Random(o.phones).sample(posts, o.phones)
    steps: list[dict] = []
    for day in range(1, int(o.days) - 1 if o.turnover else 0):
        due = round(day * o.phones / 4 / 7) - (len(posts) - o.phones)
        leavers, newcomers = queue[:due], range(len(posts), len(posts) + due)
        posts += [posts[phone] for phone in leavers]
        queue = queue[due:] + list(newcomers)
        at_s = (day - o.days) * 86400
        if due:
            steps.append({"at_s": at_s, "do": "phone_lost", "phones": selector(leavers)})
            steps.append({"at_s": at_s, "do": "phone_joins", "phones": selector(newcomers)})
    return posts, steps


def scenario(o: argparse.Namespace) -> dict:
    day_shift = round(o.phones * 110 / 180)
    posts, changes = turnover(o)
    by_day = selector(phone for phone, post in enumerate(posts) if post < day_shift)
    by_night = selector(phone for phone, post in enumerate(posts) if post >= day_shift)
    shifts = [
        {"phones": by_day, "start_hour": 7, "hours": 12, "off_shift": "away"},
        {"phones": by_night, "start_hour": 19, "hours": 12, "off_shift": "away"},
    ]
    lost = [] if o.spare_all else [{"at_s": 1, "do": "phone_lost", "phones": "all", "but_needed": True, "draw": o.draw}]
    # With shifts, the server dies at 03:00, and the phones of the day shift come back four hours later.
    return {
        "name": f"{o.days:g}d-{o.mb:g}mb-{o.phones}p-scale{o.scale}" + "-shifts" * o.shifts + "-photos" * bool(o.photos) + "-turnover" * o.turnover,
        "events": round(EVENTS_A_DAY * o.days * o.phones / 180 / o.scale),
        "history_hours": 24 * o.days,
        "writes_per_s": 0.05,
        "run_s": 5 * 3600 if o.shifts else 900,
        "photos": {"per_day": o.photos, "kb": 300 / o.scale},
        "phones": {"count": len(posts), "wards": min(6, o.phones // 3)},
        "retention": [{"phones": "all", "scope": "site", "max_mb": o.mb / o.scale}],
        "channels": [{"name": "wire", "mbit_s": 0}],
        "server": {"cores": 4, "page_size": PAGE // o.scale},
        "shifts": shifts if o.shifts else [],
        "local_hour_at_zero": 3,
        "timeline": [
            *changes,
            {"at_s": 0, "do": "server_dies", "disk": "destroyed"},
            *lost,
            {"at_s": 60, "do": "server_starts", "disk": "blank"},
        ],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=float, default=3)
    parser.add_argument("--mb", type=float, default=64, help="each phone's budget")
    parser.add_argument("--phones", type=int, default=180)
    parser.add_argument("--photos", type=int, default=0, help="of 300 kB, a day")
    parser.add_argument("--shifts", action="store_true", help="two shifts, whose phones are away between them")
    parser.add_argument("--turnover", action="store_true", help="a quarter of the staff are replaced each week")
    parser.add_argument("--draw", type=int, default=0, help="which set of phones is spared")
    parser.add_argument("--spare-all", action="store_true", help="only the server is lost")
    parser.add_argument("--scale", type=int, default=1, help="a power of two that divides writes, budgets, pages and photos alike")
    print(json.dumps(scenario(parser.parse_args()), indent=2))


if __name__ == "__main__":
    main()
