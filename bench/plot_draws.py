#!/usr/bin/env python3
"""Draws how much of the history comes back against the phones that answer, from the CSV files of bench/draws.

Usage: bench/plot_draws.py TITLE LABEL=FILE... > journal/enough-phones.svg
A label that starts with "essentials" is drawn from the file's column for those.
"""

import csv
import math
import sys

from plot import text

WIDTH, HEIGHT = 720, 360
LEFT, RIGHT, TOP, BOTTOM = 50, 700, 36, 315
PHONES = 180
COLOURS = ["#0072b2", "#56b4e9", "#d55e00", "#e69f00", "#777"]


def x(phones: float) -> float:
    """The scale is logarithmic, since what differs is at a few phones and at many."""
    return LEFT + (RIGHT - LEFT) * math.log(phones) / math.log(PHONES)


def y(part: float) -> float:
    return BOTTOM - (BOTTOM - TOP) * part


def axes(title: str) -> list[str]:
    parts = [text((LEFT + RIGHT) / 2, 20, title), text((LEFT + RIGHT) / 2, HEIGHT - 8, "phones that answer, drawn at random")]
    for percent in range(0, 101, 25):
        parts.append(f'<path d="M{LEFT} {y(percent / 100):.0f}H{RIGHT}" stroke="#ddd"/>')
        parts.append(text(LEFT - 8, y(percent / 100) + 4, f"{percent}%", "end"))
    return parts + [text(x(n), BOTTOM + 18, str(n)) for n in (1, 2, 3, 5, 10, 20, 30, 50, 100, PHONES)]


def curve(place: int, label: str, path: str) -> list[str]:
    """The mean of the draws, with a dot where every draw first brings back everything."""
    with open(path, newline="") as file:
        rows = list(csv.DictReader(file))
    prefix = "essentials_" if label.startswith("essentials") else ""
    colour = COLOURS[place]
    points = " ".join(f"{x(int(row['phones'])):.0f},{y(float(row[prefix + 'mean'])):.1f}" for row in rows)
    enough = next(int(row["phones"]) for row in rows if float(row[prefix + "worst"]) == 1)
    return [
        f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>',
        f'<circle cx="{x(enough):.0f}" cy="{y(1):.0f}" r="4" fill="{colour}"/>',
        text(x(7), y(0.3) + 18 * place, f"— {label}: all 100 draws whole at {enough}", "start", colour),
    ]


def main() -> None:
    title, *curves = sys.argv[1:]
    parts = axes(title)
    for place, argument in enumerate(curves):
        parts += curve(place, *argument.split("="))
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" width="{WIDTH}" font-family="sans-serif" font-size="12">')
    print('<rect width="100%" height="100%" fill="#fff"/>')
    print(*parts, "</svg>", sep="\n")


if __name__ == "__main__":
    main()
