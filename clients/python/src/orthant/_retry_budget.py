"""Keeps the retries of a client from multiplying an overload. See journal/client-retry-budget.md."""

from __future__ import annotations

import random
import time

from ._process import ProcessLock

_MAX_TOKENS = 50.0
_TOKENS_PER_SUCCESS = 0.1
# Lets ten calls retry at the longest backoff while nothing succeeds.
_TOKENS_PER_SECOND = 10.0
_MAX_POLL_SECONDS = 0.2


class RetryBudget:
    """A retry takes a token, and returns it if it succeeds, so only failed retries are limited. Thread-safe."""

    def __init__(self) -> None:
        self._lock = ProcessLock()
        self._tokens = _MAX_TOKENS
        self._refill_time = time.monotonic()

    def acquire_token(self, deadline: float) -> bool:
        """Wait for a token. Return False if there is none before ``deadline``, a value of ``time.monotonic``."""
        while not self._try_acquire_token():
            seconds = random.uniform(0, _MAX_POLL_SECONDS)
            if time.monotonic() + seconds >= deadline:
                return False
            time.sleep(seconds)
        return True

    def record_success(self, has_token: bool) -> None:
        with self._lock:
            self._tokens = min(_MAX_TOKENS, self._tokens + _TOKENS_PER_SUCCESS + has_token)

    def _try_acquire_token(self) -> bool:
        with self._lock:
            now = time.monotonic()
            self._tokens = min(_MAX_TOKENS, self._tokens + _TOKENS_PER_SECOND * (now - self._refill_time))
            self._refill_time = now
            if self._tokens < 1:
                return False
            self._tokens -= 1
            return True
