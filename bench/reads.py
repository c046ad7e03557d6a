#!/usr/bin/env python3
"""Times what users call, through the real commands and the HTTP API, and prints a line for each. Needs Linux.

Usage: bench/reads.py BINARY site FOLDER [SERVE-FLAG...]   every read, on a copy of a server's folder
       bench/reads.py BINARY across FOLDER [SERVE-FLAG...] lists, reports and questions, likewise
       bench/reads.py BINARY restart FOLDER [SERVE-FLAG...] the first reads after a kill and an enrolment; it CHANGES the folder
       bench/reads.py BINARY long WRITES                   one phone hands over a chart of so many readings, which is then read

With ONLY set to a regular expression, the first form makes only the reads whose names match.
"""

import collections
import contextlib
import csv
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

PIECE = 1 << 20
TWO_CORES = {**os.environ, "GOMAXPROCS": "2"}


def cpu_seconds(process: subprocess.Popen) -> float:
    user, system = Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def peak_mib(process: subprocess.Popen) -> int:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0]) >> 10


def pieces(stream: IO[bytes]) -> Iterator[bytes]:
    return iter(lambda: stream.read1(PIECE), b"")


class Site:
    """A server, and any phones, in a folder of their own."""

    def __init__(self, binary: str, root: Path) -> None:
        self.binary = binary
        self.root = root
        self.running: list[subprocess.Popen] = []
        self.token = ""

    def run(self, *args: str) -> str:
        return subprocess.run([self.binary, *args], cwd=self.root, capture_output=True, text=True, check=True).stdout.strip()

    def start(self, *args: str) -> subprocess.Popen:
        pipe = subprocess.PIPE
        self.running.append(subprocess.Popen([self.binary, *args], cwd=self.root, env=TWO_CORES, stdin=pipe, stdout=pipe, stderr=subprocess.PIPE))
        return self.running[-1]

    def serve(self, *flags: str) -> None:
        self.server = self.start("serve", "--data", "server", "--listen", "127.0.0.1:0", "--no-mdns", "--log-json", *flags)
        for line in map(json.loads, self.server.stderr):
            if line["msg"] == "listening":
                self.address = line["address"]
            if line["msg"] == "standing" and line["term"]:
                break
        crash = (line for line in self.server.stderr if not line.startswith(b"{") or b"panic" in line)
        threading.Thread(target=lambda: [os.write(2, line) for line in crash], daemon=True).start()

    def command(self, *args: str) -> Iterator[bytes]:
        process = self.start(*args, "--data", "server")
        yield from pieces(process.stdout)
        if process.wait():
            raise RuntimeError(process.stderr.read().decode().strip())

    def connect(self) -> http.client.HTTPSConnection:
        self.token = self.token or self.run("token", "--data", "server", "--name", "reads")
        return http.client.HTTPSConnection(self.address, context=ssl._create_unverified_context())

    def get(self, path: str, connection: http.client.HTTPSConnection | None = None) -> Iterator[bytes]:
        connection = connection or self.connect()
        connection.request("GET", "/api/v1/" + path, headers={"Authorization": "Bearer " + self.token})
        answer = connection.getresponse()
        if answer.status != 200:
            raise RuntimeError(f"{answer.status} {answer.read().decode().strip()}")
        yield from iter(lambda: answer.read(PIECE), b"")

    def measure(self, name: str, *answers: Iterator[bytes]) -> None:
        """Reads some answers side by side. The first byte is the first after any heading, and the memory is the server's."""
        if not re.search(os.environ.get("ONLY", ""), name):
            return
        Path(f"/proc/{self.server.pid}/clear_refs").write_text("5")
        cpu, began = cpu_seconds(self.server), time.monotonic()

        def read(answer: Iterator[bytes]) -> str:
            size, first = 0, 0.0
            try:
                for piece in answer:
                    size += len(piece)
                    if not first and size > 8192:
                        first = time.monotonic() - began
            except RuntimeError as refusal:
                return f"refused after {time.monotonic() - began:.2f} s ({refusal})"
            return f"{time.monotonic() - began:.2f} s, first at {first:.2f}, {size / 1e6:.1f} MB"

        with ThreadPoolExecutor(len(answers)) as pool:
            results = "; ".join(pool.map(read, answers))
        print(f"{name}: {results}; CPU {cpu_seconds(self.server) - cpu:.1f} s, peak {peak_mib(self.server)} MiB", flush=True)


