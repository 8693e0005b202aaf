"""What a history's lost disks may have taken with them.

The record cannot see which disks held a write. It does know who took it and who showed it, and an
edge shows only what is on its own disk or on three. So a write is excused only if the record leaves
it possible that every copy was on a lost disk. No read shows a delete, or an edit that was soon
replaced, so a safe write is also required if a link could have carried it to a disk that was kept.
"""

from collections.abc import Iterable
from typing import Any

Entry = dict[str, Any]
NEVER = float("inf")


class Losses:
    """The disks that were lost before `now`, and the agreements between them."""

    def __init__(self, history: list[Entry], now: float = NEVER) -> None:
        past = [entry for entry in history if entry["start"] < now]
        self.all = [entry for entry in past if entry.get("kind") in ("wipe", "restore", "damage")]
        self.of_edges = [loss for loss in self.all if loss["node"].isupper()]
        self.agreements = [entry["start"] for entry in past if entry["op"] == "quiet"]
        self.networks = [entry for entry in past if entry.get("kind") == "network"]
        self.edges = {entry["node"] for entry in past if entry.get("node", "").isupper()}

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
        until = self.agreement_after(safe_at)
        return len({loss["node"] for loss in self.of_edges if sent_at < loss["start"] < until}) > 1

    def were_parted(self, sent_at: float, safe_at: float) -> bool:
        """Whether the edges that lost their disks after a write reached no other edge in between."""
        until = self.agreement_after(safe_at)
        losses = [loss for loss in self.of_edges if sent_at < loss["start"] < until]
        before = [network for network in self.networks if network["start"] <= sent_at]
        if not losses or not before:
            return False
        victims, lost_at = {loss["node"] for loss in losses}, max(loss["start"] for loss in losses)
        between = [network for network in self.networks if sent_at < network["start"] < lost_at]
        # A pair is a tuple while the history is being recorded, and a list once it has been saved.
        return all(
            (victim, other) in map(tuple, network["cut"])
            for network in [before[-1], *between]
            for victim in victims
            for other in self.edges - victims
        )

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
