"""Draws scale.svg from the figures in ../scale.md: python3 journal/figures/plots/scale.py"""

from math import log10
from pathlib import Path

EDGES = [30, 300, 1000]
TREE, COLUMNS, OTHER = "#0072b2", "#d55e00", "#009e73"
# Title, the top of the axis, the target, and each line's name, colour and values.
PANELS = [
    ("Gossip in the storm, MB/s", 8, 2, [("tree", TREE, [0.67, 1.25, 1.42]), ("columns", COLUMNS, [1.01, 6.6])]),
    ("At the ordinary peak, KB/s", 240, 200, [("tree", TREE, [74, 83, 92]), ("columns", COLUMNS, [85, 152])]),
    ("Idle, KB/s", 12, 5, [("tree", TREE, [0.9, 1.8, 2.3]), ("columns", COLUMNS, [1.2, 11.0])]),
    ("Latest in the storm, s", 6, 5, [("a total", TREE, [2.2, 3.2, 3.1]), ("an edit", OTHER, [0.2, 0.26, 0.26])]),
    ("Exact after ten sides, s", 24, 15, [("simulated", TREE, [3.3, 4.8, 5.2]), ("processes", OTHER, [None, None, 11.8])]),
    ("Mean memory under load, MB", 120, 80, [("its own", TREE, [89, 80, 76]), ("with the program", OTHER, [114, 105, 102])]),
]


def text(x, y, words, anchor="middle", colour="#222", size=13):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}" font-size="{size}">{words}</text>'


def panel(left, top, title, most, target, lines):
    def x(edges):
        return left + 70 + 210 * log10(edges / 30) / log10(1000 / 30)

    def y(value):
        return top + 230 - 170 * value / most

    def level(value, style):
        return f'<path d="M{left + 45} {y(value):.0f}h255" {style}/>'

    yield text(left + 170, top + 22, title, size=16)
    for value in (most * step / 4 for step in range(5)):
        yield level(value, 'stroke="#ddd"') + text(left + 40, y(value) + 4, f"{value:g}", "end")
    yield from (text(x(edges), top + 248, f"{edges:,}") for edges in EDGES)
    yield text(left + 150, top + 264, "edges")
    yield level(target, 'stroke="#555" stroke-dasharray="6 4"') + text(left + 302, y(target) + 4, "target", "start", size=11)
    for place, (name, colour, values) in enumerate(lines):
        points = [(x(edges), y(value)) for edges, value in zip(EDGES, values) if value is not None]
        path = " ".join(f"{a:.0f},{b:.0f}" for a, b in points)
        yield f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="2"/>'
        yield from (f'<circle cx="{a:.0f}" cy="{b:.0f}" r="4" fill="{colour}"/>' for a, b in points)
        yield text(left + 110 + 120 * place, top + 44, f"● {name}", colour=colour)


parts = [part for at, it in enumerate(PANELS) for part in panel(340 * (at % 3), 280 * (at // 3), *it)]
head = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 1030 560" font-family="sans-serif">'
page = [head, '<rect width="1030" height="560" fill="white"/>', *parts, "</svg>\n"]
Path(__file__).with_suffix(".svg").write_text("\n".join(page))
