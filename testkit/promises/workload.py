"""Runs all clients at once, and reads everything through every node at the end."""

import random
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from expression_bursts import BurstClient
from history import CELLS, DENSE_CHUNK_COUNT, MAX_VERSION
from population import Population
from population_reader import PopulationReader
from population_writer import PopulationWriter
from readers import REGISTER_ENDPOINTS, Reader
from retention import RetentionClient
from roaring import CHUNK_SIZE
from transport import send_request, send_until_success
from user_ids import generate_populations
from writers import WRITER_TYPES, RegisterWriter, Session

# Enough readers that some keep running while others wait for a paused node.
READER_COUNT = 10
READERS_PER_POPULATION = 2
SPARSE_POPULATION_COUNT = 4
# These share the interpreter with the clients of the registers.
DENSE_POPULATION_COUNT = 2
INITIAL_SPLIT_COUNT = 3


class Workload:
    def __init__(self, session: Session) -> None:
        self.session = session
        self.reader = Reader(session)
        self.threads: list[threading.Thread] = []
        self.retention_clients: list[RetentionClient] = []
        # Held by a fault that needs to know where the replicas are.
        self.placement_lock = threading.Lock()

    def start_clients(self) -> None:
        self.reader.load_slots()
        if self.session.id_kind == "dense":
            self.start_register_clients()
        self.start_population_clients()
        self.start_loop(self.change_placement, 0.7)

    def start_population_clients(self) -> None:
        kind = self.session.id_kind
        population_count = DENSE_POPULATION_COUNT if kind == "dense" else SPARSE_POPULATION_COUNT
        expiring_ids, *id_lists = generate_populations(kind, 1 + population_count)
        retention_client = RetentionClient(self.session, expiring_ids)
        retention_client.set_rules()
        self.retention_clients.append(retention_client)
        self.start_loop(retention_client.write_and_read, 0.2)
        for index, user_ids in enumerate(id_lists):
            population = Population(f"{self.session.prefix}population-{index}/", user_ids)
            self.session.populations.append(population)
            for _ in range(INITIAL_SPLIT_COUNT):
                send_until_success(self.session.urls[0], "/v1/admin/split", {"at_id": population.draw_split_point()})
            self.start_loop(PopulationWriter(self.session, population).write_anything, 0.02)
            for _ in range(READERS_PER_POPULATION):
                self.start_loop(PopulationReader(self.session, population).read_anything, 0.05)

    def start_register_clients(self) -> None:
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

    def start_loop(self, action: Callable[[], object], pause_seconds: float) -> None:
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
                split_points = [random.choice(self.session.populations).draw_split_point()]
                if self.session.id_kind == "dense":
                    split_points += [random.randrange(DENSE_CHUNK_COUNT) * CHUNK_SIZE, random.choice(CELLS)]
                body["at_id"] = random.choice(split_points)
            # The listing may be out of date by now, which makes a move invalid.
            self.session.history.record_response(path, self.session.send_to_any_node(path, body), (400, 409))

    def stop_clients(self) -> None:
        self.session.stop_event.set()
        for thread in self.threads:
            thread.join()

    def read_final_state(self) -> None:
        with ThreadPoolExecutor(READER_COUNT) as executor:
            list(executor.map(partial(read_everything, self.session), self.session.urls))
        read_suppressed_users(self.session, self.session.urls[0])
        for client in self.retention_clients:
            client.wait_for_expiry()


def list_range_bounds(session: Session) -> list[int]:
    # The controller's listing may lag, so the bounds of all nodes are combined.
    listings = (send_request(url, "/v1/ranges") for url in session.urls)
    ranges = [entry for listing in listings if listing.status == 200 for entry in listing.parse_json()["ranges"]]
    return sorted({entry["from_id"] for entry in ranges}) or CELLS


def read_everything(session: Session, url: str, backup_times: tuple[float, float] | None = None) -> None:
    if session.id_kind == "dense":
        Reader(session, backup_times).read_everything(url)
    for population in session.populations:
        PopulationReader(session, population, backup_times).read_everything(url)


def read_suppressed_users(session: Session, url: str, backup_times: tuple[float, float] | None = None) -> None:
    for population in session.populations:
        PopulationReader(session, population, backup_times).read_suppressed_users(url)
