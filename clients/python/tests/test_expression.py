import functools
import operator

import pytest

from orthant import ALL, Expression, any_of, at_least, prefix, sample, tag, tag_range

a, b, c = tag("a"), tag("b"), tag("c")


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ((a & b) - c, '"a" AND "b" AND NOT "c"'),
        (a - (b - c), '"a" AND NOT ("b" AND NOT "c")'),
        ((a | b) & ~c, '("a" OR "b") AND NOT "c"'),
        (a ^ (b | c), '"a" XOR ("b" OR "c")'),
        (ALL & Expression("a OR b"), "ALL AND (a OR b)"),
        (any_of(tag_range("age:8", "age:34")), 'ANY("age:8" TO "age:34")'),
        (~sample(0.0001, 0.1 + 0.2, "s"), 'NOT SAMPLE(0.0001, 0.3, "s")'),
        (at_least(2, a | b, any_of(prefix("x y"))), 'AT_LEAST(2, "a" OR "b", ANY("x y"*))'),
        (tag('say "\\" OR x'), '"say \\"\\\\\\" OR x"'),
    ],
)
def test_renders_text(expression: Expression, expected: str) -> None:
    assert str(expression) == expected


def test_long_chain_has_no_parentheses() -> None:
    assert "(" not in str(functools.reduce(operator.or_, (tag(str(index)) for index in range(500))))


def test_refuses_boolean_operators_and_bare_strings() -> None:
    with pytest.raises(TypeError, match="not with and"):
        _ = a and b
    with pytest.raises(TypeError, match="expected an Expression"):
        any_of("a")  # type: ignore[arg-type]
