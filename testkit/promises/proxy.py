"""A TCP proxy in front of each node's peer port, which can stall the bytes from one node to another.

The proxies of a cluster run in a child process, so that they do not wait for the clients' interpreter.
"""

import contextlib
import pickle
import re
import shutil
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

# The names of a sender and a receiver.
Link = tuple[str, str]


class Network:
    """Controls the child process, which ends with this one. Each method returns once its change is in effect."""

    def __init__(self) -> None:
        if shutil.which("ss") is None:
            raise SystemExit("the proxies need the program ss on the PATH; install iproute2")
        self.process = subprocess.Popen([sys.executable, __file__], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.lock = threading.Lock()

    def start_proxy(self, node_id: str, proxy_port: int, target_port: int) -> None:
        self.call_method("start_proxy", node_id, proxy_port, target_port)

    def set_cuts(self, cuts: set[Link]) -> None:
        self.call_method("set_cuts", cuts)

    def set_delays(self, seconds_by_link: dict[Link, float]) -> None:
        self.call_method("set_delays", seconds_by_link)

    def call_method(self, name: str, *arguments: object) -> None:
        assert self.process.stdin
        assert self.process.stdout
        with self.lock:
            pickle.dump((name, arguments), self.process.stdin)
            self.process.stdin.flush()
            if not self.process.stdout.readline():
                raise RuntimeError(f"the proxies exited during {name}{arguments}")


class Proxies:
    def __init__(self) -> None:
        self.cuts: set[Link] = set()
        self.delays: dict[Link, float] = {}

    def set_cuts(self, cuts: set[Link]) -> None:
        self.cuts = cuts

    def set_delays(self, seconds_by_link: dict[Link, float]) -> None:
        self.delays = seconds_by_link

    def start_proxy(self, node_id: str, proxy_port: int, target_port: int) -> None:
        listener = socket.create_server(("127.0.0.1", proxy_port))

        def accept_connections() -> None:
            while True:
                arguments = listener.accept()[0], node_id, target_port
                threading.Thread(target=self.serve_connection, args=arguments, daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()

    def find_source_node(self, client: socket.socket) -> str:
        """Returns the name of the volume of the process that owns the other end of the connection."""
        # Reading /proc here takes the GIL per file, and can outlast a node's handshake, whose retries then pile up.
        ports = f"sport = :{client.getpeername()[1]} and dport = :{client.getsockname()[1]}"
        try:
            owners = subprocess.check_output(["ss", "--tcp", "--numeric", "--processes", ports], text=True)
        except OSError as error:
            # The caller takes an OSError for a closed connection.
            raise RuntimeError(f"cannot run ss: {error}") from error
        if match := re.search(r"pid=(\d+),", owners):
            command = Path(f"/proc/{match[1]}/cmdline").read_text().split("\0")
            if "--data-dir" in command:
                return Path(command[command.index("--data-dir") + 1]).parent.name
        raise ConnectionError(f"no node owns the connection with {ports}")

    def serve_connection(self, client: socket.socket, node_id: str, target_port: int) -> None:
        with contextlib.suppress(OSError), client, socket.create_connection(("127.0.0.1", target_port)) as server:
            source = self.find_source_node(client)
            reverse = threading.Thread(target=self.copy_bytes, args=(server, client, (node_id, source)), daemon=True)
            reverse.start()
            self.copy_bytes(client, server, (source, node_id))
            reverse.join()

    def copy_bytes(self, sender: socket.socket, receiver: socket.socket, direction: Link) -> None:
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


def serve_calls() -> None:
    proxies = Proxies()
    with contextlib.suppress(EOFError):
        while True:
            name, arguments = pickle.load(sys.stdin.buffer)
            getattr(proxies, name)(*arguments)
            print(flush=True)


if __name__ == "__main__":
    serve_calls()
