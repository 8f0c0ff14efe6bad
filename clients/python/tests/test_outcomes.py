"""Tests against mock nodes that a call reports what has happened, and sends nothing after a failure."""

import contextlib
import json
import os
import signal
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import numpy
import pandas
import pytest

from orthant import Client, FailedRange, OrthantError, RequestTimeoutError, UnknownTagError, _dispatcher, tag
from orthant._endpoint import Kind
from orthant._producers import get_producer_pool
from orthant.errors import LimitExceededError, OverloadedError, parse_retry_after

# Receives the number of the request from 1, its path and its body, and yields the bytes of the response.
Responder = Callable[[int, str, Any], Iterator[bytes]]
PLAN = {"count": 1, "version": "1", "parts": [{"from_id": 0, "to_id": None, "urls": []}]}
UNKNOWN_TAG = {"code": "unknown_tag", "detail": "no tag x"}
UNKNOWN_EVERYWHERE = [FailedRange(0, None, "unknown")]


def encode_response(status: int, body: object) -> bytes:
    content = body if isinstance(body, bytes) else json.dumps(body).encode()
    return b"HTTP/1.1 %d X\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (status, len(content), content)


@pytest.fixture
def connect() -> Iterator[Callable[..., Client]]:
    """Return a function that starts two mock nodes with one responder."""

    def start_nodes(respond: Responder, **options: Any) -> Client:
        numbers = iter(range(1, 10**9))

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                if "Content-Length" in self.headers:
                    body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                else:
                    body = list(iter(self.rfile.readline, b"0\r\n"))
                    self.rfile.readline()
                for block in respond(next(numbers), self.path, body):
                    self.wfile.write(block)

        urls = []
        for _ in range(2):
            server = resources.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
            resources.callback(server.shutdown)
            urls.append(f"http://127.0.0.1:{server.server_port}")
        return resources.enter_context(Client(urls, discovery=False, **options))

    with ExitStack() as resources:
        yield start_nodes


def test_reports_no_refusal_after_an_attempt_that_may_apply(connect: Callable[..., Client]) -> None:
    client = connect(lambda number, path, body: iter([] if number == 1 else [encode_response(400, UNKNOWN_TAG)]))
    with pytest.raises(RequestTimeoutError, match="no tag x") as failure:
        client.save_tag("a", "x")
    assert failure.value.failed_ranges == UNKNOWN_EVERYWHERE
    with pytest.raises(UnknownTagError):
        client.save_tag("a", "x")


def test_waits_for_retry_after(connect: Callable[..., Client], monkeypatch: pytest.MonkeyPatch) -> None:
    delays: list[float] = []
    monkeypatch.setattr(time, "sleep", delays.append)

    def respond(number: int, path: str, body: Any) -> Iterator[bytes]:
        response = encode_response(200, {"count": 1}) if number == 2 else encode_response(429, {"code": "overloaded"})
        yield response.replace(b"\r\n", b"\r\nRetry-After: %d\r\n" % (3 if number == 1 else 3600), 1)

    client = connect(respond)
    assert client.save_tag("a", "b") == 1
    with pytest.raises(OverloadedError) as failure:
        client.save_tag("a", "b")
    assert failure.value.retry_after == 3600
    assert len(delays) == 1
    assert 3 <= delays[0] <= 4


