"""What the cases about rows that devices write share."""

from collections.abc import Callable
from subprocess import CompletedProcess

from kit import Cluster

SHOP = """CREATE TABLE orders (id TEXT PRIMARY KEY, note TEXT) WITH (writers = 'devices');
CREATE TABLE sold (item TEXT PRIMARY KEY, count COUNTER);
GRANT ALL ON orders, sold TO phone, operator;"""

Phone = Callable[..., CompletedProcess[str]]


def notes(c: Cluster, seat: int = 0) -> list[str]:
    return [row["note"] for row in c.ask(seat, "/v1/relations/orders")["rows"]]


def is_reported(phone: Phone, note: str) -> bool:
    """Whether the phone lists an insert with this note as overruled."""
    said = phone("undelivered", check=True).said
    return "overruled" in said and note in said


def order(key: str, note: str) -> dict[str, object]:
    return {"op": "insert", "variable": "orders", "row": {"id": key, "note": note}}
