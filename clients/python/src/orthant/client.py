"""The client's public methods: one per operation of the HTTP API."""

from __future__ import annotations

import contextlib
import itertools
import json
import operator
import os
import shutil
import ssl
import tempfile
import time
import warnings
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Sized
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path
from typing import IO, Any, Literal, SupportsFloat, SupportsIndex, TypeVar
from urllib.parse import urlencode

from ._dispatcher import Dispatcher
from ._endpoint import Kind, Request
from ._part_spool import hold_back_parts
from ._producers import get_producer_pool
from ._text import convert_to_text, format_decimal
from .errors import (
    ConflictError,
    ConnectError,
    FailedRange,
    IgnoredColumnsWarning,
    IncrementOverflowError,
    InvalidRequestError,
    MissingDaysWarning,
    OrthantError,
    Overflow,
    OverloadedError,
    RequestTimeoutError,
    SmallAudienceError,
    StaleFencingTokenError,
    TagIncompleteError,
    UnknownTagsWarning,
    UnknownUsersWarning,
    UnverifiedTagsWarning,
)
from .expression import Expression, Prefix, Quantity, TagRange
from .results import (
    Aggregate,
    Breakdown,
    Crosstab,
    Definition,
    Deletions,
    FewerThan,
    Overlap,
    Unsuppressions,
    Update,
    User,
    UserPage,
)

_T = TypeVar("_T")

# Fits one request even with the longest string IDs.
_IDS_PER_REQUEST = 50_000
_TAGS_PER_PAGE = 10_000
# An attempt of an update or deletion ends after this time, and the next one goes through another node.
_WRITE_ATTEMPT_SECONDS = 5.0
# Nodes refuse a higher timeout_ms.
_MAX_REQUEST_SECONDS = 86_400.0
# Parsing is the bottleneck, so a few ranges in flight suffice.
_EXPORT_WINDOW_PARTS = 4
_MAX_EXPORT_ATTEMPTS = 5
_MAX_PARALLEL_EXPORT_ATTEMPTS = 2
# The timeout limits a node's wait for a range. Retries and pauses of the transfer get this multiple of it.
_TRANSFER_TIMEOUT_FACTOR = 12
# A node writes the sums of events only after the whole body, and sends nothing meanwhile.
_EVENTS_TIMEOUT_FACTOR = 120
# The last bytes of a complete export. Behind an HTTP/1.0 proxy, nothing else reveals a truncation.
_END_MARKER = b"\tend of export\n"


