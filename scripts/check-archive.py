#!/usr/bin/env python3
"""Check a Lifeboat archive against a checkpoint:  check-archive.py ARCHIVE CHECKPOINT

It follows the docs of packages archive, checkpoint and event, shares no code with Lifeboat, and needs only Python 3.9.
It exits with 0 if they match, 1 if they do not, and 2 if either cannot be read.
"""

import hashlib
import json
import re
import sys
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any, Iterable, Optional

Point = tuple[int, int]
Position = tuple[int, int]  # term, sequence number
Entity = tuple[str, str]  # type, key
ZERO = bytes(32)
MOST_KIT_CHANGES = 12

# Ed25519, as in RFC 8032. Only checking is needed, so nothing here is secret or has to be quick.
P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P


def add(a: Point, b: Point) -> Point:
    k = D * a[0] * b[0] * a[1] * b[1]
    x = (a[0] * b[1] + a[1] * b[0]) * pow(1 + k, -1, P)
    y = (a[1] * b[1] + a[0] * b[0]) * pow(1 - k, -1, P)
    return x % P, y % P


def times(n: int, point: Point) -> Point:
    total = (0, 1)
    for bit in bin(n)[2:]:
        total = add(total, total)
        if bit == "1":
            total = add(total, point)
    return total


def point_of(data: bytes) -> Optional[Point]:
    odd, y = divmod(int.from_bytes(data, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(square, (P + 3) // 8, P)
    if x * x % P != square:
        x = x * pow(2, (P - 1) // 4, P) % P
    if y >= P or x * x % P != square:
        return None
    return (x if x % 2 == odd else P - x), y


def signed(key: bytes, message: bytes, signature: bytes) -> bool:
    base = point_of((4 * pow(5, -1, P) % P).to_bytes(32, "little"))
    a = point_of(key)
    r = point_of(signature[:32])
    s = int.from_bytes(signature[32:], "little")
    if len(key) != 32 or len(signature) != 64 or not (base and a and r) or s >= ORDER:
        return False
    h = int.from_bytes(hashlib.sha512(signature[:32] + key + message).digest(), "little") % ORDER
    return times(s, base) == add(r, times(h, a))


def certified(site: bytes, server: bytes, certificate: bytes) -> bool:
    """A certificate is a kit's signature, and then that kit's lineage: from the site's first kit on, each kit has signed the
    key of a server, and that server the key of the next kit."""
    links = certificate[64:] + server + certificate[:64]
    if len(links) % 192 != 96 or len(links) // 192 > MOST_KIT_CHANGES:
        return False
    signer = site
    for at in range(0, len(links), 96):
        key, signature = links[at : at + 32], links[at + 32 : at + 96]
        if not signed(signer, (b"lifeboat 1 next kit\n" if at % 192 else b"lifeboat 1 server key\n") + key, signature):
            return False
        signer = key
    return signer == server


def server_signed(site: str, by: dict[str, str], message: bytes) -> bool:
    key = bytes.fromhex(by["server"])
    return certified(bytes.fromhex(site), key, bytes.fromhex(by["certificate"])) and signed(key, message, bytes.fromhex(by["signature"]))


# Canonical bytes.
def uv(n: int) -> bytes:
    out = bytearray()
    while n > 127:
        out.append(n & 127 | 128)
        n >>= 7
    return bytes(out) + bytes([n])


def sv(n: int) -> bytes:
    return uv(2 * n if n >= 0 else -2 * n - 1)


def sized(data: bytes) -> bytes:
    return uv(len(data)) + data


def position(text: str) -> Position:
    term, seq = text.split(":")
    number, tie_break = term.split(".")
    return int(number) << 32 | int(tie_break, 16), int(seq)


def event_id(text: Optional[str]) -> bytes:
    if text is None:
        return uv(0)
    phone, boot, counter = text.split("-")
    return uv(int(counter)) + int(phone, 16).to_bytes(4, "big") + uv(int(boot, 16))


def spans(pairs: list[list[str]]) -> bytes:
    out = uv(len(pairs))
    previous = (0, 0)
    for pair in pairs:
        term, first = position(pair[0])
        last = position(pair[1])
        if last[0] != term:
            raise ValueError("a span of two terms")
        out += uv((first - previous[1]) * 2) if term == previous[0] else uv(first * 2 + 1) + term.to_bytes(8, "big")
        out += uv(last[1] - first)
        previous = last
    return out


def blob_field(fields: bytes) -> Optional[bytes]:
    """Gives the value of tag 5, by which a picture names its body."""
    at = 0
    while at < len(fields):
        tag, size, shift = fields[at], 0, 0
        while shift == 0 or fields[at] > 127:
            at += 1
            size |= (fields[at] & 127) << shift
            shift += 7
        at += 1 + size
        if tag == 5:
            return fields[at - size : at]
    return None


def canonical(e: dict[str, Any], body: bytes) -> bytes:
    term, seq = position(e["position"])
    entities = e["entities"]
    out = b"E" + term.to_bytes(8, "big") + uv(seq) + sv(e["stamped"]) + uv(len(entities) * 2 + e["essential"])
    out += b"".join(uv(entity["count"]) for entity in entities)
    out += event_id(e["id"]) + event_id(e.get("after")) + sv(e["time"]) + sized(e["kind"].encode())
    out += uv(len(entities) + 64) + sized(bytes.fromhex(e["fields"])) if "fields" in e else uv(len(entities))
    out += b"".join(sized(entity["type"].encode()) + sized(entity["key"].encode()) for entity in entities)
    return out + spans(e["seen_all"]) + spans(e["seen_essential"]) + sized(body)


# An entry's line, up to its body. Anything else there could show a reader what no fingerprint covers.
NUMBER = r"(?:0|[1-9]\d*)"
STRING = r'"(?:[^"\\]|\\.)*"'
POSITION = rf'"{NUMBER}\.[0-9a-f]{{8}}:{NUMBER}"'
ID = rf'"[0-9a-f]{{8}}-[0-9a-f]{{12}}-{NUMBER}"'
ENTITY = rf'\{{"type":{STRING},"key":{STRING},"count":{NUMBER}\}}'
SPANS = rf"\[(?:\[{POSITION},{POSITION}\],?)*\]"
HEX = r'"(?:[0-9a-f]{2})+"'
HEAD = re.compile(
    rf'\{{"position":{POSITION},"stamped":-?{NUMBER},"essential":(?:true|false),"id":{ID}(?:,"after":{ID})?,"time":-?{NUMBER},'
    rf'"kind":{STRING},"entities":\[(?:{ENTITY},?)+\],"seen_all":{SPANS},"seen_essential":{SPANS}(?:,"fields":{HEX})?'.encode()
)


def chain(hashes: Iterable[bytes], head: bytes = ZERO) -> bytes:
    for digest in hashes:
        head = hashlib.sha256(b"C" + head + digest).digest()
    return head


@dataclass
class Chart:
    count: int = 0
    pictures_missing: int = 0
    heads: dict[int, bytes] = field(default_factory=dict)  # by term


def read_checkpoint(path: str) -> tuple[dict[str, str], list[tuple[int, int, int]]]:
    """Gives its lines by their first word, and the spans that it covers."""
    with open(path, encoding="utf-8-sig") as file:
        lines = [" ".join(line.split()) for line in file if line.strip()]
    fields = dict(line.split(" ", 1) for line in lines)
    statement = "".join(line + "\n" for line in lines[:-1]).encode()
    if lines[0] != "lifeboat checkpoint 1" or not server_signed(fields["site"], fields, b"lifeboat 1 checkpoint\n" + statement):
        raise ValueError("the checkpoint has been altered")
    ranges = [line.split()[1].split("-") for line in lines if line.startswith("covers ")]
    return fields, [(*position(first), int(last)) for first, last in ranges]


def check(lines: Iterable[bytes], checkpoint: dict[str, str], covers: list[tuple[int, int, int]]) -> list[str]:
    """Gives the faults."""
    faults: list[str] = []
    charts: dict[Entity, Chart] = defaultdict(Chart)
    listed: dict[Entity, tuple[int, str, int]] = {}
    pages: dict[Position, Any] = defaultdict(lambda: hashlib.sha256(b"G"))
    summary = hashlib.sha256()
    ending: Optional[dict[str, str]] = None
    last: tuple[Position, list[Entity]] = ((0, 0), [])
    for number, line in enumerate((line.rstrip(b"\r\n") for line in lines), 1):
        try:
            if not line:
                continue
            if ending:
                raise ValueError("it comes after the end")
            if number == 1 or line.startswith(b'{"chart":'):
                summary.update(line + b"\n")
                if number > 1:
                    row = json.loads(line)
                    listed[row["chart"]["type"], row["chart"]["key"]] = row["count"], row["fingerprint"], row.get("pictures_missing", 0)
                continue
            if line.startswith(b'{"server":'):
                ending = json.loads(line)
                continue
            head, body = line.split(b',"body":', 1)
            if not body.endswith(b"}"):
                raise ValueError("it has no end")
            if not HEAD.fullmatch(head):
                raise ValueError("it is not an entry as a server writes them")
            entry = json.loads(head + b"}")
            body = b"" if body == b"null}" else body[:-1]
            blob = blob_field(bytes.fromhex(entry.get("fields", "")))
            if blob and body and blob != uv(len(body)) + hashlib.sha256(body).digest():
                raise ValueError("its picture is not the one that it names")
            data = canonical(entry, b"" if blob else body)
        except (ValueError, KeyError, TypeError, AttributeError, IndexError, OverflowError) as error:
            faults.append(f"line {number} cannot be read: {error}")
            continue
        term, seq = position(entry["position"])
        entities = [(entity["type"], entity["key"]) for entity in entry["entities"]]
        if (term, seq) <= last[0]:
            faults.append(f"line {number}, of {entities}, is out of order with the one before, of {last[1]}")
        last = (term, seq), entities
        for entity in entities:
            chart = charts[entity]
            chart.count += 1
            chart.pictures_missing += bool(blob and not body)
            chart.heads[term] = chain([hashlib.sha256(data).digest()], chart.heads.get(term, ZERO))
        if any(term == of and first <= seq <= to for of, first, to in covers):
            pages[term, (seq - 1) >> (term & 15)].update(data)
    if not ending or not server_signed(checkpoint["site"], ending, b"lifeboat 1 archive\n" + summary.digest()):
        faults.append("the archive is cut short, or its list of charts is not signed by a server of the checkpoint's site")
    for entity in sorted({*charts, *listed}) if ending else []:
        chart = charts[entity]
        if listed.get(entity) != (chart.count, chain(chart.heads.values()).hex(), chart.pictures_missing):
            faults.append(f"{entity} is not as it was: it has {chart.count} entries, and had {listed.get(entity, [0])[0]}")
    if chain(page.digest() for page in pages.values()).hex() != checkpoint["fingerprint"]:
        faults.append("the covered entries do not give the checkpoint's fingerprint")
    for entity, chart in sorted(charts.items()):
        if chart.pictures_missing:
            print(f"{entity} lacks {chart.pictures_missing} of its pictures", file=sys.stderr)
    return faults


def main(archive_path: str, checkpoint_path: str) -> int:
    try:
        checkpoint, covers = read_checkpoint(checkpoint_path)
        with open(archive_path, "rb") as archive:
            faults = check(archive, checkpoint, covers)
    except (OSError, ValueError, KeyError, IndexError) as error:
        print(f"cannot check: {error}", file=sys.stderr)
        return 2
    for fault in faults[:20]:
        print(fault)
    print("The archive", "DOES NOT MATCH" if faults else "matches", "checkpoint", checkpoint["code"], "of site", checkpoint["site"])
    if not faults:
        print(f"Server {checkpoint['server'][:8]} signed that checkpoint. These files cannot show whether it has been revoked; ask the site.", file=sys.stderr)
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 3 else __doc__)
