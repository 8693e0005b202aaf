"""The judge of a count on one side of a split, by the bounds in docs/promises.md."""

from edges_kit import Edges, shown
from kit import until, verdict


def judge_side(c: Edges, side: list[int], keeper: int, key: int, *, counted: int, written: int) -> None:
    """The keepers on `side` have `counted` so much of all that was `written` to `key`. Heals the split.

    A total from the other side may hide what they count. So `keeper` is then given more than all of that.
    """
    more = 2 * written

    def shows(least: int, most: int) -> bool:
        pages = [c.read(seat, "impressions", key) for seat in side]
        return all(it.get("current") and least <= sum(row["count"] for row in it["rows"]) <= most for it in pages)

    got = {"the side is current, and within its bounds": bool(until(lambda: shows(counted, written), 40))}
    print("its counts:", [c.count(seat, key) for seat in side])
    c.write(keeper, shown(key, more))
    got["it counts on"] = bool(until(lambda: shows(counted + more, written + more), 20))
    c.heal()
    got["it is exact after healing"] = bool(until(lambda: shows(written + more, written + more), 60))
    verdict(dict.fromkeys(got, True), got)
