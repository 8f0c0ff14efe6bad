"""Chooses nodes, hedges late requests and retries failed ones."""

from __future__ import annotations

import json
import queue
import random
import ssl
import threading
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from typing import IO
from urllib.parse import urlsplit

from ._cluster_pin import ClusterPin
from ._endpoint import Endpoint, Kind, Request
from ._process import ProcessLock
from ._retry_budget import RetryBudget
from ._transfer import Transfer
from .errors import (
    ConflictError,
    ConnectError,
    FailedRange,
    OrthantError,
    OverloadedError,
    RequestTimeoutError,
    TransportError,
)

# Lets the node's own timeout error, which names the failed ranges, arrive before the client gives up.
_GRACE_SECONDS = 0.5
# When this many nodes refuse a query, the cause is in the cluster, and the caller should learn it promptly.
_MAX_REFUSALS = 3
# The answer of a node that is starting or cut off.
_REJECTED_EVERYWHERE = [FailedRange(0, None, "rejected")]
# A third attempt covers a hedge that was sent to another failed node.
_MAX_CONCURRENT_ATTEMPTS = 3
# Broken connections that are followed by an attempt at once. A proxy reports an overloaded node like one.
_MAX_FREE_FAILOVERS = 3
_MIN_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 1.0
_DISCOVERY_INTERVAL_SECONDS = 30.0
# 50 ms leaves a hedged count time to answer within 100 ms. The other kinds vary more, and cost more to repeat.
_MIN_HEDGE_SECONDS = {Kind.COUNT: 0.05, Kind.SCAN: 1.0, Kind.EXPORT_PART: 1.0, Kind.UPDATE: 0.5, Kind.BULK_WRITE: 2.0}
# Hedges add at most 10% to the load, so they cannot feed an overload.
_TOKENS_PER_SUCCESS = 0.1
_MAX_TOKENS = 10.0
_LATENCY_SAMPLE_COUNT = 32
_NODE_CHECK = Request(Kind.SCAN, "/healthz", None, 5.0)


