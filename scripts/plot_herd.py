#!/usr/bin/env python3
"""Plot the share of a herd that has finished over time, as SVG on standard output.

The input is a CSV file with the columns `series` and `seconds`, and one row for each machine.
An empty `seconds` marks a machine that did not finish.
"""

import argparse
import csv
import html
import math
from pathlib import Path

LEFT, RIGHT, TOP, BOTTOM = 60, 700, 40, 250
TICK_S = 10
COLORS = ["#1f6fb2", "#c4622d", "#777777"]


def read_series(path: Path) -> dict[str, list[float]]:
    series: dict[str, list[float]] = {}
    with path.open(encoding="utf-8-sig", newline="") as file:
        for row in csv.DictReader(file):
            series.setdefault(row["series"], []).append(float(row["seconds"] or math.inf))
    return series


def format_text(x: float, y: float, text: str, attributes: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" {attributes}>{html.escape(text)}</text>'


def draw_plot(series: dict[str, list[float]]) -> list[str]:
    latest_s = max(time_s for times in series.values() for time_s in times if time_s < math.inf)
    end_s = (int(latest_s) // TICK_S + 1) * TICK_S

    def get_x(time_s: float) -> float:
        return LEFT + (RIGHT - LEFT) * time_s / end_s

    def get_y(share: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * share

    elements = [format_text(LEFT, 22, "Machines that have caught up", 'font-weight="bold"')]
    for percent in range(0, 101, 25):
        y = get_y(percent / 100)
        elements.append(f'<path d="M{LEFT} {y:.1f}H{RIGHT}" stroke="#ddd"/>')
        elements.append(format_text(LEFT - 8, y + 4, f"{percent}%", 'text-anchor="end"'))
    centered = 'text-anchor="middle"'
    for time_s in range(0, end_s + 1, TICK_S):
        elements.append(format_text(get_x(time_s), BOTTOM + 18, str(time_s), centered))
    elements.append(
        format_text((LEFT + RIGHT) / 2, BOTTOM + 38, "Seconds after the return", centered)
    )
    for index, (name, times) in enumerate(series.items()):
        color = COLORS[index % len(COLORS)]
        steps = "".join(
            f"H{get_x(time_s):.1f}V{get_y(count / len(times)):.1f}"
            for count, time_s in enumerate(sorted(times), 1)
            if time_s < math.inf
        )
        style = f'fill="none" stroke="{color}" stroke-width="2"'
        elements.append(f'<path d="M{LEFT} {BOTTOM}{steps}H{RIGHT}" {style}/>')
        elements.append(format_text(LEFT + 12, TOP + 20 * (index + 1), name, f'fill="{color}"'))
    return elements


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("csv_file", type=Path)
    elements = draw_plot(read_series(parser.parse_args().csv_file))
    font = 'font-family="sans-serif" font-size="13"'
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 720 295" {font}>')
    print('<rect width="720" height="295" fill="white"/>', *elements, "</svg>", sep="\n")


if __name__ == "__main__":
    main()
