"""Judges a saved history. README.md has the promise behind each check.

It replays the calls in order of time, and keeps a lower bound of what each replica has. An answer is
judged against the bound from when its call began, and against all that was sent before it ended.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import cache, partial
from itertools import count as numbers, product

from losses import NEVER, Losses

TABLES = ("contracts", "campaigns", "members")
VARIABLES = (*TABLES, "impressions")
FIRST_MARK, DIGITS = 1000, 16
HIGH_BITS = int("2" * DIGITS, 4)
WRITES = ("write", "commit", "record")
# The checks that a total breaks if it outlives its writes. That takes three lost disks.
NEED_EXACT_TOTALS = {"nothing_lost", "all_or_none", "current_is_right", "no_doubt"}
# The checks of a phone that rest on safe writes. Two lost disks may destroy some, and reset it.
NEED_SAFE_WRITES = {"never_backward", "nothing_comes_back"}
# The checks that do not hold of a phone whose disk was damaged, or whose cluster was restored.
NEED_NO_RESET = {"never_backward", "nothing_comes_back", "nothing_vanishes", "no_doubt"}


def tag(row):
    """The number of the edit that wrote a row."""
    return int(row.get("payload") or row.get("tag") or row["id"])


def shown(read):
    """A read's rows by relation, whether an edge or a phone gave them."""
    if "rows" in read:
        return read["rows"]
    return {"ads": [{"id": key, "payload": n} for key, n in read["list"]], **read["views"]}


def counts_in(rows):
    return Counter({row["campaign"]: row["count"] for row in rows})


def same_state(reads):
    if not all(read["ok"] for read in reads):
        return False

    def plain(name, rows):
        return [(row["id"], tag(row)) for row in rows] if name == "ads" else rows

    first = shown(reads[0])
    pairs = (pair for read in reads for pair in shown(read).items())
    return all(plain(name, rows) == plain(name, first[name]) for name, rows in pairs)


def shared_stamps(history):
    """For each stamp that a phone and its clone both used (stop 5), the numbers of their adds.

    A stamp is a writer and a place. A phone's status says how many writers it has taken and how
    many writes it has saved. Twins share only the writers that the folder had when it was copied.
    """
    fresh, users = numbers(), defaultdict(dict)
    writers = defaultdict(lambda: defaultdict(fresh.__next__))  # By phone, then by their number.
    last, copied_from = {}, {}
    for entry in history:
        node = entry.get("node")
        if entry.get("kind") == "copied":
            copied_from[node] = writers[entry["original"]]
        if "writers" in entry:
            old = last.get(node, entry)
            has_moved = (old["writers"], old["saved"]) != (entry["writers"], entry["saved"])
            if node in copied_from:
                theirs = copied_from.pop(node)
                shared = {n: theirs[n] for n in range(entry["writers"] + 1)}
                writers[node] = defaultdict(fresh.__next__, shared)
            elif old["life"] != entry["life"] and has_moved:  # It was wiped or restored.
                del writers[node]
            last[node] = entry
        if entry["op"] == "record" and entry["ok"] is not False and node in last:
            place = last[node]["saved"] + (0 if entry["ok"] else len(entry["update"]["amounts"]))
            stamp = writers[node][last[node]["writers"]], place
            users[stamp][entry["update"]["id"]] = node, entry["life"]
    return [set(adds) for adds in users.values() if len(set(adds.values())) > 1]


