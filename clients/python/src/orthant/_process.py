"""Tells a forked process from its ancestors, whose producers, connections and locks it must not use."""

from __future__ import annotations

import os
import threading

_fork_depth = 0


def _record_fork() -> None:
    global _fork_depth
    _fork_depth += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_record_fork)


def get_process_key() -> tuple[int, int]:
    """A process can get the ID of an ancestor that has exited, and a fork in C code can skip Python's hooks."""
    return os.getpid(), _fork_depth


class ProcessLock:
    """A lock that is free in a forked process, which lacks the thread that may have held it at the fork."""

    def __init__(self) -> None:
        self._locks: dict[tuple[int, int], threading.Lock] = {}

    def __enter__(self) -> None:
        self._get_lock().acquire()

    def __exit__(self, *exception: object) -> None:
        self._get_lock().release()

    def _get_lock(self) -> threading.Lock:
        key = get_process_key()
        return self._locks.get(key) or self._locks.setdefault(key, threading.Lock())