def test_parses_retry_after_as_a_date(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(time, "time", lambda: 1e9)
    values = [formatdate(1e9 + 7, usegmt=True), formatdate(1e9 - 7, usegmt=True), "", "soon", "-1"]
    assert [parse_retry_after(value) for value in values] == [7, 0, 0, 0, 0]


def test_reports_status_413_of_a_proxy_as_limit_exceeded(connect: Callable[..., Client]) -> None:
    client = connect(lambda number, path, body: iter([encode_response(413, b"<html>Too Large</html>")]))
    with pytest.raises(LimitExceededError, match="proxy"):
        client.add_users("a", [1])


def test_continues_after_a_node_that_rejects_the_whole_request(connect: Callable[..., Client], tmp_path: Path) -> None:
    rejection = {"code": "range_unavailable", "failed_ranges": [{"from_id": 0, "to_id": None, "outcome": "rejected"}]}
    responses = [(503, rejection), (200, {"update_count": 1}), (503, rejection), (401, {"code": "unauthenticated"})]
    client = connect(lambda number, path, body: iter([encode_response(*responses[number - 1])]))
    (tmp_path / "ids.txt").write_text("1\n")
    assert client.import_file(tmp_path / "ids.txt", tag="a") == 1
    with pytest.raises(OrthantError) as failure:
        client.add_users("a", [1])
    assert failure.value.code == "unauthenticated"


def test_refused_hedge_waits_for_the_first_attempt(
    connect: Callable[..., Client], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setitem(_dispatcher._MIN_HEDGE_SECONDS, Kind.BULK_WRITE, 0.05)
    refusal = threading.Event()

    def respond(number: int, path: str, body: Any) -> Iterator[bytes]:
        if number == 1:
            refusal.wait()
            time.sleep(0.2)
        yield encode_response(200, {"count": 7}) if number == 1 else encode_response(400, UNKNOWN_TAG)
        refusal.set()

    assert connect(respond).save_tag("a", "x") == 7


@pytest.mark.parametrize("status", [429, 503])
def test_failure_covers_the_unsent_ids(connect: Callable[..., Client], status: int) -> None:
    unavailable = {"code": "range_unavailable", "failed_ranges": [{"from_id": 0, "to_id": 9, "outcome": "rejected"}]}
    problem = {"code": "overloaded"} if status == 429 else unavailable
    responses = [encode_response(200, {"update_count": 50_000}), encode_response(status, problem)]
    client = connect(lambda number, path, body: iter([responses[number > 1]]), write_timeout=3)
    with pytest.raises(OrthantError, match="only the first") as failure:
        client.add_users("a", range(120_000))
    assert failure.value.failed_ranges == UNKNOWN_EVERYWHERE
    assert failure.value.code != "overloaded"


def test_invalid_id_after_the_first_batch_hides_no_write(connect: Callable[..., Client]) -> None:
    paths = []

    def respond(number: int, path: str, body: Any) -> Iterator[bytes]:
        paths.append(path)
        return iter([encode_response(200, {"update_count": 50_000})])

    client = connect(respond)
    user_ids: list[Any] = [*range(60_000), None]
    with pytest.raises(TypeError):
        client.add_users("a", user_ids)
    assert "/v1/updates" not in paths

    with pytest.raises(OrthantError, match="only the first 50000") as failure:
        client.add_users("a", iter(user_ids))
    assert failure.value.failed_ranges == UNKNOWN_EVERYWHERE


@pytest.mark.parametrize("page", [b"<html>", b"null", b'{"login": true}'])
def test_takes_no_foreign_response_as_success(connect: Callable[..., Client], page: bytes) -> None:
    client = connect(lambda number, path, body: iter([encode_response(200, page)]))
    calls: list[Callable[[], object]] = [
        lambda: client.count("a"),
        lambda: client.delete_users([1]),
        lambda: client.unsuppress_users([1]),
        lambda: client.drop_tag("a"),
    ]
    for call in calls:
        with pytest.raises(OrthantError):
            call()


def test_reports_an_unknown_count_for_a_repeated_drop(connect: Callable[..., Client]) -> None:
    client = connect(lambda number, path, body: iter([encode_response(200, {"dropped_count": 0, "repeated": True})]))
    assert client.drop_prefix("a") is None


def test_skips_interim_responses(connect: Callable[..., Client]) -> None:
    blocks = [b"HTTP/1.1 102 Processing\r\n\r\n" * 2, encode_response(200, {"count": 7})]
    assert connect(lambda number, path, body: iter(blocks)).count("a") == 7


def test_gives_a_save_the_whole_write_timeout(connect: Callable[..., Client]) -> None:
    client = connect(
        lambda number, path, body: iter([encode_response(200, {"count": body["timeout_ms"]})]), write_timeout=600
    )
    assert client.save_tag("a", "b") > 500_000


def test_sends_no_timeout_above_the_limit_of_the_nodes(connect: Callable[..., Client]) -> None:
    client = connect(
        lambda number, path, body: iter([encode_response(200, {"count": body["timeout_ms"]})]), write_timeout=172_800
    )
    assert client.save_tag("a", "b") == 86_400_000


def test_single_stream_refuses_a_dropped_tag(connect: Callable[..., Client], tmp_path: Path) -> None:
    def respond(number: int, path: str, body: Any) -> Iterator[bytes]:
        if path.endswith("plan"):
            yield encode_response(200, PLAN)
        elif "version" in body:
            yield encode_response(409, {"code": "conflict"})
        elif body["allow_unknown_tags"]:
            yield encode_response(200, b"1\n\tend of export\n")
        else:
            yield encode_response(400, UNKNOWN_TAG)

    with pytest.raises(UnknownTagError):
        connect(respond).export_users("a AND NOT x", tmp_path / "ids")


def test_export_continues_past_its_timeout_while_bytes_arrive(
    connect: Callable[..., Client], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("orthant.client._TRANSFER_TIMEOUT_FACTOR", 0.03)

    def respond(number: int, path: str, body: Any) -> Iterator[bytes]:
        if path.endswith("plan"):
            yield encode_response(200, PLAN)
            return
        yield b"HTTP/1.0 200 OK\r\n\r\n"
        for user_id in range(50):
            yield b"%d\n" % user_id
            time.sleep(0.05)
        yield b"\tend of export\n"

    assert list(connect(respond, timeout=50).iterate_users("a")) == list(range(50))


def test_interrupted_import_stops_uploading(tmp_path: Path) -> None:
    path = tmp_path / "ids"
    path.write_bytes(b"1\n" * (32 << 20))
    connections = []
    main_thread_id = threading.get_ident()

    def interrupt_upload() -> None:
        connections.append(listener.accept()[0])
        connections[0].recv(1)
        signal.pthread_kill(main_thread_id, signal.SIGUSR1)

    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = Client(f"http://127.0.0.1:{listener.getsockname()[1]}", discovery=False)
        threading.Thread(target=interrupt_upload).start()
        with pytest.raises(KeyboardInterrupt):
            client.import_file(path, tag="a", replace=True)
    signal.signal(signal.SIGUSR1, previous_handler)

    byte_count = 0
    with connections[0] as connection, contextlib.suppress(ConnectionResetError):
        while byte_count < path.stat().st_size and (block := connection.recv(1 << 20)):
            byte_count += len(block)
    assert byte_count < path.stat().st_size


def test_child_with_the_process_id_of_its_parent_has_its_own_producers(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(os, "getpid", lambda: 1)
    pool = get_producer_pool()
    if (child_id := os.fork()) == 0:
        os._exit(get_producer_pool() is pool)
    assert os.waitpid(child_id, 0)[1] == 0


def test_refuses_tables_masks_and_expressions_as_lists(connect: Callable[..., Client]) -> None:
    client = connect(lambda number, path, body: iter([encode_response(200, {})]))
    with pytest.raises(TypeError, match="one column"):
        client.delete_users(pandas.DataFrame([11, 12]))  # type: ignore[arg-type]
    with pytest.raises(TypeError, match="contains a bool"):
        client.delete_users(numpy.array([True, False]))
    with pytest.raises(TypeError, match="expression"):
        client.drop_tags([tag("a")])  # type: ignore[list-item]


def test_refuses_mappings_as_lists(connect: Callable[..., Client]) -> None:
    bodies: list[Any] = []

    def record_request(number: int, path: str, body: Any) -> Iterator[bytes]:
        bodies.append(body)
        yield encode_response(200, {"deleted_count": 2, "unknown_count": 0})

    client = connect(record_request)
    flags = {"a": False, "b": True}
    calls: list[Callable[[], object]] = [
        lambda: client.delete_users(flags),
        lambda: client.add_users("sports", flags),
        lambda: client.drop_tags(flags),
        lambda: client.count_all(flags),
    ]
    for call in calls:
        with pytest.raises(TypeError, match="mapping"):
            call()
    assert not bodies
    client.delete_users(flags.keys())
    assert bodies[0]["user_ids"] == ["a", "b"]