class Client:
    """A connection to an Orthant cluster. Thread-safe.

    An expression is text or an :class:`Expression`. Queries take ``from_id`` (inclusive), ``to_id`` (exclusive),
    ``allow_unknown_tags`` and ``today``, the date for ``{today}``. Failures raise a subclass of :class:`OrthantError`.

    Args:
        urls: One or more nodes. Default: ``ORTHANT_URL``, or ``http://127.0.0.1:7700``.
        token: The API token. Default: the file in ``ORTHANT_TOKEN_FILE``, or ``ORTHANT_TOKEN``.
        ca_file: The PEM file of the cluster's authority. Default: ``ORTHANT_CA_FILE``, or the system's.
        timeout: Seconds that a query may take, including retries.
        write_timeout: Seconds for which a write is retried.
        discovery: Whether to learn the other nodes and use them too. Turn it off behind a proxy.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = 5.0,
        write_timeout: float = 30.0,
        discovery: bool = True,
    ) -> None:
        urls = os.environ.get("ORTHANT_URL", "http://127.0.0.1:7700") if urls is None else urls
        url_list = [url.strip() for url in (urls.split(",") if isinstance(urls, str) else urls)]
        if not url_list:
            raise ValueError("urls must name at least one node")
        if token is None:
            token_file = os.environ.get("ORTHANT_TOKEN_FILE")
            token = Path(token_file).read_text("ascii") if token_file else os.environ.get("ORTHANT_TOKEN", "")
        token = token.strip()
        # http.client would reject the header with a message that contains the token.
        if not (token.isascii() and token.isprintable()):
            raise ValueError("token must consist of printable ASCII characters")
        tls = None
        if any(url.startswith("https:") for url in url_list):
            tls = ssl.create_default_context(cafile=ca_file or os.environ.get("ORTHANT_CA_FILE"))
        self._dispatcher = Dispatcher(url_list, token, tls, discovery)
        self._timeout = timeout
        self._write_timeout = write_timeout

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the idle connections."""
        self._dispatcher.close()

    def count(
        self,
        expression: Expression | str,
        *,
        from_id: int = 0,
        to_id: int | None = None,
        allow_unknown_tags: bool = False,
        today: date | str | None = None,
    ) -> int:
        """Return the exact number of users that match, or raise ``SmallAudienceError`` if it is withheld."""
        fields = _encode_options(from_id, to_id, allow_unknown_tags, today)
        return _require_count(self._query("/v1/count", Kind.COUNT, expression=convert_to_text(expression), **fields))

    def count_all(
        self,
        expressions: Iterable[Expression | str],
        *,
        from_id: int = 0,
        to_id: int | None = None,
        allow_unknown_tags: bool = False,
        today: date | str | None = None,
    ) -> list[int | FewerThan]:
        """Count several expressions on the same version of each range."""
        fields = _encode_options(from_id, to_id, allow_unknown_tags, today)
        response = self._query("/v1/counts", Kind.SCAN, expressions=_list_texts(expressions), **fields)
        return [_read_count(response, count) for count in response["counts"]]

    def get_overlap(
        self,
        expressions: Iterable[Expression | str],
        *,
        from_id: int = 0,
        to_id: int | None = None,
        allow_unknown_tags: bool = False,
        today: date | str | None = None,
    ) -> Overlap:
        """Count the pairwise intersections of expressions."""
        texts = _list_texts(expressions)
        fields = _encode_options(from_id, to_id, allow_unknown_tags, today)
        response = self._query("/v1/overlap", Kind.SCAN, expressions=texts, **fields)
        return Overlap(texts, [[_read_count(response, count) for count in row] for row in response["counts"]])

    def get_aggregate(
        self,
        expression: Expression | str,
        value: Quantity | str,
        *,
        bounds: Iterable[SupportsFloat | str] = (),
        from_id: int = 0,
        to_id: int | None = None,
        allow_unknown_tags: bool = False,
        today: date | str | None = None,
    ) -> Aggregate:
        """Summarize ``value``, a tag or a sum, over an audience. Ascending ``bounds`` add a histogram."""
        fields = _encode_options(from_id, to_id, allow_unknown_tags, today)
        fields.update(expression=_list_texts([expression])[0], value=_get_text(value), bounds=_list_values(bounds))
        response = self._query("/v1/aggregate", Kind.SCAN, **fields)
        minimum, maximum, mean = (
            Decimal(response[name]) if name in response else None for name in ("minimum", "maximum", "mean")
        )
        histogram = [_read_count(response, count) for count in response.get("histogram", [])] or None
        count = _read_count(response, response["count"])
        return Aggregate(count, _read_sum(response, response["sum"]), minimum, maximum, mean, histogram)

    def get_crosstab(
        self,
        expression: Expression | str,
        dimensions: Iterable[Prefix | str | Mapping[str, Expression | str]],
        *,
        value: Quantity | str | None = None,
        from_id: int = 0,
        to_id: int | None = None,
        allow_unknown_tags: bool = False,
        today: date | str | None = None,
    ) -> Crosstab:
        """Count an audience per cell of two or three dimensions, each a ``prefix(...)`` or expressions by name.

        A string is a prefix followed by ``*``, or expressions between semicolons.
        """
        fields = _encode_options(from_id, to_id, allow_unknown_tags, today)
        fields.update(
            expression=_list_texts([expression])[0],
            dimensions=[_encode_dimension(dimension) for dimension in dimensions],
            value=None if value is None else _get_text(value),
        )
        response = self._query("/v1/crosstab", Kind.SCAN, **fields)
        cells = list(itertools.product(*response["labels"]))
        counts = [_read_count(response, count) for count in response["counts"]]
        totals = [_read_sum(response, total) for total in response.get("sums", [])]
        sums = dict(zip(cells, totals, strict=True)) if totals else None
        return Crosstab(dict(zip(cells, counts, strict=True)), sums)

    def look_up_user(
        self,
        user_id: SupportsIndex | str,
        *,
        prefix: str = "",
        explain: Expression | str | None = None,
        allow_unknown_tags: bool = False,
        today: date | str | None = None,
    ) -> User:
        """Return a user's tags with ``prefix``, and whether the user matches ``explain`` and each of its operands."""
        response = self._query(
            "/v1/users/lookup",
            Kind.SCAN,
            user_id=_list_ids([user_id])[0],
            prefix=_convert_name("prefix", prefix),
            expression=None if explain is None else _list_texts([explain])[0],
            allow_unknown_tags=allow_unknown_tags,
            today=_encode_date(today),
        )
        tags = {entry["tag"]: Decimal(entry["value"]) for entry in response["tags"]}
        operands = {entry["expression"]: entry["matches"] for entry in response.get("operands", [])}
        return User(response["known"], response["suppressed"], tags, response.get("matches"), operands)

    def get_breakdown(
        self,
        expression: Expression | str,
        *,
        prefix: str | None = None,
        tags: Iterable[str] | None = None,
        top: int | None = None,
        base: Expression | str | None = None,
        sort: Literal["count", "index"] = "count",
        min_count: int = 0,
        from_id: int = 0,
        to_id: int | None = None,
        allow_unknown_tags: bool = False,
        today: date | str | None = None,
    ) -> Breakdown:
        """Count an audience's users in the tags with ``prefix``, in ``tags``, or in all tags.

        ``base`` gives each tag an index; it is ``ALL`` by default if ``sort`` is ``"index"``.
        """
        fields = _encode_options(from_id, to_id, allow_unknown_tags, today)
        fields.update(prefix=prefix, tags=None if tags is None else _list_tag_names(tags), top=top)
        fields.update(base=None if base is None else convert_to_text(base), sort=sort, min_count=min_count)
        response = self._query("/v1/breakdown", Kind.SCAN, expression=convert_to_text(expression), **fields)
        rows = response["tags"]
        count = _read_count(response, response["count"])
        counts = {row["tag"]: _read_count(response, row["count"]) for row in rows}
        if "base_count" not in response:
            return Breakdown(count, counts)
        base_breakdown = Breakdown(
            response["base_count"], {row["tag"]: _read_count(response, row.get("base_count")) for row in rows}
        )
        return Breakdown(count, counts, base_breakdown, {row["tag"]: row.get("index") for row in rows})

    def get_id_type(self) -> Literal["integer", "string"]:
        """Return the type of the cluster's user IDs."""
        cluster = self._send(Request(Kind.SCAN, "/v1/cluster", None, self._timeout))
        return "string" if cluster["id_type"] == "string" else "integer"

    def list_tags(self, prefix: str = "") -> dict[str, int | FewerThan]:
        """Return the size of every tag that starts with ``prefix``, by name."""
        prefix = _convert_name("prefix", prefix)
        parameters = {"prefix": prefix, "limit": _TAGS_PER_PAGE, "timeout_ms": _to_millis(self._timeout)}
        counts: dict[str, int | FewerThan] = {}
        while True:
            page = self._send(Request(Kind.SCAN, f"/v1/tags?{urlencode(parameters)}", None, self._timeout))
            counts.update((item["tag"], _read_count(page, item["count"])) for item in page["tags"])
            if page["next_tag"] is None:
                return counts
            parameters["from_tag"] = page["next_tag"]

    def list_users(
        self,
        expression: Expression | str,
        *,
        limit: int = 1000,
        from_id: int = 0,
        to_id: int | None = None,
        allow_unknown_tags: bool = False,
        today: date | str | None = None,
    ) -> UserPage:
        """Return one page of matching user IDs."""
        fields = _encode_options(from_id, to_id, allow_unknown_tags, today)
        # Python reads any integer exactly, so a string in the response is always a string ID.
        fields.update(limit=limit, ids_as_strings=False)
        response = self._query("/v1/users", Kind.SCAN, expression=convert_to_text(expression), **fields)
        return UserPage(response["user_ids"], response["next_id"])

    def iterate_users(
        self,
        expression: Expression | str,
        *,
        from_id: int = 0,
        to_id: int | None = None,
        allow_unknown_tags: bool = False,
        today: date | str | None = None,
    ) -> Iterator[Any]:
        """Stream all matching IDs in the order of ``list_users``, in bounded memory.

        They are ``int`` or ``str``, as the cluster's ID type decides. A failure raises; it never ends early.
        The first 256 MiB are held back, so that the export can start again after a save, replace or drop of its tags.
        """
        fields = _encode_options(from_id, to_id, allow_unknown_tags, today)
        has_output = False
        for attempt_count in itertools.count(1):
            try:
                plan = self._query("/v1/export/plan", Kind.SCAN, expression=convert_to_text(expression), **fields)
                has_strings = plan.get("id_type") == "string"
                parts = self._fetch_parts(convert_to_text(expression), _adapt_plan(plan, fields, attempt_count))
                for part in hold_back_parts(parts):
                    has_output = True
                    yield from (line[:-1].decode() for line in part) if has_strings else map(int, part)
                return
            except TagIncompleteError:
                if has_output or attempt_count == _MAX_EXPORT_ATTEMPTS:
                    raise

    def export_users(
        self,
        expression: Expression | str,
        path: str | os.PathLike[str],
        *,
        from_id: int = 0,
        to_id: int | None = None,
        allow_unknown_tags: bool = False,
        today: date | str | None = None,
    ) -> None:
        """Write all matching IDs to a file, one per line. The file appears only when it is complete."""
        target = Path(path).resolve()
        if target.exists() and not target.is_file():
            raise ValueError(f"path {str(path)!r} is not a regular file")
        with tempfile.TemporaryDirectory(prefix=".orthant-export-", dir=target.parent) as directory:
            partial_file = Path(directory, "partial")
            partial_file.touch(0o600)
            self._write_parts(
                convert_to_text(expression), _encode_options(from_id, to_id, allow_unknown_tags, today), partial_file
            )
            partial_file.replace(target)

    def add_users(self, tag: str, user_ids: Iterable[SupportsIndex | str]) -> int:
        """Add any number of users to a tag, creating it. Return the number of IDs once they are durable.

        A token that adds only known users skips the others, with an ``UnknownUsersWarning``.
        """
        return _count_updates(_send_batches(user_ids, lambda batch: self._send_updates([Update("add", tag, batch)])))

    def remove_users(self, tag: str, user_ids: Iterable[SupportsIndex | str]) -> int:
        """Remove any number of users from a tag. Return the number of IDs once the removal is durable."""
        return _count_updates(_send_batches(user_ids, lambda batch: self._send_updates([Update("remove", tag, batch)])))

    def put_values(
        self, tag: str, user_ids: Iterable[SupportsIndex | str], values: Iterable[SupportsFloat | str]
    ) -> int:
        """Make any number of users members of a tag, each with the value at its index. Return the number of IDs."""
        ids = _list_ids(user_ids)
        texts = _list_values(values)
        if len(ids) != len(texts):
            raise ValueError(f"user_ids has {len(ids)} elements, but values has {len(texts)}")
        remaining = iter(texts)

        def send_batch(batch: list[int | str]) -> Any:
            return self._send_updates([Update("put", tag, batch, values=itertools.islice(remaining, len(batch)))])

        return _count_updates(_send_batches(ids, send_batch))

    def increment_values(
        self, tag: str, user_ids: Iterable[SupportsIndex | str], values: Iterable[SupportsFloat | str]
    ) -> int:
        """Add to the values of up to 1,000,000 users, from 0 for a new member. Retries take effect at most once."""
        return _count_updates([self._send_updates([Update("increment", tag, user_ids, values=values)])])

    def assign_users(self, prefix: str, tag: str | None, user_ids: Iterable[SupportsIndex | str]) -> int:
        """Add any number of users to ``tag``, unless it is None, and remove them from the other tags of ``prefix``."""
        return _count_updates(
            _send_batches(user_ids, lambda batch: self._send_updates([Update("assign", tag, batch, prefix=prefix)]))
        )

    def apply_updates(self, updates: Iterable[Update]) -> int:
        """Apply up to 1,000,000 pairs in order, in one request. Retries take effect at most once.

        An ``UnknownUsersWarning`` counts the deletions and the skipped additions of unknown users.
        ``IncrementOverflowError`` names the increments that were not applied.
        """
        return _count_updates([self._send_updates(updates)])

    def _send_updates(self, updates: Iterable[Update]) -> Any:
        response = self._write("/v1/updates", Kind.UPDATE, updates=[_encode_update(update) for update in updates])
        if overflows := response.get("overflows"):
            raise IncrementOverflowError(
                [Overflow(item["tag"], item["user_id"], Decimal(item["value"])) for item in overflows]
            )
        # Raises before the next batch is sent if the response is not a node's.
        return {**response, "update_count": response["update_count"]}

    def import_file(
        self,
        path: str | os.PathLike[str],
        *,
        tag: str | None = None,
        format: Literal["csv", "ids", "roaring32", "roaring64"] | None = None,
        replace: bool = False,
        replace_prefix: str | None = None,
        allow_empty: bool = False,
        allow_mixed_ids: bool = False,
        allow_shrink: bool = False,
        id_column: str | None = None,
        tag_columns: str | Iterable[str] = (),
        value_columns: str | Iterable[str] = (),
        upsert: bool = False,
        list_separator: str | None = None,
        tag_template: str | None = None,
        sum_column: str | None = None,
        count_rows: bool = False,
        time_zone: str | None = None,
        increment_id: str | None = None,
    ) -> int:
        """Stream a file, gzipped or not, into the cluster and return its number of pairs. Safe to repeat.

        Without ``format``, the file is CSV or, if ``tag`` is given, a list of IDs. Ignored columns are named in an
        ``IgnoredColumnsWarning``. Once this process has repeated a failed import with success, no delayed part of the
        failed one can apply.

        ``replace`` refuses to leave a tag or a tag column with less than half of its members unless ``allow_shrink``
        is set. ``allow_empty`` implies that, and also accepts a file without users.

        ``replace_prefix`` makes a table the whole content of the tags with that prefix, which all switch
        together. It implies ``replace``, whose limit then applies to the whole prefix.

        Each value in ``tag_columns`` becomes the tag ``column:value`` of the user in ``id_column``. A few
        string IDs that lack the shape of all others are refused unless ``allow_mixed_ids`` is set.

        ``list_separator`` splits the cells of ``tag_columns``, and ``upsert`` removes each row's user from their other
        tags. Each of ``value_columns`` becomes a tag with its cells as values.

        ``tag_template``, such as ``"visits:{section}:{ts:date}"``, builds each row's tag, with dates in ``time_zone``
        or else the cluster's. A member's value is the sum of ``sum_column``, or its number of rows with ``count_rows``.
        If such a tag has members, pass ``replace``, or an ``increment_id`` to add to the values. For a day, imports of
        one input with the same ``increment_id`` apply once together.
        """
        # A retry reads the file again, which a pipe does not allow.
        if Path(path).exists() and not Path(path).is_file():
            raise ValueError(f"path {str(path)!r} is not a regular file")
        parameters: dict[str, object] = {
            "format": convert_to_text(format or "csv"),
            "timeout_ms": _to_millis(self._write_timeout),
        }
        if tag is not None:
            parameters["tag"] = tag = _convert_name("tag", tag)
        if replace_prefix is not None:
            parameters["prefix"] = _convert_name("replace_prefix", replace_prefix)
            replace = True
        if replace:
            parameters["mode"] = "replace"
        flags = {
            "allow_empty": allow_empty,
            "allow_mixed_ids": allow_mixed_ids,
            "allow_shrink": allow_shrink,
            "upsert": upsert,
            "count_rows": count_rows,
        }
        parameters |= {name: "true" for name, is_set in flags.items() if is_set}
        texts = {
            "id_column": id_column,
            "list_separator": list_separator,
            "tag_template": tag_template,
            "sum_column": sum_column,
            "time_zone": time_zone,
            "increment_id": increment_id,
        }
        parameters |= {name: _convert_name(name, text) for name, text in texts.items() if text is not None}
        for name, columns in {"tag_columns": tag_columns, "value_columns": value_columns}.items():
            if column_list := columns if isinstance(columns, str) else ",".join(columns):
                parameters[name] = convert_to_text(column_list)
        timeout = self._write_timeout * (_TRANSFER_TIMEOUT_FACTOR if tag_template is None else _EVENTS_TIMEOUT_FACTOR)
        with get_producer_pool().lend_import_producer(Path(path), tag, replace) as producer:
            target = f"/v1/import?{urlencode({**parameters, **asdict(producer)})}"
            response = self._send(Request(Kind.COMMAND, target, Path(path), timeout))
        if "ignored_columns" in response:
            warnings.warn(IgnoredColumnsWarning(response["ignored_columns"]), stacklevel=2)
        if unknown_tags := response.get("unknown_tags"):
            warnings.warn(f"no user was removed from the unknown tags {unknown_tags}", UnknownTagsWarning, stacklevel=2)
        return _count_updates([response])

    def save_tag(
        self,
        tag: str,
        expression: Expression | str,
        *,
        allow_unknown_tags: bool = False,
        today: date | str | None = None,
    ) -> int:
        """Store an audience as a tag, replacing its members, and return its size."""
        text = convert_to_text(expression)
        response = self._write(
            "/v1/tags/save",
            Kind.BULK_WRITE,
            tag=tag,
            expression=text,
            allow_unknown_tags=allow_unknown_tags,
            today=_encode_date(today),
        )
        _warn_of_empty_tags(response, stacklevel=3)
        return _require_count(response)

    def put_definition(
        self,
        name: str,
        expression: Expression | str,
        *,
        description: str | None = None,
        allow_unknown_tags: bool = False,
        if_absent: bool = False,
    ) -> None:
        """Create or replace a definition. Every later query reads ``@name`` as ``expression``.

        Without ``description``, an existing definition keeps its own. With ``if_absent``, it raises ``ConflictError``.
        """
        response = self._write(
            "/v1/definitions",
            Kind.BULK_WRITE,
            name=name,
            expression=convert_to_text(expression),
            description=description,
            allow_unknown_tags=allow_unknown_tags,
            if_absent=if_absent,
        )
        _warn_of_empty_tags(response, stacklevel=3)

    def delete_definition(self, name: str) -> None:
        """Delete a definition. It raises ``ConflictError`` if another uses it."""
        self._write("/v1/definitions/delete", Kind.BULK_WRITE, name=name)

    def list_definitions(self, prefix: str = "") -> dict[str, Definition]:
        """Return every definition that starts with ``prefix``, by name."""
        query = urlencode({"prefix": _convert_name("prefix", prefix), "timeout_ms": _to_millis(self._timeout)})
        response = self._send(Request(Kind.SCAN, f"/v1/definitions?{query}", None, self._timeout))
        return {
            item["name"]: Definition(
                item["expression"],
                item["description"],
                item["owner"],
                datetime.fromisoformat(item["updated_at"].replace("Z", "+00:00")),
            )
            for item in response["definitions"]
        }

    def get_time_zone(self) -> str:
        """Return the time zone of ``{today}``, such as ``UTC``."""
        return str(self._send(Request(Kind.SCAN, "/v1/time-zone", None, self._timeout))["time_zone"])

    def set_time_zone(self, time_zone: str) -> None:
        """Set the time zone of ``{today}``, such as ``Europe/Berlin``. It needs the role ``admin``."""
        self._write("/v1/time-zone", Kind.BULK_WRITE, time_zone=time_zone)

    def drop_tag(self, tag: str) -> None:
        """Delete a tag. Its users stay known."""
        self._send_drop(tag=tag)

    def drop_tags(self, tags: Iterable[str]) -> int | None:
        """Delete all of ``tags`` or none, and return how many existed, or None if only a retry was answered."""
        return self._send_drop(tags=_list_tag_names(tags))

    def drop_prefix(self, prefix: str) -> int | None:
        """Delete every tag that starts with ``prefix``, and return their number like ``drop_tags``."""
        return self._send_drop(prefix=prefix)

    def _send_drop(self, **fields: Any) -> int | None:
        response = self._write("/v1/tags/drop", Kind.BULK_WRITE, **fields)
        return None if response.get("repeated") else int(response["dropped_count"])

    def delete_users(self, user_ids: Iterable[SupportsIndex | str], *, suppress: bool = False) -> Deletions:
        """Remove users from every tag and from ``ALL``, and return how many of them were known.

        With ``suppress``, the cluster ignores later adds of them, also of the unknown ones.
        """
        fields = {"suppress": True} if suppress else {}
        return Deletions(*self._write_users("/v1/users/delete", user_ids, "deleted_count", **fields))

    def unsuppress_users(self, user_ids: Iterable[SupportsIndex | str]) -> Unsuppressions:
        """Let later adds of suppressed users apply again. It restores no tag."""
        return Unsuppressions(*self._write_users("/v1/users/unsuppress", user_ids, "unsuppressed_count"))

    def _write_users(
        self, path: str, user_ids: Iterable[SupportsIndex | str], count_field: str, **fields: Any
    ) -> tuple[int, int]:
        """Return the sums of ``count_field`` and of ``unknown_count``."""
        get_counts = operator.itemgetter(count_field, "unknown_count")
        counts = _send_batches(
            user_ids, lambda batch: get_counts(self._write(path, Kind.BULK_WRITE, user_ids=batch, **fields))
        )
        return sum(changed for changed, _ in counts), sum(unknown for _, unknown in counts)

    def find_unknown_users(self, user_ids: Iterable[SupportsIndex | str]) -> list[str]:
        """Return, as text, those of ``user_ids`` that match no known user. It needs the role ``write``."""
        pages = (self._query("/v1/users/unknown", Kind.SCAN, user_ids=batch) for batch in _split_ids(user_ids))
        return [user_id for page in pages for user_id in page["user_ids"]]

    def _write_parts(self, expression: str, fields: dict[str, Any], path: Path) -> None:
        """Start again after a save, replace or drop of one of the expression's tags."""
        for attempt_count in itertools.count(1):
            try:
                plan = self._query("/v1/export/plan", Kind.SCAN, expression=expression, **fields)
                with path.open("wb") as output:
                    for part in self._fetch_parts(expression, _adapt_plan(plan, fields, attempt_count)):
                        shutil.copyfileobj(part, output)
                    output.flush()
                    os.fsync(output.fileno())
                    return
            except TagIncompleteError:
                if attempt_count == _MAX_EXPORT_ATTEMPTS:
                    raise

    def set_retention(self, prefix: str, max_idle_seconds: int | None) -> None:
        """Drop each tag of ``prefix`` that has had no add, save, replace or restore for that long.

        ``None`` deletes the rule.
        """
        self._run_command("/v1/admin/retention", prefix=prefix, max_idle_seconds=max_idle_seconds)

    def list_retention_rules(self) -> dict[str, int]:
        """Return the ``max_idle_seconds`` of every retention rule, by prefix."""
        response = self._send(Request(Kind.SCAN, "/v1/admin/retention", None, self._timeout))
        return {rule["prefix"]: rule["max_idle_seconds"] for rule in response["rules"]}

    def create_token(
        self,
        name: str,
        *roles: Literal["count", "export", "write", "admin"],
        tag_prefix: str | None = None,
        allow_new_users: bool = False,
        groups: Iterable[str] = (),
        expires_in_seconds: int | None = None,
    ) -> str:
        """Return a new API token, which cannot be shown again.

        With ``tag_prefix``, it changes only tags of that prefix, and deletes no user. It then adds only known users,
        unless ``allow_new_users`` is set. ``groups`` give it their rights, in place of ``roles``.
        """
        fields: dict[str, Any] = {"tag_prefix": tag_prefix, "allow_new_users": allow_new_users or None}
        fields.update(groups=_list_tag_names(groups) or None, expires_in_seconds=expires_in_seconds)
        return str(self._run_command("/v1/admin/tokens", name=name, roles=roles, **fields)["token"])

    def revoke_token(self, name: str) -> list[str]:
        """Revoke a token, and return the IDs of the nodes that have not stored the revocation yet.

        Those may accept the token while they are cut off, so repeat the call until the list is empty.
        """
        return list(self._run_command("/v1/admin/tokens/revoke", name=name)["pending_node_ids"])

    def _run_command(self, path: str, **fields: Any) -> Any:
        """Send a command with a fencing token, so that a delayed request cannot undo a later command."""
        deadline = time.monotonic() + self._write_timeout

        def send_step(**step_fields: Any) -> Any:
            timeout = deadline - time.monotonic()
            if timeout <= 0:
                raise RequestTimeoutError(f"{path} did not finish within {self._write_timeout} s; repeating it is safe")
            return self._send(Request(Kind.COMMAND, path, _encode_body(timeout, **fields, **step_fields), timeout))

        while True:
            with contextlib.suppress(StaleFencingTokenError):
                return send_step(fencing_token=send_step(prepare=True).get("fencing_token"))

    def _fetch_parts(self, expression: str, plan: dict[str, Any]) -> Iterator[IO[bytes]]:
        """Yield each range's text in order, fetched in parallel straight from its replicas."""

        def fetch_part(part: dict[str, Any]) -> IO[bytes]:
            # Planning has validated the tags of its version. A single stream has no version, and the caller's option.
            options = _encode_options(
                part["from_id"], part.get("to_id"), part.get("allow_unknown_tags", True), part.get("today")
            )
            options["version"] = plan.get("version")
            body = _encode_body(self._timeout, expression=expression, format="text", end_marker=True, **options)
            timeout = self._timeout * _TRANSFER_TIMEOUT_FACTOR * part.get("range_count", 1)
            request = Request(Kind.EXPORT_PART, "/v1/export", body, timeout, _END_MARKER)
            try:
                return self._dispatcher.send(request, part["urls"])
            except ConflictError as error:
                # This part will never match its plan, but a new export can succeed.
                raise TagIncompleteError(error.detail) from error

        with ThreadPoolExecutor(_EXPORT_WINDOW_PARTS) as threads:
            futures = (threads.submit(fetch_part, part) for part in plan["parts"])
            window: deque[Future[IO[bytes]]] = deque(itertools.islice(futures, _EXPORT_WINDOW_PARTS))
            while window:
                with window.popleft().result() as content:
                    window.extend(itertools.islice(futures, 1))
                    yield content

    def _query(self, path: str, kind: Kind, **fields: Any) -> Any:
        response = self._send(Request(kind, path, _encode_body(self._timeout, **fields), self._timeout))
        _warn_of_empty_tags(response, stacklevel=4)
        return response

    def _write(self, path: str, kind: Kind, **fields: Any) -> Any:
        with get_producer_pool().lend_producer() as producer:

            def encode_attempt(remaining_seconds: float) -> bytes:
                rounded = (max(0.0, remaining_seconds) // _WRITE_ATTEMPT_SECONDS + 1) * _WRITE_ATTEMPT_SECONDS
                return _encode_body(min(self._write_timeout, rounded, _MAX_REQUEST_SECONDS), **fields)

            fields.update(asdict(producer))
            # A staged commit that times out starts over, so an attempt gets all the time that remains.
            encoder = encode_attempt if kind is Kind.BULK_WRITE and not path.startswith("/v1/users/") else None
            return self._send(Request(kind, path, encode_attempt(0), self._write_timeout, encode_body=encoder))

    def _send(self, request: Request) -> Any:
        with self._dispatcher.send(request) as body:
            try:
                response = json.load(body, object_hook=_ResponseObject)
            except ValueError as error:
                raise OrthantError(f"the response is not JSON: {error}") from error
        if not isinstance(response, dict):
            raise OrthantError("the response is not a JSON object")
        return response


class _ResponseObject(dict[str, Any]):
    def __missing__(self, name: str) -> Any:
        raise OrthantError(f"the response lacks the field {name!r}, so it is not a node's")


def _send_batches(user_ids: Iterable[SupportsIndex | str], send_batch: Callable[[list[int | str]], _T]) -> list[_T]:
    """Return the result of each batch. The error of one request says nothing of the IDs before and after it."""
    results: list[_T] = []
    sent_count = 0
    if isinstance(user_ids, Sized) and len(user_ids) > _IDS_PER_REQUEST:
        # An invalid ID must raise before the first request.
        for _ in _split_ids(user_ids):
            pass
    batches = _split_ids(user_ids)
    while True:
        try:
            batch = next(batches, None)
        except Exception as error:
            if sent_count == 0:
                raise
            raise InvalidRequestError(
                f"the write is incomplete: only the first {sent_count} IDs are applied, and the next raised {error!r}",
                [FailedRange(0, None, "unknown")],
            ) from error
        if batch is None:
            return results
        try:
            results.append(send_batch(batch))
        except OrthantError as error:
            if sent_count == 0 and (len(batch) < _IDS_PER_REQUEST or not error.failed_ranges):
                raise
            # OverloadedError means that nothing was applied.
            error_class = RequestTimeoutError if isinstance(error, OverloadedError | ConnectError) else type(error)
            raise error_class(
                f"the write is incomplete: only the first {sent_count} IDs are confirmed, so repeat the call."
                f" One of its requests failed with {error.code}: {error.detail}",
                [FailedRange(0, None, "unknown")],
            ) from error
        sent_count += len(batch)


def _count_updates(responses: list[Any]) -> int:
    """Return the submitted pairs, and warn the caller of the public method if some had an unknown user."""
    matched_count = unknown_count = 0
    for response in responses:
        for field, matched_field in (("matches", "matched_count"), ("deletions", "deleted_count")):
            if field in response:
                matched_count += response[field][matched_field]
                unknown_count += response[field]["unknown_count"]
    if unknown_count:
        warnings.warn(UnknownUsersWarning(matched_count, unknown_count), stacklevel=3)
    return sum(int(response["update_count"]) for response in responses)


def _adapt_plan(plan: dict[str, Any], fields: dict[str, Any], attempt_count: int) -> dict[str, Any]:
    if attempt_count <= _MAX_PARALLEL_EXPORT_ATTEMPTS:
        return plan
    # One request pins all ranges at once, so no further save ends it.
    return {"parts": [{"from_id": 0, **fields, "urls": [], "range_count": len(plan["parts"]) or 1}]}


def _warn_of_empty_tags(response: Any, stacklevel: int) -> None:
    if unknown_tags := response.get("unknown_tags"):
        warnings.warn(f"the unknown tags {unknown_tags} were read as empty", UnknownTagsWarning, stacklevel=stacklevel)
    if unverified_tags := response.get("unverified_tags"):
        message = f"no reachable range knows the tags {unverified_tags}, so they were read as empty"
        warnings.warn(message, UnverifiedTagsWarning, stacklevel=stacklevel)
    if missing_days := response.get("missing_days"):
        warnings.warn(MissingDaysWarning(missing_days), stacklevel=stacklevel)


def _get_text(value: Quantity | str) -> str:
    return value.text if isinstance(value, Quantity) else _convert_name("value", value)


def _encode_dimension(dimension: Prefix | str | Mapping[str, Expression | str]) -> dict[str, Any] | str:
    if isinstance(dimension, str):
        return convert_to_text(dimension)
    if isinstance(dimension, Prefix):
        return {"prefix": dimension.text}
    if not isinstance(dimension, Mapping):
        raise TypeError(f"a dimension must be a prefix(...), a str or a dict of expressions, but is {dimension!r}")
    texts = _list_texts(dimension.values())
    return {"expressions": [{"name": name, "expression": text} for name, text in zip(dimension, texts, strict=True)]}


def _encode_update(update: Update) -> dict[str, Any]:
    values = None if update.values is None else _list_values(update.values)
    fields = {
        "op": update.op,
        "tag": update.tag,
        "suppress": update.suppress or None,
        "values": values,
        "prefix": update.prefix,
    }
    present = {name: value for name, value in fields.items() if value is not None}
    return {**present, "user_ids": _list_ids(update.user_ids)}


def _read_count(response: dict[str, Any], count: int | None) -> int | FewerThan:
    return FewerThan(response["min_audience_size"]) if count is None else count


def _read_sum(response: dict[str, Any], total: str | None) -> Decimal | FewerThan:
    return FewerThan(response["min_audience_size"]) if total is None else Decimal(total)


def _require_count(response: dict[str, Any]) -> int:
    if response["count"] is None:
        raise SmallAudienceError(response["min_audience_size"])
    return int(response["count"])


def _encode_options(
    from_id: int, to_id: int | None, allow_unknown_tags: bool, today: date | str | None
) -> dict[str, Any]:
    return {"from_id": from_id, "to_id": to_id, "allow_unknown_tags": allow_unknown_tags, "today": _encode_date(today)}


def _encode_date(day: date | str | None) -> str | None:
    """A ``datetime``, and so a pandas ``Timestamp``, stands for its date."""
    return None if day is None else str(day.date() if isinstance(day, datetime) else day)


def _encode_body(timeout: float, **fields: Any) -> bytes:
    present = {name: value for name, value in fields.items() if value is not None}
    return json.dumps({**present, "timeout_ms": _to_millis(timeout)}, default=operator.index).encode()


def _to_millis(seconds: float) -> int:
    return max(1, round(seconds * 1000))


def _list_texts(items: Iterable[Expression | str]) -> list[str]:
    if isinstance(items, str | bytes | bytearray):
        raise TypeError(f"expected a list, but got the string {items!r}")
    _refuse_table("the list", items)
    return [convert_to_text(item) for item in items]


def _list_tag_names(tags: Iterable[str]) -> list[str]:
    """Refuse an expression such as ``tag("a")``, whose quotes would become part of the name."""
    _refuse_table("tags", tags)
    names = tags if isinstance(tags, str | bytes | bytearray) else list(tags)
    if any(isinstance(name, Expression | Prefix | TagRange) for name in names):
        raise TypeError("tags must contain tag names as strings, but contains an expression")
    return _list_texts(names)


def _convert_name(parameter: str, name: object) -> str:
    """Return the text of a URL parameter. The quotes of an expression would become part of it."""
    if isinstance(name, Expression | Prefix | TagRange):
        raise TypeError(f"{parameter} must be a string, but is the expression {name!r}")
    return convert_to_text(name)


def _refuse_table(name: str, items: object) -> None:
    """A DataFrame iterates over its column labels, and a mapping over its keys."""
    if isinstance(items, Mapping):
        raise TypeError(f"{name} must not be a mapping, whose values would be ignored; pass its keys() or values()")
    if (dimension_count := getattr(items, "ndim", 1)) > 1:
        raise TypeError(f"{name} must have 1 dimension, but has {dimension_count}; pass one column")


def _iterate_ids(user_ids: Iterable[SupportsIndex | str]) -> Iterator[SupportsIndex | str]:
    """Refuse a single string, whose characters would read as users."""
    if isinstance(user_ids, (str, bytes, bytearray)):
        raise TypeError(f"user_ids must be a list, but is the string {user_ids!r}")
    _refuse_table("user_ids", user_ids)
    return iter(user_ids)


def _list_ids(user_ids: Iterable[SupportsIndex | str]) -> list[int | str]:
    """Refuse floats, which round IDs above 2^53, and a boolean mask, which would read as the users 0 and 1."""
    values = list(_iterate_ids(user_ids))
    # NumPy's type is named bool_ or bool, and is no subclass of Python's.
    if any(value_type.__name__ in ("bool", "bool_") for value_type in set(map(type, values))):
        raise TypeError("user_ids must be integers or strings, but contains a bool")
    return [value if isinstance(value, str) else operator.index(value) for value in values]


def _list_values(values: Iterable[SupportsFloat | str]) -> list[str]:
    if isinstance(values, (str, bytes, bytearray)):
        raise TypeError(f"values must be a list, but is the string {values!r}")
    _refuse_table("values", values)
    return [format_decimal(value) for value in values]


def _split_ids(user_ids: Iterable[SupportsIndex | str]) -> Iterator[list[int | str]]:
    """Yield at least one batch, since an add without IDs still creates its tag."""
    remaining = _iterate_ids(user_ids)
    yield _list_ids(itertools.islice(remaining, _IDS_PER_REQUEST))
    while batch := _list_ids(itertools.islice(remaining, _IDS_PER_REQUEST)):
        yield batch
