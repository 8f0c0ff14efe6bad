"""Runs all clients at once, and reads everything through every node at the end."""

import random
import threading
from collections.abc import Callable
from functools import partial

from expression_bursts import BurstClient
from history import CELLS, DENSE_CHUNK_COUNT, MAX_VERSION
from readers import REGISTER_ENDPOINTS, Reader
from roaring import CHUNK_SIZE
from writers import WRITER_TYPES, RegisterWriter, Session

# Enough readers that some keep running while others wait for a paused node.
READER_COUNT = 10


class Workload:
    def __init__(self, session: Session) -> None:
        self.session = session
        self.reader = Reader(session)
        self.threads: list[threading.Thread] = []
        # Held by a fault that needs to know where the replicas are.
        self.placement_lock = threading.Lock()

    def start_clients(self) -> None:
        self.reader.load_constants()
        burst_client = BurstClient(self.session)
        burst_client.load_tags()
        self.start_loop(burst_client.update_and_query, 0.5)
        for register, writer_types in WRITER_TYPES.items():
            for writer_type in writer_types:
                self.start_loop(partial(self.write_and_read, writer_type(self.session, register)), 0.02)
        for _ in range(READER_COUNT):
            self.start_loop(self.read_anything, 0.03)
        self.start_loop(self.reader.reload_constant, 1)
        self.start_loop(self.change_placement, 0.7)

    def start_loop(self, action: Callable[[], None], pause_seconds: float) -> None:
        self.threads.append(self.session.start_loop(action, pause_seconds))

    def write_and_read(self, writer: RegisterWriter) -> None:
        """A read directly after the acknowledgment is the most likely one to be stale."""
        writer.version = next(writer.versions)
        if writer.version <= MAX_VERSION:
            writer.write_next_version()
            self.reader.read_register(random.choice(self.session.urls), writer.register, "roaring64")

    def read_anything(self) -> None:
        url, draw = random.choice(self.session.urls), random.random()
        if draw < 0.05:
            self.reader.read_ledger(url, random.choice(CELLS))
        elif draw < 0.25:
            self.reader.read_constants(url)
        else:
            self.reader.read_register(url, random.choice(list(WRITER_TYPES)), random.choice(REGISTER_ENDPOINTS))

    def change_placement(self) -> None:
        with self.placement_lock:
            ranges, nodes = (self.session.send_to_any_node(path) for path in ("/v1/ranges", "/v1/nodes"))
            if ranges.status != 200 or nodes.status != 200:
                return
            selected = random.choice(ranges.parse_json()["ranges"])
            targets = [
                node["node_id"]
                for node in nodes.parse_json()["nodes"]
                if node["node_id"] not in selected["replicas"] and node["state"] == "up"
            ]
            body: dict[str, object] = {"timeout_ms": 3000}
            if targets and selected["replicas"] and random.random() < 0.75:
                path = "/v1/admin/move"
                body |= {"range_id": selected["range_id"], "to_node": random.choice(targets)}
                body["from_node"] = random.choice(selected["replicas"])
            else:
                path = "/v1/admin/split"
                body["at_id"] = random.choice((random.randrange(DENSE_CHUNK_COUNT) * CHUNK_SIZE, random.choice(CELLS)))
            # The listing may be out of date by now, which makes a move invalid.
            self.session.history.record_response(path, self.session.send_to_any_node(path, body), (400, 409))

    def stop_clients(self) -> None:
        self.session.stop_event.set()
        for thread in self.threads:
            thread.join()

    def read_final_state(self) -> None:
        for url in self.session.urls:
            self.reader.read_everything(url)
