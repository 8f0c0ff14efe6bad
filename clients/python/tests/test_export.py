"""Exports through a mock proxy that speaks HTTP/1.0, in which a closed connection ends a response."""

import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

from orthant import Client, OrthantError


@contextmanager
def connect_through_proxy(truncation_count: int) -> Iterator[Client]:
    """Truncate the first ``truncation_count`` exports inside their second ID."""
    truncations = iter(range(truncation_count))

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(200)
            self.end_headers()
            if self.path.endswith("/plan"):
                self.wfile.write(b'{"count": 2, "version": "0", "parts": [{"from_id": 0, "to_id": null, "urls": []}]}')
            elif next(truncations, None) is not None:
                self.wfile.write(b"1\n70")
            else:
                self.wfile.write(b"1\n70000\n" + (b"\tend of export\n" if request.get("end_marker") else b""))

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            with Client(f"http://127.0.0.1:{server.server_port}", discovery=False, timeout=30) as client:
                yield client
        finally:
            server.shutdown()


def test_fetches_a_truncated_part_again() -> None:
    with connect_through_proxy(truncation_count=1) as client:
        assert list(client.iterate_users("a")) == [1, 70000]


def test_writes_no_file_if_every_attempt_is_truncated(tmp_path: Path) -> None:
    with connect_through_proxy(truncation_count=10**9) as client, pytest.raises(OrthantError, match="end marker"):
        client.export_users("a", tmp_path / "ids.txt")
    assert list(tmp_path.iterdir()) == []
