"""Tests that an enum member stands for its value in every request."""

import enum
import io
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import pytest

from orthant import Client, Expression, any_of, prefix, tag, tag_range
from orthant._dispatcher import Dispatcher
from orthant._endpoint import Request

# Unlike a StrEnum or an IntEnum, these return the member's name from str().
Text: Any = enum.Enum("Text", {"BUYERS": "buyers", "CSV": "csv"}, type=str)
Number: Any = enum.Enum("Number", {"SEVEN": 7}, type=int)
Plain: Any = enum.Enum("Plain", {"BUYERS": "buyers"})
PATH = Path(__file__)
RESPONSE: dict[str, object] = {"tags": [], "counts": [], "user_ids": [], "parts": [], "next_tag": None, "next_id": None}
RESPONSE |= {"count": 0, "update_count": 0, "dropped_count": 0}


@pytest.fixture
def requests(monkeypatch: pytest.MonkeyPatch) -> list[dict[str, Any]]:
    """Replace the network, and return the list that receives the parameters of each request."""
    recorded: list[dict[str, Any]] = []

    def record_request(dispatcher: Dispatcher, request: Request) -> io.BytesIO:
        fields = json.loads(request.body) if isinstance(request.body, bytes) else {}
        fields.update(parse_qsl(urlsplit(request.target).query))
        recorded.append({name: value for name, value in fields.items() if name not in ("producer_id", "sequence")})
        return io.BytesIO(json.dumps(RESPONSE).encode())

    monkeypatch.setattr(Dispatcher, "send", record_request)
    return recorded


@pytest.mark.parametrize(
    "call",
    [
        lambda client, name, number: client.import_file(PATH, tag=name, replace=True),
        lambda client, name, number: client.import_file(PATH, tag=number),
        lambda client, name, number: client.import_file(PATH, id_column=name, tag_columns=name),
        lambda client, name, number: client.drop_tags([name, number]),
        lambda client, name, number: client.drop_prefix(name),
        lambda client, name, number: client.list_tags(name),
        lambda client, name, number: client.count(name, from_id=number),
        lambda client, name, number: client.count(Expression(name) & tag(name) & any_of(prefix(name))),
        lambda client, name, number: client.count(any_of(tag_range(name, name))),
        lambda client, name, number: client.count_all([name]),
        lambda client, name, number: client.get_overlap([name]),
        lambda client, name, number: client.get_breakdown(name, tags=[name], top=number),
        lambda client, name, number: client.list_users(name, limit=number),
        lambda client, name, number: list(client.iterate_users(name)),
        lambda client, name, number: client.save_tag(name, name),
        lambda client, name, number: client.add_users(name, [name, number]),
    ],
)
def test_sends_the_value_of_a_member(requests: list[dict[str, Any]], call: Callable[[Client, Any, Any], Any]) -> None:
    with Client(discovery=False) as client:
        call(client, Text.BUYERS, Number.SEVEN)
        call(client, "buyers", 7)
    assert requests[0] == requests[1]


def test_export_and_import_format_send_the_value_of_a_member(requests: list[dict[str, Any]], tmp_path: Path) -> None:
    members: list[Any] = list(Text)
    with Client(discovery=False) as client:
        client.export_users(members[0], tmp_path / "ids.txt")
        client.import_file(PATH, format=members[1])
    assert (requests[0]["expression"], requests[1]["format"]) == ("buyers", "csv")


@pytest.mark.parametrize("name", [tag("a"), prefix("a"), Plain.BUYERS])
def test_refuses_a_name_that_is_not_text(requests: list[dict[str, Any]], name: Any) -> None:
    with Client(discovery=False) as client:
        with pytest.raises(TypeError):
            client.import_file(PATH, tag=name, replace=True)
        with pytest.raises(TypeError):
            client.list_tags(name)
        with pytest.raises(TypeError):
            client.drop_tags([name])
    assert requests == []


def test_bytes_are_decoded_like_the_tag_of_an_import(requests: list[dict[str, Any]]) -> None:
    name: Any = b"v4"
    with Client(discovery=False) as client:
        client.import_file(PATH, tag=name)
        client.drop_tags([name])
        client.get_breakdown("all", tags=[name])
        with pytest.raises(TypeError):
            client.drop_tags(name)
    assert (requests[0]["tag"], requests[1]["tags"], requests[2]["tags"]) == ("v4", ["v4"], ["v4"])
    assert len(requests) == 3
