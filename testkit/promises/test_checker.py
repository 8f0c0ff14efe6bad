"""The checker must accept each allowed history and reject each kind of wrong one."""

import unittest
from collections import Counter
from dataclasses import replace

from checker import check_history, find_missing_checks, list_required_checks
from history import CELLS, SLOT_COUNT, Event, Outcome, Read, WriteAttempt, encode_version


def build_write(version: int, start_time: float, outcome: Outcome, producer_id: str | None = "p") -> WriteAttempt:
    mask = encode_version(version)
    return WriteAttempt("r", version, mask, producer_id, "", start_time, start_time + 1, [outcome] * len(CELLS))


def build_read(start_time: float, *versions: int) -> Read:
    masks = [encode_version(version) for version in versions]
    return Read("r", "text", "", start_time, start_time + 0.1, CELLS[: len(masks)], masks)


def find_broken_promises(*events: Event, range_bounds: list[int] = CELLS) -> list[str]:
    """Version 1 is durable from time 1."""
    violations = check_history([build_write(1, 0, "durable"), *events], range_bounds)[1]
    return [violation.partition(" at ")[0] for violation in violations]


class CheckerTest(unittest.TestCase):
    def test_accepts_either_version_during_a_write(self) -> None:
        assert not find_broken_promises(build_write(2, 10, "durable"), build_read(10.2, 2, 1), build_read(10.5, 1, 2))

    def test_rejects_stale_future_and_rejected_versions(self) -> None:
        assert find_broken_promises(build_write(2, 10, "durable"), build_read(12, 1)) == ["exactness"]
        assert find_broken_promises(build_write(2, 10, "durable"), build_read(5, 2)) == ["exactness"]
        assert find_broken_promises(build_write(2, 10, "rejected"), build_read(12, 2)) == ["exactness"]

    def test_fences_an_unknown_write_only_with_a_producer(self) -> None:
        later_events = build_read(15, 2), build_write(3, 20, "durable"), build_read(25, 2)
        assert find_broken_promises(build_write(2, 10, "unknown"), *later_events) == ["exactness"]
        assert not find_broken_promises(build_write(2, 10, "unknown", producer_id=None), *later_events)

    def test_rejects_two_versions_in_one_range(self) -> None:
        events = build_write(2, 10, "durable"), build_read(10.2, 2, 1)
        assert find_broken_promises(*events, range_bounds=[0]) == ["one version per range"]

    def test_orders_concurrent_writes_either_way_until_a_later_one(self) -> None:
        writes = build_write(2, 10, "durable", "a"), build_write(3, 10.5, "durable", "b")
        assert not find_broken_promises(*writes, build_read(15, 2))
        assert not find_broken_promises(*writes, build_read(15, 3))
        assert find_broken_promises(*writes, build_write(4, 12, "durable", "c"), build_read(15, 3)) == ["exactness"]

    def test_rejects_a_mixture_of_two_saves(self) -> None:
        counts = [sum(encode_version(version) >> slot & 1 for version in (1, 2)) for slot in range(SLOT_COUNT)]
        for read in (build_read(5, 1, 2), Read("r", "counts", "", 5, 6, CELLS[:2], slot_counts=counts)):
            writes = build_write(1, 0, "durable", "a"), build_write(2, 0.5, "durable", "b")
            shared_writes = [replace(write, register="shared") for write in writes]
            assert find_broken_promises(*shared_writes, replace(read, register="shared")) == ["whole tags"]

    def test_rejects_a_double_count(self) -> None:
        for factor, expected in ((1, []), (2, ["exactness"])):
            counts = [factor * (encode_version(1) >> slot & 1) for slot in range(SLOT_COUNT)]
            assert find_broken_promises(Read("r", "counts", "", 5, 6, CELLS[:1], slot_counts=counts)) == expected

    def test_rejects_a_lost_or_rejected_ledger_entry(self) -> None:
        for ledger, expected in (("2", []), ("0", ["durability"]), ("6", ["rejected writes"])):
            read = Read("r", "ledger", "", 20, 21, CELLS[:1], ledger=ledger)
            assert find_broken_promises(build_write(2, 10, "rejected"), read) == expected

    def test_rejects_a_run_that_never_lost_a_majority(self) -> None:
        kinds = list_required_checks("string", is_local=False)
        check_counts = Counter(kinds)
        assert not find_missing_checks(check_counts, kinds)
        del check_counts["refusal without a majority"]
        assert len(find_missing_checks(check_counts, kinds)) == 1
