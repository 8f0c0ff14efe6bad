"""Queries a population through every endpoint while it is written, and records the answers for a later check."""

import random
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from typing import Any

from population import TAG_PREFIXES, TAGS, Expression, Observation, Population
from population_expressions import KNOWN_USERS, build_tag, combine_expressions, draw_expression
from readers import QUERY_OPTIONS, RECOVERY_TIMEOUT_SECONDS
from roaring import decode_roaring64, list_bits, pack_bits
from transport import Response, send_request, send_until_success, wait_until
from user_ids import UserId, compute_position
from writers import Session

END_MARKER = b"\tend of export\n"
MAX_PAGE_COUNT = 4
FINAL_READ_COUNT = 20

Interval = tuple[int, int | None]


class PopulationReader:
    def __init__(
        self, session: Session, population: Population, backup_times: tuple[float, float] | None = None
    ) -> None:
        """With backup_times, the session's cluster was restored from a backup that ran between those times."""
        self.session = session
        self.history = session.history
        self.population = population
        self.backup_times = backup_times

    def read_anything(self) -> None:
        weights: dict[Callable[[str, Expression, Interval], object], float] = {
            self.read_count: 4,
            self.read_counts: 1,
            self.read_overlap: 1,
            self.read_breakdown: 1,
            self.read_pages: 1,
            self.read_export: 2,
            self.read_planned_export: 0.5,
        }
        url, draw = random.choice(self.session.urls), random.random()
        if draw < 0.08:
            self.read_tag_listing(url)
        elif draw < 0.16:
            self.read_export(url, KNOWN_USERS, self.draw_interval())
        else:
            interval = random.choice(((0, None), self.draw_interval()))
            random.choices(list(weights), list(weights.values()))[0](url, draw_expression(self.population), interval)

    def read_everything(self, url: str) -> None:
        positions = self.population.positions
        reads = [partial(self.read_tag, url, tag) for tag in TAGS]
        for read in [*reads, partial(self.read_export, url, KNOWN_USERS, (positions[0], positions[-1] + 1))]:
            wait_until(read, RECOVERY_TIMEOUT_SECONDS, f"a final read through {url}")
        for _ in range(FINAL_READ_COUNT):
            self.read_anything()

    def read_suppressed_users(self, url: str) -> None:
        """No request lists them, so this adds everyone to a new tag. No read of the population may follow."""
        tag = self.population.prefix + "unsuppressed"
        update = {"op": "add", "tag": tag, "user_ids": self.population.user_ids}
        send_until_success(url, "/v1/updates", {"updates": [update]})
        read = partial(
            self.read_export, url, Expression(tag, lambda state: ~state.suppressed), (0, None), "suppressed users"
        )
        wait_until(read, RECOVERY_TIMEOUT_SECONDS, f"a read of {tag} through {url}")

    def draw_interval(self) -> Interval:
        from_id, to_id = sorted(random.sample(self.population.positions, 2))
        return from_id + random.randrange(2), to_id + random.randrange(2)

    def send_query(self, url: str, path: str, body: dict[str, object], interval: Interval) -> Response | None:
        response = send_request(url, path, {**QUERY_OPTIONS, **body, "from_id": interval[0], "to_id": interval[1]})
        return response if self.history.record_response(path, response, (409,) if "version" in body else ()) else None

    def record_answer(
        self, operation: str, responses: list[Response], expression: Expression, interval: Interval, **answer: int
    ) -> None:
        times = self.backup_times or (responses[0].start_time, responses[-1].end_time)
        source = f"{operation} through {responses[0].url}"
        scope = self.population.select_interval(*interval)
        operation = "restored backup" if self.backup_times else operation
        self.population.observations.append(Observation(operation, source, *times, expression, scope, **answer))

    def record_ids(
        self,
        operation: str,
        responses: list[Response],
        expression: Expression,
        interval: Interval,
        user_ids: list[UserId],
    ) -> None:
        index_by_id, positions = self.population.index_by_id, self.population.positions
        from_id, to_id = interval
        actual_positions = [
            positions[index_by_id[user_id]] if user_id in index_by_id else compute_position(user_id)
            for user_id in user_ids
        ]
        bounded_positions = [from_id - 1, *actual_positions, 2**63 if to_id is None else to_id]
        if not all(left < right for left, right in pairwise(bounded_positions)):
            self.history.record_comparison(
                "no double counting", operation, responses[0], "other", f"ascending IDs in {interval}"
            )
        indexes = [index_by_id[user_id] for user_id in user_ids if user_id in index_by_id]
        if expression is not KNOWN_USERS and len(indexes) < len(user_ids):
            foreign_ids = [user_id for user_id in user_ids if user_id not in index_by_id]
            self.history.record_comparison(
                "exactness", f"foreign IDs in {expression.text}", responses[0], foreign_ids, []
            )
        self.record_answer(operation, responses, expression, interval, members=pack_bits(indexes))

    def read_count(self, url: str, expression: Expression, interval: Interval) -> None:
        if response := self.send_query(url, "/v1/count", {"expression": expression.text}, interval):
            self.record_answer("count", [response], expression, interval, count=response.parse_json()["count"])

    def read_counts(self, url: str, expression: Expression, interval: Interval) -> None:
        other = draw_expression(self.population)
        expressions = [expression, *(combine_expressions(keyword, expression, other) for keyword in ("AND", "BUT NOT"))]
        if response := self.send_query(
            url, "/v1/counts", {"expressions": [each.text for each in expressions]}, interval
        ):
            counts = response.parse_json()["counts"]
            self.history.record_comparison("one version per range", "counts", response, sum(counts[1:]), counts[0])
            for each, count in zip(expressions, counts, strict=True):
                self.record_answer("counts", [response], each, interval, count=count)

    def read_overlap(self, url: str, expression: Expression, interval: Interval) -> None:
        other = draw_expression(self.population)
        if response := self.send_query(url, "/v1/overlap", {"expressions": [expression.text, other.text]}, interval):
            both = combine_expressions("AND", expression, other)
            self.record_answer("overlap", [response], both, interval, count=response.parse_json()["counts"][1][0])

    def read_breakdown(self, url: str, expression: Expression, interval: Interval) -> None:
        prefix = random.choice(TAG_PREFIXES)
        body = {"expression": expression.text, "prefix": self.population.prefix + prefix, "top": len(TAGS)}
        if response := self.send_query(url, "/v1/breakdown", body, interval):
            self.record_answer("breakdown", [response], expression, interval, count=response.parse_json()["count"])
            for tag, count in self.parse_tag_counts(response, prefix).items():
                both = combine_expressions("AND", expression, build_tag(self.population, tag))
                self.record_answer("breakdown", [response], both, interval, count=count or 0)

    def read_tag_listing(self, url: str) -> None:
        prefix = random.choice(TAG_PREFIXES)
        response = send_request(url, f"/v1/tags?prefix={self.population.prefix}{prefix}&timeout_ms=1500")
        if self.history.record_response("/v1/tags", response):
            for tag, count in self.parse_tag_counts(response, prefix).items():
                self.record_answer(
                    "tag listing", [response], build_tag(self.population, tag), (0, None), count=count or 0
                )
                if count == 0:
                    self.record_existence(response, tag)

    def record_existence(self, response: Response, tag: str) -> None:
        """A dropped tag must not be listed as an empty one."""
        expression = Expression(f"the existence of {tag}", lambda state: int(tag in state.tags))
        self.record_answer("tag existence", [response], expression, (0, None))

    def parse_tag_counts(self, response: Response, prefix: str) -> dict[str, int | None]:
        counts = {entry["tag"]: entry["count"] for entry in response.parse_json()["tags"]}
        return {tag: counts.get(self.population.prefix + tag) for tag in TAGS if tag.startswith(prefix)}

    def read_pages(self, url: str, expression: Expression, interval: Interval) -> None:
        from_id, to_id = interval
        limit = random.choice((1, 50, 1000))
        for _ in range(MAX_PAGE_COUNT):
            response = self.send_query(
                url, "/v1/users", {"expression": expression.text, "limit": limit}, (from_id, to_id)
            )
            if not response:
                return
            page = response.parse_json()
            if len(page["user_ids"]) > limit:
                self.history.record_comparison("exactness", "page size", response, len(page["user_ids"]), limit)
            self.record_ids("page", [response], expression, (from_id, page["next_id"] or to_id), page["user_ids"])
            if page["next_id"] is None:
                return
            from_id = page["next_id"]

    def read_tag(self, url: str, tag: str) -> bool:
        return self.read_export(url, build_tag(self.population, tag), (0, None))

    def read_export(self, url: str, expression: Expression, interval: Interval, operation: str = "export") -> bool:
        if result := self.fetch_export(url, {"expression": expression.text}, interval):
            self.record_ids(operation, [result[0]], expression, interval, result[1])
        return result is not None

    def read_planned_export(self, url: str, expression: Expression, interval: Interval) -> None:
        """The plan's version makes its parts one answer, which must not mix two saves."""
        response = self.send_query(url, "/v1/export/plan", {"expression": expression.text}, interval)
        if not response:
            return
        plan: dict[str, Any] = response.parse_json()
        self.record_answer("export plan", [response], expression, interval, count=plan["count"])
        body = {"expression": expression.text, "version": plan["version"]}
        responses, user_ids = [response], []
        for part in plan["parts"]:
            # The session omits a node during a long pause.
            urls = [each for each in part["urls"] if each in self.session.urls] or [url]
            result = self.fetch_export(random.choice(urls), body, (part["from_id"], part["to_id"]))
            if not result:
                return
            responses.append(result[0])
            user_ids += result[1]
        self.record_ids("export in parts", responses, expression, interval, user_ids)

    def fetch_export(
        self, url: str, body: dict[str, object], interval: Interval
    ) -> tuple[Response, list[UserId]] | None:
        has_strings = self.session.id_type == "string"
        name = "text" if has_strings else random.choice(("text", "roaring64"))
        response = self.send_query(url, "/v1/export", {**body, "format": name, "end_marker": True}, interval)
        if not response:
            return None
        if not response.body.endswith(END_MARKER):
            self.history.record_comparison("no partial answer", "end marker", response, "absent", "present")
        content = response.body.removesuffix(END_MARKER)
        if name == "roaring64":
            chunks = decode_roaring64(content)
            return response, [index << 16 | value for index, bits in chunks.items() for value in list_bits(bits)]
        return response, [line.decode() if has_strings else int(line) for line in content.splitlines()]
