#!/usr/bin/env python3
"""Measures how soon writes are quick again after more have come than the Wi-Fi can carry one by one.

Usage: bench/surge.py PROGRAM [--seed N] [--rate WRITES_PER_S]

The site of busy-day-wifi.json writes 300 times a second, then at the higher rate for 30 s, and then 300
again. This prints the p99 from due to safe for each five seconds, and last when the slowness ended. Run it from the
repository's root.
"""

import argparse
import json
import random
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

USUAL_RATE = 300
HISTORY = 100_000
START, SURGE_START, SURGE_END, END = 0, 20, 50, 100
SLOW_S = 1.0  # an ordinary day's p99 is under half of this


def live_times(seed: int, surge_rate: float) -> list[float]:
    """Draws when each write after the history is due."""
    draw = random.Random(seed)
    times: list[float] = [START]
    while times[-1] < END - 1:
        rate = surge_rate if SURGE_START <= times[-1] < SURGE_END else USUAL_RATE
        times.append(times[-1] + draw.expovariate(rate))
    return times


def write_events(path: Path, seed: int, surge_rate: float) -> None:
    """Takes the drill's own writes, and gives the last of them the surge's times."""
    times = live_times(seed, surge_rate)
    dump = ["go", "run", "./internal/harness/drill/workload/dump", "-hours", "6", "-seed", str(seed)]
    lines = subprocess.check_output([*dump, "-events", str(HISTORY + len(times))], text=True).splitlines()
    live = [json.dumps(json.loads(line) | {"t": t}) for line, t in zip(lines[HISTORY:], times, strict=False)]
    path.write_text("\n".join(lines[:HISTORY] + live) + "\n")


def report(history: Path) -> None:
    """Prints the waits of the live writes."""
    waits: dict[int, list[float]] = defaultdict(list)
    last_slow: float = SURGE_END
    for line in history.read_text().splitlines():
        write = json.loads(line)
        if write["t"] >= START:
            wait = write.get("safe", float("inf")) - write["t"]
            waits[int(write["t"] // 5 * 5)].append(wait)
            if wait > SLOW_S:
                last_slow = max(last_slow, write["t"])
    for start, some in sorted(waits.items()):
        print(f"from {start:3} s: {len(some):5} writes, p99 {sorted(some)[len(some) * 99 // 100]:.2f} s")
    print(f"the last write that took over {SLOW_S:.0f} s was due {last_slow - SURGE_END:.1f} s after the surge")


def main() -> None:
    """Plays one surge."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=float, default=1000)
    args = parser.parse_args()
    scenario = json.loads(Path("bench/scenarios/busy-day-wifi.json").read_text())
    scenario |= {"name": "surge", "seed": args.seed, "run_s": END, "lead_in_s": END - START, "timeline": []}
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "surge.json").write_text(json.dumps(scenario))
        write_events(folder / "events.jsonl", args.seed, args.rate)
        files = ["--events", folder / "events.jsonl", "--out", folder / "out"]
        subprocess.run([args.program, "drill", folder / "surge.json", *files], check=True)
        report(folder / "out" / "history.jsonl")


if __name__ == "__main__":
    main()
