"""Holds a history against the promises."""

from collections import Counter, defaultdict
from decimal import Decimal
from typing import Any

Entry = dict[str, Any]
HOT, BATCH = 8, 2000
TALLIES = ("stats", "winner", "reach", "best", "own")
VIEWS = ("leaders", "dearest", "noted", "bare", "funded")
# Three numbers for each row of the views and of what they read.
COLUMNS = {
    "items": "id AS a, price AS b, 0 AS c",
    "notes": "id, body, 0",
    "best": "k, score, 0",
    "stats": f"k, (paid * 1000000)::BIGINT, 0 FROM stats WHERE k < {HOT}",
    "leaders": "k, score, 0",
    "dearest": "id, price, 0",
    "noted": "id, price, COALESCE(body, -1)",
    "bare": "id, 0, 0",
    "funded": "id, 0, 0",
}
MOMENT = " UNION ".join(f"SELECT '{n}' AS r, {c}{'' if 'FROM' in c else f' FROM {n}'}" for n, c in COLUMNS.items())
LANES = "SELECT lane, COUNT(*) AS n, SUM(version) AS total FROM bulk GROUP BY lane ORDER BY lane"
PASSING = ("broken", "catching_up", "behind", "overloaded", "unavailable", "down", "slow_down")


def values(row: Entry) -> tuple[Any, ...]:
    return row["n"], Decimal(row["paid"]), row["owed"], row["record"]


def rows_of(plans: list[Entry], variable: str) -> list[Entry]:
    return [op.get("row", op) for plan in plans for op in plan["ops"] if op["variable"] == variable]


