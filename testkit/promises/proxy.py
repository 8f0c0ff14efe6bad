"""A TCP proxy in front of each node's peer port, which can stall the bytes from one node to another."""

import contextlib
import shutil
import socket
import subprocess
import threading
import time
from collections.abc import Callable


class Network:
    def __init__(self, get_process_ids: Callable[[], dict[str, int]]) -> None:
        if shutil.which("ss") is None:
            raise SystemExit("the proxies need the program ss on the PATH; install iproute2")
        self.get_process_ids = get_process_ids
        # Pairs of sender and receiver.
        self.cuts: set[tuple[str, str]] = set()
        # Seconds by pair.
        self.delays: dict[tuple[str, str], float] = {}

    def start_proxy(self, node_id: str, proxy_port: int, target_port: int) -> None:
        listener = socket.create_server(("127.0.0.1", proxy_port))

        def accept_connections() -> None:
            while True:
                arguments = listener.accept()[0], node_id, target_port
                threading.Thread(target=self.serve_connection, args=arguments, daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()

    def find_source_node(self, client: socket.socket) -> str:
        """Returns the node whose process owns the other end of the connection."""
        # Reading /proc here takes the GIL per file, and can outlast a node's handshake, whose retries then pile up.
        ports = f"sport = :{client.getpeername()[1]} and dport = :{client.getsockname()[1]}"
        try:
            owners = subprocess.check_output(["ss", "--tcp", "--numeric", "--processes", ports], text=True)
        except OSError as error:
            # The caller takes an OSError for a closed connection.
            raise RuntimeError(f"cannot run ss: {error}") from error
        for node_id, process_id in self.get_process_ids().items():
            if f"pid={process_id}," in owners:
                return node_id
        raise ConnectionError(f"no node owns the connection with {ports}")

    def serve_connection(self, client: socket.socket, node_id: str, target_port: int) -> None:
        with contextlib.suppress(OSError), client, socket.create_connection(("127.0.0.1", target_port)) as server:
            source = self.find_source_node(client)
            reverse = threading.Thread(target=self.copy_bytes, args=(server, client, (node_id, source)), daemon=True)
            reverse.start()
            self.copy_bytes(client, server, (source, node_id))
            reverse.join()

    def copy_bytes(self, sender: socket.socket, receiver: socket.socket, direction: tuple[str, str]) -> None:
        with contextlib.suppress(OSError):
            receiver.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while content := sender.recv(1 << 20):
                if delay_seconds := self.delays.get(direction):
                    time.sleep(delay_seconds)
                while direction in self.cuts:
                    time.sleep(0.02)
                receiver.sendall(content)
        with contextlib.suppress(OSError):
            receiver.shutdown(socket.SHUT_RDWR)
