"""The handle that an application holds."""

import os
from datetime import date

from . import driftwood_sdk as native
from .events import Change, Changes, Outcomes, Stream, Sync
from .values import (
    Columns, from_pickled, from_rows, from_value, parts_of, to_columns, to_integer, to_key, to_pickle, to_text,
    to_value, to_variant,
)


class Write:
    """One of several writes for `Device.write`. A key is one value, or a tuple of them."""

    def __init__(self, operation, variable, key, number=1, columns: "Columns | None" = None):
        named = [(to_text(name), to_variant(value)) for name, value in (columns or {}).items()]
        # The fields of the library's `Write`, in order.
        self._fields = operation, to_text(variable), list(map(to_variant, parts_of(key))), to_integer(number), named

    @classmethod
    def add(cls, variable, key, amount=1):
        return cls("Add", variable, key, amount)

    @classmethod
    def insert(cls, variable, key):
        return cls("Insert", variable, key)

    @classmethod
    def remove(cls, variable, key):
        return cls("Remove", variable, key)

    @classmethod
    def offer(cls, variable, key, number):
        return cls("Offer", variable, key, number)

    @classmethod
    def insert_row(cls, table: str, columns: Columns) -> "Write":
        return cls("InsertRow", table, (), columns=columns)

    @classmethod
    def update_row(cls, table: str, key: object, columns: Columns) -> "Write":
        return cls("UpdateRow", table, key, columns=columns)

    @classmethod
    def delete_row(cls, table: str, key: object) -> "Write":
        return cls("DeleteRow", table, key)


class Device:
    """A replica in a folder. Any thread may use it. No call waits for the network.

    No backup may reach `witness_folder`. Times are in seconds, and a `sync_interval` of None syncs
    only when asked.
    """

    def __init__(
        self, folder, *, witness_folder, sql, edges, ca_pem, token,
        sync_interval=30, patience=30, disk_bytes_max=None, proxy=None, role=None,
    ):
        options = native.Options(
            folder=os.fspath(folder),
            witness_folder=os.fspath(witness_folder),
            sql=sql,
            edges=list(edges),
            ca_pem=ca_pem,
            token=token,
            sync_interval_ms=int(1000 * (sync_interval or 0)),
            patience_ms=int(1000 * patience),
            disk_bytes_max=disk_bytes_max or 0,
            proxy=proxy,
            role=role,
        )
        self._native = native.Device(options)

    def close(self):
        """Stops syncing, and unlocks the folder. There is nothing to flush."""
        self._native.shut_down()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def subscribe(self, name):
        """Holds a variable or view from now on, across launches too. Syncs fill it."""
        self._native.subscribe(name)

    def unsubscribe(self, name):
        """Forgets what was downloaded of it. The device's writes stay."""
        self._native.unsubscribe(name)

    def write(self, *writes):
        """Saves all in one commit, or none. Returns how many the device has ever saved."""
        return self._native.pickled_write(to_pickle([write._fields for write in writes]))

    def add(self, variable, key, amount=1):
        """Adds to a counter. Like every write, it is on disk when it returns."""
        return self.write(Write.add(variable, key, amount))

    def insert(self, variable, key):
        """Puts the key in a set, or raises its flag."""
        return self.write(Write.insert(variable, key))

    def remove(self, variable, key):
        """Takes the key out of a set, if this device knows it to be there."""
        return self.write(Write.remove(variable, key))

    def offer(self, variable, key, number):
        """Offers a number to a maximum or a minimum."""
        return self.write(Write.offer(variable, key, number))

    def insert_row(self, table: str, columns: Columns) -> tuple:
        """Puts a row in a table. Returns it, with the defaults of the columns that were left out."""
        return from_rows(self._native.insert_row(table, to_columns(columns)))[0]

    def update_row(self, table: str, key: object, columns: Columns) -> int:
        """Changes some columns of a row that this device holds."""
        return self.write(Write.update_row(table, key, columns))

    def delete_row(self, table: str, key: object) -> int:
        """Removes a row, if this device holds it."""
        return self.write(Write.delete_row(table, key))

    def undelivered(self, after: int = 0) -> list[tuple]:
        """The first writes after the number `after` that are not safe, as named tuples."""
        return from_rows(self._native.undelivered(after))

    def discard(self, write: int) -> None:
        """Lets go of a refused or waiting write, which is never sent again, or of all that are in doubt."""
        self._native.discard(write)

    def rows(self, name, key=(), *, after=None, limit=None):
        """The rows that start with `key` and follow the row `after`, in order, as named tuples."""
        last = None if after is None else to_key(after)
        return from_pickled(self._native.pickled_rows(name, to_key(key), last or None, limit))

    def query(self, sql: str, *parameters: object) -> list[tuple]:
        """Answers one SELECT from what the device holds. `$1` stands for the first parameter."""
        return from_pickled(self._native.pickled_query(sql, [to_value(it) for it in parameters]))

    def wait_for(self, sql: str, *parameters: object, timeout: float) -> list[tuple]:
        """The rows of a query once it has any, or none after `timeout`. It must then have some for good."""
        values = [to_value(it) for it in parameters]
        return from_rows(self._native.wait_for(sql, values, int(1000 * timeout)))

    def count(self, name):
        """How many rows there are."""
        return self._native.count(name)

    def value(self, variable, key):
        """What this device knows of one key of a variable that it may write."""
        return from_value(self._native.value(variable, to_key(key)))

    def changes(self, name):
        """A Stream of each Change of a variable or view. The first is a reset."""
        source = Changes(
            lambda: self._native.listen(name),
            lambda it: Change(it.is_reset, from_pickled(it.removed), from_pickled(it.added)),
        )
        return Stream(source, lambda change: change)

    def sync(self):
        """Asks for a Sync that covers every earlier write, and returns at once."""
        return Sync(self._native.sync())

    def syncs(self):
        """A Stream of how each sync ends from now on: a SyncReport or a DriftwoodError."""
        return Stream(
            Outcomes(self._native.watch_syncs()),
            lambda report: report,
            lambda error: not isinstance(error, native.DriftwoodError.Closed),
        )

    def status(self):
        """How far the writes have come."""
        return self._native.status()

    def set_token(self, token):
        """Replaces the token, until the device is closed. It must name the same subject."""
        self._native.set_token(token)

    def today(self) -> date:
        """What `CURRENT_DATE` gives on this device. Use it in the keys of daily tallies."""
        return from_value(self._native.today())

    def set_utc_offset(self, minutes: int) -> None:
        """Has its days begin at the midnight of a zone so many minutes east of UTC, across launches too."""
        self._native.set_utc_offset(minutes)

    def set_edges(self, edges):
        """Replaces the edges' URLs, until the device is closed."""
        self._native.set_edges(list(edges))