def read_site(site: Site, folder: str, *flags: str) -> None:
    shutil.copytree(folder, site.root / "server", ignore=shutil.ignore_patterns("tokens", "control"))
    site.serve(*flags)

    def export(name: str) -> Iterator[bytes]:
        return site.command("export", "--partial", "--format", name)

    site.measure("status", site.command("status"))
    site.measure("missing", site.command("missing"))
    site.measure("missing --json", site.command("missing", "--json"))
    for path in ["gaps?limit=10", "missing", "board?partial", "board?partial&again", "blood?partial", "blood?partial&again"]:
        site.measure(path, site.get(path))
    for name in ["jsonl", "csv", "fhir"]:
        site.measure("export " + name, export(name))
    site.measure("verify", site.command("verify"))
    crowd = [site.get("export?partial&format=" + name) for name in ["csv", "fhir", "csv"]] + [export(name) for name in ["csv", "fhir", "csv"]]
    crowd += [site.get(path) for path in ["board?partial", "blood?partial", "gaps"] * 3]
    site.measure("a crowd, for 30 s", *[for_a_while(answer, 30) for answer in crowd])


def ask(site: Site, path: str, most: int = sys.maxsize) -> Iterator[bytes]:
    """Asks as the console does, again after each word of progress and for each part, and prints the longest wait for either."""
    after, records, longest = "", 0, 0.0
    while records <= most:
        began = time.monotonic()
        try:
            part = b"".join(site.get(f"{path}&partial&after={after}"))
        except RuntimeError as refusal:
            if '"progress"' not in str(refusal):
                raise
            continue
        finally:
            longest = max(longest, time.monotonic() - began)
        yield part
        answer = json.loads(part)
        records += len(answer.get("records", []))
        after = answer.get("next")
        if not after:
            break
    print(f"  {records} records; the longest wait was {longest:.2f} s")


