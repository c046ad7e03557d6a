#!/usr/bin/env python3
"""Rehearses without pause through a drill's lead-in, and prints how long that took and how long live writes waited.

Usage: bench/rehearsal.py BINARY SCENARIO [--idle]

The scenario needs a lead_in_s of about two minutes, and no fault. With --idle nothing is rehearsed, for comparison.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

MARGIN_S = 10  # the start of the lead-in, in which the first rehearsal has not begun


def drill_time(log: Path) -> float:
    """The drill's clock, which reaches zero at the end of the lead-in."""
    return float((["-inf"] + re.findall(r"t=(-?[\d.]+)", log.read_text()))[-1])


def rehearse(binary: str, root: Path) -> None:
    folder = next(root.glob("*/site/servers/A"))
    result = json.loads(subprocess.run([binary, "rehearse", "--json", "--data", folder], capture_output=True).stdout or "null")
    if result:
        print(" ".join(result["summary"]), flush=True)


def print_waits(history: Path, lead_in: float) -> None:
    with history.open() as lines:
        writes = [w for w in map(json.loads, lines) if MARGIN_S - lead_in < w["t"] < -2]
    for state in ["stamped", "safe"]:
        waits = sorted(1000 * (w[state] - w["t"]) for w in writes if state in w)
        print(f"{len(waits)} of {len(writes)} writes {state}: {waits[len(waits) // 2]:.0f} ms, and {waits[len(waits) * 99 // 100]:.0f} at p99")


def main(binary: str, scenario: str, *flags: str) -> None:
    lead_in = json.loads(Path(scenario).read_text())["lead_in_s"]
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        with (root / "log").open("w") as log:
            drill = subprocess.Popen([binary, "drill", scenario, "--out", root / "out"], stderr=log, env={**os.environ, "TMPDIR": name})
        while drill.poll() is None:
            if "--idle" not in flags and -lead_in < drill_time(root / "log") < 0:
                rehearse(binary, root)
            time.sleep(0.2)
        print_waits(root / "out" / "history.jsonl", lead_in)


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
