"""Checks a history against the promises of docs/guarantees.md."""

import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate

from history import (
    CELLS,
    SLOT_COUNT,
    WHOLE_TAG_REGISTERS,
    AcceptedLoss,
    BoundedRead,
    Comparison,
    Event,
    Read,
    WriteAttempt,
)

# A run without one of these says nothing about that promise, so it fails.
REQUIRED_CHECKS = (
    "one version per range",
    "write results",
    "update",
    "delete",
    "suppress",
    "unsuppress",
    "import",
    "replace",
    "replace a column",
    "save",
    "drop by tag",
    "drop by tags",
    "drop by prefix",
    "retention",
    "read after an expiry",
    "splits",
    "count",
    "counts",
    "overlap",
    "breakdown",
    "tag listing",
    "page",
    "export",
    "export in parts",
    "suppressed users",
    "service with a majority",
    "refusal without a majority",
    "no partial answer",
)
REQUIRED_DENSE_CHECKS = (
    "register reads",
    "ledger reads",
    "whole tags",
    "random expressions",
    "no double counting",
    "safe retries",
    "API statements",
)


def compute_suffix_minima(times: list[float]) -> list[float]:
    return list(accumulate(reversed(times), min))[::-1]


class CellTimeline:
    """The writes of one register in one cell, indexed by version. Version 0 is the empty initial state."""

    def __init__(self, attempts: list[WriteAttempt], cell_index: int) -> None:
        version_count = max((attempt.version for attempt in attempts), default=0) + 1
        self.masks = [0] * version_count
        # When the first attempt began that was not rejected, and when the first was reported durable.
        self.start_times = [-math.inf] + [math.inf] * (version_count - 1)
        self.durable_times = list(self.start_times)
        producer_ids: list[str | None] = [None] * version_count
        for attempt in attempts:
            version, outcome = attempt.version, attempt.outcomes[cell_index]
            self.masks[version] = attempt.mask
            if outcome != "rejected":
                self.start_times[version] = min(self.start_times[version], attempt.start_time)
            if outcome == "durable":
                self.durable_times[version] = min(self.durable_times[version], attempt.end_time)
            producer_ids[version] = attempt.producer_id
        self.start_suffix_minima = compute_suffix_minima(self.start_times)
        self.obsolete_times = self.compute_obsolete_times(producer_ids)
        # The last writes, and those with an unknown outcome that nothing fences, which may apply at any later time.
        self.lasting_versions = [
            version for version, time in enumerate(self.obsolete_times) if time == math.inf > self.start_times[version]
        ]
        finite_times = (time if time < math.inf else -math.inf for time in self.obsolete_times)
        self.obsolete_prefix_maxima = list(accumulate(finite_times, max))

    def compute_obsolete_times(self, producer_ids: list[str | None]) -> list[float]:
        """Returns, for each version, when a write was acknowledged that must be ordered after it."""
        writes = sorted(zip(self.start_times[1:], self.durable_times[1:], strict=True))
        durable_suffix_minima = compute_suffix_minima([*(durable_time for _, durable_time in writes), math.inf])
        times = [durable_suffix_minima[bisect_left(writes, (time, time))] for time in self.durable_times]
        fence_times: dict[str, float] = defaultdict(lambda: math.inf)
        for version in reversed(range(len(times))):
            if producer_id := producer_ids[version]:
                times[version] = min(times[version], fence_times[producer_id])
                fence_times[producer_id] = min(fence_times[producer_id], self.durable_times[version])
        return times

    def find_allowed_masks(self, read: Read) -> set[int]:
        oldest = bisect_left(self.obsolete_prefix_maxima, read.start_time)
        return {
            self.masks[version]
            for version in (
                *range(oldest, bisect_left(self.start_suffix_minima, read.end_time)),
                *self.lasting_versions,
            )
            if self.start_times[version] < read.end_time and self.obsolete_times[version] >= read.start_time
        }

    def find_ledger_errors(self, read: Read, ledger: int) -> Iterator[tuple[str, str]]:
        for version in range(1, max(len(self.masks), ledger.bit_length())):
            is_known = version < len(self.masks)
            if ledger >> version & 1:
                if not is_known or self.start_times[version] > read.end_time:
                    yield "rejected writes", f"version {version} applied, but was rejected or not sent yet"
            elif is_known and self.durable_times[version] < read.start_time:
                yield "durability", f"acknowledged version {version} is missing"


