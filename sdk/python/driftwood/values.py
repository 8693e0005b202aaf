"""Python's own values, to the library's and back."""

from collections import namedtuple
from functools import lru_cache

from .driftwood_sdk import Value

# A bool is an int too, so it comes first.
_TYPES = [
    (bool, Value.BOOL),
    (int, Value.INTEGER),
    (float, Value.REAL),
    (str, Value.TEXT),
    (bytes, Value.BYTES),
]


def to_key(key):
    """One value, or a tuple of them."""
    return [to_value(part) for part in (key if isinstance(key, tuple) else (key,))]


def to_value(value):
    if value is None:
        return Value.NULL()
    for own, native in _TYPES:
        if isinstance(value, own):
            return native(value)
    raise TypeError(f"{value!r} is not a bool, int, float, str or bytes")


def from_value(value):
    return None if value.is_null() else value[0]


def from_rows(rows):
    row_type = _row_type(tuple(rows.columns))
    return [row_type._make(map(from_value, row)) for row in rows.values]


@lru_cache(maxsize=256)
def _row_type(columns):
    return namedtuple("Row", columns, rename=True)
