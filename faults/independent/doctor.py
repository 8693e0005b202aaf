"""Shows that each check can fail: plants one lie at a time in a good history, and judges it."""

import copy

from judge import Judge, counts_in, lasting, shared_stamps, shown, tag, times_counted


def _last(history, **wanted):
    return next(e for e in reversed(history) if all(e.get(k) == v for k, v in wanted.items()))


def _raise_final_count(history, key, amount):
    """In the same way at every replica."""
    for read in _last(history, op="quiet")["reads"]:
        for row in shown(read).get("impressions", ()):
            row["count"] += amount * (row["campaign"] == key)


def _change_final_count(history, which, times):
    """Changes one key of a lasting add, to which no twins added under a shared stamp."""
    taken = {add["amounts"][0][0] for add in _twins_adds(history)}
    updates = reversed(lasting(history, _last(history, op="quiet")["start"]).values())
    add = next(u for u in updates if "amounts" in u and u["amounts"][0][0] not in taken)
    key, amount = add["amounts"][which]
    _raise_final_count(history, key, times * amount)


def _twins_adds(history):
    """The adds under shared stamps that count in the end."""
    numbers = set().union(*shared_stamps(history))
    counts = counts_in(_last(history, op="quiet")["reads"][0]["rows"]["impressions"])
    adds = (e["update"] for e in history if e["op"] == "record" and e["update"]["id"] in numbers)
    return [add for add in adds if times_counted(add, counts)]


def _lose_whole(history, add):
    for key, amount in add["amounts"]:
        _raise_final_count(history, key, -amount)


def _pass_a_contract(history, kinds, times):
    """Some reads lack an ad. Unanswered edits put an inactive contract beside its own."""
    first = next(e for e in history if e["op"] == "write")
    agreed = next(e for e in history if e["op"] == "quiet")
    reads = [e for e in history if e["op"] == "read" and e["node"] == "A" and e["ok"]]
    reads = [e for e in reads if e["end"] < agreed["start"]][-times - 1 : -1]
    ad = reads[0]["rows"]["ads"][0]
    key = next(row["contract"] for row in reads[0]["rows"]["campaigns"] if row["id"] == ad["id"])
    for number, kind in enumerate(kinds, 10**9):
        row = {"active": False, "tag": number} if kind == "insert" else {}
        update = {"id": number, "kind": kind, "table": "contracts", "key": key, "row": row}
        history.append({**first, "node": "B", "ok": None, "update": update})
    for read in reads:
        read["rows"]["ads"].remove(ad)


def _replaced_edit(history, table):
    """An edit that some agreement showed, and that another had replaced by the end."""
    dead = Judge(history).run().agreed.dead
    agreements = (e["reads"][0]["rows"] for e in history if e["op"] == "quiet")
    return next(row for rows in agreements for row in rows[table] if tag(row) in dead)


def _edge_rows(history):
    return _last(history, op="read", node="A", ok=True)["rows"]


def _phone(history):
    """Its first read after its last sync."""
    sync = _last(history, op="sync", node="p")
    reads = (e for e in history if e["op"] == "read" and e["node"] == "p" and e["ok"])
    return next(e for e in reads if e["start"] > sync["start"])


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


def change_a_budget(history):
    _edge_rows(history)["budgets"][0]["caps"] += 1


def list_a_stopped_ad(history):
    rows = _edge_rows(history)
    listed = {row["id"] for row in rows["ads"]}
    rows["ads"].append(next(row for row in rows["campaigns"] if row["id"] not in listed))


def pass_a_row_that_nothing_removed(history):
    _pass_a_contract(history, ["insert"], 1)


def pass_a_row_twice(history):
    _pass_a_contract(history, ["insert", "delete"], 2)


def pass_a_row_once(history):
    """This is no lie."""
    _pass_a_contract(history, ["insert", "delete"], 1)


def hide_an_add_under_a_twins(history):
    _raise_final_count(history, _twins_adds(history)[-1]["amounts"][0][0], -1)


def lose_both_twins_adds(history):
    for add in _twins_adds(history):
        _lose_whole(history, add)


def lose_an_add_that_only_one_twin_made(history):
    must = lasting(history, _last(history, op="quiet")["start"])
    adds = (e["update"] for e in reversed(history) if e["op"] == "record" and e["node"] in "pq")
    _lose_whole(history, next(add for add in adds if add["id"] in must))


def lower_a_twins_count(history):
    max(_phone(history)["counts"], key=lambda pair: pair[1])[1] -= 1


def reset_a_twin_that_lost_nothing(history):
    add = next(e for e in history if e["op"] == "record" and e["node"] == "p" and e["ok"])
    reads = (e for e in history if e["op"] == "read" and e["node"] == "p" and e["ok"])
    read = next(e for e in reads if e["start"] > add["end"])
    read.update(was_reset=True, counts=[[key, 0] for key, _ in read["counts"]])


def ignore_a_token(history):
    reads = (e for e in history if e["op"] == "token_read" and e["ok"])
    next(e for e in reads if e["update"]["kind"] == "add")["found"] = []


def empty_a_current_list(history):
    """At the first agreement too: by the last, each ad may have met a concurrent delete."""
    first = next(i for i, e in enumerate(history) if e["op"] == "quiet")
    for part in (history[:first], history):
        _phone(part)["list"].clear()


def keep_an_old_ad(history):
    row = _replaced_edit(history, "campaigns")
    _phone(history)["list"] = [[row["id"], tag(row)]]


def run_past_a_cap(history):
    _phone(history)["counts"] = [[key, 10**6] for key, _ in _phone(history)["counts"]]


