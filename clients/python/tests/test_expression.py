import functools
import operator

import pytest

from orthant import ALL, Expression, any_of, at_least, prefix, sample, sum_of, tag, tag_range, value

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
        (~(value("age") >= 25) & (value("x y") != 19.99), 'NOT "age" >= 25 AND "x y" != 19.99'),
        (sum_of("a", prefix("b"), tag_range("c1", "c9")) == 1e21, 'SUM("a", "b"*, "c1" TO "c9") == 1' + "0" * 21),
        (tag('say "\\" OR x'), '"say \\"\\\\\\" OR x"'),
    ],
)
def test_renders_text(expression: Expression, expected: str) -> None:
    assert str(expression) == expected


def test_long_chain_has_no_parentheses() -> None:
    assert "(" not in str(functools.reduce(operator.or_, (tag(str(index)) for index in range(500))))


def test_comparison_takes_only_a_finite_number() -> None:
    with pytest.raises(TypeError, match="expected a number"):
        _ = value("age") > "1 OR secret"
    with pytest.raises(ValueError, match="finite"):
        _ = value("age") > float("nan")
    with pytest.raises(TypeError, match="not with and"):
        _ = 25 <= value("age") <= 34


def test_refuses_boolean_operators_and_bare_strings() -> None:
    with pytest.raises(TypeError, match="not with and"):
        _ = a and b
    with pytest.raises(TypeError, match="expected an Expression"):
        any_of("a")  # type: ignore[arg-type]
