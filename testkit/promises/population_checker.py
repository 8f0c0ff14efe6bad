"""Checks the observations of a population against its versions."""

from bisect import bisect_left
from collections import Counter
from itertools import pairwise
from typing import NamedTuple

from population import Observation, Population, Version, unite_masks


class Candidate(NamedTuple):
    """A version that the ranges of allowed_users may have been read at, and the query's result on it."""

    version: Version
    allowed_users: int
    members: int


def find_candidates(population: Population, observation: Observation) -> list[Candidate]:
    """Returns the versions that were sent before the query ended and not superseded before it began, oldest first."""
    versions = population.versions
    end_index = bisect_left(versions, observation.end_time, key=lambda version: version.attempts[0].start_time)
    candidates = []
    remaining_users = population.all_users
    for index in reversed(range(end_index)):
        version = versions[index]
        sent = [attempt for attempt in version.attempts if attempt.start_time < observation.end_time]
        allowed_users = remaining_users & unite_masks(attempt.durable_users | attempt.unknown_users for attempt in sent)
        candidates.append(Candidate(version, allowed_users, observation.expression.evaluate(version.state)))
        remaining_users &= ~unite_masks(
            attempt.durable_users for attempt in sent if attempt.end_time < observation.start_time
        )
        if not remaining_users:
            break
    return candidates[::-1]


def split_at_tag_operations(candidates: list[Candidate]) -> list[list[Candidate]]:
    """A query reads all ranges on the same side of a save, replace or drop that changes its result."""
    groups = [candidates[:1]]
    for previous, candidate in pairwise(candidates):
        if candidate.version.atomicity == "cluster" and candidate.members != previous.members:
            groups.append([])
        groups[-1].append(candidate)
    return groups


def find_mismatch(observation: Observation, candidates: list[Candidate], range_masks: list[int]) -> str | None:
    """Returns why no choice of one candidate per range gives the observation."""
    min_count = max_count = 0
    for range_mask in range_masks:
        if not (users := range_mask & observation.scope):
            continue
        allowed = [candidate for candidate in candidates if candidate.allowed_users & range_mask]
        results = [candidate.members & users for candidate in allowed]
        # Pairs of the users who must be in the answer and those who may be.
        bounds = [(result, result) for result in results]
        bounds += [
            (before & after, before | after)
            for (before, after), candidate in zip(pairwise(results), allowed[1:], strict=True)
            if candidate.version.atomicity == "user"
        ]
        if observation.members is not None:
            actual = observation.members & users
            bounds = [(lower, upper) for lower, upper in bounds if lower & ~actual == 0 == actual & ~upper]
        if not bounds:
            differences = [((observation.members or 0) & users ^ result).bit_count() for result in results]
            return f"the range of user index {users.bit_length() - 1} differs from its versions by {differences} users"
        min_count += min(lower.bit_count() for lower, _ in bounds)
        max_count += max(upper.bit_count() for _, upper in bounds)
    if observation.count is not None and not min_count <= observation.count <= max_count:
        return f"count {observation.count}, expected {min_count} to {max_count}"
    return None


def check_observation(
    observation: Observation, candidates: list[Candidate], range_masks: list[int]
) -> tuple[str, str] | None:
    """Returns the broken promise and the details."""
    if observation.members is None and observation.count is None:
        return None if any(candidate.members for candidate in candidates) else ("whole tags", "a dropped tag is listed")
    if mismatch := find_mismatch(observation, candidates, range_masks):
        return "exactness", mismatch
    groups = split_at_tag_operations(candidates)
    if len(groups) > 1 and all(find_mismatch(observation, group, range_masks) for group in groups):
        return "whole tags", "the ranges differ in a save, replace or drop"
    return None


def check_population(population: Population, range_bounds: list[int]) -> tuple[Counter[str], list[str]]:
    """Returns as check_history does. Ranges never merge, so users who share a final range have always shared one."""
    range_masks = [population.select_interval(*bounds) for bounds in pairwise([*range_bounds, 2**63])]
    range_masks = [mask for mask in range_masks if mask]
    violations = []
    for observation in population.observations:
        candidates = find_candidates(population, observation)
        if error := check_observation(observation, candidates, range_masks):
            writes = [f"{each.version.description} at {each.version.attempts[0].start_time:.3f}" for each in candidates]
            source = f"{observation.source} of {observation.expression.text}, beside {writes[:6]}"
            violations.append(f"{error[0]} at {observation.end_time:.3f}: {error[1]}: {source}")
    return Counter(each.operation for each in population.observations), violations
