"""An analyst's tags and audiences, with enough users and repeats that the nodes reuse results (docs/evaluation.md)."""

import random
from collections.abc import Callable
from typing import NamedTuple

from population import Expression, Population, State, select_at_least, unite_masks
from population_expressions import build_tag, combine_expressions
from roaring import CHUNK_SIZE
from user_ids import UserId, generate_sparse_id
from values import Digits, compare_digits, format_cents, get_digits, sum_tags

USER_COUNT = 2**17
AGE_TAGS = [f"age:{age}" for age in range(5, 45)]
# More than the 63 tags of a stored column.
DEVICE_TAGS = [f"device:{index}" for index in range(80)]
VISIT_TAGS = [f"visit:2027-01-{day:02}" for day in range(1, 32)]
INTEREST_TAGS = [f"interest:{index}" for index in range(8)]
SPEND_TAGS = [f"spend:{index}" for index in range(4)]
ATTRIBUTES = {"age:": AGE_TAGS, "device:": DEVICE_TAGS}
PLAIN_TAGS = [*AGE_TAGS, *DEVICE_TAGS, *VISIT_TAGS, *INTEREST_TAGS]
# The values of the field today. One text selects other tags on each.
QUERY_DAYS = (29, 30, 31)


class Audience(NamedTuple):
    expression: Expression
    day: int

    def build_query(self) -> dict[str, object]:
        return {"expression": self.expression.text, "today": f"2027-01-{self.day}", "allow_unknown_tags": True}


class Measure(NamedTuple):
    """A tag with values, or a SUM."""

    text: str
    get_digits: Callable[[State], Digits]
    get_users: Callable[[State], int]

    def compare_with(self, operator: str, cents: int) -> Expression:
        return Expression(
            f"({self.text} {operator} {format_cents(cents)})",
            lambda state: self.get_users(state) & compare_digits(self.get_digits(state), operator, cents),
        )


def generate_users(kind: str) -> list[UserId]:
    if kind == "dense":
        return list(random.sample(range(CHUNK_SIZE, 5 * CHUNK_SIZE), USER_COUNT))
    if kind == "string":
        return [f"user-{index}" for index in range(USER_COUNT)]
    return list({generate_sparse_id(kind) for _ in range(USER_COUNT)})


def build_threshold(min_count: int, arguments: str, tags: list[str]) -> Expression:
    text = f"ANY({arguments})" if min_count == 1 else f"AT_LEAST({min_count}, {arguments})"
    return Expression(text, lambda state: select_at_least(min_count, map(state.get_members, tags)))


def draw_band(prefix: str) -> Expression:
    tags = random.choice(list(ATTRIBUTES.values()))
    if random.random() < 0.3:
        tags = random.sample(tags, random.randint(2, 12))
        return build_threshold(1, ", ".join(prefix + tag for tag in tags), tags)
    start_index = random.randrange(len(tags) - 5)
    tags = tags[start_index : start_index + random.randint(5, 30)]
    return build_threshold(random.choice((1, 1, 1, 2)), f"{prefix}{tags[0]} TO {prefix}{tags[-1]}", tags)


def draw_window(prefix: str, day: int, generator: random.Random) -> Expression:
    min_count = generator.choice((1, 1, 2, 3))
    if generator.random() < 0.2:
        return build_threshold(min_count, f"{prefix}visit:*", VISIT_TAGS)
    day_count, offset = generator.choice((7, 14, 21)), generator.choice((0, 0, 1, 7))
    bounds = (f"{prefix}visit:{{today-{days}}}" for days in (offset + day_count - 1, offset))
    return build_threshold(min_count, " TO ".join(bounds), VISIT_TAGS[day - offset - day_count : day - offset])


def draw_measure(prefix: str) -> Measure:
    if random.random() < 0.5:
        tag = random.choice(SPEND_TAGS)
        return Measure(prefix + tag, lambda state: get_digits(state, tag), lambda state: state.get_members(tag))
    tags = SPEND_TAGS[: random.randint(2, len(SPEND_TAGS))]
    text = f"SUM({prefix}{tags[0]} TO {prefix}{tags[-1]})"
    return Measure(text, lambda state: sum_tags(state, tags), lambda state: state.known)


def draw_cents() -> int:
    """Values need from one to four bytes, and small ones are often equal."""
    limit = random.choice((3, 3, 100, 3000))
    return random.randint(-limit // 3, limit) * 100 + random.choice((0, 0, 0, 99))


def draw_filter(population: Population) -> Expression:
    draw = random.random()
    if draw < 0.5:
        return draw_band(population.prefix)
    if draw < 0.7:
        return build_tag(population, random.choice(INTEREST_TAGS))
    if draw < 0.85:
        operator = random.choice(("<", "<=", "==", "!=", ">=", ">"))
        return draw_measure(population.prefix).compare_with(operator, draw_cents())
    if draw < 0.95:
        band = draw_band(population.prefix)
        return Expression(f"(NOT {band.text})", lambda state: state.known & ~band.evaluate(state))
    sample = unite_masks(population.sample_deciles[:3])
    return Expression('SAMPLE(0, 30, "holdout")', lambda state: state.known & sample)


def draw_audiences(population: Population) -> list[Audience]:
    """Returns one text on each of QUERY_DAYS."""
    filters = [draw_filter(population) for _ in range(random.randint(1, 3))]
    keyword = random.choice(("AND", "AND", "AND", "BUT NOT", "OR", "XOR", None))
    seed = random.getrandbits(32)
    audiences = []
    for day in QUERY_DAYS:
        expression = combine_expressions("AND", *filters)
        if keyword:
            window = draw_window(population.prefix, day, random.Random(seed))
            expression = combine_expressions(keyword, expression, window)
        audiences.append(Audience(expression, day))
    return audiences
