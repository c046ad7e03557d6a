#!/usr/bin/env python3
"""Measures the memory that a blank replacement needs to take in the photos of a long outage.

Usage: bench/photo_backlog.py PROGRAM

Sixty phones each take 54 photos of 300 kB while there is no server. This exits 0 only if a replacement then stamps them
all within two minutes, in under 1 GiB. It needs Linux, and about 10 GB in the temporary folder.
"""

import argparse
import json
import os
import re
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

PHONES = 60
PHOTOS_EACH = 54
PHOTO_BYTES = 299_000
LIMIT_MIB = 1024
LIMIT_S = 120
# Memory grows with the number of cores, so every process is given those of a small machine.
ENVIRONMENT = os.environ | {"GOMAXPROCS": "2"}


def wait_until(what: str, done: Callable[[], bool], seconds: float = 60) -> None:
    deadline = time.monotonic() + seconds
    while not done():
        if time.monotonic() > deadline:
            sys.exit(f"after {seconds} s, still waiting until {what}")
        time.sleep(0.05)


class Program:
    """Runs Lifeboat's commands. Those that keep running are killed when the stack closes."""

    def __init__(self, path: str, stack: ExitStack) -> None:
        self.path = path
        self.stack = stack

    def run(self, *args: str | Path) -> str:
        result = subprocess.run([self.path, *args], capture_output=True, text=True, env=ENVIRONMENT)
        if result.returncode != 0:
            sys.exit(result.stderr)
        return result.stdout.strip()

    def start(self, *args: str | Path) -> subprocess.Popen[str]:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        process = subprocess.Popen([self.path, *args, "--no-mdns"], text=True, env=ENVIRONMENT, **pipes)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process


class Phone:
    """A running phone, and the latest state that it has reported for each of its writes."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process
        self.states: list[str] = []
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self) -> None:
        for line in self.process.stdout:
            report = json.loads(line)
            self.states[report["line"] - 1] = report["state"]

    def write(self, **write: object) -> None:
        self.states.append("unanswered")
        print(json.dumps(write), file=self.process.stdin, flush=True)

    def take_photo(self, patient: str) -> None:
        """Writes a picture that does not compress, and the record that puts it on a chart, as the app does."""
        key = secrets.token_hex(8)
        data = secrets.token_urlsafe(PHOTO_BYTES * 3 // 4)
        self.write(type="picture", key=key, kind="picture", body={"data": data})
        self.write(type="patient", key=patient, kind="photo", body={"picture": key})

    def all_are(self, *states: str) -> bool:
        return all(state in states for state in self.states)


def measure(program: Program, folder: Path) -> dict[str, float]:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    data, kit = folder / "first", folder / "site.kit"
    program.run("init", "--data", data, "--kit", kit, "--name", "Backlog")
    server = program.start("serve", "--data", data, "--listen", address)
    server.stdout.readline()  # it prints its address once it listens

    phones = []
    for number in range(PHONES):
        home = folder / f"phone-{number}"
        program.run("phone", "join", "--data", home, program.run("invite", "--data", data, "--name", home.name))
        phones.append(Phone(program.start("phone", "run", "--data", home, "--sync", "5m", "--budget", "200MB")))
    phones[-1].write(type="patient", key="P-0", kind="note", body={})
    wait_until("the site saves a write", lambda: phones[-1].all_are("safe"))
    time.sleep(2)  # for the phones to hear of each other

    server.kill()
    server.wait()
    shutil.rmtree(data)
    for phone in phones:
        for number in range(PHOTOS_EACH):
            phone.take_photo(f"P-{number}")
        wait_until("a phone has stored its photos", lambda: phone.all_are("local", "copied", "safe"))

    began = time.monotonic()
    server = program.start("serve", "--data", folder / "replacement", "--kit", kit, "--listen", address)
    wait_until("every photo is stamped", lambda: all(phone.all_are("stamped", "safe") for phone in phones), LIMIT_S)
    seconds = time.monotonic() - began
    time.sleep(5)  # the last pages are still being closed
    if server.poll() is not None:
        sys.exit("the replacement has died")
    peak_kib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{server.pid}/status").read_text())[1])
    return {"photos": PHONES * PHOTOS_EACH, "stamped_s": round(seconds, 1), "peak_mib": peak_kib // 1024}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    path = parser.parse_args().program
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        figures = measure(Program(path, stack), Path(folder))
    print(json.dumps(figures))
    if figures["peak_mib"] >= LIMIT_MIB:
        sys.exit(f"the replacement took {LIMIT_MIB} MiB or more")


if __name__ == "__main__":
    main()
