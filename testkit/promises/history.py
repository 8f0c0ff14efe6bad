"""The data model of the check, and the record of what clients sent and received.

A register is a tag. Each write replaces the register's 32 slots (user IDs) in every cell (chunk) by
a mask that encodes the write's version. A chunk never spans ranges, so any read of a cell must return one whole mask.
"""

import dataclasses
import json
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from roaring import CHUNK_SIZE
from transport import TRANSPORT_ERROR, Response

DENSE_CHUNK_COUNT = 128
# The first ID of each cell. The last ones lie at the limits of 32-bit integers, of doubles and of user IDs.
CELLS = [index * CHUNK_SIZE for index in range(0, DENSE_CHUNK_COUNT, 8)] + [2**32, 2**53, 2**63 - CHUNK_SIZE]
SLOT_COUNT = 32
# Deleting a user affects every tag, so the register that deletes has slots of its own.
DELETED_SLOT_OFFSET = 64
# The ledger is a tag to which each write of one register appends the ID cell + LEDGER_OFFSET + version.
LEDGER_OFFSET = 128
# The isolation check adds the ID from_id + PROBE_OFFSET to each range.
PROBE_OFFSET = LEDGER_OFFSET - 1
MAX_VERSION = CHUNK_SIZE - LEDGER_OFFSET - 2
# Only saves, replaces and drops write these, so every read must return the same mask in all cells.
WHOLE_TAG_REGISTERS = ("imported", "saved", "shared")
FAULT_STATUSES = (TRANSPORT_ERROR, 429, 503, 504)

Outcome = Literal["durable", "rejected", "unknown"]


def encode_version(version: int) -> int:
    """Returns the version beside its complement: exactly 16 bits are set in every mask."""
    return version | (version ^ 0xFFFF) << 16


@dataclass(frozen=True)
class WriteAttempt:
    register: str
    version: int
    mask: int
    producer_id: str | None
    url: str
    start_time: float
    end_time: float
    outcomes: list[Outcome]


@dataclass(frozen=True)
class Read:
    """Holds a mask per cell, or the number of cells that have each slot, or a ledger's versions as a hex bitset."""

    register: str
    endpoint: str
    url: str
    start_time: float
    end_time: float
    cells: list[int]
    masks: list[int] | None = None
    slot_counts: list[int] | None = None
    ledger: str | None = None


@dataclass(frozen=True)
class Comparison:
    """A response whose expected value does not depend on timing."""

    promise: str
    description: str
    end_time: float
    actual: object
    expected: object


@dataclass(frozen=True)
class Failure:
    operation: str
    start_time: float
    end_time: float
    response: str


@dataclass(frozen=True)
class Fault:
    name: str
    node_ids: list[str]
    start_time: float


# The start and end of each run of consecutive numbers.
Runs = list[tuple[int, int]]


@dataclass(frozen=True)
class SequenceProgress:
    """The number of a sequence's updates that were sent to each cell, or acknowledged, by this time."""

    tag: str
    kind: Literal["sent", "acknowledged"]
    time: float
    update_counts: dict[int, int]


@dataclass(frozen=True)
class MarkerRemoval:
    """A request that removes one cell's markers up to last_step. end_time is None without an acknowledgment."""

    tag: str
    cell: int
    last_step: int
    start_time: float
    end_time: float | None


@dataclass(frozen=True)
class SequenceRead:
    """Holds the ledger, tokens and markers of each cell, or the count of the whole tag."""

    tag: str
    url: str
    start_time: float
    end_time: float
    contents: dict[int, tuple[Runs, Runs, Runs]] | None = None
    count: int | None = None


@dataclass(frozen=True)
class AcceptedLoss:
    """From start_time on, the cells may lack the writes that were acknowledged between kept_time and end_time."""

    cells: list[int]
    kept_time: float
    start_time: float
    end_time: float


@dataclass(frozen=True)
class BoundedRead:
    """The bounds hold unless an accepted loss overlaps the time from first_write_time to end_time."""

    kind: str
    description: str
    first_write_time: float
    end_time: float
    actual: int
    minimum: int
    maximum: int


SequenceEvent = SequenceProgress | MarkerRemoval | SequenceRead | AcceptedLoss
Event = WriteAttempt | Read | BoundedRead | Comparison | Failure | Fault | SequenceEvent


@dataclass
class History:
    events: list[Event] = field(default_factory=list)
    status_counts: Counter[tuple[str, int]] = field(default_factory=Counter)
    coverage_counts: Counter[str] = field(default_factory=Counter)
    lock: threading.Lock = field(default_factory=threading.Lock)

    def record_response(self, operation: str, response: Response, other_statuses: tuple[int, ...] = ()) -> bool:
        """Returns whether the request succeeded. An error that no fault explains is a violation."""
        with self.lock:
            self.status_counts[operation, response.status] += 1
        if response.status != 200:
            self.events.append(Failure(operation, response.start_time, response.end_time, response.describe()))
            if response.status not in FAULT_STATUSES + other_statuses:
                self.record_comparison("errors", operation, response, response.status, 200)
        return response.status == 200

    def record_coverage(self, kind: str, count: int = 1) -> None:
        """Counts an operation whose effect the reads check."""
        with self.lock:
            self.coverage_counts[kind] += count

    def record_comparison(
        self, promise: str, description: str, response: Response, actual: object, expected: object
    ) -> None:
        source = response.url if actual == expected else response.describe()
        self.events.append(Comparison(promise, f"{description}: {source}", response.end_time, actual, expected))

    @contextmanager
    def record_timeout(self) -> Iterator[None]:
        """Turns a TimeoutError, which means that the cluster did not recover, into a violation."""
        try:
            yield
        except TimeoutError as error:
            self.events.append(Comparison("recovery", str(error), time.monotonic(), "timeout", "recovered"))

    def write_file(self, path: Path) -> None:
        with path.open("w") as file:
            for event in self.events:
                print(json.dumps({"type": type(event).__name__, **dataclasses.asdict(event)}), file=file)


def list_failed_ranges(response: Response) -> list[tuple[int, int | None, Outcome]]:
    """Returns the ID intervals in which a write's response does not claim that it is durable."""
    if response.status in (200, 429):
        return [] if response.status == 200 else [(0, None, "rejected")]
    if response.status not in (503, 504) or not (failed_ranges := response.parse_json().get("failed_ranges")):
        return [(0, None, "unknown")]
    return [
        (failed["from_id"], failed.get("to_id"), "rejected" if failed["outcome"] == "rejected" else "unknown")
        for failed in failed_ranges
    ]


def classify_outcomes(response: Response, cells: list[int] = CELLS) -> list[Outcome]:
    """Returns what a write's response claims for each cell."""
    failed_ranges = list_failed_ranges(response)

    def find_outcome(cell: int) -> Outcome:
        for from_id, to_id, outcome in failed_ranges:
            if from_id <= cell and (to_id is None or cell < to_id):
                return outcome
        return "durable"

    return [find_outcome(cell) for cell in cells]
