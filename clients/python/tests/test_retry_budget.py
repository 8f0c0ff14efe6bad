"""Tests the budget of retries on a clock that only sleeps advance."""

import time

import pytest

from orthant._retry_budget import RetryBudget


@pytest.fixture
def budget(monkeypatch: pytest.MonkeyPatch) -> RetryBudget:
    delays: list[float] = []
    monkeypatch.setattr(time, "sleep", delays.append)
    monkeypatch.setattr(time, "monotonic", lambda: sum(delays))
    return RetryBudget()


def test_limits_failed_retries(budget: RetryBudget) -> None:
    retry_count = 0
    while budget.acquire_token(deadline=10):
        retry_count += 1
    assert 145 <= retry_count <= 150


def test_does_not_limit_successful_retries(budget: RetryBudget) -> None:
    for _ in range(1000):
        assert budget.acquire_token(deadline=0)
        budget.record_success(has_token=True)
