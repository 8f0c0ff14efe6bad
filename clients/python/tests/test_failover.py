"""Tests against mock nodes that a silent node or a fork stalls no call."""

import os
import signal
import socket
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from orthant._dispatcher import Dispatcher
from orthant._endpoint import Kind, Request


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Orthant-Cluster", "c")
        self.end_headers()
        self.wfile.write(b"{}")


@pytest.fixture
def healthy_url() -> Iterator[str]:
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_sends_no_command_to_a_silent_node(healthy_url: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent_socket:
        silent_url = f"http://127.0.0.1:{silent_socket.getsockname()[1]}"
        dispatcher = Dispatcher([healthy_url, silent_url], None, None, discovery=False)
        with dispatcher.send(Request(Kind.COMMAND, "/v1/import", None, 5.0), [silent_url]) as body:
            assert body.read() == b"{}"


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_child_process_does_not_wait_for_the_locks_of_its_parent(healthy_url: str) -> None:
    dispatcher = Dispatcher([healthy_url], None, None, discovery=False)
    with dispatcher._lock, dispatcher.retry_budget._lock, dispatcher._cluster._lock:
        process_id = os.fork()
        if process_id == 0:
            exit_status = 1
            try:
                signal.signal(signal.SIGALRM, signal.SIG_DFL)
                signal.alarm(20)
                exit_status = dispatcher.send(Request(Kind.COUNT, "/v1/count", None, 10.0)).read() != b"{}"
            finally:
                os._exit(exit_status)
    assert os.waitpid(process_id, 0)[1] == 0
