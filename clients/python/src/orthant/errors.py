"""One exception class per error code of the HTTP API."""

from __future__ import annotations

import json
import time
from collections.abc import Sequence
from dataclasses import dataclass
from decimal import Decimal
from email.utils import mktime_tz, parsedate_tz
from typing import ClassVar, Literal


@dataclass(frozen=True)
class FailedRange:
    """A half-open ID interval that a request could not reach. ``outcome`` is None for a query."""

    from_id: int
    to_id: int | None
    outcome: Literal["rejected", "unknown"] | None = None


class OrthantError(Exception):
    """The base of all errors of the cluster and the network.

    ``retry_after`` is the delay in seconds that the response's ``Retry-After`` header asks for, or 0 without one.
    """

    code: ClassVar[str] = "internal"
    is_retryable: ClassVar[bool] = False

    def __init__(self, detail: str, failed_ranges: Sequence[FailedRange] = ()) -> None:
        super().__init__(detail)
        self.detail = detail
        self.failed_ranges = list(failed_ranges)
        self.retry_after = 0.0


@dataclass(frozen=True)
class Overflow:
    """An increment that was not applied, since the sum would be out of range. ``user_id`` is always text.

    Without the role ``export``, one element with an empty ``user_id`` stands for all overflows of its tag.
    """

    tag: str
    user_id: str
    value: Decimal


class SmallAudienceError(ValueError):
    """The cluster withholds a count, since it is below ``min_audience_size`` of the caller's groups."""

    def __init__(self, min_audience_size: int) -> None:
        super().__init__(min_audience_size)
        self.min_audience_size = min_audience_size

    def __str__(self) -> str:
        return f"the audience has fewer than {self.min_audience_size} users"


class IncrementOverflowError(OverflowError):
    """A write is durable except for ``overflows``. Repeating it would apply its other increments twice."""

    def __init__(self, overflows: Sequence[Overflow]) -> None:
        super().__init__(overflows)
        self.overflows = list(overflows)

    def __str__(self) -> str:
        if not self.overflows[0].user_id:
            return (
                f"increments of the tags {[overflow.tag for overflow in self.overflows]} were not applied, since a"
                " value must stay below 10^12; all other updates are applied"
            )
        return (
            f"{len(self.overflows)} increments were not applied, since a value must stay below 10^12;"
            f" all other updates are applied. The first is {self.overflows[0]}"
        )


class InvalidRequestError(OrthantError):
    code = "invalid_request"


class InvalidExpressionError(OrthantError):
    code = "invalid_expression"


class UnknownTagError(OrthantError):
    code = "unknown_tag"


class UnauthenticatedError(OrthantError):
    code = "unauthenticated"


class ForbiddenError(OrthantError):
    code = "forbidden"


class NotFoundError(OrthantError):
    code = "not_found"


class ConflictError(OrthantError):
    code = "conflict"


class StaleFencingTokenError(OrthantError):
    """An admin command must be prepared again. The client does that by itself."""

    code = "stale_fencing_token"


class WrongClusterError(OrthantError):
    """A configured URL leads to another cluster than the one that answered this client first."""

    code = "wrong_cluster"


class LimitExceededError(OrthantError):
    code = "limit_exceeded"


class OverloadedError(OrthantError):
    code = "overloaded"
    is_retryable = True


class RangeUnavailableError(OrthantError):
    code = "range_unavailable"
    is_retryable = True


class TagIncompleteError(OrthantError):
    """A query met a save, replace or drop that had reached only some ranges."""

    code = "tag_incomplete"
    is_retryable = True


class RequestTimeoutError(OrthantError):
    code = "timeout"
    is_retryable = True


class TransportError(OrthantError):
    """No node sent a complete response. The outcome of a write is unknown."""

    code = "transport"
    is_retryable = True


class ConnectError(TransportError):
    """The request did not reach the node."""


class IgnoredColumnsWarning(UserWarning):
    """An import ignored ``columns`` of a table."""

    def __init__(self, columns: list[str]) -> None:
        super().__init__(columns)
        self.columns = columns

    def __str__(self) -> str:
        return f"the import ignored the columns {self.columns}"


class UnknownTagsWarning(UserWarning):
    """A query read unknown tags as empty because it allows them, or an import removed users from unknown tags."""


class UnknownUsersWarning(UserWarning):
    """A write had no effect for unknown users: it deleted them, or added them with a token for known users only."""

    def __init__(self, matched_count: int, unknown_count: int) -> None:
        super().__init__(matched_count, unknown_count)
        self.matched_count = matched_count
        self.unknown_count = unknown_count
        self.match_rate = matched_count / (matched_count + unknown_count)

    def __str__(self) -> str:
        return (
            f"skipped {self.unknown_count} IDs of unknown users, and applied {self.matched_count};"
            f" the match rate is {self.match_rate:.1%}"
        )


class MissingDaysWarning(UserWarning):
    """A tag range between two dates has days without a tag. ``tags`` names them."""

    def __init__(self, tags: Sequence[str]) -> None:
        super().__init__(tags)
        self.tags = list(tags)

    def __str__(self) -> str:
        return f"these days have no tag, so they were read as empty: {self.tags}"


class UnverifiedTagsWarning(UserWarning):
    """A query read tags as empty that only unreachable ranges might know."""


_CLASSES_BY_CODE = {error_class.code: error_class for error_class in OrthantError.__subclasses__()}
_CLASSES_BY_PROXY_STATUS: dict[int, type[OrthantError]] = {
    413: LimitExceededError,
    429: OverloadedError,
    502: TransportError,
    503: TransportError,
    504: TransportError,
}


def parse_retry_after(value: str) -> float:
    """Return the seconds of a ``Retry-After`` header, which holds seconds or a date, or 0 if ``value`` is neither."""
    if value.isdecimal():
        return float(value)
    date = parsedate_tz(value)
    return 0.0 if date is None else max(0.0, mktime_tz(date) - time.time())


def parse_error(url: str, status: int, body: bytes) -> OrthantError:
    """Convert an error response to its exception."""
    try:
        problem = json.loads(body)
        ranges = [
            FailedRange(
                int(item["from_id"]), None if item.get("to_id") is None else int(item["to_id"]), item.get("outcome")
            )
            for item in problem.get("failed_ranges") or ()
        ]
        return _CLASSES_BY_CODE.get(problem["code"], OrthantError)(problem.get("detail", ""), ranges)
    except (ValueError, KeyError, TypeError, AttributeError):
        # The response is from a proxy or another service.
        error_class = _CLASSES_BY_PROXY_STATUS.get(status, OrthantError)
        return error_class(f"{url}: HTTP status {status} without a problem document, probably from a proxy")
