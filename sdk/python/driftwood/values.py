"""Python's own values, to the library's and back."""

import gc
import io
import operator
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


def to_integer(number: int) -> int:
    number = operator.index(number)
    if not -(2**63) <= number < 2**63:
        raise ValueError(f"{number} does not fit 64 bits")
    return int(number)


def to_text(text: str) -> str:
    """Refuses half of a character, and makes a plain `str` of a subclass."""
    return str.encode(text).decode()


# Each with its variant of `Value`, and what makes its content: never a subclass, which a pickle would name.
# A bool is an int too, and a datetime is a date, so each comes first.
_TYPES = [
    (bool, "Bool", bool),
    (int, "Integer", to_integer),
    (float, "Real", float),
    (str, "Text", to_text),
    (bytes, "Bytes", bytes),
    (datetime, "Timestamp", _micros),
    (date, "Date", lambda day: (day - _EPOCH.date()).days),
    (Decimal, "Numeric", str),
    (UUID, "Uuid", lambda uuid: uuid.bytes),
]

_FROM_NATIVE = {
    Value.DATE: lambda days: _EPOCH.date() + timedelta(days),
    Value.TIMESTAMP: lambda micros: _EPOCH + micros * _MICROSECOND,
    Value.NUMERIC: Decimal,
    Value.UUID: lambda sixteen: UUID(bytes=sixteen),
}


def parts_of(key: object) -> tuple:
    """A key is one value, or a tuple of them."""
    return key if isinstance(key, tuple) else (key,)


def to_key(key):
    return [to_value(part) for part in parts_of(key)]


def to_columns(columns: Columns) -> list[NamedValue]:
    return [NamedValue(name=name, value=to_value(value)) for name, value in columns.items()]


def to_value(value):
    variant, *content = to_variant(value)
    return getattr(Value, variant.upper())(*content)


def to_variant(value: object) -> tuple:
    """The name of its variant of `Value`, and the content if that has any."""
    if value is None:
        return ("Null",)
    for own, variant, convert in _TYPES:
        if isinstance(value, own):
            return variant, convert(value)
    raise TypeError(f"{value!r} is not a bool, int, float, str, bytes, date, datetime, Decimal or UUID")


def to_pickle(plain: object) -> bytes:
    pickler = pickle.Pickler(out := io.BytesIO(), protocol=4)
    # Otherwise it numbers each tuple and text, in case that comes again, and the library must keep them all.
    pickler.fast = True
    pickler.dump(plain)
    return out.getvalue()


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
