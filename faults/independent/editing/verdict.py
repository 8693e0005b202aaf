"""Holds a history of rows against the promises. It reads only the record."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Self

from .model import TABLES, TEAMS, Entry, Row, derive, differing

FRESH_S, SETTLING_S, NEVER = 5, 11, float("inf")
Value = tuple[str, int]  # A column of a form, and the write that it names


def values(form: Row | None) -> list[Value]:
    return [(column, form[column]) for column in ("born", "a", "b")] if form else []


def key_of(form: Row) -> tuple[str, int]:
    return form["team"], form["id"]


def is_mark(row: Row, number: int) -> bool:
    return row["variable"] == "marks" and row["key1"] == number


class Judge:
    def __init__(self, history: list[Entry]) -> None:
        self.history, self.broken, self.seen = history, [], Counter()
        self.of = defaultdict(list)
        for entry in history:
            self.of[entry["op"]].append(entry)
        self.writes = {entry["update"]["id"]: entry for entry in self.of["write"]}
        self.reads = [read for read in self.of["read"] if read["ok"]]
        self.agreements = [quiet for quiet in self.of["quiet"] if not quiet["faults"]]
        listed = [row for read in self.reads for row in read.get("undelivered", ()) if row["reason"] == "overruled"]
        self.reported_at = {
            row["new_born"]: read["start"]
            for read in sorted(self.reads, key=lambda it: -it["start"])
            for row in read.get("undelivered", ())
            if row["reason"] == "overruled" and row.get("new_born")
        }
        # A call whose insert is overruled is listed whole, and counts nowhere.
        self.declined = {row["key1"] for row in listed if row["variable"] == "marks"}
        self.births: dict[int, int] = {}
        self.safe_at = {number: self.when_safe(write) for number, write in self.writes.items()}

    def run(self) -> Self:
        for quiet in self.of["quiet"]:
            self.hold("agreement", not quiet["faults"], f"at {quiet['start']}: {quiet['faults']}")
        for quiet in self.agreements:
            self.counts(quiet)
            self.merges(quiet)
        for check in (self.each_read, self.forward, self.freshness, self.calls, self.overruled, self.declines):
            check()
        return self

    def hold(self, check: str, holds: object, text: str) -> None:
        self.seen[check] += 1
        if not holds:
            self.broken.append((check, text))

    def when_safe(self, write: Entry) -> float:
        if write["update"]["id"] in self.declined:
            return NEVER
        if not write["ok"] or "safe" in write:
            return write["end"] if write.get("safe") else NEVER
        syncs = (it for it in self.of["sync"] if it.get("safe") and it["start"] > write["start"])
        return next((it["end"] for it in syncs if (it["node"], it["life"]) == (write["node"], write["life"])), NEVER)

    def keeps_disk(self, write: Entry, until: float) -> bool:
        losses = (it for it in self.of["fault"] if it["kind"] in ("wipe", "restore") and it["start"] < until)
        return not any(it["node"] == write["node"] and it["life"] >= write["life"] for it in losses)

    def owed(self, quiet: Entry) -> list[Entry]:
        """The writes that were safe, or saved on a disk that has lasted, or whose sale shows."""
        at, sold = quiet["start"], {sale["id"] for sale in quiet["rows"]["sales"]}
        return [
            write
            for number, write in self.writes.items()
            if number in sold or (write["ok"] and write["end"] < at and number not in self.declined)
            if number in sold or self.safe_at[number] < at or self.keeps_disk(write, at)
        ]

    def replaced(self, write: Entry) -> list[Value]:
        """What the write had seen, and beats. A server's edge may have had more than its read showed."""
        update = write["update"]
        seen = write.get("before", update["seen"] if write.get("read_in") == write["life"] else None)
        return [value for value in values(seen) if update["kind"] in ("insert", "delete", value[0])]

    def past(self, value: Value) -> Iterator[Value]:
        while value[1] in self.writes and (
            earlier := [it for it in self.replaced(self.writes[value[1]]) if it[0] == value[0]]
        ):
            yield (value := earlier[0])

    def counts(self, quiet: Entry) -> None:
        rows, at = quiet["rows"], f"at {quiet['start']}"
        sold, marked = ({row["id"] for row in rows[name]} for name in ("sales", "marks"))
        self.hold("all_or_none", sold == marked, f"{at}: only rows {sold - marked}, only adds {marked - sold}")
        self.hold("overruled_counts_nowhere", not sold & self.declined, f"{at}: {sold & self.declined}")
        stock = Counter()
        for sale in rows["sales"]:
            stock[sale["item"]] += sale["amount"]
        self.hold("exact_counts", stock == {row["item"]: row["count"] for row in rows["stock"]}, f"{at}: the stock")
        for update in (write["update"] for write in self.owed(quiet) if write["update"]["sale"]):
            self.hold("nothing_lost", update["id"] in sold & marked, f"{at}: sale {update['id']}")

    def merges(self, quiet: Entry) -> None:
        forms, at = {key_of(form): form for form in quiet["rows"]["forms"]}, f"at {quiet['start']}"
        for write in self.owed(quiet):
            update, form = write["update"], forms.get(tuple(write["update"]["key"]))
            beaten = {it for value in self.replaced(write) for it in (value, *self.past(value))}
            self.hold("later_wins", not beaten & set(values(form)), f"{at}: {update['id']} beats {values(form)}")
            if update["kind"] == "insert":
                rivals = [it["update"] for it in self.rivals(write) if it["start"] < quiet["start"]]
                if form:
                    stands = form["born"] in (update["id"], *(it["id"] for it in rivals))
                else:
                    stands = any(it["kind"] == "delete" for it in rivals)
                self.hold("nothing_vanishes", stands, f"{at}: insert {update['id']} gave way to {values(form)}")

    def rivals(self, insert: Entry) -> list[Entry]:
        """The other inserts and deletes of its key, but for those that its replica is known to have had."""
        key, life = insert["update"]["key"], (insert["node"], insert["life"])
        had = [it for it in self.agreements if it["start"] < insert["start"]]
        lives = {(it["node"], it["life"]) for it in self.reads if had and it["start"] < had[-1]["start"]}
        known = {id(write) for write in self.owed_once(had[-1])} if life in lives else set()
        return [
            write
            for write in self.writes.values()
            if write["update"]["key"] == key and write["update"]["kind"] in ("insert", "delete")
            if write is not insert and write["ok"] is not False and id(write) not in known
            if not (write["ok"] and (write["node"], write["life"]) == life and write["end"] < insert["start"])
        ]

    def owed_once(self, quiet: Entry) -> list[Entry]:
        if "owed" not in quiet:
            quiet["owed"] = self.owed(quiet)
        return quiet["owed"]

    def each_read(self) -> None:
        for read in self.reads:
            rows, where = read["rows"], f"{read['node']} at {read['start']}"
            self.hold("nothing_doubled", all(row["count"] == 1 for row in rows.get("marks", ())), where)
            self.hold("no_doubt", not read.get("in_doubt"), where)
            for form in rows.get("forms", ()):
                self.hold("nothing_invented", self.was_written(form, read), f"{where}: {str(form)[:150]}")
            if read["team"] in TEAMS:
                teams = {row["team"] for name in ("forms", "sales", "ours") for row in rows.get(name, ())}
                self.hold("nothing_else_shown", teams <= {read["team"]}, where)
            if read["team"] in TEAMS and "forms" in rows:
                ours = derive({"marks": [], "stock": [], **rows}, read["team"])
                self.hold("views_follow", not differing({"ours": rows["ours"]}, ours), f"{where}: ours")
            elif "in_doubt" in read and set(TABLES) <= set(rows):
                self.hold("views_follow", not (names := differing(rows, derive(rows))), f"{where}: {names}")
        for entry in self.of["notes"]:
            may_read = TEAMS if entry["team"] == "chief" else (entry["team"],)
            self.hold(f"nothing_else_{entry['how']}", set(entry["teams"]) <= set(may_read), str(entry))

    def was_written(self, form: Row, read: Entry) -> bool:
        """Each column is from a write of this key, and each edit shows only on the insert that its writer saw."""
        for number in (form["born"], form["a"], form["b"], int(form["note"].split("-")[3])):
            write = self.writes.get(number)
            if not write or write["ok"] is False or write["start"] > read["end"]:
                return False
            update = write["update"]
            if tuple(update["key"]) != key_of(form):
                return False
            born = number if update["kind"] == "insert" else (write.get("before") or form)["born"]
            # A server's edge may have had another row than its read showed, but only one.
            if born != form["born"] or self.births.setdefault(number, born) != born:
                return False
        return True

    def forward(self) -> None:
        """No replica shows a value again that it has let go, or loses a sale or a mark."""
        states = defaultdict(lambda: (set(), set(), set(), {}))
        events = [*self.reads, *(write for write in self.of["write"] if write["ok"])]
        # Reads of an edge overlap, so each is held only against those that had ended when it began.
        steps = [(it[when], when == "end", at) for at, it in enumerate(events) for when in ("start", "end")]
        for _, has_ended, at in sorted(steps):
            event = events[at]
            shown, gone, sold, since = states[event["node"], event["life"]]
            where = f"{event['node']} at {event['start']}"
            if event["op"] == "write":
                if has_ended:
                    gone.update(self.replaced(event))
                    sold.update({("sales", event["update"]["id"])} if event["update"]["sale"] else ())
                continue
            rows = event["rows"]
            now = {value for form in rows.get("forms", ()) for value in values(form)}
            now |= {("b", row["b"]) for name in ("placed", "even") for row in rows.get(name, ()) if "forms" not in rows}
            counted = {(name, row["id"]) for name in ("sales", "marks") for row in rows.get(name, ())}
            if not has_ended:
                self.hold("nothing_comes_back", not now & gone, f"{where}: {now & gone}")
                lacks = {it for it in sold - counted if it[0] in rows and not self.is_own_declined(it[1], event)}
                self.hold("never_backward", not lacks, f"{where}: {sorted(lacks)[:5]}")
                continue
            gone.update(value for value in shown - now if since[value] < event["start"])
            gone.update(earlier for value in now - shown for earlier in self.past(value))
            since.update({value: event["end"] for value in now - shown})
            shown.update(now)
            sold.update(counted)

    def is_sound(self, edge: str, start: float, end: float) -> bool:
        """Whether the edge ran, with room and with no link of the cluster cut, from well before `start` to `end`."""
        ills, since = set(), 0.0
        for fault in self.of["fault"]:
            kind = fault["kind"]
            if fault["start"] > end or (kind != "network" and fault.get("node") != edge):
                continue
            ill = {"network": "cut", "full": "full", "room": "full"}.get(kind, "down")
            is_mended = kind in ("start", "resume", "room", "clock") or (kind == "network" and not fault["cut"])
            ills, since = ills - {ill} if is_mended else ills | {ill}, fault["start"]
        return not ills and since < start - SETTLING_S

    def freshness(self) -> None:
        """A current answer has each safe sale that a sound edge showed 5 s before it was asked for."""
        pages = [read for read in self.reads if "current" in read and "sales" in read["rows"]]
        answers = [(read, read) for read in pages if read["current"]]
        for sync in (it for it in self.of["sync"] if it.get("current")):
            later = (it for it in self.reads if it["start"] > sync["start"] and it["node"] == sync["node"])
            answers += [(sync, read) for read in [next(later, None)] if read and read["life"] == sync["life"]]
        for asked, read in answers:
            due = asked["start"] - FRESH_S
            for page in {page["node"]: page for page in pages if page["end"] < due}.values():
                if not self.is_sound(page["node"], due, asked["end"]) or page["end"] < due - SETTLING_S:
                    continue
                safe = [sale for sale in page["rows"]["sales"] if self.safe_at.get(sale["id"], NEVER) < due]
                owed = {sale["id"] for sale in safe if read["team"] in ("chief", sale["team"])}
                if "sales" in read["rows"]:
                    lacks = owed - {row["id"] for row in read["rows"]["sales"]}
                    self.hold("current_is_right", not lacks, f"{read['node']} at {asked['start']} lacks {lacks}")

    def calls(self) -> None:
        for write in self.of["write"]:
            update, where = write["update"], f"{write['node']} at {write['start']}"
            if write["forbidden"]:
                self.hold("policies_hold", not write["ok"], where)
            elif write["ok"] is False:
                excused = re.search(r"down|disk|Disk|catching_up|Connection|Timeout|SSL", write["error"])
                lacks_row = update["kind"] in ("a", "b") and "row" in write.get("why", write["error"])
                self.hold("never_refused", excused or lacks_row, f"{where}: {write['error']} {write.get('why')}")
            elif "after" in write:
                column = "born" if update["kind"] == "insert" else update["kind"]
                shows = not write["after"] if column == "delete" else (column, update["id"]) in values(write["after"])
                self.hold("shows_at_once", shows, f"{where}: {update['id']}")
        for read in (it for it in self.of["token_read"] if it["ok"]):
            self.hold("read_tokens", read["found"] == [1, 1], str(read))
        for query in (it for it in self.of["query"] if it["ok"]):
            self.hold("shown_whole", not query["apart"], f"{query['node']} at {query['start']}: {query['apart'][:4]}")
        for fault in self.of["fault"]:
            self.hold("no_crash", fault["kind"] != "crashed", str(fault))

    def overruled(self) -> None:
        """A phone's insert that is gone, and that no write can have replaced, is reported. The latest stands."""
        reported = self.reported_at
        replaced = {value for write in self.writes.values() for value in self.replaced(write)}
        for quiet in self.agreements:
            for form in quiet["rows"]["forms"]:
                is_right = form["born"] not in reported or self.may_lose(form, quiet["start"], reported[form["born"]])
                self.hold("only_losers_overruled", is_right, f"at {quiet['start']}: {form['born']}")
            self.latest_stands(quiet)
        for number, write in self.writes.items():
            end = next((it["start"] for it in self.agreements if it["start"] > write["end"]), None)
            if not (end and "after" in write and write["update"]["kind"] == "insert" and self.keeps_disk(write, end)):
                continue
            unsure = (it for it in self.rivals(write) if "before" not in it and write["start"] < it["start"] < end)
            quiet = next(it for it in self.agreements if it["start"] == end)
            stands = any(form["born"] == number for form in quiet["rows"]["forms"])
            if not (stands or ("born", number) in replaced or any(unsure)):
                self.hold("overruled_is_reported", number in reported, f"{write['node']}: insert {number}")

    def may_lose(self, form: Row, start: float, end: float) -> bool:
        """Whether an insert of its key began in that time, whose writer is not known to have seen this form."""
        return any(
            ("born", form["born"]) not in self.past(("born", write["update"]["id"]))
            for write in self.rivals(self.writes[form["born"]])
            if write["update"]["kind"] == "insert" and start < write["start"] < end
        )

    def latest_stands(self, quiet: Entry) -> None:
        """With right clocks, a key's last insert is its row, unless a delete has seen it."""
        if any(fault["kind"] == "clock" for fault in self.of["fault"]):
            return
        forms = {key_of(form): form["born"] for form in quiet["rows"]["forms"]}
        begun = [it for it in self.writes.values() if it["ok"] is not False and it["start"] < quiet["start"]]
        for insert in (it for it in self.owed_once(quiet) if it["update"]["kind"] == "insert"):
            number, key = insert["update"]["id"], insert["update"]["key"]
            others = [it for it in begun if it["update"]["key"] == key and it is not insert]
            later = [it for it in others if not it["ok"] or it["end"] > insert["start"]]
            deletes = (it for it in later if it["update"]["kind"] == "delete")
            if not any(it["update"]["kind"] == "insert" for it in later) and not any(
                "before" not in it or ("born", number) in self.replaced(it) for it in deletes
            ):
                self.hold("latest_insert_stands", forms.get(tuple(key)) == number, f"at {quiet['start']}: {number}")

    def is_own_declined(self, number: int, read: Entry) -> bool:
        return number in self.declined and self.writes[number]["node"] == read["node"]

    def declines(self) -> None:
        """A call is declined only for an insert that has a later rival, and no sync is safe while it is listed."""
        has_wrong_clocks = any(fault["kind"] == "clock" for fault in self.of["fault"])
        for number in self.declined:
            write = self.writes[number]
            rivals = [it for it in self.writes.values() if it["update"]["key"] == write["update"]["key"]]
            rivals = [it for it in rivals if it is not write and it["update"]["kind"] == "insert"]
            has_rival = any(has_wrong_clocks or not it["ok"] or it["end"] > write["start"] for it in rivals)
            self.hold("declined_has_a_rival", write["update"]["kind"] == "insert" and has_rival, f"call {number}")
            phone = (write["node"], write["life"])
            reads = (it for it in self.reads if (it["node"], it["life"]) == phone)
            listed = [it["start"] for it in reads for row in it["undelivered"] if is_mark(row, number)]
            syncs = (it for it in self.of["sync"] if (it["node"], it["life"]) == phone and it.get("safe"))
            early = [it["start"] for it in syncs if write["end"] < it["start"] < max(listed, default=0)]
            self.hold("declined_is_not_safe", not early, f"call {number} at {early[:3]}")
