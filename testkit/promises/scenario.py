"""What the scenarios of recovery_check.py share: a cluster under load, its consumers, and the operator's actions."""

import random
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from itertools import product
from pathlib import Path

from bulk_load import KafkaLoad
from cluster import Cluster, ClusterLauncher, Node
from history import CELLS, AcceptedLoss, Comparison
from kafka import SESSION_TIMEOUT_SECONDS, Consumer
from sequences import Sequences
from transport import send_request, send_until_success, wait_until
from volumes import sync_volume
from workload import Workload

# Long enough that a slow machine is not taken for a cluster that waits for an operator.
SERVICE_TIMEOUT_SECONDS = 120
# How long clients write to a state that a scenario has set up.
LOAD_SECONDS = 5


@dataclass
class Testbed:
    launcher: ClusterLauncher
    cluster: Cluster
    workload: Workload
    sequences: Sequences
    kafka_load: KafkaLoad
    # Only the last consumer gets faults, so that the first runs through everything.
    consumers: list[Consumer]
    # The program under test. Before an upgrade, the cluster runs another.
    program: Path
    # Stops the clusters at the end of the run.
    exit_stack: ExitStack
    consumer_lock: threading.Lock = field(default_factory=threading.Lock)

    def record_comparison(self, promise: str, description: str, actual: object, expected: object) -> None:
        self.workload.session.history.events.append(
            Comparison(promise, description, time.monotonic(), actual, expected)
        )

    def route_clients(self, nodes: list[Node]) -> None:
        """A client that is sent to a paused node adds no load until its socket times out."""
        self.workload.session.urls = [node.url for node in nodes]

    def cut_links(self, first: list[Node], second: list[Node]) -> None:
        links = {(one.name, other.name) for one, other in product(first, second)}
        self.cluster.network.set_cuts(links | {(receiver, sender) for sender, receiver in links})

    def heal_links(self) -> None:
        self.cluster.network.set_cuts(set())

    def expect_service(self, nodes: list[Node], situation: str) -> None:
        """All ranges must take a write and a count through each of the nodes."""
        tag = self.workload.session.prefix + "probe"
        update = {"op": "add", "tag": tag, "user_ids": [cell + 1000 for cell in CELLS]}
        start_time = time.monotonic()
        try:
            for node in nodes:
                send_until_success(node.url, "/v1/updates", {"updates": [update]}, SERVICE_TIMEOUT_SECONDS)
                response = send_until_success(node.url, "/v1/count", {"expression": tag}, SERVICE_TIMEOUT_SECONDS)
                self.record_comparison("service", situation, response.parse_json()["count"], len(CELLS))
        except TimeoutError as error:
            raise TimeoutError(f"no service {situation}: {error}") from None
        print(time.strftime("%T"), f"  service {situation} after {time.monotonic() - start_time:.1f} s", flush=True)

    def expect_tag_operations(self, situation: str) -> None:
        """A save, a replace and a drop must each reach all ranges, also if some have lost earlier ones."""
        url, prefix = self.cluster.nodes[0].url, self.workload.session.prefix
        tag = prefix + "probe-copy"
        user_ids = "".join(f"{cell + offset}\n" for cell in CELLS for offset in (1000, 1001)).encode()
        for path, body, expected_count in (
            ("/v1/tags/save", {"tag": tag, "expression": prefix + "probe"}, len(CELLS)),
            (f"/v1/import?format=ids&mode=replace&tag={tag}", user_ids, 2 * len(CELLS)),
            ("/v1/tags/drop", {"tag": tag}, 0),
        ):
            send_until_success(url, path, body, SERVICE_TIMEOUT_SECONDS)
            query = {"expression": tag, "allow_unknown_tags": True}
            count = send_until_success(url, "/v1/count", query, SERVICE_TIMEOUT_SECONDS).parse_json()["count"]
            self.record_comparison("tag operations", f"count after {path} {situation}", count, expected_count)

    def wait_for_stable_cluster(self) -> None:
        self.route_clients(self.cluster.nodes)
        self.cluster.wait_for_recovery()
        wait_for_probe(self.cluster.nodes, "/readyz/voters")

    @contextmanager
    def suspend_moves(self) -> Iterator[None]:
        """A moving range has four voters, and does not promise service with two failures."""

        def are_moves_finished() -> bool:
            ranges = send_until_success(self.cluster.nodes[0].url, "/v1/ranges").parse_json()["ranges"]
            return all(len(entry["replicas"]) == 3 and not entry["learners"] for entry in ranges)

        with self.workload.placement_lock:
            time.sleep(LOAD_SECONDS)
            wait_until(are_moves_finished, SERVICE_TIMEOUT_SECONDS, "the end of all moves")
            self.wait_for_stable_cluster()
            yield

    @contextmanager
    def accept_loss(self, cells: list[int], kept_time: float) -> Iterator[None]:
        """The block lets the cells lose writes. Afterwards the API clients repeat theirs, as the runbook says."""
        with ExitStack() as stack:
            for lock in [each.lock for each in self.sequences.api] + [each.lock for each in self.sequences.kafka]:
                stack.enter_context(lock)
            start_time = time.monotonic()
            try:
                yield
                lost_count = sum(sequence.rewind_cells(cells) for sequence in self.sequences.api)
                print(time.strftime("%T"), f"  {lost_count} acknowledged steps lost in {len(cells)} cells", flush=True)
                self.workload.session.history.coverage_counts["accepted loss of a step"] += lost_count
                self.sequences.read_everything()
                self.kafka_load.wait_for_records()
                for sequence in self.sequences.kafka:
                    sequence.removed_steps |= dict.fromkeys(cells, 0)
                self.workload.session.history.record_coverage("replay")
            finally:
                self.workload.session.history.events.append(
                    AcceptedLoss(cells, kept_time, start_time, time.monotonic())
                )

    def start_consumers(self) -> None:
        for consumer in self.consumers:
            consumer.start_process(self.cluster.program, [node.url for node in self.cluster.nodes])

    def start_marker_removal(self) -> None:
        self.workload.start_loop(self.sequences.remove_markers, 0.1)

    def stop_consumers(self, signal_number: int) -> None:
        for consumer in self.consumers:
            consumer.stop_process(signal_number)

    def disturb_consumer(self) -> None:
        """Kills the last consumer, or pauses it until it has lost its partitions."""
        consumer = self.consumers[-1]
        with self.consumer_lock:
            if consumer.get_exit_code() is None and random.random() < 0.6:
                consumer.send_signal(signal.SIGSTOP)
                time.sleep(SESSION_TIMEOUT_SECONDS + 3)
                consumer.send_signal(signal.SIGCONT)
            else:
                consumer.stop_process(signal.SIGKILL)
                consumer.start_process(self.cluster.program, [node.url for node in self.cluster.nodes])
        self.workload.session.history.record_coverage("consumer fault")


