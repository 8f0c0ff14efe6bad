"""Lends producer IDs so that each has one request in flight."""

from __future__ import annotations

import threading
import uuid
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from ._process import get_process_key

# Failures must not accumulate.
_MAX_FAILED_IMPORT_COUNT = 1024
# The start suffices, so a file whose later rows were corrected counts as a repetition too.
_IDENTIFYING_BYTES = 64 << 10
_GZIP_MAGIC = b"\x1f\x8b"
# Includes a timestamp, which differs when the same content is compressed again.
_GZIP_HEADER_BYTES = 10


@dataclass
class Producer:
    producer_id: str = field(default_factory=lambda: str(uuid.uuid4()))
    sequence: int = 0


class ProducerPool:
    """Thread-safe. All clients of a process share one, because a range remembers a limited number of producers."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._idle: list[Producer] = []
        self._running_imports: set[object] = set()
        self._failed_imports: dict[object, Producer] = {}

    @contextmanager
    def lend_producer(self) -> Iterator[Producer]:
        producer = self._acquire_producer()
        producer.sequence += 1
        try:
            yield producer
        finally:
            with self._condition:
                self._idle.append(producer)

    @contextmanager
    def lend_import_producer(self, path: Path, tag: str | None, replace: bool) -> Iterator[Producer]:
        """Give a repetition the producer of the failed import, whose delayed parts the higher sequence then fences.

        Different files can start alike, so such imports run one at a time, and keep their producer after a failure.
        """
        identity = (_compute_start_checksum(path), tag, replace)
        with self._condition:
            self._condition.wait_for(lambda: identity not in self._running_imports)
            self._running_imports.add(identity)
            has_failed = identity in self._failed_imports
            producer = self._failed_imports.pop(identity) if has_failed else self._acquire_producer()
        producer.sequence += 1
        try:
            yield producer
        except BaseException:
            has_failed = True
            raise
        finally:
            with self._condition:
                if has_failed:
                    self._failed_imports[identity] = producer
                else:
                    self._idle.append(producer)
                if len(self._failed_imports) > _MAX_FAILED_IMPORT_COUNT:
                    self._idle.append(self._failed_imports.pop(next(iter(self._failed_imports))))
                self._running_imports.remove(identity)
                self._condition.notify_all()

    def _acquire_producer(self) -> Producer:
        with self._condition:
            return self._idle.pop() if self._idle else Producer()


_pools_by_process_id: dict[tuple[int, int], ProducerPool] = {}


def get_producer_pool() -> ProducerPool:
    """Forked processes that shared a producer ID would have their updates discarded as duplicates."""
    key = get_process_key()
    return _pools_by_process_id.get(key) or _pools_by_process_id.setdefault(key, ProducerPool())


def _compute_start_checksum(path: Path) -> int:
    with path.open("rb") as file:
        start = file.read(_IDENTIFYING_BYTES)
    return zlib.crc32(start[_GZIP_HEADER_BYTES:] if start.startswith(_GZIP_MAGIC) else start)
