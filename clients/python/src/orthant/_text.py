"""Converts arguments to the text that a request contains."""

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
