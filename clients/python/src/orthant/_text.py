"""Converts arguments to the text that a request contains."""

from decimal import Decimal, InvalidOperation
from enum import Enum


def convert_to_text(value: object) -> str:
    """Like ``str()``, but a member of a ``(str, Enum)`` or ``(int, Enum)`` gives its value, as it does in JSON.

    Bytes are decoded as UTF-8.
    """
    if isinstance(value, bytes | bytearray):
        return value.decode()
    if isinstance(value, str):
        return str.__str__(value)
    if not isinstance(value, Enum):
        return str(value)
    if isinstance(value, int):
        return int.__repr__(value)
    raise TypeError(f"expected a string, but got the enum member {value!r}; pass its value")


def format_decimal(number: object) -> str:
    """Return the digits of a number. Those of a float are the shortest that identify it, so 19.99 stays 19.99."""
    try:
        decimal = Decimal(convert_to_text(number))
    except InvalidOperation:
        raise TypeError(f"expected a number, but got {number!r}") from None
    if not decimal.is_finite():
        raise ValueError(f"expected a finite number, but got {number!r}")
    return format(decimal, "f")
