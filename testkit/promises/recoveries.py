"""Forced recoveries, by the steps of docs/runbook.md."""

import math
import random
import re
import signal
import subprocess
import threading
import time
from dataclasses import dataclass
from functools import partial
from itertools import pairwise

from cluster import Node, cut_power
from history import CELLS
from scenario import (
    LOAD_SECONDS,
    SERVICE_TIMEOUT_SECONDS,
    Scenario,
    Testbed,
    erase_disk,
    fetch_cluster_id,
    start_nodes,
    wait_for_probe,
    wait_for_start,
)
from transport import send_until_success, wait_until

PLAN_ROW = re.compile(r"^\d+ +(\d+) .*(all kept|SOME MAY BE LOST|ALL LOST) *$", re.MULTILINE)
# A node answers /healthz before it can answer the command, and the runbook says to repeat the command after a failure.
MAX_ATTEMPT_COUNT = 8


@dataclass
class RecoverCommand:
    testbed: Testbed
    nodes: list[Node]
    excluded: list[Node]
    empty_range_ids: str = ""

    def run_once(self, node: Node, *options: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.testbed.program), "recover", "--url", node.url, "--timeout", f"{SERVICE_TIMEOUT_SECONDS}s"]
        command += options
        if self.excluded:
            command += ["--exclude", ",".join(each.node_id for each in self.excluded)]
        if self.empty_range_ids:
            command += ["--allow-empty-ranges", self.empty_range_ids]
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
        with (self.testbed.launcher.work_directory / "recover.log").open("a") as log:
            print(time.strftime("%T"), *command, f"exited with {result.returncode}\n{result.stdout}", file=log)
        self.testbed.workload.session.history.record_coverage(f"recover with exit code {result.returncode}")
        return result

    def run_until_success(self, *options: str) -> list[int]:
        """Returns the cells of the ranges that the plan does not mark as all kept."""
        for _ in range(MAX_ATTEMPT_COUNT):
            result = self.run_once(random.choice(self.nodes), *options)
            if result.returncode == 0:
                rows = sorted((int(from_id), verdict) for from_id, verdict in PLAN_ROW.findall(result.stdout))
                assert rows[0][0] == 0, result.stdout
                intervals = pairwise([*rows, (2**63, "")])
                lossy = [range(start, end) for (start, verdict), (end, _) in intervals if verdict != "all kept"]
                return [cell for cell in CELLS if any(cell in interval for interval in lossy)]
            if match := re.search(r"--allow-empty-ranges ([\d,]*\d)", result.stdout):
                self.empty_range_ids = match[1]
            time.sleep(2)
        raise TimeoutError(f"orthant recover failed {MAX_ATTEMPT_COUNT} times: {result.stdout}")

    def run_until_power_loss(self, victims: list[Node]) -> None:
        """Runs the plan through the first node. The victims fail soon after any node has stored a step of it."""

        def read_modification_times() -> list[int | None]:
            files = [node.data_directory / "recovery" for node in self.nodes]
            return [file.stat().st_mtime_ns if file.exists() else None for file in files]

        wait_for_probe(self.nodes, "/healthz")
        self.run_until_success()
        times = read_modification_times()
        attempt = threading.Thread(target=self.run_once, args=(self.nodes[0], "--confirm"), daemon=True)
        attempt.start()
        while read_modification_times() == times and attempt.is_alive():
            time.sleep(0.002)
        time.sleep(random.uniform(0, random.choice((0.01, 0.2, 2, 10))))
        cut_power(victims)

    def recover_without_loss(self) -> None:
        wait_for_probe(self.nodes, "/healthz")
        for options in ((), ("--confirm",)):
            self.testbed.record_comparison("lossless plan", "cells that may lose", self.run_until_success(*options), [])
        self.testbed.expect_service(self.nodes, "after a recovery")

    def recover_with_loss(self, kept_time: float) -> None:
        wait_for_probe(self.nodes, "/healthz")
        cells = self.run_until_success()
        with self.testbed.accept_loss(cells, -math.inf if self.empty_range_ids else kept_time):
            # The nodes that respond may have repaired a range since the first plan.
            new_cells = sorted(set(self.run_until_success("--confirm")) - set(cells))
            self.testbed.record_comparison("plan", "lossy cells that the first plan did not show", new_cells, [])
            self.testbed.expect_service(self.nodes, "after a recovery")


def bring_back_nodes(testbed: Testbed, nodes: list[Node], excluded: list[Node]) -> None:
    """The excluded nodes resume or start on their old data, must exit, and then rejoin empty."""
    if len(excluded) > 1:
        # Together they may serve old data to clients that have not seen the new cluster ID.
        testbed.sequences.client.cluster_id = fetch_cluster_id(nodes[0])
    time.sleep(LOAD_SECONDS)
    testbed.route_clients(nodes + excluded)
    testbed.cut_links(nodes, excluded)
    for node in excluded:
        if node.is_running():
            node.send_signal(signal.SIGCONT)
        else:
            node.start_process()
    wait_for_start(excluded)
    time.sleep(2 * LOAD_SECONDS)
    testbed.heal_links()
    wait_until(
        lambda: not any(node.is_running() for node in excluded), SERVICE_TIMEOUT_SECONDS, "excluded nodes to exit"
    )
    testbed.sequences.client.cluster_id = None
    testbed.expect_service(nodes, "after the exit of excluded nodes")
    for node in excluded:
        erase_disk(node)
        node.set_option("--seeds", ",".join(seed.get_option("--advertise") for seed in nodes))
        node.start_process()


