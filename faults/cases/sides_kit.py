"""The judge of a count on one side of a split, by the bounds in docs/promises.md."""

import time

from edges_kit import Edges, shown
from kit import until, verdict


def judge_side(c: Edges, side: list[int], keeper: int, key: int, *, counted: int, written: int) -> None:
    """The keepers on `side` have `counted` so much of all that was `written` to `key`. Heals the split.

    A total from the other side may hide what they count. So `keeper` is then given more than all of that.
    """
    more = 2 * written
    highest, wrong = dict.fromkeys(side, 0), []

    def comes_to(least: int, most: int, seconds: int, *, is_owed_in_5_s: bool = True) -> bool:
        """Waits for every page to be current and in bounds. Each one on the way is judged too."""
        began = time.monotonic()

        def is_within(seat: int) -> bool:
            is_due = is_owed_in_5_s and time.monotonic() > began + 5
            page = c.read(seat, "impressions", key)
            if "rows" not in page:
                return False
            count, is_current = sum(row["count"] for row in page["rows"]), page.get("current")
            if not highest[seat] <= count <= most or (is_due and is_current and count < least):
                wrong.append(f"edge {seat} shows {count} after {highest[seat]}, for {least} to {most}")
            highest[seat] = max(highest[seat], count)
            return bool(is_current) and least <= count

        return bool(until(lambda: all([is_within(seat) for seat in side]), seconds))

    got = {"the side is current, and within its bounds": comes_to(counted, written, 40)}
    print("its counts:", highest)
    c.write(keeper, shown(key, more))
    got["it counts on"] = comes_to(counted + more, written + more, 20)
    c.heal()
    got["it is exact after healing"] = comes_to(written + more, written + more, 60, is_owed_in_5_s=False)
    print(*wrong[:5], sep="\n")
    got["no page was wrong on the way"] = not wrong
    verdict(dict.fromkeys(got, True), got)
