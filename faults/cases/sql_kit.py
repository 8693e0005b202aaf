"""What the cases about SQL, reads and files share."""

import datetime

from kit import CONTROL, Folder, verdict


def insert(variable, **row):
    return {"op": "insert", "variable": variable, "row": row}


def update(variable, key, **columns):
    return {"op": "update", "variable": variable, "key": key, "set": columns}


def add(variable, key, amount=1):
    return {"op": "add", "variable": variable, "key": key, "amount": amount}


def write(cluster, *ops):
    return cluster.ask(0, "/v1/write", {"ops": list(ops)})


def read(cluster, relation, **options):
    return cluster.ask(0, "/v1/read", {"relation": relation, **options})


def day(offset=0):
    return str(datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(offset))


def pass_if_refused(sql):
    """A file that `check` refuses, or warns of, misleads nobody."""
    with Folder() as f:
        done = f.run("check", f.file("app.sql", sql))
    if done.returncode == 1 or "warning" in done.said.lower():
        assert not CONTROL, done.said
        verdict("the right rows, or a refusal", done.said, ok=True)
