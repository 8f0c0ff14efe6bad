"""The values that the client's methods take and return."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from typing import TYPE_CHECKING, Any, Literal, SupportsFloat, SupportsIndex, TypeVar

if TYPE_CHECKING:
    import pandas

_T = TypeVar("_T")


@dataclass(frozen=True)
class FewerThan:
    """Stands for a number that is withheld, since it concerns fewer users than the caller's minimum audience size.

    It supports no arithmetic, and becomes a missing value in a data frame.
    """

    min_audience_size: int

    def __str__(self) -> str:
        return f"fewer than {self.min_audience_size}"


def _to_optional(value: _T | FewerThan) -> _T | None:
    return None if isinstance(value, FewerThan) else value


def _to_series(values: Mapping[Any, int | FewerThan]) -> pandas.Series[Any]:
    import pandas

    counts = {key: _to_optional(value) for key, value in values.items()}
    series: pandas.Series[Any] = pandas.Series(counts, dtype="Int64" if None in counts.values() else "int64")
    return series


@dataclass(frozen=True)
class Update:
    """One change of a tag. ``delete`` has no tag, and acts like ``Client.delete_users``.

    ``put`` and ``increment`` need ``values``, one per user, and ``assign`` needs ``prefix``.
    """

    op: Literal["add", "remove", "delete", "put", "increment", "assign"]
    tag: str | None
    user_ids: Iterable[SupportsIndex | str]
    suppress: bool = False
    values: Iterable[SupportsFloat | str] | None = None
    prefix: str | None = None


@dataclass(frozen=True)
class Definition:
    """A named expression. ``owner`` is the name of the token that has changed it last."""

    expression: str
    description: str
    owner: str
    updated_at: datetime


@dataclass(frozen=True)
class Deletions:
    """The users that were known and are now gone, and the IDs that matched no known user."""

    deleted_count: int
    unknown_count: int


@dataclass(frozen=True)
class Unsuppressions:
    """The IDs whose suppression has ended, and those that were not suppressed."""

    unsuppressed_count: int
    unknown_count: int


@dataclass(frozen=True)
class UserPage:
    """Ascending integer IDs, or string IDs by ascending position, as the cluster's ID type decides.

    Pass ``next_id`` as ``from_id`` for the next page; it is None on the last.
    """

    user_ids: list[Any]
    next_id: int | None


@dataclass(frozen=True)
class Breakdown:
    """The size of an audience, and its users per tag, in the requested order.

    With a base, ``base`` has the same for that expression, and ``indexes`` has each tag's share of the audience in
    percent of its share of the base, or None if that is undefined.
    """

    count: int | FewerThan
    tags: dict[str, int | FewerThan]
    base: Breakdown | None = None
    indexes: dict[str, float | None] | None = None

    def to_frame(self) -> pandas.DataFrame:
        """Return the columns ``count`` and ``share`` (of the audience), indexed by tag. Needs pandas.

        With a base, ``base_count`` and ``index`` follow.
        """
        import pandas

        counts = _to_series(self.tags).rename_axis("tag")
        frame = pandas.DataFrame({"count": counts, "share": counts / (_to_optional(self.count) or 1)})
        if self.base is not None:
            frame["base_count"] = _to_series(self.base.tags)
            frame["index"] = pandas.Series(self.indexes, dtype="float64")
        return frame


@dataclass(frozen=True)
class Aggregate:
    """The values of ``count`` users. ``histogram`` counts those below the first bound, and then from each bound on."""

    count: int | FewerThan
    sum: Decimal | FewerThan
    minimum: Decimal | None
    maximum: Decimal | None
    mean: Decimal | None
    histogram: list[int | FewerThan] | None


@dataclass(frozen=True)
class Crosstab:
    """The count and the sum of each cell, by its label in each dimension."""

    counts: dict[tuple[str, ...], int | FewerThan]
    sums: dict[tuple[str, ...], Decimal | FewerThan] | None

    def to_frame(self) -> pandas.DataFrame:
        """Return one row per cell, indexed by its labels. Needs pandas."""
        import pandas

        frame = pandas.DataFrame({"count": _to_series(self.counts)})
        if self.sums is not None:
            frame["sum"] = pandas.Series({cell: _to_optional(total) for cell, total in self.sums.items()})
        return frame


@dataclass(frozen=True)
class User:
    """One user's tags with their values. ``matches`` and ``operands`` describe the explained expression."""

    known: bool
    suppressed: bool
    tags: dict[str, Decimal]
    matches: bool | None
    operands: dict[str, bool]


@dataclass(frozen=True)
class Overlap:
    """Pairwise intersections: ``counts[i][j]`` users match both ``expressions[i]`` and ``expressions[j]``."""

    expressions: list[str]
    counts: list[list[int | FewerThan]]

    def to_frame(self) -> pandas.DataFrame:
        """Return the matrix, labelled by expression. Needs pandas."""
        import pandas

        rows = [[_to_optional(count) for count in row] for row in self.counts]
        return pandas.DataFrame(rows, index=self.expressions, columns=self.expressions)
