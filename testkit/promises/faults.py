"""Faults of a local cluster. Each one ends before its method returns."""

import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from cluster import Cluster, Node, cut_power
from history import Comparison, Fault
from isolation import FAULT_SECONDS, IsolationCheck
from transport import send_request, send_until_success, wait_until
from volumes import sync_volume
from workload import Workload

# After this long the controller rebuilds a silent node's replicas (docs/operations.md).
DEAD_NODE_SECONDS = 30


class FaultInjector:
    def __init__(self, cluster: Cluster, workload: Workload) -> None:
        self.cluster = cluster
        self.workload = workload
        self.history = workload.session.history
        # Each takes the nodes in random order.
        self.faults: dict[str, Callable[[list[Node]], None]] = {
            "kill": lambda nodes: self.restart_nodes(nodes[:1]),
            "kill_all": self.restart_nodes,
            "kill_in_turn": self.restart_in_turn,
            "pause": self.pause_node,
            "partition": lambda nodes: self.cut_links((nodes[:2], nodes[2:]), (nodes[2:], nodes[:2])),
            "cut_outgoing": lambda nodes: self.cut_links((nodes[:1], nodes[1:])),
            "cut_incoming": lambda nodes: self.cut_links((nodes[1:], nodes[:1])),
            "dead_node": self.outlast_repair,
            "drain": self.drain_node,
            "empty_disk": self.erase_disk,
            "old_disk": self.restore_old_disk,
            "lost_majority": lambda _: self.probe_lost_majority(),
        }
        if cluster.file_system == "tmpfs":
            self.faults["full_disk"] = self.fill_disk
        if cluster.file_system == "ext4":
            self.faults["power_loss"] = lambda nodes: self.reboot_nodes(nodes[:1])
            self.faults["power_loss_all"] = self.reboot_nodes

    def inject_faults(self, duration_seconds: float, names: list[str] | None, pause_seconds: float = 1) -> None:
        deadline = time.monotonic() + duration_seconds
        pending: list[str] = []
        while time.monotonic() < deadline:
            names = names or list(self.faults)
            pending = pending or random.sample(names, len(names))
            name, nodes = pending.pop(), random.sample(self.cluster.nodes, len(self.cluster.nodes))
            fault = Fault(name, [node.node_id for node in nodes], time.monotonic())
            print(time.strftime("%T"), fault, flush=True)
            self.history.events.append(fault)
            self.faults[name](nodes)
            for node in nodes:
                if not node.is_running():
                    description = f"exit code of node {node.node_id} after {name}"
                    exit_code = node.process and node.process.returncode
                    self.history.events.append(Comparison("errors", description, time.monotonic(), exit_code, None))
                    node.start_process()
            self.cluster.wait_for_recovery()
            time.sleep(pause_seconds)

    def restart_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.send_signal(signal.SIGKILL)
        time.sleep(random.uniform(0, FAULT_SECONDS))
        for node in nodes:
            node.kill_process()
            node.start_process()

    def reboot_nodes(self, nodes: list[Node]) -> None:
        # A range needs an operator if one node reboots before the new disk of another is admitted.
        for node in self.cluster.nodes:
            send_until_success(node.url, "/readyz/voters")
        cut_power(nodes)
        for node in nodes:
            node.start_process()

    def restart_in_turn(self, nodes: list[Node]) -> None:
        """Ranges of both nodes need the vote of the first while it loads its tags."""
        self.restart_nodes(nodes[:1])
        nodes[1].kill_process()
        wait_until(lambda: send_request(nodes[0].url, "/readyz").status == 200, 90, f"{nodes[0].url} to be ready")
        time.sleep(FAULT_SECONDS)
        nodes[1].start_process()

    def pause_node(self, nodes: list[Node]) -> None:
        nodes[0].send_signal(signal.SIGSTOP)
        time.sleep(FAULT_SECONDS)
        nodes[0].send_signal(signal.SIGCONT)

    def outlast_repair(self, nodes: list[Node]) -> None:
        """The node returns with replicas that have been rebuilt elsewhere."""
        nodes[0].send_signal(signal.SIGSTOP)
        # The clients would all wait for a paused node.
        self.workload.session.urls.remove(nodes[0].url)
        time.sleep(DEAD_NODE_SECONDS + FAULT_SECONDS)
        # Requests of every kind, export parts included, wait at the node and meet its outdated state.
        self.workload.session.urls.append(nodes[0].url)
        time.sleep(FAULT_SECONDS)
        nodes[0].send_signal(signal.SIGCONT)

    def drain_node(self, nodes: list[Node]) -> None:
        """Kills another node during the drain."""
        body = {"node_id": nodes[0].node_id, "timeout_ms": 300}
        self.history.record_response("/v1/admin/drain", send_request(nodes[2].url, "/v1/admin/drain", body), (409,))
        self.restart_nodes(nodes[1:2])
        time.sleep(FAULT_SECONDS)
        send_until_success(nodes[2].url, "/v1/admin/resume", body)

    def cut_links(self, *directions: tuple[list[Node], list[Node]]) -> None:
        self.cluster.network.set_cuts(
            {
                (sender.name, receiver.name)
                for senders, receivers in directions
                for sender in senders
                for receiver in receivers
            }
        )
        time.sleep(FAULT_SECONDS)
        self.cluster.network.set_cuts(set())

    def lose_writes(self, nodes: list[Node], change_disk: Callable[[], object]) -> None:
        """Node 1 misses writes that node 0 then forgets, while node 2, which may hold the only copy, is paused."""
        nodes[1].send_signal(signal.SIGSTOP)
        time.sleep(FAULT_SECONDS / 2)
        nodes[0].kill_process()
        nodes[2].send_signal(signal.SIGSTOP)
        shutil.rmtree(nodes[0].data_directory)
        change_disk()
        sync_volume(nodes[0].volume)
        nodes[0].start_process()
        nodes[1].send_signal(signal.SIGCONT)
        time.sleep(2 * FAULT_SECONDS)
        nodes[2].send_signal(signal.SIGCONT)

    def erase_disk(self, nodes: list[Node]) -> None:
        self.lose_writes(nodes, nodes[0].data_directory.mkdir)

    def restore_old_disk(self, nodes: list[Node]) -> None:
        copy = nodes[0].volume.with_suffix(".old")
        nodes[0].send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        shutil.copytree(nodes[0].data_directory, copy)
        nodes[0].send_signal(signal.SIGCONT)
        time.sleep(FAULT_SECONDS)
        self.lose_writes(nodes, lambda: shutil.move(copy, nodes[0].data_directory))

    def fill_disk(self, nodes: list[Node]) -> None:
        filler = nodes[0].volume / "filler"
        deadline = time.monotonic() + 3 * FAULT_SECONDS
        with filler.open("wb", buffering=0) as file:
            while time.monotonic() < deadline:
                try:
                    file.write(bytes(1 << 20))
                except OSError:
                    time.sleep(0.01)
        filler.unlink()
        # A node stops when it cannot write its log, which may take a moment.
        time.sleep(1)
        if not nodes[0].is_running():
            nodes[0].start_process()

    def probe_lost_majority(self) -> None:
        with self.workload.placement_lock:
            IsolationCheck(self.workload.session).probe_outage(self.kill_temporarily)

    @contextmanager
    def kill_temporarily(self, urls: list[str]) -> Iterator[None]:
        nodes = [node for node in self.cluster.nodes if node.url in urls]
        print("killing", *(node.node_id for node in nodes), flush=True)
        for node in nodes:
            node.kill_process()
        yield
        for node in nodes:
            node.start_process()
