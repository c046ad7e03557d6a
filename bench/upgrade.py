#!/usr/bin/env python3
"""Upgrades a site of an earlier release, and destroys its server and two phones at one moment after another.

Usage: bench/upgrade.py EARLIER LATER [SECONDS...]

The earlier binary fills twelve phones until they hold whole copies of a few pages each. Each trial then starts the later
one on a copy of that site, which trades those copies for shares. It exits 0 only if every rebuild has the same history.
"""

import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

NAMES = [f"phone-{n}" for n in range(12)]
WRITES = 3072
BUDGET = "600kB"
PATIENCE_S = 180


class Site:
    """The folders of a site, and the processes that one binary runs on them."""

    def __init__(self, binary: str, root: Path, listen: str) -> None:
        self.binary = binary
        self.root = root
        self.listen = listen
        self.running: dict[str, subprocess.Popen] = {}

    def run(self, *args: str) -> str:
        return subprocess.run([self.binary, *args], cwd=self.root, stdout=subprocess.PIPE, text=True, check=True).stdout

    def start(self, name: str, *args: str) -> subprocess.Popen:
        pipe, null = subprocess.PIPE, subprocess.DEVNULL
        process = subprocess.Popen([self.binary, *args, "--data", name], cwd=self.root, stdin=pipe, stdout=pipe, stderr=null, text=True)
        self.running[name] = process
        return process

    def serve(self, name: str, *args: str) -> None:
        url = self.start(name, "serve", "--listen", self.listen, "--no-mdns", "--rig", '{"PageSize":64}', *args).stdout.readline()
        self.listen = url.strip().removeprefix("rig:")

    def run_phone(self, name: str) -> subprocess.Popen:
        return self.start(name, "phone", "run", "--budget", BUDGET, "--sync", "1s", "--no-mdns")

    def kill(self, *names: str) -> None:
        for process in [self.running.pop(name) for name in names]:
            process.kill()
            process.wait()

    def status(self, name: str) -> dict:
        return json.loads(self.run("status", "--json", "--data", name))


def wait_for(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds() and time.monotonic() < deadline:
        time.sleep(0.2)


def fill(site: Site) -> str:
    """Returns the fingerprint of the history."""
    site.run("init", "--data", "first", "--kit", "kit", "--name", "Ridgeback")
    site.serve("first")
    for name in NAMES:
        site.run("phone", "join", "--data", name, site.run("invite", "--data", "first", "--name", name).strip())
        site.run_phone(name)
    for n in range(WRITES):
        phone = site.running[NAMES[n // 64 % len(NAMES)]]
        body = {"text": random.randbytes(200).hex()}
        print(json.dumps({"type": "patient", "key": f"P-{n % 40}", "kind": "note", "body": body}), file=phone.stdin, flush=True)
        if n % 64 == 63:
            safe = 0
            while safe < 64:
                safe += json.loads(phone.stdout.readline())["state"] == "safe"
    time.sleep(5)
    return site.status("first")["fingerprint"]


def trial(site: Site, seconds: float, fingerprint: str) -> bool:
    site.serve("first")
    for name in NAMES:
        site.run_phone(name)
    time.sleep(seconds)
    site.kill(*site.running)
    left = random.sample(NAMES, len(NAMES) - 2)
    held = [json.loads(site.run("verify", "--json", "--data", name)) for name in left]
    site.serve("blank", "--kit", "kit")
    for name in left:
        site.run_phone(name)
    wait_for(lambda: site.status("blank")["events"] == WRITES)
    status = site.status("blank")
    same = status["fingerprint"] == fingerprint
    shares, runs = sum(h["shares"] for h in held), sum(h["runs"] for h in held)
    print(f"after {seconds:4g} s: {runs} runs and {shares} shares on ten phones; {status['events']} events back, the same: {same}", flush=True)
    return same


def main() -> None:
    earlier, later = (str(Path(path).resolve()) for path in sys.argv[1:3])
    moments = [float(s) for s in sys.argv[3:]] or [0, 0.5, 1, 1.5, 2, 3, 4, 6, 9, 15]
    with tempfile.TemporaryDirectory() as work:
        old = Site(earlier, Path(work, "old"), "127.0.0.1:0")
        old.root.mkdir()
        try:
            fingerprint = fill(old)
        finally:
            old.kill(*old.running)
        passed = []
        for n, seconds in enumerate(moments):
            site = Site(later, shutil.copytree(old.root, Path(work, str(n))), old.listen)
            try:
                passed.append(trial(site, seconds, fingerprint))
            finally:
                site.kill(*site.running)
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()