def recover_from_dead_machine(testbed: Testbed, nodes: list[Node]) -> None:
    cut_power(nodes)
    start_nodes(nodes[1:])
    testbed.route_clients(nodes[1:])
    RecoverCommand(testbed, nodes[1:], nodes[:1]).recover_without_loss()
    bring_back_nodes(testbed, nodes[1:], nodes[:1])


def recover_from_dead_disk(testbed: Testbed, nodes: list[Node]) -> None:
    cut_power(nodes)
    erase_disk(nodes[0])
    start_nodes(nodes)
    RecoverCommand(testbed, nodes, []).recover_without_loss()


def recover_beside_paused_node(testbed: Testbed, nodes: list[Node]) -> None:
    """All ranges serve when the command pauses them."""
    nodes[0].send_signal(signal.SIGSTOP)
    testbed.route_clients(nodes[1:])
    RecoverCommand(testbed, nodes[1:], nodes[:1]).recover_without_loss()
    bring_back_nodes(testbed, nodes[1:], nodes[:1])


def interrupt_recovery(testbed: Testbed, nodes: list[Node]) -> None:
    """The coordinator, another node or all fail after one has stored a step of the recovery, three times in a row."""
    cut_power(nodes)
    remaining = nodes[1:]
    start_nodes(remaining)
    testbed.route_clients(remaining)
    command = RecoverCommand(testbed, remaining, nodes[:1])

    for victims in random.sample((remaining[:1], remaining[1:2], remaining), 3):
        command.run_until_power_loss(victims)
        start_nodes(victims)
        wait_for_start(remaining)
    command.recover_without_loss()
    bring_back_nodes(testbed, remaining, nodes[:1])


def sort_by_range(nodes: list[Node]) -> list[Node]:
    """Puts the three nodes of a random range first."""
    entry = random.choice(send_until_success(nodes[0].url, "/v1/ranges").parse_json()["ranges"])
    return sorted(nodes, key=lambda node: node.node_id not in entry["replicas"])


def make_stale(testbed: Testbed, lost: list[Node], remaining: list[Node]) -> float:
    """Lets the lost nodes take writes that the others miss. Returns a time whose writes all replicas have."""
    kept_time = time.monotonic()
    time.sleep(LOAD_SECONDS)
    testbed.wait_for_stable_cluster()
    testbed.cut_links(lost, remaining)
    testbed.route_clients(lost)
    time.sleep(3 * LOAD_SECONDS)
    testbed.route_clients(remaining)
    return kept_time


def lose_machines(testbed: Testbed, nodes: list[Node], is_paused: bool, lost_count: int = 2) -> None:
    nodes, lost_count = sort_by_range(nodes), min(lost_count, len(nodes) - 1)
    lost, remaining = nodes[:lost_count], nodes[lost_count:]
    kept_time = make_stale(testbed, lost, remaining)
    for node in lost:
        if is_paused:
            node.send_signal(signal.SIGSTOP)
        else:
            node.kill_process()
    RecoverCommand(testbed, remaining, lost).recover_with_loss(kept_time)
    bring_back_nodes(testbed, remaining, lost)


def lose_disks(testbed: Testbed, nodes: list[Node]) -> None:
    nodes = sort_by_range(nodes)
    kept_time = make_stale(testbed, nodes[:2], nodes[2:])
    cut_power(nodes)
    testbed.heal_links()
    for node in nodes[:2]:
        erase_disk(node)
    start_nodes(nodes)
    testbed.route_clients(nodes)
    wait_for_start(nodes)
    time.sleep(2 * LOAD_SECONDS)
    RecoverCommand(testbed, nodes, []).recover_with_loss(kept_time)


def lose_machine_in_recovery(testbed: Testbed, nodes: list[Node]) -> None:
    """A second command excludes that node too, so the two may return with different cluster IDs."""
    nodes = sort_by_range(nodes)
    kept_time = make_stale(testbed, nodes[:2], nodes[2:])
    cut_power(nodes[:1])
    testbed.heal_links()
    RecoverCommand(testbed, random.sample(nodes[1:], len(nodes) - 1), nodes[:1]).run_until_power_loss(nodes[1:2])
    RecoverCommand(testbed, nodes[2:], nodes[:2]).recover_with_loss(kept_time)
    bring_back_nodes(testbed, nodes[2:], nodes[:2])


LOSSLESS_SCENARIOS: dict[str, Scenario] = {
    "recover_dead_machine": recover_from_dead_machine,
    "recover_dead_disk": recover_from_dead_disk,
    "recover_beside_paused_node": recover_beside_paused_node,
    "recover_interrupted": interrupt_recovery,
}
LOSSY_SCENARIOS: dict[str, Scenario] = {
    "two_machines_lost": partial(lose_machines, is_paused=False),
    "two_machines_paused": partial(lose_machines, is_paused=True),
    "machine_lost_in_recovery": lose_machine_in_recovery,
    "two_disks_lost": lose_disks,
    "all_replicas_lost": partial(lose_machines, is_paused=False, lost_count=3),
}
