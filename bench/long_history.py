#!/usr/bin/env python3
"""Times a server's restart on a long history, on two cores, and prints a row of a table for each restart. Needs Linux.

Usage: go run ./internal/harness/drill/grow/site -dir SITE -events 67000000 -url https://127.0.0.1:7443
       bench/long_history.py BINARY SITE --listen 127.0.0.1:7443

It works on the site in place, which takes 140 bytes an event. The first start has every core, and is not timed: it makes the
server's caches, and enrols one phone. Each timed start follows a kill -9. The phone then starts with a write waiting, the
reads are made one after another, and the phone makes a few more writes. The peak memory is of all that.
"""

import argparse
import datetime
import json
import os
import re
import subprocess
import threading
import time
from pathlib import Path

from reads import Site, peak_mib

# A lone phone's writes never leave its outbox. With many more, its own start would be most of the time to the first stamp.
WRITES = 200
CARD_BYTES_A_SECOND = 30e6


def vitals(n: int) -> bytes:
    return b'{"type":"patient","key":"BENCH-%d","kind":"vitals","body":{"pulse":%d}}\n' % (n % 500, 60 + n % 40)


def reads() -> dict[str, str]:
    yesterday = datetime.datetime.now(datetime.timezone.utc).date() - datetime.timedelta(days=1)
    return {"board": "board?partial", "report": f"report?partial&day={yesterday}", "blood": "blood?partial&in_stock"}


class Mission(Site):
    def __init__(self, binary: str, root: Path, listen: str) -> None:
        super().__init__(binary, root)
        self.address = listen

    def listen(self, cores: list[int]) -> None:
        command = ["taskset", "-c", ",".join(map(str, cores)), self.binary, "serve", "--data", "server", "--listen", self.address, "--no-mdns"]
        with open(self.root / "server.log", "ab") as log:
            self.server = subprocess.Popen(command, cwd=self.root, stdout=subprocess.PIPE, stderr=log)
        self.running.append(self.server)
        self.server.stdout.readline()

    def start_phone(self) -> None:
        self.phone = self.start("phone", "run", "--data", "phone", "--no-mdns", "--server", "https://" + self.address)
        threading.Thread(target=self.phone.stderr.read, daemon=True).start()

    def write(self, writes: int) -> None:
        """Returns once the phone has had so many more writes stamped."""
        lines = b"".join(map(vitals, range(writes)))
        threading.Thread(target=lambda: (self.phone.stdin.write(lines), self.phone.stdin.flush())).start()
        waiting: set[str] = set()
        while writes:
            notice = json.loads(self.phone.stdout.readline())
            if notice.get("state") == "local":
                waiting.add(notice["id"])
            elif notice.get("id") in waiting:
                waiting.remove(notice["id"])
                writes -= 1

    def read(self, path: str) -> None:
        """Asks again after each word of progress, as the console does."""
        while True:
            try:
                for _ in self.get(path):
                    pass
                return
            except RuntimeError as refusal:
                if '"progress"' not in str(refusal) and not str(refusal).startswith("503"):
                    raise
                time.sleep(0.02)

    def kill(self) -> None:
        while self.running:
            process = self.running.pop()
            process.kill()
            process.wait()

    def prepare(self, paths: list[str]) -> int:
        """Returns how many events the site has."""
        self.listen(sorted(os.sched_getaffinity(0)))
        time.sleep(1)
        while (status := json.loads(self.run("status", "--data", "server", "--json")))["missing"] or not status["stamping"]:
            time.sleep(1)
        if not (self.root / "phone").exists():
            self.run("phone", "join", "--data", "phone", self.run("invite", "--data", "server", "--name", "bench"))
        self.token = self.run("token", "--data", "server", "--name", f"bench-{time.time():.0f}")
        self.start_phone()
        self.write(WRITES)
        for path in paths:
            self.read(path)
        time.sleep(15)
        self.kill()
        return status["events"]

    def drop_from_page_cache(self) -> None:
        for path in (self.root / "server").rglob("*"):
            if path.is_file():
                with open(path, "rb") as file:
                    os.fsync(file.fileno())
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def bytes_from_disk(self) -> int:
        return int(re.findall(r"read_bytes: (\d+)", Path(f"/proc/{self.server.pid}/io").read_text())[0])

    def restart(self, paths: list[str], cold: bool) -> list[str]:
        if cold:
            self.drop_from_page_cache()
        began, read_before = time.monotonic(), 0

        def lap() -> str:
            nonlocal began, read_before
            seconds, read = time.monotonic() - began, self.bytes_from_disk() - read_before
            began, read_before = began + seconds, read_before + read
            return f"{seconds:.2f}" + cold * f" ({read / 1e6:.0f} MB, or {read / CARD_BYTES_A_SECOND:.1f} s more on a card)"

        self.listen(sorted(os.sched_getaffinity(0))[:2])
        self.start_phone()
        self.write(1)
        row = [lap()]
        for path in paths:
            self.read(path)
            row.append(lap())
        self.write(WRITES)
        time.sleep(10)
        row.append(str(peak_mib(self.server)))
        self.kill()
        return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("site", type=Path)
    parser.add_argument("--listen", default="127.0.0.1:7443")
    parser.add_argument("--restarts", type=int, default=3)
    parser.add_argument("--reads", nargs="*", choices=reads(), default=list(reads()))
    parser.add_argument("--cold", action="store_true", help="one more restart, with nothing in the page cache; says what a 30 MB/s card would add")
    options = parser.parse_args()
    mission = Mission(os.path.abspath(options.binary), options.site, options.listen)
    paths = [reads()[name] for name in options.reads]
    try:
        events = mission.prepare(paths)
        print("|", " | ".join(["Events", "First stamp, s", *[f"then the {name}, s" for name in options.reads], "Peak, MiB"]), "|")
        for cold in [False] * options.restarts + [True] * options.cold:
            print("|", " | ".join([f"{events / 1e6:.0f}M" + cold * ", cold", *mission.restart(paths, cold)]), "|", flush=True)
    finally:
        mission.kill()


if __name__ == "__main__":
    main()
