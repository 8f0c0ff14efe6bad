"""Tells a forked process from its ancestors, whose producers and connections it must not use."""

from __future__ import annotations

import os

_fork_depth = 0


def _record_fork() -> None:
    global _fork_depth
    _fork_depth += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_record_fork)


def get_process_key() -> tuple[int, int]:
    """A process can get the ID of an ancestor that has exited, and a fork in C code can skip Python's hooks."""
    return os.getpid(), _fork_depth
