"""Plants one wrong record at a time in a history that passed. The named check must notice each."""

import json
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from .model import SECRET, Entry, tag
from .verdict import Judge


@dataclass
class Lie:
    story: str
    check: str
    entry: Entry
    change: Callable[[Entry], object]


def lies(judge: Judge) -> Iterator[Lie]:
    quiet, first = judge.agreements[-1], judge.agreements[0]
    campaign = quiet["rows"]["campaigns"][0]
    foreign = next(row for row in judge.agreements[1]["rows"]["plays"] if row["game"] == "nobody")
    search = next(e for e in reversed(judge.of["search"]) if e["ok"])
    for check, entry in (("nothing_else_stored", search), ("nothing_else_sent", judge.of["reply"][-1])):
        claims = entry.get("claims") or next(e for e in quiet["looks"] if e["node"] == entry["node"])["claims"]
        for table in ("campaigns", "notes"):
            tags = (row["payload"][:9] for row in quiet["rows"][table])
            stray = next(it for it in tags if not judge.may_have(it, claims, quiet["start"]))
            yield Lie(f"another slice's row of {table}", check, entry, adding(stray))
        yield Lie("a column that no view has", check, entry, adding(tag(SECRET, int(campaign["payload"][2:8]))))
        yield Lie("another slice's count", check, entry, adding(foreign["mark"]))
    for old, new in zip(first["looks"], quiet["looks"], strict=True):
        tags = (row["payload"][:9] for row in old["views"]["ads"])
        if old["op"] == "look" and (left := [t for t in tags if not judge.may_have(t, new["claims"], quiet["end"])]):
            search = next(e for e in reversed(judge.of["search"]) if e["node"] == old["node"])
            yield Lie("a row of earlier claims is not erased", "nothing_else_stored", search, adding(left[0]))
            break
    for op in ("look", "browse", "stream"):
        calls = [e for e in judge.of[op] if e["ok"] and all(e["views"].values()) and judge.round_of(e)]
        entry = calls[-1] if op == "look" else calls[len(calls) // 2]
        view = next(iter(entry["views"]))
        yield Lie(f"a {op} is empty", "slice_is_right", entry["views"], setting(**{view: []}))
        yield Lie(f"a {op} has a wrong value", "slice_is_right", entry["views"][view][0], setting(payload="~p000000~"))
    look = next(e for e in reversed(judge.of["look"]) if e["ok"] and e["views"]["scores"])
    yield Lie("a count vanishes", "never_backward", look, lambda e: e["views"]["scores"].pop())
    yield Lie("another game's count", "nothing_else_shown", look, lambda e: e["views"]["scores"].append(foreign))
    agreed = next(e for e in quiet["looks"] if e["views"]["ads"])
    yield Lie("one ad is missing in the end", "slice_is_exact", agreed, lambda e: e["views"]["ads"].pop())
    own = next(row for row in quiet["rows"]["plays"] if row["mark"] in judge.safe_at and not row["level"])
    yield Lie("a phone's write is lost", "nothing_lost", quiet["rows"], lambda rows: rows["plays"].remove(own))
    row = quiet["rows"]["plays"][0]
    yield Lie("a write counts twice", "counts_once", row, setting(count=2 * row["count"]))
    yield Lie("half a write counts", "all_or_none", quiet["rows"], lambda rows: rows["impressions"].pop())
    refusal = {own["mark"]: {"number": 1, "reason": "refused"}}
    for check in ("nothing_stranded", "refused_counts_nowhere"):
        yield Lie("an allowed write that counts is called refused", check, look["undelivered"], setting(**refusal))
    for op in ("record", "write"):
        entry = next(e for e in judge.of[op] if "claims" in e and judge.is_forbidden(e))
        yield Lie(f"a forbidden {op} is taken", "policies_hold", entry, setting(ok=True))
    entry = next(e for e in judge.of["record"] if e["ok"] and not e["update"]["level"])
    yield Lie("an allowed write is forbidden", "never_refused", entry, setting(ok=False, error="Forbidden"))
    look = next(e for e in judge.of["look"] if entry["update"]["mark"] in e.get("undelivered", ()))
    yield Lie("an unsent write is not listed", "undelivered_is_whole", look, setting(undelivered={}))
    yield Lie("agreement is late", "agreement", quiet, setting(took_s=61))


def adding(stray: str) -> Callable[[Entry], object]:
    return lambda entry: entry["tags"].append(stray)


def setting(**fields: object) -> Callable[[Entry], object]:
    return lambda entry: entry.update(fields)


def doctor(history: list[Entry]) -> bool:
    judge, missed = Judge(history).run(), 0
    for lie in lies(judge):
        truth = dict(lie.entry)
        lie.entry.update(json.loads(json.dumps(truth)))  # The lie changes a copy of what lies below.
        lie.change(lie.entry)
        is_caught = any(check == lie.check for check, _ in set(Judge(history).run().broken) - set(judge.broken))
        lie.entry.clear()
        lie.entry.update(truth)
        missed += not is_caught
        print(f"{'caught' if is_caught else 'MISSED'} by {lie.check}: {lie.story}", flush=True)
    return not missed
