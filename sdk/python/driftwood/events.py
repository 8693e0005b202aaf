"""What happens later. Each kind can be polled from a game's loop, waited for, or awaited."""

import asyncio
import time
from typing import NamedTuple

from .driftwood_sdk import DriftwoodError

# Python hears Ctrl-C only between calls of the library.
_SLICE_S = 0.2

# `async for` polls. The library's own futures would lose an event when a wait is cancelled, and would call
# into Python from the thread that syncs, which kills a process whose interpreter is shutting down.
_PAUSE_FIRST_S, _PAUSE_MAX_S = 0.001, 0.02


class Change(NamedTuple):
    """What one write or download did. If it is a reset, forget all rows first. Then remove, then add."""

    is_reset: bool
    removed: list
    added: list


class Stream:
    """Events in order, for `poll`, `for` or `async for`. Loops end when the device closes."""

    def __init__(self, source, convert, is_event=lambda error: False):
        self._source, self._convert, self._is_event = source, convert, is_event

    def poll(self, timeout=0):
        """The next event, or None if there is none within `timeout` seconds."""
        try:
            found = _wait(self._open_source(), timeout)
        except DriftwoodError as error:
            return self._as_event(error)
        return found and self._convert(found)

    def close(self):
        self._source = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def __iter__(self):
        return self

    def __next__(self):
        try:
            while (event := self.poll(_SLICE_S)) is None:
                pass
            return event
        except DriftwoodError.Closed:
            raise StopIteration from None

    def __aiter__(self):
        return self

    async def __anext__(self):
        pause = _PAUSE_FIRST_S
        try:
            while (found := self._open_source().poll(0)) is None:
                await asyncio.sleep(pause)
                pause = min(2 * pause, _PAUSE_MAX_S)
            return self._convert(found)
        except DriftwoodError.Closed:
            raise StopAsyncIteration from None
        except DriftwoodError as error:
            return self._as_event(error)

    def _open_source(self):
        if self._source is None:
            raise DriftwoodError.Closed("this stream has been closed")
        return self._source

    def _as_event(self, error):
        if not self._is_event(error):
            raise error
        return error


class Sync:
    """A sync that was asked for. It goes on whether or not anyone keeps this."""

    def __init__(self, watch):
        self._outcomes = Stream(watch, lambda report: report, lambda error: True)
        self._outcome = None

    def done(self, timeout=0):
        """Whether it has ended, or does within `timeout` seconds."""
        self._outcome = self._outcome or self._outcomes.poll(timeout)
        return self._outcome is not None

    def result(self, timeout=None):
        """Waits for its SyncReport. Raises its DriftwoodError, or TimeoutError."""
        if not self.done(timeout):
            raise TimeoutError("the sync is still under way")
        if isinstance(self._outcome, DriftwoodError):
            raise self._outcome
        return self._outcome

    def __await__(self):
        if self._outcome is None:
            try:
                self._outcome = yield from self._outcomes.__anext__().__await__()
            except StopAsyncIteration:
                pass
        return self.result()


def _wait(source, timeout):
    deadline = time.monotonic() + (float("inf") if timeout is None else timeout)
    while True:
        left = max(0, deadline - time.monotonic())
        found = source.poll(int(1000 * min(left, _SLICE_S)))
        if found is not None or left <= _SLICE_S:
            return found
