"""A Driftwood device: a replica in a folder, which works offline. See docs/building/sdk.md."""

from .device import Device, Write
from .driftwood_sdk import DriftwoodError, Status, SyncReport, version
from .events import Change, Stream, Sync

__all__ = ["Change", "Device", "DriftwoodError", "Status", "Stream", "Sync", "SyncReport", "Write", "version"]

# The generated records would show no field in a list, a log or the interpreter.
for _record in (Status, SyncReport):
    _record.__repr__ = _record.__str__
