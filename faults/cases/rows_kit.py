"""What the cases about rows that devices write share."""

import sqlite3
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from subprocess import CompletedProcess

from kit import Cluster

SHOP = """CREATE TABLE orders (id TEXT PRIMARY KEY, note TEXT) WITH (writers = 'devices');
CREATE TABLE sold (item TEXT PRIMARY KEY, count COUNTER);
GRANT ALL ON orders, sold TO phone, operator;"""

Phone = Callable[..., CompletedProcess[str]]


def notes(c: Cluster, seat: int = 0) -> list[str]:
    return [row["note"] for row in c.ask(seat, "/v1/relations/orders")["rows"]]


def order(key: str, note: str) -> dict[str, object]:
    return {"op": "insert", "variable": "orders", "row": {"id": key, "note": note}}


def churn(phone: Phone, key: str, times: int, clock: str = "+0") -> None:
    """Inserts the key and deletes it again, so many times."""
    for _ in range(times):
        for words in ("insert", "orders", f"id={key}", "note=draft"), ("delete", "orders", key):
            phone(*words, check=True, prefix=("faketime", "-f", clock))


def settle(*phones: Phone) -> None:
    for phone in phones * 2:
        phone("sync", check=True)
        time.sleep(1)


def is_reported(phone: Phone, note: str) -> bool:
    """Whether the phone lists an insert with this note as overruled."""
    said = phone("undelivered", check=True).said
    return "overruled" in said and note in said


def select(database: Path, query: str) -> list[tuple[object, ...]]:
    """Closes it at once, since a late close removes files while the case's folder is being erased."""
    with closing(sqlite3.connect(database)) as connection:
        return connection.execute(query).fetchall()
