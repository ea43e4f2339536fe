"""Delays the exit of the interpreter while native threads still refer to Python objects.

A thread of pyarrow releases its files and buffers only after the scan has returned. That needs the
GIL, and a thread that requests it during the finalization of the interpreter aborts the process.
"""

import atexit
import threading
import time
import weakref
from typing import Any, TypeVar

T = TypeVar("T")

# An unfinished scan never releases its objects, but its threads become idle.
_MAX_EXIT_DELAY_S = 2.0
_POLL_INTERVAL_S = 0.005


class ExitBarrier:
    def __init__(self) -> None:
        # They have no callbacks, since the releasing thread must run no more Python code.
        self._references: list[weakref.ref[Any]] = []
        self._pruning_count = 0
        self._lock = threading.Lock()
        atexit.register(self._wait_until_released)

    def track_object(self, value: T) -> T:
        """Returns `value`. Thread-safe."""
        with self._lock:
            if len(self._references) >= self._pruning_count:
                self._references = [entry for entry in self._references if entry() is not None]
                self._pruning_count = 2 * len(self._references)
            self._references.append(weakref.ref(value))
        return value

    def _wait_until_released(self) -> None:
        deadline = time.monotonic() + _MAX_EXIT_DELAY_S
        while self._references and time.monotonic() < deadline:
            time.sleep(_POLL_INTERVAL_S)
            if all(entry() is None for entry in self._references):
                return
