"""Checks a history of slices against the promises. README.md says what each check means."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from .model import MARK, PAYLOAD, Claims, Entry, Knowledge, Round, country_fits, note_fits

AGREE_S, AGREEMENTS = 60, 4


@dataclass
class Folder:
    """What the record shows of one phone, until it loses its disk."""

    # The slices that it may be showing. Until its first current sync, nothing is known.
    slices: list[Knowledge] = field(default_factory=list)
    # The claims whose rows may be on its disk, or None for any that it ever had.
    stored: list[Claims] | None = None
    saved: list[Entry] = field(default_factory=list)
    unsent: set[str] = field(default_factory=set)
    refused: set[str] = field(default_factory=set)
    scores: set[str] = field(default_factory=set)
    claims: Claims = field(default_factory=dict)
    is_safe: bool = False


class Judge:
    def __init__(self, history: list[Entry]) -> None:
        self.history = sorted(history, key=lambda entry: entry["start"])
        self.broken: list[tuple[str, str]] = []
        self.seen: Counter[str] = Counter()
        self.of: dict[str, list[Entry]] = defaultdict(list)
        for entry in self.history:
            self.of[entry["op"]].append(entry)
        self.writes = {e["update"]["id"]: e for e in self.history if "update" in e and e["ok"] is not False}
        self.edits = [write for write in self.writes.values() if write["update"]["kind"] != "play"]
        self.plays = {w["update"]["mark"]: w for w in self.writes.values() if w["update"]["kind"] == "play"}
        self.recorded = {write["update"]["mark"]: write for write in self.of["record"]}
        self.losses = [fault for fault in self.of["fault"] if fault["kind"] in ("wipe", "restore")]
        self.agreements = [quiet for quiet in self.of["quiet"] if "rows" in quiet]
        self.rounds = [(quiet["start"], self.round_after(quiet)) for quiet in self.agreements]
        self.ever = Round(defaultdict(list), self.edits)
        # When a phone first reported each of its writes as safe, or as refused.
        self.safe_at: dict[str, float] = {}
        self.refused_at: dict[str, float] = {}

    def run(self) -> "Judge":
        for name in sorted({token["node"] for token in self.of["token"]}):
            self.follow(name)
        for entry in self.of["write"] + self.of["record"]:
            self.check_answer(entry)
        for entry in self.of["reply"]:
            self.check_tags("nothing_else_sent", entry, entry["tags"], [entry["claims"]])
        for entry in self.of["browse"] + self.of["stream"]:
            if entry["ok"]:
                self.check_http(entry)
        for quiet in self.agreements:
            self.check_agreement(quiet)
        for quiet in self.of["quiet"]:
            self.expect("rows" in quiet and quiet["took_s"] <= AGREE_S, "agreement", quiet, quiet.get("status"))
        self.expect(len(self.agreements) == AGREEMENTS, "agreement", self.history[-1], "a round is missing")
        for entry in self.history:
            self.expect(entry.get("kind") != "crashed" and entry.get("error") != "hung", "no_crash", entry, "")
        return self

    def expect(self, holds: object, check: str, entry: Entry, detail: object) -> None:
        if not holds:
            self.broken.append((check, f"{entry['op']} of {entry.get('node')} at {entry['start']:.2f} s: {detail}"))

    def round_after(self, quiet: Entry) -> Round:
        """An old disk may also bring back an earlier write that was lost."""
        at = quiet["start"]
        kept = [(loss["node"], loss["kept_until"]) for loss in self.losses if loss["start"] > at]

        def may_return(write: Entry) -> bool:
            is_kept = any(node == write["node"] and write["start"] < until + 1 for node, until in kept)
            return is_kept and not write.get("safe") and self.lost_its_disk(write, self.next_agreement(write))

        return Round(quiet["rows"], [w for w in self.writes.values() if w["start"] > at or may_return(w)])

    def next_agreement(self, entry: Entry) -> float:
        return min((q["start"] for q in self.agreements if q["start"] > entry["start"]), default=float("inf"))

    def lost_its_disk(self, write: Entry, until: float) -> bool:
        replica = write["node"], write["life"]
        return any((loss["node"], loss["life"]) == replica and loss["start"] < until for loss in self.losses)

    def round_of(self, entry: Entry) -> Round | None:
        return next((found for began, found in reversed(self.rounds) if began < entry["start"]), None)

    def is_banned(self, play: Entry, at: float) -> bool:
        """Whether a file that bans its level may have been in force somewhere."""
        return any(apply["level"] == play["level"] and apply["start"] < at for apply in self.of["apply"])

    def is_forbidden(self, write: Entry) -> bool:
        """Whether its token forbade it, under a file that all had agreed on."""
        agreed = max((q["start"] for q in self.agreements if q["start"] < write["start"]), default=0)
        play = write["update"]
        return "claims" in write and (play["game"] != write["claims"].get("game") or self.is_banned(play, agreed))

    def may_lack_the_ban(self, write: Entry) -> bool:
        """A phone that has just lost its disk has only an earlier file. The write must still never count."""
        losses = (loss for loss in self.losses if loss["node"] == write["node"] and loss["start"] < write["start"])
        is_own = write["op"] == "record" and write["update"]["game"] == write["claims"].get("game")
        return is_own and any(self.next_agreement(loss) > write["start"] for loss in losses)

    def was_full(self, entry: Entry) -> bool:
        faults = [f for f in self.of["fault"] if f.get("node") == entry["node"]]
        filled = sum(f["kind"] == "full" and f["start"] < entry["end"] for f in faults)
        return bool(filled > sum(f["kind"] == "room" and f["start"] < entry["start"] for f in faults))

    def check_answer(self, write: Entry) -> None:
        if "claims" not in write:
            return
        was_refused = write["ok"] is False and "forbidden" in write["error"].lower()
        self.seen["writes forbidden at once"] += was_refused
        if self.is_forbidden(write):
            self.expect(not write["ok"] or self.may_lack_the_ban(write), "policies_hold", write, write["update"])
        elif was_refused:
            self.expect(self.is_banned(write["update"], write["end"]), "never_refused", write, write["error"])
        elif write["op"] == "record":
            self.expect(write["ok"] or self.was_full(write), "never_refused", write, write.get("error"))

    def may_have(self, tag: str, claims: Claims, until: float) -> bool:
        """Whether any writes that were sent could put this tag in the slice of these claims."""
        own = self.recorded.get(tag)  # Even a write that failed may have left its bytes.
        if own and own["node"] == claims["sub"] and own["start"] <= until:
            return True
        write = self.writes.get(int(tag[2:8]))
        if not write or write["start"] > until or tag[1] not in (MARK, PAYLOAD):
            return False
        update = write["update"]
        if tag[1] == MARK:
            return bool(update["game"] == claims.get("game"))
        if update["table"] == "notes":
            return note_fits(update["row"], claims)
        (campaign,) = update["key"]
        edits = (e["update"] for e in self.ever.edits["campaigns", campaign] if e["start"] < until)
        countries = [edit["row"]["country"] for edit in edits if edit is update or edit["kind"] == "update"]
        targets = self.ever.versions(("targets", claims.get("game"), campaign), set(), until)
        return any(targets) and any(country_fits(country, claims) for country in countries)

    def check_tags(self, check: str, entry: Entry, tags: list[str], held: list[Claims]) -> None:
        strays = [tag for tag in tags if not any(self.may_have(tag, claims, entry["end"]) for claims in held)]
        self.seen[f"tags in a {entry['op']}"] += len(tags)
        self.expect(not strays, check, entry, f"{len(strays)} such as {strays[:4]}, under {held[-2:]}")

    def check_rows(self, check: str, entry: Entry, state: Round, slices: list[Knowledge]) -> None:
        """Each view must be one of these slices, whole."""
        for view in entry["views"].keys() - {"scores"}:
            shown, wrong = {row["id"]: row["payload"] for row in entry["views"][view]}, []
            self.expect(len(shown) == len(entry["views"][view]), check, entry, f"a key of {view} repeats")
            for reader in slices:
                choices = state.choices(view, reader, entry["end"])
                wrong.append([key for key in {*choices, *shown} if shown.get(key) not in choices.get(key, ())])
                if not wrong[-1]:
                    self.seen["rows shown"] += len(shown)
                    self.seen["of those, with no other choice"] += sum(len(choices[key]) == 1 for key in shown)
                    break
            else:
                rows = {key: shown.get(key, "absent")[:9] for key in min(wrong, key=len)[:5]}
                self.expect(False, check, entry, f"{view} has {rows}, under {[it.claims for it in slices]}")

    def check_scores(self, entry: Entry, required: set[str]) -> set[str]:
        for row in entry["views"]["scores"]:
            write = self.plays.get(row["mark"])
            self.expect(row["game"] == entry["claims"].get("game"), "nothing_else_shown", entry, row)
            self.expect(write and row["count"] == write["update"]["amount"], "counts_once", entry, row)
        marks = {row["mark"] for row in entry["views"]["scores"]}
        self.expect(required <= marks, "never_backward", entry, f"scores lacks {sorted(required - marks)[:4]}")
        return marks

    def agreed_scores(self, entry: Entry) -> set[str]:
        scores = state.scores if (state := self.round_of(entry)) else {}
        return {mark for mark, row in scores.items() if row["game"] == entry["claims"].get("game")}

    def safe_edits(self, edge: str, before: float) -> set[int]:
        return {e["update"]["id"] for e in self.edits if e["node"] == edge and e.get("safe") and e["end"] < before}

    def check_http(self, entry: Entry) -> None:
        is_stream = entry["op"] == "stream"
        if state := self.round_of(entry):
            edits = set() if is_stream else self.safe_edits(entry["node"], entry["start"])
            self.check_rows("slice_is_right", entry, state, [Knowledge(entry["claims"], edits)])
        if is_stream:
            self.expect(not entry["gap"], "streams", entry, "it removed a row that it had not added")
        else:
            self.check_scores(entry, self.agreed_scores(entry))

    def follow(self, name: str) -> None:
        """Walks through one phone's calls, which do not overlap."""
        folders: dict[int, Folder] = defaultdict(Folder)
        held: list[Claims] = []
        for entry in (e for e in self.history if e.get("node") == name and e["op"] != "fault"):
            folder, op = folders[entry["life"]], entry["op"]
            if (claims := entry.get("claims", folder.claims)) != folder.claims:
                self.seen["changes of claims"] += bool(folder.claims)
                held.append(claims)
                folder.claims, folder.scores = claims, set()
                folder.slices += [Knowledge(claims)] if folder.slices else []
                folder.stored = folder.stored and [*folder.stored, claims]
            if op == "record" and entry["ok"] is not False:
                self.note_write(folder, entry)
            elif op == "discard":
                folder.refused.discard(entry["mark"])
            elif op == "sync":
                self.note_sync(folder, entry)
            elif op == "search" and entry["ok"]:
                self.check_tags("nothing_else_stored", entry, entry["tags"], folder.stored or held)
            elif op == "look" and entry["ok"]:
                self.check_look(folder, entry, held)
                self.check_undelivered(folder, entry)
            elif op in ("look", "set_token") and "claims" in entry:
                is_excused = op == "set_token" and self.was_full(entry)
                self.expect(entry["ok"] or is_excused, "never_refused", entry, entry.get("error"))

    def note_write(self, folder: Folder, write: Entry) -> None:
        folder.is_safe = False
        if write["ok"]:
            folder.saved.append(write)
            folder.unsent.add(write["update"]["mark"])
            folder.scores.add(write["update"]["mark"])

    def note_sync(self, folder: Folder, sync: Entry) -> None:
        folder.unsent, folder.is_safe = set(), bool(sync.get("safe"))
        if not sync.get("current"):
            return
        self.seen["current syncs"] += 1
        earlier = folder.slices[-1].edits if folder.slices else set()
        plays = [w for w in folder.saved if not w["update"]["level"] and not w["update"]["is_early"]]
        folder.slices = [Knowledge(sync["claims"], earlier | self.safe_edits(sync["edge"], sync["start"]), plays)]
        folder.scores |= self.agreed_scores(sync)
        folder.scores |= {w["update"]["mark"] for w in plays if w["update"]["game"] == sync["claims"].get("game")}
        if not self.was_full(sync):
            folder.stored = [sync["claims"]]

    def check_look(self, folder: Folder, look: Entry, held: list[Claims]) -> None:
        payloads = [row["payload"][:9] for view in ("ads", "inbox") for row in look["views"][view]]
        self.check_tags("nothing_else_shown", look, payloads, [it.claims for it in folder.slices] or held)
        if folder.slices and (state := self.round_of(look)):
            self.check_rows("slice_is_right", look, state, folder.slices)
        refused = {mark for mark, write in look["undelivered"].items() if write["reason"] == "refused"}
        folder.scores = self.check_scores(look, folder.scores - refused - self.refused_at.keys())
        self.expect(not look["doubts"], "no_doubt", look, look["doubts"])

    def check_undelivered(self, folder: Folder, look: Entry) -> None:
        reasons = {mark: write["reason"] for mark, write in look["undelivered"].items()}
        refused = {mark for mark, reason in reasons.items() if reason == "refused"}
        missing = (folder.unsent - reasons.keys()) | (folder.refused - refused)
        self.expect(not missing, "undelivered_is_whole", look, sorted(missing))
        self.expect(not (folder.is_safe and reasons), "only_safe", look, reasons)
        for mark, reason in reasons.items():
            if mark not in self.plays:
                self.expect(False, "counts_once", look, f"{mark} was not saved")
            elif reason != "pending":
                play = self.plays[mark]["update"]
                has_cause = self.is_banned(play, look["end"]) or (reason == "waiting" and play["is_early"])
                self.expect(has_cause, "nothing_stranded", look, f"{play} is {reason}")
                self.seen["times that a write was waiting"] += reason == "waiting"
        folder.refused = refused
        for mark in refused:
            self.refused_at.setdefault(mark, look["start"])
        for mark in {write["update"]["mark"] for write in folder.saved} - reasons.keys() - self.refused_at.keys():
            self.safe_at.setdefault(mark, look["start"])

    def check_agreement(self, quiet: Entry) -> None:
        state, at = Round(quiet["rows"], []), quiet["start"]
        for look in quiet["looks"]:
            self.expect(look["ok"], "agreement", look, look.get("error"))
            if look["ok"]:
                self.check_rows("slice_is_exact", look, state, [Knowledge(look["claims"])])
                wanted = {mark for mark, row in state.scores.items() if row["game"] == look["claims"].get("game")}
                differing = wanted ^ {row["mark"] for row in look["views"]["scores"]}
                self.expect(not differing, "slice_is_exact", look, f"scores differs in {sorted(differing)[:4]}")
        sums: Counter[int] = Counter()
        for mark, row in state.scores.items():
            write = self.plays.get(mark)
            self.expect(write and write["update"]["amount"] == row["count"], "counts_once", quiet, row)
            if write:
                sums[write["update"]["campaign"]] += write["update"]["amount"]
                self.expect(not self.is_forbidden(write), "policies_hold", quiet, row)
        unequal = sums.items() ^ state.counts.items()
        self.expect(not unequal, "all_or_none", quiet, sorted(unequal)[:6])
        for mark, write in self.plays.items():
            is_safe = write.get("safe") or self.safe_at.get(mark, at) < at
            is_refused = self.refused_at.get(mark, at) < at
            if mark in state.scores:
                self.expect(not is_refused or self.was_on_old_disk(write), "refused_counts_nowhere", quiet, mark)
            elif write["ok"] and write["end"] < at:
                is_excused = is_refused or self.lost_its_disk(write, self.next_agreement(write))
                self.expect(is_excused and not is_safe, "nothing_lost", write, write["update"])
        self.seen["saved writes refused"] = len(self.refused_at)

    def was_on_old_disk(self, write: Entry) -> bool:
        """Whether, after it was refused, an edge was put on a copy of its disk that may have had it."""
        refused = self.refused_at[write["update"]["mark"]]
        copies = (loss for loss in self.losses if loss["node"].isupper() and loss["start"] > refused)
        return any(write["start"] < loss["kept_until"] < refused for loss in copies)
