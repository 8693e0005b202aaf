"""What happens later. Each kind can be polled from a game's loop, waited for, or awaited."""

import asyncio
import time
from types import SimpleNamespace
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
        # Every poll gives the same outcome, so any number may wait for it.
        self._outcomes = Stream(SimpleNamespace(poll=watch.first), lambda report: report, lambda error: True)

    def done(self, timeout=0):
        """Whether it has ended, or does within `timeout` seconds."""
        return self._outcomes.poll(timeout) is not None

    def result(self, timeout=None):
        """Waits for its SyncReport. Raises its DriftwoodError, or TimeoutError."""
        outcome = self._outcomes.poll(timeout)
        if outcome is None:
            raise TimeoutError("the sync is still under way")
        if isinstance(outcome, DriftwoodError):
            raise outcome
        return outcome

    def __await__(self):
        try:
            yield from self._outcomes.__anext__().__await__()
        except StopAsyncIteration:
            pass
        return self.result()


class Changes:
    """A listener, as a Stream's source. A signal is raised as the library returns, in place of what that has taken.

    So after one it listens anew, which begins with a reset.
    """

    def __init__(self, listen, convert):
        self._listen, self._convert, self._listener = listen, convert, listen()

    def poll(self, timeout_ms):
        try:
            listener = self._listener = self._listener or self._listen()
            found = listener.poll_pickled(timeout_ms)
            return found and self._convert(found)
        except DriftwoodError:
            raise
        except BaseException:
            self._listener = None
            raise


class Outcomes:
    """A watch of syncs, as a Stream's source. It takes nothing in the call that waits, which a signal may end."""

    def __init__(self, watch):
        self._watch = watch

    def poll(self, timeout_ms):
        self._watch.wait(timeout_ms)
        return self._watch.poll(0)


def _wait(source, timeout):
    deadline = time.monotonic() + (float("inf") if timeout is None else timeout)
    while True:
        left = max(0, deadline - time.monotonic())
        found = source.poll(int(1000 * min(left, _SLICE_S)))
        if found is not None or left <= _SLICE_S:
            return found