class Dispatcher:
    """Holds what calls share: the nodes, latency statistics and the budgets of hedges and retries. Thread-safe."""

    def __init__(self, urls: Sequence[str], token: str | None, tls: ssl.SSLContext | None, discovery: bool) -> None:
        self._token = token
        self._tls = tls
        self._cluster = ClusterPin(urls)
        self._configured = [Endpoint(url, token, tls, self._cluster) for url in urls]
        self._discovered: list[Endpoint] = []
        self._lock = ProcessLock()
        self._latencies: dict[Kind, deque[float]] = {kind: deque(maxlen=_LATENCY_SAMPLE_COUNT) for kind in Kind}
        self._tokens = _MAX_TOKENS
        self.retry_budget = RetryBudget()
        self._next_discovery = 0.0 if discovery else float("inf")

    def send(self, request: Request, preferred_urls: Sequence[str] = ()) -> IO[bytes]:
        """Return the body of the first 200 response, from ``preferred_urls`` if possible. The caller closes it."""
        with self._lock:
            is_discovery_due = time.monotonic() >= self._next_discovery
            if is_discovery_due:
                self._next_discovery = time.monotonic() + _DISCOVERY_INTERVAL_SECONDS
        if is_discovery_due:
            threading.Thread(target=self._discover_nodes, daemon=True).start()
        return _Call(self, request, preferred_urls).run()

    def close(self) -> None:
        for endpoint in self._configured + self._discovered:
            endpoint.close()

    def choose_endpoint(self, excluded: Sequence[Endpoint], preferred_urls: Sequence[str]) -> Endpoint | None:
        """Prefer healthy nodes, then ``preferred_urls``, then the configured ones."""
        candidates = random.sample(self._configured, len(self._configured)) + self._discovered
        return min(
            (endpoint for endpoint in candidates if endpoint not in excluded),
            key=lambda endpoint: (endpoint.is_suspected, endpoint.url not in preferred_urls),
            default=None,
        )

    def find_answering_endpoint(self, preferred: Endpoint) -> Endpoint:
        """Return ``preferred``, unless another node is the first to answer a hedged request."""
        if len(self._configured) + len(self._discovered) == 1:
            return preferred
        call = _Call(self, _NODE_CHECK, [preferred.url])
        # The request that follows reports the error.
        with suppress(OrthantError):
            call.run().close()
        return call.winning_endpoint or preferred

    def get_hedge_delay(self, kind: Kind) -> float:
        """Return twice the recent 90th percentile of latency, in seconds."""
        with self._lock:
            latencies = sorted(self._latencies[kind]) or [0.0]
        return max(_MIN_HEDGE_SECONDS.get(kind, float("inf")), 2 * latencies[len(latencies) * 9 // 10])

    def try_acquire_token(self) -> bool:
        with self._lock:
            if self._tokens < 1:
                return False
            self._tokens -= 1
            return True

    def record_success(self, kind: Kind, seconds: float, late_node_count: int) -> None:
        with self._lock:
            self._latencies[kind].append(seconds)
            # A hedge that exposed a stalled node added no load.
            self._tokens = min(_MAX_TOKENS, self._tokens + _TOKENS_PER_SUCCESS + late_node_count)

    def _discover_nodes(self) -> None:
        try:
            with _Call(self, Request(Kind.SCAN, "/v1/nodes?allow_stale=true", None, 5.0), ()).run() as body:
                urls = {node["http_url"] for node in json.load(body)["nodes"]}
        except OrthantError as error:
            if error.is_retryable:
                self._next_discovery = 0.0
            return
        urls -= {endpoint.url for endpoint in self._configured}
        known = {endpoint.url: endpoint for endpoint in self._discovered}
        # A URL with another scheme could send the token in clear text.
        scheme = urlsplit(self._configured[0].url).scheme
        self._discovered = [
            known.get(url) or Endpoint(url, self._token, self._tls, self._cluster)
            for url in urls
            if urlsplit(url).scheme == scheme
        ]


class _Call:
    """The attempts of one request. Each runs on a daemon thread, so the caller can hedge and can be interrupted."""

    def __init__(self, dispatcher: Dispatcher, request: Request, preferred_urls: Sequence[str]) -> None:
        self._dispatcher = dispatcher
        self._request = request
        self._preferred_urls = preferred_urls
        self._is_deduplicated = request.kind in (Kind.UPDATE, Kind.BULK_WRITE)
        self._deadline = time.monotonic() + request.timeout
        self._outcomes: queue.SimpleQueue[tuple[Endpoint, Transfer, IO[bytes] | Exception]] = queue.SimpleQueue()
        self._pending: dict[Endpoint, Transfer] = {}
        self._tried: list[Endpoint] = []
        self._failure: OrthantError | None = None
        # A node's refusal of a write. It is the call's outcome only if no other attempt has applied or can apply.
        self._refusal: OrthantError | None = None
        self._possibly_applied_count = 0
        self._backoff_count = 0
        self._failover_count = 0
        self._has_retry_token = False
        self.winning_endpoint: Endpoint | None = None

    def run(self) -> IO[bytes]:
        try:
            body = self._await_response()
        except BaseException:
            # Also after an interrupt: a write that went on could overwrite the caller's next one.
            self._abort_attempts()
            raise
        if self._request.kind is Kind.EXPORT_PART:
            self._abort_attempts()
        return body

    def _abort_attempts(self) -> None:
        for transfer in self._pending.values():
            transfer.abort()

    def _track_progress(self, hedge_delay: float) -> bool:
        """Extend the deadline while a response arrives, and abort other transfers of it. Return whether one does."""
        now = time.monotonic()
        for transfer in self._pending.values():
            self._deadline = max(self._deadline, transfer.progress_time + self._request.timeout)
        active = [node for node, transfer in self._pending.items() if now - transfer.progress_time < hedge_delay]
        for endpoint in sorted(active, key=lambda node: self._pending[node].byte_count)[:-1]:
            self._pending.pop(endpoint).abort()
        return bool(active)

    def _await_response(self) -> IO[bytes]:
        hedge_delay = self._dispatcher.get_hedge_delay(self._request.kind)
        self._start_attempt()
        while True:
            # A command has one attempt at a time, whose socket timeout ends it only when it stops making progress.
            remaining = self._deadline + _GRACE_SECONDS - time.monotonic()
            timeout = None if self._request.kind is Kind.COMMAND else max(0.0, min(hedge_delay, remaining))
            try:
                endpoint, transfer, outcome = self._outcomes.get(timeout=timeout)
            except queue.Empty:
                is_receiving = self._request.kind is Kind.EXPORT_PART and self._track_progress(hedge_delay)
                if time.monotonic() >= self._deadline + _GRACE_SECONDS:
                    raise self._create_final_error() from None
                if not is_receiving and self._refusal is None:
                    self._start_attempt()
                continue
            if transfer.is_aborted:
                continue
            sent_time = self._pending.pop(endpoint).start_time
            if not isinstance(outcome, Exception):
                late_endpoints = [node for node, other in self._pending.items() if other.start_time < sent_time]
                for late_endpoint in late_endpoints:
                    late_endpoint.suspect()
                self._dispatcher.record_success(self._request.kind, time.monotonic() - sent_time, len(late_endpoints))
                self._dispatcher.retry_budget.record_success(self._has_retry_token)
                self.winning_endpoint = endpoint
                return outcome
            self._handle_failure(endpoint, outcome)

    def _start_attempt(self) -> None:
        endpoint = self._choose_endpoint()
        if endpoint is None:
            self._tried = list(self._pending)
            endpoint = self._choose_endpoint()
        if endpoint is None or len(self._pending) == _MAX_CONCURRENT_ATTEMPTS:
            return
        is_failover = all(other.is_suspected for other in self._pending) and not endpoint.is_suspected
        if self._pending and not is_failover and not self._dispatcher.try_acquire_token():
            return
        self._tried.append(endpoint)
        if self._request.kind is Kind.COMMAND:
            # A command is not hedged, so a silent node would stall it for minutes.
            endpoint = self._dispatcher.find_answering_endpoint(endpoint)
            self._tried.append(endpoint)
        transfer = self._pending[endpoint] = Transfer()
        threading.Thread(target=self._run_attempt, args=(endpoint, transfer), daemon=True).start()

    def _choose_endpoint(self) -> Endpoint | None:
        return self._dispatcher.choose_endpoint(self._tried, self._preferred_urls)

    def _run_attempt(self, endpoint: Endpoint, transfer: Transfer) -> None:
        try:
            request = self._request
            if request.encode_body is not None:
                request = replace(request, body=request.encode_body(self._deadline - time.monotonic()))
            self._outcomes.put(
                (endpoint, transfer, endpoint.send(request, request.timeout + 2 * _GRACE_SECONDS, transfer))
            )
        except Exception as error:
            self._outcomes.put((endpoint, transfer, error))

    def _handle_failure(self, endpoint: Endpoint, error: Exception) -> None:
        if not isinstance(error, OrthantError):
            raise error
        if not error.is_retryable:
            # A conflict and an internal error do not claim that nothing was applied.
            if not self._is_deduplicated or type(error) in (ConflictError, OrthantError):
                raise error
            self._refusal = error
            if self._pending:
                return
            raise self._create_final_error()
        if isinstance(error, TransportError):
            endpoint.suspect()
        is_not_applied = (
            isinstance(error, OverloadedError | ConnectError) or error.failed_ranges == _REJECTED_EVERYWHERE
        )
        if self._request.kind is Kind.COMMAND and not is_not_applied:
            raise error
        # An error that says "nothing was applied" must not hide a partial write.
        if not is_not_applied or self._possibly_applied_count == 0:
            self._failure = error
        self._possibly_applied_count += not is_not_applied
        if self._pending:
            return
        if self._refusal is not None:
            raise self._create_final_error()
        self._failover_count += isinstance(error, TransportError) and not isinstance(error, ConnectError)
        is_failover = isinstance(error, TransportError) and self._failover_count <= _MAX_FREE_FAILOVERS
        if not is_failover or self._choose_endpoint() is None:
            self._wait_before_retry(error)
        self._start_attempt()

    def _wait_before_retry(self, error: OrthantError) -> None:
        self._backoff_count += 1
        is_overloaded = isinstance(error, OverloadedError)
        limit = _MIN_BACKOFF_SECONDS * 2 ** min(self._backoff_count, 8)
        seconds = random.uniform(0.5, 1) * (_MAX_BACKOFF_SECONDS if is_overloaded else min(_MAX_BACKOFF_SECONDS, limit))
        seconds += error.retry_after
        is_limited = not self._is_deduplicated and not is_overloaded
        if time.monotonic() + seconds >= self._deadline or (is_limited and self._backoff_count >= _MAX_REFUSALS):
            raise self._create_final_error()
        time.sleep(seconds)
        if not self._dispatcher.retry_budget.acquire_token(self._deadline):
            raise self._create_final_error()
        self._has_retry_token = True

    def _create_final_error(self) -> OrthantError:
        if self._refusal is not None:
            if not self._pending and self._possibly_applied_count == 0:
                return self._refusal
            return RequestTimeoutError(
                "the outcome is unknown: one attempt may have applied or may still apply, and another was refused with"
                f" {self._refusal.code}: {self._refusal.detail}",
                [FailedRange(0, None, "unknown")],
            )
        if self._failure is None or (self._pending and self._possibly_applied_count == 0):
            urls = ", ".join(endpoint.url for endpoint in self._pending)
            return RequestTimeoutError(f"no response from {urls} within {self._request.timeout} s")
        if self._is_deduplicated and self._possibly_applied_count + len(self._pending) > 1:
            # "Rejected" describes one attempt, and another may have applied.
            self._failure.failed_ranges = [replace(item, outcome="unknown") for item in self._failure.failed_ranges]
        return self._failure
