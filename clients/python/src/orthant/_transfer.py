"""The state of one attempt that its thread shares with the caller."""

from __future__ import annotations

import math
import socket
import struct
import sys
import threading
import time
from contextlib import suppress

# A linger time of 0 makes closing discard the bytes that the kernel has not sent yet.
_NO_LINGER = struct.pack("HH" if sys.platform == "win32" else "ii", 1, 0)


class Transfer:
    """Lets the caller watch the progress of a response, and abort the request. Thread-safe."""

    def __init__(self) -> None:
        self.start_time = time.monotonic()
        self.progress_time = -math.inf
        self.byte_count = 0
        self.is_aborted = False
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None

    def record_progress(self, byte_count: int) -> None:
        self.byte_count += byte_count
        self.progress_time = time.monotonic()

    def set_socket(self, connection_socket: socket.socket | None) -> None:
        """Name the socket that ``abort`` shuts down. Raise if it has been called already."""
        with self._lock:
            if self.is_aborted:
                raise ConnectionAbortedError("the call has ended")
            self._socket = connection_socket

    def abort(self) -> None:
        with self._lock, suppress(OSError):
            self.is_aborted = True
            if self._socket is not None:
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
                # SSLSocket.shutdown would first remove the TLS layer from under the sending thread.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)
