#!/usr/bin/env python3
"""Prints the scenario of a mission that ends with the loss of the server and of all but the phones that it said it needs.

Usage: bench/mission.py --days 42 --mb 64 --scale 8 > mission.json; lifeboat drill mission.json
"""

import argparse
import json

EVENTS_A_DAY = 400_000  # at 180 phones
PAGE = 16_384


def scenario(o: argparse.Namespace) -> dict:
    day_shift = round(o.phones * 110 / 180)
    shifts = [
        {"phones": f"0-{day_shift - 1}", "start_hour": 7, "hours": 12, "off_shift": "away"},
        {"phones": f"{day_shift}-{o.phones - 1}", "start_hour": 19, "hours": 12, "off_shift": "away"},
    ]
    # With shifts, the server dies at 03:00, and the phones of the day shift come back four hours later.
    return {
        "name": f"{o.days:g}d-{o.mb:g}mb-{o.phones}p-scale{o.scale}" + "-shifts" * o.shifts + "-photos" * bool(o.photos),
        "events": round(EVENTS_A_DAY * o.days * o.phones / 180 / o.scale),
        "history_hours": 24 * o.days,
        "writes_per_s": 0.05,
        "run_s": 5 * 3600 if o.shifts else 900,
        "photos": {"per_day": o.photos, "kb": 300 / o.scale},
        "phones": {"count": o.phones, "wards": min(6, o.phones // 3)},
        "retention": [{"phones": "all", "scope": "site", "max_mb": o.mb / o.scale}],
        "channels": [{"name": "wire", "mbit_s": 0}],
        "server": {"cores": 4, "page_size": PAGE // o.scale},
        "shifts": shifts if o.shifts else [],
        "local_hour_at_zero": 3,
        "timeline": [
            {"at_s": 0, "do": "server_dies", "disk": "destroyed"},
            {"at_s": 1, "do": "phone_lost", "phones": "all", "but_needed": True},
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
    parser.add_argument("--scale", type=int, default=1, help="a power of two that divides writes, budgets, pages and photos alike")
    print(json.dumps(scenario(parser.parse_args()), indent=2))


if __name__ == "__main__":
    main()
