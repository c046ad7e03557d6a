#!/usr/bin/env python3
"""Draws the first rebuild in a drill's report as an SVG.

Usage: bench/plot.py < report.json > rebuild.svg
"""

import json
import math
import sys

WIDTH, HEIGHT = 640, 300
LEFT, RIGHT, TOP, BOTTOM = 50, 620, 40, 255


def share_done(series: list[dict], field: str) -> list[float]:
    """How far a count has fallen from its first value, from 0 to 1."""
    first = series[0][field]
    return [1 - point[field] / first if first else 1 for point in series]


def text(x: float, y: float, words: str, anchor: str = "middle", colour: str = "#333") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def draw(rebuild: dict) -> list[str]:
    series, floor = rebuild["series"], rebuild.get("floor_s", 0)
    end = math.ceil(max(series[-1]["s"], floor))

    def x(seconds: float) -> float:
        return LEFT + (RIGHT - LEFT) * seconds / end

    def y(share: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * share

    parts = [text((LEFT + RIGHT) / 2, HEIGHT - 8, "seconds since the server started")]
    for percent in range(0, 101, 25):
        parts.append(f'<path d="M{LEFT} {y(percent / 100):.0f}H{RIGHT}" stroke="#ddd"/>')
        parts.append(text(LEFT - 8, y(percent / 100) + 4, f"{percent}%", "end"))
    parts += [text(x(s), BOTTOM + 18, str(s)) for s in range(0, end + 1, math.ceil(end / 12))]
    if floor:
        parts.append(f'<path d="M{x(floor):.0f} {TOP}V{BOTTOM}" stroke="#333" stroke-dasharray="4"/>')
        parts.append(text(x(floor) - 6, BOTTOM - 8, f"floor, {floor:.1f} s", "end"))

    curves = [
        ("all events held", "#0072b2", share_done(series, "lacking")),
        ("essentials held", "#d55e00", share_done(series, "lacking_essential")),
        ("backlog safe", "#00805c", share_done(series, "unsafe")),
        ("bytes, of the xz size", "#777", [p["air_bytes"] / rebuild["reference_bytes"] for p in series]),
    ]
    for i, (name, colour, shares) in enumerate(curves):
        points = " ".join(f"{x(p['s']):.0f},{y(min(share, 1)):.0f}" for p, share in zip(series, shares))
        parts.append(f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>')
        parts.append(text(LEFT + 140 * i, TOP - 16, f"— {name}", "start", colour))
    return parts


def main() -> None:
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" width="{WIDTH}" font-family="sans-serif" font-size="12">')
    print('<rect width="100%" height="100%" fill="#fff"/>')
    print(*draw(json.load(sys.stdin)["rebuilds"][0]), "</svg>", sep="\n")


if __name__ == "__main__":
    main()