def lasting(history, now, but_for_twins=False):
    """The updates that must have taken effect by an agreement at `now`, by number.

    With `but_for_twins`, also those that must unless a twin's add under the same stamp has.
    """
    past = [entry for entry in history if entry["start"] < now]
    losses = Losses(past)
    restores = [entry["start"] for entry in past if entry.get("kind") == "restore_all"]
    twins = set() if but_for_twins else set().union(*shared_stamps(past))
    quiet = [entry["start"] for entry in past if entry["op"] == "quiet"]
    safe_syncs = [e for e in past if e["op"] == "sync" and e.get("safe")]
    prepared = {e["update"]["id"]: e for e in past if e["op"] == "prepare"}

    sent_at = {e["update"]["id"]: e["start"] for e in reversed(past) if e["op"] in WRITES}
    reads = [e for e in past if e["op"] == "read" and e["ok"] and "rows" in e and e["end"] < now]
    kept_reads = [e for e in reads if not losses.take(e)]

    def replica(entry):
        return entry["node"], entry["life"]

    def is_shown_by_a_kept_disk(entry):
        update, until = entry["update"], losses.agreement_after(entry["end"])
        later = (e for e in kept_reads if sent_at[update["id"]] < e["end"] and e["start"] < until)
        return any(shows(read["rows"], update) for read in later)

    def is_undone(entry):
        """A backup is only known to have what was agreed before it."""
        return any(
            entry["start"] < restore and not any(entry["end"] < time < restore for time in quiet)
            for restore in restores
        )

    def lasts(entry):
        if is_undone(entry) or entry["update"]["id"] in twins:
            return False
        return not may_be_destroyed(entry) or is_shown_by_a_kept_disk(entry)

    def may_be_destroyed(entry):
        """Whether lost disks may have had all the copies that its client was promised."""
        number = entry["update"]["id"]
        if entry["op"] == "record":  # A phone keeps an add until three edges have it.
            syncs = [s for s in safe_syncs if replica(s) == replica(entry)]
            safe_at = min((s["end"] for s in syncs if s["start"] > entry["end"]), default=NEVER)
            return losses.take(entry, [sync["start"] for sync in syncs]) or (
                losses.take(entry) and losses.may_take_two_copies(entry["start"], safe_at)
            )
        # A stamped edit may rest on edits that only the preparing edge had.
        is_stamped_edit = entry["op"] == "commit" and entry["update"]["kind"] != "add"
        is_taken = losses.take(entry) or (is_stamped_edit and losses.take(prepared[number]))
        if not entry["safe"]:
            return is_taken
        return (
            is_taken
            and losses.may_take_two_copies(sent_at[number], entry["end"])
            and not losses.reached_a_kept_disk(entry, sent_at[number])
        )

    return {
        e["update"]["id"]: e["update"] for e in past if e["op"] in WRITES and e["ok"] and lasts(e)
    }


def excused_safe_writes(history):
    safe = {e["update"]["id"] for e in history if e["op"] in ("write", "commit") and e.get("safe")}
    return safe - lasting(history, NEVER).keys()


def times_counted(add, counts):
    key, unit = add["amounts"][1]
    return counts[key] // unit % 4


