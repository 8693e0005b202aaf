"""What a history's lost disks may have taken with them.

The record cannot see which disks held a write. It does know who took it and who showed it, and an
edge shows only what is on its own disk or on three. So a write is excused only if the record leaves
it possible that every copy was on a lost disk. No read shows a delete, or an edit that was soon
replaced, so a safe write is also required if the promises put a copy on a disk that was kept.
"""

from collections.abc import Iterable, Iterator
from typing import Any

Entry = dict[str, Any]
NEVER = float("inf")
# Without faults an update spreads within 5 s. After a split, edges take up to 11 s to find contacts.
SPREAD_S, RELINK_S = 5, 11
STOPS = ("kill", "crashed", "pause", "power_loss")


class Losses:
    """The disks that were lost before `now`, and the agreements between them."""

    def __init__(self, history: list[Entry], now: float = NEVER) -> None:
        past = [entry for entry in history if entry["start"] < now]
        self.all = [entry for entry in past if entry.get("kind") in ("wipe", "restore", "damage")]
        self.of_edges = [loss for loss in self.all if loss["node"].isupper()]
        self.agreements = [entry["start"] for entry in past if entry["op"] == "quiet"]
        self.faults = [entry for entry in past if entry["op"] == "fault"]
        started = (fault["node"] for fault in self.faults if fault["kind"] == "start")
        self.edges = {node for node in started if node.isupper()}

    def agreement_after(self, time: float) -> float:
        return min((at for at in self.agreements if at > time), default=NEVER)

    def take(self, entry: Entry, spread_at: Iterable[float] | None = None) -> bool:
        """Whether a lost disk took what the replica of `entry` had then, before it had spread."""
        spread = self.agreements if spread_at is None else spread_at
        until = min((at for at in spread if at > entry["end"]), default=NEVER)
        return any(
            (loss["node"], loss["life"]) == (entry["node"], entry["life"])
            and loss["kept_until"] < entry["end"]
            and loss["start"] <= until
            for loss in self.all
        )

    def may_take_two_copies(self, sent_at: float, safe_at: float) -> bool:
        """Whether two edges lost their disks after a write was sent, and before all had it."""
        return len(self.victims(sent_at, safe_at)) > 1

    def victims(self, sent_at: float, safe_at: float) -> set[str]:
        """The edges that lost their disks after a write was sent, and before all had it."""
        until = self.agreement_after(safe_at)
        return {loss["node"] for loss in self.of_edges if sent_at < loss["start"] < until}

    def reached_a_kept_disk(self, write: Entry, sent_at: float) -> bool:
        """Whether a safe write must have had a copy on some edge that kept its disk."""
        node, victims = write["node"], self.victims(sent_at, write["end"])
        # A stamp may have been copied by another edge, before this call.
        victim_may_have_confirmed = write["op"] == "commit" or any(
            since < write["end"] and write["start"] < until
            for victim in victims - {node}
            for since, until in self.links(node, victim, stopped_by={"down", "cut"})
        )
        had_time_to_spread = any(
            max(write["end"], min(since + RELINK_S, self.agreement_after(since))) + SPREAD_S
            < min(until, self.next_loss_at(node, write["start"]))
            for other in self.edges - victims - {node}
            for since, until in self.links(node, other, stopped_by={"down", "cut", "full", "slow"})
        )
        return had_time_to_spread or not victim_may_have_confirmed

    def next_loss_at(self, node: str, time: float) -> float:
        times = (loss["start"] for loss in self.of_edges if loss["node"] == node)
        return min((at for at in times if at > time), default=NEVER)

    def links(self, one: str, other: str, stopped_by: set[str]) -> Iterator[tuple[float, float]]:
        """The spans of time in which none of these troubles lay between two edges."""
        troubles: dict[tuple[str, str | None], bool] = {}
        since: float | None = 0.0
        for fault in self.faults:
            kind, node = fault["kind"], fault.get("node")
            if kind == "network":
                troubles["cut", None] = {one, other} in map(set, fault["cut"])
            elif kind == "slow":
                troubles["slow", None] = fault["delay_s"] > 0
            elif node in (one, other) and kind in ("full", "room"):
                troubles["full", node] = kind == "full"
            elif node in (one, other) and kind in (*STOPS, "start", "resume"):
                troubles["down", node] = kind in STOPS
            is_stopped = any(is_on and name in stopped_by for (name, _), is_on in troubles.items())
            if is_stopped and since is not None:
                yield since, fault["start"]
                since = None
            elif not is_stopped and since is None:
                since = fault["start"]
        if since is not None:
            yield since, NEVER

    def spells(self, disks: int) -> list[tuple[float, float]]:
        """From each moment at which so many edges had lost a disk since an agreement, to the next."""
        spells: dict[float, float] = {}
        lost: dict[float, set[str]] = {}
        for loss in self.of_edges:
            until = self.agreement_after(loss["start"])
            lost.setdefault(until, set()).add(loss["node"])
            if len(lost[until]) >= disks:
                spells.setdefault(until, loss["start"])
        return [(since, until) for until, since in spells.items()]

    def three_disks_lost_at(self) -> float:
        """From then on a total may have outlived its writes, and hide later ones."""
        return min((since for since, _ in self.spells(3)), default=NEVER)
