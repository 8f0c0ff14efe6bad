"""The population model must accept each allowed answer and reject each kind of wrong one."""

import unittest

from population import Atomicity, Attempt, Observation, Population, State, Version
from population_checker import check_population
from population_expressions import build_tag
from retention import Write, list_allowed_members
from user_ids import compute_position, compute_sample_bucket

LEFT_RANGE = 0b0011
RIGHT_RANGE = 0b1100
ALL_USERS = LEFT_RANGE | RIGHT_RANGE
ACKNOWLEDGED = Attempt(10, 11, ALL_USERS, 0)


def find_broken_promises(
    start_time: float, atomicity: Atomicity = "range", attempt: Attempt = ACKNOWLEDGED, **answer: int
) -> list[str]:
    """Checks one read of a tag to which one write adds all four users."""
    population = Population("", [0, 1, 100, 101])
    population.versions.append(Version("write", State().add_users("base", ALL_USERS), atomicity, [attempt]))
    times = start_time, start_time + 0.1
    population.observations.append(Observation("read", "", *times, build_tag(population, "base"), ALL_USERS, **answer))
    return [violation.partition(" at ")[0] for violation in check_population(population, [0, 100])[1]]


class PopulationCheckerTest(unittest.TestCase):
    def test_accepts_either_version_of_each_range_during_an_update(self) -> None:
        for members in (0, LEFT_RANGE, RIGHT_RANGE, ALL_USERS):
            assert not find_broken_promises(10.5, members=members)
            assert not find_broken_promises(10.5, count=members.bit_count())

    def test_rejects_stale_future_and_double_answers(self) -> None:
        assert find_broken_promises(12, members=LEFT_RANGE) == ["exactness"]
        assert find_broken_promises(12, count=3) == ["exactness"]
        assert find_broken_promises(5, members=ALL_USERS) == ["exactness"]
        assert find_broken_promises(10.5, count=5) == ["exactness"]

    def test_accepts_a_partly_written_range_only_during_an_import(self) -> None:
        assert find_broken_promises(10.5, members=1) == ["exactness"]
        assert not find_broken_promises(10.5, "user", members=1)
        assert find_broken_promises(12, "user", members=1) == ["exactness"]

    def test_rejects_half_of_a_save(self) -> None:
        assert find_broken_promises(10.5, "cluster", members=LEFT_RANGE) == ["whole tags"]
        assert find_broken_promises(10.5, "cluster", count=2) == ["whole tags"]
        assert not find_broken_promises(10.5, "cluster", count=4)

    def test_holds_each_range_to_its_reported_outcome(self) -> None:
        rejected, unknown = Attempt(10, 11, LEFT_RANGE, 0), Attempt(10, 11, LEFT_RANGE, RIGHT_RANGE)
        assert not find_broken_promises(12, attempt=rejected, members=LEFT_RANGE)
        assert find_broken_promises(12, attempt=rejected, members=ALL_USERS) == ["exactness"]
        assert not find_broken_promises(12, attempt=unknown, members=ALL_USERS)
        assert find_broken_promises(12, attempt=unknown, members=RIGHT_RANGE) == ["exactness"]

    def test_allows_an_expiry_only_after_an_idle_period(self) -> None:
        writes = [Write(0, 0.1, {1, 2}), Write(1, 1.1, {3}), Write(10, 10.1, {4})]
        assert list_allowed_members(writes, 11) == [{1, 2, 3, 4}, {4}]
        assert set() in list_allowed_members(writes, 20)

    def test_computes_the_documented_sample_buckets(self) -> None:
        assert compute_sample_bucket(42, "spring-test") == 587640
        assert compute_sample_bucket(compute_position("user-42"), "spring-test") == 205527