# Takes the nodes in random order, and returns with all nodes started.
Scenario = Callable[[Testbed, list[Node]], None]


def stop_orderly(nodes: list[Node]) -> None:
    for node in nodes:
        node.send_signal(signal.SIGTERM)
    wait_until(lambda: not any(node.is_running() for node in nodes), SERVICE_TIMEOUT_SECONDS, "an exit after SIGTERM")


def start_nodes(nodes: list[Node]) -> None:
    for node in nodes:
        node.start_process()


def wait_for_probe(nodes: list[Node], path: str) -> None:
    for node in nodes:
        send_until_success(node.url, path, timeout_seconds=SERVICE_TIMEOUT_SECONDS)


def wait_for_start(nodes: list[Node]) -> None:
    """Returns once each node has loaded its replicas or has exited. A node that is cut off may do neither."""

    def have_started(path: str) -> bool:
        return all(not node.is_running() or send_request(node.url, path).status == 200 for node in nodes)

    wait_until(lambda: have_started("/healthz"), SERVICE_TIMEOUT_SECONDS, "the start of the nodes")
    with suppress(TimeoutError):
        wait_until(lambda: have_started("/readyz"), 4 * LOAD_SECONDS, "the readiness of the nodes")


def fetch_cluster_id(node: Node) -> str:
    return send_request(node.url, "/v1/nodes").headers["orthant-cluster"]


def erase_disk(node: Node) -> None:
    shutil.rmtree(node.data_directory)
    sync_volume(node.volume)


def copy_disk(node: Node) -> Path:
    """Returns a snapshot of the data directory."""
    copy = node.volume / f"copy-{time.monotonic_ns()}"
    node.send_signal(signal.SIGSTOP)
    # The signal is asynchronous.
    time.sleep(0.5)
    shutil.copytree(node.data_directory, copy)
    node.send_signal(signal.SIGCONT)
    sync_volume(node.volume)
    return copy


def restore_disk(node: Node, copy: Path) -> None:
    erase_disk(node)
    copy.rename(node.data_directory)
    sync_volume(node.volume)