def shows(rows, update):
    if update["kind"] == "add":
        key, unit = update["amounts"][1]
        return any(r["campaign"] == key and r["count"] // unit % 4 for r in rows["impressions"])
    return any(tag(row) == update["id"] for row in rows[update["table"]])


def missing_adds(history, rows, now):
    if Losses(history).three_disks_lost_at() < now:
        return []
    counts = counts_in(rows["impressions"])
    adds = (update for update in lasting(history, now).values() if update["kind"] == "add")
    return [add for add in adds if not times_counted(add, counts)]


@dataclass
class Bound:
    """What a replica has at least."""

    edits: set = field(default_factory=set)
    dead: set = field(default_factory=set)  # Edits that another has replaced or removed.
    counts: Counter = field(default_factory=Counter)
    adds: dict = field(default_factory=dict)  # Those that it took itself, by number.

    def copy(self):
        return Bound(set(self.edits), set(self.dead), self.counts.copy(), dict(self.adds))

    def merge(self, other):
        self.edits |= other.edits
        self.dead |= other.dead
        self.counts |= other.counts

    def floor(self):
        return self.counts | total(self.adds.values())


def total(adds):
    sums = Counter()
    for add in adds:
        sums.update(dict(add["amounts"]))
    return sums


def add_up_to(budgets, choices):
    """Whether some choice of one row, or `None`, for each campaign gives these budgets."""
    rests = {frozenset(budgets.items())}
    for rows in sorted(choices, key=len):
        earlier, rests = rests, set()
        for rest, row in product(earlier, rows):
            left = dict(rest)
            if row:
                number, caps = left.pop(row["contract"], (0, 0))
                if (number, caps) != (1, row["cap"]):
                    if number < 2 or caps <= row["cap"]:
                        continue
                    left[row["contract"]] = number - 1, caps - row["cap"]
            rests.add(frozenset(left.items()))
    return frozenset() in rests


class Judge:
    def __init__(self, history):
        self.history, self.broken, self.judged = history, [], Counter()
        losses, self.called_safe = Losses(history), set()
        self.double_losses, self.three_disks_lost_at = losses.spells(2), losses.three_disks_lost_at()
        self.lasting_at = cache(partial(lasting, history))
        self.commits = defaultdict(list)  # Those of each stamp that were not refused.
        self.shown_at = {}  # When a phone last showed an edit, by (node, life, number).
        self.has = defaultdict(Bound)  # By (node, life).
        self.safe = defaultdict(Bound)  # What an edge has called safe, by (node, life).
        self.agreed, self.sent, self.cut = Bound(), Counter(), set()
        self.updates, self.replaces = {}, defaultdict(set)
        self.versions = defaultdict(list)  # The edits of each (table, key).
        self.began, self.made_by = {}, {}  # When an update was first sent, and surely stamped.
        self.full_until, self.was_full, self.behind = {}, set(), {}
        self.suspects, self.damaged, self.restored_all, self.unsent = set(), set(), False, {}
        self.emptied = set()  # The edges that have lost a disk, and answered no read since.
        self.twins, self.twins_adds = set(), set().union(*shared_stamps(history))
        self.agreeing = {read["start"] for entry in history for read in entry.get("reads", ())}
        self.since_agreement = set()  # The updates that were sent, or sent again, since the last.
        self.spent = defaultdict(list)  # The reads that only a passing edit explains.
        self.may_lose_adds = set()  # The twins that may hold an add under a shared stamp.
        self.current, self.was_current = (
            {},
            {},
        )  # A phone's bound: until its next read, and for good.
        for entry in history:
            update = entry.get("update")
            if entry["op"] == "commit" and entry["ok"] is not False:
                self.commits[update["id"]].append(entry)
            if entry["op"] in ("write", "prepare", "record") and entry["ok"] is not False:
                self.made_by[update["id"]] = entry["end"] if entry["ok"] else NEVER
            if (
                entry["op"] in WRITES
                and entry["ok"] is not False
                and update["id"] not in self.began
            ):
                self.updates[update["id"]], self.began[update["id"]] = update, entry["start"]
                if "table" in update:
                    self.versions[update["table"], update["key"]].append(update["id"])

    def expect(self, holds, check, entry, otherwise):
        may_reset = entry.get("phone") and check in NEED_SAFE_WRITES
        if entry["end"] > self.three_disks_lost_at and (may_reset or check in NEED_EXACT_TOTALS):
            return
        if may_reset and self.has_lost_two_disks(entry["end"]):
            return
        is_suspect = self.restored_all or entry.get("node") in self.suspects
        if entry.get("phone") and is_suspect and check in NEED_NO_RESET:
            return
        self.judged[check] += 1
        if not holds:
            where = f"{entry['op']} at {entry.get('node', 'all')}, {entry['start']:.2f} s"
            self.broken.append((check, f"{where}: {otherwise}"))

    def has_lost_two_disks(self, time):
        """Whether two edges have, since the last agreement."""
        return any(since <= time <= until for since, until in self.double_losses)

    def run(self):
        ends = (("start", 0), ("end", 1))
        events = [(e[end], i, is_end) for i, e in enumerate(self.history) for end, is_end in ends]
        at_start = {}
        for _, index, is_end in sorted(events):
            entry = self.history[index]
            if not is_end:
                at_start[index] = self.begin(entry)
            elif entry["op"] in ("fault", "quiet"):
                getattr(self, entry["op"])(entry)
            else:
                had = at_start.pop(index)
                self.allow_reset(entry, had)
                (getattr(self, entry["op"]) if entry["ok"] else self.refused)(entry, had)
        return self

    def allow_reset(self, entry, had):
        """A twin that may have lost an add is reset. Its listener hears that. Only counts fall."""
        was_killed = entry["op"] == "sync" and entry["ok"] is None
        if entry["node"] in self.may_lose_adds and (entry.get("was_reset") or was_killed):
            for bound in (had, self.replica(entry)):
                bound.counts, bound.adds = Counter(), {}

    def replica(self, entry):
        return self.has[entry["node"], entry["life"]]

    def begin(self, entry):
        if entry["op"] in ("fault", "quiet"):
            return None
        had, update, node = self.replica(entry).copy(), entry.get("update", {}), entry["node"]
        if entry["op"] in ("write", "prepare") and "table" in update:
            self.note_what_it_replaces(update, had)
        if entry["op"] in WRITES and self.began.get(update["id"]) == entry["start"]:
            self.sent.update(dict(update.get("amounts", ())))
        if entry["op"] in WRITES:
            self.since_agreement.add(update["id"])
        if entry["op"] == "record" and update["id"] in self.twins_adds:
            self.may_lose_adds.add(node)
        if entry["op"] == "sync":  # A sync is judged by the safe writes that its edge had.
            lives = [life for name, life in self.has if name == entry["edge"]]
            had = self.safe[entry["edge"], max(lives)].copy()
            if self.has_lost_two_disks(entry["end"]):  # A wiped edge may lack a third copy (stop 4).
                had = self.narrowed(had, self.has[entry["edge"], max(lives)].edits | had.adds.keys())
            had.merge(self.agreed)
            for number in self.has[entry["edge"], max(lives)].edits & self.called_safe:
                self.learn(had, number)
        if entry["op"] == "sync":
            had.has_unsent = self.unsent.pop((node, entry["life"]), False)
        had.cut, had.was_behind = self.cut, node in self.behind
        return had

    def note_what_it_replaces(self, update, had):
        number, versions = update["id"], self.versions[update["table"], update["key"]]
        inserts = [
            n
            for n in versions
            if self.updates[n]["kind"] == "insert"
            and n not in had.dead
            and self.began[n] < self.made_by.get(number, 0)
        ]
        # Of rival inserts an update changes one, and the other may show again.
        seen = had.dead if update["kind"] == "update" and len(inserts) > 1 else had.dead | had.edits
        self.replaces[number] = seen.intersection(versions) - {number}

    def learn(self, bound, number):
        bound.edits.add(number)
        bound.dead |= self.replaces[number]

    def narrowed(self, bound, numbers):
        """What is left of a bound if it rests only on the last agreement, and on these updates."""
        left = Bound(adds={n: add for n, add in bound.adds.items() if n in numbers})
        left.merge(self.agreed)
        for number in bound.edits & numbers:
            self.learn(left, number)
        return left

    def fault(self, entry):
        kind, node = entry["kind"], entry.get("node")
        self.expect(kind != "crashed", "no_crash", entry, f"it ended with {entry.get('status')}")
        if kind == "network":
            self.cut = {tuple(pair) for pair in entry["cut"]}
        is_new = kind == "start" and (node, 0) not in self.has
        if is_new or kind in ("wipe", "restore", "witness_lost"):
            self.behind[node] = entry["start"]
        if kind in ("wipe", "restore") and node.isupper():
            next_life, safe = (node, entry["life"] + 1), self.safe[node, entry["life"]]
            self.safe[next_life] = Bound(set(safe.edits), set(safe.dead))
            if entry["start"] < self.three_disks_lost_at:
                self.has[next_life].merge(self.agreed)
            if not self.has_lost_two_disks(entry["start"]):
                self.has[next_life].merge(self.safe[next_life])
            else:  # An edge that is still catching up may have waited for this disk.
                for name in self.emptied - {node}:
                    life = max(life for other, life in self.has if other == name)
                    has = self.has[name, life]
                    has.edits, has.dead = has.edits & self.agreed.edits, has.dead & self.agreed.dead
                    if entry["start"] >= self.three_disks_lost_at:
                        self.has[name, life] = Bound(adds=has.adds)
            self.emptied.add(node)
        if kind == "cloned":
            self.twins.add(node)
        if kind == "restore" and node in self.twins:  # The old folder, or the twin's, may have one.
            self.may_lose_adds.add(node)
        if kind == "damage":
            self.suspects.add(node)
            self.damaged.add(node)
        if kind == "command" and entry["is_last"]:
            self.expect(not entry["status"], "commands_end", entry, entry["said"][-300:])
        if kind == "restore_all":
            self.restored_all, self.called_safe = True, set()
            for name, life in {name: life for name, life in sorted(self.has)}.items():
                if name.isupper():
                    self.has[name, life + 1].merge(self.agreed)
                    self.behind[name] = entry["start"]
            self.current, self.was_current = {}, {}
        if kind == "full":
            self.full_until[node] = NEVER
            self.was_full.add(node)
        if kind == "room":
            self.full_until[node] = entry["start"]

    def refused(self, entry, had):
        error, op, node = entry.get("error", "down"), entry["op"], entry["node"]
        kind = entry.get("update", {}).get("kind")
        full_until = self.full_until.get(node, -NEVER)
        if node.islower():
            excused = error == "down" or (op == "sync" and "Unavailable" in error)
            excused |= op in ("sync", "record") and full_until > entry["start"]
            if "Storage" in error and not excused:  # It may report each damage once.
                excused = node in self.damaged
                self.damaged.discard(node)
        else:
            needs_past = op in ("read", "token_read") or (op != "commit" and kind != "add")
            excused = (
                "why" not in entry  # No answer came.
                or (error == "behind" and op == "token_read")
                or ("has no row" in entry["why"] and self.may_lack_its_row(entry, had))
                or (
                    error == "catching_up"
                    and needs_past
                    and (had.was_behind or node in self.behind)
                )
                or (error in ("catching_up", "disk_full", "unavailable") and node in self.was_full)
                or self.fell_behind(entry, had)
            )
        self.expect(excused, "never_refused", entry, f"{error} {entry.get('why', '')}")

    def fell_behind(self, entry, had):
        """An edge may refuse reads for 3 s after its own pause, if it may lack a write that is 4 s old."""
        if entry["op"] not in ("read", "token_read") or "behind the others" not in entry["why"]:
            return False
        was_paused = any(
            e.get("kind") == "resume"
            and (e["node"], e["life"]) == (entry["node"], entry["life"])
            and entry["start"] - 3 < e["start"] < entry["end"]
            for e in self.history
        )

        def is_unseen(update):
            if "amounts" in update:
                return update["id"] not in had.adds and not times_counted(update, had.counts)
            return update["id"] not in had.edits | had.dead

        old = (n for n in self.since_agreement if self.began.get(n, NEVER) < entry["end"] - 4)
        return was_paused and any(is_unseen(self.updates[n]) for n in old)

    def may_lack_its_row(self, entry, had):
        update = entry["update"]
        is_update = update["kind"] == "update" and entry["op"] != "commit"
        return is_update and self.may_be_absent(update["table"], update["key"], had, entry)

    def ping(self, *_):
        pass

    prepare = ping

    def record(self, entry, _):
        self.replica(entry).adds[entry["update"]["id"]] = entry["update"]
        self.unsent[entry["node"], entry["life"]] = True

    def write(self, entry, had):
        update, node = entry["update"], entry["node"]
        bounds = [self.replica(entry)] if entry["op"] == "write" or entry["safe"] else []
        bounds += [self.safe[node, entry["life"]]] if entry["safe"] else []
        if entry["safe"] and entry["op"] == "write":  # Of a stamp, another edge may not know it.
            self.called_safe.add(update["id"])
        for bound in bounds:
            if update["kind"] != "add":
                self.learn(bound, update["id"])
            elif entry["op"] == "write":
                bound.adds[update["id"]] = update
        if update["kind"] == "add":  # The total that an edge knows may have a stamp's adds already.
            self.replica(entry).counts |= total([update])
        # A delete of no row changes nothing, so it needs no second disk.
        if self.is_alone(node, had) and entry["op"] == "write" and update["kind"] != "delete":
            self.expect(not entry["safe"], "only_safe", entry, f"{update} is safe, on one disk")

    commit = write

    def is_alone(self, edge, had):
        others = {name for name, _ in self.has if name.isupper() and name != edge}
        return had.cut is self.cut and all((edge, other) in self.cut for other in others)

    def sync(self, entry, had):
        if had.has_unsent and self.is_alone(entry["edge"], had):
            self.expect(not entry["safe"], "only_safe", entry, "a new add is safe, on one disk")
        if entry["current"]:  # It must show the edits of every edge at which it has been current.
            if earlier := self.was_current.get((entry["node"], entry["life"])):
                had.merge(Bound(earlier.edits, earlier.dead))
            self.was_current[entry["node"], entry["life"]] = had
            self.current[entry["node"], entry["life"]] = had

    def sent_versions(self, table, key, entry):
        return [n for n in self.versions[table, key] if self.began[n] < entry["end"]]

    def may_be_absent(self, table, key, had, entry):
        """Whether, for each insert or update that it had, some delete may have come after."""
        versions = self.sent_versions(table, key, entry)
        deletes = [n for n in versions if self.updates[n]["kind"] == "delete"]
        inserts = [n for n in versions if n in had.edits and self.updates[n]["kind"] == "insert"]
        standing = [
            n
            for n in inserts
            if not any(self.made_by[d] > self.began[n] and d not in self.replaces[n] for d in deletes)
        ]
        if entry.get("phone") and self.has_lost_two_disks(entry["end"]):  # It may have been reset.
            return not any(self.outlasts_losses(n, entry) for n in standing)
        if not inserts and any(
            self.updates[n]["kind"] == "update" for n in had.edits & {*versions}
        ):
            return bool(deletes)
        return not standing

    def outlasts_losses(self, number, read):
        """Whether, though two disks were lost, an edit has had a copy since a phone last showed it.

        A stamp that is committed again comes back, but that does not show that it never left. So
        only the record up to then counts, unless the phone still showed the edit after that commit.
        """
        since, until = next(s for s in self.double_losses if s[0] <= read["end"] <= s[1])
        shown_at = self.shown_at.get((read["node"], read["life"], number), 0)
        again = [
            commit["start"]
            for commit in self.commits[number]
            if self.began[number] < since < commit["end"] and shown_at < commit["end"]
        ]
        return number in self.lasting_at(min([until, *again]))

    def check_row(self, table, key, row, had, entry, check):
        if row is None:
            gone = self.may_be_absent(table, key, had, entry)
            return self.expect(
                gone, check or "nothing_vanishes", entry, f"{table} {key} is missing"
            )
        number, versions = tag(row), self.sent_versions(table, key, entry)
        if entry.get("phone"):
            self.shown_at[entry["node"], entry["life"], number] = entry["start"]
        written = number in versions and all(
            any(self.updates[n]["row"].get(column) == value for n in versions)
            for column, value in row.items()
            if column not in ("id", "payload")
        )
        self.expect(written, "nothing_invented", entry, f"{table} has {row}")
        stands = number not in had.dead
        self.expect(
            stands, check or "nothing_comes_back", entry, f"{table} {key} shows edit {number}"
        )

    def check_count(self, key, count, floor, entry, check):
        self.expect(count >= floor, check, entry, f"count {key} is {count}, below {floor}")
        sent = self.sent[key]
        self.expect(
            count <= sent, "nothing_invented", entry, f"count {key} is {count}, of {sent} sent"
        )

    def check_variables(self, rows, had, entry, check=None):
        """Returns what the rows show the replica to have."""
        found = Bound(counts=counts_in(rows["impressions"]))
        for table in TABLES:
            by_key = {row["id"]: row for row in rows[table]}
            for key in by_key.keys() | {key for name, key in self.versions if name == table}:
                self.check_row(table, key, by_key.get(key), had, entry, check)
                if key in by_key:
                    self.learn(found, tag(by_key[key]))
                else:
                    versions = had.edits.intersection(self.versions[table, key])
                    found.dead |= {n for n in versions if self.updates[n]["kind"] == "insert"}
        twice = [key for key, n in found.counts.items() if key >= FIRST_MARK and n & HIGH_BITS]
        self.expect(not twice, "nothing_doubled", entry, f"a digit of {twice} is above 1")
        floor = had.floor()
        for key in floor.keys() | found.counts.keys():
            self.check_count(key, found.counts[key], floor[key], entry, check or "never_backward")
        return found

    def read(self, entry, had):
        rows, has = shown(entry), self.replica(entry)
        if entry["start"] > self.behind.get(entry["node"], NEVER):
            del self.behind[entry["node"]]
            self.emptied.discard(entry["node"])
        if "campaigns" in rows:
            first = had.copy()
            if "before" in entry:
                first.merge(self.check_variables(entry["before"], had, entry))
            has.merge(first)
            has.merge(self.check_variables(rows, had, entry))
            self.check_views(entry.get("before", rows), rows, first, entry)
        if entry.get("phone"):
            self.check_phone(entry, rows, had)

    def rows_between(self, table, key, old, new, had, entry):
        """What a key may have held while the views were read. `had` is from just before that.

        That is what was read before and after, and each edit that may have passed in between.
        """
        rows = [old] if old == new else [old, new]
        # A phone does not sync while it is read, and at an agreement no edit is on its way.
        if entry.get("phone") or entry["start"] in self.agreeing:
            return rows
        versions, shows = self.sent_versions(table, key, entry), new and tag(new)

        def may_arrive(n):
            return n in self.since_agreement and n not in had.edits

        def may_end(n, by):
            return (
                by != n
                and may_arrive(by)
                and by not in self.replaces[n]
                and self.made_by[by] > self.began[n]
                and shows not in self.replaces[by]
                and (new or self.updates[by]["kind"] == "delete")
            )

        for n in versions:
            is_live = self.updates[n]["kind"] != "delete" and n not in had.dead
            if is_live and n not in (old and tag(old), shows) and shows not in self.replaces[n]:
                came = old != new or may_arrive(n)
                went = (new and old != new) or any(may_end(n, by) for by in versions)
                rows += [{"id": key, **self.updates[n]["row"]}] if came and went else []
        if old and new and old != new and self.may_be_absent(table, key, had, entry):
            rows.append(None)
        return rows

    def check_views(self, before, after, had, entry):
        """Each view must be what its SQL gives on rows that the replica may have had meanwhile."""
        possible, passing = defaultdict(lambda: [None]), set()
        for table in ("campaigns", "contracts"):
            olds, news = ({row["id"]: row for row in rows[table]} for rows in (before, after))
            for key in {*olds, *news} | {key for name, key in self.versions if name == table}:
                old, new = olds.get(key), news.get(key)
                rows = possible[table, key] = self.rows_between(table, key, old, new, had, entry)
                passing |= {tag(row) for row in rows[1:] if old == new}

        def judge(name, is_plain, needs, told):
            self.expect(is_plain or self.spend(name, needs, entry), "views_follow", entry, told)

        campaigns = {key: rows for (name, key), rows in possible.items() if name == "campaigns"}
        counts = [counts_in(rows["impressions"]) for rows in (before, after)]
        listed = {row["id"]: tag(row) for row in after["ads"]}
        for key in listed.keys() | campaigns.keys():
            ways = [  # For each state that gives this ad, the passing edits in it.
                passing & {tag(each) for each in (row, contract) if each}
                for row in possible["campaigns", key]
                for contract in (possible["contracts", row["contract"]] if row else [None])
                for count in counts
                for runs in [contract and contract["active"] and count[key] < row["cap"]]
                if listed.get(key) == (tag(row) if runs else None)
            ]
            told = f"ad {key} is {listed.get(key)}, of {possible['campaigns', key]}"
            judge(key, not all(ways), set().union(*ways), told)
        if "budgets" in after:
            budgets = {r["contract"]: (r["campaigns"], r["caps"]) for r in after["budgets"]}
            edits = passing & {tag(row) for rows in campaigns.values() for row in rows if row}
            choices = campaigns.values()
            plain = [[row for row in rows if not row or tag(row) not in edits] for rows in choices]
            is_plain = add_up_to(budgets, plain)
            needs = edits if not is_plain and add_up_to(budgets, choices) else set()
            judge("budgets", is_plain, needs, f"budgets are {budgets}")

    def spend(self, name, edits, entry):
        """Whether one of these edits can explain this row of a view. Each passes only once."""
        if not edits:
            return False
        spent = self.spent[entry["node"], entry["life"], name]
        if not spent or spent[-1][0] < entry["start"]:  # Reads that overlap may meet the same edit.
            spent.append((entry["end"], edits))
        return len(edits.union(*(earlier for _, earlier in spent))) >= len(spent)

    def check_phone(self, entry, rows, had):
        has, counts, listed = (
            self.replica(entry),
            Counter(dict(entry["counts"])),
            dict(entry["list"]),
        )
        floor = had.floor()
        may_doubt = entry["node"] in self.twins
        has_doubt = entry["in_doubt"] + entry["forks"]
        self.expect(may_doubt or not has_doubt, "no_doubt", entry, "it reports doubt")
        for key, count in counts.items():
            self.check_count(key, count, floor[key], entry, "never_backward")
        has.counts |= counts
        for row in rows["ads"]:
            self.check_row("campaigns", row["id"], row, had, entry, None)
            self.learn(has, tag(row))
            cap = self.updates.get(tag(row), {}).get("row", {}).get("cap", NEVER)
            self.expect(
                counts[row["id"]] < cap, "stops_at_cap", entry, f"ad {row['id']}, cap {cap}"
            )
        if told := self.current.pop((entry["node"], entry["life"]), None):
            if self.has_lost_two_disks(entry["end"]):
                updates = told.edits | told.adds.keys()
                told = self.narrowed(told, {n for n in updates if self.outlasts_losses(n, entry)})
            if "campaigns" in rows:
                self.check_variables(rows, told, entry, "current_is_right")
            for key in counts:
                self.check_current_ad(key, listed.get(key), told, entry)

    def check_current_ad(self, key, number, told, entry):
        """An ad must be listed, or left out, if it is so in every state that the phone may have."""

        def possible(table, key):
            live = [n for n in self.sent_versions(table, key, entry) if n not in told.dead]
            rows = [self.updates[n]["row"] for n in live if self.updates[n]["kind"] != "delete"]
            return rows + [None] * self.may_be_absent(table, key, told, entry)

        def active(campaign):
            return [row and row["active"] for row in possible("contracts", campaign["contract"])]

        if number is None:
            rows = possible("campaigns", key)
            runs = rows and all(r and all(active(r)) and self.sent[key] < r["cap"] for r in rows)
            self.expect(not runs, "current_is_right", entry, f"ad {key} is missing")
        elif number in self.updates:
            row, floor = self.updates[number]["row"], told.floor()[key]
            for holds, otherwise in (
                (number not in told.dead, "was replaced or removed"),
                (any(active(row)), f"has no active contract {row['contract']}"),
                (floor < row["cap"], f"has count {floor} and cap {row['cap']}"),
            ):
                self.expect(
                    holds, "current_is_right", entry, f"ad {key} of edit {number} {otherwise}"
                )

    def token_read(self, entry, had):
        update, row = entry["update"], next(iter(entry["found"]), None)
        if update["kind"] == "add":
            key, amount = update["amounts"][0]
            floor = max(amount, counts_in(entry["earlier"] or ())[key], had.floor()[key])
            return self.check_count(key, row["count"] if row else 0, floor, entry, "read_tokens")
        for number in (update["id"], *map(tag, entry["earlier"] or ())):
            self.learn(had, number)
        self.check_row(update["table"], update["key"], row, had, entry, "read_tokens")

    def stream(self, entry, had):
        by_key = {row["id"]: row for row in entry["campaigns"]}
        fits = not entry["gap"] and len(by_key) == len(entry["campaigns"])
        self.expect(fits, "streams", entry, "a change does not fit the rows before it")
        for key in by_key.keys() | {key for name, key in self.versions if name == "campaigns"}:
            self.check_row("campaigns", key, by_key.get(key), had, entry, "streams")
        for row in by_key.values():
            self.learn(self.replica(entry), tag(row))

    def quiet(self, entry):
        reads = entry["reads"]
        agreed = entry["took_s"] is not None and entry["took_s"] <= 60 and same_state(reads)
        odd = [read["node"] for read in reads if not same_state([reads[0], read])]
        told = (
            f"after {entry['took_s']} s; {odd} differ from A; syncs finished: {entry['finished']}"
        )
        self.expect(agreed, "agreement", entry, told)
        if not same_state(reads):
            return
        rows, must = reads[0]["rows"], lasting(self.history, entry["start"])
        if entry["start"] > self.three_disks_lost_at:
            self.agreed, must = Bound(), {}
        if self.has_lost_two_disks(entry["start"]):  # What is not agreed now was destroyed.
            self.called_safe, self.current, self.was_current = set(), {}, {}
            self.safe.clear()
        for number in (n for n, update in must.items() if update["kind"] != "add"):
            self.learn(self.agreed, number)
        self.agreed.merge(self.check_variables(rows, self.agreed, entry, "nothing_lost"))
        self.check_sums(counts_in(rows["impressions"]), must, entry)
        for read in reads:
            if read.get("phone") and (self.restored_all or self.has_lost_two_disks(entry["start"])):
                del self.has[read["node"], read["life"]]
            if "rows" in read:  # An edge's later adds must show on top of the agreed counts.
                self.replica(read).adds = {0: {"amounts": self.agreed.counts.copy()}}
            if "campaigns" in shown(read):
                self.replica(read).merge(self.agreed)
            else:
                self.replica(read).dead |= self.agreed.dead
        self.was_full.clear()
        self.may_lose_adds.clear()
        self.since_agreement.clear()
        self.restored_all = False

    def check_sums(self, counts, must, entry):
        adds = [
            update
            for number, update in self.updates.items()
            if update["kind"] == "add" and self.began[number] < entry["start"]
        ]
        for add in adds:
            times = times_counted(add, counts)
            self.expect(times < 2, "nothing_doubled", entry, f"{add} counts {times} times")
            self.expect(times or add["id"] not in must, "nothing_lost", entry, f"{add} is lost")
        stamps = shared_stamps([e for e in self.history if e["start"] < entry["start"]])
        counted = {add["id"] for add in adds if times_counted(add, counts)}
        due = lasting(self.history, entry["start"], but_for_twins=True)
        for stamp in stamps:
            told = f"none of the adds {sorted(stamp)} under one stamp counts"
            self.expect(stamp & counted or stamp.isdisjoint(due), "nothing_lost", entry, told)
        twins = set().union(*stamps)
        sums = total(add for add in adds if add["id"] in counted)
        honest = total(add for add in adds if add["id"] in counted - twins)
        doubt = total(add for add in adds if add["id"] in twins)
        for key in sums.keys() | counts.keys():
            told = f"count {key} is {counts[key]}, but its adds make {sums[key]}"
            # Together these ask for the exact sum. The second has the errors that twins explain.
            is_near = 0 <= counts[key] - honest[key] <= doubt[key]
            self.expect(is_near, "all_or_none", entry, told)
            if is_near and doubt[key]:
                told += f", or {honest[key]} without those under shared stamps"
                self.expect(counts[key] == sums[key], "twins_all_or_none", entry, told)
