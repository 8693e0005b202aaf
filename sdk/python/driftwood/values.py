"""Python's own values, to the library's and back."""

import gc
import pickle
from collections import namedtuple
from collections.abc import Mapping
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from functools import lru_cache
from itertools import repeat
from uuid import UUID

from .driftwood_sdk import NamedValue, PickledRows, Value

Columns = Mapping[str, object]

_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
_MICROSECOND = timedelta(microseconds=1)
_MANY_ROWS = 10_000


def _micros(time: datetime) -> int:
    if time.utcoffset() is None:
        raise ValueError(f"{time!r} has no time zone; give it one, such as timezone.utc")
    return (time - _EPOCH) // _MICROSECOND


# A bool is an int too, and a datetime is a date, so each comes first.
_TYPES = [
    (bool, Value.BOOL),
    (int, Value.INTEGER),
    (float, Value.REAL),
    (str, Value.TEXT),
    (bytes, Value.BYTES),
    (datetime, lambda time: Value.TIMESTAMP(_micros(time))),
    (date, lambda day: Value.DATE((day - _EPOCH.date()).days)),
    (Decimal, lambda number: Value.NUMERIC(str(number))),
    (UUID, lambda uuid: Value.UUID(uuid.bytes)),
]

_FROM_NATIVE = {
    Value.DATE: lambda days: _EPOCH.date() + timedelta(days),
    Value.TIMESTAMP: lambda micros: _EPOCH + micros * _MICROSECOND,
    Value.NUMERIC: Decimal,
    Value.UUID: lambda sixteen: UUID(bytes=sixteen),
}


def to_key(key):
    """One value, or a tuple of them."""
    return [to_value(part) for part in (key if isinstance(key, tuple) else (key,))]


def to_columns(columns: Columns) -> list[NamedValue]:
    return [NamedValue(name=name, value=to_value(value)) for name, value in columns.items()]


def to_value(value):
    if value is None:
        return Value.NULL()
    for own, native in _TYPES:
        if isinstance(value, own):
            return native(value)
    raise TypeError(f"{value!r} is not a bool, int, float, str, bytes, date, datetime, Decimal or UUID")


def from_value(value):
    if convert := _FROM_NATIVE.get(type(value)):
        return convert(value[0])
    return None if value.is_null() else value[0]


def from_rows(rows):
    row_type = _row_type(tuple(rows.columns))
    return [row_type._make(map(from_value, row)) for row in rows.values]


def from_pickled(rows: PickledRows) -> list[tuple]:
    # The library has just made this pickle. It holds only lists, numbers, text and bytes.
    columns = pickle.loads(rows.pickle)
    for place, sample in enumerate(rows.samples):
        if convert := _FROM_NATIVE.get(type(sample)):
            columns[place] = [None if value is None else convert(value) for value in columns[place]]
    # Unlike `_make`, this runs no Python for each row.
    made = map(tuple.__new__, repeat(_row_type(tuple(rows.columns))), zip(*columns))
    if not (columns and len(columns[0]) >= _MANY_ROWS and gc.isenabled()):
        return list(made)
    # The collector would walk all the rows so far, again and again: five times the work of making them.
    gc.disable()
    try:
        return list(made)
    finally:
        gc.enable()


@lru_cache(maxsize=256)
def _row_type(columns):
    return namedtuple("Row", columns, rename=True)
