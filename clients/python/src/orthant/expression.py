"""Builds expressions with Python's set operators. Tag names are always quoted, so any text is safe in them."""

from __future__ import annotations

import operator
from dataclasses import dataclass
from enum import IntEnum
from typing import NoReturn, SupportsFloat

from ._text import convert_to_text, format_decimal


class _Precedence(IntEnum):
    OR = 1
    XOR = 2
    AND = 3
    NOT = 4
    OPERAND = 5


@dataclass(frozen=True)
class Expression:
    """A set of users. Combine with ``&``, ``|``, ``^``, ``-`` and ``~``; ``str()`` gives the expression's text."""

    text: str
    _precedence: _Precedence = _Precedence.OR

    def __and__(self, other: Expression) -> Expression:
        return self._combine(_Precedence.AND, other)

    def __or__(self, other: Expression) -> Expression:
        return self._combine(_Precedence.OR, other)

    def __xor__(self, other: Expression) -> Expression:
        return self._combine(_Precedence.XOR, other)

    def __sub__(self, other: Expression) -> Expression:
        return self & ~_require_expression(other)

    def __invert__(self) -> Expression:
        return Expression(f"NOT {self._render(_Precedence.OPERAND)}", _Precedence.NOT)

    def __bool__(self) -> NoReturn:
        # `a and b` would otherwise evaluate to b, which is a wrong audience.
        raise TypeError("combine expressions with &, | and ~, not with and, or and not")

    def __str__(self) -> str:
        return convert_to_text(self.text)

    def __repr__(self) -> str:
        return f"Expression({self.text!r})"

    def _combine(self, keyword: _Precedence, other: Expression) -> Expression:
        right = _require_expression(other)._render(keyword)
        return Expression(f"{self._render(keyword)} {keyword.name} {right}", keyword)

    def _render(self, context: _Precedence) -> str:
        # The server limits the depth of parentheses, so a long chain must not nest them.
        return str(self) if self._precedence >= context else f"({self})"


@dataclass(frozen=True)
class Prefix:
    """Stands for every tag that starts with ``text``, as an argument of :func:`any_of` or :func:`at_least`."""

    text: str

    def __str__(self) -> str:
        return f"{_quote_name(self.text)}*"


@dataclass(frozen=True)
class TagRange:
    """Stands for every tag from ``first`` through ``last``, wherever a :class:`Prefix` may."""

    first: str
    last: str

    def __str__(self) -> str:
        return f"{_quote_name(self.first)} TO {_quote_name(self.last)}"


@dataclass(frozen=True, kw_only=True)
class _DayRange(TagRange):
    """``first`` and ``last`` are the text before the two dates."""

    first_offset: int
    last_offset: int

    def __str__(self) -> str:
        first_date, last_date = f"{{today{self.first_offset:+d}}}", f"{{today{self.last_offset:+d}}}"
        return f"{_quote_name(self.first)}{first_date} TO {_quote_name(self.last)}{last_date}"


class Quantity:
    """A number per user. Comparing it with a number, as in ``value("age") >= 25``, gives an :class:`Expression`."""

    def __init__(self, text: str) -> None:
        self.text = text

    def __lt__(self, number: SupportsFloat | str) -> Expression:
        return self._compare("<", number)

    def __le__(self, number: SupportsFloat | str) -> Expression:
        return self._compare("<=", number)

    def __gt__(self, number: SupportsFloat | str) -> Expression:
        return self._compare(">", number)

    def __ge__(self, number: SupportsFloat | str) -> Expression:
        return self._compare(">=", number)

    def __eq__(self, number: SupportsFloat | str) -> Expression:  # type: ignore[override]
        return self._compare("==", number)

    def __ne__(self, number: SupportsFloat | str) -> Expression:  # type: ignore[override]
        return self._compare("!=", number)

    __hash__ = None  # type: ignore[assignment]

    def __str__(self) -> str:
        return self.text

    def __repr__(self) -> str:
        return f"Quantity({self.text!r})"

    def _compare(self, symbol: str, number: SupportsFloat | str) -> Expression:
        return Expression(f"{self.text} {symbol} {format_decimal(number)}", _Precedence.OPERAND)


ALL = Expression("ALL", _Precedence.OPERAND)
"""Every known user."""


def tag(name: str) -> Expression:
    """Return the users of a tag."""
    return Expression(_quote_name(name), _Precedence.OPERAND)


def value(name: str) -> Quantity:
    """Return the values of a tag's members. Other users satisfy no comparison."""
    return Quantity(_quote_name(name))


def sum_of(*arguments: str | Prefix | TagRange) -> Quantity:
    """Return each known user's sum over tag names and patterns. A tag that lacks the user adds 0."""
    for item in arguments:
        if not isinstance(item, (str, Prefix, TagRange)):
            raise TypeError(f"expected a tag name, a prefix or a tag range, but got {item!r}")
    return Quantity(
        f"SUM({', '.join(_quote_name(item) if isinstance(item, str) else str(item) for item in arguments)})"
    )


def prefix(text: str) -> Prefix:
    """Return a pattern for the tags that start with ``text``."""
    return Prefix(text)


def tag_range(first: str, last: str) -> TagRange:
    """Return a pattern for the tags between two names, inclusive. Runs of digits compare as numbers."""
    return TagRange(first, last)


def last_days(prefix: str, day_count: int, *, days_ago: int = 0) -> TagRange:
    """Return a pattern for the tags of ``prefix`` and an ISO date, over ``day_count`` days up to ``days_ago``.

    The cluster computes the dates for each query, so a definition with this pattern stays current.
    """
    if operator.index(day_count) < 1:
        raise ValueError(f"day_count must be at least 1, but is {day_count}")
    return _DayRange(prefix, prefix, first_offset=1 - day_count - days_ago, last_offset=-days_ago)


def definition(name: str) -> Expression:
    """Return the users of a definition; see ``Client.put_definition``."""
    return Expression(f"@{_quote_name(name)}", _Precedence.OPERAND)


def sample(from_percent: float, to_percent: float, salt: str) -> Expression:
    """Return the known users whose hash of ID and ``salt`` lies in ``[from_percent, to_percent)``."""
    # Ten digits drop the rounding error of a sum such as 0.1 + 0.2.
    return Expression(f"SAMPLE({from_percent:.10g}, {to_percent:.10g}, {_quote_name(salt)})", _Precedence.OPERAND)


def any_of(*arguments: Expression | Prefix | TagRange) -> Expression:
    """Return the union of the arguments."""
    return Expression(f"ANY({_join_arguments(arguments)})", _Precedence.OPERAND)


def at_least(minimum: int, *arguments: Expression | Prefix | TagRange) -> Expression:
    """Return the users that are in at least ``minimum`` of the arguments."""
    return Expression(f"AT_LEAST({operator.index(minimum)}, {_join_arguments(arguments)})", _Precedence.OPERAND)


def _join_arguments(arguments: tuple[Expression | Prefix | TagRange, ...]) -> str:
    return ", ".join(
        str(item if isinstance(item, (Prefix, TagRange)) else _require_expression(item)) for item in arguments
    )


def _require_expression(value: object) -> Expression:
    if not isinstance(value, Expression):
        raise TypeError(f"expected an Expression such as tag('name'), but got {value!r}")
    return value


def _quote_name(name: str) -> str:
    return '"' + name.replace("\\", "\\\\").replace('"', '\\"') + '"'
