"""What app.sql means, and which states of its tables a reader may have met."""

import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

Entry = dict[str, Any]
Row = dict[str, Any]
Claims = dict[str, Any]
Rows = dict[str, list[Row]]
Key = tuple[Any, ...]
KEYS = {"campaigns": ("id",), "targets": ("game", "campaign"), "notes": ("id",)}
VARIABLES, VIEWS = (*KEYS, "impressions", "plays"), ("ads", "inbox", "scores")
PAYLOAD, SECRET, MARK = "psm"


def tag(kind: str, number: int) -> str:
    return f"~{kind}{number:06d}~"


def tags_in(data: bytes) -> list[str]:
    return sorted({found.decode() for found in re.findall(rb"~[psm]\d{6}~", data)})


def key_of(table: str, row: Row) -> Key:
    return (table, *(row[column] for column in KEYS[table]))


def country_fits(country: str | None, claims: Claims) -> bool:
    return country is None or country == claims.get("country")


def note_fits(note: Row, claims: Claims) -> bool:
    is_listed = claims.get("game") in note["games"].split(",")
    return is_listed or note["owner"] == claims["sub"] or note["team"] in claims.get("teams", ())


@dataclass
class Knowledge:
    """What a reader with these claims is sure to reflect, beyond the last agreement."""

    claims: Claims
    edits: set[int] = field(default_factory=set)
    plays: list[Entry] = field(default_factory=list)


class Round:
    """The rows of an agreement, and the writes that may have followed it."""

    def __init__(self, rows: Rows, writes: list[Entry]) -> None:
        self.rows = {key_of(table, row): row for table in KEYS for row in rows[table]}
        self.counts = {row["campaign"]: row["count"] for row in rows["impressions"]}
        self.scores = {row["mark"]: row for row in rows["plays"]}
        self.edits: dict[Key, list[Entry]] = defaultdict(list)
        self.plays: dict[int, list[Entry]] = defaultdict(list)
        for write in writes:
            update = write["update"]
            if update["kind"] != "play":
                self.edits[update["table"], *update["key"]].append(write)
            elif update["mark"] not in self.scores:
                self.plays[update["campaign"]].append(write)
        self.keys = {*self.rows, *self.edits}

    def versions(self, key: Key, known: set[int], until: float) -> list[Row | None]:
        """Each row that this key may have, with None if it may have none."""
        sent = [edit for edit in self.edits.get(key, ()) if edit["start"] < until]
        moves = [edit["update"] for edit in sent if edit["update"]["kind"] == "update"]
        whole = [edit for edit in sent if edit["update"]["kind"] != "update"]
        sure = [edit for edit in whole if edit["update"]["id"] in known]
        rows = [edit["update"]["row"] for edit in whole if not any(replaces(later, edit) for later in sure)]
        agreed = [] if sure else [self.rows.get(key)]
        moved = [row and row | move["row"] for row in rows + agreed for move in moves]
        is_moved = not whole and any(move["id"] in known for move in moves)
        return rows + moved + ([] if is_moved else agreed)

    def ad(self, campaign: int, reader: Knowledge, until: float) -> Iterator[str | None]:
        """Each payload that `ads` may show for a campaign, with None if it may show none."""
        targets = self.versions(("targets", reader.claims.get("game"), campaign), reader.edits, until)
        if None in targets:
            yield None
        if not any(targets):
            return
        agreed = self.counts.get(campaign, 0)
        own = (play["update"] for play in reader.plays if play["update"]["mark"] not in self.scores)
        least = agreed + sum(play["amount"] for play in own if play["campaign"] == campaign)
        most = agreed + sum(play["update"]["amount"] for play in self.plays[campaign] if play["start"] < until)
        for row in self.versions(("campaigns", campaign), reader.edits, until):
            cap = row["cap"] if row and country_fits(row["country"], reader.claims) else 0
            if row and least < cap:
                yield row["payload"]
            if most >= cap:
                yield None

    def note(self, number: int, reader: Knowledge, until: float) -> Iterator[str | None]:
        for row in self.versions(("notes", number), reader.edits, until):
            yield row["payload"] if row and note_fits(row, reader.claims) else None

    def choices(self, view: str, reader: Knowledge, until: float) -> dict[int, set[str | None]]:
        table, derive = ("campaigns", self.ad) if view == "ads" else ("notes", self.note)
        return {key[1]: set(derive(key[1], reader, until)) for key in self.keys if key[0] == table}


def replaces(later: Entry, earlier: Entry) -> bool:
    """Whether one replica took both edits, one after the other."""
    same_replica = (later["node"], later["life"]) == (earlier["node"], earlier["life"])
    return bool(same_replica and earlier["ok"] and earlier["end"] < later["start"])