def check_read(read: Read, timelines: list[CellTimeline], range_bounds: list[int]) -> Iterator[tuple[str, str]]:
    if read.ledger is not None:
        yield from timelines[0].find_ledger_errors(read, int(read.ledger, 16))
        return
    allowed_masks = [timeline.find_allowed_masks(read) for timeline in timelines]
    if read.register in WHOLE_TAG_REGISTERS and (
        len(set(read.masks or [])) > 1 or not set(read.slot_counts or []) <= {0, len(read.cells)}
    ):
        yield "whole tags", f"the cells hold different versions: {read.slot_counts or read.masks}"
    if read.masks is not None:
        # Ranges never merge, so cells that share a range at the end have always shared one.
        masks_by_range: dict[int, int] = {}
        for cell, mask, allowed in zip(read.cells, read.masks, allowed_masks, strict=True):
            if mask not in allowed:
                yield "exactness", f"cell {cell} has mask {mask:08x}, expected one of {[f'{m:08x}' for m in allowed]}"
            if masks_by_range.setdefault(bisect_right(range_bounds, cell), mask) != mask:
                yield "one version per range", f"cell {cell} differs from the first cell of its range"
    if read.slot_counts is not None:
        for slot in range(SLOT_COUNT):
            lowest = sum(min(mask >> slot & 1 for mask in allowed) for allowed in allowed_masks)
            highest = sum(max(mask >> slot & 1 for mask in allowed) for allowed in allowed_masks)
            if not lowest <= read.slot_counts[slot] <= highest:
                yield "exactness", f"slot {slot} counts {read.slot_counts[slot]}, expected {lowest} to {highest}"
                break


def check_history(events: list[Event], range_bounds: list[int]) -> tuple[Counter[str], list[str]]:
    """Returns the number of checks by kind, and the violations. range_bounds holds each final range's from_id."""
    attempts: dict[str, list[WriteAttempt]] = defaultdict(list)
    for event in events:
        if isinstance(event, WriteAttempt):
            attempts[event.register].append(event)
    losses = [event for event in events if isinstance(event, AcceptedLoss)]
    timelines: dict[tuple[str, int], CellTimeline] = {}
    check_counts: Counter[str] = Counter()
    violations = []
    for event in events:
        if isinstance(event, Comparison):
            check_counts[event.promise] += 1
            if event.actual != event.expected:
                values = f"got {event.actual!r:.300}, expected {event.expected!r:.300}"
                violations.append(f"{event.promise} at {event.end_time:.3f}: {event.description}: {values}")
        elif isinstance(event, BoundedRead):
            if not any(loss.start_time < event.end_time and event.first_write_time < loss.end_time for loss in losses):
                check_counts[event.kind] += 1
                if not event.minimum <= event.actual <= event.maximum:
                    values = f"got {event.actual}, expected {event.minimum} to {event.maximum}"
                    violations.append(f"{event.kind} at {event.end_time:.3f}: {event.description}: {values}")
        elif isinstance(event, Read):
            check_counts["register reads" if event.ledger is None else "ledger reads"] += 1
            check_counts["whole tags"] += event.register in WHOLE_TAG_REGISTERS and len(event.cells) > 1
            for cell in event.cells:
                if (event.register, cell) not in timelines:
                    timelines[event.register, cell] = CellTimeline(attempts[event.register], CELLS.index(cell))
            read_timelines = [timelines[event.register, cell] for cell in event.cells]
            for promise, detail in check_read(event, read_timelines, range_bounds):
                source = f"{event.endpoint} of {event.register} through {event.url}"
                violations.append(f"{promise} at {event.end_time:.3f}: {source}: {detail}")
                break
    return check_counts, violations


def list_required_checks(id_kind: str, is_local: bool) -> list[str]:
    """Backups and tokens need clusters that the check starts itself."""
    kinds = [*REQUIRED_CHECKS, *(("backup", "restore", "restored backup") if is_local else ())]
    if id_kind == "dense":
        kinds += [*REQUIRED_DENSE_CHECKS, *(("revocation",) if is_local else ())]
    return kinds


def find_missing_checks(check_counts: Counter[str], kinds: list[str]) -> list[str]:
    return [f"the run made no check of the kind {kind!r}" for kind in kinds if not check_counts[kind]]
