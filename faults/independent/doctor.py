"""Shows that each check can fail: plants one lie at a time in a good history, and judges it."""

import copy

from judge import Judge, lasting, shown, tag


def _last(history, **wanted):
    return next(e for e in reversed(history) if all(e.get(k) == v for k, v in wanted.items()))


def _change_final_count(history, which, times):
    """Changes one key of a lasting add in the same way at every replica."""
    quiet = _last(history, op="quiet")
    add = next(u for u in reversed(lasting(history, quiet["start"]).values()) if "amounts" in u)
    key, amount = add["amounts"][which]
    for read in quiet["reads"]:
        for row in shown(read).get("impressions", ()):
            row["count"] += times * amount * (row["campaign"] == key)


def _replaced_edit(history, table):
    """An edit that some agreement showed, and that another had replaced by the end."""
    dead = Judge(history).run().agreed.dead
    agreements = (e["reads"][0]["rows"] for e in history if e["op"] == "quiet")
    return next(row for rows in agreements for row in rows[table] if tag(row) in dead)


def _edge_rows(history):
    return _last(history, op="read", node="A", ok=True)["rows"]


def _phone(history):
    return _last(history, op="read", node="p", ok=True)


def lose_an_add(history):
    _change_final_count(history, 1, -1)


def lose_a_member(history):
    reads = _last(history, op="quiet")["reads"]
    deleted = {e["update"]["key"] for e in history if e.get("update", {}).get("kind") == "delete"}
    for members in (shown(read)["members"] for read in reads if "members" in shown(read)):
        members[:] = [row for row in members if row["id"] in deleted]


def double_an_add(history):
    _change_final_count(history, 1, 1)


def count_half_a_write(history):
    _change_final_count(history, 0, -1)


def invent_a_row(history):
    _edge_rows(history)["members"].append({"id": 10**9})


def invent_a_count(history):
    _edge_rows(history)["impressions"][0]["count"] += 10**6


def lower_a_count(history):
    _edge_rows(history)["impressions"][0]["count"] -= 1


def bring_a_row_back(history):
    _edge_rows(history)["members"].append(_replaced_edit(history, "members"))


def drop_the_rows(history):
    _edge_rows(history)["campaigns"].clear()


def drop_an_ad(history):
    _edge_rows(history)["ads"].pop()


def ignore_a_token(history):
    reads = (e for e in history if e["op"] == "token_read" and e["ok"])
    next(e for e in reads if e["update"]["kind"] == "add")["found"] = []


def empty_a_current_list(history):
    _phone(history)["list"].clear()


def keep_an_old_ad(history):
    row = _replaced_edit(history, "campaigns")
    _phone(history)["list"] = [[row["id"], tag(row)]]


def run_past_a_cap(history):
    _phone(history)["counts"] = [[key, 10**6] for key, _ in _phone(history)["counts"]]


def refuse_a_write(history):
    _last(history, op="write", ok=True).update(ok=False, error="behind", why="")


def refuse_a_phone(history):
    adds = (e for e in history if e["op"] == "record" and e["ok"])
    next(adds).update(ok=False, error="Unavailable")


def call_one_disk_safe(history):
    cut = [["A", other] for other in "BCDEFGHIJKL"]
    history.append({"op": "fault", "kind": "network", "cut": cut, "start": 0, "end": 0})


def call_a_phones_one_disk_safe(history):
    """The phone's add and the cut come just before its last sync."""
    sync, add = _last(history, op="sync", node="p"), _last(history, op="record", node="p", ok=True)
    at = dict.fromkeys(("start", "end"), sync["start"] - 1e-6)
    cut = [[sync["edge"], other] for other in "ABCDEFGHIJKL"]
    history.append({**add, **at, "life": sync["life"]})
    history.append({"op": "fault", "kind": "network", "cut": cut, **at})


def double_an_add_for_a_moment(history):
    reads = (e for e in history if e["op"] == "read" and e["ok"] and e.get("before"))
    next(e for e in reads if e["before"]["impressions"])["before"]["impressions"][-1]["count"] *= 2


def fail_a_command(history):
    failure = {"kind": "command", "status": 1, "is_last": True, "said": ""}
    history.append({"op": "fault", **failure, "start": 0, "end": 0})


def skip_a_change(history):
    _last(history, op="stream")["gap"] = True


def crash(history):
    _last(history, op="fault", kind="kill")["kind"] = "crashed"


def report_doubt(history):
    _phone(history)["in_doubt"] = 1


def disagree(history):
    _last(history, op="quiet")["reads"][1]["rows"]["contracts"].pop()


def agree_late(history):
    _last(history, op="quiet")["took_s"] = 61


LIES = {
    "nothing_lost": (lose_an_add, lose_a_member),
    "nothing_doubled": (double_an_add, double_an_add_for_a_moment),
    "all_or_none": (count_half_a_write,),
    "nothing_invented": (invent_a_row, invent_a_count),
    "never_backward": (lower_a_count,),
    "nothing_comes_back": (bring_a_row_back,),
    "nothing_vanishes": (drop_the_rows,),
    "views_follow": (drop_an_ad,),
    "read_tokens": (ignore_a_token,),
    "current_is_right": (empty_a_current_list, keep_an_old_ad),
    "stops_at_cap": (run_past_a_cap,),
    "never_refused": (refuse_a_write, refuse_a_phone),
    "only_safe": (call_one_disk_safe, call_a_phones_one_disk_safe),
    "commands_end": (fail_a_command,),
    "streams": (skip_a_change,),
    "no_crash": (crash,),
    "no_doubt": (report_doubt,),
    "agreement": (disagree, agree_late),
}


def doctor(history):
    """Returns whether each lie was caught, by the check that is meant for it."""
    honest, caught = set(Judge(history).run().broken), []
    for check, lies in LIES.items():
        for lie in lies:
            doctored = copy.deepcopy(history)
            lie(doctored)
            caught.append(check in dict(set(Judge(doctored).run().broken) - honest))
            print("caught" if caught[-1] else "MISSED", lie.__name__, "by", check, flush=True)
    return all(caught)
