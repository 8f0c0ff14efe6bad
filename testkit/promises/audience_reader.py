"""Repeats counts of audiences, and requests their reports, while their tags are written."""

import random
from decimal import Decimal
from itertools import pairwise, product
from typing import Any

from audiences import (
    INTEREST_TAGS,
    PLAIN_TAGS,
    SPEND_TAGS,
    Audience,
    draw_audiences,
    draw_band,
    draw_cents,
    draw_filter,
    draw_measure,
)
from population import Expression, Observation, Population, State
from population_expressions import build_tag, combine_expressions
from transport import Response, send_request
from values import compute_total, find_extreme, format_cents, get_digits
from writers import Session

REPEATED_TEXT_COUNT = 16
BAND_COUNT = 16
SUM_SAMPLE_SIZE = 30
TIMEOUT_MS = 3000


def parse_cents(text: str | None) -> float | None:
    return None if text is None else float(Decimal(text) * 100)


class AudienceReader:
    """The read methods record observations. The check methods compare at once, so no write may run beside them."""

    def __init__(self, session: Session, population: Population) -> None:
        self.session = session
        self.population = population
        self.prefix = population.prefix
        self.audiences = [audience for _ in range(REPEATED_TEXT_COUNT) for audience in draw_audiences(population)]

    def send_query(self, path: str, body: dict[str, object], url: str | None = None) -> Response | None:
        response = send_request(url or random.choice(self.session.urls), path, {**body, "timeout_ms": TIMEOUT_MS})
        return response if self.session.history.record_response(path, response) else None

    def record_count(self, operation: str, response: Response, count: int, *factors: Expression) -> None:
        times = response.start_time, response.end_time
        source, expression = f"{operation} through {response.url}", combine_expressions("AND", *factors)
        observation = Observation(operation, source, *times, expression, self.population.all_users, count=count)
        self.population.observations.append(observation)

    def read_anything(self) -> None:
        audience, draw = random.choice(self.audiences), random.random()
        if draw < 0.7:
            self.read_count("repeated count", audience)
        elif draw < 0.76:
            self.read_bands()
        elif draw < 0.94:
            self.read_count("new count", random.choice(draw_audiences(self.population)))
        else:
            random.choice((self.read_histogram, self.read_crosstab, self.read_index))(audience)

    def read_count(self, operation: str, audience: Audience) -> None:
        if response := self.send_query("/v1/count", audience.build_query()):
            self.record_count(operation, response, response.parse_json()["count"], audience.expression)

    def read_bands(self) -> None:
        """Only a pass of several counts scans a stored column."""
        bands = [draw_band(self.prefix) for _ in range(BAND_COUNT)]
        body = {"expressions": [band.text for band in bands], "allow_unknown_tags": True}
        if response := self.send_query("/v1/counts", body):
            for band, count in zip(bands, response.parse_json()["counts"], strict=True):
                self.record_count("band", response, count, band)

    def read_histogram(self, audience: Audience) -> None:
        measure, bounds = draw_measure(self.prefix), sorted({draw_cents(), draw_cents()})
        body = {**audience.build_query(), "value": measure.text, "bounds": list(map(format_cents, bounds))}
        if response := self.send_query("/v1/aggregate", body):
            report = response.parse_json()
            description = f"buckets of {measure.text}"
            self.session.history.record_comparison(
                "one version per range", description, response, sum(report["histogram"]), report["count"]
            )
            for (low, high), count in zip(pairwise([None, *bounds, None]), report["histogram"], strict=True):
                limits = [
                    measure.compare_with(name, cents) for name, cents in ((">=", low), ("<", high)) if cents is not None
                ]
                self.record_count("histogram", response, count, audience.expression, *limits)

    def read_crosstab(self, audience: Audience) -> None:
        labels = [[draw_filter(self.population) for _ in range(2)] for _ in range(2)]
        dimensions = [
            {"expressions": [{"name": f"label {index}", "expression": label.text} for index, label in enumerate(each)]}
            for each in labels
        ]
        if response := self.send_query("/v1/crosstab", {**audience.build_query(), "dimensions": dimensions}):
            for cell, count in zip(product(*labels), response.parse_json()["counts"], strict=True):
                self.record_count("crosstab", response, count, audience.expression, *cell)

    def read_index(self, audience: Audience) -> None:
        base = draw_filter(self.population)
        body = {**audience.build_query(), "prefix": self.prefix + "interest:", "base": base.text, "sort": "index"}
        if response := self.send_query("/v1/breakdown", body):
            entries = {entry["tag"]: entry for entry in response.parse_json()["tags"]}
            tag = build_tag(self.population, random.choice(INTEREST_TAGS))
            entry = entries.get(tag.text, {"count": 0, "base_count": 0})
            self.record_count("index", response, entry["count"], audience.expression, tag)
            self.record_count("index", response, entry["base_count"], base, tag)

    def check_query(self, kind: str, path: str, body: dict[str, object], expected: Any, url: str | None = None) -> bool:
        """Compares the fields that expected has, values in cents. Returns whether there was an answer."""
        if response := self.send_query(path, body, url):
            fields = response.parse_json()
            fields |= {name: parse_cents(fields.get(name)) for name in ("sum", "minimum", "maximum")}
            fields["tags"] = {entry["tag"]: parse_cents(entry["value"]) for entry in fields.get("tags", [])}
            actual = {name: fields.get(name) for name in expected}
            self.session.history.record_comparison(kind, f"{path} {body!s:.300}", response, actual, expected)
        return response is not None

    def check_aggregate(self, state: State, kind: str = "aggregate", url: str | None = None) -> bool:
        audience, measure = random.choice(self.audiences), draw_measure(self.prefix)
        users, digits = audience.expression.evaluate(state) & measure.get_users(state), measure.get_digits(state)
        expected = {
            "count": users.bit_count(),
            "sum": compute_total(digits, users),
            "minimum": find_extreme(digits, users, is_maximum=False) if users else None,
            "maximum": find_extreme(digits, users, is_maximum=True) if users else None,
        }
        return self.check_query(kind, "/v1/aggregate", {**audience.build_query(), "value": measure.text}, expected, url)

    def check_crosstab(self, state: State, kind: str = "crosstab by prefixes", url: str | None = None) -> bool:
        """Compares all counts, and a sample of the sums."""
        audience, measure = random.choice(self.audiences), draw_measure(self.prefix)
        families = random.sample(("age:", "device:", "interest:"), 2)
        body = audience.build_query() | {"dimensions": [{"prefix": self.prefix + family} for family in families]}
        if has_sums := random.random() < 0.5:
            body["value"] = measure.text
        if response := self.send_query("/v1/crosstab", body, url):
            report, users = response.parse_json(), audience.expression.evaluate(state)
            rows, columns = (
                [users & state.get_members(label.removeprefix(self.prefix)) for label in labels]
                for labels in report["labels"]
            )
            cells = [row & column for row, column in product(rows, columns)]
            expected_counts = [cell.bit_count() for cell in cells]
            wrong_indexes = [
                index
                for index, pair in enumerate(zip(report["counts"], expected_counts, strict=True))
                if pair[0] != pair[1]
            ]
            if has_sums:
                digits = measure.get_digits(state)
                wrong_indexes += [
                    index
                    for index in random.sample(range(len(cells)), SUM_SAMPLE_SIZE)
                    if parse_cents(report["sums"][index]) != compute_total(digits, cells[index])
                ]
            self.session.history.record_comparison(kind, f"wrong cells of {body!s:.300}", response, wrong_indexes, [])
        return response is not None

    def check_user(self, state: State, index: int, kind: str = "lookup", url: str | None = None) -> bool:
        user = 1 << index
        values = {
            self.prefix + tag: compute_total(get_digits(state, tag), user) if tag in SPEND_TAGS else 100
            for tag in PLAIN_TAGS + SPEND_TAGS
            if state.get_members(tag) & user
        }
        expected = {"known": bool(state.known & user), "suppressed": bool(state.suppressed & user), "tags": values}
        return self.check_query(kind, "/v1/users/lookup", {"user_id": self.population.user_ids[index]}, expected, url)

    def check_tag_sizes(self, state: State, kind: str, url: str) -> bool:
        tags = PLAIN_TAGS + SPEND_TAGS
        body = {"expressions": ["ALL", *(self.prefix + tag for tag in tags)], "allow_unknown_tags": True}
        expected = [mask.bit_count() for mask in (state.known, *map(state.get_members, tags))]
        return self.check_query(kind, "/v1/counts", body, {"counts": expected}, url)

    def check_count(self, state: State, audience: Audience, kind: str, url: str | None = None) -> bool:
        expected = {"count": audience.expression.evaluate(state).bit_count()}
        return self.check_query(kind, "/v1/count", audience.build_query(), expected, url)