def read_across(site: Site, folder: str, *flags: str) -> None:
    shutil.copytree(folder, site.root / "server", ignore=shutil.ignore_patterns("tokens", "control"))
    site.serve(*flags)
    site.measure("the board", site.get("board?partial"))  # whose rows then share the server's memory, as they do in use
    site.measure("the blood list", site.get("blood?partial"))
    listed: list[bytes] = []
    site.measure("export patients", (listed.append(piece) or piece for piece in site.command("export", "--partial", "--format", "patients")))
    arrivals = sorted(row["arrived"] for row in csv.DictReader(b"".join(listed).decode("utf-8-sig").splitlines()) if row["arrived"])
    day = arrivals[len(arrivals) * 9 // 10][:10]
    print(f"{len(arrivals)} patients; the day is {day}")
    donation = json.loads(b"".join(site.get("blood?partial")))["units"][0]["key"].split("-")[0]
    site.measure("a donation", ask(site, "records?donation=" + donation))
    for name in ["the first report", "the report again"]:
        site.measure(name, ask(site, "report?day=" + day))
    for name in ["the command's first report", "the command's report again"]:
        site.measure(name, site.command("report", "--partial", "--day", day, "--format", "csv"))
    site.measure("a drug, in one hour", ask(site, f"records?drug=morphine&from={day}T08:00&to={day}T09:00"))
    site.measure("a drug, for all time, until the console is full", ask(site, "records?drug=morphine", 2000))
    site.measure("a carer who has no records, for all time", ask(site, "records?carer=nobody"))
    rows = "".join(f"NEW-{i},Name {i},female,{i % 90},1\n" for i in range(5000))
    (site.root / "list.csv").write_text("Wristband,Name,Sex,Age,Ward\n" + rows)
    site.measure("a list of 5,000, understood", site.command("import", "--dry-run", "list.csv"))


def insist(site: Site, path: str) -> Iterator[bytes]:
    """Asks again for as long as the server says that it is not ready."""
    while True:
        try:
            yield from site.get(path)
            return
        except RuntimeError as refusal:
            if not str(refusal).startswith("503"):
                raise
            time.sleep(0.02)


def read_after_restart(site: Site, folder: str, *flags: str) -> None:
    """The site must be whole with no phone awake, as one whose phones have all been retired is."""
    (site.root / "server").symlink_to(os.path.abspath(folder))

    def restart_then(path: str) -> Iterator[bytes]:
        site.server.kill()
        began = time.monotonic()
        site.server.wait()
        site.serve(*flags)
        print(f"  from the kill to a term: {time.monotonic() - began:.2f} s, peak {peak_mib(site.server)} MiB", flush=True)
        return insist(site, path)

    site.serve(*flags)
    site.measure("as found, board?partial", insist(site, "board?partial"))
    site.measure("as found, the whole board", insist(site, "board"))
    board = json.loads(b"".join(insist(site, "board")))["patients"]
    day = time.strftime("%F", time.gmtime(max(row["triage"].get("time", 0) for row in board) / 1000 - 86400))
    print(f"{len(board)} patients in care; the day is {day}")
    site.measure("as found, the blood in stock", insist(site, "blood?in_stock"))
    site.measure("as found, the report", insist(site, "report?day=" + day))
    time.sleep(40)  # in which the server saves its summaries
    for path in ["board", "report?day=" + day, "patients?name=omar", "blood?in_stock"] * int(os.environ.get("TIMES", 3)):
        site.measure("after a kill, " + path, restart_then(path))
    site.measure("the command's report", site.command("report", "--day", day, "--format", "csv"))
    for path in ["board", "board", "blood", "patients?name=nobody", f"records?drug=morphine&from={day}T08:00&to={day}T09:00"]:
        site.measure(path, insist(site, path))
    for ward in [board[0]["place"]["ward"], "Annex"]:
        name = f"new-{time.time_ns()}"
        site.run("phone", "join", "--data", name, site.run("invite", "--data", "server", "--name", name, "--ward", ward))
        site.measure(f"the board after an enrolment in ward {ward}", insist(site, "board"))
        site.run("revoke", "phone", "--data", "server", name)


def for_a_while(answer: Iterator[bytes], seconds: float) -> Iterator[bytes]:
    end = time.monotonic() + seconds
    for piece in answer:
        yield piece
        if time.monotonic() > end:
            return


def hand_over(site: Site, writes: int) -> None:
    """The writer takes its writes while it has no server, and then hands them over with three other phones awake."""
    site.run("init", "--data", "server", "--kit", "kit", "--name", "Reads")
    site.serve()
    for name in ["a", "b", "c", "writer"]:
        site.run("phone", "join", "--data", name, site.run("invite", "--data", "server", "--name", name))
        writer = site.start("phone", "run", "--data", name, "--no-mdns")
    keys = ["long"] * writes + ["usual"] * 2000
    lines = "".join(f'{{"type":"patient","key":"{key}","kind":"vitals","body":{{"pulse":{60 + n % 40},"spo2":97}}}}\n' for n, key in enumerate(keys))

    def until_all(state: bytes) -> None:
        left = len(keys)
        while left:
            left -= state in writer.stdout.readline()

    site.server.send_signal(signal.SIGSTOP)
    threading.Thread(target=lambda: (writer.stdin.write(lines.encode()), writer.stdin.flush())).start()
    until_all(b'"local"')
    cpu, began = cpu_seconds(writer), time.monotonic()
    site.server.send_signal(signal.SIGCONT)
    until_all(b'"safe"')
    print(f"{len(keys)} writes: the phone took {cpu:.1f} s of CPU to keep them and {cpu_seconds(writer) - cpu:.1f} to hand them over, "
          f"peak {peak_mib(writer)} MiB; safe in {time.monotonic() - began:.1f} s; the server took {cpu_seconds(site.server):.1f} s, "
          f"peak {peak_mib(site.server)} MiB", flush=True)


def p99_ms(site: Site, path: str, beside: Callable[[], Iterator[bytes]] | None) -> str:
    done = threading.Event()

    def load() -> None:
        while beside and not done.is_set():
            with contextlib.suppress(RuntimeError):
                collections.deque(beside(), maxlen=0)

    other = threading.Thread(target=load)
    other.start()
    connection = site.connect()
    times = []
    for _ in range(500):
        began = time.monotonic()
        with contextlib.suppress(RuntimeError):  # a refusal counts with its wait
            list(site.get(path, connection))
        times.append(1000 * (time.monotonic() - began))
        time.sleep(0.02)
    done.set()
    other.join()
    times.sort()
    return f"median {times[len(times) // 2]:.0f} ms, p99 {times[len(times) * 99 // 100]:.0f} ms"


def read_long(site: Site, writes: str) -> None:
    hand_over(site, int(writes))
    site.connect()
    for process in site.running:
        process.terminate()
        process.wait()
    site.serve("--url", "https://" + site.address)  # afresh, so that its memory is that of the reads
    time.sleep(10)  # for the board's first fold
    long = "charts/patient/long?partial"
    for name in ["three ?last=10", "the same again"]:
        site.measure(name, *[site.get(long + "&last=10") for _ in range(3)])
    site.measure("the whole chart", site.get(long))
    usual = "charts/patient/usual?partial"
    print("a chart of 2,000 alone:", p99_ms(site, usual, None))
    print("beside the whole long chart:", p99_ms(site, usual, lambda: site.get(long)))


def main(binary: str, mode: str, *args: str) -> None:
    with tempfile.TemporaryDirectory() as root:
        site = Site(os.path.abspath(binary), Path(root))
        try:
            {"site": read_site, "across": read_across, "restart": read_after_restart, "long": read_long}[mode](site, *args)
        finally:
            for process in site.running:
                process.kill()
                process.wait()


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