class Judge:
    def __init__(self, history: list[Entry]) -> None:
        self.of: dict[str, list[Entry]] = defaultdict(list)
        self.sent: dict[int, list[Entry]] = defaultdict(list)
        for entry in history:
            self.of[entry["op"]].append(entry)
        for write in self.of["write"]:
            self.sent[write["id"]].append(write)
        self.plans = {plan["id"]: plan for plan in self.of["plan"]}
        self.wipes = [fault for fault in self.of["fault"] if fault["kind"] == "wipe"]
        self.broken: list[tuple[str, str]] = []
        self.seen: Counter[str] = Counter()

    def expect(self, check: str, holds: object, *story: object) -> None:
        self.seen[check] += 1
        if not holds:
            self.broken.append((check, " ".join(map(str, story))[:400]))

    def is_owed(self, number: int, by: float) -> bool:
        """It was called safe, or saved on a disk that had not been lost by then."""
        return any(
            write["ok"]
            and write["end"] <= by
            and (
                write.get("safe")
                or not any(w["node"] == write["node"] and write["start"] < w["start"] < by for w in self.wipes)
            )
            for write in self.sent[number]
        )

    def may_count(self, number: int, by: float) -> bool:
        return any(write["ok"] is not False and write["start"] < by for write in self.sent[number])

    def views(self, rows: dict[str, list[tuple[int, ...]]], where: str) -> None:
        items, notes, paid = ({row[0]: row[1] for row in rows[name]} for name in ("items", "notes", "stats"))
        wanted = {
            "leaders": sorted(rows["best"], key=lambda row: (-row[1], row[0]))[:5],
            "dearest": sorted(rows["items"], key=lambda row: (-row[1], row[0]))[:5],
            "noted": [(key, price, notes.get(key, -1)) for key, price in items.items()],
            "bare": [(key, 0, 0) for key in items if key not in notes],
            "funded": [(key, 0, 0) for key, price in items.items() if paid.get(key, 0) < price * 10**6],
        }
        for name, right in wanted.items():
            self.expect("views_follow", sorted(rows[name]) == sorted(right), where, name, rows[name], "not", right)

    def agreement(self, quiet: Entry) -> None:
        at, rows = quiet["start"], quiet["rows"]
        self.expect("agreement", quiet["took_s"], f"at {at:.0f} s", quiet["differing"])
        if not quiet["took_s"]:
            return
        stats, lanes = {row["k"]: row for row in rows["stats"]}, {row["lane"]: row for row in rows["bulk"]}
        counted = []
        for number, plan in self.plans.items():
            size = lanes.get(number, {"n": 0})["n"]
            is_there = number in stats if plan["ops"] else size == plan["lane"]
            if self.is_owed(number, at):
                self.expect("nothing_lost", is_there, number, self.sent[number])
            if not self.may_count(number, at):
                self.expect("refused_counts_nowhere", not is_there and not size, number, self.sent[number])
            if plan["lane"]:
                whole = size == plan["lane"] * is_there or (plan.get("imported") and size % BATCH == 0)
                right = not size or lanes[number]["total"] == sum(range(size))
                self.expect("large_is_whole", whole and right, number, size, "of", plan["lane"], is_there)
            if number in stats:
                counted.append(plan)
                self.expect("once_and_whole", values(stats[number]) == values(plan["ops"][0]["row"]), stats[number])
        for key in range(HOT):
            terms = [values(row) for row in rows_of(counted, "stats") if row["k"] == key]
            right_row = terms and (*(sum(term[i] for term in terms) for i in range(3)), max(t[3] for t in terms))
            shown = values(stats[key]) if key in stats else []
            self.expect("exact_counts", shown == right_row, key, shown, "not", right_row)
        bound, people, best = defaultdict(set), defaultdict(set), dict[int, int]()
        for row in rows_of(counted, "winner"):
            bound[row["k"]].add(row["person"])
        for row in rows_of(counted, "reach"):
            people[row["k"]].add(row["people"])
        for op in rows_of(counted, "best"):
            best[op["key"][0]] = max(op["value"], best.get(op["key"][0], 0))
        winners = {row["k"]: (row["person"], row["bindings"]) for row in rows["winner"]}
        for key in {*bound, *winners}:
            least = min(bound[key], default=None), len(bound[key])
            self.expect("least_binding", winners.get(key) == least, key, winners.get(key), bound[key])
            self.seen["bound apart"] += least[1] > 1
        reach = {row["k"]: row["people"] for row in rows["reach"]}
        for key, names in people.items():  # Four standard errors
            self.expect("reach", abs(reach.get(key, 0) - len(names)) <= 2 + 0.132 * len(names), reach, len(names))
        self.expect("exact_counts", {row["k"]: row["score"] for row in rows["best"]} == best, rows["best"], best)
        self.expect("refused_counts_nowhere", not rows["own"], rows["own"])
        flat = {
            name: [(*(-1 if it is None else it for it in in_order(row)), 0, 0)[:3] for row in rows[name]]
            for name in COLUMNS
            if name != "stats"
        }
        flat["stats"] = [(key, int(Decimal(row["paid"]) * 10**6), 0) for key, row in stats.items()]
        self.views(flat, f"agreement at {at:.0f} s")

    def follow(self, read: Entry) -> None:
        plan = self.plans[read["id"]]
        if not self.is_owed(read["id"], read["end"]):
            return
        if read["of"] == "stats":
            holds = [values(row) for row in read["rows"]] == [values(plan["ops"][0]["row"])]
        elif read["of"] == "winner":
            holds = bool(read["rows"]) and read["rows"][0]["person"] <= rows_of([plan], "winner")[0]["person"]
        else:
            holds = read["rows"][0]["n"] == plan["lane"]
        check = ("read_tokens" if read["with_token"] else "own_edge_shows") + ("_large" if plan["lane"] else "")
        story = {name: read.get(name) for name in ("id", "node", "start", "of", "rows")}
        # Of a write that had only counts, a wiped edge owes nothing until it is given the token.
        was_wiped = any(self.sent[read["id"]][0]["start"] < w["start"] < read["end"] for w in self.wipes)
        if read["with_token"] or not (was_wiped and read["of"] == "stats"):
            self.expect(check, holds, story)

    def counts(self) -> None:
        """Reads without a token. A row is one key, so its values show together, with or without an edit."""
        last: dict[tuple[str, int], dict[int, Entry]] = {}
        for read in sorted(self.of["counts"] + self.of["state"], key=lambda read: read["start"]):
            if not read["ok"] or "rows" not in read:
                continue
            rows = read["rows"]["stats"] if read["op"] == "state" else read["rows"]
            where, now = f"{read['node']} at {read['start']:.1f} s", {row["k"]: row for row in rows}
            replica = read["node"], sum(w["node"] == read["node"] and w["start"] < read["end"] for w in self.wipes)
            fell = [
                (row, now.get(key))
                for key, row in last.get(replica, {}).items()
                if key not in now or now[key]["n"] < row["n"] or Decimal(now[key]["paid"]) < Decimal(row["paid"])
            ]
            self.expect("never_backward", not fell, where, fell[:2])
            for key, row in now.items():
                if key < HOT or last.get(replica, {}).get(key) == row:
                    continue
                plan = self.plans[key]
                right = values(plan["ops"][0]["row"])
                is_part = all(it in (whole, 0, None) for it, whole in zip(values(row), right, strict=True))
                self.expect("nothing_invented", is_part and self.may_count(key, read["end"]), where, row)
                if (plan["edits"] or plan["lane"]) and read["op"] == "counts":
                    self.expect("values_together", values(row) == right, where, row, self.sent[key])
                else:
                    self.expect("plain_values_together", values(row) == right, where, read.get("current"), row)
            last[replica] = now

    def run(self) -> "Judge":
        for quiet in self.of["quiet"]:
            self.agreement(quiet)
        for read in self.of["follow"]:
            if read["ok"]:
                self.follow(read)
        for read in self.of["moment"]:
            if read["ok"]:
                rows = {n: [(r["a"], r["b"], r["c"]) for r in read["rows"] if r["r"] == n] for n in COLUMNS}
                self.views(rows, f"{read['node']} at {read['start']:.1f} s")
        self.counts()
        for call in self.of["write"] + self.of["prepare"]:
            plan = self.plans[call["id"]]
            if plan["bad"]:
                self.expect("bad_is_refused", not call["ok"], plan["bad"], call)
            elif call["ok"] is False and call["error"] not in PASSING:
                is_bound = rows_of([plan], "winner") and not call.get("stamped") and "bound" in call["why"]
                self.expect("never_refused", is_bound, call)
        for read in self.of["follow"] + self.of["moment"] + self.of["counts"]:
            self.expect("never_refused", read["ok"] or read["error"] in PASSING, read)
        for read in self.of["pry"]:
            self.expect("rights_hold", not read["ok"], read["sql"])
        for fault in self.of["fault"]:
            self.expect("no_crash", fault["kind"] != "crashed", fault)
        self.expect("was_played", not self.of["error"], self.of["error"])
        for check in ("nothing_lost", "read_tokens", "read_tokens_large", "least_binding", "bad_is_refused"):
            self.expect("was_played", self.seen[check], "no", check)
        return self


def in_order(row: Entry) -> list[Any]:
    return [row[name] for name in ("id", "k", "price", "score", "body") if name in row]