def refuse_a_write(history):
    _last(history, op="write", ok=True).update(ok=False, error="behind", why="")


def _refuse_as_behind(history, op, since_pause_s, at=None):
    """At an edge with no other excuse, which has shown no write."""
    at = at or _last(history, op="write", ok=True)["start"]
    edge, resumed = {"node": "Z", "life": 0}, at - since_pause_s
    refusal = {"ok": False, "error": "catching_up", "why": "this edge is behind the others"}
    history.append({"op": "fault", "kind": "resume", "start": resumed, "end": resumed, **edge})
    history.append({"op": op, "update": {"id": 0, "kind": "add"}, "start": at, "end": at, **edge, **refusal})


def refuse_long_after_a_pause(history):
    _refuse_as_behind(history, "read", 3.1)


def refuse_a_write_after_a_pause(history):
    _refuse_as_behind(history, "write", 1)


def refuse_with_nothing_old_to_lack(history):
    _refuse_as_behind(history, "read", 1, next(e for e in history if e["op"] == "quiet")["start"] + 3.9)


def refuse_just_after_a_pause(history):
    _refuse_as_behind(history, "read", 1)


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
    sync["safe"] = True
    cut = [[sync["edge"], other] for other in "ABCDEFGHIJKL"]
    history.append({**add, **at, "life": sync["life"]})
    history.append({"op": "fault", "kind": "network", "cut": cut, **at})


def double_an_add_for_a_moment(history):
    reads = (e for e in history if e["op"] == "read" and e["ok"] and e.get("before"))
    next(e for e in reads if e["before"]["impressions"])["before"]["impressions"][-1]["count"] *= 2


def _after_two_lost_disks(history, *steps):
    """Adds a round in which the tablet shows a member that A saved, and A and B lose their disks."""
    reads = {read["node"]: read for read in _last(history, op="quiet")["reads"]}
    number, time = 10**9, max(entry["start"] for entry in history)
    update = {"id": number, "kind": "insert", "table": "members", "key": number, "row": {}}
    for step in ("C prepares", "A saves", "t shows", "A wipe", "B wipe", *steps):
        node, verb = step.split()
        entry = {"node": node, "life": reads[node]["life"]}
        if verb in ("shows", "lacks"):
            entry = copy.deepcopy(reads[node])
            shown(entry)["members"].extend([{"id": number}] * (verb == "shows"))
        elif verb == "wipe":
            entry |= {"op": "fault", "kind": "wipe", "kept_until": 0}
        else:
            op = "prepare" if verb == "prepares" else "commit"
            entry |= {"op": op, "update": update, "ok": verb != "refuses", "safe": False}
        time += 1
        history.append(entry | {"start": time, "end": time + 0.1})


def vanish_behind_a_refused_commit(history):
    _after_two_lost_disks(history, "t lacks", "C refuses", "C shows")


def vanish_after_a_second_commit(history):
    _after_two_lost_disks(history, "C saves", "t shows", "t lacks")


def reset_before_a_second_commit(history):
    _after_two_lost_disks(history, "t lacks", "C saves", "C shows")


def fail_a_command(history):
    failure = {"kind": "command", "status": 1, "is_last": True, "said": ""}
    history.append({"op": "fault", **failure, "start": 0, "end": 0})


def skip_a_change(history):
    _last(history, op="stream")["gap"] = True


def crash(history):
    _last(history, op="fault", kind="kill")["kind"] = "crashed"


def report_doubt(history):
    _last(history, op="read", node="t", ok=True)["in_doubt"] = 1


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
    "nothing_vanishes": (
        drop_the_rows,
        vanish_behind_a_refused_commit,
        vanish_after_a_second_commit,
    ),
    "views_follow": (
        drop_an_ad,
        list_a_stopped_ad,
        change_a_budget,
        pass_a_row_that_nothing_removed,
        pass_a_row_twice,
    ),
    "read_tokens": (ignore_a_token,),
    "current_is_right": (empty_a_current_list, keep_an_old_ad),
    "stops_at_cap": (run_past_a_cap,),
    "never_refused": (
        refuse_a_write,
        refuse_a_phone,
        refuse_long_after_a_pause,
        refuse_a_write_after_a_pause,
        refuse_with_nothing_old_to_lack,
    ),
    "only_safe": (call_one_disk_safe, call_a_phones_one_disk_safe),
    "commands_end": (fail_a_command,),
    "streams": (skip_a_change,),
    "no_crash": (crash,),
    "no_doubt": (report_doubt,),
    "agreement": (disagree, agree_late),
}
LIES_OF_TWINS = {
    "twins_all_or_none": (hide_an_add_under_a_twins,),
    "nothing_lost": (lose_both_twins_adds, lose_an_add_that_only_one_twin_made),
    "never_backward": (lower_a_twins_count, reset_a_twin_that_lost_nothing),
}


def doctor(history):
    """Returns whether each lie was caught by the check that is meant for it, and the truth not."""
    honest, right = set(Judge(history).run().broken), []

    def alarms(change):
        doctored = copy.deepcopy(history)
        change(doctored)
        return dict(set(Judge(doctored).run().broken) - honest)

    for check, lies in [*LIES.items(), *(LIES_OF_TWINS.items() if shared_stamps(history) else ())]:
        for lie in lies:
            right.append(check in alarms(lie))
            print("caught" if right[-1] else "MISSED", lie.__name__, "by", check, flush=True)
    for truth in (pass_a_row_once, reset_before_a_second_commit, refuse_just_after_a_pause):
        right.append(not alarms(truth))
        print("allowed" if right[-1] else "FALSE ALARM", truth.__name__, flush=True)
    return all(right)
