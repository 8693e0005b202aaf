"""The application's relations, and what its views must give."""

from typing import Any

Entry = dict[str, Any]
Row = dict[str, Any]
State = dict[str, list[Row]]

TEAMS = ("red", "blue")
TABLES = ("sites", "forms", "sales", "marks", "stock")
VIEWS = ("newest", "leaders", "placed", "unvisited", "nowhere", "summary")
HOLDS = {
    "phone": ("sites", "forms", "sales", "ours", "summary", "leaders"),
    "chief": TABLES + VIEWS,
    "auditor": VIEWS,
    "guest": ("ours", "even"),
}


def pick(rows: list[Row], *columns: str) -> list[Row]:
    return [{column: row[column] for column in columns} for row in rows]


def ordered(rows: list[Row]) -> list[str]:
    return sorted(repr(sorted(row.items())) for row in rows)


def derive(tables: State, team: str | None = None) -> State:
    """Every relation, as a reader of this team has it. A reader with no team has all rows."""
    forms, tags = tables["forms"], {site["id"]: site["tag"] for site in tables["sites"]}
    visited = {form["site"] for form in forms}
    groups = {name: [form["a"] for form in forms if form["team"] == name] for name in TEAMS}
    placed = [{**form, "tag": tags.get(form["site"])} for form in forms]
    return {
        **{name: [row for row in tables[name] if not team or row.get("team", team) == team] for name in TABLES},
        "newest": pick(sorted(forms, key=lambda row: (-row["a"], row["team"], row["id"]))[:4], "team", "id", "a"),
        "leaders": sorted(tables["stock"], key=lambda row: (-row["count"], row["item"]))[:3],
        "placed": pick(placed, "team", "id", "b", "tag"),
        "unvisited": [site for site in tables["sites"] if site["id"] not in visited],
        "nowhere": [{"site": site} for site in visited - set(tags)],
        "summary": [{"team": name, "forms": len(all_), "total": sum(all_)} for name, all_ in groups.items() if all_],
        "even": pick([form for form in forms if form["b"] % 2 == 0], "team", "id", "b"),
        "ours": pick([row for row in placed if row["team"] == team and row["tag"]], "team", "id", "note", "tag"),
    }


def differing(shown: State, expected: State) -> list[str]:
    return [name for name in shown if ordered(shown[name]) != ordered(expected[name])]
