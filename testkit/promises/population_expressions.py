"""Random expressions over a population's tags, with every operator of docs/expressions.md."""

import operator
import random
from functools import reduce

from population import (
    DAY_TAGS,
    SAMPLE_SALT,
    TAG_PREFIXES,
    TAGS,
    Expression,
    Population,
    select_at_least,
    unite_masks,
)

OPERATORS = {
    "AND": operator.and_,
    "OR": operator.or_,
    "XOR": operator.xor,
    "BUT NOT": lambda left, right: left & ~right,
}
KNOWN_USERS = Expression("ALL", lambda state: state.known)


def build_tag(population: Population, tag: str) -> Expression:
    return Expression(population.prefix + tag, lambda state: state.get_members(tag))


def combine_expressions(keyword: str, *operands: Expression) -> Expression:
    return Expression(
        "(" + f" {keyword} ".join(operand.text for operand in operands) + ")",
        lambda state: reduce(OPERATORS[keyword], (operand.evaluate(state) for operand in operands)),
    )


def draw_tag_group(population: Population) -> Expression:
    if random.random() < 0.5:
        prefix = random.choice(("", *TAG_PREFIXES))
        tags, argument = [tag for tag in TAGS if tag.startswith(prefix)], f"{population.prefix}{prefix}*"
    else:
        start_index, end_index = sorted(random.sample(range(len(DAY_TAGS) + 1), 2))
        tags = DAY_TAGS[start_index:end_index]
        argument = f"{population.prefix}{tags[0]} TO {population.prefix}{tags[-1]}"
    min_count = random.choice((1, 1, 2, 3))
    text = f"ANY({argument})" if min_count == 1 else f"AT_LEAST({min_count}, {argument})"
    return Expression(text, lambda state: select_at_least(min_count, map(state.get_members, tags)))


def draw_filter(population: Population, depth: int) -> Expression:
    """Returns an expression that may hold users outside the population."""
    draw = random.random()
    if draw < 0.3:
        low, high = sorted(random.sample(range(11), 2))
        sample = unite_masks(population.sample_deciles[low:high])
        return Expression(f'SAMPLE({10 * low}, {10 * high}, "{SAMPLE_SALT}")', lambda state: state.known & sample)
    operand = draw_expression(population, depth)
    if draw < 0.6:
        return Expression(f"(NOT {operand.text})", lambda state: state.known & ~operand.evaluate(state))
    return combine_expressions("XOR", operand, KNOWN_USERS) if draw < 0.7 else operand


def draw_expression(population: Population, depth: int = 2) -> Expression:
    """Returns an expression that holds only users of the population."""
    if depth == 0 or random.random() < 0.4:
        return draw_tag_group(population) if random.random() < 0.4 else build_tag(population, random.choice(TAGS))
    keyword = random.choice(list(OPERATORS))
    draw_operand = draw_filter if keyword in ("AND", "BUT NOT") else draw_expression
    others = [draw_operand(population, depth - 1) for _ in range(random.choice((1, 1, 2)))]
    return combine_expressions(keyword, draw_expression(population, depth - 1), *others)
