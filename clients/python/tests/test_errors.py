"""Tests that the error classes match the API."""

import json
import re
from pathlib import Path

from orthant.errors import parse_error

SPECIFICATION_PATH = Path(__file__).parents[3] / "docs" / "openapi.yaml"


def test_every_code_of_the_api_has_a_class() -> None:
    enumeration = re.search(r"^ +- invalid_request\n(?: +- \w+\n)+", SPECIFICATION_PATH.read_text(), re.MULTILINE)
    assert enumeration is not None
    for code in re.findall(r"\w+", enumeration[0]):
        error = parse_error("http://node", 400, json.dumps({"code": code}).encode())
        assert error.code == code
